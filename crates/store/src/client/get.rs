//! Writes an object to the client's disk, all or nothing.
//!
//! It stays inside its target because no name can have a `/` or be `..`, and because every file and
//! folder is newly made, so nothing is ever written through a symlink.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, symlink},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::{Stream, TryStreamExt, stream};
use kiln_types::{Kind, Object};
use parking_lot::RwLock;
use tempfile::TempDir;

use super::{Client, local_error};
use crate::{Item, StoreError, error::Result, read::inline_handle};

const FILES_AT_ONCE: usize = 32;
const PAGE_LEN: usize = 1024;

/// Where the object is built. Writes hold it for reading, so none is under way as it is removed.
struct Staging(Arc<RwLock<Option<TempDir>>>);

/// A folder whose entries after some name have yet to be listed.
type Unlisted = (PathBuf, Object, Option<String>);

impl Client {
    /// Writes `object` at `path`, or fails and leaves `path` as it was. A file replaces a file, and
    /// a folder only an empty folder. `progress` is given the bytes written so far.
    pub async fn get(&self, object: &Object, path: &Path, progress: impl Fn(u64)) -> Result<()> {
        let failed = |error| local_error(path, error);
        if fs::read_dir(path)
            .is_ok_and(|mut it| object.handle.kind == Kind::Blob || it.next().is_some())
        {
            return Err(local_error(
                path,
                "a folder is there already; remove it, or choose another path",
            ));
        }
        if fs::metadata(path).is_ok_and(|it| !it.is_file() && !it.is_dir()) {
            return Err(local_error(path, "not a file or a folder; choose another path"));
        }
        let parent =
            path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let dir =
            tempfile::Builder::new().prefix(".kiln-get-").tempdir_in(parent).map_err(failed)?;
        let staged = dir.path().join("object");
        let staging = Staging(Arc::new(RwLock::new(Some(dir))));

        let written_bytes = AtomicU64::new(0);
        let wrote = |len_bytes| progress(written_bytes.fetch_add(len_bytes, Relaxed) + len_bytes);
        if object.handle.kind == Kind::Blob {
            self.write_file(&staging, (staged.clone(), object.clone(), false), 12, &wrote).await?;
        } else {
            let write = |file| self.write_file(&staging, file, 2, &wrote);
            self.files(&staging, staged.clone(), object)
                .try_for_each_concurrent(FILES_AT_ONCE, write)
                .await?;
        }
        fs::rename(staged, path).map_err(failed)
    }

    /// Makes the tree's folders and symlinks, and yields its files.
    fn files<'a>(
        &'a self,
        staging: &'a Staging,
        path: PathBuf,
        tree: &Object,
    ) -> impl Stream<Item = Result<(PathBuf, Object, bool)>> + 'a {
        let next_page = move |mut unlisted: Vec<Unlisted>| async move {
            let Some((path, tree, after)) = unlisted.pop() else {
                return Ok::<_, StoreError>(None);
            };
            if after.is_none() {
                staging.run(&path, |path| fs::create_dir(path)).await?;
            }
            let page = self.list(&tree, after.as_deref(), PAGE_LEN).await?;
            if let Some(last) = page.get(PAGE_LEN - 1) {
                unlisted.push((path.clone(), tree, Some(last.name.clone())));
            }
            let mut files = Vec::new();
            for entry in page {
                let path = path.join(entry.name);
                match entry.item {
                    Item::File { object, executable } => files.push(Ok((path, object, executable))),
                    Item::Folder(tree) => unlisted.push((path, tree, None)),
                    Item::Symlink(to) => staging.run(&path, |path| symlink(to, path)).await?,
                }
            }
            Ok(Some((stream::iter(files), unlisted)))
        };
        stream::try_unfold(vec![(path, tree.clone(), None)], next_page).try_flatten()
    }

    async fn write_file(
        &self,
        staging: &Staging,
        (path, blob, executable): (PathBuf, Object, bool),
        pieces_at_once: usize,
        wrote: &impl Fn(u64),
    ) -> Result<()> {
        if blob.handle.len_bytes == 0 && blob.handle != inline_handle(&[]) {
            return Err(StoreError::Invalid(format!("{} cannot exist", blob.handle)));
        }
        let mode = if executable { 0o777 } else { 0o666 };
        let create =
            move |path: &Path| File::options().write(true).create_new(true).mode(mode).open(path);
        let mut file = staging.run(&path, create).await?;
        let mut pieces = self.stream_ahead(&blob, 0..u64::MAX, pieces_at_once);
        while let Some(piece) = pieces.try_next().await? {
            let len_bytes = piece.len() as u64;
            file = staging.run(&path, move |_| file.write_all(&piece).map(|()| file)).await?;
            wrote(len_bytes);
        }
        Ok(())
    }
}

impl Staging {
    async fn run<T: Send + 'static>(
        &self,
        path: &Path,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (dir, path) = (self.0.clone(), path.to_owned());
        let run = move || match &*dir.read() {
            Some(_) => work(&path).map_err(|error| local_error(&path, error)),
            None => Err(local_error(&path, "abandoned")),
        };
        tokio::task::spawn_blocking(run).await?
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.0.write().take();
    }
}
