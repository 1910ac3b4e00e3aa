//! Nothing that an earlier attempt did misleads a later one, or is held against it.

use super::*;
use crate::tree::{MAX_CANCELLED_CHILDREN, MAX_JOB_TASKS, MAX_STAGED_BYTES};

const WRITER: WriterId = WriterId([7; 12]);

/// An attempt that names its children as a node does.
pub(super) struct Parent {
    pub(super) attempt: AttemptId,
    ids: ChildIds,
    is_transcribed: bool,
}

impl Parent {
    /// Starts the task's next attempt, after releasing the last if that is still live.
    pub(super) fn start(rig: &mut Rig, task: TaskId) -> Self {
        let number = rig.ledger.task(task).unwrap().attempts;
        rig.send_event(AttemptId { task, number }, Action::Release);
        Self { attempt: rig.assign(task, 0), ids: rig.child_ids(task), is_transcribed: false }
    }

    pub(super) fn transcribed(self) -> Self {
        Self { is_transcribed: true, ..self }
    }

    /// Starts the next recomputation of the task that wrote [`WRITER`]'s packs.
    fn recompute(rig: &mut Rig) -> Self {
        let task = rig.ledger.recomputations(JOB, WRITER).unwrap().next.unwrap();
        rig.apply(LedgerCommand::Recompute { task, writer: WRITER });
        Self::start(rig, task)
    }

    fn write_result(self, rig: &mut Rig) {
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
        self.spawn_after(rig, spec, SpawnCause::INEVITABLE)
    }

    pub(super) fn spawn_after(&mut self, rig: &mut Rig, spec: Spec, cause: SpawnCause) -> TaskId {
        let child = self.ids.next_for(&spec);
        let spawn = Spawn {
            is_transcribed: self.is_transcribed,
            cause,
            ..Spawn::of(child, Arc::new(spec))
        };
        rig.send_event(self.attempt, Action::Spawn(spawn));
        child
    }

    pub(super) fn spawn_and_cancel(&mut self, rig: &mut Rig, entrypoint: impl ToString) -> TaskId {
        let child = self.spawn(rig, entrypoint);
        assert_eq!(rig.state(child), &TaskState::Waiting, "an earlier attempt's cancel shows");
        rig.send_event(self.attempt, Action::Cancel(child));
        child
    }

    /// Spawns a child, which publishes these names unless it has ended already.
    fn run(&mut self, rig: &mut Rig, entrypoint: impl ToString, published: Vec<Publication>) {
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
fn many_names(byte: u8) -> Vec<Publication> {
    let name = |number| Publication { name: format!("{number:4000}"), object: object(byte) };
    (0..1_200).map(name).collect()
}

#[test]
fn a_child_that_was_cancelled_gets_a_new_id_and_its_equal_siblings_keep_theirs() {
    let mut rig = Rig::new();
    let [first, second, third] = [(); 3].map(|()| {
        let mut root = Parent::start(&mut rig, JOB.root());
        root.spawn_and_cancel(&mut rig, "sample");
        [(); 2].map(|()| root.spawn(&mut rig, "sample"))
    });
    assert_eq!([second, third], [first, first]);
}

#[test]
fn a_recomputation_finds_the_children_of_the_accepted_attempt() {
    let mut rig = Rig::new();
    let maker = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "maker");
    Parent::start(&mut rig, maker).spawn_and_cancel(&mut rig, "sample");
    let mut accepted = Parent::start(&mut rig, maker);
    accepted.spawn_and_cancel(&mut rig, "sample");
    let [finished, by_client] = [(); 2].map(|()| accepted.spawn(&mut rig, "sample"));
    let attempt = rig.assign(finished, 1);
    rig.finish(attempt, value(1));
    rig.apply(LedgerCommand::Cancel { task: by_client });
    accepted.write_result(&mut rig);

    let mut again = Parent::recompute(&mut rig);
    let cancelled = again.spawn(&mut rig, "sample");
    assert_eq!(rig.state(cancelled), &TaskState::Waiting);
    rig.send_event(again.attempt, Action::Cancel(cancelled));
    assert_eq!([(); 2].map(|()| again.spawn(&mut rig, "sample")), [finished, by_client]);
}

#[test]
fn a_recomputation_starts_afresh_the_children_that_earlier_runs_cancelled_or_dropped() {
    for cancels in [true, false] {
        let mut rig = Rig::new();
        let maker = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "maker");
        let mut run = Parent::start(&mut rig, maker);
        for _ in 0..4 {
            let child = run.spawn(&mut rig, "optional");
            assert_eq!(rig.state(child), &TaskState::Waiting, "an earlier run's cancel shows");
            if cancels {
                rig.send_event(run.attempt, Action::Cancel(child));
            }
            run.write_result(&mut rig);
            run = Parent::recompute(&mut rig);
        }
    }
}

#[test]
fn a_recomputation_starts_afresh_a_dropped_child_that_a_sweep_has_yet_to_cancel() {
    let mut rig = Rig::new();
    let maker = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "maker");
    let mut accepted = Parent::start(&mut rig, maker);
    let dropped = Vec::from_iter((0..20).map(|number| accepted.spawn(&mut rig, number)));
    let report = AttemptReport { writer: Some(WRITER), ..value(0).into() };
    let event = AttemptEvent { attempt: accepted.attempt, action: Action::Finish(report) };
    rig.ledger.apply(LedgerCommand::Attempt(event), &mut Vec::new());
    assert_eq!(rig.state(dropped[0]), &TaskState::Waiting);
    let child = Parent::recompute(&mut rig).spawn(&mut rig, 0);
    assert_eq!(rig.state(child), &TaskState::Waiting);
}

#[test]
fn an_early_step_that_runs_again_does_not_replace_a_later_steps_name() {
    let mut rig = Rig::new();
    let out = |byte| vec![Publication { name: "out".into(), object: object(byte) }];
    let [_, root] = ["draft", "another draft"].map(|draft| {
        let mut root = Parent::start(&mut rig, JOB.root());
        root.run(&mut rig, draft, out(1));
        root.run(&mut rig, "finish", out(2));
        root
    });
    root.succeed(&mut rig, Vec::new());
    assert_eq!(rig.ledger.job(JOB).unwrap().published["out"], object(2));
}

#[test]
fn earlier_attempts_cancels_do_not_count_against_a_tasks_limit() {
    // With other children each time, there come to be too many to list.
    for are_the_same in [true, false] {
        let mut rig = Rig::new();
        let [.., root] = [0, 1, 2, 0].map(|wave| {
            let mut root = Parent::start(&mut rig, JOB.root());
            for number in 0..MAX_CANCELLED_CHILDREN {
                let wave = if are_the_same { 0 } else { wave };
                root.spawn_and_cancel(&mut rig, format!("{wave} {number}"));
            }
            root
        });
        root.succeed(&mut rig, Vec::new());
    }
}

#[test]
fn orphans_do_not_count_against_a_jobs_limit_on_tasks() {
    let mut rig = Rig::new();
    let [_, root] = ["first", "second"].map(|wave| {
        let mut root = Parent::start(&mut rig, JOB.root());
        let middle = root.spawn(&mut rig, wave);
        let mut middle = Parent::start(&mut rig, middle);
        (0..MAX_JOB_TASKS * 3 / 5).for_each(|number| _ = middle.spawn(&mut rig, number));
        middle.succeed(&mut rig, Vec::new());
        root
    });
    root.succeed(&mut rig, Vec::new());
}

#[test]
fn only_the_names_that_a_job_could_show_count_against_its_limit() {
    let mut rig = Rig::new();
    for child in ["first", "second", "first"] {
        Parent::start(&mut rig, JOB.root()).run(&mut rig, child, many_names(1));
    }
    Parent::start(&mut rig, JOB.root()).succeed(&mut rig, many_names(2));
}

#[test]
fn a_job_cannot_pass_its_limit_on_names_by_reattaching_to_orphans() {
    let mut rig = Rig::new();
    Parent::start(&mut rig, JOB.root()).run(&mut rig, "first", many_names(1));
    let mut root = Parent::start(&mut rig, JOB.root());
    root.run(&mut rig, "second", many_names(1));
    root.spawn(&mut rig, "first");
    assert!(matches!(rig.ledger.outcome(JOB.root()), Some(Outcome::Failed(_))));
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
fn a_parent_that_gets_further_each_time_is_not_failed_for_its_evictions() {
    // It is evicted after each step, and again before it has spawned anything. One that cancels a
    // child leaves an orphan each time, but still gets further.
    for cancels in [false, true] {
        let mut rig = Rig::new();
        for steps in 1..30 {
            let mut root = Parent::start(&mut rig, JOB.root());
            if cancels {
                root.spawn_and_cancel(&mut rig, "optional");
            }
            (0..steps).for_each(|step| root.run(&mut rig, step, Vec::new()));
            rig.send_event(root.attempt, Action::Evict { memory_bytes: 1, is_crowded_out: false });
            assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
            let root = Parent::start(&mut rig, JOB.root());
            rig.send_event(root.attempt, Action::Evict { memory_bytes: 1, is_crowded_out: false });
            assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
        }
        assert_eq!(rig.ledger.task(JOB.root()).unwrap().is_costly_to_restart(), cancels);
    }
}

#[test]
fn a_parent_that_cancels_a_child_each_time_is_not_failed_while_its_other_children_end() {
    let mut rig = Rig::new();
    for ended in 0..30 {
        let mut root = Parent::start(&mut rig, JOB.root());
        root.spawn_and_cancel(&mut rig, "optional");
        let steps = Vec::from_iter((0..30).map(|step| root.spawn(&mut rig, step)));
        let (open_children, others) = (30 - ended, Vec::new());
        rig.send_event(root.attempt, Action::Park { open_children, others, is_crowded_out: false });
        assert_eq!(rig.state(JOB.root()), &TaskState::Parked);
        let step = rig.assign(steps[ended as usize], 1);
        rig.finish(step, value(1));
    }
}

#[test]
fn a_parent_that_cancels_a_child_each_time_is_not_failed_while_the_tasks_that_it_was_given_end() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let given = Vec::from_iter((0..30).map(|step| root.spawn(&mut rig, step)));
    let args = Payload { tasks: given.clone(), ..Payload::default() };
    let (waiter, _) = rig.spawn_spec(root.attempt, Spec { args, ..spec("waiter") });
    for ended in 0..given.len() {
        let mut parent = Parent::start(&mut rig, waiter);
        parent.spawn_and_cancel(&mut rig, "optional");
        let others = given[ended..].to_vec();
        rig.send_event(
            parent.attempt,
            Action::Park { open_children: 0, others, is_crowded_out: false },
        );
        assert_eq!(rig.state(waiter), &TaskState::Parked);
        let step = rig.assign(given[ended], 1);
        rig.finish(step, value(1));
    }
}

#[test]
fn a_root_can_publish_again_all_the_names_that_a_job_may_have() {
    let name = |number| Publication { name: format!("{number:4000}"), object: object(1) };
    let published = (0..MAX_STAGED_BYTES / name(0).size_bytes() as u64).map(name).collect();
    let report = AttemptReport { published, ..value(0).into() };
    assert_eq!(kiln_protocol::session::too_large_to_log(&report), None);
}

#[test]
fn recomputations_of_a_reused_result_share_children_but_not_cancels() {
    for spawns_before_cancel in [true, false] {
        let mut rig = Rig::new();
        let reused = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "maker");
        let packs = [1, 2].map(|byte| PackId([byte; 16]));
        let in_pack = |pack| Object { home: Home::Pack { pack, holders: Vec::new() }, ..object(1) };
        let result = Arc::new(Payload { objects: packs.map(in_pack).into(), ..Payload::default() });
        rig.apply(LedgerCommand::Reuse { task: reused, result, is_private: false });
        let [mut first, mut second] = packs.map(|pack| {
            let writer = pack.writer();
            let task = rig.ledger.recomputations(JOB, writer).unwrap().next.unwrap();
            rig.apply(LedgerCommand::Recompute { task, writer });
            Parent::start(&mut rig, task)
        });
        let [kept, optional] = ["kept", "optional"].map(|name| first.spawn(&mut rig, name));
        if spawns_before_cancel {
            second.spawn(&mut rig, "optional");
        }
        rig.send_event(first.attempt, Action::Cancel(optional));
        if !spawns_before_cancel {
            second.spawn(&mut rig, "optional");
        }
        assert!(!rig.ledger.is_live(second.attempt), "it would see the other's cancel");

        let mut second = Parent::start(&mut rig, second.attempt.task);
        assert_eq!(second.spawn(&mut rig, "kept"), kept);
        second.spawn_and_cancel(&mut rig, "optional");
        Parent::start(&mut rig, first.attempt.task).spawn_and_cancel(&mut rig, "optional");
        assert!(rig.ledger.is_live(second.attempt));
    }
}

#[test]
fn children_that_no_later_attempt_wants_are_no_progress() {
    let mut rig = Rig::new();
    let mut miss_after = |children: &[u32]| {
        let mut root = Parent::start(&mut rig, JOB.root());
        children.iter().for_each(|child| root.run(&mut rig, child, Vec::new()));
        rig.send_event(root.attempt, Action::DataNotFound);
        rig.ledger.task(JOB.root()).unwrap().misses
    };
    assert_eq!([1, 2, 3, 4].map(|time| miss_after(&[time])), [1, 2, 3, 4]);
    assert_eq!(miss_after(&[5, 4]), 1, "the last attempt's work was of use after all");
}

#[test]
fn evictions_that_other_users_cause_fail_no_parent() {
    for is_crowded_out in [true, false] {
        let mut rig = Rig::new();
        for time in 0..=10 {
            let mut root = Parent::start(&mut rig, JOB.root());
            root.spawn(&mut rig, time);
            rig.send_event(root.attempt, Action::Evict { memory_bytes: 1, is_crowded_out });
        }
        assert_eq!(rig.ledger.outcome(JOB.root()).is_none(), is_crowded_out);
    }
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
fn orphans_do_not_count_against_a_users_limit_on_tasks() {
    let mut rig = Rig::new();
    for wave in 0..3 {
        let mut root = Parent::start(&mut rig, JOB.root());
        (0..MAX_JOB_TASKS * 4 / 5).for_each(|it| _ = root.spawn(&mut rig, format!("{wave} {it}")));
    }
    assert_eq!(rig.ledger.outcome(JOB.root()), None);
    assert_eq!(rig.ledger.live_task_count(), 1 + MAX_JOB_TASKS * 4 / 5);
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
