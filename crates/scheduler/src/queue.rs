//! A queue of one job's waiting tasks that have similar needs. It is indexed by priority, and by
//! the nodes that hold each task's inputs.
//!
//! A task is *near* a node that holds its inputs. When a slot comes free, its node is seldom near
//! the first task, but is often near a later one. That task may then overtake the first, within
//! limits that keep the job from ending later.
//!
//! A new task that is given a whole tree is near no node. But the siblings that were spawned just after
//! it are likely to read the same files, so the node that takes it *claims* those. Other nodes pass
//! over a claimed task while there is an unclaimed one, and then steal it, so no slot stays idle.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use kiln_types::{Near, NodeId};

use crate::{PathEstimate, WaitingTask};

/// Where a task stands in its job's order. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueuePosition {
    pub(crate) tier: i64,
    pub(crate) length: Reverse<PathEstimate>,
    pub(crate) arrival: u64,
}

impl QueuePosition {
    pub(crate) const FIRST: Self =
        Self { tier: i64::MIN, length: Reverse(PathEstimate::MAX), arrival: 0 };

    /// Its place among the tasks that are near one node.
    fn near(self, near: &Near) -> (NodeId, Self) {
        (near.node, Self { length: Reverse(self.length.0.with_size_at_most(near.bytes)), ..self })
    }
}

#[derive(Default)]
pub(crate) struct TaskQueue {
    tasks: BTreeMap<QueuePosition, WaitingTask>,
    by_node: BTreeMap<(NodeId, QueuePosition), QueuePosition>,
    by_memory: BTreeSet<(u64, QueuePosition)>,
    /// The tasks that could be claimed, and have not been.
    unclaimed: BTreeSet<QueuePosition>,
}

impl TaskQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.tasks.is_empty()
    }

    pub(crate) fn insert(&mut self, place: QueuePosition, waiting: WaitingTask) {
        self.by_node.extend(waiting.near.iter().map(|near| (place.near(near), place)));
        if waiting.tree.is_some() && waiting.near.is_empty() {
            self.unclaimed.insert(place);
        }
        self.by_memory.insert((waiting.needs.memory_bytes, place));
        self.tasks.insert(place, waiting);
    }

    pub(crate) fn remove(&mut self, place: QueuePosition) -> Option<WaitingTask> {
        let waiting = self.tasks.remove(&place)?;
        waiting.near.iter().for_each(|near| _ = self.by_node.remove(&place.near(near)));
        self.unclaimed.remove(&place);
        self.by_memory.remove(&(waiting.needs.memory_bytes, place));
        Some(waiting)
    }

    /// Call this when `node` is about to start the task at `place`. The node claims the following
    /// tasks that have the same tree. It claims as many as it has `room` for, plus `more` if the
    /// task was unclaimed. If it had already claimed this task, it claims nothing.
    pub(crate) fn claim_after(
        &mut self,
        place: QueuePosition,
        node: NodeId,
        room: usize,
        more: usize,
    ) {
        let Some(task) = self.get(&place).filter(|task| task.tree.is_some()) else { return };
        let count = match task.near.first() {
            None => room + more,
            Some(claim) if claim.node != node => room,
            Some(_) => return,
        };
        let following = self.tasks.range(place..).skip(1).take(count);
        let alike =
            following.take_while(|(at, it)| it.tree == task.tree && at.length == place.length);
        for place in Vec::from_iter(alike.map(|(&place, _)| place)) {
            if let Some(waiting) = self.remove(place) {
                let near = vec![Near { node, bytes: u64::MAX }];
                self.insert(place, WaitingTask { near, ..waiting });
            }
        }
    }

    pub(crate) fn get(&self, place: &QueuePosition) -> Option<&WaitingTask> {
        self.tasks.get(place)
    }

    pub(crate) fn first(&self) -> Option<(&QueuePosition, &WaitingTask)> {
        self.tasks.first_key_value()
    }

    /// The first task and, if that needs more memory than some other, the one that needs least. If
    /// neither fits on a node, no task here does.
    pub(crate) fn heads(&self) -> impl Iterator<Item = (&QueuePosition, &WaitingTask)> {
        let first = self.first();
        let least = self.by_memory.first().map(|(_, place)| place);
        let least = least.filter(|&place| Some(place) != first.map(|(place, _)| place));
        first.into_iter().chain(least.and_then(|place| self.tasks.get_key_value(place)))
    }

    /// Returns the task that `node` should run instead of the first, if any. A first task that is
    /// near no node is never overtaken. Among tasks with equal estimates, `max_lead` limits how far
    /// one may jump ahead, so that parents still finish in order.
    pub(crate) fn nearer_task(&self, node: NodeId, max_lead: u64) -> Option<&WaitingTask> {
        let (ahead, first) = self.first().filter(|(_, first)| !first.near.is_empty())?;
        let near =
            self.by_node.range((node, QueuePosition::FIRST)..).next().filter(|it| it.0.0 == node);
        let place =
            near.map(|(_, place)| place).or_else(|| first.tree.and(self.unclaimed.first()))?;
        let is_close =
            place.length.0.is_close_to(ahead.length.0, first.last_run.map(|run| run.span));
        let is_in_reach = place.length != ahead.length || place.arrival <= ahead.arrival + max_lead;
        let may_overtake = place.tier == ahead.tier && is_close && is_in_reach;
        self.get(place).filter(|task| may_overtake && task.needs == first.needs)
    }
}
