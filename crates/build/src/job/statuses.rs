//! Remembers the modes and times that a step was shown, since it may have copied them.

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use super::Job;
use crate::{
    disk::{State, modified_ns, status},
    memory::FactId,
    paths,
};

impl Job<'_, '_> {
    /// The facts of those, for the user's own files among what it `saw`. Times change often, so they
    /// count only if the step `left` nothing but its outputs, or left a file with that very time.
    pub(super) fn statuses(&mut self, id: EdgeId, saw: &[FactId], left: &[FactId]) -> Vec<FactId> {
        let (build, shown) = (&mut *self.build, &self.fetcher.shown);
        let Some(step) = build.project.step(id) else { return Vec::new() };
        let is_timed = shown.timed.contains(&id);
        if !is_timed && build.is_compile(step) {
            return Vec::new();
        }
        let files = Vec::from_iter(step.files().map(|it| self.resolver.place(it)));
        let above = AHashSet::from_iter(files.iter().flat_map(|it| paths::ancestors(it)));
        let has_time = is_timed
            && !build.project.is_stamp(step)
            && left.iter().all(|&it| above.contains(build.memory.fact(it).0));
        let made = left.iter().map(|&it| build.memory.fact(it).0).filter(|_| is_timed);
        let made_ns = AHashSet::from_iter(made.filter_map(modified_ns));
        let is_copied = |place| modified_ns(place).is_some_and(|it| made_ns.contains(&it));
        let is_users = |place: &str| {
            shown.choice.has(place)
                && !shown.made.contains(place)
                && !self.writer.changed.contains(place)
        };
        let read = saw.iter().filter(|&&it| !self.unread.contains(&(id, it)));
        let statuses = Vec::from_iter(read.filter_map(|&it| match build.memory.fact(it) {
            (place, State::File { .. }) if is_users(place) => {
                Some((place.to_owned(), status(place, has_time || is_copied(place))))
            }
            _ => None,
        }));
        statuses.into_iter().map(|(place, it)| build.memory.add_fact(&place, it)).collect()
    }
}
