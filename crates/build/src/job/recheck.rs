//! Holds back from a result all that `recheck` does not allow, and voids the steps that saw that.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use kiln_driver::Finished;
use kiln_ninja::EdgeId;

use super::{Job, observed::Seen};
use crate::{
    build::Fate,
    disk::{State, begins_as},
    error::Result,
    fetch::{Change, Fetched},
    memory::FactId,
    paths::{self, has_any_within},
    recheck::{Outcome, Rerun, Ruling, Spared},
    write::Effects,
};

impl Job<'_, '_> {
    /// Gives what has been taken out of a result, unless the whole result has been dealt with.
    pub(super) fn hold_back(
        &mut self,
        id: EdgeId,
        finished: &Finished,
        (seen, fetched): (&mut Seen, &mut Fetched),
        failure: &[String],
    ) -> Result<Option<Spared>> {
        let is_due = self.build.is_due(self.survey, id);
        if is_due && self.spared.is_empty() {
            return Ok(Some(Spared::default()));
        }
        let rerun = self.rerun(&seen.facts, fetched, !failure.is_empty());
        let ruling = match is_due {
            _ if self.has_seen_spared(&rerun, is_due) => Ruling::Again,
            true => return Ok(Some(Spared::default())),
            false if finished.outcome.is_err() => Ruling::Fail(None),
            false => self.build.sift(id, (self.survey, self.logs), &rerun)?,
        };
        let (outcome, build) = (rerun.outcome, &mut *self.build);
        seen.facts.retain(|&it| !outcome.contains_key(build.memory.fact(it).0));
        match ruling {
            Ruling::Write(spared) => {
                build.pass_on(self.survey, id, false);
                fetched.changes.retain(|it| !spared.places.contains(&it.0));
                let outputs = build.project.step(id).into_iter().flat_map(|it| it.outputs());
                let outputs = Vec::from_iter(outputs.map(|it| self.resolver.place(it)));
                if outputs.iter().any(|it| spared.places.contains(it)) {
                    build.keep_fresh_for_ninja(id, self.logs)?;
                }
                let places = fetched.changes.iter().map(|it| &it.0).chain(&outputs);
                build.rechecks.renewals.begin(places)?;
                self.spared.extend(spared.places.iter().cloned());
                return Ok(Some(spared));
            }
            Ruling::Stand(spared) => self.let_stand(id, std::mem::take(&mut seen.facts), spared)?,
            Ruling::Fail(why) => {
                build.refuse(id, &fetched.messages, failure.iter().cloned().chain(why).collect())
            }
            Ruling::Again => build.ran_in_vain.extend((!finished.reused).then_some(id)),
        }
        self.build.doubts_failures |= !failure.is_empty();
        self.order.make_void(finished.step);
        Ok(None)
    }

    /// Notes what a step that has been sent back to this machine would do here.
    pub(super) fn note_preview(&mut self, id: EdgeId, fetched: &Fetched, has_failed: bool) {
        let (rerun, wrote_elsewhere) =
            (self.rerun(&[], fetched, has_failed), fetched.elsewhere.is_some());
        self.build.preview(id, (self.survey, self.logs), &rerun, wrote_elsewhere);
    }

    fn rerun<'a>(&self, saw: &'a [FactId], fetched: &Fetched, has_failed: bool) -> Rerun<'a> {
        let (mut outcome, mut appended) = (Outcome::new(), BTreeMap::new());
        for (place, change) in &fetched.changes {
            let state = match change {
                Change::Mode(_) | Change::HardLinks(_) => continue,
                Change::Removed => {
                    outcome.extend(all_within(place).into_iter().map(|it| (it, State::Missing)));
                    continue;
                }
                Change::Folder => State::Folder,
                Change::Symlink(target) => State::Symlink(self.build.mapping.inward(target)),
                Change::File { object, executable, staged } => {
                    let longer =
                        staged.iter().find(|it| begins_as(it, &self.build.disk.state(place)));
                    appended.extend(longer.map(|it| (place.clone(), repeats_itself(it, place))));
                    State::File { handle: object.handle, executable: *executable }
                }
            };
            for folder in paths::ancestors(place) {
                outcome.get_mut(folder).into_iter().for_each(|it| *it = State::Folder);
            }
            outcome.insert(place.clone(), state);
        }
        Rerun { saw, outcome, appended, has_failed }
    }

    /// Whether a step's view may have had a change that was not made here. Rechecks that only add to
    /// the same log do not count, or each would need a job.
    fn has_seen_spared(&self, rerun: &Rerun, is_due: bool) -> bool {
        let is_spared = |place: &str| {
            self.spared.contains(place) && (is_due || !rerun.appended.contains_key(place))
        };
        let mut facts = rerun.saw.iter().map(|&it| self.build.memory.fact(it));
        rerun.outcome.keys().any(|it| is_spared(it))
            || facts.any(|(place, state)| match state {
                State::Listing(_) => has_any_within(&self.spared, place),
                _ => is_spared(place),
            })
    }

    /// Remembers a step as fresh, with the outputs that its last run left.
    fn let_stand(&mut self, id: EdgeId, saw: Vec<FactId>, spared: Spared) -> Result<()> {
        let build = &mut *self.build;
        build.keep_fresh_for_ninja(id, self.logs)?;
        let outputs = build.project.step(id).into_iter().flat_map(|it| it.outputs());
        let places = outputs.map(|it| self.resolver.place(it));
        let left = places.map(|it| build.memory.add_fact(&it, build.disk.state(&it))).collect();
        build.remember(id, (saw, left), self.logs);
        build.remember_spared(id, spared);
        build.fates.entry(id).or_insert(Fate::Reused);
        Ok(())
    }
}

/// Whether what `longer` adds to the file at `place` is in that file already.
fn repeats_itself(longer: &Path, place: &str) -> bool {
    let (Ok(new), Ok(old)) = (fs::read(longer), fs::metadata(place)) else { return false };
    let parts = new.split_at_checked(old.len() as usize);
    parts.is_some_and(|(old, added)| memchr::memmem::find(old, added).is_some())
}

/// Takes the spared places out of `effects`. A folder that has one stays.
pub(super) fn leave_out(effects: &mut Effects, spared: &BTreeSet<String>) {
    effects.retain(|place, it| match (&it.found, &it.left) {
        (State::Folder, left) if *left != State::Folder => !has_any_within(spared, place),
        _ => !spared.contains(place),
    });
}

/// `top`, and all that is below it through no symlink.
fn all_within(top: &str) -> Vec<String> {
    let (mut places, mut visited_count) = (vec![top.to_owned()], 0);
    while let Some(place) = places.get(visited_count) {
        let is_folder = fs::symlink_metadata(place).is_ok_and(|it| it.is_dir());
        let entries = is_folder.then(|| fs::read_dir(place)).into_iter().flatten().flatten();
        places.extend(entries.filter_map(|it| it.ok()?.path().to_str().map(String::from)));
        visited_count += 1;
    }
    places
}
