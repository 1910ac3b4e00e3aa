//! `cargo xtask test`, `quick` and `lint`.
//!
//! In the whole suite, what has no deadline runs side by side, and then the rest, a step at a time.
//! nextest runs the tests, and `.config/nextest.toml` says which are in each step.

use std::{
    env, fs,
    os::unix::{fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use crate::{
    Result, cargo, harness, nextest, python, room, root,
    step::{run, run_aside},
    tools,
};

const INCREMENTAL: &str = "CARGO_INCREMENTAL";
const FORMAT: &str = "fmt --all --check";
const CLIPPY: &str = "--workspace --all-targets -- -D warnings";
/// Guests are compiled to WebAssembly, so they are outside Kiln's own workspace.
const GUEST_WORKSPACES: [&str; 4] =
    ["crates/driver/guest", "testing/guests", "bench/replay/guest", "examples"];

type Failures = Vec<String>;
type Lane<'a> = Box<dyn FnOnce() -> Failures + Send + 'a>;

/// Goes on after a step fails, so that one run shows all that is wrong. It ends with the
/// message of each failure.
pub fn test() -> Result {
    // Incremental builds would take more room than all the rest. The variable reaches every build below.
    if env::var_os(INCREMENTAL).is_none() {
        let this = env::current_exe().map_err(|error| error.to_string())?;
        return Err(Command::new(this).arg("test").env(INCREMENTAL, "0").exec().to_string());
    }
    room::require()?;
    tools::require_pinned_rust()?;
    let install_browser = tools::plan_browser()?;
    tools::set_up_python()?;
    tools::set_up_nextest()?;
    // Cargo locks a target folder, and this build has other features than the tests'.
    let apart = root().join("target/faults");
    let build_sabotaged = harness::command(&apart, &["sabotage", "--only-build"]);
    let mut lanes: Vec<Lane> = vec![
        Box::new(build_and_run_patient_tests),
        Box::new(|| in_turn([harness::build(&apart), build_sabotaged])),
        // Both may use apt, which takes a lock.
        Box::new(|| [in_turn(install_browser), Vec::from_iter(alert_rules().err())].concat()),
        Box::new(|| Vec::from_iter(tools::set_up_generators().err())),
    ];
    lanes.extend(lint_lanes());
    lanes.extend(GUEST_WORKSPACES.map(|it| Box::new(move || check_guests(it)) as Lane));
    let mut failures = side_by_side(lanes);
    failures.extend(nextest::test("parts", without_what_needs_root()).err());
    failures.extend(nextest::test("cluster", without_what_needs_root()).err());
    failures.extend(in_turn([script("tools/test_carry.py")]));
    let toolchain_cases = || run_aside(script("testing/toolchain_cases.py").arg("--gcc"));
    failures.extend(is_root().then(toolchain_cases).and_then(Result::err));
    failures.extend(fault_tests(&apart));
    failures.extend(is_root().then(known_bugs).and_then(Result::err));
    say_what_needed_root();
    report(failures)
}

/// Each crate's own tests. `flags` go to nextest.
pub fn quick(flags: &[&str]) -> Result {
    tools::set_up_nextest()?;
    let tested = nextest::test("parts", &[without_what_needs_root(), flags].concat());
    say_what_needed_root();
    tested
}

/// Flags for nextest. The tests of native commands make cgroups, and act as other users.
fn without_what_needs_root() -> &'static [&'static str] {
    if is_root() {
        &[]
    } else {
        &["--filterset", "not (binary(=native) | test(/^(native|ninja)::/))"]
    }
}

fn say_what_needed_root() {
    if !is_root() {
        eprintln!(
            "xtask: NOT RUN: the tests of native commands and the scripts of open bugs, which need root"
        );
    }
}

/// If that cannot be told, the tests are run, and say for themselves what they lack.
fn is_root() -> bool {
    fs::metadata("/proc/self").map_or(true, |it| it.uid() == 0)
}

pub fn lint() -> Result {
    tools::require_pinned_rust()?;
    report(side_by_side(lint_lanes()))
}

fn report(failures: Failures) -> Result {
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n")) }
}

fn side_by_side(lanes: Vec<Lane>) -> Failures {
    thread::scope(|scope| {
        let threads = Vec::from_iter(lanes.into_iter().map(|lane| scope.spawn(lane)));
        threads.into_iter().flat_map(|it| it.join().expect("a step does not panic")).collect()
    })
}

fn in_turn(commands: impl IntoIterator<Item = Command>) -> Failures {
    commands.into_iter().filter_map(|mut command| run_aside(&mut command).err()).collect()
}

fn build_and_run_patient_tests() -> Failures {
    let built = in_turn([cargo("test --workspace --no-run")]);
    let tested = side_by_side(vec![
        Box::new(|| Vec::from_iter(nextest::test("patient", &[]).err())),
        // nextest runs no documentation tests.
        Box::new(|| in_turn([cargo("test --workspace --no-fail-fast --doc")])),
    ]);
    [built, tested].concat()
}

/// With the harness that was built in `target`. They have deadlines, so they take turns.
fn fault_tests(target: &Path) -> Failures {
    let steps = [
        &["directed"][..],
        &["run", "--seed=1", "--duration=45s"],
        &["run", "--seed=1", "--duration=40s", "--hostile"],
        &["run", "--seed=1", "--duration=45s", "--rebuilds"],
        &["run", "--seed=1", "--duration=45s", "--edits"],
    ];
    let native = is_root().then_some(&["run", "--seed=1", "--duration=25s", "--native"][..]);
    in_turn(steps.into_iter().chain(native).map(|args| harness::command(target, args)))
}

/// It would double the size of a build.
fn without_debug_info(mut command: Command) -> Command {
    command.env("CARGO_PROFILE_DEV_DEBUG", "0");
    command
}

fn alert_rules() -> Result {
    run_aside(tools::promtool()?.args(["test", "rules", "docs/monitoring/alerts.test.yml"]))
}

/// Shows each bug that is still open. These are expected to fail.
fn known_bugs() -> Result {
    run(&mut script("testing/known-bugs/run.py"))
}

/// Runs the Python script at `path` on the binary that the tests use.
fn script(path: &str) -> Command {
    let target = env::var_os("CARGO_TARGET_DIR").map_or(root().join("target"), PathBuf::from);
    let mut command = python();
    command.arg(path).arg(target.join("debug/kiln"));
    command
}

fn lint_lanes<'a>() -> Vec<Lane<'a>> {
    let rust = || {
        let mut doc =
            cargo_apart("doc", "--workspace --keep-going --no-deps --document-private-items");
        doc.env("RUSTDOCFLAGS", "-D warnings");
        in_turn([cargo(FORMAT), cargo_apart("clippy", CLIPPY), doc])
    };
    let dependencies = || {
        tools::set_up_deny()?;
        run_aside(&mut cargo("deny check licenses bans sources"))
    };
    let python = || {
        run_aside(tools::ruff()?.args(["check", "--no-cache"]))?;
        run_aside(&mut tools::mypy()?)?;
        run_aside(tools::mypy()?.args(["--config-file", "sdk/python/mypy.ini"]))
    };
    vec![
        Box::new(rust),
        Box::new(move || Vec::from_iter(dependencies().err())),
        Box::new(move || Vec::from_iter(python().err())),
    ]
}

/// Cargo locks a target folder, so the lints have their own. Nothing in it is worth optimising.
fn cargo_apart(subcommand: &str, flags: &str) -> Command {
    let unoptimised = r#"--config=profile.dev.package."*".opt-level=0"#;
    let mut command = cargo(&format!("{subcommand} {unoptimised} {flags}"));
    command.env("CARGO_TARGET_DIR", root().join("target/lint"));
    command
}

/// Their tests run natively under plain `cargo test`, as those of a user's project do.
fn check_guests(workspace: &str) -> Failures {
    let checks = [FORMAT, &format!("clippy {CLIPPY}"), "test --workspace --no-fail-fast"];
    in_turn(checks.map(|words| {
        let mut command = without_debug_info(cargo(words));
        command.current_dir(root().join(workspace));
        // Another Cargo lists the files of the crate around this guest, and fails if a folder vanishes.
        if workspace.starts_with("crates/") {
            command.env("CARGO_TARGET_DIR", root().join("target/guest"));
        }
        command
    }))
}
