//! Shows that each checker can fail: breaks one mechanism of Kiln at a time, and sees it caught.
//!
//! The switches are in none of Kiln's sources. They are written into a scratch copy, which is built
//! under another name and version, so that Cargo can never take it for the real one.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::{check::Promise, cluster::Kiln, scenarios, traces::files_in};

const BINARY: &str = "kiln-sabotaged";
const VARIABLE: &str = "KILN_SABOTAGE";

struct Sabotage {
    name: &'static str,
    /// Each is a file, some text that it has once, and code to run after that text.
    edits: &'static [(&'static str, &'static str, &'static str)],
    scenario: &'static str,
    breaks: Promise,
}

const ALL: [Sabotage; 5] = [
    Sabotage {
        name: "the fence",
        edits: &[(
            "crates/ledger/src/attempts.rs",
            "fn act(&mut self, Act { attempt, action }: Act) {",
            "if let Action::Finish(report) = &action
                && self.task(attempt.task).is_some_and(|task| task.outcome().is_none())
            { return self.finish(attempt, report.clone()) }",
        )],
        scenario: "a_zombies_result_is_refused_even_if_it_comes_first",
        breaks: Promise::OneAttempt,
    },
    Sabotage {
        name: "the second copy",
        edits: &[
            (
                "crates/store/src/cluster/ship.rs",
                "async fn pass(&mut self, mut untried: Vec<&NodeInfo>) -> bool {",
                "if self.own.is_some() { untried.truncate(1); self.goal.least = 1 }",
            ),
            ("crates/ledger/src/roster.rs", "receipts: &[Receipt]) -> bool {", "return true"),
        ],
        scenario: "a_joined_result_outlives_the_node_that_made_it",
        breaks: Promise::DurableJoin,
    },
    Sabotage {
        name: "the hash check",
        edits: &[(
            "crates/format/src/record.rs",
            "fn verifies(self, hash: &Hash, record: &[u8]) -> bool {",
            "if matches!(self, Self::Chunk) { return true }",
        )],
        scenario: "a_corrupt_chunk_is_fetched_elsewhere",
        breaks: Promise::TrueBytes,
    },
    Sabotage {
        name: "the start permit",
        edits: &[(
            "crates/worker/src/lease.rs",
            "fn lets_start(&self, now: Duration) -> bool {",
            "return self.lets_run(now)",
        )],
        scenario: "attempts_in_flight_to_a_paused_node_never_start",
        breaks: Promise::BoundedCancel,
    },
    Sabotage {
        name: "the restart",
        edits: &[("crates/ledger/src/attempts.rs", "member.health = health;", "return")],
        scenario: "a_killed_nodes_tasks_restart_in_time",
        breaks: Promise::NothingLost,
    },
];

pub fn run_all(dir: &Path) -> Result<()> {
    let (program, missed) = (build()?, Mutex::new(Vec::new()));
    scenarios::side_by_side(&ALL, |sabotage| match sabotage.catch(&program, dir) {
        Ok(how) => println!("ok     without {}, {:?} fails: {how}", sabotage.name, sabotage.breaks),
        Err(error) => {
            println!("FAILED without {}: {error:#}", sabotage.name);
            missed.lock().push(sabotage.name);
        }
    });
    let missed = missed.into_inner();
    ensure!(missed.is_empty(), "nothing noticed the lack of {}", missed.join(", "));
    Ok(())
}

impl Sabotage {
    /// Gives what the checker said.
    fn catch(&self, program: &Path, dir: &Path) -> Result<String> {
        let environment = vec![(VARIABLE.into(), self.name.into())];
        let scenario = scenarios::all().into_iter().find(|it| it.name == self.scenario);
        let kiln = Kiln { program: program.into(), environment, libraries: Vec::new() };
        let verdict = scenario.context("no such scenario")?.run(&kiln, &dir.join(self.scenario))?;
        // A scenario that was cut short leaves jobs unfinished, whatever is broken.
        let is_whole = !verdict.violations.contains_key(&Promise::Enough);
        let found = verdict.violations.get(&self.breaks).filter(|_| is_whole);
        let found = found.with_context(|| format!("{:?} did not fail\n{verdict}", self.breaks))?;
        Ok(format!("{} times, such as {}", found.len(), found[0]))
    }
}

/// Shares the real build's target folder, so that only Kiln's own crates are compiled again.
pub fn build() -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
    let target = std::env::var_os("CARGO_TARGET_DIR").map_or(root.join("target"), PathBuf::from);
    let (target, copy) = (std::path::absolute(target)?, root.join("target/sabotaged"));
    let mut sources =
        ["crates", "xtask", "wit", "docs"].map(|it| files_in(&root.join(it))).concat();
    sources.extend(["Cargo.toml", "Cargo.lock", "README.md"].map(|it| root.join(it)));
    for source in sources.iter().filter(|source| source.exists()) {
        let name = source.strip_prefix(&root)?;
        let (bytes, to) = (edited(name, fs::read(source)?)?, copy.join(name));
        // A file that is left alone is not compiled again.
        if fs::read(&to).ok().as_ref() != Some(&bytes) {
            fs::create_dir_all(to.with_file_name(""))?;
            fs::write(to, bytes)?;
        }
    }
    for stale in files_in(&copy.join("crates")) {
        if !root.join(stale.strip_prefix(&copy)?).exists() {
            fs::remove_file(stale)?;
        }
    }
    if !copy.join("guests").is_symlink() {
        std::os::unix::fs::symlink(root.join("guests"), copy.join("guests"))?;
    }
    let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
    // Naming both packages gives the libraries the features that they were built with already.
    cargo.args([
        "build",
        "--quiet",
        "--package=kiln-cli",
        "--package=kiln-faults",
        "--bin",
        BINARY,
    ]);
    let status = cargo.current_dir(copy).env("CARGO_TARGET_DIR", &target).status()?;
    ensure!(status.success(), "the sabotaged copy does not build; update the edits in {}", file!());
    Ok(target.join("debug").join(BINARY))
}

fn edited(name: &Path, bytes: Vec<u8>) -> Result<Vec<u8>> {
    let mut changes = vec![
        ("Cargo.toml", "[workspace.package]\nversion = \"", "9".to_owned()),
        ("crates/cli/Cargo.toml", "[[bin]]\nname = \"kiln", "-sabotaged".to_owned()),
    ];
    for Sabotage { name, edits, .. } in &ALL {
        let is_on = format!("std::env::var({VARIABLE:?}).is_ok_and(|it| it == {name:?})");
        changes.extend(
            edits
                .iter()
                .map(|&(file, after, code)| (file, after, format!("if {is_on} {{ {code}; }}"))),
        );
    }
    changes.into_iter().filter(|(file, ..)| name == Path::new(file)).try_fold(
        bytes,
        |bytes, change| {
            let ((file, after, added), text) = (change, String::from_utf8(bytes)?);
            ensure!(
                text.matches(after).count() == 1,
                "{file} no longer has `{after}` once; update {}",
                file!()
            );
            Ok(text.replace(after, &format!("{after}{added}")).into())
        },
    )
}
