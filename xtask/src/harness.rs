//! Builds and runs the fault harness, `testing/faults`.

use std::{path::Path, process::Command};

use crate::{Result, cargo, forget_own_package, root, step::run};

/// `cargo xtask faults`. Flags alone make a seeded run.
pub fn faults(flags: &[&str]) -> Result {
    let is_run = flags.first().is_none_or(|first| first.starts_with('-') && *first != "--help");
    let target = root().join("target");
    run(&mut build(&target))?;
    run(command(&target, if is_run { &["run"] } else { &[] }).args(flags))
}

/// Builds the harness in the folder `target`, and the `kiln` that it tests.
pub fn build(target: &Path) -> Command {
    let mut command = cargo("build --package kiln-cli --package kiln-faults");
    command.env("CARGO_TARGET_DIR", target);
    command
}

/// Runs the harness that was built in `target`.
pub fn command(target: &Path, args: &[&str]) -> Command {
    let mut command = Command::new(target.join("debug/kiln-faults"));
    forget_own_package(command.current_dir(root()).args(args).env("CARGO_TARGET_DIR", target));
    command
}
