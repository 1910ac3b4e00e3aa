//! Restarting a task with fresh children, for data that cannot be put back.

use super::{restarts::Parent, *};

const WRITER: WriterId = WriterId([7; 12]);
const OTHER_WRITER: WriterId = WriterId([8; 12]);

/// Runs a task, which writes its result and publishes `name`.
fn make(rig: &mut Rig, task: TaskId, writer: WriterId, name: &str) {
    let published = vec![Publication { name: name.into(), object: object(1) }];
    let report = AttemptReport { published, writer: Some(writer), ..value(writer.0[0]).into() };
    let attempt = rig.assign(task, 1);
    rig.send_event(attempt, Action::Finish(report));
}

fn lose(rig: &mut Rig, needer: AttemptId, writer: WriterId) -> Vec<Effect> {
    rig.apply(LedgerCommand::StartAfresh { needer, writer })
}

#[test]
fn the_nearest_live_ancestor_starts_afresh_and_only_its_new_children_have_names() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let [branch, bystander] = ["branch", "bystander"].map(|it| root.spawn(&mut rig, it));
    let mut first = Parent::start(&mut rig, branch);
    let [maker, reader] = ["maker", "reader"].map(|it| first.spawn(&mut rig, it));
    make(&mut rig, maker, WRITER, "old");
    let needer = rig.assign(reader, 2);
    lose(&mut rig, needer, WRITER);
    assert!(rig.ledger.is_live(root.attempt) && !rig.ledger.is_live(first.attempt));
    assert_eq!(rig.state(bystander), &TaskState::Waiting);
    assert_eq!(rig.ledger.outcome(reader), Some(&Outcome::Cancelled));

    let mut second = Parent::start(&mut rig, branch);
    let fresh = ["maker", "reader"].map(|it| second.spawn(&mut rig, it));
    assert_eq!(fresh.map(|it| rig.state(it)), [&TaskState::Waiting; 2]);
    make(&mut rig, fresh[0], OTHER_WRITER, "new");
    second.succeed(&mut rig, Vec::new());
    root.succeed(&mut rig, Vec::new());
    assert_eq!(rig.ledger.outcome(maker), Some(&value(7)));
    assert_eq!(Vec::from_iter(rig.ledger.job(JOB).unwrap().published.keys()), ["new"]);
}

#[test]
fn a_task_below_which_a_client_has_cancelled_a_step_fails_instead_of_starting_afresh() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let [maker, helper] = ["maker", "helper"].map(|it| root.spawn(&mut rig, it));
    let step = Parent::start(&mut rig, helper).spawn(&mut rig, "step");
    make(&mut rig, maker, WRITER, "old");
    rig.apply(LedgerCommand::Cancel { task: step });
    lose(&mut rig, root.attempt, WRITER);
    let message = tries::failure_of(&rig, JOB.root());
    assert!(
        message.contains("was lost") && message.contains("a client has cancelled"),
        "{message}"
    );
}

#[test]
fn one_fault_costs_one_fresh_start_and_a_slow_sweep_spares_the_new_children() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let old = Vec::from_iter((0..40).map(|it| root.spawn(&mut rig, it)));
    make(&mut rig, old[0], WRITER, "one");
    make(&mut rig, old[1], OTHER_WRITER, "other");
    let reader = rig.assign(old[2], 1);

    // No step of the sweep comes between these.
    let apply = |rig: &mut Rig, command| rig.ledger.apply(command, &mut Vec::new());
    apply(&mut rig, LedgerCommand::StartAfresh { needer: root.attempt, writer: WRITER });
    apply(&mut rig, LedgerCommand::Assign { task: JOB.root(), node: node(0).node });
    for needer in [root.attempt, reader] {
        apply(&mut rig, LedgerCommand::StartAfresh { needer, writer: OTHER_WRITER });
    }
    assert!(rig.ledger.is_live(reader));
    let (again, fresh) =
        (AttemptId { number: 2, ..root.attempt }, rig.child_ids(JOB.root()).next(spec("0").hash()));
    rig.send_event(again, Action::Spawn(Spawn::of(fresh, spec("0").into())));

    assert!(old[2..].iter().all(|&it| rig.ledger.outcome(it) == Some(&Outcome::Cancelled)));
    assert_eq!(rig.state(fresh), &TaskState::Waiting);
    assert_eq!(lose(&mut rig, again, WRITER), [], "the same loss would restart it for ever");
}

#[test]
fn a_parent_whose_earlier_attempt_wrote_a_lost_argument_starts_afresh_even_if_it_is_parked() {
    let mut rig = Rig::new();
    let first = rig.assign(JOB.root(), 0);
    let child = JOB.root().child(spec("child").hash(), 0);
    let spawn = Spawn { writers: vec![WRITER], ..Spawn::of(child, spec("child").into()) };
    rig.send_event(first, Action::Spawn(spawn));
    let mut second = Parent::start(&mut rig, JOB.root());
    second.spawn(&mut rig, "child");
    let park = Action::Park { open_children: 1, others: Vec::new(), deadline: None };
    rig.send_event(second.attempt, park);
    let needer = rig.assign(child, 1);

    assert_eq!(lose(&mut rig, needer, OTHER_WRITER), [], "no restart brings back an upload");
    assert_eq!(rig.state(JOB.root()), &TaskState::Parked);
    lose(&mut rig, needer, WRITER);
    assert_ne!(Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "child"), child);
}

#[test]
fn a_branch_that_has_reused_anothers_lost_result_starts_afresh_with_it() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let [one, other] = ["one", "other"].map(|it| root.spawn(&mut rig, it));
    let maker = Parent::start(&mut rig, one).spawn(&mut rig, "maker");
    make(&mut rig, maker, WRITER, "old");
    let needer = rig.assign(other, 2);
    lose(&mut rig, needer, WRITER);
    assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
}

#[test]
fn a_lost_part_of_a_reused_result_makes_the_root_start_afresh_once() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let cached = root.spawn(&mut rig, "cached");
    lose(&mut rig, root.attempt, WRITER);
    assert!(rig.ledger.is_live(root.attempt), "it can only have been an upload");
    let Outcome::Succeeded(result) = value(1) else { panic!() };
    rig.apply(LedgerCommand::Reuse { task: cached, result, is_private: false });
    lose(&mut rig, root.attempt, WRITER);
    assert!(!rig.ledger.is_live(root.attempt));
    let again = Parent::start(&mut rig, JOB.root());
    lose(&mut rig, again.attempt, WRITER);
    assert!(rig.ledger.is_live(again.attempt));
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "it needed nothing that was lost"]
fn a_fresh_start_spares_a_running_child_that_needs_nothing_lost() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let [maker, bystander] = ["maker", "bystander"].map(|it| root.spawn(&mut rig, it));
    make(&mut rig, maker, WRITER, "old");
    let running = rig.assign(bystander, 2);
    lose(&mut rig, root.attempt, WRITER);
    assert!(rig.ledger.is_live(running), "it needed nothing that was lost");
}
