//! Hellos that come late, and leaders that may have been deposed.

use kiln_protocol::session::Order;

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
