//! Stops, leases and votes never wait behind data, and one user's events wait behind little of another's.

use std::time::Duration;

use futures::{FutureExt, future::BoxFuture};
use kiln_protocol::{
    Cancel, Submit,
    session::{MAX_LOGGED_BYTES, RUN_LEASE},
};
use kiln_types::{FailureKind, Outcome, Payload, Stopped, TaskId};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, submit},
};

const STOP_WITHIN: Duration = Duration::from_secs(2);
const SECOND: Duration = Duration::from_secs(1);
const LARGE_BYTES: usize = 2 << 20;
const TEXT_BYTES: usize = 60_000;

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    let (inputs, none) = (&attempt.spec().args.tasks, Payload::default());
    async move {
        match attempt.spec().entrypoint.as_str() {
            "large" => return Ok(success(LARGE_BYTES)),
            "oversized" => return Ok(success(MAX_LOGGED_BYTES + 1)),
            "text" => return Ok(success(TEXT_BYTES)),
            "hostile" => shuffle(attempt, ("large", 4), ("hoard", 4)).await?,
            "shuffle" => shuffle(attempt, ("text", 50), ("reduce", 8)).await?,
            "hoard" => {
                inputs.iter().for_each(|&input| attempt.watch(input));
                attempt.sleep(30 * SECOND).await?;
            }
            "reduce" => {
                inputs.iter().for_each(|&input| attempt.watch(input));
                let outcomes = join(attempt, inputs.len()).await?;
                assert!(outcomes == vec![success(TEXT_BYTES); inputs.len()]);
            }
            "large_results" => {
                let children = spawn(attempt, "large", none, 8).await?;
                join(attempt, children.len()).await?;
            }
            "large_arguments" => {
                let children = spawn(attempt, "endless", payload(LARGE_BYTES), 4).await?;
                join(attempt, children.len()).await?;
            }
            "flood" => loop {
                spawn(attempt, "small", payload(TEXT_BYTES), 1).await?;
            },
            "small" => {}
            "small_job" => {
                spawn(attempt, "small", none, 1).await?;
                join(attempt, 1).await?;
            }
            _ => attempt.sleep(Duration::MAX).await?,
        }
        Ok(success(0))
    }
    .boxed()
}

/// Gives each of the second stage's tasks all of the first stage's to join.
async fn shuffle(
    attempt: &Attempt,
    (map, map_count): (&str, usize),
    (reduce, reduce_count): (&str, usize),
) -> Result<(), Stopped> {
    let tasks = spawn(attempt, map, Payload::default(), map_count).await?;
    join(attempt, map_count).await?;
    attempt.sleep(2 * SECOND).await?;
    spawn(attempt, reduce, Payload { tasks, ..Payload::default() }, reduce_count).await?;
    join(attempt, reduce_count).await.map(drop)
}

struct Farm {
    rig: Rig,
    node: Node,
    victim: TaskId,
}

impl Farm {
    /// One node, which runs a task to be cancelled and another to be left alone.
    async fn start() -> Self {
        let rig = Rig::start().await;
        let node = Node::start(&rig, guest).await;
        let victim = rig.submit(1, "victim").await;
        rig.submit(2, "bystander").await;
        node.until_started("bystander").await;
        Self { rig, node, victim }
    }

    /// Cancels the victim, and then waits for the job that congests the link.
    async fn check_cancel_and_lease(&self, job: TaskId) {
        sleep(SECOND / 2).await;
        let asked = Instant::now();
        self.rig.call(&Cancel { task: self.victim }).await;
        let acknowledged = Instant::now();
        sleep(5 * RUN_LEASE).await;

        let late = self.node.runs("victim")[0].ended.unwrap() - acknowledged;
        assert!(late < STOP_WITHIN, "it stopped {late:?} after the acknowledgement");
        assert!(acknowledged - asked < SECOND / 2, "the node's confirmation was held up");
        let bystander = self.node.runs("bystander");
        assert!(bystander[0].ended.is_none(), "the bystander lost its lease");
        assert_eq!(self.rig.join(job).await.outcome, success(0));
    }

    async fn check_shuffle(&self, root: &str, [map, reduce]: [&str; 2]) {
        let job = self.rig.submit(3, root).await;
        self.node.until_started(map).await;
        sleep(SECOND).await;
        self.node.downlink.slow_down();
        self.node.until_started(reduce).await;
        self.check_cancel_and_lease(job).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_does_not_wait_for_results_that_a_guest_hoards() {
    Farm::start().await.check_shuffle("hostile", ["large", "hoard"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_stop_does_not_wait_for_an_ordinary_shuffle() {
    Farm::start().await.check_shuffle("shuffle", ["text", "reduce"]).await;
}

#[tokio::test(start_paused = true)]
async fn renewals_and_confirmations_do_not_wait_for_a_nodes_own_results() {
    let farm = Farm::start().await;
    farm.node.uplink.slow_down();
    let job = farm.rig.submit(3, "large_results").await;
    farm.node.until_started("large").await;
    farm.check_cancel_and_lease(job).await;
}

#[tokio::test(start_paused = true)]
async fn a_stop_that_overtakes_its_start_still_wins() {
    let Farm { rig, node, .. } = Farm::start().await;
    node.downlink.slow_down();
    let job = rig.submit(3, "large_arguments").await;
    sleep(3 * SECOND).await;
    rig.call(&Cancel { task: job }).await;
    let acknowledged = Instant::now();
    sleep(3 * RUN_LEASE).await;

    let runs = node.runs("endless");
    assert_eq!(runs.len(), 1, "the other starts were still on their way: {runs:?}");
    assert!(runs[0].started < acknowledged && runs[0].ended.unwrap() < acknowledged + STOP_WITHIN);
    assert!(node.runs("bystander")[0].ended.is_none(), "the bystander lost its lease");
}

/// Another large start lies between the start and the stop that is repeated behind it.
#[tokio::test(start_paused = true)]
async fn an_attempt_whose_stop_came_seconds_before_its_start_never_starts() {
    let Farm { rig, node, .. } = Farm::start().await;
    node.downlink.slow_down();
    let large = |job, entrypoint| Submit { args: payload(LARGE_BYTES), ..submit(job, entrypoint) };
    let job = rig.call(&large(3, "cancelled")).await.unwrap();
    rig.call(&large(4, "next")).await.unwrap();
    sleep(SECOND / 2).await;
    rig.call(&Cancel { task: job.root() }).await;
    node.until_started("next").await;
    assert!(node.runs("cancelled").is_empty());
}

/// The job needs three trips over a link that carries a megabyte a second.
#[tokio::test(start_paused = true)]
async fn a_user_with_many_jobs_gets_no_more_of_a_nodes_link_than_with_a_few() {
    let rig = Rig::start().await;
    let node = Node::start(&rig, guest).await;
    node.uplink.slow_down();
    for job in 1..=40 {
        rig.submit_as("mallory", job, "flood").await;
    }
    sleep(5 * SECOND).await;
    let began = Instant::now();
    let job = rig.submit_as("alice", 100, "small_job").await;
    assert_eq!(rig.finish(job).await.outcome, success(0));
    assert!(began.elapsed() < 8 * SECOND, "it took {:?}", began.elapsed());
}

/// No real guest can make such a report, so this is the last of two defences.
#[tokio::test(start_paused = true)]
async fn a_report_too_large_for_the_log_fails_its_task_and_not_its_shard() {
    let rig = Rig::start().await;
    let (_node, term) = (Node::start(&rig, guest).await, rig.term());
    let outcome = rig.finish(rig.submit(1, "oversized").await).await.outcome;
    assert!(matches!(outcome, Outcome::Failed(it) if it.kind == FailureKind::Misuse));
    assert_eq!(rig.finish(rig.submit(2, "small_job").await).await.outcome, success(0));
    assert_eq!(rig.term(), term);
}

/// Each frame takes twice as long as a lease to cross a link of 1 Mbit/s.
#[tokio::test(start_paused = true)]
async fn large_messages_on_a_slow_link_get_no_node_quarantined() {
    for (root, child, count) in [("large_results", "large", 8), ("large_arguments", "endless", 4)] {
        let Farm { rig, node, .. } = Farm::start().await;
        [&node.uplink, &node.downlink].iter().for_each(|wire| wire.slow_down_by(8));
        rig.submit(3, root).await;
        for _ in 0..150 {
            sleep(SECOND).await;
            let roster = rig.call(&kiln_protocol::GetRoster { shard: crate::rig::SHARD }).await;
            assert!(roster.nodes.iter().all(|it| it.connected && !it.quarantined), "{roster:?}");
        }
        assert_eq!(node.runs(child).len(), count);
        assert!(node.runs("bystander")[0].ended.is_none());
    }
}
