//! Decides whether a step that Ninja would not run is run on this machine.
//!
//! Nothing can hold back a part of what it does here. So it runs only if something that it is known
//! to depend on has changed, and then under a [`Guard`].

use std::{
    fs::File,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use super::{
    Grounds,
    guard::Guard,
    last_run::{LastRun, applies_patches},
    would_replace,
};
use crate::{
    build::{Build, Fate},
    error::{At, Result},
    logs::Logs,
    paths,
    record::{InputTimes, Success},
    stale::Survey,
};

/// What a step did on the cluster, before it turned out to need this machine.
#[derive(Default)]
pub(super) struct Preview {
    pub has_failed: bool,
    /// It replaced a file of its own in the build folder.
    pub has_product: bool,
    /// It changed a file that is not beside its outputs, or added to one.
    pub has_side_effects: bool,
    /// A file that it replaced, and that the user may have changed.
    pub replaced_edit: Option<String>,
}

enum Plan {
    Run,
    /// Nothing that it depends on has changed.
    Stand,
    /// It is first to show on the cluster what it does.
    Preview,
    Refuse(String),
}

impl Build<'_> {
    /// Gives those of these stale steps that are to run now. The log has ceased to vouch for them.
    /// Rechecks run apart from due steps, which may rightly replace the user's files.
    pub(crate) fn clear_to_run_here(
        &mut self,
        stale: Vec<EdgeId>,
        survey: &Survey,
        logs: &mut Logs,
    ) -> Result<(Vec<EdgeId>, Option<Guard>)> {
        let is_due = |it: &EdgeId| self.is_all_here || self.is_due(survey, *it);
        let due = Vec::from_iter(stale.iter().copied().filter(is_due));
        if !due.is_empty() {
            due.iter()
                .filter_map(|&it| self.project.step(it))
                .try_for_each(|it| logs.disown(it))?;
            return Ok((due, None));
        }
        let (mut ids, mut all_filled) = (Vec::new(), Vec::new());
        for id in stale {
            let filled = self.doubt_guesses(id, logs);
            match self.plan_here(id, !filled.is_empty(), survey, logs)? {
                Plan::Run => {
                    self.pass_on(survey, id, false);
                    ids.push(id);
                    all_filled.extend(filled);
                    continue;
                }
                Plan::Stand => {
                    let discovered = self.keep_fresh_for_ninja(id, logs)?;
                    self.remember_unobserved(id, &discovered, logs);
                    self.fates.entry(id).or_insert(Fate::Reused);
                }
                Plan::Refuse(why) => self.refuse(id, &[], vec![why]),
                Plan::Preview => {}
            }
            let past = self.project.step(id).and_then(|it| self.memory.steps.get_mut(it.name));
            past.into_iter().for_each(|it| it.runs_here = false);
        }
        let guard = self.prepare_rechecks(&ids, &all_filled, survey, logs)?;
        Ok((ids, guard))
    }

    fn prepare_rechecks(
        &mut self,
        ids: &[EdgeId],
        filled: &[String],
        survey: &Survey,
        logs: &mut Logs,
    ) -> Result<Option<Guard>> {
        self.rechecks.left.take();
        let steps = ids.iter().filter_map(|&it| self.project.step(it));
        let lasts = steps.map(|it| LastRun::of(self, it, survey.status(it.id).grounds, logs));
        let lasts = Vec::from_iter(lasts);
        let is_risky = |it: &LastRun| {
            !self.is_compile(it.step)
                || it.edited_outputs().chain(it.reworked_outputs()).next().is_some()
        };
        let guard =
            lasts.iter().any(is_risky).then(|| self.guard(&lasts, filled, logs)).transpose()?;
        // An empty output cannot be left half written.
        lasts.iter().filter(|it| !it.is_stamp).try_for_each(|it| logs.disown(it.step))?;
        let outputs = Vec::from_iter(lasts.into_iter().flat_map(|it| it.outputs));
        self.rechecks.renewals.begin(outputs.iter()).map(|()| guard)
    }

    /// Lets a step's last run stand for Ninja too, although a recheck may have renewed its inputs.
    /// Gives the inputs that its compiler named.
    pub(crate) fn keep_fresh_for_ninja(
        &mut self,
        id: EdgeId,
        logs: &mut Logs,
    ) -> Result<Vec<String>> {
        let Some(step) = self.project.step(id) else { return Ok(Vec::new()) };
        let discovered = self.logged_inputs(step, logs)?;
        let inputs_ns = InputTimes::default().newest_ns(&self.project, step, &discovered);
        self.rechecks.renewals.end()?;
        let is_behind = logs.commands.get(step.name).is_some_and(|it| it.time_ns < inputs_ns);
        if !is_behind || !self.rechecks.renewals.has_left(inputs_ns) {
            return Ok(discovered);
        }
        let time = UNIX_EPOCH + Duration::from_nanos(inputs_ns as u64);
        let older = step.outputs().filter(|it| self.project.modified_ns(it) < Some(inputs_ns));
        let older = Vec::from_iter(older.map(|it| self.project.absolute(it)));
        self.rechecks.renewals.begin(older.iter())?;
        for path in older {
            File::open(&path).and_then(|it| it.set_modified(time)).at(path)?;
        }
        let success = Success { duration: Duration::ZERO, inputs_ns, discovered };
        self.log_success(step, &success, logs).map(|()| success.discovered)
    }

    /// A step that gave up on the cluster may not read the folders that it missed, but unpack into
    /// them. What is in those is no ground to run it. Gives those folders.
    fn doubt_guesses(&mut self, id: EdgeId, logs: &Logs) -> Vec<String> {
        let (Some(step), Some(returned)) = (self.project.step(id), self.returned.get(&id)) else {
            return Vec::new();
        };
        let last = LastRun::of(self, step, None, logs);
        let saw = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.saw.iter());
        let read = AHashSet::from_iter(saw.map(|it| self.memory.fact(it).0));
        let is_filled =
            |it: &&String| last.is_stamp && !read.contains(it.as_str()) && last.may_have_filled(it);
        let filled = AHashSet::from_iter(returned.guessed.iter().filter(is_filled).cloned());
        let is_read = |it: &String| !paths::ancestors(it).any(|it| filled.contains(it));
        self.returned.entry(id).and_modify(|it| it.guessed.retain(is_read));
        filled.into_iter().collect()
    }

    fn plan_here(
        &mut self,
        id: EdgeId,
        has_filled: bool,
        survey: &Survey,
        logs: &Logs,
    ) -> Result<Plan> {
        let Some(step) = self.project.step(id) else { return Ok(Plan::Run) };
        let last = LastRun::of(self, step, survey.status(id).grounds, logs);
        let came_back = self.past(step).is_some_and(|it| it.runs_here);
        if last.is_stamp && came_back && !self.returned.contains_key(&id) {
            return Ok(Plan::Preview);
        }
        let read = self.places_read_here(step, &self.logged_inputs(step, logs)?);
        // A step that lacked its repository may have skipped most of its work, and has looked for
        // one in every folder above.
        let is_for_good = self.returned.get(&id).is_some_and(|it| it.is_for_good);
        let read = read.iter().filter(|it| !is_for_good || Path::new(it).exists());
        let grounds = match last.grounds(read.map(String::as_str)) {
            _ if survey.status(id).is_old => Grounds::Files,
            Grounds::None if has_filled => Grounds::Weak,
            grounds => grounds,
        };
        let preview = self.rechecks.previews.get(&id);
        let is_edited = last.edited_outputs().next().is_some();
        let is_harmless =
            preview.is_some_and(|it| !it.has_failed && !it.has_side_effects && !is_for_good);
        let is_patched = applies_patches(step) && !survey.status(id).is_old;
        let is_stale = match grounds {
            Grounds::Files => true,
            _ if is_harmless && !last.is_stamp => true,
            _ if is_edited => true,
            _ if is_patched => false,
            Grounds::Weak => !last.is_stamp || preview.is_some_and(|it| it.has_product),
            // Only a run shows which files derive from a secret.
            Grounds::None => {
                !last.is_stamp && self.reads_secrets(id) && !self.rechecks.has_side_effects(id)
            }
        };
        let plan = match preview.and_then(|it| it.replaced_edit.as_ref()) {
            _ if !is_stale || last.is_vouched_for() => Plan::Stand,
            _ if is_patched && last.is_stamp => {
                Plan::Refuse("it would apply its patches a second time".into())
            }
            None => Plan::Run,
            Some(_) if grounds < Grounds::Files && last.is_stamp => Plan::Stand,
            Some(place) => Plan::Refuse(would_replace(place)),
        };
        let due_ns = last.due_ns;
        self.rechecks.due_ns.insert(id, due_ns);
        Ok(plan)
    }
}
