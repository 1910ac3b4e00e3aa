//! What a task's earlier attempts teach about the next: the memory that it needs, whether evicting
//! it wastes work, and which of its children it still wants.
//!
//! A parent that starts again usually spawns the same children, and reattaches to them. One that has
//! cancelled a child, or whose spawns depend on timing, makes new ones instead. Those that it leaves
//! unclaimed are *orphans*. They cannot be cancelled, since it may yet come to spawn them. But the job
//! would not have them if nothing had restarted, so they count against neither its limits nor its user's.
//!
//! A child that is spawned beside orphans may become one itself. So it is *doubtful*, and is no sign
//! of progress until a later attempt has reattached to it.

use std::{mem, sync::Arc};

use crate::types::{AttemptId, Failure, FailureKind, TaskId};
use serde::{Deserialize, Serialize};

use crate::ledger::{Effect, Job, Ledger, Task, TaskState};

/// A task fails once this many evictions in a row have undone all that its attempts had spawned.
const MAX_WASTED_RESTARTS: u8 = 10;

/// What a task's earlier attempts have shown. It is all zero for a task that has run only once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskRestarts {
    /// The most memory that an attempt had when it was evicted.
    memory_bytes: u64,
    /// How many of its children are orphans, or were when they were forgotten.
    orphans: u32,
    /// How many evictions it has had with doubtful children, since one last proved to be wanted or
    /// a wanted child or a task that it was given ended.
    wasted: u8,
    /// How many of the tasks that it was given had ended by its last eviction.
    given_ended: u32,
    times_put_out: u8,
    turns_outlasted: u8,
    /// Above zero if it has lost an attempt that had a place on a node, and has yet to take memory back.
    pub(crate) displacement: u8,
    /// The number of its latest attempt that has departed from what the one before it spawned.
    diverged_in: u32,
    is_doubtful: bool,
    is_orphan: bool,
    /// Whether it is an orphan, or below one.
    is_unwanted: bool,
}

impl TaskRestarts {
    pub(crate) fn of_child(&self) -> Self {
        Self { is_doubtful: self.orphans > 0, is_unwanted: self.is_unwanted, ..Self::default() }
    }

    /// Whether this task's spawn and end count as its parent's progress.
    pub(crate) fn is_progress(&self) -> bool {
        !self.is_doubtful
    }

    /// A later attempt will find this child's outcome, so the evictions so far have not undone everything.
    pub(crate) fn note_end_of(&mut self, child: Self) {
        if child.is_progress() && !child.is_orphan {
            self.wasted = 0;
            self.times_put_out = 0;
        }
    }

    pub(crate) fn note_put_out(&mut self) {
        self.times_put_out = self.times_put_out.saturating_add(1);
    }

    /// A parked task starts again only when it has something to do.
    pub(crate) fn note_parked(&mut self) {
        self.times_put_out = 0;
    }

    /// Its wait to be reinstated begins afresh.
    pub(crate) fn note_displaced(&mut self, displacement: u8) {
        (self.displacement, self.times_put_out) = (displacement, 0);
    }

    pub(crate) fn note_outlasted_turn(&mut self) {
        self.turns_outlasted = self.turns_outlasted.saturating_add(1);
    }
}

/// What some tasks count for against their job's limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Weight {
    pub(crate) tasks: u64,
    /// Their specs, results, logs and staged names.
    pub(crate) size_bytes: u64,
    /// Their staged names alone.
    pub(crate) staged_bytes: u64,
}

impl Weight {
    pub(crate) fn add(&mut self, other: Self) {
        self.tasks += other.tasks;
        self.size_bytes += other.size_bytes;
        self.staged_bytes += other.staged_bytes;
    }

    fn subtract(&mut self, other: Self) {
        self.tasks -= other.tasks;
        self.size_bytes -= other.size_bytes;
        self.staged_bytes -= other.staged_bytes;
    }
}

impl Job {
    pub(crate) fn add_task(&mut self, id: TaskId, task: Task) {
        self.counts.tasks += 1;
        self.size_bytes += task.weight.size_bytes;
        if task.is_wanted() {
            self.wanted.add(task.weight);
        }
        self.tasks.insert(id, Task { forgotten_before: self.forgotten_count, ..task });
    }

    pub(crate) fn add_weight(&mut self, id: TaskId, weight: Weight) {
        let task = &mut self.tasks[&id];
        task.weight.add(weight);
        self.size_bytes += weight.size_bytes;
        if task.is_wanted() {
            self.wanted.add(weight);
        }
    }
}

impl Task {
    /// Whether starting it again is known to repeat its children's work.
    pub fn is_costly_to_restart(&self) -> bool {
        self.restarts.wasted > 0 || !self.disowned.is_empty()
    }

    /// Returns false for an orphan and its descendants, which run only when their job has no other
    /// waiting task.
    pub fn is_wanted(&self) -> bool {
        !self.restarts.is_unwanted
    }

    pub(crate) fn has_orphans(&self) -> bool {
        self.restarts.orphans > 0
    }

    pub(crate) fn is_open_orphan(&self) -> bool {
        self.restarts.is_orphan && self.decided().is_none()
    }

    /// The place of the child that its live attempt is spawning, among that attempt's children.
    pub(crate) fn next_birth_order(&mut self) -> u32 {
        self.spawn_count += 1;
        self.spawn_count - 1
    }

    /// Whether an earlier attempt of its parent spawned it, and attempt `number` has not spawned it
    /// again.
    pub(crate) fn is_unclaimed_by(&self, number: u32) -> bool {
        (1..number).contains(&self.spawned_by)
    }
}

impl Ledger {
    /// Records that a node has evicted a live attempt to free memory. If evictions keep undoing the
    /// task's progress, this fails the task and returns false. Those that other users caused never count.
    pub(crate) fn survives_eviction(
        &mut self,
        attempt: AttemptId,
        memory_bytes: u64,
        is_crowded_out: bool,
    ) -> bool {
        let children = self.task(attempt.task).map_or(&[][..], |task| &task.children);
        let has_doubtful = (children.iter().filter_map(|&child| self.task(child)))
            .any(|child| child.restarts.is_doubtful && child.spawned_by == attempt.number);
        // The first wasted restart always counts, since that is what makes nodes spare the task.
        let is_excused =
            is_crowded_out && self.task(attempt.task).is_some_and(Task::is_costly_to_restart);
        let given = self.task(attempt.task).map_or(&[][..], |task| &task.spec.args.tasks);
        let given_ended = given.iter().filter(|&&it| self.outcome(it).is_some()).count() as u32;
        let Some(Task { restarts, .. }) = self.task_mut(attempt.task) else { return false };
        // Each of those ends once, and wakes it if it is parked.
        if mem::replace(&mut restarts.given_ended, given_ended) < given_ended {
            restarts.wasted = 0;
        }
        restarts.memory_bytes = restarts.memory_bytes.max(memory_bytes);
        restarts.wasted += u8::from(has_doubtful && restarts.orphans > 0 && !is_excused);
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

    /// Gives a live attempt a child that an earlier one spawned.
    pub(crate) fn reattach(&mut self, attempt: AttemptId, id: TaskId) -> Option<()> {
        if self.task(id).filter(|child| child.is_unclaimed_by(attempt.number))?.restarts.is_orphan {
            self.orphan_unclaimed_children(attempt);
        }
        let birth_order = self.task_mut(attempt.task)?.next_birth_order();
        let child = self.task_mut(id)?;
        (child.spawned_by, child.birth_order) = (attempt.number, birth_order);
        if mem::take(&mut child.restarts.is_doubtful) {
            let parent = self.task_mut(attempt.task)?;
            parent.restarts.wasted = 0;
            parent.note_progress();
        }
        self.set_orphan(id, false)
    }

    /// Call this when an attempt departs from the one before it: it spawns a new child or an
    /// orphan, or it finishes. Any child of an earlier attempt that it has not spawned again
    /// becomes an orphan.
    pub(crate) fn orphan_unclaimed_children(&mut self, AttemptId { task, number }: AttemptId) {
        let Some(parent) = self.task_mut(task).filter(|_| number > 1) else { return };
        if mem::replace(&mut parent.restarts.diverged_in, number) == number {
            return;
        }
        for child in parent.children.clone() {
            if self.task(child).is_some_and(|child| child.is_unclaimed_by(number)) {
                self.set_orphan(child, true);
            }
        }
        self.forget_orphans(task.job);
    }

    fn set_orphan(&mut self, id: TaskId, is_orphan: bool) -> Option<()> {
        let job = self.jobs.get_mut(&id.job).map(Arc::make_mut)?;
        let task = job.tasks.get_mut(&id).filter(|it| it.restarts.is_orphan != is_orphan)?;
        task.restarts.is_orphan = is_orphan;
        let (parent, before) = (task.parent?, job.wanted);
        let parent = &mut job.tasks[&parent].restarts;
        parent.orphans = parent.orphans.saturating_add_signed(if is_orphan { 1 } else { -1 });
        let mut subtree = Vec::from_iter((!parent.is_unwanted).then_some(id));
        while let Some(below) = subtree.pop() {
            let task = &mut job.tasks[&below];
            if below != id && task.restarts.is_orphan {
                continue;
            }
            task.restarts.is_unwanted = is_orphan;
            match is_orphan {
                true => job.wanted.subtract(task.weight),
                false => job.wanted.add(task.weight),
            }
            subtree.extend(&task.children);
            if task.state == TaskState::Waiting {
                self.effects.push(Effect::Reranked(below));
            }
        }
        self.quotas.update(job, before);
        Some(())
    }
}
