//! What a node keeps while its leader is late, or its shard is away.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use kiln_net::{
    Role, Router,
    testing::{Endpoint, Hub},
};
use kiln_protocol::{
    LeaderRef, Leaders,
    control::{ControlRequest, ControlStream},
    session::{Order, RENEW_EVERY, RUN_LEASE, SUSPECT_AFTER, SessionId, SessionStream},
};
use kiln_types::ShardIdentity;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    node::{Guest, Node, success},
    reconnection::start_worker,
    rig::{Rig, SHARD},
};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Heard {
    hello_count: usize,
    renewal_count: usize,
}

/// Starts a real worker, and a leader whose process is prompt. It welcomes after `delay`, and never grants.
fn late_leader(delay: Duration) -> (Endpoint, Arc<Mutex<Heard>>) {
    let (hub, heard, mut router) = (Hub::new(), Arc::<Mutex<Heard>>::default(), Router::new());
    let [leader, node] = ["leader", "node"].map(|name| hub.endpoint(name, Role::Node));
    let (leaders, identity) = (
        Leaders::new(leader.network(), Vec::new(), 1),
        ShardIdentity { shard_count: 1, origin: 0 },
    );
    leaders.learn(SHARD, LeaderRef { identity, term: 1, address: leader.address() });
    leaders.serve(&mut router);
    let counts = heard.clone();
    router.on_stream::<SessionStream, _>(move |_, orders, mut requests| {
        counts.lock().hello_count += 1;
        async move {
            sleep(delay).await;
            _ = orders.send(&vec![Order::Welcome(SessionId { term: 1, number: 1 })]);
            while requests.recv().await.is_some() {}
        }
    });
    let counts = heard.clone();
    router.on_stream::<ControlStream, _>(move |_, orders, mut requests| {
        let counts = counts.clone();
        async move {
            while let Some(batch) = requests.recv().await {
                let renewals = batch.iter().filter(|it| matches!(it, ControlRequest::Renew { .. }));
                counts.lock().renewal_count += renewals.count();
            }
            drop(orders);
        }
    });
    leader.serve(router);
    start_worker("node", &node, node.clone(), vec![leader.address()], 0);
    (leader, heard)
}

#[tokio::test(start_paused = true)]
async fn a_node_says_hello_once_however_late_its_welcome_and_its_grants_are() {
    for delay in [Duration::ZERO, 2 * RUN_LEASE] {
        let (_leader, heard) = late_leader(delay);
        sleep(delay + MINUTE).await;
        let Heard { hello_count, renewal_count } = *heard.lock();
        assert_eq!(hello_count, 1);
        // It goes on asking, and no more often than an idle node asks a prompt leader.
        assert!((30..=60).contains(&renewal_count), "{renewal_count} renewals");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_soon_dials_again_if_its_connections_die_while_it_waits() {
    for delay in [Duration::ZERO, MINUTE] {
        let (leader, heard) = late_leader(delay);
        sleep(RUN_LEASE).await;
        leader.cut();
        leader.heal();
        sleep(SUSPECT_AFTER + 3 * RENEW_EVERY).await;
        assert_eq!(heard.lock().hello_count, 2);
    }
}

/// Its guest ends after a second, and its result then takes longer than a lease to store. That is so when the
/// write waits for shard 0.
const SLOW_TO_STORE: Guest = |attempt| {
    async move {
        attempt.sleep(Duration::from_secs(1)).await?;
        attempt.done_computing();
        sleep(2 * RUN_LEASE).await;
        Ok(success(0))
    }
    .boxed()
};

async fn lose_the_quorum_for(rig: &Rig, time: Duration) {
    rig.followers.iter().for_each(Endpoint::cut);
    sleep(time).await;
    rig.followers.iter().for_each(Endpoint::heal);
}

#[tokio::test(start_paused = true)]
async fn a_result_that_is_computed_while_the_shard_is_away_is_not_computed_again() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let node = Node::start(&rig, SLOW_TO_STORE).await;
    let task = rig.submit(1, "root").await;
    node.until_started("root").await;
    lose_the_quorum_for(&rig, RUN_LEASE + SUSPECT_AFTER).await;
    assert_eq!(rig.finish(task).await.outcome, success(0));
    assert_eq!(node.runs("root").len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_guest_that_still_runs_stops_with_its_lease() {
    let rig = Rig::with_followers(&["a", "b"]).await;
    let guest: Guest = |attempt| {
        let length = if attempt.id().number == 1 { MINUTE } else { Duration::ZERO };
        attempt.sleep(length).map(|it| it.map(|()| success(0))).boxed()
    };
    let node = Node::start(&rig, guest).await;
    let task = rig.submit(1, "root").await;
    node.until_started("root").await;
    lose_the_quorum_for(&rig, RUN_LEASE + RENEW_EVERY).await;
    assert!(node.runs("root")[0].ended.is_some());
    assert_eq!(rig.finish(task).await.outcome, success(0));
}
