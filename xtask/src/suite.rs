//! `cargo xtask test`, `quick` and `lint`.
//!
//! In the whole suite, what has no deadline runs side by side. The rest follows, with no heavy work beside it.
//! nextest runs the tests, and `.config/nextest.toml` says which are in each step.

use std::{
    env,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
};

use crate::{
    Result, cargo, harness, nextest, python, room, root,
    step::{self, run_aside},
    system::{self, is_root},
    tools,
};

const INCREMENTAL: &str = "CARGO_INCREMENTAL";
const FORMAT: &str = "fmt --all --check";
const CLIPPY: &str = "--workspace --all-targets -- -D warnings";
/// Guests are compiled to WebAssembly, so they are outside Kiln's own workspace.
const GUEST_WORKSPACES: [&str; 4] =
    ["crates/driver/guest", "testing/guests", "bench/replay/guest", "examples"];
/// A seeded run with no attacks keeps under three cores busy (`journal/checks.md`).
const CORES_FOR_TWO_RUNS: usize = 16;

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
    let install_the_rest = install_packages()?;
    tools::set_up_python()?;
    tools::set_up_nextest()?;
    // Cargo locks a target folder, and this build has other features than the tests'.
    let apart = root().join("target/faults");
    let build_sabotaged = harness::command(&apart, &["sabotage", "--only-build"]);
    let mut lanes: Vec<Lane> = vec![
        Box::new(build_and_run_patient_tests),
        Box::new(|| in_turn([harness::build(&apart), build_sabotaged])),
        Box::new(|| in_turn([compile_cpython()])),
        // Both may use apt, which takes a lock.
        Box::new(|| [in_turn(install_the_rest), Vec::from_iter(alert_rules().err())].concat()),
        Box::new(|| Vec::from_iter(tools::set_up_generators().err())),
    ];
    lanes.extend(lint_lanes());
    lanes.extend(GUEST_WORKSPACES.map(|it| Box::new(move || check_guests(it)) as Lane));
    let mut failures = side_by_side(lanes);
    failures.extend(nextest::test("parts", without_what_needs_root()).err());
    failures.extend(nextest::test("cluster", without_what_needs_root()).err());
    failures.extend(fault_tests(&apart));
    failures.extend(scripts());
    step::show_timeline();
    say_what_needed_root();
    report(failures)
}

/// Root gets back the command for the packages that no build needs, to run beside the builds.
/// Another user installs all at once, since `sudo` may ask for a password.
fn install_packages() -> std::result::Result<Option<Command>, String> {
    if !is_root() {
        system::install(&[&system::BUILD_TOOLS[..], &[system::BROWSER]].concat())?;
        return Ok(None);
    }
    system::install(&system::BUILD_TOOLS)?;
    system::plan(&[&system::FOR_ROOT[..], &[system::BROWSER]].concat())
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

fn together(commands: impl IntoIterator<Item = Command>) -> Failures {
    side_by_side(commands.into_iter().map(|it| Box::new(|| in_turn([it])) as Lane).collect())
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

/// With the harness that was built in `target`. They have deadlines, so most take turns.
fn fault_tests(target: &Path) -> Failures {
    let run = |flags: &[&str]| harness::command(target, &[&["run", "--seed=1"], flags].concat());
    let mut failures = in_turn([
        harness::command(target, &["directed"]),
        run(&["--duration=40s", "--hostile"]),
        // These two fail unless they get enough work done in their time.
        run(&["--duration=45s", "--rebuilds"]),
        run(&["--duration=45s", "--edits"]),
    ]);
    let native = is_root().then(|| run(&["--duration=25s", "--native"]));
    let light = [run(&["--duration=45s"])].into_iter().chain(native);
    let has_room = thread::available_parallelism().is_ok_and(|it| it.get() >= CORES_FOR_TWO_RUNS);
    failures.extend(if has_room { together(light) } else { in_turn(light) });
    failures
}

/// It would double the size of a build.
fn without_debug_info(mut command: Command) -> Command {
    command.env("CARGO_PROFILE_DEV_DEBUG", "0");
    command
}

fn alert_rules() -> Result {
    run_aside(tools::promtool()?.args(["test", "rules", "docs/monitoring/alerts.test.yml"]))
}

/// These mostly wait, and none fails for being late, so they run together.
fn scripts() -> Failures {
    let mut scripts = vec![script("tools/test_carry.py")];
    if is_root() {
        let mut toolchain_cases = script("testing/toolchain_cases.py");
        toolchain_cases.arg("--gcc");
        scripts.extend([toolchain_cases, script("testing/known-bugs/run.py")]);
    }
    together(scripts)
}

/// The test `interpreter` would do this itself, but only once all the tests were built.
fn compile_cpython() -> Command {
    cargo_apart("cpython", "run", "--quiet --package=kiln-python --example=cpython")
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
        let mut doc = cargo_apart(
            "lint",
            "doc",
            "--workspace --keep-going --no-deps --document-private-items",
        );
        doc.env("RUSTDOCFLAGS", "-D warnings");
        in_turn([cargo(FORMAT), cargo_apart("lint", "clippy", CLIPPY), doc])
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

/// Cargo locks a target folder, so this uses `target/FOLDER`. Nothing in it is worth optimising.
fn cargo_apart(folder: &str, subcommand: &str, flags: &str) -> Command {
    let unoptimised = r#"--config=profile.dev.package."*".opt-level=0"#;
    let mut command = cargo(&format!("{subcommand} {unoptimised} {flags}"));
    command.env("CARGO_TARGET_DIR", root().join("target").join(folder));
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
