//! Files and folders on the client's disk, and what is known of their contents without reading them.
//!
//! A [`scan`] looks only at metadata. The [`index`] that the last scan left says which object each
//! file was, and that still holds for every file whose [`Stamp`] is unchanged. Git's index works the
//! same way.

mod index;
mod mappings;
mod scan;

use std::{
    ffi::OsString,
    fs::Metadata,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use kiln_types::{Handle, PackId};
use serde::{Deserialize, Serialize};

pub use scan::IGNORE_FILE;

/// A file or a folder on this machine, and how to treat it.
#[derive(Clone, Debug)]
pub struct LocalPath {
    /// Where it is. It may be a symlink, but those inside it are never followed.
    pub path: PathBuf,
    /// The prefix of the paths of index files, in a folder that holds nothing else. An index saves
    /// reading the files that have not changed since the last upload. Each cluster should have its
    /// own prefix.
    pub index_prefix: Option<PathBuf>,
    /// If false, every file is read, and the index is only written.
    pub trusts_index: bool,
    /// Whether to leave out what [`IGNORE_FILE`]s name, in it or in the folders above it.
    pub honours_ignore_files: bool,
}

/// Reads everything, and leaves nothing out.
impl<P: AsRef<Path> + ?Sized> From<&P> for LocalPath {
    fn from(path: &P) -> Self {
        Self {
            path: path.as_ref().into(),
            index_prefix: None,
            trusts_index: true,
            honours_ignore_files: false,
        }
    }
}

/// One name in a folder, or the root, whose name is empty.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ScannedEntry {
    pub name: OsString,
    pub kind: EntryKind,
    /// What it holds, if that is known.
    pub content: Option<KnownObject>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum EntryKind {
    File {
        len_bytes: u64,
        executable: bool,
        /// `None` if a further change could leave the stamp as it is.
        stamp: Option<Stamp>,
    },
    Symlink(OsString),
    /// In byte order of name.
    Folder(Vec<ScannedEntry>),
    /// A device, a socket or a pipe.
    Special,
}

/// The object that a file or a folder is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct KnownObject {
    pub handle: Handle,
    /// Where its root was stored, if this client stored it.
    pub pack: Option<PackId>,
}

/// Changes whenever a file's bytes do. A program can set the modification time back, but not the
/// status change time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Stamp {
    device: u64,
    inode: u64,
    modified_ns: i64,
    changed_ns: i64,
}

impl Stamp {
    /// Times advance in ticks, so a second write in the tick of the first leaves them unchanged. A
    /// stamp is therefore given only if that tick was over by `now`.
    fn of(metadata: &Metadata, now: SystemTime) -> Option<Self> {
        let ns = |secs: i64, nanos: i64| secs.saturating_mul(1_000_000_000).saturating_add(nanos);
        let changed_ns = ns(metadata.ctime(), metadata.ctime_nsec());
        let has_whole_seconds = metadata.ctime_nsec() == 0;
        let tick = Duration::from_millis(if has_whole_seconds { 2_000 } else { 20 });
        let settled = SystemTime::UNIX_EPOCH + Duration::from_nanos(changed_ns.try_into().ok()?);
        (settled + tick < now).then(|| Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            modified_ns: ns(metadata.mtime(), metadata.mtime_nsec()),
            changed_ns,
        })
    }
}

impl LocalPath {
    /// Looks at everything under the path. Blocks.
    pub(super) fn scan(&self) -> io::Result<ScannedEntry> {
        scan::scan(self, self.trusts_index.then(|| index::load(self)).flatten().as_ref())
    }

    /// Notes `root` for the next scan. Blocks.
    pub(super) fn remember(&self, root: &ScannedEntry) {
        if let Err(error) = index::save(self, root) {
            tracing::warn!(%error, "cannot save an index, so every file will be read again");
        }
    }
}

impl ScannedEntry {
    pub const EMPTY: Self = Self { name: OsString::new(), kind: EntryKind::Special, content: None };

    pub fn children(&self) -> &[Self] {
        if let EntryKind::Folder(children) = &self.kind { children } else { &[] }
    }

    pub fn children_mut(&mut self) -> &mut [Self] {
        if let EntryKind::Folder(children) = &mut self.kind { children } else { &mut [] }
    }

    fn stamp(&self) -> Option<Stamp> {
        if let EntryKind::File { stamp, .. } = self.kind { stamp } else { None }
    }

    /// The handle and the pack under which it was stored, if it has not changed since.
    pub fn stored(&self) -> Option<(Handle, PackId)> {
        self.content.and_then(|content| Some((content.handle, content.pack?)))
    }

    /// Whether it, or anything in it, was stored before.
    pub fn has_stored_parts(&self) -> bool {
        self.stored().is_some() || self.children().iter().any(Self::has_stored_parts)
    }

    pub fn forget_contents(&mut self) {
        self.content = None;
        self.children_mut().iter_mut().for_each(Self::forget_contents);
    }
}

pub(super) fn in_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
