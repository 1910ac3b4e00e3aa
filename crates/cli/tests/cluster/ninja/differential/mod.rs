//! Kiln runs the commands that Ninja would, and leaves the same files.
//!
//! A random project goes through the same edits, failures and interruptions in two folders. Each build
//! is made by Kiln in one and by the real Ninja in the other, and now and then they change places.
//!
//! `KILN_SEEDS=100..200` runs other seeds. The moment of an interruption is not fixed by its seed.

mod folder;
mod project;

use std::{collections::BTreeMap, fs, ops::Range, thread};

use folder::{Files, Folder};
use project::{Kind, Project, SOURCE_COUNT, Step};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

use super::{EVERYTHING_REMOTE, Site};
use crate::harness::wait_until;

const ROUNDS: usize = 14;
const SEEDS_AT_ONCE: usize = 4;

#[test]
fn by_default_kiln_does_what_ninja_does() {
    play(0..12, &[]);
}

#[test]
fn with_every_step_tried_on_the_farm_kiln_does_what_ninja_does() {
    let share = play(1000..1008, EVERYTHING_REMOTE);
    assert!(share > 0.25, "only {share} of the steps came from the farm");
}

#[test]
fn with_steps_here_and_on_the_farm_kiln_does_what_ninja_does() {
    let share =
        play(2000..2008, &["--strategy=remote", "--remote=do", "--local=o*[13]", "--upload=**"]);
    assert!(share > 0.1, "only {share} of the steps came from the farm");
}

/// Gives the share of the steps whose results came from the farm. A Kiln that ran them all here
/// would pass every comparison.
fn play(seeds: Range<u64>, flags: &[&str]) -> f64 {
    let seeds = std::env::var("KILN_SEEDS").map_or(seeds, |it| {
        let (first, end) = it.split_once("..").unwrap();
        first.parse().unwrap()..end.parse().unwrap()
    });
    let site = &Site::start();
    let image = if flags.is_empty() { &[][..] } else { &["--image", &*site.image] };
    let kiln = &[&[env!("CARGO_BIN_EXE_kiln"), "ninja", "--json"], image, flags].concat();
    let counts = thread::scope(|scope| {
        let threads = Vec::from_iter((0..SEEDS_AT_ONCE).map(|first| {
            let own = seeds.clone().skip(first).step_by(SEEDS_AT_ONCE);
            scope.spawn(move || Vec::from_iter(own.map(|it| History::new(site, kiln, it).play())))
        }));
        Vec::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    let [remote, all] = [0, 1].map(|index| counts.iter().map(|it| it[index]).sum::<usize>());
    println!("{remote} of {all} steps came from the farm");
    remote as f64 / all as f64
}

struct History<'a> {
    random: StdRng,
    project: Project,
    /// The words that start Kiln.
    kiln: &'a [&'a str],
    /// Kiln builds the first, and Ninja the second.
    folders: [Folder<'a>; 2],
    clean: Folder<'a>,
    /// The user's files.
    sources: BTreeMap<String, String>,
    /// How many steps came from the farm, and how many there were, in the builds that succeeded.
    counts: [usize; 2],
    /// All that has happened, for a failure's message.
    log: String,
}

impl<'a> History<'a> {
    fn new(site: &'a Site, kiln: &'a [&'a str], seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let project = Project::new(&mut random);
        let [one, two, clean] =
            ["one", "two", "clean"].map(|it| Folder::new(site, &format!("{seed}/{it}")));
        let (sources, log) = (BTreeMap::new(), format!("seed {seed}\n{}", project.manifest()));
        Self { random, project, kiln, folders: [one, two], clean, sources, counts: [0; 2], log }
    }

    fn play(mut self) -> [usize; 2] {
        for (path, text) in self.project.sources() {
            self.save(&path, &text);
        }
        if self.project.regenerates() {
            // Otherwise the build file and its source might have one time in only one of the folders.
            self.folders[1].copy(&self.folders[0]);
        }
        self.build_some();
        for round in 0..ROUNDS {
            match self.random.random_range(0..14) {
                0 => self.change_a_command(),
                1 => self.spoil_an_output(),
                2 => self.fail_a_step(round),
                3 => self.interrupt(round, Signal::INT),
                4 => self.interrupt(round, Signal::KILL),
                5 => self.interrupt_a_step(),
                6 => self.lose_a_source(),
                7 => self.forget(),
                8 | 9 => {
                    self.log += "the tools change places\n";
                    self.folders.swap(0, 1);
                    self.edit(round);
                }
                10 => {}
                _ => self.edit(round),
            }
            self.build_some();
        }
        self.counts
    }

    /// One kind of edit only touches the file, and one leaves the line that a `restat` step reads.
    fn edit(&mut self, round: usize) {
        let path = format!("src/s{}", self.random.random_range(0..SOURCE_COUNT));
        let old = &self.sources[&path];
        let texts = [old.clone(), format!("{old}{round}\n"), format!("{round}\n{old}")];
        let text = texts.choose(&mut self.random).unwrap();
        self.save(&path, text);
    }

    fn change_a_command(&mut self) {
        // Ninja does not run a generator again for that, so it would differ from a clean build.
        let is_sloppy = self.project.is_sloppy;
        let Some(index) = self.pick(|it| is_sloppy || it.kind != Kind::Generator) else { return };
        self.log += &format!("change the command of o{index}\n");
        self.project.steps[index].version += 1;
        self.save(self.project.manifest_path(), &self.project.manifest());
    }

    /// An edited output is fresh to Ninja, so Kiln must not replace it.
    fn spoil_an_output(&mut self) {
        let Some(index) = self.pick(|it| it.kind != Kind::Phony) else { return };
        let path = format!("build/o{index}");
        self.log += &format!("spoil {path}\n");
        for folder in &self.folders {
            match self.project.is_sloppy {
                true => folder.write(&path, "edited\n"),
                false => folder.remove(&path),
            }
        }
    }

    fn fail_a_step(&mut self, round: usize) {
        let Some(index) = self.pick(|it| it.has_gate) else { return };
        self.edit(round);
        let gate = format!("src/gate{index}");
        self.save(&gate, &format!("echo half >o{index}; exit 1"));
        self.build_some();
        self.save(&gate, "");
    }

    fn lose_a_source(&mut self) {
        let path = format!("src/s{}", self.random.random_range(0..SOURCE_COUNT));
        self.log += &format!("remove {path}\n");
        self.folders.iter().for_each(|it| it.remove(&path));
        self.build(&[]);
        self.save(&path, &self.sources[&path].clone());
    }

    /// Cleans, or loses one of the logs.
    fn forget(&mut self) {
        let Some(log) =
            [None, Some(".ninja_log"), Some(".ninja_deps")].choose(&mut self.random).unwrap()
        else {
            self.build(&["-t", "clean"]);
            return;
        };
        self.log += &format!("remove {log}\n");
        self.folders.iter().for_each(|it| it.remove(&format!("build/{log}")));
    }

    /// Presses Ctrl-C under each tool, when a step here has written half of its output.
    fn interrupt_a_step(&mut self) {
        let Some(index) = self.pick(|it| it.has_gate) else { return };
        self.regenerate();
        let (gate, output) = (format!("src/gate{index}"), format!("build/o{index}"));
        // The gates of earlier interruptions are still there, and their steps must not take this signal.
        let stop = format!("stop{index}");
        let wait = format!("echo half >o{index}; rm ../{stop}; exec sleep 600");
        self.save(&gate, &format!("if [ -e ../{stop} ]; then {wait}; fi"));
        let words = self.words(&["--local", &format!("o{index}")], &[]);
        let left = Vec::from_iter(self.folders.iter().zip(words).map(|(folder, words)| {
            folder.write(&stop, "");
            let mut tool = folder.start(&words);
            wait_until("it has written half", || {
                assert!(tool.try_wait().unwrap().is_none(), "{}{}", self.log, folder.said());
                !fs::exists(folder.path(&stop)).unwrap()
            });
            kill_process_group(Pid::from_child(&tool), Signal::INT).unwrap();
            (folder.finish(tool) == Some(0), folder.files().remove(&output))
        }));
        self.log += &format!("Ctrl-C during o{index}\n{}", self.folders[0].said());
        assert_eq!(left[0], left[1], "{}Ctrl-C left another o{index}", self.log);
        self.carry_on();
    }

    /// Signals Kiln's process group once it has named a few steps. Its steps are in other groups, but
    /// for a console step, which is why a kill goes to Kiln alone.
    fn interrupt(&mut self, round: usize, signal: Signal) {
        self.regenerate();
        (0..3).for_each(|_| self.edit(round));
        let (step_count, [words, _]) = (self.random.random_range(0..5), self.words(&[], &[]));
        let folder = &self.folders[0];
        let mut tool = folder.start(&words);
        let mut has_ended = false;
        wait_until("some steps have ended", || {
            has_ended = tool.try_wait().unwrap().is_some();
            has_ended || folder.steps("ran").len() >= step_count
        });
        match signal {
            _ if has_ended => {}
            Signal::KILL => tool.kill().unwrap(),
            _ => kill_process_group(Pid::from_child(&tool), signal).unwrap(),
        }
        folder.finish(tool);
        self.log += &format!("{signal:?} after {step_count} steps\n{}", folder.said());
        self.carry_on();
    }

    /// Either tool deletes a build file whose generator it interrupts, so that must be over by then.
    fn regenerate(&mut self) {
        if self.project.regenerates() {
            self.build(&["build.ninja"]);
        }
    }

    /// Both tools go on from what an interrupted Kiln has left.
    fn carry_on(&mut self) {
        self.folders[1].copy(&self.folders[0]);
    }

    fn build_some(&mut self) {
        let target = self.pick(|_| true).filter(|_| self.random.random_bool(0.3));
        let target = target.map(|it| format!("o{it}"));
        let targets = Vec::from_iter(target.as_deref());
        if self.build(&targets) && !self.project.is_sloppy {
            self.compare_with_clean_build(&targets);
        }
    }

    /// Runs both tools, compares all that they do, and says whether they succeeded.
    fn build(&mut self, args: &[&str]) -> bool {
        let words = self.words(&[], args);
        let [found, expected] = [0, 1].map(|it| self.folders[it].build(&words[it]));
        let [said, ninja_said] = self.folders.each_ref().map(Folder::said);
        self.log += &format!("kiln {args:?}\n{said}ninja {args:?}\n{ninja_said}");
        assert!(found == expected, "{}Kiln: {found:?}\nNinja: {expected:?}", self.log);
        let [files, ninjas] = self.folders.each_ref().map(Folder::files);
        self.compare(files.keys().chain(ninjas.keys()), &ninjas, "Ninja's");
        if found.code == Some(0) && args.first() != Some(&"-t") {
            let report: Value =
                serde_json::from_str(said.lines().rfind(|it| it.starts_with('{')).unwrap())
                    .unwrap();
            self.counts[0] += report["remote"].as_u64().unwrap() as usize;
            self.counts[1] += found.steps.len();
        }
        // This reads the logs and the times that each has left.
        let dry_run = ["ninja", "-n", "-j1", "-d", "explain"].map(String::from);
        let [found_next, expected_next] = self.folders.each_ref().map(|it| {
            it.finish(it.start(&dry_run));
            it.steps("due")
        });
        let [said, ninja_said] = self.folders.each_ref().map(Folder::said);
        assert!(
            found_next == expected_next,
            "{}Ninja has other work after Kiln:\n{said}than after itself:\n{ninja_said}",
            self.log
        );
        found.code == Some(0)
    }

    /// An interruption is hidden from the comparison with Ninja, since both go on from what it left.
    fn compare_with_clean_build(&mut self, targets: &[&str]) {
        self.clean.empty();
        self.sources.iter().for_each(|(path, text)| self.clean.write(path, text));
        self.clean.write("build/build.ninja", &self.project.manifest());
        let [_, ninja] = self.words(&[], targets);
        assert_eq!(self.clean.build(&ninja).code, Some(0), "{}{}", self.log, self.clean.said());
        let files = self.clean.files();
        // The stamp of GN's generator is made only if the build file is older than its source.
        let outputs = files.keys().filter(|it| it.starts_with("build/") && *it != "build/made");
        self.compare(outputs, &files, "a clean build's");
    }

    fn compare<'b>(&self, paths: impl Iterator<Item = &'b String>, expected: &Files, whose: &str) {
        let found = self.folders[0].files();
        for path in paths {
            assert_eq!(found.get(path), expected.get(path), "{}{path} is not {whose}", self.log);
        }
    }

    /// What starts Kiln and what starts Ninja. Without `-k 0`, chance would decide what runs after a failure.
    fn words(&mut self, kiln_flags: &[&str], args: &[&str]) -> [Vec<String>; 2] {
        let jobs = format!("-j{}", self.random.random_range(1..=4));
        [&[self.kiln, kiln_flags].concat()[..], &["ninja"]].map(|tool| {
            [tool, &["-k0", &jobs], args].concat().into_iter().map(String::from).collect()
        })
    }

    fn pick(&mut self, fits: impl Fn(&Step) -> bool) -> Option<usize> {
        let steps = &self.project.steps;
        (0..steps.len()).filter(|&it| fits(&steps[it])).choose(&mut self.random)
    }

    fn save(&mut self, path: &str, text: &str) {
        self.log += &format!("save {path}: {:?}\n", &text[..text.len().min(40)]);
        self.sources.insert(path.into(), text.into());
        self.folders.iter().for_each(|it| it.write(path, text));
    }
}
