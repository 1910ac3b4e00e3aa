//! Mounted files that have several names.
//!
//! The view shows such a file as one inode. But an overlay that has no privilege copies a file up
//! under only the name through which it is written. Copying all of them up at the start would read
//! them all, so a command runs again with those copied up that it turned out to change.

use std::{collections::HashSet, fs, path::Path};

use crate::{Command, Ending, Output};

/// A mounted file that has several names.
#[derive(Clone, Debug)]
pub struct LinkedFile {
    /// Its paths, without the first `/`.
    pub paths: Vec<String>,
    /// Whether it is copied up before the command starts. It then counts as written.
    pub is_copied_up: bool,
}

/// The command to run in place of one that may have parted a file's names. A third run has all such
/// files copied up, so that none follows it.
pub(crate) fn rerun_after(command: &Command, output: &Output) -> Option<Command> {
    let has_ended = matches!(output.ending, Ending::Exited(_) | Ending::Signalled(_));
    if command.hard_links.is_empty() || !has_ended {
        return None;
    }
    // A name that is gone may have been written first, or moved, by itself or with a folder above it.
    let changed: HashSet<_> = output.changes.list().iter().map(|it| Path::new(&it.path)).collect();
    let is_changed = |path: &String| Path::new(path).ancestors().any(|it| changed.contains(it));
    let is_parted = |file: &LinkedFile| !file.is_copied_up && file.paths.iter().any(is_changed);
    let mut command = command.hard_links.iter().any(is_parted).then(|| command.clone())?;
    let is_third = command.hard_links.iter().any(|it| it.is_copied_up);
    command.hard_links.iter_mut().for_each(|it| it.is_copied_up |= is_third || is_parted(it));
    Some(command)
}

/// Makes one file of these in the overlay's upper layer. Process 1 calls it, in the command's root.
pub(crate) fn copy_up(paths: &[String]) {
    let paths = paths.iter().map(|it| Path::new("/").join(it));
    let mut files = paths.filter(|it| it.symlink_metadata().is_ok_and(|it| it.is_file()));
    let Some(first) = files.next() else { return };
    for other in files.filter(|it| *it != first) {
        // A failed read or a lack of memory ends the command by itself. All else is a wrong path.
        _ = fs::remove_file(&other).and_then(|()| fs::hard_link(&first, &other));
    }
}
