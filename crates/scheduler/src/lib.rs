//! Decides whose task runs next, on which node, and when.
//!
//! Like the ledger, it is a pure state machine: a [`SchedulerEvent`] and the time go in, and [`Decision`]s
//! come out. It does no I/O and reads no clock. Unlike the ledger, it is not replicated. Each new
//! leader of a shard builds its own from the ledger, and from what nodes report as they reconnect.
//!
//! A waiting task is in exactly one of three stages:
//!
//! 1. `reuse` holds a cached task until it is known that no earlier result will do.
//! 2. `placement` holds it until it is the task's turn and some node has room, or until it is `overdue`.
//!    If other shards could want that room too, the task stays until the node has promised it (`asks`).
//! 3. It is being assigned, until the leader reports that the assignment has committed.
//!
//! Start with `tasks`, which moves tasks through those stages. The one exception is in `early_assignment`,
//! where a lone task is assigned while it is still in the first. `quarantine`, `stragglers` and
//! `speculation` keep work away from sick and slow nodes, `moves` takes it off crowded ones, and `gossip`
//! makes fair shares span all shards.
//! `tests/scenarios.rs` shows which decisions follow from which events.

mod adoption;
mod asks;
mod bids;
mod early_assignment;
mod early_queueing;
mod event;
mod fairness;
mod farm;
mod gossip;
mod length;
mod moves;
mod overdue;
mod parents;
mod pending_reason;
mod placement;
mod quarantine;
mod queue;
mod reuse;
mod rooms;
mod shares;
mod speculation;
mod stragglers;
mod tasks;
mod victims;
mod waiting;

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_ledger::{Ledger, RosterMember};
use kiln_protocol::session::FairShareRank;
use kiln_types::{AttemptId, JobId, NodeId, ShardId, TaskId};

use crate::{
    adoption::Adoption,
    bids::Bids,
    early_assignment::EarlyAssignment,
    farm::{Farm, Restriction},
    gossip::GossipExchange,
    length::PathEstimate,
    overdue::Overdue,
    parents::Parents,
    placement::Placement,
    quarantine::Quarantine,
    reuse::ReuseLookups,
    shares::Shares,
    stragglers::Stragglers,
    waiting::{Needs, WaitingTask},
};
pub use crate::{
    event::{Decision, SchedulerEvent},
    fairness::{Policy, UserShare},
    quarantine::{QuarantineReason, Stall},
    reuse::{ReuseRequest, SearchQuery, SearchResult},
    shares::user_id,
};

/// The scheduler of one shard, for one term of its leader.
pub struct Scheduler {
    adoption: Adoption,
    reuse: ReuseLookups,
    early: Option<EarlyAssignment>,
    /// For each root, how many submits have been proposed and have yet to commit.
    uncommitted_submits: HashMap<TaskId, u32>,
    /// Each job's latest child that was not queued when it was proposed, until its spawn has committed.
    last_unqueued: HashMap<JobId, TaskId>,
    placement: Placement,
    /// The tasks whose assignment has been decided, and has not yet committed.
    assigning: HashSet<TaskId>,
    bids: Bids,
    overdue: Overdue,
    /// The attempts that nodes have reported as stranded in this round.
    stranded: Vec<(NodeId, AttemptId)>,
    parents: Parents,
    stragglers: Stragglers,
    quarantine: Quarantine,
    gossip: GossipExchange,
}

impl Scheduler {
    /// The tasks that are in `ledger` already are taken in by [`SchedulerEvent::Adopt`].
    pub fn new(
        shard: ShardId,
        shard_count: u16,
        policy: Arc<Policy>,
        ledger: &Ledger,
        now: Instant,
    ) -> Self {
        let salt = u64::from(shard.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut placement = Placement::new(policy, salt, shard_count > 1);
        let adoption = Adoption::new(ledger, shard, shard_count);
        placement.shares.reserve(adoption.tasks_left());
        Self {
            adoption,
            reuse: ReuseLookups::default(),
            early: None,
            uncommitted_submits: HashMap::new(),
            last_unqueued: HashMap::new(),
            placement,
            assigning: HashSet::new(),
            bids: Bids::default(),
            overdue: Overdue::default(),
            stranded: Vec::new(),
            parents: Parents::default(),
            stragglers: Stragglers::default(),
            quarantine: Quarantine::new(shard),
            gossip: GossipExchange::new(shard, shard_count, now),
        }
    }

    /// Takes in one event, and adds what follows from it to `out`. The caller must carry those
    /// decisions out in order. `ledger` has all that has committed, and `now` never goes back.
    pub fn handle(
        &mut self,
        ledger: &Ledger,
        event: SchedulerEvent,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let Placement { farm, shares, .. } = &mut self.placement;
        match event {
            SchedulerEvent::Adopt => self.adopt_some(ledger, now, out),
            SchedulerEvent::Schedule => self.schedule(ledger, now, out),
            SchedulerEvent::Tick { node_count } => {
                self.quarantine.review_all(ledger, farm, now, out);
                self.reuse.tick(farm.slots() - farm.slots_in_use(), now);
                self.place_overdue(ledger, now, out);
                self.speculate(ledger, now, out);
                self.gossip.tick(&mut self.placement, &mut self.stragglers, node_count, now, out);
            }
            SchedulerEvent::Policy(policy) => shares.set_policy(policy),

            SchedulerEvent::SubmitProposed(job) => self.expect_root(ledger, job, now),
            SchedulerEvent::SpawnProposed { parent, spawn } => {
                self.expect_child(ledger, parent, spawn, now)
            }
            SchedulerEvent::CreationCommitted(task) => self.on_creation_committed(ledger, task),
            SchedulerEvent::Effect(effect) => self.on_effect(ledger, effect, now, out),
            SchedulerEvent::AssignCommitted(placed) => {
                self.on_assign_committed(ledger, placed, now);
                self.settle_early_assignment(ledger, now, out);
            }
            SchedulerEvent::SpeculateCommitted(node) => farm.release_reservation(node),
            // Each of these tasks has now ended, unless its spawn was refused.
            SchedulerEvent::ReuseCommitted(tasks) => {
                for task in tasks {
                    self.reuse.forget(task);
                    // The ledger may have had no room for its result.
                    self.enqueue_if_waiting(ledger, task, now);
                }
            }
            SchedulerEvent::SearchFinished { user, mut found } => {
                if let Some(early) = &mut self.early {
                    early.take_answer(&mut found);
                }
                self.reuse.end_search(&user);
                self.reuse.on_found(ledger, shares, found, now, out);
                self.settle_early_assignment(ledger, now, out);
            }
            SchedulerEvent::Recall { user, tasks } => {
                tasks.iter().for_each(|&task| self.reuse.recall(ledger, shares, user, task, now))
            }

            SchedulerEvent::NodeConnected { member, uptime } => {
                self.on_connected(ledger, member, uptime, now, out)
            }
            SchedulerEvent::SessionStalled(stall) => self.quarantine.on_stall(stall, now),
            SchedulerEvent::NodeDisconnected(node) => {
                self.placement.withdraw_asks_to(node);
                self.placement.farm.remove(node);
                self.quarantine.on_disconnected(node);
            }
            SchedulerEvent::Load { node, load } => farm.report(node, load),
            SchedulerEvent::Answers { node, answers } => {
                self.placement.asks.note_answers(node, answers)
            }
            SchedulerEvent::Computing { node, parents } => {
                self.parents.charge(ledger, shares, node, parents)
            }
            SchedulerEvent::Stranded { node, attempts } => {
                self.stranded.extend(attempts.into_iter().map(|attempt| (node, attempt)))
            }
            SchedulerEvent::FailedChecks { node, failed } => {
                self.quarantine.on_failed_checks(node, failed, now);
                self.quarantine.review(ledger, farm, node, now, out);
            }
            SchedulerEvent::Granted(nodes) => self.bids.renew(&self.placement, nodes, now, out),
            SchedulerEvent::Gossip(gossip) => self.gossip.receive(shares, gossip, now),
        }
    }

    fn on_connected(
        &mut self,
        ledger: &Ledger,
        member: &RosterMember,
        uptime: Duration,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let node = member.info.node.id;
        self.bids.forget(node);
        self.placement.withdraw_asks_to(node);
        let farm = &mut self.placement.farm;
        match member.draining {
            true => farm.remove(node),
            false => farm.add(member.info.clone()),
        }
        self.quarantine.on_connected(node, uptime, now);
        self.quarantine.review(ledger, farm, node, now, out);
    }

    /// Ends a round of events. Waiting tasks get nodes first, and stranded ones get what is left.
    fn schedule(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        let promised = self.take_promised(ledger, out);
        self.assign(promised, now, out);
        self.move_stranded(ledger, now, out);
        self.assign_early(ledger, now, out);
        self.placement.asks.send(out);
        self.bids.review(&mut self.placement, now, out);
        self.reuse.start_searches(out);
    }

    /// Whether the task is in any of the three stages. It may not be in the ledger yet.
    pub fn is_pending(&self, task: TaskId) -> bool {
        self.reuse.is_pending(task)
            || self.placement.shares.is_waiting(task)
            || self.placement.asks.is_to_start(task)
            || self.assigning.contains(&task)
    }

    /// Whether the task is held back while an earlier result, or an equal task, is looked for.
    pub fn is_awaiting_reuse(&self, task: TaskId) -> bool {
        self.reuse.is_pending(task)
    }

    /// Whether the node has been told that tasks wait for room.
    pub fn has_backlog_for(&self, node: NodeId) -> bool {
        self.bids.is_told(node)
    }

    /// How many tasks wait for a node.
    pub fn waiting(&self) -> u64 {
        self.placement.shares.waiting() as u64
    }

    /// How many tasks wait for a node, for each set of labels that some task needs.
    pub fn waiting_by_labels(&self) -> impl Iterator<Item = (&BTreeSet<String>, u64)> {
        self.placement.shares.waiting_by_labels().into_iter()
    }

    /// How many of the waiting tasks a node of this pool could run.
    pub fn waiting_for(&self, pool: &kiln_types::PoolShape) -> u64 {
        self.placement.shares.waiting_if(|needs| pool.suits(&needs.labels, needs.memory_bytes))
    }

    /// The fair-share rank of a job's running tasks. Nodes use it to decide which tasks get slots.
    pub fn share_rank(&self, user: &str, job: JobId) -> FairShareRank {
        self.placement.shares.share_rank(user, job)
    }

    /// The total slots of the nodes that are in service.
    pub fn slots(&self) -> u64 {
        self.placement.farm.slots()
    }

    /// How many of those are taken or reserved, by any shard, as far as this one knows.
    pub fn slots_in_use(&self) -> u64 {
        self.placement.farm.slots_in_use()
    }

    /// Whether tasks have lately taken far longer on this node than on others.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.placement.farm.is_slow(node)
    }

    /// Whether the node is in service, is neither slow nor quarantined, and has not just restarted.
    pub fn is_dependable(&self, node: NodeId, now: Instant) -> bool {
        self.placement.farm.is_healthy(node) && !self.quarantine.has_just_restarted(node, now)
    }

    /// Why the node is in quarantine, if it is.
    pub fn quarantine_reason(&self, node: NodeId) -> Option<QuarantineReason> {
        self.quarantine.reason(node)
    }

    /// Whether the node has connected at any time in this term.
    pub fn has_seen(&self, node: NodeId) -> bool {
        self.quarantine.has_seen(node)
    }
}
