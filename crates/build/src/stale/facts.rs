//! Whether all that a step saw and left is still so. This is what Ninja cannot tell.

use std::sync::OnceLock;

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use rayon::prelude::*;

use crate::{
    disk::{Disk, State},
    memory::{FactId, Memory, PastStep},
    paths,
    project::Project,
};

pub struct Facts<'a> {
    project: &'a Project,
    memory: &'a Memory,
    disk: &'a Disk,
    holds: Vec<bool>,
    /// Each edge's position in an order in which its inputs come first. Those that are not needed
    /// come last.
    positions: Vec<usize>,
    /// The steps that left each place as it is now.
    writers: OnceLock<AHashMap<&'a str, Vec<EdgeId>>>,
}

impl<'a> Facts<'a> {
    pub fn check(
        project: &'a Project,
        memory: &'a Memory,
        disk: &'a Disk,
        order: &[EdgeId],
    ) -> Self {
        let holds = |id| match memory.fact(id) {
            (place, state @ State::Listing(_)) => disk.listing(place) == *state,
            (place, state) => disk.state(place) == *state,
        };
        let holds = (0..memory.facts.len() as FactId).into_par_iter().map(holds).collect();
        let mut positions = vec![usize::MAX; project.manifest.edges().len()];
        order.iter().enumerate().for_each(|(position, id)| positions[id.index()] = position);
        Self { project, memory, disk, holds, positions, writers: OnceLock::new() }
    }

    /// A difference does not count if a clean build would leave it too, because another step makes
    /// it afterwards: by stripping this one's output, say, or adding to the same log.
    pub fn hold_for(&self, id: EdgeId, past: &PastStep) -> bool {
        let may_follow = |place: &str| self.was_left_by(place, |other| !self.needs(id, other));
        let is_excused = |fact| match self.memory.fact(fact) {
            (_, State::Lost) => false,
            (place, State::Missing) => may_follow(place),
            (place, State::Listing(old)) => {
                let State::Listing(new) = self.disk.listing(place) else { return false };
                let is_in_both = |it| old.binary_search(it).and(new.binary_search(it)).is_ok();
                old.iter()
                    .chain(&new)
                    .all(|it| is_in_both(it) || may_follow(&paths::join(place, it)))
            }
            (place, _) => self.was_left_by(place, |other| self.needs(other, id)),
        };
        let is_broken = |fact: &FactId| !self.holds[*fact as usize];
        past.left.iter().filter(is_broken).all(|it| may_follow(self.memory.fact(it).0))
            && past.saw.iter().filter(is_broken).all(is_excused)
    }

    fn was_left_by(&self, place: &str, fits: impl Fn(EdgeId) -> bool) -> bool {
        let writers = self.writers.get_or_init(|| {
            let mut writers = AHashMap::<_, Vec<_>>::new();
            for step in self.project.steps() {
                let left =
                    self.memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
                for fact in left.filter(|&it| self.holds[it as usize]) {
                    writers.entry(self.memory.fact(fact).0).or_default().push(step.id);
                }
            }
            writers
        });
        // A step that removes a folder removes all that is in it.
        let is_gone = |it: &&str| *it == place || self.disk.state(it) == State::Missing;
        let places = paths::ancestors(place).take_while(is_gone);
        places.filter_map(|it| writers.get(it)).flatten().copied().any(fits)
    }

    /// Whether `later` depends on `earlier`, however indirectly.
    fn needs(&self, later: EdgeId, earlier: EdgeId) -> bool {
        let (mut unvisited, mut seen) = (vec![later], AHashSet::new());
        let may_lead_there =
            |it: &EdgeId| self.positions[it.index()] >= self.positions[earlier.index()];
        while let Some(id) = unvisited.pop().filter(|_| !seen.contains(&earlier)) {
            let before = self.project.before(id).filter(may_lead_there);
            unvisited.extend(before.filter(|&it| seen.insert(it)));
        }
        seen.contains(&earlier)
    }
}
