//! Takes steps back from a farm that is short of slots, as this machine has room for them.

use ahash::AHashSet;
use kiln_ninja::EdgeId;
use kiln_types::TaskId;

use super::Run;
use crate::{farm::Shortage, plan::State};

#[derive(Default)]
pub struct Helping {
    core_count: usize,
    /// The steps that have not started on the farm. The last is the one that it would start last.
    waiting: Vec<(EdgeId, TaskId)>,
    /// Those that have been asked for, until the farm answers.
    pub asked: AHashSet<EdgeId>,
}

impl Run<'_, '_, '_> {
    pub(super) fn note_shortage(&mut self, Shortage { core_count, waiting }: Shortage) {
        let manifest = &self.build.project.manifest;
        let step =
            |(task, name): (_, String)| Some((manifest.producer(manifest.find(&name)?)?, task));
        let mut waiting = Vec::from_iter(waiting.into_iter().filter_map(step));
        waiting.sort_by_key(|it| {
            std::cmp::Reverse(self.plan.cost(it.0) + self.plan.distance(it.0).time)
        });
        self.helping.waiting = waiting;
        self.helping.core_count = core_count.min(self.build.options.local_jobs);
    }

    /// Call this when no step is left to start here.
    pub(super) fn take_steps_back(&mut self) {
        let (Helping { core_count, waiting, asked }, Some(placer)) =
            (&mut self.helping, &mut self.placer)
        else {
            return;
        };
        while self.processes.len() + asked.len() < *core_count
            && let Some((id, task)) = waiting.pop()
        {
            if matches!(self.plan.state(id), State::OnFarm(_))
                && placer.farm.withdraw(&self.build.project, id, task)
            {
                asked.insert(id);
            }
        }
    }
}
