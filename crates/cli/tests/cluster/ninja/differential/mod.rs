//! Random projects go through edits, failures and interruptions. After each, Kiln's folder is compared
//! with one that Ninja has built all along, and with a clean build.
//!
//! `KILN_SEEDS=100..200` runs other seeds.

mod project;

use std::{collections::BTreeMap, fs, ops::Range, thread::sleep, time::Duration};

use project::{Kind, Project, SOURCE_COUNT, Step};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rustix::process::Signal;

use super::Site;
use crate::harness::{Running, wait_until};

const SEEDS: Range<u64> = 0..8;
const ROUNDS: usize = 8;
/// Files that are written within this long may have equal times, which hides an edit from Ninja.
const TICK: Duration = Duration::from_millis(11);
const BY_KILN: &str = "kiln";
const BY_NINJA: &str = "ninja";
const CLEAN: &str = "clean";

/// The mode and the text at each path.
type Files = BTreeMap<String, (u32, String)>;

#[test]
fn random_projects_are_built_as_ninja_and_a_clean_build_do() {
    let seeds = std::env::var("KILN_SEEDS").map_or(SEEDS, |it| {
        let (first, end) = it.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let mut site = Site::start();
    for seed in seeds {
        let mut random = StdRng::seed_from_u64(seed);
        let project = Project::new(&mut random);
        let (sources, log) = (BTreeMap::new(), format!("seed {seed}\n{}", project.manifest(true)));
        History { site: &mut site, seed, random, project, sources, is_built: false, log }.play();
    }
}

struct History<'a> {
    site: &'a mut Site,
    seed: u64,
    random: StdRng,
    project: Project,
    /// The user's files.
    sources: BTreeMap<String, String>,
    /// Whether the last build made everything.
    is_built: bool,
    log: String,
}

impl History<'_> {
    fn play(&mut self) {
        self.project.sources().iter().for_each(|(path, text)| self.save(path, text));
        self.save("build/build.ninja", &self.project.manifest(true));
        self.describe(true);
        self.build_some();
        for round in 0..ROUNDS {
            sleep(TICK);
            self.describe(true);
            match self.random.random_range(0..10) {
                0 => self.change_a_command(),
                1 => self.spoil_an_output(),
                2 => self.fail_a_step(round),
                3 => self.interrupt_kiln(round),
                4 => self.interrupt_a_local_step(),
                5 => self.let_ninja_take_a_turn(round),
                6 => self.clean(),
                _ => {
                    self.describe(!self.is_built);
                    self.edit(round);
                }
            }
            self.build_some();
        }
    }

    fn edit(&mut self, round: usize) {
        let path = format!("src/s{}", self.random.random_range(0..SOURCE_COUNT));
        let old = &self.sources[&path];
        let texts = [old.clone(), format!("{old}{round}\n"), format!("{round}\n{old}")];
        let text = texts.choose(&mut self.random).unwrap();
        self.save(&path, text);
    }

    fn change_a_command(&mut self) {
        let Some(index) = self.pick(|it| it.kind != Kind::Generator) else { return };
        self.log += &format!("change the command of o{index}\n");
        self.project.steps[index].version += 1;
        self.describe(true);
    }

    fn spoil_an_output(&mut self) {
        let Some(index) = self.pick(|it| it.kind != Kind::Phony) else { return };
        let (kind, path) = (self.project.steps[index].kind, format!("build/o{index}"));
        let may_tamper =
            self.project.is_sloppy && !matches!(kind, Kind::Generator | Kind::Stamp { .. });
        self.log += &format!("spoil {path}\n");
        for folder in [BY_KILN, BY_NINJA] {
            match self.at(folder) {
                site if may_tamper => site.write(&path, "tampered\n"),
                site => _ = fs::remove_file(site.path(&path)),
            }
        }
    }

    fn fail_a_step(&mut self, round: usize) {
        let Some(index) = self.pick(|it| it.has_gate) else { return };
        self.edit(round);
        self.save(
            &format!("src/gate{index}"),
            &format!("rm -f o{index}; echo half >o{index}; exit 1"),
        );
        self.build_some();
        sleep(TICK);
        self.save(&format!("src/gate{index}"), "");
        self.remove(&format!("build/o{index}"));
    }

    /// The step stops the build itself, when it has written half of its output.
    fn interrupt_a_local_step(&mut self) {
        let Some(index) = self.pick(|it| it.has_gate && it.is_local) else { return };
        let stop = format!("echo half >o{index}; kill -INT $PPID; exec sleep 60");
        self.save(&format!("src/gate{index}"), &format!("if rm ../stop 2>&-; then {stop}; fi"));
        self.remove("build/.ninja_log");
        self.at(BY_KILN).write("stop", "");
        let running = self.start_kiln(&[]);
        assert!(!self.finish(running), "{}", self.log);
        self.catch_up();
    }

    fn interrupt_kiln(&mut self, round: usize) {
        self.edit(round);
        // A local step would outlive a kill, and race with the next build.
        let signal = if self.project.has_local_steps() { Signal::INT } else { Signal::KILL };
        let (line_count, mut running) = (self.random.random_range(1..4), self.start_kiln(&[]));
        wait_until("some steps have ended", || {
            running.stderr().lines().count() >= line_count || running.has_ended()
        });
        if !running.has_ended() {
            running.signal(signal);
        }
        self.finish(running);
        self.catch_up();
    }

    /// Finishes an interrupted build with either tool. Some steps have then run twice.
    fn catch_up(&mut self) {
        sleep(TICK);
        let is_ninjas_turn = !self.project.is_sloppy && self.random.random_bool(0.5);
        let succeeded = if is_ninjas_turn { self.ninja(BY_KILN, &[]) } else { self.kiln(&[]) };
        assert!(succeeded && self.ninja(BY_NINJA, &[]), "{}", self.log);
        self.compare_with_clean_build(&[], true);
        assert!(self.kiln(&[]), "{}", self.log);
        for index in 0..self.project.steps.len() {
            let path = format!("src/runs{index}");
            if let Ok(text) = fs::read_to_string(self.at(BY_KILN).path(&path)) {
                self.at(BY_NINJA).write(&path, &text);
            }
        }
    }

    fn let_ninja_take_a_turn(&mut self, round: usize) {
        self.edit(round);
        assert!(self.ninja(BY_KILN, &[]) && self.ninja(BY_NINJA, &[]), "{}", self.log);
        if self.random.random_bool(0.5) {
            self.log += "clear the cache\n";
            _ = fs::remove_dir_all(self.site.cluster.path("cache"));
        }
        sleep(TICK);
        self.edit(round);
    }

    fn clean(&mut self) {
        assert!(
            self.ninja(BY_NINJA, &["-t", "clean"]) && self.kiln(&["-t", "clean"]),
            "{}",
            self.log
        );
        self.compare_with_ninja();
    }

    fn build_some(&mut self) {
        let target = self.pick(|_| true).filter(|_| self.random.random_bool(0.3));
        let target = target.map(|it| format!("o{it}"));
        let targets = Vec::from_iter(target.as_deref());
        let (succeeded, expected) = (self.kiln(&targets), self.ninja(BY_NINJA, &targets));
        assert_eq!(succeeded, expected, "{}", self.log);
        self.is_built = succeeded && targets.is_empty();
        self.compare_with_ninja();
        self.compare_with_clean_build(&targets, succeeded);
        if succeeded {
            let explain = [&["-n", "-d", "explain"], &targets[..]].concat();
            let said = self.at(BY_KILN).ninja(&explain).1;
            assert!(said.contains("no work to do"), "{}Ninja has work: {said}", self.log);
            let mut running = self.start_kiln(&targets);
            running.finish();
            let said = running.stderr();
            assert!(said.contains("no work to do"), "{}Kiln has work: {said}", self.log);
        }
    }

    fn compare_with_ninja(&mut self) {
        let (found, expected) = (self.files(BY_KILN), self.files(BY_NINJA));
        for path in found.keys().chain(expected.keys()).filter(|_| !self.project.is_sloppy) {
            assert_eq!(found.get(path), expected.get(path), "{}Ninja's {path} differs", self.log);
        }
    }

    fn compare_with_clean_build(&mut self, targets: &[&str], has_succeeded: bool) {
        _ = fs::remove_dir_all(self.at(CLEAN).path(""));
        self.sources.iter().for_each(|(path, text)| self.site.write(path, text));
        for path in [self.project.manifest_path(), "build/build.ninja"] {
            self.site.write(path, &self.project.manifest(true));
        }
        assert_eq!(self.ninja(CLEAN, targets), has_succeeded, "{}", self.log);
        let found = self.files(BY_KILN);
        for (path, expected) in self.files(CLEAN) {
            if path.starts_with("build/") && path != "build/build.ninja" {
                assert_eq!(found.get(&path), Some(&expected), "{}a clean {path} differs", self.log);
            }
        }
    }

    fn at(&mut self, folder: &str) -> &Site {
        self.site.project = self.site.cluster.path(&format!("home/{}/{folder}", self.seed));
        self.site
    }

    fn pick(&mut self, fits: impl Fn(&Step) -> bool) -> Option<usize> {
        let steps = &self.project.steps;
        (0..steps.len()).filter(|&it| fits(&steps[it])).choose(&mut self.random)
    }

    fn describe(&mut self, orders_headers: bool) {
        let (path, text) = (self.project.manifest_path(), self.project.manifest(orders_headers));
        if self.sources.get(path) != Some(&text) {
            self.save(path, &text);
        }
    }

    fn save(&mut self, path: &str, text: &str) {
        self.log += &format!("save {path}: {:?}\n", &text[..text.len().min(40)]);
        self.sources.insert(path.into(), text.into());
        [BY_KILN, BY_NINJA].into_iter().for_each(|it| self.at(it).write(path, text));
    }

    fn remove(&mut self, path: &str) {
        self.log += &format!("remove {path}\n");
        [BY_KILN, BY_NINJA].into_iter().for_each(|it| _ = fs::remove_file(self.at(it).path(path)));
    }

    fn start_kiln(&mut self, args: &[&str]) -> Running {
        self.log += &format!("kiln {args:?}\n");
        self.at(BY_KILN).start_kiln(&[&["-k", "0", "--local", "here"], args].concat())
    }

    fn finish(&mut self, mut running: Running) -> bool {
        let succeeded = running.finish().0;
        self.log += &running.stderr();
        succeeded
    }

    fn kiln(&mut self, args: &[&str]) -> bool {
        let running = self.start_kiln(args);
        self.finish(running)
    }

    fn ninja(&mut self, folder: &str, args: &[&str]) -> bool {
        let (succeeded, said) = self.at(folder).ninja(&[&["-k", "0"], args].concat());
        self.log.extend((folder != CLEAN).then(|| format!("ninja {args:?} in {folder}\n{said}")));
        succeeded
    }

    fn files(&mut self, folder: &str) -> Files {
        let site = self.at(folder);
        let files = site.contents().into_iter().map(|(path, (mode, bytes))| {
            let path = path.strip_prefix(&site.project).unwrap().display().to_string();
            (path, (mode, String::from_utf8(bytes).unwrap()))
        });
        files.collect()
    }
}
