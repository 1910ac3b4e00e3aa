//! Decides whether a step's result on the cluster is the one that it would have had here, and if so
//! makes it part of the build folder.

use std::{fs, io};

use ahash::{AHashMap, AHashSet};
use kiln_command::NETWORK_MARKER;
use kiln_driver::Finished;
use kiln_files::Refusal;
use kiln_ninja::EdgeId;
use kiln_steps::News;

use super::{Job, dates::Dates, observed::Seen, recheck::leave_out, user::leaves_a_made_up_name};
use crate::{
    Event,
    build::Fate,
    disk::{State, modified_ns},
    error::{At, Error, Result},
    fetch::{Change, Fetched},
    here::Returned,
    memory::FactId,
    paths::{self, Resolver},
    record::{Success, caught_up_ns, vouched_ns},
    write::Effects,
};

/// What `visit` in `native/changes.rs` says of a result that no tree can hold.
const UNSTORABLE: [&str; 2] = ["the command left a path that", "the command left a symlink that"];

/// The state in which a step left each place that it changed.
type Left = AHashMap<String, State>;

fn failure_of(finished: &Finished) -> Option<String> {
    match &finished.outcome {
        Ok(output) => (output.code != 0).then(|| format!("it exited with code {}", output.code)),
        Err(why) => Some(why.clone()),
    }
}

impl Job<'_, '_> {
    pub(super) async fn take_in(&mut self, finished: Finished, fetched: Fetched) -> Result<()> {
        let Some(&id) = self.edges.get(finished.step as usize) else { return Ok(()) };
        match (finished.news, &finished.outcome) {
            (News::Retracted, _) => return self.retract(id),
            (News::Confirmed, _) => self.confirm(id, &finished, &fetched.observed),
            (News::Held, Err(path)) => self.tell_of_wait(id, path),
            _ => return self.take_result(id, finished, fetched).await,
        }
        Ok(())
    }

    fn tell_of_wait(&mut self, id: EdgeId, name: &str) {
        self.held.insert(id);
        if let Some(step) = self.build.project.step(id)
            && !self.fetcher.shown.leaves_out_any(name)
            && self.build.warned.insert(name.into())
        {
            (self.build.tell)(Event::Warning(format!(
                "{} found no '{name}', and will fail unless another step makes that",
                step.name
            )));
        }
    }

    async fn take_result(
        &mut self,
        id: EdgeId,
        finished: Finished,
        mut fetched: Fetched,
    ) -> Result<()> {
        self.provisional.extend((finished.news == News::Provisional).then_some(id));
        let mut failure = Vec::from_iter(failure_of(&finished));
        if let Ok(text) = str::from_utf8(&fetched.messages) {
            fetched.messages = self.build.mapping.inward(text).into();
        }
        let mut seen = self.read_observed(&fetched.observed);
        self.unread.extend(seen.unread.iter().map(|&it| (id, it)));
        // Without an exit code, there is no telling what it looked for.
        self.is_outdated |= finished.outcome.is_err() && self.fetcher.shown.is_guessed();
        self.is_misguessed |= self.is_outdated;
        if self.is_misguessed {
            return Ok(());
        }
        self.order.add(finished.step, &finished.also_after);
        let mut effects = self.effects(id, &fetched);
        if self.must_run_again(id, &finished, &mut seen, &fetched, &effects) {
            self.order.make_void(finished.step);
            self.build.ran_in_vain.extend((!finished.reused).then_some(id));
            return Ok(());
        }
        let Some(spared) = self.hold_back(id, &finished, (&mut seen, &mut fetched), &failure)?
        else {
            return Ok(());
        };
        leave_out(&mut effects, &spared.places);
        let dates = self.dates(id, &finished, &fetched).await;
        self.build.forget(id, self.logs)?;
        self.new_links.add(&fetched.changes, &self.fetcher.shown.choice);
        let Fetched { mut messages, changes, .. } = fetched;
        self.download_rest(&mut effects).await?;
        let mut left = match self.write(id, &effects, &dates, !failure.is_empty()) {
            Ok(left) => left,
            Err(refusal) => return self.give_up(id, refusal, &messages, failure),
        };
        for (place, &time_ns) in &dates.times_ns {
            self.writer.date(place, time_ns).at(place)?;
        }
        self.note_own_outputs(id, &effects);
        let removed = changes.iter().filter(|it| matches!(it.1, Change::Removed));
        let removed = AHashSet::from_iter(removed.map(|it| it.0.as_str()));
        if !removed.is_empty() {
            let is_gone = |place: &str| paths::ancestors(place).any(|it| removed.contains(it));
            seen.facts.retain(|&it| !is_gone(self.build.memory.fact(it).0));
            left.retain(|place, it| *it != State::Missing || !is_gone(paths::parent(place)));
        }
        left.keys().for_each(|it| _ = self.build.memory.habits.derived.remove(it));
        if failure.is_empty() {
            match self.succeed(id, &finished, (seen.facts, left), &dates, &mut messages) {
                Err(Error::Refused(why)) => {
                    self.order.make_void(finished.step);
                    failure.push(why);
                }
                other => other?,
            }
        }
        self.build.remember_spared(id, spared);
        let fate = match finished.reused {
            _ if !failure.is_empty() => Fate::Failed,
            true if !self.build.ran_in_vain.contains(&id) => Fate::Reused,
            _ => Fate::Ran,
        };
        self.build.report(id, fate, &messages, &failure);
        Ok(())
    }

    /// Deals with a step whose changes could not be made, or undone. What followed it does not count.
    pub(super) fn give_up(
        &mut self,
        id: EdgeId,
        refusal: Refusal,
        messages: &[u8],
        mut failure: Vec<String>,
    ) -> Result<()> {
        let index = self.edges.iter().position(|it| *it == id);
        index.inspect(|&it| self.order.make_void(it as u32));
        match refusal {
            Refusal::Changed(path) => {
                let place = self.resolver.place(&path.to_string_lossy());
                failure.push(format!(
                    "{place} was changed during the build, and so was not overwritten; build again"
                ));
                self.build.report(id, Fate::Failed, messages, &failure);
            }
            Refusal::Failed(error) if error.kind() != io::ErrorKind::PermissionDenied => {
                return Err(Error::Refused(error.to_string()));
            }
            // The command itself may manage: it can write into a file, or rename a whole folder.
            Refusal::Failed(_) | Refusal::InUse(_) => {
                let returned = Returned { is_for_good: false, ..Returned::for_good() };
                self.build.returned.insert(id, returned);
            }
        }
        Ok(())
    }

    fn must_run_again(
        &mut self,
        id: EdgeId,
        finished: &Finished,
        seen: &mut Seen,
        fetched: &Fetched,
        effects: &Effects,
    ) -> bool {
        let (unshown, shown) = (self.unshown_in(effects, fetched), &self.fetcher.shown);
        self.is_misguessed |= unshown.iter().any(|it| shown.is_unexpected(it));
        seen.misses.extend(unshown.iter().filter_map(|it| shown.miss_at(it)));
        let has_lacked_blanks = self.has_lacked_blanks(seen);
        if self.has_lacked_times(id, finished, seen, fetched)
            || self.is_misguessed
            || has_lacked_blanks
            || self.order.is_void(finished.step)
            || self.has_lacked_timestamp(id, seen)
            || self.has_lacked_modes(id, seen, effects)
            || self.new_links.matter_to(&seen.facts, &fetched.changes, &self.build.memory)
        {
            return true;
        }
        let failure = failure_of(finished);
        let is_unstorable = failure.iter().any(|why| UNSTORABLE.iter().any(|it| why.contains(it)));
        let wants = self.wants_of(id, seen);
        let wants_this_machine = self.leaves_a_made_up_path(id, fetched)
            || self.lacks_a_variable(id, &wants)
            || leaves_a_made_up_name(&wants, fetched)
            || self.lacks_a_kept_file(&fetched.observed)
            || fetched.elsewhere.as_deref() == Some(NETWORK_MARKER);
        let is_unfit = is_unstorable
            || !unshown.is_empty()
            || fetched.has_fifo
            || self.would_lose_a_file(fetched, effects)
            || self.would_part_a_link(id, effects)
            || Self::would_lose_tags(effects)
            || failure.is_some() && self.lacks_rights(id, seen)
            || wants_this_machine
            || self.lacks_odd_name(&seen.facts)
            || self.lacks_real_path(&seen.facts);
        let is_sent_back = self.is_sent_back(id, (seen, fetched), failure.is_some(), is_unfit);
        // Only another try on the cluster can show what such a step has come to read.
        self.build.returned.entry(id).and_modify(|it| {
            it.is_for_good &= !wants_this_machine;
            it.reads_secrets |= wants.has_secret();
        });
        is_sent_back
            || self.wants_old_output(id, seen, effects, failure.is_some())
            || failure.is_some() && self.is_put_off(id)
    }

    /// An earlier step, or the user, may have changed a file that seemed to need no download.
    async fn download_rest(&self, effects: &mut Effects) -> Result<()> {
        for (place, effect) in effects.iter_mut().filter(|it| it.1.staged.is_none()) {
            if let (Some(blob), &State::File { executable, .. }) = (&effect.blob, &effect.left)
                && self.writer.must_put(place, effect)
            {
                effect.staged = Some(self.fetcher.stage(place, blob, executable).await?);
            }
        }
        Ok(())
    }

    /// Makes a step's changes, and those that Ninja makes before it runs one.
    fn write(
        &mut self,
        id: EdgeId,
        effects: &Effects,
        dates: &Dates,
        has_failed: bool,
    ) -> Result<Left, Refusal> {
        let (build, latest_ns) = (&*self.build, self.writer.latest_ns);
        let Some(step) = build.project.step(id) else { return Ok(Left::new()) };
        let folders = step.files().map(|it| paths::parent(&self.resolver.place(it)).to_owned());
        let time_of = |place: &str| dates.times_ns.get(place).copied().unwrap_or(latest_ns);
        let written = self.writer.write(effects, &Vec::from_iter(folders), time_of)?;
        let mut left = Left::from_iter(written.places.iter().map(|it| (it.clone(), State::Folder)));
        left.extend(effects.iter().map(|(place, it)| (place.clone(), it.left.clone())));
        self.replaced.insert(id, written);
        left.keys().for_each(|it| self.sightings.forget(&build.mapping.outward(it)));
        self.writer.changed.extend(left.keys().cloned());
        if effects
            .values()
            .flat_map(|it| [&it.found, &it.left])
            .any(|it| matches!(it, State::Symlink(_)))
        {
            self.resolver = Resolver::new(&build.project.folder);
        }
        if let Some(path) = step.response_file().filter(|_| has_failed) {
            let written = fs::write(build.project.absolute(path), step.response());
            written.at(path).map_err(io::Error::other)?;
            self.writer.adopt(self.resolver.place(path));
        }
        Ok(left)
    }

    /// Does what Ninja does after a command has succeeded, and remembers what this one saw and left.
    fn succeed(
        &mut self,
        id: EdgeId,
        finished: &Finished,
        (mut saw, mut left): (Vec<FactId>, Left),
        dates: &Dates,
        messages: &mut Vec<u8>,
    ) -> Result<()> {
        let build = &mut *self.build;
        let Some(step) = build.project.step(id) else { return Ok(()) };
        let discovered = build.consume_lists(step, messages)?;
        for path in step.command.depfile.as_deref().into_iter().chain(step.response_file()) {
            self.writer.adopt(self.resolver.place(path));
        }
        let inputs_ns = self.input_times.newest_ns(&build.project, step, &discovered);
        let is_due = build.is_due(self.survey, id);
        let time_ns = caught_up_ns(self.writer.latest_ns, inputs_ns);
        for place in step.files().map(|it| self.resolver.place(it)) {
            let is_old = is_due && !dates.times_ns.contains_key(&place)
                || modified_ns(&place).is_some_and(|it| it < inputs_ns);
            let state = left.get(&place);
            let is_rewritten = matches!(state, Some(State::File { .. }));
            if modified_ns(&place).is_none() || state.is_none() {
                left.insert(place.clone(), build.disk.state(&place));
            }
            // The sandbox does not say whether a step touched a folder.
            let is_touched = left[&place] == State::Folder && !step.command.restat
                || is_rewritten && left[&place] != State::Missing;
            if is_touched && is_old && !dates.chosen.contains(&place) {
                self.writer.touch(&place, time_ns).at(&place)?;
            }
        }
        let is_made = |path: &str| self.writer.changed.contains(&self.resolver.route(path).end);
        let span_ns = self.sent_ns..=inputs_ns.min(time_ns);
        let inputs_ns = vouched_ns(&build.project, step, &discovered, span_ns, is_made);
        let success = Success { duration: finished.duration, inputs_ns, discovered };
        build.log_success(step, &success, self.logs)?;
        if let Some(memory_bytes) = finished.memory_bytes {
            build.memory.memory_bytes.insert(step.name.into(), memory_bytes);
        }
        let memory = &mut build.memory;
        let left = Vec::from_iter(left.into_iter().map(|(place, it)| memory.add_fact(&place, it)));
        let place_of = |fact: &FactId| memory.facts[*fact as usize].0;
        let changed = AHashSet::from_iter(left.iter().map(place_of));
        saw.retain(|it| !changed.contains(&place_of(it)));
        saw.extend(self.statuses(id, &saw, &left));
        self.build.remember(id, (saw, left), self.logs);
        self.build.pass_on(self.survey, id, is_due);
        Ok(())
    }
}
