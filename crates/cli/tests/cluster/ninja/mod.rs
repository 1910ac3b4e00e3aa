//! `kiln ninja`, beside the real Ninja. `cargo xtask test` installs that, CMake and Meson.

mod cases;
mod cleaning;
mod differential;
mod engine;
mod farm;
mod generators;
mod logs;
mod watching;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    process::Command,
    time::SystemTime,
};

use serde_json::Value;

use crate::{
    harness::{Cluster, Running, wait_until},
    native::files_in,
};

const PROGRAMS: [&str; 13] =
    ["sh", "cat", "chmod", "cmp", "cp", "dd", "ln", "ls", "mkdir", "mv", "rm", "sleep", "touch"];
/// Each edge of a test's build file gives its own command.
const RULE: &str = "rule do\n  command = $line\n";
const EVERYTHING_REMOTE: &[&str] = &["--strategy", "remote", "--remote", "*", "--upload", "**"];

/// A cluster, and a project with the folders `src` and `build`.
struct Site {
    cluster: Cluster,
    image: String,
    project: String,
    /// Kiln's own options for every build.
    flags: &'static [&'static str],
}

impl Site {
    fn start() -> Self {
        Self::with_image(|_| ())
    }

    /// For what needs no cluster, such as `--list-files`.
    fn without_cluster() -> Self {
        let cluster = Cluster::unmade();
        Self { project: cluster.path("home/project"), image: String::new(), cluster, flags: &[] }
    }

    fn with_image(add: impl FnOnce(&Path)) -> Self {
        let cluster =
            Cluster::start_with("--native --nodes 2 --slots 4 --set memory_bytes=17179869184");
        let image = cluster.path("image");
        kiln_test_modules::write_image(image.as_ref(), &PROGRAMS).unwrap();
        add(image.as_ref());
        Self {
            image: cluster.put(&image),
            project: cluster.path("home/project"),
            cluster,
            flags: &[],
        }
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.project)
    }

    /// Writes a file as its author would, who has Git track it.
    fn write(&self, name: &str, text: &str) {
        self.cluster.write(&self.path(name), text);
        self.track(name);
    }

    /// Git's own files are kept apart, so that the project has only what a test compares.
    fn track(&self, name: &str) {
        let git = |args: &[&str]| {
            let ran = Command::new("git").args(args).current_dir(&self.project).output().unwrap();
            assert!(ran.status.success(), "{ran:?}");
        };
        if name.starts_with("../") || name.starts_with("build/") {
            return;
        } else if !Path::new(&self.path(".git")).exists() {
            let apart = tempfile::tempdir_in(self.cluster.path("")).unwrap().keep();
            git(&["init", "--separate-git-dir", apart.to_str().unwrap()]);
        }
        git(&["add", "--force", name]);
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Waits until a new file would be later than all that there are. Ninja cannot see an edit before that.
    fn let_the_clock_tick(&self) {
        let now = SystemTime::now();
        wait_until("the clock ticks", || {
            let probe = tempfile::tempfile_in(self.cluster.path("")).unwrap();
            probe.metadata().unwrap().modified().unwrap() > now
        });
    }

    fn describe(&self, edges: &str) {
        self.write("build/build.ninja", &format!("{RULE}{edges}\n"));
    }

    fn start_kiln(&self, args: &[&str]) -> Running {
        let common = ["ninja", "--json", "-C", &self.path("build"), "--image", &self.image];
        let mut command = self.cluster.command(&[&common, self.flags, args].concat());
        Running::start(self.surround(&mut command))
    }

    /// Gives how many steps ran, and how many there are.
    #[track_caller]
    fn kiln(&self, args: &[&str]) -> (u64, u64) {
        counts(&self.start_kiln(args).ok())
    }

    /// Gives what a build that must fail said.
    #[track_caller]
    fn kiln_fails(&self, args: &[&str]) -> String {
        let mut running = self.start_kiln(args);
        assert!(!running.finish().0, "{}", running.stderr());
        running.stderr()
    }

    fn surround<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let tools = tools();
        let path = format!("{tools}/bin:{}", std::env::var("PATH").unwrap());
        command.env("PATH", path).env("PYTHONPATH", tools).env("HOME", self.cluster.path("home"));
        command
            .env("KILN_NINJA_DROP_ENV", "1")
            .env("XDG_CACHE_HOME", self.cluster.path("cache"))
            .env("XDG_STATE_HOME", self.cluster.path("state"))
            .env("KILN_CLUSTER", &self.cluster.dir)
    }

    /// Runs a program of this machine in the project's folder.
    fn run(&self, program: &str, args: &[&str]) -> (bool, String) {
        let mut command = Command::new(program);
        command.args(args).current_dir(self.path("")).env("KILN_NINJA_IMAGE", &self.image);
        // Otherwise Meson would put ccache in its commands, if this machine has that.
        command.env("CC", "cc").env("LC_ALL", "C.UTF-8");
        let mut running = Running::start(self.surround(&mut command));
        let (succeeded, stdout) = running.finish();
        (succeeded, stdout + &running.stderr())
    }

    fn ninja(&self, args: &[&str]) -> (bool, String) {
        self.run("ninja", &[&["-C", "build"], args].concat())
    }

    /// Neither tool has anything to do, and Kiln touches nothing.
    #[track_caller]
    fn assert_settled(&self) {
        let said = self.ninja(&["-n", "-d", "explain"]).1;
        assert!(said.contains("no work to do"), "{said}");
        let changed = |name: String| fs::symlink_metadata(self.path(&name)).unwrap();
        let times = || {
            let files = files_in(&self.project).into_keys().map(changed);
            Vec::from_iter(files.map(|it| (it.ctime(), it.ctime_nsec())))
        };
        let before = times();
        let mut running = self.start_kiln(&[]);
        assert!(running.finish().1.contains(r#""job":null"#), "{}", running.stderr());
        assert_eq!((counts(&running.ok()).0, times()), (0, before));
    }

    /// From the project as it is now, both tools end alike and leave the same files, with no warning.
    #[track_caller]
    fn assert_same_as_ninja(&self, args: &[&str]) -> bool {
        let (succeeded, said) = self.compare_with_ninja(args);
        assert!(!said.contains("warning"), "{said}");
        succeeded
    }

    /// Checks that both tools end alike and leave the same files. Also gives what Kiln said.
    #[track_caller]
    fn compare_with_ninja(&self, args: &[&str]) -> (bool, String) {
        let (project, copy) = (&self.project, self.cluster.path("copy"));
        assert!(self.run("cp", &["-a", project, &copy]).0);
        let ((succeeded, said), expected) = (self.ninja(args), self.contents());
        let next = self.work_left();
        fs::remove_dir_all(project).unwrap();
        assert!(Command::new("mv").args([&copy, project]).status().unwrap().success());
        let mut running = self.start_kiln(args);
        assert_eq!(running.finish().0, succeeded, "{said}{}", running.stderr());
        let found = self.contents();
        let paths = found.keys().chain(expected.keys());
        let differ = Vec::from_iter(paths.filter(|it| found.get(*it) != expected.get(*it)));
        assert!(differ.is_empty(), "{differ:?} differ: {}", running.stderr());
        assert_eq!(self.work_left(), next, "Ninja has other work after Kiln");
        (succeeded, running.stderr())
    }

    /// The steps that Ninja would run now.
    fn work_left(&self) -> BTreeSet<String> {
        self.ninja(&["-n"]).1.lines().filter_map(|it| Some(it.split_once("] ")?.1.into())).collect()
    }

    /// The mode and the bytes of all in the project but the tools' own files.
    fn contents(&self) -> BTreeMap<String, (u32, Vec<u8>)> {
        let mut files = files_in(&self.project);
        files.retain(|path, _| !path.contains("/.ninja_") && !path.contains("/.kiln_"));
        files
    }
}

/// Where `cargo xtask` installs the generators. Without that, this machine's own are used.
fn tools() -> String {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
    format!("{}/target/tools/generators", root.display())
}

fn counts(report: &Value) -> (u64, u64) {
    let [ran, reused, steps] = ["ran", "reused", "steps"].map(|it| report[it].as_u64().unwrap());
    assert_eq!(ran + reused, steps);
    (ran, steps)
}
