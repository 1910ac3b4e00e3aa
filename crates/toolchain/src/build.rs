//! Compiles a guest crate, and wraps it as a component.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::Value;

use crate::{Error, TARGET, Toolchain, command, io_error, output};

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

/// Builds the `cdylib` crate in `folder`, in its own workspace's `target`. Sets up the toolchain
/// first, if need be.
pub fn build(folder: &Path) -> Result<Guest, Error> {
    let toolchain = Toolchain::set_up()?;
    let messages = output(
        command("cargo")
            .current_dir(folder.canonicalize().map_err(io_error(folder))?)
            .args(["build", "--release", "--lib", "--target", TARGET])
            .arg("--message-format=json-render-diagnostics")
            .env("RUSTC", &toolchain.rustc)
            // With a heap to start from, a small task never grows its memory. Growing and shrinking
            // it changes a mapping, which interrupts every core that runs one of the node's threads.
            .env("RUSTFLAGS", "-Ctarget-feature=+simd128 -Clink-arg=--initial-heap=131072")
            // Stripping symbols would take the names out of backtraces.
            .env("CARGO_PROFILE_RELEASE_STRIP", "debuginfo"),
    )?;
    let artifact = messages.lines().rev().find_map(wasm_artifact);
    let artifact = artifact.ok_or_else(|| Error::NotAGuest { folder: folder.into() })?;
    let (core, mut sources) = read_artifact(&artifact)?;
    sources.push(folder.join("Cargo.toml"));
    let wasm = wit_component::ComponentEncoder::default()
        .validate(true)
        .module(&core)
        .and_then(|mut encoder| encoder.encode())
        .map_err(|error| Error::NotAComponent { reason: format!("{error:#}") })?;
    Ok(Guest { wasm, sources })
}

fn wasm_artifact(message: &str) -> Option<PathBuf> {
    let message: Value = serde_json::from_str(message).ok()?;
    let mut files = message["filenames"].as_array()?.iter().filter_map(Value::as_str);
    files.find(|file| file.ends_with(".wasm")).map(PathBuf::from)
}

/// The core module, and the sources that Cargo lists beside it.
fn read_artifact(artifact: &Path) -> Result<(Vec<u8>, Vec<PathBuf>), Error> {
    // Another build may be rewriting both files, and holds Cargo's lock while it does.
    let lock = fs::File::open(artifact.with_file_name(".cargo-lock"));
    if let Ok(lock) = &lock {
        lock.lock().map_err(io_error(artifact))?;
    }
    let core = fs::read(artifact).map_err(io_error(artifact))?;
    let rule = fs::read_to_string(artifact.with_extension("d")).unwrap_or_default();
    let listed = rule.split_once(": ").map_or("", |(_, listed)| listed).replace("\\ ", "\0");
    Ok((core, listed.split_whitespace().map(|path| path.replace('\0', " ").into()).collect()))
}
