//! What `--upload '**'` leaves out: all that may have been made from a private file.
//!
//! A step is *doubtful* if it may read files that it does not name, as a compile or any step with a depfile
//! does, if `--local` names it, or if its inputs or its command name a private or doubtful file. A file is
//! doubtful if such a step may have written it.

use ahash::{AHashMap, AHashSet};
use kiln_ninja::EdgeId;
use rayon::prelude::*;
use rustix::fs::FileType;

use super::{
    PLAIN_FILE,
    rules::{Rules, Verdict},
};
use crate::{
    farm::{
        command::Command,
        image::Territory,
        mirror::Stamp,
        paths::{self, Resolver, has, is_within},
    },
    project::{Project, Step, timed_inputs},
    run::patterns::Patterns,
};

/// `-save-temps` leaves these. They pass for sources, and hold all that the compile has included.
const TEMPORARY_ENDINGS: &str = "i ii s";

#[derive(Default)]
pub struct Doubts {
    build_folder: String,
    steps: AHashSet<EdgeId>,
    /// The doubtful places that no step declares as outputs.
    undeclared: AHashSet<String>,
    /// The places that are named like a compile's temporary files, and are declared as inputs.
    declared: AHashSet<String>,
    edges: AHashMap<EdgeId, Mentions>,
    /// The edges that name each place, until the doubt has spread to them.
    readers: AHashMap<String, Vec<EdgeId>>,
}

/// The places that an edge names.
#[derive(Default)]
struct Mentions {
    outputs: Vec<String>,
    /// For a script, all that its inputs and its command name.
    named: Vec<String>,
    /// Those of the project's that it does not declare, and that no step makes. It may write them.
    loose: Vec<String>,
}

impl Doubts {
    pub fn new(
        project: &Project,
        kept: &Patterns,
        territory: &Territory,
        rules: &mut Rules,
    ) -> Self {
        let is_compile = |step: &Step| {
            let command = Command::of(*step, &project.folder);
            step.command.depfile.is_some() || command.has_compiler() || command.passes_compile_on()
        };
        let steps = Vec::from_iter(project.steps());
        let compiles: Vec<EdgeId> =
            steps.par_iter().copied().filter(is_compile).map(|it| it.id).collect();
        let mut this = Self { build_folder: project.folder.clone(), ..Self::default() };
        this.steps.extend(compiles);

        let (manifest, mut resolver) = (&project.manifest, Resolver::new(&project.folder));
        let outputs = steps.iter().flat_map(|it| it.outputs());
        let made = AHashSet::<_>::from_iter(outputs.map(|it| resolver.place(it)));
        for id in manifest.edge_ids() {
            let edge = manifest.edge(id);
            let mut place = |it| resolver.place(manifest.path(it));
            let inputs = AHashSet::<_>::from_iter(timed_inputs(edge).map(&mut place));
            let outputs = edge.outputs().iter().copied().map(place).collect();
            let script = project.step(id).filter(|_| !this.steps.contains(&id));
            let named = script.map(|it| places_named_by(project, it)).unwrap_or_default();
            let is_loose = |it: &&String| {
                territory.is_projects(it) && !inputs.contains(*it) && !made.contains(*it)
            };
            let loose = named.iter().filter(is_loose).cloned().collect();
            this.declared.extend(inputs.iter().filter(|it| is_temporary(it)).cloned());
            for place in inputs.into_iter().chain(named.iter().cloned()) {
                this.readers.entry(place).or_default().push(id);
            }
            this.edges.insert(id, Mentions { outputs, named, loose });
        }
        this.steps.extend(steps.iter().filter(|it| kept.name(**it)).map(|it| it.id));
        steps.iter().for_each(|it| this.review(it.id, rules));
        this
    }

    /// Whether the file at `place`, which is an output of `maker`, is doubtful.
    pub fn cover(&self, place: &str, maker: Option<EdgeId>) -> bool {
        let is_left_by_compile = || {
            is_temporary(place)
                && is_within(place, &self.build_folder)
                && !self.declared.contains(place)
        };
        match maker {
            Some(id) => self.steps.contains(&id),
            None => self.undeclared.contains(place) || is_left_by_compile(),
        }
    }

    /// Judges a step by the files as they are now. Call this again once it has run.
    pub fn review(&mut self, id: EdgeId, rules: &mut Rules) {
        let Some(edge) = self.edges.get(&id) else { return };
        let names_private = edge.named.iter().any(|it| rules.is_private(it));
        if !names_private && !self.steps.contains(&id) {
            return;
        }
        self.steps.insert(id);
        let mut unvisited = vec![(id, names_private)];
        while let Some((id, names_private)) = unvisited.pop() {
            let edge = &self.edges[&id];
            // Outside the build folder, what a script names is nearly always a source.
            let may_write = |it: &&String| names_private || is_within(it, &self.build_folder);
            let written = edge.loose.iter().filter(may_write);
            self.undeclared.extend(written.clone().cloned());
            // Most words, such as `cd`, are no files, and all scripts have those in common.
            for place in written.filter(|it| is_file(it)).chain(&edge.outputs) {
                let readers = self.readers.remove(place).into_iter().flatten();
                unvisited.extend(readers.filter(|&it| self.steps.insert(it)).map(|it| (it, false)));
            }
        }
    }
}

impl Rules {
    /// Whether a step's inputs or its command name a private file.
    pub fn are_met_by(&mut self, project: &Project, step: Step) -> bool {
        places_named_by(project, step).iter().any(|it| self.is_private(it))
    }

    /// What has yet to be made, or has been removed, is judged by its name.
    fn is_private(&mut self, place: &str) -> bool {
        let by_name = || Stamp::at(paths::parent(place)).map(|_| PLAIN_FILE);
        let mode = Stamp::at(place).map(|it| it.mode).or_else(by_name);
        mode.is_some_and(|it| matches!(self.judge(place, it), Verdict::Private(_)))
    }
}

/// Git's own files are left out, since they give only a version.
fn places_named_by(project: &Project, step: Step) -> Vec<String> {
    let mut paths = Command::of(step, &project.folder).possible_paths();
    paths.extend(timed_inputs(step.edge).map(|it| project.manifest.path(it).into()));
    let mut resolver = Resolver::new(&project.folder);
    let routes = paths.iter().map(|it| resolver.route(it));
    let places = routes.flat_map(|it| it.links.into_iter().chain([it.end]));
    places.filter(|it| !it.split('/').any(|name| name == ".git")).collect()
}

fn is_temporary(place: &str) -> bool {
    has(TEMPORARY_ENDINGS, paths::ending(place))
}

fn is_file(place: &str) -> bool {
    Stamp::at(place).is_some_and(|it| FileType::from_raw_mode(it.mode).is_file())
}
