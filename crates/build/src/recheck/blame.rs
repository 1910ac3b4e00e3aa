//! Tells whether a recheck on this machine has undone an edit, or the user has moved on meanwhile.
//!
//! `git stash pop`, `mv` and `rm` treat a file just as unpacking does. So an edit is put back only if
//! something else ties its place to the step.

use std::fs;

use ahash::AHashSet;

use super::{copies::Files, kept::Edit, last_run::LastRun};
use crate::{
    build::Build,
    disk::changed_ns,
    paths,
    shown::{named_files, script_text},
};

/// What makes Git write in a work tree.
const GIT_VERBS: [&str; 7] =
    ["checkout", "clean", "pull", "reset", "restore", "stash", "submodule"];
/// It then changes one of these. The index would not tell, since `git status` changes that too.
const GIT_TRACES: [&str; 4] = ["HEAD", "ORIG_HEAD", "logs/HEAD", "logs/refs"];

pub(super) struct Blame {
    /// Whatever is unpacked over in these folders is the steps' doing.
    own_folders: Vec<String>,
    /// What the steps are known to have made.
    made: AHashSet<String>,
    /// The last part of each word of their commands.
    names: AHashSet<String>,
    /// The files that changed while they last ran.
    written: Vec<String>,
    checks_out: bool,
}

fn has_changed(place: &str, since_ns: i64) -> bool {
    fs::symlink_metadata(place).is_ok_and(|it| changed_ns(&it) > since_ns)
}

/// Whether a command, or a script that it names, has Git write in a work tree.
fn checks_out(command: &str, folder: &str) -> bool {
    let does = |part: &str| {
        let mut words = paths::words(part).skip_while(|it| paths::split(it).1 != "git");
        words.any(|it| GIT_VERBS.contains(&it))
    };
    let scripts =
        named_files(paths::words(command), folder).into_iter().map(|it| script_text(&it, false));
    scripts.chain([command.into()]).any(|it| it.split(['&', ';', '|', '\n']).any(does))
}

impl Blame {
    pub fn new(build: &Build, lasts: &[LastRun], files: &Files, filled: &[String]) -> Self {
        let words = lasts.iter().flat_map(|it| paths::words(&it.step.command.line));
        let names = AHashSet::from_iter(words.map(|it| paths::split(it).1.to_owned()));
        let left = lasts.iter().flat_map(|it| it.left.keys().map(|&it| it.to_owned()));
        // A build folder may be the top of the project too.
        let folder = Some(&build.project.folder).filter(|it| !files.has_repository_in(it));
        Self {
            own_folders: filled.iter().chain(folder).cloned().collect(),
            made: left.chain(lasts.iter().flat_map(LastRun::spared).cloned()).collect(),
            checks_out: lasts
                .iter()
                .any(|it| checks_out(&it.step.command.line, &build.project.folder)),
            names,
            written: files.written_by(lasts),
        }
    }

    /// `edit` may be an output, or has been removed or replaced as no editor would.
    pub fn is_steps(&self, edit: &Edit, began_ns: i64) -> bool {
        let (folder, name) = paths::split(&edit.place);
        let has_traces =
            |top| GIT_TRACES.iter().any(|it| has_changed(&format!("{top}/.git/{it}"), began_ns));
        let has_git_worked = || paths::ancestors(folder).any(has_traces);
        let is_rewritten = |it: &String| paths::parent(it) == folder && has_changed(it, began_ns);
        let is_tied = || {
            edit.may_be_output
                || self.names.contains(name)
                || edit.is_in_new_folder()
                || self.written.iter().any(is_rewritten)
        };
        edit.is_claimed || self.checks_out || is_tied() && !has_git_worked()
    }

    /// Whether only the steps are expected to replace what is at `place`.
    pub fn claims(&self, place: &str) -> bool {
        self.own_folders.iter().any(|it| paths::is_within(place, it)) || self.made.contains(place)
    }
}
