//! An attempt that counts has never been given one of several equal children by a guess.

use super::{restarts::Parent, *};

/// Starts the root again, and has it call `stamp` after each of these causes. Gives `None` if that ends it.
fn stamps(rig: &mut Rig, causes: &[u32]) -> Option<Vec<TaskId>> {
    let mut root = Parent::start(rig, JOB.root());
    let spawn = |&cause: &u32| root.spawn_after(rig, spec("stamp"), SpawnCause(cause));
    let children = Vec::from_iter(causes.iter().map(spawn));
    rig.ledger.is_live(root.attempt).then_some(children)
}

#[test]
fn equal_calls_that_may_have_changed_places_run_again() {
    let cases: [(&[u32], &[u32]); 4] =
        [(&[7, 8], &[8, 7]), (&[0, 0], &[9, 9]), (&[0, 0], &[0, 0]), (&[7], &[8, 7])];
    for (before, after) in cases {
        let mut rig = Rig::new();
        let old = stamps(&mut rig, before).unwrap();
        let attempt = rig.assign(old[0], 1);
        rig.finish(attempt, value(0));
        assert_eq!(stamps(&mut rig, after), None, "{before:?}, then {after:?}");
        assert!(stamps(&mut rig, after).unwrap().iter().all(|it| !old.contains(it)));
    }
}

#[test]
fn equal_calls_that_can_be_told_apart_or_need_not_be_keep_their_children() {
    let cases: [(&[u32], &[u32]); 5] = [
        (&[7, 8], &[7, 8, 9]),
        (&[7, 7], &[8, 9]),
        (&[0, 0], &[1, 1, 9]),
        (&[7, 8], &[7, 9]),
        (&[7], &[8]),
    ];
    for (before, after) in cases {
        let mut rig = Rig::new();
        let old = stamps(&mut rig, before).unwrap();
        assert!(stamps(&mut rig, after).unwrap().starts_with(&old), "{before:?}, then {after:?}");
    }
}

#[test]
fn a_sibling_that_has_joined_one_of_them_runs_again_too() {
    let mut rig = Rig::new();
    let uploads = [7, 8, 8].map(|cause| {
        let mut root = Parent::start(&mut rig, JOB.root());
        let stamp = root.spawn_after(&mut rig, spec("stamp"), SpawnCause(cause));
        let upload = root.spawn_given(&mut rig, "upload", &[stamp]);
        if rig.ledger.outcome(upload).is_none() {
            let attempt = rig.assign(upload, 1);
            rig.finish(attempt, value(0));
        }
        root.spawn_after(&mut rig, spec("stamp"), SpawnCause(cause + 10));
        upload
    });
    assert_ne!(uploads[0], uploads[2]);
}

#[test]
fn the_job_fails_if_a_client_has_cancelled_one_of_them() {
    let mut rig = Rig::new();
    let task = stamps(&mut rig, &[7, 8]).unwrap()[0];
    rig.apply(LedgerCommand::Cancel { task });
    stamps(&mut rig, &[8, 7]);
    assert!(super::lookalikes::has_failed_as_unclear(&rig));
}

#[test]
fn many_pairs_of_equal_calls_cost_few_restarts() {
    let mut rig = Rig::new();
    let mut does_count = |_: &u32| {
        let mut root = Parent::start(&mut rig, JOB.root());
        for number in 0..100 {
            root.spawn_after(&mut rig, spec(&(number % 50).to_string()), SpawnCause::UNKNOWN);
        }
        rig.ledger.is_live(root.attempt)
    };
    assert!(does_count(&0));
    assert!((0..10).find(does_count).is_some());
}

#[test]
fn a_parent_whose_every_restart_mixes_them_up_fails_with_the_reason() {
    let mut rig = Rig::new();
    let has_ended = (0..200).any(|_| {
        stamps(&mut rig, &[0, 0]);
        rig.ledger.outcome(JOB.root()).is_some()
    });
    let outcome = rig.ledger.outcome(JOB.root()).filter(|_| has_ended);
    assert!(matches!(outcome, Some(Outcome::Failed(it)) if it.message.contains("`stamp` apart")));
}
