//! Decides whether a step that Ninja would not run is run on this machine.
//!
//! A view holds back only its files, and not what it does over the network. So it runs only if
//! something that it is known to depend on has changed, or if the cluster has shown all that it does.

use std::{
    fs::File,
    io,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use super::{
    Grounds,
    last_run::{LastRun, applies_patches},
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
}

enum Plan {
    /// With whether something is known to have changed.
    Run(bool),
    /// Nothing that it depends on has changed.
    Stand,
    /// It is first to show on the cluster what it does.
    Preview,
    Refuse(String),
}

impl Build<'_> {
    /// Gives those of these stale steps that are to run, each with whether something that it depends
    /// on is known to have changed.
    pub(super) fn plan_rechecks(
        &mut self,
        stale: Vec<EdgeId>,
        survey: &Survey,
        logs: &mut Logs,
    ) -> Result<Vec<(EdgeId, bool)>> {
        let mut planned = Vec::new();
        for id in stale {
            let has_filled = self.doubt_guesses(id, logs);
            match self.plan_here(id, has_filled, survey, logs)? {
                Plan::Run(has_evidence) => {
                    planned.push((id, has_evidence));
                    continue;
                }
                Plan::Stand => self.let_stand_here(id, logs)?,
                Plan::Refuse(why) => self.refuse(id, &[], vec![why]),
                Plan::Preview => {}
            }
            let past = self.project.step(id).and_then(|it| self.memory.steps.get_mut(it.name));
            past.into_iter().for_each(|it| it.runs_here = false);
        }
        self.rechecks.left.take();
        Ok(planned)
    }

    /// On a machine that cannot confine them, steps that are only in doubt stand, as under Ninja.
    pub(super) fn do_without_running(
        &mut self,
        planned: &[(EdgeId, bool)],
        error: &io::Error,
        logs: &mut Logs,
    ) -> Result<()> {
        let why = format!(
            "something that it reads or made has changed, and this machine cannot hold back its \
             writes, which takes a user namespace and an overlay: {error}"
        );
        for &(id, has_evidence) in planned {
            match has_evidence {
                true => self.refuse_with_advice(id, &[], vec![why.clone()]),
                false => self.let_stand_here(id, logs)?,
            }
        }
        Ok(())
    }

    pub(super) fn let_stand_here(&mut self, id: EdgeId, logs: &mut Logs) -> Result<()> {
        let discovered = self.keep_fresh_for_ninja(id, logs)?;
        self.remember_unobserved(id, &discovered, logs);
        self.fates.entry(id).or_insert(Fate::Reused);
        Ok(())
    }

    /// The places at which a change is a ground to run a step.
    pub(super) fn places_that_count(&self, id: EdgeId, logs: &Logs) -> Result<Vec<String>> {
        let Some(step) = self.project.step(id) else { return Ok(Vec::new()) };
        let mut read = self.places_read_here(step, &self.logged_inputs(step, logs)?);
        // A step that lacked its repository has looked for one in every folder above.
        if self.returned.get(&id).is_some_and(|it| it.is_for_good) {
            read.retain(|it| Path::new(it).exists());
        }
        Ok(read)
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
    /// them. What is in those is no ground to run it. Returns whether there are any.
    fn doubt_guesses(&mut self, id: EdgeId, logs: &Logs) -> bool {
        let (Some(step), Some(returned)) = (self.project.step(id), self.returned.get(&id)) else {
            return false;
        };
        let last = LastRun::of(self, step, None, logs);
        let saw = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.saw.iter());
        let read = AHashSet::from_iter(saw.map(|it| self.memory.fact(it).0));
        let is_filled =
            |it: &&String| last.is_stamp && !read.contains(it.as_str()) && last.may_have_filled(it);
        let filled = AHashSet::from_iter(returned.guessed.iter().filter(is_filled).cloned());
        let is_read = |it: &String| !paths::ancestors(it).any(|it| filled.contains(it));
        self.returned.entry(id).and_modify(|it| it.guessed.retain(is_read));
        !filled.is_empty()
    }

    fn plan_here(
        &mut self,
        id: EdgeId,
        has_filled: bool,
        survey: &Survey,
        logs: &Logs,
    ) -> Result<Plan> {
        let Some(step) = self.project.step(id) else { return Ok(Plan::Stand) };
        if self.rechecks.on_trial.contains_key(&id) || self.rechecks.trials.contains_key(&id) {
            return Ok(Plan::Run(true));
        }
        let last = LastRun::of(self, step, survey.status(id).grounds, logs);
        let came_back = self.past(step).is_some_and(|it| it.runs_here);
        if last.is_stamp && came_back && !self.returned.contains_key(&id) {
            return Ok(Plan::Preview);
        }
        // A step that lacked its repository may have skipped most of its work.
        let is_for_good = self.returned.get(&id).is_some_and(|it| it.is_for_good);
        let found = last.grounds(self.places_that_count(id, logs)?.iter().map(String::as_str));
        let grounds = match found {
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
        let plan = if !is_stale || last.is_vouched_for() {
            Plan::Stand
        } else if is_patched && last.is_stamp {
            Plan::Refuse("it would apply its patches a second time".into())
        } else {
            // A folder's time moves whenever anything is added to it.
            let read = self.places_that_count(id, logs)?;
            let files = read.iter().map(String::as_str).filter(|it| Path::new(it).is_file());
            Plan::Run(is_edited || grounds == Grounds::Files || last.grounds(files) > Grounds::None)
        };
        let due_ns = last.due_ns;
        self.rechecks.due_ns.insert(id, due_ns);
        Ok(plan)
    }
}
