//! The log stamps each end with the shard's clock, and tells a parent's node when that has reached a time.

use super::{restarts::Parent, *};

const SECOND: Duration = Duration::from_secs(1);

/// Checks that the job's ends have distinct numbers, whose order is that of their times, and that only live tasks
/// have alarms.
pub(super) fn check_histories(ledger: &Ledger, job: &Job) {
    let ended = Vec::from_iter(job.tasks.values().filter(|it| it.outcome().is_some()));
    let times = BTreeMap::from_iter(ended.iter().map(|it| (it.end_number, it.end_clock_ns)));
    assert!(times.len() == ended.len() && times.values().is_sorted());
    assert!(ledger.alarms.iter().all(|(_, id)| ledger.task(id).unwrap().outcome().is_none()));
    assert!(ledger.deadlines.iter().all(|&(due, id)| {
        let job = &ledger.jobs[&id.job];
        job.due == Some(due) && job.outcome().is_none()
    }));
    assert!(job.outcome().is_none() || job.markers.is_empty());
}

fn park_until(deadline: Duration) -> Action {
    Action::Park { open_children: 0, others: Vec::new(), deadline: Some(deadline) }
}

fn advance_to(rig: &mut Rig, clock: Duration) -> Vec<Effect> {
    let mut effects = Vec::new();
    rig.ledger.advance_clock(clock, &mut effects);
    rig.check_invariants();
    effects
}

#[test]
fn an_end_keeps_the_time_of_its_own_entry() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let children = ["first", "second"].map(|it| root.spawn(&mut rig, it));
    let times = [110 * SECOND - Duration::from_nanos(1), 110 * SECOND];
    for (child, clock) in children.into_iter().zip(times) {
        // Times of day decide nothing.
        rig.ledger.stamp(u64::MAX / 2);
        advance_to(&mut rig, clock);
        let attempt = rig.assign(child, 1);
        rig.finish(attempt, value(1));
    }
    advance_to(&mut rig, 200 * SECOND);
    assert_eq!(children.map(|it| rig.ledger.end_of(it).unwrap().clock), times);
}

#[test]
fn only_a_tasks_latest_alarm_rings_and_never_early() {
    let mut rig = Rig::new();
    let (root, rung) = (rig.assign(JOB.root(), 0), [Effect::Alarm(node(0).node)]);
    [5, 10].into_iter().for_each(|it| _ = rig.send_event(root, Action::SetAlarm(it * SECOND)));
    assert_eq!(advance_to(&mut rig, 10 * SECOND - Duration::from_nanos(1)), []);
    assert_eq!(advance_to(&mut rig, 10 * SECOND), rung);
    assert_eq!(rig.send_event(root, Action::SetAlarm(SECOND)), rung);
    assert_eq!(rig.ledger.next_deadline(), None);
}

#[test]
fn a_timer_wakes_a_parked_parent_even_if_it_fired_just_before_that_was_parked() {
    for is_missed in [false, true] {
        let mut rig = Rig::new();
        let root = rig.assign(JOB.root(), 0);
        advance_to(&mut rig, u32::from(is_missed) * SECOND);
        rig.send_event(root, park_until(SECOND));
        assert_eq!(rig.state(JOB.root()) == &TaskState::Parked, !is_missed);
        advance_to(&mut rig, SECOND);
        assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
    }
}

#[test]
fn an_alarm_outlasts_neither_its_task_nor_the_start_of_another_attempt() {
    let mut rig = Rig::new();
    let first = rig.assign(JOB.root(), 0);
    rig.send_event(first, Action::SetAlarm(Duration::MAX));
    let second = Parent::start(&mut rig, JOB.root()).attempt;
    assert_eq!(rig.ledger.next_deadline(), None);
    rig.send_event(second, Action::SetAlarm(SECOND));
    rig.finish(second, value(1));
    assert_eq!(rig.ledger.next_deadline(), None);
}

#[test]
fn a_parent_that_waits_for_a_timer_is_not_blamed_for_its_nodes_crashes() {
    let mut rig = Rig::new();
    for incarnation in 1..30 {
        let root = rig.assign(JOB.root(), 0);
        rig.send_event(root, Action::SetAlarm(SECOND));
        rig.apply(LedgerCommand::Join(restarted(node(0), incarnation)));
    }
    assert!(!rig.ledger.task(JOB.root()).unwrap().is_suspect());
}

#[test]
fn a_parent_that_only_its_timers_wake_counts_as_put_out_each_time_that_it_is_parked() {
    let mut rig = Rig::new();
    for round in 1..=3 {
        let root = rig.assign(JOB.root(), 0);
        rig.send_event(root, park_until(round * SECOND));
        advance_to(&mut rig, round * SECOND);
    }
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().times_put_out(), 3);
}

#[test]
fn a_deadline_fails_a_job_with_its_timers_and_children_unless_it_has_ended() {
    let mut rig = Rig::default();
    rig.apply(LedgerCommand::Join(node(0)));
    advance_to(&mut rig, SECOND);
    let (quick, options) =
        (JobId([2; 16]), JobOptions { deadline: Some(SECOND), ..JobOptions::default() });
    for job in [JOB, quick] {
        let options = options.clone();
        rig.apply(LedgerCommand::Submit(Submission { options, ..submission(job, spec("root")) }));
    }
    let [root, quick_root] = [JOB, quick].map(|job| rig.assign(job.root(), 0));
    let child = rig.spawn(root, "child");
    rig.send_event(root, Action::SetAlarm(SECOND * 3));
    rig.finish(quick_root, value(7));
    assert_eq!(advance_to(&mut rig, SECOND * 2 - Duration::from_nanos(1)), []);

    advance_to(&mut rig, SECOND * 9);
    let outcome = rig.ledger.outcome(JOB.root());
    assert!(matches!(outcome, Some(Outcome::Failed(it)) if it.kind == FailureKind::Deadline));
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled));
    assert_eq!(rig.ledger.outcome(quick.root()), Some(&value(7)));
    assert_eq!(rig.ledger.next_deadline(), None);
}
