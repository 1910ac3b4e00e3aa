//! Turns what a step looked at on the cluster into facts about this machine.

use std::{fs, path::Path};

use ahash::AHashMap;
use kiln_format::times::LeftTime;

use super::Job;
use crate::{
    disk::{PYTHON_CACHE, State, is_bookkeeping},
    environment::SEARCH_MARKER,
    listing::Entry,
    memory::FactId,
    paths,
    shown::{Miss, Misses, in_users_home, paths_in_script},
};

/// The letters with which the sandbox says what a step found.
pub(super) const FILE: u8 = b'f';
const UNREAD: u8 = b'u';
const FOLDER: u8 = b'd';
pub(super) const LISTED: u8 = b'l';
const SYMLINK: u8 = b's';
pub(super) const MISSING: u8 = b'm';

/// Whether a row with this letter is of a file or a symlink.
pub fn is_entry(kind: u8) -> bool {
    [FILE, UNREAD, SYMLINK].contains(&kind)
}

/// What each row of the sandbox's lists means here. Most are common to many steps.
#[derive(Default)]
pub struct Sightings(AHashMap<Vec<u8>, Sighting>);

#[derive(Clone, Default)]
struct Sighting {
    fact: Option<FactId>,
    misses: Vec<Miss>,
}

impl Sightings {
    /// To be called when the build has changed what is at a step's `path`.
    pub fn forget(&mut self, path: &str) {
        let listed = paths::ancestors(path).map(|it| (LISTED, it));
        for (kind, path) in [FILE, UNREAD, SYMLINK].map(|it| (it, path)).into_iter().chain(listed) {
            self.0.remove(&[&[kind], &path.as_bytes()[1..]].concat());
        }
    }
}

#[derive(Default)]
pub struct Seen {
    pub facts: Vec<FactId>,
    /// Those of files that it only came across in a listing.
    pub unread: Vec<FactId>,
    pub misses: Misses,
    /// The folders that it listed, and from which something was left out.
    pub incomplete: Vec<String>,
}

impl Job<'_, '_> {
    pub(super) fn read_observed(&mut self, rows: &[u8]) -> Seen {
        let mut seen = Seen::default();
        let is_sighting = |row: &&[u8]| row.first().is_some_and(|&it| it != LeftTime::LETTER);
        for row in rows.split(|&it| it == 0).filter(is_sighting) {
            let Sighting { fact, misses } =
                self.sightings.0.get(row).cloned().unwrap_or_else(|| {
                    let sighting = self.sight(row[0], &String::from_utf8_lossy(&row[1..]));
                    self.sightings.0.insert(row.into(), sighting.clone());
                    sighting
                });
            seen.facts.extend(fact);
            seen.unread.extend(fact.filter(|_| row[0] == UNREAD));
            let incomplete = fact.filter(|_| row[0] == LISTED && !misses.is_empty());
            seen.incomplete.extend(incomplete.map(|it| self.build.memory.fact(it).0.into()));
            seen.misses.extend(misses);
        }
        seen
    }

    /// The paths that are spelled out in the project's scripts among these facts.
    pub(super) fn paths_in_scripts(&mut self, facts: &[FactId]) -> Vec<String> {
        let mut all = Vec::new();
        for &fact in facts {
            let read = || match self.build.memory.fact(fact) {
                (place, State::File { executable, .. }) if self.fetcher.shown.choice.has(place) => {
                    paths_in_script(place, *executable)
                }
                _ => Vec::new(),
            };
            all.extend_from_slice(self.script_paths.entry(fact).or_insert_with(read));
        }
        all
    }

    /// Whether a step lacked a file whose name is not UTF-8, which no tree can hold.
    pub(super) fn lacks_odd_name(&self, facts: &[FactId]) -> bool {
        let is_odd = |entry: fs::DirEntry| entry.file_name().to_str().is_none();
        let mut folders = facts.iter().filter_map(|&it| match self.build.memory.fact(it) {
            (place, State::Listing(_)) => Some(place),
            (place, State::Missing) if place.contains('\u{fffd}') => Some(paths::parent(place)),
            _ => None,
        });
        folders.any(|folder| {
            self.fetcher.shown.choice.has(folder)
                && fs::read_dir(folder).is_ok_and(|it| it.flatten().any(is_odd))
        })
    }

    /// Whether a step looked for the folder of `--map-path` where this machine has it.
    pub(super) fn lacks_real_path(&self, facts: &[FactId]) -> bool {
        let Some((mapped, _)) = &self.build.mapping.0 else { return false };
        let mut facts = facts.iter().map(|&it| self.build.memory.fact(it));
        facts.any(|(place, state)| *state == State::Missing && paths::is_within(mapped, place))
    }

    /// Whether what a step found at `place` is no longer what is here.
    fn has_changed(&self, kind: u8, place: &str) -> bool {
        let shown = &self.fetcher.shown;
        match (kind, self.build.captured) {
            (MISSING, _) => false,
            _ if shown.choice.has(place) => {
                is_entry(kind) && shown.blank_at(place).is_none() && self.writer.is_edited(place)
            }
            (FOLDER, Some(captured)) => captured.may_be_swapped(place),
            (_, captured) => captured.is_some_and(|it| it.is_outdated_at(place)),
        }
    }

    /// Undoes in a folder's listing what others have done to it since it was sent.
    fn as_sent(&self, folder: &str, mut names: Vec<Entry>) -> Vec<Entry> {
        let is_changed = |name: &Entry| self.writer.changed.contains(&paths::join(folder, name));
        if let Some(sent) = self.fetcher.shown.scanned.names(folder) {
            names.retain(is_changed);
            let is_hidden = |name: &Entry| {
                let place = paths::join(folder, name);
                self.fetcher.shown.hidden.contains(&place) && !Path::new(&place).is_dir()
            };
            names.extend(sent.into_iter().filter(|it| !is_changed(it) && !is_hidden(it)));
            names.sort_unstable();
            names.dedup();
        } else if self.writer.changed.contains(folder) {
            names.retain(is_changed);
        }
        names
    }

    fn sight(&mut self, kind: u8, path: &str) -> Sighting {
        let (build, shown) = (&*self.build, &self.fetcher.shown);
        let path = build.mapping.inward(&format!("/{path}"));
        let place = in_users_home(&path).unwrap_or_else(|| path.clone());
        let is_search = paths::parent(&place) == SEARCH_MARKER;
        let is_in_other_image =
            ![MISSING, LISTED].contains(&kind) || shown.is_other_images(&place) || is_search;
        let is_sent = || shown.choice.has(&place) || shown.blank_at(&place).is_some();
        if !shown.has_own_image && is_in_other_image && !is_sent() {
            return Sighting::default();
        }
        // Python's cache comes and goes, and that changes nothing.
        if kind == FOLDER && paths::split(&place).1 == PYTHON_CACHE
            || kind == MISSING && shown.is_pythons(&place)
        {
            return Sighting::default();
        }
        self.is_outdated |= shown.is_outdated_at(&place);
        self.is_misguessed |= self.is_outdated || shown.is_unexpected(&place);
        let mut misses = Vec::new();
        let (state, miss) = match kind {
            MISSING if is_search => (build.disk.state(&place), shown.miss_at(&place)),
            MISSING => (State::Missing, shown.miss_at(&path)),
            FOLDER if shown.choice.has(&place) => (State::Folder, None),
            LISTED => match build.disk.listing(&place) {
                State::Listing(names) => {
                    let names = self.as_sent(&place, names);
                    self.is_misguessed |=
                        names.iter().any(|it| shown.is_unexpected(&paths::join(&place, it)));
                    misses = shown.misses_in(&path, &names);
                    (State::Listing(names), None)
                }
                other => (other, None),
            },
            _ => match build.disk.state(&place) {
                State::Missing if shown.choice.has(&place) => (State::Lost, None),
                state => (state, None),
            },
        };
        // The file has been read first, so that an edit just before that is noticed.
        let state = if self.has_changed(kind, &place) { State::Lost } else { state };
        // What was not sent would seem to have appeared, in every build.
        let is_unsent = kind == MISSING
            && (miss.is_some()
                || place.ends_with(PYTHON_CACHE)
                || is_bookkeeping(paths::split(&place).1));
        misses.extend(miss.or_else(|| shown.missed_library(&place)));
        misses.extend([FILE, LISTED].contains(&kind).then(|| shown.blank_opened(&path)).flatten());
        let fact = (is_search || !is_unsent).then(|| self.build.memory.add_fact(&place, state));
        Sighting { fact, misses }
    }
}
