//! A restart forgets the cancels of a superseded attempt, and nothing else.

use super::{restarts::Parent, *};

fn cancel(rig: &mut Rig, task: TaskId) {
    rig.apply(LedgerCommand::Cancel { task });
}

fn is_cancelled(rig: &Rig, task: TaskId) -> bool {
    rig.ledger.outcome(task) == Some(&Outcome::Cancelled)
}

fn finish_after_watching(rig: &mut Rig, task: TaskId, watched: &[TaskId]) {
    let attempt = rig.assign(task, 1);
    let report = AttemptReport { watched: watched.into(), ..value(0).into() };
    rig.send_event(attempt, Action::Finish(report));
}

/// Starts the root again. It spawns a helper, a step that is given that, and a last task that is given the
/// step. Then it cancels the helper.
fn release(rig: &mut Rig) -> [TaskId; 3] {
    let mut root = Parent::start(rig, JOB.root());
    let helper = root.spawn(rig, "helper");
    let step = root.spawn_given(rig, "step", &[helper]);
    let last = root.spawn_given(rig, "last", &[step]);
    rig.send_event(root.attempt, Action::Cancel(helper));
    [helper, step, last]
}

#[test]
fn a_clients_cancel_outlives_the_renewal_of_a_task_that_its_target_was_given() {
    for (restarts_before, target) in [(0, 1), (0, 2), (2, 1), (2, 2)] {
        let mut rig = Rig::new();
        (0..restarts_before).for_each(|_| _ = release(&mut rig));
        let task = release(&mut rig)[target];
        cancel(&mut rig, task);
        for _ in 0..3 {
            let tasks = release(&mut rig);
            assert_eq!(
                [1, 2].map(|at| is_cancelled(&rig, tasks[at])),
                [1, 2].map(|at| at == target)
            );
        }
    }
}

#[test]
fn a_clients_cancel_of_an_old_id_ends_the_task_that_has_taken_its_place() {
    let mut rig = Rig::new();
    let [old, middle, new] = [(); 3].map(|()| release(&mut rig)[1]);
    assert_eq!(BTreeSet::from([old, middle, new]).len(), 3, "each could have seen a cancel");
    assert!(rig.ledger.unfinished_id_of(middle).is_some());
    cancel(&mut rig, middle);
    assert!([old, middle, new].iter().all(|&it| is_cancelled(&rig, it)));
    assert_eq!(rig.ledger.unfinished_id_of(middle), None);
}

#[test]
fn a_clients_cancel_below_a_renewed_child_lasts_and_spares_equal_siblings() {
    for restarts_before in [0, 1] {
        let mut rig = Rig::new();
        for restarts in 0..4 {
            let mut root = Parent::start(&mut rig, JOB.root());
            let helper = root.spawn_and_cancel(&mut rig, "helper");
            let child = root.spawn_given(&mut rig, "child", &[helper]);
            // The child's own restart must not shift the count of its equal children.
            Parent::start(&mut rig, child).spawn_given(&mut rig, "step", &[helper]);
            let mut middle = Parent::start(&mut rig, child);
            let steps = [(); 3].map(|()| middle.spawn_given(&mut rig, "step", &[helper]));
            if restarts == restarts_before {
                cancel(&mut rig, steps[1]);
            }
            let expected = [false, restarts >= restarts_before, false];
            assert_eq!(steps.map(|it| is_cancelled(&rig, it)), expected);
            rig.send_event(root.attempt, Action::Cancel(child));
        }
    }
}

#[test]
fn a_clients_cancel_lasts_if_the_parent_had_cancelled_that_task_too() {
    let mut rig = Rig::new();
    let helper = release(&mut rig)[0];
    cancel(&mut rig, helper);
    let again = Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "helper");
    assert!(is_cancelled(&rig, again));
}

#[test]
fn a_finished_sibling_runs_again_only_if_it_has_seen_the_superseded_cancel() {
    for (step_watches, last_watches) in [(false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        let [helper, step, last] = release(&mut rig);
        finish_after_watching(&mut rig, step, &[helper][..step_watches.into()]);
        finish_after_watching(&mut rig, last, &[step][..last_watches.into()]);
        let again = release(&mut rig);
        assert_eq!(
            [again[1] != step, again[2] != last],
            [step_watches, step_watches && last_watches]
        );
    }
}

#[test]
fn a_sibling_that_finished_before_the_cancel_is_kept() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let helper = root.spawn(&mut rig, "helper");
    let step = root.spawn_given(&mut rig, "step", &[helper]);
    finish_after_watching(&mut rig, step, &[helper]);
    rig.send_event(root.attempt, Action::Cancel(helper));
    assert_eq!(release(&mut rig)[1], step);
}

#[test]
fn a_sibling_runs_again_if_a_child_that_it_did_not_join_has_seen_the_superseded_cancel() {
    let mut rig = Rig::new();
    let [helper, step, _] = release(&mut rig);
    let mut middle = Parent::start(&mut rig, step);
    let inner = middle.spawn_given(&mut rig, "publish", &[helper]);
    finish_after_watching(&mut rig, inner, &[helper]);
    middle.succeed(&mut rig, Vec::new());
    assert_ne!(release(&mut rig)[1], step);
}

#[test]
fn a_finished_sibling_that_has_seen_only_a_clients_cancel_is_kept() {
    let mut rig = Rig::new();
    let start = |rig: &mut Rig| {
        let mut root = Parent::start(rig, JOB.root());
        let given = ["optional", "helper"].map(|it| root.spawn(rig, it));
        (root.attempt, given, root.spawn_given(rig, "package", &given))
    };
    let (root, [optional, helper], package) = start(&mut rig);
    cancel(&mut rig, optional);
    finish_after_watching(&mut rig, package, &[optional]);
    rig.send_event(root, Action::Cancel(helper));
    assert_eq!(start(&mut rig).2, package);
}

#[test]
fn a_child_that_had_succeeded_but_for_its_sweep_is_not_renewed() {
    let mut rig = Rig::new();
    let mut root = Parent::start(&mut rig, JOB.root());
    let id = root.spawn(&mut rig, "child");
    let mut child = Parent::start(&mut rig, id);
    (0..40).for_each(|it| _ = child.spawn(&mut rig, it));
    let finish = AttemptEvent { attempt: child.attempt, action: Action::Finish(value(1).into()) };
    rig.ledger.apply(LedgerCommand::Attempt(finish), &mut Vec::new());
    assert!(rig.ledger.is_being_swept(JOB));
    rig.send_event(root.attempt, Action::Cancel(id));
    assert_eq!(Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "child"), id);
}

#[test]
fn a_renewed_task_keeps_its_seed_unless_its_job_began_in_an_earlier_format() {
    for rules in [Rules::Format10, Rules::Format11] {
        let mut rig = Rig::new();
        rig.ledger.job_mut(JOB).unwrap().rules = rules;
        let [old, new] = [(); 2].map(|()| release(&mut rig)[1]);
        let expected = if rules == Rules::Format11 { old } else { new };
        assert_eq!(rig.ledger.job(JOB).unwrap().seed_id(new), expected);
    }
}

#[test]
fn a_clients_cancel_that_came_too_late_does_not_take_effect_at_a_restart() {
    for rules in [Rules::Format10, Rules::Format11] {
        let mut rig = Rig::new();
        rig.ledger.enter_rules(rules);
        let [helper, step, _] = release(&mut rig);
        finish_after_watching(&mut rig, step, &[helper]);
        cancel(&mut rig, step);
        let renewed = release(&mut rig)[1];
        assert_ne!(renewed, step);
        assert_eq!(is_cancelled(&rig, renewed), rules == Rules::Format10);
    }
}
