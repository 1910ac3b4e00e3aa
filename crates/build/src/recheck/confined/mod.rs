//! Rechecks steps on this machine. Each runs in a `view` where it can change no real file. What it
//! did is read from the view's `layers`, and sifted as a result from the cluster is. Only then does
//! Kiln `write` any of it.

mod layers;
mod view;
mod write;

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use ahash::{AHashMap, AHashSet};
use kiln_command::NETWORK_MARKER;
use kiln_ninja::EdgeId;
use layers::Captured;
use tokio::process::Command;
pub use view::View;

use super::{
    Outcome, Rerun, Ruling, Spared,
    rule::{Trial, repeats_itself},
};
use crate::{
    build::{Build, Fate},
    disk::{State, begins_as, changed_ns},
    error::{Error, Result},
    here::{Ended, Started},
    logs::Logs,
    memory::FactId,
    paths::{self, Resolver},
    shown::{Choice, has_read_a_file, watch_reads},
    stale::Survey,
    write::next_tick_ns,
};

/// How to make views on this machine.
pub struct Confinement {
    base: PathBuf,
    tops: Vec<String>,
    choice: Choice,
    /// Whether a read in a view is reported to those who watch the real file. Old kernels do not.
    shows_reads: bool,
}

impl Confinement {
    pub fn view(&self) -> io::Result<View> {
        View::new(&self.base, &self.tops)
    }

    /// Has a command in a view read `file`.
    async fn try_out(&mut self, folder: &str, file: &str) -> io::Result<()> {
        let (view, mut command) = (self.view()?, Command::new("/bin/sh"));
        command.args(["-c", r#"read line <"$0"; test -w ."#, file]);
        view.confine(&mut command, folder)?;
        let reads = watch_reads(vec![file.into()]);
        if !command.status().await?.success() {
            return Err(io::Error::other("no overlay can cover the build folder"));
        }
        self.shows_reads = reads.is_ok_and(has_read_a_file);
        Ok(())
    }

    /// Whether `folder` is no part of the project, and holds only what programs can do without.
    fn is_cache(&self, folder: &str) -> bool {
        let path = Path::new(folder);
        !self.choice.has(folder)
            && !paths::has_any_within(&self.choice.folders, folder)
            && !paths::has_any_within(&self.choice.outputs, folder)
            && (kiln_client::cache_dir().is_some_and(|it| it.parent() == Some(path))
                || path.ends_with(".ccache")
                || path.join("CACHEDIR.TAG").exists())
    }
}

impl Build<'_> {
    /// Rechecks some of these stale steps, none of which is due. The others stay stale.
    pub(crate) async fn recheck_here(
        &mut self,
        stale: Vec<EdgeId>,
        survey: &Survey,
        logs: &mut Logs,
    ) -> Result<()> {
        let planned = self.plan_rechecks(stale, survey, logs)?;
        let ids = Vec::from_iter(planned.iter().map(|it| it.0));
        if ids.is_empty() {
            return Ok(());
        }
        let confinement = match self.confinement(&ids).await {
            Ok(confinement) => confinement,
            Err(error) => return self.do_without_running(&planned, &error, logs),
        };
        let mut saws = AHashMap::new();
        for &id in &ids {
            let read = self.places_that_count(id, logs)?;
            let saw = read.iter().map(|it| self.memory.add_fact(it, self.disk.state(it)));
            saws.insert(id, Vec::from_iter(saw));
        }
        self.note_overtaken_by(&ids);
        let (spare, mut watch) = (self.outputs_to_hide(survey, &ids), self.watch_secrets(&ids));
        if !confinement.shows_reads {
            watch.assume_reads();
        }
        let began_ns = next_tick_ns().await;
        let ended = self.run_all(&watch.steps, Some(&confinement), |_, it| it).await;
        let mut batch = Batch { confinement, survey, began_ns, written: AHashSet::new() };
        let taken = ended.into_iter().try_for_each(|ended| {
            let saw = &saws[&ended.0.id];
            self.take_confined(&mut batch, ended, saw, logs)
        });
        self.keep_private(watch);
        self.adopt_derived(spare);
        taken
    }

    async fn confinement(&self, ids: &[EdgeId]) -> io::Result<Confinement> {
        let (project, mut resolver) = (&self.project, Resolver::new(&self.project.folder));
        let mut choice = Choice::make(project, &self.options.dirs).map_err(io::Error::other)?;
        let mut places = BTreeSet::from(["/tmp", "/var/tmp", "/dev/shm"].map(String::from));
        places.extend(choice.folders.iter().chain(&choice.loose).cloned());
        let cache = kiln_client::cache_dir();
        let usual = [std::env::home_dir(), Some(std::env::temp_dir()), cache.clone()];
        places.extend(usual.iter().flatten().map(|it| resolver.route(&it.to_string_lossy()).end));
        for step in ids.iter().filter_map(|&it| project.step(it)) {
            let named = paths::words(&step.command.line).filter(|it| it.contains('/'));
            places.extend(named.chain(step.files()).map(|it| resolver.route(it).end));
            places.extend(self.places_read_here(step, &[]));
            choice.outputs.extend(step.files().map(|it| resolver.place(it)));
        }
        let name = blake3::hash(project.folder.as_bytes()).to_hex();
        let base = cache.map_or_else(std::env::temp_dir, |it| {
            let base = it.join("views").join(name.as_str());
            // A build that was killed has left its views.
            _ = (fs::remove_dir_all(&base), fs::create_dir_all(&base));
            base
        });
        let (tops, file) = (view::tops_for(places)?, project.absolute(&self.options.file));
        let mut confinement = Confinement { base, tops, choice, shows_reads: false };
        // Not every file system can hold an upper layer.
        if confinement.try_out(&project.folder, &file).await.is_err() {
            confinement.base = "/dev/shm".into();
            confinement.try_out(&project.folder, &file).await?;
        }
        Ok(confinement)
    }

    fn take_confined(
        &mut self,
        batch: &mut Batch,
        (started, output): Ended,
        saw: &[FactId],
        logs: &mut Logs,
    ) -> Result<()> {
        let id = started.id;
        started.view.iter().for_each(View::end_processes);
        let response = self.project.step(id).and_then(|it| it.response_file());
        response.inspect(|it| _ = fs::remove_file(self.project.absolute(it)));
        if self.interrupt.is_cancelled() {
            return Ok(());
        }
        let read = |it| Captured::read(it, |it| batch.confinement.is_cache(it));
        let captured = started.view.as_ref().map_or_else(|| Ok(Captured::default()), read);
        let captured = captured.map_err(|it| Error::Refused(it.to_string()));
        let ((mut messages, failure), captured) = match output.and_then(|it| Ok((it, captured?))) {
            Ok(both) => both,
            Err(error) => {
                self.refuse(id, &[], vec![error.to_string()]);
                return Ok(());
            }
        };
        let read = saw.iter().map(|&it| self.memory.fact(it).0);
        if read.chain(captured.outcome.keys().map(|it| &**it)).any(|it| batch.written.contains(it))
        {
            return Ok(());
        }
        let longer = captured.sources.iter().filter(|it| begins_as(it.1, &self.disk.state(it.0)));
        let longer = longer.filter(|it| captured.outcome[it.0] != self.disk.state(it.0));
        let rerun = Rerun {
            saw,
            outcome: captured.outcome.clone(),
            appended: longer.map(|it| (it.0.clone(), repeats_itself(it.1, it.0))).collect(),
            has_failed: failure.is_some(),
            has_newer_input: batch.survey.status(id).is_old,
        };
        let states = captured.outcome.keys().map(|it| (it.clone(), self.disk.state(it)));
        let (found, saved) = (Outcome::from_iter(states), batch.saved_meanwhile(self, saw));
        // A trial would repeat its requests, so each change that needs one is taken for a patch.
        if self.returned.get(&id).is_some_and(|it| it.seen.iter().any(|it| it == NETWORK_MARKER)) {
            let (found, once) = (found.clone(), captured.outcome.clone());
            self.rechecks.trials.insert(id, Trial { found, once, twice: Some(Outcome::new()) });
        }
        let ruling = self.sift(id, (batch.survey, logs), &rerun)?;
        if let Some(returned) = self.returned.get_mut(&id) {
            returned.seen.retain(|it| !captured.outcome.contains_key(it));
            returned.guessed.retain(|it| !captured.outcome.contains_key(it));
        }
        match ruling {
            Ruling::Again => {}
            Ruling::Fail(why) => {
                self.refuse(id, &messages, failure.into_iter().chain(why).collect())
            }
            Ruling::Stand(spared) => {
                self.let_stand_here(id, logs)?;
                self.remember_spared(id, spared);
            }
            Ruling::Write(spared) => {
                self.pass_on(batch.survey, id, false);
                let written = self.write_confined(batch, id, (&captured, found), &spared, logs);
                match written.and_then(|()| self.log_confined(&started, &mut messages, logs)) {
                    Err(Error::Refused(why)) => self.refuse(id, &messages, vec![why]),
                    Err(error) => return Err(error),
                    Ok(()) => {
                        self.remember_confined(id, captured.outcome, &saved);
                        self.remember_spared(id, spared);
                        self.report(id, Fate::Ran, &messages, &[]);
                    }
                }
            }
        }
        Ok(())
    }

    fn write_confined(
        &mut self,
        batch: &mut Batch,
        id: EdgeId,
        (captured, mut found): (&Captured, Outcome),
        spared: &Spared,
        logs: &mut Logs,
    ) -> Result<()> {
        let mut resolver = Resolver::new(&self.project.folder);
        let files = self.project.step(id).into_iter().flat_map(|it| it.files());
        let own = AHashSet::from_iter(files.map(|it| resolver.place(it)));
        found.retain(|place, _| !spared.places.contains(place));
        let differs = |place: &String| captured.outcome[place] != found[place];
        let is_parted = |it: &&String| {
            differs(it) && !own.contains(*it) && matches!(captured.outcome[*it], State::File { .. })
        };
        if let Some(place) = found.keys().find(|it| batch.is_changed(it)) {
            let why = "was changed during the build, and so was not overwritten; build again";
            return Err(Error::Refused(format!("{place} {why}")));
        } else if let Some(it) =
            kiln_files::linked_elsewhere(found.keys()).into_iter().find(is_parted)
        {
            return Err(Error::Refused(format!("it would part {it} from its hard links")));
        }
        // A recheck that changed nothing must not make Ninja run what follows it.
        let mode = |it: &Path| fs::symlink_metadata(it).ok().map(|it| it.permissions());
        let has_new_mode = |it: &String| {
            captured.sources.get(it).is_some_and(|new| mode(new) != mode(it.as_ref()))
        };
        if !batch.survey.status(id).is_old
            && !found.keys().any(|it| differs(it) || has_new_mode(it))
        {
            return Ok(());
        }
        self.rechecks.renewals.begin(found.keys())?;
        let around = (&*self.project.folder, &batch.confinement.tops[..]);
        captured.write(around, &found, &own).map_err(|it| Error::Refused(it.to_string()))?;
        batch.written.extend(found.into_keys());
        if own.iter().any(|it| spared.places.contains(it) || Path::new(it).is_dir()) {
            self.keep_fresh_for_ninja(id, logs)?;
        }
        Ok(())
    }

    fn log_confined(
        &mut self,
        started: &Started,
        messages: &mut Vec<u8>,
        logs: &mut Logs,
    ) -> Result<()> {
        let Some(step) = self.project.step(started.id) else { return Ok(()) };
        let success = self.success(step, started, messages)?;
        self.record_success_here(started.id, &success, logs)
    }

    /// Adds to a step's memory all that it left, and makes it stale if an input was `saved` as it ran.
    fn remember_confined(&mut self, id: EdgeId, outcome: Outcome, saved: &[String]) {
        let (step, memory) = (self.project.step(id), &mut self.memory);
        let Some((name, mut past)) = step.and_then(|it| memory.steps.remove_entry(it.name)) else {
            return;
        };
        let lost = Vec::from_iter(saved.iter().map(|it| memory.add_fact(it, State::Lost)));
        let left = Vec::from_iter(outcome.iter().map(|it| memory.add_fact(it.0, it.1.clone())));
        let is_untouched = |it: &FactId| !outcome.contains_key(memory.fact(*it).0);
        past.saw = past.saw.iter().chain(lost).filter(is_untouched).collect();
        past.left = past.left.iter().filter(is_untouched).chain(left).collect();
        memory.steps.insert(name, past);
    }
}

/// Steps that have run side by side, each in its own view.
struct Batch<'a> {
    confinement: Confinement,
    survey: &'a Survey,
    began_ns: i64,
    /// What has been written for some of them. Another that used one of these places runs again.
    written: AHashSet<String>,
}

impl Batch<'_> {
    /// Whether someone else has changed a file since the steps began. They cannot have.
    fn is_changed(&self, place: &str) -> bool {
        fs::symlink_metadata(place).is_ok_and(|it| !it.is_dir() && changed_ns(&it) > self.began_ns)
    }

    fn saved_meanwhile(&self, build: &Build, saw: &[FactId]) -> Vec<String> {
        let facts = saw.iter().map(|&it| build.memory.fact(it));
        facts.filter(|it| build.disk.state(it.0) != *it.1).map(|it| it.0.into()).collect()
    }
}
