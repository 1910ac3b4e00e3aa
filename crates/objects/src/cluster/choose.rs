//! Which of a pack's holders to ask first.
//!
//! A new connection costs more than a small reply does, so small requests go where one is open.

use std::{net::SocketAddr, time::Duration};

use kiln_net::{Call, Lane};
use kiln_types::{NodeId, NodeRef, PackId};
use tokio::time::{Instant, timeout};

use super::{Cluster, rank};

/// The least timeout of a shortcut, such as a range proof or a proxy. Falling back from one
/// multiplies the work.
const MIN_SHORTCUT_WAIT: Duration = Duration::from_secs(1);

/// How to order a pack's holders. Suspects always come last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Preference {
    /// By [`rank`], which puts an upload's scattered copy first. All readers agree, so one holder
    /// knows who else has each chunk.
    Ranked,
    /// Holders with an open connection first. This is for the top of an object, which all of its
    /// readers need at once.
    Nearest,
    /// This one first, even if it is slow. Repair shares its copies out among the holders.
    First(NodeId),
}

impl Cluster {
    /// The known holders but this node, best first.
    pub fn sources(&self, pack: PackId, preference: Preference) -> Vec<SocketAddr> {
        let mut holders = self.other_holders(pack);
        match preference {
            Preference::Ranked => holders.sort_by_cached_key(|holder| rank(pack, holder.id)),
            Preference::Nearest => holders.sort_by_cached_key(|holder| self.distance(holder)),
            Preference::First(id) => holders.sort_by_key(|holder| holder.id != id),
        }
        holders.sort_by_cached_key(|holder| self.health.is_suspect(holder.address));
        holders.iter().map(|holder| holder.address).collect()
    }

    /// Picks a holder to ask for range proofs. It prefers an open connection, and then the holder
    /// of a stripe, since a few stripes cover a whole gigabyte.
    pub fn holder_for_range_proofs(&self, pack: PackId) -> Option<SocketAddr> {
        let mut holders = self.other_holders(pack);
        holders.retain(|holder| !self.health.is_suspect(holder.address));
        let scattered = holders.iter().map(|holder| holder.id).min_by_key(|&id| rank(pack, id));
        let order = |holder: &&NodeRef| {
            let (is_unconnected, tie) = self.distance(holder);
            (is_unconnected, Some(holder.id) == scattered, tie)
        };
        holders.iter().min_by_key(order).map(|holder| holder.address)
    }

    /// Makes a call that the reader can do without. `None` if the peer failed, was slow or is
    /// said to be down, and so has become a suspect.
    pub async fn try_shortcut<C: Call>(&self, peer: SocketAddr, call: &C) -> Option<C::Reply> {
        let (sent, limit) = (Instant::now(), self.health.fetches.hedge_delay());
        let reply = tokio::select! {
            reply = timeout(limit.max(MIN_SHORTCUT_WAIT), self.call(peer, call)) => reply,
            () = self.health.until_down(peer) => return None,
        };
        self.health.fetches.record(sent.elapsed());
        reply.inspect_err(|_| self.suspect(peer)).ok()?.ok()
    }

    fn other_holders(&self, pack: PackId) -> Vec<NodeRef> {
        let mut holders = self.holders(pack);
        holders.retain(|holder| Some(holder.address) != self.address);
        holders
    }

    /// A sort key for a holder: whether it would need a new connection, and then a tie-breaker that
    /// differs between processes.
    fn distance(&self, holder: &NodeRef) -> (bool, u64) {
        let tie = u64::from_le_bytes(holder.id.0).wrapping_mul(self.salt);
        (!self.network.is_connected(holder.address, Lane::Bulk), tie)
    }
}
