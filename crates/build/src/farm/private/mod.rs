//! Which files never leave this machine, even if they are on the list.
//!
//! A file is private by its name, its mode or a `.kilnignore`, or because a step made it from one that is.
//! This file traces that through the build file, the commands and the depfiles. `witness` sees what
//! those do not say. No file is searched for secrets.

mod rules;
mod survey;
mod witness;

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use ahash::{AHashMap, AHashSet};
use kiln_files::ModeTable;
use kiln_ninja::{EdgeId, PathId};
use rustix::fs::FileType;

use self::rules::OTHERS_MAY_READ;
pub use self::{rules::Rules, witness::Witness};
use super::{
    command::{Command, is_library, read_if_file},
    image::Territory,
    paths::{self, Resolver, is_within},
};
use crate::{
    logs::DepsLog,
    project::{Project, Step, timed_inputs},
};

/// The modes by which what no longer exists is judged.
const GONE_FILE: u32 = 0o100_644;
const GONE_FOLDER: u32 = 0o040_755;
/// Files that one step writes are taken to be no further apart than this.
const SAME_RUN_NS: u64 = 5_000_000_000;
/// With these, a source has the assembler read a file that no depfile names.
const UNLISTED_READS: [&str; 3] = ["incbin", "INCBIN", ".include "];

/// Why something is private, as a clause that begins with its path.
pub type Why = Arc<str>;

/// Judges files by what they are, and by what they were made from.
pub struct Privacy {
    rules: Rules,
    witness: Witness,
    territory: Territory,
    resolver: Resolver,
    /// The step that makes each place.
    producers: AHashMap<String, EdgeId>,
    /// The same, by folder and name.
    neighbours: AHashMap<String, AHashMap<String, EdgeId>>,
    /// The places of response files, which come from the build file alone.
    responses: AHashSet<String>,
    /// When the build file was written.
    generated_ns: Option<i64>,
    /// What depfiles named in earlier builds.
    logged: Option<DepsLog>,
    /// Whether each step has read anything private, for those that have been asked about.
    steps: AHashMap<EdgeId, Result<(), Why>>,
    /// The same for the paths that steps name or have read. Most are common to many steps.
    paths: AHashMap<String, Result<(), Why>>,
    /// The first outputs of the steps that looked on the farm for something private, which nothing else
    /// may say. They are kept in a file for later builds.
    seekers: AHashSet<String>,
    seekers_file: Option<PathBuf>,
    /// Whether each source that has been searched has one of [`UNLISTED_READS`].
    embedders: AHashMap<String, bool>,
}

impl Privacy {
    pub fn new(project: &Project, rules: Rules, witness: Witness, territory: Territory) -> Self {
        let name = blake3::hash(project.folder.as_bytes());
        let seekers_file =
            kiln_client::state_dir().map(|it| it.join(format!("private-steps/{name}")));
        let seekers = seekers_file.as_ref().and_then(|it| fs::read_to_string(it).ok());
        let mut privacy = Self {
            rules,
            witness,
            territory,
            resolver: Resolver::new(&project.folder),
            producers: AHashMap::new(),
            neighbours: AHashMap::new(),
            responses: AHashSet::new(),
            generated_ns: project
                .manifest
                .files()
                .iter()
                .filter_map(|it| project.modified_ns(it))
                .max(),
            logged: DepsLog::load(project.log_folder().join(".ninja_deps")).ok(),
            steps: AHashMap::new(),
            paths: AHashMap::new(),
            seekers: seekers.iter().flat_map(|it| it.lines()).map(String::from).collect(),
            seekers_file,
            embedders: AHashMap::new(),
        };
        project.steps().for_each(|it| privacy.note_outputs(it));
        privacy
    }

    fn note_outputs(&mut self, step: Step) {
        self.responses.extend(step.response_file().map(|it| self.resolver.place(it)));
        for output in step.outputs() {
            let place = self.resolver.place(output);
            let (folder, name) = paths::split(&place);
            self.neighbours.entry(folder.into()).or_default().insert(name.into(), step.id);
            self.producers.insert(place, step.id);
        }
    }

    pub fn producer(&self, place: &str) -> Option<EdgeId> {
        self.producers.get(place).copied()
    }

    /// Whether what is at `place`, with this `st_mode`, may be sent.
    pub fn check(&mut self, project: &Project, place: &str, mode: u32) -> Result<(), Why> {
        // Under a umask of 077, a step closes its outputs without meaning anything by it.
        let is_by_umask = self.producer(place).is_some() && ModeTable::is_usual(mode);
        self.rules.check(place, if is_by_umask { mode | OTHERS_MAY_READ } else { mode })?;
        if self.rules.requested.iter().any(|it| it == place) {
            return Ok(());
        }
        if FileType::from_raw_mode(mode).is_file() && !self.responses.contains(place) {
            let maker = self.producer(place).and_then(|it| project.step(it));
            self.witness.check(place, maker.map(|it| it.name))?;
        }
        let makers = match self.producer(place) {
            Some(id) => vec![id],
            None if self.responses.contains(place) => Vec::new(),
            None if FileType::from_raw_mode(mode).is_file() => self.possible_makers(project, place),
            None => Vec::new(),
        };
        makers
            .into_iter()
            .try_for_each(|id| self.check_step(project, id))
            .map_err(|why| made_from(place, why))
    }

    /// The steps that may have written a file which none declares: those with an output beside it that
    /// has its stem, or all of those if it does not date from the generator's run.
    fn possible_makers(&self, project: &Project, place: &str) -> Vec<EdgeId> {
        let (folder, name) = paths::split(place);
        let neighbours = self.neighbours.get(folder).filter(|_| is_within(place, &project.folder));
        let Some((neighbours, time_ns)) = neighbours.zip(project.modified_ns(place)) else {
            return Vec::new();
        };
        // A source of a build that shares their folder is no step's work.
        let is_declared = || project.manifest.find(&place[project.folder.len() + 1..]).is_some();
        if is_declared() || project.manifest.find(place).is_some() {
            return Vec::new();
        }
        let is_late = Some(time_ns) > self.generated_ns;
        let may_have_made = |output: &str| {
            // The generator may have run again since the step did.
            let output_ns = || {
                project
                    .modified_ns(&paths::join(folder, output))
                    .filter(|&it| Some(it) < self.generated_ns)
            };
            is_late
                || output.split('.').next() == name.split('.').next()
                || output_ns().is_some_and(|it| it.abs_diff(time_ns) < SAME_RUN_NS)
        };
        neighbours.iter().filter(|it| may_have_made(it.0)).map(|it| *it.1).collect()
    }

    /// Notes what a step's depfile has just named. A dyndep file may have given it more outputs, too.
    pub fn ran(&mut self, project: &Project, step: Step, deps: &[&str]) {
        self.note_outputs(step);
        let verdict = self.check_reads(project, step, deps);
        self.settle(step, verdict);
    }

    /// Notes that a step has looked for something private, which it will find here.
    pub fn sought(&mut self, step: Step, why: Why) {
        if self.seekers.insert(step.name.into()) {
            self.save_seekers();
        }
        self.settle(step, Err(why));
    }

    /// Notes that the farm has made a step's outputs, and so from nothing private.
    pub fn ran_there(&mut self, step: Step) {
        self.note_outputs(step);
        if self.seekers.remove(step.name) {
            self.save_seekers();
        }
        self.settle(step, Ok(()));
    }

    fn settle(&mut self, step: Step, verdict: Result<(), Why>) {
        // What follows the step may have been judged by its last run.
        if self.steps.get(&step.id).is_some_and(|it| it.is_ok() != verdict.is_ok()) {
            self.paths.clear();
        }
        self.steps.insert(step.id, verdict);
    }

    /// If this fails, a later build goes by the build file and the depfiles alone.
    fn save_seekers(&self) {
        let save = |path: &Path| {
            fs::create_dir_all(path.parent()?).ok()?;
            let mut file = tempfile::NamedTempFile::new_in(path.parent()?).ok()?;
            self.seekers.iter().try_for_each(|it| writeln!(file, "{it}")).ok()?;
            file.persist(path).ok()
        };
        self.seekers_file.as_deref().and_then(save);
    }

    fn check_step(&mut self, project: &Project, id: EdgeId) -> Result<(), Why> {
        // Chains of steps may be longer than the stack is deep, so the earliest are judged first.
        let mut unjudged = vec![(id, false)];
        while let Some((id, is_ready)) = unjudged.pop() {
            if is_ready {
                let verdict = self.judge(project, id);
                self.steps.insert(id, verdict);
            } else if !self.steps.contains_key(&id) {
                // This also ends a cycle through depfiles.
                self.steps.insert(id, Ok(()));
                unjudged.push((id, true));
                let inputs = project.manifest.edge(id).inputs().iter().copied();
                let before = inputs.filter_map(|it| project.manifest.producer(it));
                unjudged.extend(before.map(|it| (it, false)));
            }
        }
        self.steps[&id].clone()
    }

    fn judge(&mut self, project: &Project, id: EdgeId) -> Result<(), Why> {
        let Some(step) = project.step(id) else {
            return self.check_inputs(project, project.manifest.edge(id).inputs().iter().copied());
        };
        let mut deps = self.logged.as_ref().map(|it| it.inputs(step.name)).unwrap_or_default();
        let depfile =
            step.command.depfile.as_deref().and_then(|it| project.read_depfile(it).ok()?);
        deps.extend(depfile.into_iter().flat_map(|it| it.inputs));
        self.check_reads(project, step, &Vec::from_iter(deps.iter().map(String::as_str)))
    }

    fn check_reads(&mut self, project: &Project, step: Step, deps: &[&str]) -> Result<(), Why> {
        if self.seekers.contains(step.name) {
            return Err(
                format!("{} was made by a step that looked for a private file", step.name).into()
            );
        }
        self.check_inputs(project, timed_inputs(step.edge))?;
        deps.iter().try_for_each(|it| self.check_path(project, it))?;
        let command = Command::of(step, &project.folder);
        let named = if command.is_compile() {
            // A depfile says which headers were read. Without a whole one, any that could be found were.
            let mut named = command.named();
            named.files.extend(named.library_paths());
            named.files.retain(|it| fs::exists(it).unwrap_or(true));
            if step.command.depfile.is_none() || command.omits_system_headers() {
                named.files.extend(named.searched);
            }
            if step.command.depfile.is_none() {
                named.files.extend(command.possible_paths());
            }
            named.files
        } else {
            // A script may read whatever the steps before it have left, declared or not.
            self.check_inputs(project, step.edge.inputs().iter().copied())?;
            command.possible_paths().into_iter().collect()
        };
        let own = AHashSet::<_>::from_iter(step.files().map(|it| self.resolver.place(it)));
        for path in &named {
            if !own.contains(&self.resolver.place(path)) {
                self.check_path(project, path)?;
            }
        }
        let outputs = Vec::from_iter(step.outputs().map(|it| self.resolver.place(it)));
        outputs.iter().try_for_each(|it| self.witness.check(it, Some(step.name)))?;
        // What a generator writes is judged as a source is, like the rest of a configured folder.
        let unseen = outputs
            .iter()
            .find(|it| !step.command.generator && !self.witness.saw_made(project, it));
        let Some((output, private)) =
            unseen.and_then(|it| Some((it, self.witness.within_reach(project, step)?)))
        else {
            return Ok(());
        };
        let inputs = timed_inputs(step.edge).map(|it| project.manifest.path(it));
        let mut read = inputs.chain(deps.iter().copied()).chain(named.iter().map(String::as_str));
        if command.is_compile() && !read.any(|it| self.reads_unlisted_files(it)) {
            return Ok(());
        }
        Err(format!(
            "{output} was made while Kiln was not watching, and {private} may have gone into it; \
            remove it, or clean the build, to have it made again"
        )
        .into())
    }

    fn reads_unlisted_files(&mut self, path: &str) -> bool {
        let place = self.resolver.route(path).end;
        if self.territory.is_images(&place) || is_library(&place) {
            return false;
        }
        *self.embedders.entry(place).or_insert_with_key(|place| {
            let text = read_if_file(place);
            UNLISTED_READS.iter().any(|it| memchr::memmem::find(&text, it.as_bytes()).is_some())
        })
    }

    fn check_inputs(
        &mut self,
        project: &Project,
        mut inputs: impl Iterator<Item = PathId>,
    ) -> Result<(), Why> {
        inputs.try_for_each(|input| {
            if let Some(id) =
                project.manifest.producer(input).filter(|&it| project.step(it).is_none())
            {
                self.check_step(project, id)?;
            }
            self.check_path(project, project.manifest.path(input))
        })
    }

    /// Whether a step may have read something private by this path.
    fn check_path(&mut self, project: &Project, path: &str) -> Result<(), Why> {
        if let Some(verdict) = self.paths.get(path) {
            return verdict.clone();
        }
        let route = self.resolver.route(path);
        let mut places = route.links.iter().chain([&route.end]).filter(|it| spreads(it));
        let verdict = places.try_for_each(|place| match rustix::fs::lstat(place) {
            Ok(stat) if self.territory.is_images(place) && stat.st_mode & 0o004 != 0 => Ok(()),
            Ok(stat) => self.check(project, place, stat.st_mode),
            // A key may have been deleted after use, and its name still tells.
            Err(_) => {
                let is_there = |it: &&str| fs::exists(paths::parent(it)).unwrap_or(false);
                let first_gone = paths::ancestors(place).find(is_there).unwrap_or(place);
                self.rules
                    .check(first_gone, if first_gone == place { GONE_FILE } else { GONE_FOLDER })?;
                self.producer(place).map_or(Ok(()), |id| self.check_step(project, id))
            }
        });
        self.paths.insert(path.into(), verdict.clone());
        verdict
    }
}

/// Whether what is made from `place` is private too, if that is. A version that is read from a repository
/// is no secret, and most programs look into the folder of settings.
pub fn spreads(place: &str) -> bool {
    !place.split('/').any(|it| it == ".git") && paths::split(place).1 != ".config"
}

/// Names only the first and the last file of a chain.
fn made_from(place: &str, why: Why) -> Why {
    const LINK: &str = " is made from a private file: ";
    format!("{place}{LINK}{}", why.rsplit(LINK).next().unwrap_or(&why)).into()
}
