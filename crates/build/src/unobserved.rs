//! Records a step that ran on this machine, from its files as they were before and after.

use std::{collections::BTreeSet, fs, time::SystemTime};

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use crate::{
    build::{Build, Fate},
    disk::{State, begins_as, changed_ns, just_now_ns, now_ns},
    error::Result,
    logs::Logs,
    paths::{self, Resolver},
    project::{Step, timed_inputs},
    record::Success,
    shown::{named_files, with_inner_parts},
    stale::Survey,
};

/// A file that an earlier recheck wrote counts as an edit.
const MAX_BUSY_RUNS: usize = 1000;

/// A step that is about to run.
pub struct Before {
    pub is_due: bool,
    time_ns: i64,
    /// The places that it may read, and does not declare.
    read: Vec<(String, State)>,
    /// Its outputs, if Ninja finds them fresh.
    fresh: Vec<(String, State, SystemTime)>,
}

impl Build<'_> {
    pub(crate) fn before(&self, step: Step, survey: &Survey) -> Before {
        let is_due = self.is_all_here || self.is_due(survey, step.id);
        let mut resolver = Resolver::new(&self.project.folder);
        let declared = timed_inputs(step.edge).map(|it| self.project.manifest.path(it));
        let declared = AHashSet::from_iter(declared.map(|it| resolver.route(it).end));
        let read = self.places_read_here(step, &[]).into_iter().filter(|it| !declared.contains(it));
        let outputs = step.outputs().filter(|_| !is_due && !survey.status(step.id).is_old);
        let fresh = outputs.map(|it| resolver.route(it).end).filter_map(|place| {
            let (state, time) = (self.disk.state(&place), fs::metadata(&place).ok()?.modified());
            Some((place, state, time.ok()?))
        });
        Before {
            is_due,
            time_ns: just_now_ns(),
            read: read.map(|it| (it.clone(), self.disk.state(&it))).collect(),
            fresh: fresh.collect(),
        }
    }

    pub(crate) fn record_here(
        &mut self,
        id: EdgeId,
        (before, success): (&Before, Option<Success>),
        survey: &Survey,
        logs: &mut Logs,
    ) -> Result<()> {
        // A recheck that changed nothing must not make Ninja run what follows it.
        let fresh = before.fresh.iter().filter(|_| !self.rechecks.was_busy(id));
        for (place, _, time) in fresh.filter(|it| self.disk.state(&it.0) == it.1) {
            _ = fs::File::open(place).and_then(|it| it.set_modified(*time));
        }
        if success.is_some() || !before.is_due {
            self.pass_on(survey, id, before.is_due);
        }
        let Some(success) = success else {
            self.remember_reworked(id, before, survey, logs);
            let name = self.project.step(id).map(|it| it.name.to_owned());
            name.inspect(|it| self.distrust(it));
            return self.forget(id, logs);
        };
        let past = self.project.step(id).and_then(|it| self.memory.steps.get_mut(it.name));
        let own = past.map(|it| std::mem::take(&mut it.changed_as_it_ran)).unwrap_or_default();
        self.record_success_here(id, &success, logs)?;
        if !self.is_all_here {
            self.remember_saves(id, before, &own.into_iter().collect());
            self.remember_reworked(id, before, survey, logs);
        }
        Ok(())
    }

    /// The step may have done half of its work, so it stays stale even if its inputs are put back.
    pub(crate) fn distrust(&mut self, name: &str) {
        let lost = self.memory.add_fact(&self.project.folder, State::Lost);
        if let Some(past) = self.memory.steps.get_mut(name) {
            past.saw = past.saw.iter().chain([lost]).collect();
        }
    }

    /// The files that a step names, and does not declare.
    pub(crate) fn files_named_by(&self, step: Step) -> BTreeSet<String> {
        let (folder, manifest) = (&self.project.folder, &self.project.manifest);
        let mut named = named_files(paths::words(&step.command.line), folder);
        named.extend(self.returned.get(&step.id).into_iter().flat_map(|it| it.named.clone()));
        let mut resolver = Resolver::new(folder);
        let declared = step.edge.inputs().iter().map(|&it| manifest.path(it)).chain(step.files());
        declared.for_each(|it| _ = named.remove(&resolver.place(it)));
        named
    }

    fn record_success_here(
        &mut self,
        id: EdgeId,
        success: &Success,
        logs: &mut Logs,
    ) -> Result<()> {
        let Some(step) = self.project.step(id) else { return Ok(()) };
        self.log_success(step, success, logs)?;
        if self.returned.get(&id).is_some_and(|it| !it.is_for_good) {
            self.memory.habits.saw_less.insert(step.name.into());
        }
        if !self.is_all_here {
            self.remember_unobserved(id, &success.discovered, logs);
        }
        self.note_ran_here(id);
        Ok(())
    }

    /// Takes for a step's work what has been written, as it ran, in the files of the steps before it.
    /// One that makes no output, such as `format`, may have worked on those of any step that is done.
    fn remember_reworked(&mut self, id: EdgeId, before: &Before, survey: &Survey, logs: &Logs) {
        let Some(step) = self.project.step(id).filter(|it| !self.is_compile(*it)) else { return };
        let (memory, mut makers) = (&self.memory, self.project.with_ancestors(id));
        // What a failed step has left of its own outputs is no result.
        if self.fates.get(&id) != Some(&Fate::Ran) {
            makers.remove(&id);
        }
        if self.project.lacks_an_output(step) {
            makers
                .extend(self.project.manifest.edge_ids().filter(|&it| !survey.status(it).is_stale));
        }
        // Another build may have run beside this step.
        let is_rebuilt = |it: Step| {
            it.id != id && logs.commands.get(it.name).is_some_and(|it| it.time_ns > before.time_ns)
        };
        makers.retain(|&it| !self.project.step(it).is_some_and(is_rebuilt));
        let pasts = makers.iter().filter_map(|&it| memory.steps.get(self.project.step(it)?.name));
        let is_written = |it: fs::Metadata| it.is_file() && changed_ns(&it) > before.time_ns;
        let left = pasts.flat_map(|it| it.left.iter()).map(|it| memory.fact(it));
        let left = left.filter(|it| fs::symlink_metadata(it.0).is_ok_and(is_written));
        let (kept, changed): (Vec<_>, Vec<_>) = left.partition(|it| self.disk.state(it.0) == *it.1);
        let kept = AHashSet::from_iter(kept.into_iter().map(|it| it.0));
        let places = changed.iter().filter(|it| !kept.contains(it.0)).map(|it| it.0.to_owned());
        let (places, name) = (Vec::from_iter(places), step.name.to_owned());
        // A program that has been interrupted has saved its files all the same.
        if !places.is_empty() && !memory.steps.contains_key(&name) {
            self.remember_unobserved(id, &[], logs);
        }
        let memory = &mut self.memory;
        let facts =
            Vec::from_iter(places.iter().map(|it| memory.add_fact(it, self.disk.state(it))));
        if let Some(past) = memory.steps.get_mut(&name) {
            past.left = past.left.iter().chain(facts).collect();
        }
    }

    /// Makes a step stale if the user may have saved one of its files as it ran. A change is taken
    /// for the step's own if it only adds, or if that file also changed during the step's last run.
    fn remember_saves(&mut self, id: EdgeId, before: &Before, own: &AHashSet<String>) {
        let Some(step) = self.project.step(id) else { return };
        let is_written = |it: fs::Metadata| changed_ns(&it) > before.time_ns;
        let changed = before.read.iter().filter(|it| fs::metadata(&it.0).is_ok_and(is_written));
        let changed = Vec::from_iter(changed);
        let may_patch = self.project.is_stamp(step) || self.rechecks.has_side_effects(id);
        let saved = changed.iter().filter(|(place, old)| {
            !may_patch
                && matches!(old, State::File { .. })
                && !own.contains(place)
                && self.disk.state(place) != *old
                && !begins_as(place, old)
        });
        let lost = Vec::from_iter(saved.map(|it| self.memory.add_fact(&it.0, State::Lost)));
        if let Some(past) = self.memory.steps.get_mut(step.name) {
            past.saw = past.saw.iter().chain(lost).collect();
            past.ran_here_ns = Some(before.time_ns..=now_ns());
            past.busy_ns.extend(past.ran_here_ns.clone().filter(|_| self.rechecks.was_busy(id)));
            past.busy_ns.drain(..past.busy_ns.len().saturating_sub(MAX_BUSY_RUNS));
            past.changed_as_it_ran = changed.iter().map(|it| it.0.clone()).collect();
        }
    }

    /// Nothing watches a step here, so it is taken to read what it declares, and what it read or
    /// missed on the cluster.
    pub(crate) fn places_read_here(&self, step: Step, discovered: &[String]) -> Vec<String> {
        let seen_before = || {
            let facts =
                self.past(step).filter(|it| it.runs_here).into_iter().flat_map(|it| it.saw.iter());
            facts.map(|it| self.memory.fact(it).0.to_owned()).collect()
        };
        let returned = self.returned.get(&step.id).map(|it| [&it.seen[..], &it.guessed].concat());
        let seen = with_inner_parts(returned.unwrap_or_else(seen_before));
        let declared = timed_inputs(step.edge).map(|it| self.project.manifest.path(it));
        let inputs = declared.chain(discovered.iter().chain(&seen).map(String::as_str));
        let mut resolver = Resolver::new(&self.project.folder);
        let outputs = AHashSet::from_iter(step.outputs().map(|it| resolver.route(it).end));
        let routes = inputs.map(|it| resolver.route(it));
        let read = routes.flat_map(|it| it.links.into_iter().chain([it.end]));
        read.filter(|it| !outputs.contains(it)).collect()
    }

    pub(crate) fn remember_unobserved(&mut self, id: EdgeId, discovered: &[String], logs: &Logs) {
        let Some(step) = self.project.step(id) else { return };
        let read = self.places_read_here(step, discovered);
        let mut resolver = Resolver::new(&self.project.folder);
        let mut fact = |place: &str, lists: bool| {
            let state = match self.disk.state(place) {
                State::Folder if lists => self.disk.listing(place),
                state => state,
            };
            self.memory.add_fact(place, state)
        };
        let saw = read.iter().map(|it| fact(it, true)).collect();
        let mut left =
            Vec::from_iter(step.outputs().map(|it| fact(&resolver.route(it).end, false)));
        let (name, is_recheck) = (step.name.to_owned(), self.rechecks.due_ns.contains_key(&id));
        let past = self.memory.steps.get(&name).filter(|it| is_recheck || !it.is_observed);
        let holds = |it: &u32| self.disk.state(self.memory.fact(*it).0) == *self.memory.fact(*it).1;
        left.extend(past.into_iter().flat_map(|it| it.left.iter()).filter(holds));
        let past = past.filter(|_| is_recheck);
        let kept = past.map(|it| (it.spared.clone(), it.ran_here_ns.clone(), it.busy_ns.clone()));
        self.remember(id, (saw, left), logs);
        if let Some(past) = self.memory.steps.get_mut(&name) {
            past.is_observed = false;
            (past.spared, past.ran_here_ns, past.busy_ns) = kept.unwrap_or_default();
        }
    }
}
