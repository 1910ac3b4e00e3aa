//! The loop of a build: see what is stale, run what can run, and look again.

use std::{
    fs::{File, TryLockError},
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use ahash::{AHashMap, AHashSet};
use kiln_client::Client;
use kiln_ninja::{EdgeId, PathId, canonical};
use kiln_types::Object;
use tokio_util::sync::CancellationToken;

use crate::{
    Counts, Event, Options,
    disk::Disk,
    environment::{self, Variables},
    error::{At, Error, Result},
    here::Returned,
    job::Delays,
    logs::Logs,
    memory::{Memory, MemoryFile, PastStep},
    paths::{self, Mapping},
    project::{Project, Step},
    recheck::{Rechecks, Renewals},
    shown::capture::{self, Moment},
    stale::{Dues, Survey},
};

/// Ninja gives up after as many.
const MAX_REGENERATIONS: usize = 100;
const LOCK_PAUSE: Duration = Duration::from_millis(50);
/// CMake builds its probes of this machine in folders below these, one small step at a time.
const PROBE_FOLDERS: [&str; 2] = ["/CMakeFiles/CMakeScratch/", "/CMakeFiles/CMakeTmp"];

/// What became of a step in this build.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Reused,
    Ran,
    Failed,
}

/// Under this name, the `kiln` program is `kiln ninja`. Generators want a single executable.
pub const PROGRAM_NAME: &str = "kiln-ninja";

/// Whether a command starts Ninja, whose logs are not sent, and which may be this program.
fn starts_ninja(command: &str) -> bool {
    let starts = |part| {
        let mut words = paths::words(part).map(|it| paths::split(it).1);
        matches!(
            (words.next(), words.next()),
            (Some("ninja"), _) | (Some("cmake"), Some("--build"))
        )
    };
    command.split(['&', ';', '|', '(']).any(starts)
        || command.contains(&format!("/{PROGRAM_NAME} "))
}

/// One run of `kiln ninja`.
pub struct Build<'a> {
    pub(crate) options: &'a Options,
    pub(crate) tell: &'a (dyn Fn(Event) + Sync),
    pub(crate) interrupt: CancellationToken,
    /// Whether Ctrl-C is the cause of that. It is to be set first.
    pub is_ctrl_c: Arc<AtomicBool>,
    pub(crate) began: Instant,
    pub(crate) variables: Variables,
    pub(crate) mapping: Mapping,
    pub(crate) project: Project,
    pub(crate) memory: Memory,
    pub(crate) disk: Arc<Disk>,
    pub(crate) image: Option<Object>,
    /// When the image was captured, if that was in an earlier build.
    pub(crate) old_capture: Option<Moment>,
    /// When the image began to be captured, if it is this machine's.
    pub(crate) captured: Option<Moment>,
    /// Whether no guess at what steps will read has yet been wrong.
    pub(crate) may_guess: bool,
    /// Whether every step runs on this machine, and is judged only as Ninja would judge it.
    pub(crate) is_all_here: bool,
    pub(crate) fates: AHashMap<EdgeId, Fate>,
    pub(crate) dues: Dues,
    pub(crate) rechecks: Rechecks,
    /// The steps that came back from the cluster to run here.
    pub(crate) returned: AHashMap<EdgeId, Returned>,
    /// Whether one of them had failed there. Thousands may, so later jobs do not stop at a failure.
    pub(crate) doubts_failures: bool,
    /// The steps that failed for want of an old output, and are sent once more.
    pub(crate) retried: AHashSet<EdgeId>,
    /// The steps that lacked a file which a later job may make.
    pub(crate) put_off: AHashMap<EdgeId, Delays>,
    /// The steps for which those wait, which are not held back themselves.
    pub(crate) awaited: AHashSet<EdgeId>,
    /// The steps that have ended, and for which a step on this machine may since have made something.
    pub(crate) overtaken: AHashSet<EdgeId>,
    /// The edges that a step on this machine has come after. Like those that have ended, they are done.
    pub(crate) used: AHashSet<EdgeId>,
    /// The steps that have done on this machine what must not be done twice.
    pub(crate) acted: AHashSet<EdgeId>,
    /// How often each step has ended.
    pub(crate) end_counts: AHashMap<EdgeId, u32>,
    /// The steps that ran in this build, but whose results were thrown away. A later job may reuse those.
    pub(crate) ran_in_vain: AHashSet<EdgeId>,
    pub(crate) warned: AHashSet<String>,
    /// How many steps are expected to end in this build.
    pub(crate) total: usize,
    pub(crate) counts: Counts,
    /// Stands for the options that could change a step's result.
    settings: blake3::Hasher,
}

impl<'a> Build<'a> {
    /// Reads the build file. `interrupt` stops the build, and cancels its job.
    pub fn new(
        options: &'a Options,
        tell: &'a (dyn Fn(Event) + Sync),
        interrupt: CancellationToken,
    ) -> Result<Self> {
        let folder = Project::place_of(&options.folder)?;
        let (project, (memory, disk)) = rayon::join(
            || Project::read(&folder, &options.file),
            || MemoryFile::of(&folder).load(),
        );
        let variables = environment::variables(&options.variables)?;
        let mut settings = blake3::Hasher::new();
        settings.update(format!("{:?}", (&variables, &options.mapping)).as_bytes());
        Ok(Self {
            options,
            tell,
            interrupt,
            is_ctrl_c: Arc::default(),
            began: Instant::now(),
            variables,
            mapping: Mapping(options.mapping.clone()),
            project: project?,
            memory,
            disk: disk.into(),
            image: None,
            old_capture: None,
            captured: None,
            may_guess: true,
            is_all_here: true,
            fates: AHashMap::new(),
            dues: Dues::default(),
            rechecks: Rechecks::default(),
            returned: AHashMap::new(),
            doubts_failures: false,
            retried: AHashSet::new(),
            end_counts: AHashMap::new(),
            put_off: AHashMap::new(),
            overtaken: AHashSet::new(),
            used: AHashSet::new(),
            awaited: AHashSet::new(),
            acted: AHashSet::new(),
            ran_in_vain: AHashSet::new(),
            warned: AHashSet::new(),
            total: 0,
            counts: Counts::default(),
            settings,
        })
    }

    /// Builds the targets. It calls `connect` only if there is something for the cluster to do.
    pub async fn run<E: From<Error>>(
        &mut self,
        connect: impl AsyncFn() -> Result<Client, E>,
    ) -> Result<(), E> {
        let made = self.regenerate_and_make(connect).await;
        if !self.options.is_dry_run && !self.rechecks.renewals.is_empty() {
            let _lock = self.lock().await?;
            self.hand_over()?;
        }
        made
    }

    async fn regenerate_and_make<E: From<Error>>(
        &mut self,
        connect: impl AsyncFn() -> Result<Client, E>,
    ) -> Result<(), E> {
        if !self.regenerate().await? {
            return Ok(());
        }
        for warning in self.project.manifest.warnings() {
            (self.tell)(Event::Warning(warning.clone()));
        }
        self.is_all_here = PROBE_FOLDERS.iter().any(|it| self.project.folder.contains(it));
        if let Some(image) = &self.options.image {
            let handle = match image.parse() {
                Ok(handle) => handle,
                Err(_) => self.image(&connect().await?).await?.handle,
            };
            self.settings.update(&handle.hash);
            self.inspect_image(handle, &connect).await?;
        }
        self.note_dirs();
        let targets = self.project.targets(&self.options.targets)?;
        self.make(&targets, connect).await
    }

    /// What has been done so far. Regenerating the build file does not count.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// Brings the build file up to date. Returns false if a dry run ends here, as Ninja's does.
    async fn regenerate(&mut self) -> Result<bool> {
        let file = canonical(&self.options.file);
        for _ in 0..MAX_REGENERATIONS {
            let manifest = &self.project.manifest;
            let target = manifest.find(&file).filter(|&it| manifest.producer(it).is_some());
            let Some(target) = target else { return Ok(true) };
            let times_ns = self.project.build_files_ns();
            self.make(&[target], async || Err(Error::Cluster(kiln_client::Error::NotConfigured)))
                .await?;
            let is_remade = self.dues.is_renewed(target);
            (self.fates, self.dues, self.end_counts, self.counts) = Default::default();
            if self.options.is_dry_run {
                return Ok(!is_remade);
            } else if is_remade || self.project.build_files_ns() != times_ns {
                self.project = Project::read(&self.project.folder, &file)?;
            }
            if !is_remade {
                return Ok(true);
            }
        }
        Err(Error::Refused(format!(
            "{file} is still stale after {MAX_REGENERATIONS} tries; is one of its inputs dated in the future?"
        )))
    }

    async fn make<E: From<Error>>(
        &mut self,
        targets: &[PathId],
        connect: impl AsyncFn() -> Result<Client, E>,
    ) -> Result<(), E> {
        let mut lock = self.lock().await?;
        let mut logs = Logs::open(&self.project, self.options.is_dry_run)?;
        self.recover_rechecks(&mut logs)?;
        self.rechecks.renewals = Renewals::load(self.options, &self.project.folder)?;
        self.put_writers_first(targets, &logs)?;
        loop {
            self.rechecks.renewals.end()?;
            let survey = self.survey(targets, &logs)?;
            self.overtaken.retain(|&it| survey.status(it).is_stale);
            self.take_stock(&survey);
            let (mut here, for_cluster) = self.runnable(&survey);
            self.leave_for_last(&mut here, !for_cluster.is_empty(), &survey);
            if self.interrupt.is_cancelled() {
                return Err(Error::Interrupted.into());
            } else if self.options.is_dry_run {
                self.pretend(&survey);
                return Ok(());
            } else if self.failures_left() == Some(0) || here.is_empty() && for_cluster.is_empty() {
                self.tell_of_early_acts(&survey);
                let count = self.count(Fate::Failed);
                return if count == 0 { Ok(()) } else { Err(Error::StepsFailed(count).into()) };
            } else if here.is_empty() {
                let client = self.interrupt.run_until_cancelled(connect()).await;
                let client = client.ok_or(Error::Interrupted)??;
                let outcome = self.run_job(&client, &survey, for_cluster, &mut logs).await;
                self.save_memory();
                outcome?;
            } else if !self.recalls_writers_for(&here) {
                let (ids, guard) = self.clear_to_run_here(here, &survey, &mut logs)?;
                let steps = ids.iter().filter_map(|&it| self.project.step(it));
                let befores =
                    AHashMap::from_iter(steps.map(|it| (it.id, self.before(it, &survey))));
                self.note_overtaken_by(&ids);
                // A step may itself build in this folder, as `meson test` does.
                drop(lock);
                let spare = self.outputs_to_hide(&survey, &ids);
                let mut ended = self.run_here(&ids).await;
                lock = self.lock().await?;
                logs = Logs::load(&self.project.log_folder())?;
                // A nested build may have put old times back. A recheck's own are not yet final.
                if befores.values().all(|it| it.is_due) {
                    self.rechecks.renewals = Renewals::load(self.options, &self.project.folder)?;
                }
                guard.map(|it| self.lift(it, &mut ended, &mut logs)).transpose()?;
                for (id, success) in ended {
                    self.record_here(id, (&befores[&id], success), &survey, &mut logs)?;
                }
                self.adopt_derived(spare);
                self.save_memory();
            }
        }
    }

    /// To be called before these steps run on this machine.
    fn note_overtaken_by(&mut self, ids: &[EdgeId]) {
        let before = self.project.with_all_ancestors(ids.into());
        self.overtaken
            .extend(self.fates.keys().filter(|it| !ids.is_empty() && !before.contains(it)));
        self.used.extend(before.into_iter().filter(|it| !self.is_all_here && !ids.contains(it)));
    }

    /// Updates the counts.
    fn take_stock(&mut self, survey: &Survey) {
        let (mut steps, mut stale_count) = (0, 0);
        for step in survey.order.iter().filter_map(|&it| self.project.step(it)) {
            let (status, has_ended) = (survey.status(step.id), self.fates.contains_key(&step.id));
            steps += 1;
            stale_count += usize::from(status.is_stale && !has_ended);
        }
        let ran = self.fates.len() - self.count(Fate::Reused);
        let reused = usize::saturating_sub(steps, ran + stale_count);
        self.counts = Counts { steps, ran, reused, ..self.counts };
        self.total = self.fates.len() + stale_count;
    }

    /// The steps that can run on this machine now, and the edges that wait for no such step. Edges
    /// that only carry an order are among the latter, unless there is nothing else.
    pub(crate) fn runnable(&self, survey: &Survey) -> (Vec<EdgeId>, Vec<EdgeId>) {
        // A step that reads the output of one that follows it would stay in doubt for ever.
        let sure = Some(self.runnable_if(survey, survey.deferred(self)));
        sure.filter(|it| *it != Default::default())
            .unwrap_or_else(|| self.runnable_if(survey, AHashSet::new()))
    }

    fn runnable_if(
        &self,
        survey: &Survey,
        mut blocked: AHashSet<EdgeId>,
    ) -> (Vec<EdgeId>, Vec<EdgeId>) {
        let (mut here, mut for_cluster) = (Vec::new(), Vec::new());
        let mut has_work = false;
        for id in survey.unsettled() {
            let step = self.project.step(id).filter(|_| survey.status(id).is_stale);
            if self.fates.get(&id) == Some(&Fate::Failed)
                || blocked.contains(&id)
                || self.project.awaits_dyndep(id)
                || survey.status(id).lacks_source
                || self.project.before(id).any(|it| blocked.contains(&it))
                || survey.status(id).waits && step.is_some_and(|it| self.goes_by_times(it))
            {
                blocked.insert(id);
            } else if step.is_some_and(|it| self.runs_here(it)) {
                blocked.insert(id);
                here.extend((!survey.status(id).waits).then_some(id));
            } else {
                for_cluster.push(id);
                has_work |= step.is_some();
            }
        }
        (here, if has_work { for_cluster } else { Vec::new() })
    }

    pub(crate) fn runs_here(&self, step: Step) -> bool {
        let is_named = |name: &String| step.rule() == name || step.outputs().any(|it| it == name);
        self.is_all_here
            || step.edge.is_console()
            || step.command.generator
            || starts_ninja(&step.command.line)
            || self.options.local.iter().any(is_named)
            || self.returned.contains_key(&step.id)
            || self.options.dirs.is_empty() && self.past(step).is_some_and(|it| it.runs_here)
    }

    fn pretend(&mut self, survey: &Survey) {
        for id in survey.unsettled().filter(|&it| survey.status(it).is_stale) {
            self.report(id, Fate::Ran, &[], &[]);
            if let Some(step) = self.project.step(id).filter(|it| !it.command.restat) {
                self.dues.renew(&self.project, step.edge.outputs().into());
            }
        }
    }

    pub(crate) fn key(&self, step: Step) -> [u8; 32] {
        let mut hasher = self.settings.clone();
        for text in [&*step.command.line, step.response()].into_iter().chain(step.outputs()) {
            hasher.update(text.as_bytes()).update(&[0]);
        }
        hasher.finalize().into()
    }

    /// The step's last success, if that was with the same command and options.
    pub(crate) fn past(&self, step: Step) -> Option<&PastStep> {
        self.memory.steps.get(step.name).filter(|it| it.key == self.key(step))
    }

    pub(crate) async fn image(&mut self, client: &Client) -> Result<Object> {
        if let Some(image) = &self.image {
            return Ok(image.clone());
        }
        let began = Moment::now();
        let progress = |read_bytes| (self.tell)(Event::Sending { read_bytes });
        let image =
            crate::shown::store_image(client, self.options.image.as_deref(), progress).await?;
        if self.options.image.is_none() {
            capture::remember(client, image.handle, began);
            self.captured = Some(began);
        }
        Ok(self.image.insert(image).clone())
    }

    pub(crate) fn count(&self, fate: Fate) -> usize {
        self.fates.values().filter(|it| **it == fate).count()
    }

    /// `None` if there is no limit.
    pub(crate) fn failures_left(&self) -> Option<u32> {
        let limit = self.options.max_failures;
        (limit > 0).then(|| limit.saturating_sub(self.count(Fate::Failed) as u32))
    }

    /// Keeps other builds by Kiln out of the folder, where its file system has locks. It undoes
    /// what one that was killed had begun to write.
    async fn lock(&self) -> Result<File> {
        let folder = &self.project.folder;
        let (file, mut has_waited) = (File::open(folder).at(folder)?, false);
        while let Err(TryLockError::WouldBlock) = file.try_lock() {
            if !std::mem::replace(&mut has_waited, true) {
                (self.tell)(Event::Warning(format!("waiting for another build in {folder}")));
            }
            let pause = self.interrupt.run_until_cancelled(tokio::time::sleep(LOCK_PAUSE));
            pause.await.ok_or(Error::Interrupted)?;
        }
        kiln_files::recover(folder.as_ref()).at(folder).map(|()| file)
    }

    fn save_memory(&mut self) {
        self.note_links();
        if !self.is_all_here
            && let Err(error) =
                MemoryFile::of(&self.project.folder).save(&mut self.memory, &self.disk)
        {
            (self.tell)(Event::Warning(format!(
                "cannot remember this build, so the next one will send every step again: {error}"
            )));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::starts_ninja;

    #[test]
    fn a_nested_build_is_known_by_its_program() {
        assert!(["cd sub && /usr/bin/ninja -j4", "cmake --build ."].into_iter().all(starts_ninja));
        assert!(!["cc -I ../ninja -o ninja a.c", "cmake -E touch a"].into_iter().any(starts_ninja));
    }
}
