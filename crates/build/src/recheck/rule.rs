//! Applies the rule of rechecks to each place that a run on the cluster has changed.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Grounds,
    last_run::{Author, LastRun, applies_patches},
    would_replace,
};
use crate::{
    build::Build,
    disk::State,
    memory::FactId,
    paths::{self, has_any_within},
};

/// The state in which a run left each place that it changed.
pub type Outcome = BTreeMap<String, State>;

/// What a recheck did on the cluster.
pub struct Rerun<'a> {
    pub saw: &'a [FactId],
    pub outcome: Outcome,
    /// The files that it only added to, and whether each has that same text already.
    pub appended: BTreeMap<String, bool>,
    pub has_failed: bool,
}

/// What a command did when it was run once, and when it was run twice over, unless that failed.
pub(super) struct Trial {
    /// What it found at the places that it changed.
    pub found: Outcome,
    pub once: Outcome,
    pub twice: Option<Outcome>,
}

impl Trial {
    fn goes_further(&self, place: &str) -> bool {
        self.twice.as_ref().is_some_and(|it| it.get(place) != self.once.get(place))
    }
}

/// The places that a recheck changed on the cluster, and that stay as they are here.
#[derive(Default)]
pub struct Spared {
    pub places: BTreeSet<String>,
    /// What the step makes at those that the user may have changed.
    pub(super) edited: Outcome,
    /// What it is still to count as having left at the others.
    pub(super) left: Vec<(String, State)>,
    /// Whether that is all that it did, since it failed.
    pub(super) has_failed: bool,
}

/// A place that a run left otherwise than it is here.
pub(super) struct Difference<'a> {
    pub place: &'a str,
    pub now: State,
    new: &'a State,
    pub author: Author,
    pub is_declared: bool,
    pub is_product: bool,
    pub is_appended: bool,
}

#[derive(Clone, PartialEq, Eq)]
pub(super) enum Choice {
    Write,
    /// The step is up to date without this change.
    Keep,
    /// It is not, and this is why the change cannot be made.
    Refuse(String),
}

/// One result of a step, beside its last run.
pub(super) struct Comparison<'a> {
    build: &'a Build<'a>,
    rerun: &'a Rerun<'a>,
    pub last: LastRun<'a>,
    pub differences: Vec<Difference<'a>>,
    /// The files that it read, and that it changes itself when it succeeds.
    patched: BTreeSet<&'a str>,
    grounds: Grounds,
    has_new_output: bool,
    has_edited_output: bool,
    changes_only_outputs: bool,
}

impl<'a> Comparison<'a> {
    pub fn new(build: &'a Build, mut last: LastRun<'a>, rerun: &'a Rerun) -> Self {
        let read = rerun.saw.iter().map(|&it| build.memory.fact(it));
        let (patched, read): (Vec<_>, _) =
            read.filter(|it| !last.files.contains(it.0)).partition(|&(place, _)| {
                rerun.outcome.contains_key(place)
                    || rerun.has_failed
                        && (last.made(place).is_some()
                            || rerun.outcome.contains_key(&format!("{place}.rej")))
            });
        let patched = patched.into_iter().map(|it| it.0).filter(|it| !last.leads_to_output(it));
        let patched = BTreeSet::from_iter(patched);
        let grounds = match patched.iter().any(|it| rerun.has_failed && last.is_fresh(it)) {
            true => Grounds::Files,
            false => last.grounds(read.iter().filter(|it| *it.1 != State::Folder).map(|it| it.0)),
        };
        let states = rerun.outcome.iter().map(|(place, new)| (place, build.disk.state(place), new));
        let states = Vec::from_iter(states.filter(|it| it.1 != *it.2));
        let has_new_output = states.iter().any(|it| last.outputs.contains(it.0));
        last.trusts_age = grounds > Grounds::None || has_new_output;
        let differences = Vec::from_iter(states.into_iter().map(|(place, now, new)| Difference {
            author: last.author(place, &now),
            is_declared: last.files.contains(place),
            is_product: last.is_product(place),
            is_appended: rerun.appended.contains_key(place),
            place,
            now,
            new,
        }));
        let has_edited_output = differences
            .iter()
            .any(|it| it.author == Author::User && last.outputs.contains(it.place));
        Self {
            grounds: grounds.max(if has_edited_output { Grounds::Weak } else { Grounds::None }),
            changes_only_outputs: differences.iter().all(|it| it.is_declared && !it.is_appended),
            build,
            rerun,
            last,
            differences,
            patched,
            has_new_output,
            has_edited_output,
        }
    }

    /// Whether anything shows that the step may now do other work than it did.
    pub fn has_cause(&self) -> bool {
        self.grounds > Grounds::None || self.has_new_output
    }

    /// Whether Ninja would run the step, if it knew all its inputs. It runs none twice in a build.
    fn is_outdated(&self) -> bool {
        self.grounds == Grounds::Files && !self.is_repeat()
    }

    /// Whether the step has run in this build, and too soon.
    fn is_repeat(&self) -> bool {
        self.build.fates.contains_key(&self.last.step.id)
    }

    /// Whether what is here may hold the user's work, and is not Kiln's to make again.
    fn is_edit(&self, it: &Difference) -> bool {
        let is_remade = it.is_product && *it.new != State::Missing;
        !is_remade
            && (it.author == Author::User || it.author == Author::OtherStep && !self.is_repeat())
    }

    /// `None` if that takes a trial.
    pub fn choose(&self, it: &Difference, trial: Option<&Trial>) -> Option<Choice> {
        let made = self.last.made(it.place);
        let is_as_before = made == Some(it.new);
        let is_news = !is_as_before && (self.is_outdated() || self.has_cause() && made.is_some());
        let write_if = |is_needed| Some(if is_needed { Choice::Write } else { Choice::Keep });
        // A file that the user has cut short also begins as the step's does, but grows only once.
        let is_added_to = || Some(it.is_appended && !is_as_before && trial?.goes_further(it.place));
        match it.author {
            _ if self.last.is_fresh(it.place) => Some(Choice::Write),
            _ if it.now == State::Missing => write_if(is_news || self.is_lacked(it)),
            _ if it.is_appended && !self.has_cause() && !is_as_before => Some(Choice::Keep),
            _ if self.is_edit(it) && !is_added_to()? => match is_news || it.is_declared {
                // Debug and release builds may share a folder for their programs.
                true if it.is_declared && self.build.is_compile(self.last.step) => {
                    Some(Choice::Write)
                }
                true if self.build.is_other_builds(it.place, &it.now) => {
                    Some(self.after_trial(it, trial?))
                }
                true => Some(Choice::Refuse(would_replace(it.place))),
                false => Some(Choice::Keep),
            },
            Author::OtherStep if is_as_before && !it.is_declared => write_if(self.is_outdated()),
            _ if it.is_product && (is_as_before || self.is_expected(it)) => Some(Choice::Write),
            _ => Some(self.after_trial(it, trial?)),
        }
    }

    /// Whether the step is to make something that is not there.
    fn is_lacked(&self, it: &Difference) -> bool {
        match self.last.made(it.place) {
            _ if it.is_declared || it.is_product && *it.new != State::Folder => true,
            Some(_) => self.last.left.contains_key(it.place) && it.author != Author::OtherStep,
            None => self.has_new_output || self.last.known_grounds > Some(Grounds::None),
        }
    }

    /// Whether a change to a product needs no trial.
    fn is_expected(&self, it: &Difference) -> bool {
        self.build.is_compile(self.last.step)
            || self.changes_only_outputs && self.grounds > Grounds::None
            || it.is_declared && self.grounds == Grounds::Files
            || it.is_declared && it.author == Author::User && !it.is_appended
            || self.is_outdated() && self.has_new_output
    }

    /// A *patch* is a change that goes further each time the step runs, and not by chance.
    fn after_trial(&self, it: &Difference, Trial { found, once, twice }: &Trial) -> Choice {
        let once = once.get(it.place);
        let twice = twice.as_ref().map_or(once, |all| all.get(it.place));
        let [before, first, second] = [Some(&it.now), once, twice].map(|it| match it {
            Some(State::File { handle, .. }) => handle.len_bytes,
            _ => 0,
        });
        let grows = it.is_appended || first > before && second + before == 2 * first;
        // Another step may have changed the file between the two single runs.
        let is_by_chance = once != Some(it.new) && found.get(it.place) == Some(&it.now) && !grows;
        match self.rerun.appended.get(it.place) {
            _ if once == twice || is_by_chance && self.grounds > Grounds::None => Choice::Write,
            _ if !self.is_outdated() => Choice::Keep,
            Some(true) => Choice::Keep,
            None if !it.is_declared => {
                Choice::Refuse(format!("it might change {} a second time", it.place))
            }
            _ => Choice::Write,
        }
    }

    /// Whether a step failed only because it cannot run twice, so that its last run still holds.
    pub fn is_failure_excused(&self) -> bool {
        let is_unchanged = self.grounds == Grounds::None && self.last.known_grounds.is_none();
        self.grounds < Grounds::Files
            && !self.has_edited_output
            && !self.build.is_compile(self.last.step)
            && (is_unchanged
                || self.last.cannot_repeat()
                || !self.patched.is_empty()
                || applies_patches(self.last.step))
    }

    /// Leaves everything as it is.
    pub fn spare_all(&self) -> Spared {
        let mut spared = self.spared(&vec![Choice::Keep; self.differences.len()]);
        for &place in self.patched.iter().filter(|_| self.rerun.has_failed) {
            spared.places.insert(place.into());
            spared
                .edited
                .insert(place.into(), self.last.made(place).unwrap_or(&State::Lost).clone());
        }
        Spared { has_failed: self.rerun.has_failed, ..spared }
    }

    /// What is kept takes with it the folders above it, and all that would be below it.
    pub fn spared(&self, choices: &[Choice]) -> Spared {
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
            match self.last.left.get(it.place) {
                Some(&left) if matches!(it.author, Author::Step | Author::OtherStep) => {
                    spared.left.push((it.place.into(), left.clone()))
                }
                _ if it.author == Author::User => {
                    spared.edited.insert(it.place.into(), it.new.clone());
                }
                _ => {}
            }
        }
        spared
    }
}
