//! Carries stamps over hard links that this client made, since a link alters a file's stamp.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use rustix::fs::{Stat, fstat};

use super::{
    EntryKind, LocalPath, ScannedEntry,
    stamp::{Stamp, TICK_NS},
};
use crate::folder::Folder;

/// A smaller file is read again about as quickly as it is stamped.
const MIN_RENEWED_BYTES: u64 = 16 << 10;

impl LocalPath {
    /// Updates the indexes of `entries`, which were scanned in `folder`, this path. `linked` has what
    /// each file was like just before it was linked, by its inode. Blocks.
    pub(crate) fn renew_stamps(
        &self,
        folder: &Folder,
        entries: &mut [ScannedEntry],
        linked: &HashMap<u64, Stat>,
    ) {
        if linked.values().all(|it| (it.st_size as u64) < MIN_RENEWED_BYTES) {
            return;
        }
        // No stamp can be proved until the clock has moved on from the last link.
        thread::sleep(Duration::from_nanos(TICK_NS as u64 * 3 / 2));
        for root in entries {
            let (local, mut is_renewed) = (self.join(&root.name), false);
            let mut unvisited = vec![(PathBuf::from(&root.name), &mut *root)];
            while let Some((path, entry)) = unvisited.pop() {
                match &mut entry.kind {
                    EntryKind::Folder { children, .. } => {
                        unvisited.extend(children.iter_mut().map(|it| (path.join(&it.name), it)));
                    }
                    EntryKind::File {
                        len_bytes: MIN_RENEWED_BYTES.., stamp: Some(old), ..
                    } => {
                        if let Some(new) = self.renewed(folder, &path, old, linked) {
                            (*old, is_renewed) = (new, true);
                        }
                    }
                    _ => {}
                }
            }
            if is_renewed {
                local.remember(root);
            }
        }
    }

    /// The file's new stamp, if it had the `old` one until it was linked, and has not been written since.
    fn renewed(
        &self,
        folder: &Folder,
        path: &Path,
        old: &Stamp,
        linked: &HashMap<u64, Stat>,
    ) -> Option<Stamp> {
        let file = folder.locate(path).and_then(|(at, name)| at.open_file(name)).ok()?;
        let (now, mount) = (fstat(&file).ok()?, self.mount_of(&file));
        let before = linked.get(&now.st_ino).filter(|it| Stamp::of(it, mount) == Some(*old))?;
        let written = |it: &Stat| (it.st_mtime, it.st_mtime_nsec, it.st_size);
        Stamp::of(&now, mount).filter(|it| written(before) == written(&now) && it.prove(&file))
    }
}
