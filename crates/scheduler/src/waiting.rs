//! Describes a waiting task to placement: what it needs, which nodes it prefers, and how urgent it is.

use std::{collections::BTreeSet, sync::Arc};

use kiln_ledger::{Job, Task};
use kiln_protocol::watch::Fate;
use kiln_types::{Hint, LastRun, Near, NodeId, ObjectKind, SEAT_PREFIX, Spec, TaskId};

use crate::PathEstimate;

/// A job with more unfinished parents than this runs its deepest tasks first, so that parents stop
/// piling up in nodes' memory.
pub(crate) const MANY_PARENTS: u64 = 2_000;
/// A task that has lost an attempt goes first, because it has already waited for its turn once.
const RESTART_TIER: i64 = i64::MIN;
/// A task that keeps being put out while it waits for others goes behind them. Otherwise such tasks could
/// take every slot only to put each other out again. It still becomes overdue, in case it has a timer to act on.
const PUT_OUT_TIER: i64 = i64::MAX;

/// Placement compares each node that it considers with all that a task avoids.
const MAX_AVOIDED: usize = 64;

/// A task that needs a node.
#[derive(Clone, Debug)]
pub(crate) struct WaitingTask {
    /// The task.
    pub(crate) task: TaskId,
    /// Its job's owner.
    pub(crate) user: Arc<str>,
    /// What a node must have.
    pub(crate) needs: Needs,
    /// How many slots it takes, on a node that has so many.
    pub(crate) cores: u32,
    /// The nodes that hold enough of its inputs to be worth preferring, best first.
    pub(crate) near: Vec<Near>,
    /// Identifies the tree that it is given, if nothing else says where it should run. A node may then
    /// claim it, and so become the one node that it is near.
    pub(crate) tree: Option<u64>,
    /// The nodes that get it only if no other has a free slot, such as those that keep handing it back.
    pub(crate) avoided: Vec<NodeId>,
    /// The timings of its counterpart in an earlier job. It is `None` once the task has lost an
    /// attempt.
    pub(crate) last_run: Option<LastRun>,
    /// Within its job, lower tiers go first.
    pub(crate) tier: i64,
    /// Within its tier, the greatest goes first, and equals in order of arrival.
    pub(crate) length: PathEstimate,
    /// How many nodes have refused it a place since it was queued.
    pub(crate) refusals: u8,
}

/// What a task asks of a node.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Needs {
    /// Labels that the node must have.
    pub(crate) labels: BTreeSet<String>,
    /// Memory that it must have for guests.
    pub(crate) memory_bytes: u64,
}

impl WaitingTask {
    /// Describes a task that has never had an attempt, in the ordinary tier and the first stage.
    pub(crate) fn new(
        task: TaskId,
        user: &Arc<str>,
        spec: &Spec,
        near: &[Near],
        hint: &Hint,
    ) -> Self {
        Self {
            task,
            user: user.clone(),
            needs: Needs::of(spec),
            cores: kiln_command::cores_of(spec),
            near: near.to_vec(),
            tree: near.is_empty().then(|| largest_tree(spec)).flatten(),
            avoided: Vec::new(),
            last_run: hint.last_run,
            tier: 0,
            length: PathEstimate::new(hint, 0),
            refusals: 0,
        }
    }

    /// Describes a task from its record in the ledger, which includes how its earlier attempts went.
    pub(crate) fn from_ledger(id: TaskId, job: &Job, task: &Task) -> Self {
        // If the task was evicted, the node that has its inputs may be the one that had no memory.
        let near = if task.reserved_memory_bytes() == 0 { &task.near[..] } else { &[] };
        let mut waiting = Self {
            tier: tier(job, task),
            length: PathEstimate::new(&task.hint, task.stage),
            avoided: [
                node_that_keeps_releasing(task).as_slice(),
                task.nodes_that_cannot_compile_it(),
            ]
            .concat(),
            ..Self::new(id, &job.user, &task.spec, near, &task.hint)
        };
        // If the task is restarting, the node that it was expected to run on may have lost it.
        let is_restart = matches!(waiting.tier, RESTART_TIER | PUT_OUT_TIER);
        let last_node = waiting.last_run.take_if(|_| is_restart).map(|run| run.node);
        waiting
            .near
            .retain(|near| last_node != Some(near.node) && !waiting.avoided.contains(&near.node));
        waiting
    }

    pub(crate) fn avoid(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.avoided.extend(nodes.take(MAX_AVOIDED));
        self.near.retain(|near| !self.avoided.contains(&near.node));
    }
}

/// The start of the hash of the largest tree among a task's arguments.
fn largest_tree(spec: &Spec) -> Option<u64> {
    let trees =
        spec.args.objects.iter().map(|it| it.handle).filter(|it| it.kind == ObjectKind::Tree);
    trees.max_by_key(|tree| tree.len_bytes)?.hash.first_chunk().copied().map(u64::from_le_bytes)
}

/// Within a job, tasks of a lower tier start first.
pub(crate) fn tier(job: &Job, task: &Task) -> i64 {
    match task.attempts {
        _ if task.recomputes.is_some() => RESTART_TIER,
        // What a client adds only starts the real work, whose order is unknown until it has.
        0 if job.is_open() => -i64::from(task.depth == 1),
        0 if job.counts.parents <= MANY_PARENTS => 0,
        0 => -i64::from(task.depth),
        _ if task.times_put_out() > 1 && may_wait_for_others(task) => PUT_OUT_TIER,
        _ => RESTART_TIER,
    }
}

/// Whether the task has an unfinished child, or was given a task to join.
pub(crate) fn may_wait_for_others(task: &Task) -> bool {
    task.has_open_children() || !task.spec.args.tasks.is_empty()
}

/// The node that handed back both of the task's last two attempts. It may have a fault that none of
/// its own health checks can see.
fn node_that_keeps_releasing(task: &Task) -> Option<NodeId> {
    let [before, last] = task.history.attempts.last_chunk()?;
    let both = [before.fate, last.fate] == [Fate::Released; 2] && before.node == last.node;
    both.then_some(last.node)
}

impl Needs {
    pub(crate) fn of(spec: &Spec) -> Self {
        let labels = spec.options.labels.iter().filter(|it| !it.starts_with(SEAT_PREFIX));
        Self { labels: labels.cloned().collect(), memory_bytes: spec.options.limits.memory_bytes }
    }

    /// Rounds the memory down to within about an eighth, so that similar needs share a queue.
    /// Placement looks at each of a job's queues, so there must be few, however a guest sets its
    /// limits.
    pub(crate) fn class(&self) -> Self {
        let low_bits = self.memory_bytes.max(1).ilog2().saturating_sub(3);
        Self {
            labels: self.labels.clone(),
            memory_bytes: self.memory_bytes >> low_bits << low_bits,
        }
    }
}
