//! Finds the files that the user may have edited, and saves them.

use std::{
    fs,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use ahash::{AHashMap, AHashSet};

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

/// The files of a project that are no outputs in its build folder, and when each last changed.
#[derive(Clone, PartialEq)]
pub(super) struct Files(AHashMap<String, i64>);

impl Files {
    /// `more` are folders outside the project.
    pub fn find(build: &Build, more: &[String]) -> Result<Self> {
        let project = &build.project;
        let folders = Choice::make(project, &build.options.dirs)?.folders;
        let mut unvisited = Vec::from_iter(folders.iter().chain(more).cloned());
        let mut files = AHashMap::new();
        while let Some(folder) = unvisited.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let place = entry.path().into_os_string().into_string();
                let (Ok(place), Ok(metadata)) = (place, entry.metadata()) else { continue };
                let name = paths::split(&place).1;
                if is_bookkeeping(name) {
                } else if metadata.is_file() {
                    files.insert(place, changed_ns(&metadata));
                } else if metadata.is_dir()
                    && !REPOSITORIES.contains(&name)
                    && !is_kept_by_a_tool(&place)
                {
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
        files.retain(|place, _| !own.iter().any(|it| Path::new(place).starts_with(it)));
        Ok(Self(files))
    }

    /// Those that have changed since one of these steps was due, and that no step is known to have written.
    pub fn edited_since(self, build: &Build, lasts: &[LastRun]) -> Vec<(String, State)> {
        let since_ns = lasts.iter().map(|it| it.due_ns).min().unwrap_or(i64::MAX);
        let spared = AHashSet::from_iter(lasts.iter().flat_map(LastRun::spared));
        let newer = self.0.into_iter().filter(|(place, time_ns)| {
            *time_ns > since_ns && !lasts.iter().any(|it| it.ran_ns.contains(time_ns))
                || spared.contains(place)
        });
        let states = newer.map(|it| (build.disk.state(&it.0), it.0));
        states.filter(|it| build.left_by(&it.1, &it.0).is_empty()).map(|it| (it.1, it.0)).collect()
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
            (self.tell)(Event::Warning(format!(
                "Ninja would now run the step of {name}, which might replace files that have \
                 changed since it ran:{}",
                lines.concat()
            )));
        }
        Ok(())
    }
}
