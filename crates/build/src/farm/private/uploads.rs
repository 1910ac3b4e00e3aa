//! What the user has named with `--upload`.

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use rayon::prelude::*;

use super::rules::{Rules, Verdict};
use crate::{
    error::{Error, Result},
    farm::{command::Command, mirror::Stamp, paths::Resolver},
    globs::Globs,
    project::{Project, Step, timed_inputs},
    run::patterns::Patterns,
};

/// This pattern is for every file that a step needs, wherever it is.
pub const EVERYTHING: &str = "**";

pub struct Uploads {
    /// All the patterns but [`EVERYTHING`].
    globs: Globs,
    pub has_everything: bool,
    /// The steps that `--local` names.
    pub kept: Patterns,
}

impl Uploads {
    pub fn new(patterns: &[String], kept: Patterns, project: &Project) -> Result<Self> {
        let others = patterns.iter().filter(|it| *it != EVERYTHING);
        let globs = Globs::new(others, &project.folder, project.top.as_deref());
        Ok(Self {
            globs: globs.map_err(|why| Error::Refused(format!("--upload: {why}")))?,
            has_everything: patterns.iter().any(|it| it == EVERYTHING),
            kept,
        })
    }

    /// What a pattern other than [`EVERYTHING`] says of the file at `place`.
    pub fn verdict(&self, place: &str) -> Option<bool> {
        self.globs.verdict_within(place.as_ref())
    }

    /// [`EVERYTHING`] leaves private files out, so it must not send the object that one was compiled into.
    /// These are the steps whose outputs still need a replay: compiles, steps that `--local` names or that
    /// name a private file, and all that are made from those.
    pub fn doubtful_steps(&self, project: &Project, rules: &mut Rules) -> AHashSet<EdgeId> {
        if !self.has_everything {
            return AHashSet::new();
        }
        let steps = Vec::from_iter(project.steps());
        let (sure, scripts): (Vec<Step>, Vec<Step>) = steps
            .into_par_iter()
            .partition(|&it| self.kept.name(it) || Command::of(it, &project.folder).has_compiler());
        let scripts = scripts.into_iter().filter(|&it| rules.are_met_by(project, it));
        let mut unvisited = Vec::from_iter(sure.into_iter().chain(scripts).map(|it| it.id));
        let (manifest, mut users) = (&project.manifest, AHashMap::<EdgeId, Vec<EdgeId>>::new());
        for id in manifest.edge_ids() {
            let makers = timed_inputs(manifest.edge(id)).filter_map(|it| manifest.producer(it));
            makers.for_each(|it| users.entry(it).or_default().push(id));
        }
        let mut found = AHashSet::from_iter(unvisited.iter().copied());
        while let Some(id) = unvisited.pop() {
            unvisited
                .extend(users.remove(&id).into_iter().flatten().filter(|&it| found.insert(it)));
        }
        found
    }
}

impl Rules {
    /// Whether a step's inputs or its command name a private file. Git's own give only a version.
    pub fn are_met_by(&mut self, project: &Project, step: Step) -> bool {
        let mut paths = Command::of(step, &project.folder).possible_paths();
        paths.extend(timed_inputs(step.edge).map(|it| project.manifest.path(it).into()));
        let mut resolver = Resolver::new(&project.folder);
        let routes = paths.iter().map(|it| resolver.route(it));
        let places = routes.flat_map(|it| it.links.into_iter().chain([it.end]));
        places.filter(|it| !it.split('/').any(|name| name == ".git")).any(|place| {
            Stamp::at(&place)
                .is_some_and(|it| matches!(self.judge(&place, it.mode), Verdict::Private(_)))
        })
    }
}
