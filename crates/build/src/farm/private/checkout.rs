//! Asks Git which files it tracks. Nothing here imitates Git: if it does not answer, nothing is tracked.

use std::{
    process::{Command, Stdio},
    rc::Rc,
};

use ahash::{AHashMap, AHashSet};

use crate::{farm::paths, top::is_checkout};

/// A hook has the first four set, and they would lead Git to another checkout. The rest change pathspecs.
const REDIRECTIONS: &str = "GIT_COMMON_DIR GIT_DIR GIT_INDEX_FILE GIT_WORK_TREE GIT_GLOB_PATHSPECS \
    GIT_ICASE_PATHSPECS GIT_LITERAL_PATHSPECS GIT_NOGLOB_PATHSPECS";
/// Through a filter, as git-crypt's, Git tracks other bytes than the file has. Git LFS keeps them all.
const UNFILTERED: [&str; 3] = [":(attr:!filter)", ":(attr:-filter)", ":(attr:filter=lfs)"];

/// The places that a checkout tracks, or why Git does not say.
type Tracked = Result<AHashSet<String>, String>;

/// The nearest checkout of each folder that has been asked about.
#[derive(Default)]
pub struct Checkouts(AHashMap<String, Option<Rc<Tracked>>>);

impl Checkouts {
    /// Whether the nearest checkout tracks the bytes of the file at `place`.
    pub fn track(&mut self, place: &str) -> bool {
        matches!(self.nearest(paths::parent(place)).as_deref(), Some(Ok(it)) if it.contains(place))
    }

    /// Why Git tracks nothing in this folder, if it has no checkout there that it can read.
    pub fn failure(&mut self, folder: &str) -> Option<String> {
        match self.nearest(folder).as_deref() {
            Some(tracked) => tracked.as_ref().err().cloned(),
            None => Some(format!("{folder} is not in a Git checkout")),
        }
    }

    fn nearest(&mut self, folder: &str) -> Option<Rc<Tracked>> {
        if let Some(known) = self.0.get(folder) {
            return known.clone();
        }
        let found = match is_checkout(folder.as_ref()) {
            true => Some(Rc::new(ask_git(folder))),
            false if folder == "/" => None,
            false => self.nearest(paths::parent(folder)),
        };
        self.0.insert(folder.into(), found.clone());
        found
    }
}

/// Git writes nothing, and looks at no checkout above `top`.
fn ask_git(top: &str) -> Tracked {
    let mut git = Command::new("git");
    git.args(["--no-optional-locks", "ls-files", "-z", "-v", "--"]).args(UNFILTERED);
    git.current_dir(top).stdin(Stdio::null()).env("GIT_CEILING_DIRECTORIES", paths::parent(top));
    REDIRECTIONS.split(' ').for_each(|it| _ = git.env_remove(it));
    let answer = git.output().map_err(|error| format!("Git cannot be started: {error}"))?;
    if !answer.status.success() {
        let said = String::from_utf8_lossy(&answer.stderr);
        return Err(format!("Git cannot read {top}: {}", said.lines().next().unwrap_or_default()));
    }
    // The other tags are for files whose changes Git has been told to overlook.
    let rows = answer.stdout.split(|&it| it == 0).filter_map(|it| str::from_utf8(it).ok());
    let tracked = rows.filter_map(|it| it.strip_prefix("H ").or_else(|| it.strip_prefix("M ")));
    Ok(tracked.map(|it| paths::join(top, it)).collect())
}
