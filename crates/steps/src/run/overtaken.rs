//! Finds the steps that ran too soon: those that an unordered step *overtook*, by making a file that
//! they had read, missed, or not seen in a listing.
//!
//! Where that shows only after a result was accepted, it is dealt with once nothing is under way. The
//! step then gets a *trial*, in which it sees what it lacked. Most trials have the same effect, since
//! tools look for much that they do not use. Otherwise the result is retracted, with all that followed.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
};

use super::{Ending, Exit, Run};
use crate::{
    News, Report, Result,
    changes::{Changes, Stamp},
    folders::Found,
    graph::{Link, State},
    lookups::{Lookups, SIGHTS, Sight},
};

const BY_NAME: [Sight; 2] = [Sight::Read, Sight::Missed];

/// The steps that are being tried.
#[derive(Default)]
pub(super) struct Trials {
    pub(super) to_start: Vec<usize>,
    /// Those whose trials had another effect, each with those whose files it looked up.
    disproved: BTreeMap<usize, BTreeSet<usize>>,
}

impl Run<'_> {
    /// To be called when no command is under way, and none can start. Returns whether that has changed.
    pub fn settle(&mut self) -> Result<bool> {
        if self.retract_disproved() || self.release_held()? || self.begin_trials()? {
            return Ok(true);
        }
        // What a held step lacks may be made by one that waits for it on a guess.
        if !self.held.is_empty() && self.graph.stop_waiting_for_listings() {
            return Ok(true);
        }
        for (step, exit) in mem::take(&mut self.held) {
            if !self.is_stopping() {
                self.steps[step].is_hopeless = true;
                self.end(step, Ending::Exited(exit))?;
            }
        }
        Ok(!self.is_stopping() && self.graph.has_ready())
    }

    /// The steps that overtook the latest run of `step`, or are expected to. Those that need it do
    /// not count, nor does what was removed: a reader is right to come before that.
    pub(super) fn overtakers(&self, step: usize, sights: &[Sight]) -> Result<BTreeSet<usize>> {
        let progress = &self.steps[step];
        let view = progress.trial_view.as_ref().unwrap_or(&progress.view);
        self.makers(step, (&progress.lookups, view), sights)
    }

    fn makers(
        &self,
        step: usize,
        (lookups, view): (&Lookups, &Changes),
        sights: &[Sight],
    ) -> Result<BTreeSet<usize>> {
        let (mut makers, progress) = (BTreeSet::new(), &self.steps[step]);
        let lookups = self.paths.marked(lookups);
        for (sight, path) in lookups.filter(|it| sights.contains(&it.0)) {
            let Some(names) = self.folders.names(path)? else { continue };
            let (accepted, seen) = (self.accepted.at(&names), view.at(&names));
            let mut stamps = Vec::new();
            if sight == Sight::Listed {
                self.find_unlisted(path, view, (accepted, seen), &mut stamps)?;
            } else if progress.changes.at(&names).is_none() {
                // What it changed itself is a matter of conflicts.
                let is_there = !matches!(self.folders.find(&self.accepted, path)?, Found::Nothing);
                accepted.filter(|_| is_there).inspect(|it| it.stamps_beyond(seen, &mut stamps));
                makers.extend(self.expected_makers(path, sight));
            }
            makers.extend(stamps.into_iter().map(|it| self.step_of(it)));
        }
        makers.remove(&step);
        if !makers.is_empty() {
            let dependants = self.graph.descendants(step, Link::Need);
            makers.retain(|it| !dependants.contains_key(it));
        }
        Ok(makers)
    }

    /// The steps that have yet to end, and are meant to make `path` or something in it.
    fn expected_makers(&self, path: &str, sight: Sight) -> impl Iterator<Item = usize> {
        // In the order of bytes, `0` follows `/`.
        let inside = (sight == Sight::Missed).then(|| format!("{path}/")..format!("{path}0"));
        let inside = inside.into_iter().flat_map(|it| self.producers.range(it)).map(|it| it.1);
        let makers = self.producers.get(path).or(self.past_producers.get(path));
        let is_due = |it: &usize| matches!(self.graph.state(*it), State::Open | State::Held);
        makers.into_iter().chain(inside).copied().filter(is_due)
    }

    /// Adds the stamps of the names that have been made in `folder`, and that `view` lacks.
    fn find_unlisted(
        &self,
        folder: &str,
        view: &Changes,
        (accepted, seen): (Option<&Changes>, Option<&Changes>),
        stamps: &mut Vec<Stamp>,
    ) -> Result<()> {
        for (name, made) in accepted.into_iter().flat_map(|it| &it.entries) {
            let seen = seen.and_then(|it| it.at(&[name]));
            if made.latest() > seen.map_or(0, Changes::latest) {
                let path = format!("{folder}/{name}");
                let lacks =
                    |it| self.folders.find(it, &path).map(|it| matches!(it, Found::Nothing));
                if lacks(view)? && !lacks(&self.accepted)? {
                    made.stamps_beyond(seen, stamps);
                }
            }
        }
        Ok(())
    }

    /// Returns whether that adds a link. Its listings count only if nothing else does.
    pub(super) fn order_after_overtakers(
        &mut self,
        step: usize,
        by_listings: bool,
    ) -> Result<bool> {
        let makers = self.overtakers(step, &BY_NAME)?;
        Ok(self.order_after(makers, step, Link::Need)
            || by_listings
                && self.order_after(self.overtakers(step, &[Sight::Listed])?, step, Link::Turn))
    }

    /// Passes over those that follow `step` by as strong a link. Returns whether any link is new.
    fn order_after(&mut self, makers: BTreeSet<usize>, step: usize, link: Link) -> bool {
        let followers = (!makers.is_empty()).then(|| self.graph.descendants(step, link));
        let makers =
            makers.into_iter().filter(|it| followers.iter().all(|all| !all.contains_key(it)));
        makers.filter(|&it| self.also_order(it, step, link)).count() > 0
    }

    /// Runs again each held step for which something has been made meanwhile.
    fn release_held(&mut self) -> Result<bool> {
        let count = self.held.len();
        for (step, exit) in mem::take(&mut self.held) {
            if self.order_after_overtakers(step, true)? {
                self.graph.put_back(step, None);
            } else {
                self.held.push((step, exit));
            }
        }
        Ok(self.held.len() < count)
    }

    fn begin_trials(&mut self) -> Result<bool> {
        for step in 0..self.steps.len() {
            if self.graph.state(step) == State::Succeeded {
                let mut makers = self.overtakers(step, &SIGHTS)?;
                makers.retain(|&it| self.graph.state(it) == State::Succeeded);
                let tried_after = &mut self.steps[step].tried_after;
                if !makers.is_subset(tried_after) {
                    tried_after.append(&mut makers);
                    self.trials.to_start.push(step);
                }
            }
        }
        Ok(!self.trials.to_start.is_empty())
    }

    pub(super) fn end_trial(&mut self, step: usize, ending: Ending) -> Result<()> {
        let Ending::Exited(exit @ Exit { is_success: true, .. }) = ending else {
            // The step may be meant to come first, unless it read a file that is now out of date.
            let progress = &self.steps[step];
            let makers = self.makers(step, (&progress.lookups, &progress.view), &[Sight::Read])?;
            self.trials.disproved.extend((!makers.is_empty()).then_some((step, makers)));
            return Ok(());
        };
        let lookups = self.paths.read(&exit.observed);
        let progress = &self.steps[step];
        if exit.effect != progress.effect {
            let mut makers = self.makers(step, (&lookups, &progress.view), &BY_NAME)?;
            makers.append(&mut self.makers(step, (&progress.lookups, &progress.view), &BY_NAME)?);
            self.trials.disproved.insert(step, &makers & &progress.tried_after);
            return Ok(());
        }
        let also_after = progress.tried_after.iter().map(|&it| it as u32).collect();
        let report = self.report(step, News::Confirmed);
        self.reports.push(Report { result: Some(exit.digest), also_after, ..report });
        self.steps[step].lookups = lookups;
        Ok(())
    }

    /// Nothing tells which of the new names mattered to a step, so it goes after all their makers.
    fn move_lister(&mut self, step: usize) -> bool {
        let makers = self.steps[step].tried_after.clone();
        self.graph.make_way_for_lister(step, &makers);
        self.order_after(makers, step, Link::Listing)
    }

    fn retract_disproved(&mut self) -> bool {
        let mut misplaced = Vec::new();
        for (step, makers) in mem::take(&mut self.trials.disproved) {
            if self.order_after(makers, step, Link::Need) || self.move_lister(step) {
                misplaced.push(step);
            }
        }
        if misplaced.is_empty() {
            return false;
        }
        let mut retracted = self.graph.reopen(misplaced);
        retracted.sort_by_key(|it| std::cmp::Reverse(self.steps[it.0].changes.latest()));
        for (step, state) in retracted {
            self.failures -= u32::from(state == State::Failed);
            if matches!(state, State::Succeeded | State::Failed) {
                let has_command = self.plan.steps[step].action.is_some();
                self.reports.extend(has_command.then(|| self.report(step, News::Retracted)));
            }
            self.steps[step].changes = Rc::default();
        }
        for (step, progress) in self.steps.iter_mut().enumerate() {
            let is_open = |it: &usize| self.graph.state(*it) == State::Open;
            if is_open(&step) || progress.tried_after.iter().any(is_open) {
                (progress.tried_after, progress.trial_view) = Default::default();
            }
        }
        self.held.retain(|it| self.graph.state(it.0) == State::Held);
        self.views.clear();
        self.prepared.clear();
        let stands =
            |it: &&usize| matches!(self.graph.state(**it), State::Succeeded | State::Failed);
        let standing = self.stamped.iter().filter(stands).map(|&it| &self.steps[it].changes);
        self.accepted = Changes::merge(standing.collect());
        true
    }
}
