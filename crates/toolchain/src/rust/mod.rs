//! Builds a Rust project, with the C and C++ inside its dependencies.
//!
//! Each crate that has tasks is compiled into a module of its own, which is then embedded in the
//! modules that depend on it. Editing those dependents does not change the crate's module, so its
//! tasks' results stay reusable.

mod artifact;
mod blame;
mod build_script;
mod cargo;
mod debug_info;
mod target_folder;

pub(crate) use cargo::cargo_home;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use wasm_encoder::{ComponentSection, CustomSection};

use self::{
    artifact::Artifact,
    cargo::{CargoTarget, Project},
};
use crate::{BuildOptions, BuiltModule, Error, adapter};

/// Builds the library in `folder`, in its own workspace's `target`.
pub(crate) fn build(folder: &Path, options: &BuildOptions) -> Result<BuiltModule, Error> {
    let project = Project::open(folder, options)?;
    let (mut root, artifacts) = compile_module(&project, CargoTarget::Library)?;
    let crates = task_crates(&artifacts)?;
    let (project, built) = (&project, BTreeMap::new());
    let mut modules = CrateModules { project, crates: &crates, artifacts: &artifacts, built };
    modules.embed(&mut root.wasm, &crates.keys().cloned().collect())?;
    Ok(root)
}

/// Builds one of the crate's binaries, which is a WASI command as it is.
pub(crate) fn build_program(
    folder: &Path,
    name: &str,
    options: &BuildOptions,
) -> Result<BuiltModule, Error> {
    Ok(Project::open(folder, options)?.compile(CargoTarget::Binary(name))?.0)
}

/// The crates with tasks that a module depends on, directly or not, by name.
type TaskCrates = BTreeMap<String, Artifact>;

/// Builds `target` into a component with no embedded modules yet, and lists all that Cargo made.
fn compile_module(
    project: &Project,
    target: CargoTarget,
) -> Result<(BuiltModule, Vec<Artifact>), Error> {
    let (core, artifacts) = project.compile(target)?;
    if let Some((module, name)) = adapter::unknown_import(&core.wasm) {
        let krate = artifacts.iter().find(|it| it.mentions(&name)).map(|it| it.package.as_str());
        let culprit = krate.map_or("the project".into(), |it| blame::describe(project.folder, it));
        return Err(Error::UnknownImport { culprit, module, name });
    }
    Ok((BuiltModule { wasm: adapter::component(&core.wasm)?, ..core }, artifacts))
}

fn task_crates(artifacts: &[Artifact]) -> Result<TaskCrates, Error> {
    let mut crates = TaskCrates::new();
    for artifact in artifacts.iter().filter(|it| it.has_tasks()) {
        if let Some(other) = crates.insert(artifact.crate_name.clone(), artifact.clone()) {
            return Err(Error::SameName { name: other.crate_name });
        }
    }
    Ok(crates)
}

/// Builds each of a project's modules once.
struct CrateModules<'a> {
    project: &'a Project<'a>,
    /// The crates with the features that the whole project enables, so that each has the same
    /// features wherever it is embedded.
    crates: &'a TaskCrates,
    artifacts: &'a [Artifact],
    built: BTreeMap<String, CrateModule>,
}

struct CrateModule {
    wasm: Vec<u8>,
    /// The names of the modules inside it, at any depth.
    inner: BTreeSet<String>,
}

impl CrateModules<'_> {
    /// Appends the modules called `names` to `wasm`, except those that are inside another of them.
    fn embed(&mut self, wasm: &mut Vec<u8>, names: &BTreeSet<String>) -> Result<(), Error> {
        names.iter().try_for_each(|name| self.build(name))?;
        let modules = Vec::from_iter(self.built.iter().filter(|(name, _)| names.contains(*name)));
        for &(name, module) in &modules {
            if !modules.iter().any(|(_, other)| other.inner.contains(name)) {
                let name = format!("kiln.module.{name}").into();
                let data = module.wasm[..].into();
                CustomSection { name, data }.append_to_component(wasm);
            }
        }
        Ok(())
    }

    fn build(&mut self, name: &str) -> Result<(), Error> {
        let unbuilt = self.crates.get(name).filter(|_| !self.built.contains_key(name));
        let Some(wanted) = unbuilt else { return Ok(()) };
        let target = CargoTarget::Dependency { wanted, in_project: self.artifacts };
        let (BuiltModule { mut wasm, .. }, artifacts) = compile_module(self.project, target)?;
        let inner = task_crates(&artifacts)?.into_keys().collect();
        self.embed(&mut wasm, &inner)?;
        self.built.insert(name.into(), CrateModule { wasm, inner });
        Ok(())
    }
}
