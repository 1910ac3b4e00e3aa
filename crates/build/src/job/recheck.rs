//! Finds the steps that need not have run, and those that ran too soon. Neither can be known when
//! the job is planned.

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;

use super::Job;
use crate::{disk::State, memory::FactId};

impl Job<'_, '_> {
    /// Whether the steps before this one changed nothing for it, as `restat` steps may. Ninja would
    /// not have run it, so what it did must not come back.
    pub(super) fn was_needless(&mut self, id: EdgeId, seen: &[FactId]) -> bool {
        let (build, status) = (&*self.build, self.survey.status(id));
        if status.is_stale_itself || status.is_endless {
            return false;
        }
        let step = build.project.step(id);
        let Some((step, past)) = step.and_then(|it| Some((it, build.past(it)?))) else {
            return false;
        };
        let seen = AHashSet::from_iter(seen);
        let inputs_ns = self.input_times.newest_ns(&build.project, step, &[]);
        past.saw.iter().all(|it| seen.contains(&it))
            && self.logs.commands.get(step.name).is_some_and(|it| it.time_ns >= inputs_ns)
            && self.build.rechecked.insert(id)
    }

    /// Takes back the end of each step that read a file which an unordered step then replaced, or
    /// that failed without one which such a step made.
    pub(super) fn reopen_overtaken(&mut self) {
        let build = &mut *self.build;
        let facts = &build.memory.facts;
        let replacers = self.replacers.iter().map(|(&it, &by)| (facts[it as usize].0, (it, by)));
        let replacers = AHashMap::from_iter(replacers);
        for (&id, index) in self.edges.iter().zip(0..).filter(|_| !replacers.is_empty()) {
            let failure = self.failures.get(&index);
            let past = build.project.step(id).and_then(|it| build.past(it));
            let saw = past.into_iter().flat_map(|it| it.saw.iter());
            let is_overtaken = |fact: FactId| {
                let (place, state) = &facts[fact as usize];
                let Some(&(left, other)) = replacers.get(place) else { return false };
                let follows = |later, earlier| self.order.follows_all(later, [earlier].into());
                left != fact
                    && (failure.is_some() || *state != State::Missing)
                    && !(follows(other, index) || follows(index, other))
            };
            if saw.chain(failure.into_iter().flatten().copied()).any(is_overtaken)
                && build.rechecked.insert(id)
            {
                build.fates.remove(&id);
            }
        }
    }
}
