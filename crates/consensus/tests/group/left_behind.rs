//! A majority that a forced recovery has left behind, and that nobody has fenced.

use kiln_net::{Role, Router, testing::Hub};

use crate::cluster::{Cluster, Node};

/// See `journal/simulating-changes.md`.
#[tokio::test(start_paused = true)]
async fn a_majority_that_has_replaced_the_forced_survivor_stops_once_it_can_reach_it() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.config.contacts = cluster.nodes.iter().map(|it| it.endpoint.address()).collect();
    cluster.commit("a").await;
    for node in 0..4 {
        cluster.kill(node).await;
    }
    for node in 0..4 {
        cluster.start(node).await;
    }
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.kill(0).await;
    cluster.offer(&[3]).await;
    cluster.settle(&[1, 2, 3], &["a"]).await;

    // Node 0 is forced on a network of its own, where it has the same address.
    cluster.hub = Hub::new();
    let apart = cluster.hub.endpoint("n0", Role::Node);
    let home = std::mem::replace(&mut cluster.nodes[0].endpoint, apart);
    assert_eq!(home.address(), cluster.nodes[0].endpoint.address());
    cluster.start(0).await;
    cluster.plan(&[0]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    let mut router = Router::new();
    cluster.nodes[0].replicas.as_ref().unwrap().serve(&mut router);
    home.serve(router);
    let leads = |it: &Node| it.applied.lock().leadership.is_some();
    cluster.until("the old generation stops", |it| !it.nodes[1..].iter().any(leads)).await;
}
