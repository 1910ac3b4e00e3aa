//! What is left of a job once it has forgotten some tasks.

use super::{restarts::Parent, *};

fn restart_with_heavy_child(rig: &mut Rig, parent: TaskId) -> (AttemptId, TaskId) {
    let args = Payload { value: vec![0; 9 << 20].into(), ..Payload::default() };
    let spec = Arc::new(Spec { args, ..spec("heavy") });
    let attempt = Parent::start(rig, parent).attempt;
    let child = rig.child_ids(parent).next_for(&spec);
    rig.send_event(attempt, Action::Spawn(Spawn::of(child, spec)));
    (attempt, child)
}

/// Has `parent` spawn a large child and cancel it, in each of two attempts. Returns the first of those.
fn abandon_heavy_child(rig: &mut Rig, parent: TaskId) -> TaskId {
    [(); 2].map(|()| {
        let (attempt, child) = restart_with_heavy_child(rig, parent);
        rig.send_event(attempt, Action::Cancel(child));
        assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled));
        child
    })[0]
}

#[test]
fn a_root_starts_again_after_a_child_that_its_return_cancelled_has_been_forgotten() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let other = root.spawn(&mut rig, "other");
    let helper = root.spawn_and_cancel(&mut rig, "helper");
    let args = Payload { tasks: vec![helper], ..Payload::default() };
    let caps = Caps::from_iter([Cap::Publish]);
    let (step, _) = rig.spawn_spec(root.attempt, Spec { args, caps, ..spec("step") });
    let step = rig.assign(step, 1);

    // The step is replaced, and ends only after the root has returned.
    let mut root = Parent::start(&mut rig, JOB.root());
    root.spawn(&mut rig, "other");
    root.spawn(&mut rig, "helper");
    rig.send_event(root.attempt, Action::Return);
    rig.finish(step, value(1));
    abandon_heavy_child(&mut rig, other);
    assert!(rig.ledger.task(step.task).is_none());

    Parent::start(&mut rig, JOB.root()).succeed(&mut rig, Vec::new());
}

#[test]
fn a_cancelled_task_that_was_replaced_can_still_be_joined() {
    let mut rig = Rig::new();
    let child = abandon_heavy_child(&mut rig, JOB.root());
    assert!(rig.ledger.task(child).is_none());
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled), "its join has changed");
    Parent::start(&mut rig, JOB.root()).succeed(&mut rig, Vec::new());
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled));
    assert_eq!(rig.ledger.outcome(child.child(SpecHash([0; 32]), 0)), None);
}

#[test]
fn a_cancel_of_a_forgotten_task_reaches_the_one_in_its_place() {
    let mut rig = Rig::new();
    abandon_heavy_child(&mut rig, JOB.root());
    let renewed = abandon_heavy_child(&mut rig, JOB.root());
    assert!(rig.ledger.task(renewed).is_none());
    let (_, latest) = restart_with_heavy_child(&mut rig, JOB.root());
    assert_eq!(rig.state(latest), &TaskState::Waiting);
    rig.apply(LedgerCommand::Cancel { task: renewed });
    assert_eq!(rig.ledger.outcome(latest), Some(&Outcome::Cancelled));
}

#[test]
fn an_entry_of_format_8_keeps_nothing_of_a_forgotten_task() {
    let mut rig = Rig::new();
    rig.ledger.enter_rules(Rules::Format8);
    let child = abandon_heavy_child(&mut rig, JOB.root());
    assert_eq!(rig.ledger.outcome(child), None);
}
