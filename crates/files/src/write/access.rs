//! Who may use a file that is written. It is never more public than the one that it replaces, unless
//! the command made it so.

use std::{ffi::OsStr, fs::File, io};

use kiln_command::LeftMode;
use rustix::{
    fs::{FileType, Gid, Mode, Stat, Uid, fchmod, fchown, fstat},
    io::Errno,
};

use super::change::Content;
use crate::{
    folder::{Folder, file_type},
    linux::{acl_of, set_acl, set_tags, tags_of},
};

/// Whether a file that replaces another is executable.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Executable {
    /// If it was staged so.
    AsStaged,
    /// Also if the old one was. A blob has no mode, and a WASI program cannot change one.
    AlsoIfOldWas,
    /// If the old one is. The command left that bit as it found it, and the user may have changed it since.
    AsOld,
}

/// The permissions that a file or a folder is to have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    /// Those of what is there, or else of what is staged.
    Inherited {
        /// The exception for one bit.
        executable: Executable,
        /// The most that is taken over, or that a new folder gets.
        limit: u32,
    },
    /// The command chose these. It was shown that all may read what is there, so those who could not
    /// gain nothing: `chmod u+x` must not make a private file public.
    Chosen(u32),
    /// The command chose these, and was shown the real ones of what is there.
    Exact(u32),
}

impl Access {
    /// All those of what is there.
    pub fn inherited(executable: Executable) -> Self {
        Self::Inherited { executable, limit: u32::MAX }
    }

    /// Its owner may still read a file, and list and enter a folder, or no later command could store them.
    pub fn chosen(mode: LeftMode, content: &Content) -> Self {
        let bits = mode.bits | if *content == Content::Folder { 0o500 } else { 0o400 };
        if mode.is_exact { Self::Exact(bits) } else { Self::Chosen(bits) }
    }

    /// The mode for something that stays in its place, and has `mode` now.
    pub(super) fn of_existing(self, mode: u32) -> u32 {
        match self {
            Self::Inherited { limit, .. } => mode & limit,
            Self::Exact(chosen) => chosen,
            Self::Chosen(chosen) => {
                let shut_out = ((!mode & 0o044) >> 2) * 0o7;
                chosen & (mode | !shut_out)
            }
        }
    }
}

/// Does nothing on a file system that keeps no modes.
pub fn set_mode(file: &File, mode: u32) -> io::Result<()> {
    match fchmod(file, Mode::from_raw_mode(mode)) {
        Err(Errno::PERM | Errno::NOSYS | Errno::OPNOTSUPP) => Ok(()),
        changed => Ok(changed?),
    }
}

/// Gives `new` its permissions, and the owner of what it replaces.
pub fn grant(
    (new_folder, new): (&Folder, &OsStr),
    old: Option<(&Folder, &OsStr)>,
    access: Access,
) -> io::Result<()> {
    let kind = new_folder.type_of(new)?;
    if kind == Some(FileType::Symlink) {
        return Ok(());
    }
    if let Some((old_folder, old)) = old
        && let Some(stat) = old_folder.stat(old)?
        && kind == Some(file_type(&stat))
    {
        keep_access(&new_folder.open_file(new)?, &stat, old_folder.open_file(old).ok(), access)
    } else if let Access::Chosen(mode) | Access::Exact(mode) = access {
        set_mode(&new_folder.open_file(new)?, mode)
    } else {
        Ok(())
    }
}

fn keep_access(new: &File, old: &Stat, old_file: Option<File>, access: Access) -> io::Result<()> {
    let staged = fstat(new)?;
    if let Some(old_file) = &old_file {
        set_tags(new, &tags_of(old_file))?;
    }
    let mut mode = old.st_mode & if file_type(old) == FileType::Directory { 0o7777 } else { 0o777 };
    let is = |rule| matches!(access, Access::Inherited { executable, .. } if executable == rule);
    match (staged.st_mode & 0o100 != 0, mode & 0o100 != 0) {
        (true, false) if !is(Executable::AsOld) => mode |= 0o100 | (mode & 0o044) >> 2,
        (false, true) if is(Executable::AsStaged) => mode &= !0o111,
        _ => {}
    }
    mode = access.of_existing(mode);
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
    set_mode(new, mode)?;
    // Only root may give a file away.
    _ = fchown(new, Some(Uid::from_raw(old.st_uid)), None);
    new.sync_all()
}
