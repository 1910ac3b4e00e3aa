//! Tells every node which others are down, so that none has to find that out by waiting for each.
//!
//! This is only a hint. A node asks those that are listed last, and still asks them.

use std::{cmp::Reverse, collections::BTreeSet, mem, net::SocketAddr, sync::Arc, time::Duration};

use kiln_protocol::session::Order;
use kiln_types::NodeId;
use tokio::time::Instant;

use super::Sessions;

/// The list has those that were heard from most recently, and takes under 5 KB.
const MAX_LISTED: usize = 256;
/// Each change costs a message to every node, so changes are sent no more often than this.
const MIN_GAP: Duration = Duration::from_secs(1);

/// What the nodes were last told.
#[derive(Default)]
pub(super) struct DownList {
    addresses: Arc<BTreeSet<SocketAddr>>,
    sent: Option<Instant>,
    /// Whether no node has come, gone or been suspected since the list was last worked out.
    pub(super) is_current: bool,
}

impl Sessions {
    /// Sends the list to every node, if it has changed.
    pub(in crate::leader) fn broadcast_down_list(&mut self, now: Instant) {
        let is_due = self.down_list.sent.is_none_or(|sent| sent + MIN_GAP <= now);
        if !is_due || mem::replace(&mut self.down_list.is_current, true) {
            return;
        }
        let addresses = self.down_addresses();
        if addresses != *self.down_list.addresses {
            (self.down_list.addresses, self.down_list.sent) = (addresses.into(), Some(now));
            self.order_all(&Order::Down(self.down_list.addresses.clone()));
        }
    }

    /// Replaces whatever list the node had before its session opened.
    pub(in crate::leader) fn send_down_list(&mut self, node: NodeId) {
        self.order(node, Order::Down(self.down_list.addresses.clone()));
    }

    fn down_addresses(&self) -> BTreeSet<SocketAddr> {
        let mut down =
            Vec::from_iter(self.contacts().filter(|it| self.deadline(it.node.id).is_none()));
        down.sort_by_cached_key(|it| Reverse(it.last_grant()));
        let mut addresses =
            BTreeSet::from_iter(down.iter().take(MAX_LISTED).map(|it| it.node.address));
        // Another node may have taken over the address of one that is down.
        for up in self.contacts().filter(|it| self.deadline(it.node.id).is_some()) {
            addresses.remove(&up.node.address);
        }
        addresses
    }
}
