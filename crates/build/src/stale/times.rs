//! Ninja's own rules for when a step must run, which go by files' times and its two logs.
//!
//! A step that breaks them is stale here too, if only to be reused, so that Ninja is left no work.

use kiln_ninja::{Deps, EdgeId, PathId, canonical};
use rayon::prelude::*;

use crate::{
    build::Build,
    error::Result,
    logs::{Entry, Logs},
    project::{Project, Step, timed_inputs},
};

/// A file's time, and the one that it would have if no recheck had written it.
type Pair = [i64; 2];

fn newest(a: Pair, b: Pair) -> Pair {
    [a[0].max(b[0]), a[1].max(b[1])]
}

fn pair(build: &Build, path: &str, time_ns: i64) -> Pair {
    [time_ns, build.rechecks.renewals.ninja_ns(|| build.project.absolute(path), time_ns)]
}

/// An input that a compiler named.
#[derive(Clone, Copy)]
struct Discovered {
    time_ns: Option<Pair>,
    /// Its path, if an edge makes it.
    generated: Option<PathId>,
}

pub struct Times<'a> {
    project: &'a Project,
    logs: &'a Logs,
    build: &'a Build<'a>,
    /// That of each path of the build file, if it exists.
    files_ns: Vec<Option<i64>>,
    /// The same, but a phony output that is no file has the time of its newest input.
    inputs_ns: Vec<Pair>,
    /// For each path of the deps log.
    logged: Vec<Discovered>,
}

#[derive(Default)]
pub struct Judgement {
    pub is_stale: bool,
    /// It would be so even if no recheck had written its inputs.
    pub is_stale_anyway: bool,
    /// The inputs that its compiler named, and that edges make.
    pub generated_inputs: Vec<PathId>,
}

impl<'a> Times<'a> {
    pub fn read(build: &'a Build, logs: &'a Logs, order: &[EdgeId]) -> Self {
        let (project, manifest) = (&build.project, &build.project.manifest);
        let ids = (0..manifest.path_count() as u32).into_par_iter().map(PathId);
        let files_ns: Vec<_> = ids.map(|it| project.modified_ns(manifest.path(it))).collect();
        let pairs = files_ns.iter().zip(0..).map(|(time_ns, id)| {
            time_ns.map_or([0; 2], |it| pair(build, manifest.path(PathId(id)), it))
        });
        let mut inputs_ns = Vec::from_iter(pairs);
        for edge in order.iter().map(|&it| manifest.edge(it)).filter(|it| it.is_phony()) {
            let newest_ns = timed_inputs(edge).map(|it| inputs_ns[it.index()]).fold([0; 2], newest);
            for output in edge.outputs().iter().filter(|it| files_ns[it.index()].is_none()) {
                inputs_ns[output.index()] = newest_ns;
            }
        }
        let logged = logs.deps.paths().par_iter().map(|it| discover(build, it)).collect();
        Self { project, logs, build, files_ns, inputs_ns, logged }
    }

    pub fn of(&self, path: PathId) -> Option<i64> {
        self.files_ns[path.index()]
    }

    pub fn logged_ns(&self, step: Step) -> Option<i64> {
        self.logs.commands.get(step.name).map(|it| it.time_ns)
    }

    pub fn exists(&self, path: PathId) -> bool {
        self.of(path).is_some()
    }

    pub fn judge(&self, step: Step) -> Result<Judgement> {
        let Some(discovered) = self.discovered(step)? else {
            return Ok(Judgement { is_stale: true, is_stale_anyway: true, ..Judgement::default() });
        };
        let declared_ns = timed_inputs(step.edge).map(|it| self.inputs_ns[it.index()]);
        let discovered_ns = discovered.iter().map(|it| it.time_ns.unwrap_or([i64::MAX; 2]));
        let newest_ns = declared_ns.chain(discovered_ns).fold([i64::MIN; 2], newest);
        let (command, log) = (step.command, &self.logs.commands);
        let hash = log.hash(&command.line, step.response());
        let is_fresh = |output: PathId, newest_ns| {
            let Some(time_ns) = self.files_ns[output.index()] else { return false };
            match log.get(self.project.manifest.path(output)) {
                None => command.generator && time_ns >= newest_ns,
                Some(entry) if *entry == Entry::default() => false,
                Some(entry) => {
                    (command.restat || time_ns >= newest_ns)
                        && (command.generator || entry.command_hash == hash)
                        && entry.time_ns >= newest_ns
                }
            }
        };
        let [is_stale, is_stale_anyway] =
            newest_ns.map(|time_ns| !step.edge.outputs().iter().all(|&it| is_fresh(it, time_ns)));
        Ok(Judgement {
            is_stale,
            is_stale_anyway,
            generated_inputs: discovered.iter().filter_map(|it| it.generated).collect(),
        })
    }

    /// `None` if the list is missing or out of date.
    fn discovered(&self, step: Step) -> Result<Option<Vec<Discovered>>> {
        if step.command.deps != Deps::None {
            let [time_ns, _] = self.inputs_ns[step.edge.outputs()[0].index()];
            let deps = self.logs.deps.get(step.name).filter(|it| it.time_ns >= time_ns);
            return Ok(
                deps.map(|it| it.inputs.iter().map(|&it| self.logged[it as usize]).collect())
            );
        }
        let Some(path) = &step.command.depfile else { return Ok(Some(Vec::new())) };
        let local = |path: &String| canonical(&self.build.mapping.inward(path));
        let depfile = self.project.read_depfile(path)?;
        let depfile =
            depfile.filter(|it| it.outputs.first().is_some_and(|it| local(it) == step.name));
        Ok(depfile.map(|it| it.inputs.iter().map(|it| discover(self.build, &local(it))).collect()))
    }
}

fn discover(build: &Build, path: &str) -> Discovered {
    let (project, manifest) = (&build.project, &build.project.manifest);
    let generated = manifest.find(path).filter(|&it| manifest.producer(it).is_some());
    let time_ns = project.modified_ns(path).or_else(|| phony_ns(project, generated?));
    Discovered { time_ns: time_ns.map(|it| pair(build, path, it)), generated }
}

/// The time of the newest file that a phony output stands for, unless one is missing.
fn phony_ns(project: &Project, path: PathId) -> Option<i64> {
    let manifest = &project.manifest;
    let alias = |path| {
        let edge = manifest.producer(path).map(|it| manifest.edge(it));
        edge.filter(|it| it.is_phony() && !it.inputs().is_empty())
    };
    let time_ns = |it| project.modified_ns(manifest.path(it)).or(alias(it).map(|_| 0));
    let mut inputs = project.inputs_behind_phonies(alias(path)?).into_iter();
    inputs.try_fold(0, |newest_ns, it| Some(time_ns(it)?.max(newest_ns)))
}
