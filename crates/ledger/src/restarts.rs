//! What a task's earlier attempts teach about the next, such as the memory that it needs, and what each
//! task counts for against its job's limits.

use kiln_types::TaskId;
use serde::{Deserialize, Serialize};

use crate::{Job, Task};

/// What a task's earlier attempts have shown. It is all zero for a task that has run only once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TaskRestarts {
    /// The most memory that an attempt had when it was evicted.
    memory_bytes: u64,
    times_put_out: u8,
    turns_outlasted: u8,
    /// Above zero if it has lost an attempt that had a place on a node, and has yet to take memory back.
    pub(crate) displacement: u8,
    /// Whether it, or a task above it, was spawned by a try that has been abandoned.
    pub(crate) is_unwanted: bool,
}

impl TaskRestarts {
    pub(crate) fn of_child(&self) -> Self {
        Self { is_unwanted: self.is_unwanted, ..Self::default() }
    }

    /// A child has ended, so the next attempt will get further than the last.
    pub(crate) fn note_end(&mut self) {
        self.times_put_out = 0;
    }

    pub(crate) fn note_evicted(&mut self, memory_bytes: u64) {
        self.memory_bytes = self.memory_bytes.max(memory_bytes);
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
    /// Their specs, results, logs, staged names and markers.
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

    pub(crate) fn subtract(&mut self, other: Self) {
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
        self.tasks.insert(id, task);
    }

    pub(crate) fn add_weight(&mut self, id: TaskId, weight: Weight) {
        let task = &mut self.tasks[&id];
        task.weight.add(weight);
        self.size_bytes += weight.size_bytes;
        if task.is_wanted() {
            self.wanted.add(weight);
        }
    }

    pub(crate) fn subtract_weight(&mut self, id: TaskId, weight: Weight) {
        let task = &mut self.tasks[&id];
        task.weight.subtract(weight);
        self.size_bytes -= weight.size_bytes;
        if task.is_wanted() {
            self.wanted.subtract(weight);
        }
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

    /// How many of its attempts have been evicted or handed back, since it was parked or a child ended.
    pub fn times_put_out(&self) -> u8 {
        self.restarts.times_put_out
    }

    /// How many turns at a node's memory have been too short for it.
    pub fn turns_outlasted(&self) -> u8 {
        self.restarts.turns_outlasted
    }

    /// Above zero if it may take memory from tasks that came to a node before it. They may be waiting for it,
    /// and would not be in its way if it had kept its place.
    pub fn displacement(&self) -> u8 {
        self.restarts.displacement
    }

    /// Returns false if it belongs to a try that has been abandoned, so that nothing needs its outcome.
    pub fn is_wanted(&self) -> bool {
        !self.restarts.is_unwanted
    }
}
