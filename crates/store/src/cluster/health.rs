//! Which peers have lately failed or been slow, and how slow is slow.

use std::{net::SocketAddr, time::Duration};

use kiln_format::Recent;
use parking_lot::Mutex;
use tokio::time::Instant;

const SUSPICION: Duration = Duration::from_secs(10);
const MIN_HEDGE: Duration = Duration::from_millis(250);
const MAX_HEDGE: Duration = Duration::from_secs(3);

pub(super) struct Health {
    suspects: Mutex<Recent<SocketAddr, Instant>>,
    pub fetches: Pace,
    pub keeps: Pace,
}

impl Default for Health {
    fn default() -> Self {
        let pace = || Pace(Mutex::new(MIN_HEDGE));
        Self { suspects: Mutex::new(Recent::new(1024)), fetches: pace(), keeps: pace() }
    }
}

impl Health {
    /// A suspect is tried last, for a while. It is never ruled out.
    pub fn suspect(&self, peer: SocketAddr) {
        self.suspects.lock().insert(peer, Instant::now());
    }

    pub fn clear(&self, peer: SocketAddr) {
        self.suspects.lock().remove(&peer);
    }

    pub fn is_suspect(&self, peer: SocketAddr) -> bool {
        self.suspects.lock().get(&peer).is_some_and(|since| since.elapsed() < SUSPICION)
    }
}

/// How long a kind of call has lately taken. It rises fast and falls slowly, since hedging when
/// everything is slow only adds to the load.
pub(super) struct Pace(Mutex<Duration>);

impl Pace {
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
