//! A build folder, and what its build file says.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use ahash::{AHashMap, AHashSet};
use kiln_ninja::{Command, Depfile, Edge, EdgeId, Manifest, PathId};
use rayon::prelude::*;

use crate::{
    disk::modified_ns,
    error::{At, Error, Result},
    paths,
};

pub struct Project {
    /// The build folder's place.
    pub folder: String,
    pub manifest: Manifest,
    /// That of each edge, unless it is phony.
    commands: Vec<Option<Command>>,
    applied_dyndeps: AHashSet<PathId>,
    /// The outputs of the phony edges that stand for each path.
    phonies: AHashMap<PathId, Vec<PathId>>,
}

/// An edge that has a command.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub id: EdgeId,
    /// Its first output.
    pub name: &'a str,
    pub edge: &'a Edge,
    pub command: &'a Command,
    manifest: &'a Manifest,
}

impl Project {
    pub fn place_of(folder: &Path) -> Result<String> {
        let folder = folder.canonicalize().at(folder)?.into_os_string().into_string();
        folder.map_err(|it| Error::Refused(format!("{it:?} is not UTF-8")))
    }

    pub fn read(folder: &str, file: &str) -> Result<Self> {
        let folder = folder.to_owned();
        let manifest = Manifest::read(file, &mut |path| fs::read(paths::join(&folder, path)))?;
        let command =
            |id| (!manifest.edge(id).is_phony()).then(|| manifest.command(id)).transpose();
        let ids = Vec::from_iter(manifest.edge_ids());
        let commands = ids.into_par_iter().map(command).collect::<Result<_, _>>()?;
        let mut phonies = AHashMap::<_, Vec<_>>::new();
        for edge in manifest.edges().iter().filter(|it| it.is_phony()) {
            timed_inputs(edge).for_each(|it| phonies.entry(it).or_default().extend(edge.outputs()));
        }
        Ok(Self { folder, manifest, commands, applied_dyndeps: AHashSet::new(), phonies })
    }

    pub fn step(&self, id: EdgeId) -> Option<Step<'_>> {
        let (manifest, command) = (&self.manifest, self.commands[id.index()].as_ref()?);
        let edge = manifest.edge(id);
        Some(Step { id, name: manifest.path(*edge.outputs().first()?), edge, command, manifest })
    }

    pub fn steps(&self) -> impl Iterator<Item = Step<'_>> {
        self.manifest.edge_ids().filter_map(|id| self.step(id))
    }

    /// The edges that make the inputs of this one.
    pub fn before(&self, id: EdgeId) -> impl Iterator<Item = EdgeId> {
        self.manifest.edge(id).inputs().iter().filter_map(|&it| self.manifest.producer(it))
    }

    /// Adds these paths to `set`, and the outputs of the phony edges that stand for them.
    pub fn add_with_phonies(&self, set: &mut AHashSet<PathId>, mut paths: Vec<PathId>) {
        while let Some(path) = paths.pop() {
            if set.insert(path) {
                paths.extend(self.phonies.get(&path).into_iter().flatten());
            }
        }
    }

    /// An edge's [`timed_inputs`], with those of the phony edges that make them.
    pub fn inputs_behind_phonies(&self, edge: &Edge) -> AHashSet<PathId> {
        let (mut found, mut unvisited) = (AHashSet::new(), vec![edge]);
        while let Some(edge) = unvisited.pop() {
            let inputs = timed_inputs(edge).filter(|&it| found.insert(it));
            let makers = inputs.filter_map(|it| self.manifest.producer(it));
            unvisited.extend(makers.map(|it| self.manifest.edge(it)).filter(|it| it.is_phony()));
        }
        found
    }

    /// Whether an edge may have more inputs and outputs, in a file that has yet to be read.
    pub fn awaits_dyndep(&self, id: EdgeId) -> bool {
        self.manifest.edge(id).dyndep().is_some_and(|it| !self.applied_dyndeps.contains(&it))
    }

    /// An edge, and all that it follows.
    pub fn with_ancestors(&self, id: EdgeId) -> AHashSet<EdgeId> {
        self.with_all_ancestors(vec![id])
    }

    pub fn with_all_ancestors(&self, mut unvisited: Vec<EdgeId>) -> AHashSet<EdgeId> {
        let mut found = AHashSet::from_iter(unvisited.iter().copied());
        while let Some(id) = unvisited.pop() {
            unvisited.extend(self.before(id).filter(|&it| found.insert(it)));
        }
        found
    }

    pub fn targets(&self, names: &[String]) -> Result<Vec<PathId>> {
        if names.is_empty() {
            return Ok(self.manifest.defaults()?);
        }
        names.iter().map(|name| Ok(self.manifest.target(name)?)).collect()
    }

    pub fn absolute(&self, path: &str) -> String {
        paths::join(&self.folder, path)
    }

    pub fn modified_ns(&self, path: &str) -> Option<i64> {
        modified_ns(self.absolute(path))
    }

    /// The times of the build file and of all that it includes.
    pub fn build_files_ns(&self) -> Vec<Option<i64>> {
        self.manifest.files().iter().map(|it| self.modified_ns(it)).collect()
    }

    /// Whether a step's outputs are all empty, so that it runs only for the sake of what else it does.
    pub fn is_stamp(&self, step: Step) -> bool {
        step.outputs().all(|it| fs::metadata(self.absolute(it)).is_ok_and(|it| it.len() == 0))
    }

    /// Whether one of a step's outputs is not there, as that of `install` or `run` never is.
    pub fn lacks_an_output(&self, step: Step) -> bool {
        step.outputs().any(|it| self.modified_ns(it).is_none())
    }

    pub fn log_folder(&self) -> PathBuf {
        self.absolute(self.manifest.builddir().unwrap_or_default()).into()
    }

    /// Adds what a dyndep file says to the graph. Returns false if that was done before.
    pub fn apply_dyndep(&mut self, file: PathId) -> Result<bool> {
        if !self.applied_dyndeps.insert(file) {
            return Ok(false);
        }
        let path = self.absolute(self.manifest.path(file));
        self.manifest.apply_dyndep(file, &fs::read(&path).at(&path)?)?;
        let users = self.manifest.dyndep_users(file);
        for &id in users.iter().filter(|it| !self.manifest.edge(**it).is_phony()) {
            self.commands[id.index()] = Some(self.manifest.command(id)?);
        }
        Ok(true)
    }

    /// `None` if the file is missing or empty.
    pub fn read_depfile(&self, path: &str) -> Result<Option<Depfile>> {
        match fs::read(self.absolute(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Ok(text) if text.is_empty() => Ok(None),
            read => {
                let parsed = Depfile::parse(&read.at(path)?).map(Some);
                parsed.map_err(|error| Error::Refused(format!("{path}: {error}")))
            }
        }
    }
}

/// The inputs whose times Ninja compares with the outputs'.
pub fn timed_inputs(edge: &Edge) -> impl Iterator<Item = PathId> {
    edge.explicit_inputs().iter().chain(edge.implicit_inputs()).copied()
}

impl<'a> Step<'a> {
    pub fn outputs(self) -> impl Iterator<Item = &'a str> {
        self.edge.outputs().iter().map(|&it| self.manifest.path(it))
    }

    pub fn response_file(self) -> Option<&'a str> {
        self.command.response_file.as_ref().map(|it| it.0.as_str())
    }

    pub fn response(self) -> &'a str {
        self.command.response_file.as_ref().map_or("", |it| &it.1)
    }

    /// Its outputs, its depfile and its response file.
    pub fn files(self) -> impl Iterator<Item = &'a str> {
        self.outputs().chain(self.command.depfile.as_deref()).chain(self.response_file())
    }

    pub fn rule(self) -> &'a str {
        self.manifest.rule_name(self.id)
    }
}
