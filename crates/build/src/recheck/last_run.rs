//! What has changed since a step last ran.
//!
//! If Kiln ran it, its memory says. Otherwise only files' times can. They never decide that a step
//! on the cluster is fresh, only how much of its new result is written.

use std::{fs, os::unix::fs::MetadataExt};

use ahash::{AHashMap, AHashSet};

use crate::{
    build::Build,
    disk::{State, changed_ns, modified_ns, nanoseconds},
    environment::SEARCH_MARKER,
    logs::Logs,
    memory::FactId,
    paths::{self, Resolver},
    project::{Step, timed_inputs},
    shown::{REPOSITORIES, is_system},
    stale::Survey,
};

const MS_NS: i64 = 1_000_000;
/// Files' times advance in steps of up to this long.
const TICK_NS: i64 = 10 * MS_NS;
/// A step may go on writing other files for this long after its last declared output.
const MAX_TAIL_NS: i64 = 1000 * MS_NS;

/// What has changed among the things that a step reads, from the least to the most telling.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grounds {
    None,
    /// A program, a variable or a repository. These change often, and seldom matter.
    Tools,
    Files,
}

impl Grounds {
    /// Those that a change at `place` gives.
    pub fn at(place: &str) -> Self {
        let is_in_repository = place.split('/').any(|it| REPOSITORIES.contains(&it));
        let is_tool = is_system(place) || paths::is_within(place, SEARCH_MARKER);
        if is_tool || is_in_repository { Self::Tools } else { Self::Files }
    }
}

/// Who put something in the state that it has now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Author {
    /// This step, when Kiln last ran it.
    Step,
    OtherStep,
    /// Nobody, since this step last ran.
    Earlier,
    /// The user, for all that is known.
    User,
}

pub(super) struct LastRun<'a> {
    build: &'a Build<'a>,
    /// The places of its outputs, its depfile and its response file.
    pub files: AHashSet<String>,
    /// The folders of those, but for any that a stamp shares with its sources.
    folders: AHashSet<String>,
    /// What it left, if Kiln has ever run it.
    pub left: AHashMap<&'a str, &'a State>,
    /// The user's files that an earlier recheck would have replaced.
    spared: &'a [String],
    pub is_stamp: bool,
    pub cannot_repeat: bool,
    /// What Kiln's memory says has changed, unless Ninja has run the step since.
    pub known_grounds: Option<Grounds>,
    /// It began no earlier than this.
    began_ns: i64,
    /// When it wrote its last declared output, and by when it had written its other files.
    wrote_ns: i64,
    tail_ns: i64,
    ended_ns: i64,
}

impl<'a> LastRun<'a> {
    pub fn of(build: &'a Build, step: Step, survey: &Survey, logs: &Logs) -> Self {
        let (project, past) = (&build.project, build.memory.steps.get(step.name));
        let entry = logs.commands.get(step.name).copied().unwrap_or_default();
        let duration_ms = entry.end_ms.saturating_sub(entry.start_ms).min(u32::MAX.into());
        let duration_ns = duration_ms as i64 * MS_NS;
        // The log has either the time of the step's start or that of its output.
        let ended_ns = entry.time_ns.saturating_add(duration_ns + TICK_NS);
        let outputs_ns = step.outputs().filter_map(|it| project.modified_ns(it)).max();
        let wrote_ns = outputs_ns.unwrap_or(0).clamp(entry.time_ns, ended_ns);
        let is_stamp = project.is_stamp(step);
        let mut resolver = Resolver::new(&project.folder);
        let left = past.into_iter().flat_map(|it| it.left.iter());
        let files = AHashSet::from_iter(step.files().map(|it| resolver.place(it)));
        let mut folders = AHashSet::from_iter(files.iter().map(|it| paths::parent(it).to_owned()));
        let manifest = &project.manifest;
        for source in
            timed_inputs(step.edge).filter(|&it| is_stamp && manifest.producer(it).is_none())
        {
            folders.remove(paths::parent(&resolver.place(manifest.path(source))));
        }
        Self {
            build,
            files,
            folders,
            left: left.map(|it| build.memory.fact(it)).collect(),
            spared: past.map_or(&[], |it| &it.spared),
            is_stamp,
            cannot_repeat: past.is_some_and(|it| it.cannot_repeat),
            known_grounds: survey.status(step.id).grounds,
            began_ns: entry.time_ns.saturating_sub(duration_ns),
            wrote_ns,
            tail_ns: wrote_ns.saturating_add(if is_stamp {
                0
            } else {
                duration_ns.min(MAX_TAIL_NS)
            }),
            ended_ns,
        }
    }

    /// `read` has the places that the step looks at, and does not change.
    pub fn grounds<'p>(&self, read: impl Iterator<Item = &'p str>) -> Grounds {
        let is_newer = |place: &str| {
            // Every step adds to the build folder, and a removal shows only in the folder above.
            let found =
                paths::ancestors(place).take(2).find_map(|it| fs::symlink_metadata(it).ok());
            let is_busy = paths::is_within(place, &self.build.project.folder);
            // Copying or renaming a file changes its status, which is too little reason to unpack again.
            let time_ns = |it: &fs::Metadata| match self.is_stamp {
                true => nanoseconds(it.mtime(), it.mtime_nsec()),
                false => changed_ns(it),
            };
            found.is_some_and(|it| time_ns(&it) > self.wrote_ns && !(is_busy && it.is_dir()))
        };
        let has_changed = |place: &&str| {
            self.build.rechecks.rewritten.contains_key(*place)
                || self.known_grounds.is_none() && is_newer(place)
        };
        let changed = read.filter(|it| !self.files.contains(*it)).filter(has_changed);
        changed.map(Grounds::at).fold(self.known_grounds.unwrap_or(Grounds::None), Grounds::max)
    }

    /// Whether `place` is a folder that the step may have made or filled.
    pub fn may_have_filled(&self, place: &str) -> bool {
        fs::symlink_metadata(place).is_ok_and(|it| it.is_dir() && changed_ns(&it) >= self.began_ns)
    }

    /// `now` is the state of `place`, and is not `Missing`.
    pub fn author(&self, place: &str, now: &State) -> Author {
        let is_older = if self.files.contains(place) {
            modified_ns(place).is_none_or(|it| it <= self.ended_ns)
        } else {
            fs::symlink_metadata(place).is_ok_and(|it| changed_ns(&it) <= self.tail_ns)
        };
        let is_known_edited = self.known_grounds.is_some() && self.left.contains_key(place)
            || self.spared.binary_search_by(|it| it.as_str().cmp(place)).is_ok();
        if self.left.get(place) == Some(&now) {
            Author::Step
        } else if self.build.was_left_so(place, now) {
            Author::OtherStep
        } else if is_older && !is_known_edited {
            Author::Earlier
        } else {
            Author::User
        }
    }

    /// Whether `place` is an output in the build folder, or beside one. Kiln promises to make those
    /// again if they have been tampered with.
    pub fn is_product(&self, place: &str) -> bool {
        paths::is_within(place, &self.build.project.folder)
            && (self.files.contains(place) || self.folders.contains(paths::parent(place)))
    }
}

impl Build<'_> {
    pub(super) fn was_left_so(&self, place: &str, state: &State) -> bool {
        let memory = &self.memory;
        let all = || memory.steps.values().flat_map(|it| it.left.iter()).collect();
        let place = memory.places.get_index_of(place);
        let fact = place.and_then(|it| memory.facts.get_index_of(&(it as u32, state.clone())));
        fact.is_some_and(|it| self.rechecks.left.get_or_init(all).contains(&(it as FactId)))
    }
}
