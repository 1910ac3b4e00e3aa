//! Stores the real times or modes of local files, as a table that a program can be given with them.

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
    LocalFiles, ModeTable, Result,
    folder::in_path,
    local::{Detail, LocalPath, ScannedEntry},
};

/// What is mounted at each path from a program's root: a local file or folder, or something else.
type Mounts = BTreeMap<PathKey, Option<LocalPath>>;
/// Adds a local file or folder to a table. It is also told whether that is the top of a mount.
type Note<T> = fn(&mut T, PathKey, &Path, bool) -> io::Result<()>;

impl LocalFiles {
    /// Stores a table of times for `mounts`. Each has a relative path from the program's root, and
    /// what is there, unless that is not on this machine and so has no times. `stdin` is that of
    /// a file that is the program's standard input.
    pub async fn put_times(
        &self,
        mounts: Vec<(PathBuf, Option<LocalPath>)>,
        stdin: Option<fs::Metadata>,
    ) -> Result<Stored> {
        let times = gather(mounts, |times: &mut BTreeMap<_, _>, key, path, _| {
            times.extend(modified_ns(path)?.map(|time_ns| (key, time_ns)));
            Ok(())
        });
        let mut times = times.await?;
        times.extend(stdin.map(|it| (PathKey::stdin(), time_ns(&it))));
        let rows = times.into_iter().map(|(path, time_ns)| row(path, time_ns));
        self.store.put_tree(rows.collect()).await
    }

    /// Likewise stores a table of modes.
    pub async fn put_modes(
        &self,
        mounts: Vec<(PathBuf, Option<LocalPath>)>,
        stdin: Option<fs::Metadata>,
    ) -> Result<Stored> {
        let modes = gather(mounts, |modes: &mut ModeTable, key, path, is_mount| {
            let mode = metadata(path)?.map(|it| it.mode());
            mode.filter(|&it| is_mount || !ModeTable::is_usual(it))
                .inspect(|&it| modes.insert(key, it));
            Ok(())
        });
        let mut modes = modes.await?;
        stdin.inspect(|it| modes.insert(PathKey::stdin(), it.mode()));
        self.store.put_tree(modes.rows()).await
    }
}

async fn gather<T: Default + Send + 'static>(
    mounts: Vec<(PathBuf, Option<LocalPath>)>,
    note: Note<T>,
) -> Result<T> {
    let key = |path: PathBuf| {
        path.iter().fold(PathKey::root(), |key, name| key.child(&name.to_string_lossy()))
    };
    let mounts = Mounts::from_iter(mounts.into_iter().map(|(path, local)| (key(path), local)));
    let table = spawn_blocking(move || walk(&mounts, note)).await?;
    table.map_err(|error| StoreError::Local(error.to_string()))
}

fn walk<T: Default>(mounts: &Mounts, note: Note<T>) -> io::Result<T> {
    let mut table = T::default();
    for (&key, local) in mounts {
        // A pipe's path leads to no name, and its time says nothing of its bytes.
        let is_on_disk = |it: &&LocalPath| it.path.is_file() || it.path.is_dir();
        let Some(local) = local.as_ref().filter(is_on_disk) else { continue };
        let root = local.scan(Detail::Everything)?.root;
        let mut unvisited: Vec<(PathKey, PathBuf, &ScannedEntry)> =
            vec![(key, local.path.canonicalize()?, &root)];
        while let Some((key, path, entry)) = unvisited.pop() {
            note(&mut table, key, &path, mounts.contains_key(&key))?;
            let children = entry.children().iter();
            let children =
                children.map(|it| (key.child(&it.name.to_string_lossy()), path.join(&it.name), it));
            unvisited.extend(children.filter(|(key, ..)| !mounts.contains_key(key)));
        }
    }
    Ok(table)
}

/// `None` if it has gone since the scan.
pub(crate) fn modified_ns(path: &Path) -> io::Result<Option<i128>> {
    Ok(metadata(path)?.as_ref().map(time_ns))
}

pub(crate) fn time_ns(metadata: &fs::Metadata) -> i128 {
    i128::from(metadata.mtime()) * 1_000_000_000 + i128::from(metadata.mtime_nsec())
}

fn metadata(path: &Path) -> io::Result<Option<fs::Metadata>> {
    match fs::symlink_metadata(path) {
        Ok(it) => Ok(Some(it)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(in_path(path, error)),
    }
}
