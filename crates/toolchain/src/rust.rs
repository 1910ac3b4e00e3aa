//! Compiles a Rust crate to core WebAssembly.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::Value;

use crate::{Error, Guest, Messages, TARGET, command, component, io_error, setup};

/// Builds the library in `folder`, in its own workspace's `target`.
pub(crate) fn build(folder: &Path, messages: Messages) -> Result<Guest, Error> {
    let built = messages.compile(
        command("cargo")
            .current_dir(folder)
            // Asking for the crate's type here leaves it an ordinary library for its own tests.
            .args(["rustc", "--release", "--lib", "--crate-type=cdylib", "--target", TARGET])
            .arg("--message-format=json-render-diagnostics")
            .env("RUSTC", setup::rustc()?)
            // With a heap to start from, a small task never grows its memory. Growing and shrinking
            // it changes a mapping, which interrupts every core that runs one of the node's threads.
            .env("RUSTFLAGS", "-Ctarget-feature=+simd128 -Clink-arg=--initial-heap=131072")
            // Stripping symbols would take the names out of backtraces.
            .env("CARGO_PROFILE_RELEASE_STRIP", "debuginfo"),
    )?;
    let artifact = built.lines().rev().find_map(wasm_artifact);
    let artifact = artifact.ok_or_else(|| Error::NotAProject { folder: folder.into() })?;
    let (core, mut sources) = read_artifact(&artifact)?;
    sources.push(folder.join("Cargo.toml"));
    Ok(Guest { wasm: component(&core)?, sources })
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
