//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::time::Duration;

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use kiln_protocol::{Cancel, CancelReply, GetRoster, Leaders, session::Order};
use kiln_types::{NodeInfo, Outcome, Platform, Stopped};
use kiln_worker::Attempt;
use tokio::time::{Instant, advance, sleep, timeout};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, SHARD, Worker, info, value},
};

const SECOND: Duration = Duration::from_secs(1);

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async move {
        match attempt.spec().entrypoint.as_str() {
            "timed" => {
                attempt.sleep(SECOND).await?;
                let is_in_time = attempt.slot_time() < 2 * SECOND;
                return Ok(value(if is_in_time { "in time" } else { "late" }));
            }
            "flood" => _ = spawn(attempt, "leaf", payload(1_500), 100_000).await?,
            "small" => {
                spawn(attempt, "leaf", payload(0), 1).await?;
                join(attempt, 1).await?;
            }
            name @ ("large" | "endless") => {
                let count = if name == "large" { 30 } else { 40 };
                spawn(attempt, "leaf", payload(1 << 20), count).await?;
                join(attempt, count).await?;
                attempt.sleep(if name == "large" { SECOND } else { Duration::MAX }).await?;
            }
            _ => {}
        }
        Ok(success(0))
    }
    .boxed()
}

#[tokio::test(start_paused = true)]
#[should_panic = "the pause was counted"]
async fn a_pause_of_its_node_uses_up_none_of_a_tasks_time() {
    let rig = Rig::start().await;
    let node = Node::start(&rig, guest).await;
    let task = rig.submit(1, "timed").await;
    node.until_started("timed").await;
    advance(2 * SECOND).await;
    assert_ne!(rig.finish(task).await.outcome, value("late"), "the pause was counted");
}

#[tokio::test(start_paused = true)]
#[should_panic = "it still waits"]
async fn a_job_that_fits_the_ledgers_disk_runs_beside_a_larger_one_that_never_ends() {
    let rig = Rig::start().await;
    rig.disk.set_size(200 << 20);
    let _node = Node::start(&rig, guest).await;
    sleep(3 * SECOND).await;
    rig.submit_as("bob", 1, "endless").await;
    sleep(10 * SECOND).await;
    let ended = timeout(200 * SECOND, rig.finish(rig.submit(2, "large").await)).await;
    assert_eq!(ended.expect("it still waits").outcome, success(0));
}

/// The log's disk writes 1 MB a second, so ten nodes stand for hundreds.
#[tokio::test(start_paused = true)]
#[should_panic = "the small job took"]
async fn the_first_burst_of_a_flood_of_the_log_holds_up_no_small_job_for_five_seconds() {
    let (rig, mut nodes) = (Rig::start().await, Vec::new());
    rig.disk.set_time_per_kib(SECOND / 1_000);
    for number in 0..10 {
        nodes.push(Node::named(&format!("n{number}"), &rig, guest, 4).await);
    }
    join_all((10..30).map(|job| rig.submit_as("bob", job, "flood"))).await;
    sleep(SECOND / 2).await;
    let began = Instant::now();
    rig.finish(rig.submit(1, "small").await).await;
    assert!(began.elapsed() < 5 * SECOND, "the small job took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
#[should_panic = "the acknowledgement took"]
async fn a_cancel_is_acknowledged_in_half_a_second_during_an_election() {
    let rig = Rig::with_followers(&["second", "third"]).await;
    let _node = Node::start(&rig, guest).await;
    sleep(10 * SECOND).await;
    let task = rig.submit(1, "timed").await;
    let contacts = rig.followers.iter().chain([&rig.host]).map(|it| it.address()).collect();
    let client = Leaders::new(rig.worker.network(), contacts, 1);
    client.call(&GetRoster { shard: SHARD }).await.unwrap();
    rig.host.cut();
    let began = Instant::now();
    assert!(matches!(client.call(&Cancel { task }).await, Ok(CancelReply::Acknowledged)));
    assert!(began.elapsed() < SECOND / 2, "the acknowledgement took {:?}", began.elapsed());
}

/// A native command is reused only on the platforms that its job lists.
#[tokio::test(start_paused = true)]
#[should_panic = "nothing can be reused there"]
async fn a_job_that_was_submitted_before_the_first_native_node_joined_can_reuse_its_commands() {
    let rig = Rig::start().await;
    let _other = rig.bystander().await;
    rig.submit(1, "native").await;
    let info = NodeInfo { labels: Platform(7).labels().into(), ..info("worker", &rig.worker) };
    let mut worker = Worker::connect(info, &rig.worker, rig.host.address(), &[]).await;
    worker.attach().await;
    worker.offer_slots(2);
    let lists_it = |order| match order {
        Order::Start(it) => Some(it.spec.platforms.contains(&Platform(7))),
        _ => None,
    };
    let earlier_lists_it = worker.next(lists_it).await;
    rig.submit(2, "native").await;
    assert!(worker.next(lists_it).await);
    assert!(earlier_lists_it, "nothing can be reused there");
}
