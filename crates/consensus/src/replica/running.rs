//! A replica that is taking part in Raft.

use std::{
    convert::Infallible,
    future::pending,
    net::SocketAddr,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use kiln_net::Network;
use kiln_types::{NodeId, ShardIdentity};
use openraft::{Instant as _, ReadPolicy, ServerState, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use super::{fitness::HandOvers, placement::SizeRange, state_machine::Raft};
use crate::{
    ConsensusConfig,
    config::{HEARTBEAT, QUORUM_TIMEOUT},
    lineage::{Lineage, MembersNote},
    peers::{
        Peers,
        wire::{ReplicaProgress, SnapshotId},
    },
    raft::{LogId, Membership, Metrics, RaftMember, ReplicaId},
    recovery::{Floor, lending::Loan, rule},
    storage::{Commit, RaftLog, ReplicaIdentity},
};

pub(crate) struct RunningReplica {
    pub raft: Raft,
    pub log: RaftLog,
    pub node: NodeId,
    pub network: Network,
    pub shard: ShardIdentity,
    pub lineage: Lineage,
    /// See [`ReplicaIdentity::planned_count`].
    pub planned_count: usize,
    pub contacts: Vec<RaftMember>,
    /// The pieces so far of a leader's snapshot.
    pub incoming: Mutex<Option<(SnapshotId, Vec<u8>)>>,
    /// Signalled when the log has grown enough for a snapshot.
    pub growth: Arc<Notify>,
    /// Held by a leader while it changes the membership.
    pub changing: tokio::sync::Mutex<()>,
    /// Set by the watchdog, when no other replica has answered its probes.
    pub is_alone: AtomicBool,
    /// Whether it has found itself unfit to lead, and lets the others elect one of themselves.
    pub abstains: AtomicBool,
    pub hand_overs: Mutex<HandOvers>,
    /// The rack or machine that has most of the voters, and any reason why it must, while this leader
    /// holds commands back for that.
    pub majority_holder: Mutex<Option<String>>,
    /// The last commit that it was told of and lacked, and who has it. See [`super::fork`].
    pub(super) missing_commit: watch::Sender<Option<(Commit, Option<SocketAddr>)>>,
    /// The term of the latest leader whose log contradicts this replica's commits.
    pub(super) forked_term: Mutex<Option<u64>>,
    /// See [`ReplicaIdentity::owed`].
    owed: Option<LogId>,
    /// See [`rule::Floor::log`]. It is cleared once it has been reached.
    floor: Mutex<Option<LogId>>,
}

impl RunningReplica {
    pub fn new(
        raft: Raft,
        log: RaftLog,
        peers: &Peers,
        identity: ReplicaIdentity,
        floor: Option<LogId>,
        growth: Arc<Notify>,
    ) -> Self {
        Self {
            raft,
            log,
            node: peers.me.node,
            network: peers.network.clone(),
            shard: identity.shard,
            lineage: identity.lineage(),
            planned_count: identity.planned_count,
            owed: identity.owed,
            contacts: identity.contacts,
            incoming: Mutex::default(),
            growth,
            changing: tokio::sync::Mutex::default(),
            is_alone: AtomicBool::new(false),
            abstains: AtomicBool::new(false),
            hand_overs: Mutex::default(),
            majority_holder: Mutex::default(),
            missing_commit: watch::Sender::default(),
            forked_term: Mutex::default(),
            floor: Mutex::new(floor),
        }
    }

    pub fn id(&self) -> ReplicaId {
        *self.raft.node_id()
    }

    pub fn metric<T>(&self, read: impl FnOnce(&Metrics) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// The newest membership in its log.
    pub fn members(&self) -> Membership {
        self.metric(|it| it.membership_config.membership().clone())
    }

    pub(super) fn size_range(&self, config: &ConsensusConfig) -> SizeRange {
        SizeRange::new(self.planned_count, config.adds_fourth_replica)
    }

    /// How much of this leader's log the replica `id` is known to hold.
    pub fn matched(&self, id: ReplicaId) -> Option<LogId> {
        self.metric(|it| *it.replication.as_ref()?.get(&id)?)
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

    /// Whether `loan` fits its log, and brings that nearer to its floor.
    pub fn may_borrow(&self, loan: &Loan) -> bool {
        let mut log = self.log.contents();
        rule::may_borrow(log.last(), loan.entries.last().map(|it| it.log_id), *self.floor.lock())
            && log.splice(loan.prev_log_id, loan.entries.clone()).is_some()
    }

    /// The most that it has ever promised, once Raft has stopped.
    pub fn promised(&self) -> Floor {
        let progress = self.last_progress();
        Floor { term: progress.term(), log: progress.last.max(*self.floor.lock()) }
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
        let (id, lineage) = (self.id(), self.lineage.clone());
        let (planned_count, owed, committed) =
            (self.planned_count, self.owed, self.log.last_commit());
        let (floor, silence) = (*self.floor.lock(), self.silence().unwrap_or(Duration::MAX));
        let is_held = self.majority_holder.lock().is_some();
        let progress = self.raft.with_raft_state(move |state| {
            let (last, leads) =
                (state.log_ids.last().copied(), state.server_state == ServerState::Leader);
            ReplicaProgress {
                id,
                lineage,
                planned_count,
                vote: Some(*state.vote_ref()),
                last,
                committed,
                members: state.membership_state.effective().membership().clone(),
                led: leads || silence < HEARTBEAT * 3 / 2,
                has_quorum: leads && silence < QUORUM_TIMEOUT && !is_held,
                is_recovered: floor.is_none(),
                has_gap: floor.is_some() && last < owed,
            }
        });
        progress.await.ok()
    }

    /// Its progress after Raft has stopped, which covers all that it can have promised. This does
    /// not touch the disk.
    pub fn last_progress(&self) -> ReplicaProgress {
        let (snapshot, members) = self.metric(|it| (it.snapshot, it.membership_config.clone()));
        let (last, members) = (self.log.last_durable().max(snapshot), members.membership().clone());
        let (id, lineage, vote) = (self.id(), self.lineage.clone(), self.log.vote());
        let committed = self.log.last_commit();
        ReplicaProgress {
            id,
            lineage,
            vote,
            last,
            committed,
            members,
            ..ReplicaProgress::default()
        }
    }

    /// The term in which a quorum, asked now, says that this replica leads.
    pub async fn confirmed_term(&self) -> Option<u64> {
        let confirmed = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
        Some(**confirmed.read_log_id().committed_leader_id())
    }

    /// The committed members, if the replica `id`, which exists already, is sure never to be one again.
    /// Only the leader that had a replica made ever adds it, so a later leader can tell.
    pub async fn confirm_removal(&self, id: ReplicaId) -> Option<MembersNote> {
        let _changing = self.changing.try_lock().ok()?;
        self.confirm_removal_locked(Some(id)).await
    }

    /// As [`Self::confirm_removal`], for the holder of `changing`. With no `id`, it confirms only the members.
    pub async fn confirm_removal_locked(&self, id: Option<ReplicaId>) -> Option<MembersNote> {
        let outside_in_term = || {
            self.metric(|it| {
                let (term, members) = (it.current_term, it.membership_config.clone());
                let settled = it.state == ServerState::Leader
                    && it.last_applied.is_some_and(|last| *last.leader_id == term)
                    && members.log_id() <= &it.last_applied;
                let is_outside = id.is_none_or(|id| members.get_node(&id).is_none());
                (settled && is_outside).then_some((term, members))
            })
        };
        let (term, _) = outside_in_term()?;
        self.confirmed_term().await.filter(|&it| it == term)?;
        let (_, stored) = outside_in_term().filter(|it| it.0 == term)?;
        let (members, committed) = (stored.membership().clone(), *stored.log_id());
        Some(MembersNote { lineage: self.lineage.clone(), members, committed })
    }
}
