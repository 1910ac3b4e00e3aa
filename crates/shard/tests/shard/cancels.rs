//! How long a cancel waits for a node that has not confirmed it.

use std::time::Duration;

use futures::FutureExt;
use kiln_net::Router;
use kiln_protocol::{
    Cancel, CancelReply, Leaders,
    session::{Order, PROBE_TIMEOUT, RUN_LEASE, START_PERMIT},
};
use kiln_types::AttemptId;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, SHARD, Worker},
};

const SECOND: Duration = Duration::from_secs(1);
/// Promise 4 gives a guest in reach this long to stop.
const STOP_WITHIN: Duration = Duration::from_secs(2);

/// A node that answers probes, has just been granted a lease, and runs an attempt.
struct BusyNode {
    session: Worker,
    attempt: AttemptId,
    leaders: Leaders,
    lease_until: Instant,
}

impl BusyNode {
    async fn start(rig: &Rig) -> Self {
        let (leaders, mut router) = (Leaders::new(rig.worker.network(), vec![], 1), Router::new());
        leaders.serve(&mut router);
        rig.worker.serve(router);
        let mut session = rig.worker().await;
        rig.submit(1, "root").await;
        let (attempt, lease_until) = (session.next_start().await, Instant::now() + RUN_LEASE);
        assert!(session.is_granted().await);
        Self { session, attempt, leaders, lease_until }
    }
}

/// Returns how long the acknowledgement took.
async fn cancel(rig: &Rig, attempt: AttemptId) -> Duration {
    let began = Instant::now();
    assert!(matches!(rig.call(&Cancel { task: attempt.task }).await, CancelReply::Acknowledged));
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_cancel_waits_out_the_lease_of_a_node_in_reach_that_opens_no_session() {
    let rig = Rig::start().await;
    let BusyNode { session, attempt, lease_until, .. } = BusyNode::start(&rig).await;
    drop(session);
    cancel(&rig, attempt).await;
    assert!(lease_until <= Instant::now() + STOP_WITHIN, "its guest may still run");
    assert!(Instant::now() < lease_until + SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_cancel_waits_for_a_node_whose_join_is_slow_to_commit() {
    let rig = Rig::start().await;
    let BusyNode { session, attempt, .. } = BusyNode::start(&rig).await;
    drop(session);
    let reconnect = async {
        sleep(SECOND / 2).await;
        rig.disk.set_sync_time(2 * SECOND);
        let mut session = rig.hello(&[attempt]).await;
        session.attach().await;
        session.confirm().await;
        (session, Instant::now())
    };
    let acknowledge = async {
        cancel(&rig, attempt).await;
        Instant::now()
    };
    let (acknowledged, (_session, confirmed)) = tokio::join!(acknowledge, reconnect);
    assert!((confirmed..confirmed + SECOND).contains(&acknowledged));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_back_into_reach_is_told_who_leads_and_is_waited_for() {
    let rig = Rig::start().await;
    let BusyNode { session: _session, attempt, leaders, lease_until } = BusyNode::start(&rig).await;
    rig.worker.cut();
    cancel(&rig, attempt).await;
    assert!(leaders.watch(SHARD).borrow().is_none());
    rig.worker.heal();
    sleep(SECOND).await;
    assert!(leaders.watch(SHARD).borrow().is_some());
    cancel(&rig, attempt).await;
    assert!(lease_until <= Instant::now() + STOP_WITHIN, "its guest may still run");
}

/// How long a cancel takes if the node says hello, and then meets `fault` before it confirms.
async fn delay_after_hello(fault: impl Fn(&Rig)) -> Duration {
    let rig = Rig::start().await;
    let BusyNode { attempt, .. } = BusyNode::start(&rig).await;
    let mut session = rig.hello(&[attempt]).await;
    session.next(|order| matches!(order, Order::Welcome(_)).then_some(())).await;
    fault(&rig);
    cancel(&rig, attempt).await
}

#[tokio::test(start_paused = true)]
async fn a_node_that_dies_just_after_its_hello_holds_a_cancel_up_only_briefly() {
    assert!(delay_after_hello(|rig| rig.worker.stop()).await < START_PERMIT + SECOND / 2);
    assert!(delay_after_hello(|rig| rig.worker.cut()).await < PROBE_TIMEOUT + SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_is_not_taken_for_its_dead_process() {
    let rig = Rig::start().await;
    let BusyNode { attempt, .. } = BusyNode::start(&rig).await;
    let mut successor = rig.restart_worker(2).await;
    successor.confirm().await;
    assert!(cancel(&rig, attempt).await < START_PERMIT + SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_comes_back_just_after_the_acknowledgement_stops_without_a_session() {
    let rig = Rig::start().await;
    let endless: crate::node::Guest =
        |attempt| async { attempt.sleep(Duration::MAX).await.map(|()| success(0)) }.boxed();
    let node = Node::start(&rig, endless).await;
    let task = rig.submit(1, "victim").await;
    node.until_started("victim").await;
    rig.worker.cut();
    rig.call(&Cancel { task }).await;
    let acknowledged = Instant::now();
    // No join commits in time.
    rig.disk.set_sync_time(3 * SECOND);
    rig.worker.heal();
    sleep(RUN_LEASE).await;
    let late = node.runs("victim")[0].ended.unwrap() - acknowledged;
    assert!(late < STOP_WITHIN, "it stopped {late:?} after the acknowledgement");
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_holds_up_no_cancel_of_a_job_that_it_has_no_part_in() {
    let rig = Rig::start().await;
    let BusyNode { session, attempt, .. } = BusyNode::start(&rig).await;
    drop(session);
    sleep(SECOND / 10).await;
    rig.worker.cut();
    let task = rig.submit(2, "root").await;
    let other = async {
        sleep(SECOND / 10).await;
        cancel(&rig, AttemptId { task, number: 1 }).await
    };
    let (own, other) = tokio::join!(cancel(&rig, attempt), other);
    assert!(own > START_PERMIT && other < SECOND / 2, "{own:?}, {other:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_away_through_an_election_stops_only_what_was_cancelled_without_a_session()
{
    let rig = Rig::with_followers(&["second", "third"]).await;
    let endless: crate::node::Guest =
        |attempt| async { attempt.sleep(Duration::MAX).await.map(|()| success(0)) }.boxed();
    let node = Node::start(&rig, endless).await;
    let task = rig.submit(1, "victim").await;
    rig.submit(2, "bystander").await;
    node.until_started("bystander").await;
    node.refuse_sessions();
    let cancel = Cancel { task };
    _ = tokio::time::timeout(SECOND / 10, async {
        rig.worker.cut();
        rig.call(&cancel).await
    })
    .await;
    rig.host.cut();
    sleep(SECOND / 10).await;
    rig.worker.heal();
    let healed = Instant::now();
    sleep(RUN_LEASE).await;
    let [victim, bystander] = ["victim", "bystander"].map(|it| node.runs(it)[0].ended);
    let late = victim.unwrap() - healed;
    assert!(late < STOP_WITHIN, "it stopped {late:?} after the node came back");
    assert!(bystander.is_none_or(|ended| ended > victim.unwrap() + SECOND));
}

/// How long it takes to cancel a job that has a task on each node, when all but ten are frozen.
async fn delay_with_silent_nodes(silent_count: usize) -> Duration {
    let rig = Rig::start().await;
    let wide: crate::node::Guest = |attempt| {
        async {
            if attempt.spec().entrypoint == "root" {
                let children = spawn(attempt, "leaf", payload(0), 1_000).await?;
                join(attempt, children.len()).await?;
            }
            attempt.sleep(Duration::MAX).await.map(|()| success(0))
        }
        .boxed()
    };
    let mut nodes = Vec::new();
    for number in 0..silent_count + 10 {
        nodes.push(Node::named(&format!("n{number}"), &rig, wide, 1).await);
    }
    let task = rig.submit(1, "root").await;
    for node in &nodes {
        node.until_started("leaf").await;
    }
    nodes[..silent_count].iter().for_each(Node::freeze);
    cancel(&rig, AttemptId { task, number: 1 }).await
}

#[tokio::test(start_paused = true)]
async fn a_cancel_takes_no_longer_for_many_silent_nodes_than_for_one() {
    for silent_count in [1, 129, 700] {
        let took = delay_with_silent_nodes(silent_count).await;
        assert!((PROBE_TIMEOUT..PROBE_TIMEOUT + SECOND / 2).contains(&took), "{took:?}");
    }
}

/// Expected to fail: see `journal/bugs/k33-slow-acknowledgements.md`.
#[tokio::test(start_paused = true)]
#[should_panic = "the acknowledgement took"]
async fn a_cancel_is_acknowledged_in_half_a_second_though_its_jobs_node_is_silent() {
    let rig = Rig::start().await;
    let BusyNode { session: _session, attempt, .. } = BusyNode::start(&rig).await;
    rig.worker.cut();
    let took = cancel(&rig, attempt).await;
    assert!(took < SECOND / 2, "the acknowledgement took {took:?}");
}
