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

use crate::{check::Promise, cluster::Kiln, directed::Test, scenarios};

const BINARY: &str = "kiln-sabotaged";
const VARIABLE: &str = "KILN_SABOTAGE";

struct Sabotage {
    name: &'static str,
    /// Each is a file, some text that it has once, and code to run after that text.
    edits: &'static [(&'static str, &'static str, &'static str)],
    scenario: &'static str,
    breaks: Promise,
}

const NO_QUARANTINE: (&str, &str, &str) = (
    "crates/scheduler/src/quarantine.rs",
    "fn diagnose(&self, restarts: Restarts, now: Instant) -> Option<QuarantineReason> {",
    "return None",
);

const RESTART: &str = "commands_quotas_and_archived_jobs_outlive_a_restart";
const WARM_RESTART: &str = "caches_and_records_outlive_a_restart_or_are_missed";

static ALL: [Sabotage; 17] = [
    Sabotage {
        name: "the quarantine alone, in a crash loop",
        edits: &[NO_QUARANTINE],
        scenario: "a_crash_looping_node_fails_no_task",
        breaks: Promise::Quarantine,
    },
    Sabotage {
        name: "the quarantine of crash loops",
        // Trying suspects only on a node that has stayed up also spares the tasks of a node that keeps crashing.
        edits: &[
            NO_QUARANTINE,
            ("crates/ledger/src/attempts.rs", "pub fn is_suspect(&self) -> bool {", "return false"),
        ],
        scenario: "a_crash_looping_node_fails_no_task",
        breaks: Promise::NothingLost,
    },
    Sabotage {
        name: "the quarantine of half-connected nodes",
        edits: &[NO_QUARANTINE],
        scenario: "a_half_connected_node_holds_no_task_up",
        breaks: Promise::Quarantine,
    },
    Sabotage {
        name: "preemption",
        edits: &[(
            "crates/protocol/src/load.rs",
            "fn preempts(&self, other: &Self) -> bool {",
            "return false",
        )],
        scenario: "a_greedy_user_holds_nobody_up",
        breaks: Promise::Isolation,
    },
    Sabotage {
        name: "the fence",
        edits: &[(
            "crates/ledger/src/attempts.rs",
            "fn apply_event(&mut self, AttemptEvent { attempt, action }: AttemptEvent) {",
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
                "crates/objects/src/cluster/ship.rs",
                "mut untried: Vec<&NodeInfo>) -> bool {",
                "if self.own.is_some() { untried.truncate(1); self.goal.least = 1 }",
            ),
            ("crates/ledger/src/roster.rs", "receipts: &[Receipt]) -> bool {", "return true"),
        ],
        scenario: "a_joined_result_outlives_the_node_that_made_it",
        breaks: Promise::DurableJoin,
    },
    Sabotage {
        name: "the compactor's marking of what links lead to",
        edits: &[(
            "crates/collector/src/mark.rs",
            "for (cause, reply) in causes.iter().zip(replies) {",
            "if reply.links.len() > 1 {
                for &(other, part) in &reply.links[1..] {
                    packs.find(other)?.map(|it| self.add_link(packs, cause, it, part)).transpose()?;
                }
                continue
            }",
        )],
        scenario: "compaction_keeps_all_that_is_in_use",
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
        edits: &[("crates/ledger/src/attempts.rs", "member.liveness = liveness;", "return")],
        scenario: "a_killed_nodes_tasks_restart_in_time",
        breaks: Promise::NothingLost,
    },
    Sabotage {
        name: "the reading of mounted files",
        edits: &[(
            "crates/wasi/src/fs/files.rs",
            "buffer: &mut [u8],\n) -> Result<usize, Halt> {",
            "return Ok(0)",
        )],
        scenario: RESTART,
        breaks: Promise::TrueCommands,
    },
    Sabotage {
        name: "the quota",
        edits: &[(
            "crates/catalog/src/accounts.rs",
            "fn room_after(&self, more_bytes: u64) -> Result<u64, OverQuota> {",
            "return Ok(1 << 40)",
        )],
        scenario: RESTART,
        breaks: Promise::Quotas,
    },
    Sabotage {
        name: "the order of pins and unpins",
        edits: &[
            (
                "crates/catalog/src/pins.rs",
                "fn was_unpinned(&self, handle: Handle, user: &Option<String>, since: u64) -> bool {",
                "return false",
            ),
            ("crates/catalog/src/pins.rs", "since: u64,\n    ) -> bool {", "return false"),
        ],
        scenario: "a_late_request_undoes_no_later_pin_or_unpin",
        breaks: Promise::Pins,
    },
    Sabotage {
        name: "the index of archived jobs",
        edits: &[(
            "crates/shard/src/archive/reader.rs",
            "let index = self.index(segment).await?;",
            "return index.into_iter().next().ok_or(BlobError::Lost)",
        )],
        scenario: RESTART,
        breaks: Promise::DurableJoin,
    },
    Sabotage {
        name: "the observation of what is read",
        // A file's time follows its bytes, so a command that asks for it depends on all of them too.
        edits: &[
            (
                "crates/observation/src/recorder/mod.rs",
                "range: Range<u64>, pieces: &[Bytes]) {",
                "return",
            ),
            (
                "crates/observation/src/recorder/mod.rs",
                "pub fn observe_whole(&mut self, id: ObjectId) {",
                "return",
            ),
        ],
        scenario: WARM_RESTART,
        breaks: Promise::TrueReuse,
    },
    Sabotage {
        name: "the reopening of the cache",
        edits: &[(
            "crates/disk/src/cache/mod.rs",
            "self.index.lock().add(&file, &entries, file.len_bytes);",
            "self.index.lock().entries.clear()",
        )],
        scenario: WARM_RESTART,
        breaks: Promise::WarmRestart,
    },
    Sabotage {
        name: "the reopening of the reuse store",
        edits: &[(
            "crates/kv/src/host/table.rs",
            "shard_count: u16, budget_bytes: u64) -> Result<Self> {",
            "_ = std::fs::remove_dir_all(dir.join(\"database\"))",
        )],
        scenario: WARM_RESTART,
        breaks: Promise::WarmRestart,
    },
];

/// The folders that the sabotaged build needs.
const COPIED: [&str; 6] = ["bench/replay", "crates", "docs", "sdk", "testing", "xtask"];
/// The guests in them, which it shares with the real build.
const LINKED: [&str; 2] = ["testing/guests", "bench/replay/guest"];

/// Builds the sabotaged copy, and gives a test, with a folder under `dir`, for each sabotage whose
/// name or scenario contains `filter`.
pub fn tests(dir: &Path, filter: &str) -> Result<Vec<Test>> {
    let program = build()?;
    let test = |sabotage: &'static Sabotage| {
        let (program, dir) =
            (program.clone(), dir.join(format!("without {}", sabotage.name).replace(' ', "-")));
        let name = format!("without {}, {:?} fails", sabotage.name, sabotage.breaks);
        Test { name, alone: false, run: Box::new(move || sabotage.catch(&program, &dir)) }
    };
    let chosen = ALL.iter().filter(|it| it.name.contains(filter) || it.scenario.contains(filter));
    let tests = Vec::from_iter(chosen.map(test));
    ensure!(!tests.is_empty(), "no sabotage's name contains `{filter}`");
    Ok(tests)
}

impl Sabotage {
    /// Gives what the checker said.
    fn catch(&self, program: &Path, dir: &Path) -> Result<String> {
        let environment = vec![(VARIABLE.into(), self.name.into())];
        let scenario = scenarios::all().into_iter().find(|it| it.name == self.scenario);
        let kiln = Kiln { program: program.into(), environment, libraries: Vec::new() };
        let verdict = scenario.context("no such scenario")?.run(&kiln, dir)?;
        // A scenario that was cut short leaves jobs unfinished, whatever is broken.
        let is_whole = !verdict.violations.contains_key(&Promise::Enough);
        let found = verdict.violations.get(&self.breaks).filter(|_| is_whole);
        let found = found.with_context(|| format!("{:?} did not fail\n{verdict}", self.breaks))?;
        Ok(format!("  {} times, such as {}\n", found.len(), found[0]))
    }
}

/// Shares the real build's target folder, so that only Kiln's own crates are compiled again.
pub fn build() -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
    let target = std::env::var_os("CARGO_TARGET_DIR").map_or(root.join("target"), PathBuf::from);
    let (target, copy) = (std::path::absolute(target)?, root.join("target/sabotaged"));
    let mut sources = copied_files(&root);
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
    for stale in copied_files(&copy) {
        if !root.join(stale.strip_prefix(&copy)?).exists() {
            fs::remove_file(stale)?;
        }
    }
    for linked in LINKED.iter().filter(|it| !copy.join(it).is_symlink()) {
        std::os::unix::fs::symlink(root.join(linked), copy.join(linked))?;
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

/// The files under `root` that are in [`COPIED`] and not in [`LINKED`], less what has been built.
fn copied_files(root: &Path) -> Vec<PathBuf> {
    let (mut unread, mut files) = (Vec::from(COPIED.map(|it| root.join(it))), Vec::new());
    while let Some(path) = unread.pop() {
        if path.is_file() {
            files.push(path);
        } else if !path.ends_with("target") && !LINKED.iter().any(|it| root.join(it) == path) {
            unread.extend(fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path()));
        }
    }
    files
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
