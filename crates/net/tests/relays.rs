//! What nodes may rely on when they reach a replica through relays, over real TLS.
#![allow(clippy::unwrap_used)]

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use kiln_net::*;
use serde::{Deserialize, Serialize};

/// Returns who called, and the bytes.
#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const METHOD: &'static str = "echo";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::Node;
    type Reply = (String, Bytes);
}

struct Double;

impl Stream for Double {
    const METHOD: &'static str = "double";
    const ACCESS: Access = Access::Node;
    const IS_URGENT: bool = true;
    type Up = u64;
    type Down = u64;
}

struct Node {
    address: SocketAddr,
    credential: Credential,
    relays: Relays,
    /// Through relays.
    network: Network,
    server: Option<Server>,
}

impl Node {
    fn start(credential: Credential) -> Self {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, network) =
            (listener.address(), Tls::network(&credential, Runtimes::current()));
        let (relays, mut router) =
            (Relays::new(&network, Arc::new(credential.clone()), address, 0), Router::new());
        router.on_call(|peer, Echo(bytes)| async move { (peer.name.clone(), bytes) });
        router.on_stream::<Double, _>(|_, sender, mut receiver| async move {
            while let Some(number) = receiver.recv().await {
                _ = sender.send(&(2 * number));
            }
        });
        relays.serve(&mut router);
        tokio::spawn(relays.clone().run(|_| {}));
        let server = Some(listener.serve(&credential, router, Runtimes::current()).unwrap());
        // With this much slack, it never dials the replica itself while a relay is alive.
        network.set_slack(Duration::from_secs(3_600));
        Self { address, credential, network: network.through(&relays), relays, server }
    }

    async fn name_at(&self, replica: &Node) -> Result<String, NetError> {
        let network = self.network.with_own_connections();
        let call = Echo(Bytes::new());
        patiently(|| network.call(replica.address, &call)).await.map(|it| it.0)
    }

    fn revoke(&self, name: &str) {
        self.credential.revocations().merge(&[(Principal::Node(name.into()), 1)].into());
    }
}

/// Tries again after any timeout, so that no result depends on the machine's speed.
async fn patiently<T, F: Future<Output = Result<T, NetError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, NetError> {
    loop {
        match attempt().await {
            Err(error) if error.is_transient() => {
                tokio::time::sleep(Duration::from_millis(100)).await
            }
            result => return result,
        }
    }
}

/// A node, its two relays and a replica.
async fn farm(authority: &Authority) -> [Node; 4] {
    let start = |name| Node::start(authority.issue(name, Role::Node).unwrap());
    let nodes = ["node", "relay", "standby", "replica"].map(start);
    nodes.iter().for_each(|node| enlist(node, &nodes));
    nodes[0].relays.until_outdated(nodes[3].address, false).await;
    nodes
}

fn enlist(node: &Node, [_, relay, standby, replica]: &[Node; 4]) {
    node.relays.set_plan(vec![relay.address, standby.address], [replica.address].into());
}

#[tokio::test]
async fn calls_of_any_size_arrive_whole_and_in_their_callers_name() {
    let [node, _relay, _standby, replica] = &farm(&Authority::generate().unwrap()).await;
    let echo = |n: usize| async move {
        let bytes =
            Bytes::from(vec![n as u8; if n.is_multiple_of(100) { 3 << 20 } else { 40 * n }]);
        let call = Echo(bytes.clone());
        let reply = patiently(|| node.network.call(replica.address, &call)).await;
        reply.map(|(name, echoed)| assert!(name == "node" && echoed == bytes))
    };
    node.name_at(replica).await.unwrap();
    try_join_all((0..500).map(echo)).await.unwrap();
}

#[tokio::test]
async fn a_stream_that_loses_both_relays_goes_on_or_ends_and_another_carries_the_next() {
    let authority = Authority::generate().unwrap();
    let [node, mut relay, mut standby, replica] = farm(&authority).await;
    let (sender, mut receiver) =
        patiently(|| node.network.open::<Double>(replica.address)).await.unwrap();
    sender.send(&4).unwrap();
    assert_eq!(receiver.recv().await, Some(8));
    // Either may carry the stream. Whichever does, the node has a third.
    let third = Node::start(authority.issue("third", Role::Node).unwrap());
    for it in [&node, &third] {
        it.relays.set_plan(
            vec![relay.address, standby.address, third.address],
            [replica.address].into(),
        );
    }
    (relay.server, standby.server) = (None, None);
    // It ends if the machine is too slow to move it in time. `moves.rs` shows that it goes on otherwise.
    _ = sender.send(&5);
    assert!(matches!(receiver.recv().await, Some(10) | None));
    assert_eq!(node.name_at(&replica).await.unwrap(), "node");
}

#[tokio::test]
async fn a_replica_refuses_a_revoked_node_though_its_relays_do_not_know() {
    let [node, _relay, _standby, replica] = &farm(&Authority::generate().unwrap()).await;
    let (_sender, mut receiver) =
        patiently(|| node.network.open::<Double>(replica.address)).await.unwrap();
    replica.revoke("node");
    assert_eq!(receiver.recv().await, None);
    assert_eq!(node.name_at(replica).await, Err(NetError::Revoked("node".into())));
}

#[tokio::test]
async fn a_node_leaves_a_revoked_replica_though_its_relays_do_not_know() {
    let [node, _relay, _standby, replica] = &farm(&Authority::generate().unwrap()).await;
    let (_sender, mut receiver) =
        patiently(|| node.network.open::<Double>(replica.address)).await.unwrap();
    node.revoke("replica");
    assert_eq!(receiver.recv().await, None);
    assert!(matches!(node.name_at(replica).await, Err(NetError::Untrusted(_))));
}

#[tokio::test]
async fn a_revoked_relay_is_gone_round_and_its_nodes_are_not_taken_for_revoked() {
    for revoked in ["relay", "standby"] {
        let [node, _relay, _standby, replica] = &farm(&Authority::generate().unwrap()).await;
        replica.revoke(revoked);
        assert_eq!(node.name_at(replica).await.unwrap(), "node");
    }
}

#[tokio::test]
async fn a_relay_leads_only_to_replicas() {
    let authority = Authority::generate().unwrap();
    let [node, _relay, _standby, _replica] = &farm(&authority).await;
    let other = Node::start(authority.issue("other", Role::Node).unwrap());
    let call = Echo(Bytes::new());
    loop {
        match node.network.call(other.address, &call).await.unwrap_err() {
            NetError::Unreachable(why) if why.contains("knows no such replica") => return,
            error => assert!(error.is_transient(), "{error}"),
        }
    }
}
