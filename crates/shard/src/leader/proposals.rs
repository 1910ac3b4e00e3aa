//! Proposes changes to the shard's log, and remembers what to do when each of them commits.
//!
//! A leader's proposals commit in order and with no gaps. So a queue is enough to match each committed
//! entry with its [`AfterCommit`].

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    time::Duration,
};

use kiln_catalog::{Catalog, Command};
use kiln_consensus::Leadership;
use kiln_ledger::{LedgerCommand, Submission};
use kiln_protocol::{
    audit::{AuditEvent, Category},
    events::{Action, AttemptEvent},
    session::{Hello, SessionId, too_large_to_log},
};
use kiln_types::{AttemptId, HoldEpoch, Incarnation, JobId, NodeId, NodeInfo, NodeRef, TaskId};
use tokio::time::Instant;

use super::{SubmitReply, message::ReplySender, sessions::Orders};
use crate::{
    ShardEntry, audit::AuditLog, clock::LeaderClock, log_budget::Reservation, state::StateChange,
};

/// What to do once a proposal has committed, and its effects have been acted on.
pub(super) enum AfterCommit {
    Nothing,
    /// Tell the caller.
    Reply(ReplySender<()>),
    /// The node has joined the roster, so open its session.
    Welcome {
        hello: Box<Hello>,
        orders: Orders,
        reply: ReplySender<SessionId>,
    },
    /// The node has been marked as down.
    Lost(NodeRef),
    /// A batch of a node's events is in the ledger.
    Applied(AppliedEvents),
    /// These attempts have been taken from the node, so stop them there.
    Released(NodeRef, Vec<AttemptId>),
    /// Tell the scheduler that its assignments have committed.
    Assigned(Vec<(TaskId, NodeRef)>),
    /// Tell the scheduler that its speculative attempt on this node has committed.
    Speculated(NodeId),
    /// Tell the scheduler that these tasks have taken their earlier results.
    Reused(Vec<TaskId>),
    /// Tell the client whether the ledger accepted the job.
    Submitted(Box<Submission>, ReplySender<SubmitReply>),
    /// Start to wait until the client's cancel can be acknowledged.
    Cancelled(TaskId, ReplySender<()>),
    /// One step in cancelling a large job is done.
    Swept(JobId),
    /// A step in draining the node is done.
    Drained(NodeId, ReplySender<()>),
    /// The registry has changed. If that revoked a credential, tell every node.
    Registered {
        revoked: Option<kiln_net::Principal>,
        reply: ReplySender<()>,
    },
    /// Give the caller the catalog's answer.
    CatalogWritten(ReplySender<kiln_catalog::Reply>),
}

/// What the leader needs to remember of one batch of a node's events.
pub(super) struct AppliedEvents {
    pub(super) node: NodeId,
    pub(super) session: SessionId,
    /// The number of the batch's last event.
    pub(super) through: u64,
    /// Whether the node is waiting to hear that the batch has been applied.
    pub(super) is_awaited: bool,
    /// The tasks that the batch spawns, and those that it cancels, each with its parent's attempt.
    pub(super) children: Vec<TaskId>,
    pub(super) cancels: Vec<(AttemptId, TaskId)>,
    /// The attempts whose node waits to hear whether their outcomes are accepted.
    pub(super) offers: Vec<AttemptId>,
    /// The tasks to whose event histories the batch adds.
    pub(super) recorders: Vec<TaskId>,
}

pub(super) struct Proposals {
    leadership: Leadership<ShardEntry>,
    /// When this leadership began, by the monotonic clock and by the wall clock.
    began: Instant,
    began_unix: Duration,
    clock: LeaderClock,
    /// What that said in the latest proposal.
    latest_reading: Duration,
    /// One for each proposal that has not committed, in order, with any room that it takes up in the log.
    pending: VecDeque<(AfterCommit, Option<Reservation>)>,
    /// For each node with a join among those, how many it has, and the incarnation in the latest.
    joins: BTreeMap<NodeId, (usize, Incarnation)>,
    /// What a later incarnation of such a node said, whose hello was dropped for the time being.
    deferred_joins: BTreeMap<NodeId, NodeInfo>,
    /// The only pending proposal, if it is being held back until this task has been looked up.
    held: Option<(TaskId, ShardEntry)>,
    /// This leader has proposed to close the epochs before this one.
    oldest_open_epoch: HoldEpoch,
}

impl Proposals {
    pub(super) fn new(
        leadership: Leadership<ShardEntry>,
        began_unix: Duration,
        clock: LeaderClock,
    ) -> Self {
        let (began, pending, oldest_open_epoch) = (Instant::now(), VecDeque::new(), HoldEpoch(0));
        let (latest_reading, held) = (Duration::ZERO, None);
        Self {
            leadership,
            began,
            began_unix,
            clock,
            latest_reading,
            pending,
            joins: BTreeMap::new(),
            deferred_joins: BTreeMap::new(),
            held,
            oldest_open_epoch,
        }
    }

    /// What the shard's clock says.
    pub(super) fn clock(&self) -> Duration {
        self.clock.now()
    }

    /// Whether an entry that has yet to commit will take the ledger's clock to `time`.
    pub(super) fn will_reach(&self, time: Duration) -> bool {
        !self.pending.is_empty() && self.latest_reading >= time
    }

    /// Whether a reference that is proposed now will commit before `epoch` is closed, and so before
    /// the scan that could take its objects for garbage. Every new reference must pass this.
    pub(super) fn is_in_time(&self, catalog: &Catalog, epoch: HoldEpoch) -> bool {
        catalog.is_open(epoch) && epoch >= self.oldest_open_epoch
    }

    /// The time that entries are stamped with. Setting the wall clock does not move it within a term.
    pub(super) fn unix_us(&self) -> u64 {
        (self.began_unix + self.began.elapsed()).as_micros() as u64
    }

    /// Commands that are too large for one entry of the log take several.
    pub(super) fn propose(&mut self, mut commands: Vec<LedgerCommand>, then: AfterCommit) {
        if commands.len() > 1 && too_large_to_log(&commands).is_some() {
            let later = commands.split_off(commands.len() / 2);
            self.propose(commands, AfterCommit::Nothing);
            return self.propose(later, then);
        }
        self.propose_change(StateChange::Ledger(commands), then);
    }

    pub(super) fn propose_change(&mut self, change: StateChange, then: AfterCommit) {
        self.release_held();
        if let StateChange::Catalog(Command::CloseEpochsBefore(epoch)) = change {
            self.oldest_open_epoch = self.oldest_open_epoch.max(epoch);
        }
        let entry = self.enter(change, then);
        self.leadership.propose(entry);
    }

    /// Proposes a record of the event, if there is one, ahead of whatever is proposed next.
    pub(super) fn audit(&mut self, log: &AuditLog, event: Option<AuditEvent>) {
        let Some(event) = event else { return };
        // Repeated reads are left out here. Whether a *change* is a retry may depend on records that
        // have not committed, so that is judged only as it is applied.
        if event.action.category() != Category::Access
            || !log.has_recent_record(&event, self.unix_us())
        {
            self.propose_audit(event, AfterCommit::Nothing);
        }
    }

    pub(super) fn propose_audit(&mut self, event: AuditEvent, then: AfterCommit) {
        self.propose_change(StateChange::Audit { event, unix_us: self.unix_us() }, then);
    }

    /// Takes attempts away from `node`, so that their tasks wait again.
    pub(super) fn propose_release(&mut self, node: NodeRef, attempts: Vec<AttemptId>) {
        let release =
            |&attempt| LedgerCommand::Attempt(AttemptEvent { attempt, action: Action::Release });
        if !attempts.is_empty() {
            self.propose(
                attempts.iter().map(release).collect(),
                AfterCommit::Released(node, attempts),
            );
        }
    }

    /// Proposes commands that only create tasks. `looked_up` is the first of those tasks, if a
    /// reusable result is being looked for on its behalf.
    ///
    /// The answer will lead to another proposal very soon, which would have to wait for an fsync that
    /// began now. So on an idle log the commands are held until that answer, any other proposal or a tick.
    pub(super) fn propose_creation(
        &mut self,
        looked_up: Option<TaskId>,
        commands: Vec<LedgerCommand>,
        then: AfterCommit,
    ) {
        match looked_up.filter(|_| self.pending.is_empty() && too_large_to_log(&commands).is_none())
        {
            Some(task) => self.held = Some((task, self.enter(StateChange::Ledger(commands), then))),
            None => self.propose(commands, then),
        }
    }

    /// The task whose lookup a proposal is being held for.
    pub(super) fn held_for(&self) -> Option<TaskId> {
        self.held.as_ref().map(|&(task, _)| task)
    }

    pub(super) fn release_held(&mut self) {
        if let Some((_, entry)) = self.held.take() {
            self.leadership.propose(entry);
        }
    }

    /// Keeps `room` reserved until all that has been proposed so far has committed.
    pub(super) fn keep_until_committed(&mut self, room: Reservation) {
        if let Some((_, kept @ None)) = self.pending.back_mut() {
            *kept = Some(room);
        }
    }

    /// Takes the oldest proposal, which has just committed.
    pub(super) fn pop_committed(&mut self) -> (AfterCommit, Option<Reservation>) {
        let oldest = self.pending.pop_front().expect("every entry of this term was proposed here");
        if let AfterCommit::Welcome { hello, .. } = &oldest.0
            && let Entry::Occupied(mut joins) = self.joins.entry(hello.info.node.id)
        {
            match joins.get().0 {
                1 => _ = self.deferred_joins.remove(&joins.remove_entry().0),
                _ => joins.get_mut().0 -= 1,
            }
        }
        oldest
    }

    /// The latest incarnation of `node` whose join has been proposed and has not yet committed.
    pub(super) fn joining(&self, node: NodeId) -> Option<Incarnation> {
        self.joins.get(&node).map(|&(_, incarnation)| incarnation)
    }

    /// The nodes whose hello waits for their join to commit.
    pub(super) fn unwelcomed_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.joins.keys().copied()
    }

    /// What those nodes said of themselves, oldest first.
    pub(super) fn pending_joins(&self) -> impl Iterator<Item = &NodeInfo> {
        let proposed = self.pending.iter().filter_map(|(then, _)| match then {
            AfterCommit::Welcome { hello, .. } => Some(&hello.info),
            _ => None,
        });
        proposed.chain(self.deferred_joins.values())
    }

    /// Notes a join that can be proposed only once its node's earlier one has committed.
    pub(super) fn defer_join(&mut self, info: NodeInfo) {
        self.deferred_joins.insert(info.node.id, info);
    }

    fn enter(&mut self, change: StateChange, then: AfterCommit) -> ShardEntry {
        if let AfterCommit::Welcome { hello, .. } = &then {
            let NodeRef { id, incarnation, .. } = hello.info.node;
            let earlier_count = self.joins.get(&id).map_or(0, |joins| joins.0);
            self.joins.insert(id, (earlier_count + 1, incarnation));
        }
        self.pending.push_back((then, None));
        self.latest_reading = self.clock();
        ShardEntry::new(self.leadership.term(), self.unix_us(), self.latest_reading, change)
    }
}
