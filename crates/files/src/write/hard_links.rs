//! Makes one file of downloaded files that were one for the program that wrote them.

use std::{
    collections::BTreeSet,
    io,
    path::{Component, Path, PathBuf},
};

use rustix::fs::{AtFlags, FileType, linkat, renameat};

use super::staging::Site;
use crate::folder::file_type;

const SPARE_NAME: &str = "link";

/// Each of `files` has the paths of one file in the staged folder `root`. They come from the cluster,
/// so any that does not lead to a file in that folder is passed over.
pub fn join_staged(site: &Site, root: &Path, files: &[Vec<String>]) -> io::Result<()> {
    let (staging, mut changed) = (&site.staging, BTreeSet::new());
    for paths in files {
        // The most private comes first, so that no name makes the file more public than it was.
        let found = BTreeSet::from_iter(paths.iter().filter_map(|it| find(site, root.join(it))));
        let mut found = found.into_iter().map(|(_, path)| path);
        let Some(first) = found.next() else { continue };
        let (from, old) = staging.locate(&first)?;
        for path in found {
            // Where the file system has no hard links, or no more for this file, it stays a copy.
            if linkat(&from, old, staging, SPARE_NAME, AtFlags::empty()).is_ok() {
                let (to, new) = staging.locate(&path)?;
                renameat(staging, SPARE_NAME, to, new)?;
                changed.extend(path.parent().map(|it| Path::new(&site.name).join(it)));
            }
        }
    }
    site.sync_folders(changed.iter().map(PathBuf::as_path).collect())
}

/// Gives the path of a staged file after what others may do with it.
fn find(site: &Site, path: PathBuf) -> Option<(u32, PathBuf)> {
    path.components().all(|it| matches!(it, Component::Normal(_))).then_some(())?;
    let stat = site.staging.locate(&path).and_then(|(at, name)| at.stat(name)).ok()??;
    (file_type(&stat) == FileType::RegularFile).then_some((stat.st_mode & 0o077, path))
}
