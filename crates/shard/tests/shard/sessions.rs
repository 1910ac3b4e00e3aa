//! Hellos that come late, leaders that may have been deposed, and nodes that speak for others.

use kiln_ledger::Action;
use kiln_protocol::session::Order;
use kiln_types::Outcome;

use crate::rig::Rig;

/// Otherwise the node would hold an attempt that the ledger has not, and no cancel would reach it.
#[tokio::test(start_paused = true)]
async fn an_attempt_that_a_stale_hello_left_out_is_stopped() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    rig.submit(1, "root").await;
    let attempt = worker.next_start().await;

    let (_stale, mut fresh) = (rig.hello(&[]).await, rig.hello(&[attempt]).await);
    fresh.next(|order| matches!(order, Order::Stop(id) if id == attempt).then_some(())).await;
}

/// A successor waits out only the permits that were asked for before its reign.
#[tokio::test(start_paused = true)]
async fn a_leader_that_cannot_confirm_that_it_leads_grants_nothing() {
    let rig = Rig::with_followers(&["second", "third"]).await;
    let mut worker = rig.worker().await;
    assert!(worker.is_granted().await);
    rig.followers.iter().for_each(|follower| follower.cut());
    assert!(!worker.is_granted().await);
}

#[tokio::test(start_paused = true)]
async fn a_node_cannot_finish_an_attempt_that_another_was_given() {
    let rig = Rig::start().await;
    let mut worker = rig.worker().await;
    let task = rig.submit(1, "root").await;
    let attempt = worker.next_start().await;

    let mut bystander = rig.bystander().await;
    bystander.act(attempt, Action::Finish(Outcome::Cancelled.into()));
    assert!(bystander.is_granted().await, "the leader has taken the act in");
    worker.act(attempt, Action::Finish(Outcome::Succeeded(Default::default()).into()));
    assert!(matches!(rig.join(task).await.outcome, Outcome::Succeeded(_)));
}
