//! Finds the files that the user may have edited, and saves them.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use serde::{Deserialize, Serialize};

use super::last_run::{LastRun, is_kept_by_a_tool};
use crate::{
    Event,
    build::Build,
    disk::{State, changed_ns, is_bookkeeping},
    error::{At, Error, Result},
    paths::{self, Resolver},
    project::Step,
    shown::{Choice, REPOSITORIES},
};

/// A warning names up to this many files.
const MAX_LINES: usize = 5;
/// A larger file from a step's own run is taken for its product, or each recheck would save one.
const MAX_DOUBTFUL_BYTES: u64 = 1 << 20;

/// The files of a project that are no outputs in its build folder.
pub(super) struct Files {
    changed_ns: AHashMap<String, i64>,
    folders: Vec<String>,
    pub repositories: BTreeSet<String>,
}

/// How much is known of a file that is copied before a recheck.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    /// It changed while a step ran here, so it may as well be that step's. It is only saved.
    Doubtful,
    Edit,
    /// An edited output of one of the steps.
    Output,
}

/// Whether a change at this time came after one of these steps was due, and while none of them ran.
pub(super) fn is_after(lasts: &[LastRun], time_ns: i64) -> bool {
    lasts.iter().any(|it| time_ns > it.due_ns)
        && !lasts.iter().any(|it| it.ran_ns.contains(&time_ns))
}

impl Files {
    /// `more` are folders outside the project.
    pub fn find(build: &Build, more: &[String]) -> Result<Self> {
        let project = &build.project;
        let folders = Choice::make(project, &build.options.dirs)?.folders;
        let mut unvisited = Vec::from_iter(folders.iter().chain(more).cloned());
        let (mut files, mut repositories) = (AHashMap::new(), BTreeSet::new());
        let mut folders = Vec::new();
        while let Some(folder) = unvisited.pop() {
            folders.push(folder.clone());
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let place = entry.path().into_os_string().into_string();
                let (Ok(place), Ok(metadata)) = (place, entry.metadata()) else { continue };
                let name = paths::split(&place).1;
                if is_bookkeeping(name) {
                } else if metadata.is_file() {
                    files.insert(place, changed_ns(&metadata));
                } else if metadata.is_dir() && REPOSITORIES.contains(&name) {
                    repositories.insert(place);
                } else if metadata.is_dir() && !is_kept_by_a_tool(&place) {
                    unvisited.push(place);
                }
            }
        }
        let mut resolver = Resolver::new(&project.folder);
        let outputs = project.steps().flat_map(Step::files).map(|it| resolver.place(it));
        for output in outputs.filter(|it| paths::is_within(it, &project.folder)) {
            files.remove(&output);
        }
        let own = Vec::from_iter(build.options.private.iter().chain(&build.options.edits_folder));
        let is_own = |place: &String| own.iter().any(|it| Path::new(place).starts_with(it));
        files.retain(|place, _| !is_own(place));
        repositories.retain(|place| !is_own(place));
        Ok(Self { changed_ns: files, folders, repositories })
    }

    pub fn differ_from(&self, other: &Self) -> bool {
        self.changed_ns != other.changed_ns
    }

    pub fn has_repository_in(&self, folder: &str) -> bool {
        self.repositories.iter().any(|it| paths::parent(it) == folder)
    }

    /// Those that changed while one of these steps last ran.
    pub fn written_by(&self, lasts: &[LastRun]) -> Vec<String> {
        let all = self.changed_ns.iter();
        let written = all.filter(|it| lasts.iter().any(|last| last.ran_ns.contains(it.1)));
        written.map(|it| it.0.clone()).collect()
    }

    /// Those in which the user may have worked since one of these steps began to be due.
    pub fn edited_since(&self, build: &Build, lasts: &[LastRun]) -> Vec<(String, (State, Kind))> {
        let spared = AHashSet::from_iter(lasts.iter().flat_map(LastRun::spared));
        let began_ns = lasts.iter().map(LastRun::began_ns).min().unwrap_or(i64::MAX);
        let hosts = self.hosts(lasts);
        let kind = |place: &String, time_ns: i64| match time_ns {
            _ if spared.contains(place) => Some(Kind::Edit),
            _ if time_ns < began_ns => {
                paths::ancestors(place).any(|it| hosts.contains(it)).then_some(Kind::Edit)
            }
            _ if lasts.iter().any(|it| it.ran_ns.contains(&time_ns) || it.was_busy_at(time_ns)) => {
                (!lasts.iter().any(|it| it.is_product(place))).then_some(Kind::Doubtful)
            }
            _ => Some(if is_after(lasts, time_ns) { Kind::Edit } else { Kind::Doubtful }),
        };
        // Nothing saw what a step on this machine wrote.
        let is_observed = |id: &EdgeId| {
            let past = build.project.step(*id).and_then(|it| build.memory.steps.get(it.name));
            past.is_some_and(|it| it.is_observed)
        };
        let judge = |(place, &time_ns): (&String, &i64)| {
            let is_large = || fs::metadata(place).is_ok_and(|it| it.len() > MAX_DOUBTFUL_BYTES);
            let kind = kind(place, time_ns).filter(|&it| it != Kind::Doubtful || !is_large())?;
            let state = build.disk.state(place);
            let is_known =
                |id: &EdgeId| is_observed(id) || lasts.iter().any(|it| it.step.id == *id);
            let kind = match build.left_by(place, &state) {
                [] => kind,
                writers if writers.iter().any(is_known) => return None,
                _ => Kind::Doubtful,
            };
            Some((place.clone(), (state, kind)))
        };
        self.changed_ns.iter().filter_map(judge).collect()
    }

    /// The folders whose older files have been moved in.
    fn hosts(&self, lasts: &[LastRun]) -> AHashSet<&str> {
        let lasts = Vec::from_iter(lasts.iter().filter(|it| !it.is_compile()));
        let folders = self.folders.iter().map(String::as_str);
        folders.filter(|folder| lasts.iter().any(|it| it.has_older_guests(folder))).collect()
    }
}

impl Build<'_> {
    pub(super) fn edits_folder(&self, name: &str) -> Result<PathBuf> {
        let no_home = || Error::Refused("there is no home folder in which to save edits".into());
        let folder = self.options.edits_folder.as_ref().ok_or_else(no_home)?.join(name);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder).at(&folder)?;
        Ok(folder)
    }

    /// Saves the bytes that `place` had in `state`, which are at `source`. Returns the copy's path.
    pub(super) fn save_copy(
        &self,
        place: &str,
        state: &State,
        source: &Path,
    ) -> Result<Option<PathBuf>> {
        let State::File { handle, .. } = state else { return Ok(None) };
        let (name, file) = (paths::split(place).1.as_ref(), fs::File::open(source).at(source)?);
        kiln_files::save_edit(&self.edits_folder("")?, name, *handle, file).at(place).map(Some)
    }

    pub(super) fn save_file(&self, place: &str) -> Result<Option<PathBuf>> {
        self.save_copy(place, &self.disk.state(place), place.as_ref())
    }

    pub(super) fn tell_of_remake(&self, place: &str, copy: &Path) {
        (self.tell)(Event::Warning(format!(
            "{place} was changed after its step ran, and is made again; the old file is now {}",
            copy.display()
        )));
    }

    /// Saves edited files, since a recheck has left the step `name` stale by Ninja's own rules.
    pub(super) fn save_from_ninja<'a>(
        &self,
        name: &str,
        edited: impl Iterator<Item = (&'a str, &'a State, &'a Path)>,
    ) -> Result<()> {
        let text = format!(
            "Ninja would now run the step of {name}, which might replace files that have changed since it ran"
        );
        self.save_all(&text, edited)
    }

    /// Saves files, and names their copies in one warning that begins with `text`.
    pub(super) fn save_all<'a>(
        &self,
        text: &str,
        edited: impl Iterator<Item = (&'a str, &'a State, &'a Path)>,
    ) -> Result<()> {
        let mut lines = Vec::new();
        for (place, state, source) in edited {
            let copy = self.save_copy(place, state, source)?;
            lines.extend(copy.map(|it| format!("\n  {place} is saved as {}", it.display())));
        }
        if lines.len() > MAX_LINES {
            let (text, count) = (lines.concat(), lines.len());
            let list =
                self.edits_folder(&blake3::hash(text.as_bytes()).to_hex()[..16])?.join("list");
            fs::write(&list, text).at(&list)?;
            lines = vec![format!(" {} lists the copies of all {count}", list.display())];
        }
        if !lines.is_empty() {
            (self.tell)(Event::Warning(format!("{text}:{}", lines.concat())));
        }
        Ok(())
    }
}
