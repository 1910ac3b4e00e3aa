//! A real folder. Each call borrows a thread from Tokio's blocking pool.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use bytes::Bytes;

use super::{DiskFile, DiskSpace, LazyBytes, NewFile, ReplicaDisk};

const DRAFT_EXTENSION: &str = "draft";

/// A folder that holds nothing but a node's replicas.
#[derive(Clone)]
pub struct FolderDisk {
    path: PathBuf,
    cache_bytes: Arc<AtomicU64>,
    guard: Arc<dyn Fn() + Send + Sync>,
}

impl FolderDisk {
    /// The folder at `path`, which is made when it is first written to.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), cache_bytes: Arc::default(), guard: Arc::new(|| ()) }
    }

    /// Calls `guard` just before any file is replaced, opened for writing or removed.
    pub fn guarded_by(self, guard: Arc<dyn Fn() + Send + Sync>) -> Self {
        Self { guard, ..self }
    }

    /// Sets [`DiskSpace::cache_bytes`], for this and its clones.
    pub fn count_on_cache(&self, cache_bytes: u64) {
        self.cache_bytes.store(cache_bytes, Relaxed);
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(io::Error::other)?
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

/// Creates `folder` and fsyncs its nearest ancestors. A file is only as durable as the directory
/// entries that lead to it, and whoever created the ancestors may not have fsynced them.
fn make_durably(folder: &Path) -> io::Result<()> {
    if folder.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(folder)?;
    let folder = folder.canonicalize()?;
    let readable = folder.ancestors().skip(1).filter_map(|above| File::open(above).ok());
    readable.take(3).try_for_each(|above| above.sync_all())
}

/// A snapshot reaches the disk this much at a time, so that no fsync of a log queues behind all of it.
const SYNC_EVERY_BYTES: usize = 2 << 20;

/// A file that is fsynced as it grows.
struct IncrementallySyncedFile {
    file: File,
    length_bytes: usize,
}

impl Write for IncrementallySyncedFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room_bytes = SYNC_EVERY_BYTES - self.length_bytes % SYNC_EVERY_BYTES;
        let written_bytes = self.file.write(&bytes[..bytes.len().min(room_bytes)])?;
        self.length_bytes += written_bytes;
        if written_bytes == room_bytes {
            self.file.sync_data()?;
        }
        Ok(written_bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_new(path: &Path, source: LazyBytes) -> io::Result<IncrementallySyncedFile> {
    let mut draft = IncrementallySyncedFile { file: File::create(path)?, length_bytes: 0 };
    source.write_to(&mut draft)?;
    draft.file.sync_all()?;
    Ok(draft)
}

#[async_trait]
impl ReplicaDisk for FolderDisk {
    async fn list(&self) -> io::Result<Vec<String>> {
        // Most nodes hold no replica, and should not start a thread to learn that.
        let entries = if_present(fs::read_dir(&self.path))?.into_iter().flatten();
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    async fn read(&self, name: &str) -> io::Result<Option<Bytes>> {
        let path = self.path.join(name);
        blocking(move || if_present(fs::read(path).map(Bytes::from))).await
    }

    async fn replace(&self, name: &str, source: LazyBytes) -> io::Result<NewFile> {
        let (folder, path, guard) = (self.path.clone(), self.path.join(name), self.guard.clone());
        let draft = self.path.join(format!("{name}.{DRAFT_EXTENSION}"));
        blocking(move || {
            guard();
            make_durably(&folder)?;
            let new = write_new(&draft, source).inspect_err(|_| _ = fs::remove_file(&draft))?;
            guard();
            fs::rename(&draft, &path)?;
            File::open(folder)?.sync_all()?;
            opened(new.file, path, new.length_bytes as u64)
        })
        .await
    }

    async fn reopen(&self, name: &str) -> io::Result<NewFile> {
        let (folder, path, guard) = (self.path.clone(), self.path.join(name), self.guard.clone());
        blocking(move || {
            guard();
            let file = File::options().write(true).open(&path)?;
            file.sync_all()?;
            File::open(folder)?.sync_all()?;
            let length_bytes = file.metadata()?.len();
            opened(file, path, length_bytes)
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        let (folder, path, guard) = (self.path.clone(), self.path.join(name), self.guard.clone());
        blocking(move || {
            guard();
            match if_present(fs::remove_file(path))? {
                Some(()) => File::open(folder)?.sync_all(),
                None => Ok(()),
            }
        })
        .await
    }

    async fn space(&self) -> Option<DiskSpace> {
        let folder = self.path.clone();
        let space = blocking(move || space_in(&folder)).await.ok()?;
        Some(DiskSpace { cache_bytes: self.cache_bytes.load(Relaxed), ..space })
    }
}

fn space_in(folder: &Path) -> io::Result<DiskSpace> {
    let mut space = DiskSpace::default();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let length_bytes = if_present(path.metadata())?.map_or(0, |it| it.len());
        match path.extension().is_some_and(|it| it == DRAFT_EXTENSION) {
            true => space.draft_bytes += length_bytes,
            false => space.used_bytes += length_bytes,
        }
    }
    let stats = rustix::fs::statvfs(folder)?;
    Ok(DiskSpace { free_bytes: stats.f_bavail.saturating_mul(stats.f_frsize), ..space })
}

/// Small writes land on zeros that were written ahead of them. An fsync that need not record a new
/// length has less to write, and need not queue in the file system's journal.
const PADDING_BYTES: usize = 256 << 10;
const PAGE_BYTES: usize = 4096;

struct FolderFile {
    /// `None` only as it is dropped.
    file: Option<Arc<NamedFile>>,
    length_bytes: u64,
}

struct NamedFile {
    file: File,
    path: PathBuf,
    inode: (u64, u64),
}

impl NamedFile {
    /// A write to a file that has been deleted, or moved away, succeeds and is gone at the next start.
    fn check_name(&self) -> io::Result<()> {
        match if_present(self.path.metadata())?.map(|it| (it.dev(), it.ino())) == Some(self.inode) {
            true => Ok(()),
            false => {
                Err(io::Error::other(format!("{} was deleted or replaced", self.path.display())))
            }
        }
    }
}

fn opened(file: File, path: PathBuf, length_bytes: u64) -> io::Result<NewFile> {
    let inode = file.metadata().map(|it| (it.dev(), it.ino()))?;
    let file = Some(Arc::new(NamedFile { file, path, inode }));
    Ok(NewFile { file: Box::new(FolderFile { file, length_bytes }), length_bytes })
}

/// Closing a log that has been replaced frees all its pages and blocks, which takes a long time.
impl Drop for FolderFile {
    fn drop(&mut self) {
        if let (file, Ok(runtime)) = (self.file.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn_blocking(move || drop(file));
        }
    }
}

#[async_trait]
impl DiskFile for FolderFile {
    async fn write(&mut self, offset: u64, data: Bytes, seal: Bytes) -> io::Result<()> {
        let named = self.file.clone().ok_or(ErrorKind::NotFound)?;
        let end = offset + data.len() as u64;
        let pads = end > self.length_bytes && data.len() < PADDING_BYTES / 4;
        if pads {
            self.length_bytes = end + PADDING_BYTES as u64;
        }
        blocking(move || {
            let file = &named.file;
            file.write_all_at(&data, offset)?;
            if pads {
                // A page at a time, which made the later fsyncs quicker than one large write did.
                let mut pages = (end..end + PADDING_BYTES as u64).step_by(PAGE_BYTES);
                pages.try_for_each(|at| file.write_all_at(&[0; PAGE_BYTES], at))?;
            }
            file.sync_data()?;
            file.write_all_at(&seal, end - seal.len() as u64)?;
            named.check_name()
        })
        .await
    }
}
