//! The calls that only Linux has. The rest of the crate needs no more than POSIX.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::{self, File},
    io,
    os::fd::{AsFd, AsRawFd},
    sync::LazyLock,
};

use rustix::{
    fs::{
        AtFlags, CWD, OFlags, RenameFlags, StatVfsMountFlags, StatxFlags, Timespec, XattrFlags,
        fgetxattr, flistxattr, flistxattr_query, fremovexattr, fsetxattr, fstatfs, fstatvfs, major,
        renameat_with, statx,
    },
    io::Errno,
    time::{ClockId, clock_gettime},
};

/// Opens something only to refer to it, which needs no right to read it.
pub const OPEN_AS_PLACE: OFlags = OFlags::PATH;

/// These are from the kernel's headers. Our libraries do not have them.
const F_SETSIG: libc::c_int = 10;
const STATX_MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);
const LOOP_MAJOR: u32 = 7;

const ACL: &str = "system.posix_acl_access";
/// The most that an extended attribute can hold, or the list of their names.
const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;

/// A number that is new each time this machine starts.
pub fn boot_id() -> Option<u128> {
    let text = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    u128::from_str_radix(&text.trim().replace('-', ""), 16).ok()
}

/// This process's umask. The system call tells it only by changing it, under all other threads.
pub fn umask() -> u32 {
    static UMASK: LazyLock<Option<u32>> = LazyLock::new(|| {
        let status = fs::read_to_string("/proc/self/status").ok()?;
        u32::from_str_radix(status.lines().find_map(|it| it.strip_prefix("Umask:"))?.trim(), 8).ok()
    });
    UMASK.unwrap_or(kiln_format::modes::DEFAULT_UMASK)
}

/// The clock that stamps files, asked of the kernel and not of the C library.
pub fn file_clock() -> Timespec {
    clock_gettime(ClockId::RealtimeCoarse)
}

/// Whether `file` is on a local disk's file system that is known to move a file's status change
/// time at each change, and to report each failed write when it is synced as a whole.
pub fn is_on_known_disk(file: impl AsFd) -> bool {
    use libc::{BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC, XFS_SUPER_MAGIC};
    let known = [EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC];
    fstatfs(file).is_ok_and(|it| known.contains(&it.f_type))
}

/// Tells the mount of `file` from the others of the moment. Linux gives none before 5.8.
pub fn mount_id(file: impl AsFd) -> Option<u64> {
    mount_id_of_kind(file, StatxFlags::MNT_ID)
}

/// Tells the file system of `file`, which is on `device`, from all that were mounted since boot.
pub fn lasting_mount_id(file: impl AsFd, device: u64) -> Option<u64> {
    mount_id_of_kind(&file, STATX_MNT_ID_UNIQUE).or_else(|| {
        // Before Linux 6.8 a mount's id is used again, and two images may share all else.
        let it = fstatvfs(&file).ok()?;
        let is_image = it.f_flag.contains(StatVfsMountFlags::RDONLY) || major(device) == LOOP_MAJOR;
        (!is_image).then_some(it.f_fsid)
    })
}

fn mount_id_of_kind(file: impl AsFd, kind: StatxFlags) -> Option<u64> {
    let stat = statx(file, "", AtFlags::EMPTY_PATH, kind).ok()?;
    (stat.stx_mask & kind.bits() != 0).then_some(stat.stx_mnt_id)
}

/// Whether [`sync_file_system`] is sure to report a failed write there. It is not before Linux 5.8.
/// Mounts' ids came in that release too, and asking for one is surer than reading the kernel's name.
pub fn can_sync_file_system(file: impl AsFd) -> bool {
    // An overlay passes a sync on to the file system below it.
    let is_on_overlay = fstatfs(&file).is_ok_and(|it| it.f_type == libc::OVERLAYFS_SUPER_MAGIC);
    mount_id(CWD).is_some() && (is_on_known_disk(&file) || is_on_overlay)
}

/// Makes durable all that has been written to the file system of `file`.
pub fn sync_file_system(file: &File) -> io::Result<()> {
    Ok(rustix::fs::syncfs(file)?)
}

/// A rename that fails if the new name is taken. `None` if this file system has no such call.
pub fn rename_to_free_name(
    (from, old): (impl AsFd, &OsStr),
    (to, new): (impl AsFd, &OsStr),
) -> Option<Result<(), Errno>> {
    match renameat_with(from, old, to, new, RenameFlags::NOREPLACE) {
        Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => None,
        renamed => Some(renamed),
    }
}

/// Makes two things trade names, in one step.
pub fn exchange(a: impl AsFd, a_name: &OsStr, b: impl AsFd, b_name: &OsStr) -> io::Result<()> {
    Ok(renameat_with(a, a_name, b, b_name, RenameFlags::EXCHANGE)?)
}

/// The file's access control list, if it has one.
pub fn acl_of(file: &File) -> Option<Vec<u8>> {
    attribute(file, ACL.as_bytes())
}

fn attribute(file: &File, name: &[u8]) -> Option<Vec<u8>> {
    fgetxattr(file, name, &mut [0u8; 0]).ok()?;
    let mut value = vec![0; MAX_ATTRIBUTE_BYTES];
    let len_bytes = fgetxattr(file, name, &mut value[..]).ok()?;
    Some(value[..len_bytes].into())
}

/// The extended attributes whose names begin with `user.`, such as a file manager's tags and comments.
pub type Tags = BTreeMap<Vec<u8>, Vec<u8>>;

/// Those of a file or a folder.
pub fn tags_of(file: &File) -> Tags {
    if flistxattr_query(file).unwrap_or(0) == 0 {
        return Tags::new();
    }
    let mut names = vec![0u8; MAX_ATTRIBUTE_BYTES];
    let len_bytes = flistxattr(file, &mut names[..]).unwrap_or(0);
    let names = names[..len_bytes].split(|&it| it == 0).filter(|it| it.starts_with(b"user."));
    names.filter_map(|name| Some((name.into(), attribute(file, name)?))).collect()
}

/// Like `mv`, this does nothing on a file system that has none.
pub fn set_tags(file: &File, tags: &Tags) -> io::Result<()> {
    match tags.iter().try_for_each(|it| fsetxattr(file, &it.0[..], it.1, XattrFlags::empty())) {
        Err(Errno::OPNOTSUPP) => Ok(()),
        set => Ok(set?),
    }
}

/// Sets or removes the file's access control list.
pub fn set_acl(file: &File, acl: Option<&[u8]>) -> io::Result<()> {
    Ok(match acl {
        Some(acl) => fsetxattr(file, ACL, acl, XattrFlags::empty()),
        None => fremovexattr(file, ACL),
    }?)
}

/// Whether a lease that is refused there means that the file has a writer. A file server refuses others too.
pub fn has_own_leases(file: impl AsFd) -> bool {
    let local = [libc::TMPFS_MAGIC, libc::OVERLAYFS_SUPER_MAGIC];
    is_on_known_disk(&file) || fstatfs(file).is_ok_and(|it| local.contains(&it.f_type))
}

/// Takes a read lease, and ends it. That fails while any process has the file open or mapped for
/// writing, and with `PermissionDenied` for another user's file.
#[allow(unsafe_code, reason = "rustix does not have leases")]
pub fn try_read_lease(file: &File) -> io::Result<()> {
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
