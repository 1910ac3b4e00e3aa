//! A node's sessions with shard leaders, its leases, its slots and its attempts.
//!
//! The worker knows neither WebAssembly nor disks. It hands each [`Attempt`] to a [`Runner`], which
//! computes on any thread and calls back through the attempt. All that changes is in one `Board`
//! behind one lock, except what a guest checks at every epoch, which is in atomics.

mod attempt;
mod board;
mod eviction;
mod lease;
mod link;
mod pace;
mod session;
mod signal;
mod slots;

use std::{sync::Arc, time::Duration};

use kiln_net::Revoked;
use kiln_protocol::Leaders;
pub use kiln_types::Stopped;
use kiln_types::{AttemptId, NodeInfo, Phase, ShardId};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::{Instant, sleep, sleep_until},
};

pub use crate::{
    attempt::Attempt,
    lease::{BootClock, Clock},
};
use crate::{
    board::{Board, TEND_QUEUE_EVERY},
    lease::Lease,
};

/// How many guests may wait for nothing but a timer, and hold no slot meanwhile.
const MAX_IDLE_GUESTS: usize = 500;

/// Attempts that were on their way to a node that is stopping go back this soon.
const HAND_BACK_EVERY: Duration = Duration::from_millis(10);

/// Runs attempts.
pub trait Runner: Send + Sync + 'static {
    /// Begins to run `attempt` somewhere else, and returns at once.
    fn run(&self, attempt: Attempt);
}

/// What a worker is told about its node.
pub struct Config {
    /// What the node says of itself to each shard.
    pub info: NodeInfo,
    /// Past this many, the parents that have waited longest are evicted.
    pub max_waiting_guests: usize,
    /// Times leases.
    pub clock: Box<dyn Clock>,
}

/// One node's part in running tasks.
#[derive(Clone)]
pub struct Worker(Arc<Shared>);

struct Shared {
    config: Config,
    leaders: Leaders,
    began: Instant,
    board: Mutex<Board>,
    /// One for each shard.
    leases: Box<[Lease]>,
    /// Rung when attempts come.
    busy: Notify,
    room_to_idle: Semaphore,
    partners: watch::Sender<Vec<NodeInfo>>,
    draining: watch::Sender<bool>,
    revoked: watch::Sender<Revoked>,
}

impl Worker {
    /// A worker that does nothing until it is started.
    pub fn new(config: Config, leaders: Leaders) -> Self {
        let shard_count = leaders.shard_count();
        Self(Arc::new(Shared {
            board: Mutex::new(Board::new(&config, shard_count)),
            leases: ShardId::all(shard_count).map(|_| Lease::default()).collect(),
            busy: Notify::new(),
            room_to_idle: Semaphore::new(MAX_IDLE_GUESTS),
            partners: watch::Sender::default(),
            draining: watch::Sender::default(),
            revoked: watch::Sender::default(),
            began: Instant::now(),
            config,
            leaders,
        }))
    }

    /// Joins every shard and takes work, on the current runtime.
    pub fn start(&self, runner: Arc<dyn Runner>) {
        for shard in ShardId::all(self.0.leaders.shard_count()) {
            tokio::spawn(session::keep(self.0.clone(), shard, runner.clone()));
        }
        tokio::spawn(self.0.clone().tend());
    }

    /// Follows the nodes that this one should keep second copies on.
    pub fn partners(&self) -> watch::Receiver<Vec<NodeInfo>> {
        self.0.partners.subscribe()
    }

    /// What an attempt is doing, and for how long it has been, if it is on this node.
    pub fn phase(&self, attempt: AttemptId) -> Option<(Phase, Duration)> {
        self.0.board.lock().slots.phase(attempt)
    }

    /// Follows whether an operator is emptying this node.
    pub fn draining(&self) -> watch::Receiver<bool> {
        self.0.draining.subscribe()
    }

    /// Hands every attempt back and asks for no more. Returns once the shards have recorded that,
    /// which is never if one has no leader.
    pub async fn stop(&self) {
        loop {
            if self.0.board.lock().hand_all_back() {
                return;
            }
            sleep(HAND_BACK_EVERY).await;
        }
    }

    /// Follows all that shard 0 has said is revoked. It first changes when shard 0 first speaks.
    pub fn revoked(&self) -> watch::Receiver<Revoked> {
        self.0.revoked.subscribe()
    }

    /// The most slots ever held at once. With `reset`, counting starts again from the present.
    pub fn peak_slots_held(&self, reset: bool) -> u32 {
        self.0.board.lock().slots.peak(reset)
    }
}

impl Shared {
    /// Looks for lapsed leases, and for work to hand back.
    async fn tend(self: Arc<Self>) {
        loop {
            let within = self.board.lock().tend_within();
            let is_slack = within != Some(TEND_QUEUE_EVERY);
            tokio::select! {
                biased;
                () = sleep_until(self.next_beat(within.unwrap_or(TEND_QUEUE_EVERY))), if within.is_some() => {}
                () = self.busy.notified(), if is_slack => {}
            }
            let now = self.config.clock.now();
            self.board.lock().tend(|shard| !self.lease(shard).lets_run(now));
        }
    }

    /// The next whole number of periods from the node's start. Timers that keep to it fire together.
    fn next_beat(&self, period: Duration) -> Instant {
        let into_ns = self.began.elapsed().as_nanos() % period.as_nanos();
        Instant::now() + period - Duration::from_nanos(into_ns as u64)
    }

    fn lease(&self, shard: ShardId) -> &Lease {
        &self.leases[usize::from(shard.0)]
    }
}
