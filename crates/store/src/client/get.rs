//! Writes an object to the client's disk, all or nothing, even across a power loss.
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

use futures::{Stream, StreamExt, TryStreamExt, stream};
use kiln_types::{Item, Kind, Object};
use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;

use super::{Client, local_error};
use crate::{StoreError, error::Result, read::inline_handle};

const FILES_AT_ONCE: usize = 32;
const PAGE_LEN: usize = 1024;

/// Up to this many files and folders are fsynced one by one. For more it is far quicker to sync the
/// whole file system, although that waits for other programs' writes too.
const MAX_FSYNCS: usize = 256;

/// Where the object is built.
struct Staging {
    /// Writes hold it for reading, so none is under way as it is removed.
    dir: Arc<RwLock<Option<TempDir>>>,
    /// Opened before any write, so that a sync of its file system reports all that failed.
    opened: File,
    /// The files and folders so far, up to one more than [`MAX_FSYNCS`].
    made: Mutex<Vec<PathBuf>>,
}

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
        let staging = Staging::new(dir).map_err(failed)?;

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
        staging.sync(path).await?;
        fs::rename(staged, path).map_err(failed)?;
        // A folder that may be written to but not read cannot be opened for this.
        let sync = |parent: &Path| File::open(parent).map_or(Ok(()), |it| it.sync_all());
        staging.run(parent, sync).await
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
                staging.make(&path, |path| fs::create_dir(path)).await?;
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
        let mut file = staging.make(&path, create).await?;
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
    fn new(dir: TempDir) -> io::Result<Self> {
        let opened = File::open(dir.path())?;
        Ok(Self { dir: Arc::new(RwLock::new(Some(dir))), opened, made: Mutex::default() })
    }

    async fn make<T: Send + 'static>(
        &self,
        path: &Path,
        create: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let created = self.run(path, create).await?;
        let mut made = self.made.lock();
        if made.len() <= MAX_FSYNCS {
            made.push(path.into());
        }
        Ok(created)
    }

    /// Makes all that was made durable.
    async fn sync(&self, target: &Path) -> Result<()> {
        let made = std::mem::take(&mut *self.made.lock());
        if made.len() > MAX_FSYNCS {
            let opened = self.opened.try_clone();
            return self.run(target, |_| Ok(rustix::fs::syncfs(opened?)?)).await;
        }
        let sync = |path| self.run(target, move |_| File::open(path)?.sync_all());
        stream::iter(made).map(Ok).try_for_each_concurrent(FILES_AT_ONCE, sync).await
    }

    async fn run<T: Send + 'static>(
        &self,
        path: &Path,
        work: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (dir, path) = (self.dir.clone(), path.to_owned());
        let run = move || match &*dir.read() {
            Some(_) => work(&path).map_err(|error| local_error(&path, error)),
            None => Err(local_error(&path, "abandoned")),
        };
        tokio::task::spawn_blocking(run).await?
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.dir.write().take();
    }
}
