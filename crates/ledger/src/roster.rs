//! The cluster's nodes, as one shard knows them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kiln_types::{AttemptId, Incarnation, NodeId, NodeInfo, NodeRef, Options, Receipt, Refusal};
use serde::{Deserialize, Serialize};

/// A join can be delayed past this many restarts of its node, and still be seen to be stale.
const REMEMBERED_INCARNATIONS: usize = 16;

/// Every node that has joined, and has not been removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    members: BTreeMap<NodeId, Member>,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    /// What its latest incarnation said of itself.
    pub info: NodeInfo,
    /// What the shard believes of it.
    pub health: Health,
    /// Whether an operator is emptying it. It then gets no attempts, copies or replicas, even if it
    /// restarts.
    pub draining: bool,
    /// Its live attempts.
    pub attempts: BTreeSet<AttemptId>,
    past: VecDeque<Incarnation>,
}

/// What a shard believes of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    /// It has joined, and has not been suspected since.
    Up,
    /// It stopped answering. It may be paused or cut off.
    Silent,
    /// Its process is gone, and perhaps its disk too.
    Crashed,
}

impl Member {
    /// Whether it may be given attempts, copies and replicas.
    pub fn is_in_service(&self) -> bool {
        self.health == Health::Up && !self.draining
    }
}

impl Roster {
    /// Every member, in order of id.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    /// The member with this id, whatever its incarnation.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.members.get(&id)
    }

    /// The member, if `node` is its latest incarnation.
    pub fn current(&self, node: NodeRef) -> Option<&Member> {
        self.member(node.id).filter(|member| member.info.node.incarnation == node.incarnation)
    }

    /// Whether `node` is a latest incarnation, and up.
    pub fn is_up(&self, node: NodeRef) -> bool {
        self.current(node).is_some_and(|member| member.health == Health::Up)
    }

    /// Refuses a task that no member could run. Members that are down count: they may come back,
    /// and a busy or wounded cluster queues work.
    pub fn check_eligible(&self, options: &Options) -> Result<(), Refusal> {
        let (labels, memory_bytes) = (&options.labels, options.limits.memory_bytes);
        if self.members().any(|member| member.info.suits(labels, memory_bytes)) {
            return Ok(());
        }
        let labelled = self.members().filter(|member| member.info.suits(labels, 0));
        Err(match labelled.map(|member| member.info.memory_bytes).max() {
            Some(largest_bytes) => Refusal::NoNodeWithMemory { memory_bytes, largest_bytes },
            None => Refusal::NoNodeWithLabels { labels: labels.clone() },
        })
    }

    /// Promise 1: each receipt must name two nodes that have not restarted or crashed since they
    /// gave it, on two machines where two are up. Only a cluster of one node gets by with one.
    pub(crate) fn honours(&self, receipts: &[Receipt]) -> bool {
        receipts.iter().all(|receipt| {
            let mut holders = (receipt.holders.iter())
                .filter_map(|&holder| self.current(holder))
                .filter(|holder| holder.health != Health::Crashed)
                .map(|holder| &holder.info);
            let Some(first) = holders.next() else { return false };
            let mut others = holders.filter(|other| other.node.id != first.node.id).peekable();
            let has_two = others.peek().is_some() || self.members.len() == 1;
            others.any(|other| other.machine != first.machine)
                || has_two && !self.has_machine_besides(&first.machine)
        })
    }

    fn has_machine_besides(&self, machine: &str) -> bool {
        self.members().any(|member| member.is_in_service() && member.info.machine != machine)
    }

    /// Whether a later incarnation has replaced `node`.
    pub(crate) fn is_past(&self, node: NodeRef) -> bool {
        self.member(node.id).is_some_and(|member| member.past.contains(&node.incarnation))
    }

    pub(crate) fn admit(&mut self, info: NodeInfo) {
        let member = self.members.entry(info.node.id).or_insert_with(|| Member {
            info: info.clone(),
            health: Health::Up,
            draining: false,
            attempts: BTreeSet::new(),
            past: VecDeque::new(),
        });
        if member.info.node.incarnation != info.node.incarnation {
            member.past.push_front(member.info.node.incarnation);
            member.past.truncate(REMEMBERED_INCARNATIONS);
        }
        member.info = info;
        member.health = Health::Up;
    }

    pub(crate) fn set_draining(&mut self, id: NodeId, draining: bool) {
        self.member_mut(id).into_iter().for_each(|member| member.draining = draining);
    }

    /// A member that is down has no attempts, so no task is forgotten with it.
    pub(crate) fn forget(&mut self, id: NodeId) {
        if self.member(id).is_some_and(|member| member.health != Health::Up) {
            self.members.remove(&id);
        }
    }

    pub(crate) fn member_mut(&mut self, id: NodeId) -> Option<&mut Member> {
        self.members.get_mut(&id)
    }
}
