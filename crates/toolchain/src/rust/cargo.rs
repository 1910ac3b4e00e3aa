//! Runs Cargo on one crate of a project, in a way that gives the same bytes in any folder.

use std::{
    collections::BTreeMap,
    env,
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use cargo_config2::{Config, ResolveOptions};
use serde_json::Value;

use super::{artifact::Artifact, blame::blame, debug_info, target_folder::TargetFolder};
use crate::{
    BuildOptions, BuildProfile, BuiltModule, Error, HOST_SETTINGS, TARGET, command, io_error, note,
    output,
    setup::{CCompiler, cargo},
};

/// A project's folder, and the Cargo workspace that it is in.
pub(super) struct Project<'a> {
    pub folder: &'a Path,
    options: &'a BuildOptions,
    workspace_root: PathBuf,
    /// The manifest of each member of the workspace, by its package id.
    members: BTreeMap<String, String>,
    /// The `rustflags` of Cargo's configuration, which Kiln's own would otherwise hide.
    rustflags: Vec<String>,
    c_compiler: Option<CCompiler>,
    target_folder: TargetFolder,
}

/// What to build.
#[derive(Clone, Copy)]
pub(super) enum CargoTarget<'a> {
    /// The project's own library, as a module.
    Library,
    /// One of the project's dependencies, as a module.
    Dependency {
        wanted: &'a Artifact,
        /// All that Cargo made for the project's own library.
        in_project: &'a [Artifact],
    },
    /// One of the project's binaries.
    Binary(&'a str),
}

impl<'a> Project<'a> {
    pub(super) fn open(folder: &'a Path, options: &'a BuildOptions) -> Result<Self, Error> {
        let ask = ["metadata", "--no-deps", "--format-version=1"];
        let metadata = output(command("cargo").current_dir(folder).args(ask))?;
        let metadata: Value = serde_json::from_str(&metadata).unwrap_or_default();
        let member =
            |it: &Value| Some((it["id"].as_str()?.into(), it["manifest_path"].as_str()?.into()));
        let members = metadata["packages"].as_array().into_iter().flatten().filter_map(member);
        let workspace_root = metadata["workspace_root"].as_str().map_or(folder, Path::new);
        let configured = metadata["target_directory"].as_str().map(PathBuf::from);
        let configured = configured.unwrap_or_else(|| workspace_root.join("target"));
        Ok(Self {
            folder,
            options,
            workspace_root: workspace_root.into(),
            members: members.collect(),
            rustflags: configured_rustflags(folder)?,
            c_compiler: c_compiler(folder)?,
            target_folder: TargetFolder::open(&configured, workspace_root, options.messages)?,
        })
    }

    /// Builds `target`. Returns the core module, and every artifact that Cargo made for it.
    pub(super) fn compile(
        &self,
        target: CargoTarget,
    ) -> Result<(BuiltModule, Vec<Artifact>), Error> {
        let mut cargo = cargo(self.folder, "rustc")?;
        cargo.arg("--message-format=json-render-diagnostics");
        self.target_folder.offer_to(&mut cargo);
        self.choose_profile(&mut cargo);
        self.choose_target(&mut cargo, target);
        if let Some(compiler) = &self.c_compiler {
            compiler.offer_to(&mut cargo);
        }
        let build = || self.options.messages.compile(&mut cargo, |it| blame(self.folder, it));
        let built = self.target_folder.during(build)?;
        let artifacts: Vec<_> = built.lines().filter_map(Artifact::parse).flatten().collect();
        let module = artifacts.iter().rfind(|it| it.path.extension() == Some("wasm".as_ref()));
        let module = module.ok_or_else(|| Error::NotAProject { folder: self.folder.into() })?;
        if let CargoTarget::Dependency { wanted, in_project } = target {
            self.check_features(wanted, in_project, &artifacts)?;
        }
        let (linked, mut sources) = read_module(&module.path)?;
        let wants_debug_info = artifacts.iter().any(Artifact::has_guest_debug_information);
        // A later step reports a module that is malformed.
        let wasm = debug_info::normalise(&linked, wants_debug_info).unwrap_or(linked);
        sources.push(self.folder.join("Cargo.toml"));
        Ok((BuiltModule { wasm, sources }, artifacts))
    }

    /// Cargo takes no features for a package outside the workspace. So this fails if the project
    /// has one, in `wanted` or anything that it uses, that is missing from what was `built`.
    fn check_features(
        &self,
        wanted: &Artifact,
        in_project: &[Artifact],
        built: &[Artifact],
    ) -> Result<(), Error> {
        if self.members.contains_key(&wanted.package_id) {
            return Ok(());
        }
        let missing = built.iter().filter(|it| it.is_for_guest()).find_map(|built| {
            let is_same = |it: &&Artifact| it.is_for_guest() && it.package_id == built.package_id;
            let mut features = in_project.iter().find(is_same)?.features.iter();
            Some(format!("{}/{}", built.package, features.find(|it| !built.features.contains(it))?))
        });
        let module = wanted.package.clone();
        missing.map_or(Ok(()), |feature| Err(Error::FeatureOutsideWorkspace { module, feature }))
    }

    fn choose_profile(&self, cargo: &mut Command) {
        let mut flags = vec![
            "-Ctarget-feature=+simd128".into(),
            // With a heap to start from, a small task never grows its memory. Growing and shrinking
            // it changes a mapping, which interrupts every core that runs one of the node's threads.
            "-Clink-arg=--initial-heap=131072".into(),
        ];
        // Panics name their files, so these folders' names would otherwise be in the module.
        // The variables are for `c-compiler.sh`.
        let folders = [
            (Some(self.workspace_root.clone()), "", "KILN_WORKSPACE"),
            (cargo_home().map(Into::into), "/cargo", "KILN_CARGO_HOME"),
            (Some(self.target_folder.path().into()), "target", "KILN_TARGET_FOLDER"),
        ];
        for (folder, shown_as, variable) in folders {
            let Some(folder) = folder else { continue };
            flags.push(format!("--remap-path-prefix={}={shown_as}", folder.display()));
            cargo.env(variable, folder);
        }
        flags.extend(self.rustflags.iter().cloned());
        cargo.arg("--release").env("CARGO_ENCODED_RUSTFLAGS", flags.join("\x1f"));
        // Stripping would take the names and the lines out of backtraces.
        cargo.env("CARGO_PROFILE_RELEASE_STRIP", "none");
        match self.options.profile {
            // CI often sets `CARGO_INCREMENTAL`, and must still get the same bytes as everyone else.
            BuildProfile::Quick => cargo
                .env("CARGO_INCREMENTAL", "1")
                .env("CARGO_PROFILE_RELEASE_LTO", "false")
                .env("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "256"),
            BuildProfile::Release => cargo.env_remove("CARGO_INCREMENTAL"),
        };
    }

    /// Adds the arguments that select `target`. They end after `--`, so arguments for rustc may
    /// follow.
    fn choose_target(&self, cargo: &mut Command, target: CargoTarget) {
        match target {
            CargoTarget::Library | CargoTarget::Binary(_) => {
                cargo.args(self.options.features.iter().map(|it| format!("--features={it}")));
                cargo.args(self.options.no_default_features.then_some("--no-default-features"));
            }
            // Cargo builds a workspace member without the features that other members enable for
            // it, so pass those explicitly. A package outside the workspace gets the features that
            // the workspace enables by default.
            CargoTarget::Dependency { wanted: Artifact { package_id, features, .. }, .. } => {
                cargo.args(["--package", package_id]);
                if let Some(manifest) = self.members.get(package_id) {
                    // Cargo's first resolver gives features only to the package of this manifest.
                    cargo.args(["--manifest-path", manifest]);
                    cargo.args(["--no-default-features", "--features", &features.join(",")]);
                }
            }
        }
        match target {
            CargoTarget::Binary(name) => cargo.args(["--bin", name, "--"]),
            // Setting the crate type here, and not in Cargo.toml, leaves it an ordinary library for
            // its own tests. Only this crate gets the `cfg`, so `#[kiln::task]` leaves out the
            // tasks of its dependencies.
            _ => cargo.args(["--lib", "--crate-type=cdylib", "--", "--cfg=kiln_module"]),
        };
    }
}

/// Those of the environment are left out, since they are meant for the host.
fn configured_rustflags(folder: &Path) -> Result<Vec<String>, Error> {
    let is_for_guests = |(name, _): &(OsString, _)| !HOST_SETTINGS.iter().any(|it| name == it);
    let options = ResolveOptions::default().env(env::vars_os().filter(is_for_guests));
    let flags = Config::load_with_options(folder, options).and_then(|it| it.rustflags(TARGET));
    let flags = flags.map_err(|error| Error::CargoConfig { reason: error.to_string() })?;
    Ok(flags.map(|it| it.flags).unwrap_or_default())
}

/// It has no symlinks, since the compiler would otherwise know its files by two paths.
pub(crate) fn cargo_home() -> Option<&'static Path> {
    static HOME: LazyLock<Option<PathBuf>> = LazyLock::new(|| {
        let named = env::var_os("CARGO_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
        let home = named.or_else(|| Some(env::home_dir()?.join(".cargo")))?;
        home.canonicalize().or_else(|_| std::path::absolute(home)).ok()
    });
    HOME.as_deref()
}

/// Sets a C compiler up only for a project that may need one. Some that use the `cc` crate compile
/// nothing for WebAssembly, so a failure here is only a warning.
fn c_compiler(folder: &Path) -> Result<Option<CCompiler>, Error> {
    if !CCompiler::is_ready() {
        let crates = output(cargo(folder, "tree")?.args(["--edges=no-dev", "--prefix=none"]));
        if !crates.is_ok_and(|crates| crates.lines().any(|line| line.starts_with("cc v"))) {
            return Ok(None);
        }
    }
    Ok(CCompiler::set_up().inspect_err(|error| note(&format!("warning: {error}\n"))).ok())
}

/// The core module, and the sources that Cargo lists beside it.
fn read_module(artifact: &Path) -> Result<(Vec<u8>, Vec<PathBuf>), Error> {
    let core = fs::read(artifact).map_err(io_error(artifact))?;
    let rule = fs::read_to_string(artifact.with_extension("d")).unwrap_or_default();
    let listed = rule.split_once(": ").map_or("", |(_, listed)| listed).replace("\\ ", "\0");
    Ok((core, listed.split_whitespace().map(|path| path.replace('\0', " ").into()).collect()))
}
