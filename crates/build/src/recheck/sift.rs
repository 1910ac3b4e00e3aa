//! Rules on what a recheck did on the cluster.

use kiln_ninja::EdgeId;

use super::{
    Rerun, Spared,
    last_run::{Author, LastRun},
    local::Preview,
    rule::{Choice, Comparison, Trial},
};
use crate::{
    build::Build, disk::State, error::Result, logs::Logs, memory::FactId, paths, stale::Survey,
};

pub enum Ruling {
    /// The result is written, but for these places.
    Write(Spared),
    /// Nothing is written, and the step's last run stands.
    Stand(Spared),
    /// Nothing is written, and the step fails. This is why, unless its command failed.
    Fail(Option<String>),
    /// The step must be sent again.
    Again,
}

impl Build<'_> {
    /// Notes what a step that came back from the cluster did there.
    pub(crate) fn preview(
        &mut self,
        id: EdgeId,
        (survey, logs): (&Survey, &Logs),
        rerun: &Rerun,
        wrote_elsewhere: bool,
    ) {
        let Some(step) = self.project.step(id) else { return };
        let last = LastRun::of(self, step, survey.status(id).grounds, logs);
        let mut preview = Preview {
            has_failed: rerun.has_failed,
            has_side_effects: wrote_elsewhere,
            ..Preview::default()
        };
        for (place, new) in rerun.outcome.iter().filter(|it| !last.files.contains(it.0)) {
            let now = self.disk.state(place);
            if now == *new || now == State::Missing {
                continue;
            }
            let is_appended = rerun.appended.contains_key(place);
            preview.has_side_effects |= is_appended || !last.is_product(place);
            match last.author(place, &now) {
                _ if is_appended => {}
                _ if last.is_product(place) && *new != State::Missing => preview.has_product = true,
                Author::User | Author::OtherStep => preview.replaced_edit = Some(place.clone()),
                _ => preview.has_product |= paths::is_within(place, &self.project.folder),
            }
        }
        self.rechecks.previews.insert(id, preview);
        // What it reads only to remove it is no input.
        self.returned
            .entry(id)
            .and_modify(|it| it.seen.retain(|it| !rerun.outcome.contains_key(it)));
    }

    /// Rules on a recheck's result, and saves what the user may miss of the files that it replaces.
    pub(crate) fn sift(
        &mut self,
        id: EdgeId,
        (survey, logs): (&Survey, &Logs),
        rerun: &Rerun,
    ) -> Result<Ruling> {
        let Some(step) = self.project.step(id) else { return Ok(Ruling::Fail(None)) };
        if let Some(trial) = self.rechecks.on_trial.remove(&id) {
            let twice = (!rerun.has_failed).then(|| rerun.outcome.clone());
            self.rechecks.trials.insert(id, Trial { twice, ..trial });
            return Ok(Ruling::Again);
        }
        let trial = self.rechecks.trials.remove(&id);
        let last = LastRun::of(self, step, survey.status(id).grounds, logs);
        let (due_ns, comparison) = (last.due_ns, Comparison::new(self, last, rerun));
        let ruling = match rule_on(&comparison, rerun, trial.as_ref()) {
            // The touch itself may have hidden the cause of the refusal.
            ruling
                if comparison.last.is_vouched_for()
                    && (matches!(ruling, Ruling::Fail(_)) || !comparison.has_cause()) =>
            {
                Ruling::Stand(comparison.spare_all())
            }
            ruling => ruling,
        };
        match &ruling {
            Ruling::Write(spared) => {
                let written = self.save_replaced(&comparison, spared)?;
                self.rechecks.rewritten.extend(written.into_iter().map(|it| (it, id)));
            }
            Ruling::Again => {
                let found =
                    comparison.differences.iter().map(|it| (it.place.into(), it.now.clone()));
                let trial =
                    Trial { found: found.collect(), once: rerun.outcome.clone(), twice: None };
                self.rechecks.on_trial.insert(id, trial);
            }
            _ => {}
        }
        self.rechecks.due_ns.insert(id, due_ns);
        Ok(ruling)
    }

    /// Gives the places that are about to be written.
    fn save_replaced(&self, comparison: &Comparison, spared: &Spared) -> Result<Vec<String>> {
        let mut written = Vec::new();
        for it in comparison.differences.iter().filter(|it| !spared.places.contains(it.place)) {
            let is_own =
                it.author == Author::Step && paths::is_within(it.place, &self.project.folder);
            match it.author {
                _ if comparison.last.is_fresh(it.place) => {}
                Author::User => self.save_and_tell(it.place)?,
                _ if it.is_appended || is_own => {}
                Author::OtherStep if !self.fates.contains_key(&comparison.last.step.id) => {
                    self.save_and_tell(it.place)?
                }
                _ if it.is_product => {}
                Author::Earlier if comparison.last.is_younger_than(it.place) => {
                    self.save_and_tell(it.place)?
                }
                _ => _ = self.save_file(it.place)?,
            }
            written.push(it.place.into());
        }
        Ok(written)
    }

    fn save_and_tell(&self, place: &str) -> Result<()> {
        self.save_file(place).map(|copy| copy.iter().for_each(|it| self.tell_of_remake(place, it)))
    }

    /// Mends the memory of a step that has just been rechecked. What was spared is not its work.
    pub(crate) fn remember_spared(&mut self, id: EdgeId, spared: Spared) {
        let (step, memory) = (self.project.step(id), &mut self.memory);
        let name =
            step.filter(|_| spared.has_failed || !spared.places.is_empty()).map(|it| it.name);
        let Some((name, mut past)) = name.and_then(|it| memory.steps.remove_entry(it)) else {
            return;
        };
        let before = Vec::from_iter(spared.left.into_iter().map(|it| memory.add_fact(&it.0, it.1)));
        let is_steps = |it: &FactId| !spared.places.contains(memory.fact(*it).0);
        past.saw = past.saw.iter().filter(is_steps).collect();
        past.left = past.left.iter().filter(is_steps).chain(before).collect();
        past.cannot_repeat = spared.has_failed;
        past.spared = spared.edited;
        memory.steps.insert(name, past);
    }
}

fn rule_on(comparison: &Comparison, rerun: &Rerun, trial: Option<&Trial>) -> Ruling {
    if rerun.has_failed && comparison.is_failure_excused() {
        return Ruling::Stand(comparison.spare_all());
    } else if rerun.has_failed {
        return Ruling::Fail(None);
    }
    let choices = comparison.differences.iter().map(|it| comparison.choose(it, trial));
    let choices = Vec::from_iter(choices);
    for choice in choices.iter().flatten() {
        if let Choice::Refuse(why) = choice {
            return Ruling::Fail(Some(why.clone()));
        }
    }
    let choices: Option<Vec<_>> = choices.into_iter().collect();
    choices.map_or(Ruling::Again, |it| Ruling::Write(comparison.spared(&it)))
}
