//! A reserved child starts only once its spawn has come, and holds nothing else up.

use super::{restarts::Parent, *};

/// Reserves the child that [`Parent::spawn`] would make first, if it were called "slow".
fn reserve(rig: &mut Rig, parent: AttemptId) -> TaskId {
    let child = rig.child_ids(parent.task).next(spec("slow").hash());
    let (entrypoint, commands) = ("slow".into(), Commands::default());
    rig.send_event(parent, Action::Reserve { child, entrypoint, commands });
    child
}

#[test]
fn a_reserved_child_starts_once_any_attempt_of_its_parent_has_sent_its_spawn() {
    for is_restarted in [false, true] {
        let mut rig = Rig::new();
        let mut root = Parent::start(&mut rig, JOB.root());
        let slow = reserve(&mut rig, root.attempt);
        let joiner = root.spawn_given(&mut rig, "joiner", &[slow]);
        rig.assign(joiner, 1);
        assert_eq!(rig.apply(LedgerCommand::Assign { task: slow, node: node(1).node }), []);
        if is_restarted {
            root = Parent::start(&mut rig, JOB.root());
        }
        assert_eq!(root.spawn(&mut rig, "slow"), slow);
        assert_eq!(*rig.ledger.task(slow).unwrap().spec, spec("slow"));
        rig.assign(slow, 1);
        assert_eq!(rig.ledger.task(JOB.root()).unwrap().try_number, 0);
    }
}

#[test]
fn a_reserved_child_that_is_cancelled_never_starts() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let child = reserve(&mut rig, root.attempt);
    let effects = rig.send_event(root.attempt, cancel(child));
    assert!(effects.contains(&Effect::NotifyParent { child, node: node(0).node }));
    root.spawn(&mut rig, "slow");
    assert_eq!(rig.ledger.outcome(child), Some(&Outcome::Cancelled));
    let rerun =
        Submission::rerun(rig.ledger.job(JOB).unwrap(), child, JobId([2; 16]), "ada".into());
    assert!(rerun.unwrap().is_err());
}

#[test]
fn a_parent_is_not_parked_while_only_it_can_start_its_child() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    reserve(&mut rig, root);
    rig.send_event(root, park(1));
    assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
}
