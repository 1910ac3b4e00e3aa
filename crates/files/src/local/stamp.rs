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

use std::{fs::File, os::fd::AsFd};

use rustix::fs::{Stat, fstat};
use serde::{Deserialize, Serialize};

use crate::linux::{file_clock, is_on_known_disk, lasting_mount_id, try_read_lease};

/// Twice the kernel's longest tick.
const TICK_NS: i128 = 20_000_000;

/// A mounted file system whose stamps can be trusted. It means nothing after a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mount {
    device: u64,
    id: u64,
}

impl Mount {
    /// That of `file`, if it is such a one.
    pub fn of(file: impl AsFd) -> Option<Self> {
        let device = fstat(&file).ok().filter(|_| is_on_known_disk(&file))?.st_dev;
        Some(Self { device, id: lasting_mount_id(file, device)? })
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
    /// device gets no stamp, and nor does one whose times are in whole seconds.
    pub fn of(stat: &Stat, mount: Option<Mount>) -> Option<Self> {
        let mount = mount.filter(|it| it.device == stat.st_dev && stat.st_ctime_nsec != 0)?;
        Some(Self { mount, inode: stat.st_ino, times: Times::of(stat) })
    }

    /// Whether this is the open file's stamp, and every change from now on will alter it.
    pub fn prove(&self, file: &File) -> bool {
        let now = file_clock();
        self.times.changed_ns + TICK_NS < ns(now.tv_sec, now.tv_nsec)
            && try_read_lease(file).is_ok()
            && fstat(file).is_ok_and(|it| Self::of(&it, Mount::of(file)) == Some(*self))
    }
}

fn ns(secs: impl Into<i128>, nanos: impl Into<i128>) -> i128 {
    secs.into() * 1_000_000_000 + nanos.into()
}
