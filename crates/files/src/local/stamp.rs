//! Stamps, which show without reading a file that it has not changed.
//!
//! A stamp is kept only with proof that every later change will alter it:
//!
//! - The file system is one that is known to move the status change time at each `write`, and at
//!   the first write through a new mapping. Others keep one time, or a server's, or miss mappings.
//! - It has stayed mounted, so nothing has changed or swapped it behind the kernel's back.
//! - Nobody had the file open for writing. A `write` sets the times as it begins, and a mapping
//!   only at the first write to a page.
//! - The clock's tick was over, since a second write in the same tick leaves the times as they are.

use std::{fs::File, io, os::fd::AsFd, path::Path};

use rustix::fs::{Mode, OFlags, Stat, fstat, fstatfs};
use serde::{Deserialize, Serialize};

use crate::linux::{OPEN_AS_PLACE, file_clock, is_on_known_disk, lasting_mount_id, try_read_lease};

/// Twice the kernel's longest tick.
const TICK_NS: i128 = 20_000_000;

/// The tick of the coarsest file systems that keep whole seconds.
const SLOW_TICK_NS: i128 = 2_000_000_000;

/// A mounted file system whose stamps can be trusted. It means nothing after a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mount {
    device: u64,
    id: u64,
    is_installed: bool,
}

impl Mount {
    /// That of `file`, if it is such a one.
    pub fn of(file: impl AsFd) -> Option<Self> {
        let device = fstat(&file).ok().filter(|_| is_on_known_disk(&file))?.st_dev;
        Some(Self { device, id: lasting_mount_id(file, device)?, is_installed: false })
    }

    /// That of files which change only by being installed, as those of `/usr` do. They are often on an
    /// overlay, which is assumed to move their times. They are seldom the user's own, and only an
    /// owner can learn whether a file is open. So others' are flushed instead, after which the next
    /// write through any mapping moves the times.
    pub fn of_installed(file: impl AsFd) -> Option<Self> {
        // There, a write through a mapping may never move a time.
        let is_in_memory = fstatfs(&file).ok()?.f_type == libc::TMPFS_MAGIC;
        let device = fstat(&file).ok().filter(|_| !is_in_memory)?.st_dev;
        Some(Self { device, id: lasting_mount_id(file, device)?, is_installed: true })
    }
}

/// What a change to a file alters. A program can set the modification time back, but not the status
/// change time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Times {
    modified_ns: i128,
    changed_ns: i128,
}

impl Times {
    pub fn of(stat: &Stat) -> Self {
        let modified_ns = ns(stat.st_mtime, stat.st_mtime_nsec);
        Self { modified_ns, changed_ns: ns(stat.st_ctime, stat.st_ctime_nsec) }
    }
}

/// Names one state of one file, if [`Stamp::prove`] passed before that was read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    mount: Mount,
    inode: u64,
    times: Times,
}

impl Stamp {
    /// `mount` may be that of the file's folder. A file that is mounted by itself from another
    /// device gets no stamp, and nor does one whose times are in whole seconds, unless it is installed.
    pub fn of(stat: &Stat, mount: Option<Mount>) -> Option<Self> {
        let is_exact = |it: &Mount| it.device == stat.st_dev && stat.st_ctime_nsec != 0;
        let mount = mount.filter(|it| it.is_installed || is_exact(it))?;
        // On an overlay, a file has its layer's device.
        let mount = Mount { device: stat.st_dev, ..mount };
        Some(Self { mount, inode: stat.st_ino, times: Times::of(stat) })
    }

    /// Whether this is the open file's stamp, and every change from now on will alter it.
    pub fn prove(&self, file: &File) -> bool {
        let now = file_clock();
        let (changed_ns, is_installed) = (self.times.changed_ns, self.mount.is_installed);
        let tick_ns = if changed_ns % ns(1, 0) == 0 { SLOW_TICK_NS } else { TICK_NS };
        let is_excused = |it: io::Error| {
            is_installed && it.kind() != io::ErrorKind::WouldBlock && is_flushed(file)
        };
        changed_ns + tick_ns < ns(now.tv_sec, now.tv_nsec)
            && try_read_lease(file).err().is_none_or(is_excused)
            && stamp_of(file, is_installed) == Some(*self)
    }
}

/// A stamp that has been proved, for a cache of files' contents other than the index. It means nothing
/// after a reboot.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProvedStamp(Stamp);

impl ProvedStamp {
    /// To be called before the file is read. `is_installed` says that it changes only by being installed.
    pub fn of(file: &File, is_installed: bool) -> Option<Self> {
        stamp_of(file, is_installed).filter(|it| it.prove(file)).map(Self)
    }

    /// Whether the file at `path` still has the bytes that it had then.
    pub fn holds(&self, path: &Path) -> bool {
        let opened = rustix::fs::open(path, OPEN_AS_PLACE | OFlags::CLOEXEC, Mode::empty());
        opened.is_ok_and(|it| stamp_of(it, self.0.mount.is_installed) == Some(self.0))
    }
}

fn stamp_of(file: impl AsFd, is_installed: bool) -> Option<Stamp> {
    let mount = if is_installed { Mount::of_installed(&file) } else { Mount::of(&file) };
    Stamp::of(&fstat(file).ok()?, mount)
}

/// A file system that cannot be written, such as SquashFS, refuses to.
fn is_flushed(file: &File) -> bool {
    let refusals = [io::ErrorKind::InvalidInput, io::ErrorKind::ReadOnlyFilesystem];
    file.sync_data().err().is_none_or(|it| refusals.contains(&it.kind()))
}

fn ns(secs: impl Into<i128>, nanos: impl Into<i128>) -> i128 {
    secs.into() * 1_000_000_000 + nanos.into()
}
