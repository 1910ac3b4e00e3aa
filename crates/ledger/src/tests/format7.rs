//! A live job of format 7 carries on under today's rules.

use super::*;
use crate::tree::MAX_CANCELLED_CHILDREN;

/// Starts the root again. It spawns a helper and two steps that are given that, and cancels the helper.
/// In format 7 only what it had cancelled was disowned, and a child's id followed from its spec as it was.
fn release(rig: &mut Rig, format: u32) -> [TaskId; 3] {
    let task = rig.ledger.task_mut(JOB.root()).unwrap();
    if format == 7 {
        task.disowned.extend(&std::mem::take(&mut task.cancelled), MAX_CANCELLED_CHILDREN);
    }
    let last = AttemptId { task: JOB.root(), number: task.attempts };
    rig.send_event(last, Action::Release);
    let (root, mut ids) = (rig.assign(JOB.root(), 0), rig.child_ids(JOB.root()));
    let mut spawn = |name, tasks| {
        let spec = Spec { args: Payload { tasks, ..Payload::default() }, ..spec(name) };
        let child = if format == 7 { ids.next(spec.hash()) } else { ids.next_for(&spec) };
        rig.send_event(root, Action::Spawn(Spawn::of(child, spec.into())));
        child
    };
    let helper = spawn("helper", Vec::new());
    let steps = [(); 2].map(|()| spawn("step", vec![helper]));
    rig.send_event(root, Action::Cancel(helper));
    [helper, steps[0], steps[1]]
}

fn upgrade(rig: &mut Rig) {
    rig.ledger.job_mut(JOB).unwrap().renewals = Default::default();
    rig.ledger.convert_from_format_7();
    rig.check_invariants();
}

#[test]
fn a_clients_cancel_lasts_and_a_parents_does_not() {
    for (restarts_before, restarts_after) in [(0, 0), (2, 0), (0, 1), (1, 2)] {
        let mut rig = Rig::new();
        (0..restarts_before).for_each(|_| _ = release(&mut rig, 7));
        let [_, _, step] = release(&mut rig, 7);
        rig.ledger.job_mut(JOB).unwrap().renewals = Default::default();
        rig.apply(LedgerCommand::Cancel { task: step });
        (0..restarts_after).for_each(|_| _ = release(&mut rig, 7));
        upgrade(&mut rig);
        for _ in 0..2 {
            let [_, steps @ ..] = release(&mut rig, 8);
            let outcomes = steps.map(|it| rig.ledger.outcome(it).cloned());
            assert_eq!(outcomes, [None, Some(Outcome::Cancelled)]);
        }
        let helper = restarts::Parent::start(&mut rig, JOB.root()).spawn(&mut rig, "helper");
        assert_eq!(rig.state(helper), &TaskState::Waiting);
    }
}

#[test]
fn children_keep_the_ids_that_they_had() {
    let mut rig = Rig::new();
    release(&mut rig, 7);
    let before = release(&mut rig, 7);
    // The second attempt had not come as far as its cancel.
    rig.ledger.task_mut(JOB.root()).unwrap().cancelled.clear();
    upgrade(&mut rig);
    assert_eq!(release(&mut rig, 8), before);
}

#[test]
fn the_upgrade_does_not_fail_a_suspect_on_its_last_trial() {
    let mut rig = Rig::new();
    let attempt = rig.assign(JOB.root(), 0);
    rig.send_event(attempt, Action::StandBy(false));
    rig.ledger.task_mut(JOB.root()).unwrap().crashes = 19;
    upgrade(&mut rig);
    rig.apply(LedgerCommand::Join(restarted(node(0), 1)));
    assert_eq!(rig.state(JOB.root()), &TaskState::Waiting);
}

#[test]
fn a_result_of_format_7_is_not_recorded_again_and_taints_a_parent_that_joins_it() {
    let mut rig = Rig::new();
    let [_, step, _] = release(&mut rig, 7);
    let attempt = rig.assign(step, 0);
    rig.send_event(attempt, Action::Finish(value(1).into()));
    let seen = |rig: &Rig| {
        let recent = rig.ledger.recently_succeeded(std::time::Duration::MAX).count();
        (recent, rig.ledger.task(step).unwrap().is_tainted)
    };
    assert_eq!(seen(&rig), (1, false));
    upgrade(&mut rig);
    assert_eq!(seen(&rig), (0, true));
}

#[test]
fn a_recomputation_is_told_whether_its_original_ran_in_format_7() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let write = |rig: &mut Rig, name, writer| {
        let task = rig.spawn(root, name);
        let (attempt, writer) = (rig.assign(task, 0), WriterId([writer; 12]));
        let report = AttemptReport { writer: Some(writer), ..value(1).into() };
        rig.send_event(attempt, Action::Finish(report));
        writer
    };
    let recompute = |rig: &mut Rig, writer| {
        let task = rig.ledger.recomputations(JOB, writer).unwrap().next.unwrap();
        rig.apply(LedgerCommand::Recompute { task, writer });
        task
    };
    let (lost_before, lost_after) = (write(&mut rig, "a", 1), write(&mut rig, "b", 2));
    let under_way = recompute(&mut rig, lost_before);
    upgrade(&mut rig);
    let written_after = write(&mut rig, "c", 3);
    let runs = [under_way, recompute(&mut rig, lost_after), recompute(&mut rig, written_after)];
    let target = |id| rig.ledger.task(id).unwrap().recomputes.clone().unwrap();
    assert_eq!(runs.map(|it| target(it).ran_in_format_7), [true, true, false]);
}
