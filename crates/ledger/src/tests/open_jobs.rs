//! A job whose root is a client.

use kiln_protocol::open_jobs::{ClientTask, Report, Verdict, numbered_child};

use super::*;

/// Every rig has an ordinary job already.
const JOB: JobId = JobId([2; 16]);
const LEASE: Duration = Duration::from_secs(30);

fn open() -> Rig {
    let (mut rig, mut root) = (Rig::new(), spec("build"));
    root.options.labels.insert(CLIENT_LABEL.into());
    root.options.limits.time = LEASE;
    rig.submit(JOB, root);
    rig
}

fn add(rig: &mut Rig, number: u32) -> TaskId {
    let task = numbered_child(JOB, number);
    rig.apply(LedgerCommand::AddTask { task, spec: spec("steps").into() });
    task
}

fn report(rig: &mut Rig, tasks: Vec<ClientTask>, verdict: Option<Verdict>) {
    rig.apply(LedgerCommand::Report(Report { job: JOB, tasks, verdict }));
}

fn advance_to(rig: &mut Rig, clock: Duration) {
    rig.lead_until(clock);
    rig.check_invariants();
}

#[test]
fn its_children_end_in_order_and_never_wake_its_root() {
    let mut rig = open();
    let [first, second, _] = [0, 1, 1].map(|number| add(&mut rig, number));
    for task in [second, first] {
        let attempt = rig.assign(task, 1);
        rig.finish(attempt, value(1));
    }
    assert_eq!(rig.state(JOB.root()), &TaskState::Parked);
    let ends = |known| Vec::from_iter(rig.ledger.jobs[&JOB].ends_after(known).map(|it| it.id));
    assert_eq!([ends(0), ends(1), ends(2)], [vec![second, first], vec![first], vec![]]);
}

#[test]
fn it_has_its_clients_verdict_and_shows_what_the_client_ran_and_when() {
    let mut rig = open();
    let unfinished = add(&mut rig, 0);
    let seconds = |count| Span::from(Duration::from_secs(count));
    rig.ledger.stamp(rig.ledger.jobs[&JOB].activity.submitted_unix_us + 10_000_000);
    let (duration, since_end) = (seconds(3), seconds(2));
    let task = ClientTask { number: 1, name: "a.o".into(), duration, since_end, error: None };
    report(&mut rig, vec![task.clone(), task], Some(Verdict::Succeeded));
    let history = &rig.ledger.task(numbered_child(JOB, 1)).unwrap().history;
    assert_eq!(
        (history.status, history.spawned, history.ended),
        (TaskStatus::Succeeded, seconds(5), seconds(8))
    );
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().history.status, TaskStatus::Succeeded);
    assert_eq!(rig.ledger.outcome(unfinished), Some(&Outcome::Cancelled));
    let late = add(&mut rig, 2);
    assert!(rig.ledger.task(late).is_none());
}

#[test]
fn it_fails_once_its_client_has_been_silent_for_its_lease() {
    let mut rig = open();
    let child = add(&mut rig, 0);
    advance_to(&mut rig, LEASE / 2);
    report(&mut rig, Vec::new(), None);
    advance_to(&mut rig, LEASE);
    assert_eq!(rig.ledger.outcome(JOB.root()), None);
    advance_to(&mut rig, LEASE / 2 + LEASE);
    assert!(matches!(rig.ledger.outcome(JOB.root()), Some(Outcome::Failed(_))));
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled));
}

#[test]
fn no_other_job_can_be_fed_and_no_other_task_can_ask_for_a_client() {
    let mut rig = Rig::new();
    rig.submit(JOB, spec("root"));
    let added = add(&mut rig, 0);
    report(&mut rig, Vec::new(), Some(Verdict::Succeeded));
    assert!(rig.ledger.task(added).is_none() && rig.ledger.outcome(JOB.root()).is_none());
    let (root, mut child) = (rig.assign(JOB.root(), 1), spec("child"));
    child.options.labels.insert(CLIENT_LABEL.into());
    let (child, _) = rig.spawn_spec(root, child);
    assert!(matches!(rig.ledger.outcome(child), Some(Outcome::Failed(_))));
}

#[test]
fn an_outage_takes_two_seconds_from_a_lease_and_from_a_deadline() {
    let (mut rig, other) = (open(), JobId([3; 16]));
    let options = kiln_types::JobOptions { deadline: Some(LEASE), ..Default::default() };
    rig.apply(LedgerCommand::Submit(Submission { options, ..submission(other, spec("root")) }));
    let have_ended = |rig: &Rig| [JOB, other].map(|it| rig.ledger.outcome(it.root()).is_some());
    let (outage, due) = (LEASE * 100, LEASE * 101 - Duration::from_secs(2));
    rig.ledger.advance_clock(outage, &mut Vec::new());
    advance_to(&mut rig, due - Duration::from_nanos(1));
    assert_eq!(have_ended(&rig), [false; 2]);
    advance_to(&mut rig, due);
    assert_eq!(have_ended(&rig), [true; 2]);
    assert_eq!(rig.ledger.next_deadline(), None);
}
