//! One replica of a shard: applies its log and, on the leader, keeps leases, cancels and dispatches.
//!
//! Each replica is one Tokio task (`actor`) that owns the replicated `state`. While it leads, it
//! also owns a `leader`, which holds everything that is not replicated and is dropped when the
//! leadership ends. Calls and sessions arrive in `service`, whose handlers send messages to the
//! leader and wait for its answers in their own tasks.

mod access;
mod actor;
mod archive;
mod audit;
mod cached_calls;
mod call_limiter;
mod clock;
mod entry;
mod fitness;
#[cfg(test)]
mod formats;
mod leader;
mod log_budget;
mod registry;
mod replicated;
mod report_gate;
mod results;
mod service;
mod settings;
mod state;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_consensus::Replica;
use kiln_ledger::Job;
use kiln_net::{Peer, Revoked};
use kiln_protocol::{Leaders, Misses, NotLeader, Submit};
use kiln_scheduler::Policy;
pub use kiln_scheduler::ReuseRequest;
use kiln_types::{HoldEpoch, JobSecret, NodeRef, Object, Refusal, ShardId, Spec};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::leader::Inbox;
pub use crate::{
    archive::{
        BlobError, BlobStore, HistorySettings, MemoryBlobs, StoredBlob, ThirdCopy, check_record,
    },
    cached_calls::{CachedCall, CachedCalls},
    entry::ShardEntry,
    results::{AcceptedResult, LOOKUP_BYTES, MemoryResults, ResultStore, StoredResult},
};

/// Everything that a shard needs from the rest of its node, such as the store and the sandbox.
#[async_trait::async_trait]
pub trait ShardServices: Send + Sync + 'static {
    /// Turns a submit into a root task's spec, if its module can run and its objects are durable.
    async fn admit(&self, user: &str, submit: &Submit) -> Result<Spec, NotAdmitted>;

    /// Finds and holds each of `objects` afresh, as [`Self::admit`] would. One that cannot be found
    /// by itself is looked for inside `trees`.
    async fn admit_again(
        &self,
        _user: &str,
        objects: Vec<Object>,
        _trees: Vec<Object>,
    ) -> Result<Vec<Object>, NotAdmitted> {
        Ok(objects)
    }

    /// Makes one of a job's objects findable by its handle. Returns whether it is all still stored.
    async fn name(&self, _user: &str, _object: Object) -> Result<bool, NotLeader> {
        Ok(false)
    }

    /// The user's storage quota if it is the default, and otherwise zero.
    async fn default_quota_bytes(&self, _user: &Arc<str>) -> u64 {
        0
    }

    /// The epoch that dates whatever these services hold from now on.
    async fn hold_epoch(&self) -> HoldEpoch {
        HoldEpoch::default()
    }

    /// Draws the secret of a new job.
    fn new_secret(&self) -> JobSecret {
        JobSecret(rand::random())
    }

    /// Where reusable results are kept.
    fn results(&self) -> &dyn ResultStore;

    /// When, by the wall clock, this node last found that it had no reusable results at all. Earlier
    /// ones may have been deleted on purpose.
    fn results_kept_since(&self) -> Duration {
        Duration::ZERO
    }

    /// Where finished jobs are archived.
    fn blobs(&self) -> &dyn BlobStore;

    /// How long finished jobs are kept.
    fn history(&self) -> HistorySettings {
        HistorySettings::default()
    }

    /// Notes, in the background, what the cached tasks of some ended jobs were called with.
    fn remember_calls(&self, _jobs: Vec<CachedCalls>) {}

    /// Learns, in the background, hints for later jobs from one that has ended.
    fn profile(&self, _job: Arc<Job>) {}

    /// Compares calls with those that were noted of their owner's earlier jobs.
    async fn explain_misses(&self, _calls: CachedCalls) -> Misses {
        Misses::default()
    }

    /// Makes this node turn these credentials away, before its replica goes on. So a replica that
    /// comes to lead never answers anyone whom its shard knows to be revoked.
    fn revoke(&self, _revoked: &Revoked) {}

    /// Lets the node's other tasks run, between two rounds of a leader's loop. On a busy machine that can take
    /// seconds, which a simulation imitates here.
    async fn between_rounds(&self) {
        tokio::task::yield_now().await;
    }

    /// Measures how late a thread that does nothing else wakes. It is called on Raft's thread.
    async fn wake_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Does long work on some other thread than the one that keeps leases.
    fn run_in_background(&self, work: Box<dyn FnOnce() + Send>);

    /// The time since 1970. It is shown to people, and tells a restarted parent how long it was away.
    fn wall_clock(&self) -> Duration {
        Duration::ZERO
    }
}

/// Why [`ShardServices::admit`] did not produce a spec.
#[derive(Debug)]
pub enum NotAdmitted {
    /// The submit is invalid, and would be refused again.
    Refused(Refusal),
    /// It cannot be judged now. The client will try again.
    Unavailable,
}

/// All the replicas on one node.
#[derive(Clone)]
pub struct LocalShards(Arc<SharedContext>);

/// The state that a node's replicas share.
struct SharedContext {
    address: SocketAddr,
    leaders: Leaders,
    policy: Arc<Policy>,
    inboxes: Mutex<BTreeMap<ShardId, Inbox>>,
    fitness: fitness::Fitness,
    limiter: call_limiter::CallLimiter,
    leading: watch::Sender<BTreeSet<ShardId>>,
    undialable: watch::Sender<BTreeSet<NodeRef>>,
}

impl LocalShards {
    /// `address` is where other nodes reach this one. `leaders` learns when a replica here leads.
    pub fn new(address: SocketAddr, leaders: Leaders, policy: Policy) -> Self {
        Self(Arc::new(SharedContext {
            address,
            leaders,
            policy: Arc::new(policy),
            inboxes: Mutex::default(),
            fitness: fitness::Fitness::default(),
            limiter: call_limiter::CallLimiter::default(),
            leading: watch::Sender::default(),
            undialable: watch::Sender::default(),
        }))
    }

    /// Runs each replica that `replicas` yields, on the current runtime.
    pub fn start(
        &self,
        mut replicas: mpsc::Receiver<Replica<ShardEntry>>,
        services: Arc<dyn ShardServices>,
    ) {
        let (this, archive) = (self.clone(), archive::ArchiveReader::new(services.clone()));
        tokio::spawn(async move {
            while let Some(replica) = replicas.recv().await {
                let (shard, control) = (replica.shard, replica.control.clone());
                let inbox = actor::spawn(this.clone(), services.clone(), archive.clone(), replica);
                this.0.fitness.watch(shard, control, inbox.clone(), services.clone());
                this.0.inboxes.lock().insert(shard, inbox);
            }
        });
    }

    /// Follows the shards that this node leads.
    pub fn leading(&self) -> watch::Receiver<BTreeSet<ShardId>> {
        self.0.leading.subscribe()
    }

    /// Names the nodes that have sessions, but do not answer at their addresses. While this node leads
    /// shard 0, their copies do not count and they are nobody's partners. Each call replaces the last.
    pub fn set_undialable(&self, nodes: BTreeSet<NodeRef>) {
        self.0.undialable.send_if_modified(|old| std::mem::replace(old, nodes) != *old);
    }

    fn context(&self) -> &SharedContext {
        &self.0
    }

    /// Like [`Self::inbox`], but if `peer` is a user, the leader's time is charged to their budget.
    fn inbox_for(&self, peer: &Peer, shard: ShardId) -> Result<Inbox, NotLeader> {
        Ok(self.inbox(shard)?.charged_to(self.0.limiter.time_budget(peer)))
    }

    fn inbox(&self, shard: ShardId) -> Result<Inbox, NotLeader> {
        self.0.inboxes.lock().get(&shard).cloned().ok_or(NotLeader)
    }
}
