//! Running a task again for its lost result.

use super::*;

const WRITER: WriterId = WriterId([7; 12]);

/// Ends an attempt with a result in [`WRITER`]'s packs, and publishes `name`.
fn finish_publishing(rig: &mut Rig, attempt: AttemptId, name: &str) {
    let published = vec![Publication { name: name.into(), object: object(1) }];
    rig.send_event(
        attempt,
        Action::Finish(AttemptReport { published, writer: Some(WRITER), ..value(1).into() }),
    );
}

/// Asks for the next recomputation, twice, as two nodes might.
fn recompute(rig: &mut Rig) -> TaskId {
    let task = rig.ledger.recomputations(JOB, WRITER).unwrap().next.unwrap();
    assert_eq!(rig.apply(LedgerCommand::Recompute { task, writer: WRITER }), [Effect::Ready(task)]);
    assert_eq!(rig.apply(LedgerCommand::Recompute { task, writer: WRITER }), []);
    assert_eq!(rig.ledger.recomputations(JOB, WRITER).unwrap().next, None);
    task
}

#[test]
fn a_recomputation_finds_the_same_children_and_changes_nothing_that_has_ended() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let maker = rig.spawn(root, "maker");
    let first = rig.assign(maker, 1);
    let leaf = rig.spawn(first, "leaf");
    let leaf_attempt = rig.assign(leaf, 1);
    let published = vec![Publication { name: "leaf".into(), object: object(2) }];
    rig.send_event(leaf_attempt, Action::Finish(AttemptReport { published, ..value(2).into() }));
    finish_publishing(&mut rig, first, "first");

    let again = recompute(&mut rig);
    let again = rig.assign(again, 2);
    let effects = rig.send_event(again, Action::Spawn(Spawn::of(leaf, Arc::new(spec("leaf")))));
    assert!(effects.contains(&Effect::NotifyParent { child: leaf, node: node(2).node }));
    finish_publishing(&mut rig, again, "second");
    rig.finish(root, value(0));

    assert_eq!(rig.ledger.task(maker).unwrap().attempts, 1);
    let job = rig.ledger.job(JOB).unwrap();
    assert_eq!(Vec::from_iter(job.published.keys()), ["first", "leaf"]);
}

#[test]
fn a_cancel_stops_a_recomputation_below_it_and_a_failed_one_is_the_last() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let branch = rig.spawn(root, "branch");
    let branch_attempt = rig.assign(branch, 0);
    let maker = rig.spawn(branch_attempt, "maker");
    let first = rig.assign(maker, 1);
    finish_publishing(&mut rig, first, "first");

    let stopped = recompute(&mut rig);
    rig.apply(LedgerCommand::Cancel { task: branch });
    assert_eq!(rig.ledger.outcome(stopped), Some(&Outcome::Cancelled));

    let last = recompute(&mut rig);
    let last = rig.assign(last, 1);
    rig.finish(last, Failure::new(FailureKind::Error, "it differs").into());
    assert_eq!(rig.ledger.recomputations(JOB, WRITER).unwrap().next, None);
}

#[test]
fn a_recomputation_that_fails_for_a_passing_reason_is_tried_again_but_not_for_ever() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let maker = rig.spawn(root, "maker");
    let first = rig.assign(maker, 1);
    finish_publishing(&mut rig, first, "first");
    for kind in [FailureKind::TimeLimit, FailureKind::Error, FailureKind::Error] {
        let again = recompute(&mut rig);
        let attempt = rig.assign(again, 1);
        let report = AttemptReport::from(Outcome::from(Failure::new(kind.clone(), "")));
        let is_tainted = kind == FailureKind::Error;
        rig.send_event(attempt, Action::Finish(AttemptReport { is_tainted, ..report }));
    }
    assert_eq!(rig.ledger.recomputations(JOB, WRITER).unwrap().next, None);
}

#[test]
fn time_passes_after_a_recomputation_however_old_its_job_is() {
    const WEEK_US: u64 = 7 * 86_400_000_000;
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let maker = rig.spawn(root, "maker");
    let first = rig.assign(maker, 1);
    finish_publishing(&mut rig, first, "first");
    rig.ledger.stamp(WEEK_US);
    let again = recompute(&mut rig);
    let attempt = rig.assign(again, 1);
    rig.finish(attempt, value(1));
    let job = rig.ledger.job(JOB).unwrap();
    assert_eq!(job.activity.since_end_of(&job.tasks[&again], WEEK_US + 60_000_000).as_secs(), 60);
}

#[test]
fn a_writers_own_report_outweighs_a_reused_result_in_its_packs() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let parent = rig.spawn(root, "parent");
    let attempt = rig.assign(parent, 1);
    let child = rig.spawn(attempt, "child");
    let home = Home::Pack { pack: PackId([0; 16]).with_writer(WRITER), holders: Vec::new() };
    let result = Payload { objects: vec![Object { home, ..object(1) }], ..Payload::default() };
    rig.apply(LedgerCommand::Reuse { task: child, result: result.into(), is_private: false });
    finish_publishing(&mut rig, attempt, "name");
    assert_eq!(rig.ledger.recomputations(JOB, WRITER).unwrap().spec.entrypoint, "parent");
}

#[test]
fn a_task_is_not_rerun_while_one_that_it_was_given_has_not_ended() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let (given, waiter) = (rig.spawn(root, "given"), JOB.root().child(SpecHash([9; 32]), 0));
    let args = Payload { tasks: vec![given], ..Payload::default() };
    rig.send_event(root, Action::Spawn(Spawn::of(waiter, Spec { args, ..spec("waiter") }.into())));
    let can_rerun = |rig: &Rig| {
        let job = rig.ledger.job(JOB).unwrap();
        Submission::rerun(job, waiter, JobId([2; 16]), "ada".into()).unwrap().is_ok()
    };
    assert!(!can_rerun(&rig));
    let attempt = rig.assign(given, 1);
    rig.finish(attempt, value(7));
    assert!(can_rerun(&rig));
}

#[test]
fn a_recomputation_does_not_fail_a_job_that_has_as_many_tasks_as_it_may() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let maker = rig.spawn(root, "maker");
    let first = rig.assign(maker, 1);
    finish_publishing(&mut rig, first, "first");
    (2..tree::MAX_JOB_TASKS).for_each(|number| _ = rig.spawn(root, &number.to_string()));

    recompute(&mut rig);
    assert_eq!(rig.ledger.task(JOB.root()).unwrap().decided(), None);
}

#[test]
fn each_attempt_of_a_restarted_parent_is_recomputed_with_its_own_cuts_after_the_earlier_ones() {
    let (mut rig, writers) = (Rig::new(), [1, 2].map(|it| WriterId([it; 12])));
    let root = rig.assign(JOB.root(), 0);
    let maker = rig.spawn(root, "maker");
    let children = ["one", "two", "three"]
        .map(|it| (rig.child_ids(maker).next(spec(it).hash()), Arc::new(spec(it))));
    for (writer, cuts) in writers.into_iter().zip([&[&[3][..], &[5, 8]][..], &[&[], &[], &[9]]]) {
        let attempt = rig.assign(maker, 1);
        for ((child, spec), cuts) in children.iter().zip(cuts) {
            let new_cuts = Some((writer, cuts.to_vec()));
            rig.send_event(
                attempt,
                Action::Spawn(Spawn { new_cuts, ..Spawn::of(*child, spec.clone()) }),
            );
        }
        rig.send_event(attempt, Action::Release);
    }
    assert!(rig.ledger.recomputations(JOB, writers[0]).is_none(), "it has yet to succeed");

    // The accepted attempt finds all that it writes in the others' packs.
    let mut last = restarts::Parent::start(&mut rig, maker);
    _ = ["one", "two", "three"].map(|it| last.spawn(&mut rig, it));
    rig.send_event(last.attempt, Action::Finish(value(1).into()));
    let targets = writers.map(|writer| {
        let task = rig.ledger.recomputations(JOB, writer).unwrap().next.unwrap();
        rig.apply(LedgerCommand::Recompute { task, writer });
        assert_eq!(rig.ledger.jobs[&JOB].replay_for(task).commands.count, 3);
        let target = rig.ledger.task(task).unwrap().recomputes.clone().unwrap();
        (target.cuts.to_vec(), target.earlier.clone())
    });
    assert_eq!(targets, [(vec![3, 5, 8], vec![]), (vec![9], vec![writers[0]])]);
}

#[test]
fn a_result_that_may_hold_a_private_childs_bytes_is_private_whichever_way_it_was_made() {
    for is_private in [false, true] {
        let mut rig = Rig::new();
        let mut root = restarts::Parent::start(&mut rig, JOB.root());
        let bundle = root.spawn(&mut rig, "bundle");
        let mut first = restarts::Parent::start(&mut rig, bundle);
        let key = first.spawn(&mut rig, "key");
        let joiner = first.spawn_given(&mut rig, "joiner", &[key]);
        rig.apply(LedgerCommand::Reuse { task: key, result: Arc::default(), is_private });
        let joining = rig.assign(joiner, 1);
        rig.finish(joining, value(1));
        first.write_result(&mut rig);

        let mut again = restarts::Parent::recompute(&mut rig);
        let recomputation = again.attempt.task;
        again.spawn(&mut rig, "key");
        again.spawn_given(&mut rig, "joiner", &[key]);
        again.write_result(&mut rig);
        for task in [joiner, bundle, recomputation].map(|it| rig.ledger.task(it).unwrap()) {
            assert_eq!((task.outcome().is_some(), task.is_private), (true, is_private));
        }
    }
}

#[test]
fn a_parent_that_began_before_format_14_leaves_no_result_for_reuse() {
    let mut rig = Rig::new();
    let tasks = [spec("leaf"), Spec { caps: Caps::all(), ..spec("parent") }];
    let tasks = tasks.map(|it| Task::new(it.into()));
    let job = rig.ledger.live_job_mut(JOB);
    assert_eq!(tasks.each_ref().map(|it| job.knows_privacy_of(it)), [true, true]);
    job.rules = Rules::Format12;
    assert_eq!(tasks.each_ref().map(|it| job.knows_privacy_of(it)), [true, false]);
}
