//! Hands a shard over when its leader cannot get its work done and another replica could, or when
//! that spreads the leaders more evenly.
//!
//! There is one test, the *trial*, which any replica can take. It finds how long a piece of a leader's
//! work would take on that replica: to be sent by a node, to be picked up by the shard's loop, to get a
//! processor and to be written to the log. The result is long whichever of those is at fault.
//!
//! A trial leaves out the wait behind other work, because a successor would be just as busy. For the same
//! reason, a leader's result is only ever compared with the results that the others get at the same
//! time (`evidence`).
//!
//! `watcher` runs the trials on Raft's thread, so it goes on while the leader's thread hangs. The leader
//! itself only keeps an [`Outlook`] up to date.

mod evidence;
mod watcher;

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::{join, join_all};
use kiln_consensus::ReplicaControl;
use kiln_net::Router;
use kiln_protocol::{Trial, TryReplica};
use kiln_types::{NodeId, ShardId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{ShardServices, leader::Inbox};

pub(crate) const TRIAL_EVERY: Duration = Duration::from_millis(250);
pub(crate) const WITNESS_COUNT: usize = 3;
/// A witness has this long, and a trial that fails counts as having taken as much.
const TRIAL_LIMIT: Duration = Duration::from_secs(2);
/// About how often the threads of a leader's process wake for one small job.
const WAKES_PER_PIECE: u32 = 25;

/// What a leader last knew. It is written about once for each trial.
#[derive(Clone)]
pub(crate) struct Outlook {
    /// When its loop last came round.
    pub last_round: Instant,
    pub has_jobs: bool,
    pub is_any_node_overdue: bool,
    /// Whether most of the farm's slots are on nodes that it has stopped hearing from.
    pub has_lost_most: bool,
    /// A few of those nodes if so, and otherwise a few that are up.
    pub witnesses: Vec<SocketAddr>,
    /// The replicas' nodes that may take over, best first.
    pub successors: Vec<NodeId>,
    /// Those of them that would spread the leaders more evenly.
    pub better_placed: Vec<NodeId>,
}

pub(crate) type SharedOutlook = Arc<Mutex<Option<Outlook>>>;

/// The trials of one node's replicas.
#[derive(Default)]
pub(crate) struct Fitness {
    replicas: Arc<Mutex<BTreeMap<ShardId, TriedReplica>>>,
    outlooks: Mutex<BTreeMap<ShardId, SharedOutlook>>,
}

impl Fitness {
    /// Where the leader of `shard` is to write, whenever it is on this node.
    pub(crate) fn outlook(&self, shard: ShardId) -> SharedOutlook {
        self.outlooks.lock().entry(shard).or_default().clone()
    }

    /// Watches over a replica for as long as it runs.
    pub(crate) fn watch(
        &self,
        shard: ShardId,
        control: ReplicaControl,
        inbox: Inbox,
        services: Arc<dyn ShardServices>,
    ) {
        let replica = TriedReplica { shard, control: control.clone(), inbox, services };
        self.replicas.lock().insert(shard, replica.clone());
        control.spawn(watcher::Watcher::new(replica, self.outlook(shard)).run());
    }

    pub(crate) fn serve(&self, router: &mut Router) {
        let replicas = self.replicas.clone();
        router.on_call(move |_, TryReplica { shard, witnesses }| {
            let replica = replicas.lock().get(&shard).cloned();
            async move {
                let replica = replica?;
                // A follower's loop drops the question, which shows as well as an answer that it runs.
                Some(join(replica.inbox.ask(|_, _| ()), replica.trial(&witnesses)).await.1)
            }
        });
    }
}

#[derive(Clone)]
struct TriedReplica {
    shard: ShardId,
    control: ReplicaControl,
    inbox: Inbox,
    services: Arc<dyn ShardServices>,
}

impl TriedReplica {
    /// All of a trial but the shard's loop.
    async fn trial(&self, witnesses: &[SocketAddr]) -> Trial {
        let reach = |&witness| timeout(TRIAL_LIMIT, self.control.is_reached_from(witness));
        let reached = join_all(witnesses.iter().take(WITNESS_COUNT).map(reach));
        let (wake_delay, reached) = join(self.services.wake_delay(), reached).await;
        Trial {
            delay: wake_delay * WAKES_PER_PIECE + self.control.write_time(),
            is_reached: reached.iter().filter(|&it| *it == Ok(true)).count() * 2 > reached.len(),
        }
    }
}
