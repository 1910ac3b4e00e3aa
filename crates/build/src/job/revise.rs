//! Revises what the build has taken in, when the job finds that a step ran before another that made
//! something for it. `steps/run/overtaken.rs` decides that.

use std::collections::BTreeSet;

use ahash::AHashMap;
use kiln_driver::Finished;
use kiln_ninja::EdgeId;

use super::Job;
use crate::{
    build::Fate,
    disk::State,
    error::Result,
    listing::Entry,
    memory::FactId,
    paths::{self, Resolver},
};

impl Job<'_, '_> {
    /// Undoes all that a step did here. If the user has built on that meanwhile, it stays, and the step fails.
    pub(super) fn retract(&mut self, id: EdgeId) -> Result<()> {
        self.provisional.remove(&id);
        let Some(written) = self.replaced.shift_remove(&id) else { return Ok(()) };
        self.build.forget(id, self.logs)?;
        self.build.fates.remove(&id);
        self.build.end_counts.entry(id).and_modify(|it| *it = it.saturating_sub(1));
        if let Err(refusal) = self.writer.undo(&written) {
            return self.give_up(id, refusal, &[], Vec::new());
        }
        for place in &written.places {
            self.sightings.forget(&self.build.mapping.outward(place));
        }
        self.resolver = Resolver::new(&self.build.project.folder);
        self.input_times = Default::default();
        Ok(())
    }

    /// Adds what a step looked at in its trial to what it is known to depend on.
    pub(super) fn confirm(&mut self, id: EdgeId, finished: &Finished, observed: &[u8]) {
        if finished.also_after.iter().chain([&finished.step]).any(|&it| self.order.is_void(it)) {
            return;
        }
        let (seen, build) = (self.read_observed(observed), &mut *self.build);
        self.unread.extend(seen.unread.iter().map(|&it| (id, it)));
        let (name, memory) = (build.project.step(id).map_or("", |it| it.name), &mut build.memory);
        let Some(past) = memory.steps.get_mut(name).filter(|_| !self.is_misguessed) else { return };
        let place_of = |fact: FactId| memory.facts[fact as usize].0;
        let left = BTreeSet::from_iter(past.left.iter().map(place_of));
        let more = seen.facts.into_iter().filter(|&it| !left.contains(&place_of(it)));
        past.saw = past.saw.iter().chain(more).collect();
    }

    pub(super) fn conclude(&mut self, has_ended: bool) -> Result<()> {
        let has_gaps = self.is_misguessed || self.order.has_void();
        let has_stopped = self.build.count(Fate::Failed) > 0 || self.build.interrupt.is_cancelled();
        let is_whole = has_ended && !has_gaps && !has_stopped;
        if !has_stopped {
            self.put_off_premature(is_whole)?;
        }
        self.revise_facts(is_whole);
        Ok(())
    }

    /// A whole job has shown that its steps lacked nothing that the others made, so they are taken to
    /// have seen it. Otherwise, a provisional step is taken to have seen none of that.
    fn revise_facts(&mut self, is_whole: bool) {
        let revised = self.revised_facts(is_whole);
        let (project, memory) = (&self.build.project, &mut self.build.memory);
        let ended = self.replaced.keys().filter(|it| is_whole || self.provisional.contains(it));
        for step in ended.filter_map(|&it| project.step(it)) {
            let was_read = |fact: FactId| {
                matches!(memory.facts[fact as usize].1, State::File { .. })
                    && !self.unread.contains(&(step.id, fact))
            };
            let revise = |fact| {
                revised[fact as usize]
                    .map(|new| if new == fact || was_read(fact) { fact } else { new })
            };
            if let Some(past) = memory.steps.get_mut(step.name)
                && past.saw.iter().any(|it| revise(it) != Some(it))
            {
                past.saw = past.saw.iter().filter_map(revise).collect();
            }
        }
    }

    /// What takes the place of each fact, if anything.
    fn revised_facts(&mut self, is_whole: bool) -> Vec<Option<FactId>> {
        let mut made = AHashMap::<_, BTreeSet<_>>::new();
        for (folder, name) in self.writer.changed.iter().map(|it| paths::split(it)) {
            made.entry(folder).or_default().insert(name);
        }
        let (memory, disk) = (&mut self.build.memory, &self.build.disk);
        Vec::from_iter((0..memory.facts.len() as FactId).map(|id| match memory.fact(id) {
            (place, State::Missing) if is_whole && self.writer.changed.contains(place) => {
                (disk.state(place) == State::Missing).then_some(id)
            }
            (place, State::File { .. }) if is_whole && self.writer.changed.contains(place) => {
                let (place, now) = (place.to_owned(), disk.state(place));
                let is_builds = matches!(now, State::File { .. }) && !self.writer.is_edited(&place);
                Some(if is_builds { memory.add_fact(&place, now) } else { id })
            }
            (place, State::Listing(names)) if made.contains_key(place) => {
                let State::Listing(now) = disk.listing(place) else { return Some(id) };
                let is_made = |it: &&Entry| made[place].contains(&*it.name);
                let added = now.iter().filter(|it| is_whole && is_made(it));
                let names =
                    BTreeSet::from_iter(names.iter().filter(|it| !is_made(it)).chain(added));
                let (place, names) = (place.to_owned(), names.into_iter().cloned().collect());
                Some(memory.add_fact(&place, State::Listing(names)))
            }
            _ => Some(id),
        }))
    }
}
