//! Renames what has been staged into place, and undoes that if any of it fails.
//!
//! What is replaced or removed is kept in the staging folder until the end. Nothing can be renamed
//! to another mount, so each one that is written to gets a staging folder of its own, and copies.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ffi::OsStr,
    fs::File,
    io,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{
        AtFlags, FileType, Gid, Mode, Stat, Uid, fchmod, fchown, fstat, linkat, mkdirat, renameat,
    },
    io::Errno,
};

use super::{
    download::Place,
    staging::{Mount, Site, copy, mount_of},
};
use crate::{
    folder::{Folder, file_type},
    linux::{acl_of, rename_to_free_name, set_acl},
};

/// Whether a file that replaces another is executable.
#[derive(Clone, Copy, PartialEq)]
pub enum Executable {
    /// If it was staged so.
    AsStaged,
    /// Also if the old one was. A blob has no mode, and a WASI program cannot change one.
    AlsoIfOldWas,
}

/// How to undo one move.
enum Undo {
    /// Moves what is new back to the staging folder.
    TakeOut(Place),
    /// Moves what is old back from the staging folder, over whatever is at its path.
    PutBack(Place),
    MakeFolder(PathBuf, Mode),
    SetMode(PathBuf, Mode),
    /// What was there could not be kept.
    Impossible,
}

pub struct Moves<'a> {
    pub site: &'a Site,
    /// The staging folders on other mounts.
    annexes: BTreeMap<Mount, Site>,
    undo: Vec<Undo>,
    changed_folders: BTreeSet<PathBuf>,
}

impl<'a> Moves<'a> {
    pub fn new(site: &'a Site) -> Self {
        let (annexes, undo, changed_folders) = Default::default();
        Self { site, annexes, undo, changed_folders }
    }

    /// Makes all the moves of `plan` durable, or fails and undoes them.
    pub fn carry_out(mut self, plan: impl FnOnce(&mut Moves) -> io::Result<()>) -> io::Result<()> {
        let Err(error) = plan(&mut self).and_then(|()| self.sync()) else { return Ok(()) };
        let not_undone = self.undo.iter().rev().filter(|it| it.carry_out(&self).is_err()).count();
        _ = self.sync();
        if not_undone == 0 {
            return Err(error);
        }
        Err(io::Error::other(format!("{error}; {not_undone} of the changes could not be undone")))
    }

    /// Puts what is staged where nothing is. It fails with `AlreadyExists` if something is.
    pub fn add(&mut self, place: &Place) -> io::Result<()> {
        self.at(&place.path, |this, folder, name| {
            let place = this.bring(place, folder)?;
            let (from, staged) = this.staging_for(folder)?.locate(&place.staged)?;
            let renamed = match rename_to_free_name((&from, staged), (folder, name)) {
                Some(renamed) => renamed,
                None if folder.stat(name)?.is_some() => Err(Errno::EXIST),
                None => renameat(&from, staged, folder, name),
            };
            renamed.map_err(explain_clash)?;
            this.undo.push(Undo::TakeOut(place.clone()));
            Ok(())
        })
    }

    /// Puts a file or a symlink in place of either, or a folder in place of an empty one. That is
    /// one step, so the path is never missing.
    pub fn replace(&mut self, place: &Place, executable: Executable) -> io::Result<()> {
        self.replace_within(place, executable, u32::MAX)
    }

    /// Like [`Self::replace`], but it keeps only those of the old permissions that are in `limit`.
    pub fn replace_within(
        &mut self,
        place: &Place,
        executable: Executable,
        limit: u32,
    ) -> io::Result<()> {
        self.at(&place.path, |this, folder, name| {
            let place = this.bring(place, folder)?;
            let (from, staged) = this.staging_for(folder)?.locate(&place.staged)?;
            let old = folder.stat(name)?;
            inherit_access((&from, staged), (folder, name), executable, limit)?;
            let kept = this.place_for_old(&place.path);
            let staging = this.staging_for(folder)?;
            let link = || linkat(folder, name, staging, &kept.staged, AtFlags::empty());
            let undo = match old {
                None => vec![Undo::TakeOut(place.clone())],
                Some(old) if file_type(&old) == FileType::Directory => vec![
                    Undo::MakeFolder(kept.path, Mode::from_raw_mode(old.st_mode)),
                    Undo::TakeOut(place.clone()),
                ],
                Some(_) if link().is_ok() => vec![Undo::PutBack(kept)],
                Some(_) => vec![Undo::Impossible],
            };
            renameat(&from, staged, folder, name)?;
            this.undo.extend(undo);
            Ok(())
        })
    }

    /// Leaves the folder at `path` only those of its permissions that are in `limit`.
    pub fn restrict(&mut self, path: &Path, limit: u32) -> io::Result<()> {
        let failed = |error| self.site.error_at(path, error);
        let folder = self.site.target.descend(path).map_err(failed)?;
        let mode = fstat(&folder)?.st_mode & 0o7777;
        if mode & limit != mode {
            let restricted = Mode::from_raw_mode(mode & limit);
            folder.reopen().and_then(|it| Ok(fchmod(it, restricted)?)).map_err(failed)?;
            self.undo.push(Undo::SetMode(path.into(), Mode::from_raw_mode(mode)));
            self.changed_folders.insert(path.into());
        }
        Ok(())
    }

    /// Removes whatever is at `path`, and all below it.
    pub fn remove(&mut self, path: &Path) -> io::Result<()> {
        self.at(path, |this, folder, name| {
            // A rename would take the mount along, into the staging folder.
            if let Some(mount) = folder.find_mount(name) {
                let why =
                    format!("it is to be removed, but {} is a mount; unmount it", mount.display());
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, why));
            }
            let kept = this.place_for_old(path);
            match renameat(folder, name, this.make_staging_for(folder)?, &kept.staged) {
                Err(Errno::NOENT) if folder.stat(name)?.is_none() => {}
                // An overlay cannot rename a folder of its lower layer.
                Err(Errno::XDEV) => {
                    this.undo.push(Undo::Impossible);
                    folder.remove_all(name)?;
                }
                renamed => renamed.map(|()| this.undo.push(Undo::PutBack(kept)))?,
            }
            Ok(())
        })
    }

    /// Copies what is staged for `folder` to that folder's mount, unless it is there.
    fn bring(&mut self, place: &Place, folder: &Folder) -> io::Result<Place> {
        if mount_of(folder)? == mount_of(&self.site.staging)? {
            return Ok(place.clone());
        }
        let (site, staged) = (self.site, format!("copy-{:016x}", rand::random::<u64>()));
        copy(&site.staging, &place.staged, self.make_staging_for(folder)?, staged.as_ref())?;
        Ok(Place { staged: staged.into(), path: place.path.clone() })
    }

    fn make_staging_for(&mut self, folder: &Folder) -> io::Result<&Folder> {
        let mount = mount_of(folder)?;
        if mount != mount_of(&self.site.staging)?
            && let Entry::Vacant(vacant) = self.annexes.entry(mount)
        {
            vacant.insert(self.site.annex(folder)?);
        }
        self.staging_for(folder)
    }

    /// The staging folder that is on the mount of `folder`.
    fn staging_for(&self, folder: &Folder) -> io::Result<&Folder> {
        Ok(&self.annexes.get(&mount_of(folder)?).unwrap_or(self.site).staging)
    }

    fn place_for_old(&self, path: &Path) -> Place {
        Place { staged: format!("old-{}", self.undo.len()).into(), path: path.into() }
    }

    /// `change` is given the folder that holds `path`, and its name there.
    fn at(
        &mut self,
        path: &Path,
        change: impl FnOnce(&mut Self, &Folder, &OsStr) -> io::Result<()>,
    ) -> io::Result<()> {
        let site = self.site;
        self.changed_folders.extend(path.parent().map(Path::to_owned));
        let changed = site.target.locate(path).and_then(|(at, name)| change(self, &at, name));
        changed.map_err(|error| site.error_at(path, error))
    }

    fn sync(&self) -> io::Result<()> {
        if self.site.is_synced_as_a_whole(self.changed_folders.len()) && self.annexes.is_empty() {
            return self.site.sync_all();
        }
        self.changed_folders.iter().try_for_each(|path| {
            match self.site.target.descend(path).and_then(|folder| folder.sync()) {
                // A folder that may be written to but not read cannot be opened for this.
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    self.annexes.values().chain([self.site]).try_for_each(Site::sync_all)
                }
                synced => synced.map_err(|error| self.site.error_at(path, error)),
            }
        })
    }
}

impl Undo {
    fn carry_out(&self, moves: &Moves) -> io::Result<()> {
        let target = &moves.site.target;
        match self {
            Self::TakeOut(it) => {
                let (folder, name) = target.locate(&it.path)?;
                let (staging, staged) = moves.staging_for(&folder)?.locate(&it.staged)?;
                Ok(renameat(folder, name, staging, staged)?)
            }
            Self::PutBack(it) => {
                let (folder, name) = target.locate(&it.path)?;
                Ok(renameat(moves.staging_for(&folder)?, &it.staged, &folder, name)?)
            }
            Self::MakeFolder(path, mode) => {
                target.locate(path).and_then(|(folder, name)| Ok(mkdirat(folder, name, *mode)?))
            }
            Self::SetMode(path, mode) => Ok(fchmod(target.descend(path)?.reopen()?, *mode)?),
            Self::Impossible => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}

/// Gives `new` the owner and the permissions of what it replaces, so that a private file stays so.
pub fn inherit_access(
    (new_folder, new): (&Folder, &OsStr),
    (old_folder, old): (&Folder, &OsStr),
    executable: Executable,
    limit: u32,
) -> io::Result<()> {
    if let Some(stat) = old_folder.stat(old)?
        && file_type(&stat) != FileType::Symlink
        && new_folder.type_of(new)? == Some(file_type(&stat))
    {
        let old_file = old_folder.open_file(old).ok();
        keep_access(&new_folder.open_file(new)?, &stat, old_file, executable, limit)?;
    }
    Ok(())
}

fn keep_access(
    new: &File,
    old: &Stat,
    old_file: Option<File>,
    executable: Executable,
    limit: u32,
) -> io::Result<()> {
    let staged = fstat(new)?;
    let mut mode = old.st_mode & if file_type(old) == FileType::Directory { 0o7777 } else { 0o777 };
    match (staged.st_mode & 0o100 != 0, mode & 0o100 != 0) {
        (true, false) => mode |= 0o100 | (mode & 0o044) >> 2,
        (false, true) if executable == Executable::AsStaged => mode &= !0o111,
        _ => {}
    }
    mode &= limit;
    let (acl, staged_acl) = (old_file.as_ref().and_then(acl_of), acl_of(new));
    let is_same_owner = (staged.st_uid, staged.st_gid) == (old.st_uid, old.st_gid);
    if is_same_owner && acl == staged_acl && mode == staged.st_mode & 0o7777 {
        return Ok(());
    }
    let has_group =
        staged.st_gid == old.st_gid || fchown(new, None, Some(Gid::from_raw(old.st_gid))).is_ok();
    if !has_group {
        // Another group gets no more than everyone had.
        mode &= !0o070 | (mode & 0o007) << 3;
    }
    if acl != staged_acl {
        set_acl(new, acl.as_deref())?;
    }
    match fchmod(new, Mode::from_raw_mode(mode)) {
        // This file system keeps no modes.
        Err(Errno::PERM | Errno::NOSYS | Errno::OPNOTSUPP) => {}
        changed => changed?,
    }
    // Only root may give a file away.
    _ = fchown(new, Some(Uid::from_raw(old.st_uid)), None);
    new.sync_all()
}

/// Says why a name that was free by comparison of bytes may be taken.
pub fn explain_clash(error: Errno) -> io::Error {
    if !matches!(error, Errno::EXIST | Errno::NOTEMPTY) {
        return error.into();
    }
    let why = "something is there already, perhaps under a name that this disk takes for the same";
    io::Error::new(io::ErrorKind::AlreadyExists, why)
}
