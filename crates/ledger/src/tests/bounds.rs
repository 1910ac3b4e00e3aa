//! Nothing that a job does can fill its shard's memory, or outgrow the answer to a join.

use super::*;

/// The heaviest that a payload can be: about 5 MB.
fn heavy() -> Payload {
    let inline = Object { home: Home::Inline(vec![0; MAX_INLINE_BYTES].into()), ..object(1) };
    Payload { objects: vec![inline; 1_300], ..Payload::default() }
}

/// Runs children of the root that each end with `report`, until `count` have or the job is over.
fn run_children(rig: &mut Rig, job: JobId, count: u32, report: &Report) {
    let root = rig.assign(job.root(), 0);
    for number in 0..count {
        if rig.ledger.is_live(root) {
            let child = rig.spawn(root, &number.to_string());
            let child = rig.assign(child, 1);
            rig.act(child, Action::Finish(report.clone()));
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
    let report = Report { published: vec![publication; 1_000], ..value(0).into() };
    for (children, fails) in [(1, false), (5, true)] {
        let mut rig = Rig::new();
        run_children(&mut rig, JOB, children, &report);
        assert_eq!(is_too_large(&rig), fails);
    }
}

#[test]
fn finished_jobs_are_trimmed_by_weight_as_well_as_by_count() {
    let (mut rig, report) = (Rig::new(), Outcome::Succeeded(Arc::new(heavy())).into());
    let jobs = [2, 3].map(|byte| JobId([byte; 16]));
    for job in jobs {
        rig.submit(job, spec("root"));
        run_children(&mut rig, job, 150, &report);
    }
    assert_eq!(jobs.map(|job| rig.ledger.job(job).unwrap().tasks.len()), [1, 151]);
    assert_eq!(rig.ledger.outcome(jobs[0].root()), Some(&value(0)));
}

#[test]
fn a_trimmed_job_keeps_its_reusable_results_until_too_many_come_after_them() {
    let mut rig = Rig::new();
    let run_job = |rig: &mut Rig, byte| {
        rig.submit(JobId([byte; 16]), spec("root"));
        let root = rig.assign(JobId([byte; 16]).root(), 0);
        let run_child = |number: u8| {
            let mut spec = spec(&number.to_string());
            spec.options.cache = number > 0;
            let (child, _) = rig.spawn_spec(root, spec);
            let attempt = rig.assign(child, 1);
            rig.finish(attempt, value(number));
            child
        };
        let children: Vec<_> = (0..150).map(run_child).collect();
        rig.finish(root, value(0));
        children
    };
    let first = run_job(&mut rig, 2);
    (3..6).for_each(|byte| drop(run_job(&mut rig, byte)));
    let kept = |rig: &Rig, id: TaskId| {
        let result = rig.ledger.recall(id.job)?.kept_result(id)?;
        Some(Outcome::Succeeded(result.into()))
    };
    assert!(rig.ledger.task(first[7]).is_none());
    assert_eq!([first[0], first[7]].map(|id| kept(&rig, id)), [None, Some(value(7))]);
    run_job(&mut rig, 6);
    assert_eq!(kept(&rig, first[7]), None);
    assert_eq!(rig.ledger.recall(first[7].job).unwrap().outcome(), Some(&value(0)));
}

#[test]
fn finished_jobs_are_forgotten_by_weight_as_well_as_by_count() {
    let (mut rig, jobs) = (Rig::new(), [2, 3, 4, 5].map(|byte| JobId([byte; 16])));
    for job in jobs {
        rig.submit(job, spec("root"));
        let root = rig.assign(job.root(), 0);
        rig.finish(root, Outcome::Succeeded(Arc::new(heavy())));
    }
    assert_eq!(jobs.map(|job| rig.ledger.has_job(job)), [false, true, true, true]);
}

#[test]
fn a_sealed_job_is_recalled_as_it_was_and_is_not_run_again() {
    let (mut rig, mut ended) = (Rig::new(), std::collections::BTreeMap::new());
    for job in [9, 2, 7, 3, 8, 4].map(|byte| JobId([byte; 16])) {
        rig.submit(job, spec("root"));
        run_children(&mut rig, job, 3, &value(job.0[0]).into());
        ended.insert(job, format!("{:?}", rig.ledger.job(job).unwrap()));
    }
    rig.ledger = postcard::from_bytes(&postcard::to_stdvec(&rig.ledger).unwrap()).unwrap();
    assert_eq!(ended.keys().filter(|&&job| rig.ledger.job(job).is_none()).count(), 4);
    assert!(ended.keys().all(|&job| rig.submit(job, spec("root")).is_empty()));
    let recalled = rig.ledger.recall_from(JobId([2; 16])).map(|(id, job)| (id, format!("{job:?}")));
    assert_eq!(Vec::from_iter(recalled), Vec::from_iter(ended));
    rig.apply(Command::Expire { finished_before: 6 });
    assert_eq!(Vec::from_iter(rig.ledger.recall_from(JOB).map(|(id, _)| id)), [JOB]);
}

#[test]
fn a_user_at_the_limit_of_live_jobs_is_refused_until_one_ends() {
    let mut rig = Rig::new();
    let accepted = (2..100).filter(|&byte| !rig.submit(JobId([byte; 16]), spec("a")).is_empty());
    assert_eq!(accepted.count(), 49);
    assert!(rig.ledger.quotas.check("bob", 1).is_ok());
    rig.apply(Command::Cancel { task: JOB.root() });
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
