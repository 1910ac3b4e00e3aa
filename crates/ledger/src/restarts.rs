//! What a task's earlier attempts teach about the next: the memory that it needs, whether evicting
//! it wastes work, and which of its children it still wants.
//!
//! A parent that starts again usually spawns the same children, and reattaches to them. One that has
//! cancelled a child, or whose spawns depend on timing, makes new ones instead. Those that it leaves
//! unclaimed are *orphans*. They cannot be cancelled, since it may yet come to spawn them.

use std::sync::Arc;

use kiln_types::{AttemptId, Failure, FailureKind, TaskId};
use serde::{Deserialize, Serialize};

use crate::{Effect, Ledger, Task, TaskState};

/// A task fails once this many of its evictions have left new orphans.
const MAX_WASTED_RESTARTS: u8 = 10;

/// What a task's earlier attempts have shown. It is all zero for a task that has run only once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskRestarts {
    /// The most memory that an attempt had when it was evicted.
    memory_bytes: u64,
    /// The most orphans that it had at any eviction, and how many evictions raised that figure.
    orphans: u32,
    wasted: u8,
    /// The number of its latest attempt that spawned a child which no earlier attempt had spawned.
    diverged_in: u32,
    /// Whether it is an orphan itself, and how many orphans there are among it and its ancestors.
    is_orphan: bool,
    orphaned_depth: u32,
}

impl TaskRestarts {
    pub(crate) fn of_child(&self) -> Self {
        Self { orphaned_depth: self.orphaned_depth, ..Self::default() }
    }
}

impl Task {
    /// The memory that a node must reserve before it starts the next attempt. It is zero unless an
    /// attempt was evicted.
    pub fn reserved_memory_bytes(&self) -> u64 {
        // The guest may still have been growing. A margin of a quarter limits how often it is
        // evicted before it reaches its peak.
        let known_bytes = self.restarts.memory_bytes;
        known_bytes.saturating_add(known_bytes / 4).min(self.spec.options.limits.memory_bytes)
    }

    /// Whether starting it again is known to repeat its children's work.
    pub fn is_costly_to_restart(&self) -> bool {
        self.restarts.wasted > 0 || !self.disowned.is_empty()
    }

    /// Returns false for an orphan and its descendants, which run only when their job has no other
    /// waiting task.
    pub fn is_wanted(&self) -> bool {
        self.restarts.orphaned_depth == 0
    }

    /// Whether an earlier attempt of its parent spawned it, and attempt `number` has not spawned it
    /// again.
    fn is_unclaimed_by(&self, number: u32) -> bool {
        (1..number).contains(&self.spawned_by)
    }
}

impl Ledger {
    /// Records that a node has evicted a live attempt to free memory. If evictions keep undoing the
    /// task's progress, this fails the task and returns false.
    pub(crate) fn survives_eviction(&mut self, attempt: AttemptId, memory_bytes: u64) -> bool {
        let children = self.task(attempt.task).map_or(&[][..], |task| &task.children);
        let children = children.iter().filter_map(|&child| self.task(child));
        let orphans = children.filter(|child| child.is_unclaimed_by(attempt.number)).count() as u32;
        let Some(Task { restarts, .. }) = self.task_mut(attempt.task) else { return false };
        restarts.memory_bytes = restarts.memory_bytes.max(memory_bytes);
        restarts.wasted += u8::from(orphans > restarts.orphans);
        restarts.orphans = restarts.orphans.max(orphans);
        if restarts.wasted < MAX_WASTED_RESTARTS {
            return true;
        }
        let message = format!(
            "its node had no room for both the task and its children, and the task spawned different \
             ones each of the {MAX_WASTED_RESTARTS} times that it started again; use less memory \
             while waiting, or spawn the same children each time"
        );
        self.end(attempt.task, Failure::new(FailureKind::MemoryLimit, message).into());
        false
    }

    /// Call this when an attempt spawns a new child. Any child of an earlier attempt that it has
    /// not spawned again becomes an orphan.
    pub(crate) fn orphan_unclaimed_children(&mut self, AttemptId { task, number }: AttemptId) {
        let Some(parent) = self.task_mut(task).filter(|_| number > 1) else { return };
        if std::mem::replace(&mut parent.restarts.diverged_in, number) == number {
            return;
        }
        for child in parent.children.clone() {
            if self.task(child).is_some_and(|child| child.is_unclaimed_by(number)) {
                self.set_orphan(child, true);
            }
        }
    }

    pub(crate) fn set_orphan(&mut self, id: TaskId, is_orphan: bool) {
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        let Some(task) = job.tasks.get_mut(&id) else { return };
        if std::mem::replace(&mut task.restarts.is_orphan, is_orphan) == is_orphan {
            return;
        }
        let mut subtree = vec![id];
        while let Some(id) = subtree.pop() {
            let Some(task) = job.tasks.get_mut(&id).filter(|it| it.outcome().is_none()) else {
                continue;
            };
            let depth = &mut task.restarts.orphaned_depth;
            *depth = depth.saturating_add_signed(if is_orphan { 1 } else { -1 });
            subtree.extend(&task.children);
            if task.state == TaskState::Waiting {
                self.effects.push(Effect::Reranked(id));
            }
        }
    }
}
