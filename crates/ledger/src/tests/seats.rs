//! A task that needs a seat runs only with one, and a seat goes back only once its attempt has stopped.

use kiln_protocol::settings::{SeatReport, SeatTally};

use super::*;

fn baking() -> Spec {
    let mut spec = spec("bake");
    spec.options.labels.insert("needs:bake".into());
    spec
}

/// Submits a job that needs a seat, and has the ledger queue it.
fn queue(rig: &mut Rig, user: &str, byte: u8) -> TaskId {
    let job = JobId([byte; 16]);
    rig.apply(LedgerCommand::Submit(Submission { user: user.into(), ..submission(job, baking()) }));
    let task = job.root();
    assert_eq!(rig.apply(LedgerCommand::Assign { task, node: node(0).node }), []);
    assert!(rig.ledger.is_held(task));
    task
}

fn grant(rig: &mut Rig, granted: u64) -> Vec<Effect> {
    let tally = Some(SeatTally { granted, returned: 0 });
    rig.apply(LedgerCommand::TakeSeats { limit: "bake".into(), tally })
}

/// How many seats the shard has, and how many tasks wait.
fn standing(rig: &Rig) -> (u64, u64) {
    let SeatReport { tally, waiting, .. } = rig.ledger.seats().reports().next().unwrap();
    (tally.held(), waiting)
}

#[test]
fn a_seat_is_for_one_attempt_and_is_kept_until_that_has_surely_stopped() {
    let mut rig = Rig::new();
    let [first, second] = [2, 3].map(|byte| queue(&mut rig, "ada", byte));
    assert_eq!([grant(&mut rig, 1), grant(&mut rig, 1)], [vec![Effect::Ready(first)], vec![]]);
    let lost = rig.assign(first, 0);
    assert_eq!(rig.apply(LedgerCommand::Speculate { of: lost, node: node(1).node }), []);
    rig.lose(0);
    assert_eq!(rig.apply(LedgerCommand::Assign { task: first, node: node(1).node }), []);
    assert_eq!((grant(&mut rig, 1), standing(&rig)), (vec![], (1, 2)));
    (0..2).for_each(|_| drop(rig.apply(LedgerCommand::FreeSeats(vec![lost]))));
    assert_eq!(standing(&rig), (0, 2));

    assert_eq!(grant(&mut rig, 2), [Effect::Ready(second)]);
    let attempt = rig.assign(second, 1);
    rig.finish(attempt, value(7));
    assert_eq!(standing(&rig), (0, 1));
    assert_eq!((grant(&mut rig, 9), standing(&rig)), (vec![Effect::Ready(first)], (1, 0)));
    rig.apply(LedgerCommand::Cancel { task: first });
    assert_eq!(standing(&rig), (0, 0));
}

#[test]
fn users_take_turns_and_each_ones_most_urgent_job_goes_first() {
    let mut rig = Rig::new();
    let [early, late] = [2, 3].map(|byte| queue(&mut rig, "ada", byte));
    let bobs = queue(&mut rig, "bob", 4);
    rig.apply(LedgerCommand::SetPriority { job: late.job, priority: Priority::High });
    assert_eq!(grant(&mut rig, 3), [late, bobs, early].map(Effect::Ready));
}

#[test]
fn a_task_that_names_no_limit_fails_and_leaves_nothing_behind() {
    let mut rig = Rig::new();
    let task = queue(&mut rig, "ada", 2);
    rig.apply(LedgerCommand::TakeSeats { limit: "bake".into(), tally: None });
    let outcome = rig.ledger.outcome(task);
    assert!(matches!(outcome, Some(Outcome::Failed(it)) if it.kind.code() == "bad_limit"));
    assert_eq!(rig.ledger.seats().reports().count(), 0);
}

/// Seats a parent that has one child, while another job waits for the same seat.
fn seated_parent(rig: &mut Rig) -> (AttemptId, TaskId) {
    let [parent, _] = [2, 3].map(|byte| queue(rig, "ada", byte));
    grant(rig, 1);
    let attempt = rig.assign(parent, 0);
    (attempt, rig.spawn(attempt, "child"))
}

#[test]
fn a_parked_parent_keeps_its_seat_and_goes_on_in_it() {
    let mut rig = Rig::new();
    let (parent, child) = seated_parent(&mut rig);
    rig.send_event(parent, park(1));
    rig.apply(LedgerCommand::FreeSeats(vec![parent]));
    assert_eq!((rig.state(parent.task), standing(&rig)), (&TaskState::Parked, (1, 1)));
    let child = rig.assign(child, 1);
    rig.finish(child, value(1));
    let parent = rig.assign(parent.task, 1);
    rig.skip_replay(parent);
    rig.finish(parent, value(1));
    assert_eq!(standing(&rig), (0, 1));
}

#[test]
fn a_parent_that_loses_its_node_keeps_its_seat_and_restarts_once_its_last_attempt_has_stopped() {
    for is_cancelled in [false, true] {
        let mut rig = Rig::new();
        let (lost, _) = seated_parent(&mut rig);
        rig.lose(0);
        assert_eq!(rig.apply(LedgerCommand::Assign { task: lost.task, node: node(1).node }), []);
        if is_cancelled {
            rig.apply(LedgerCommand::Cancel { task: lost.task });
        }
        assert_eq!(standing(&rig), (1, 1));
        let effects = [0, 1].map(|_| rig.apply(LedgerCommand::FreeSeats(vec![lost]))).concat();
        assert_eq!(standing(&rig), (u64::from(!is_cancelled), 1));
        if !is_cancelled {
            assert_eq!(effects, [Effect::Ready(lost.task)]);
            rig.assign(lost.task, 1);
        }
    }
}
