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

use std::{
    fs::File,
    io,
    os::fd::{AsFd, AsRawFd},
};

use rustix::{
    fs::{AtFlags, Stat, StatVfsMountFlags, StatxFlags, fstat, fstatvfs, major, statx},
    time::{ClockId, clock_gettime},
};
use serde::{Deserialize, Serialize};

use crate::client::folder::is_on_known_disk;

/// Twice the kernel's longest tick.
pub const TICK_NS: i128 = 20_000_000;
/// These are from the kernel's headers. Our libraries do not have them.
const F_SETSIG: libc::c_int = 10;
const STATX_MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
const LOOP_MAJOR: u32 = 7;

/// A mounted file system whose stamps can be trusted. It means nothing after a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mount {
    device: u64,
    id: u64,
}

impl Mount {
    pub fn of(file: impl AsFd) -> Option<Self> {
        let device = fstat(&file).ok().filter(|_| is_on_known_disk(&file))?.st_dev;
        let id = match statx(&file, "", AtFlags::EMPTY_PATH, STATX_MNT_ID_UNIQUE) {
            Ok(it) if it.stx_mask & STATX_MNT_ID_UNIQUE.bits() != 0 => it.stx_mnt_id,
            // Before Linux 6.8 a mount's id is used again, and two images may share all else.
            _ => {
                let it = fstatvfs(&file).ok()?;
                let is_image =
                    it.f_flag.contains(StatVfsMountFlags::RDONLY) || major(device) == LOOP_MAJOR;
                (!is_image).then_some(it.f_fsid)?
            }
        };
        Some(Self { device, id })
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
        // This is the clock that stamps files, asked of the kernel and not of the C library.
        let now = clock_gettime(ClockId::RealtimeCoarse);
        self.times.changed_ns + TICK_NS < ns(now.tv_sec, now.tv_nsec)
            && try_read_lease(file).is_ok()
            && fstat(file).is_ok_and(|it| Self::of(&it, Mount::of(file)) == Some(*self))
    }
}

fn ns(secs: impl Into<i128>, nanos: impl Into<i128>) -> i128 {
    secs.into() * 1_000_000_000 + nanos.into()
}

/// Takes a read lease, and ends it. That fails while any process has the file open or mapped for
/// writing, and for another user's file.
#[allow(unsafe_code, reason = "rustix does not have leases")]
fn try_read_lease(file: &File) -> io::Result<()> {
    // If a writer opens the file during the lease, this process gets a signal. The default one
    // would kill it, whereas SIGURG is ignored.
    // SAFETY: these commands take only an integer, and `file` keeps the descriptor open.
    let is_granted = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_UNLCK) == 0
    };
    if is_granted { Ok(()) } else { Err(io::Error::last_os_error()) }
}
