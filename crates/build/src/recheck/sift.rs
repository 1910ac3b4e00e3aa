//! Chooses the parts of a recheck's result that may be written.

use std::collections::{BTreeMap, BTreeSet};

use kiln_ninja::EdgeId;

use super::{
    Grounds, Trial,
    last_run::{Author, LastRun},
    local::Preview,
};
use crate::{
    build::Build,
    disk::State,
    error::Result,
    logs::Logs,
    memory::FactId,
    paths::{self, has_any_within},
    project::Step,
    stale::Survey,
};

/// The state in which a run left each place that it changed.
pub type Outcome = BTreeMap<String, State>;

/// What a recheck did on the cluster.
pub struct Rerun<'a> {
    pub saw: &'a [FactId],
    pub outcome: Outcome,
    /// The files that it left beginning with all that they have here.
    pub appended: BTreeSet<String>,
    pub has_failed: bool,
}

pub enum Ruling {
    /// The result is written, but for these places.
    Write(Spared),
    /// The step failed only because it cannot run twice. Nothing is written, and its last run stands.
    Stand(Spared),
    /// The step failed, as it would in a clean build. Nothing is written.
    Fail,
    /// The step must be sent again.
    Again,
}

/// The places that a recheck changed on the cluster, and that stay as they are here.
#[derive(Default)]
pub struct Spared {
    pub places: BTreeSet<String>,
    /// Those that the user may have changed.
    edited: BTreeSet<String>,
    /// What the step is still to count as having left at the others.
    left: Vec<(String, State)>,
    /// Whether that is all that it did, since it failed.
    has_failed: bool,
}

/// A place that a run left otherwise than it is here.
struct Difference<'a> {
    place: &'a str,
    now: State,
    new: &'a State,
    /// `None` if nothing is there.
    author: Option<Author>,
    is_declared: bool,
    is_product: bool,
    is_appended: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Choice {
    Write,
    Keep,
    /// It is kept, although a clean build would leave something else.
    KeepAndTell,
    /// It is written only if a second run leaves it alone.
    Try,
}

/// One result of a step, beside its last run.
struct Comparison<'a> {
    last: LastRun<'a>,
    differences: Vec<Difference<'a>>,
    grounds: Grounds,
    /// Whether the step now makes other outputs than it did.
    has_new_output: bool,
    is_compile: bool,
    /// Whether it has already run in this build.
    is_repeat: bool,
}

impl Comparison<'_> {
    fn has_cause(&self) -> bool {
        self.grounds > Grounds::None || self.has_new_output
    }

    /// Whether Ninja would have had good reason to run the step, had it known all its inputs.
    fn is_new_work(&self) -> bool {
        self.grounds == Grounds::Files && self.has_new_output && !self.is_repeat
    }

    fn choose(&self, it: &Difference) -> Choice {
        let left = self.last.left.get(it.place).copied();
        let is_as_before = left == Some(it.new);
        let is_expected = it.is_declared && self.grounds == Grounds::Files
            || self.is_new_work() && !it.is_appended;
        match it.author {
            None if it.is_declared || it.is_product && *it.new != State::Folder => Choice::Write,
            None if self.has_cause() || left.is_some() => Choice::Write,
            None => Choice::Keep,
            Some(Author::User) if !it.is_product && !it.is_appended => {
                let is_news = self.has_cause() || left.is_some() || it.is_declared;
                if is_news { Choice::KeepAndTell } else { Choice::Keep }
            }
            Some(Author::User) if *it.new == State::Missing => Choice::KeepAndTell,
            Some(Author::User) if it.is_declared && !it.is_appended => Choice::Write,
            Some(Author::OtherStep) if is_as_before && !it.is_declared => Choice::Keep,
            _ if it.is_product && (self.is_compile || is_expected || is_as_before) => Choice::Write,
            _ if self.has_cause() || it.is_product && !it.is_appended => Choice::Try,
            _ if it.is_declared => Choice::Try,
            _ => Choice::Keep,
        }
    }

    /// Whether a failure is that of a clean build too.
    fn is_real_failure(&self) -> bool {
        let is_own = |place: &&str| self.last.files.iter().any(|it| paths::is_within(it, place));
        match self.last.known_grounds {
            _ if self.is_compile => true,
            _ if self.last.cannot_repeat => false,
            Some(_) => self.grounds == Grounds::Files || self.last.left.keys().all(is_own),
            None => {
                self.grounds == Grounds::Files && self.differences.iter().all(|it| it.is_declared)
            }
        }
    }

    /// Whether the new outputs differ only because the step's other changes add up, or by chance.
    fn is_spoilt(&self, unsettled: &BTreeSet<String>) -> bool {
        let mut unsettled = self.differences.iter().filter(|it| unsettled.contains(it.place));
        unsettled.clone().any(|it| it.is_declared && it.author.is_some())
            && match self.grounds {
                Grounds::None => true,
                Grounds::Tools => unsettled.any(|it| !it.is_declared && !it.is_appended),
                Grounds::Files => false,
            }
    }

    /// `None` if that takes a trial. `is_fresh` says whether another recheck has just made a place.
    fn choices(
        &self,
        unsettled: Option<&BTreeSet<String>>,
        is_fresh: impl Fn(&str) -> bool,
    ) -> Option<Vec<Choice>> {
        let is_spoilt = unsettled.is_some_and(|it| self.is_spoilt(it));
        let are_outputs_settled =
            unsettled.is_some_and(|all| !self.last.files.iter().any(|it| all.contains(it)));
        let may_log = self.is_new_work() && are_outputs_settled;
        let keep = |it: &Difference| match self.grounds > Grounds::None && !it.is_appended {
            true => Choice::KeepAndTell,
            false => Choice::Keep,
        };
        let choices = self.differences.iter().map(|it| match self.choose(it) {
            _ if is_fresh(it.place) => Some(Choice::Write),
            _ if is_spoilt && !(it.is_declared && it.author.is_none()) => Some(keep(it)),
            Choice::Try if !unsettled?.contains(it.place) => Some(Choice::Write),
            Choice::Try if it.is_declared && it.is_product && !it.is_appended => {
                Some(Choice::Write)
            }
            Choice::Try if it.is_product && it.is_appended && may_log => Some(Choice::Write),
            Choice::Try => Some(keep(it)),
            choice => Some(choice),
        });
        choices.collect()
    }

    /// What is kept takes with it the folders above it, and all that would be below it.
    fn spared(&self, choices: &[Choice]) -> Spared {
        let kept = self.differences.iter().zip(choices).filter(|it| *it.1 != Choice::Write);
        let kept = BTreeSet::from_iter(kept.map(|it| it.0.place.to_owned()));
        let is_kept = |it: &&Difference| match it.now {
            State::Folder => has_any_within(&kept, it.place),
            State::Missing => paths::ancestors(it.place).any(|it| kept.contains(it)),
            _ => kept.contains(it.place),
        };
        let mut spared = Spared::default();
        for it in self.differences.iter().filter(is_kept) {
            spared.places.insert(it.place.into());
            match (it.author, self.last.left.get(it.place)) {
                (Some(Author::User), _) => _ = spared.edited.insert(it.place.into()),
                (Some(Author::Step | Author::OtherStep), Some(&left)) => {
                    spared.left.push((it.place.into(), left.clone()))
                }
                _ => {}
            }
        }
        spared
    }
}

impl Build<'_> {
    fn compare<'a>(
        &'a self,
        step: Step,
        (survey, logs): (&Survey, &Logs),
        rerun: &'a Rerun,
    ) -> Comparison<'a> {
        let Rerun { saw, outcome, .. } = rerun;
        let last = LastRun::of(self, step, survey, logs);
        let differences = outcome.iter().filter_map(|(place, new)| {
            let now = Some(self.disk.state(place)).filter(|it| it != new)?;
            Some(Difference {
                author: (now != State::Missing).then(|| last.author(place, &now)),
                is_declared: last.files.contains(place),
                is_product: last.is_product(place),
                is_appended: rerun.appended.contains(place),
                place,
                now,
                new,
            })
        });
        let differences = Vec::from_iter(differences);
        let read = saw.iter().map(|&it| self.memory.fact(it)).filter(|it| *it.1 != State::Folder);
        let read = read.map(|it| it.0).filter(|it| !outcome.contains_key(*it));
        let is_new_output = |it: &Difference| {
            it.is_declared && matches!(it.author, Some(Author::Step | Author::Earlier))
        };
        Comparison {
            grounds: last.grounds(read),
            has_new_output: differences.iter().any(is_new_output),
            is_compile: self.is_compile(step),
            is_repeat: self.fates.contains_key(&step.id),
            last,
            differences,
        }
    }

    /// Notes what a step that came back from the cluster did there.
    pub(crate) fn preview(
        &mut self,
        id: EdgeId,
        known: (&Survey, &Logs),
        rerun: &Rerun,
        wrote_elsewhere: bool,
    ) {
        let Some(step) = self.project.step(id) else { return };
        let differences = self.compare(step, known, rerun).differences;
        let mut preview = Preview { has_side_effects: wrote_elsewhere, ..Preview::default() };
        for it in differences.iter().filter(|it| !it.is_declared && it.author.is_some()) {
            let is_remade = it.is_product && !it.is_appended;
            preview.has_product |= is_remade;
            preview.has_side_effects |= !is_remade;
            preview.loses_edits |= it.author == Some(Author::User) && !it.is_appended;
        }
        self.rechecks.previews.insert(id, preview);
    }

    /// Rules on a recheck's result, and saves what the user may miss of the files that it replaces.
    pub(crate) fn sift(
        &mut self,
        id: EdgeId,
        known: (&Survey, &Logs),
        rerun: &Rerun,
    ) -> Result<Ruling> {
        let &Rerun { ref outcome, has_failed, .. } = rerun;
        let Some(step) = self.project.step(id) else { return Ok(Ruling::Fail) };
        let unsettled = match self.rechecks.trials.get(&id) {
            Some(Trial::Wanted(once)) => {
                let differing =
                    once.iter().filter(|it| has_failed || outcome.get(it.0) != Some(it.1));
                let trial = Trial::Done(differing.map(|it| it.0.clone()).collect());
                self.rechecks.trials.insert(id, trial);
                return Ok(Ruling::Again);
            }
            Some(Trial::Done(unsettled)) => Some(unsettled),
            None => None,
        };
        let comparison = self.compare(step, known, rerun);
        if has_failed && comparison.is_real_failure() {
            return Ok(Ruling::Fail);
        } else if has_failed {
            self.tell_of_doubt(step, "it fails if it is run again");
            let choices = vec![Choice::Keep; comparison.differences.len()];
            return Ok(Ruling::Stand(Spared { has_failed, ..comparison.spared(&choices) }));
        }
        let is_fresh = |place: &str| self.rechecks.rewritten.get(place).is_some_and(|&it| it != id);
        let Some(choices) = comparison.choices(unsettled, is_fresh) else {
            self.rechecks.trials.insert(id, Trial::Wanted(outcome.clone()));
            return Ok(Ruling::Again);
        };
        if let Some(index) = choices.iter().position(|it| *it == Choice::KeepAndTell) {
            let place = comparison.differences[index].place;
            self.tell_of_doubt(step, &format!("it would change {place}, which is kept as it is"));
        }
        let (spared, mut written) = (comparison.spared(&choices), Vec::new());
        for it in comparison.differences.iter().filter(|it| !spared.places.contains(it.place)) {
            match it.author {
                _ if is_fresh(it.place) => {}
                Some(Author::User) => self.save_edited_output(it.place)?,
                Some(Author::Earlier | Author::OtherStep) if !it.is_product => {
                    _ = self.save_copy(it.place)?
                }
                _ => {}
            }
            written.push((it.place.to_owned(), id));
        }
        self.rechecks.rewritten.extend(written);
        Ok(Ruling::Write(spared))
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
        past.spared = spared.edited.into_iter().collect();
        memory.steps.insert(name, past);
    }
}
