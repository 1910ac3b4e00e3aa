//! Takes each cancel from its commit to its acknowledgement.
//!
//! The ledger cancels a large job in a *sweep* of many commands, which are proposed here one at a
//! time. Once every attempt below the cancelled task has been fenced, the cancel waits in `fences`
//! until no node can start any of them, and the nodes in reach have stopped them.

mod fences;

use std::collections::BTreeMap;

use kiln_ledger::{Ledger, LedgerCommand};
use kiln_protocol::{control::StopFenced, session::SessionId};
use kiln_types::{AttemptId, JobId, NodeId, NodeRef, TaskId};
use tokio::{sync::oneshot, time::Instant};

use self::fences::Fences;
use super::{AfterCommit, LeaderIo, Proposals, leases::Grant};

/// Who waits for a cancel to be acknowledged.
pub(super) enum Requester {
    Client(oneshot::Sender<()>),
    /// A parent on this node has cancelled its child.
    Node {
        node: NodeId,
        session: SessionId,
        parent: AttemptId,
        child: TaskId,
    },
}

#[derive(Default)]
pub(super) struct Cancels {
    fences: Fences,
    /// Only one step of a sweep is proposed at a time, so that other commands wait for no more than that.
    is_sweep_step_pending: bool,
    /// The job of the latest step. Jobs take turns.
    last_swept: Option<JobId>,
    /// The cancels whose tasks have yet to end.
    waiting_for_sweep: BTreeMap<JobId, BTreeMap<TaskId, Vec<Requester>>>,
}

impl Cancels {
    /// A new leader must assume that every node holds a fenced attempt. `grants` has the latest that
    /// each node may have been given by the previous leader.
    pub(super) fn new(grants: impl Iterator<Item = (NodeRef, Grant)>, now: Instant) -> Self {
        let mut cancels = Self::default();
        grants.for_each(|(node, grant)| cancels.fences.add(node, None, grant, now));
        cancels
    }

    /// `node` may start or run the fenced `attempt` under `grant`, until it confirms.
    pub(super) fn add_fence(&mut self, node: NodeRef, attempt: AttemptId, grant: Grant) {
        self.fences.add(node, Some(attempt), grant, Instant::now());
    }

    /// The call that stops what `node` has yet to confirm that it has stopped.
    pub(super) fn unconfirmed_stops(
        &self,
        io: &LeaderIo,
        ledger: &Ledger,
        node: NodeRef,
    ) -> StopFenced {
        let could_be_any = self.fences.attempts_on(node).any(|attempt| attempt.is_none());
        let member = ledger.roster().member(node.id).filter(|_| could_be_any);
        StopFenced {
            shard: io.shard,
            leader: io.me,
            attempts: self.fences.attempts_on(node).flatten().collect(),
            live: member.map(|member| (node.id, member.attempts.iter().copied().collect())),
        }
    }

    /// Whether `node` has yet to confirm that it has stopped `attempt`, and its lease may not have ended.
    pub(super) fn is_unconfirmed(&self, node: NodeRef, attempt: AttemptId) -> bool {
        self.fences.attempts_on(node).any(|it| it.is_none_or(|it| it == attempt))
    }

    /// The number that a node must echo to confirm all its fences so far.
    pub(super) fn latest_fence(&self) -> u64 {
        self.fences.latest()
    }

    pub(super) fn confirm_fences(&mut self, node: NodeRef, through: u64) {
        self.fences.confirm(node, through);
    }

    /// `node` may have gone out of reach, so its fences must be looked at in the next review.
    pub(super) fn review_soon(&mut self, node: NodeRef) {
        self.fences.review_soon(node);
    }

    pub(super) fn is_any_waiting(&self) -> bool {
        self.fences.is_any_waiting() || !self.waiting_for_sweep.is_empty()
    }

    /// Decides afresh which fences hold cancels up. Call this on each tick.
    ///
    /// Returns the nodes that it has looked at, each with whether it is late to confirm a fence. The leader must
    /// find out whether the late ones are in reach.
    pub(super) fn review_fences(
        &mut self,
        now: Instant,
        is_out_of_reach: impl Fn(NodeRef) -> bool,
    ) -> Vec<(NodeRef, bool)> {
        self.fences.review(now, is_out_of_reach)
    }

    /// A cancel of `task` has committed.
    pub(super) fn on_committed(&mut self, ledger: &Ledger, task: TaskId, requester: Requester) {
        let is_open = ledger.task(task).is_some_and(|it| it.outcome().is_none());
        if is_open && ledger.is_being_swept(task.job) {
            let waiting = self.waiting_for_sweep.entry(task.job).or_default();
            waiting.entry(task).or_default().push(requester);
        } else {
            self.fences.wait(task.job, requester);
        }
    }

    /// A task ends after its descendants, so the fences of all their attempts have been added.
    pub(super) fn on_ended(&mut self, ledger: &Ledger, task: TaskId) {
        let waiting = self.waiting_for_sweep.get_mut(&task.job).and_then(|it| it.remove(&task));
        waiting.into_iter().flatten().for_each(|it| self.on_committed(ledger, task, it));
    }

    /// Proposes the next step of a sweep, if one is due.
    pub(super) fn continue_sweeps(&mut self, ledger: &Ledger, proposals: &mut Proposals) {
        if self.is_sweep_step_pending {
            return;
        }
        let later = ledger.jobs_being_swept().find(|&job| Some(job) > self.last_swept);
        if let Some(job) = later.or_else(|| ledger.jobs_being_swept().next()) {
            self.is_sweep_step_pending = true;
            self.last_swept = Some(job);
            proposals.propose(vec![LedgerCommand::Sweep(job)], AfterCommit::Swept(job));
        }
    }

    pub(super) fn on_swept(&mut self, ledger: &Ledger, job: JobId) {
        self.is_sweep_step_pending = false;
        if !ledger.is_being_swept(job) {
            let waiting = self.waiting_for_sweep.remove(&job).unwrap_or_default();
            waiting.into_values().flatten().for_each(|it| self.fences.wait(job, it));
        }
    }

    /// Takes the cancels that may now be acknowledged.
    pub(super) fn take_due(&mut self) -> Vec<Requester> {
        self.fences.take_due()
    }
}
