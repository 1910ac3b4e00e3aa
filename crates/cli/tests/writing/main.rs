//! Does what a task's author does: makes projects, builds them and runs them on real nodes.
//!
//! These are apart from the tests in `cluster`, whose timing their compilers would disturb.
#![allow(clippy::unwrap_used)]

mod c_projects;
mod examples;
mod game;
#[allow(dead_code, reason = "the tests in `cluster` use the rest")]
#[path = "../cluster/harness/mod.rs"]
mod harness;
mod misuse;
mod modules;
mod rebuilding;
mod running;
mod tutorial;

use std::{
    path::{Path, PathBuf},
    process::Command,
};

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Gives standard output. There is no deadline, since a compiler may have to be set up first.
#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// A command without the variables that Cargo gives to a test, as it would be in a user's shell.
fn as_a_user(program: &str) -> Command {
    let mut command = Command::new(program);
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        let is_ours = ["CARGO_PKG_", "CARGO_MANIFEST_", "CARGO_TARGET_", "KILN_"];
        if is_ours.iter().any(|prefix| text.starts_with(prefix)) {
            command.env_remove(&name);
        }
    }
    command.env("CARGO_TERM_COLOR", "never");
    command
}
