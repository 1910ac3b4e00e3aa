//! Decides about the lookalikes whose parent has not gone on to spawn the marked step.
//!
//! Time decides only when to stop waiting. A succession that proves wrong is undone, and the rest fail the job.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_types::{AttemptId, Failure, FailureKind, NodeRef, Rules, TaskId};

use super::calls::{Keys, Likeness};
use crate::{Job, Ledger, LedgerCommand, TaskState};

/// A parent has this long to spawn the marked step itself, before a successor is looked for.
const SEARCH_AFTER: Duration = Duration::from_secs(3);
/// It seems stuck if it has no other child to wait for, and its job has not changed for this long.
const STUCK_WHEN_IDLE_FOR: Duration = Duration::from_secs(10);
/// Its other children may be waiting for the lookalike too.
const STUCK_AFTER: Duration = Duration::from_secs(600);

impl Job {
    fn due_settlement(&self, id: TaskId, now_unix_us: u64) -> Option<LedgerCommand> {
        let search = self.lookalikes.searches.get(&id).filter(|it| !it.held.is_empty())?;
        let parent = self.tasks.get(&id).filter(|it| it.state != TaskState::Waiting)?;
        let held_for = Duration::from_micros(now_unix_us.saturating_sub(search.held_unix_us));
        let is_stuck = held_for >= STUCK_AFTER
            || parent.state == TaskState::Parked && self.seems_stuck(id, now_unix_us);
        let is_due = is_stuck || held_for >= SEARCH_AFTER && !search.is_searched;
        let parent = AttemptId { task: id, number: parent.spawning_attempt(Rules::default()) };
        is_due.then_some(LedgerCommand::SettleLookalikes { parent, is_stuck })
    }

    fn seems_stuck(&self, id: TaskId, now_unix_us: u64) -> bool {
        self.lookalikes.searches.get(&id).filter(|it| !it.held.is_empty()).is_some_and(|search| {
            let held_for = Duration::from_micros(now_unix_us.saturating_sub(search.held_unix_us));
            let idle_for = Duration::from(self.activity.age(now_unix_us) - self.activity.changed);
            held_for.min(idle_for) >= STUCK_WHEN_IDLE_FOR
                && !self.has_free_children(id, &search.held)
        })
    }

    /// Whether the attempt that spawned `held` has an unfinished child that needs no lookalike to end.
    fn has_free_children(&self, id: TaskId, held: &BTreeSet<TaskId>) -> bool {
        let number = held.iter().filter_map(|it| self.tasks.get(it)).map(|it| it.spawned_by).max();
        let parent = &self.tasks[&id];
        let is_open_sibling = |it: &TaskId| {
            self.tasks.get(it).is_some_and(|it| it.parent == Some(id) && it.outcome().is_none())
        };
        parent.children.iter().map(|it| &self.tasks[it]).any(|child| {
            Some(child.spawned_by) == number
                && child.outcome().is_none()
                && !child.is_held_as_lookalike()
                && !child.spec.args.tasks.iter().any(is_open_sibling)
        })
    }
}

impl Ledger {
    /// The commands that a leader must propose by now, for the lookalikes that are held.
    pub fn due_settlements(&self, now_unix_us: u64) -> impl Iterator<Item = LedgerCommand> {
        self.unfinished_jobs().flat_map(move |job| {
            let parents = job.lookalikes.searches.keys();
            parents.filter_map(move |&id| job.due_settlement(id, now_unix_us))
        })
    }

    /// The live parents that are stuck, unless their nodes find them computing or waiting for a timer.
    pub fn parents_that_seem_stuck(
        &self,
        now_unix_us: u64,
    ) -> impl Iterator<Item = (AttemptId, NodeRef)> {
        self.unfinished_jobs().flat_map(move |job| {
            job.lookalikes.searches.keys().filter_map(move |&task| {
                let live = job.tasks.get(&task)?.live().first()?;
                let attempt = AttemptId { task, number: live.number };
                job.seems_stuck(task, now_unix_us).then_some((attempt, live.node))
            })
        })
    }

    /// Finds the successors among an attempt's lookalikes. If it `is_stuck`, any other fails the job, and
    /// only then does this return `Some`.
    pub(crate) fn settle_lookalikes(&mut self, attempt: AttemptId, is_stuck: bool) -> Option<()> {
        let (job, parent, rules) = (self.job(attempt.task.job)?, attempt.task, self.rules);
        let search = job.lookalikes.searches.get(&parent).filter(|it| !it.held.is_empty())?;
        job.tasks
            .get(&parent)
            .filter(|it| it.spawning_attempt(rules) == attempt.number && it.decided().is_none())?;
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for &id in &search.held {
            if let Likeness::Only { step, by } = job.likeness(parent, Keys::of(job, id))
                && !search.found.contains_key(&step)
            {
                candidates.entry(step).or_default().push((id, by));
            }
        }
        for (step, candidates) in candidates {
            let job = self.job_mut(parent.job)?;
            if let Some((id, by)) = job.closest_of(&candidates, rules) {
                job.note_successor(parent, id, step, by);
                self.find_marked(attempt, id);
            }
        }
        self.charge_for_lookalikes(parent);
        let search = self.job_mut(parent.job)?.search_of(parent);
        search.is_searched = true;
        let unclear = *search.held.first().filter(|_| is_stuck)?;
        self.fail_for_lookalike(unclear)
    }

    /// Fails the job, since `id` may or may not be a step that a client has cancelled.
    pub(crate) fn fail_for_lookalike(&mut self, id: TaskId) -> Option<()> {
        let message = format!(
            "a task was cancelled at or below one call of `{}`, and the caller has started again \
             and made other calls; Kiln cannot tell which of those the cancel was meant for, so \
             run the job again",
            self.task(id)?.spec.entrypoint
        );
        self.fail_beyond_recovery(id, message)
    }

    /// Fails the job, or the recomputation that `id` is part of. No guest can catch that and go on.
    pub(crate) fn fail_beyond_recovery(&mut self, id: TaskId, message: String) -> Option<()> {
        let job = self.job(id.job)?;
        let top = job.lineage(id).find(|it| it.is_root() || job.tasks[it].recomputes.is_some())?;
        self.end(top, Failure::new(FailureKind::Error, message).into());
        Some(())
    }
}
