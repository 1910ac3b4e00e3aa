//! The log orders timers among the ends of tasks.

use super::{restarts::Parent, *};
use crate::timers::Timer;

const SECOND: Duration = Duration::from_secs(1);

/// Checks that the job's ends have distinct numbers, and that its timers are listed where they must be.
pub(super) fn check_histories(ledger: &Ledger, job: &Job) {
    let ended = job.tasks.values().filter(|it| it.outcome().is_some());
    let mut numbers = Vec::from_iter(ended.map(|it| it.end_number));
    let mut running = BTreeMap::<TaskId, u32>::new();
    for (&id, &timer) in &job.timers {
        match timer {
            Timer::Fired { number, .. } => numbers.push(number),
            Timer::Running { owner, deadline } => {
                assert!(ledger.deadlines.contains(&(deadline, id)));
                assert_eq!(job.tasks[&owner].outcome(), None);
                *running.entry(owner).or_default() += 1;
            }
        }
    }
    assert_eq!(BTreeSet::from_iter(&numbers).len(), numbers.len());
    assert!(
        job.tasks.iter().all(|(id, it)| it.running_timers == running.get(id).map_or(0, |it| *it))
    );
    assert!(ledger.deadlines.iter().all(|&(due, id)| match &ledger.jobs[&id.job] {
        job if id.is_root() => job.due == Some(due) && job.outcome().is_none(),
        job => job.timers.contains_key(&id),
    }));
    assert!(job.outcome().is_none() || job.timers.is_empty() && job.markers.is_empty());
}

fn start_timer(rig: &mut Rig, attempt: AttemptId, duration: Duration) -> (TaskId, Vec<Effect>) {
    let action = Action::StartTimer { duration, commands: Commands::default() };
    let effects = rig.send_event(attempt, action);
    let of = rig.ledger.jobs[&JOB].replayed_try(attempt.task);
    (of.timer(rig.made[&attempt].latest.count), effects)
}

fn advance_to(rig: &mut Rig, clock: Duration) -> Vec<Effect> {
    let mut effects = Vec::new();
    rig.ledger.advance_clock(clock, &mut effects);
    rig.check_invariants();
    effects
}

#[test]
fn a_timer_ends_between_the_children_that_were_in_time_and_those_that_were_late() {
    let mut rig = Rig::new();
    advance_to(&mut rig, 100 * SECOND);
    let mut root = Parent::start(&mut rig, JOB.root());
    let (timer, _) = start_timer(&mut rig, root.attempt, 10 * SECOND);
    let [late, in_time] = ["late", "in time"].map(|it| root.spawn(&mut rig, it));
    rig.lose(0);
    for (child, clock) in [(in_time, 110 * SECOND - Duration::from_nanos(1)), (late, 110 * SECOND)]
    {
        // Times of day decide nothing.
        rig.ledger.stamp(u64::MAX / 2);
        advance_to(&mut rig, clock);
        let attempt = rig.assign(child, 1);
        rig.finish(attempt, value(1));
    }
    assert_eq!([in_time, timer, late].map(|it| rig.ledger.end_of(it).unwrap().number), [1, 2, 3]);
}

#[test]
fn a_restart_does_not_move_a_timer_and_hears_of_one_that_has_fired() {
    let mut rig = Rig::new();
    for (clock, has_fired) in [(0, false), (9, false), (10, true)] {
        advance_to(&mut rig, clock * SECOND);
        let root = Parent::start(&mut rig, JOB.root());
        let (child, effects) = start_timer(&mut rig, root.attempt, 10 * SECOND);
        assert_eq!(
            effects.contains(&Effect::NotifyParent { child, node: node(0).node }),
            has_fired
        );
    }
}

#[test]
fn a_timer_wakes_a_parked_parent_even_if_it_fired_just_before_that_was_parked() {
    for is_missed in [false, true] {
        let mut rig = Rig::new();
        let root = rig.assign(JOB.root(), 0);
        let (timer, _) = start_timer(&mut rig, root, SECOND);
        advance_to(&mut rig, u32::from(is_missed) * SECOND);
        rig.send_event(root, Action::Park { open_children: 0, others: vec![timer] });
        assert_eq!(rig.state(JOB.root()) == &TaskState::Parked, !is_missed);
        advance_to(&mut rig, SECOND);
        assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
    }
}

#[test]
fn a_timer_that_is_stopped_or_whose_try_is_over_leaves_nothing_behind() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let size_bytes = rig.ledger.jobs[&JOB].size_bytes;
    let (timer, _) = start_timer(&mut rig, root, Duration::MAX);
    rig.send_event(root, Action::StopTimer { timer, commands: Commands::default() });
    assert_eq!((rig.ledger.next_deadline(), rig.ledger.jobs[&JOB].size_bytes), (None, size_bytes));
    [1, 2].into_iter().for_each(|it| _ = start_timer(&mut rig, root, it * SECOND));
    advance_to(&mut rig, SECOND);
    rig.send_event(root, Action::Diverge);
    assert_eq!((rig.ledger.next_deadline(), rig.ledger.jobs[&JOB].size_bytes), (None, size_bytes));
}

#[test]
fn a_parent_that_waits_for_a_timer_is_not_blamed_for_its_nodes_crashes() {
    let mut rig = Rig::new();
    for incarnation in 1..30 {
        let root = rig.assign(JOB.root(), 0);
        start_timer(&mut rig, root, SECOND);
        rig.apply(LedgerCommand::Join(restarted(node(0), incarnation)));
    }
    assert!(!rig.ledger.task(JOB.root()).unwrap().is_suspect());
}

#[test]
fn a_parent_that_only_its_timers_wake_counts_as_put_out_each_time_that_it_is_parked() {
    let mut rig = Rig::new();
    for round in 1..=3 {
        let root = rig.assign(JOB.root(), 0);
        rig.skip_replay(root);
        let (timer, _) = start_timer(&mut rig, root, SECOND);
        rig.send_event(root, Action::Park { open_children: 0, others: vec![timer] });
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
    start_timer(&mut rig, root, SECOND * 2);
    rig.finish(quick_root, value(7));
    assert_eq!(advance_to(&mut rig, SECOND * 2 - Duration::from_nanos(1)), []);

    advance_to(&mut rig, SECOND * 9);
    let outcome = rig.ledger.outcome(JOB.root());
    assert!(matches!(outcome, Some(Outcome::Failed(it)) if it.kind == FailureKind::Deadline));
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled));
    assert_eq!(rig.ledger.outcome(quick.root()), Some(&value(7)));
    assert_eq!(rig.ledger.next_deadline(), None);
}
