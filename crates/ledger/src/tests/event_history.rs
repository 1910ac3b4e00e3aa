//! A restart replays a parent's history, and one that contradicts it begins a new try.

use kiln_protocol::events::{ClockAnchor, Markers};

use super::{
    restarts::{Parent, WRITER},
    *,
};

pub(super) fn record(offset: u64, bytes: &[u8]) -> Action {
    Action::Record(Markers { offset, bytes: bytes.to_vec().into(), clock: ClockAnchor::default() })
}

fn try_number(rig: &Rig, id: TaskId) -> u32 {
    rig.ledger.task(id).unwrap().try_number
}

#[test]
fn a_parent_that_only_loses_its_attempts_keeps_its_children_and_cancels_however_often() {
    let (mut rig, mut first) = (Rig::new(), None);
    for round in 0..200 {
        let mut root = Parent::start(&mut rig, JOB.root());
        let children = [root.spawn_and_cancel(&mut rig, "step"), root.spawn(&mut rig, "step")];
        assert_eq!(*first.get_or_insert(children), children);
        assert_eq!(children.map(|it| rig.ledger.outcome(it).is_some()), [true, false]);
        match round % 3 {
            0 => rig.send_event(root.attempt, Action::Evict { memory_bytes: 1 }),
            1 => rig.apply(LedgerCommand::Lose { node: node(0).node, liveness: Liveness::Crashed }),
            _ => rig.send_event(root.attempt, Action::Interrupt),
        };
        rig.apply(LedgerCommand::Join(node(0)));
    }
    assert_eq!((try_number(&rig, JOB.root()), rig.ledger.jobs[&JOB].tasks.len()), (0, 3));
}

#[test]
fn a_replay_that_differs_in_any_way_begins_a_new_try() {
    type Replay = fn(&mut Rig, &mut Parent);
    let replays: [(&str, Replay); 6] = [
        ("another child", |rig, root| _ = root.spawn(rig, "other")),
        ("another order", |rig, root| {
            ["b", "a"].into_iter().for_each(|it| _ = root.spawn(rig, it));
            root.spawn(rig, "c");
        }),
        ("another cancel", |rig, root| {
            let a = root.spawn(rig, "a");
            root.spawn(rig, "b");
            rig.send_event(root.attempt, cancel(a));
        }),
        ("an early cancel", |rig, root| {
            let a = root.spawn_and_cancel(rig, "a");
            assert_eq!(rig.ledger.outcome(a), None, "a replay has changed something");
            root.spawn(rig, "b");
        }),
        ("an early result", |rig, root| {
            root.spawn(rig, "a");
            rig.finish(root.attempt, value(1));
        }),
        ("its node's word", |rig, root| _ = rig.send_event(root.attempt, Action::Diverge)),
    ];
    for (name, replay) in replays {
        let mut rig = Rig::new();
        let mut root = Parent::start(&mut rig, JOB.root());
        let old = ["a", "b", "c"].map(|it| root.spawn(&mut rig, it));
        let mut again = Parent::start(&mut rig, JOB.root());
        replay(&mut rig, &mut again);
        assert_eq!(rig.state(JOB.root()), &TaskState::Waiting, "{name}");
        assert_eq!(old.map(|it| rig.ledger.outcome(it)), [Some(&Outcome::Cancelled); 3], "{name}");
        assert!(!old.contains(&Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "a")), "{name}");
    }
}

#[test]
fn a_limit_that_ends_a_replay_is_the_tasks_result() {
    let mut rig = Rig::new();
    Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "child");
    let again = Parent::start(&mut rig, JOB.root());
    let failure = Outcome::from(Failure::new(FailureKind::TimeLimit, "too slow"));
    rig.finish(again.attempt, failure.clone());
    assert_eq!(rig.ledger.outcome(JOB.root()), Some(&failure));
}

#[test]
fn markers_are_kept_once_each_and_are_given_back_in_pages() {
    let (mut rig, all) = (Rig::new(), Vec::from_iter(0..40));
    let first = Parent::start(&mut rig, JOB.root()).attempt;
    for (offset, bytes) in [(0, &all[..30]), (0, &all[..30]), (30, &all[30..])] {
        rig.send_event(first, record(offset, bytes));
    }
    let job = rig.ledger.job(JOB).unwrap();
    let replay = job.replay_for(JOB.root());
    let mut markers = replay.markers.to_vec();
    assert!(markers.len() < all.len());
    while (markers.len() as u64) < replay.markers_len_bytes {
        markers.extend(job.markers_from(replay.of, markers.len() as u64));
    }
    assert_eq!(markers, all);
}

#[test]
fn the_first_of_two_attempts_to_record_fences_the_other_and_no_twin_starts_afterwards() {
    let mut rig = Rig::new();
    let first = rig.assign(JOB.root(), 0);
    rig.apply(LedgerCommand::Speculate { of: first, node: node(1).node });
    rig.send_event(first, record(0, &[1]));
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().live().len(), 1);
    assert_eq!(rig.apply(LedgerCommand::Speculate { of: first, node: node(1).node }), []);
}

#[test]
fn a_history_counts_against_its_jobs_limit_on_bytes() {
    let (mut rig, part) = (Rig::new(), bytes::Bytes::from(vec![0; 600 << 20]));
    let root = rig.assign(JOB.root(), 0);
    for offset in [0, part.len() as u64] {
        let clock = ClockAnchor::default();
        rig.send_event(root, Action::Record(Markers { offset, bytes: part.clone(), clock }));
    }
    assert!(tries::failure_of(&rig, JOB.root()).contains("readings of clocks"));
    assert!(rig.ledger.jobs[&JOB].size_bytes < 1 << 20, "an ended job keeps no history");
}

#[test]
fn a_recomputation_replays_the_accepted_try_with_its_cancels_and_changes_nothing() {
    let mut rig = Rig::new();
    let maker = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "maker");
    let run = |rig: &mut Rig, mut parent: Parent| {
        rig.send_event(parent.attempt, record(0, &[7]));
        let children = [parent.spawn_and_cancel(rig, "step"), parent.spawn(rig, "step")];
        parent.write_result(rig);
        children
    };
    let original = Parent::start(&mut rig, maker);
    let children = run(&mut rig, original);
    let again = Parent::recompute(&mut rig);
    let id = again.attempt.task;
    assert_eq!(rig.ledger.jobs[&JOB].replay_for(id).markers[..], [7]);
    assert_eq!(run(&mut rig, again), children);
    assert_eq!(rig.ledger.outcome(id), Some(&value(0)));
    assert_eq!(rig.ledger.jobs[&JOB].tasks.len(), 5);
}

#[test]
fn a_recomputation_that_diverges_has_children_of_its_own_unless_a_client_has_cancelled_one() {
    for is_cancelled in [false, true] {
        let mut rig = Rig::new();
        let maker = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "maker");
        let mut original = Parent::start(&mut rig, maker);
        let step = original.spawn(&mut rig, "step");
        if is_cancelled {
            rig.apply(LedgerCommand::Cancel { task: step });
        }
        original.write_result(&mut rig);
        let mut again = Parent::recompute(&mut rig);
        again.spawn(&mut rig, "other");
        let id = rig.ledger.recomputations(JOB, WRITER).unwrap().last.unwrap().0;
        if is_cancelled {
            assert!(tries::failure_of(&rig, id).contains("a client has cancelled"));
        } else {
            let own = Parent::start(&mut rig, id).spawn(&mut rig, "step");
            assert_eq!(rig.state(own), &TaskState::Waiting);
        }
    }
}
