//! One rename in the user's folders: how it is made, checked and undone.
//!
//! No move deletes anything. What it displaces goes to a staging folder, and is checked there, where
//! nobody can save over it any more. Undoing goes only by what is on the disk, so it can be
//! interrupted, and repeated by another process.

use std::{
    ffi::OsStr,
    io,
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, Gid, Mode, Stat, Uid, fchown, linkat, mkdirat, renameat, unlinkat},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use super::{
    access::set_mode,
    change::{Content, Refusal, leads_nowhere, stat_at},
};
use crate::{
    folder::{Folder, file_type},
    linux::{exchange, has_own_leases, rename_to_free_name, try_read_lease},
};

/// All its paths are from the target.
#[derive(Serialize, Deserialize)]
pub struct Move {
    pub path: PathBuf,
    pub action: Action,
}

#[derive(Serialize, Deserialize)]
pub enum Action {
    Swap {
        old: Option<Old>,
        new: Option<New>,
    },
    /// Unless it is exact, the mode is subject to the umask.
    MakeFolder {
        mode: u32,
        is_exact: bool,
    },
    /// It must be empty. One that is replaced is left to the rename that does that.
    RemoveFolder {
        mode: u32,
        owner: (u32, u32),
        is_replaced: bool,
    },
    SetMode {
        old: u32,
        new: u32,
    },
}

/// What a move displaces.
#[derive(Serialize, Deserialize)]
pub struct Old {
    pub kept: PathBuf,
    /// What it must be, unless it may be anything.
    pub content: Option<Content>,
    /// Whether it would be no loss, as long as it has that content.
    pub is_spare: bool,
    pub seen: Glance,
    /// Keeps the layout of the journals that killed commands of earlier releases have left.
    pub unused: bool,
}

/// What a move puts in place.
#[derive(Serialize, Deserialize)]
pub struct New {
    pub staged: PathBuf,
    pub content: Content,
    pub replaces_folder: bool,
}

/// The metadata that a save alters, and a rename does not.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Glance {
    inode: u64,
    len_bytes: i64,
    modified: (i64, i64),
}

impl From<&Stat> for Glance {
    fn from(stat: &Stat) -> Self {
        let modified = (stat.st_mtime, stat.st_mtime_nsec as i64);
        Self { inode: stat.st_ino, len_bytes: stat.st_size, modified }
    }
}

type At<'a> = (&'a Folder, &'a OsStr);

impl Move {
    pub fn old(&self) -> Option<&Old> {
        if let Action::Swap { old, .. } = &self.action { old.as_ref() } else { None }
    }

    pub fn arrival(&self) -> Option<&New> {
        if let Action::Swap { new, .. } = &self.action { new.as_ref() } else { None }
    }

    pub fn make(&self, root: &Folder) -> Result<(), Refusal> {
        let changed = || Refusal::Changed(self.path.clone());
        let is_removal =
            matches!(self.action, Action::Swap { new: None, .. } | Action::RemoveFolder { .. });
        let (folder, name) = match root.locate(&self.path) {
            Err(error) if leads_nowhere(&error) => {
                return is_removal.then_some(()).ok_or(changed());
            }
            located => located?,
        };
        let at = (&folder, name);
        match &self.action {
            Action::Swap { old, new } => match (old, folder.stat(name)?, new) {
                (Some(old), Some(stat), _) if old.has_changed(at, &stat) => return Err(changed()),
                (Some(old), Some(_), Some(new)) => replace(root, at, old, new)?,
                (Some(old), Some(_), None) => take_away(root, at, old)?,
                (Some(old), None, Some(_)) if !old.is_spare => return Err(changed()),
                (_, _, Some(new)) => match add(root, at, new) {
                    Err(it) if it.kind() == io::ErrorKind::AlreadyExists && is_listed(at) => {
                        return Err(changed());
                    }
                    added => added?,
                },
                (_, _, None) => {}
            },
            &Action::MakeFolder { mode, is_exact } => {
                match mkdirat(&folder, name, Mode::from_raw_mode(mode)) {
                    // Another program may have just made the same folder.
                    Err(Errno::EXIST) if folder.child(name).is_ok() && is_listed(at) => {}
                    made => made.map_err(explain_clash)?,
                }
                if is_exact {
                    set_mode(&folder.open_file(name)?, mode)?;
                }
            }
            Action::RemoveFolder { is_replaced: true, .. } => {}
            Action::RemoveFolder { .. } => match unlinkat(&folder, name, AtFlags::REMOVEDIR) {
                Err(Errno::NOTEMPTY | Errno::EXIST) => return Err(changed()),
                Err(Errno::NOENT) => {}
                removed => removed.map_err(io::Error::from)?,
            },
            &Action::SetMode { new, .. } => set_mode(&folder.open_file(name)?, new)?,
        }
        Ok(())
    }

    /// Checks that what the move has displaced is what it was meant to.
    pub fn verify(&self, root: &Folder) -> Result<(), Refusal> {
        let Some(old) = self.old().filter(|it| it.content.is_some()) else { return Ok(()) };
        let (folder, name) = root.locate(&old.kept)?;
        let lease = folder.open_file(name).and_then(|it| try_read_lease(&it));
        if folder.stat(name)?.is_none() {
            Ok(())
        } else if !old.is_at((&folder, name)) {
            Err(Refusal::Changed(self.path.clone()))
        } else if lease.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
            && has_own_leases(&folder)
        {
            Err(Refusal::InUse(self.path.clone()))
        } else {
            Ok(())
        }
    }

    /// Takes back as much of the move as was made. It leaves alone whatever is not as the move left
    /// it, and what that had displaced then stays in the staging folder.
    pub fn undo(&self, root: &Folder) -> io::Result<()> {
        if let Action::Swap { old: Some(old), new: Some(new) } = &self.action {
            finish_exchange(root, old, new)?;
        }
        let (folder, name) = match root.locate(&self.path) {
            Err(error) if leads_nowhere(&error) => return Ok(()),
            located => located?,
        };
        match &self.action {
            Action::Swap { old, new } => swap_back(root, (&folder, name), old, new)?,
            Action::MakeFolder { .. } => _ = unlinkat(&folder, name, AtFlags::REMOVEDIR),
            &Action::RemoveFolder { mode, owner: (user, group), .. } => {
                if folder.stat(name)?.is_none() {
                    mkdirat(&folder, name, Mode::RWXU)?;
                    let made = folder.open_file(name)?;
                    _ = fchown(&made, Some(Uid::from_raw(user)), Some(Gid::from_raw(group)));
                    set_mode(&made, mode)?;
                }
            }
            &Action::SetMode { old, new } => {
                if folder.stat(name)?.is_some_and(|it| it.st_mode & 0o7777 == new) {
                    set_mode(&folder.open_file(name)?, old)?;
                }
            }
        }
        Ok(())
    }
}

impl Old {
    fn is_at(&self, (folder, name): At) -> bool {
        self.content.as_ref().is_none_or(|it| *it == Content::of(folder, name))
    }

    fn has_changed(&self, at: At, stat: &Stat) -> bool {
        self.seen != Glance::from(stat) && !self.is_at(at)
    }

    /// Whether it is in the staging folder, and must not be deleted with that.
    pub fn is_stranded(&self, root: &Folder) -> io::Result<bool> {
        let is_as_found = || root.locate(&self.kept).is_ok_and(|it| self.is_at((&it.0, it.1)));
        Ok(stat_at(root, &self.kept)?.is_some() && !(self.is_spare && is_as_found()))
    }
}

fn add(root: &Folder, (folder, name): At, new: &New) -> io::Result<()> {
    let (staging, staged) = root.locate(&new.staged)?;
    match new.replaces_folder {
        true => Ok(renameat(&staging, staged, folder, name)?),
        false => rename_if_free((&staging, staged), (folder, name)),
    }
}

fn replace(root: &Folder, (folder, name): At, old: &Old, new: &New) -> io::Result<()> {
    let ((staging, staged), (keep, kept)) = (root.locate(&new.staged)?, root.locate(&old.kept)?);
    let lacks_call = |it: &io::Error| {
        matches!(Errno::from_io_error(it), Some(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP))
    };
    match exchange(&staging, staged, folder, name) {
        Err(error) if lacks_call(&error) && old.content.is_none() => {
            _ = linkat(folder, name, keep, kept, AtFlags::empty());
            Ok(renameat(&staging, staged, folder, name)?)
        }
        // The path is missing for a moment. A rename over it could destroy a save.
        Err(error) if lacks_call(&error) => {
            take_away(root, (folder, name), old).and_then(|()| add(root, (folder, name), new))
        }
        exchanged => exchanged.and_then(|()| Ok(renameat(&staging, staged, keep, kept)?)),
    }
}

fn take_away(root: &Folder, (folder, name): At, old: &Old) -> io::Result<()> {
    let (keep, kept) = root.locate(&old.kept)?;
    match renameat(folder, name, keep, kept) {
        Err(Errno::NOENT) if folder.stat(name)?.is_none() => Ok(()),
        // An overlay cannot rename a folder of its lower layer.
        Err(Errno::XDEV) if old.content.is_none() => folder.remove_all(name),
        renamed => Ok(renamed?),
    }
}

/// Between the two renames of [`replace`], what is old has the name of what is new.
fn finish_exchange(root: &Folder, old: &Old, new: &New) -> io::Result<()> {
    if stat_at(root, &old.kept)?.is_none()
        && stat_at(root, &new.staged)?.is_some()
        && Content::at(root, &new.staged) != new.content
    {
        let ((from, staged), (to, kept)) = (root.locate(&new.staged)?, root.locate(&old.kept)?);
        renameat(from, staged, to, kept)?;
    }
    Ok(())
}

fn swap_back(root: &Folder, at: At, old: &Option<Old>, new: &Option<New>) -> io::Result<()> {
    let has = |path: &Path| stat_at(root, path).map(|it| it.is_some());
    // Either the move was never made, or what is new is now all that there is.
    if old.as_ref().map(|it| has(&it.kept)).transpose()? == Some(false) {
        return Ok(());
    }
    if let Some(new) = new
        && !has(&new.staged)?
        && Content::of(at.0, at.1) == new.content
        && let Ok((staging, staged)) = root.locate(&new.staged)
    {
        renameat(at.0, at.1, &staging, staged)?;
        if Content::of(&staging, staged) != new.content {
            return rename_if_free((&staging, staged), at);
        }
    }
    let Some(old) = old else { return Ok(()) };
    let (keep, kept) = root.locate(&old.kept)?;
    match rename_if_free((&keep, kept), at) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        renamed => renamed,
    }
}

fn rename_if_free(from: At, to: At) -> io::Result<()> {
    let is_folder =
        || from.0.stat(from.1).is_ok_and(|it| it.is_some_and(|it| file_type(&it).is_dir()));
    let renamed = match rename_to_free_name(from, to) {
        Some(renamed) => renamed,
        None if to.0.stat(to.1)?.is_some() => Err(Errno::EXIST),
        None if is_folder() => renameat(from.0, from.1, to.0, to.1),
        // Unlike a rename, a link replaces nothing.
        None => match linkat(from.0, from.1, to.0, to.1, AtFlags::empty()) {
            Ok(()) => unlinkat(from.0, from.1, AtFlags::empty()),
            Err(Errno::EXIST) => Err(Errno::EXIST),
            Err(_) => renameat(from.0, from.1, to.0, to.1),
        },
    };
    renamed.map_err(explain_clash)
}

fn is_listed((folder, name): At) -> bool {
    folder.names().map_or(true, |names| names.iter().any(|it| it == name))
}

/// Says why a name that was free by comparison of bytes may be taken.
pub fn explain_clash(error: Errno) -> io::Error {
    if !matches!(error, Errno::EXIST | Errno::NOTEMPTY) {
        return error.into();
    }
    let why = "something is there already, perhaps under a name that this disk takes for the same";
    io::Error::new(io::ErrorKind::AlreadyExists, why)
}
