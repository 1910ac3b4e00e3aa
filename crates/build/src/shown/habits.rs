//! What earlier builds have learnt of what steps must be shown, and must not.

use std::collections::{BTreeMap, BTreeSet};

use ahash::AHashMap;
use kiln_ninja::EdgeId;
use kiln_types::Handle;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Withheld;
use crate::build::Build;

/// Each step is known by its first output.
#[derive(Default, Serialize, Deserialize)]
pub struct Habits {
    /// The compiles that failed for want of real times, or may print one.
    pub needs_real_times: BTreeSet<String>,
    /// The steps whose last run on the cluster wrote the path of `--map-path` into a file.
    pub wrote_mapped_paths: BTreeSet<String>,
    /// The folders that a step listed while something was left out of them. They get blanks.
    pub listed: BTreeSet<String>,
    /// The files that steps have made on this machine from something private.
    pub derived: BTreeSet<String>,
    /// The steps that ran on this machine for want of something that `--dir` can add.
    pub saw_less: BTreeSet<String>,
    /// Those that needed more of it than can be checked for changes.
    pub unfollowed: BTreeSet<String>,
    /// What `--dir` named then.
    dirs: Vec<String>,
    /// What the last census found to be private or ignored, in the project or beside it.
    pub(super) secrets: BTreeMap<String, Withheld>,
    /// The time of each file in which that census found a secret.
    pub(super) copies: BTreeMap<String, i64>,
    /// The hash of each command in which it found one.
    pub(super) secret_commands: BTreeSet<[u8; 32]>,
    /// What was [`Withheld::Unasked`] until a step looked for it.
    pub(super) asked: BTreeSet<String>,
    /// How often each step has asked in this build.
    #[serde(skip)]
    pub(super) ask_counts: AHashMap<EdgeId, u32>,
    /// The build file's time at that census.
    pub(super) census_ns: Option<i64>,
    /// Whether that census was taken in this build.
    #[serde(skip)]
    pub(super) has_new_census: bool,
    /// The image that `--image` named, and whether it has a script at each place, if anything.
    pub(super) image_scripts: Option<(Handle, BTreeMap<String, Option<bool>>)>,
    /// Whether each program that commands name is a script.
    #[serde(skip)]
    pub(super) scripts: Mutex<AHashMap<String, bool>>,
}

impl Build<'_> {
    /// Makes the steps that saw less than is here stale, if they may now be shown more, or if nothing
    /// follows what they missed.
    pub(crate) fn note_dirs(&mut self) {
        let habits = &mut self.memory.habits;
        for name in &habits.unfollowed {
            self.memory.steps.get_mut(name).into_iter().for_each(|it| it.key = [0; 32]);
        }
        if habits.dirs != self.options.dirs {
            habits.dirs.clone_from(&self.options.dirs);
            habits.census_ns = None;
            habits.copies.clear();
            habits.secret_commands.clear();
            self.memory.steps.retain(|name, _| !habits.saw_less.remove(name));
        }
    }
}
