//! `cargo xtask build | dist | test | quick | repeat | lint | faults | fuzz | demo`. Each does all its own set-up.
//!
//! The guests' compilers are set up by the first build script or test that needs them: see `crates/toolchain`.

mod dist;
mod fuzz;
mod harness;
mod nextest;
mod room;
mod step;
mod suite;
mod system;
mod tools;

use std::{
    env,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
};

use step::run;

const USAGE: &str = "usage: cargo xtask COMMAND
  build   leaves target/release/kiln ready to use
  dist    leaves an archive of it, with the service file and completions, and a wheel in target/dist
  test    runs every lint and every test
  quick   runs each crate's own tests, which start no cluster; further flags go to nextest
  repeat  COUNT [nextest's flags]: runs the chosen tests COUNT times, and counts the failures of each
  lint    runs rustfmt, clippy, rustdoc, cargo-deny, ruff and mypy
  faults  runs a cluster under load and seeded faults: --seed S --duration 60s [--nodes N --shards K];
          `faults --help` shows the directed tests and the rest
  fuzz    TARGET [libFuzzer's flags]: fuzzes for five minutes, and renews the kept corpus;
          `fuzz list` names the targets
  demo    runs and checks a release build on a local cluster; further flags go to bench/run.py";

/// About twenty seconds' work.
const DEMO_TASKS_PER_SLOT: usize = 800;
/// The `box` profile's load of everyday tasks, for each of its slots.
const DEMO_EVERYDAY_TASKS_PER_SLOT_PER_S: f64 = 83.0 / 24.0;

type Result = std::result::Result<(), String>;

fn main() -> ExitCode {
    let args: Vec<_> = env::args().skip(1).collect();
    let result = match args.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["build"] => build(),
        ["dist"] => dist::dist(),
        ["test"] => suite::test(),
        ["quick", ref flags @ ..] => suite::quick(flags),
        ["repeat", count, ref flags @ ..] => nextest::repeat(count, flags),
        ["lint"] => suite::lint(),
        ["faults", ref flags @ ..] => harness::faults(flags),
        ["fuzz", target, ref flags @ ..] => fuzz::fuzz(target, flags),
        ["demo", ref flags @ ..] => demo(flags),
        _ => Err(USAGE.into()),
    };
    result
        .inspect_err(|error| eprintln!("{error}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn build() -> Result {
    run(cargo("build --release --package kiln-cli").env("CARGO_TARGET_DIR", root().join("target")))?;
    if let Err(error) = tools::set_up_python() {
        eprintln!("warning: kiln is built, but the scripts in bench/ will not run: {error}");
    }
    Ok(())
}

fn demo(flags: &[&str]) -> Result {
    system::install(&[system::PIP])?;
    tools::set_up_python()?;
    build()?;
    let cores = std::thread::available_parallelism().map_or(2, usize::from);
    // Three nodes are the fewest that survive a loss. A quarter of the cores is left for Kiln.
    let nodes = (cores / 4).clamp(3, 8);
    let slots = (cores * 3 / 4 / nodes).max(1);
    let computing = (nodes * slots).min(cores * 3 / 4).max(1);
    let tasks = DEMO_TASKS_PER_SLOT * computing;
    let everyday_per_s = DEMO_EVERYDAY_TASKS_PER_SLOT_PER_S * computing as f64;
    eprintln!(
        "A release build of {tasks} tasks beside everyday jobs, on {nodes} nodes of {slots} slots; \
         then a rebuild after a 1% change."
    );
    run(python()
        .args(["bench/run.py", "release", "rebuild"])
        .args([format!("--nodes={nodes}"), format!("--slots={slots}")])
        .args([format!("--tasks={tasks}"), format!("--background-per-s={everyday_per_s:.1}")])
        .args(flags))?;
    eprintln!(
        "Every answer was right, and the cluster is stopped. `ratio` is the build's time over that \
         of a simulated farm with no overhead."
    );
    Ok(())
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name("")
}

fn python() -> Command {
    let mut command = Command::new("python3");
    command.current_dir(root()).env("PYTHONPATH", root().join("target/python"));
    command
}

fn cargo(words: &str) -> Command {
    let mut command = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    command.current_dir(root()).env("PATH", tools::search_path()).args(words.split(' '));
    forget_own_package(&mut command);
    command
}

/// These describe xtask itself. Build scripts that watch them would run again for nothing.
fn forget_own_package(command: &mut Command) {
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
}
