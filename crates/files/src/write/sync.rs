//! Brings an output folder up to date with some objects, writing only the files that differ.
//!
//! An output replaces all that had its name, so the folder must be one that Kiln has marked as its
//! own. It is locked from the comparison until the last move.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ffi::{OsStr, OsString},
    io,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_types::{Item, Object};
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::task::spawn_blocking;

use super::{
    Staged, Wanted,
    access::{Access, Executable},
    apply::Applied,
    change::{Change, Content, Found as Expected},
    check_not_temporary,
    download::{Download, PAGE_LEN, Place},
    guard::Guard,
    hard_links::{LinkedFile, LinkedPaths},
    lock::Lock,
    mark::{self, MARK, Receipt},
    moves::explain_clash,
    originals::real,
    reserved_name,
    staging::{Site, Staging},
    switch,
};
use crate::{
    LocalFiles, Result, StoreError,
    folder::Folder,
    local::{EntryKind, LocalPath, ScannedEntry, hash_file},
    local_error,
};

const COMPARISONS_AT_ONCE: usize = 32;

/// One step from what is on the disk to what is wanted.
enum SyncChange {
    Remove,
    Add(Wanted),
    /// Puts a file or a symlink in place of either.
    Replace(Wanted),
}

/// A path in the output folder, what should be there, and what is.
type Pair<'a> = (PathBuf, Option<Wanted>, Option<&'a mut ScannedEntry>);

/// The output folder, as it was found.
struct Found {
    /// What has exactly the name of an output.
    entries: Vec<ScannedEntry>,
    /// Outputs whose names lead to something that is spelt otherwise, as where case is ignored.
    aliases: Vec<OsString>,
    links: Links,
}

/// Compares which names should be one file with which are.
#[derive(Default)]
struct Links {
    wanted: LinkedPaths,
    /// The device and inode at each path whose file has several names.
    found: HashMap<PathBuf, (u64, u64)>,
    /// The paths in either that have the right bytes, by the file that they should be.
    unchanged: BTreeMap<Result<LinkedFile, PathBuf>, Vec<(PathBuf, Item)>>,
}

impl Links {
    fn note_unchanged(&mut self, path: &Path, item: Item) {
        let file = self.wanted.file_at(path);
        if file.is_some() || self.found.contains_key(path) {
            let names = self.unchanged.entry(file.ok_or_else(|| path.into())).or_default();
            names.push((path.into(), item));
        }
    }

    /// Replaces the files that are right but for their links.
    fn changes(&mut self) -> Vec<(PathBuf, SyncChange)> {
        let (mut claimed, mut wrong) = (HashSet::new(), Vec::new());
        for (file, names) in std::mem::take(&mut self.unchanged) {
            let inode = self.found.get(&names[0].0);
            let is_right = names.len() == file.map_or(1, |it| it.name_count)
                && names.iter().all(|it| self.found.get(&it.0) == inode)
                && inode.is_some_and(|it| claimed.insert(it));
            if !is_right {
                wrong.extend(names);
            }
        }
        wrong.into_iter().map(|(path, it)| (path, SyncChange::Replace(Wanted::Item(it)))).collect()
    }
}

impl LocalFiles {
    /// Prepares to give the folder `local` these entries, and to leave its others alone. The folder
    /// is made if need be, and must pass [`check_output_folder`]. `progress` is given the bytes
    /// written so far.
    pub async fn stage_sync(
        &self,
        local: LocalPath,
        entries: BTreeMap<OsString, Wanted>,
        mut guard: Guard,
        progress: impl Fn(u64),
    ) -> Result<Staged> {
        let (local, names) = (Arc::new(local), Vec::from_iter(entries.keys().cloned()));
        let failed = |error| local_error(&local.path, error);
        for name in &names {
            check_name(name).map_err(|error| local_error(&local.path.join(name), error))?;
        }
        let tops = HashSet::from_iter(names.iter().map(|it| Receipt::top_of(it.as_ref())));
        let target = Arc::new(create_folder(&local.path).await?);
        let lock = Lock::take(&target, &local.path).await?;
        let is_marked = mark::check(&target, &local.path)?;
        let mut staging =
            Staging::new(target.descend("".as_ref()).map_err(failed)?, &local.path).await?;
        staging.target_lock = Some(lock);
        staging.run(switch::settle).await?;
        if !is_marked {
            staging.run(mark::renew).await?;
        }

        let (scanned, folder) = (local.clone(), target.clone());
        let found = spawn_blocking(move || find(&scanned, &folder, names)).await?;
        let Found { entries: mut found, aliases, links } =
            found.map_err(|error| StoreError::Local(error.to_string()))?;
        let (links, pairs) = (Mutex::new(links), pair_up("".as_ref(), entries, &mut found));
        let (written, noted) = (Mutex::default(), Mutex::default());
        let mut changes = self.changes(&target, &links, &written, pairs).await?;
        let (mut links, mut written) = (links.into_inner(), written.into_inner());
        changes.extend(links.changes());
        changes.sort_by_key(|(_, change)| !matches!(change, SyncChange::Remove));
        let kept = Vec::from_iter(found.iter().map(|it| it.name.clone()).chain([MARK.into()]));
        spawn_blocking(move || found.iter().for_each(|it| local.join(&it.name).remember(it)))
            .await?;

        let (count, mut items, mut steps) = (changes.len(), Vec::new(), BTreeMap::new());
        for (index, (path, change)) in changes.into_iter().enumerate() {
            let place = Place::new(index, path);
            let is_added = matches!(change, SyncChange::Add(_));
            let found =
                if is_added { Expected::Shown(Content::Nothing) } else { Expected::Anything };
            let step = steps.entry(place.path.clone()).or_insert(Change { found, ..removal() });
            if let SyncChange::Add(wanted) | SyncChange::Replace(wanted) = change {
                (step.left, step.staged) = (wanted.content(), Some(place.staged.clone()));
                items.push((place, wanted));
            }
        }
        Download::new(&self.store, &staging, Default::default())
            .with_links(links.wanted)
            .noting(&noted)
            .run(items, progress)
            .await?;
        let new = noted
            .into_inner()
            .into_iter()
            .filter_map(|(place, item)| Receipt::of(&place.path, &(&item).into()));
        written.extend(new);
        let plan = move |site: &Site| {
            release_and_record(site, &mut guard, (&steps, &aliases), &tops, written)?;
            if count > 1
                && aliases.is_empty()
                && switch::carry_out(site, by_path(&steps), &mut guard)?
            {
                return Ok(());
            }
            let removed = remove_aliases(site, &aliases, &kept)?;
            let applied = site.apply(&steps).inspect_err(|_| _ = site.undo(&removed))?;
            let mut displaced = removed.displaced().chain(applied.displaced());
            let released = displaced.try_for_each(|(path, now)| guard.release(site, path, now));
            released.inspect_err(|_| _ = site.undo(&applied).and_then(|()| site.undo(&removed)))
        };
        Ok(Staged { staging, plan: Box::new(plan) })
    }

    /// Compares a level at a time.
    async fn changes(
        &self,
        target: &Arc<Folder>,
        links: &Mutex<Links>,
        unchanged: &Mutex<BTreeSet<Receipt>>,
        mut pairs: Vec<Pair<'_>>,
    ) -> Result<Vec<(PathBuf, SyncChange)>> {
        let mut changes = Vec::new();
        while !pairs.is_empty() {
            let level = Vec::from_iter(
                pairs.drain(..).map(|pair| self.compare(target, links, unchanged, pair)),
            );
            let mut level = stream::iter(level).buffer_unordered(COMPARISONS_AT_ONCE);
            while let Some((path, own, inside)) = level.try_next().await? {
                changes.extend(own.into_iter().map(|change| (path.clone(), change)));
                pairs.extend(inside);
            }
        }
        Ok(changes)
    }

    /// Returns what must change at the path itself, and the pairs inside it.
    async fn compare<'a>(
        &self,
        target: &Arc<Folder>,
        links: &Mutex<Links>,
        unchanged: &Mutex<BTreeSet<Receipt>>,
        (path, wanted, found): Pair<'a>,
    ) -> Result<(PathBuf, Vec<SyncChange>, Vec<Pair<'a>>)> {
        let changed = |path, changes| Ok((path, changes, Vec::new()));
        let Some(wanted) = wanted else { return changed(path, vec![SyncChange::Remove]) };
        let Some(found) = found else { return changed(path, vec![SyncChange::Add(wanted)]) };
        let entries = match (wanted, matches!(found.kind, EntryKind::Folder { .. })) {
            (Wanted::Folder(entries), true) => entries,
            (Wanted::Item(Item::Folder(tree)), true) => {
                let (entries, linked) = (self.entries(&tree).await?, self.hard_links(&tree).await?);
                links.lock().wanted.add(&path, linked);
                entries
            }
            (Wanted::Item(item @ (Item::File { .. } | Item::Symlink(_))), false) => {
                if !is_same(target, &path, &item, found).await? {
                    return changed(path, vec![SyncChange::Replace(Wanted::Item(item))]);
                }
                unchanged.lock().extend(Receipt::of(&path, &(&item).into()));
                links.lock().note_unchanged(&path, item);
                return changed(path, Vec::new());
            }
            (wanted, _) => return changed(path, vec![SyncChange::Remove, SyncChange::Add(wanted)]),
        };
        let inside = pair_up(&path, entries, found.children_mut());
        Ok((path, Vec::new(), inside))
    }

    /// The entries of `tree`, to which more can be added.
    pub async fn entries(&self, tree: &Object) -> Result<BTreeMap<OsString, Wanted>> {
        let (mut entries, mut after) = (BTreeMap::new(), None);
        loop {
            let page = self.store.list(tree, after.as_deref(), PAGE_LEN).await?;
            after = page.get(PAGE_LEN - 1).map(|last| last.name.clone());
            entries.extend(page.into_iter().map(|it| (it.name.into(), Wanted::Item(it.item))));
            if after.is_none() {
                return Ok(entries);
            }
        }
    }
}

/// Shows `guard` all that is to go. The mark then gets the `receipts` of the new outputs, which are below
/// `tops`. It keeps those of the old ones until the next run, since this one may yet fail.
fn release_and_record(
    site: &Site,
    guard: &mut Guard,
    (steps, aliases): (&BTreeMap<PathBuf, Change>, &[OsString]),
    tops: &HashSet<u64>,
    mut receipts: BTreeSet<Receipt>,
) -> io::Result<()> {
    let failed = |error| site.error_at(MARK.as_ref(), error);
    guard.real_folder = real(&site.path);
    guard.receipts = mark::receipts(&site.target).map_err(failed)?;
    let displaced = steps.iter().filter(|it| it.1.found == Expected::Anything).map(|it| &**it.0);
    for path in displaced.chain(aliases.iter().map(Path::new)) {
        guard.release(site, path, path)?;
    }
    if receipts.is_subset(&guard.receipts) {
        return Ok(());
    }
    receipts
        .extend(guard.receipts.iter().filter(|it| !tops.contains(&it.top)).chain(&guard.displaced));
    mark::write(site, &receipts).map_err(failed)
}

fn removal() -> Change {
    let access = Access::inherited(Executable::AsStaged);
    Change { found: Expected::Anything, left: Content::Nothing, staged: None, access }
}

fn by_path(changes: &BTreeMap<PathBuf, Change>) -> impl Iterator<Item = (&Path, switch::Change)> {
    changes.iter().map(|(path, it)| {
        let displaces = it.found == Expected::Anything;
        (&**path, switch::Change { displaces, staged: it.staged.clone() })
    })
}

/// Refuses a folder that holds someone else's files. This is only an early warning, since
/// [`LocalFiles::stage_sync`] checks the folder that it has opened and locked.
pub fn check_output_folder(path: &Path) -> Result<()> {
    // `build/../game` leads nowhere now, but will lead to `game` once `build` has been made.
    let mut eventual = PathBuf::new();
    for part in path.components() {
        if part != Component::ParentDir || Path::new(".").join(&eventual).exists() {
            eventual.push(part);
        } else {
            eventual.pop();
        }
    }
    match Folder::open(&eventual) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(local_error(path, error)),
        Ok(folder) => mark::check(&folder, &eventual).map(drop),
    }
}

fn check_name(name: &OsStr) -> io::Result<()> {
    if Path::new(name).file_name() != Some(name) {
        return Err(io::Error::other("not a plain name"));
    }
    if name.eq_ignore_ascii_case(MARK) { Err(reserved_name()) } else { check_not_temporary(name) }
}

pub async fn create_folder(path: &Path) -> Result<Folder> {
    let path = path.to_owned();
    spawn_blocking(move || Folder::create(&path).map_err(|error| local_error(&path, error))).await?
}

/// Scans only what has the outputs' names. The rest may be another command's.
fn find(local: &LocalPath, folder: &Folder, names: Vec<OsString>) -> io::Result<Found> {
    let failed = |error| crate::folder::in_path(&local.path, error);
    let listed = folder.names().map_err(failed)?;
    let (exact, others): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|name| listed.binary_search(name).is_ok());
    let aliases = others.into_iter().filter(|name| matches!(folder.stat(name), Ok(Some(_))));
    let (mut entries, mut links) = (Vec::new(), Links::default());
    for (entry, linked) in local.scan_entries(folder, exact)? {
        let top = Path::new(&entry.name);
        links.found.extend(linked.into_iter().map(|it| (top.join(it.path), it.file)));
        entries.push(entry);
    }
    Ok(Found { entries, aliases: aliases.collect(), links })
}

/// Removes what `aliases` lead to, unless that is one of `kept`.
fn remove_aliases(site: &Site, aliases: &[OsString], kept: &[OsString]) -> io::Result<Applied> {
    let removed = site.apply(&aliases.iter().map(|it| (it.into(), removal())).collect())?;
    let is_gone = |name| !matches!(site.target.stat(name), Ok(Some(_)));
    let Some(alias) = aliases.first().filter(|_| kept.iter().any(is_gone)) else {
        return Ok(removed);
    };
    site.undo(&removed)?;
    Err(site.error_at(alias.as_ref(), explain_clash(Errno::EXIST)))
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
async fn is_same(
    target: &Arc<Folder>,
    path: &Path,
    wanted: &Item,
    found: &mut ScannedEntry,
) -> Result<bool> {
    let handle = match (wanted, &found.kind) {
        (Item::Symlink(wanted), EntryKind::Symlink(to)) => return Ok(to == wanted.as_str()),
        (
            Item::File { object, executable: wanted },
            EntryKind::File { len_bytes, executable, .. },
        ) if wanted == executable && object.handle.len_bytes == *len_bytes => object.handle,
        _ => return Ok(false),
    };
    if found.content.is_none() {
        let (target, path, entry) = (target.clone(), path.to_owned(), found.clone());
        *found = spawn_blocking(move || hash_file(&target, &path, entry)).await?;
    }
    Ok(found.content.is_some_and(|content| content.handle == handle))
}
