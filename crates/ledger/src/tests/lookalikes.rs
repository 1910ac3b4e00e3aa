//! A client's cancel holds for a step that comes back with other arguments, and for no other.

use super::{restarts::Parent, *};

fn call(entrypoint: &str, region: &'static str, binary: u8) -> Spec {
    let args = Payload { value: region.into(), objects: vec![object(binary)], tasks: Vec::new() };
    Spec { args, ..spec(entrypoint) }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Seen {
    Free,
    Held,
    Cancelled,
}
use Seen::{Cancelled, Free, Held};

fn states<const N: usize>(rig: &Rig, tasks: [TaskId; N]) -> [Seen; N] {
    tasks.map(|it| match rig.state(it) {
        TaskState::Parked => Held,
        TaskState::Ended(Outcome::Cancelled) => Cancelled,
        _ => Free,
    })
}

/// Does what a leader would once nothing has happened for this long.
fn wait(rig: &mut Rig, seconds: u64) {
    let due = Vec::from_iter(rig.ledger.due_settlements(seconds * 1_000_000));
    due.into_iter().for_each(|it| drop(rig.apply(it)));
    for (parent, _) in Vec::from_iter(rig.ledger.parents_that_seem_stuck(seconds * 1_000_000)) {
        rig.apply(LedgerCommand::SettleLookalikes { parent, is_stuck: true });
    }
}

pub(super) fn has_failed_as_unclear(rig: &Rig) -> bool {
    let outcome = rig.ledger.task(JOB.root()).unwrap().decided();
    matches!(outcome, Some(Outcome::Failed(it)) if it.message.contains("cannot tell"))
}

/// Starts the root again. Through `depth` stages, it ships `binary` to two regions and checks it.
fn release(rig: &mut Rig, depth: usize, regions: [&'static str; 2], binary: u8) -> [TaskId; 3] {
    let mut parent = Parent::start(rig, JOB.root());
    for _ in 0..depth {
        let stage = parent.spawn_spec(rig, call("stage", "", binary));
        wait(rig, 3);
        parent = Parent::start(rig, stage);
    }
    let steps = [("ship", regions[0]), ("ship", regions[1]), ("check", regions[1])]
        .map(|(entrypoint, region)| parent.spawn_spec(rig, call(entrypoint, region, binary)));
    wait(rig, 3);
    steps
}

/// The root has started again, after a client cancelled its only upload.
fn after_a_cancelled_upload() -> (Rig, Parent) {
    let mut rig = Rig::new();
    let task = Parent::start(&mut rig, JOB.root()).spawn_spec(&mut rig, call("upload", "game", 1));
    rig.apply(LedgerCommand::Cancel { task });
    let root = Parent::start(&mut rig, JOB.root());
    (rig, root)
}

#[test]
fn a_cancelled_step_that_is_given_other_data_stays_cancelled_and_its_siblings_run() {
    for (depth, is_late) in [(0, false), (2, false), (0, true), (2, true)] {
        let mut rig = Rig::new();
        let task = release(&mut rig, depth, ["us", "eu"], 1)[1];
        let under_way = is_late.then(|| release(&mut rig, depth, ["us", "eu"], 2));
        rig.apply(LedgerCommand::Cancel { task });
        assert!(under_way.is_none_or(|it| states(&rig, it) == [Free, Cancelled, Free]));
        for binary in [3, 4] {
            let steps = release(&mut rig, depth, ["us", "eu"], binary);
            wait(&mut rig, 1_000);
            assert_eq!(states(&rig, steps), [Free, Cancelled, Free]);
        }
    }
}

#[test]
fn calls_that_cannot_be_told_from_a_cancelled_one_neither_run_nor_end_until_the_job_fails() {
    for is_late in [false, true] {
        let mut rig = Rig::new();
        let task = release(&mut rig, 1, ["us 1", "eu 1"], 1)[1];
        (!is_late).then(|| rig.apply(LedgerCommand::Cancel { task }));
        let steps = release(&mut rig, 1, ["us 2", "eu 2"], 2);
        if is_late {
            rig.apply(LedgerCommand::Cancel { task });
        } else {
            wait(&mut rig, 60);
            assert_eq!(states(&rig, steps), [Held, Held, Free]);
            let check = rig.assign(steps[2], 1);
            rig.finish(check, value(0));
            wait(&mut rig, 60);
        }
        assert!(has_failed_as_unclear(&rig));
    }
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "it was taken for stuck"]
fn a_parked_parent_is_not_taken_for_stuck_while_a_task_from_its_arguments_has_yet_to_end() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let given = root.spawn(&mut rig, "warm_up");
    let args = Payload { tasks: vec![given], ..Payload::default() };
    let stage = root.spawn_spec(&mut rig, Spec { args, ..spec("stage") });
    let task = Parent::start(&mut rig, stage).spawn_spec(&mut rig, call("step", "docs", 1));
    rig.apply(LedgerCommand::Cancel { task });
    let mut retry = Parent::start(&mut rig, stage);
    retry.spawn_spec(&mut rig, call("step", "probe", 1));
    let park = Action::Park { open_children: 1, others: vec![given], is_crowded_out: false };
    rig.send_event(retry.attempt, park);
    assert_eq!(rig.state(stage), &TaskState::Parked);
    wait(&mut rig, 60);
    assert!(!has_failed_as_unclear(&rig), "it was taken for stuck");
}

#[test]
fn a_new_call_runs_once_the_cancelled_one_has_followed_it() {
    let (mut rig, mut root) = after_a_cancelled_upload();
    let symbols = root.spawn_spec(&mut rig, call("upload", "symbols", 1));
    assert_eq!(states(&rig, [symbols]), [Held]);
    let game = root.spawn_spec(&mut rig, call("upload", "game", 1));
    wait(&mut rig, 1_000);
    assert_eq!(states(&rig, [symbols, game]), [Free, Cancelled]);
}

#[test]
fn an_attempt_that_was_told_of_the_wrong_cancel_does_not_count() {
    let (mut rig, mut root) = after_a_cancelled_upload();
    for is_misled in [true, false] {
        let symbols = root.spawn_spec(&mut rig, call("upload", "game", 2));
        wait(&mut rig, 3);
        let game = root.spawn_spec(&mut rig, call("upload", "game", 1));
        assert_eq!(rig.ledger.is_live(root.attempt), !is_misled);
        assert!(is_misled || states(&rig, [symbols, game]) == [Free, Cancelled]);
        root = Parent::start(&mut rig, JOB.root());
    }
}

#[test]
fn a_second_call_that_is_as_like_the_cancelled_one_fails_the_job_even_if_its_parent_gives_it_up() {
    let (mut rig, mut root) = after_a_cancelled_upload();
    let uploads = [2, 3].map(|binary| {
        let upload = root.spawn_spec(&mut rig, call("upload", "game", binary));
        wait(&mut rig, 3);
        upload
    });
    assert_eq!(states(&rig, uploads), [Cancelled, Held]);
    rig.send_event(root.attempt, Action::Cancel(uploads[1]));
    rig.finish(root.attempt, value(0));
    assert!(has_failed_as_unclear(&rig));
}

#[test]
fn a_cancel_by_an_old_id_reaches_the_replacement_after_other_cancels_unless_it_comes_too_late() {
    for has_finished in [false, true] {
        let mut rig = Rig::new();
        let [_, task, check] = release(&mut rig, 1, ["us", "eu"], 1);
        if has_finished {
            let attempt = rig.assign(task, 1);
            rig.finish(attempt, value(0));
        }
        rig.apply(LedgerCommand::Cancel { task: check });
        let steps = release(&mut rig, 1, ["us", "eu"], 2);
        assert_eq!(states(&rig, steps), [Free, Free, Cancelled]);
        rig.apply(LedgerCommand::Cancel { task });
        assert_eq!(
            states(&rig, steps),
            [Free, if has_finished { Free } else { Cancelled }, Cancelled]
        );
    }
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
        assert_eq!(states(&rig, [first, task, next]), [Free, Cancelled, Free]);
        root = Parent::start(&mut rig, JOB.root());
    }
}

#[test]
fn a_cancel_from_before_the_upgrade_holds_for_lookalikes_too() {
    let mut rig = Rig::new();
    rig.ledger.enter_rules(Rules::Format10);
    let task = release(&mut rig, 1, ["us", "eu"], 1)[1];
    rig.apply(LedgerCommand::Cancel { task });
    rig.ledger.convert_from_format_10(Rules::default());
    rig.ledger.enter_rules(Rules::default());
    let steps = release(&mut rig, 1, ["us", "eu"], 2);
    assert_eq!(states(&rig, steps), [Free, Cancelled, Free]);
}

#[test]
fn a_parents_cancel_of_a_new_child_spares_the_calls_that_it_has_been_repeating() {
    let mut rig = Rig::new();
    let old = release(&mut rig, 0, ["us", "eu"], 1);
    let mut root = Parent::start(&mut rig, JOB.root());
    root.spawn_spec(&mut rig, call("ship", "us", 1));
    let new = root.spawn_spec(&mut rig, call("ship", "asia", 1));
    rig.send_event(root.attempt, Action::Cancel(new));
    assert_eq!(states(&rig, old), [Free; 3]);
}

#[test]
fn in_format_11_a_parents_cancel_of_a_new_child_ends_the_orphans_like_it() {
    let mut rig = Rig::new();
    rig.ledger.enter_rules(Rules::Format11);
    let old = release(&mut rig, 0, ["us", "eu"], 1);
    let mut root = Parent::start(&mut rig, JOB.root());
    let new = root.spawn_spec(&mut rig, call("ship", "us", 2));
    rig.send_event(root.attempt, Action::Cancel(new));
    assert_eq!(states(&rig, old), [Cancelled, Cancelled, Free]);

    root.spawn_spec(&mut rig, call("ship", "eu", 1));
    assert!(!rig.ledger.is_live(root.attempt), "it would see a cancel that it has not made");
    let again = release(&mut rig, 0, ["us", "eu"], 1);
    assert_eq!(states(&rig, again), [Free; 3]);
}

#[test]
fn in_format_11_a_parent_that_repeats_some_calls_gives_up_the_orphan_in_its_cancelled_childs_place()
{
    let mut rig = Rig::new();
    rig.ledger.enter_rules(Rules::Format11);
    let [(_, old), (root, new)] = ["seed 1", "seed 2"].map(|seed| {
        let mut root = Parent::start(&mut rig, JOB.root());
        root.spawn_spec(&mut rig, call("search", "baseline", 1));
        let worker = root.spawn_after(&mut rig, call("search", seed, 1), SpawnCause(7));
        (root, worker)
    });
    rig.send_event(root.attempt, Action::Cancel(new));
    assert_eq!(states(&rig, [old]), [Cancelled]);
}

/// The scheduler takes the slots of just these, if their job needs them.
fn running_orphans(rig: &Rig) -> Vec<TaskId> {
    rig.ledger.job(JOB).unwrap().running_orphans().map(|it| it.id).collect()
}

#[test]
fn after_a_parents_cancel_of_a_new_child_the_orphans_like_it_give_way_until_they_are_wanted() {
    let mut rig = Rig::new();
    let old = release(&mut rig, 0, ["us", "eu"], 1);
    let attempts = old.map(|it| rig.assign(it, 1));
    let mut root = Parent::start(&mut rig, JOB.root());
    let new = root.spawn_spec(&mut rig, call("ship", "us", 2));
    rig.send_event(root.attempt, Action::Cancel(new));
    assert_eq!((states(&rig, [new]), running_orphans(&rig)), ([Cancelled], old.to_vec()));

    assert_eq!(root.spawn_spec(&mut rig, call("ship", "eu", 1)), old[1]);
    assert!(rig.ledger.is_live(root.attempt) && rig.ledger.is_live(attempts[1]));
    assert_eq!(running_orphans(&rig), [old[0], old[2]]);
    assert_eq!(release(&mut rig, 0, ["us", "eu"], 1), old);
    assert_eq!((states(&rig, old), running_orphans(&rig)), ([Free; 3], Vec::new()));
}

#[test]
fn the_orphan_in_a_cancelled_childs_place_gives_way_and_ends_with_its_parent() {
    let mut rig = Rig::new();
    let [(_, old), (root, new)] = ["seed 1", "seed 2"].map(|seed| {
        let mut root = Parent::start(&mut rig, JOB.root());
        let baseline = root.spawn_spec(&mut rig, call("search", "baseline", 1));
        let worker = root.spawn_after(&mut rig, call("search", seed, 1), SpawnCause(7));
        if root.attempt.number == 1 {
            _ = [baseline, worker].map(|it| rig.assign(it, 1));
        }
        (root, worker)
    });
    rig.send_event(root.attempt, Action::Cancel(new));
    assert_eq!(running_orphans(&rig), [old]);
    rig.finish(root.attempt, value(0));
    assert_eq!(states(&rig, [old, new]), [Cancelled; 2]);
    assert_eq!(rig.ledger.outcome(JOB.root()), Some(&value(0)));
}

/// Checks that `holds` is true today, and that format 11's entries still have its bug.
fn is_mended_in_format_12(holds: impl Fn(&mut Rig) -> bool) {
    for rules in [Rules::Format11, Rules::default()] {
        let mut rig = Rig::new();
        rig.ledger.enter_rules(rules);
        assert_eq!(holds(&mut rig), rules > Rules::Format11, "under {rules:?}");
    }
}

/// Starts the task, and a speculative attempt beside it.
fn straggler(rig: &mut Rig, task: TaskId) -> Parent {
    let root = Parent::start(rig, task);
    let nodes = Vec::from_iter(rig.ledger.roster().members().map(|it| it.info.node));
    for node in nodes {
        rig.apply(LedgerCommand::Speculate { of: root.attempt, node });
    }
    assert!(rig.ledger.is_live(AttemptId { number: 2, ..root.attempt }));
    root
}

#[test]
fn no_call_is_cancelled_for_having_only_the_entrypoint_of_a_cancelled_one() {
    is_mended_in_format_12(|rig| {
        let task = Parent::start(rig, JOB.root()).spawn_spec(rig, call("step", "docs", 1));
        rig.apply(LedgerCommand::Cancel { task });
        let mut root = Parent::start(rig, JOB.root());
        let tests = root.spawn_spec(rig, call("step", "tests", 1));
        wait(rig, 3);
        let is_held = states(rig, [tests]) == [Held];
        rig.finish(root.attempt, value(0));
        is_held && has_failed_as_unclear(rig)
    });
}

#[test]
fn a_cancel_below_a_straggler_that_has_beaten_its_twin_holds_up_no_later_step() {
    is_mended_in_format_12(|rig| {
        let mut root = straggler(rig, JOB.root());
        let task = root.spawn_spec(rig, call("step", "docs", 1));
        rig.apply(LedgerCommand::Cancel { task });
        let tests = root.spawn_spec(rig, call("step", "tests", 1));
        states(rig, [tests]) == [Free]
    });
}

#[test]
fn a_parents_cancel_of_a_new_child_ends_no_child_that_it_has_yet_to_ask_for_again() {
    is_mended_in_format_12(|rig| {
        let old = release(rig, 0, ["us", "eu"], 1);
        let mut root = Parent::start(rig, JOB.root());
        let probe = root.spawn_spec(rig, call("ship", "probe", 1));
        rig.send_event(root.attempt, Action::Cancel(probe));
        states(rig, old) == [Free; 3]
    });
}

#[test]
fn a_child_does_not_run_again_because_an_equal_one_that_was_spawned_with_it_is_renewed() {
    is_mended_in_format_12(|rig| {
        [7, 8, 9].into_iter().all(|cause| {
            let mut root = Parent::start(rig, JOB.root());
            let twins = [(); 2].map(|()| root.spawn_after(rig, spec("sample"), SpawnCause(cause)));
            (cause == 7).then(|| rig.send_event(root.attempt, Action::Cancel(twins[0])));
            rig.ledger.is_live(root.attempt)
        })
    });
}

#[test]
fn a_twin_that_fails_along_with_its_straggler_uses_up_no_retry() {
    is_mended_in_format_12(|rig| {
        let mut flaky = spec("flaky");
        flaky.options.retries = 1;
        let task = Parent::start(rig, JOB.root()).spawn_spec(rig, flaky);
        let first = straggler(rig, task).attempt;
        for number in [1, 2] {
            let failure =
                kiln_types::Failure::new(kiln_types::FailureKind::Error, "a passing fault");
            rig.finish(AttemptId { number, ..first }, failure.into());
        }
        rig.state(task) == &TaskState::Waiting
    });
}

/// Expected to fail: see `docs/known-issues.md`.
#[test]
#[should_panic = "another step was cancelled"]
fn no_call_is_cancelled_for_differing_only_in_its_data_from_one_that_a_retry_leaves_out() {
    let (mut rig, mut root) = after_a_cancelled_upload();
    let other = root.spawn_spec(&mut rig, call("upload", "game", 2));
    wait(&mut rig, 3);
    assert_ne!(states(&rig, [other]), [Cancelled], "another step was cancelled");
}
