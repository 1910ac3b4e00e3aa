//! Which of a pack's holders to ask first.
//!
//! A new connection costs more than a small reply does, so small requests go where one is open.

use std::{net::SocketAddr, time::Duration};

use kiln_format::Excerpt;
use kiln_net::Lane;
use kiln_types::{NodeRef, PackId};
use tokio::time::{Instant, timeout};

use super::{Cluster, rank};
use crate::wire::FetchExcerpts;

/// Giving up on excerpts multiplies the work, so a holder gets at least this long.
const MIN_EXCERPT_WAIT: Duration = Duration::from_secs(1);

/// How to order a pack's holders. Suspects always come last.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Preference {
    /// By [`rank`], which puts an upload's scattered copy first. All readers agree, so one holder
    /// knows who else has each chunk.
    Ranked,
    /// Any that is at hand. For the top of an object, which every one of its readers needs at once.
    Nearest,
}

impl Cluster {
    /// The known holders but this node, best first.
    pub(super) fn sources(&self, pack: PackId, preference: Preference) -> Vec<SocketAddr> {
        let mut holders = self.other_holders(pack);
        match preference {
            Preference::Ranked => holders.sort_by_cached_key(|holder| rank(pack, holder.id)),
            Preference::Nearest => holders.sort_by_cached_key(|holder| self.distance(holder)),
        }
        holders.sort_by_cached_key(|holder| self.health.is_suspect(holder.address));
        holders.iter().map(|holder| holder.address).collect()
    }

    /// One of an upload's stripes, since a few of those cover a whole gigabyte.
    pub fn holder_for_excerpts(&self, pack: PackId) -> Option<SocketAddr> {
        let mut holders = self.other_holders(pack);
        holders.retain(|holder| !self.health.is_suspect(holder.address));
        let scattered = holders.iter().map(|holder| holder.id).min_by_key(|&id| rank(pack, id));
        let order = |holder: &&NodeRef| {
            let (is_unconnected, tie) = self.distance(holder);
            (is_unconnected, Some(holder.id) == scattered, tie)
        };
        holders.iter().min_by_key(order).map(|holder| holder.address)
    }

    /// `None` if the holder failed or was slow, and so has become a suspect.
    pub async fn fetch_excerpts(
        &self,
        holder: SocketAddr,
        call: &FetchExcerpts,
    ) -> Option<Vec<Option<Excerpt>>> {
        let (sent, limit) = (Instant::now(), self.health.fetches.hedge_delay());
        let reply = timeout(limit.max(MIN_EXCERPT_WAIT), self.call(holder, call)).await;
        self.health.fetches.record(sent.elapsed());
        reply.inspect_err(|_| self.suspect(holder)).ok()?.ok()
    }

    fn other_holders(&self, pack: PackId) -> Vec<NodeRef> {
        let mut holders = self.holders(pack);
        holders.retain(|holder| Some(holder.address) != self.address);
        holders
    }

    /// Whether it would take a new connection, and then an order that differs between processes.
    fn distance(&self, holder: &NodeRef) -> (bool, u64) {
        let tie = u64::from_le_bytes(holder.id.0).wrapping_mul(self.salt);
        (!self.network.is_connected(holder.address, Lane::Bulk), tie)
    }
}
