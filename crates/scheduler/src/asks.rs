//! Asks a node to keep a place for a task, before anything is committed (`worker/state/places.rs`).
//!
//! What a leader knows of a node may be a second old, and other shards may know the same. So a race for a place
//! is settled by the node, at the cost of one message each way. The loser's task goes back to its position in the
//! queue, and has had no attempt.
//!
//! An ask needs no time limit, since it ends with the node's session. A promise that turns out to be of no use
//! shows in the node's load, and is declined like an offer (`bids.rs`).

use std::{
    collections::{BTreeMap, HashMap},
    mem,
};

use kiln_ledger::Ledger;
use kiln_protocol::session::Ask;
use kiln_types::{AttemptId, NodeId, NodeRef, TaskId};

use crate::{Decision, Placement, Scheduler, WaitingTask, queue::QueuePosition};

/// Room that the farm holds on a node, which has yet to promise it.
pub(crate) struct Claim {
    pub(crate) node: NodeRef,
    pub(crate) purpose: Purpose,
}

pub(crate) enum Purpose {
    /// To start a waiting task, which had this position in its queue. It is charged meanwhile.
    Start(Box<WaitingTask>, QueuePosition),
    /// To move this stranded attempt.
    Move(AttemptId),
    /// To start a second attempt beside this straggler.
    Speculate(AttemptId),
}

/// The asks that have had no answer. A task has at most one.
#[derive(Default)]
pub(crate) struct Asks {
    claims: BTreeMap<NodeId, BTreeMap<TaskId, Claim>>,
    node_of: HashMap<TaskId, NodeId>,
    unsent: Vec<(NodeId, Ask)>,
    /// The answers that have come in this round.
    answers: Vec<(NodeId, TaskId, bool)>,
}

impl Asks {
    pub(crate) fn add(&mut self, claim: Claim, ask: Ask) {
        let node = claim.node.id;
        let earlier = self.node_of.insert(ask.task, node);
        debug_assert!(earlier.is_none(), "{} has two asks", ask.task);
        self.claims.entry(node).or_default().insert(ask.task, claim);
        self.unsent.push((node, ask));
    }

    pub(crate) fn has(&self, task: TaskId) -> bool {
        self.node_of.contains_key(&task)
    }

    /// Whether the task has no attempt, and waits for a node's answer.
    pub(crate) fn is_to_start(&self, task: TaskId) -> bool {
        let claim = self.node_of.get(&task).map(|node| &self.claims[node][&task]);
        claim.is_some_and(|it| matches!(it.purpose, Purpose::Start(..)))
    }

    /// Has the leader send the new asks, but for those that have already been withdrawn.
    pub(crate) fn send(&mut self, out: &mut Vec<Decision>) {
        let open = self.unsent.drain(..).filter(|it| self.node_of.get(&it.1.task) == Some(&it.0));
        out.extend(open.map(|(node, ask)| Decision::Ask { node, ask }));
    }

    pub(crate) fn note_answers(&mut self, node: NodeId, answers: Vec<(TaskId, bool)>) {
        self.answers.extend(answers.into_iter().map(|(task, is_kept)| (node, task, is_kept)));
    }

    fn take(&mut self, node: NodeId, task: TaskId) -> Option<Claim> {
        let claims = self.claims.get_mut(&node)?;
        let claim = claims.remove(&task)?;
        if claims.is_empty() {
            self.claims.remove(&node);
        }
        self.node_of.remove(&task);
        Some(claim)
    }
}

impl Placement {
    /// Ends the task's ask, if it has one. A task that was waiting waits again.
    pub(crate) fn withdraw_ask(&mut self, task: TaskId) {
        let node = self.asks.node_of.get(&task).copied();
        if let Some(claim) = node.and_then(|node| self.asks.take(node, task)) {
            self.give_up(task, claim);
        }
    }

    pub(crate) fn withdraw_asks_to(&mut self, node: NodeId) {
        for (task, claim) in self.asks.claims.remove(&node).unwrap_or_default() {
            self.asks.node_of.remove(&task);
            self.give_up(task, claim);
        }
    }

    fn give_up(&mut self, task: TaskId, Claim { node, purpose }: Claim) {
        self.farm.release_extra_cores(node.id, task);
        self.farm.release_reservation(node.id);
        if let Purpose::Start(mut waiting, position) = purpose {
            waiting.refusals = waiting.refusals.saturating_add(1);
            self.shares.put_back(*waiting, position);
            self.shares.release(task, node.id);
        }
    }
}

impl Scheduler {
    /// Acts on this round's answers. Returns the tasks that can now be assigned.
    pub(crate) fn take_promised(
        &mut self,
        ledger: &Ledger,
        out: &mut Vec<Decision>,
    ) -> Vec<(TaskId, NodeRef)> {
        let mut promised = Vec::new();
        for (node, task, is_kept) in mem::take(&mut self.placement.asks.answers) {
            let Some(claim) = self.placement.asks.take(node, task) else { continue };
            // The node may have been quarantined, or the attempt have ended, since the ask was sent.
            let farm = &self.placement.farm;

            match &claim.purpose {
                Purpose::Start(waiting, _) if is_kept && farm.allows(node, &waiting.needs) => {
                    promised.push((task, claim.node))
                }
                &Purpose::Move(attempt) if is_kept && self.may_move(ledger, attempt) => {
                    self.leave_node(ledger, attempt, claim.node, out);
                    promised.push((task, claim.node));
                }
                &Purpose::Speculate(of) if is_kept => self.begin_speculating(of, claim.node, out),
                _ => {
                    self.placement.farm.disfavour(node);
                    self.placement.give_up(task, claim);
                }
            }
        }
        promised
    }
}
