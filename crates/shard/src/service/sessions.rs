//! Reads a node's two connections, and passes what arrives on them to the shard's leader.

use std::sync::Arc;

use kiln_net::{Peer, Receiver, Sender, pool_of};
use kiln_protocol::{
    control::{ControlOrder, ControlRequest},
    session::{Hello, NodeRequest, Order, SUSPECT_AFTER},
};
use kiln_types::NodeId;
use tokio::time::timeout;

use crate::{LocalShards, leader::FromNode};

impl LocalShards {
    pub(super) async fn run_session(
        self,
        peer: Arc<Peer>,
        orders: Sender<Vec<Order>>,
        mut requests: Receiver<Vec<NodeRequest>>,
    ) {
        let Some(hello) = await_hello(&mut requests).await else { return };
        let (node, Ok(inbox)) = (hello.info.node.id, self.inbox(hello.shard)) else { return };
        if hello.info.name != peer.name || node != NodeId::from_name(&peer.name) {
            return tracing::warn!(
                peer.name,
                claimed = hello.info.name,
                "a node used another's name"
            );
        }
        // A pool's machines may all go at once, so none may be counted on for copies or replicas.
        if pool_of(&peer.name).is_some() && !hello.info.is_transient {
            return tracing::warn!(peer.name, "a pool's node did not say that it is transient");
        }
        // A node with the wrong shard count would send events to the wrong shards. It logs the
        // mismatch itself when it next looks for a leader.
        if hello.shard_count != self.context().leaders.shard_count() {
            return;
        }
        let known = inbox.ask(move |leader, state| leader.latest_incarnation(state, node));
        let Ok(known) = known.await else { return };
        // Incarnations are random, so they cannot be ordered. An answer to a challenge shows that
        // this one is alive now, and is not a dead process's delayed hello.
        if known.is_some_and(|known| known != hello.info.node.incarnation) {
            _ = orders.send(&vec![Order::Challenge]);
            let Some(_) = await_hello(&mut requests).await else { return };
        }
        let welcome = inbox.call(|reply| FromNode::Hello { hello, outlived: known, orders, reply });
        let Ok(session) = welcome.await else { return };
        while let Some(batch) = requests.recv().await {
            let room = inbox.log_budget.reserve_for_events(&batch).await;
            inbox.tell(FromNode::Requests { node, session, requests: batch, room }).await;
        }
        inbox.tell(FromNode::HangUp { node, session }).await;
    }

    pub(super) async fn run_control(
        self,
        peer: Arc<Peer>,
        orders: Sender<Vec<ControlOrder>>,
        mut requests: Receiver<Vec<ControlRequest>>,
    ) {
        // The node may have to say hello twice before it knows its session.
        let mut batch = timeout(3 * SUSPECT_AFTER, requests.recv()).await.ok().flatten();
        let Some(&[ControlRequest::Attach { shard, session }, ..]) = batch.as_deref() else {
            return;
        };
        let (node, Ok(inbox)) = (NodeId::from_name(&peer.name), self.inbox(shard)) else { return };
        inbox.tell(FromNode::Attach { node, session, orders }).await;
        while let Some(next) = batch {
            inbox.tell(FromNode::ControlRequests { node, session, requests: next }).await;
            batch = requests.recv().await;
        }
        inbox.tell(FromNode::HangUp { node, session }).await;
    }
}

async fn await_hello(requests: &mut Receiver<Vec<NodeRequest>>) -> Option<Box<Hello>> {
    match timeout(SUSPECT_AFTER, requests.recv()).await.ok()??.pop()? {
        NodeRequest::Hello(hello) => Some(hello),
        _ => None,
    }
}
