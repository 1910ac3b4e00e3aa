//! Applies a client's cancel, whose id may be from before the step came back with other arguments.

use std::collections::BTreeMap;

use crate::types::{Outcome, Rules, TaskId};

use super::calls::{Keys, KnownCalls, Likeness};
use crate::ledger::{Job, Ledger, Task};

/// A cancel notes this many of a task's siblings, so that it does not stall the shard.
const MAX_NOTED_SIBLINGS: usize = 32_768;

impl Ledger {
    /// Promise 4, across restarts: a client's cancel ends the step under each id that it has had, and under
    /// any that it gets later. If the step has its result already, the cancel changes nothing, then or later.
    pub(crate) fn cancel(&mut self, id: TaskId) -> Option<()> {
        let is_known = |job: &&Job| job.tasks.contains_key(&id) || job.has_forgotten(id);
        self.job(id.job).filter(is_known).filter(|job| job.outcome().is_none())?;
        let (rules, has_marks) = (self.rules, self.rules >= Rules::Format11);
        let job =
            self.job_mut(id.job).filter(|job| !has_marks || !job.is_too_late_to_cancel(id))?;
        let unclear = if has_marks { job.mark_cancelled(id, rules) } else { None };
        let ids = job.ids_of_step(id);
        ids.last().into_iter().chain([&id]).for_each(|&it| job.renewals.note_cancelled(it));
        self.charge_for_lookalikes(id);
        ids.into_iter().for_each(|it| self.end(it, Outcome::Cancelled));
        self.fail_for_lookalike(unclear?)
    }

    /// Call this before the first command under the later `rules`. Earlier formats kept a client's cancel only by its id.
    pub fn convert_from_format_10(&mut self, rules: Rules) {
        for (_, id) in self.live_jobs.clone() {
            let Some(job) = self.job_mut(id) else { continue };
            job.renewals
                .all_cancelled()
                .into_iter()
                .for_each(|it| _ = job.mark_cancelled(it, rules));
            self.charge_for_lookalikes(id.root());
        }
    }
}

impl Job {
    /// Whether the task has its result, and none is known to run in its place.
    fn is_too_late_to_cancel(&self, id: TaskId) -> bool {
        let is_over = |id: &TaskId| self.tasks.get(id).is_none_or(|it| it.decided().is_some());
        self.tasks.get(&id).and_then(Task::decided).is_some_and(|it| *it != Outcome::Cancelled)
            && self.ids_of_step(id).iter().all(is_over)
    }

    /// Marks the task and its ancestors. Returns an unfinished task that may or may not be in the place of one.
    fn mark_cancelled(&mut self, id: TaskId, rules: Rules) -> Option<TaskId> {
        let mut ids = [id].into_iter().chain(self.ids_of_step(id));
        let line = Vec::from_iter(self.lineage(ids.find(|it| self.tasks.contains_key(it))?));
        let mut unclear = None;
        for (&child, &parent) in line.iter().zip(line.iter().skip(1)).rev() {
            // No attempt spawns a recomputation.
            if self.tasks[&child].recomputes.is_none() && !self.is_marked(parent, child) {
                self.mark(parent, child);
                for parent in self.ids_of_step(parent) {
                    unclear = unclear.or(self.look_for_successors(parent, child, rules));
                    self.bring_search_up_to_date(parent, child, rules);
                }
            }
        }
        unclear
    }

    fn mark(&mut self, parent: TaskId, child: TaskId) {
        let (keys, step) = (Keys::of(self, child), self.step_of(child));
        let siblings = self.as_watched(parent).is_none().then(|| self.calls_beside(child));
        self.change_watched(parent, |watched| {
            siblings.into_iter().for_each(|it| watched.calls = it);
            watched.calls.mark(keys, step);
            watched.marked.insert((keys.entrypoint, step));
            watched.unsettled.remove(&step);
        });
    }

    /// The calls of the attempts that spawned `marked`, of which only that one is marked.
    fn calls_beside(&self, marked: TaskId) -> KnownCalls {
        let (task, mut calls) = (&self.tasks[&marked], KnownCalls::default());
        let siblings = task.parent.iter().flat_map(|it| &self.tasks[it].children);
        let mut siblings = siblings.filter(|&it| {
            let sibling = &self.tasks[it];
            sibling.spec.entrypoint == task.spec.entrypoint
                && sibling.is_known_beside(task)
                && task.is_known_beside(sibling)
        });
        for &id in siblings.by_ref().take(MAX_NOTED_SIBLINGS) {
            calls.note(Keys::of(self, id), self.step_of(id));
        }
        if siblings.next().is_some() {
            calls.note_unseen(Keys::of(self, marked));
        }
        calls.mark(Keys::of(self, marked), self.step_of(marked));
        calls
    }

    /// The child of `parent` that was last spawned for the step of `marked`.
    fn latest_for_step(&self, parent: TaskId, marked: TaskId) -> Option<TaskId> {
        let is_own = |it: &TaskId| self.tasks.get(it).is_some_and(|it| it.parent == Some(parent));
        self.ids_of_step(marked)
            .into_iter()
            .filter(is_own)
            .max_by_key(|it| self.tasks[it].spawned_by)
    }

    fn bring_search_up_to_date(
        &mut self,
        parent: TaskId,
        marked: TaskId,
        rules: Rules,
    ) -> Option<()> {
        let number =
            self.tasks.get(&parent).filter(|it| it.decided().is_none())?.spawning_attempt(rules);
        let (keys, step) = (Keys::of(self, marked), self.step_of(marked));
        match self.latest_for_step(parent, marked).filter(|it| self.tasks[it].spawned_by == number)
        {
            Some(child) => _ = self.search_of(parent).note_found(keys, step, child),
            None => _ = self.search_of(parent).missing.insert((keys.entrypoint, step)),
        }
        Some(())
    }

    /// The children of `parent` with the entrypoint of `marked` that were spawned only after it, and without it.
    fn spawned_in_place_of(&self, parent: TaskId, marked: TaskId) -> Option<Vec<TaskId>> {
        let latest = self.latest_for_step(parent, marked).map(|it| self.tasks[&it].spawned_by);
        let is_known = |it: &Task| self.selves_of(marked).any(|other| it.is_known_beside(other));
        let is_lookalike = |id: &TaskId| {
            self.tasks[id].spec.entrypoint == self.tasks[&marked].spec.entrypoint
                && !self.tasks[id].is_held_as_lookalike()
                && !self.is_cancelled_by_client(*id)
                && !self.selves_of(*id).any(is_known)
        };
        let children = self.tasks.get(&parent)?.children.iter().copied();
        let spawned = children.rev().filter(|it| self.tasks[it].recomputes.is_none());
        let later = spawned.take_while(|it| Some(self.tasks[it].first_spawned_by) > latest);
        Some(later.filter(is_lookalike).collect())
    }

    /// These lookalikes may have started, so they cannot be held. Returns an unfinished one that is unclear.
    fn look_for_successors(
        &mut self,
        parent: TaskId,
        marked: TaskId,
        rules: Rules,
    ) -> Option<TaskId> {
        let lookalikes = self.spawned_in_place_of(parent, marked).filter(|it| !it.is_empty())?;
        let (calls, step) = (self.calls_beside(marked), self.step_of(marked));
        let (mut by_attempt, mut unclear) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for id in lookalikes {
            match calls.compare(Keys::of(self, id)) {
                Likeness::Unmarked => {}
                Likeness::Only { by, .. } if !self.is_marked(parent, id) => {
                    by_attempt.entry(self.tasks[&id].spawned_by).or_default().push((id, by));
                }
                _ => unclear.push(id),
            }
        }
        for candidates in by_attempt.into_values() {
            match self.closest_of(&candidates, rules) {
                Some((id, by)) => self.note_successor(parent, id, step, by),
                None => unclear.extend(candidates.iter().map(|it| it.0)),
            }
        }
        let first_ids = Vec::from_iter(unclear.iter().map(|&it| self.first_id(it)));
        self.change_watched(parent, |it| it.unsettled.extend(first_ids));
        unclear.into_iter().find(|it| self.tasks[it].decided().is_none())
    }
}

impl Task {
    /// The attempt that makes its calls. That is not the latest, if a straggler has beaten its twin.
    pub(super) fn spawning_attempt(&self, rules: Rules) -> u32 {
        self.live()
            .first()
            .filter(|_| rules >= Rules::Format12)
            .map_or(self.attempts, |it| it.number)
    }

    /// Whether it is a sibling that was there while `other` was still wanted, and so has not replaced that.
    fn is_known_beside(&self, other: &Self) -> bool {
        self.parent == other.parent && self.first_spawned_by <= other.spawned_by
    }
}
