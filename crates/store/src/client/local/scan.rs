//! Walks a folder's metadata on several threads, and carries over what is known of unchanged files.

use std::{
    ffi::OsString,
    fs::{self, DirEntry, Metadata},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use ignore::gitignore::Gitignore;
use rayon::prelude::*;

use super::{
    EntryKind, LocalPath, ScannedEntry, Stamp, in_path,
    mappings::{FileSystem, MappingCheck},
};

/// The name of the files that say what to leave out, in the syntax of `.gitignore`.
pub const IGNORE_FILE: &str = ".kilnignore";

const MAX_THREADS: usize = 16;
/// The walk recurses, and a path can be 2,000 folders deep.
const STACK_BYTES: usize = 64 << 20;

/// The ignore files that apply in a folder, the nearest last.
type Rules<'a> = [&'a Gitignore];

struct Scan {
    began: SystemTime,
    honours_ignore_files: bool,
    /// `None` if no index is kept, so that no stamp is needed.
    mappings: Option<MappingCheck>,
}

pub fn scan(local: &LocalPath, previous: Option<&ScannedEntry>) -> io::Result<ScannedEntry> {
    let scan = Scan {
        began: SystemTime::now(),
        honours_ignore_files: local.honours_ignore_files,
        mappings: local.index_prefix.is_some().then(MappingCheck::default),
    };
    let metadata = fs::metadata(&local.path).map_err(|error| in_path(&local.path, error))?;
    if !metadata.is_dir() {
        // A pipe that is named on its own is read like a file.
        let file_system = FileSystem::of(&local.path);
        let file = scan.file(|| local.path.clone(), &metadata, file_system, previous);
        return Ok(carry_over(OsString::new(), file, previous));
    }
    let root = local.path.canonicalize()?;
    let mut above = Vec::new();
    for folder in root.ancestors().skip(1).filter(|it| it.join(IGNORE_FILE).is_file()) {
        above.splice(0..0, scan.read_rules(folder)?);
    }
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let threads = rayon::ThreadPoolBuilder::new().num_threads(thread_count).stack_size(STACK_BYTES);
    let threads = threads.build().map_err(io::Error::other)?;
    let folder = threads.install(|| scan.folder(&root, &Vec::from_iter(&above), previous))?;
    Ok(carry_over(OsString::new(), folder, previous))
}

impl Scan {
    fn folder(
        &self,
        path: &Path,
        above: &Rules,
        previous: Option<&ScannedEntry>,
    ) -> io::Result<EntryKind> {
        let entries = fs::read_dir(path).and_then(|entries| {
            entries
                .map(|entry| entry.map(|it| (it.file_name(), it)))
                .collect::<io::Result<Vec<_>>>()
        });
        let mut entries = entries.map_err(|error| in_path(path, error))?;
        entries.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let has_rules = entries.iter().any(|(name, _)| name == IGNORE_FILE);
        let own = if has_rules { self.read_rules(path)? } else { None };
        let rules: Vec<_> = above.iter().copied().chain(&own).collect();

        let file_system = FileSystem::of(path);
        let earlier = previous.map_or(&[][..], ScannedEntry::children);
        let kept = entries.into_par_iter().filter(|(_, entry)| !is_ignored(&rules, entry));
        let children = kept.map(|(name, entry)| {
            let previous = earlier.binary_search_by(|it| it.name.cmp(&name)).ok();
            let previous = previous.map(|index| &earlier[index]);
            Ok(carry_over(name, self.entry(&entry, &rules, file_system, previous)?, previous))
        });
        children.collect::<io::Result<_>>().map(EntryKind::Folder)
    }

    fn entry(
        &self,
        entry: &DirEntry,
        rules: &Rules,
        file_system: FileSystem,
        previous: Option<&ScannedEntry>,
    ) -> io::Result<EntryKind> {
        let failed = |error| in_path(&entry.path(), error);
        let metadata = entry.metadata().map_err(failed)?;
        if metadata.is_dir() {
            self.folder(&entry.path(), rules, previous)
        } else if metadata.is_symlink() {
            Ok(EntryKind::Symlink(fs::read_link(entry.path()).map_err(failed)?.into()))
        } else if metadata.is_file() {
            Ok(self.file(|| entry.path(), &metadata, file_system, previous))
        } else {
            Ok(EntryKind::Special)
        }
    }

    fn file(
        &self,
        path: impl FnOnce() -> PathBuf,
        metadata: &Metadata,
        file_system: FileSystem,
        previous: Option<&ScannedEntry>,
    ) -> EntryKind {
        let stamp = Stamp::of(metadata, self.began).filter(|_| metadata.is_file());
        // A stamp that an earlier scan trusted still holds, since a new mapping's first write
        // would have changed it.
        let is_trusted = |stamp: &Stamp| {
            previous.and_then(ScannedEntry::stamp) == Some(*stamp)
                || self
                    .mappings
                    .as_ref()
                    .is_some_and(|it| it.will_notice_writes(&path(), metadata, file_system))
        };
        EntryKind::File {
            len_bytes: metadata.len(),
            executable: metadata.permissions().mode() & 0o100 != 0,
            stamp: stamp.filter(is_trusted),
        }
    }

    /// A rule that cannot be read is an error, since the files that it names would be sent.
    fn read_rules(&self, folder: &Path) -> io::Result<Option<Gitignore>> {
        if !self.honours_ignore_files {
            return Ok(None);
        }
        let path = folder.join(IGNORE_FILE);
        let mut builder = ignore::gitignore::GitignoreBuilder::new(folder);
        let rules = builder.add(&path).map_or_else(|| builder.build(), Err);
        rules.map(Some).map_err(io::Error::other)
    }
}

/// The nearest ignore file that mentions the entry decides.
fn is_ignored(rules: &Rules, entry: &DirEntry) -> bool {
    if rules.is_empty() {
        return false;
    }
    let (path, is_folder) = (entry.path(), entry.file_type().is_ok_and(|it| it.is_dir()));
    let mut verdicts = rules.iter().rev().map(|rules| rules.matched(&path, is_folder));
    verdicts.find(|verdict| !verdict.is_none()).is_some_and(|verdict| verdict.is_ignore())
}

/// Gives `kind` the content that `previous` had, if nothing has changed.
fn carry_over(name: OsString, kind: EntryKind, previous: Option<&ScannedEntry>) -> ScannedEntry {
    let content = previous.filter(|it| is_unchanged(&kind, it)).and_then(|it| it.content);
    ScannedEntry { name, kind, content }
}

fn is_unchanged(now: &EntryKind, previous: &ScannedEntry) -> bool {
    match (now, &previous.kind) {
        (EntryKind::File { len_bytes, stamp, .. }, EntryKind::File { stamp: earlier, .. }) => {
            // The lengths differ for a file in /proc, whose stamp says nothing of its bytes.
            let had_that_length =
                previous.content.is_some_and(|it| it.handle.len_bytes == *len_bytes);
            stamp.is_some() && stamp == earlier && had_that_length
        }
        (EntryKind::Folder(children), EntryKind::Folder(earlier)) => {
            children.len() == earlier.len() && children.iter().zip(earlier).all(is_same_entry)
        }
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
