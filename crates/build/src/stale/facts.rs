//! Whether all that a step saw and left is still so. This is what Ninja cannot tell.

use std::{collections::BTreeSet, sync::OnceLock};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use rayon::prelude::*;

use super::links::Links;
use crate::{
    disk::{Disk, State, begins_as, status},
    memory::{FactId, Memory, PastStep},
    paths,
    project::{Project, Step},
    recheck::Grounds,
};

/// How what a step saw and left has fared, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Holds,
    /// Other steps have made what it missed, or added to what it listed. That seldom matters.
    AddedTo,
    /// Another step has replaced a file that it read.
    Replaced,
    Broken,
}

pub struct Facts<'a> {
    project: &'a Project,
    memory: &'a Memory,
    disk: &'a Disk,
    holds: Vec<bool>,
    links: Links,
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
            (place, state @ State::Status { time_ns, .. }) => {
                status(place, time_ns.is_some()) == *state
            }
            (place, state) => disk.state(place) == *state,
        };
        let holds = (0..memory.facts.len() as FactId).into_par_iter().map(holds).collect();
        let mut positions = vec![usize::MAX; project.manifest.edges().len()];
        order.iter().enumerate().for_each(|(position, id)| positions[id.index()] = position);
        Self {
            project,
            memory,
            disk,
            holds,
            links: Links::read(memory),
            positions,
            writers: OnceLock::new(),
        }
    }

    /// A difference does not count if a clean build would leave it too, because another step makes
    /// it afterwards: by stripping this one's output, say, or adding to the same log.
    pub fn judge(&self, id: EdgeId, past: &PastStep) -> Verdict {
        let is_broken = |fact: &FactId| !self.holds[*fact as usize];
        let is_excused = |fact| {
            let (place, state) = self.memory.fact(fact);
            self.was_left_by(place, |other| !self.needs(id, other))
                || self.disk.state(place) != State::Missing
                    && self.was_left_by_any(place, |other| !self.needs(id, other))
                || self.was_left_by(place, |_| true) && begins_as(place, state)
        };
        if !past.left.iter().filter(is_broken).all(is_excused)
            || self.links.digest(self.memory, past) != past.links
        {
            return Verdict::Broken;
        }
        let mut worst = Verdict::Holds;
        for fact in past.saw.iter().filter(is_broken) {
            worst = worst.max(self.judge_sight(id, fact));
            if worst == Verdict::Broken {
                break;
            }
        }
        worst
    }

    /// What has changed among the things that a step saw.
    pub fn grounds(&self, step: Step, past: &PastStep) -> Grounds {
        let broken = past.saw.iter().filter(|&it| !self.holds[it as usize]);
        let changed = broken.filter(|&it| self.judge_sight(step.id, it) != Verdict::Holds);
        let grounds = changed.map(|it| match self.memory.fact(it) {
            (_, State::Status { .. }) => Grounds::Weak,
            (place, _) => Grounds::at(place, step),
        });
        grounds.fold(Grounds::None, Grounds::max)
    }

    /// Whether something that a step looked at has been made since. It is right to come before a removal.
    pub fn was_overtaken(&self, id: EdgeId, past: &PastStep) -> bool {
        let is_made = |&fact: &FactId| match self.memory.fact(fact) {
            (_, State::Lost | State::Status { .. }) => false,
            (place, State::Listing(old)) => {
                let is_new = |entry: &_| old.binary_search(entry).is_err();
                matches!(self.disk.listing(place), State::Listing(new) if new.iter().any(is_new))
            }
            (place, _) => self.disk.state(place) != State::Missing,
        };
        let broken = past.saw.iter().filter(|&it| !self.holds[it as usize]);
        broken.filter(is_made).any(|it| self.judge_sight(id, it) != Verdict::Holds)
    }

    /// `fact` does not hold.
    fn judge_sight(&self, id: EdgeId, fact: FactId) -> Verdict {
        let blame = |place: &str, verdict| {
            if self.was_left_by(place, |other| other == id || self.needs(other, id)) {
                Verdict::Holds
            } else if self.was_left_by(place, |_| true) && self.disk.state(place) != State::Missing
            {
                verdict
            } else {
                Verdict::Broken
            }
        };
        match self.memory.fact(fact) {
            (_, State::Lost) => Verdict::Broken,
            (place, State::Missing) => blame(place, Verdict::AddedTo),
            (place, State::Listing(old)) => {
                let State::Listing(new) = self.disk.listing(place) else { return Verdict::Broken };
                let mut gone = old.iter().filter(|it| new.binary_search(it).is_err());
                let may_follow = |other| !self.needs(id, other);
                if !gone.all(|it| self.was_left_by(&paths::join(place, it), may_follow)) {
                    return Verdict::Broken;
                }
                let added = new.iter().filter(|it| old.binary_search(it).is_err());
                let verdicts = added.map(|it| blame(&paths::join(place, it), Verdict::AddedTo));
                verdicts.max().unwrap_or(Verdict::Holds)
            }
            (place, _) => blame(place, Verdict::Replaced),
        }
    }

    /// For each of `readers`, the steps that made the files which it read, unless they depend on it.
    pub fn suppliers(&self, readers: &[EdgeId]) -> Vec<Vec<EdgeId>> {
        let past = |id| self.memory.steps.get(self.project.step(id)?.name);
        let mut makers = vec![None; self.holds.len()];
        for (id, past) in readers.iter().filter_map(|&id| Some((id, past(id)?))) {
            let is_file = |it: &FactId| {
                matches!(self.memory.fact(*it).1, State::File { .. } | State::Symlink(_))
            };
            past.left.iter().filter(is_file).for_each(|it| makers[it as usize] = Some(id));
        }
        let suppliers = |&id: &EdgeId| {
            let saw = past(id).into_iter().flat_map(|it| it.saw.iter());
            let makers = BTreeSet::from_iter(saw.filter_map(|it| makers[it as usize]));
            makers.into_iter().filter(|&it| it != id && !self.needs(it, id)).collect()
        };
        readers.par_iter().map(suppliers).collect()
    }

    fn was_left_by(&self, place: &str, fits: impl Fn(EdgeId) -> bool) -> bool {
        self.was_left_by_any(place, |it| self.positions[it.index()] < usize::MAX && fits(it))
    }

    /// Counts the steps that the targets do not need too, such as one that signs a program.
    fn was_left_by_any(&self, place: &str, fits: impl Fn(EdgeId) -> bool) -> bool {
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
        if self.positions[later.index()] < self.positions[earlier.index()] {
            return false;
        }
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
