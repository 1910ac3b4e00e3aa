//! Reads a node's control connection. Its renewals go straight to the granter, and then everything goes to the
//! shard's leader.

use std::{sync::Arc, time::Duration};

use kiln_net::{Peer, Receiver};
use kiln_protocol::{control::ControlRequest, session::SessionId};
use kiln_types::NodeId;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

use crate::{
    LocalShards,
    leader::{ControlOrders, FromNode, Inbox},
};

/// A node of a large cluster waits long for its welcome, and closes the connection itself if none comes.
const ATTACH_WITHIN: Duration = Duration::from_secs(60);
/// This many of a node's frames may wait for room in the leader's inbox, before its renewals must wait too.
const UNDELIVERED_FRAMES: usize = 256;

type Frame = Vec<ControlRequest>;

impl LocalShards {
    /// Serves each session that the node attaches the connection to.
    pub(in crate::service) async fn run_control(
        self,
        peer: Arc<Peer>,
        orders: ControlOrders,
        mut frames: Receiver<Frame>,
    ) {
        let node = NodeId::from_name(&peer.name);
        let mut next = timeout(ATTACH_WITHIN, frames.recv()).await.ok().flatten();
        while let Some(first) = next
            && let [ControlRequest::Attach { shard, session }, ..] = first[..]
            && let Ok(inbox) = self.inbox(shard)
        {
            next = serve(&inbox, (node, session), &orders, first, &mut frames).await;
        }
    }
}

/// Returns the first frame of the connection's next session, if it has one.
async fn serve(
    inbox: &Inbox,
    (node, session): (NodeId, SessionId),
    orders: &ControlOrders,
    first: Frame,
    frames: &mut Receiver<Frame>,
) -> Option<Frame> {
    let granter = inbox.granter.lock().upgrade();
    let Some((line, granter)) =
        granter.and_then(|it| Some((it.attach(node, session, orders)?, it)))
    else {
        orders.abort();
        return None;
    };
    let (deliver, mut undelivered) = mpsc::channel(UNDELIVERED_FRAMES);
    let read = async move {
        let mut frame = first;
        loop {
            granter.on_frame(&line, session, &frame);
            deliver.send((frame, Instant::now())).await.ok()?;
            frame = frames.recv().await?;
            if let [ControlRequest::Attach { .. }, ..] = frame[..] {
                return Some(frame);
            }
        }
    };
    let forward = async {
        while let Some((requests, received)) = undelivered.recv().await {
            inbox.tell(FromNode::ControlRequests { node, session, requests, received }).await;
        }
        inbox.tell(FromNode::HangUp { node, session }).await;
    };
    tokio::join!(biased; read, forward).0
}
