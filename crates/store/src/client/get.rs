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
use kiln_types::{Item, Object, ObjectKind};
use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;

use super::{StoreClient, local_error};
use crate::{StoreError, error::Result, read::inline_handle};

const FILES_AT_ONCE: usize = 32;
pub(super) const PAGE_LEN: usize = 1024;

/// Up to this many files and folders are fsynced one by one. For more it is far quicker to sync the
/// whole file system, although that waits for other programs' writes too.
const MAX_FSYNCS: usize = 256;

/// Where the object is built.
pub(super) struct Staging {
    path: PathBuf,
    /// Writes hold it for reading, so none is under way as it is removed.
    dir: Arc<RwLock<Option<TempDir>>>,
    /// Opened before any write, so that a sync of its file system reports all that failed.
    opened: File,
    /// The files and folders so far, up to one more than [`MAX_FSYNCS`].
    made: Mutex<Vec<PathBuf>>,
}

/// A folder whose entries after some name have yet to be listed.
type Unlisted = (PathBuf, Object, Option<String>);

impl StoreClient {
    /// Writes `object` at `path`, or fails and leaves `path` as it was. A file replaces a file, and
    /// a folder only an empty folder. `progress` is given the bytes written so far.
    pub async fn get(&self, object: &Object, path: &Path, progress: impl Fn(u64)) -> Result<()> {
        let failed = |error| local_error(path, error);
        if fs::read_dir(path)
            .is_ok_and(|mut it| object.handle.kind == ObjectKind::Blob || it.next().is_some())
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
        let staging = Staging::new(parent).map_err(failed)?;
        let staged = staging.path().join("object");
        self.stage(&staging, vec![(staged.clone(), object.clone().into())], path, progress).await?;
        fs::rename(staged, path).map_err(failed)?;
        // A folder that may be written to but not read cannot be opened for this.
        let sync = |parent: &Path| File::open(parent).map_or(Ok(()), |it| it.sync_all());
        staging.run(parent, sync).await
    }

    /// Writes each item at its path inside `staging`, durably. Errors name `target`.
    pub(super) async fn stage(
        &self,
        staging: &Staging,
        items: Vec<(PathBuf, Item)>,
        target: &Path,
        progress: impl Fn(u64),
    ) -> Result<()> {
        let written_bytes = AtomicU64::new(0);
        let wrote = |len_bytes| progress(written_bytes.fetch_add(len_bytes, Relaxed) + len_bytes);
        let pieces_at_once = if matches!(items[..], [(_, Item::File { .. })]) { 12 } else { 2 };
        let write = |file| self.write_file(staging, file, pieces_at_once, &wrote);
        self.files(staging, items).try_for_each_concurrent(FILES_AT_ONCE, write).await?;
        staging.sync(target).await
    }

    /// Makes the folders and symlinks among and inside `items`, and yields the files.
    fn files<'a>(
        &'a self,
        staging: &'a Staging,
        items: Vec<(PathBuf, Item)>,
    ) -> impl Stream<Item = Result<(PathBuf, Object, bool)>> + 'a {
        let next_page = move |(mut items, mut unlisted): (Vec<_>, Vec<Unlisted>)| async move {
            if items.is_empty() {
                let Some((path, tree, after)) = unlisted.pop() else {
                    return Ok::<_, StoreError>(None);
                };
                let page = self.list(&tree, after.as_deref(), PAGE_LEN).await?;
                if let Some(last) = page.get(PAGE_LEN - 1) {
                    unlisted.push((path.clone(), tree, Some(last.name.clone())));
                }
                items.extend(page.into_iter().map(|entry| (path.join(entry.name), entry.item)));
            }
            let mut files = Vec::new();
            for (path, item) in items {
                match item {
                    Item::File { object, executable } => files.push(Ok((path, object, executable))),
                    Item::Folder(tree) => {
                        staging.make(&path, |path| fs::create_dir(path)).await?;
                        unlisted.push((path, tree, None));
                    }
                    Item::Symlink(to) => staging.run(&path, |path| symlink(to, path)).await?,
                }
            }
            Ok(Some((stream::iter(files), (Vec::new(), unlisted))))
        };
        stream::try_unfold((items, Vec::new()), next_page).try_flatten()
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
    /// A new folder inside `parent`, which is removed when this is dropped.
    pub fn new(parent: &Path) -> io::Result<Self> {
        let dir = tempfile::Builder::new().prefix(".kiln-get-").tempdir_in(parent)?;
        let (path, opened) = (dir.path().to_owned(), File::open(dir.path())?);
        Ok(Self { path, dir: Arc::new(RwLock::new(Some(dir))), opened, made: Mutex::default() })
    }

    pub fn path(&self) -> &Path {
        &self.path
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
