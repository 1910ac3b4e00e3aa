//! A node's sessions with shard leaders, its leases, its slots and its attempts.
//!
//! The worker knows nothing of WebAssembly or disks. It hands each [`Attempt`] to a [`Runner`],
//! which computes on any thread and calls the attempt's methods to take a slot, spawn and finish.
//!
//! - `session` exchanges messages with each shard's leader, and renews that shard's `lease`.
//! - `state` is everything that changes, behind one lock. Its `outbox` holds attempt events until
//!   the ledger has applied them.
//! - `slots` decides which attempts may compute.
//! - `attempt` is the interface that a runner uses. It reads its `signal` without taking the lock.
//! - `history` makes a parent that has started again do as its earlier attempts did.

mod attempt;
mod history;
mod idle_limiter;
mod lease;
mod link_check;
mod peer_check;
mod session;
mod signal;
mod slots;
mod state;

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use kiln_net::{Revoked, Router};
use kiln_protocol::{Leaders, control::StopFenced, session::HealthCheck, watch::AttemptSnapshot};
pub use kiln_types::Stopped;
use kiln_types::{AttemptId, NodeInfo, ShardId};
use tokio::{
    sync::{Notify, broadcast, watch},
    time::{Instant, sleep, sleep_until},
};

pub use crate::{
    attempt::Attempt,
    lease::{BootClock, LeaseClock},
    state::max_guests,
};
use crate::{
    idle_limiter::IdleLimiter,
    lease::Lease,
    peer_check::PeerCheck,
    signal::Signals,
    state::{CHECK_QUEUE_EVERY, StateLock, WorkerState},
};

/// While the node shuts down, attempts that are still arriving are released this often.
const RELEASE_EVERY: Duration = Duration::from_millis(10);
const MAX_QUEUED_STOPS: usize = 32;

/// Runs attempts.
pub trait Runner: Send + Sync + 'static {
    /// Starts `attempt` on another task or thread, and returns at once.
    fn run(&self, attempt: Attempt);

    /// The health checks that are failing on this node. It must not block.
    fn failed_checks(&self) -> Vec<HealthCheck> {
        Vec::new()
    }

    /// Whether the runner has recently delayed attempts on purpose, so that their wait for inputs
    /// is no sign of a network fault. It must not block.
    fn is_throttling(&self) -> bool {
        false
    }
}

/// What a worker is told about its node.
pub struct WorkerConfig {
    /// What the node says of itself to each shard.
    pub info: NodeInfo,
    /// When more parents than this are waiting for other tasks, some are evicted.
    pub max_waiting_guests: usize,
    /// The clock by which leases expire.
    pub clock: Box<dyn LeaseClock>,
    /// How long the node asks each shard to keep finished jobs.
    pub retention: kiln_protocol::session::Retention,
    /// What each shard compares with the other nodes' settings.
    pub settings: kiln_protocol::session::SharedSettings,
}

/// The revocations that the shards have sent to a node.
#[derive(Default)]
pub struct HeardRevocations {
    /// All of them, merged.
    pub revoked: Revoked,
    /// Whether shard 0 has sent its list. The others' may lack a revocation that is still under way.
    pub is_complete: bool,
}

impl HeardRevocations {
    fn add(&mut self, shard: ShardId, revoked: Revoked) {
        self.is_complete |= shard == kiln_protocol::trust::REGISTRY_SHARD;
        for (subject, generation) in revoked {
            let known = self.revoked.entry(subject).or_default();
            *known = generation.max(*known);
        }
    }
}

/// One node's part in running tasks.
#[derive(Clone)]
pub struct Worker(Arc<WorkerShared>);

/// What a worker's sessions, attempts and background tasks share.
struct WorkerShared {
    config: WorkerConfig,
    leaders: Leaders,
    began: Instant,
    state: StateLock,
    signals: Signals,
    /// The lease from each shard, indexed by shard.
    leases: Box<[Lease]>,
    /// Notified when new attempts arrive, to wake the housekeeping task.
    busy: Notify,
    idle_limiter: IdleLimiter,
    partners: watch::Sender<kiln_types::Partners>,
    proxy: watch::Sender<Option<SocketAddr>>,
    down: watch::Sender<Arc<BTreeSet<SocketAddr>>>,
    peer_check: PeerCheck,
    /// Set by [`link_check`].
    loses_large_packets: std::sync::atomic::AtomicBool,
    draining: watch::Sender<bool>,
    /// Set by [`Order::Replaced`](kiln_protocol::session::Order::Replaced).
    replaced: watch::Sender<Option<Option<std::net::SocketAddr>>>,
    /// See [`Hello::is_arriving`](kiln_protocol::session::Hello::is_arriving).
    is_arriving: std::sync::atomic::AtomicBool,
    folder: std::sync::OnceLock<kiln_protocol::session::FolderStamp>,
    revoked: watch::Sender<HeardRevocations>,
    stops: broadcast::Sender<StopFenced>,
}

impl Worker {
    /// A worker that does nothing until it is started.
    pub fn new(config: WorkerConfig, leaders: Leaders) -> Self {
        let shard_count = leaders.shard_count();
        Self(Arc::new(WorkerShared {
            state: StateLock::new(WorkerState::new(&config, shard_count)),
            leases: ShardId::all(shard_count).map(|_| Lease::default()).collect(),
            signals: Signals::default(),
            busy: Notify::new(),
            is_arriving: true.into(),
            folder: Default::default(),
            idle_limiter: IdleLimiter::default(),
            partners: watch::Sender::default(),
            proxy: watch::Sender::default(),
            down: watch::Sender::default(),
            peer_check: PeerCheck::default(),
            loses_large_packets: false.into(),
            draining: watch::Sender::default(),
            replaced: watch::Sender::default(),
            revoked: watch::Sender::default(),
            stops: broadcast::Sender::new(MAX_QUEUED_STOPS),
            began: Instant::now(),
            config,
            leaders,
        }))
    }

    /// Joins every shard and takes work, on the current runtime.
    pub fn start(&self, runner: Arc<dyn Runner>) {
        tokio::spawn(self.0.leaders.clone().run_relays());
        for shard in ShardId::all(self.0.leaders.shard_count()) {
            tokio::spawn(session::maintain(self.0.clone(), shard, runner.clone()));
        }
        tokio::spawn(self.0.clone().housekeep());
        tokio::spawn(self.0.clone().obey_stops());
        tokio::spawn(link_check::run(self.0.clone()));
        tokio::spawn(peer_check::run(self.0.clone(), runner));
    }

    /// Lets leaders stop attempts while the node has no session. The stops are only passed on here,
    /// since the router's thread must never wait for the worker's lock.
    pub fn serve(&self, router: &mut Router) {
        router.serve_canaries();
        let stops = self.0.stops.clone();
        router.on_call(move |_, call: StopFenced| {
            _ = stops.send(call);
            std::future::ready(())
        });
    }

    /// Subscribes to this node's partners: the nodes on which it keeps second copies of its packs.
    pub fn partners(&self) -> watch::Receiver<kiln_types::Partners> {
        self.0.partners.subscribe()
    }

    /// Subscribes to the address of the caching proxy for small reads from large blobs.
    pub fn proxy(&self) -> watch::Receiver<Option<SocketAddr>> {
        self.0.proxy.subscribe()
    }

    /// Subscribes to the addresses of the nodes that shard 0's leader has declared lost.
    pub fn down(&self) -> watch::Receiver<Arc<BTreeSet<SocketAddr>>> {
        self.0.down.subscribe()
    }

    /// How much of the node's memory for attempts none of them has or has reserved.
    pub fn spare_memory_bytes(&self) -> u64 {
        self.0.config.info.memory_bytes.saturating_sub(self.0.state.lock().memory.used_bytes)
    }

    /// Returns once a leader says that another process has taken this one's place, and is down. This one
    /// can never join again, so it should exit.
    pub async fn until_shut_out(&self) {
        let mut replaced = self.0.replaced.subscribe();
        loop {
            match *replaced.borrow_and_update() {
                Some(Some(by)) => {
                    tracing::error!(%by, "another process has joined with this node's name")
                }
                Some(None) => return,
                None => {}
            }
            _ = replaced.changed().await;
        }
    }

    /// The worker's part of the answer to a [`Peek`](kiln_protocol::watch::Peek).
    pub fn snapshot(&self, attempt: AttemptId) -> AttemptSnapshot {
        let state = self.0.state.lock();
        let record = state.attempts.get(&attempt);
        AttemptSnapshot {
            attempt,
            phase: state.slots.phase(attempt).map(|(phase, lasted)| (phase, lasted.into())),
            phases: None,
            awaits_disk_space: false,
            awaits_quota: false,
            awaits_memory: record.is_some_and(|it| it.awaits_memory),
            awaits_permit: state.slots.awaits_permit(attempt),
            awaits_tasks: record.is_some_and(|it| it.waits_for_tasks()),
            log_from: 0,
            log: Default::default(),
        }
    }

    /// Subscribes to whether an operator is draining this node.
    pub fn draining(&self) -> watch::Receiver<bool> {
        self.0.draining.subscribe()
    }

    /// Accepts no more attempts, and returns once each that it has started has ended, or only waits for others.
    pub async fn finish_tasks(&self) {
        while self.0.state.lock().release_unstarted() {
            sleep(RELEASE_EVERY).await;
        }
    }

    /// Releases every attempt to its leader and accepts no more. Returns once the shards have
    /// recorded that, so it does not return while one of them has no leader.
    pub async fn stop(&self) {
        loop {
            if self.0.state.lock().release_all() {
                return;
            }
            sleep(RELEASE_EVERY).await;
        }
    }

    /// Subscribes to the revocations that the shards have sent.
    pub fn revoked(&self) -> watch::Receiver<HeardRevocations> {
        self.0.revoked.subscribe()
    }

    /// Whether it has a lease from any shard, and so has heard of any revocation that is older than
    /// a lease.
    pub fn is_in_touch(&self) -> bool {
        let now = self.0.config.clock.now();
        self.0.leases.iter().any(|lease| lease.lets_run(now))
    }

    /// Whether it has a lease from each shard.
    pub fn has_every_lease(&self) -> bool {
        let now = self.0.config.clock.now();
        self.0.leases.iter().all(|lease| lease.lets_run(now))
    }

    /// Has each shard refuse this node if its folder has since been moved. Call this before it starts.
    pub fn run_on(&self, folder: kiln_protocol::session::FolderStamp) {
        _ = self.0.folder.set(folder);
    }

    /// Has each shard refuse this node if it knows it at another address. Call this before it starts.
    pub fn keep_address(&self) {
        self.0.is_arriving.store(false, std::sync::atomic::Ordering::Relaxed);
    }

    /// The most slots ever held at once. With `reset`, counting starts again from the present.
    pub fn peak_slots_held(&self, reset: bool) -> u32 {
        self.0.state.lock().slots.peak(reset)
    }
}

impl WorkerShared {
    /// The partners that should answer, so that their silence says something of this node's links.
    fn live_partners(&self) -> Vec<NodeInfo> {
        let (partners, down) = (self.partners.borrow(), self.down.borrow());
        partners.nodes.iter().filter(|it| !down.contains(&it.node.address)).cloned().collect()
    }

    /// Runs [`WorkerState::housekeep`] periodically, for as long as the node has attempts.
    async fn housekeep(self: Arc<Self>) {
        loop {
            let within = self.state.lock_patiently().await.housekeeping_period();
            let is_slow_period = within != Some(CHECK_QUEUE_EVERY);
            tokio::select! {
                biased;
                () = sleep_until(self.next_tick(within.unwrap_or(CHECK_QUEUE_EVERY))), if within.is_some() => {}
                () = self.busy.notified(), if is_slow_period => {}
            }
            let mut state = self.state.lock_patiently().await;
            let now = self.config.clock.now();
            state.housekeep(|shard| !self.lease(shard).lets_run(now));
            drop(state);
            self.signals.forget_stopped();
        }
    }

    async fn obey_stops(self: Arc<Self>) {
        let mut stops = self.stops.subscribe();
        loop {
            // The leader repeats any that were dropped.
            let Ok(StopFenced { shard, leader, mut attempts, live }) = stops.recv().await else {
                continue;
            };
            self.leaders.learn(shard, leader);
            // A forced recovery may have undone an earlier leader's fences.
            if *self.leaders.watch(shard).borrow() == Some(leader) {
                if let Some((_, live)) = live.filter(|(node, _)| *node == self.config.info.node.id)
                {
                    let is_fenced = |id: &AttemptId| {
                        id.task.job.shard(self.leaders.shard_count()) == shard && !live.contains(id)
                    };
                    attempts.extend(
                        self.signals.sent_before(leader.term).into_iter().filter(is_fenced),
                    );
                }
                attempts.iter().for_each(|&attempt| self.signals.stop(attempt));
                let mut state = self.state.lock_patiently().await;
                attempts.into_iter().for_each(|attempt| state.stop(attempt));
            }
        }
    }

    /// The next multiple of `period` since the worker started. Timers that are aligned in this way
    /// fire together, so the process wakes less often.
    fn next_tick(&self, period: Duration) -> Instant {
        let into_ns = self.began.elapsed().as_nanos() % period.as_nanos();
        Instant::now() + period - Duration::from_nanos(into_ns as u64)
    }

    fn lease(&self, shard: ShardId) -> &Lease {
        &self.leases[usize::from(shard.0)]
    }
}
