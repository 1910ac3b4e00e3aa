//! Sets up the guest toolchain, and builds projects into modules.
//!
//! Everything here is safe to call from several processes at once, and from a build script.

mod c;
mod rust;
mod setup;

use std::{
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

/// What guests are compiled for.
pub const TARGET: &str = "wasm32-unknown-unknown";

/// The boundary between a task and Kiln.
pub const WIT: &str = include_str!("../../../wit/kiln.wit");

/// A guest, built.
#[derive(Clone, Debug)]
pub struct Guest {
    /// The component, ready to be stored and run.
    pub wasm: Vec<u8>,
    /// The files that it was built from.
    pub sources: Vec<PathBuf>,
}

impl Guest {
    /// Tells Cargo, from a build script, to run the script again when the guest changes.
    pub fn rerun_if_changed(&self) {
        for source in &self.sources {
            println!("cargo::rerun-if-changed={}", source.display());
        }
    }
}

/// What becomes of a compiler's progress, warnings and errors.
#[derive(Clone, Copy, Debug)]
pub enum Messages {
    /// They go to standard error as they come.
    Shown,
    /// They are kept for the error, if there is one.
    Kept,
}

impl Messages {
    /// Runs a compiler, and gives its standard output.
    fn compile(self, compiler: &mut Command) -> Result<String, Error> {
        match self {
            Self::Kept => output(compiler),
            Self::Shown => output(compiler.stderr(Stdio::inherit())).map_err(|error| match error {
                Error::Failed { .. } => Error::NotCompiled,
                error => error,
            }),
        }
    }
}

/// Builds the project in `folder` quietly. See [`build_with`].
pub fn build(folder: &Path) -> Result<Guest, Error> {
    build_with(folder, Messages::Kept)
}

/// Builds the Rust crate or the C files in `folder`. Sets up the compiler first, if need be.
pub fn build_with(folder: &Path, messages: Messages) -> Result<Guest, Error> {
    let whole = folder.canonicalize().map_err(io_error(folder))?;
    if whole.join("Cargo.toml").exists() {
        rust::build(&whole, messages)
    } else if whole.join(c::ENTRYPOINTS_FILE).exists() {
        c::build(&whole, messages)
    } else {
        Err(Error::NotAProject { folder: folder.into() })
    }
}

/// Wraps core WebAssembly that was linked with the boundary's bindings.
fn component(core: &[u8]) -> Result<Vec<u8>, Error> {
    wit_component::ComponentEncoder::default()
        .validate(true)
        .module(core)
        .and_then(|mut encoder| encoder.encode())
        .map_err(|error| Error::NotAComponent { reason: format!("{error:#}") })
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
    #[error("no C compiler for WebAssembly could be set up; install Zig. {output}")]
    NoCCompiler { output: String },
    #[error("the project did not compile")]
    NotCompiled,
    #[error(
        "{} is not a project: it has no Cargo.toml and no {}; `kiln new` makes one",
        folder.display(),
        c::ENTRYPOINTS_FILE
    )]
    NotAProject { folder: PathBuf },
    #[error(
        "the project imports something that Kiln does not offer, such as JavaScript or WASI; \
         turn off the dependency or the feature that wants it: {reason}"
    )]
    NotAComponent { reason: String },
    #[error("{}: {error}", path.display())]
    Io { path: PathBuf, error: io::Error },
}

fn io_error(path: impl AsRef<Path>) -> impl FnOnce(io::Error) -> Error {
    move |error| Error::Io { path: path.as_ref().into(), error }
}

/// The folder of a guest in this repository's `guests/`, for tests and build scripts.
pub fn repository_guest(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../guests").join(name)
}

/// A command without the settings that Cargo and Clippy give to a build script or a test, which
/// are meant for the host.
fn command(program: impl AsRef<OsStr>) -> Command {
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
    let mut command = Command::new(program);
    for name in HOST_SETTINGS {
        command.env_remove(name);
    }
    command.stdin(Stdio::null());
    command
}

/// Runs a command to its end, and gives its standard output.
fn output(command: &mut Command) -> Result<String, Error> {
    let output = command.output().map_err(io_error(command.get_program()))?;
    if !output.status.success() {
        let command = command.get_program().to_string_lossy().into();
        return Err(Error::Failed {
            command,
            output: String::from_utf8_lossy(&output.stderr).into(),
        });
    }
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
