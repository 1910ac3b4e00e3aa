//! Sets up the guest toolchain, and builds projects into modules.
//!
//! Everything here is safe to call from several processes at once, and from a build script.

mod adapter;
mod c;
mod rust;
mod setup;

use std::{
    ffi::OsStr,
    io::{self, BufRead, BufReader, IsTerminal, Write},
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

use setup::output;

/// The steps of a C project's build, for `kiln-python`, which puts its own steps between them.
pub mod steps {
    pub use crate::{
        adapter::component,
        c::write_bindings,
        setup::{CCompiler, cache_folder, once, output},
    };
}

/// What guests are compiled for.
pub const TARGET: &str = "wasm32-wasip1";

/// The boundary between a task and Kiln.
pub const WIT: &str = include_str!("../../../sdk/wit/kiln.wit");

/// The result of a build.
#[derive(Clone, Debug)]
pub struct BuiltModule {
    /// The module, ready to be stored and run.
    pub wasm: Vec<u8>,
    /// The files that it was built from.
    pub sources: Vec<PathBuf>,
}

impl BuiltModule {
    /// Tells Cargo, from a build script, to run the script again when the guest changes.
    pub fn rerun_if_changed(&self) {
        for source in &self.sources {
            println!("cargo::rerun-if-changed={}", source.display());
        }
    }
}

/// How to build a project.
#[derive(Clone, Debug)]
pub struct BuildOptions {
    /// Whether the compiler's messages are shown.
    pub messages: CompilerMessages,
    /// The optimisation profile for Rust.
    pub profile: BuildProfile,
    /// Cargo's `--features`.
    pub features: Vec<String>,
    /// Cargo's `--no-default-features`.
    pub no_default_features: bool,
}

impl BuildOptions {
    /// For tests and build scripts: no messages, the release profile, and the default features.
    pub const QUIET: Self = Self {
        messages: CompilerMessages::Kept,
        profile: BuildProfile::Release,
        features: Vec::new(),
        no_default_features: false,
    };
}

/// The optimisation profile for Rust. The two profiles give different modules, which cannot reuse
/// each other's results.
#[derive(Clone, Copy, Debug)]
pub enum BuildProfile {
    /// The project's release profile, without the settings that make each edit slow to build.
    Quick,
    /// The project's release profile as it is.
    Release,
}

/// What becomes of a compiler's progress, warnings and errors.
#[derive(Clone, Copy, Debug)]
pub enum CompilerMessages {
    /// They go to standard error as they come.
    Shown,
    /// They are kept for the error, if there is one.
    Kept,
}

impl CompilerMessages {
    /// Runs a compiler, and returns its standard output. If it fails, `explain` is given its
    /// messages, and may turn them into a better error.
    fn compile(
        self,
        compiler: &mut Command,
        explain: impl FnOnce(&str) -> Option<Error>,
    ) -> Result<String, Error> {
        let Self::Shown = self else { return output(compiler) };
        if io::stderr().is_terminal() {
            compiler.env("CARGO_TERM_COLOR", "always");
        }
        let failed = io_error(compiler.get_program().to_owned());
        let mut shown = String::new();
        let ended =
            compiler.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().and_then(|mut child| {
                let lines = child.stderr.take().map(|stderr| BufReader::new(stderr).split(b'\n'));
                std::thread::scope(|scope| {
                    scope.spawn(|| {
                        for line in lines.into_iter().flatten().map_while(Result::ok) {
                            let line = String::from_utf8_lossy(&line) + "\n";
                            // Cargo runs once for each module, so hide its "Finished" lines: the
                            // user sees one build.
                            if !line.contains("`release` profile [") {
                                note(&line);
                            }
                            shown += &line;
                        }
                    });
                    child.wait_with_output()
                })
            });
        match ended.map_err(failed)? {
            ended if ended.status.success() => Ok(String::from_utf8_lossy(&ended.stdout).into()),
            _ => Err(explain(&shown).unwrap_or(Error::NotCompiled)),
        }
    }
}

/// Builds the project in `folder` quietly, with its release profile. See [`build_with`].
pub fn build(folder: &Path) -> Result<BuiltModule, Error> {
    build_with(folder, &BuildOptions::QUIET)
}

/// Builds the Rust crate or the C files in `folder`. Sets up the compiler first, if need be.
pub fn build_with(folder: &Path, options: &BuildOptions) -> Result<BuiltModule, Error> {
    let whole = folder.canonicalize().map_err(io_error(folder))?;
    if whole.join("Cargo.toml").exists() {
        rust::build(&whole, options)
    } else if whole.join(c::ENTRYPOINTS_FILE).exists() {
        c::build(&whole, options.messages)
    } else {
        Err(Error::NotAProject { folder: folder.into() })
    }
}

/// Builds the binary called `name`, of the Rust crate in `folder`, into a WASI command.
pub fn build_program(
    folder: &Path,
    name: &str,
    options: &BuildOptions,
) -> Result<BuiltModule, Error> {
    rust::build_program(&folder.canonicalize().map_err(io_error(folder))?, name, options)
}

/// Why a guest was not built.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error(
        "no toolchain for {TARGET} could be set up; run `rustup target add {TARGET}`. {output}"
    )]
    NoToolchain { output: String },
    #[error("`{command}` failed:\n{output}")]
    Failed { command: String, output: String },
    #[error("no C compiler for WebAssembly could be set up. {output}")]
    NoCCompiler { output: String },
    #[error("cannot read the `rustflags` of Cargo's configuration: {reason}")]
    CargoConfig { reason: String },
    #[error("the project did not compile")]
    NotCompiled,
    #[error(
        "{} is not a project: it has no Cargo.toml and no {}; `kiln new` makes one",
        folder.display(),
        c::ENTRYPOINTS_FILE
    )]
    NotAProject { folder: PathBuf },
    #[error(
        "{culprit} does not build for {TARGET}, and the compiler's errors above say why. Often a \
         crate needs threads, sockets, processes, signals or a system library, which a task lacks. \
         Try `default-features = false`, or another crate"
    )]
    NotPortable { culprit: String },
    #[error(
        "{culprit} needs `{name}` from `{module}`, and a task has only Kiln's calls and WASI's; \
         turn off the feature that needs it (try `default-features = false`), or use another crate"
    )]
    UnknownImport { culprit: String, module: String, name: String },
    #[error(
        "two crates with tasks are called `{name}`, so calls cannot tell their modules apart; \
         depend on only one version of it, or rename one"
    )]
    SameName { name: String },
    #[error(
        "the module `{module}` cannot get the feature `{feature}` from the command line, since it is \
         outside the workspace; make it a member, or turn the feature on in Cargo.toml"
    )]
    FeatureOutsideWorkspace { module: String, feature: String },
    #[error("the project does not fit this version of Kiln; try `kiln new --sdk-only`: {reason}")]
    NotAComponent { reason: String },
    #[error("{}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
}

/// Writes to standard error, if it is still open.
fn note(text: &str) {
    _ = io::stderr().write_all(text.as_bytes());
}

fn io_error(path: impl AsRef<Path>) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Io { path: path.as_ref().into(), error }
}

/// The variables that Cargo and Clippy set for a build script or a test. They are meant for the host,
/// and would break a build for WebAssembly.
const HOST_SETTINGS: [&str; 8] = [
    "CARGO_BUILD_TARGET",
    "CARGO_ENCODED_RUSTFLAGS",
    "CARGO_TARGET_DIR",
    "CLIPPY_ARGS",
    "RUSTC",
    "RUSTC_WORKSPACE_WRAPPER",
    "RUSTC_WRAPPER",
    "RUSTFLAGS",
];

/// Makes a command without [`HOST_SETTINGS`].
fn command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    for name in HOST_SETTINGS {
        command.env_remove(name);
    }
    command.envs(rust::cargo_home().map(|home| ("CARGO_HOME", home))).stdin(Stdio::null());
    command
}
