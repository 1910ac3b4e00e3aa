//! Works out, once, what a ledger of format 7 did not record about its live jobs.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use crate::protocol::Suspicion;
use crate::types::{ChildIds, Disowned, Outcome, TaskId};

use crate::ledger::{Job, Ledger, Task, history::CommandDetails, sweep::SMALL_JOB_TASKS};

impl Ledger {
    /// Call this before the first command of format 8.
    pub fn convert_from_format_7(&mut self) {
        self.upgraded_unix_us = self.stamp_unix_us.saturating_add(1);
        for id in Vec::from_iter(self.live_jobs.iter().map(|it| it.1)) {
            let cancelled = self.job_mut(id).map(Job::convert_from_format_7).unwrap_or_default();
            cancelled.into_iter().for_each(|task| _ = self.cancel(task));
        }
        self.update_history(CommandDetails::default());
        // The first leader of format 8 begins from the state, and needs no effects.
        self.effects.clear();
    }
}

impl Job {
    /// Returns the tasks that clients have cancelled.
    fn convert_from_format_7(&mut self) -> Vec<TaskId> {
        let (mut cancelled, mut has_renewals) = (Vec::new(), false);
        self.writers.values_mut().for_each(|it| it.ran_in_format_7 = true);
        // Backwards, since a recomputation needs what its original had disowned, as that was stored.
        for position in (0..self.tasks.len()).rev() {
            let original = self.tasks[position].recomputes.as_ref().map(|it| it.task);
            let original = original.and_then(|it| self.tasks.get(&it));
            let base = original.unwrap_or(&self.tasks[position]).disowned.clone();
            self.tasks[position].convert_from_format_7(base);
        }
        for parent in Vec::from_iter(self.tasks.keys().copied()) {
            let task = &self.tasks[&parent];
            if !task.has_children() || task.recomputes.is_some() {
                continue;
            }
            has_renewals |= !task.disowned.is_empty();
            if has_renewals {
                self.trace_children(parent);
            }
            cancelled.extend(self.cancelled_by_clients(&self.tasks[&parent]));
        }
        cancelled
    }

    /// Finds the children's first ids, and which of them have been replaced, by naming them again.
    fn trace_children(&mut self, parent: TaskId) {
        let Task { children, disowned, .. } = self.tasks[&parent].clone();
        let children = children.into_iter().filter(|it| self.tasks[it].recomputes.is_none());
        let specs = Vec::from_iter(children.map(|id| (id, self.tasks[&id].spec.hash())));
        let mut ids = ChildIds::new(parent, &disowned);
        let (mut counts, mut occurrences, mut present) =
            (HashMap::new(), HashMap::new(), HashSet::new());
        for &(_, hash) in &specs {
            let count = counts.entry(hash).or_insert(0);
            occurrences
                .extend(disowned.past_ids(parent.child(hash, *count)).map(|id| (id, *count)));
            present.insert(ids.next(hash));
            *count += 1;
        }
        for (id, _) in specs {
            self.tasks[&id].is_replaced = !present.contains(&id);
            if let Some(&occurrence) = occurrences.get(&id) {
                let first_hash = self.renewals.first_hash(&self.tasks[&id].spec);
                self.renewals.add(id, parent, first_hash, occurrence);
            }
        }
    }

    /// The cancelled children that neither `parent` nor its end has cancelled. A sweep takes time, so
    /// below a task that has ended in a large job, those cannot be told.
    fn cancelled_by_clients(&self, parent: &Task) -> Vec<TaskId> {
        let by_parent = HashSet::<_>::from_iter(&parent.cancelled);
        let is_by_client = |id: &&TaskId| {
            let child = &self.tasks[*id];
            let came_first = parent.decided().is_none()
                || self.counts.tasks <= SMALL_JOB_TASKS
                    && child.history.ended < parent.history.ended;
            let is_cancelled = child.decided() == Some(&Outcome::Cancelled);
            is_cancelled && came_first && !child.is_replaced && !by_parent.contains(id)
        };
        parent.children.iter().filter(is_by_client).copied().collect()
    }
}

impl Task {
    fn convert_from_format_7(&mut self, base: Disowned) {
        self.disowned.rebase(base);
        self.recomputes.iter_mut().for_each(|it| Arc::make_mut(it).ran_in_format_7 = true);
        // Its guest had other times and randomness, so nothing that is made from its result may be reused.
        self.is_tainted |= matches!(self.decided(), Some(Outcome::Succeeded(_)));
        // What it has waited for is unknown.
        self.has_seen_cancel =
            !self.spec.args.tasks.is_empty() && self.decided() != Some(&Outcome::Cancelled);
        // Its node stops for the upgrade, which is no crash of its making. Nor has it had a node to itself yet.
        self.on_trial = None;
        self.crashes = self.crashes.min(Suspicion::FATAL_CRASH);
    }
}
