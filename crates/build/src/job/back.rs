//! Sends a step back to this machine if its view lacked something that exists here.

use std::{collections::BTreeSet, env, fs, path::Path};

use ahash::AHashSet;
use kiln_driver::Finished;
use kiln_ninja::EdgeId;

use super::{Job, observed::Seen};
use crate::{
    Event,
    build::Build,
    disk::{State, modified_ns},
    environment::STAGING,
    fetch::{Change, Fetched},
    here::Returned,
    paths::{self, Resolver},
    shown::{Miss, Shown, Withheld, named_files, paths_in_script, script_ending},
    stale::Survey,
};

/// Every build checks what a step missed, so a step that missed a larger folder runs every time instead.
const MAX_FOLLOWED: usize = 20_000;
const MAX_FOLLOWED_BYTES: u64 = 1 << 30;
/// What programs say when they fail at a limit of the sandbox. It mounts apart folders that may share
/// a file system here, and has one user, one group, no privileges and no terminals.
const SANDBOX_LIMITS: [&str; 12] = [
    "cross-device link",
    "cannot change ownership",
    "cannot find name for",
    "changing group of",
    "changing ownership of",
    "invalid group",
    "invalid user",
    "no login name",
    "operation not permitted",
    "/dev/tty",
    "out of pty devices",
    "pseudo-terminal",
];
/// A listing can lack thousands of names.
const MAX_WARNINGS: usize = 5;

impl Build<'_> {
    /// Notes the steps whose commands have a secret in them, since a job's commands are sent too.
    pub(super) fn keeps_secret_commands_here(
        &mut self,
        survey: &Survey,
        edges: &[EdgeId],
        shown: &Shown,
    ) -> bool {
        let staying = self.stale_steps(survey, edges).filter(|it| shown.traces.are_in_command(*it));
        let staying = Vec::from_iter(staying.map(|it| it.id));
        let Some(first) = staying.first().and_then(|&it| self.project.step(it)) else {
            return false;
        };
        let why = "because its command has a value from a private file; if that is no secret, add the file with `--dir`";
        if self.warned.insert(why.into()) {
            (self.tell)(Event::Warning(format!("{} runs on this machine, {why}", first.name)));
        }
        let returned = || Returned { reads_secrets: true, ..Returned::default() };
        self.returned.extend(staying.into_iter().map(|it| (it, returned())));
        true
    }
}

impl Job<'_, '_> {
    /// Whether a step listed a folder that the next job will show more of.
    pub(super) fn has_lacked_blanks(&mut self, seen: &Seen) -> bool {
        let shown = &self.fetcher.shown;
        let folders = Vec::from_iter(seen.incomplete.iter().filter(|it| shown.could_complete(it)));
        self.build.memory.habits.listed.extend(folders.iter().copied().cloned());
        !folders.is_empty()
    }

    /// Whether a step must run again, since it saw a made-up time where the real one matters.
    pub(super) fn has_lacked_times(
        &mut self,
        id: EdgeId,
        finished: &Finished,
        seen: &Seen,
        fetched: &Fetched,
    ) -> bool {
        let Some(step) = self.build.project.step(id) else { return false };
        if self.fetcher.shown.timed.contains(&id) {
            return !finished.also_after.is_empty() && self.has_seen_old_times(seen, fetched);
        }
        let has_lacked =
            finished.outcome.as_ref().is_ok_and(|it| it.code != 0) && self.has_seen_twins(seen);
        if has_lacked {
            self.build.memory.habits.needs_real_times.insert(step.name.into());
            self.build.doubts_failures = true;
        }
        has_lacked
    }

    /// Whether a step found a file that this job has made since the times were sent. Its own do not
    /// count, or steps that share a log would each need a job.
    fn has_seen_old_times(&self, seen: &Seen, fetched: &Fetched) -> bool {
        let own = AHashSet::from_iter(fetched.changes.iter().map(|it| it.0.as_str()));
        let facts = seen.facts.iter().map(|&it| self.build.memory.fact(it));
        let mut files = facts.filter(|it| matches!(it.1, State::File { .. } | State::Symlink(_)));
        files.any(|(place, _)| self.writer.changed.contains(place) && !own.contains(place))
    }

    /// Whether a step found two files that GCC would here take for one, under `#pragma once`.
    fn has_seen_twins(&self, seen: &Seen) -> bool {
        let mut files = AHashSet::new();
        seen.facts.iter().any(|&it| match self.build.memory.fact(it) {
            (place, State::File { handle, .. }) if handle.len_bytes > 0 => {
                !files.insert((*handle, modified_ns(place).map(|it| it / 1_000_000_000)))
            }
            _ => false,
        })
    }

    /// Whether the step must run again on this machine. With `is_unfit`, that is known already.
    pub(super) fn is_sent_back(
        &mut self,
        id: EdgeId,
        (seen, fetched): (&mut Seen, &Fetched),
        has_failed: bool,
        is_unfit: bool,
    ) -> bool {
        let in_scripts = self.paths_in_scripts(&seen.facts);
        let shown = &self.fetcher.shown;
        let Some(step) = self.build.project.step(id) else { return true };
        let messages = String::from_utf8_lossy(if has_failed { &fetched.messages } else { &[] });
        let said = messages.to_lowercase();
        let is_unfit = is_unfit || SANDBOX_LIMITS.iter().any(|it| said.contains(it));
        let words = || {
            let words = [&*step.command.line, &messages].into_iter().flat_map(paths::words);
            words.chain(in_scripts.iter().map(String::as_str))
        };
        for (place, change) in &fetched.changes {
            seen.misses.extend(shown.blanks_changed(place, matches!(change, Change::Removed)));
        }
        let has_removed = fetched.changes.iter().any(|it| matches!(it.1, Change::Removed));
        seen.misses =
            shown.sharpen(std::mem::take(&mut seen.misses), words(), self.build.is_compile(step));
        // What a step leaves in its scratch folder is lost, and it may mean that for a later one.
        let is_in_scratch = |word: &str| {
            shown.is_scratch(word)
                || ["$TMPDIR", "${TMPDIR"].iter().any(|it| word.contains(it))
                    && (has_removed || env::var_os("TMPDIR").is_some())
        };
        let staging = env::var(STAGING).ok().filter(|_| !self.build.is_compile(step));
        let uses_scratch =
            || paths::words(&step.command.line).chain(staging.as_deref()).any(is_in_scratch);
        if !is_unfit && seen.misses.is_empty() && fetched.elsewhere.is_none() && !uses_scratch() {
            return false;
        }
        if self.build.memory.habits.grants(id, &seen.misses) {
            self.build.doubts_failures |= has_failed;
            return true;
        }
        let (repositories, unsent): (Vec<_>, Vec<_>) =
            seen.misses.iter().partition(|it| it.why == Some(Withheld::Repository));
        let named = named_files(words(), &shown.build_folder);
        let mut guessed = Vec::from_iter(named.iter().cloned());
        let too_large = follow(&unsent, &mut guessed).err();
        if has_failed {
            guessed.extend(named.iter().flat_map(|it| used_by_script(it, &shown.build_folder)));
        }
        let parts = repositories.iter().flat_map(|it| it.repository_parts());
        let is_ignored = |it| shown.withheld.read().get(it) == Some(&Withheld::Ignored);
        let names_ignored = named.iter().flat_map(|it| paths::ancestors(it)).any(is_ignored);
        let mut resolver = Resolver::new(&shown.build_folder);
        let is_anothers_unwatched = |miss: &&Miss| {
            miss.why == Some(Withheld::Unwatched)
                && step.outputs().all(|it| resolver.place(it) != miss.place)
        };
        let returned = Returned {
            seen: self.places_read(seen, fetched).into_iter().chain(parts).collect(),
            is_for_good: unsent.is_empty(),
            reads_secrets: names_ignored
                || unsent.iter().any(is_anothers_unwatched)
                || unsent.iter().any(|it| it.may_be_secret(&named, &guessed)),
            guessed,
            named: named.into_iter().collect(),
        };
        // These would run here whatever was sent.
        let installs = [step.rule(), step.name].concat().contains("install");
        let is_expected = installs || fetched.elsewhere.is_some() || !repositories.is_empty();
        if returned.reads_secrets || !is_expected {
            self.tell_of_misses(id, &unsent);
        }
        self.note_unfollowed(id, too_large);
        self.build.doubts_failures |= has_failed;
        self.build.returned.insert(id, returned);
        self.note_preview(id, fetched, has_failed);
        true
    }

    fn note_unfollowed(&mut self, id: EdgeId, too_large: Option<&str>) {
        let build = &mut *self.build;
        let Some(step) = build.project.step(id) else { return };
        let unfollowed = &mut build.memory.habits.unfollowed;
        unfollowed.remove(step.name);
        let Some(place) = too_large else { return };
        unfollowed.insert(step.name.into());
        let text = format!(
            "{place} is too large to check for changes, so the steps that need it run in every build"
        );
        if build.warned.insert(text.clone()) {
            (build.tell)(Event::Warning(text));
        }
    }

    fn tell_of_misses(&mut self, id: EdgeId, misses: &[&Miss]) {
        let build = &mut *self.build;
        let Some(step) = build.project.step(id) else { return };
        let (unasked, others): (Vec<&Miss>, Vec<_>) =
            misses.iter().partition(|it| it.why == Some(Withheld::Unasked));
        for miss in if others.is_empty() { unasked } else { others }.iter().take(MAX_WARNINGS) {
            // Thousands of files can derive from one secret, so they share a warning.
            let is_derived = matches!(miss.why, Some(Withheld::Derived | Withheld::Unwatched));
            let subject = if is_derived { "" } else { &miss.place };
            if build.warned.insert(subject.into()) {
                let name = step.name;
                let text = format!("{name} runs on this machine, because it looked for {miss}");
                (build.tell)(Event::Warning(text));
            }
        }
    }

    /// What a step looked at on the cluster, and did not change in the folders that were sent.
    fn places_read(&self, seen: &Seen, fetched: &Fetched) -> Vec<String> {
        let changed = AHashSet::from_iter(fetched.changes.iter().map(|it| &*it.0));
        let facts = seen.facts.iter().map(|&it| self.build.memory.fact(it));
        let read = facts.filter(|it| *it.1 != State::Folder && !changed.contains(it.0));
        read.map(|it| it.0.into()).chain(fetched.elsewhere.clone()).collect()
    }
}

/// What a script that did not get far may go on to read: the files that it names, and the scripts
/// beside it, which it may import.
fn used_by_script(place: &str, folder: &str) -> BTreeSet<String> {
    let Some(ending) = script_ending(place) else { return BTreeSet::new() };
    let mut used = named_files(paths_in_script(place, false).iter().map(String::as_str), folder);
    let beside = fs::read_dir(paths::parent(place)).into_iter().flatten().flatten();
    let beside = beside.filter_map(|it| it.path().to_str().map(String::from));
    used.extend(beside.filter(|it| script_ending(it) == Some(ending)));
    used
}

/// Adds all that was missed to `places`, or gives the first folder that holds too much.
fn follow<'a>(misses: &[&'a Miss], places: &mut Vec<String>) -> Result<(), &'a str> {
    for miss in misses {
        match all_within(&miss.place).filter(|_| places.len() < MAX_FOLLOWED) {
            Some(found) => places.extend(found),
            None if miss.is_installation() => places.push(miss.place.clone()),
            None => return Err(&miss.place),
        }
    }
    Ok(())
}

/// A place that was missed, and all that is in it. `None` if that is too much.
fn all_within(place: &str) -> Option<Vec<String>> {
    if !Path::new(place).is_dir() {
        return Some(vec![place.into()]);
    }
    let (mut found, mut size_bytes) = (Vec::new(), 0);
    let mut unvisited = vec![Resolver::new("/").route(place).end];
    while let Some(place) = unvisited.pop() {
        match fs::symlink_metadata(&place) {
            Ok(it) if it.is_dir() => {
                let entries = fs::read_dir(&place).into_iter().flatten().flatten();
                unvisited.extend(entries.filter_map(|it| it.path().to_str().map(String::from)));
            }
            other => size_bytes += other.map_or(0, |it| it.len()),
        }
        found.push(place);
        if found.len() + unvisited.len() > MAX_FOLLOWED || size_bytes > MAX_FOLLOWED_BYTES {
            return None;
        }
    }
    Some(found)
}
