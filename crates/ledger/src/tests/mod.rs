//! Every test drives a [`Rig`], which checks the ledger's invariants after each command.

mod alarms;
mod bounds;
mod event_history;
mod fresh_starts;
mod history;
mod open_jobs;
mod pools;
mod promises;
mod random;
mod recompute;
mod reservations;
mod restarts;
mod retention;
mod room;
mod same_result;
mod seats;
mod sweep;
mod tries;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::{
    JobGone, Liveness,
    events::{Action, AttemptEvent, AttemptReport, Commands, Spawn},
    watch::{Fate, TaskStatus},
};
use kiln_types::*;

use crate::*;

const JOB: JobId = JobId([1; 16]);

fn node(number: u8) -> NodeInfo {
    let name = format!("node-{number}");
    let address = ([127, 0, 0, 1], u16::from(number)).into();
    NodeInfo {
        node: NodeRef { id: NodeId::from_name(&name), incarnation: Incarnation(0), address },
        machine: name.clone(),
        rack: None,
        is_transient: false,
        name,
        slots: 1,
        memory_bytes: 1 << 30,
        disk_bytes: 1 << 30,
        labels: BTreeSet::new(),
    }
}

fn restarted(mut info: NodeInfo, times: u64) -> NodeInfo {
    info.node.incarnation = Incarnation(times);
    info
}

fn object(byte: u8) -> Object {
    Handle { kind: ObjectKind::Blob, len_bytes: 1, hash: [byte; 32] }.into()
}

fn spec(entrypoint: &str) -> Spec {
    Entrypoint {
        name: entrypoint.into(),
        params: Vec::new(),
        caps: Default::default(),
        grants: Default::default(),
        options: Default::default(),
    }
    .spec(object(0), Payload::default())
}

fn value(byte: u8) -> Outcome {
    Outcome::Succeeded(Arc::new(Payload { value: vec![byte].into(), ..Payload::default() }))
}

fn submission(job: JobId, spec: Spec) -> Submission {
    Submission {
        job,
        key: None,
        user: "ada".into(),
        spec: Arc::new(spec),
        reuse: true,
        default_quota_bytes: 0,
        stand_ins: Vec::new(),
        secret: Default::default(),
        options: Default::default(),
    }
}

fn cancel(child: TaskId) -> Action {
    Action::Cancel { child, commands: Commands::default() }
}

fn park(open_children: u32) -> Action {
    Action::Park { open_children, others: Vec::new(), deadline: None }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// The commands that one attempt has made, which its node would keep track of.
#[derive(Default)]
struct Made {
    latest: Commands,
    by_hash: BTreeMap<u64, Commands>,
}

impl Made {
    /// A command that comes twice is taken to have been sent again.
    fn stamp(&mut self, action: &mut Action) {
        let (what, commands) = match action {
            Action::Spawn(spawn) => (hash((0, spawn.child)), &mut spawn.commands),
            Action::Cancel { child, commands } => (hash((1, child)), commands),
            Action::Reserve { child, commands, .. } => (hash((0, child)), commands),
            Action::Finish(report) => return report.commands = self.latest,
            _ => return,
        };
        *commands = *self.by_hash.entry(what).or_insert_with(|| {
            let Commands { count, hash: so_far } = self.latest;
            self.latest = Commands { count: count + 1, hash: hash((so_far, what)) };
            self.latest
        });
    }
}

#[derive(Default)]
struct Rig {
    ledger: Ledger,
    made: BTreeMap<AttemptId, Made>,
}

impl Rig {
    /// Moves the shard's clock on as a leader does, with an entry whenever the ledger asks for one.
    fn lead_until(&mut self, clock: std::time::Duration) {
        while let Some(next) = self.ledger.next_deadline().filter(|&it| it < clock) {
            self.ledger.advance_clock(next, &mut Vec::new());
        }
        self.ledger.advance_clock(clock, &mut Vec::new());
    }

    /// Three nodes, and a job whose root waits.
    fn new() -> Self {
        let mut rig = Self::default();
        (0..3).for_each(|number| drop(rig.apply(LedgerCommand::Join(node(number)))));
        rig.submit(JOB, spec("root"));
        rig
    }

    /// Applies the command, and then the sweeps that a leader would.
    fn apply(&mut self, command: LedgerCommand) -> Vec<Effect> {
        let (mut effects, mut next) = (Vec::new(), Some(command));
        while let Some(command) = next {
            self.ledger.apply(command, &mut effects);
            next = self.ledger.jobs_being_swept().next().map(LedgerCommand::Sweep);
        }
        self.check_invariants();
        effects
    }

    fn submit(&mut self, job: JobId, spec: Spec) -> Vec<Effect> {
        self.apply(LedgerCommand::Submit(submission(job, spec)))
    }

    fn assign(&mut self, task: TaskId, number: u8) -> AttemptId {
        let node = self.ledger.roster().member(node(number).node.id).unwrap().info.node;
        let effects = self.apply(LedgerCommand::Assign { task, node });
        match effects[..] {
            [Effect::Assigned { attempt, .. }] => attempt,
            ref other => panic!("{task} was not assigned: {other:?}"),
        }
    }

    /// Lets an attempt carry on as if it had replayed its history.
    fn skip_replay(&mut self, attempt: AttemptId) {
        let latest = self.ledger.task(attempt.task).unwrap().commands;
        self.made.entry(attempt).or_insert(Made { latest, ..Made::default() });
    }

    fn event(&mut self, attempt: AttemptId, mut action: Action) -> LedgerCommand {
        self.made.entry(attempt).or_default().stamp(&mut action);
        LedgerCommand::Attempt(AttemptEvent { attempt, action })
    }

    fn send_event(&mut self, attempt: AttemptId, action: Action) -> Vec<Effect> {
        let event = self.event(attempt, action);
        self.apply(event)
    }

    fn spawn_spec(&mut self, attempt: AttemptId, spec: Spec) -> (TaskId, Vec<Effect>) {
        let child = self.child_ids(attempt.task).next(spec.hash());
        let spawn = Spawn::of(child, Arc::new(spec));
        (child, self.send_event(attempt, Action::Spawn(spawn)))
    }

    fn spawn(&mut self, attempt: AttemptId, entrypoint: &str) -> TaskId {
        self.spawn_spec(attempt, spec(entrypoint)).0
    }

    /// What a node would make of the order to start the task's latest attempt.
    fn child_ids(&self, id: TaskId) -> ChildIds {
        ChildIds::new(self.ledger.jobs[&id.job].replayed_try(id))
    }

    fn finish(&mut self, attempt: AttemptId, outcome: Outcome) -> Vec<Effect> {
        self.send_event(attempt, Action::Finish(outcome.into()))
    }

    fn lose(&mut self, number: u8) -> Vec<Effect> {
        self.apply(LedgerCommand::Lose { node: node(number).node, liveness: Liveness::Silent })
    }

    fn state(&self, task: TaskId) -> &TaskState {
        &self.ledger.task(task).unwrap().state
    }

    fn check_invariants(&self) {
        assert!(self.ledger.room.counts(self.ledger.jobs.keys()));
        let mut live = BTreeSet::new();
        for job in self.ledger.jobs.values() {
            history::check_totals(job);
            assert_eq!(job.counts.tasks, job.tasks.len() as u64);
            let is_open = |id: &&TaskId| job.tasks[*id].outcome().is_none();
            for (&id, task) in job.tasks.iter() {
                let open_children = task.children.iter().filter(is_open).count();
                assert_eq!(task.open_children as usize, open_children);
                assert!(task.outcome().is_none() || open_children == 0, "{id} has open children");
                assert_ne!(task.state, TaskState::Running(Vec::new()));
                assert!(task.live().len() <= if task.has_children() { 1 } else { 2 });
                let awaits_other = job.parked_on.values().flatten().any(|&parked| parked == id);
                let may_wake = open_children > 0
                    || awaits_other
                    || self.ledger.alarms.is_set(id)
                    || self.ledger.leases.is_set(id)
                    || task.is_reserved;
                assert!(task.state != TaskState::Parked || may_wake);
                live.extend(task.live().iter().map(|it| (it.node, id, it.number)));
            }
            alarms::check_histories(&self.ledger, job);
            let mut wanted = crate::restarts::Weight::default();
            job.tasks.values().filter(|it| it.is_wanted()).for_each(|it| wanted.add(it.weight));
            assert_eq!(wanted, job.wanted);
            let open = Vec::from_iter(job.tasks.iter().map(|it| it.0).filter(is_open)).into_iter();
            assert_eq!(open.clone().count() as u64, job.counts.tasks - job.counts.ended);
            let parents = open.filter(|&id| job.tasks[id].has_children());
            assert_eq!(parents.count() as u64, job.counts.parents);
        }
        let by_node = self.ledger.roster().members().flat_map(|member| {
            assert!(member.liveness == Liveness::Up || member.attempts.is_empty());
            member.attempts.iter().map(|it| (member.info.node, it.task, it.number))
        });
        assert_eq!(live, by_node.collect());
    }
}
