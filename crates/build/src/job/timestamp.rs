//! Finds the compiles that may print a source's time, and so must see the real ones.

use std::{fs::File, io::Read};

use kiln_ninja::EdgeId;

use super::{Job, observed::Seen};
use crate::{disk::State, search::file_has};

const MACRO: &str = "__TIMESTAMP__";
/// A program, an object or an archive has a zero among this many of its first bytes.
const START_BYTES: u64 = 1024;

impl Job<'_, '_> {
    /// Whether a step must run again, since it had the macro and made-up times.
    pub(super) fn has_lacked_timestamp(&mut self, id: EdgeId, seen: &Seen) -> bool {
        let build = &mut *self.build;
        let Some(step) = build.project.step(id) else { return false };
        let names = |text: &str| step.command.line.contains(text) || step.response().contains(text);
        if self.fetcher.shown.timed.contains(&id) || names(&format!("-D{MACRO}")) {
            return false;
        }
        let has_macro = |&fact| {
            let search = || match build.memory.fact(fact) {
                (place, State::File { .. }) => is_text(place) && file_has(place, MACRO, |_| true),
                _ => false,
            };
            *self.has_timestamp.entry(fact).or_insert_with(search)
        };
        let mut read = seen.facts.iter().filter(|&&it| !self.unread.contains(&(id, it)));
        let has_lacked = names(MACRO) || read.any(has_macro);
        build.memory.habits.needs_real_times.extend(has_lacked.then(|| step.name.into()));
        has_lacked
    }
}

fn is_text(place: &str) -> bool {
    let mut start = Vec::new();
    let read = File::open(place).and_then(|it| it.take(START_BYTES).read_to_end(&mut start));
    read.is_ok() && !start.contains(&0)
}
