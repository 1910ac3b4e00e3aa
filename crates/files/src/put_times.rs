//! Stores the real times of local files, as a table that a program can be given with them.

use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use kiln_format::times::{PathKey, row};
use kiln_objects::{StoreError, Stored};
use tokio::task::spawn_blocking;

use crate::{
    LocalFiles, Result,
    folder::in_path,
    local::{Detail, LocalPath, ScannedEntry},
};

/// What is mounted at each path from a program's root: a local file or folder, or something else.
type Mounts = BTreeMap<PathKey, Option<LocalPath>>;

impl LocalFiles {
    /// Stores a table of times for `mounts`. Each has a relative path from the program's root, and
    /// what is there, unless that is not on this machine and so has no times.
    pub async fn put_times(&self, mounts: Vec<(PathBuf, Option<LocalPath>)>) -> Result<Stored> {
        let key = |path: PathBuf| {
            path.iter().fold(PathKey::root(), |key, name| key.child(&name.to_string_lossy()))
        };
        let mounts = Mounts::from_iter(mounts.into_iter().map(|(path, local)| (key(path), local)));
        let times = spawn_blocking(move || read_times(&mounts)).await?;
        let times = times.map_err(|error| StoreError::Local(error.to_string()))?;
        self.store
            .put_tree(times.into_iter().map(|(path, time_ns)| row(path, time_ns)).collect())
            .await
    }
}

fn read_times(mounts: &Mounts) -> io::Result<BTreeMap<PathKey, u64>> {
    let mut times = BTreeMap::new();
    for (&key, local) in mounts {
        let Some(local) = local else { continue };
        let root = local.scan(Detail::Everything)?.root;
        let mut unvisited: Vec<(PathKey, PathBuf, &ScannedEntry)> =
            vec![(key, local.path.canonicalize()?, &root)];
        while let Some((key, path, entry)) = unvisited.pop() {
            times.extend(modified_ns(&path)?.map(|time_ns| (key, time_ns)));
            let children = entry.children().iter();
            let children =
                children.map(|it| (key.child(&it.name.to_string_lossy()), path.join(&it.name), it));
            unvisited.extend(children.filter(|(key, ..)| !mounts.contains_key(key)));
        }
    }
    Ok(times)
}

/// `None` if it has gone since the scan.
pub(crate) fn modified_ns(path: &Path) -> io::Result<Option<u64>> {
    match fs::symlink_metadata(path) {
        Ok(it) => {
            let time_ns = i128::from(it.mtime()) * 1_000_000_000 + i128::from(it.mtime_nsec());
            Ok(Some(time_ns.clamp(0, u64::MAX.into()) as u64))
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(in_path(path, error)),
    }
}
