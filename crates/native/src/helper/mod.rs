//! The helper process, and the process 1 that it forks for each command.
//!
//! It is a process of its own because a node's threads rule out both entering a user namespace and
//! forking safely, and because something must kill a node's commands while that node is paused.
//!
//! `mounts` and `proc` make the file systems, and `watchdog` is the helper's loop. `init` is process
//! 1, which installs the `filter`, and answers some `calls`, of which `rename` is the hardest.
//! `signals` keeps those calls from being interrupted, and `ids` gives a command its user's ids.

mod calls;
mod filter;
mod ids;
mod init;
mod mounts;
mod proc;
mod rename;
pub(crate) mod shared_memory;
mod signals;
mod stdin;
mod watchdog;

use std::{
    fs, io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    process::ExitCode,
};

use rustix::{
    process::{Resource, Rlimit, getegid, geteuid, getrlimit, setrlimit, setsid},
    thread::UnshareFlags,
};

use crate::{
    GUEST_ID, Missing,
    cgroup::Parents,
    error::Doing,
    protocol::{Greeting, Readiness, receive, send},
    sys,
};

/// The helper's `main`. The program that a [`HelperCommand`](crate::HelperCommand) names must call
/// it before it starts any thread or opens any file.
pub fn helper_main() -> ExitCode {
    match serve(io::stdin().as_fd()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: the helper for native commands failed: {error}");
            ExitCode::FAILURE
        }
    }
}

fn serve(owner: BorrowedFd) -> io::Result<()> {
    sys::disinherit()?;
    // A signal to the owner's process group, such as Ctrl-Z, must not stop the watchdog too.
    setsid()?;
    let descriptors = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: descriptors.maximum, ..descriptors })?;
    let Some((greeting, _)) = receive::<Greeting>(owner)? else { return Ok(()) };
    let parents = greeting.as_ref().map(Parents::open).transpose()?;
    match isolate() {
        // The connection is closed here, so that it ends with the owner.
        Ok(fuse) => send(owner, &Readiness::Ok(()), &fuse.each_ref().map(AsFd::as_fd))?,
        Err((missing, error)) => {
            return send(owner, &Readiness::Err(vec![(missing, error.to_string())]), &[]);
        }
    }
    parents.map_or(Ok(()), |parents| watchdog::run(owner, parents))
}

/// Leaves the host's users and files, and gives the FUSE connections.
fn isolate() -> Result<[OwnedFd; 2], (Missing, io::Error)> {
    let lacks = |missing| move |error| (missing, error);
    enter_user_namespace()
        .and_then(|()| mounts::begin())
        .map_err(lacks(Missing::UserNamespaces))?;
    mounts::check_attributes().map_err(lacks(Missing::TmpfsAttributes))?;
    let fuse = mounts::mount_views().map_err(lacks(Missing::Fuse))?;
    mounts::leave_host().map_err(lacks(Missing::Sandbox))?;
    Ok(fuse)
}

/// Nobody is root in the new namespace, so no program that starts there gains a capability.
fn enter_user_namespace() -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    sys::unshare(UnshareFlags::NEWUSER | UnshareFlags::NEWNS).doing("making a user namespace")?;
    let write = |path, text: &str| fs::write(path, text).doing(path);
    write("/proc/self/setgroups", "deny")?;
    write("/proc/self/uid_map", &format!("{GUEST_ID} {user} 1"))?;
    write("/proc/self/gid_map", &format!("{GUEST_ID} {group} 1"))
}
