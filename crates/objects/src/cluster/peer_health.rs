//! Which peers are down or have recently failed or been slow, and how slow is slow.

use std::{collections::BTreeSet, future::pending, net::SocketAddr, sync::Arc, time::Duration};

use kiln_format::RecentMap;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

const SUSPICION: Duration = Duration::from_secs(10);
const MIN_HEDGE: Duration = Duration::from_millis(250);
const MAX_HEDGE: Duration = Duration::from_secs(3);

pub(super) struct PeerHealth {
    suspects: Mutex<RecentMap<SocketAddr, Instant>>,
    /// The nodes that shard 0's leader has declared lost.
    down: watch::Receiver<Arc<BTreeSet<SocketAddr>>>,
    pub fetches: HedgeDelay,
    pub keeps: HedgeDelay,
}

impl PeerHealth {
    pub fn new(down: watch::Receiver<Arc<BTreeSet<SocketAddr>>>) -> Self {
        let hedge_delay = || HedgeDelay(Mutex::new(MIN_HEDGE));
        Self {
            suspects: Mutex::new(RecentMap::new(1024)),
            down,
            fetches: hedge_delay(),
            keeps: hedge_delay(),
        }
    }

    /// A suspect is tried last, for a while. It is never ruled out.
    pub fn suspect(&self, peer: SocketAddr) {
        self.suspects.lock().insert(peer, Instant::now());
    }

    pub fn clear(&self, peer: SocketAddr) {
        self.suspects.lock().remove(&peer);
    }

    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.is_down(peer)
            || self.suspects.lock().get(&peer).is_some_and(|since| since.elapsed() < SUSPICION)
    }

    pub fn is_down(&self, peer: SocketAddr) -> bool {
        self.down.borrow().contains(&peer)
    }

    /// Returns once the peer is said to be down, if it ever is.
    pub async fn until_down(&self, peer: SocketAddr) {
        if self.down.clone().wait_for(|down| down.contains(&peer)).await.is_err() {
            pending().await
        }
    }
}

/// How long a kind of call has recently taken. It rises fast and falls slowly, since hedging when
/// everything is slow only adds to the load.
pub(super) struct HedgeDelay(Mutex<Duration>);

impl HedgeDelay {
    pub fn record(&self, took: Duration) {
        let mut usual = self.0.lock();
        let weight = if took > *usual { 4 } else { 16 };
        *usual = (*usual * (weight - 1) + took.min(MAX_HEDGE)) / weight;
    }

    /// How long to wait for one peer before also asking another.
    pub fn hedge_delay(&self) -> Duration {
        (*self.0.lock() * 4).clamp(MIN_HEDGE, MAX_HEDGE)
    }
}
