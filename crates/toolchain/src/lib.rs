//! Sets up the guest toolchain, and builds guest crates into components.
//!
//! Everything here is safe to call from several processes at once, and from a build script.

mod build;
mod setup;

use std::{
    io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
};

pub use build::{Guest, build};
pub use setup::Toolchain;

/// What guests are compiled for.
pub const TARGET: &str = "wasm32-unknown-unknown";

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
    #[error(
        "{} builds no WebAssembly; give its Cargo.toml `[lib] crate-type = [\"cdylib\"]`",
        folder.display()
    )]
    NotAGuest { folder: PathBuf },
    #[error("the guest is not a Kiln module; it must use `kiln` and import nothing else: {reason}")]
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
fn command(program: &str) -> Command {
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
