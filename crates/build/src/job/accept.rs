//! Decides whether a step's result on the cluster is the one that it would have had here, and if so
//! makes it part of the build folder.

use std::{fs, os::unix::fs::MetadataExt};

use ahash::{AHashMap, AHashSet};
use kiln_driver::Finished;
use kiln_ninja::EdgeId;
use kiln_steps::News;

use super::{Job, dates::Dates, observed::Seen};
use crate::{
    Event,
    build::Fate,
    disk::{State, modified_ns},
    error::{At, Error, Result},
    fetch::{Change, Fetched},
    memory::FactId,
    paths::{self, Resolver},
    record::{Success, caught_up_ns, vouched_ns},
};

/// What `visit` in `native/changes.rs` says of a result that no tree can hold.
const UNSTORABLE: [&str; 2] = ["the command left a path that", "the command left a symlink that"];

/// The state in which a step left each place that it changed.
type Left = AHashMap<String, State>;

/// The names of the files that have several, once these changes are made.
fn linked_names(changes: &[(String, Change)]) -> AHashSet<String> {
    let files = changes.iter().filter_map(|(place, change)| match change {
        Change::HardLinks(others) => Some(others.iter().chain([place]).cloned()),
        _ => None,
    });
    files.flatten().collect()
}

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
        if self.must_run_again(id, &finished, &mut seen, &fetched) {
            self.order.make_void(finished.step);
            self.build.ran_in_vain.extend((!finished.reused).then_some(id));
            return Ok(());
        }
        let Some(spared) = self.hold_back(id, &finished, (&mut seen, &mut fetched), &failure)?
        else {
            return Ok(());
        };
        let dates = self.dates(id, &fetched).await;
        self.build.forget(id, self.logs)?;
        self.new_links.add(&fetched.changes, &self.fetcher.shown.choice);
        let Fetched { mut messages, changes, .. } = fetched;
        let removed = changes.iter().filter(|it| matches!(it.1, Change::Removed));
        let removed = AHashSet::from_iter(removed.map(|it| it.0.as_str()));
        if !removed.is_empty() {
            let is_gone = |place| paths::ancestors(place).any(|it| removed.contains(it));
            seen.facts.retain(|&it| !is_gone(self.build.memory.fact(it).0));
        }
        let mut left = Left::new();
        let is_kept =
            |place| !self.fetcher.shown.hidden.contains(place) && modified_ns(place).is_some();
        let is_users =
            |place| self.writer.is_edited(place) || is_kept(place) && self.is_swapped(place);
        match changes.iter().find(|(place, _)| is_users(place)) {
            Some((place, _)) => failure.push(format!(
                "{place} was changed during the build, and so was not overwritten; build again"
            )),
            None => left = self.write(id, changes, &dates, !failure.is_empty()).await?,
        }
        left.keys().for_each(|it| _ = self.build.memory.habits.derived.remove(it));
        let replaced = std::mem::take(&mut self.writer.replaced);
        self.replaced.entry(id).or_default().extend(replaced);
        if failure.is_empty() {
            match self.succeed(id, &finished, (seen.facts, left), &dates, &mut messages) {
                Err(Error::Refused(why)) => failure.push(why),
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

    fn must_run_again(
        &mut self,
        id: EdgeId,
        finished: &Finished,
        seen: &mut Seen,
        fetched: &Fetched,
    ) -> bool {
        let has_lacked_blanks = self.has_lacked_blanks(seen);
        if self.has_lacked_times(id, finished, seen, fetched)
            || has_lacked_blanks
            || self.order.is_void(finished.step)
            || self.new_links.matter_to(&seen.facts, &fetched.changes, &self.build.memory)
        {
            return true;
        }
        let failure = failure_of(finished);
        let is_unstorable = failure.iter().any(|why| UNSTORABLE.iter().any(|it| why.contains(it)));
        let is_unfit =
            is_unstorable || self.lacks_odd_name(&seen.facts) || self.lacks_real_path(&seen.facts);
        self.is_sent_back(id, (seen, fetched), failure.is_some(), is_unfit)
            || failure.is_some()
                && (self.wants_old_output(id, seen, fetched) || self.is_put_off(id))
    }

    /// Whether a step that failed gets another try, in which it sees its old outputs.
    fn wants_old_output(&mut self, id: EdgeId, seen: &Seen, fetched: &Fetched) -> bool {
        let (build, shown) = (&mut *self.build, &self.fetcher.shown);
        let messages = String::from_utf8_lossy(&fetched.messages);
        let is_old = |place| shown.hidden.contains(place) && modified_ns(place).is_some();
        let is_written = |place| fetched.changes.iter().any(|it| it.0 == place);
        let is_wanted = |place| messages.contains(paths::split(place).1) && !is_written(place);
        let facts = seen.facts.iter().map(|&it| build.memory.fact(it));
        let mut missing = facts.filter(|it| *it.1 == State::Missing).map(|it| it.0);
        missing.any(|it| is_old(it) && is_wanted(it)) && build.retried.insert(id)
    }

    /// Makes a step's changes, and those that Ninja makes before it runs one.
    async fn write(
        &mut self,
        id: EdgeId,
        changes: Vec<(String, Change)>,
        dates: &Dates,
        has_failed: bool,
    ) -> Result<Left> {
        let (build, writer, mut left) = (&*self.build, &mut self.writer, Left::new());
        let Some(step) = build.project.step(id) else { return Ok(left) };
        for place in step.files().map(|it| self.resolver.place(it)) {
            writer.make_folder(paths::parent(&place)).at(paths::parent(&place))?;
        }
        if let Some(path) = step.response_file().filter(|_| has_failed) {
            fs::write(build.project.absolute(path), step.response()).at(path)?;
        }
        let linked = linked_names(&changes);
        for (place, change) in changes {
            if !matches!(change, Change::Folder | Change::Mode(_)) {
                self.fetcher.shown.scanned.forget(&place);
            }
            let state = match change {
                Change::Removed => writer.remove(&place).map(|()| build.disk.state(&place)),
                Change::Folder => writer.make_folder(&place).map(|_| State::Folder),
                Change::Mode(mode) => {
                    writer.set_mode(&place, mode).map(|()| build.disk.state(&place))
                }
                Change::HardLinks(mut others) => {
                    let Some(state @ State::File { .. }) = left.get(&place) else { continue };
                    others.push(place.clone());
                    others
                        .retain(|it| left.get(it) == Some(state) && build.disk.state(it) == *state);
                    writer.join(others).map(|()| state.clone())
                }
                Change::Symlink(target) => {
                    let target = build.mapping.inward(&target);
                    let is_there = build.disk.state(&place) == State::Symlink(target.clone());
                    let put = if is_there { Ok(()) } else { writer.put_symlink(&place, &target) };
                    self.resolver = Resolver::new(&build.project.folder);
                    put.map(|()| State::Symlink(target))
                }
                Change::File { object, executable, mut staged } => {
                    let state = State::File { handle: object.handle, executable };
                    // An earlier step may have changed the file since this one was fetched.
                    let is_parted = || {
                        !linked.contains(&place)
                            && fs::metadata(&place).is_ok_and(|it| it.nlink() > 1)
                    };
                    if staged.is_none() && (build.disk.state(&place) != state || is_parted()) {
                        staged = Some(self.fetcher.stage(&place, &object, executable).await?);
                    }
                    // Until links are joined, a new name must be newer than a source.
                    let time_ns = dates.times_ns.get(&place).filter(|_| !linked.contains(&place));
                    let time_ns = time_ns.copied().unwrap_or(writer.latest_ns);
                    let put = staged.map(|it| writer.put_file(&place, &it, object.handle, time_ns));
                    put.transpose().map(|_| state)
                }
            };
            self.sightings.forget(&build.mapping.outward(&place));
            let state = state.at(&place)?;
            left.insert(place, state);
        }
        for (place, &time_ns) in &dates.times_ns {
            writer.date(place, time_ns).at(place)?;
        }
        for folder in writer.made_folders.drain(..) {
            left.insert(folder.clone(), build.disk.state(&folder));
        }
        writer.changed.extend(left.keys().cloned());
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
        build.remember(id, (saw, left), self.logs);
        build.pass_on(self.survey, id, is_due);
        Ok(())
    }
}
