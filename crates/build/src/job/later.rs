//! Takes back the steps that ran too soon for what a later job, or this machine, will make.
//!
//! They would run again in any case. That is harmless unless they change more than they declare.

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;

use super::Job;
use crate::{build::Fate, disk::State, error::Result, memory::FactId, paths};

/// The names that are expected in each folder, with the steps that are to make them or something in them.
type Expected = AHashMap<String, AHashMap<String, Vec<EdgeId>>>;

/// Steps that wait for each other must not be put off for ever.
const MAX_IDLE_DELAYS: u32 = 2;

/// How a step has been put off.
#[derive(Default)]
pub struct Delays {
    most_ended: Option<usize>,
    idle_count: u32,
}

impl Delays {
    /// Returns how many there have been since the build last got further.
    fn add(&mut self, ended_count: usize) -> u32 {
        self.idle_count += 1;
        if Some(ended_count) > self.most_ended {
            *self = Self { most_ended: Some(ended_count), idle_count: 0 };
        }
        self.idle_count
    }
}

impl Job<'_, '_> {
    /// Whether a step that failed gets another try, after those that this job could not run.
    pub(super) fn is_put_off(&mut self, id: EdgeId) -> bool {
        let (build, ended_count) = (&self.build, self.build.fates.len());
        let is_left_out = |it| {
            build.project.step(it).is_some()
                && !self.planned.contains(&it)
                && !build.fates.contains_key(&it)
        };
        // It must outlast the steps that are taken back, since one of them may make its file.
        let is_alone =
            !self.order.has_void() && build.put_off.keys().all(|it| self.held.contains(it));
        let limit = if is_alone { 0 } else { 4 * MAX_IDLE_DELAYS };
        self.held.contains(&id)
            && (self.order.has_void() || self.survey.unsettled().any(is_left_out))
            && self.build.put_off.entry(id).or_default().add(ended_count) <= limit
    }

    pub(super) fn put_off_premature(&mut self, is_whole: bool) -> Result<()> {
        // Those that have not ended by now may lack what the others make.
        self.build.awaited.retain(|it| !self.held.contains(it));
        let with_effects = self.steps_with_side_effects();
        if with_effects.is_empty() {
            return Ok(());
        }
        let (mut premature, awaited) = self.find_premature();
        if !(is_whole && premature.is_empty()) {
            // A listing has been tried only beside the steps that are now missing.
            premature.extend(self.unread.iter().map(|it| it.0).filter(|it| !awaited.contains(it)));
        }
        let indexes = self.edges.iter().zip(0..).filter(|it| premature.contains(it.0));
        let followers = self.order.with_followers(indexes.map(|it| it.1).collect());
        let followers =
            AHashSet::from_iter(followers.into_iter().map(|it| self.edges[it as usize]));
        let undone =
            Vec::from_iter(self.replaced.keys().copied().filter(|it| followers.contains(it)));
        let standing_count = self.build.fates.len().saturating_sub(undone.len());
        if !undone.iter().any(|it| with_effects.contains(it)) {
            return Ok(());
        }
        let delays =
            undone.iter().map(|&it| self.build.put_off.entry(it).or_default().add(standing_count));
        if delays.min() <= Some(MAX_IDLE_DELAYS) {
            self.build.awaited = awaited;
            for id in undone.into_iter().rev() {
                let has_run = self.build.fates.get(&id) == Some(&Fate::Ran);
                self.build.ran_in_vain.extend(has_run.then_some(id));
                self.retract(id)?;
            }
        }
        Ok(())
    }

    fn steps_with_side_effects(&mut self) -> AHashSet<EdgeId> {
        let steps = self.replaced.iter().filter(|(id, replaced)| {
            let files = self.build.project.step(**id).into_iter().flat_map(|it| it.files());
            let declared = Vec::from_iter(files.map(|it| self.resolver.place(it)));
            let declared = AHashSet::from_iter(declared.iter().flat_map(|it| paths::ancestors(it)));
            replaced.places.iter().any(|it| !declared.contains(&**it))
        });
        steps.map(|it| *it.0).collect()
    }

    /// Also gives the steps that they should have waited for, with all that those need.
    fn find_premature(&mut self) -> (AHashSet<EdgeId>, AHashSet<EdgeId>) {
        let (expected, build) = (self.expected(), &*self.build);
        let makers = (0..build.memory.facts.len() as FactId)
            .map(|it| makers_of(build.memory.fact(it), &expected));
        let (makers, mut needs) = (Vec::from_iter(makers), AHashMap::new());
        let (mut premature, mut awaited) = (AHashSet::new(), AHashSet::new());
        for step in self.replaced.keys().filter_map(|&it| build.project.step(it)) {
            let saw = build.past(step).into_iter().flat_map(|it| it.saw.iter());
            for &maker in saw.flat_map(|it| &makers[it as usize]) {
                let needs =
                    needs.entry(maker).or_insert_with(|| build.project.with_ancestors(maker));
                if !needs.contains(&step.id) {
                    premature.insert(step.id);
                    if !awaited.contains(&maker) {
                        awaited.extend(needs.iter().copied());
                    }
                }
            }
        }
        (premature, awaited)
    }

    /// What the stale steps that have not ended declare, or made last time.
    fn expected(&mut self) -> Expected {
        let (build, mut expected) = (&*self.build, Expected::new());
        let is_due =
            |it: &EdgeId| self.survey.status(*it).is_stale && !self.replaced.contains_key(it);
        for step in self.survey.unsettled().filter(is_due).filter_map(|it| build.project.step(it)) {
            let left = build.memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
            let left = left.map(|it| build.memory.fact(it).0.to_owned());
            for place in step.outputs().map(|it| self.resolver.place(it)).chain(left) {
                for (folder, name) in paths::ancestors(&place).map(paths::split) {
                    expected
                        .entry(folder.into())
                        .or_default()
                        .entry(name.into())
                        .or_default()
                        .push(step.id);
                }
            }
        }
        expected
    }
}

/// The steps that may make a fact untrue.
fn makers_of((place, state): (&str, &State), expected: &Expected) -> Vec<EdgeId> {
    let (folder, name) = paths::split(place);
    match state {
        State::Folder => Vec::new(),
        State::Listing(names) => {
            let added = expected.get(place).into_iter().flatten();
            let is_new = |name: &String| names.binary_search_by_key(&name, |it| &it.name).is_err();
            let added = added.filter(|it| !it.0.is_empty() && is_new(it.0));
            added.flat_map(|it| it.1).copied().collect()
        }
        _ => expected.get(folder).and_then(|it| it.get(name)).cloned().unwrap_or_default(),
    }
}
