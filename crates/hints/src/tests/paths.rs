//! Each test plays a job through a real ledger, in whole seconds, and looks at its profile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiln_ledger::{Ledger, LedgerCommand, Submission};
use kiln_protocol::events::{Action, AttemptEvent, AttemptReport, Spawn};
use kiln_types::*;

use super::spec;
use crate::JobProfile;

const JOB: JobId = JobId([1; 16]);

struct Rig {
    ledger: Ledger,
    node: NodeRef,
    tasks: BTreeMap<&'static str, TaskId>,
}

fn seconds(count: u64) -> Span {
    Duration::from_secs(count).into()
}

impl Rig {
    fn new() -> Self {
        let address = ([127, 0, 0, 1], 1).into();
        let node = NodeRef { id: NodeId([1; 8]), incarnation: Incarnation(0), address };
        let mut rig =
            Self { ledger: Ledger::default(), node, tasks: [("root", JOB.root())].into() };
        let info = NodeInfo {
            node,
            name: String::new(),
            machine: String::new(),
            rack: None,
            is_transient: false,
            slots: 9,
            memory_bytes: 1 << 30,
            disk_bytes: 0,
            labels: Default::default(),
        };
        let (user, spec, stand_ins) = ("ada".into(), spec("root", "", &[]).into(), Vec::new());
        rig.apply(LedgerCommand::Join(info));
        rig.apply(LedgerCommand::Submit(Submission {
            job: JOB,
            key: None,
            user,
            spec,
            reuse: true,
            default_quota_bytes: 0,
            stand_ins,
            secret: Default::default(),
            options: Default::default(),
        }));
        rig.apply(LedgerCommand::Assign { task: JOB.root(), node });
        rig
    }

    fn apply(&mut self, command: LedgerCommand) {
        self.ledger.apply(command, &mut Vec::new());
    }

    fn send_event(&mut self, task: &str, mut action: Action) {
        let task = self.tasks[task];
        let attempt = AttemptId { task, number: self.ledger.task(task).unwrap().attempts };
        let count = self.ledger.task(attempt.task).unwrap().children().len() as u64;
        match &mut action {
            Action::Spawn(spawn) => spawn.commands.count = count + 1,
            Action::Finish(report) => report.commands.count = count,
            _ => {}
        }
        self.apply(LedgerCommand::Attempt(AttemptEvent { attempt, action }));
    }

    fn spawn(
        &mut self,
        parent: &str,
        name: &'static str,
        awake: Option<Span>,
        hint: Hint,
    ) -> TaskId {
        let spec = Arc::new(spec(name, "", &[]));
        let child = self.tasks[parent].child(spec.hash(), 0);
        self.tasks.insert(name, child);
        self.send_event(parent, Action::Spawn(Spawn { awake, hint, ..Spawn::of(child, spec) }));
        child
    }

    /// `has_woken` says that some task's end has just woken the parent.
    fn start(&mut self, parent: &str, name: &'static str, has_woken: bool) {
        let task = self.spawn(parent, name, has_woken.then(Span::default), Hint::default());
        self.apply(LedgerCommand::Assign { task, node: self.node });
    }

    fn finish(&mut self, name: &str, at_s: u64, computed_s: u64) {
        self.ledger.stamp(at_s * 1_000_000);
        let mut report = AttemptReport::from(Outcome::Succeeded(Arc::default()));
        report.phases[Phase::Computing] = seconds(computed_s);
        self.send_event(name, Action::Finish(report));
    }

    fn profile(&self) -> Option<JobProfile> {
        JobProfile::of(self.ledger.job(JOB).unwrap())
    }

    /// The path from each task's start to the job's end, parent by parent in order of spawning.
    fn paths_s(&self) -> Vec<Vec<u64>> {
        let path_s = |run: Option<LastRun>| Duration::from(Hint::from(run.unwrap()).path).as_secs();
        let profiles = self.profile().unwrap().profiles.into_iter();
        profiles.map(|(_, it)| it.children.iter().map(|it| path_s(it.run)).collect()).collect()
    }
}

#[test]
fn a_path_takes_in_what_was_spawned_after_a_task_ended_and_what_its_ancestors_then_computed() {
    let mut rig = Rig::new();
    rig.start("root", "tool", false);
    rig.start("root", "library", false);
    rig.start("library", "unit", false);
    rig.finish("tool", 1, 1);
    rig.start("root", "assets", true);
    // It waited long for a slot, which does not count.
    rig.finish("unit", 50, 5);
    rig.finish("library", 53, 3);
    rig.finish("assets", 60, 20);
    rig.finish("root", 62, 2);
    assert_eq!(rig.paths_s(), [vec![1 + 20 + 2, 5 + 3 + 2, 20 + 2], vec![5 + 3 + 2]]);
    assert_eq!(rig.profile().unwrap().root.run.span, seconds(23));
}

#[test]
fn a_long_task_that_was_restarted_near_its_end_is_not_taken_for_a_short_one() {
    for (hint, path_s) in [(None, 29 + 1), (Some(earlier_library()), 20)] {
        let mut rig = Rig::new();
        let run = hint.map(|it| LastRun { computed: seconds(20), children: None, ..it });
        let task = rig.spawn("root", "unit", None, run.map(Hint::from).unwrap_or_default());
        rig.apply(LedgerCommand::Assign { task, node: rig.node });
        rig.ledger.stamp(29_000_000);
        rig.send_event("unit", Action::Interrupt);
        rig.apply(LedgerCommand::Assign { task, node: rig.node });
        rig.finish("unit", 30, 1);
        rig.finish("root", 30, 0);
        assert_eq!(rig.paths_s(), [[path_s]]);
    }
}

fn earlier_library() -> LastRun {
    let (computed, span, after) = [1, 30, 4].map(seconds).into();
    LastRun {
        node: NodeId([2; 8]),
        computed,
        span,
        after,
        children: Some(ProfileId { hash: [7; 8], child_count: 1 }),
    }
}

#[test]
fn a_task_that_was_reused_keeps_what_was_known_of_it_and_of_its_children() {
    let mut rig = Rig::new();
    let task = rig.spawn("root", "library", None, earlier_library().into());
    rig.apply(LedgerCommand::Reuse { task, result: Arc::default(), is_private: false });
    rig.finish("root", 1, 1);
    assert_eq!(rig.profile().unwrap().profiles[0].1.children[0].run, Some(earlier_library()));
}

#[test]
fn a_job_that_was_cut_short_leaves_a_profile_only_if_it_found_none() {
    for hint in [Hint::default(), earlier_library().into()] {
        let mut rig = Rig::new();
        rig.spawn("root", "library", None, hint);
        rig.apply(LedgerCommand::Cancel { task: JOB.root() });
        assert_eq!(rig.profile().is_some(), hint.last_run.is_none());
    }
}

#[test]
fn children_that_do_next_to_nothing_leave_only_their_root() {
    let mut rig = Rig::new();
    rig.start("root", "nothing", false);
    rig.finish("nothing", 1, 0);
    rig.finish("root", 2, 1);
    let JobProfile { root, profiles } = rig.profile().unwrap();
    assert_eq!((root.run.children, profiles.len()), (None, 0));
}
