//! What is left of a job once it has forgotten some tasks.

use super::{restarts::Parent, *};

/// Has `parent` spawn a large child and cancel it, in each of two attempts. Returns the first of those.
fn abandon_heavy_child(rig: &mut Rig, parent: TaskId) -> TaskId {
    let args = Payload { value: vec![0; 9 << 20].into(), ..Payload::default() };
    let spec = Arc::new(Spec { args, ..spec("heavy") });
    [(); 2].map(|()| {
        let attempt = Parent::start(rig, parent).attempt;
        let child = rig.child_ids(parent).next_for(&spec);
        rig.send_event(attempt, Action::Spawn(Spawn::of(child, spec.clone())));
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

/// Expected to fail: see `journal/bugs/forgotten-task-changes-its-answer.md`.
#[test]
#[should_panic = "its join has changed"]
fn a_cancelled_task_that_was_replaced_can_still_be_joined() {
    let mut rig = Rig::new();
    let child = abandon_heavy_child(&mut rig, JOB.root());
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled), "its join has changed");
}
