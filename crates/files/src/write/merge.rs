//! Downloads a program's files into a folder of the user's. It adds and replaces, and never moves or
//! removes, so a file that the program renamed is here under both names afterwards.
//!
//! Where a path leads back to the file that the program saw there, the result is written *in place*:
//! only over what was stored. Elsewhere the program knew nothing of what it replaces, so that is
//! saved, unless an earlier download wrote it.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
};

use kiln_command::{LeftInScratch, LeftMode};
use kiln_types::{Handle, Item, Object, ObjectKind};
use parking_lot::Mutex;
use rustix::fs::FileType;
use tokio::task::spawn_blocking;

use super::{
    DownloadGuard, Edit, Original, Originals, Staged, Wanted,
    access::{Access, Executable},
    change::{Change, Content, Found, Refusal, stat_at},
    dates::{Dates, Period, changed_ns, is_since, modified_ns, set_time},
    download::{Download, Place},
    hard_links::linked_elsewhere,
    lock::Lock,
    mark::{self, MARK},
    originals::real,
    plan::{Listings, is_in_the_way},
    reserved_name,
    staging::{Site, Staging},
    sync::create_folder,
};
use crate::{
    LocalFiles, Result,
    folder::file_type,
    linux::tags_of,
    local::{IGNORE_FILE, is_ignored},
    local_error,
};

/// What a program did. Its paths are from its root.
pub struct Effects {
    /// What it made or changed.
    pub files: Object,
    /// What [`LocalFiles::removed_in_place`] gave. None of it is removed here.
    pub removed: Vec<PathBuf>,
    /// The permissions that it chose. `None` if it is a program that cannot choose any.
    pub modes: Option<HashMap<PathBuf, LeftMode>>,
    /// What it left where no result keeps it.
    pub in_scratch: LeftInScratch,
    /// The times of what it left.
    pub dates: Dates,
    /// The inputs that it wrote into. Unlike replacing a file, that leaves the folder's time alone.
    pub edited: HashSet<PathBuf>,
}

struct Merge<'a> {
    files: &'a LocalFiles,
    originals: &'a Originals,
    /// The target's path, with no symlink.
    real_path: PathBuf,
    /// Likewise that of each mount, by its original's path.
    real_mounts: HashMap<&'a Path, PathBuf>,
    in_place: Vec<&'a Original>,
}

/// What is to be done, before it is compared with the disk.
#[derive(Default)]
struct Draft {
    changes: BTreeMap<PathBuf, Change>,
    /// The files that have the bytes that they were given with, with their executable bits then and now.
    unchanged: Vec<(PathBuf, [bool; 2])>,
    removed: Vec<PathBuf>,
    in_scratch: LeftInScratch,
    period: Period,
    edited: HashSet<PathBuf>,
    /// The files that the program saw under other paths.
    seen_as: HashMap<PathBuf, PathBuf>,
    /// The paths at which the program was not shown what the target has.
    unseen: HashSet<PathBuf>,
    /// Those of them at which another mount hid a mounted file.
    covered: HashSet<PathBuf>,
}

impl LocalFiles {
    /// Prepares to do `effects` in the folder `path`, which is made if need be. If anything is in the
    /// way, or is not as the program found it, nothing changes. A file keeps the permissions of the one
    /// that it replaces, or else of its original.
    pub async fn stage_merge(
        &self,
        effects: &Effects,
        path: &Path,
        originals: Originals,
        guard: DownloadGuard,
        progress: impl Fn(u64),
    ) -> Result<Staged> {
        let dates = effects.dates.clone();
        let period = spawn_blocking(|| dates.period()).await?;
        let target = create_folder(path).await?;
        let to_lock = target.descend("".as_ref()).map_err(|error| local_error(path, error))?;
        let (mut staging, noted) = (Staging::new(target, path).await?, Mutex::default());
        let items = vec![(Place::new(0, ""), Wanted::Item(effects.files.clone().into()))];
        let download = Download::new(&self.store, &staging, originals.clone());
        download.noting(&noted).run(items, progress).await?;
        let draft = Merge::new(self, &originals, path).draft(effects, noted.into_inner()).await?;
        let draft = Draft { period, ..draft };
        staging.target_lock = Some(Lock::take(&to_lock, path).await?);
        Ok(Staged { staging, plan: Box::new(move |site| draft.carry_out(site, &originals, guard)) })
    }

    /// All that a program removed or moved away from the mounts that are in place in the folder
    /// `target`, in order. `removed` may name just the tops of that, and things that it made again.
    pub async fn removed_in_place(
        &self,
        removed: impl Iterator<Item = &Path>,
        left: &Object,
        target: &Path,
        originals: &Originals,
    ) -> Result<Vec<PathBuf>> {
        let merge = Merge::new(self, originals, target);
        let is_plain = |it: &&Path| it.components().all(|it| matches!(it, Component::Normal(_)));
        let mut gone = BTreeSet::new();
        for path in removed.filter(is_plain) {
            gone.extend(merge.shown_below(path).await?);
        }
        if !gone.is_empty() {
            for (path, _) in self.with_all_below("".as_ref(), left.clone().into()).await? {
                gone.remove(&path);
            }
        }
        Ok(gone.into_iter().collect())
    }

    /// What is at `path` in `object`, or `object` itself if that is empty.
    pub async fn item_in(&self, object: &Object, path: &str) -> Result<Option<Item>> {
        Ok(match (path, object.handle.kind) {
            ("", _) => Some(object.clone().into()),
            (_, ObjectKind::Blob) => None,
            _ => self.store.lookup(object, path).await?.map(|it| it.item),
        })
    }

    /// `item`, which is at `path`, and all that is below it.
    pub async fn with_all_below(&self, path: &Path, item: Item) -> Result<Vec<(PathBuf, Item)>> {
        let (mut all, mut listed_count) = (vec![(path.to_owned(), item)], 0);
        while let Some((path, item)) = all.get(listed_count).cloned() {
            listed_count += 1;
            let Item::Folder(tree) = item else { continue };
            for (name, wanted) in self.entries(&tree).await? {
                if let Wanted::Item(item) = wanted {
                    all.push((path.join(name), item));
                }
            }
        }
        Ok(all)
    }
}

impl<'a> Merge<'a> {
    fn new(files: &'a LocalFiles, originals: &'a Originals, path: &Path) -> Self {
        let mounts = originals.mounts.iter();
        let real_mounts = HashMap::from_iter(mounts.clone().map(|it| (&*it.path, real(&it.path))));
        let in_place = mounts.filter(|it| it.is_in_place(path));
        Self { files, originals, real_path: real(path), real_mounts, in_place: in_place.collect() }
    }

    fn is_in_place(&self, mount: &Original) -> bool {
        self.in_place.iter().any(|it| std::ptr::eq(*it, mount))
    }

    async fn draft(&self, effects: &Effects, staged: Vec<(Place, Item)>) -> Result<Draft> {
        let mut draft = Draft {
            in_scratch: effects.in_scratch.clone(),
            edited: effects.edited.clone(),
            removed: effects.removed.clone(),
            ..Draft::default()
        };
        for (Place { staged, path }, item) in staged.into_iter().skip(1) {
            let (left, given) = (Content::from(&item), self.given_at(&path).await?);
            let found = match &given {
                // A folder cannot take a file's place, nor a file a folder's, without a removal.
                Some(given) if matches!(given, Item::Folder(_)) != (left == Content::Folder) => {
                    Found::AnyFile
                }
                Some(given) => Found::Shown(given.into()),
                None if left == Content::Folder => Found::AnyFile,
                None => self.unseen_at(&path, &mut draft).await?,
            };
            let runs = |it: &Item| matches!(it, Item::File { executable: true, .. });
            if let Some(given) = given.as_ref().filter(|it| left == (*it).into())
                && left != Content::Folder
            {
                draft.unchanged.push((path.clone(), [given, &item].map(runs)));
            }
            // A blob has no executable bit, but a native program lists any change to a mounted one's.
            let is_mount = self.originals.showing(&path).is_some_and(|it| it.1 == Path::new(""));
            let executable = match (&given, effects.modes.is_some()) {
                (Some(given), is_native) if runs(given) == runs(&item) || is_mount && is_native => {
                    Executable::AsOld
                }
                (Some(_), true) => Executable::AsStaged,
                _ => Executable::AlsoIfOldWas,
            };
            let limit = match left == Content::Folder && !self.real_path.join(&path).is_dir() {
                true => self.originals.mode_for_copy(&path, 0o777),
                false => self.originals.mode_limit(&path),
            };
            let access = match effects.modes.as_ref().and_then(|it| it.get(&path)) {
                Some(&mode) => {
                    let was_shown =
                        self.originals.showing(&path).is_some_and(|it| self.is_in_place(it.0));
                    Access::chosen(LeftMode { is_exact: mode.is_exact && was_shown, ..mode }, &left)
                }
                None => Access::Inherited { executable, limit },
            };
            let staged = Some(staged).filter(|_| left != Content::Folder);
            draft.changes.insert(path, Change { found, left, staged, access });
        }
        Ok(draft)
    }

    /// The paths at and below `path` at which the program saw something that is in place.
    async fn shown_below(&self, path: &Path) -> Result<Vec<PathBuf>> {
        let mut shown = Vec::new();
        for &mount in &self.in_place {
            let top = if mount.inside.starts_with(path) { &mount.inside } else { path };
            let Ok(rest) = top.strip_prefix(&mount.inside) else { continue };
            let Some(item) = self.stored(mount, rest).await? else { continue };
            let is_seen = |it: &PathBuf| {
                self.originals.showing(it).is_some_and(|it| std::ptr::eq(it.0, mount))
            };
            let stored = self.files.with_all_below(top, item).await?;
            shown.extend(stored.into_iter().map(|it| it.0).filter(is_seen));
        }
        Ok(shown)
    }

    async fn stored(&self, mount: &Original, rest: &Path) -> Result<Option<Item>> {
        self.files.item_in(&mount.object, &rest.to_string_lossy()).await
    }

    /// What the program was given at `path`, if that came from the same path in the target. A mounted
    /// folder may have come through a symlink, so it does not count.
    async fn given_at(&self, path: &Path) -> Result<Option<Item>> {
        let shown = self.originals.showing(path).filter(|it| self.is_in_place(it.0));
        let Some((mount, rest)) = shown else { return Ok(None) };
        let is_mounted_folder = |it: &Item| matches!(it, Item::Folder(_)) && rest == Path::new("");
        Ok(self.stored(mount, rest).await?.filter(|it| !is_mounted_folder(it)))
    }

    /// What may be replaced at a path where the program was given nothing of the target's. It may have
    /// seen that file under another path.
    async fn unseen_at(&self, path: &Path, draft: &mut Draft) -> Result<Found> {
        let real_path = self.real_path.join(path);
        let mut is_mounted = self.originals.around(path).iter().any(|it| self.is_in_place(it.0));
        if !self.originals.showing(path).is_some_and(|it| self.is_in_place(it.0)) {
            draft.unseen.insert(path.into());
        }
        for mount in &self.originals.mounts {
            let real_mount = &self.real_mounts[&*mount.path];
            let Ok(rest) = real_path.strip_prefix(real_mount) else { continue };
            // A target that is ignored as a whole, or was not there yet, is no part of the mount.
            is_mounted |= match self.real_path.strip_prefix(real_mount) {
                Ok(target) if !is_mounted => self.stored(mount, target).await?.is_some(),
                _ => true,
            };
            if let Some(item @ (Item::File { .. } | Item::Symlink(_))) =
                self.stored(mount, rest).await?
            {
                let other = PathBuf::from_iter(mount.inside.iter().chain(rest));
                if self.originals.showing(&other).is_some_and(|it| std::ptr::eq(it.0, mount)) {
                    draft.unseen.insert(path.into());
                    draft.seen_as.insert(path.into(), other);
                    return Ok(Found::Shown((&item).into()));
                }
                draft.covered.insert(path.into());
            }
        }
        Ok(if is_mounted { Found::Shown(Content::Nothing) } else { Found::AnyFile })
    }
}

impl Draft {
    /// Saves each mounted file that is to be replaced, if the program saw it only under another path, or
    /// may have put the only copy in its scratch folder.
    fn save_mounted(&self, site: &Site, guard: &mut DownloadGuard) -> io::Result<()> {
        let arrivals = self.arrivals();
        for (path, change) in &self.changes {
            let Found::Shown(old) = &change.found else { continue };
            let may_be_parked = matches!(old, Content::File(it) if !arrivals.contains(it))
                && self.in_scratch.may_hold(self.seen_as.get(path).unwrap_or(path), false);
            let is_unseen = self.seen_as.contains_key(path) && !guard.is_spare(path, old);
            if change.left == *old || !(may_be_parked || is_unseen) {
                continue;
            } else if Content::at(&site.target, path) != *old {
                // Applying the change decides what that means.
                continue;
            }
            let (folder, name) = site.target.locate(path)?;
            let edit = match old {
                Content::File(handle) => Edit::File(*handle, folder.open_file(name)?),
                Content::Symlink(target) => Edit::Symlink(target.clone()),
                _ => continue,
            };
            (guard.guard.save)(&site.path.join(path), edit)
                .map_err(|it| site.error_at(path, it))?;
        }
        Ok(())
    }

    /// Lets the result replace an earlier download in a mounted folder, though the program did not see it.
    fn allow_own(&mut self, site: &Site, guard: &DownloadGuard) {
        for (path, change) in self.changes.iter_mut().filter(|it| self.unseen.contains(it.0)) {
            if change.found == Found::Shown(Content::Nothing)
                && guard.is_spare(path, &Content::at(&site.target, path))
            {
                change.found = Found::AnyFile;
            }
        }
    }

    /// The bytes that come to paths which did not have them.
    fn arrivals(&self) -> HashSet<Handle> {
        let new = self.changes.values().filter(|it| it.found != Found::Shown(it.left.clone()));
        new.filter_map(|it| if let Content::File(handle) = it.left { Some(handle) } else { None })
            .collect()
    }

    fn carry_out(
        mut self,
        site: &Site,
        originals: &Originals,
        mut guard: DownloadGuard,
    ) -> io::Result<()> {
        guard.expect(site, self.unseen.iter().map(|it| (&**it, &self.changes[it].left)));
        self.allow_own(site, &guard);
        self.check(site, originals)?;
        let times_ns = self.period.times_ns(originals);
        let known = |path: &Path| {
            times_ns.get(path).copied().or_else(|| self.period.moved_ns(originals, path))
        };
        let time_of = |path: &Path| known(path).unwrap_or(self.period.end_ns);
        let paths = self.changes.keys().map(|it| site.path.join(it));
        let linked = HashSet::from_iter(linked_elsewhere(paths));
        let mut kept = Vec::new();
        for (path, runs) in &self.unchanged {
            let Some(change) = self.changes.get_mut(path) else { continue };
            let is_linked = linked.contains(&site.path.join(path));
            if can_stay(site, path, change, *runs, is_linked.then(|| time_of(path)))? {
                change.staged = None;
                kept.push(path);
            }
        }
        for (path, _) in self.changes.iter().filter(|it| it.1.staged.is_some()) {
            check_replaceable(site, path, &linked).map_err(|error| site.error_at(path, error))?;
        }
        self.save_mounted(site, &mut guard)?;
        for (path, change) in &self.changes {
            change.staged.iter().for_each(|it| set_time(&site.staging, it, time_of(path)));
        }
        let folders = self.changes.iter().filter(|it| it.1.left == Content::Folder);
        let real_path = real(&site.path);
        let is_in_place = |path: &Path| {
            let shown = originals.showing(path);
            shown.is_some_and(|(mount, rest)| real(&mount.path).join(rest) == real_path.join(path))
        };
        // A result leaves out a folder of which only the time has changed.
        let touched =
            times_ns.keys().filter(|it| !self.changes.contains_key(**it) && is_in_place(it));
        let (folders, renamed_in) =
            (folders.map(|it| &**it.0).chain(touched.copied()), self.folders_with_new_names());
        let folders = Vec::from_iter(folders.filter_map(|path| {
            let old_ns = stat_at(&site.target, path).ok()?.as_ref().map(modified_ns);
            let kept_ns = old_ns.filter(|_| self.period.has_rows() && !renamed_in.contains(path));
            // Another program may have added to it meanwhile.
            let changed_ns = old_ns.filter(|&it| is_since(self.period.began_ns, it));
            Some((path, known(path).or(kept_ns)?.max(changed_ns.unwrap_or(i128::MIN))))
        }));
        match guard.apply(site, &self.changes) {
            Err(Refusal::Changed(path)) if self.was_hidden(site, &path) => {
                return Err(hidden(&path, &format!("a {IGNORE_FILE}")));
            }
            Err(Refusal::Changed(path))
                if path.strip_prefix(&site.path).is_ok_and(|it| self.covered.contains(it)) =>
            {
                return Err(hidden(&path, "another mount"));
            }
            applied => applied?,
        };
        for (path, time_ns) in folders {
            if Content::at(&site.target, path) == Content::Folder {
                set_time(&site.target, path, time_ns);
            }
        }
        // It may have been touched, or written anew with the same bytes.
        for path in kept {
            if Content::at(&site.target, path) == self.changes[path].left {
                set_time(&site.target, path, time_of(path));
            }
        }
        Ok(())
    }

    fn check(&mut self, site: &Site, originals: &Originals) -> io::Result<()> {
        let mut listings = Listings::default();
        for (path, change) in &mut self.changes {
            let checked = check_place(site, path, change, originals, &mut listings);
            checked.map_err(|error| site.error_at(path, error))?;
        }
        self.check_unlinked(site, originals)?;
        self.check_removed(site)?;
        self.check_modes(site)
    }

    /// Those in which the program added or replaced something. To edit a file is neither.
    fn folders_with_new_names(&self) -> HashSet<&Path> {
        let is_same = |path: &PathBuf, change: &Change| match (&change.found, &change.left) {
            (Found::Shown(Content::File(_)), Content::File(_)) => self.edited.contains(path),
            (Found::Shown(Content::Folder), Content::Folder) => true,
            _ => false,
        };
        self.changes
            .iter()
            .filter(|it| !is_same(it.0, it.1))
            .filter_map(|it| it.0.parent())
            .collect()
    }

    /// Checks that to leave the files that the program removed is all that differs from a run here.
    fn check_removed(&self, site: &Site) -> io::Result<()> {
        let paths = self.changes.keys().chain(&self.removed).map(|it| site.path.join(it));
        let linked = HashSet::<PathBuf>::from_iter(linked_elsewhere(paths));
        for path in &self.removed {
            // No result says what the program wrote into a file before it removed that name.
            if linked.contains(&site.path.join(path)) {
                let why = "the program removed or moved this file, and may first have changed it, \
                    but it has a hard link that the program did not see, so nothing was written; \
                    mount all of its names, or choose another folder";
                return Err(site.error_at(path, io::Error::other(why)));
            }
            // Its copy under a new name would lack the bytes or the mode that it has been given since.
            let stat = stat_at(&site.target, path)?.filter(|it| file_type(it).is_file());
            if stat.is_some_and(|it| is_since(self.period.began_ns, changed_ns(&it))) {
                return Err(Refusal::Changed(site.path.join(path)).into());
            }
        }
        Ok(())
    }

    /// Refuses to give the program's mode to something whose mode the user may have changed since.
    fn check_modes(&self, site: &Site) -> io::Result<()> {
        for (path, change) in &self.changes {
            let was_shown =
                matches!(change.found, Found::Shown(Content::File(_) | Content::Folder));
            if was_shown
                && matches!(change.access, Access::Chosen(_) | Access::Exact(_))
                && let Some(stat) = stat_at(&site.target, path)?
                && change.access.of_existing(stat.st_mode & 0o7777) != stat.st_mode & 0o7777
                && is_since(self.period.began_ns, changed_ns(&stat))
            {
                return Err(Refusal::Changed(site.path.join(path)).into());
            }
        }
        Ok(())
    }

    /// Refuses to replace a file that the program may have looked for in vain, through a symlink that
    /// leads out of its mounts.
    fn check_unlinked(&self, site: &Site, originals: &Originals) -> io::Result<()> {
        let is_blind = |it: &Change| it.found == Found::AnyFile && it.staged.is_some();
        let (real_path, ends) =
            (real(&site.path), LazyCell::new(|| originals.link_ends(&site.path)));
        for (path, change) in self.changes.iter().filter(|it| is_blind(it.1)) {
            if stat_at(&site.target, path)?.is_some()
                && real_path.join(path).ancestors().any(|it| ends.contains(it))
                && Content::at(&site.target, path) != change.left
            {
                let why = "a mounted symlink leads to this file, which the program did not see and \
                    would now replace; mount it too, or remove it";
                return Err(site.error_at(path, io::Error::other(why)));
            }
        }
        Ok(())
    }

    fn was_hidden(&self, site: &Site, whole: &Path) -> bool {
        let change = whole.strip_prefix(&site.path).ok().and_then(|it| self.changes.get(it));
        let is_folder = || whole.symlink_metadata().is_ok_and(|it| it.is_dir());
        change.is_none_or(|it| matches!(it.found, Found::Shown(Content::Nothing) | Found::AnyFile))
            && is_ignored(&if is_folder() { whole.join("any") } else { whole.into() })
                .unwrap_or(false)
    }
}

/// Whether a file that has the bytes that it was given with need not be replaced. If it has hard links
/// that are not written, `linked_time_ns` is the time that it is to have.
fn can_stay(
    site: &Site,
    path: &Path,
    change: &Change,
    [could_run, can_run]: [bool; 2],
    linked_time_ns: Option<i128>,
) -> io::Result<bool> {
    let staged = change.staged.as_ref().map(|it| stat_at(&site.staging, it)).transpose()?.flatten();
    let Some(there) = stat_at(&site.target, path)? else { return Ok(true) };
    let mode = there.st_mode & 0o7777;
    if could_run != can_run && (mode & 0o100 != 0) != can_run {
        return Ok(false);
    }
    let has_new_names = staged.is_some_and(|it| it.st_nlink > 1);
    let is_right = match linked_time_ns {
        // The program may have put an equal file in its place, so the other names must see no change.
        Some(time_ns) => {
            !has_new_names
                && change.access.of_existing(mode) == mode
                && modified_ns(&there) == time_ns
        }
        // The copies are linked to each other as the program left them.
        None => !has_new_names && there.st_nlink == 1,
    };
    // A later save of a file that the program only opened stands.
    Ok(is_right || Content::at(&site.target, path) != change.left)
}

/// A new file would lack the old one's other names and its attributes. Whether it should have them
/// depends on how the program wrote it, which no result says for sure.
fn check_replaceable(site: &Site, path: &Path, linked: &HashSet<PathBuf>) -> io::Result<()> {
    let has_tags = || {
        let file = site.target.locate(path).and_then(|(folder, name)| folder.open_file(name));
        file.is_ok_and(|it| !tags_of(&it).is_empty())
    };
    let what = match stat_at(&site.target, path)?.filter(|it| file_type(it).is_file()) {
        Some(_) if linked.contains(&site.path.join(path)) => "another hard link",
        Some(_) if has_tags() => "extended attributes",
        _ => return Ok(()),
    };
    Err(io::Error::other(format!(
        "this file has {what}, which a new one would lack, so nothing was written; choose another \
         folder, and copy the result over it"
    )))
}

fn hidden(path: &Path, by: &str) -> io::Error {
    io::Error::other(format!(
        "{}: {by} hid this file from the program, which would now replace it; remove it, \
         or choose another folder",
        path.display()
    ))
}

fn check_place(
    site: &Site,
    path: &Path,
    change: &mut Change,
    originals: &Originals,
    listings: &mut Listings,
) -> io::Result<()> {
    let Ok((folder, name)) = site.target.locate(path) else { return Ok(()) };
    // A new mark would let `kiln run` delete the user's files here.
    if name.eq_ignore_ascii_case(MARK) {
        let staged = change.staged.as_deref().ok_or_else(reserved_name)?;
        let old = mark::read(&folder)?;
        if name != MARK || old.is_none() || old != mark::read(&site.staging.locate(staged)?.0)? {
            return Err(reserved_name());
        }
    }
    let Some(there) = folder.stat(name)? else { return Ok(()) };
    if change.found == Found::AnyFile && listings.is_alias(&folder, path) {
        change.found = Found::Shown(Content::Nothing);
    }
    // The program was given what such a link leads to, and knew nothing of the link.
    let is_original = |it: &Original| {
        fs::symlink_metadata(&it.path)
            .is_ok_and(|it| (it.dev(), it.ino()) == (there.st_dev, there.st_ino))
    };
    if file_type(&there) == FileType::Symlink && originals.mounts.iter().any(is_original) {
        return Err(is_in_the_way("a symlink, which is never followed,"));
    }
    Ok(())
}
