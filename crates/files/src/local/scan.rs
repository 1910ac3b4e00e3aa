//! Walks a folder's metadata on several threads, and carries over what is known of unchanged files.

use std::{
    ffi::{OsStr, OsString},
    io,
    os::unix::ffi::OsStringExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use kiln_format::hard_links::TABLE;
use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::{
    fs::{FileType, Mode, OFlags, Stat, fstat, readlinkat},
    io::Errno,
};

use super::{
    Detail, EntryKind, KnownObject, LinkedName, LocalPath, Scanned, ScannedEntry,
    ignore::{IGNORE_FILE, IgnoreFile},
    privacy::{Ignores, ignored_by, read_rules},
    stamp::{Mount, Stamp},
};
use crate::{
    folder::{Folder, MAX_PATH_BYTES, file_type, in_path},
    linux::{OPEN_AS_PLACE, is_on_known_disk},
    write::{is_temporary, mark::MARK},
};

const MAX_THREADS: usize = 16;
/// The walk recurses, and a path can be 2,000 folders deep.
const STACK_BYTES: usize = 64 << 20;

/// The ignore files that apply in a folder, the nearest last.
type Rules<'a> = [&'a IgnoreFile];

struct Scan<'a> {
    local: &'a LocalPath,
    /// The path of the root, without symlinks if ignore files need that.
    root: &'a Path,
    /// Whether it is for a put. A mark differs for each output folder, so equal outputs would
    /// otherwise not give equal trees.
    hides_marks: bool,
    detail: Detail,
    /// Whether something went, or became something else, after it was listed.
    has_missed: AtomicBool,
    is_index_damaged: AtomicBool,
    linked_names: Mutex<Vec<LinkedName>>,
}

/// A folder that is being scanned.
struct Parent<'a> {
    folder: &'a Folder,
    mount: Option<Mount>,
    rules: &'a Rules<'a>,
}

pub fn scan(local: &LocalPath, detail: Detail) -> io::Result<Scanned> {
    let failed = |error: io::Error| in_path(&local.path, error);
    let opened = rustix::fs::open(&local.path, OPEN_AS_PLACE | OFlags::CLOEXEC, Mode::empty());
    let opened = opened.map_err(|error| failed(error.into()))?;
    let stat = fstat(&opened)?;
    if file_type(&stat) != FileType::Directory {
        // A pipe that is named on its own is read like a file.
        let (kind, previous) = (file(&stat, local.mount_of(&opened)), local.previous());
        let root = carry_over(OsString::new(), kind, previous.as_ref());
        let linked_names = Vec::from_iter(linked_name(&stat, "".as_ref()));
        return Ok(Scanned { root, previous, folder: None, has_missed: false, linked_names });
    }
    let root = local.path.canonicalize().map_err(failed)?;
    let (folder, previous) = (Folder::open(&local.path).map_err(failed)?, local.previous());
    let previous = previous.and_then(|mut it| it.unfold().ok().map(|()| it));
    let scan = Scan {
        local,
        root: &root,
        hides_marks: true,
        detail,
        has_missed: false.into(),
        is_index_damaged: false.into(),
        linked_names: Mutex::default(),
    };
    let above = scan.rules_above()?;
    let above = Vec::from_iter(above.iter().map(|it| &**it));
    let walk = || scan.folder(&folder, &root, &above, previous.as_ref());
    let root = carry_over(OsString::new(), on_threads(walk)?, previous.as_ref());
    if scan.is_index_damaged.load(Relaxed) {
        return LocalPath { trusts_index: false, ..local.clone() }.scan(detail);
    }
    Ok(Scanned {
        root,
        previous,
        folder: Some(folder),
        has_missed: scan.has_missed.into_inner(),
        linked_names: scan.linked_names.into_inner(),
    })
}

/// Scans those of `names` that are in `folder`, which is at `local`. Each has an index of its own.
pub fn scan_entries(
    local: &LocalPath,
    folder: &Folder,
    names: Vec<OsString>,
) -> io::Result<Vec<(ScannedEntry, Vec<LinkedName>)>> {
    let parent = Parent { folder, mount: local.mount_of(folder), rules: &[] };
    let entries = names.into_par_iter().map(|name| {
        let local = local.join(&name);
        let scan = Scan {
            local: &local,
            root: &local.path,
            hides_marks: false,
            detail: Detail::Everything,
            has_missed: false.into(),
            is_index_damaged: false.into(),
            linked_names: Mutex::default(),
        };
        let entry = scan.entry(&parent, name, &local.path, local.previous().as_ref())?;
        Ok(entry.map(|it| (it, scan.linked_names.into_inner())))
    });
    on_threads(|| entries.filter_map(Result::transpose).collect())
}

fn on_threads<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(thread_count).stack_size(STACK_BYTES);
    threads.build().map_err(io::Error::other)?.install(work)
}

impl Scan<'_> {
    fn folder(
        &self,
        folder: &Folder,
        path: &Path,
        above: &Rules,
        previous: Option<&ScannedEntry>,
    ) -> io::Result<EntryKind> {
        let names = folder.names().map_err(|error| in_path(path, error))?;
        let has_rules = self.local.honours_ignore_files && names.iter().any(|it| it == IGNORE_FILE);
        let own = has_rules.then(|| read_rules(folder, path)).transpose()?;
        let rules: Vec<_> = above.iter().copied().chain(&own).collect();

        let parent = Parent { folder, mount: self.local.mount_of(folder), rules: &rules };
        let earlier = previous.map_or(&[][..], ScannedEntry::children);
        let is_hidden = |name: &OsStr| is_temporary(name) || self.hides_marks && name == MARK;
        let names = names.into_par_iter().filter(|name| !is_hidden(name));
        let children = names.map(|name| {
            let previous = earlier.binary_search_by(|it| it.name.cmp(&name)).ok();
            let path = path.join(&name);
            self.entry(&parent, name, &path, previous.map(|index| &earlier[index]))
        });
        let children = children.filter_map(Result::transpose).collect::<io::Result<_>>()?;
        Ok(EntryKind::Folder { inode: inode_of(folder), children })
    }

    /// Returns `None` if it is ignored, or is no longer there.
    fn entry(
        &self,
        parent: &Parent,
        name: OsString,
        path: &Path,
        previous: Option<&ScannedEntry>,
    ) -> io::Result<Option<ScannedEntry>> {
        let stat = parent.folder.stat(&name).map_err(|error| in_path(path, error))?;
        let is_folder = stat.as_ref().map(file_type) == Some(FileType::Directory);
        let is_ignored = ignored_by(parent.rules, path, is_folder).is_some();
        let filter = self.local.filter.as_ref().zip(stat.as_ref());
        if is_ignored || filter.is_some_and(|(keeps, stat)| !keeps(path, stat)) {
            return Ok(None);
        }
        if self.hides_marks && name == TABLE {
            let advice = "Kiln keeps this name for its table of hard links; rename or remove it";
            return Err(in_path(path, io::Error::other(advice)));
        }
        if path.as_os_str().len() - self.root.as_os_str().len() > MAX_PATH_BYTES + 1 {
            return Err(in_path(path, Errno::NAMETOOLONG.into()));
        }
        let unfolded = previous.and_then(ScannedEntry::unfolded);
        if previous.is_some() && unfolded.is_none() {
            self.is_index_damaged.store(true, Relaxed);
        }
        let kind = stat.map(|stat| self.kind(parent, &name, path, &stat, unfolded.as_deref()));
        let kind = kind.transpose()?.flatten();
        self.has_missed.fetch_or(kind.is_none(), Relaxed);
        let entry = kind.map(|kind| carry_over(name, kind, unfolded.as_deref()));
        Ok(entry.map(|entry| fold(entry, previous.filter(|_| self.detail == Detail::Changes))))
    }

    /// Returns `None` if it is no longer what `stat` says.
    fn kind(
        &self,
        parent: &Parent,
        name: &OsStr,
        path: &Path,
        stat: &Stat,
        previous: Option<&ScannedEntry>,
    ) -> io::Result<Option<EntryKind>> {
        let unless_changed = |error: io::Error| match Errno::from_io_error(&error) {
            Some(Errno::NOENT | Errno::NOTDIR | Errno::INVAL) => Ok(None),
            _ => Err(in_path(path, error)),
        };
        let note_links = || {
            if stat.st_nlink > 1
                && let Ok(inside) = path.strip_prefix(self.root)
            {
                self.linked_names.lock().extend(linked_name(stat, inside));
            }
        };
        match file_type(stat) {
            FileType::Directory => match parent.folder.child(name) {
                Ok(folder) => match self.folder(&folder, path, parent.rules, previous) {
                    Err(_) if matches!(parent.folder.stat(name), Ok(None)) => Ok(None),
                    kind => kind.map(Some),
                },
                Err(error) => unless_changed(error),
            },
            FileType::Symlink => match readlinkat(parent.folder, name, Vec::new()) {
                Ok(to) => {
                    note_links();
                    Ok(Some(EntryKind::Symlink(OsString::from_vec(to.into_bytes()))))
                }
                Err(error) => unless_changed(error.into()),
            },
            FileType::RegularFile => {
                note_links();
                Ok(Some(file(stat, parent.mount)))
            }
            _ => Ok(Some(EntryKind::Special)),
        }
    }

    /// Reads the ignore files above the root. Like `git add`, it refuses a root that they exclude.
    fn rules_above(&self) -> io::Result<Vec<Arc<IgnoreFile>>> {
        if !self.local.honours_ignore_files {
            return Ok(Vec::new());
        }
        let mut ignores = Ignores::default();
        if let Some(exclusion) = ignores.exclusion(&self.local.path)? {
            let advice = "`kiln put --no-ignore` stores it all the same";
            return Err(io::Error::other(format!("{exclusion}; {advice}")));
        }
        ignores.files_above(self.root)
    }
}

fn linked_name(stat: &Stat, path: &Path) -> Option<LinkedName> {
    (stat.st_nlink > 1).then(|| LinkedName { file: (stat.st_dev, stat.st_ino), path: path.into() })
}

fn file(stat: &Stat, mount: Option<Mount>) -> EntryKind {
    EntryKind::File {
        len_bytes: stat.st_size as u64,
        executable: stat.st_mode & 0o100 != 0,
        stamp: Stamp::of(stat, mount).filter(|_| file_type(stat) == FileType::RegularFile),
    }
}

/// What tells a folder from one that takes its name. Other file systems may renumber a folder.
pub fn inode_of(folder: &Folder) -> Option<u64> {
    fstat(folder).ok().filter(|_| is_on_known_disk(folder)).map(|it| it.st_ino)
}

/// Leaves a folder to the index, if that has all that has just been found of it.
fn fold(mut entry: ScannedEntry, previous: Option<&ScannedEntry>) -> ScannedEntry {
    if let Some(indexed @ EntryKind::Indexed(earlier)) = previous.map(|it| &it.kind)
        && let EntryKind::Folder { inode, children } = &entry.kind
        && entry.stored().is_some()
        && *inode == earlier.inode
        && !children.iter().any(|it| matches!(it.kind, EntryKind::Folder { .. }))
    {
        entry.kind = indexed.clone();
    }
    entry
}

/// Gives `kind` the content that `previous` had, if nothing has changed.
pub fn carry_over(
    name: OsString,
    kind: EntryKind,
    previous: Option<&ScannedEntry>,
) -> ScannedEntry {
    ScannedEntry { content: carried_content(&kind, previous), name, kind }
}

pub fn carried_content(now: &EntryKind, previous: Option<&ScannedEntry>) -> Option<KnownObject> {
    previous.filter(|it| is_unchanged(now, it))?.content
}

fn is_unchanged(now: &EntryKind, previous: &ScannedEntry) -> bool {
    match (now, &previous.kind) {
        (EntryKind::File { len_bytes, stamp, .. }, EntryKind::File { stamp: earlier, .. }) => {
            let had_that_length =
                previous.content.is_some_and(|it| it.handle.len_bytes == *len_bytes);
            stamp.is_some() && stamp == earlier && had_that_length
        }
        (EntryKind::Folder { children, .. }, EntryKind::Folder { children: earlier, .. })
        | (EntryKind::MadeFolder(children), EntryKind::MadeFolder(earlier)) => {
            children.len() == earlier.len() && children.iter().zip(earlier).all(is_same_entry)
        }
        (EntryKind::MadeFile(bytes), EntryKind::MadeFile(earlier)) => bytes == earlier,
        _ => false,
    }
}

/// A child has a content only if it carried it over from the entry of its name.
fn is_same_entry((now, earlier): (&ScannedEntry, &ScannedEntry)) -> bool {
    now.name == earlier.name
        && match (&now.kind, &earlier.kind) {
            (EntryKind::Symlink(to), EntryKind::Symlink(earlier)) => to == earlier,
            (EntryKind::File { executable, .. }, EntryKind::File { executable: earlier, .. }) => {
                executable == earlier && now.content.is_some()
            }
            _ => now.content.is_some(),
        }
}
