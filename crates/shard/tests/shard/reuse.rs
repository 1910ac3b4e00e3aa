//! The reuse index may be stale, and that must cost no more than it has to.

use std::time::Duration;

use kiln_ledger::Action;
use kiln_protocol::{GetRoster, Join, JoinReply};
use kiln_types::{AttemptId, Failure, FailureKind, Outcome, TaskId};
use tokio::time::{advance, sleep};

use crate::rig::{Rig, SHARD, spec, value};

/// Longer than anything that the leader does by itself takes.
const SETTLE: Duration = Duration::from_secs(1);

async fn expire(rig: &Rig, task: TaskId) {
    while !matches!(rig.call(&Join { task }).await, JoinReply::Unknown) {
        advance(Duration::from_secs(12 * 3600)).await;
        sleep(SETTLE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_result_is_a_miss_even_if_its_job_id_is_used_again() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let nightly = rig.submit(1, "cached monday").await;
    worker.run_next(value("monday")).await;
    expire(&rig, nightly).await;

    let mut worker = rig.worker().await;
    rig.submit(1, "cached tuesday").await;
    worker.run_next(value("tuesday")).await;
    assert_eq!(rig.join(nightly).await.outcome, value("tuesday"));

    let again = rig.submit(2, "cached monday").await;
    tokio::spawn(async move {
        worker.run_next(value("monday")).await;
        sleep(SETTLE).await;
    });
    assert_eq!(rig.join(again).await.outcome, value("monday"));
}

#[tokio::test(start_paused = true)]
async fn a_spawn_that_is_refused_takes_no_result_out_of_the_cache() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let first = rig.submit(1, "cached").await;
    worker.run_next(value("once")).await;
    rig.join(first).await;

    let fenced = AttemptId { task: rig.submit(2, "parent").await, number: 99 };
    worker.spawn(fenced, spec("cached"));
    sleep(SETTLE).await;
    assert_eq!(rig.join(rig.submit(3, "cached").await).await.outcome, value("once"));
}

#[tokio::test(start_paused = true)]
async fn a_spawn_that_is_refused_leaves_nothing_waiting() {
    let rig = Rig::start().await;
    // It reports no free slot, so nothing is placed.
    let mut worker = rig.hello(&[]).await;
    sleep(SETTLE).await;
    let root = rig.submit(1, "parent").await;
    rig.call(&kiln_protocol::Cancel { task: root }).await;
    worker.spawn(AttemptId { task: root, number: 1 }, spec("child"));
    sleep(SETTLE).await;
    assert_eq!(rig.call(&GetRoster { shard: SHARD }).await.waiting, 0);
}

#[tokio::test(start_paused = true)]
async fn equal_tasks_that_keep_failing_do_not_run_one_by_one() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    for job in 0..10 {
        rig.submit(job, "cached").await;
    }
    for _ in 0..2 {
        let attempt = worker.next_start().await;
        sleep(SETTLE).await;
        let failure = Outcome::from(Failure::new(FailureKind::Error, "no"));
        worker.act(attempt, Action::Finish(failure.into()));
    }
    for _ in 2..10 {
        worker.next_start().await;
    }
}
