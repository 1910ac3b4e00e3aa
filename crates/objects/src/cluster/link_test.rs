//! Finds out whether a client's own link is full, when all the nodes that it is sending a pack to
//! are slow. If it is, to ask other nodes would only add to the queue.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use kiln_types::NodeInfo;
use tokio::{sync::oneshot, time::Instant};

use super::{Cluster, ship::LAGS_AT_TIMES};
use crate::wire::Ballast;

/// The ballast is this many times smaller than the pack, so the test costs 1% of three copies.
const BALLAST_DIVISOR: usize = 32;

/// Times a little ballast to a node that is idle. It also counts its pack as being on its way.
pub(super) struct LinkTest<'a> {
    cluster: &'a Cluster,
    pack_bytes: usize,
    state: TestState,
}

enum TestState {
    Unstarted,
    Sending(oneshot::Receiver<Duration>),
    /// How long the ballast took, and when the pack should have arrived at that rate.
    Timed(Duration, Option<Instant>),
    Over,
}

impl<'a> LinkTest<'a> {
    pub fn new(cluster: &'a Cluster, pack_bytes: usize) -> Self {
        cluster.shipping_bytes.fetch_add(pack_bytes as u64, Relaxed);
        Self { cluster, pack_bytes, state: TestState::Unstarted }
    }

    /// Call this now and then. It is true once, when the pack is long overdue for this link.
    pub fn clears_own_link(&mut self, untried: &[&NodeInfo]) -> bool {
        let ballast_bytes = self.pack_bytes.div_ceil(BALLAST_DIVISOR);
        match &mut self.state {
            TestState::Unstarted => self.start(untried, ballast_bytes),
            TestState::Sending(timed) => {
                if let Ok(took) = timed.try_recv() {
                    self.state = TestState::Timed(took, None);
                }
            }
            TestState::Timed(took, due) => {
                // Every other pack may be ahead of this one, on the same connection.
                let ahead = self.cluster.shipping_bytes.load(Relaxed) as f64 / ballast_bytes as f64;
                let latest = Instant::now() + took.mul_f64(ahead) * LAGS_AT_TIMES;
                if *due.insert(due.map_or(latest, |due| due.min(latest))) <= Instant::now() {
                    self.state = TestState::Over;
                    return true;
                }
            }
            TestState::Over => {}
        }
        false
    }

    fn start(&mut self, untried: &[&NodeInfo], ballast_bytes: usize) {
        let mut addresses = untried.iter().map(|info| info.node.address);
        let Some(idle) = addresses.find(|&it| !self.cluster.is_queueing(it)) else { return };
        let (network, (done, timed)) = (self.cluster.network.clone(), oneshot::channel());
        self.cluster.runtime().spawn(async move {
            // The first call opens the connection.
            network.call(idle, &Ballast(Default::default())).await.ok()?;
            let sent = Instant::now();
            network.call(idle, &Ballast(vec![0; ballast_bytes].into())).await.ok()?;
            done.send(sent.elapsed()).ok()
        });
        self.state = TestState::Sending(timed);
    }
}

impl Drop for LinkTest<'_> {
    fn drop(&mut self) {
        self.cluster.shipping_bytes.fetch_sub(self.pack_bytes as u64, Relaxed);
    }
}
