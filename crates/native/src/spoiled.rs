//! Finds the [`Fragile`] inputs that a command changed although they had not been copied up.
//!
//! From then on it may have seen what Linux never shows, so its run does not count, however it ends.
//! It may also never end. `journal/overlay-and-linux.md` has the other designs.

use std::{
    collections::{BTreeSet, HashSet},
    os::fd::{AsFd, OwnedFd},
    path::Path,
    time::Duration,
};

use rustix::{fs::OFlags, io::Errno};

use crate::{Changes, changes, copied_up::Fragile};

/// This bounds the time that a look at a running command takes.
const PATHS_AT_ONCE: usize = 256;
const MIN_GRACE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Spoiled {
    pub(crate) inputs: BTreeSet<Fragile>,
    /// The overlay's upper folder.
    pub(crate) upper: Option<OwnedFd>,
    /// Where the next look begins.
    next: usize,
    deadline: Option<Duration>,
}

impl Spoiled {
    /// The next few of the files that a running command has found.
    pub(crate) fn next_few<'a, T>(&mut self, found: &'a [T]) -> &'a [T] {
        let start = if self.next < found.len() { self.next } else { 0 };
        self.next = found.len().min(start + PATHS_AT_ONCE);
        &found[start..self.next]
    }

    /// Adds those that the upper layer has, or hides.
    pub(crate) fn look_for<'a>(&mut self, files: impl Iterator<Item = &'a (String, Fragile)>) {
        let Some(upper) = &self.upper else { return };
        let open = |path| changes::open(upper.as_fd(), path, OFlags::PATH);
        let changed =
            files.filter(|it| matches!(open(&it.0), Ok(_) | Err(Errno::NOTDIR | Errno::LOOP)));
        self.inputs.extend(changed.map(|it| it.1.clone()));
    }

    /// Whether a command that has run for this long is to be stopped. A spoiled one gets as long
    /// again as it had run, so that it need not be started once for each input that it changes.
    pub(crate) fn is_overdue(&mut self, ran: Duration) -> bool {
        !self.inputs.is_empty() && ran > *self.deadline.get_or_insert(ran + ran.max(MIN_GRACE))
    }

    /// Gives all of them, once the command is gone. One that was stopped has no `changes`.
    pub(crate) fn finish(
        mut self,
        files: &[(String, Fragile)],
        changes: Option<&Changes>,
    ) -> BTreeSet<Fragile> {
        match changes.filter(|_| !files.is_empty()) {
            None => self.look_for(files.iter()),
            // A name that is gone may have been written first, or moved, by itself or with a folder
            // above it. An overlay looks a name up before any of that.
            Some(changes) => {
                let paths =
                    HashSet::<_>::from_iter(changes.list().iter().map(|it| Path::new(&it.path)));
                let is_changed = |path| Path::new(path).ancestors().any(|it| paths.contains(it));
                self.inputs
                    .extend(files.iter().filter(|it| is_changed(&it.0)).map(|it| it.1.clone()));
            }
        }
        self.inputs
    }
}
