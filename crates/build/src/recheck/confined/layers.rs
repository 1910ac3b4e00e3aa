//! Reads from a view's upper layers what its command did.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::{FileTypeExt, MetadataExt},
    path::{Path, PathBuf},
};

use super::view::View;
use crate::{
    disk::{Disk, PYTHON_CACHE, State, all_within},
    paths,
    recheck::Outcome,
};

#[derive(Default)]
pub struct Captured {
    pub outcome: Outcome,
    /// Where each thing that it left is.
    pub sources: BTreeMap<String, PathBuf>,
}

impl Captured {
    /// Leaves out the folders that `is_cache`, and what Python and Git write as they read.
    pub fn read(view: &View, is_cache: impl Fn(&str) -> bool) -> io::Result<Self> {
        let (mut all, disk) = (Self::default(), Disk::default());
        let mut unvisited = Vec::from_iter(view.layers().map(|it| (it.0.to_owned(), it.1, false)));
        while let Some((folder, upper, is_in_new)) = unvisited.pop() {
            for entry in fs::read_dir(upper)? {
                let source = entry?.path();
                let unfit = || io::Error::other(format!("it left an odd file in {folder}"));
                let path = source.to_str().ok_or_else(unfit)?;
                let place = paths::join(&folder, paths::split(path).1);
                let (new, old) = (source.symlink_metadata()?, fs::symlink_metadata(&place).ok());
                let is_index = place.ends_with("/index") && place.contains("/.git/");
                if !is_in_new && is_index && old.is_some()
                    || new.file_type().is_socket()
                    || new.is_dir() && (paths::split(path).1 == PYTHON_CACHE || is_cache(&place))
                {
                    continue;
                }
                let old = old.filter(|it| it.is_dir() && new.is_dir());
                let merged = old.filter(|_| !is_in_new && !is_opaque(&source));
                if merged.is_none() && !is_in_new {
                    let gone = all_within(&place).into_iter();
                    all.outcome.extend(gone.map(|it| (it, State::Missing)));
                }
                if new.is_dir() {
                    unvisited.push((place.clone(), source.clone(), merged.is_none()));
                }
                // A device stands for a removal.
                if !new.file_type().is_char_device()
                    && merged.is_none_or(|it| it.mode() != new.mode())
                {
                    let state = Some(disk.state(path)).filter(|it| *it != State::Other);
                    all.outcome.insert(place.clone(), state.ok_or_else(unfit)?);
                    all.sources.insert(place, source);
                }
            }
        }
        Ok(all)
    }
}

/// Whether a folder has replaced the real one, and does not only add to it.
fn is_opaque(folder: &Path) -> bool {
    let mut value = [0];
    rustix::fs::lgetxattr(folder, "user.overlay.opaque", &mut value).is_ok() && value == *b"y"
}
