//! Tells cancels apart when a parent starts again.
//!
//! The next attempt usually repeats the last one's cancels, as `transcripts.rs` explains. One that it is not
//! bound to repeat must not show (promise 2), so that child is *renewed*: it starts afresh under a new id, and
//! so does each sibling that may have learnt of the cancel. A task's identity is its *first id*, which it would
//! have if nothing above or beside it had been renewed. Its random bytes derive from that, and a client's cancel
//! is kept under it (promise 4).

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    mem,
};

use crate::protocol::Spawn;
use crate::types::{AttemptId, Outcome, Rules, Spec, SpecHash, TaskId};
use serde::{Deserialize, Serialize};

use crate::ledger::{
    Effect, Job, Ledger, Task, TaskState, attempts::AttemptExit, tree::MAX_CANCELLED_CHILDREN,
};

/// It is empty for a job in which no task has been renewed, and no client has cancelled one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Renewals {
    /// The first id of each task that has another.
    first_ids: BTreeMap<TaskId, TaskId>,
    /// The same, the other way round.
    by_first_id: BTreeMap<TaskId, Vec<TaskId>>,
    /// How often a parent's latest attempt has spawned each spec, if those children may have been renewed.
    occurrences: BTreeMap<TaskId, BTreeMap<SpecHash, u32>>,
    /// The first ids of the tasks that clients have cancelled.
    cancelled: BTreeSet<TaskId>,
    /// What each recomputation's latest attempt has spawned. A child that it only shares has no mark of that.
    #[serde(default)]
    respawned: BTreeMap<TaskId, BTreeSet<TaskId>>,
    /// The key of each task that has been forgotten, with that of its first id. Only this outlasts the job's end.
    #[serde(default)]
    forgotten: BTreeMap<[u8; 16], [u8; 16]>,
    /// The entrypoints whose orphans each parent's latest attempt has given up.
    #[serde(default)]
    given_up: BTreeMap<TaskId, BTreeSet<String>>,
}

impl Renewals {
    pub(crate) fn first_id(&self, id: TaskId) -> TaskId {
        let if_forgotten = || self.forgotten.get(&id.key()).map(|&key| id.with_key(key));
        self.first_ids.get(&id).copied().or_else(if_forgotten).unwrap_or(id)
    }

    /// Keeps what a join or a cancel needs of a task that is about to be forgotten.
    pub(crate) fn remember(&mut self, id: TaskId) {
        self.forgotten.insert(id.key(), self.first_id(id).key());
    }

    /// Call this when the job has ended.
    pub(crate) fn close(&mut self) {
        *self = Self { forgotten: mem::take(&mut self.forgotten), ..Self::default() };
    }

    /// The hash that `spec` would have if none of the tasks that it names had been renewed.
    pub(crate) fn first_hash(&self, spec: &Spec) -> SpecHash {
        let mut spec = spec.clone();
        spec.args.tasks.iter_mut().for_each(|it| *it = self.first_id(*it));
        spec.hash()
    }

    /// Notes that `id` is the given occurrence of the spec `first_hash` among the children of `parent`.
    pub(crate) fn add(
        &mut self,
        id: TaskId,
        parent: TaskId,
        first_hash: SpecHash,
        occurrence: u32,
    ) {
        let first_id = self.first_id(parent).child(first_hash, occurrence);
        if first_id != id && !self.first_ids.contains_key(&id) {
            self.first_ids.insert(id, first_id);
            self.by_first_id.entry(first_id).or_default().push(id);
        }
    }

    /// The first id that `parent`'s next child with this hash will have, if its spawns are being counted.
    pub(crate) fn next_first_id(&self, parent: TaskId, first_hash: SpecHash) -> TaskId {
        let count = self.occurrences.get(&parent).and_then(|it| it.get(&first_hash));
        self.first_id(parent).child(first_hash, count.copied().unwrap_or(0))
    }

    /// Returns false if the latest attempt of `parent` has been here with `entrypoint` before.
    pub(crate) fn note_first_cancel_of(&mut self, parent: TaskId, entrypoint: &str) -> bool {
        self.given_up.entry(parent).or_default().insert(entrypoint.into())
    }

    pub(crate) fn note_cancelled(&mut self, id: TaskId) {
        self.cancelled.insert(self.first_id(id));
    }

    pub(crate) fn all_cancelled(&self) -> BTreeSet<TaskId> {
        self.cancelled.clone()
    }

    /// Whether a client has cancelled this task, under any of its ids.
    pub(crate) fn is_cancelled(&self, id: TaskId) -> bool {
        self.cancelled.contains(&self.first_id(id))
    }

    pub(crate) fn forget(&mut self, tasks: &HashSet<TaskId>) {
        self.first_ids.retain(|id, _| !tasks.contains(id));
        self.occurrences.retain(|id, _| !tasks.contains(id));
        self.given_up.retain(|id, _| !tasks.contains(id));
        self.by_first_id.values_mut().for_each(|ids| ids.retain(|id| !tasks.contains(id)));
        self.by_first_id.retain(|_, ids| !ids.is_empty());
    }

    /// All the ids that this task has had, and its first id even if it has not had that.
    pub(crate) fn ids_of(&self, id: TaskId) -> Vec<TaskId> {
        let first_id = self.first_id(id);
        self.by_first_id.get(&first_id).into_iter().flatten().copied().chain([first_id]).collect()
    }
}

impl Job {
    /// Whether it has had this task, of which all that is left is that it was cancelled.
    pub fn has_forgotten(&self, id: TaskId) -> bool {
        self.renewals.forgotten.contains_key(&id.key())
    }

    /// The task's identity, which no restart, renewal or recomputation changes.
    pub(crate) fn first_id(&self, id: TaskId) -> TaskId {
        self.renewals.first_id(self.original_of(id))
    }

    /// Renews the children whose cancels the task's next attempt may not repeat, and returns them.
    fn renew_children(&mut self, id: TaskId) -> Vec<TaskId> {
        let standing_count = self.standing_cancel_count(id);
        let cancelled = &mut self.tasks[&id].cancelled;
        let cancelled = cancelled.split_off(standing_count.min(cancelled.len()));
        let renewed = self.with_witnesses(id, cancelled);
        // Another recomputation may yet spawn what one has cancelled.
        if self.tasks[&id].recomputes.is_none() {
            // One that had been replaced before this cancel may have been forgotten since.
            for child in &renewed {
                self.tasks.get_mut(child).into_iter().for_each(|it| it.is_replaced = true);
            }
        }
        let task = &mut self.tasks[&id];
        task.disowned.extend(&renewed, MAX_CANCELLED_CHILDREN);
        task.spawn_count = 0;
        self.renewals.occurrences.remove(&id);
        self.renewals.respawned.remove(&id);
        self.renewals.given_up.remove(&id);
        renewed
    }

    /// Adds the children of `parent` that have learnt of those cancels, or still could.
    pub(crate) fn with_witnesses(&self, parent: TaskId, mut cancelled: Vec<TaskId>) -> Vec<TaskId> {
        if cancelled.is_empty() {
            return cancelled;
        }
        let mut renewed = HashSet::<_>::from_iter(cancelled.iter().copied());
        for &id in &self.tasks[&parent].children {
            let child = &self.tasks[&id];
            let is_given_one = child.spec.args.tasks.iter().any(|it| renewed.contains(it));
            let may_learn = child.decided().is_none()
                || child.has_seen_cancel
                || child.seen_cancels.iter().any(|it| renewed.contains(it));
            if is_given_one && may_learn && child.recomputes.is_none() && renewed.insert(id) {
                cancelled.push(id);
            }
        }
        cancelled
    }

    /// Notes which of the tasks that `id` was given its accepted attempt has waited for. What it learnt
    /// counts for its ancestors too, even those that did not join it, since its names are shown with theirs.
    pub(crate) fn note_watched(&mut self, id: TaskId, watched: &[TaskId], rules: Rules) {
        if rules < Rules::Format11 {
            return self.note_watched_in_format_10(id, watched);
        }
        let tells_of_cancel = |it: &Task| {
            it.has_seen_cancel
                || !it.seen_cancels.is_empty()
                || it.decided() == Some(&Outcome::Cancelled)
        };
        let mut seen = BTreeSet::from_iter(watched.iter().copied());
        seen.retain(|it| self.tasks.get(it).is_some_and(tells_of_cancel));
        let mut next = Some(id);
        while let Some(task) = next.filter(|_| !seen.is_empty()).map(|it| &mut self.tasks[&it]) {
            seen = task.spec.args.tasks.iter().copied().filter(|it| seen.contains(it)).collect();
            task.seen_cancels.extend(&seen);
            next = task.parent;
        }
    }

    fn note_watched_in_format_10(&mut self, id: TaskId, watched: &[TaskId]) {
        let watched = watched.iter().filter_map(|it| self.tasks.get(it));
        let cancels =
            watched.filter(|it| it.has_seen_cancel || it.decided() == Some(&Outcome::Cancelled));
        let Some(depth) = cancels.map(|it| it.depth).min() else { return };
        let mut next = Some(id);
        while let Some(task) = next.map(|it| &mut self.tasks[&it]).filter(|it| it.depth >= depth) {
            task.has_seen_cancel = true;
            next = task.parent;
        }
    }
}

impl Ledger {
    /// Call this before each attempt of the task begins. Nothing could cancel a renewed child under its old
    /// id, so it ends now.
    pub(crate) fn supersede_attempts(&mut self, id: TaskId) -> Option<()> {
        let job = self.job_mut(id.job).filter(|job| job.tasks.contains_key(&id))?;
        job.expect_marked_children(id);
        let renewed = job.renew_children(id);
        if self.rules >= Rules::Format11 {
            renewed.into_iter().rev().for_each(|it| self.end(it, Outcome::Cancelled));
        }
        Some(())
    }

    /// Works out the first id of a child that a live attempt spawns. Without renewals, that costs no hash.
    pub(crate) fn trace_spawn(&mut self, attempt: AttemptId, spawn: &Spawn) -> Option<()> {
        let rules = self.rules;
        let Job { tasks, renewals, .. } = self.job_mut(attempt.task.job)?;
        let (parent, child) = (tasks.get(&attempt.task)?, tasks.get(&spawn.child));
        // A recomputation's children are named after the task that it repeats.
        let original = parent.recomputes.as_ref().filter(|_| rules >= Rules::Format9);
        let is_own = child.is_none_or(|it| it.parent == Some(attempt.task));
        let is_counted = if original.is_some() {
            renewals.respawned.entry(attempt.task).or_default().insert(spawn.child)
        } else {
            let mut named = spawn.spec.args.tasks.iter().chain([&attempt.task]);
            let may_be_renewed =
                !parent.disowned.is_empty() || named.any(|it| renewals.first_ids.contains_key(it));
            may_be_renewed && is_own && child.is_none_or(|it| it.is_unclaimed_by(attempt.number))
        };
        if is_counted {
            let hash = renewals.first_hash(&spawn.spec);
            let count =
                renewals.occurrences.entry(attempt.task).or_default().entry(hash).or_default();
            let occurrence = mem::replace(count, *count + 1);
            if is_own {
                let named_after = original.map_or(attempt.task, |it| it.task);
                renewals.add(spawn.child, named_after, hash, occurrence);
            }
        }
        Some(())
    }

    /// Ends an attempt that may have been given the wrong `children`. The next starts those afresh, with each
    /// sibling that holds one.
    pub(crate) fn restart_without(
        &mut self,
        attempt: AttemptId,
        children: Vec<TaskId>,
    ) -> Option<()> {
        let job = self.job_mut(attempt.task.job)?;
        let mut wrong = BTreeSet::from_iter(children);
        for id in &job.tasks[&attempt.task].children {
            let Task { spec, recomputes, .. } = &job.tasks[id];
            if recomputes.is_none() && spec.args.tasks.iter().any(|it| wrong.contains(it)) {
                wrong.insert(*id);
            }
        }
        let parent = &mut job.tasks[&attempt.task];
        parent.cancelled.extend(wrong);
        if parent.state == TaskState::Parked {
            parent.state = TaskState::Waiting;
            self.effects.push(Effect::Ready(attempt.task));
        }
        self.displace(attempt, AttemptExit::Fenced);
        Some(())
    }
}
