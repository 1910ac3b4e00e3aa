//! Promise 4, for a step that comes back with other arguments.
//!
//! A fresh start or a retry may give a step other arguments, and so another first id. A task that a client has
//! cancelled is *marked*, and so is each of its ancestors. While an attempt has yet to spawn a marked child, a
//! new child with that entrypoint is a *lookalike*. It is held back, and neither runs nor ends, until:
//!
//! - the attempt spawns the marked child too, so that the lookalike is another step, and runs;
//! - it proves to be the only call like the marked one, as that was, and so *succeeds to* its step; or
//! - the parent gets no further, and the job fails with the reason.

mod calls;
mod marking;
mod settling;

use std::collections::{BTreeMap, BTreeSet};

use crate::types::{AttemptId, Outcome, TaskId};
use serde::{Deserialize, Serialize};

use self::calls::{Key, Keys, KnownCalls, Likeness};
use crate::ledger::{Effect, Job, Ledger, Task, TaskState};

/// It is empty unless a client has cancelled an inner task of the job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lookalikes {
    /// The steps that have marked children.
    parents: BTreeMap<TaskId, WatchedParent>,
    /// Maps the first id of each lookalike that has succeeded to a step to that step.
    successors: BTreeMap<TaskId, TaskId>,
    /// How far the latest attempt of each unfinished watched parent has come.
    searches: BTreeMap<TaskId, MarkSearch>,
    /// Growth that the ledger's room has yet to be charged for.
    #[serde(skip)]
    grown_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct WatchedParent {
    calls: KnownCalls,
    /// Its marked steps, each after the key of its entrypoint.
    marked: BTreeSet<(Key, TaskId)>,
    /// The keys by which successors were found. A further call with one of these is no less likely to be that step.
    matched: BTreeSet<Key>,
    /// The first ids of the lookalikes that are yet to be told from its marked steps.
    unsettled: BTreeSet<TaskId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct MarkSearch {
    /// The marked steps that the attempt has yet to spawn.
    missing: BTreeSet<(Key, TaskId)>,
    /// Its child for each of the others.
    found: BTreeMap<TaskId, TaskId>,
    /// Its lookalikes.
    held: BTreeSet<TaskId>,
    /// When it spawned the last of those.
    held_unix_us: u64,
    /// Whether they have been searched for successors since.
    is_searched: bool,
}

impl MarkSearch {
    fn lacks_a_call_of(&self, entrypoint: Key, job: crate::types::JobId) -> bool {
        self.missing.range((entrypoint, job.root())..).next().is_some_and(|it| it.0 == entrypoint)
    }

    /// Returns the child that it had for `step` until now.
    fn note_found(&mut self, keys: Keys, step: TaskId, child: TaskId) -> Option<TaskId> {
        self.missing.remove(&(keys.entrypoint, step));
        self.held.remove(&child);
        self.found.insert(step, child)
    }
}

impl Lookalikes {
    pub(crate) fn note_end(&mut self, id: TaskId) {
        self.searches.remove(&id);
    }
}

impl Job {
    /// The task's first id, or that of the marked task to which it has succeeded.
    fn step_of(&self, id: TaskId) -> TaskId {
        let first_id = self.first_id(id);
        *self.lookalikes.successors.get(&first_id).unwrap_or(&first_id)
    }

    /// Every id that the task's step has had.
    pub(crate) fn ids_of_step(&self, id: TaskId) -> Vec<TaskId> {
        let first_id = self.renewals.first_id(id);
        let step = *self.lookalikes.successors.get(&first_id).unwrap_or(&first_id);
        let successors = self.lookalikes.successors.iter().filter(|it| *it.1 == step);
        successors.map(|it| *it.0).chain([step]).flat_map(|it| self.renewals.ids_of(it)).collect()
    }

    /// Whether a client has cancelled this task, under any of its step's ids.
    pub(crate) fn is_cancelled_by_client(&self, id: TaskId) -> bool {
        let step = self.lookalikes.successors.get(&self.renewals.first_id(id));
        step.into_iter().chain([&id]).any(|&it| self.renewals.is_cancelled(it))
    }

    /// Whether a client has cancelled this child of `parent`, or a task below it.
    pub(crate) fn is_marked(&self, parent: TaskId, id: TaskId) -> bool {
        let mark = || (Keys::of(self, id).entrypoint, self.step_of(id));
        self.as_watched(parent).is_some_and(|it| it.marked.contains(&mark()))
    }

    fn as_watched(&self, id: TaskId) -> Option<&WatchedParent> {
        Some(&self.lookalikes.parents).filter(|it| !it.is_empty())?.get(&self.step_of(id))
    }

    fn change_watched(&mut self, id: TaskId, change: impl FnOnce(&mut WatchedParent)) {
        let watched = self.lookalikes.parents.entry(self.step_of(id)).or_default();
        let old_bytes = watched.calls.room_bytes();
        change(watched);
        self.lookalikes.grown_bytes += watched.calls.room_bytes() - old_bytes;
    }

    fn search_of(&mut self, parent: TaskId) -> &mut MarkSearch {
        self.lookalikes.searches.entry(parent).or_default()
    }

    /// Call this before each attempt of the task begins.
    pub(crate) fn expect_marked_children(&mut self, id: TaskId) {
        if let Some(missing) = self.as_watched(id).map(|it| it.marked.clone()) {
            *self.search_of(id) = MarkSearch { missing, ..MarkSearch::default() };
        }
    }

    /// How a new child compares with the marked steps that it could be, as far as its parent has come.
    fn likeness(&self, parent: TaskId, keys: Keys) -> Likeness {
        let Some(watched) = self.as_watched(parent) else { return Likeness::Unmarked };
        let search = self.lookalikes.searches.get(&parent);
        let is_open = search.is_some_and(|it| it.lacks_a_call_of(keys.entrypoint, parent.job))
            || keys.closest_first().iter().any(|it| watched.matched.contains(it));
        if is_open { watched.calls.compare(keys) } else { Likeness::Unmarked }
    }

    fn note_successor(&mut self, parent: TaskId, id: TaskId, step: TaskId, by: Key) {
        let (keys, first_id) = (Keys::of(self, id), self.first_id(id));
        self.lookalikes.successors.insert(first_id, step);
        self.change_watched(parent, |watched| {
            watched.calls.mark(keys, step);
            watched.matched.extend((by != keys.exact).then_some(by));
            watched.unsettled.remove(&first_id);
        });
    }

    /// Makes a successor a step of its own again, along with those below it.
    fn undo_succession(&mut self, parent: TaskId, id: TaskId) {
        let (keys, first_id) = (Keys::of(self, id), self.first_id(id));
        let mut successors = std::mem::take(&mut self.lookalikes.successors);
        successors.retain(|&successor, _| {
            let ids = self.renewals.ids_of(successor).into_iter();
            ids.flat_map(|it| self.lineage(it)).all(|it| self.first_id(it) != first_id)
        });
        self.lookalikes.successors = successors;
        self.change_watched(parent, |watched| {
            watched.calls.note(keys, first_id);
            watched.matched.retain(|it| !keys.closest_first().contains(it));
            watched.unsettled.insert(first_id);
        });
    }

    /// The task under each of the ids that it has had.
    pub(crate) fn selves_of(&self, id: TaskId) -> impl Iterator<Item = &Task> {
        self.renewals.ids_of(id).into_iter().filter_map(|it| self.tasks.get(&it))
    }
}

impl Task {
    /// Whether it is a lookalike that may not start yet.
    pub fn is_held_as_lookalike(&self) -> bool {
        self.state == TaskState::Parked && self.attempts == 0
    }
}

impl Ledger {
    /// Call this for each child that a live attempt spawns, before it can start. It may hold or cancel the
    /// child, let others go, or end the attempt.
    pub(crate) fn screen_spawn(
        &mut self,
        attempt: AttemptId,
        id: TaskId,
        is_added: bool,
    ) -> Option<()> {
        let (job, parent) = (self.job(id.job)?, attempt.task);
        let is_unsettled = job.as_watched(parent)?.unsettled.contains(&job.first_id(id));
        let has_result = job.tasks[&id].decided().is_some_and(|it| *it != Outcome::Cancelled);
        let is_new = is_unsettled && !has_result || is_added && job.selves_of(id).count() == 1;
        let keys = Keys::of(job, id);
        if job.is_marked(parent, id) {
            self.find_marked(attempt, id);
        } else if is_new && job.likeness(parent, keys) != Likeness::Unmarked {
            self.hold_lookalike(parent, id);
        } else if is_new || !is_unsettled {
            self.clear_lookalike(parent, id);
        }
        self.charge_for_lookalikes(id)
    }

    fn hold_lookalike(&mut self, parent: TaskId, id: TaskId) -> Option<()> {
        let now_unix_us = self.stamp_unix_us;
        let job = self.job_mut(id.job)?;
        let first_id = job.first_id(id);
        job.change_watched(parent, |it| _ = it.unsettled.insert(first_id));
        let search = job.search_of(parent);
        search.held.insert(id);
        (search.held_unix_us, search.is_searched) = (now_unix_us, false);
        let task = &mut job.tasks[&id];
        if task.state == TaskState::Waiting && task.attempts == 0 {
            task.state = TaskState::Parked;
        }
        Some(())
    }

    /// Notes that a child is none of the marked steps, and lets it go if it is held.
    fn clear_lookalike(&mut self, parent: TaskId, id: TaskId) -> Option<()> {
        let job = self.job_mut(id.job)?;
        let (keys, first_id) = (Keys::of(job, id), job.first_id(id));
        job.change_watched(parent, |watched| {
            watched.calls.note(keys, first_id);
            watched.unsettled.remove(&first_id);
        });
        job.search_of(parent).held.remove(&id);
        self.let_go(id)
    }

    fn let_go(&mut self, id: TaskId) -> Option<()> {
        self.task_mut(id).filter(|it| it.is_held_as_lookalike())?.state = TaskState::Waiting;
        self.effects.push(Effect::Ready(id));
        Some(())
    }

    /// Notes that `id` is the attempt's child for a marked step.
    fn find_marked(&mut self, attempt: AttemptId, id: TaskId) -> Option<()> {
        let (job, parent) = (self.job_mut(id.job)?, attempt.task);
        let (keys, step) = (Keys::of(job, id), job.step_of(id));
        let rival = job.search_of(parent).note_found(keys, step, id).filter(|&it| it != id);
        if let Some(rival) = rival {
            // One attempt has made both calls, so a succession was wrong. That attempt must not count.
            let mut wrong = vec![rival, id];
            wrong.retain(|&it| job.first_id(it) != step);
            wrong.iter().for_each(|&it| job.undo_succession(parent, it));
            self.restart_without(attempt, wrong);
        }
        match self.job(id.job)?.is_cancelled_by_client(id) {
            true => self.end(id, Outcome::Cancelled),
            false => _ = self.let_go(id),
        }
        let job = self.job(id.job).filter(|_| rival.is_none())?;
        let search = job.lookalikes.searches.get(&parent)?;
        if !search.lacks_a_call_of(keys.entrypoint, id.job) {
            let mut clear = search.held.clone();
            clear.retain(|&it| job.likeness(parent, Keys::of(job, it)) == Likeness::Unmarked);
            clear.into_iter().for_each(|it| _ = self.clear_lookalike(parent, it));
        }
        Some(())
    }

    fn charge_for_lookalikes(&mut self, any_task: TaskId) -> Option<()> {
        let job = self.jobs.get_mut(&any_task.job).map(std::sync::Arc::make_mut)?;
        let grown_bytes = std::mem::take(&mut job.lookalikes.grown_bytes);
        (grown_bytes > 0).then(|| self.room.take(&job.user, any_task.job, grown_bytes))
    }
}
