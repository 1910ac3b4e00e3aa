//! A result holds copies, which lack the hard links that the program was not shown. So a file that the
//! program kept either stays the same file here, or has no such links, or the result is refused.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    path::{Path, PathBuf},
};

use kiln_types::Handle;
use rustix::fs::{AtFlags, Stat, linkat, unlinkat};

use super::Draft;
use crate::write::{
    Originals,
    access::Access,
    change::{Content, Found, Refusal, stat_at},
    dates::modified_ns,
    hard_links::linked_elsewhere,
    staging::Site,
};

/// The paths of the files that stay in place.
#[derive(Default)]
pub(super) struct Kept {
    pub(super) private: Vec<PathBuf>,
    /// These also have names that are not written back.
    pub(super) shared: Vec<PathBuf>,
}

impl Draft {
    /// Checks the files that the program moved or wrote into. Their copies would also lack any mode that
    /// the user has given them since.
    pub(super) fn check_copies_will_do(
        &self,
        site: &Site,
        originals: &Originals,
    ) -> io::Result<()> {
        // A WASI program's result says where each came from. For a native one, that goes by the bytes.
        let (mut sources, mut carried, mut overwritten) =
            (HashSet::new(), HashSet::new(), HashSet::new());
        let (displaced, mut has_unknown_source) = (self.displaced(), false);
        for (path, change) in &self.changes {
            let Content::File(left) = change.left else { continue };
            sources.extend(originals.source_of(path));
            if self.edited.contains(path) && change.found == Found::Shown(Content::Nothing) {
                carried.insert(left);
                has_unknown_source |= !displaced.contains(&left);
            } else if self.edited.contains(path) {
                overwritten.insert(left);
            }
        }
        let linked = self.linked_elsewhere(site);
        for (path, change) in &self.changes {
            let Found::Shown(Content::File(old)) = change.found else { continue };
            let was_moved_away = sources.contains(path) && originals.source_of(path).is_none();
            if change.left == Content::File(old) && !was_moved_away && !self.has_made_way(path) {
                continue;
            }
            let is_moved = sources.contains(path)
                || carried.contains(&old)
                || !overwritten.is_empty() && self.was_renamed(path)
                || overwritten.contains(&old) && self.may_have_moved(path);
            if (is_moved || has_unknown_source || self.edited.contains(path))
                && linked.contains(&site.path.join(path))
            {
                return Err(would_part(site, path));
            }
            let changed_ns = stat_at(&site.target, path)?
                .map(|it| i128::from(it.st_ctime) * 1_000_000_000 + i128::from(it.st_ctime_nsec));
            if is_moved && changed_ns.is_some_and(|it| it > self.period.began_ns) {
                return Err(Refusal::Changed(site.path.join(path)).into());
            }
        }
        Ok(())
    }

    pub(super) fn was_renamed(&self, path: &Path) -> bool {
        self.edited.contains(&Path::new("/").join(path))
    }

    /// Whether a native program renamed this input, or a folder above it.
    pub(super) fn may_have_moved(&self, path: &Path) -> bool {
        path.ancestors().any(|it| self.was_renamed(it))
    }

    /// Whether it did, and no input is at that path now, whatever bytes are.
    pub(super) fn has_made_way(&self, path: &Path) -> bool {
        self.may_have_moved(path) && !self.edited.contains(path)
    }

    /// The bytes of each file that the result replaces or removes.
    fn displaced(&self) -> HashSet<Handle> {
        let handles = self.changes.values().map(|it| match it.found {
            Found::Shown(Content::File(old)) => Some(old),
            _ => None,
        });
        handles.flatten().collect()
    }

    fn linked_elsewhere(&self, site: &Site) -> HashSet<PathBuf> {
        HashSet::from_iter(linked_elsewhere(self.changes.keys().map(|it| site.path.join(it))))
    }

    /// Leaves in place the files whose bytes the program did not change.
    pub(super) fn leave_unchanged(&mut self, site: &Site) -> io::Result<Kept> {
        let (linked, mut names) = (self.linked_elsewhere(site), self.staged_names(site)?);
        // One of these may have been moved over a file that seems unchanged.
        let renamed = self.changes.iter().filter(|it| self.may_have_moved(it.0));
        let (renamed, mut kept) =
            (Vec::from_iter(renamed.map(|it| it.1.found.clone())), Kept::default());
        for (path, [could_run, can_run]) in self.unchanged.clone() {
            let change = self.changes.get_mut(&path).filter(|it| it.access != Access::Untouched);
            let Some(change) = change else { continue };
            let Some(staged) = &change.staged else { continue };
            let (there, staged) = (stat_at(&site.target, &path)?, stat_at(&site.staging, staged)?);
            let has_new_mode = could_run != can_run
                && there.is_some_and(|it| (it.st_mode & 0o100 != 0) != can_run);
            let may_have_new_links = [there, staged].iter().flatten().any(|it| it.st_nlink > 1)
                && Content::at(&site.target, &path) == change.left;
            if !has_new_mode && !may_have_new_links {
                change.staged = None;
                kept.private.push(path);
            } else if may_have_new_links
                && self.edited.contains(&path)
                && linked.contains(&site.path.join(&path))
            {
                if has_new_mode && !matches!(change.access, Access::Exact(_))
                    || renamed.contains(&change.found)
                {
                    return Err(would_part(site, &path));
                }
                for name in names.remove(&staged.map(inode)).unwrap_or_default() {
                    self.keep_as_name_of(site, &path, &name, &linked)?;
                    kept.shared.push(name);
                }
            }
        }
        Ok(kept)
    }

    /// Refuses to give a shared file a new mode, time or name, unless the program surely did that to the
    /// same file. A result says that a file was an input, but not which. Any input that the program linked
    /// or moved there is in the result too, so it is sure only if there is no other.
    pub(super) fn check_shared(
        &self,
        site: &Site,
        kept: &Kept,
        time_of: impl Fn(&Path) -> i128,
    ) -> io::Result<()> {
        if kept.shared.is_empty() || self.has_one_input(site)? {
            return Ok(());
        }
        for path in &kept.shared {
            let change = &self.changes[path];
            let stays_as_it_is = stat_at(&site.target, path)?.is_some_and(|it| {
                let mode = it.st_mode & 0o7777;
                change.access.of_existing(mode) == mode && modified_ns(&it) == time_of(path)
            });
            if change.staged.is_some() || !stays_as_it_is {
                let why = "this file has a hard link that is not written back, and the program may \
                    have changed it or put an equal file in its place; mount all of its names, or \
                    change it in a command of its own";
                return Err(site.error_at(path, io::Error::other(why)));
            }
        }
        Ok(())
    }

    /// Whether all the inputs that the program may have changed or removed are names of one file.
    fn has_one_input(&self, site: &Site) -> io::Result<bool> {
        let mut inputs = HashSet::new();
        for (path, change) in &self.changes {
            match (&change.found, &change.left) {
                (Found::Shown(Content::File(_)), _) => {
                    inputs.insert(stat_at(&site.target, path)?.map(inode));
                }
                (Found::Shown(_), _) | (_, Content::Folder | Content::Nothing) => {}
                // The image or another mount may have had a file here.
                _ => return Ok(false),
            }
        }
        Ok(inputs.len() == 1 && !self.has_removal_elsewhere)
    }

    /// The paths of each staged file.
    fn staged_names(&self, site: &Site) -> io::Result<BTreeMap<Option<Inode>, Vec<PathBuf>>> {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for (path, change) in &self.changes {
            if let Some(staged) = &change.staged {
                names
                    .entry(stat_at(&site.staging, staged)?.map(inode))
                    .or_default()
                    .push(path.clone());
            }
        }
        Ok(names)
    }

    /// Has `name` lead to the file that is at `kept` now.
    fn keep_as_name_of(
        &mut self,
        site: &Site,
        kept: &Path,
        name: &Path,
        linked: &HashSet<PathBuf>,
    ) -> io::Result<()> {
        let Some(change) = self.changes.get_mut(name) else { return Ok(()) };
        if stat_at(&site.target, name)?.map(inode) == stat_at(&site.target, kept)?.map(inode) {
            change.staged = None;
        } else if linked.contains(&site.path.join(name)) {
            return Err(would_part(site, name));
        } else if let Some(staged) = &change.staged {
            let ((from, old), (to, new)) =
                (site.target.locate(kept)?, site.staging.locate(staged)?);
            unlinkat(&to, new, AtFlags::empty())?;
            linkat(from, old, to, new, AtFlags::empty()).map_err(|_| would_part(site, kept))?;
            change.access = Access::Untouched;
        }
        Ok(())
    }
}

type Inode = (u64, u64);

fn inode(stat: Stat) -> Inode {
    (stat.st_dev, stat.st_ino)
}

fn would_part(site: &Site, path: &Path) -> io::Error {
    let why = "the program changed or moved this file, which would part it from a hard link that is \
        not written back; mount all of its names, or replace it by a copy";
    site.error_at(path, io::Error::other(why))
}
