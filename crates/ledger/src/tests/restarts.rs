//! Nothing that an earlier attempt did misleads a later one, or is held against it.

use super::*;
use crate::tree::MAX_STAGED_BYTES;

pub(super) const WRITER: WriterId = WriterId([7; 12]);

/// An attempt that names its children as a node does.
pub(super) struct Parent {
    pub(super) attempt: AttemptId,
    ids: ChildIds,
}

impl Parent {
    /// Starts the task's next attempt, after releasing the last if that is still live.
    pub(super) fn start(rig: &mut Rig, task: TaskId) -> Self {
        let number = rig.ledger.task(task).unwrap().attempts;
        rig.send_event(AttemptId { task, number }, Action::Release);
        Self { attempt: rig.assign(task, 0), ids: rig.child_ids(task) }
    }

    /// Starts the next recomputation of the task that wrote [`WRITER`]'s packs.
    pub(super) fn recompute(rig: &mut Rig) -> Self {
        let task = rig.ledger.recomputations(JOB, WRITER).unwrap().next.unwrap();
        rig.apply(LedgerCommand::Recompute { task, writer: WRITER });
        Self::start(rig, task)
    }

    pub(super) fn write_result(self, rig: &mut Rig) {
        let report = AttemptReport { writer: Some(WRITER), ..value(0).into() };
        rig.send_event(self.attempt, Action::Finish(report));
    }

    pub(super) fn spawn(&mut self, rig: &mut Rig, entrypoint: impl ToString) -> TaskId {
        self.spawn_given(rig, &entrypoint.to_string(), &[])
    }

    pub(super) fn spawn_given(&mut self, rig: &mut Rig, name: &str, given: &[TaskId]) -> TaskId {
        let spec =
            Spec { args: Payload { tasks: given.into(), ..Payload::default() }, ..spec(name) };
        self.spawn_spec(rig, spec)
    }

    pub(super) fn spawn_spec(&mut self, rig: &mut Rig, spec: Spec) -> TaskId {
        let child = self.ids.next(spec.hash());
        rig.send_event(self.attempt, Action::Spawn(Spawn::of(child, Arc::new(spec))));
        child
    }

    pub(super) fn spawn_and_cancel(&mut self, rig: &mut Rig, entrypoint: impl ToString) -> TaskId {
        let child = self.spawn(rig, entrypoint);
        rig.send_event(self.attempt, cancel(child));
        child
    }

    /// Spawns a child, which publishes these names unless it has ended already.
    pub(super) fn run(
        &mut self,
        rig: &mut Rig,
        entrypoint: impl ToString,
        published: Vec<Publication>,
    ) {
        let child = self.spawn(rig, entrypoint);
        if rig.state(child) == &TaskState::Waiting {
            let attempt = rig.assign(child, 1);
            rig.send_event(attempt, finish_with(published));
        }
    }

    pub(super) fn succeed(self, rig: &mut Rig, published: Vec<Publication>) {
        rig.send_event(self.attempt, finish_with(published));
        assert_eq!(rig.ledger.outcome(self.attempt.task), Some(&value(0)));
    }
}

fn finish_with(published: Vec<Publication>) -> Action {
    Action::Finish(AttemptReport { published, ..value(0).into() })
}

/// Over half of the names that a job may have.
pub(super) fn many_names(byte: u8) -> Vec<Publication> {
    let name = |number| Publication { name: format!("{number:4000}"), object: object(byte) };
    (0..1_200).map(name).collect()
}

#[test]
fn a_name_that_the_root_publishes_again_counts_once() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    root.run(&mut rig, "child", many_names(1));
    root.succeed(&mut rig, many_names(2));
    assert!(rig.ledger.job(JOB).unwrap().published.values().all(|it| *it == object(2)));
}

#[test]
fn a_root_can_publish_again_all_the_names_that_a_job_may_have() {
    let name = |number| Publication { name: format!("{number:4000}"), object: object(1) };
    let published = (0..MAX_STAGED_BYTES / name(0).size_bytes() as u64).map(name).collect();
    let report = AttemptReport { published, ..value(0).into() };
    assert_eq!(kiln_protocol::session::too_large_to_log(&report), None);
}

#[test]
fn a_task_does_not_fail_for_what_its_speculative_twin_has_written() {
    let mut rig = Rig::new();
    let first = rig.assign(JOB.root(), 0);
    rig.apply(LedgerCommand::Speculate { of: first, node: node(1).node });
    rig.finish(AttemptId { number: 2, ..first }, Failure::new(FailureKind::OverQuota, "").into());
    rig.finish(first, value(1));
    assert_eq!(rig.ledger.outcome(JOB.root()), Some(&value(1)));
}

#[test]
fn a_crash_does_not_count_against_an_attempt_that_is_standing_by() {
    let mut rig = Rig::new();
    let killer = JobId([2; 16]);
    rig.submit(killer, spec("killer"));
    for times in 1..=10 {
        let attempts = [JOB, killer].map(|job| rig.assign(job.root(), 0));
        if rig.ledger.task(JOB.root()).unwrap().is_suspect() {
            attempts.iter().for_each(|&it| _ = rig.send_event(it, Action::StandBy(true)));
            rig.send_event(attempts[1], Action::StandBy(false));
        }
        rig.apply(LedgerCommand::Join(restarted(node(0), times)));
    }
    assert_eq!([JOB, killer].map(|job| rig.ledger.outcome(job.root()).is_some()), [false, true]);
}

#[test]
fn what_a_rebooting_machine_costs_a_task_counts_against_all_its_nodes() {
    let mut rig = Rig::new();
    let sick =
        |number, times| NodeInfo { machine: "sick".into(), ..restarted(node(number), times) };
    for (number, times) in [3, 4, 5, 6].into_iter().zip(1..) {
        rig.apply(LedgerCommand::Join(sick(number, times - 1)));
        rig.assign(JOB.root(), number);
        for info in [3, 4, 5, 6].map(|number| sick(number, times)) {
            rig.apply(LedgerCommand::Join(info.clone()));
            rig.apply(LedgerCommand::CountRestart(info.node));
        }
    }
    let lost = |number| rig.ledger.roster().member(node(number).node.id).unwrap().restarts;
    assert_eq!([0, 3, 6].map(|number| lost(number).most_lost_by_a_task), [0, 4, 4]);
}

#[test]
fn a_task_fails_once_the_compiler_has_kept_dying_of_its_module_on_every_node() {
    let mut rig = Rig::new();
    let mut die = |number, minutes: u64| {
        let attempt = rig.assign(JOB.root(), number);
        let spent = std::time::Duration::from_secs(60 * minutes);
        rig.send_event(attempt, Action::CompilerDied { spent });
        rig.ledger.outcome(JOB.root()).is_some()
    };
    assert_eq!([die(0, 1), die(1, 1), die(2, 1), die(0, 7)], [false, false, false, true]);

    let mut rig = Rig::new();
    for number in [0, 1, 0, 1] {
        let attempt = rig.assign(JOB.root(), number);
        rig.send_event(attempt, Action::CompilerDied { spent: std::time::Duration::MAX });
    }
    assert_eq!(rig.state(JOB.root()), &TaskState::Waiting, "another node may yet compile it");
}

#[test]
fn a_task_does_not_fail_because_one_new_task_after_another_kills_its_node() {
    let mut rig = Rig::new();
    for times in 1..=10 {
        let killer = JobId([1 + times; 16]);
        rig.submit(killer, spec("killer"));
        let [innocent, _] = [JOB, killer].map(|job| rig.assign(job.root(), 0));
        // For its last chance a node waits ten minutes. The next test has what may happen then.
        if times < 10 {
            rig.send_event(innocent, Action::StandBy(false));
        }
        rig.apply(LedgerCommand::Join(restarted(node(0), times.into())));
    }
    assert_eq!(rig.ledger.outcome(JOB.root()), None);
}

#[test]
fn a_task_does_not_fail_if_a_new_task_kills_the_node_of_its_last_trial_too() {
    let mut rig = Rig::new();
    for times in 1..=30 {
        let killer = JobId([1 + times; 16]);
        rig.submit(killer, spec("killer"));
        let [innocent, _] = [JOB, killer].map(|job| rig.assign(job.root(), 0));
        rig.send_event(innocent, Action::HasCompany);
        rig.send_event(innocent, Action::StandBy(false));
        // A twin must not make the ledger forget that company.
        if times == 10 {
            rig.apply(LedgerCommand::Speculate { of: innocent, node: node(1).node });
        }
        rig.apply(LedgerCommand::Join(restarted(node(0), times.into())));
    }
    assert!(rig.ledger.outcome(JOB.root()).is_none(), "an innocent task has failed");
}

#[test]
fn a_crash_counts_against_no_task_if_the_same_process_comes_back() {
    for has_restarted in [false, true] {
        let mut rig = Rig::new();
        let mut info = node(0);
        for times in 1..=10 {
            let attempt = rig.assign(JOB.root(), 0);
            rig.send_event(attempt, Action::StandBy(false));
            let liveness = kiln_protocol::Liveness::Crashed;
            rig.apply(LedgerCommand::Lose { node: info.node, liveness });
            info = if has_restarted { restarted(info, times) } else { info };
            rig.apply(LedgerCommand::Join(info.clone()));
        }
        assert_eq!(rig.ledger.outcome(JOB.root()).is_some(), has_restarted);
    }
}

#[test]
fn a_suspect_cannot_have_a_node_cleared_for_each_of_its_retries() {
    let (mut rig, job) = (Rig::new(), JobId([2; 16]));
    let options = Options { retries: 3, ..Options::default() };
    rig.submit(job, Spec { options, ..spec("suspect") });
    for times in 1..=12 {
        let attempt = rig.assign(job.root(), 0);
        rig.send_event(attempt, Action::HasCompany);
        rig.send_event(attempt, Action::StandBy(false));
        rig.apply(LedgerCommand::Join(restarted(node(0), times)));
    }
    let attempt = rig.assign(job.root(), 0);
    rig.finish(attempt, Failure::new(FailureKind::MemoryLimit, "it failed by itself").into());
    let suspicion = rig.ledger.task(job.root()).unwrap().suspicion().unwrap();
    assert_eq!(suspicion.time_alone(), Some(std::time::Duration::ZERO));
}

#[test]
fn a_name_from_below_a_failed_task_shows_but_replaces_no_other() {
    let named = |name: &str, byte| Publication { name: name.into(), object: object(byte) };
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    root.run(&mut rig, "build", vec![named("game", 1)]);
    let optimise = root.spawn(&mut rig, "optimise");
    let mut optimise = Parent::start(&mut rig, optimise);
    optimise.run(&mut rig, "link", vec![named("game", 2), named("map", 2)]);
    rig.finish(optimise.attempt, Failure::new(FailureKind::Error, "its test failed").into());
    root.succeed(&mut rig, Vec::new());
    let published = &rig.ledger.job(JOB).unwrap().published;
    assert_eq!([&published["game"], &published["map"]], [&object(1), &object(2)]);
}
