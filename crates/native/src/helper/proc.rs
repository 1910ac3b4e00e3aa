//! Mounts a command's `/proc`, which `view/proc.rs` serves, and the kernel's list of processes in it.

use std::{fs, io, os::fd::OwnedFd};

use rustix::{
    fs::CWD,
    mount::{MountFlags, MoveMountFlags, OpenTreeFlags, mount_bind, move_mount, open_tree},
};

use super::mounts::{NO_PRIVILEGE, mount};
use crate::{
    error::Doing,
    view::{self, OWN_LINKS, PROCESSES},
};

const STAGE: &str = "/scratch/proc";

/// The kernel's own `/proc`, which has nothing but the command's processes.
pub(super) struct Processes {
    /// For the owner to list.
    pub(super) folder: fs::File,
    /// It is not yet attached anywhere.
    mount: OwnedFd,
}

impl Processes {
    /// Mounts all the rest in the future root. The working folder must be the view's top folder.
    pub(super) fn prepare() -> io::Result<Self> {
        fs::create_dir(STAGE)?;
        mount("proc", STAGE, NO_PRIVILEGE | MountFlags::NOEXEC, "subset=pid,hidepid=ptraceable")?;
        mount_bind(view::PROC, "/root/proc")?;
        for name in OWN_LINKS {
            attach(&copy(&format!("{STAGE}/{name}"))?, &format!("/root/proc/{name}"))?;
        }
        Ok(Self { folder: fs::File::open(STAGE)?, mount: copy(STAGE)? })
    }

    pub(super) fn show(self) -> io::Result<()> {
        attach(&self.mount, &format!("/proc/{PROCESSES}")).doing("mounting /proc")
    }
}

/// Unlike a plain bind mount, this can mount a symlink itself.
fn copy(path: &str) -> io::Result<OwnedFd> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    Ok(open_tree(CWD, path, flags | OpenTreeFlags::AT_SYMLINK_NOFOLLOW)?)
}

fn attach(mount: &OwnedFd, path: &str) -> io::Result<()> {
    Ok(move_mount(mount, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}
