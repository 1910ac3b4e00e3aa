//! Native commands on real nodes, from a shell and from a task. These tests need root.

mod downloads;
mod hard_links;
mod keeping;
mod machines;
mod modes;
mod open;
mod overlaps;
mod promises;
mod python;
mod reuse;
mod running;
mod scratch;
mod times;

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    process::Command,
};

use crate::{
    harness::{Cluster, Running},
    trace::traced,
};

const PROGRAMS: [&str; 15] = [
    "sh", "cat", "chmod", "cp", "env", "head", "ln", "ls", "mkdir", "mkfifo", "mv", "nproc", "rm",
    "sleep", "truncate",
];

/// A cluster that runs native commands, and an image of a few of this machine's programs.
struct Farm {
    cluster: Cluster,
    image: String,
}

impl Farm {
    fn start(flags: &str) -> Self {
        Self::of(traced(&format!("--native --set memory_bytes=4294967296 {flags}")))
    }

    fn of(cluster: Cluster) -> Self {
        let image = cluster.path("image");
        kiln_test_modules::write_image(image.as_ref(), &PROGRAMS).unwrap();
        symlink("opt/real", Path::new(&image).join("linked")).unwrap();
        fs::create_dir(cluster.path("src")).unwrap();
        Self { image: cluster.put(&image), cluster }
    }

    /// A shell that works in the test's `src` folder, at `/src`.
    fn shell(&self, flags: &[&str], script: &str) -> Command {
        let dir = format!("--dir={}::/src", self.cluster.path("src"));
        let mut command =
            self.cluster.command(&["exec", "--image", &self.image, "--cwd=/src", &dir]);
        command.args(flags).args(["sh", "-c", script]);
        command
    }

    fn sh(&self, flags: &[&str], script: &str) -> Running {
        Running::start(&mut self.shell(flags, script))
    }

    #[track_caller]
    fn printed(&self, flags: &[&str], script: &str) -> String {
        let mut running = self.sh(flags, script);
        let (succeeded, stdout) = running.finish();
        assert!(succeeded, "{stdout}{}", running.stderr());
        stdout
    }

    /// Starts a task of `testing/guests/files` that takes the image, `src` and a script.
    fn task(&self, flags: &[&str], entrypoint: &str, script: &str) -> Running {
        let sources = self.cluster.put(&self.cluster.path("src"));
        let call = [kiln_test_modules::FILES_TASKS, entrypoint, &self.image, &sources, script];
        self.cluster.kiln(&[&["run", "--no-fetch"], flags, &call].concat())
    }
}

/// The mode of all that is below `top`, and its bytes or a symlink's target, by its path from there.
pub fn files_in(top: &str) -> BTreeMap<String, (u32, Vec<u8>)> {
    let (mut files, mut unlisted) = (BTreeMap::new(), vec![PathBuf::from(top)]);
    while let Some(folder) = unlisted.pop() {
        for path in folder.read_dir().unwrap().map(|it| it.unwrap().path()) {
            let metadata = path.symlink_metadata().unwrap();
            let target = fs::read_link(&path).map(|it| it.into_os_string().into_encoded_bytes());
            let bytes = target.or_else(|_| fs::read(&path)).unwrap_or_default();
            let name = path.strip_prefix(top).unwrap().to_string_lossy().into();
            files.insert(name, (metadata.mode(), bytes));
            unlisted.extend(metadata.is_dir().then_some(path));
        }
    }
    files
}
