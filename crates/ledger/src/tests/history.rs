//! What is written down for people who watch.

use std::time::Duration;

use super::*;

fn ms(count: u64) -> Span {
    Duration::from_millis(count).into()
}

/// Part of every check of the invariants.
pub(super) fn check_totals(job: &Job) {
    let count = |is: fn(TaskStatus) -> bool| {
        job.tasks.values().filter(|task| is(task.history.status)).count() as u64
    };
    let Activity { running, waiting, failed, cancelled, .. } = &job.activity;
    assert_eq!(count(|it| matches!(it, TaskStatus::Running { .. })), running.len() as u64);
    assert_eq!(count(|it| it == TaskStatus::Waiting), *waiting);
    assert_eq!(count(|it| it == TaskStatus::Failed), *failed);
    assert_eq!(count(|it| it == TaskStatus::Cancelled), *cancelled);
    for task in job.tasks.values() {
        assert_eq!(task.history.status == TaskStatus::Queued, task.state == TaskState::Waiting);
        let live = task.history.attempts.iter().filter(|it| it.fate == Fate::Live);
        assert!(live.map(|it| it.number).eq(task.live().iter().map(|it| it.number)));
    }
}

#[test]
fn each_attempt_is_timed_and_a_retried_one_keeps_its_log() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    rig.ledger.stamp(1_000);
    let options = Options { retries: 1, ..Options::default() };
    let (child, _) = rig.spawn_spec(root, Spec { options, ..spec("flaky") });
    rig.assign(child, 1);
    rig.ledger.stamp(2_000);
    rig.lose(1);
    let second = rig.assign(child, 2);
    rig.ledger.stamp(3_000);
    let failure = Outcome::from(Failure::new(FailureKind::Error, "no"));
    rig.send_event(
        second,
        Action::Finish(AttemptReport { log: Some(object(7)), ..failure.into() }),
    );
    let third = rig.assign(child, 2);
    // A new leader's clock is behind.
    rig.ledger.stamp(500);
    rig.send_event(
        third,
        Action::Finish(AttemptReport { phases: Phases([ms(1); 5]), ..value(1).into() }),
    );

    let task = rig.ledger.task(child).unwrap();
    let attempts = task.history.attempts.iter().map(|it| (it.fate, it.began, it.ended));
    let expected = [
        (Fate::Fenced, ms(1), ms(2)),
        (Fate::Retried, ms(2), ms(3)),
        (Fate::Accepted, ms(3), ms(3)),
    ];
    assert_eq!(Vec::from_iter(attempts), expected);
    assert_eq!(task.history.attempts[2].phases, Phases([ms(1); 5]));
    assert!(task.objects().any(|it| *it == object(7)), "collection would take the log");
}

#[test]
fn a_task_that_restarts_without_end_has_a_bounded_history() {
    let mut rig = Rig::new();
    for _ in 0..100 {
        let attempt = rig.assign(JOB.root(), 0);
        rig.send_event(attempt, Action::Release);
    }
    let attempts = &rig.ledger.task(JOB.root()).unwrap().history.attempts;
    assert_eq!(Vec::from_iter(attempts.iter().map(|it| it.number)), Vec::from_iter(93..=100));
}
