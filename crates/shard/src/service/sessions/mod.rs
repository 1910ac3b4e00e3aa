//! Reads a node's data connection, and passes what arrives on it to the shard's leader.

mod control;

use std::sync::Arc;

use kiln_net::{Peer, Receiver, Sender, pool_of};
use kiln_protocol::session::{Hello, NodeRequest, Order, SUSPECT_AFTER, SessionId};
use kiln_types::NodeId;
use tokio::time::timeout;

use crate::{
    LocalShards,
    leader::{FromNode, Inbox},
};

impl LocalShards {
    /// Serves one session after another, since the connection outlasts a leadership.
    pub(super) async fn run_session(
        self,
        peer: Arc<Peer>,
        orders: Sender<Vec<Order>>,
        mut requests: Receiver<Vec<NodeRequest>>,
    ) {
        let mut next = await_hello(&mut requests).await;
        while let Some(hello) = next.take()
            && let node = hello.info.node.id
            && let Some((inbox, session)) = self.open(&peer, hello, &orders, &mut requests).await
        {
            while let Some(mut batch) = requests.recv().await {
                if let [NodeRequest::Hello(_)] = batch[..] {
                    next = take_hello(&mut batch);
                    break;
                }
                let room = inbox.log_budget.reserve_for_events(&batch).await;
                inbox.tell(FromNode::Requests { node, session, requests: batch, room }).await;
            }
            inbox.tell(FromNode::HangUp { node, session }).await;
        }
    }

    /// Returns the session once the leader has welcomed the node, or `None` if it will not.
    async fn open(
        &self,
        peer: &Peer,
        hello: Box<Hello>,
        orders: &Sender<Vec<Order>>,
        requests: &mut Receiver<Vec<NodeRequest>>,
    ) -> Option<(Inbox, SessionId)> {
        let (node, inbox) = (hello.info.node.id, self.inbox(hello.shard).ok()?);
        if hello.info.name != peer.name || node != NodeId::from_name(&peer.name) {
            tracing::warn!(peer.name, claimed = hello.info.name, "a node used another's name");
            return None;
        }
        // A pool's machines may all go at once, so none may be counted on for copies or replicas.
        if pool_of(&peer.name).is_some() && !hello.info.is_transient {
            tracing::warn!(peer.name, "a pool's node did not say that it is transient");
            return None;
        }
        // A node with the wrong shard count would send events to the wrong shards. It logs the
        // mismatch itself when it next looks for a leader.
        if hello.shard_count != self.context().leaders.shard_count() {
            return None;
        }
        let known = inbox.ask(move |leader, state| leader.latest_incarnation(state, node));
        let known = known.await.ok()?;
        // Incarnations are random, so they cannot be ordered. An answer to a challenge shows that
        // this one is alive now, and is not a dead process's delayed hello.
        if known.is_some_and(|known| known != hello.info.node.incarnation) {
            _ = orders.send(&vec![Order::Challenge]);
            await_hello(requests).await?;
        }
        let orders = orders.clone();
        let welcome = inbox.call(|reply| FromNode::Hello { hello, outlived: known, orders, reply });
        let session = welcome.await.ok()?;
        Some((inbox, session))
    }
}

async fn await_hello(requests: &mut Receiver<Vec<NodeRequest>>) -> Option<Box<Hello>> {
    take_hello(&mut timeout(SUSPECT_AFTER, requests.recv()).await.ok()??)
}

fn take_hello(batch: &mut Vec<NodeRequest>) -> Option<Box<Hello>> {
    match batch.pop()? {
        NodeRequest::Hello(hello) => Some(hello),
        _ => None,
    }
}
