//! Gives a command the ids of its [`Identity`], through a user namespace of its own.
//!
//! The sandbox's only user and group have those numbers there, so `getuid` and the owners of files agree.

use std::{
    fs::File,
    io::{self, Write},
    os::fd::OwnedFd,
};

use kiln_command::Identity;
use rustix::{
    fs::{Mode, OFlags, openat},
    process::{Signal, WaitOptions, kill_process, waitpid},
};

use crate::{GUEST_ID, sys};

/// Makes that namespace. `processes` is the kernel's own `/proc`.
pub(super) fn namespace(
    Identity { user, group, .. }: Identity,
    processes: &File,
) -> io::Result<OwnedFd> {
    let holder = sys::fork_into_user_namespace()?;
    let open = |name: &str, flags| {
        openat(processes, format!("{holder}/{name}"), flags | OFlags::CLOEXEC, Mode::empty())
    };
    for (name, id) in [("uid_map", user), ("gid_map", group)] {
        File::from(open(name, OFlags::WRONLY)?)
            .write_all(format!("{id} {GUEST_ID} 1").as_bytes())?;
    }
    let namespace = open("ns/user", OFlags::RDONLY)?;
    kill_process(holder, Signal::KILL)?;
    waitpid(Some(holder), WaitOptions::empty())?;
    Ok(namespace)
}
