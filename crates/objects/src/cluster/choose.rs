//! Which of a pack's holders to ask first.
//!
//! A new connection costs more than a small reply does, so small requests go where one is open.

use std::{net::SocketAddr, time::Duration};

use kiln_net::{Call, Lane};
use kiln_types::{NodeId, NodeRef, PackId};
use tokio::time::{Instant, sleep};

use super::{Cluster, rank};

/// The least timeout of a shortcut, such as a range proof or a proxy. Falling back from one
/// multiplies the work.
const MIN_SHORTCUT_WAIT: Duration = Duration::from_secs(1);
/// A proxy that shows signs of life has this many such timeouts. It takes one to give up on a holder.
const WAITS_FOR_PROXY: u32 = 3;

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
        self.try_shortcut_for(1, peer, call).await
    }

    /// The same, for a call to this node's proxy, which may be waiting for a slow holder or be merely busy.
    /// If its readers gave it up then, they would all dial holders, just when the farm is busiest.
    pub(super) async fn try_proxy<C: Call>(&self, proxy: SocketAddr, call: &C) -> Option<C::Reply> {
        self.try_shortcut_for(WAITS_FOR_PROXY, proxy, call).await
    }

    /// Gives up after `wait_count` timeouts, or after any that finds the peer silent.
    async fn try_shortcut_for<C: Call>(
        &self,
        wait_count: u32,
        peer: SocketAddr,
        call: &C,
    ) -> Option<C::Reply> {
        let (sent, limit) = (Instant::now(), self.health.fetches.hedge_delay());
        let too_late = async {
            for _ in 0..wait_count {
                sleep(limit.max(MIN_SHORTCUT_WAIT)).await;
                if self.network.is_unresponsive(peer, Lane::Bulk) && !self.network.is_busy(peer) {
                    return;
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.call(peer, call) => reply.ok(),
            () = self.health.until_down(peer) => return None,
            () = too_late => {
                self.suspect(peer);
                None
            }
        };
        self.health.fetches.record(sent.elapsed());
        reply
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kiln_net::{Role, Router, testing::Hub};
    use kiln_protocol::Leaders;
    use tokio::{runtime::Handle, sync::watch};

    use super::*;
    use crate::{Tuning, wire::FetchByProxy};

    /// Calls a proxy that takes `answer_ms`. Says when the call ended, and whether the proxy is still in use.
    async fn call_proxy(answer_ms: u64, is_paused: bool) -> (u128, bool) {
        let (hub, mut router) = (Hub::new(), Router::new());
        let [reader, proxy] = ["reader", "proxy"].map(|name| hub.endpoint(name, Role::Node));
        router.on_call(move |_, FetchByProxy(_)| async move {
            sleep(Duration::from_millis(answer_ms)).await;
            Vec::new()
        });
        proxy.serve(router);
        let (network, address) = (reader.network(), watch::channel(Some(proxy.address())).1);
        let shards = Arc::new(Leaders::new(network.clone(), Vec::new(), 1));
        let (tuning, down) = (Tuning::default(), watch::channel(Arc::default()).1);
        let cluster = Cluster::new(network, shards, Handle::current(), tuning, None, address, down);
        let began = Instant::now();
        let pause = async {
            sleep(Duration::from_millis(10)).await;
            is_paused.then(|| proxy.stall())
        };
        let call = FetchByProxy(Vec::new());
        tokio::join!(cluster.try_proxy(proxy.address(), &call), pause);
        (began.elapsed().as_millis(), cluster.proxy().is_some())
    }

    #[tokio::test(start_paused = true)]
    async fn a_proxy_that_waits_for_a_slow_holder_is_kept_and_one_that_is_paused_or_stuck_is_not() {
        assert_eq!(call_proxy(1_500, false).await, (1_500, true));
        assert_eq!(call_proxy(100, true).await, (1_000, false));
        assert_eq!(call_proxy(60_000, false).await, (3_000, false));
    }
}
