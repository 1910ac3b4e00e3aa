//! A build folder, and what its build file says.

use std::{
    ffi::OsStr,
    fs, io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use ahash::AHashSet;
use kiln_ninja::{Command, Depfile, Edge, EdgeId, Manifest, PathId, path_to_bytes};
use rayon::prelude::*;

use crate::{
    error::{At, Error, Result},
    top,
};

pub struct Project {
    /// The build folder's absolute path, with no symlink in it.
    pub folder: String,
    /// The top of the sources, if it is recorded. See [`top::of`].
    pub top: Option<String>,
    pub manifest: Manifest,
    /// That of each edge, unless it is phony.
    commands: Vec<Option<Command>>,
    applied_dyndeps: AHashSet<PathId>,
    /// How many paths the build file names. Those of depfiles and dyndep files get later ids.
    declared_count: usize,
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
        let manifest = Manifest::read(file, &mut |path| fs::read(join(&folder, path)))?;
        let command =
            |id| (!manifest.edge(id).is_phony()).then(|| manifest.command(id)).transpose();
        let ids = Vec::from_iter(manifest.edge_ids());
        let commands = ids.into_par_iter().map(command).collect::<Result<_, _>>()?;
        let declared_count = manifest.path_count();
        let (top, applied_dyndeps) = (top::of(&folder), AHashSet::new());
        Ok(Self { folder, top, manifest, commands, declared_count, applied_dyndeps })
    }

    pub fn step(&self, id: EdgeId) -> Option<Step<'_>> {
        let (manifest, command) = (&self.manifest, self.commands[id.index()].as_ref()?);
        let edge = manifest.edge(id);
        Some(Step { id, name: manifest.path(*edge.outputs().first()?), edge, command, manifest })
    }

    /// The step of an edge that is known to have a command.
    pub fn ready_step(&self, id: EdgeId) -> Step<'_> {
        self.step(id).expect("a phony edge is never ready to run")
    }

    /// Whether the build file itself names this path.
    pub fn declares(&self, path: PathId) -> bool {
        path.index() < self.declared_count
    }

    pub fn steps(&self) -> impl Iterator<Item = Step<'_>> {
        self.manifest.edge_ids().filter_map(|id| self.step(id))
    }

    /// The edges that make the inputs of this one.
    pub fn before(&self, id: EdgeId) -> impl Iterator<Item = EdgeId> {
        self.manifest.edge(id).inputs().iter().filter_map(|&it| self.manifest.producer(it))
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
        join(&self.folder, path)
    }

    /// `None` if there is no such file.
    pub fn modified_ns(&self, path: &str) -> Option<i64> {
        fs::metadata(real_path(&self.absolute(path))).ok().as_ref().map(modified_ns)
    }

    /// Where the project's own settings are.
    pub fn top_or_folder(&self) -> &str {
        self.top.as_deref().unwrap_or(&self.folder)
    }

    pub fn log_folder(&self) -> PathBuf {
        self.absolute(self.manifest.builddir().unwrap_or_default()).into()
    }

    /// Adds what a dyndep file says to the graph. It is read only once.
    pub fn apply_dyndep(&mut self, file: PathId) -> Result<()> {
        if !self.applied_dyndeps.insert(file) {
            return Ok(());
        }
        let path = self.absolute(self.manifest.path(file));
        self.manifest.apply_dyndep(file, &fs::read(&path).at(&path)?)?;
        let users = self.manifest.dyndep_users(file);
        for &id in users.iter().filter(|it| !self.manifest.edge(**it).is_phony()) {
            self.commands[id.index()] = Some(self.manifest.command(id)?);
        }
        Ok(())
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

/// The path that a depfile's text stands for, which need not be UTF-8.
pub fn real_path(path: &str) -> PathBuf {
    OsStr::from_bytes(&path_to_bytes(path)).into()
}

fn join(folder: &str, path: &str) -> String {
    if path.starts_with('/') {
        path.into()
    } else {
        [folder.trim_end_matches('/'), "/", path].concat()
    }
}

/// A file's time as Ninja reads it.
pub fn modified_ns(metadata: &fs::Metadata) -> i64 {
    let time_ns =
        metadata.mtime().saturating_mul(1_000_000_000).saturating_add(metadata.mtime_nsec());
    // Ninja's logs keep zero for a missing file, so a file from the first second of 1970 counts as 1.
    if metadata.mtime() == 0 { 1 } else { time_ns }
}
