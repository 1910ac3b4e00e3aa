//! A client's cancel holds for a step that comes back with other arguments, and for as few others as can be.

use super::{restarts::Parent, *};

fn call(entrypoint: &str, region: &'static str, binary: u8) -> Spec {
    let args = Payload { value: region.into(), objects: vec![object(binary)], tasks: Vec::new() };
    Spec { args, ..spec(entrypoint) }
}

fn have_ended<const N: usize>(rig: &Rig, tasks: [TaskId; N]) -> [bool; N] {
    tasks.map(|it| rig.ledger.outcome(it).is_some())
}

/// Starts the root again. Through `depth` stages, it ships `binary` to two regions and checks it.
fn release(rig: &mut Rig, depth: usize, regions: [&'static str; 2], binary: u8) -> [TaskId; 3] {
    let mut parent = Parent::start(rig, JOB.root());
    for _ in 0..depth {
        let stage = parent.spawn_spec(rig, call("stage", "", binary));
        parent = Parent::start(rig, stage);
    }
    [("ship", regions[0]), ("ship", regions[1]), ("check", regions[1])]
        .map(|(entrypoint, region)| parent.spawn_spec(rig, call(entrypoint, region, binary)))
}

#[test]
fn a_cancelled_step_that_is_given_other_data_stays_cancelled_and_its_siblings_run() {
    for (depth, is_late) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut rig = Rig::new();
        let task = release(&mut rig, depth, ["us", "eu"], 1)[1];
        let under_way = is_late.then(|| release(&mut rig, depth, ["us", "eu"], 2));
        rig.apply(LedgerCommand::Cancel { task });
        assert!(under_way.is_none_or(|it| have_ended(&rig, it) == [false, true, false]));
        for binary in [3, 4] {
            let steps = release(&mut rig, depth, ["us", "eu"], binary);
            assert_eq!(have_ended(&rig, steps), [false, true, false]);
        }
    }
}

#[test]
fn no_step_runs_that_cannot_be_told_from_a_cancelled_one() {
    let mut rig = Rig::new();
    let task = release(&mut rig, 1, ["us 1", "eu 1"], 1)[1];
    rig.apply(LedgerCommand::Cancel { task });
    let steps = release(&mut rig, 1, ["us 2", "eu 2"], 2);
    assert_eq!(have_ended(&rig, steps), [true, true, false]);
}

#[test]
fn a_parent_that_has_the_cancelled_step_goes_on_to_run_others_like_it() {
    let mut rig = Rig::new();
    let [first, task, _] = release(&mut rig, 0, ["us", "eu"], 1);
    // The cancel comes while the parent is catching up.
    let mut root = Parent::start(&mut rig, JOB.root());
    root.spawn_spec(&mut rig, call("ship", "us", 1));
    rig.apply(LedgerCommand::Cancel { task });
    for binary in [2, 3] {
        root.spawn_spec(&mut rig, call("ship", "eu", 1));
        let next = root.spawn_spec(&mut rig, call("ship", "eu", binary));
        assert_eq!(have_ended(&rig, [first, task, next]), [false, true, false]);
        root = Parent::start(&mut rig, JOB.root());
    }
}

#[test]
fn a_cancel_from_before_the_upgrade_holds_for_lookalikes_too() {
    let mut rig = Rig::new();
    rig.ledger.enter_rules(Rules::Format10);
    let task = release(&mut rig, 1, ["us", "eu"], 1)[1];
    rig.apply(LedgerCommand::Cancel { task });
    rig.ledger.convert_from_format_10();
    rig.ledger.enter_rules(Rules::Format11);
    let steps = release(&mut rig, 1, ["us", "eu"], 2);
    assert_eq!(have_ended(&rig, steps), [false, true, false]);
}

#[test]
fn a_parents_cancel_of_a_new_child_ends_the_orphans_like_it() {
    let mut rig = Rig::new();
    let old = release(&mut rig, 0, ["us", "eu"], 1);
    let mut root = Parent::start(&mut rig, JOB.root());
    let new = root.spawn_spec(&mut rig, call("ship", "us", 2));
    rig.send_event(root.attempt, Action::Cancel(new));
    assert_eq!(have_ended(&rig, old), [true, true, false]);

    root.spawn_spec(&mut rig, call("ship", "eu", 1));
    assert!(!rig.ledger.is_live(root.attempt), "it would see a cancel that it has not made");
    let again = release(&mut rig, 0, ["us", "eu"], 1);
    assert_eq!(have_ended(&rig, again), [false; 3]);
}
