//! Which waiting task goes to which node. Pure, like the ledger, but not replicated: a new leader
//! builds its own from the ledger and from what nodes tell it.
//!
//! Tasks bind late. `shares` picks whose turn it is, by user and then by job; `farm` picks a node
//! that has room for that job's next task; and a task with nowhere to go keeps waiting here.

mod fairness;
mod farm;
mod history;
mod shares;
mod standing;

#[cfg(test)]
mod tests;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    sync::Arc,
};

use kiln_types::{NodeId, NodeRef, Spec, TaskId};

pub use fairness::{Policy, Share, Usage};
pub use farm::Farm;
pub use history::{History, Length, Run};
pub use shares::Shares;
pub use standing::{Load, Standing};

/// Behind this many tasks for each slot, one long task at the end matters little. Guessing would cost
/// more: it scatters siblings, so that all their parents are left until the end.
const DEEP_BACKLOG: u64 = 24;

/// A task that needs a node.
#[derive(Clone, Debug)]
pub struct Waiting {
    /// The task.
    pub task: TaskId,
    /// Its job's owner.
    pub user: Arc<str>,
    /// What a node must have.
    pub needs: Needs,
    /// The nodes that hold enough of its inputs to be worth preferring, best first.
    pub near: Vec<NodeId>,
    /// Within its job, lower tiers go first.
    pub tier: i64,
    /// Within its tier, the greatest goes first, and equals in order of arrival.
    pub length: Length,
}

/// What a task asks of a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Needs {
    /// Labels that the node must have.
    pub labels: BTreeSet<String>,
    /// Memory that it must have for guests.
    pub memory_bytes: u64,
}

impl Needs {
    /// The same for all needs with these labels whose memory is within about an eighth. Placing a task
    /// looks at each of its job's classes, so there must be few however a guest sets its limits.
    fn class(&self) -> Self {
        let low_bits = self.memory_bytes.max(1).ilog2().saturating_sub(3);
        Self {
            labels: self.labels.clone(),
            memory_bytes: self.memory_bytes >> low_bits << low_bits,
        }
    }
}

/// One shard's waiting tasks, and the nodes that could take them.
pub struct Placement {
    /// The nodes.
    pub farm: Farm,
    /// What they have run.
    pub history: History,
    /// The tasks, and who has had how much.
    pub shares: Shares,
}

impl Placement {
    /// `salt` breaks ties between nodes, so that shards that differ in it seldom pick the same one.
    pub fn new(policy: Arc<Policy>, salt: u64) -> Self {
        Self { farm: Farm::new(salt), history: History::default(), shares: Shares::new(policy) }
    }

    /// Fills in what the history knows of a task, and returns a node that has its inputs cached.
    pub fn recall(&self, waiting: &mut Waiting, spec: &Spec) -> Option<NodeId> {
        let (last_reader, length) = self.history.recall(spec);
        let is_deep = self.shares.waiting_in(waiting) as u64 > DEEP_BACKLOG * self.farm.slots();
        let is_guess = matches!(length, Length::Guessed { .. });
        waiting.length = if is_deep && is_guess { Length::Known { took_s: 0 } } else { length };
        last_reader
    }

    /// Places up to `limit` tasks. Each holds room on its node until [`Farm::settle`], and counts
    /// towards its user's share until [`Shares::release`].
    pub fn place(&mut self, limit: usize) -> Vec<(TaskId, NodeRef)> {
        let mut placed = Vec::new();
        if self.shares.waiting() == 0 {
            return placed;
        }
        self.shares.refresh(self.farm.places());
        let mut turns: BinaryHeap<_> = self.shares.turns().map(Reverse).collect();
        // Needs that no node can meet now, without preempting and with.
        let mut unmet = BTreeSet::new();
        while placed.len() < limit
            && let Some(Reverse(turn)) = turns.pop()
        {
            let has_room = self.farm.has_room();
            let candidates = self.shares.candidates(&turn.user);
            // With no room anywhere, only preemption can help, and the first has the best claim.
            let mut candidates = candidates.take(if has_room { usize::MAX } else { 1 });
            let choice = candidates.find_map(|(waiting, standing)| {
                // With so much left to do, its job will not be held up by one task on a slow node.
                let is_patient = self.shares.waiting_in(waiting) as u64 > self.farm.slots();
                let key = (waiting.needs.clone(), standing.entitled, is_patient);
                let reserve = || self.farm.reserve(waiting, &standing, is_patient);
                let node = (!unmet.contains(&key)).then(reserve)?;
                unmet.extend(node.is_none().then_some(key));
                Some((waiting.task, node?))
            });
            drop(candidates);
            if let Some((task, node)) = choice {
                self.shares.withdraw(task);
                self.shares.charge(&turn.user, task, node.id);
                turns.extend(self.shares.turn(&turn.user).map(Reverse));
                placed.push((task, node));
            }
        }
        placed
    }
}
