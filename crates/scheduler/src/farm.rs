//! The nodes that a leader can give work to, and how much room each has.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use kiln_protocol::session::{FairShareRank, Length, NodeLoad, Place};
use kiln_types::{NodeId, NodeInfo, NodeRef, TaskId};

use crate::{
    Needs, WaitingTask,
    rooms::{NodeKind, Rooms},
    victims::Victims,
};

/// How many nodes are compared to find the best one to preempt on.
const PREEMPT_CHOICES: usize = 32;

/// A task is sent to preempt a job of its own user only if that is heavier by this part. Ranks on nodes
/// are up to half a second old, so a node would often disagree about a finer difference.
const PREEMPT_MARGIN_PART: u32 = 4;

/// A task that has been refused this often would rather preempt than ask for another slot that only seems free.
const MANY_REFUSALS: u8 = 3;

/// A large job's task moves only to a node that has had a free slot for this long. While slots are taken as fast
/// as they come free, its move would only make the next task preempt another.
const IDLE_AFTER: Duration = Duration::from_millis(400);

/// Room that is held for a task, until [`Farm::release_reservation`].
#[derive(Clone, Copy)]
pub(crate) struct Reservation {
    pub(crate) node: NodeRef,
    /// What to ask the node for, unless it has already promised this shard a place.
    pub(crate) to_ask: Option<Place>,
}

/// The nodes that have a session.
pub(crate) struct Farm {
    nodes: BTreeMap<NodeId, FarmNode>,
    /// The nodes that have a free slot, by how many.
    by_free: Rooms,
    /// The nodes that would accept a task, to run or to queue, by how many.
    by_credit: Rooms,
    /// The nodes that have a free slot, by since when they have had one.
    by_free_since: BTreeSet<(Instant, NodeId)>,
    victims: Victims,
    /// Nodes that have gained a free slot, or have gone, since [`Self::take_freed`].
    freed: BTreeSet<NodeId>,
    /// Nodes that keep more places for this shard than it has taken.
    offering: BTreeSet<NodeId>,
    /// Whether other shards use the same nodes. If none does, every place is this shard's.
    is_shared: bool,
    slow: BTreeSet<NodeId>,
    restricted: BTreeMap<NodeId, Restriction>,
    slots: u64,
    free_slots: u64,
    salt: u64,
    /// How many times [`Self::favour`] has been called.
    favours: u64,
    /// The nodes that it was last called for, whose reports are fresh.
    favoured: VecDeque<NodeId>,
    last_preempted: NodeId,
}

/// How far a quarantined node is kept from work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Restriction {
    /// It gets only the tasks that no other node could run.
    LastResort,
    /// It gets none.
    Barred,
}

struct FarmNode {
    info: NodeInfo,
    kind: NodeKind,
    load: NodeLoad,
    /// How many tasks have been placed here whose assignment has not committed.
    reserved: u64,
    starts_sent: u64,
    /// The commands of several cores among the tasks that are on their way.
    wide: Vec<WideTask>,
    declines_sent: u64,
    /// Of nodes with equal room, the one with the greatest is chosen.
    preference: u64,
    /// Set if it has a free slot, and has had one since a round of placement began at this time.
    free_since: Option<Instant>,
}

struct WideTask {
    task: TaskId,
    extra_cores: u32,
    /// Which of the node's starts it was, counting from 1, once it has been sent.
    start: Option<u64>,
}

impl FarmNode {
    /// The tasks that are on their way, and that its last report did not count.
    fn coming(&self) -> u64 {
        self.reserved + self.starts_sent.saturating_sub(self.load.starts_seen)
    }

    /// The cores of those tasks.
    fn unreported(&self) -> i64 {
        self.coming() as i64 + self.wide.iter().map(|it| i64::from(it.extra_cores)).sum::<i64>()
    }

    /// Whether it has promised this shard a place that no task has taken.
    fn has_promised_place(&self) -> bool {
        self.load.declines_seen == self.declines_sent
            && self.coming() < u64::from(self.load.kept) + u64::from(self.load.spare)
    }

    /// Whether that place is kept from other shards meanwhile.
    fn keeps_unused_place(&self) -> bool {
        self.load.declines_seen == self.declines_sent && self.coming() < self.load.kept.into()
    }

    fn free(&self) -> i64 {
        i64::from(self.load.free) - self.unreported()
    }

    /// How many more tasks it would accept, counting its queue as well as its slots.
    fn credit(&self) -> i64 {
        self.free() + i64::from(self.load.ahead)
    }

    /// The job that it would preempt first, and how many of that job's slots are not spoken for.
    fn victim(&self) -> Option<(FairShareRank, i64)> {
        let (rank, slots) = self.load.heaviest?;
        Some((rank, i64::from(slots) - self.unreported())).filter(|&(_, slots)| slots > 0)
    }

    fn has_heavy_victim(&self) -> bool {
        self.load.heaviest.is_some_and(|(job, _)| !job.is_modest)
    }

    fn suits(&self, needs: &Needs) -> bool {
        self.info.suits(&needs.labels, needs.memory_bytes)
    }
}

impl Farm {
    pub(crate) fn new(salt: u64, is_shared: bool) -> Self {
        Self {
            nodes: BTreeMap::new(),
            by_free: Rooms::default(),
            by_credit: Rooms::default(),
            victims: Victims::default(),
            freed: BTreeSet::new(),
            offering: BTreeSet::new(),
            is_shared,
            slow: BTreeSet::new(),
            restricted: BTreeMap::new(),
            slots: 0,
            free_slots: 0,
            salt,
            favours: 0,
            favoured: VecDeque::new(),
            by_free_since: BTreeSet::new(),
            last_preempted: NodeId(salt.to_be_bytes()),
        }
    }

    /// Adds a node whose session has just begun. It has no room until it reports.
    pub(crate) fn add(&mut self, info: NodeInfo) {
        self.remove(info.node.id);
        self.slots += u64::from(info.slots);
        let node = FarmNode {
            kind: NodeKind::of(&info),
            preference: self.usual_preference(info.node.id),
            info,
            load: NodeLoad::default(),
            reserved: 0,
            starts_sent: 0,
            wide: Vec::new(),
            declines_sent: 0,
            free_since: None,
        };
        self.nodes.insert(node.info.node.id, node);
    }

    /// Forgets a node whose session is over.
    pub(crate) fn remove(&mut self, id: NodeId) {
        self.report(id, NodeLoad::default());
        self.freed.insert(id);
        self.restricted.remove(&id);
        self.slots -= self.nodes.remove(&id).map_or(0, |node| u64::from(node.info.slots));
    }

    /// Records a node's latest load report.
    pub(crate) fn report(&mut self, id: NodeId, load: NodeLoad) {
        self.update(id, |node| {
            node.load = load;
            node.wide.retain(|it| it.start.is_none_or(|start| start > load.starts_seen));
        });
        if self.offering.contains(&id) {
            self.favour(id);
        }
    }

    /// Puts a node ahead of its equals, since it has just freed a place for this shard, or one that this
    /// shard had. Other shards hear of that later, so shards seldom ask for the same place.
    pub(crate) fn favour(&mut self, id: NodeId) {
        if self.is_shared {
            self.favours += 1;
            let preference = (1 << 63) + self.favours;
            self.update(id, |node| node.preference = preference);
            self.favoured.truncate(PREEMPT_CHOICES - 1);
            self.favoured.push_front(id);
        }
    }

    /// The node has refused a place, so another shard is using it.
    pub(crate) fn disfavour(&mut self, id: NodeId) {
        self.favoured.retain(|&it| it != id);
        let preference = self.usual_preference(id);
        self.update(id, |node| node.preference = preference);
    }

    /// It differs from shard to shard, and is less than any favoured node's.
    fn usual_preference(&self, id: NodeId) -> u64 {
        u64::from_le_bytes(id.0).wrapping_mul(self.salt.wrapping_mul(2) | 1) >> 1
    }

    /// Gives up every place that is kept for this shard and that no task has taken. Returns their nodes,
    /// each with how many starts it has been sent or is about to be.
    pub(crate) fn decline_unused_places(&mut self) -> Vec<(NodeId, u64)> {
        let decline = |id| {
            let node = self.nodes.get_mut(&id)?;
            node.declines_sent += 1;
            Some((id, node.starts_sent + node.reserved))
        };
        std::mem::take(&mut self.offering).into_iter().filter_map(decline).collect()
    }

    pub(crate) fn suits(&self, id: NodeId, needs: &Needs) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.suits(needs))
    }

    /// The nodes that could run a task with these needs. Each shard lists them from another place on.
    pub(crate) fn suitable(&self, needs: &Needs) -> impl Iterator<Item = NodeId> {
        let first = NodeId(self.salt.to_be_bytes());
        let round = self.nodes.range(first..).chain(self.nodes.range(..first));
        round.filter(|(_, node)| node.suits(needs)).map(|(&id, _)| id)
    }

    /// Releases one reservation, once its assignment has committed or been refused.
    pub(crate) fn release_reservation(&mut self, id: NodeId) {
        self.update(id, |node| node.reserved = node.reserved.saturating_sub(1));
    }

    /// An attempt has been sent to the node.
    pub(crate) fn sent(&mut self, id: NodeId, task: TaskId) {
        self.update(id, |node| {
            node.starts_sent += 1;
            for wide in node.wide.iter_mut().filter(|it| it.task == task) {
                wide.start.get_or_insert(node.starts_sent);
            }
        });
    }

    /// How many of the node's slots a task of this many cores takes. If the node is not known, that
    /// is all that the task asks for.
    pub(crate) fn slots_for(&self, id: NodeId, cores: u32) -> u32 {
        self.nodes.get(&id).map_or(cores, |node| cores.min(node.info.slots).max(1))
    }

    /// Holds room for the rest of a task's slots, beside its reservation. It does not wait for them to
    /// be free, or tasks of one core could keep it out for ever.
    pub(crate) fn hold_extra_cores(&mut self, id: NodeId, task: TaskId, extra_cores: u32) {
        if extra_cores > 0 {
            self.update(id, |node| node.wide.push(WideTask { task, extra_cores, start: None }));
        }
    }

    /// Frees that room, unless the task has been sent.
    pub(crate) fn release_extra_cores(&mut self, id: NodeId, task: TaskId) {
        if self.nodes.get(&id).is_some_and(|node| !node.wide.is_empty()) {
            self.update(id, |node| node.wide.retain(|it| it.task != task || it.start.is_some()));
        }
    }

    /// Names the nodes whose tasks take far longer than others'. If many do, it is the work that
    /// differs and not the nodes, and none is taken to be slow.
    pub(crate) fn set_slow(&mut self, slow: BTreeSet<NodeId>) {
        self.slow = if slow.len() * 3 <= self.nodes.len() { slow } else { BTreeSet::new() };
    }

    /// Whether the node is kept from work that someone is waiting for.
    pub(crate) fn is_slow(&self, id: NodeId) -> bool {
        self.slow.contains(&id)
    }

    /// Keeps work from a node until its session ends, or with `None` stops doing so.
    pub(crate) fn restrict(&mut self, id: NodeId, restriction: Option<Restriction>) {
        match restriction.filter(|_| self.nodes.contains_key(&id)) {
            Some(restriction) => self.restricted.insert(id, restriction),
            None => self.restricted.remove(&id),
        };
    }

    /// The restriction in force on a node. When most nodes are a last resort, the trouble is not
    /// their own and the rest could not carry the load, so they are used as usual.
    pub(crate) fn restriction(&self, id: NodeId) -> Option<Restriction> {
        let are_few = self.restricted.len() * 2 <= self.nodes.len();
        self.restricted.get(&id).copied().filter(|&it| are_few || it == Restriction::Barred)
    }

    /// Whether the node's restriction, if it has one, lets it run a task with these needs.
    pub(crate) fn allows(&self, id: NodeId, needs: &Needs) -> bool {
        self.allows_if(id, || self.needs_last_resort(needs))
    }

    fn allows_if(&self, id: NodeId, needs_last_resort: impl FnOnce() -> bool) -> bool {
        self.restriction(id).is_none_or(|it| it == Restriction::LastResort && needs_last_resort())
    }

    fn needs_last_resort(&self, needs: &Needs) -> bool {
        let is_usable =
            |(&id, node): (_, &FarmNode)| node.suits(needs) && self.restriction(id).is_none();
        !self.restricted.is_empty() && !self.nodes.iter().any(is_usable)
    }

    /// Whether a slow node has a free slot, and could run a task with these needs.
    pub(crate) fn has_idle_slow_node_for(&self, needs: &Needs) -> bool {
        let mut slow = self.slow.iter().filter_map(|id| self.nodes.get(id));
        slow.any(|it| it.free() > 0 && it.suits(needs) && self.allows(it.info.node.id, needs))
    }

    /// Whether the node is in service, and neither slow nor restricted.
    pub(crate) fn is_healthy(&self, id: NodeId) -> bool {
        self.nodes.contains_key(&id) && !self.is_slow(id) && self.restriction(id).is_none()
    }

    /// The slots of all nodes together.
    pub(crate) fn slots(&self) -> u64 {
        self.slots
    }

    pub(crate) fn slots_in_use(&self) -> u64 {
        self.slots.saturating_sub(self.free_slots)
    }

    pub(crate) fn free_and_total_slots(&self, id: NodeId) -> Option<(usize, usize)> {
        self.nodes.get(&id).map(|node| (node.free().max(0) as usize, node.info.slots as usize))
    }

    /// Whether any node has a slot that nothing wants.
    pub(crate) fn has_free_slot(&self) -> bool {
        !self.by_free.is_empty()
    }

    /// Holds a free slot on a node that `is_wanted`, until [`Self::release_reservation`].
    pub(crate) fn reserve_free(
        &mut self,
        needs: &Needs,
        is_wanted: impl Fn(NodeId) -> bool,
    ) -> Option<Reservation> {
        let fits = |id| self.restriction(id).is_none() && self.nodes[&id].suits(needs);
        let id = self.by_free.roomiest(needs, |id| is_wanted(id) && fits(id))?;
        self.hold(id, Place::Free)
    }

    /// Holds a slot for a task that is stranded on `from`, until [`Self::release_reservation`]. It is a free
    /// one, or else a modest user takes one from a user who is not. So one move cannot lead to many.
    pub(crate) fn reserve_elsewhere(
        &mut self,
        waiting: &WaitingTask,
        share_rank: &FairShareRank,
        from: NodeId,
        now: Instant,
    ) -> Option<Reservation> {
        let fits = |node: &FarmNode| {
            let id = node.info.node.id;
            let is_wanted = id != from && !waiting.avoided.contains(&id);
            is_wanted && self.is_healthy(id) && node.suits(&waiting.needs)
        };
        let has_cores = |it: &FarmNode| it.free() >= waiting.cores.min(it.info.slots).max(1).into();
        let is_free = |it: &FarmNode| has_cores(it) && fits(it);
        let idle = self.by_free_since.iter().take_while(|(since, _)| *since + IDLE_AFTER <= now);
        let free = match share_rank.is_small {
            true => self.best(waiting, &self.by_free, is_free),
            false => idle.map(|&(_, id)| id).find(|id| is_free(&self.nodes[id])),
        };
        if let Some(id) = free {
            return self.hold(id, Place::Free);
        }
        let victim = || self.preemptible(share_rank, |it| it.has_heavy_victim() && fits(it));
        self.hold_victim(share_rank.is_modest.then(victim)??, waiting)
    }

    /// Reserves a place even if every node is full, until [`Self::release_reservation`]. Among those that
    /// are preferred, it takes the one with the shortest queue. The node is not asked.
    pub(crate) fn reserve_busy(
        &mut self,
        waiting: &WaitingTask,
        is_preferred: impl Fn(NodeId) -> bool,
    ) -> Option<NodeRef> {
        let needs_last_resort = self.needs_last_resort(&waiting.needs);
        let usable = self.nodes.iter().filter(|&(&id, node)| {
            node.suits(&waiting.needs) && self.allows_if(id, || needs_last_resort)
        });
        let (&id, _) = usable.max_by_key(|&(&id, node)| {
            (!waiting.avoided.contains(&id), is_preferred(id), !self.is_slow(id), node.free())
        })?;
        Some(self.hold(id, Place::Queue)?.node)
    }

    /// Whether a task of this rank could preempt on some node, if it suited the task.
    pub(crate) fn has_victim_for(&self, share_rank: &FairShareRank) -> bool {
        self.preemptible(share_rank, |_| true).is_some()
    }

    /// Whether some usable node holds the task's inputs, and every such node is full.
    pub(crate) fn is_full_near(&self, task: &WaitingTask) -> bool {
        let healthy = task.near.iter().filter(|near| self.is_healthy(near.node));
        let nodes = healthy.map(|near| &self.nodes[&near.node]).filter(|it| it.suits(&task.needs));
        nodes.map(FarmNode::free).max().is_some_and(|free| free <= 0)
    }

    /// Returns each node that has gained free slots since the last call, with how many delayed
    /// tasks may be woken for it. If the node has gone, all of them may.
    pub(crate) fn take_freed(&mut self, now: Instant) -> impl Iterator<Item = (NodeId, usize)> {
        for id in &self.freed {
            if let Some(node) = self.nodes.get_mut(id).filter(|it| it.free() > 0) {
                self.by_free_since.insert((*node.free_since.get_or_insert(now), *id));
            }
        }
        let count = |node: &FarmNode| node.free().max(0) as usize;
        let freed = std::mem::take(&mut self.freed).into_iter();
        freed.map(move |id| (id, self.nodes.get(&id).map_or(usize::MAX, count)))
    }

    pub(crate) fn has_room(&self) -> bool {
        !self.by_credit.is_empty()
    }

    /// Finds the node that would start the task soonest, and holds room there. A free slot anywhere
    /// beats a queue beside the data: a fetch is short, and the wait for a slot has no bound.
    ///
    /// A slow node gets the task only if `tolerates_slow_node` is set, or if no other node could ever run
    /// it.
    pub(crate) fn reserve(
        &mut self,
        waiting: &WaitingTask,
        share_rank: &FairShareRank,
        tolerates_slow_node: bool,
    ) -> Option<Reservation> {
        let needs_last_resort = self.needs_last_resort(&waiting.needs);
        let may_run = |node: &FarmNode| {
            node.suits(&waiting.needs) && self.allows_if(node.info.node.id, || needs_last_resort)
        };
        let is_healthy = |node: &FarmNode| !self.is_slow(node.info.node.id);
        let healthy_fit = |node: &FarmNode| may_run(node) && is_healthy(node);
        let avoids_slow =
            !tolerates_slow_node && !self.slow.is_empty() && self.nodes.values().any(healthy_fit);
        let fits = |node: &FarmNode| may_run(node) && (!avoids_slow || is_healthy(node));
        let free_besides = |avoided: &[NodeId]| {
            let is_wanted = |node: &FarmNode| !avoided.contains(&node.info.node.id);
            self.best(waiting, &self.by_free, |it| it.free() > 0 && fits(it) && is_wanted(it))
        };
        let last_resort = || waiting.avoided.first().and_then(|_| free_besides(&[]));
        let free = free_besides(&waiting.avoided).or_else(last_resort);
        let is_doubtful =
            |id| waiting.refusals >= MANY_REFUSALS && !self.nodes[&id].has_promised_place();
        let victim = match free {
            Some(id) if !is_doubtful(id) => None,
            Some(_) => self.preemptible(share_rank, |it| {
                it.has_heavy_victim() && it.load.victim_length <= longest_ordinary() && fits(it)
            }),
            None => self.preemptible(share_rank, fits),
        };
        match (victim, free) {
            (Some(id), _) => self.hold_victim(id, waiting),
            // Each refusal costs a turn in this leader's queue, which a small job cannot afford often.
            (None, Some(id)) if share_rank.is_small && waiting.refusals > 0 => self
                .hold(id, Place::Victim { most_length: longest_ordinary(), may_be_modest: false }),
            (None, Some(id)) => self.hold(id, Place::Free),
            (None, None) => {
                let id = self.best(waiting, &self.by_credit, |it| it.credit() > 0 && fits(it))?;
                self.hold(id, Place::Queue)
            }
        }
    }

    /// The node's victim may have changed since it reported. A task that has been refused before accepts any
    /// that is not urgent.
    fn hold_victim(&mut self, id: NodeId, waiting: &WaitingTask) -> Option<Reservation> {
        self.last_preempted = id;
        let node = self.nodes.get(&id)?;
        let least = if waiting.refusals > 0 { longest_ordinary() } else { Length::default() };
        let most_length = node.load.victim_length.longer_by(1).max(least);
        self.hold(id, Place::Victim { most_length, may_be_modest: !node.has_heavy_victim() })
    }

    fn hold(&mut self, id: NodeId, place: Place) -> Option<Reservation> {
        let node = self.nodes.get(&id)?;
        let to_ask = (self.is_shared && !node.has_promised_place()).then_some(place);
        let reservation = Reservation { node: node.info.node, to_ask };
        self.update(id, |node| node.reserved += 1);
        Some(reservation)
    }

    fn best(
        &self,
        task: &WaitingTask,
        by: &Rooms,
        fits: impl Fn(&FarmNode) -> bool,
    ) -> Option<NodeId> {
        let fits = |id| self.nodes.get(&id).is_some_and(&fits);
        let has_cores = |node: &FarmNode| node.free() >= task.cores.min(node.info.slots).into();
        let near = task.near.iter().map(|near| &near.node);
        let near = near.filter(|id| task.cores == 1 || self.nodes.get(id).is_some_and(has_cores));
        near.copied().find(|&id| fits(id)).or_else(|| by.roomiest(&task.needs, fits))
    }

    /// Chooses a node on which a task of this rank may preempt another. Successive calls start at
    /// different nodes, so that no node has all its work suspended.
    ///
    /// It prefers the heaviest user's tasks, because a suspended task cannot move to another node.
    /// Among those, it prefers a short one, which its job is not waiting for, and one that it has just heard of,
    /// which other shards have not. Then it prefers the node where that user has most slots. Every node then keeps a slot that is cheap to take when a parent there wakes.
    fn preemptible(
        &self,
        share_rank: &FairShareRank,
        fits: impl Fn(&FarmNode) -> bool,
    ) -> Option<NodeId> {
        let share_rank = with_margin(share_rank);
        if !share_rank.entitled || !self.victims.has_any_for(&share_rank) {
            return None;
        }
        let from_last = self.nodes.range(self.last_preempted..).skip(1);
        let round = from_last.chain(&self.nodes).take(self.nodes.len());
        let choice = |node: &FarmNode, is_stale| {
            let (victim, slots) = node.victim()?;
            let length = node.load.victim_length.longer_by(u8::from(is_stale));
            let order = (length, is_stale, Reverse(slots));
            (share_rank.preempts(&victim) && fits(node)).then_some((
                victim,
                order,
                node.info.node.id,
            ))
        };
        let fresh = self.favoured.iter().filter_map(|id| choice(self.nodes.get(id)?, false));
        let others = round.filter_map(|(_, node)| choice(node, true)).take(PREEMPT_CHOICES);
        let choices = Vec::from_iter(fresh.chain(others));
        let (heaviest, ..) = choices.iter().max_by_key(|(victim, ..)| victim.sort_key())?;
        let is_heavy =
            |it: &FairShareRank| it.resembles(heaviest) && it.is_modest <= heaviest.is_modest;
        let heavy = choices.iter().filter(|(victim, ..)| is_heavy(victim));
        heavy.min_by_key(|&(_, order, _)| order).map(|&(.., id)| id)
    }

    /// Changes a node, and keeps the indexes and totals consistent with it.
    fn update(&mut self, id: NodeId, change: impl FnOnce(&mut FarmNode)) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        let (free_before, credit_before, tie_before) =
            (node.free(), node.credit(), node.preference);
        let victim_before = node.victim().map(|(rank, _)| rank);
        change(node);
        self.victims.change(id, victim_before, node.victim().map(|(rank, _)| rank));
        self.free_slots = self.free_slots + node.free().max(0) as u64 - free_before.max(0) as u64;
        if node.free() > free_before.max(0) {
            self.freed.insert(id);
        }
        let has_free_slot = node.free() > 0;
        if let Some(since) = node.free_since.take_if(|_| !has_free_slot) {
            self.by_free_since.remove(&(since, id));
        }
        match node.keeps_unused_place() {
            true => self.offering.insert(id),
            false => self.offering.remove(&id),
        };
        let (kind, tie) = (&node.kind, node.preference);
        self.by_free.change(kind, (free_before, tie_before, id), (node.free(), tie, id));
        self.by_credit.change(kind, (credit_before, tie_before, id), (node.credit(), tie, id));
    }
}

/// Only urgent attempts and parents count as longer than this.
fn longest_ordinary() -> Length {
    Length::of(Duration::MAX)
}

fn with_margin(rank: &FairShareRank) -> FairShareRank {
    FairShareRank { job_load: rank.job_load + rank.job_load / PREEMPT_MARGIN_PART, ..*rank }
}
