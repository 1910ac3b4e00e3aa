//! Uploads a file or a folder, reading only what has changed since it was last uploaded.
//!
//! A put first scans, and later reads. If the two disagree, or a file changes as it is read, it
//! starts again.

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs::File,
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use kiln_format::Link;
use kiln_objects::{Piece, Progress, StoreError, Stored};
use kiln_types::{Home, Object};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::{sync::mpsc, task::spawn_blocking};

use crate::{
    LocalFiles, Result,
    folder::{Folder, in_path},
    local::{
        CheckedFile, Detail, EntryKind, KnownObject, LinkedName, LocalPath, Scanned, ScannedEntry,
        Stamp, Verdict, inode_of,
    },
    write::leads_through_switch,
};

/// How many times a put starts, if what it stores keeps changing.
const MAX_TRIES: usize = 3;
/// Up to three times this many files are open at once.
const FILES_AHEAD: usize = 48;
/// How long to wait for parts that an earlier upload stored. It is short, since they can simply be
/// sent again.
const PATIENCE_WITH_OLD_PARTS: Duration = Duration::from_secs(5);

/// One try at reading what a scan found.
struct Reading {
    local: Arc<LocalPath>,
    /// The root, if it is a folder.
    folder: Option<Arc<Folder>>,
    /// The last try leaves out what has gone, or temporary files could fail every put.
    is_last: bool,
    /// Whether the disk was found to be no longer as it was scanned.
    has_changed: AtomicBool,
    /// The stamps that were not proved as their files were read.
    unproved: Mutex<HashSet<Stamp>>,
}

impl LocalFiles {
    /// Stores a file or a folder. If it is interrupted, doing it again sends only what is missing.
    pub async fn put_path(
        &self,
        local: impl Into<LocalPath>,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        Ok(self.put_path_noting_links(local.into(), progress).await?.0)
    }

    /// Also says which of the files have several names, since the others may be in another tree.
    pub async fn put_path_noting_links(
        &self,
        local: LocalPath,
        progress: impl Fn(Progress),
    ) -> Result<(Stored, Vec<LinkedName>)> {
        self.put_amended(local, Detail::Changes, |_, _| Ok(()), progress).await
    }

    /// `amend` may add to each scan. It is also given what the index had.
    pub(crate) async fn put_amended(
        &self,
        local: LocalPath,
        detail: Detail,
        amend: impl Fn(&mut ScannedEntry, Option<&ScannedEntry>) -> io::Result<()>
        + Send
        + Sync
        + 'static,
        progress: impl Fn(Progress),
    ) -> Result<(Stored, Vec<LinkedName>)> {
        let (local, amend, mut tries) = (Arc::new(local), Arc::new(amend), 0);
        loop {
            tries += 1;
            let (scanning, amend, is_last) = (local.clone(), amend.clone(), tries == MAX_TRIES);
            let scanned = spawn_blocking(move || {
                let Scanned { mut root, previous, folder, has_missed, linked_names } =
                    scanning.scan(detail)?;
                root.add_hard_links(&linked_names, previous.as_ref())?;
                amend(&mut root, previous.as_ref())
                    .map(|()| (root, folder, has_missed, linked_names))
            })
            .await?;
            let (root, folder, has_missed, linked_names) =
                scanned.map_err(|error| StoreError::Local(error.to_string()))?;
            if has_missed && !is_last {
                continue;
            }
            let (local, folder) = (local.clone(), folder.map(Arc::new));
            let (has_changed, unproved) = Default::default();
            let reading = Arc::new(Reading { local, folder, is_last, has_changed, unproved });
            match self.put_root(&reading, Arc::new(root), &progress).await {
                Err(StoreError::Local(_)) if reading.has_changed.load(Relaxed) && !is_last => {}
                // The files are still here, so what the cluster has dropped can be sent again.
                Err(StoreError::UploadStalled) if !is_last => {}
                outcome => return Ok((outcome?, linked_names)),
            }
        }
    }

    async fn put_root(
        &self,
        reading: &Arc<Reading>,
        mut root: Arc<ScannedEntry>,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        if root.has_stored_parts() {
            let patience = PATIENCE_WITH_OLD_PARTS.min(self.store.patience());
            match self.put_scanned(reading, &mut root, patience, &progress).await {
                // The cluster has collected or lost some of what the index remembers.
                Err(
                    StoreError::Lost { .. }
                    | StoreError::Unavailable(_)
                    | StoreError::UploadStalled
                    | StoreError::Invalid(_),
                ) => {
                    let forget = move || Arc::make_mut(&mut root).forget_contents().map(|()| root);
                    let forgotten = spawn_blocking(forget).await?;
                    root = forgotten.map_err(|error| StoreError::Local(error.to_string()))?;
                }
                outcome => return outcome,
            }
        }
        self.put_scanned(reading, &mut root, self.store.patience(), &progress).await
    }

    /// Uploads what has changed in `root`. However little that is, a node verifies that the whole
    /// object is stored before this returns.
    async fn put_scanned(
        &self,
        reading: &Arc<Reading>,
        root: &mut Arc<ScannedEntry>,
        patience: Duration,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        let pieces = walk_ahead(reading.clone(), root.clone());
        let (stored, links) = self.store.upload(pieces, patience, progress).await?;
        // If something was left out, the links no longer line up with the scan.
        if root.stored().is_none() && !reading.has_changed.load(Relaxed) {
            let (reading, mut root) =
                (reading.clone(), std::mem::replace(root, Arc::new(ScannedEntry::EMPTY)));
            let remember = move || {
                note_links(
                    Arc::make_mut(&mut root),
                    &mut links.into_iter(),
                    &reading.unproved.lock(),
                );
                reading.local.remember(&root);
            };
            spawn_blocking(remember).await?;
        }
        Ok(stored)
    }
}

impl LocalPath {
    /// Gives `take` what a put would store, and starts again as a put does. It uses no index. Blocks.
    pub fn read<T>(
        self,
        mut take: impl FnMut(&mut dyn Iterator<Item = io::Result<Piece>>) -> io::Result<T>,
    ) -> io::Result<T> {
        let (local, mut tries) = (Arc::new(Self { index_prefix: None, ..self }), 0);
        loop {
            tries += 1;
            let (mut scanned, is_last) = (local.scan(Detail::Everything)?, tries == MAX_TRIES);
            if scanned.has_missed && !is_last {
                continue;
            }
            scanned.root.add_hard_links(&scanned.linked_names, None)?;
            let (local, folder) = (local.clone(), scanned.folder.map(Arc::new));
            let (has_changed, unproved) = Default::default();
            let reading = Arc::new(Reading { local, folder, is_last, has_changed, unproved });
            match take(&mut walk(&reading, &scanned.root)) {
                Err(_) if reading.has_changed.load(Relaxed) && !is_last => {}
                outcome => return outcome,
            }
        }
    }
}

/// `links` has one for each file and folder that [`walk`] gave, in the order in which they ended.
fn note_links(
    scanned: &mut ScannedEntry,
    links: &mut impl Iterator<Item = Link>,
    unproved: &HashSet<Stamp>,
) {
    if scanned.stored().is_none() {
        scanned.children_mut().iter_mut().for_each(|child| note_links(child, links, unproved));
        scanned.forget_stamp_if(|stamp| unproved.contains(stamp));
    }
    if !matches!(scanned.kind, EntryKind::Symlink(_)) {
        scanned.content =
            links.next().map(|it| KnownObject { handle: it.handle(), pack: Some(it.pack) });
    }
}

/// Walks on a thread of its own, so that opening files does not hold up reading them.
fn walk_ahead(
    reading: Arc<Reading>,
    root: Arc<ScannedEntry>,
) -> impl Iterator<Item = io::Result<Piece>> {
    let (groups, mut receiver) = mpsc::channel(1);
    spawn_blocking(move || {
        let mut pieces = walk(&reading, &root).peekable();
        while pieces.peek().is_some()
            && groups.blocking_send(Vec::from_iter(pieces.by_ref().take(FILES_AHEAD))).is_ok()
        {
        }
    });
    std::iter::from_fn(move || receiver.blocking_recv()).flatten()
}

/// An entry that has yet to be walked.
struct Unwalked<'a> {
    /// The folder that it is in, unless it is the root.
    parent: Option<Arc<Folder>>,
    path: PathBuf,
    scanned: &'a ScannedEntry,
}

/// Opens the files that have changed, and does not enter the folders that have not.
fn walk(reading: &Arc<Reading>, root: &ScannedEntry) -> impl Iterator<Item = io::Result<Piece>> {
    // `None` ends a folder.
    let path = reading.local.path.clone();
    let mut stack = vec![Some(Unwalked { parent: None, path, scanned: root })];
    std::iter::from_fn(move || {
        loop {
            let Some(entry) = stack.pop()? else { return Some(Ok(Piece::EndFolder)) };
            match reading.piece(&entry, &mut stack) {
                Err(error) if error.kind() == io::ErrorKind::NotFound && entry.parent.is_some() => {
                    let changed = reading.changed();
                    if !reading.is_last {
                        return Some(Err(in_path(&entry.path, changed)));
                    }
                }
                piece => return Some(piece.map_err(|error| in_path(&entry.path, error))),
            }
        }
    })
}

impl Reading {
    /// Also pushes a folder's entries on `stack`.
    fn piece<'a>(
        self: &Arc<Self>,
        entry: &Unwalked<'a>,
        stack: &mut Vec<Option<Unwalked<'a>>>,
    ) -> io::Result<Piece> {
        let Unwalked { parent, path, scanned } = entry;
        // The root's name appears only in errors.
        let name = if parent.is_none() { path.display().to_string() } else { text(&scanned.name)? };
        let executable = matches!(scanned.kind, EntryKind::File { executable: true, .. });
        if let Some((handle, pack)) = scanned.stored() {
            let object = Object { handle, home: Home::Pack { pack, holders: Vec::new() } };
            return Ok(Piece::Stored { name, executable, object });
        }
        match &scanned.kind {
            &EntryKind::File { stamp, .. } => {
                let file = self.open_file(parent.as_deref(), &scanned.name, path)?;
                let executable = file.metadata()?.mode() & 0o100 != 0;
                let (file, reading) = (CheckedFile::new(file, stamp), self.clone());
                Ok(Piece::File {
                    name,
                    executable,
                    bytes: Box::new(Watched { file, stamp, reading, has_ended: false }),
                })
            }
            EntryKind::Symlink(to) if leads_through_switch(to) => {
                self.changed();
                Err(io::Error::other(
                    "a `kiln run` is changing this output; if that was killed, run it again",
                ))
            }
            EntryKind::Symlink(to) => Ok(Piece::Symlink { name, to: text(to)? }),
            EntryKind::MadeFile(bytes) => Ok(Piece::File {
                name,
                executable,
                bytes: Box::new(io::Cursor::new(bytes.clone())),
            }),
            EntryKind::Folder { children, .. } | EntryKind::MadeFolder(children) => {
                let parent = match (parent, &scanned.kind) {
                    (Some(parent), &EntryKind::Folder { inode, .. }) => {
                        Some(Arc::new(self.open_folder(parent, &scanned.name, inode)?))
                    }
                    _ => self.folder.clone(),
                };
                let unwalked = |it: &'a ScannedEntry| {
                    Some(Unwalked {
                        parent: parent.clone(),
                        path: path.join(&it.name),
                        scanned: it,
                    })
                };
                stack.push(None);
                stack.extend(children.iter().rev().map(unwalked));
                Ok(Piece::StartFolder { name })
            }
            // Such a folder is always stored, and so is never entered.
            EntryKind::Indexed(_) => Err(self.changed()),
            EntryKind::Special => Err(io::Error::other(
                "not a file, a folder or a symlink; remove it, or name it in .kilnignore",
            )),
        }
    }

    fn open_file(&self, parent: Option<&Folder>, name: &OsStr, path: &Path) -> io::Result<File> {
        // The user named the root, so it may be a symlink or a pipe.
        let Some(parent) = parent else { return File::open(path) };
        let file = parent.open_file(name).map_err(|error| self.explain(error))?;
        if file.metadata()?.is_file() { Ok(file) } else { Err(self.changed()) }
    }

    fn open_folder(&self, parent: &Folder, name: &OsStr, inode: Option<u64>) -> io::Result<Folder> {
        let folder = parent.child(name).map_err(|error| self.explain(error))?;
        if inode_of(&folder) == inode { Ok(folder) } else { Err(self.changed()) }
    }

    /// Recognises the errors of opening what has become another kind of thing.
    fn explain(&self, error: io::Error) -> io::Error {
        match Errno::from_io_error(&error) {
            Some(Errno::LOOP | Errno::NOTDIR | Errno::NXIO) => self.changed(),
            _ => error,
        }
    }

    fn changed(&self) -> io::Error {
        self.has_changed.store(true, Relaxed);
        io::Error::other(
            "it keeps changing; store it once it is at rest, or name it in .kilnignore",
        )
    }
}

fn text(text: &OsStr) -> io::Result<String> {
    text.to_str().map(String::from).ok_or_else(|| io::Error::other("not UTF-8; rename it"))
}

/// A file that tells its [`Reading`] how it ended.
struct Watched {
    file: CheckedFile,
    stamp: Option<Stamp>,
    reading: Arc<Reading>,
    has_ended: bool,
}

impl Read for Watched {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.has_ended || buffer.is_empty() {
            return Ok(0);
        }
        let len_bytes = self.file.read(buffer)?;
        if len_bytes == 0 {
            match self.file.verdict()? {
                Verdict::Stamped => {}
                Verdict::Unstamped => self.reading.unproved.lock().extend(self.stamp),
                Verdict::Torn => return Err(self.reading.changed()),
            }
            self.has_ended = true;
        }
        Ok(len_bytes)
    }
}
