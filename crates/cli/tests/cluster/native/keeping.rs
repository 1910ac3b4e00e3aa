//! Seeded commands edit, move and remove the user's files, one of them ignored. At each point of writing
//! their results, Kiln is killed, or a call fails, or the user saves. No line that a local run would have
//! kept may be gone. `KILN_TEST_SEEDS` sets how many commands are tried.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    process::Command,
};

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{Farm, files_in};
use crate::harness::Running;

const FILES: [&str; 9] = [
    "src/a",
    "src/b",
    "src/notes/x",
    "src/notes/deep/y",
    "src/certs/list",
    "src/certs/server.key",
    "src/.env",
    "src/history.log",
    "build/words",
];
const SAVED: [&str; 3] = ["src/a", "src/b", "src/notes/x"];
const MOVES: [&str; 6] = [
    "mv a t && mv b a && mv t b",
    "mv notes shelf",
    "mv notes shelf && ln -s shelf link",
    "mv a t && mkdir c && mv t c/inner",
    "mv notes/x t && rm -r notes && mkdir notes && mv t notes/z",
    "mv b b.old && echo new >b",
];
const EDITS: [&str; 6] = [
    "echo more >>a",
    "echo more >>notes/x",
    "cat a >>b",
    "rm b",
    "rm -r notes/deep",
    "ln b linked",
];
/// The second of these would replace what is not sent.
const BLIND: [&str; 4] = [
    "[ -f .env ] || echo default >.env",
    "echo run >>history.log",
    "mv certs certs.old && mkdir certs && echo new >certs/server.key",
    "mv certs certs.old",
];

struct Case {
    script: String,
    fails: bool,
    /// The file to which the user appends.
    saved: &'static str,
}

/// The mode and the text at each path.
type Files = BTreeMap<String, (u32, String)>;

impl Case {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut pick = |all: &[&'static str]| *all.choose(&mut random).unwrap();
        let mut parts = vec![pick(&EDITS), pick(&MOVES), pick(&EDITS)];
        parts.extend((seed % 2 == 1).then(|| pick(&BLIND)));
        let (end, saved) = (pick(&["true", "true", "false"]), pick(&SAVED));
        let script = format!("{}; echo word >>../build/words; {end}", parts.join("; "));
        Self { script, fails: end == "false", saved }
    }
}

impl Farm {
    fn lay_out(&self) {
        _ = fs::remove_dir_all(self.cluster.path("project"));
        for name in FILES {
            self.cluster.write(&format!("project/{name}"), format!("mine: {name}\n"));
        }
        self.cluster.write("project/src/.kilnignore", "*.log\n");
    }

    /// What is in the user's sight. Kiln may delete its own folders.
    fn visible(&self) -> Files {
        let files = files_in(&self.cluster.path("project")).into_iter();
        let files = files.filter(|it| !it.0.contains(".kiln-"));
        files.map(|(path, it)| (path, (it.0, String::from_utf8(it.1).unwrap()))).collect()
    }

    fn run_in_project(&self, words: &[&str]) -> (bool, String) {
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).current_dir(self.cluster.path("project"));
        command.env("KILN_CLUSTER", &self.cluster.dir).env("XDG_STATE_HOME", self.cluster.path(""));
        let mut running = Running::start(&mut command);
        let (succeeded, stdout) = running.finish();
        (succeeded, stdout + &running.stderr())
    }

    fn exec_words<'a>(&'a self, script: &'a str) -> Vec<&'a str> {
        let flags = ["--dir", "src::/src", "--dir", "build::/build", "--cwd", "/src", "-o", "."];
        let kiln = [env!("CARGO_BIN_EXE_kiln"), "exec", "--image", &self.image];
        [&kiln[..], &flags, &["sh", "-c", script]].concat()
    }
}

fn users_lines(files: &Files) -> BTreeSet<&str> {
    files.values().flat_map(|it| it.1.lines()).filter(|it| it.starts_with("mine: ")).collect()
}

fn check(fault: &str, first_seed: u64) {
    let farm = Farm::start("--nodes 1");
    let meddler = farm.cluster.path("meddler");
    let source = farm.cluster.write("meddler.c", include_str!("meddler.c"));
    assert!(Command::new("cc").args(["-o", &meddler, &source]).status().unwrap().success());
    let count = std::env::var("KILN_TEST_SEEDS").map_or(2, |it| it.parse().unwrap());
    for seed in first_seed..first_seed + count {
        let case = Case::new(seed);
        let saved = farm.cluster.path(&format!("project/{}", case.saved));
        let fault = if fault == "save" { &saved } else { fault };
        let point_count = (1..).take_while(|&it| holds(&farm, &case, [&meddler, fault], it));
        assert!(point_count.count() > 3, "seed {seed} was hardly meddled with");
    }
}

/// Panics unless the property holds with a fault at `point`. Returns whether there is such a point.
fn holds(farm: &Farm, case: &Case, [meddler, fault]: [&str; 2], point: u32) -> bool {
    farm.lay_out();
    let before = farm.visible();
    farm.run_in_project(&["sh", "-c", &format!("cd src; {}", case.script)]);
    // Kiln leaves what a run here does, and also what that removes.
    let after = Files::from_iter(before.clone().into_iter().chain(farm.visible()));
    let mut kept = users_lines(&after);

    farm.lay_out();
    let (point_text, exec) = (point.to_string(), farm.exec_words(&case.script));
    let (succeeded, said) = farm.run_in_project(&[&[meddler, &point_text, fault], &*exec].concat());
    let (_, said_next) = farm.run_in_project(&farm.exec_words("true"));
    let story = format!("{fault} at {point} of `{}`:\n{said}{said_next}", case.script);

    let [was_meddled, was_saved] =
        ["meddled", "saved"].map(|word| said.lines().any(|it| it == word));
    if was_saved && kept.contains(&*format!("mine: {}", case.saved)) {
        kept.insert("mine: saved");
    }
    let now = farm.visible();
    let lost = &kept - &users_lines(&now);
    assert!(lost.is_empty(), "{lost:?} are gone after {story}");
    let is_whole = now == after || now == before && !succeeded;
    assert!(was_saved || is_whole, "{now:#?} is half done after {story}");
    if !was_meddled && !said.contains("hid this file") {
        assert_eq!((succeeded, now), (!case.fails, after), "{story}");
    }
    was_meddled
}

#[test]
fn an_exec_that_is_killed_at_any_point_loses_nothing() {
    check("kill", 12000);
}

#[test]
fn an_exec_whose_disk_fills_at_any_point_loses_nothing() {
    check("fill", 15000);
}

#[test]
fn an_exec_loses_no_save_at_any_point() {
    check("save", 18000);
}
