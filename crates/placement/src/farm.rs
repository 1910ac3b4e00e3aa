//! The nodes that a leader can give work to, and how much room each has.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::{NodeId, NodeInfo, NodeRef};

use crate::{Load, Needs, Standing, Waiting};

/// How many nodes are compared to find the best one to preempt on.
const PREEMPT_CHOICES: usize = 4;

/// The nodes that have a session.
pub struct Farm {
    nodes: BTreeMap<NodeId, Node>,
    /// Nodes with a free slot, the most last.
    by_free: BTreeSet<Room>,
    /// Nodes that would take a task, if only to queue it.
    by_credit: BTreeSet<Room>,
    slow: BTreeSet<NodeId>,
    slots: u64,
    /// The sum of [`Node::queue`].
    queues: u64,
    salt: u64,
    last_preempted: NodeId,
}

/// How much room, a tie-breaker, and whose.
type Room = (i64, u64, NodeId);

struct Node {
    info: NodeInfo,
    load: Load,
    /// Chosen, and not yet in the ledger.
    reserved: u64,
    starts_sent: u64,
}

impl Node {
    /// Tasks that are on their way, and that its last report did not count.
    fn unseen(&self) -> i64 {
        (self.reserved + self.starts_sent.saturating_sub(self.load.starts_seen)) as i64
    }

    fn free(&self) -> i64 {
        i64::from(self.load.free) - self.unseen()
    }

    fn credit(&self) -> i64 {
        self.free() + i64::from(self.load.ahead)
    }

    /// How many tasks it queues, as far as shares take notice.
    fn queue(&self) -> u64 {
        self.load.ahead.min(self.info.slots).into()
    }

    fn suits(&self, needs: &Needs) -> bool {
        self.info.suits(&needs.labels, needs.memory_bytes)
    }
}

impl Farm {
    pub(crate) fn new(salt: u64) -> Self {
        Self {
            nodes: BTreeMap::new(),
            by_free: BTreeSet::new(),
            by_credit: BTreeSet::new(),
            slow: BTreeSet::new(),
            slots: 0,
            queues: 0,
            salt,
            last_preempted: NodeId([0; 8]),
        }
    }

    /// Adds a node whose session has just begun. It has no room until it reports.
    pub fn add(&mut self, info: NodeInfo) {
        self.remove(info.node.id);
        self.slots += u64::from(info.slots);
        let node = Node { info, load: Load::default(), reserved: 0, starts_sent: 0 };
        self.nodes.insert(node.info.node.id, node);
    }

    /// Forgets a node whose session is over.
    pub fn remove(&mut self, id: NodeId) {
        self.report(id, Load::default());
        self.slots -= self.nodes.remove(&id).map_or(0, |node| u64::from(node.info.slots));
    }

    /// Takes in what a node says of itself.
    pub fn report(&mut self, id: NodeId, load: Load) {
        self.update(id, |node| node.load = load);
    }

    /// A reservation has been through the ledger, whether or not it became an attempt.
    pub fn settle(&mut self, id: NodeId) {
        self.update(id, |node| node.reserved = node.reserved.saturating_sub(1));
    }

    /// An attempt has been sent to the node.
    pub fn sent(&mut self, id: NodeId) {
        self.update(id, |node| node.starts_sent += 1);
    }

    /// Names the nodes whose tasks take far longer than others'. If many do, it is the work that
    /// differs and not the nodes, and none is taken to be slow.
    pub fn set_slow(&mut self, slow: BTreeSet<NodeId>) {
        self.slow = if slow.len() * 3 <= self.nodes.len() { slow } else { BTreeSet::new() };
    }

    /// Whether the node is kept from work that someone is waiting for.
    pub fn is_slow(&self, id: NodeId) -> bool {
        self.slow.contains(&id)
    }

    /// Whether the node is in service, and not slow.
    pub fn is_sound(&self, id: NodeId) -> bool {
        self.nodes.contains_key(&id) && !self.is_slow(id)
    }

    /// The slots of all nodes together.
    pub fn slots(&self) -> u64 {
        self.slots
    }

    /// What users share. Their counts take in tasks that are queued ahead, so this must too.
    pub fn places(&self) -> u64 {
        self.slots + self.queues
    }

    /// Whether any node has a slot that nothing wants.
    pub fn has_free_slot(&self) -> bool {
        !self.by_free.is_empty()
    }

    /// Holds a free slot on a node that `is_wanted`, until [`Self::settle`].
    pub fn reserve_free(
        &mut self,
        needs: &Needs,
        is_wanted: impl Fn(NodeId) -> bool,
    ) -> Option<NodeRef> {
        let mut roomiest = self.by_free.iter().rev().map(|&(.., id)| id);
        let id = roomiest.find(|&id| is_wanted(id) && self.nodes[&id].suits(needs))?;
        self.hold(id)
    }

    /// Holds a place on this node though it has no room, until [`Self::settle`], unless as many
    /// attempts wait for a slot there as it has slots.
    pub fn reserve_busy(&mut self, id: NodeId, needs: &Needs) -> Option<NodeRef> {
        let node = self.nodes.get(&id)?;
        let takes_it = node.suits(needs) && node.free() + i64::from(node.info.slots) > 0;
        takes_it.then(|| self.hold(id))?
    }

    pub(crate) fn has_room(&self) -> bool {
        !self.by_credit.is_empty()
    }

    /// Finds the node that would start the task soonest, and holds room there. A free slot anywhere
    /// beats a queue beside the data: a fetch is short, and the wait for a slot has no bound.
    ///
    /// A slow node gets a task only if that `is_patient`, or if no other node could ever run it.
    pub(crate) fn reserve(
        &mut self,
        waiting: &Waiting,
        standing: &Standing,
        is_patient: bool,
    ) -> Option<NodeRef> {
        let is_sound = |node: &Node| !self.is_slow(node.info.node.id);
        let sound_fit = |node: &Node| node.suits(&waiting.needs) && is_sound(node);
        let shuns_slow = !is_patient && !self.slow.is_empty() && self.nodes.values().any(sound_fit);
        let fits = |node: &Node| node.suits(&waiting.needs) && (!shuns_slow || is_sound(node));
        if let Some(id) = self.best(waiting, &self.by_free, |it| it.free() > 0 && fits(it)) {
            return self.hold(id);
        }
        if let Some(id) = self.preemptible(standing, fits) {
            self.last_preempted = id;
            return self.hold(id);
        }
        self.hold(self.best(waiting, &self.by_credit, |it| it.credit() > 0 && fits(it))?)
    }

    fn hold(&mut self, id: NodeId) -> Option<NodeRef> {
        self.update(id, |node| node.reserved += 1);
        Some(self.nodes.get(&id)?.info.node)
    }

    fn best(
        &self,
        task: &Waiting,
        by: &BTreeSet<Room>,
        fits: impl Fn(&Node) -> bool,
    ) -> Option<NodeId> {
        let roomiest = by.iter().rev().map(|(.., id)| id);
        task.near.iter().chain(roomiest).copied().find(|id| self.nodes.get(id).is_some_and(&fits))
    }

    /// Goes round the nodes, so that no one of them has all its work suspended.
    fn preemptible(&self, standing: &Standing, fits: impl Fn(&Node) -> bool) -> Option<NodeId> {
        if !standing.entitled {
            return None;
        }
        let from_last = self.nodes.range(self.last_preempted..).skip(1);
        let round = from_last.chain(&self.nodes).take(self.nodes.len());
        let victims = round.filter_map(|(&id, node)| {
            let (victim, slots) = node.load.heaviest?;
            let yields = i64::from(slots) > node.unseen() && standing.preempts(&victim);
            (yields && fits(node)).then_some((victim, id))
        });
        let heaviest_first = |(victim, _): &(Standing, NodeId)| std::cmp::Reverse(victim.rank());
        victims.take(PREEMPT_CHOICES).min_by_key(heaviest_first).map(|(_, id)| id)
    }

    fn update(&mut self, id: NodeId, change: impl FnOnce(&mut Node)) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        let tie = u64::from_le_bytes(id.0).wrapping_mul(self.salt.wrapping_mul(2) | 1);
        self.by_free.remove(&(node.free(), tie, id));
        self.by_credit.remove(&(node.credit(), tie, id));
        self.queues -= node.queue();
        change(node);
        self.queues += node.queue();
        self.by_free.extend((node.free() > 0).then_some((node.free(), tie, id)));
        self.by_credit.extend((node.credit() > 0).then_some((node.credit(), tie, id)));
    }
}
