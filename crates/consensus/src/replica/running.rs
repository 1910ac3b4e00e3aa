//! A replica that is taking part in Raft.

use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use kiln_types::{NodeId, ShardIdentity};
use openraft::{Instant as _, ReadPolicy, ServerState, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use super::state_machine::Raft;
use crate::{
    config::HEARTBEAT,
    peers::wire::{ReplicaProgress, SnapshotId},
    raft::{LogId, Metrics, RaftMember, ReplicaId},
    recovery::rule,
    storage::{RaftLog, ReplicaIdentity},
};

pub(crate) struct RunningReplica {
    pub raft: Raft,
    pub log: RaftLog,
    pub node: NodeId,
    pub shard: ShardIdentity,
    pub contacts: Vec<RaftMember>,
    /// The pieces so far of a leader's snapshot.
    pub incoming: Mutex<Option<(SnapshotId, Vec<u8>)>>,
    /// Signalled when the log has grown enough for a snapshot.
    pub growth: Arc<Notify>,
    /// Held by a leader while it changes the membership.
    pub changing: tokio::sync::Mutex<()>,
    /// Set by the watchdog, when no other replica has answered its probes.
    pub is_alone: AtomicBool,
    /// Set by an operator, while it is below its floor and has no leader.
    pub is_forced: AtomicBool,
    /// See [`rule::Floor::log`]. It is cleared once it has been reached.
    floor: Mutex<Option<LogId>>,
}

impl RunningReplica {
    pub fn new(
        raft: Raft,
        log: RaftLog,
        node: NodeId,
        ReplicaIdentity { shard, contacts, .. }: ReplicaIdentity,
        floor: Option<LogId>,
        growth: Arc<Notify>,
    ) -> Self {
        Self {
            raft,
            log,
            node,
            shard,
            contacts,
            incoming: Mutex::default(),
            growth,
            changing: tokio::sync::Mutex::default(),
            is_alone: AtomicBool::new(false),
            is_forced: AtomicBool::new(false),
            floor: Mutex::new(floor),
        }
    }

    pub fn id(&self) -> ReplicaId {
        *self.raft.node_id()
    }

    pub fn metric<T>(&self, read: impl FnOnce(&Metrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// Waits for Raft to stop by itself, and says why.
    pub async fn failure(&self) -> String {
        let mut changes = self.raft.server_metrics();
        while changes.changed().await.is_ok() {}
        let cause = self.metric(|it| it.running_state.clone().err());
        cause.map_or_else(|| "Raft stopped".into(), |cause| cause.to_string())
    }

    /// Whether the floor allows a vote for this candidate. This check and
    /// [`Floor::vote`](crate::recovery::Floor::vote) are what keep a rolled-back disk from losing a
    /// committed command.
    pub fn may_vote_for(&self, candidate_last: Option<LogId>) -> bool {
        rule::may_vote(*self.floor.lock(), candidate_last)
    }

    /// Whether its log has yet to reach its floor.
    pub fn is_behind(&self) -> bool {
        self.floor.lock().is_some()
    }

    /// Lowers the floor to `lower`. Every complete search gives a safe floor, and an earlier one
    /// may name an entry that has since been lost.
    pub fn lower_floor(&self, lower: Option<LogId>) {
        let mut floor = self.floor.lock();
        *floor = floor.min(lower);
    }

    /// Lets the replica campaign once it has caught up.
    pub async fn enable_elections_at_floor(&self) -> Infallible {
        while !self.may_vote_for(self.log.last_durable()) {
            sleep(HEARTBEAT / 5).await;
        }
        self.lower_floor(None);
        self.raft.runtime_config().elect(true);
        pending().await
    }

    /// How long since a leader was heard from, or since a quorum was if this is the leader.
    pub fn silence(&self) -> Option<Duration> {
        self.metric(|it| match it.state {
            ServerState::Leader if it.membership_config.voter_ids().eq([it.id]) => {
                Some(Duration::ZERO)
            }
            ServerState::Leader => it.last_quorum_acked.map(|at| at.elapsed()),
            _ => it.last_leader_contact.map(|at| at.elapsed()),
        })
    }

    /// How long ago this leader sent the last message that the replica `id` has answered.
    pub fn silence_of(&self, id: ReplicaId) -> Option<Duration> {
        let heard = self.metric(|it| *it.heartbeat.as_ref()?.get(&id)?);
        if id == self.id() { Some(Duration::ZERO) } else { heard.map(|at| at.elapsed()) }
    }

    /// Asks Raft itself, since its metrics may lag behind what it has sent.
    pub async fn progress(&self) -> Option<ReplicaProgress> {
        let (id, heard) = (self.id(), self.silence().is_some_and(|it| it < HEARTBEAT * 3 / 2));
        let (floor, origin) = (*self.floor.lock(), Some(self.shard.origin));
        let progress = self.raft.with_raft_state(move |state| ReplicaProgress {
            id,
            origin,
            floor,
            vote: Some(*state.vote_ref()),
            last: state.log_ids.last().copied(),
            members: state.membership_state.effective().membership().clone(),
            led: heard || state.server_state == ServerState::Leader,
        });
        progress.await.ok()
    }

    /// Its progress after Raft has stopped, which covers all that it can have promised. This does
    /// not touch the disk.
    pub fn last_progress(&self) -> ReplicaProgress {
        let (snapshot, members) = self.metric(|it| (it.snapshot, it.membership_config.clone()));
        let (last, members) = (self.log.last_durable().max(snapshot), members.membership().clone());
        ReplicaProgress {
            id: self.id(),
            origin: Some(self.shard.origin),
            vote: self.log.vote(),
            last,
            floor: None,
            members,
            led: false,
        }
    }

    /// The term in which a quorum, asked now, says that this replica leads.
    pub async fn confirmed_term(&self) -> Option<u64> {
        let confirmed = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
        Some(**confirmed.read_log_id().committed_leader_id())
    }

    /// Whether the replica `id`, which exists already, is sure never to be a member again. Only
    /// the leader that had a replica made ever adds it, so a later leader can tell.
    pub async fn is_removed_for_good(&self, id: ReplicaId) -> bool {
        let Ok(_changing) = self.changing.try_lock() else { return false };
        self.is_removed_for_good_locked(id).await
    }

    /// As [`Self::is_removed_for_good`], for the holder of `changing`.
    pub async fn is_removed_for_good_locked(&self, id: ReplicaId) -> bool {
        let outside_in_term = || {
            self.metric(|it| {
                let settled = it.state == ServerState::Leader
                    && it.last_applied.is_some_and(|last| *last.leader_id == it.current_term)
                    && it.membership_config.log_id() <= &it.last_applied;
                (settled && it.membership_config.get_node(&id).is_none()).then_some(it.current_term)
            })
        };
        let Some(term) = outside_in_term() else { return false };
        self.confirmed_term().await == Some(term) && outside_in_term() == Some(term)
    }
}
