//! `cargo xtask build | test | faults | demo`. Each does all its own set-up.
//!
//! The guests' compilers are set up by the first build script or test that needs them: see `crates/toolchain`.

mod harness;
mod step;
mod suite;

use std::{
    env,
    path::{Path, PathBuf},
    process::{Command, ExitCode, Stdio},
};

use step::run;

const USAGE: &str = "usage: cargo xtask COMMAND
  build   leaves target/release/kiln ready to use
  test    runs rustfmt, clippy and every test
  faults  runs a cluster under load and seeded faults: --seed S --duration 60s [--nodes N --shards K];
          `faults --help` shows the directed tests and the rest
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
        ["test"] => suite::test(),
        ["faults", ref flags @ ..] => harness::faults(flags),
        ["demo", ref flags @ ..] => demo(flags),
        _ => Err(USAGE.into()),
    };
    result
        .inspect_err(|error| eprintln!("{error}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn build() -> Result {
    run(cargo("build --release --package kiln-cli").env("CARGO_TARGET_DIR", root().join("target")))?;
    if let Err(error) = set_up_python() {
        eprintln!("warning: kiln is built, but the scripts in bench/ will not run: {error}");
    }
    Ok(())
}

fn demo(flags: &[&str]) -> Result {
    set_up_python()?;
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

/// Installs what `bench/check.py` imports under `target/`, unless Python has it already.
fn set_up_python() -> Result {
    let check = python().args(["-c", "import blake3"]).stderr(Stdio::null()).status();
    if check.map_err(|error| format!("python3: {error}; install Python 3.9 or later"))?.success() {
        return Ok(());
    }
    run(python()
        .args(["-m", "pip", "install", "--quiet", "--upgrade", "--target=target/python"])
        .arg("--requirement=bench/requirements.txt"))
    .map_err(|error| format!("{error}; install pip, or Python's blake3 package"))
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
    forget_own_package(command.current_dir(root()).args(words.split(' ')));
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
