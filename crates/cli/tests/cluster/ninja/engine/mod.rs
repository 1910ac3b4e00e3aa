//! Which steps `kiln ninja` runs, where, and how it runs those on this machine.

mod local;
mod open;
mod placing;
mod stale;

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    process::{Command, Output},
    time::SystemTime,
};

use super::tools;
use crate::harness::{Cluster, Running, wait_until};

/// Each edge gives its own command, and leaves its name in `ran`.
const RULE: &str = "rule do\n  command = echo $out >>ran; $line\n";

/// A build folder with no cluster, and the tool that builds in it.
struct Folder {
    scratch: Cluster,
    tool: Vec<&'static str>,
}

impl Folder {
    fn for_kiln(edges: &str) -> Self {
        Self::new(vec![env!("CARGO_BIN_EXE_kiln"), "ninja"], edges)
    }

    fn for_ninja(edges: &str) -> Self {
        Self::new(vec!["ninja"], edges)
    }

    fn new(tool: Vec<&'static str>, edges: &str) -> Self {
        let folder = Self { scratch: Cluster::unmade(), tool };
        folder.write("build.ninja", &format!("{RULE}{edges}\n"));
        folder
    }

    fn path(&self, name: &str) -> String {
        self.scratch.path(&format!("build/{name}"))
    }

    fn has(&self, name: &str) -> bool {
        Path::new(&self.path(name)).exists()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn write(&self, name: &str, text: &str) {
        self.tick();
        self.scratch.write(&format!("build/{name}"), text);
        self.tick();
    }

    /// Waits until a file that is written next is newer than all that have been.
    fn tick(&self) {
        let now = || -> SystemTime {
            fs::metadata(self.scratch.write("clock", ".")).unwrap().modified().unwrap()
        };
        let before = now();
        wait_until("the file system's clock moves", || now() > before);
    }

    /// Runs a shell's line in the folder, in which `"$@"` is the tool.
    fn shell(&self, line: &str) -> Command {
        let mut command = Command::new("/bin/sh");
        command.args(["-c", line, "sh"]).args(&self.tool).current_dir(self.path(""));
        let path = format!("{}/bin:{}", tools(), std::env::var("PATH").unwrap());
        command.env("PATH", path).env("PYTHONPATH", tools()).env_remove("CLICOLOR_FORCE");
        command.env("KILN_CLUSTER", &self.scratch.dir).env("HOME", self.scratch.path("home"));
        command
            .env_remove("XDG_CACHE_HOME")
            .env_remove("XDG_STATE_HOME")
            .env("KILN_NINJA_DROP_ENV", "1");
        command
    }

    fn start(&self, args: &str) -> Running {
        Running::start(&mut self.shell(&format!("exec \"$@\" {args}")))
    }

    fn output(&self, args: &str) -> Output {
        self.shell(&format!("\"$@\" {args}")).output().unwrap()
    }

    /// Gives whether the build succeeded, and the steps that ran.
    fn build(&self, args: &str) -> (bool, BTreeSet<String>) {
        self.write("ran", "");
        let has_succeeded = self.output(args).status.success();
        (has_succeeded, self.read("ran").lines().map(String::from).collect())
    }
}
