//! Decides about the lookalikes whose parent has not gone on to spawn the marked step.
//!
//! Time decides only when to stop waiting. A succession that proves wrong is undone, and the rest fail the job.

use std::collections::BTreeMap;

use crate::types::{AttemptId, Failure, FailureKind, TaskId};

use super::calls::{Keys, Likeness};
use crate::ledger::Ledger;

impl Ledger {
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
