//! Has all that a failover will need ready beforehand, and closes what is no longer used.

use std::{
    collections::BTreeSet, net::SocketAddr, sync::atomic::Ordering::Relaxed, time::Duration,
};

use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};

use super::{Class, Relays, Stage, serve::Aim, ways::Field};
use crate::{Lane, NetError};

const TEND_EVERY: Duration = Duration::from_secs(2);
/// The same while all is in place. Waking is most of what an idle node costs.
const TEND_WHEN_READY_EVERY: Duration = Duration::from_secs(10);
/// A farm that is growing fast gains relays every second.
const STILL_FOR: Duration = Duration::from_secs(2);
const MOST_WAIT_FOR_STILLNESS: Duration = Duration::from_secs(20);
/// A list with more than this for each relay is out of date, and the farm would pile onto those few.
const MOST_NODES_PER_RELAY: usize = 256;
const SPREAD_PER_RELAY: Duration = Duration::from_millis(100);
const MAX_SPREAD: Duration = Duration::from_secs(20);
/// A replica that is slower than this does not hold up the others' passes.
const HOLDS_UP_FOR: Duration = Duration::from_secs(2);
const IDLE_PER_BUSY: u32 = 4;
/// A growing farm gains relays every second, and each move costs handshakes. So a node stays with a relay that
/// it no longer ranks first until the list has been the same for this long.
const REBALANCE_AFTER: Duration = Duration::from_secs(5);

impl Relays {
    /// Runs for ever, on the runtime that this node's sessions use. It is idle while the cluster has no relays.
    /// `on_news` is given what this node's relays [publish](Self::publish), or a relay's replicas.
    pub async fn run(self, on_news: impl Fn(&[u8]) + Send + Sync + 'static) {
        _ = self.0.home.set((Handle::current(), Box::new(on_news)));
        let tend_trunks = async {
            loop {
                let pause = if self.tend_trunks() { TEND_WHEN_READY_EVERY } else { TEND_EVERY };
                let is_idle = self.0.trunks.lock().is_empty() && !self.keeps_trunks();
                tokio::select! {
                    biased;
                    () = self.0.changed.notified() => {}
                    () = sleep(pause), if !is_idle => {}
                }
            }
        };
        tokio::join!(biased; tend_trunks, self.tend_ways());
    }

    async fn tend_ways(&self) {
        let mut stages = self.0.stage.subscribe();
        while let Ok(stage) = stages.wait_for(|&it| it > Stage::Unwanted).await.map(|it| *it) {
            if stage == Stage::Waiting {
                tokio::select! {
                    biased;
                    () = self.until_use_changes(false) => {}
                    () = self.wait_for_turn() => self.advance(|it| it == Stage::Waiting, Stage::Preparing),
                }
            }
            let awaits_pass = self.0.passes.lock().values().any(|it| it.peek().is_none());
            if awaits_pass || self.has_seen_delay_within(TEND_EVERY) {
                self.ways().prolong_crowding();
            }
            let replicas = self.replicas_in_turn();
            for &replica in &replicas {
                let began = Instant::now();
                self.tend_way_to(replica).await;
                if *stages.borrow() == Stage::Preparing && self.has_enough_passes(&replicas) {
                    tracing::info!("moving to relays");
                    self.advance(|it| it == Stage::Preparing, Stage::InUse);
                }
                // None of this is urgent, so it gives way when the farm is slow.
                if began.elapsed() >= Duration::from_millis(1) {
                    sleep(HOLDS_UP_FOR.min(began.elapsed() * IDLE_PER_BUSY)).await;
                }
            }
            self.0.passes.lock().retain(|it, pass| replicas.contains(it) || pass.peek().is_none());
            let is_ready = self.is_in_use() && replicas.iter().all(|&it| self.has_pass(it));
            sleep(if is_ready { REBALANCE_AFTER } else { TEND_EVERY }).await;
            if self.is_in_use() {
                self.0
                    .network
                    .close_idle(|to, lane| lane == Lane::Control && replicas.contains(&to));
            }
        }
    }

    /// The leaders come first. Each node begins at another, so that a farm's handshakes do not all go to one.
    fn replicas_in_turn(&self) -> Vec<SocketAddr> {
        let mut replicas = Vec::from_iter(self.0.replicas.lock().iter().copied());
        let first = self.0.seed as usize % replicas.len().max(1);
        replicas.rotate_left(first);
        let leaders = self.0.leaders.lock();
        replicas.sort_by_key(|it| !leaders.contains(it));
        replicas
    }

    /// Until this node uses relays, a new leader would cost it two handshakes, and it would be slow to hear of
    /// that leader. So it does not wait for the followers' passes, unless a leader is out of reach.
    fn has_enough_passes(&self, replicas: &[SocketAddr]) -> bool {
        let leaders = self.0.leaders.lock().clone();
        !leaders.is_empty() && leaders.iter().all(|&it| self.has_pass(it))
            || 2 * replicas.iter().filter(|&&it| self.has_pass(it)).count() > replicas.len()
    }

    /// Waits until the list of relays is long enough and still, and then for a random time, so that nodes come a few at once.
    async fn wait_for_turn(&self) {
        let began = Instant::now();
        let is_still = || self.ways().has_been_still_for(STILL_FOR);
        while !is_still() && began.elapsed() < MOST_WAIT_FOR_STILLNESS
            || self.ways().relay_count() * MOST_NODES_PER_RELAY < self.0.node_count.load(Relaxed)
        {
            sleep(STILL_FOR / 8).await;
        }
        let spread = SPREAD_PER_RELAY * self.ways().relay_count() as u32;
        sleep(spread.min(MAX_SPREAD).mul_f64((self.0.seed % 1024) as f64 / 1024.0)).await;
    }

    fn keeps_trunks(&self) -> bool {
        *self.0.stage.borrow() >= Stage::Preparing
    }

    /// Returns whether all that are wanted are open, and no others.
    fn tend_trunks(&self) -> bool {
        let mut wanted = BTreeSet::new();
        let chosen = if self.keeps_trunks() { self.ways().chosen() } else { Vec::new() };
        let others = Vec::from_iter(chosen.into_iter().filter(|&it| it != self.0.address));
        wanted.extend(others.iter().map(|&relay| (relay, Class::Urgent)));
        if self.0.is_relay.load(Relaxed) {
            for &replica in self.0.replicas.lock().iter() {
                wanted.extend(Class::ALL.map(|it| (replica, it)));
            }
        }
        for &(to, class) in &wanted {
            let trunk = self.dialled(to, class);
            if trunk.is_some_and(|it| it.closed_at().is_some()) && others.contains(&to) {
                self.ways().shun(to, false);
            }
            self.trunk(to, class);
        }
        let mut trunks = self.0.trunks.lock();
        let is_kept = |key: &(SocketAddr, Class)| wanted.contains(key) || others.contains(&key.0);
        let unused = Vec::from_iter(trunks.extract_if(.., |key, it| !is_kept(key) && it.is_idle()));
        let is_ready = trunks.iter().all(|(key, it)| is_kept(key) && it.closed_at().is_none())
            && wanted.iter().all(|key| trunks.get(key).is_some_and(|it| it.heard_count() > 0));
        drop(trunks);
        unused.into_iter().for_each(|(_, trunk)| trunk.close(NetError::Closed));
        is_ready
    }

    /// Gets a pass, and leaves a way that was only a stopgap or whose relay has been retired.
    async fn tend_way_to(&self, replica: SocketAddr) {
        if !self.keeps_trunks() || self.ways().is_crowded() {
            return;
        }
        // No way but a preferred one is worth a handshake that may never be needed.
        if self.has_pass(replica)
            || self.race((replica, Class::Bulk), Aim::Probe, Field::PreferredOnly).await.is_ok()
        {
            _ = timeout(HOLDS_UP_FOR, self.pass(replica)).await;
        }
        // A move costs handshakes, and can wait until the farm has time.
        let is_calm = !self.has_seen_delay_within(REBALANCE_AFTER);
        for class in Class::ALL {
            if is_calm && self.ways().is_astray(self.0.address, (replica, class), REBALANCE_AFTER) {
                _ = self.race((replica, class), Aim::Probe, Field::PreferredOnly).await;
            }
        }
    }
}
