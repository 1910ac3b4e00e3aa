//! `cargo xtask test`: what has no deadline runs side by side, and then the rest, a step at a time.

use std::{collections::BTreeSet, env, path::Path, process::Command, thread};

use crate::{
    Result, cargo, harness, root, set_up_python,
    step::{run, run_aside},
};

const FORMAT: &str = "fmt --all --check";
const LINT: &str = "clippy --workspace --all-targets -- -D warnings";
const TEST: &str = "test --workspace --no-fail-fast";
/// The long integration tests that only compile or compute, and so may share the machine.
const PATIENT_TESTS: [&str; 3] = ["writing", "model", "seeds"];

type Failures = Vec<String>;

/// Goes on after a step fails, so that one run shows all that is wrong.
pub fn test() -> Result {
    set_up_python()?;
    // Cargo locks a target folder, and this build has other features than the tests'.
    let apart = root().join("target/faults");
    let build_sabotaged = || harness::command(&apart, &["sabotage", "--only-build"]);
    let lanes: [&(dyn Fn() -> Failures + Sync); 6] = [
        &build_and_run_patient_tests,
        &|| in_turn([harness::build(&apart), build_sabotaged()]),
        &|| in_turn([cargo(FORMAT), lint_apart()]),
        &|| in_turn(every_check_of("guests")),
        &|| in_turn(every_check_of("examples")),
        &|| Vec::from_iter(set_up_browser().err()),
    ];
    let mut failures = side_by_side(lanes, |lane| lane());
    failures.extend(other_tests().err());
    failures.extend(fault_tests(&apart));
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n")) }
}

fn side_by_side<T: Send>(
    items: impl IntoIterator<Item = T>,
    run: impl Fn(T) -> Failures + Sync,
) -> Failures {
    thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| run(item))));
        threads.into_iter().flat_map(|it| it.join().expect("a step does not panic")).collect()
    })
}

fn in_turn(commands: impl IntoIterator<Item = Command>) -> Failures {
    commands.into_iter().filter_map(|mut command| run_aside(&mut command).err()).collect()
}

fn build_and_run_patient_tests() -> Failures {
    let built = in_turn([cargo("test --workspace --no-run")]);
    let targets = PATIENT_TESTS.map(|name| format!("--test={name}")).into_iter();
    let tests = targets.chain(["--doc".into()]).map(|target| cargo(&format!("{TEST} {target}")));
    [built, side_by_side(tests, |test| in_turn([test]))].concat()
}

/// All unit tests, and the integration tests that are not patient. Cargo cannot be told to leave one
/// out, so the rest are named.
fn other_tests() -> Result {
    const BEFORE_NAME: &str = r#""kind":["test"],"crate_types":["bin"],"name":""#;
    let metadata = cargo("metadata --no-deps --format-version=1").output();
    let metadata = metadata.map_err(|error| format!("cargo metadata: {error}"))?.stdout;
    let metadata = String::from_utf8_lossy(&metadata);
    let mut names: BTreeSet<_> =
        metadata.split(BEFORE_NAME).skip(1).filter_map(|it| it.split('"').next()).collect();
    if !PATIENT_TESTS.iter().all(|name| names.remove(name)) {
        return Err(format!(
            "`cargo metadata` does not list {PATIENT_TESTS:?}; update {}",
            file!()
        ));
    }
    let targets = names.iter().map(|name| format!("--test={name}"));
    run(cargo(&format!("{TEST} --lib --bins")).args(targets))
}

/// With the harness that was built in `target`. They have deadlines, so they take turns.
fn fault_tests(target: &Path) -> Failures {
    let steps = [&["scenarios"][..], &["sabotage"], &["run", "--seed=1", "--duration=45s"]];
    steps.iter().filter_map(|args| run(&mut harness::command(target, args)).err()).collect()
}

/// Cargo locks a target folder, so this has its own. Nothing in it is worth optimising.
fn lint_apart() -> Command {
    let unoptimised = r#"clippy --config=profile.dev.package."*".opt-level=0"#;
    let mut command = cargo(&LINT.replace("clippy", unoptimised));
    command.env("CARGO_TARGET_DIR", root().join("target/lint"));
    command
}

fn every_check_of(workspace: &str) -> [Command; 3] {
    let mut commands = [FORMAT, LINT, TEST].map(cargo);
    for command in &mut commands {
        command.current_dir(root().join(workspace));
    }
    commands
}

/// The web page is tested in Chromium. Only root can install it, so others are told how.
fn set_up_browser() -> Result {
    let browser = env::var_os("KILN_BROWSER").unwrap_or("chromium".into());
    if Command::new(browser).arg("--version").output().is_ok() {
        return Ok(());
    }
    let install = "apt-get update -qq && apt-get install -qq -y --no-install-recommends chromium";
    run_aside(Command::new("sh").args(["-c", install]).env("DEBIAN_FRONTEND", "noninteractive"))
        .map_err(|error| {
            format!("{error}; install Chromium, or name such a browser in KILN_BROWSER")
        })
}
