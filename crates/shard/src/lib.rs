//! One replica of a shard: applies its log and, on the leader, keeps leases, cancels and dispatches.
//!
//! Each replica is one task (`actor`) that owns the replicated `state`. While it leads, it also owns
//! a `leader`, which holds all that is not replicated and dies with the reign. Calls and sessions
//! come in through `service`, which asks the actor and waits outside it.

mod actor;
mod index;
mod leader;
mod live_objects;
mod registry;
mod search;
mod service;
mod state;
mod trust;
mod turns;
mod watchers;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use kiln_consensus::Replica;
use kiln_placement::Policy;
use kiln_protocol::{Leaders, NotLeader, Submit};
use kiln_types::{Object, Refusal, ShardId, Spec};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use crate::actor::Inbox;
pub use crate::state::Entry;

/// What a shard needs from the store and the sandbox, of which it knows nothing else.
#[async_trait::async_trait]
pub trait Outside: Send + Sync + 'static {
    /// Turns a submit into a root task's spec, if its module can run and its objects are durable.
    async fn admit(&self, submit: &Submit) -> Result<Spec, NotAdmitted>;

    /// For each of an earlier job's objects: the object, if it is on two nodes now and has been
    /// kept from collection for long enough to commit a reference to it.
    async fn take_up(&self, objects: &[Object]) -> Vec<Option<Object>>;

    /// Stores objects that have been taken up as a job's own result is stored, so that each can be
    /// found by its handle alone.
    async fn make_outputs(&self, objects: &[Object]) -> Option<Vec<Object>>;

    /// Does long work on some other thread than the one that keeps leases.
    fn set_aside(&self, work: Box<dyn FnOnce() + Send>);

    /// The time since 1970. It is shown to people, and decides nothing.
    fn wall_clock(&self) -> Duration {
        Duration::ZERO
    }
}

/// Why there is no spec.
#[derive(Debug)]
pub enum NotAdmitted {
    /// The job must change.
    Refused(Refusal),
    /// It cannot be judged now. The client will try again.
    Unavailable,
}

/// All the replicas on one node.
#[derive(Clone)]
pub struct Shards(Arc<Context>);

/// What they have in common.
struct Context {
    address: SocketAddr,
    leaders: Leaders,
    policy: Arc<Policy>,
    inboxes: Mutex<BTreeMap<ShardId, Inbox>>,
    turns: turns::Turns,
    leading: watch::Sender<BTreeSet<ShardId>>,
}

impl Shards {
    /// `address` is where other nodes reach this one. `leaders` learns when a replica here leads.
    pub fn new(address: SocketAddr, leaders: Leaders, policy: Policy) -> Self {
        let (inboxes, turns, leading) = Default::default();
        Self(Arc::new(Context {
            address,
            leaders,
            policy: Arc::new(policy),
            inboxes,
            turns,
            leading,
        }))
    }

    /// Runs each replica that `replicas` yields, on the current runtime.
    pub fn start(&self, mut replicas: mpsc::Receiver<Replica<Entry>>, outside: Arc<dyn Outside>) {
        let this = self.clone();
        tokio::spawn(async move {
            while let Some(replica) = replicas.recv().await {
                let shard = replica.shard;
                let inbox = actor::spawn(this.clone(), outside.clone(), replica);
                this.0.inboxes.lock().insert(shard, inbox);
            }
        });
    }

    /// Follows the shards that this node leads.
    pub fn leading(&self) -> watch::Receiver<BTreeSet<ShardId>> {
        self.0.leading.subscribe()
    }

    fn context(&self) -> &Context {
        &self.0
    }

    fn inbox(&self, shard: ShardId) -> Result<Inbox, NotLeader> {
        self.0.inboxes.lock().get(&shard).cloned().ok_or(NotLeader)
    }
}
