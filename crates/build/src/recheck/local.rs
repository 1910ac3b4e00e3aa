//! Decides whether a step that Ninja would not run is run on this machine.
//!
//! Nothing can hold back a part of what it does here. So it runs only if something that it is known
//! to depend on has changed, and otherwise its last run stands.

use std::{
    fs::File,
    time::{Duration, UNIX_EPOCH},
};

use ahash::AHashSet;
use kiln_ninja::EdgeId;

use super::{
    Grounds,
    last_run::{Author, LastRun},
};
use crate::{
    build::{Build, Fate},
    disk::State,
    error::{At, Result},
    logs::Logs,
    paths::{self, Resolver},
    project::Step,
    record::{InputTimes, Success},
    stale::Survey,
};

/// What a step did on the cluster, before it turned out to need this machine.
#[derive(Clone, Copy, Default)]
pub(super) struct Preview {
    /// It replaced a file beside its outputs.
    pub has_product: bool,
    /// It changed some other file that it does not declare.
    pub has_side_effects: bool,
    /// The user may have changed one of those.
    pub loses_edits: bool,
}

impl Build<'_> {
    /// Whether to run a stale step. If so, the log has ceased to vouch for it. If not, it is either
    /// fresh now, or is to be tried on the cluster first.
    pub(crate) fn clear_to_run_here(
        &mut self,
        id: EdgeId,
        survey: &Survey,
        logs: &mut Logs,
    ) -> Result<bool> {
        let Some(step) = self.project.step(id) else { return Ok(true) };
        if self.is_all_here || self.is_due(survey, id) {
            return logs.disown(step).map(|()| true);
        }
        let least = self.doubt_guesses(id, survey, logs);
        let Some(step) = self.project.step(id) else { return Ok(true) };
        let (last, name) = (LastRun::of(self, step, survey, logs), step.name.to_owned());
        let needs_preview = last.is_stamp
            && !self.returned.contains_key(&id)
            && self.past(step).is_some_and(|it| it.runs_here);
        if !needs_preview {
            let discovered = self.logged_inputs(step, logs)?;
            let read = self.places_read_here(step, &discovered);
            let grounds = match survey.status(id).is_old {
                true => Grounds::Files,
                false => last.grounds(read.iter().map(String::as_str)).max(least),
            };
            if self.is_worth_running(step, &last, grounds)? {
                // An empty output cannot be left half written.
                if !last.is_stamp {
                    logs.disown(step)?;
                }
                self.pass_on(survey, id, false);
                return Ok(true);
            }
            if survey.status(id).is_old {
                self.keep_fresh_for_ninja(step, discovered.clone(), logs)?;
            }
            self.pass_on(survey, id, false);
            self.remember_unobserved(id, &discovered, logs);
            self.fates.entry(id).or_insert(Fate::Reused);
        }
        self.memory.steps.entry(name).and_modify(|it| it.runs_here = false);
        Ok(false)
    }

    /// A recheck has renewed an input of this step, which must not make Ninja run it.
    fn keep_fresh_for_ninja(
        &self,
        step: Step,
        discovered: Vec<String>,
        logs: &mut Logs,
    ) -> Result<()> {
        let inputs_ns = InputTimes::default().newest_ns(&self.project, step, &discovered);
        let time = UNIX_EPOCH + Duration::from_nanos(inputs_ns as u64);
        for path in step.outputs().map(|it| self.project.absolute(it)) {
            File::open(&path).and_then(|it| it.set_modified(time)).at(path)?;
        }
        self.log_success(step, &Success { duration: Duration::ZERO, inputs_ns, discovered }, logs)
    }

    /// A step that gave up on the cluster may not read the folders that it missed, but unpack into
    /// them. What is in those is no ground to run it. Gives weak grounds if there are any such.
    fn doubt_guesses(&mut self, id: EdgeId, survey: &Survey, logs: &Logs) -> Grounds {
        let (Some(step), Some(returned)) = (self.project.step(id), self.returned.get(&id)) else {
            return Grounds::None;
        };
        let last = LastRun::of(self, step, survey, logs);
        let saw = self.memory.steps.get(step.name).into_iter().flat_map(|it| it.saw.iter());
        let read = AHashSet::from_iter(saw.map(|it| self.memory.fact(it).0));
        let is_filled =
            |it: &&String| last.is_stamp && !read.contains(it.as_str()) && last.may_have_filled(it);
        let filled = AHashSet::from_iter(returned.guessed.iter().filter(is_filled).cloned());
        let is_read = |it: &String| !paths::ancestors(it).any(|it| filled.contains(it));
        self.returned.entry(id).and_modify(|it| it.guessed.retain(is_read));
        if filled.is_empty() { Grounds::None } else { Grounds::Tools }
    }

    /// If so, this has saved the step's edited outputs.
    fn is_worth_running(&self, step: Step, last: &LastRun, grounds: Grounds) -> Result<bool> {
        let preview = self.rechecks.previews.get(&step.id).copied();
        let Preview { has_product, has_side_effects, loses_edits } = preview.unwrap_or_default();
        let mut resolver = Resolver::new(&self.project.folder);
        let is_edited = |place: &String| {
            let now = self.disk.state(place);
            matches!(now, State::File { .. }) && last.author(place, &now) == Author::User
        };
        let edited = Vec::from_iter(step.outputs().map(|it| resolver.place(it)).filter(is_edited));
        // Only a run shows which files derive from a secret.
        let may_read_more = preview.is_some() || self.reads_secrets(step.id);
        let is_wanted = match grounds {
            Grounds::Files => true,
            _ if !edited.is_empty() => true,
            Grounds::Tools => !last.is_stamp || has_product,
            Grounds::None => !last.is_stamp && !has_side_effects && may_read_more,
        };
        if is_wanted && (loses_edits || !edited.iter().all(|it| last.is_product(it))) {
            self.tell_of_doubt(step, "it would replace files that have been changed since");
            return Ok(false);
        } else if !is_wanted && grounds == Grounds::Tools {
            self.tell_of_doubt(step, "nothing shows that it can safely run twice");
        }
        edited.iter().try_for_each(|it| self.save_edited_output(it))?;
        Ok(is_wanted)
    }
}
