//! A client that sends messages which decode, but which no real client would make.

use std::{fs, time::Duration};

use futures::{StreamExt, stream};
use kiln_net::{Call, Network};
use kiln_protocol::{Cancel, CatalogRead, CatalogWrite, GetRoster, Join, Submit};
use rand::{SeedableRng, rngs::StdRng};
use tokio::time::timeout;

use crate::harness::*;

const ROUNDS: u64 = 256;

/// Gives how many were answered.
async fn send<C: Call>(network: &Network, nodes: &[std::net::SocketAddr]) -> usize {
    let one = async |seed| {
        let request: C = kiln_fuzz::wild(&mut StdRng::seed_from_u64(seed));
        let call = |&node| timeout(Duration::from_secs(10), network.call(node, &request));
        let replies = futures::future::join_all(nodes.iter().map(call)).await;
        replies.iter().all(|reply| matches!(reply, Ok(Ok(_))))
    };
    let answered: Vec<_> = stream::iter(0..ROUNDS).map(one).buffer_unordered(64).collect().await;
    answered.into_iter().filter(|&it| it).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_that_a_client_may_make_brings_a_node_down() {
    let cluster = Cluster::start();
    let client = cluster.client().await;
    let nodes = Vec::from_iter(client.status().await.unwrap().nodes.iter().map(|it| it.address));
    let network = client.leaders().network();
    let answered = [
        send::<GetRoster>(network, &nodes).await,
        send::<Submit>(network, &nodes).await,
        send::<Join>(network, &nodes).await,
        send::<Cancel>(network, &nodes).await,
        send::<CatalogWrite>(network, &nodes).await,
        send::<CatalogRead>(network, &nodes).await,
    ];
    for log in fs::read_dir(cluster.dir.join("logs")).unwrap() {
        assert!(!fs::read_to_string(log.unwrap().path()).unwrap().contains("panicked"));
    }
    assert!(answered.iter().all(|&count| count as u64 > ROUNDS / 2), "{answered:?}");
    assert_eq!(cluster.result("add 1 2"), 3);
}
