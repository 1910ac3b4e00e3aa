//! Renames folders that came from a command's inputs.
//!
//! An overlay that is mounted without privilege refuses to, with `EXDEV`. So process 1 first
//! replaces such a folder with a new one that has the same contents. Other processes can see that half
//! done, and one that is using the old folder loses it. So the command goes on only to show what else it
//! renames, and then runs again, with those folders replaced before it starts.
//!
//! Process 1 also makes each rename into or out of `/dev/shm`, which the kernel would refuse likewise.

use std::{
    ffi::{CStr, CString},
    fs,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd},
    path::PathBuf,
};

use rustix::{
    fs::{
        Access, AtFlags, Dir, FileType, Mode, OFlags, ResolveFlags, Stat, StatxFlags, Timespec,
        Timestamps, accessat, chmod, fchmod, fstat, futimens, mkdirat, open, openat2, statat,
        statx,
    },
    io::{Errno, Result},
};

use super::{
    calls::{Answer, Notices, is_shortage},
    shared_memory::bypass,
};
use crate::{MAX_PATH_BYTES, protocol::Report, sys, view::PROCESSES};

const FOLDER: OFlags = OFlags::DIRECTORY.union(OFlags::CLOEXEC);
/// The new folder's name until it is full. It is not random, since looking it up is recorded.
const SPARE_NAME: &CStr = c".kiln-3f1c9a7e52d448b6";

/// A name in a folder.
struct Place {
    folder: OwnedFd,
    name: CString,
    is_in_shared_memory: bool,
}

/// Each path is given as in `renameat`: a descriptor, and an address in the memory of `pid`.
pub(super) fn answer(
    pid: u32,
    from: (i32, u64),
    to: (i32, u64),
    flags: u32,
    notices: &Notices,
) -> std::result::Result<Answer, Report> {
    let is_exchange = flags & libc::RENAME_EXCHANGE != 0;
    let needs_help = |(from, to): &(Place, Place)| {
        is_exchange || from.is_in_shared_memory != to.is_in_shared_memory || from.is_folder()
    };
    let places = Place::find(pid, from).zip(Place::find(pid, to));
    let Some((from, to)) = places.filter(needs_help) else { return Ok(Answer::Proceed) };
    let rename = || sys::rename(from.at(), to.at(), flags);
    let mut renamed = rename();
    for place in [Some(&from), is_exchange.then_some(&to)].into_iter().flatten() {
        if renamed == Err(Errno::XDEV) && place.is_folder() && !place.is_mount() {
            let path = place.path().ok_or_else(|| give_up(&place.name, Errno::NAMETOOLONG))?;
            notices.tell(Report::Remade, &path)?;
            remake(place.folder.as_fd(), &place.name).map_err(|it| give_up(&place.name, it))?;
            renamed = rename();
        }
    }
    Ok(Answer::Return(renamed.map(|()| 0)))
}

/// Replaces an input folder before the command starts, so that the kernel can later rename it.
pub(super) fn copy_up(path: &str) -> std::result::Result<(), Report> {
    let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
    let name = CString::new(name).unwrap_or_default();
    let replace = || {
        let parent = open(format!("/{parent}"), FOLDER, Mode::empty())?;
        let before = fstat(&parent)?;
        remake(parent.as_fd(), &name)?;
        restore(parent, &before)
    };
    replace().map_err(|it| give_up(&name, it))
}

/// Half of the folder may have moved by now, so the command cannot go on.
fn give_up(name: &CStr, error: Errno) -> Report {
    let why = format!("the folder {name:?} could not be renamed: {error}");
    if is_shortage(&error.into()) { Report::Failed(why) } else { Report::Misuse(why) }
}

impl Place {
    /// Gives `None` unless the path plainly leads into the overlay. The kernel deals with the rest.
    fn find(pid: u32, (fd, address): (i32, u64)) -> Option<Self> {
        let mut bytes = [0; MAX_PATH_BYTES + 1];
        let len = sys::read_memory(pid, address, &mut bytes).ok()?;
        let path = CStr::from_bytes_until_nul(&bytes[..len]).ok()?.to_bytes();
        // A last slash stays with the name, for the kernel to check.
        let name_end = path.iter().rposition(|&it| it != b'/')?;
        let name_start = path[..name_end].iter().rposition(|&it| it == b'/').map_or(0, |it| it + 1);
        let base = match fd {
            _ if path[0] == b'/' => "/".to_owned(),
            libc::AT_FDCWD => format!("/proc/{PROCESSES}/{pid}/cwd"),
            _ => format!("/proc/{PROCESSES}/{pid}/fd/{fd}"),
        };
        let flags = FOLDER | OFlags::PATH;
        let base = open(base, flags, Mode::empty()).ok()?;
        // Here /proc/self is process 1, whose descriptors must stay out of the command's reach.
        let (parent, safely) = ([&path[..name_start], b"."].concat(), ResolveFlags::NO_MAGICLINKS);
        let mut folder = openat2(base, parent, flags, Mode::empty(), safely).ok()?;
        let overlay = mount_id(rustix::fs::CWD, c"/")?;
        let is_in_shared_memory = mount_id(folder.as_fd(), c"")? != overlay;
        if is_in_shared_memory {
            let path = path_of(&folder)?;
            // The path stays absolute in any other mount, and so is refused.
            let (base, rest) = bypass(&path);
            folder = openat2(
                base,
                rest,
                flags,
                Mode::empty(),
                ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS,
            )
            .ok()?;
        }
        Some(Self { folder, name: CString::new(&path[name_start..]).ok()?, is_in_shared_memory })
    }

    fn at(&self) -> (BorrowedFd<'_>, &CStr) {
        (self.folder.as_fd(), &self.name)
    }

    fn path(&self) -> Option<PathBuf> {
        Some(path_of(&self.folder)?.join(self.name.to_str().ok()?))
    }

    fn is_folder(&self) -> bool {
        let stat = statat(&self.folder, &self.name, AtFlags::SYMLINK_NOFOLLOW);
        stat.is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_dir())
    }

    fn is_mount(&self) -> bool {
        mount_id(self.folder.as_fd(), &self.name) != mount_id(self.folder.as_fd(), c"")
    }
}

fn path_of(folder: &OwnedFd) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{PROCESSES}/self/fd/{}", folder.as_raw_fd())).ok()
}

fn mount_id(folder: BorrowedFd, name: &CStr) -> Option<u64> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW;
    Some(statx(folder, name, flags, StatxFlags::MNT_ID).ok()?.stx_mnt_id)
}

/// Replaces a folder with one that is only in the upper layer. Each level holds two descriptors, so
/// the limit on those bounds the recursion.
fn remake(parent: BorrowedFd, name: &CStr) -> Result<()> {
    let before = unlock(parent, name)?;
    let old = open_folder(parent, name, FOLDER)?;
    mkdirat(parent, SPARE_NAME, Mode::RWXU)?;
    let new = open_folder(parent, SPARE_NAME, FOLDER)?;
    let names = Dir::read_from(&old)?.map(|entry| Ok(entry?.file_name().to_owned()));
    for inner in names.collect::<Result<Vec<_>>>()? {
        if ![c".", c".."].contains(&&*inner) {
            move_entry(old.as_fd(), new.as_fd(), &inner)?;
        }
    }
    restore(new, &before)?;
    sys::rename((parent, SPARE_NAME), (parent, name), 0)
}

/// Only a folder that may be written can be given another parent.
fn move_entry(from: BorrowedFd, to: BorrowedFd, name: &CStr) -> Result<()> {
    let rename = || sys::rename((from, name), (to, name), 0);
    match rename() {
        Err(Errno::XDEV | Errno::ACCESS) => {}
        renamed => return renamed,
    }
    let before = unlock(from, name)?;
    match rename() {
        Err(Errno::XDEV) => remake(from, name).and_then(|()| rename())?,
        renamed => renamed?,
    }
    restore(open_folder(to, name, FOLDER)?, &before)
}

/// Lets its owner do anything in a folder, and says how that was before.
fn unlock(parent: BorrowedFd, name: &CStr) -> Result<Stat> {
    // It may not be readable yet, and `fchmod` refuses a descriptor that is only a path.
    let folder = open_folder(parent, name, FOLDER | OFlags::PATH)?;
    let before = fstat(&folder)?;
    // Before the command starts there is no /proc, but process 1 may do anything in any folder.
    if accessat(&folder, c".", Access::READ_OK | Access::WRITE_OK, AtFlags::EACCESS).is_err() {
        chmod(format!("/proc/{PROCESSES}/self/fd/{}", folder.as_raw_fd()), Mode::RWXU)?;
    }
    Ok(before)
}

fn restore(folder: OwnedFd, before: &Stat) -> Result<()> {
    let last_access = Timespec { tv_sec: before.st_atime, tv_nsec: before.st_atime_nsec as _ };
    let last_modification =
        Timespec { tv_sec: before.st_mtime, tv_nsec: before.st_mtime_nsec as _ };
    futimens(&folder, &Timestamps { last_access, last_modification })?;
    fchmod(folder, Mode::from_raw_mode(before.st_mode))
}

/// The command is running, and could put a symlink to one of this process's files at any name.
fn open_folder(parent: BorrowedFd, name: &CStr, flags: OFlags) -> Result<OwnedFd> {
    openat2(parent, name, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV)
}
