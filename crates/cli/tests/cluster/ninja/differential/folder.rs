//! One copy of a project, and what a build does to it.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    time::SystemTime,
};

use crate::{harness::wait_until, native::files_in, ninja::Site};

/// The mode and the text at each path.
pub type Files = BTreeMap<String, (u32, String)>;

pub struct Folder<'a> {
    site: &'a Site,
    path: String,
}

/// All of a build that must be the same under both tools.
#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub code: Option<i32>,
    /// The steps that said that they ran, each as often as it did.
    pub steps: Vec<String>,
    /// The files whose times changed, which a step that did not run cannot fake.
    pub written: Vec<String>,
}

impl<'a> Folder<'a> {
    pub fn new(site: &'a Site, name: &str) -> Self {
        Self { site, path: site.cluster.path(&format!("home/{name}")) }
    }

    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    pub fn write(&self, name: &str, text: &str) {
        self.site.cluster.write(&self.path(name), text);
    }

    pub fn remove(&self, name: &str) {
        _ = fs::remove_file(self.path(name));
    }

    pub fn empty(&self) {
        _ = fs::remove_dir_all(&self.path);
    }

    /// Makes this a copy of `other`, with its times and its logs.
    pub fn copy(&self, other: &Self) {
        self.empty();
        assert!(
            Command::new("cp").args(["-a", &other.path, &self.path]).status().unwrap().success()
        );
    }

    /// Leaves out the tools' own files.
    pub fn files(&self) -> Files {
        let files = files_in(&self.path).into_iter();
        let files = files.filter(|it| !it.0.contains("/.ninja_") && !it.0.contains("/.kiln"));
        files.map(|(path, it)| (path, (it.0, String::from_utf8(it.1).unwrap()))).collect()
    }

    fn times(&self) -> BTreeMap<String, SystemTime> {
        let files = self.files().into_keys().filter(|it| Path::new(&self.path(it)).is_file());
        let time = |it: &str| fs::metadata(self.path(it)).unwrap().modified().unwrap();
        files.map(|it| (it.clone(), time(&it))).collect()
    }

    /// Starts a tool in a process group of its own, as a shell would. All that it starts inherits a lock.
    pub fn start(&self, words: &[String]) -> Child {
        self.site.let_the_clock_tick();
        let (lock, said) = (format!("{}.lock", self.path), self.said_path());
        fs::write(&said, "").unwrap();
        let said = || fs::File::options().append(true).open(&said).unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec 9>"$0"; flock 9; exec "$@""#, &lock]).args(words);
        command.stdin(Stdio::null()).stdout(said()).stderr(said());
        self.site
            .surround(command.current_dir(self.path("build")).process_group(0))
            .spawn()
            .unwrap()
    }

    /// Also waits for the steps that outlive a tool which was killed.
    pub fn finish(&self, mut tool: Child) -> Option<i32> {
        wait_until(&format!("the build in {} ends", self.path), || {
            tool.try_wait().unwrap().is_some()
        });
        let lock = fs::File::create(format!("{}.lock", self.path)).unwrap();
        wait_until(&format!("the steps in {} end", self.path), || lock.try_lock().is_ok());
        // Another thread's new process may have this descriptor for a moment.
        lock.unlock().unwrap();
        self.site.let_the_clock_tick();
        tool.wait().unwrap().code()
    }

    pub fn build(&self, words: &[String]) -> Outcome {
        let before = self.times();
        let code = self.finish(self.start(words));
        let steps = self.steps("ran");
        let written = self.times().into_iter().filter(|it| before.get(&it.0) != Some(&it.1));
        Outcome { code, steps, written: written.map(|it| it.0).collect() }
    }

    fn said_path(&self) -> String {
        format!("{}.said", self.path)
    }

    /// What the latest tool has printed so far.
    pub fn said(&self) -> String {
        fs::read_to_string(self.said_path()).unwrap()
    }

    /// The steps that it has called `ran` or `due`, in the order of their names.
    pub fn steps(&self, word: &str) -> Vec<String> {
        let (said, start) = (self.said(), format!("<{word} "));
        // The report of a failure repeats the command, in which a quote follows.
        let ends = said.split(&start).skip(1).filter_map(|it| it.split_once(">\n"));
        let mut steps =
            Vec::from_iter(ends.map(|it| it.0.into()).filter(|it: &String| !it.contains('"')));
        steps.sort();
        steps
    }
}
