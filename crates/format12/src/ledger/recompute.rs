//! Runs a task again because its result has been lost.
//!
//! A task that has ended never changes, so the second run is a task of its own: a *recomputation*.
//! It has the same spec, and finds the same children as they ended, but for those that the task itself
//! cancelled or left unfinished. No attempt spawned it and nothing joins it. All that it leaves behind
//! is the lost packs, which its node puts back.

use std::sync::Arc;

use crate::protocol::{RecomputeTarget, Spawn};
use crate::types::{AttemptId, Disowned, Outcome, Rules, SpecHash, TaskId, WriterId};
use serde::{Deserialize, Serialize};

use crate::ledger::{Job, Ledger, Task, attempts::AttemptExit, tree::MAX_CANCELLED_CHILDREN};

/// How often a task may be run again, whether because its result is lost once more or because the
/// last recomputation was cancelled or failed.
const MAX_RECOMPUTATIONS: u32 = 8;
/// How many of those may fail for a reason that could pass, such as a time limit or an input that is
/// away. Each may first have waited for six minutes.
const MAX_FAILURES: usize = 3;

/// The task that would write some packs again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Writer {
    task: TaskId,
    cuts: Arc<[u64]>,
    #[serde(default)]
    pub(crate) ran_in_format_7: bool,
}

/// The recomputations so far of the task that wrote some packs.
pub struct Recomputations<'a> {
    /// That task.
    pub original: TaskId,
    /// The latest, if there has been one.
    pub last: Option<(TaskId, &'a Task)>,
    /// The id of the next, if there may be another.
    pub next: Option<TaskId>,
}

impl Job {
    /// Finds the task whose result is in `writer`'s packs, and lists its recomputations. Returns
    /// `None` if no task of this job has such a result.
    pub fn recomputations(&self, writer: WriterId) -> Option<Recomputations<'_>> {
        let original = self.writers.get(&writer)?.task;
        let mut tag = SpecHash([0; 32]);
        tag.0[..writer.0.len()].copy_from_slice(&writer.0);
        let ids = (0..MAX_RECOMPUTATIONS).map(|number| original.child(tag, number));
        let runs = ids.clone().map_while(|id| Some((id, self.tasks.get(&id)?)));
        let failures = runs.clone().filter(|it| matches!(it.1.outcome(), Some(Outcome::Failed(_))));
        let last = runs.last();
        let may_follow = last.is_none_or(|(_, task)| match task.outcome() {
            Some(Outcome::Failed(_)) => task.is_tainted && failures.count() < MAX_FAILURES,
            outcome => outcome.is_some(),
        });
        let next = ids.clone().find(|id| may_follow && !self.tasks.contains_key(id));
        self.tasks.get(&original).map(|_| Recomputations { original, last, next })
    }

    /// The task that `id` runs again if it is a recomputation, and otherwise `id`.
    pub(crate) fn original_of(&self, id: TaskId) -> TaskId {
        self.tasks.get(&id).and_then(|it| it.recomputes.as_ref()).map_or(id, |it| it.task)
    }

    /// The children that a run which follows `ended` must start afresh. `ended` saw each of them
    /// under way, so a run that found it cancelled could take another path.
    fn disowned_after(&self, ended: &Task, run: TaskId, rules: Rules) -> Disowned {
        let unswept = ended.children.iter().filter(|&id| self.tasks[id].is_cancellable(rules));
        let cancelled = Vec::from_iter(ended.cancelled.iter().chain(unswept).copied());
        let mut disowned = ended.disowned.for_run(run);
        disowned.extend(&cancelled, MAX_CANCELLED_CHILDREN);
        disowned
    }

    /// Notes that `task` wrote `writer`'s packs.
    pub(crate) fn note_writer(&mut self, writer: WriterId, task: TaskId, cuts: Vec<u64>) {
        self.writers.insert(writer, Writer { task, cuts: cuts.into(), ran_in_format_7: false });
    }

    /// Notes that the reused `task` has its result in `writer`'s packs. It may only have passed on what
    /// it was given, so this does not outweigh a task's own word.
    pub(crate) fn note_likely_writer(&mut self, writer: WriterId, task: TaskId) {
        let likely = Writer { task, cuts: Arc::default(), ran_in_format_7: false };
        self.writers.entry(writer).or_insert(likely);
    }
}

impl Ledger {
    /// Starts the recomputation `id`, if it is the one that is due.
    ///
    /// Its parent is the nearest of the original's ancestors that has not ended. Only tasks below that
    /// one can hold the result, so a cancel stops the recomputation just when it stops them.
    pub(crate) fn recompute(&mut self, id: TaskId, writer: WriterId) -> Option<()> {
        let job = self.job(id.job).filter(|_| !self.is_ending(id.job))?;
        let last = job.recomputations(writer).filter(|it| it.next == Some(id))?.last;
        let Writer { task: original, cuts, ran_in_format_7 } = job.writers.get(&writer)?.clone();
        let task = job.tasks.get(&original)?;
        let mut ancestors = std::iter::successors(task.parent, |it| job.tasks.get(it)?.parent);
        let parent = ancestors.find(|it| job.tasks[it].decided().is_none())?;
        let (spec, disowned) =
            (task.spec.clone(), job.disowned_after(last.map_or(task, |it| it.1), id, self.rules));
        let objects = task.decided()?.objects().to_vec();
        let target = RecomputeTarget { task: original, writer, objects, cuts, ran_in_format_7 };
        // No attempt has the number 0, so nothing that is published below here is ever revealed.
        self.add_child(AttemptId { task: parent, number: 0 }, Spawn::of(id, spec));
        let added = self.task_mut(id)?;
        added.disowned = disowned;
        added.recomputes = Some(Arc::new(target));
        Some(())
    }

    /// Call this when the recomputation `sharer` has spawned another task's child. A reused result may have
    /// several writers, each with a recomputation of its own, and those share children. If one cancels such
    /// a child, the others start again without it, since no run by itself would see that cancel.
    pub(crate) fn share_child(&mut self, sharer: TaskId, id: TaskId) -> Option<()> {
        let child = self.task(id)?;
        let owner = self.task(child.parent?).filter(|it| it.recomputes.is_some())?;
        let Some(outcome) = child.outcome() else {
            let job = self.jobs.get_mut(&id.job).map(Arc::make_mut)?;
            job.sharers.entry(id).or_default().insert(sharer);
            return Some(());
        };
        if *outcome != Outcome::Cancelled {
            return None;
        }
        let cancelled = owner.cancelled.clone();
        let task = self.task_mut(sharer).filter(|it| it.decided().is_none())?;
        task.cancelled.extend(cancelled.into_iter().chain([id]));
        for live in task.live().to_vec() {
            self.requeue(AttemptId { task: sharer, number: live.number }, AttemptExit::Fenced);
        }
        Some(())
    }
}
