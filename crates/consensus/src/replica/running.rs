//! A replica that is taking part in Raft.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use openraft::{Instant as _, ReadPolicy, ServerState, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::{
    config::HEARTBEAT,
    peers::wire::{Standing, Transfer},
    raft::{LogId, Member, Metrics, Raft, ReplicaId},
    storage::Log,
};

pub(crate) struct Running {
    pub raft: Raft,
    pub log: Log,
    pub contacts: Vec<Member>,
    /// The pieces so far of a leader's snapshot.
    pub incoming: Mutex<Option<(Transfer, Vec<u8>)>>,
    /// Signalled when the log has grown enough for a snapshot.
    pub growth: Arc<Notify>,
    /// Held by a leader while it changes the membership.
    pub changing: tokio::sync::Mutex<()>,
    /// See [`Floor::log`](crate::recovery::Floor::log). It is cleared once it has been reached.
    floor: Mutex<Option<LogId>>,
}

impl Running {
    pub fn new(
        raft: Raft,
        log: Log,
        contacts: Vec<Member>,
        floor: Option<LogId>,
        growth: Arc<Notify>,
    ) -> Self {
        let (incoming, changing) = Default::default();
        Self { raft, log, contacts, incoming, growth, changing, floor: Mutex::new(floor) }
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

    /// With the vote that a replica starts from, this is where an old disk is kept from losing a
    /// committed command.
    pub fn may_vote_for(&self, candidate_last: Option<LogId>) -> bool {
        candidate_last >= *self.floor.lock()
    }

    pub fn is_behind(&self) -> bool {
        self.floor.lock().is_some()
    }

    /// Every survey gives a safe floor, and an earlier one may name an entry that has been lost.
    pub fn lower_floor(&self, lower: Option<LogId>) {
        let mut floor = self.floor.lock();
        *floor = floor.min(lower);
    }

    /// Lets the replica campaign once it has caught up.
    pub async fn open_at_floor(&self) -> Infallible {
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

    /// Asks Raft itself, since its metrics may lag behind what it has sent.
    pub async fn standing(&self) -> Option<Standing> {
        let (id, heard) = (self.id(), self.silence().is_some_and(|it| it < HEARTBEAT * 3 / 2));
        let floor = *self.floor.lock();
        let standing = self.raft.with_raft_state(move |state| Standing {
            id,
            floor,
            vote: Some(*state.vote_ref()),
            last: state.log_ids.last().copied(),
            members: state.membership_state.effective().membership().clone(),
            led: heard || state.server_state == ServerState::Leader,
        });
        standing.await.ok()
    }

    /// All that it can have promised, once Raft has stopped. It needs nothing of the disk.
    pub fn last_standing(&self) -> Standing {
        let (snapshot, members) = self.metric(|it| (it.snapshot, it.membership_config.clone()));
        let (last, members) = (self.log.last_durable().max(snapshot), members.membership().clone());
        Standing { id: self.id(), vote: self.log.vote(), last, floor: None, members, led: false }
    }

    /// The term in which a quorum, asked now, says that this replica leads.
    pub async fn confirmed_term(&self) -> Option<u64> {
        let confirmed = self.raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
        Some(**confirmed.read_log_id().committed_leader_id())
    }

    /// Whether the replica `id`, which exists already, is sure never to be a member again. Only
    /// the leader that had a replica made ever adds it, so a later leader can tell.
    pub async fn is_outsider(&self, id: ReplicaId) -> bool {
        let Ok(_steady) = self.changing.try_lock() else { return false };
        self.is_outsider_while_steady(id).await
    }

    /// As [`Self::is_outsider`], for the holder of `changing`.
    pub async fn is_outsider_while_steady(&self, id: ReplicaId) -> bool {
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
