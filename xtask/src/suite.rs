//! `cargo xtask test`: what has no deadline runs side by side, and then the rest, a step at a time.

use std::{env, process::Command, thread};

use crate::{
    Result, cargo, faults, root, set_up_python,
    step::{run, run_aside},
};

const FORMAT: &str = "fmt --all --check";
const LINT: &str = "clippy --workspace --all-targets -- -D warnings";
const TEST: &str = "test --workspace --no-fail-fast";

/// Goes on after a step fails, so that one run shows all that is wrong.
pub fn test() -> Result {
    set_up_python()?;
    let mut failures = Vec::from_iter(set_up_browser().err());
    failures.extend(side_by_side([
        vec![cargo("test --workspace --no-run")],
        vec![cargo(FORMAT), lint_apart()],
        every_check_of("guests"),
        every_check_of("examples"),
    ]));
    failures.extend(run(&mut cargo(TEST)).err());
    for flags in [&["scenarios"][..], &["sabotage"], &["--seed=1", "--duration=45s"]] {
        failures.extend(faults(flags).err());
    }
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n")) }
}

/// Runs each list in order, on a thread of its own. Gives the failures.
fn side_by_side<const N: usize>(lists: [Vec<Command>; N]) -> Vec<String> {
    let run_all =
        |mut list: Vec<_>| Vec::from_iter(list.iter_mut().filter_map(|it| run_aside(it).err()));
    let threads = lists.map(|list| thread::spawn(move || run_all(list)));
    threads.into_iter().flat_map(|it| it.join().expect("running a step does not panic")).collect()
}

/// Cargo locks a target folder, so this has its own. Nothing in it is worth optimising.
fn lint_apart() -> Command {
    let unoptimised = r#"clippy --config=profile.dev.package."*".opt-level=0"#;
    let mut command = cargo(&LINT.replace("clippy", unoptimised));
    command.env("CARGO_TARGET_DIR", root().join("target/lint"));
    command
}

fn every_check_of(workspace: &str) -> Vec<Command> {
    let mut commands = [FORMAT, LINT, TEST].map(cargo);
    for command in &mut commands {
        command.current_dir(root().join(workspace));
    }
    commands.into()
}

/// The web page is tested in Chromium. Only root can install it, so others are told how.
fn set_up_browser() -> Result {
    let browser = env::var_os("KILN_BROWSER").unwrap_or("chromium".into());
    if Command::new(browser).arg("--version").output().is_ok() {
        return Ok(());
    }
    let install = "apt-get update -qq && apt-get install -qq -y --no-install-recommends chromium";
    run(Command::new("sh").args(["-c", install]).env("DEBIAN_FRONTEND", "noninteractive")).map_err(
        |error| format!("{error}; install Chromium, or name such a browser in KILN_BROWSER"),
    )
}
