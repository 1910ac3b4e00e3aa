//! The leader's side of a session that rests, which `worker/session/rest.rs` explains.
//!
//! A relay's word stands in only for a node that has nothing of this shard, and only between two of the node's
//! own renewals. So it never extends a permit or a lease, and never delays a task's restart.

use kiln_protocol::{
    control::ControlOrder,
    session::{LONGEST_REST, SUSPECT_AFTER},
};
use kiln_types::NodeId;
use tokio::time::Instant;

use super::Sessions;

impl Sessions {
    /// The node says that it rests, having had `starts_seen` starts. `None` ends its rest.
    pub(in crate::leader) fn set_rest(&mut self, node: NodeId, starts_seen: Option<u64>) {
        if let Some(session) = self.session_mut(node) {
            let rests = starts_seen == Some(session.channels.starts_sent());
            session.rests_until = rests.then(|| Instant::now() + LONGEST_REST);
        }
    }

    pub(in crate::leader) fn is_resting(&self, node: NodeId, now: Instant) -> bool {
        self.session(node).and_then(|it| it.rests_until).is_some_and(|until| now < until)
    }

    /// Call this when a task is placed on the node, so that its permit is renewed while that commits, and again
    /// when the task is sent.
    pub(in crate::leader) fn wake(&mut self, node: NodeId) {
        if let Some(session) = self.session_mut(node)
            && session.rests_until.take().is_some()
        {
            self.move_deadline(node, |at| at.min(Instant::now() + SUSPECT_AFTER));
            self.order_control(node, ControlOrder::Wake);
        }
    }
}
