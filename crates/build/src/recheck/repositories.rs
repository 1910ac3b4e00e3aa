//! Keeps a repository that a recheck on this machine may remove with the folder that it unpacks.

use std::{
    fs, io,
    os::unix::fs::{MetadataExt, symlink},
    path::{Path, PathBuf},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};

use super::last_run::LastRun;
use crate::{
    disk::{born_ns, changed_ns},
    paths,
};

/// Git rewrites these when it only looks.
const CACHES: [&str; 2] = ["index", "FETCH_HEAD"];

#[derive(Serialize, Deserialize)]
pub(super) struct Repository {
    pub place: String,
    pub copy: PathBuf,
    identity: Option<(u64, Option<SystemTime>)>,
}

fn identity(place: &str) -> Option<(u64, Option<SystemTime>)> {
    fs::symlink_metadata(place).ok().map(|it| (it.ino(), it.created().ok()))
}

/// Whether the repository at `place` is inside what one of these steps has unpacked, and has been
/// worked in since.
pub(super) fn is_at_risk(place: &str, lasts: &[LastRun], build_folder: &str) -> bool {
    let is_inside = |last: &LastRun| match born_ns(place) {
        Some(_) if last.has_unpacked(place) => true,
        Some(_) => {
            let name = paths::split(paths::parent(place)).1;
            paths::is_within(place, build_folder)
                && paths::words(&last.step.command.line).any(|it| paths::split(it).1 == name)
        }
        None => paths::is_within(place, build_folder),
    };
    let is_work = |(path, metadata): &(PathBuf, fs::Metadata)| {
        metadata.is_file()
            && !CACHES.iter().any(|it| path == Path::new(it))
            && super::copies::is_after(lasts, changed_ns(metadata))
    };
    !paths::is_within(build_folder, paths::parent(place))
        && lasts.iter().any(is_inside)
        && all_below(place.as_ref()).is_ok_and(|it| it.iter().any(is_work))
}

impl Repository {
    pub fn keep(place: String, copy: PathBuf) -> io::Result<Self> {
        copy_folder(place.as_ref(), &copy)?;
        Ok(Self { identity: identity(&place), place, copy })
    }

    /// Whether it is gone, or another is in its place.
    pub fn is_displaced(&self) -> bool {
        identity(&self.place) != self.identity
    }

    pub fn lacks_a_file(&self) -> bool {
        let is_here = |path| Path::new(&self.place).join(path).symlink_metadata().is_ok();
        !all_below(&self.copy).is_ok_and(|all| all.into_iter().all(|it| is_here(it.0)))
    }

    /// Whatever is in its place must have been moved away.
    pub fn put_back(&self) -> io::Result<()> {
        copy_folder(&self.copy, self.place.as_ref())
    }
}

/// Moves a folder, across file systems too.
pub(super) fn move_folder(from: &Path, to: &Path) -> io::Result<()> {
    match fs::rename(from, to) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            copy_folder(from, to).and_then(|()| fs::remove_dir_all(from))
        }
        moved => moved,
    }
}

fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for (path, metadata) in all_below(from)? {
        let (from, to) = (from.join(&path), to.join(&path));
        let copied = match metadata.file_type() {
            it if it.is_dir() => fs::create_dir(to),
            it if it.is_file() => fs::copy(from, to).map(drop),
            it if it.is_symlink() => fs::read_link(from).and_then(|it| symlink(it, to)),
            _ => Ok(()),
        };
        // A lock may have been given up meanwhile.
        copied.or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })?;
    }
    Ok(())
}

/// The paths are relative to `top`, and a folder comes before what is in it.
fn all_below(top: &Path) -> io::Result<Vec<(PathBuf, fs::Metadata)>> {
    let (mut all, mut unvisited) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(folder) = unvisited.pop() {
        let entries = match fs::read_dir(top.join(&folder)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            entries => entries?,
        };
        for entry in entries.flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            let path = folder.join(entry.file_name());
            unvisited.extend(metadata.is_dir().then(|| path.clone()));
            all.push((path, metadata));
        }
    }
    Ok(all)
}
