//! Tells whether a write through a memory mapping could change a file and leave its times alone.
//!
//! The kernel updates a file's times at the first write to a mapped page, and not again until it
//! has written that page to the disk.

use std::{
    collections::BTreeMap,
    fs::{self, File, Metadata},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{MetadataExt, OpenOptionsExt},
    },
    path::Path,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

/// By default the kernel writes a changed page to the disk within 35 s, and in laptop mode within
/// ten minutes.
const WRITTEN_BACK_WITHIN: Duration = Duration::from_secs(15 * 60);
/// These two are from the kernel's headers. The `libc` crate does not have them.
const F_SETSIG: libc::c_int = 10;
const RAMFS_MAGIC: libc::c_long = 0x8584_58f6;

/// The kinds of file system that treat mappings differently.
#[derive(Clone, Copy)]
pub enum FileSystem {
    /// It never writes pages back, and may not notice a write through a mapping at all.
    InMemory,
    /// A mapping is of the file in the layer below, which a lease knows nothing of.
    Overlay,
    Other,
}

impl FileSystem {
    pub fn of(path: &Path) -> Self {
        match rustix::fs::statfs(path).map(|it| it.f_type) {
            Ok(libc::TMPFS_MAGIC | libc::HUGETLBFS_MAGIC | RAMFS_MAGIC) => Self::InMemory,
            Ok(libc::OVERLAYFS_SUPER_MAGIC) => Self::Overlay,
            _ => Self::Other,
        }
    }
}

/// Checks the files of one scan.
#[derive(Default)]
pub struct MappingCheck {
    /// The overlays whose pages this scan has had written back, by device, and whether that worked.
    synced: Mutex<BTreeMap<u64, bool>>,
}

impl MappingCheck {
    /// Whether every write to the file from now on will change the times in its `metadata`.
    pub fn will_notice_writes(&self, path: &Path, metadata: &Metadata, on: FileSystem) -> bool {
        let open = || File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path);
        match on {
            FileSystem::InMemory => false,
            FileSystem::Overlay => {
                let sync = || {
                    !has_volatile_overlay() && open().is_ok_and(|it| rustix::fs::syncfs(it).is_ok())
                };
                *self.synced.lock().entry(metadata.dev()).or_insert_with(sync)
                    || has_been_written_back(metadata)
            }
            FileSystem::Other => match open().and_then(take_read_lease) {
                Ok(()) => true,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => false,
                // It is another user's file, or its file system has no leases.
                Err(_) => has_been_written_back(metadata),
            },
        }
    }
}

/// An overlay that was mounted as `volatile` only pretends to sync.
fn has_volatile_overlay() -> bool {
    let is_volatile = |mount: &str| mount.contains(" overlay ") && mount.contains("volatile");
    fs::read_to_string("/proc/self/mounts").map_or(true, |mounts| mounts.lines().any(is_volatile))
}

fn has_been_written_back(metadata: &Metadata) -> bool {
    let changed = Duration::from_secs(metadata.ctime().try_into().unwrap_or(0));
    (SystemTime::UNIX_EPOCH + changed).elapsed().is_ok_and(|age| age > WRITTEN_BACK_WITHIN)
}

/// Takes a read lease, and ends it by closing the file. That fails with `WouldBlock` while any
/// process has the file open or mapped for writing.
#[allow(unsafe_code, reason = "rustix does not have leases")]
fn take_read_lease(file: File) -> io::Result<()> {
    // If a writer opens the file during the lease, this process gets a signal. The default one
    // would kill it, whereas SIGURG is ignored.
    // SAFETY: both commands take only an integer, and `file` keeps the descriptor open.
    let is_granted = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
    };
    if is_granted { Ok(()) } else { Err(io::Error::last_os_error()) }
}
