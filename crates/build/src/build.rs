//! One run of `kiln ninja`: the build file is brought up to date, and then the targets.

use std::time::Instant;

use futures::FutureExt;
use kiln_ninja::{PathId, canonical};
use rustix::process::Signal;
use tokio::sync::watch;

use crate::{
    Counts, Event, Options, Strategy,
    error::{Error, Result},
    farm::{Connect, is_sought},
    logs::Logs,
    plan::Plan,
    project::Project,
    run::{Placer, Run},
};

/// Under this name, the `kiln` program is `kiln ninja`. Generators want a single executable.
pub const PROGRAM_NAME: &str = "kiln-ninja";
/// Ninja gives up after as many.
const MAX_REGENERATIONS: usize = 100;
/// CMake builds its probes of this machine in folders below these.
const PROBE_FOLDERS: [&str; 2] = ["/CMakeFiles/CMakeScratch/", "/CMakeFiles/CMakeTmp"];

/// Once this holds a signal, the build stops, and passes it on to the steps on this machine.
pub type Interrupt = watch::Receiver<Option<Signal>>;

/// One run of `kiln ninja`.
pub struct Build<'a> {
    pub(crate) options: &'a Options,
    pub(crate) tell: &'a dyn Fn(Event),
    pub(crate) interrupt: Interrupt,
    pub(crate) project: Project,
    pub(crate) logs: Logs,
    pub(crate) counts: Counts,
}

/// What came of bringing the build file up to date.
#[derive(PartialEq, Eq)]
enum BuildFile {
    Unchanged,
    Remade,
}

impl<'a> Build<'a> {
    /// Reads the build file and Ninja's logs.
    pub fn new(
        options: &'a Options,
        tell: &'a dyn Fn(Event),
        interrupt: Interrupt,
    ) -> Result<Self> {
        let project = Project::read(&Project::place_of(&options.folder)?, &options.file)?;
        let logs = Logs::open(&project, options.is_dry_run)?;
        Ok(Self { options, tell, interrupt, project, logs, counts: Counts::default() })
    }

    /// What has been done so far.
    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// Whether its deadline has passed. The caller then interrupts it.
    pub(crate) fn is_late(&self) -> bool {
        self.options.due.is_some_and(|it| it <= Instant::now())
    }

    /// Builds the targets. It polls `connect` only if there is something for the farm to do.
    pub async fn run(&mut self, connect: Connect<'_>) -> Result<()> {
        for _ in 0..MAX_REGENERATIONS {
            if self.regenerate().await? == BuildFile::Unchanged {
                return self.make_targets(connect).await;
            } else if self.options.is_dry_run {
                // Nobody can say what the new build file would ask for.
                return Ok(());
            }
            *self = Self::new(self.options, self.tell, self.interrupt.clone())?;
        }
        Err(Error::Refused(format!(
            "{} is still stale after {MAX_REGENERATIONS} tries; is one of its inputs dated in the future?",
            self.options.file
        )))
    }

    /// The files that would be sent if every step of the targets were stale. It runs nothing.
    pub fn files_to_send(&mut self) -> Result<Vec<String>> {
        let targets = self.targets()?;
        let plan = Plan::new(&mut self.project, &mut self.logs, &targets, true)?;
        let never = std::future::pending().boxed_local();
        let mut placer = Placer::new(self.options, &self.project, self.tell, never)?;
        Ok(placer.would_send(&self.project, &plan))
    }

    /// Like Ninja, it also knows the headers that depfiles have named. `a.h^` is the first output that has read
    /// `a.h`, and `a.h` itself needs no work.
    fn targets(&self) -> Result<Vec<PathId>> {
        let (manifest, deps) = (&self.project.manifest, &self.logs.deps);
        let resolve = |name: &String| {
            manifest.target(name).map(Some).or_else(|error| {
                let header = canonical(name.strip_suffix('^').unwrap_or(name));
                let readers = deps.readers(&header);
                let reader = readers.iter().find_map(|it| manifest.find(it)).ok_or(error)?;
                Ok(name.ends_with('^').then_some(reader))
            })
        };
        match &self.options.targets[..] {
            [] => Ok(manifest.defaults()?),
            names => names.iter().filter_map(|it| resolve(it).transpose()).collect(),
        }
    }

    async fn regenerate(&mut self) -> Result<BuildFile> {
        let manifest = &self.project.manifest;
        let file = manifest.find(&canonical(&self.options.file));
        let Some(file) = file.filter(|&it| manifest.producer(it).is_some()) else {
            return Ok(BuildFile::Unchanged);
        };
        let mut run = Run::new(self, &[file], None)?;
        let outcome = run.finish().await;
        let is_remade = run.has_changed(file) && self.counts.ended() > 0;
        if !(is_remade && self.options.is_dry_run) {
            self.counts = Counts::default();
        }
        outcome.map(|()| if is_remade { BuildFile::Remade } else { BuildFile::Unchanged })
    }

    async fn make_targets(&mut self, connect: Connect<'_>) -> Result<()> {
        for warning in self.project.manifest.warnings() {
            (self.tell)(Event::Warning(warning.clone()));
        }
        let targets = self.targets()?;
        let is_probe = PROBE_FOLDERS.iter().any(|it| self.project.folder.contains(it));
        let is_local = self.options.strategy == Strategy::Local && !is_sought(&self.options.job);
        let placer = if is_probe || is_local {
            None
        } else {
            Some(Placer::new(self.options, &self.project, self.tell, connect)?)
        };
        Run::new(self, &targets, placer)?.finish().await
    }
}
