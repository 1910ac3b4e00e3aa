//! What has changed since a step last ran.
//!
//! If Kiln ran it, its memory says. Otherwise only files' times can. They never decide that a step
//! on the cluster is fresh, only how much of its new result is written.

use std::{cell::OnceCell, fs, ops::RangeInclusive, os::unix::fs::MetadataExt, path::Path};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;

use crate::{
    build::Build,
    disk::{PYTHON_CACHE, State, born_ns, changed_ns, modified_ns, nanoseconds},
    environment::SEARCH_MARKER,
    logs::{self, Logs},
    memory::{FactId, MemoryFile, PastStep},
    paths::{self, Resolver},
    project::{Step, timed_inputs},
    shown::{REPOSITORIES, is_system},
    write::MOMENT_NS,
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
    /// A program, a variable, a repository, or only a file's status. These change often, and seldom matter.
    Weak,
    Files,
}

impl Grounds {
    /// Those that a change at `place` gives a step. What a patch applies to is not its input.
    pub fn at(place: &str, step: Step) -> Self {
        let is_patched = || {
            let name = paths::split(place).1;
            applies_patches(step)
                && !step.command.line.contains(name)
                && !name.ends_with(".patch")
                && !name.ends_with(".diff")
        };
        let is_tool = is_system(place) || paths::is_within(place, SEARCH_MARKER);
        if is_tool || is_in_repository(place) || is_patched() { Self::Weak } else { Self::Files }
    }
}

fn is_in_repository(place: &str) -> bool {
    place.split('/').any(|it| REPOSITORIES.contains(&it))
}

/// Whether `folder` is a cache, or another build's folder with no sources in it.
pub(super) fn is_kept_by_a_tool(folder: &str) -> bool {
    let has = |it| Path::new(folder).join(it).exists();
    paths::split(folder).1 == PYTHON_CACHE
        || has("CACHEDIR.TAG")
        || has("CMakeCache.txt") && !has("CMakeLists.txt")
}

/// Whether a step runs `patch`, `git apply` or `git am`, or is the one that CMake has for patching.
pub(super) fn applies_patches(step: Step) -> bool {
    let patches = |part| {
        let mut words = paths::words(part).map(|it| paths::split(it).1);
        match words.next() {
            Some("git") => words.any(|it| it == "apply" || it == "am"),
            program => program == Some("patch"),
        }
    };
    step.name.ends_with("-patch") && step.name.contains("stamp")
        || step.command.line.split(['&', ';', '|', '(']).any(patches)
}

/// Who put something in the state that it has now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Author {
    /// This step, when Kiln last ran it.
    Step,
    /// It may have passed on the user's bytes, so its work counts as an edit.
    OtherStep,
    /// Nobody, since this step last ran.
    Earlier,
    /// The user, for all that is known.
    User,
}

pub(super) struct LastRun<'a> {
    build: &'a Build<'a>,
    pub step: Step<'a>,
    past: Option<&'a PastStep>,
    /// Whether that was its last run.
    is_remembered: bool,
    pub outputs: AHashSet<String>,
    /// The places of its outputs, its depfile and its response file.
    pub files: AHashSet<String>,
    /// The folders of those, but for any that a stamp shares with its sources.
    folders: AHashSet<String>,
    /// What it left, if Kiln has ever run it.
    pub left: AHashMap<&'a str, &'a State>,
    ancestors: OnceCell<AHashSet<EdgeId>>,
    pub is_stamp: bool,
    /// What Kiln's memory says has changed, unless Ninja has run the step since.
    pub known_grounds: Option<Grounds>,
    /// Whether a file that is older than the run is taken not to be an edit.
    pub trusts_age: bool,
    /// When it may have written files.
    pub ran_ns: RangeInclusive<i64>,
    /// The end of its last run that was no recheck. An edit that a recheck left alone is still one.
    pub due_ns: i64,
    /// When it wrote its last declared output.
    wrote_ns: i64,
    ended_ns: i64,
}

impl<'a> LastRun<'a> {
    pub fn of(
        build: &'a Build,
        step: Step<'a>,
        known_grounds: Option<Grounds>,
        logs: &Logs,
    ) -> Self {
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
        let known = past.filter(|it| it.logged_ns == Some(entry.time_ns));
        // A recheck moves the log's time on, and leaves a stamp's alone.
        let last_ns = outputs_ns.filter(|_| is_stamp).map_or(wrote_ns, |it| it.min(wrote_ns));
        let tail_ns = if is_stamp { 0 } else { duration_ns.min(MAX_TAIL_NS) };
        // It had ended by the time that the log was written.
        let limit_ns = known.and_then(|it| it.due_ns).filter(|&it| it >= last_ns);
        let limit_ns = limit_ns.or_else(|| modified_ns(project.log_folder().join(logs::NAMES[0])));
        let end_ns = limit_ns.unwrap_or(i64::MAX).clamp(last_ns, last_ns.saturating_add(tail_ns));
        let logged_ns = last_ns.saturating_sub(duration_ns + TICK_NS)..=end_ns;
        let ran_ns = known.and_then(|it| it.ran_here_ns.clone()).unwrap_or(logged_ns);
        Self {
            build,
            step,
            past,
            is_remembered: known.is_some(),
            outputs: step.outputs().map(|it| resolver.place(it)).collect(),
            files,
            folders,
            left: left.map(|it| build.memory.fact(it)).collect(),
            ancestors: OnceCell::new(),
            is_stamp,
            known_grounds,
            trusts_age: true,
            due_ns: known.and_then(|it| it.due_ns).unwrap_or(*ran_ns.end()),
            ran_ns,
            // Whoever touches a stamp says that its step is up to date.
            wrote_ns: wrote_ns.max(outputs_ns.filter(|_| is_stamp).unwrap_or(0)),
            ended_ns,
        }
    }

    /// `read` has the places that the step looks at, and does not change.
    pub fn grounds<'p>(&self, read: impl Iterator<Item = &'p str>) -> Grounds {
        let at = |place: &str| match self.known_grounds {
            _ if self.build.rechecks.rewritten.contains_key(place) => Grounds::at(place, self.step),
            Some(_) => Grounds::None,
            None => self.grounds_by_time(place).min(Grounds::at(place, self.step)),
        };
        let all = read.filter(|it| !self.files.contains(*it)).map(at);
        all.fold(self.known_grounds.unwrap_or(Grounds::None), Grounds::max)
    }

    fn grounds_by_time(&self, place: &str) -> Grounds {
        // Every step adds to the build folder, and a removal shows only in the folder above.
        let is_busy = paths::is_within(place, &self.build.project.folder);
        match paths::ancestors(place).take(2).find_map(|it| fs::symlink_metadata(it).ok()) {
            Some(it) if changed_ns(&it) > self.wrote_ns && !(is_busy && it.is_dir()) => {
                let is_written = nanoseconds(it.mtime(), it.mtime_nsec()) > self.wrote_ns;
                if is_written && !it.is_dir() { Grounds::Files } else { Grounds::Weak }
            }
            _ => Grounds::None,
        }
    }

    /// Whether `place` is a folder that the step may have made or filled.
    pub fn may_have_filled(&self, place: &str) -> bool {
        fs::symlink_metadata(place)
            .is_ok_and(|it| it.is_dir() && changed_ns(&it) >= self.began_ns())
    }

    /// Whether a recheck of it was running here at that time.
    pub fn was_busy_at(&self, time_ns: i64) -> bool {
        self.past.is_some_and(|past| past.busy_ns.iter().any(|it| it.contains(&time_ns)))
    }

    /// The start of its last run that was no recheck.
    pub fn began_ns(&self) -> i64 {
        self.due_ns.saturating_sub(self.ran_ns.end() - self.ran_ns.start())
    }

    /// Whether what is at `place` was created while it ran, as the file system says.
    pub fn saw_birth_of(&self, place: &str) -> bool {
        let undone_ns = self.build.memory.undone_ns.get(self.step.name).into_iter().flatten();
        let runs_ns = [self.began_ns()..=self.due_ns, self.ran_ns.clone()];
        born_ns(place)
            .is_some_and(|born_ns| undone_ns.chain(&runs_ns).any(|it| it.contains(&born_ns)))
    }

    /// Whether `place` is in a folder that it made, or is one.
    pub fn has_unpacked(&self, place: &str) -> bool {
        let top = &self.build.project.folder;
        paths::ancestors(place)
            .take_while(|it| !paths::is_within(top, it))
            .any(|it| self.saw_birth_of(it))
    }

    /// Whether a build folder beside this one has been built since `place` changed.
    fn may_be_anothers(&self, place: &str) -> bool {
        let (top, time_ns) = (Path::new(&self.build.project.folder), modified_ns(place));
        let beside = fs::read_dir(top.with_file_name("")).into_iter().flatten().flatten();
        let mut others = beside.map(|it| it.path()).filter(|it| it != top);
        others.any(|it| modified_ns(it.join(logs::NAMES[0])) >= time_ns)
    }

    /// The undeclared files that it names and seems to have made, but for products.
    pub fn possible_outputs(&self) -> impl Iterator<Item = String> {
        let is_own = |it: &String| self.left.contains_key(it.as_str()) || self.saw_birth_of(it);
        let named = self.build.files_named_by(self.step).into_iter();
        named.filter(move |it| is_own(it) && !self.is_product(it) && !self.may_be_anothers(it))
    }

    /// Whether the files in `folder` that are older than its run must have been moved there since.
    /// That leaves their own times alone.
    pub fn has_older_guests(&self, folder: &str) -> bool {
        let is_renamed = |it: fs::Metadata| {
            changed_ns(&it) > self.due_ns
                && modified_ns(folder) < Some(self.began_ns())
                && modified_ns(paths::parent(folder)) >= Some(changed_ns(&it) - TICK_NS)
        };
        !paths::is_within(&self.build.project.folder, folder)
            && (self.saw_birth_of(folder) || fs::metadata(folder).is_ok_and(is_renamed))
    }

    /// Whether `place` has not changed since before it ran, so that it cannot have written that.
    pub fn is_younger_than(&self, place: &str) -> bool {
        fs::symlink_metadata(place)
            .is_ok_and(|it| it.is_file() && changed_ns(&it) < self.began_ns())
    }

    fn was_moved_in(&self, place: &str) -> bool {
        !self.files.contains(place)
            && self.is_younger_than(place)
            && paths::ancestors(place).skip(1).any(|it| self.has_older_guests(it))
    }

    /// `now` is the state of `place`.
    pub fn author(&self, place: &str, now: &State) -> Author {
        let is_older = match fs::symlink_metadata(place).map(|it| changed_ns(&it)) {
            _ if self.files.contains(place) => {
                modified_ns(place).is_none_or(|it| it <= self.ended_ns)
            }
            Ok(_) if self.trusts_age && self.came_with_output(place) => true,
            Ok(it) if self.trusts_age || self.is_product(place) => {
                // A later `chmod` or `ln` leaves the time of the bytes alone.
                it <= self.due_ns
                    || [Some(it), modified_ns(place)]
                        .iter()
                        .flatten()
                        .any(|it| self.ran_ns.contains(it))
            }
            Ok(it) => (*self.ran_ns.start()..self.wrote_ns.min(*self.ran_ns.end())).contains(&it),
            Err(_) => false,
        };
        let is_known_edited = self.known_grounds.is_some() && self.left.contains_key(place)
            || self.past.is_some_and(|it| it.spared.contains_key(place));
        // A commit of the user's needs the old files of its repository too.
        if is_in_repository(place) && !self.files.contains(place) {
            Author::User
        } else if self.left.get(place) == Some(&now) {
            Author::Step
        } else if !self.build.left_by(place, now).is_empty() {
            Author::OtherStep
        } else if is_older && !is_known_edited && !self.was_moved_in(place) {
            Author::Earlier
        } else {
            Author::User
        }
    }

    /// Kiln dates the files of one result a few whole moments apart, and later than its log says.
    fn came_with_output(&self, place: &str) -> bool {
        let times_ns = modified_ns(place).zip(self.build.project.modified_ns(self.step.name));
        let gap_ns = times_ns.map(|it| (it.0 - it.1).abs());
        gap_ns.is_some_and(|it| it < MS_NS && it % MOMENT_NS == 0)
    }

    /// Its outputs that the user may have edited. A stamp that is only newer has been touched.
    pub fn edited_outputs(&self) -> impl Iterator<Item = (&String, State)> {
        let outputs =
            self.outputs.iter().filter(|_| !self.is_stamp || self.known_grounds.is_some());
        let states = outputs.map(|it| (it, self.build.disk.state(it)));
        states.filter(|it| {
            matches!(it.1, State::File { .. }) && self.author(it.0, &it.1) == Author::User
        })
    }

    /// Its outputs that another step has changed, or the user while that step ran.
    pub fn reworked_outputs(&self) -> impl Iterator<Item = (&String, State)> {
        let states = self.outputs.iter().map(|it| (it, self.build.disk.state(it)));
        states.filter(|it| self.author(it.0, &it.1) == Author::OtherStep)
    }

    /// What the step made at `place` when Kiln last ran it, whether or not that was written.
    pub fn made(&self, place: &str) -> Option<&'a State> {
        self.left.get(place).copied().or_else(|| self.past?.spared.get(place))
    }

    pub fn spared(&self) -> impl Iterator<Item = &'a String> + use<'a> {
        self.past.into_iter().flat_map(|it| it.spared.keys())
    }

    pub fn is_compile(&self) -> bool {
        self.build.is_compile(self.step)
    }

    pub fn cannot_repeat(&self) -> bool {
        self.past.is_some_and(|it| it.cannot_repeat)
    }

    /// Whether the step is known to change nothing that it does not declare.
    pub fn made_only_outputs(&self) -> bool {
        let was_watched = |it: &PastStep| it.is_observed && it.spared.is_empty();
        self.is_remembered
            && self.past.is_some_and(was_watched)
            && self.left.keys().all(|it| self.leads_to_output(it))
    }

    pub fn leads_to_output(&self, place: &str) -> bool {
        self.files.contains(place) || self.files.iter().any(|it| paths::is_within(it, place))
    }

    /// Whether a recheck of an earlier step has made `place` anew since this one ran.
    pub fn is_fresh(&self, place: &str) -> bool {
        let (build, id) = (self.build, self.step.id);
        if let Some(&writer) = build.rechecks.rewritten.get(place) {
            return writer != id;
        }
        let is_renewed = |it| build.rechecks.renewals.ninja_ns(|| place.into(), it) != it;
        let follows =
            |it| self.ancestors.get_or_init(|| build.project.with_ancestors(id)).contains(it);
        modified_ns(place).is_some_and(is_renewed) && {
            let writers = build.left_by(place, &build.disk.state(place));
            !writers.is_empty() && !writers.contains(&id) && writers.iter().all(follows)
        }
    }

    /// Whether the user has touched the step's output, since a build said that it is stale.
    pub fn is_vouched_for(&self) -> bool {
        let now_ns = self.build.project.modified_ns(self.step.name);
        let refused = self.build.memory.refused.get(self.step.name);
        refused.is_some_and(|&it| now_ns > it) && now_ns > Some(self.ended_ns)
    }

    /// Whether `place` is in the build folder, and is an output, is beside one or is a nested build's.
    /// Kiln promises to make those again if they have been tampered with.
    pub fn is_product(&self, place: &str) -> bool {
        let top = &self.build.project.folder;
        let mut above = paths::ancestors(place).skip(1).take_while(|it| it != top);
        paths::is_within(place, top)
            && (self.files.contains(place)
                || self.folders.contains(paths::parent(place))
                || above.any(is_kept_by_a_tool) && !is_in_repository(place))
    }
}

impl Build<'_> {
    /// Whether Kiln has left `place` in this state for another build folder.
    pub(super) fn is_other_builds(&self, place: &str, state: &State) -> bool {
        let all = self.rechecks.left_by_others.get_or_init(|| {
            let mut all = AHashSet::new();
            for memory in MemoryFile::of(&self.project.folder).others() {
                let left = memory.steps.values().flat_map(|it| it.left.iter());
                all.extend(left.map(|it| memory.fact(it)).map(|it| (it.0.into(), it.1.clone())));
            }
            all
        });
        all.contains(&(place.into(), state.clone()))
    }

    /// The steps that have left `place` in this state.
    pub(super) fn left_by(&self, place: &str, state: &State) -> &[EdgeId] {
        let memory = &self.memory;
        let all = self.rechecks.left.get_or_init(|| {
            let mut all = AHashMap::<_, Vec<_>>::new();
            for step in self.project.steps() {
                let left = memory.steps.get(step.name).into_iter().flat_map(|it| it.left.iter());
                left.for_each(|it| all.entry(it).or_default().push(step.id));
            }
            all
        });
        let place = memory.places.get_index_of(place);
        let fact = place.and_then(|it| memory.facts.get_index_of(&(it as u32, state.clone())));
        fact.and_then(|it| all.get(&(it as FactId))).map_or(&[], Vec::as_slice)
    }
}
