//! What a leader may do.

use std::{
    collections::{BTreeSet, VecDeque},
    marker::PhantomData,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use kiln_types::{NodeId, NodeInfo, ShardIdentity};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};

use super::{RunningReplica, farm::Farm};
use crate::{
    ConsensusConfig, LogCommand,
    config::{BATCH_BYTES, HEARTBEAT},
};

/// The largest command, encoded. Proposing a larger one ends the leadership.
pub const MAX_COMMAND_BYTES: usize = 10 << 20;
/// A leadership whose proposals pile up beyond this ends.
const MAX_BACKLOG_BYTES: usize = 512 << 20;

/// A forced recovery may shorten the log, so a leadership's number has its generation above its index.
const INDEX_BITS: u32 = 48;

fn position(entry: Option<crate::raft::LogId>) -> (u64, u64) {
    entry.map_or((0, 0), |it| (it.leader_id.term, it.index))
}

/// The leadership is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica no longer leads its shard")]
pub struct LeadershipLost;

/// One uninterrupted period in which one replica leads its shard.
pub struct Leadership<C> {
    leader: Arc<LeaderState>,
    command: PhantomData<fn(C)>,
}

impl<C> Clone for Leadership<C> {
    fn clone(&self) -> Self {
        Self::new(self.leader.clone())
    }
}

impl<C> Leadership<C> {
    pub(super) fn new(leader: Arc<LeaderState>) -> Self {
        Self { leader, command: PhantomData }
    }

    /// Strictly greater for each later leadership of the shard. It is not Raft's term, since a leader
    /// that regains its quorum starts a new leadership with no election.
    pub fn term(&self) -> u64 {
        self.generation() << INDEX_BITS | self.leader.leadership_id
    }

    /// How many times the shard's recovery has been forced.
    pub fn generation(&self) -> u64 {
        self.leader.running.lineage.generation() as u64
    }

    /// The term and index of the last entry that each of those kept, oldest first. It kept every commit
    /// of the generation before that is no greater.
    pub fn kept_by_forcings(&self) -> Vec<(u64, u64)> {
        self.leader.running.lineage.forcings.iter().map(|it| position(it.kept)).collect()
    }

    /// The term and index of the latest commit.
    pub fn last_commit(&self) -> (u64, u64) {
        position(self.leader.running.log.committed())
    }

    /// The node that leads. A dead one may have had the same address.
    pub fn node(&self) -> NodeId {
        self.leader.running.node
    }

    /// Which shard this is.
    pub fn identity(&self) -> ShardIdentity {
        self.leader.running.shard
    }

    /// Succeeds once a quorum has confirmed this leader, in answer to messages sent after the call
    /// began. It relies on no clock and writes nothing. Calls that overlap share their messages.
    pub async fn confirm(&self) -> Result<(), LeadershipLost> {
        let leader = &self.leader;
        let confirmed = async {
            while leader.running.confirmed_term().await != Some(leader.raft_term) {
                sleep(HEARTBEAT / 5).await;
            }
        };
        tokio::select! {
            biased;
            () = leader.ended() => Err(LeadershipLost),
            () = confirmed => Ok(()),
        }
    }

    /// Has small batches of proposals go to the log at least `gap` apart, so that more share a commit.
    pub fn set_commit_gap(&self, gap: Duration) {
        *self.leader.commit_gap.lock() = gap;
    }

    /// How large a snapshot may grow before the replicas' disks are too small, once that is known.
    pub fn room_bytes(&self) -> Option<u64> {
        *self.leader.room_bytes.lock()
    }

    /// The nodes that could take the shard over at once.
    pub fn transfer_targets(&self) -> Vec<NodeId> {
        self.leader.running.transfer_targets().into_iter().map(|(_, node)| node).collect()
    }

    /// Whether one of the shard's replicas is on `node`, however far behind it is.
    pub fn has_replica_on(&self, node: NodeId) -> bool {
        self.leader.running.metric(|it| {
            it.membership_config.membership().nodes().any(|(_, member)| member.node == node)
        })
    }

    /// Where the shard's replicas listen, however far behind they are.
    pub fn replica_addresses(&self) -> Vec<std::net::SocketAddr> {
        self.leader.running.metric(|it| {
            it.membership_config.membership().nodes().map(|(_, member)| member.address).collect()
        })
    }

    /// Transfers leadership to the first of `nodes` that can take it, and returns whether another
    /// replica now leads. It does not if that node only half works.
    pub async fn transfer_to(&self, nodes: &[NodeId]) -> bool {
        self.leader.running.transfer_to(nodes).await
    }

    /// Names all the farm's steady nodes, even those that are down. Each call replaces the last.
    /// Nothing commits before the first, or while one of several racks has most of the voters.
    ///
    /// `given_up` has those that have not joined since a forced recovery. Their racks do not count,
    /// or a shard that was forced into one rack could never commit the removal of the other.
    pub fn describe_farm<'a>(
        &self,
        nodes: impl IntoIterator<Item = &'a NodeInfo>,
        given_up: BTreeSet<NodeId>,
    ) {
        self.leader.farm.send_modify(|farm| farm.describe(nodes, given_up));
    }

    /// Names the steady nodes whose joins have yet to commit, oldest first, for the next
    /// [`describe_farm`](Self::describe_farm). Each call replaces the last.
    pub fn expect_joins(&self, joining: Vec<NodeInfo>) {
        self.leader.farm.send_modify(|farm| farm.expect(joining));
    }

    /// Names the nodes that are up, from which to replace a replica whose node stays silent. Each
    /// call replaces the last. A few on each machine are enough.
    pub fn offer_hosts(&self, live: Vec<NodeInfo>) {
        self.leader.farm.send_modify(|farm| farm.offer(&live));
    }

    /// Names the nodes whose replicas are to be replaced although they are sound. Each call replaces
    /// the last.
    pub fn evacuate(&self, nodes: BTreeSet<NodeId>) {
        self.leader.farm.send_modify(|farm| farm.evacuate(nodes));
    }
}

impl<C: LogCommand> Leadership<C> {
    /// Adds `command` to the log, without waiting. A leadership's proposals commit in order and with no
    /// gaps: if one is dropped then so are all later ones, and the leadership ends.
    pub fn propose(&self, command: C) {
        let leader = &self.leader;
        let mut backlog = leader.backlog.lock();
        if *leader.over.borrow() {
            return;
        }
        match backlog.push(&command) {
            Ok(()) => leader.proposed.notify_one(),
            Err(reason) => {
                tracing::error!("ending a leadership: {reason}");
                leader.end();
            }
        }
    }
}

/// What a [`Leadership`] shares with the task that serves it.
pub(super) struct LeaderState {
    pub leadership_id: u64,
    pub raft_term: u64,
    pub running: Arc<RunningReplica>,
    pub farm: watch::Sender<Farm>,
    pub room_bytes: Mutex<Option<u64>>,
    pub commit_gap: Mutex<Duration>,
    backlog: Mutex<ProposalBacklog>,
    proposed: Notify,
    over: watch::Sender<bool>,
}

impl LeaderState {
    pub fn new(
        running: Arc<RunningReplica>,
        config: &ConsensusConfig,
        raft_term: u64,
        leadership_id: u64,
    ) -> Arc<Self> {
        let farm = watch::Sender::new(Farm::new(config.clone()));
        Arc::new(Self {
            leadership_id,
            raft_term,
            running,
            farm,
            room_bytes: Mutex::default(),
            commit_gap: Mutex::default(),
            backlog: Mutex::default(),
            proposed: Notify::new(),
            over: watch::Sender::new(false),
        })
    }

    /// The rack or machine that has most of the voters, although the farm has another.
    pub fn majority_holder(&self) -> Option<String> {
        let members = self.running.metric(|it| it.membership_config.clone());
        // A cluster of one node cannot grow, and promises nothing of a second.
        let may_grow = self.running.planned_count > 1;
        self.farm
            .borrow()
            .majority_holder(members.membership())
            .filter(|_| may_grow)
            .map(Into::into)
    }

    /// Waits until any majority of the voters is in two racks or on two machines, if the farm has two.
    /// This keeps promise 1 for small results and pins, which are only in the log.
    pub async fn until_spread(&self) {
        let mut farm = self.farm.subscribe();
        while !farm.borrow_and_update().is_described || self.majority_holder().is_some() {
            _ = timeout(HEARTBEAT / 5, farm.changed()).await;
        }
    }

    pub fn end(&self) {
        self.over.send_replace(true);
    }

    pub async fn ended(&self) {
        _ = self.over.subscribe().wait_for(|&over| over).await;
    }

    /// Waits until the pending proposals take `least_bytes`, and returns the oldest batch, encoded
    /// as a list. Cancel-safe.
    pub async fn next_batch(&self, least_bytes: usize) -> Bytes {
        loop {
            if let Some(batch) = self.backlog.lock().pop(least_bytes) {
                return batch;
            }
            self.proposed.notified().await;
        }
    }
}

/// Proposals that Raft has not been given yet.
#[derive(Default)]
struct ProposalBacklog {
    /// Each is a count of commands, and their encodings.
    batches: VecDeque<(usize, Vec<u8>)>,
    total_bytes: usize,
}

impl ProposalBacklog {
    fn push(&mut self, command: &impl LogCommand) -> Result<(), String> {
        let open = self.batches.pop_back_if(|(_, encoded)| encoded.len() < BATCH_BYTES);
        let (count, encoded) = open.unwrap_or_default();
        let before_bytes = encoded.len();
        let encoded = postcard::to_io(command, encoded).map_err(|error| error.to_string())?;
        let command_bytes = encoded.len() - before_bytes;
        if command_bytes > MAX_COMMAND_BYTES {
            return Err(format!("a command of {command_bytes} bytes is too large"));
        }
        self.batches.push_back((count + 1, encoded));
        self.total_bytes += command_bytes;
        match self.total_bytes > MAX_BACKLOG_BYTES {
            true => Err("proposals are arriving faster than they commit".into()),
            false => Ok(()),
        }
    }

    fn pop(&mut self, least_bytes: usize) -> Option<Bytes> {
        let (count, encoded) = self.batches.pop_front_if(|_| self.total_bytes >= least_bytes)?;
        self.total_bytes -= encoded.len();
        let mut prefix = [0; 10];
        let prefix = postcard::to_slice(&count, &mut prefix).expect("a varint fits in ten bytes");
        Some([prefix, encoded.as_slice()].concat().into())
    }
}
