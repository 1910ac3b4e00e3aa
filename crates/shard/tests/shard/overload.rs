//! A shard that is offered more jobs than it can finish.

use std::time::Duration;

use futures::future::join_all;
use kiln_protocol::{Cancel, Join, JoinReply, Submit, SubmitError};
use kiln_types::JobId;
use tokio::time::{Instant, sleep};

use crate::rig::{Rig, submit};

const FLOOD_JOBS: usize = 4_000;

fn job_of(user: &str, number: usize) -> Submit {
    Submit {
        job: JobId::from_key(user, &number.to_string()),
        user: Some(user.into()),
        ..submit(0, "root")
    }
}

/// Submits them all at once, and returns those that were accepted and those that were turned away.
async fn flood(rig: &Rig, user: &str) -> (Vec<Submit>, Vec<Submit>) {
    let jobs = Vec::from_iter((0..FLOOD_JOBS).map(|number| job_of(user, number)));
    let verdicts = join_all(jobs.iter().map(|job| rig.peer.call(job))).await;
    let (mut accepted, mut refused) = (Vec::new(), Vec::new());
    for (job, verdict) in jobs.into_iter().zip(verdicts) {
        match verdict.unwrap() {
            Ok(()) => accepted.push(job),
            Err(SubmitError::Overloaded) => refused.push(job),
            Err(other) => panic!("{other}"),
        }
    }
    (accepted, refused)
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_submits_is_turned_away_until_jobs_end_and_leaves_no_trace() {
    let rig = Rig::start().await;
    let (_worker, term) = (rig.worker().await, rig.term());
    let (accepted, refused) = flood(&rig, "bob").await;
    assert!((1_400..2_000).contains(&accepted.len()), "{} were accepted", accepted.len());
    let join = |job: &Submit| Join { task: job.job.root() };
    for job in &refused {
        assert!(matches!(rig.peer.call(&join(job)).await, Ok(JoinReply::Unknown)));
    }

    let (again, _) = flood(&rig, "bob").await;
    assert!(accepted.iter().all(|job| again.iter().any(|it| it.job == job.job)));
    let cancels = Vec::from_iter(again.iter().map(|job| Cancel { task: job.job.root() }));
    join_all(cancels.iter().map(|cancel| rig.peer.call(cancel))).await;
    assert!(flood(&rig, "eve").await.0.len() >= 1_400);
    assert_eq!(rig.term(), term);
}

#[tokio::test(start_paused = true)]
async fn one_users_flood_does_not_keep_another_out() {
    let rig = Rig::start().await;
    let _worker = rig.worker().await;
    let modest = async {
        sleep(Duration::from_secs(1)).await;
        let began = Instant::now();
        rig.submit(1, "root").await;
        began.elapsed()
    };
    let ((_, refused), took) = tokio::join!(flood(&rig, "bob"), modest);
    assert!(!refused.is_empty() && took < Duration::from_millis(100), "it took {took:?}");
}
