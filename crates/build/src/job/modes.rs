//! Finds the steps that were shown other permissions than they would have met here.
//!
//! The table of modes is made when a job is sent. It lacks those that the job's own steps leave, so a
//! later step that looks at such a file waits for the next job.

use kiln_files::ModeTable;
use kiln_ninja::EdgeId;
use kiln_steps::Times;
use rustix::fs::{Access, FileType, access, lstat};

use super::{Job, observed::Seen};
use crate::{disk::State, write::Effects};

/// A new folder takes the set-group-id bit from its parent, which is no reason to wait.
const RIGHTS: u32 = 0o777;

impl Job<'_, '_> {
    /// Whether a step must run again, in the next job.
    pub(super) fn has_lacked_modes(&mut self, id: EdgeId, seen: &Seen, effects: &Effects) -> bool {
        self.sees_modes(id)
            && (self.has_seen_old_modes(seen)
                || self.opens_old_output(effects) && self.build.retried.insert(id))
    }

    /// Whether a step found something that its mode closes to its owner, but not to this user, who may
    /// be root.
    pub(super) fn lacks_rights(&self, id: EdgeId, seen: &Seen) -> bool {
        let is_closed_in_vain = |place: &str| {
            let Ok(mode) = lstat(place).map(|it| it.st_mode) else { return false };
            let needed = if FileType::from_raw_mode(mode).is_dir() { 0o700 } else { 0o600 };
            let denied = Access::from_bits_retain(((needed & !mode) >> 6) as _);
            !denied.is_empty() && access(place, denied).is_ok()
        };
        let mut sent = self.places_found(seen).filter(|it| self.fetcher.shown.choice.has(it));
        self.sees_modes(id) && sent.any(is_closed_in_vain)
    }

    fn sees_modes(&self, id: EdgeId) -> bool {
        self.build.project.step(id).is_some_and(|it| self.build.times_for(it) != Times::Derived)
    }

    fn places_found(&self, seen: &Seen) -> impl Iterator<Item = &str> {
        let facts = seen.facts.iter().map(|&it| self.build.memory.fact(it));
        facts.filter(|it| *it.1 != State::Missing).map(|it| it.0)
    }

    fn has_seen_old_modes(&self, seen: &Seen) -> bool {
        let table = self.fetcher.shown.mode_table.lock();
        let differs =
            |place, mode| (table.shown(self.build.mapping.key(place), mode) ^ mode) & RIGHTS != 0;
        let mut changed = self.places_found(seen).filter(|it| self.writer.changed.contains(*it));
        changed.any(|place| lstat(place).is_ok_and(|it| differs(place, it.st_mode)))
    }

    /// Whether a step may give more rights than were chosen for an old output that it did not see.
    /// There is no telling whether it would have replaced that, or written into it.
    fn opens_old_output(&self, effects: &Effects) -> bool {
        let mut hidden = effects.iter().filter(|it| self.fetcher.shown.hidden.contains(it.0));
        hidden.any(|(place, effect)| {
            let (Ok(old), &State::File { executable, .. }) = (lstat(place), &effect.left) else {
                return false;
            };
            let new = effect.mode.map_or(ModeTable::usual(executable), |it| it.bits);
            !ModeTable::is_usual(old.st_mode) && new & !old.st_mode != 0
        })
    }
}
