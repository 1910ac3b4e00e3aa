//! Keeps the paths that exist only in the sandbox from those who would follow them here.
//!
//! A step that writes one into a file runs again on this machine. Users of `--map-path` have asked for
//! that path, so it counts only where a step on this machine comes after the writer.

use std::path::Path;

use ahash::AHashSet;
use kiln_ninja::{EdgeId, PathId};

use super::Job;
use crate::{
    build::Build,
    disk::State,
    environment::{STEP_CACHE, STEP_HOME},
    error::Result,
    fetch::{Change, Fetched},
    here::Returned,
    logs::Logs,
    project::Step,
    search::file_has,
    shown::in_users_home,
    stale::Survey,
};

impl Job<'_, '_> {
    /// Whether a step wrote a path that must lead somewhere on this machine, and does not.
    pub(super) fn leaves_a_made_up_path(&mut self, id: EdgeId, fetched: &Fetched) -> bool {
        let build = &mut *self.build;
        let Some(step) = build.project.step(id) else { return false };
        let depfile = step.command.depfile.as_deref().map(|it| self.resolver.place(it));
        let is_mapped = build.leaves_mapped_path(step, fetched, depfile);
        let writers = &mut build.memory.habits.wrote_mapped_paths;
        _ = if is_mapped { writers.insert(step.name.into()) } else { writers.remove(step.name) };
        is_mapped && self.before_local.contains(&id) || build.leaves_home_path(step, fetched)
    }
}

impl Build<'_> {
    /// Under `--map-path`, the edges that come before a step which is yet to run on this machine.
    pub(super) fn before_local(&self, survey: &Survey) -> AHashSet<EdgeId> {
        let is_local = |it: &EdgeId| self.project.step(*it).is_some_and(|it| self.runs_here(it));
        let local = survey.unsettled().filter(|it| self.mapping.0.is_some() && is_local(it));
        self.project.with_all_ancestors(local.collect())
    }

    /// CMake's `test` declares none of the programs that it runs. So each console step that makes no
    /// output is taken to follow the steps that wrote mapped paths, if those are up to date.
    pub(crate) fn put_writers_first(&mut self, targets: &[PathId], logs: &Logs) -> Result<()> {
        let (project, names) = (&self.project, &self.memory.habits.wrote_mapped_paths);
        if self.mapping.0.is_none() || self.is_all_here || names.is_empty() {
            return Ok(());
        }
        let needed = project.manifest.order(targets)?.into_iter().filter_map(|it| project.step(it));
        let users = needed.filter(|it| it.edge.is_console() && project.lacks_an_output(*it));
        let users = Vec::from_iter(users.map(|it| it.id));
        if users.is_empty() {
            return Ok(());
        }
        let writers = project.steps().filter(|it| names.contains(it.name));
        let (ids, outputs): (Vec<_>, Vec<_>) =
            writers.map(|it| (it.id, it.edge.outputs()[0])).unzip();
        // What is wrong with steps that the targets do not need is no error.
        let Ok(survey) = self.survey(&outputs, logs) else { return Ok(()) };
        let made = ids.iter().zip(outputs).filter(|it| survey.status(*it.0).is_made());
        let made = Vec::from_iter(made.map(|it| it.1));
        for id in users {
            self.project.manifest.add_implicit_inputs(id, made.clone());
        }
        Ok(())
    }

    /// Has the steps that wrote mapped paths for these run again first, on this machine. Says whether
    /// there are any.
    pub(crate) fn recalls_writers_for(&mut self, local: &[EdgeId]) -> bool {
        let memory = &mut self.memory;
        if self.mapping.0.is_none() || memory.habits.wrote_mapped_paths.is_empty() {
            return false;
        }
        let (before, mut has_any) = (self.project.with_all_ancestors(local.into()), false);
        for step in before.into_iter().filter_map(|it| self.project.step(it)) {
            if self.is_all_here
                || !memory.habits.wrote_mapped_paths.remove(step.name)
                || self.returned.contains_key(&step.id)
            {
                continue;
            }
            let saw = memory.steps.get(step.name).into_iter().flat_map(|it| it.saw.iter());
            let read = saw.map(|it| memory.fact(it)).filter(|it| *it.1 != State::Folder);
            let seen = read.map(|it| it.0.into()).collect();
            self.returned.insert(step.id, Returned { seen, ..Returned::default() });
            let lost = memory.add_fact(&self.project.folder, State::Lost);
            if let Some(past) = memory.steps.get_mut(step.name) {
                past.saw = past.saw.iter().chain([lost]).collect();
            }
            self.fates.remove(&step.id);
            self.used.remove(&step.id);
            has_any = true;
        }
        has_any
    }

    /// Of the paths that a compile or a link leaves, only run paths are followed.
    fn leaves_mapped_path(&self, step: Step, fetched: &Fetched, depfile: Option<String>) -> bool {
        let Some((_, there)) = &self.mapping.0 else { return false };
        let is_run_path = |it: &str| it.contains("-rpath") && self.mapping.outward(it) != it;
        let mut words =
            [&step.command.line, step.response()].into_iter().flat_map(|it| it.split(' '));
        let mut files = files_in(fetched).filter(|it| Some(it.0) != depfile.as_ref());
        (!self.is_compile(step) || words.any(is_run_path))
            && files.any(|it| file_has(it.1, there, |text| self.mapping.inward(text) != text))
    }

    /// A compiler learns of the home folder only from its command.
    fn leaves_home_path(&self, step: Step, fetched: &Fetched) -> bool {
        let may_know = ["~", "HOME"].iter().any(|it| step.command.line.contains(it));
        let has_one = |path| [STEP_HOME, STEP_CACHE].iter().any(|it| file_has(path, it, |_| true));
        let is_link =
            |it: &Change| matches!(it, Change::Symlink(to) if in_users_home(to).is_some());
        (may_know || !self.is_compile(step))
            && (fetched.changes.iter().any(|it| is_link(&it.1))
                || files_in(fetched).any(|it| has_one(it.1)))
    }
}

/// The place of each file that a step left, and where its bytes are now.
pub(super) fn files_in(fetched: &Fetched) -> impl Iterator<Item = (&String, &Path)> {
    fetched.changes.iter().filter_map(|(place, change)| match change {
        Change::File { staged, .. } => Some((place, staged.as_deref().unwrap_or(place.as_ref()))),
        _ => None,
    })
}
