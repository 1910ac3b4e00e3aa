//! The file systems of the helper, and of each command.
//!
//! All are mounted in namespaces of their own, so the kernel removes them with their last process.
//! The helper's root has only what a command's is made from, so it is quick to copy, and keeps none
//! of the host's disks from being unmounted.

use std::{
    ffi::CString,
    fs::{self, File, FileTimes, Metadata},
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::fs::symlink,
    },
};

use rustix::{
    fs::{Mode, OFlags, XattrFlags, open, removexattr, setxattr},
    mount::{
        MountFlags, MountPropagationFlags, UnmountFlags, mount_bind, mount_bind_recursive,
        mount_change, mount_move, unmount,
    },
    process::{chdir, pivot_root},
};

use super::proc::Processes;
use crate::{GUEST_ID, error::Doing, protocol::Setup, sys, view};

/// Any folder that the helper needs nothing from would do to build its root over.
const STAGE: &str = "/sys";
const DEVICES: [&str; 6] = ["null", "zero", "full", "random", "urandom", "tty"];
const DEVICE_LINKS: [(&str, &str); 4] = [
    ("fd", "/proc/self/fd"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
    ("stderr", "/proc/self/fd/2"),
];
/// The limit on memory is always met first. A command could take a full disk for its own problem,
/// and so give a result that depends on the limit. With no size at all, `df` would show no room.
const SCRATCH_OPTIONS: &str = "size=1024p,nr_inodes=1t";
pub(super) const NO_PRIVILEGE: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);

/// Makes the helper's future root, and moves there.
pub(super) fn begin() -> io::Result<()> {
    let private = MountPropagationFlags::PRIVATE | MountPropagationFlags::REC;
    mount_change("/", private).doing("making mounts private")?;
    mount("tmpfs", STAGE, NO_PRIVILEGE, "mode=755")?;
    chdir(STAGE)?;
    ["views", "chance", "dev", "dev/shm", "proc", "scratch", "root"]
        .into_iter()
        .try_for_each(fs::create_dir)
}

/// Without these, an overlay still mounts, but cannot replace a folder.
pub(super) fn check_attributes() -> io::Result<()> {
    setxattr("root", "user.kiln", b"", XattrFlags::empty()).doing("setting one")?;
    Ok(removexattr("root", "user.kiln")?)
}

pub(super) fn mount_views() -> io::Result<[OwnedFd; 2]> {
    let views = mount_fuse("views", MountFlags::RDONLY, ",default_permissions")?;
    Ok([views, mount_fuse("chance", MountFlags::NOEXEC, "")?])
}

/// The kernel requires the connection to be opened in the user namespace that mounts it.
fn mount_fuse(target: &str, flags: MountFlags, more_options: &str) -> io::Result<OwnedFd> {
    let fuse = File::options().read(true).write(true).open("/dev/fuse").doing("/dev/fuse")?;
    let options = format!(
        "fd={},rootmode=40000,user_id={GUEST_ID},group_id={GUEST_ID}{more_options}",
        fuse.as_raw_fd()
    );
    mount("fuse", target, NO_PRIVILEGE | flags, &options)?;
    Ok(fuse.into())
}

pub(super) fn leave_host() -> io::Result<()> {
    mount_bind("dev", "dev")?;
    for name in DEVICES {
        File::create(format!("dev/{name}"))?;
        mount_bind(format!("/dev/{name}"), format!("dev/{name}")).doing(name)?;
    }
    DEVICE_LINKS.iter().try_for_each(|(name, target)| symlink(target, format!("dev/{name}")))?;
    // A device can still be written. But a command that root runs owns the host's device nodes, and
    // could otherwise change their modes.
    sys::make_read_only(c"dev").doing("making /dev read-only")?;
    // The kernel mounts a new /proc only where one is already in view.
    mount_bind_recursive("/proc", "proc").doing("/proc")?;
    make_root_here()
}

/// What process 1 keeps from outside the command's root.
pub(super) struct Outside {
    pub(super) views: File,
    pub(super) upper: File,
    pub(super) stdin: File,
    pub(super) processes: Processes,
}

/// Makes a command's root, and moves there. Its mount namespace must be a new copy of the helper's.
pub(super) fn enter_command(setup: &Setup) -> io::Result<Outside> {
    mount("tmpfs", "/scratch", NO_PRIVILEGE, SCRATCH_OPTIONS)?;
    ["/scratch/upper", "/scratch/work"].into_iter().try_for_each(fs::create_dir)?;
    // The paths are relative, so that /proc/mounts is the same for each command.
    chdir(format!("/views/{}", setup.view)).doing("finding the view")?;
    // An overlay's root shows the times of its upper folder.
    File::open("/scratch/upper")?.set_times(times_of(&fs::metadata(view::ROOT)?)?)?;
    let layers = format!("lowerdir={},upperdir=/scratch/upper,workdir=/scratch/work", view::ROOT);
    mount("overlay", "/root", NO_PRIVILEGE, &format!("{layers},userxattr,xino=on"))?;
    let outside = Outside {
        views: File::from(open_path("/views")?),
        upper: File::open("/scratch/upper")?,
        stdin: super::stdin::open(setup).doing("opening standard input")?,
        processes: Processes::prepare().doing("making /proc")?,
    };
    chdir("/root")?;
    super::shared_memory::keep_open().doing("/dev/shm")?;
    mount_bind("dev/shm", "/dev/shm").doing("/dev/shm")?;
    for device in ["/dev/random", "/dev/urandom"].into_iter().filter(|_| setup.watches_chance) {
        mount_bind(format!("/chance/{}", setup.view), device).doing(device)?;
    }
    mount_move("/dev", "dev").doing("/dev")?;
    make_root_here()?;
    Ok(outside)
}

fn times_of(metadata: &Metadata) -> io::Result<FileTimes> {
    Ok(FileTimes::new().set_accessed(metadata.accessed()?).set_modified(metadata.modified()?))
}

fn open_path(path: &str) -> io::Result<OwnedFd> {
    Ok(open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

/// Makes the working folder the root, and lets go of all that is not under it.
fn make_root_here() -> io::Result<()> {
    pivot_root(".", ".").doing("changing the root")?;
    unmount(".", UnmountFlags::DETACH).doing("unmounting the old root")?;
    Ok(chdir("/")?)
}

pub(super) fn mount(kind: &str, target: &str, flags: MountFlags, options: &str) -> io::Result<()> {
    let options = CString::new(options)?;
    rustix::mount::mount(kind, target, kind, flags, &*options)
        .doing(format_args!("mounting {kind}"))
}
