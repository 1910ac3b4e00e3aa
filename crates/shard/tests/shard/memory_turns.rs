//! A large task gets its turn at a node's memory, and other users' small jobs do not pay for it.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use kiln_types::{Outcome, Stopped};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, submit},
};

const SECOND: Duration = Duration::from_secs(1);

/// "450 2" holds 450 MiB for 2 s. "9 of 450 2" has nine such children.
fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async move {
        let name = &attempt.spec().entrypoint;
        if let Some((count, child)) = name.split_once(" of ") {
            let children = spawn(attempt, child, payload(0), count.parse().unwrap()).await?;
            return join(attempt, children.len()).await.map(|_| success(0));
        }
        let (size_mib, seconds) = name.split_once(' ').unwrap();
        attempt.set_memory(size_mib.parse::<u64>().unwrap() << 20);
        attempt.sleep(Duration::from_secs_f64(seconds.parse().unwrap())).await?;
        Ok(success(0))
    }
    .boxed()
}

async fn submit_large(rig: &Rig, entrypoint: &str) -> kiln_types::TaskId {
    let mut submit = submit(0, entrypoint);
    submit.overrides.memory_bytes = Some(1 << 30);
    rig.call(&submit).await.unwrap();
    submit.job.root()
}

/// Runs one of Bob's jobs after another, and returns how long the slowest took.
async fn run_jobs(rig: &Rig, jobs: impl Iterator<Item = u8>, entrypoint: &str) -> Duration {
    let mut slowest = Duration::ZERO;
    for job in jobs {
        let began = Instant::now();
        let task = rig.submit_as("bob", job, entrypoint).await;
        assert_eq!(rig.finish(task).await.outcome, success(0));
        slowest = slowest.max(began.elapsed());
        sleep(SECOND / 2).await;
    }
    slowest
}

#[tokio::test(start_paused = true)]
async fn a_turn_neither_holds_up_nor_evicts_a_small_job_that_is_within_its_share() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 4).await;
    rig.submit_as("carol", 255, "0 100000").await;
    submit_large(&rig, "1000 100000").await;
    let slowest = run_jobs(&rig, 1..250, "330 0.2").await;
    assert!(slowest < 3 * SECOND, "a small job took {slowest:?}");
    assert_eq!(node.runs("330 0.2").len(), 249);
}

/// Three of Bob's tasks are within his share, and leave too little for the large one.
#[tokio::test(start_paused = true)]
async fn a_large_task_runs_beside_a_long_job_that_is_within_its_share_and_evicts_none_of_it() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 3).await;
    rig.submit_as("bob", 1, "1000 of 160 7").await;
    sleep(5 * SECOND).await;
    let large = submit_large(&rig, "1000 30").await;
    assert_eq!(rig.finish(large).await.outcome, success(0));
    let runs = node.runs("160 7");
    assert!(runs.iter().all(|run| run.ended.is_none_or(|end| end - run.started >= 7 * SECOND)));
}

#[tokio::test(start_paused = true)]
async fn a_large_task_that_takes_over_a_minute_runs_beside_a_long_job() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 3).await;
    rig.submit_as("bob", 1, "5000 of 330 1").await;
    sleep(5 * SECOND).await;
    let large = submit_large(&rig, "1000 68").await;
    sleep(400 * SECOND).await;
    assert_eq!(rig.finish(large).await.outcome, success(0));
    assert!(node.runs("330 1").len() < 5000, "it waited for the whole of the other job");
}

#[tokio::test(start_paused = true)]
async fn a_large_task_runs_beside_streams_of_jobs_that_turn_out_not_to_be_small() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 4).await;
    let stream = async |first: u8| {
        sleep(3 * SECOND * first.into()).await;
        run_jobs(&rig, (first..250).step_by(3), "160 10").await
    };
    let large = async {
        sleep(15 * SECOND).await;
        rig.finish(submit_large(&rig, "1000 8").await).await.outcome
    };
    tokio::select! {
        _ = async { tokio::join!(stream(1), stream(2), stream(3)) } => unreachable!(),
        outcome = large => assert_eq!(outcome, success(0)),
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_task_runs_beside_streams_of_small_jobs_if_it_leaves_enough_to_serve_them() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 4).await;
    let stream = async |first: u8| {
        sleep(SECOND * 2 / 3 * first.into()).await;
        run_jobs(&rig, (first..250).step_by(3), "168 2").await
    };
    let large = async {
        sleep(5 * SECOND).await;
        rig.finish(submit_large(&rig, "860 30").await).await.outcome
    };
    tokio::select! {
        _ = async { tokio::join!(stream(1), stream(2), stream(3)) } => unreachable!(),
        outcome = large => assert_eq!(outcome, success(0)),
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_task_runs_between_long_jobs_that_come_one_at_a_time_and_do_not_fit_beside_it() {
    for large in ["1000 4", "1000 18"] {
        let rig = Rig::start().await;
        let _node = Node::with_slots(&rig, guest, 4).await;
        let large = async {
            sleep(3 * SECOND).await;
            rig.finish(submit_large(&rig, large).await).await.outcome
        };
        tokio::select! {
            _ = run_jobs(&rig, 1..250, "440 8") => unreachable!(),
            outcome = large => assert_eq!(outcome, success(0)),
        }
    }
}

/// Expected to fail: see `journal/bugs/memory-turns-keep-out-small-jobs.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "never ends")]
async fn a_large_task_runs_even_if_none_of_a_stream_of_small_jobs_fits_beside_it() {
    let rig = Rig::start().await;
    let _node = Node::with_slots(&rig, guest, 4).await;
    let large = async { rig.finish(submit_large(&rig, "1000 30").await).await };
    tokio::join!(run_jobs(&rig, 1..250, "330 1"), large);
}

#[tokio::test(start_paused = true)]
async fn long_siblings_that_do_not_fit_together_wait_for_each_other() {
    let rig = Rig::start().await;
    let node = Node::with_slots(&rig, guest, 6).await;
    let root = rig.submit(1, "6 of 300 400").await;
    sleep(1000 * SECOND).await;
    assert_eq!(rig.finish(root).await.outcome, success(0));
    let lasted = node.runs("300 400").into_iter().map(|run| run.ended.unwrap() - run.started);
    assert_eq!(lasted.filter(|&it| it > SECOND).count(), 6);
}
