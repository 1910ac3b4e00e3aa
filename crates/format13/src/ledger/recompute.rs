//! Runs a task again because its result has been lost.
//!
//! A task that has ended never changes, so the second run is a task of its own: a *recomputation*.
//! It has the same spec, and replays the task's event history, so it finds the same children as they ended.
//! No attempt spawned it and nothing joins it. All that it leaves behind is the lost packs, which its node
//! puts back.
//!
//! A parent that was restarted has a *writer* of packs for each attempt, and its result may lead to any of them.
//! Each is recomputed by itself, with the cuts that its attempt made, and links to the same earlier ones.

use crate::ledger::{Job, Ledger};
use crate::protocol::{RecomputeTarget, Spawn};
use crate::types::{AttemptId, Outcome, SpecHash, TaskId, WriterId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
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
    /// The writer of the task's attempt before this one.
    #[serde(default)]
    previous: Option<WriterId>,
    /// See [`RecomputeTarget::is_superseded`].
    #[serde(default)]
    is_superseded: bool,
}

impl Writer {
    fn of(task: TaskId, cuts: &[u64]) -> Self {
        Self {
            task,
            cuts: cuts.into(),
            ran_in_format_7: false,
            previous: None,
            is_superseded: false,
        }
    }
}

/// The writers of an unfinished parent's attempts, oldest first, each with its cuts so far.
pub(crate) type AttemptWriters = Vec<(WriterId, Arc<Vec<u64>>)>;

/// The recomputations so far of the task that wrote some packs.
pub struct Recomputations {
    /// That task.
    pub original: TaskId,
    /// The id of the next, if there may be another.
    pub next: Option<TaskId>,
}

impl Job {
    /// Finds the task whose result is in `writer`'s packs, and lists its recomputations. Returns
    /// `None` if no task of this job has such a result.
    pub fn recomputations(&self, writer: WriterId) -> Option<Recomputations> {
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
        self.tasks.contains_key(&original).then_some(Recomputations { original, next })
    }

    /// Notes the cuts that came with a spawn by a live attempt of `task`. Its node may send one twice.
    pub(crate) fn note_cuts(&mut self, task: TaskId, writer: WriterId, new: &[u64]) {
        if self.tasks[&task].recomputes.is_some() {
            return;
        }
        let writers = self.attempt_writers.entry(task).or_default();
        if writers.last().is_none_or(|it| it.0 != writer) {
            writers.push((writer, Arc::default()));
        }
        if let Some((_, cuts)) = writers.last_mut().filter(|it| new.last() > it.1.last()) {
            Arc::make_mut(cuts).extend(new);
        }
    }

    /// Call this when `task` succeeds, with the writer and the cuts of its accepted attempt. Returns whether any
    /// of its attempts has stored something that a recomputation could put back.
    pub(crate) fn note_writers(
        &mut self,
        task: TaskId,
        last: Option<WriterId>,
        cuts: &[u64],
    ) -> bool {
        let lost = self.attempt_writers.remove(&task).unwrap_or_default();
        let mut previous = None;
        for (id, cuts) in lost.into_iter().filter(|it| Some(it.0) != last) {
            let previous = previous.replace(id);
            self.writers
                .insert(id, Writer { previous, is_superseded: true, ..Writer::of(task, &cuts) });
        }
        self.writers.extend(last.map(|id| (id, Writer { previous, ..Writer::of(task, cuts) })));
        last.or(previous).is_some()
    }

    /// Notes that the reused `task` has its result in `writer`'s packs. It may only have passed on what
    /// it was given, so this does not outweigh a task's own word.
    pub(crate) fn note_likely_writer(&mut self, writer: WriterId, task: TaskId) {
        self.writers.entry(writer).or_insert_with(|| Writer::of(task, &[]));
    }
}

impl Ledger {
    /// Starts the recomputation `id`, if it is the one that is due.
    ///
    /// Its parent is the nearest of the original's ancestors that has not ended. Only tasks below that
    /// one can hold the result, so a cancel stops the recomputation just when it stops them.
    pub(crate) fn recompute(&mut self, id: TaskId, writer: WriterId) -> Option<()> {
        let job = self.job(id.job).filter(|_| !self.is_ending(id.job))?;
        job.recomputations(writer).filter(|it| it.next == Some(id))?;
        let Writer { task: original, cuts, ran_in_format_7, previous, is_superseded } =
            job.writers.get(&writer)?.clone();
        let earlier = std::iter::successors(previous, |it| job.writers.get(it)?.previous);
        // A node chooses its writers' ids, so nothing rules out a cycle.
        let earlier = earlier.take(job.tasks.get(&original)?.attempts as usize).collect();
        let task = job.tasks.get(&original)?;
        let mut ancestors = std::iter::successors(task.parent, |it| job.tasks.get(it)?.parent);
        let parent = ancestors.find(|it| job.tasks[it].decided().is_none())?;
        let spec = task.spec.clone();
        let objects = task.decided()?.objects().to_vec();
        let target = RecomputeTarget {
            task: original,
            writer,
            objects,
            cuts,
            earlier,
            is_superseded,
            ran_in_format_7,
        };
        // No attempt has the number 0, so nothing that is published below here is ever revealed.
        self.add_child(AttemptId { task: parent, number: 0 }, Spawn::of(id, spec));
        let added = self.task_mut(id)?;
        added.recomputes = Some(Arc::new(target));
        Some(())
    }
}
