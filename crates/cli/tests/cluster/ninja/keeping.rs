//! Seeded commands edit, move and remove the user's files, some of them private or ignored. At each
//! point of writing their results, Kiln is killed, or a call fails, or the user saves. No line that a
//! local run would have kept may be gone. `KILN_TEST_SEEDS` sets how many commands are tried.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    process::Command,
};

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::Site;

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
    "mv notes shelf && ln -s shelf notes",
    "mv a t && mkdir a && mv t a/inner",
    "mv notes/x t && rm -r notes && mv t notes",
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
/// Each of these would replace or remove what is not sent.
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

#[derive(Clone, Copy)]
enum Tool {
    Ninja,
    Exec,
}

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

impl Site {
    /// The step also lists a folder that another adds to, so that its first result is taken back.
    fn lay_out(&self, case: &Case) {
        for folder in [self.path(""), self.cluster.path("cache")] {
            _ = fs::remove_dir_all(folder);
        }
        FILES.iter().for_each(|it| self.write(it, &format!("mine: {it}\n")));
        self.write("src/.kilnignore", "*.log\n");
        self.write("src/parts/first", "");
        self.describe(&format!(
            "build words: do || ../src/.kilnignore\n  line = cd ../src; echo parts/* >../build/seen; {}\n\
             build part: do || ../src/.kilnignore\n  line = touch ../src/parts/second part\n\
             build nothing: phony",
            case.script
        ));
    }

    /// What is in the user's sight. Kiln may delete its own folders.
    fn visible(&self) -> BTreeMap<PathBuf, (u32, Vec<u8>)> {
        let mut files = self.contents();
        files.retain(|path, _| !path.to_string_lossy().contains("/.kiln-"));
        files
    }

    fn sources(&self) -> Vec<(PathBuf, u32, String)> {
        let files = self.visible().into_iter().filter(|it| it.0.starts_with(self.path("src")));
        files.map(|(path, it)| (path, it.0, String::from_utf8(it.1).unwrap())).collect()
    }

    fn users_lines(&self) -> BTreeSet<String> {
        let bytes = Vec::from_iter(self.visible().into_values().map(|it| it.1)).join(&b'\n');
        let text = String::from_utf8_lossy(&bytes);
        text.lines().filter(|it| it.starts_with("mine: ")).map(String::from).collect()
    }

    /// With no script, it is a command that changes nothing.
    fn words(&self, tool: Tool, script: Option<&str>) -> Vec<String> {
        let (kiln, image) = (env!("CARGO_BIN_EXE_kiln"), &*self.image);
        let words = match (tool, script) {
            (Tool::Ninja, Some(_)) => vec![kiln, "ninja", "--image", image, "-C", "build", "-k0"],
            (Tool::Ninja, None) => vec![kiln, "ninja", "--image", image, "-C", "build", "nothing"],
            (Tool::Exec, _) => {
                let flags =
                    ["--dir", "src::/src", "--dir", "build::/build", "--cwd", "/src", "-o", "."];
                let command = ["sh", "-c", script.unwrap_or("true")];
                [&[kiln, "exec", "--image", image][..], &flags, &command].concat()
            }
        };
        words.into_iter().map(String::from).collect()
    }

    fn run_words(&self, words: &[String]) -> (bool, String) {
        self.run(&words[0], &Vec::from_iter(words[1..].iter().map(String::as_str)))
    }
}

fn check(tool: Tool, fault: &str, first_seed: u64) {
    let site = Site::start();
    let meddler = site.cluster.path("meddler");
    let source = site.cluster.write("meddler.c", include_str!("meddler.c"));
    assert!(Command::new("cc").args(["-o", &meddler, &source]).status().unwrap().success());
    let count = std::env::var("KILN_TEST_SEEDS").map_or(2, |it| it.parse().unwrap());
    for seed in first_seed..first_seed + count {
        let case = Case::new(seed);
        let fault = if fault == "save" { site.path(case.saved) } else { fault.into() };
        let point_count = (1..).take_while(|&it| holds(&site, &case, tool, [&meddler, &fault], it));
        assert!(point_count.count() > 3, "seed {seed} was hardly meddled with");
    }
}

/// Panics unless the property holds with a fault at `point`. Returns whether there is such a point.
fn holds(site: &Site, case: &Case, tool: Tool, [meddler, fault]: [&str; 2], point: u32) -> bool {
    let sources =
        || Vec::from_iter(site.sources().into_iter().filter(|it| !it.0.ends_with("second")));
    site.lay_out(case);
    let before = sources();
    site.run("sh", &["-c", &format!("cd src; {}", case.script)]);
    let (after, mut kept) = (sources(), site.users_lines());

    site.lay_out(case);
    let words = [meddler.into(), point.to_string(), fault.into()];
    let (succeeded, said) =
        site.run_words(&[&words[..], &site.words(tool, Some(&case.script))].concat());
    let (_, said_next) = site.run_words(&site.words(tool, None));
    let story = format!("{fault} at {point} of `{}`:\n{said}{said_next}", case.script);

    let [was_meddled, was_saved] =
        ["meddled", "saved"].map(|word| said.lines().any(|it| it == word));
    if was_saved && kept.contains(&format!("mine: {}", case.saved)) {
        kept.insert("mine: saved".into());
    }
    let lost = &kept - &site.users_lines();
    assert!(lost.is_empty(), "{lost:?} are gone after {story}");
    let now = sources();
    let is_whole = now == after || now == before && !succeeded;
    assert!(was_saved || is_whole, "{now:#?} is half done after {story}");
    if !was_meddled && !said.contains("hid this file") {
        assert_eq!((succeeded, now), (!case.fails, after), "{story}");
    }
    was_meddled
}

#[test]
fn a_build_that_is_killed_at_any_point_loses_nothing() {
    check(Tool::Ninja, "kill", 0);
}

#[test]
fn a_build_in_which_any_call_fails_loses_nothing() {
    check(Tool::Ninja, "fail", 3000);
}

#[test]
fn a_build_whose_disk_fills_at_any_point_loses_nothing() {
    check(Tool::Ninja, "fill", 6000);
}

#[test]
fn a_build_loses_no_save_at_any_point() {
    check(Tool::Ninja, "save", 9000);
}

#[test]
fn an_exec_that_is_killed_at_any_point_loses_nothing() {
    check(Tool::Exec, "kill", 12000);
}

#[test]
fn an_exec_whose_disk_fills_at_any_point_loses_nothing() {
    check(Tool::Exec, "fill", 15000);
}

#[test]
fn an_exec_loses_no_save_at_any_point() {
    check(Tool::Exec, "save", 18000);
}
