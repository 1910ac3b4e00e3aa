//! Brings a folder up to date with some objects, writing only the files that differ.
//!
//! Nothing is written through a symlink: the comparison enters only real folders, and whatever else
//! is in the way is removed.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_format::BlobHasher;
use kiln_types::{Handle, Item, Object};
use tokio::task::spawn_blocking;

use super::{
    StoreClient,
    get::{PAGE_LEN, Staging},
    local::{EntryKind, KnownObject, LocalPath, ScannedEntry},
    local_error,
};
use crate::error::Result;

const COMPARISONS_AT_ONCE: usize = 32;
const READ_BYTES: u64 = 1 << 20;

/// What should be at a path.
#[derive(Debug)]
pub enum Wanted {
    /// This file, tree or symlink.
    Item(Item),
    /// A folder with these entries and no others. Each name is one part of a path.
    Folder(BTreeMap<OsString, Wanted>),
}

/// One step from what is on the disk to what is wanted.
enum SyncChange {
    Remove,
    /// Puts an empty folder in place of whatever is there.
    MakeFolder,
    /// Puts this in place of whatever is there.
    Write(Item),
}

/// A path, what should be there, and what is.
type Pair<'a> = (PathBuf, Option<Wanted>, Option<&'a mut ScannedEntry>);

impl StoreClient {
    /// Gives the existing folder `local` these entries, and leaves its others alone. Nothing changes
    /// until all that is needed has arrived. `progress` is given the bytes written so far.
    pub async fn sync(
        &self,
        local: impl Into<LocalPath>,
        entries: BTreeMap<OsString, Wanted>,
        progress: impl Fn(u64),
    ) -> Result<()> {
        let local = Arc::new(local.into());
        let mut root = super::scan(&local).await?;
        let mut pairs = pair_up(&local.path, entries, root.children_mut());
        pairs.retain(|(_, wanted, _)| wanted.is_some());
        let changes = self.changes(pairs).await?;
        let remembered = local.clone();
        spawn_blocking(move || remembered.remember(&root)).await?;

        let staging = Staging::new(&local.path).map_err(|it| local_error(&local.path, it))?;
        let staged = |index: usize| staging.path().join(index.to_string());
        let writes = changes.iter().enumerate().filter_map(|(index, (_, change))| match change {
            SyncChange::Write(item) => Some((staged(index), item.clone())),
            SyncChange::Remove | SyncChange::MakeFolder => None,
        });
        self.stage(&staging, writes.collect(), &local.path, progress).await?;
        let steps: Vec<_> =
            changes.into_iter().enumerate().map(|(at, it)| (staged(at), it)).collect();
        let apply_all = move || {
            steps.iter().try_for_each(|(staged, (path, change))| {
                apply(change, staged, path).map_err(|error| local_error(path, error))
            })
        };
        spawn_blocking(apply_all).await?
    }

    /// Compares a level at a time, so a folder is made before what goes into it.
    async fn changes(&self, mut pairs: Vec<Pair<'_>>) -> Result<Vec<(PathBuf, SyncChange)>> {
        let mut changes = Vec::new();
        while !pairs.is_empty() {
            let level = stream::iter(std::mem::take(&mut pairs)).map(|pair| self.compare(pair));
            let mut level = level.buffer_unordered(COMPARISONS_AT_ONCE);
            while let Some((path, change, inside)) = level.try_next().await? {
                changes.extend(change.map(|change| (path, change)));
                pairs.extend(inside);
            }
        }
        Ok(changes)
    }

    /// Returns what must change at the path itself, and the pairs inside it.
    async fn compare<'a>(
        &self,
        pair: Pair<'a>,
    ) -> Result<(PathBuf, Option<SyncChange>, Vec<Pair<'a>>)> {
        let (path, wanted, found) = pair;
        let is_folder = found.as_ref().is_some_and(|it| matches!(it.kind, EntryKind::Folder(_)));
        let entries = match wanted {
            None => return Ok((path, Some(SyncChange::Remove), Vec::new())),
            Some(Wanted::Folder(entries)) => entries,
            Some(Wanted::Item(Item::Folder(tree))) if is_folder => self.entries(&tree).await?,
            Some(Wanted::Item(item)) => {
                let is_there = is_same(&path, &item, found).await?;
                return Ok((path, (!is_there).then_some(SyncChange::Write(item)), Vec::new()));
            }
        };
        let inside = pair_up(&path, entries, found.map_or(&mut [], ScannedEntry::children_mut));
        Ok((path, (!is_folder).then_some(SyncChange::MakeFolder), inside))
    }

    async fn entries(&self, tree: &Object) -> Result<BTreeMap<OsString, Wanted>> {
        let (mut entries, mut after) = (BTreeMap::new(), None);
        loop {
            let page = self.list(tree, after.as_deref(), PAGE_LEN).await?;
            after = page.get(PAGE_LEN - 1).map(|last| last.name.clone());
            entries.extend(page.into_iter().map(|it| (it.name.into(), Wanted::Item(it.item))));
            if after.is_none() {
                return Ok(entries);
            }
        }
    }
}

fn pair_up<'a>(
    folder: &Path,
    mut wanted: BTreeMap<OsString, Wanted>,
    found: &'a mut [ScannedEntry],
) -> Vec<Pair<'a>> {
    let existing =
        |it: &'a mut ScannedEntry| (folder.join(&it.name), wanted.remove(&it.name), Some(it));
    let mut pairs: Vec<_> = found.iter_mut().map(existing).collect();
    pairs.extend(wanted.into_iter().map(|(name, new)| (folder.join(name), Some(new), None)));
    pairs
}

/// A file is read only if it has the right length and the index does not know its handle.
async fn is_same(path: &Path, wanted: &Item, found: Option<&mut ScannedEntry>) -> Result<bool> {
    let Some(found) = found else { return Ok(false) };
    let handle = match (wanted, &found.kind) {
        (Item::Symlink(wanted), EntryKind::Symlink(to)) => return Ok(to == wanted.as_str()),
        (
            Item::File { object, executable: wanted },
            EntryKind::File { len_bytes, executable, .. },
        ) if wanted == executable && object.handle.len_bytes == *len_bytes => object.handle,
        _ => return Ok(false),
    };
    if found.content.is_none() {
        let path = path.to_owned();
        // A file that cannot be read is simply replaced.
        let hashed = spawn_blocking(move || handle_of(&path)).await?;
        found.content = hashed.ok().map(|handle| KnownObject { handle, pack: None });
    }
    Ok(found.content.is_some_and(|content| content.handle == handle))
}

/// The handle that the file would have if it were stored.
fn handle_of(path: &Path) -> io::Result<Handle> {
    let (mut file, mut hasher, mut buffer) = (File::open(path)?, BlobHasher::default(), Vec::new());
    while file.by_ref().take(READ_BYTES).read_to_end(&mut buffer)? > 0 {
        hasher.update(&buffer).map_err(io::Error::other)?;
        buffer.clear();
    }
    hasher.finish().map_err(io::Error::other)
}

fn apply(change: &SyncChange, staged: &Path, path: &Path) -> io::Result<()> {
    // A rename replaces a file with a file in one step, so that the path is never missing.
    let is_replaced = matches!(change, SyncChange::Write(Item::File { .. } | Item::Symlink(_)));
    match path.symlink_metadata() {
        Ok(old) if old.is_dir() => fs::remove_dir_all(path)?,
        Ok(_) if !is_replaced => fs::remove_file(path)?,
        _ => {}
    }
    match change {
        SyncChange::Remove => Ok(()),
        SyncChange::MakeFolder => fs::create_dir(path),
        SyncChange::Write(_) => fs::rename(staged, path),
    }
}
