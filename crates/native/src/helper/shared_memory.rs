//! A command's `/dev/shm` is a second mount of a folder of its overlay, and the kernel neither renames
//! nor links between mounts. So process 1 keeps that folder open on the root's own mount.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::OnceLock,
};

use rustix::fs::{CWD, Mode, OFlags, open};

/// Each command has a process 1 of its own.
static FOLDER: OnceLock<OwnedFd> = OnceLock::new();

/// To be called in the overlay's root, before `/dev` is mounted over.
pub(super) fn keep_open() -> io::Result<()> {
    _ = FOLDER.set(open("dev/shm", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?);
    Ok(())
}

/// A way to the absolute `path` that does not enter the second mount.
pub(crate) fn bypass(path: &Path) -> (BorrowedFd<'static>, &Path) {
    match FOLDER.get().zip(path.strip_prefix("/dev/shm").ok()) {
        Some((folder, rest)) if rest.as_os_str().is_empty() => (folder.as_fd(), ".".as_ref()),
        Some((folder, rest)) => (folder.as_fd(), rest),
        None => (CWD, path),
    }
}
