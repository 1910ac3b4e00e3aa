//! A new try has new children, and none follows a client's cancel.

use super::{
    restarts::{Parent, many_names},
    *,
};
use crate::{tree::MAX_JOB_TASKS, tries::MAX_UNPLANNED_TRIES};

pub(super) fn failure_of(rig: &Rig, id: TaskId) -> &str {
    match rig.ledger.outcome(id) {
        Some(Outcome::Failed(failure)) => &failure.message,
        other => panic!("{id} has not failed: {other:?}"),
    }
}

fn fail(rig: &mut Rig, parent: &Parent) {
    rig.finish(parent.attempt, Failure::new(FailureKind::Error, "it broke").into());
}

/// Starts a child of the root that has many retries.
fn with_retries(rig: &mut Rig) -> Parent {
    let options = Options { retries: 100, ..Options::default() };
    let spec = Spec { options, ..spec("retried") };
    let task = Parent::start(rig, JOB.root()).spawn_spec(rig, spec);
    Parent::start(rig, task)
}

#[test]
fn a_retry_has_no_history_and_new_children_and_the_old_ones_names_never_show() {
    let mut rig = Rig::new();
    let mut first = with_retries(&mut rig);
    let (id, named) =
        (first.attempt.task, |it: &str| Publication { name: it.into(), object: object(1) });
    rig.send_event(first.attempt, event_history::record(0, &[1]));
    first.run(&mut rig, "finished", vec![named("old")]);
    let running = first.spawn(&mut rig, "running");
    let running = rig.assign(running, 1);
    fail(&mut rig, &first);
    assert!(!rig.ledger.is_live(running));
    let replay = rig.ledger.jobs[&JOB].replay_for(id);
    assert_eq!(
        (replay.commands, replay.markers_len_bytes, replay.clock),
        (Commands::default(), 0, None)
    );

    let mut second = Parent::start(&mut rig, id);
    second.run(&mut rig, "finished", vec![named("new")]);
    second.succeed(&mut rig, Vec::new());
    rig.finish(AttemptId { task: JOB.root(), number: 1 }, value(0));
    assert_eq!(Vec::from_iter(rig.ledger.jobs[&JOB].published.keys()), ["new"]);
}

#[test]
fn a_task_is_not_retried_once_a_client_has_cancelled_a_step_at_any_depth_below_it() {
    let mut rig = Rig::new();
    let mut retried = with_retries(&mut rig);
    let middle = retried.spawn(&mut rig, "middle");
    let step = Parent::start(&mut rig, middle).spawn(&mut rig, "step");
    rig.apply(LedgerCommand::Cancel { task: step });

    // A restart is no new try.
    let mut again = Parent::start(&mut rig, retried.attempt.task);
    assert_eq!(again.spawn(&mut rig, "middle"), middle);
    fail(&mut rig, &again);
    let message = failure_of(&rig, again.attempt.task);
    assert!(
        message.starts_with("it broke") && message.contains("a client has cancelled"),
        "{message}"
    );
}

#[test]
fn a_cancel_that_comes_too_late_or_is_a_parents_own_prevents_no_retry() {
    let mut rig = Rig::new();
    let mut retried = with_retries(&mut rig);
    retried.run(&mut rig, "finished", Vec::new());
    retried.spawn_and_cancel(&mut rig, "its own");
    for task in rig.ledger.task(retried.attempt.task).unwrap().children.clone() {
        rig.apply(LedgerCommand::Cancel { task });
    }
    fail(&mut rig, &retried);
    assert_eq!(rig.state(retried.attempt.task), &TaskState::Waiting);
}

#[test]
fn a_task_that_keeps_diverging_fails_and_says_why() {
    let mut rig = Rig::new();
    for _ in 0..=MAX_UNPLANNED_TRIES {
        let root = Parent::start(&mut rig, JOB.root());
        rig.send_event(root.attempt, Action::Diverge);
    }
    assert!(failure_of(&rig, JOB.root()).contains("did not repeat"));
}

#[test]
fn abandoned_tries_count_against_no_limit_of_the_job_or_its_user() {
    let (mut rig, count) = (Rig::new(), MAX_JOB_TASKS * 3 / 5);
    for is_last in [false, true] {
        let mut root = Parent::start(&mut rig, JOB.root());
        let middle = root.spawn(&mut rig, "middle");
        let mut middle = Parent::start(&mut rig, middle);
        middle.run(&mut rig, "publisher", many_names(1));
        (0..count).for_each(|number| _ = middle.spawn(&mut rig, number));
        middle.succeed(&mut rig, Vec::new());
        assert_eq!(rig.ledger.live_task_count(), 3 + count);
        match is_last {
            true => root.succeed(&mut rig, Vec::new()),
            false => _ = rig.send_event(root.attempt, Action::Diverge),
        }
    }
}

#[test]
fn each_retry_of_a_task_or_its_parent_has_another_salt_and_a_restart_or_recomputation_the_same() {
    let mut rig = Rig::new();
    let mut retried = spec("retried");
    retried.options.retries = 2;
    let salt_of = |rig: &Rig, id| rig.ledger.jobs[&JOB].salt_of(id);
    let (mut salts, mut last) = (BTreeSet::new(), None);
    for _ in 0..3 {
        let root = Parent::start(&mut rig, JOB.root()).attempt;
        rig.send_event(root, Action::Diverge);
        let child = Parent::start(&mut rig, JOB.root()).spawn_spec(&mut rig, retried.clone());
        for _ in 0..2 {
            let salt = salt_of(&rig, child);
            let [_, again] = [0, 1].map(|_| Parent::start(&mut rig, child));
            assert!(salt_of(&rig, child) == salt && salts.insert(salt));
            rig.finish(again.attempt, Failure::new(FailureKind::Error, "by chance").into());
        }
        last = Some(child);
    }
    Parent::start(&mut rig, last.unwrap()).write_result(&mut rig);
    let again = Parent::recompute(&mut rig).attempt.task;
    assert_eq!(salt_of(&rig, again), salt_of(&rig, last.unwrap()));
}
