//! Files and folders on the client's disk, and what is known of their contents without reading them.
//!
//! A [`scan`] looks only at metadata. The [`index`] that the last scan left says which object each
//! file was, and that still holds for every file whose [`Stamp`] is unchanged. Git's index works the
//! same way. A stamp goes into the index only if it was proved as the file was [`read`].

mod hard_links;
#[path = "../../../../sdk/rust/kiln/src/testing/ignore.rs"]
mod ignore;
mod index;
mod privacy;
mod read;
mod scan;
mod stamp;

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use hard_links::LinkedName;
pub use ignore::{IGNORE_FILE, IgnoreFile};
pub(crate) use index::delete_unused;
use kiln_types::{Handle, PackId};
pub use privacy::{Exclusion, Ignores, is_ignored};
pub(super) use read::{CheckedFile, hash_file};
pub use read::{Verdict, handle_of};
use rustix::fs::Stat;
pub(super) use scan::inode_of;
use serde::{Deserialize, Serialize};
pub use stamp::{Mount, ProvedStamp, Stamp};

use super::folder::Folder;

/// Says whether something that no ignore file names is to be stored. It is given the whole path, which
/// leads through no symlink, and the metadata.
pub type Filter = Arc<dyn Fn(&Path, &Stat) -> bool + Send + Sync>;

/// A file or a folder on this machine, and how to treat it.
#[derive(Clone)]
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
    /// It may leave out more.
    pub filter: Option<Filter>,
    /// Whether its files change only by being installed.
    pub is_installed: bool,
}

/// Reads everything, and leaves nothing out.
impl<P: AsRef<Path> + ?Sized> From<&P> for LocalPath {
    fn from(path: &P) -> Self {
        Self {
            path: path.as_ref().into(),
            index_prefix: None,
            trusts_index: true,
            honours_ignore_files: false,
            filter: None,
            is_installed: false,
        }
    }
}

/// How much a scan keeps in memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Detail {
    Everything,
    /// Folders that are as they were when they were stored stay [in the index](EntryKind::Indexed).
    Changes,
}

/// What a scan found.
pub(super) struct Scanned {
    pub root: ScannedEntry,
    /// What the index had.
    pub previous: Option<ScannedEntry>,
    /// The root, if it is a folder.
    pub folder: Option<Folder>,
    /// Whether something was left out because it went during the scan.
    pub has_missed: bool,
    pub linked_names: Vec<LinkedName>,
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
    Folder {
        inode: Option<u64>,
        /// In byte order of name.
        children: Vec<ScannedEntry>,
    },
    /// A device, a socket or a pipe.
    Special,
    /// A file that is on no disk, with its bytes.
    MadeFile(Vec<u8>),
    /// A folder that is on no disk, with its entries in byte order of name.
    MadeFolder(Vec<ScannedEntry>),
    /// A folder that is just as an index has it. It has no children until it is unfolded.
    Indexed(Box<index::IndexedFolder>),
}

/// The object that a file or a folder is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct KnownObject {
    pub handle: Handle,
    /// Where its root was stored, if this client stored it.
    pub pack: Option<PackId>,
}

impl LocalPath {
    /// Looks at everything under the path. Blocks.
    pub(super) fn scan(&self, detail: Detail) -> io::Result<Scanned> {
        scan::scan(self, detail)
    }

    /// Shows the filter all that storing the path would, and stores nothing. Blocks.
    pub fn walk(&self) -> io::Result<()> {
        self.scan(Detail::Changes).map(drop)
    }

    /// Looks at everything under these names in `folder`, which is this path, opened. Blocks.
    pub(super) fn scan_entries(
        &self,
        folder: &Folder,
        names: Vec<OsString>,
    ) -> io::Result<Vec<(ScannedEntry, Vec<LinkedName>)>> {
        scan::scan_entries(self, folder, names)
    }

    pub(super) fn join(&self, name: &OsStr) -> Self {
        Self { path: self.path.join(name), ..self.clone() }
    }

    fn previous(&self) -> Option<ScannedEntry> {
        self.trusts_index.then(|| index::load(self)).flatten()
    }

    /// If no index is kept, no stamp is needed.
    fn mount_of(&self, file: impl AsFd) -> Option<Mount> {
        self.index_prefix.as_ref()?;
        if self.is_installed { Mount::of_installed(file) } else { Mount::of(file) }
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
        match &self.kind {
            EntryKind::Folder { children, .. } | EntryKind::MadeFolder(children) => children,
            _ => &[],
        }
    }

    pub fn children_mut(&mut self) -> &mut [Self] {
        match &mut self.kind {
            EntryKind::Folder { children, .. } | EntryKind::MadeFolder(children) => children,
            _ => &mut [],
        }
    }

    /// Puts each of `made` at its path in this folder, unless something is in the way. `previous` is
    /// what the index had for this folder.
    pub fn add(
        &mut self,
        made: Vec<(PathBuf, EntryKind)>,
        previous: Option<&Self>,
    ) -> io::Result<()> {
        let previous = previous.and_then(Self::unfolded);
        let previous = previous.as_deref();
        self.unfold()?;
        let (EntryKind::Folder { children, .. } | EntryKind::MadeFolder(children)) = &mut self.kind
        else {
            return Ok(());
        };
        let mut by_name = BTreeMap::<OsString, Vec<(PathBuf, _)>>::new();
        for (path, kind) in made {
            let mut names = path.iter();
            let Some(name) = names.next() else { continue };
            by_name.entry(name.into()).or_default().push((names.as_path().into(), kind));
        }
        for (name, mut inside) in by_name {
            let find = |entries: &[Self]| entries.binary_search_by(|it| it.name.cmp(&name));
            let earlier = previous.and_then(|it| it.children().get(find(it.children()).ok()?));
            let index = find(children).unwrap_or_else(|index| {
                let own = inside.extract_if(.., |it| it.0.as_os_str().is_empty()).next();
                let kind = own.map_or(EntryKind::MadeFolder(Vec::new()), |it| it.1);
                children.insert(index, scan::carry_over(name.clone(), kind, earlier));
                index
            });
            children[index].add(inside, earlier)?;
        }
        self.content = scan::carried_content(&self.kind, previous);
        Ok(())
    }

    pub fn stamp(&self) -> Option<Stamp> {
        if let EntryKind::File { stamp, .. } = self.kind { stamp } else { None }
    }

    pub fn forget_stamp_if(&mut self, is_unproved: impl FnOnce(&mut Stamp) -> bool) {
        if let EntryKind::File { stamp, .. } = &mut self.kind {
            stamp.take_if(is_unproved);
        }
    }

    /// The handle and the pack under which it was stored, if it has not changed since.
    pub fn stored(&self) -> Option<(Handle, PackId)> {
        self.content.and_then(|content| Some((content.handle, content.pack?)))
    }

    /// Whether it, or anything in it, was stored before.
    pub fn has_stored_parts(&self) -> bool {
        self.stored().is_some() || self.children().iter().any(Self::has_stored_parts)
    }

    pub fn forget_contents(&mut self) -> io::Result<()> {
        self.unfold()?;
        self.content = None;
        self.children_mut().iter_mut().try_for_each(Self::forget_contents)
    }
}
