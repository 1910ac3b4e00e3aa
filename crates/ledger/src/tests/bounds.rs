//! Nothing that a job does can fill its shard's memory, or outgrow the answer to a join.

use super::*;

/// The heaviest that a payload can be: about 5 MB.
pub(super) fn heavy() -> Payload {
    let inline = Object { home: Home::Inline(vec![0; MAX_INLINE_BYTES].into()), ..object(1) };
    Payload { objects: vec![inline; 1_300], ..Payload::default() }
}

/// Runs children of the root that each end with `report`, until `count` have or the job is over.
fn run_children(rig: &mut Rig, job: JobId, count: u32, report: &AttemptReport) {
    let root = rig.assign(job.root(), 0);
    for number in 0..count {
        if rig.ledger.is_live(root) {
            let child = rig.spawn(root, &number.to_string());
            let child = rig.assign(child, 1);
            rig.send_event(child, Action::Finish(report.clone()));
        }
    }
    rig.finish(root, value(0));
}

fn is_too_large(rig: &Rig) -> bool {
    let outcome = rig.ledger.outcome(JOB.root());
    matches!(outcome, Some(Outcome::Failed(failure)) if failure.kind.code() == "job_too_large")
}

#[test]
fn results_count_towards_a_jobs_limit() {
    let mut rig = Rig::new();
    run_children(&mut rig, JOB, 250, &Outcome::Succeeded(Arc::new(heavy())).into());
    assert!(is_too_large(&rig));
}

#[test]
fn a_job_cannot_publish_more_than_a_join_can_return() {
    let publication = Publication { name: "x".repeat(4_000), object: object(1) };
    let report = AttemptReport { published: vec![publication; 1_000], ..value(0).into() };
    for (children, fails) in [(1, false), (5, true)] {
        let mut rig = Rig::new();
        run_children(&mut rig, JOB, children, &report);
        assert_eq!(is_too_large(&rig), fails);
    }
}

#[test]
fn a_user_at_the_limit_of_live_jobs_is_refused_until_one_ends() {
    let mut rig = Rig::new();
    let accepted = (2..100).filter(|&byte| !rig.submit(JobId([byte; 16]), spec("a")).is_empty());
    assert_eq!(accepted.count(), 49);
    assert!(rig.ledger.quotas.check("bob", 1).is_ok());
    rig.apply(LedgerCommand::Cancel { task: JOB.root() });
    assert!(!rig.submit(JobId([200; 16]), spec("a")).is_empty());
}

#[test]
fn a_user_cannot_get_round_the_limit_on_a_job_by_having_several() {
    let mut rig = Rig::new();
    let roots = [2, 3, 4].map(|byte| {
        rig.submit(JobId([byte; 16]), spec("root"));
        let root = rig.assign(JobId([byte; 16]).root(), 0);
        (0..900).for_each(|number| _ = rig.spawn(root, &number.to_string()));
        root.task
    });
    let code = |root| match rig.ledger.outcome(root)? {
        Outcome::Failed(failure) => Some(failure.kind.code()),
        _ => None,
    };
    assert_eq!(roots.map(code), [None, None, Some("too_much_live_work")]);
}

#[test]
fn results_of_tasks_that_were_spawned_under_a_users_limit_cannot_take_them_far_past_it() {
    let (mut rig, mut attempts) = (Rig::new(), Vec::new());
    for job in [2, 3, 4, 5].map(|byte| JobId([byte; 16])) {
        rig.submit(job, spec("root"));
        let root = rig.assign(job.root(), 0);
        for number in 0..150 {
            let child = rig.spawn(root, &number.to_string());
            attempts.push(rig.assign(child, 1));
        }
    }
    let result = Outcome::Succeeded(Arc::new(heavy()));
    attempts.into_iter().for_each(|attempt| _ = rig.finish(attempt, result.clone()));
    let Some(Outcome::Failed(failure)) = rig.ledger.outcome(JobId([5; 16]).root()) else {
        panic!("the user holds 3 GiB");
    };
    assert_eq!(failure.kind.code(), "too_much_live_work");
}

#[test]
fn published_names_and_logs_are_charged_as_results_are() {
    let names = vec![Publication { name: "x".repeat(4_000), object: object(1) }];
    let log = Object { home: Home::Inline(vec![0; 4_000].into()), ..object(1) };
    for report in [
        AttemptReport { published: names, ..value(0).into() },
        AttemptReport { log: Some(log), ..value(0).into() },
    ] {
        let mut rig = Rig::new();
        run_children(&mut rig, JOB, 10, &report);
        assert!(rig.ledger.job(JOB).unwrap().size_bytes > 40_000);
    }
}

#[test]
fn a_task_that_parks_again_and_again_is_listed_once() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let [parked, slow] = ["sleeper", "slow"].map(|name| rig.spawn(root, name));
    for round in 0..10 {
        let (quick, attempt) = (rig.spawn(root, &round.to_string()), rig.assign(parked, 1));
        rig.send_event(
            attempt,
            Action::Park { open_children: 0, others: vec![slow, quick], deadline: None },
        );
        rig.apply(LedgerCommand::Cancel { task: quick });
    }
    assert_eq!(rig.ledger.job(JOB).unwrap().parked_on[&slow].len(), 1);
}

#[test]
fn a_change_to_one_task_during_a_snapshot_copies_no_other() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let children = Vec::from_iter((0..500).map(|number| rig.spawn(root, &number.to_string())));
    let snapshot = rig.ledger.clone();
    rig.assign(children[0], 1);
    let [old, new] = [&snapshot, &rig.ledger].map(|it| it.task(children[499]).unwrap());
    assert!(std::ptr::eq(old, new), "the whole job was copied");
}

#[test]
fn a_large_job_stays_packed_through_a_snapshot_a_scan_and_a_restore() {
    let mut rig = Rig::new();
    let root = rig.assign(JOB.root(), 0);
    let children = Vec::from_iter((0..500).map(|number| rig.spawn(root, &number.to_string())));
    let snapshot = postcard::to_stdvec(&rig.ledger).unwrap();
    let mut restored: Ledger = postcard::from_bytes(&snapshot).unwrap();
    assert!(postcard::to_stdvec(&restored).unwrap() == snapshot);
    restored.refuse_unplaceable();
    let tasks = &restored.job(JOB).unwrap().tasks;
    let names = tasks.scan(1).map(|it| (it.id, it.spec.entrypoint.clone()));
    assert!(names.eq(children.into_iter().zip((0..).map(|it: u32| it.to_string()))));
    assert!(tasks.unpacked_page_count() <= 4, "more than the latest, the last and the root's");
}
