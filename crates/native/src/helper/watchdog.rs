//! The helper's loop. It starts commands, and kills each when its lease ends or its owner lets go.
//!
//! It is outside every command's cgroup, and never touches a view. So neither a frozen command nor
//! a paused owner can hold it up.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    time::Duration,
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{ioctl_fionbio, retry_on_intr},
    net::sockopt::socket_peercred,
    process::{PidfdFlags, WaitId, WaitIdOptions, getpid, pidfd_open, waitid},
    time::{ClockId, clock_gettime},
};

use super::init;
use crate::{
    cgroup::{self, Parents},
    protocol::{InitFds, LeaseEnded, Report, Start, StartFds, receive, send},
    sys,
};

/// The timeout of `poll` does not count time for which the machine is suspended, and leases do.
const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// An owner that lives this long after closing its socket is not dying, and removes its own cgroups.
const OWNER_EXIT_TIME: Timespec = Timespec { tv_sec: 30, tv_nsec: 0 };

struct Watched {
    /// The pidfd of its process 1.
    init: OwnedFd,
    cgroup: OwnedFd,
    lease: OwnedFd,
    /// This is `None` once it has been killed.
    lease_end: Option<Duration>,
}

/// Returns once the owner has closed its socket, and all of its commands are gone.
pub(super) fn run(owner: BorrowedFd, parents: Parents) -> io::Result<()> {
    let this_process = pidfd_open(getpid(), PidfdFlags::empty())?;
    let mut commands = Vec::new();
    loop {
        let mut ready = wait(owner, &commands)?.into_iter();
        let has_request = ready.next() == Some(true);
        commands.retain_mut(|it| it.tend(ready.next() == Some(true), ready.next() == Some(true)));
        if !has_request {
            continue;
        }
        let Some((request, fds)) = receive::<Start>(owner)? else { break };
        // Its owner learns of a request without descriptors when their other ends close.
        let Some(fds) = StartFds::from_list(fds, request.has_network) else { continue };
        if let Some(fds) = start(request, fds, &mut commands) {
            drop((commands, parents));
            init::run(fds, this_process);
        }
    }
    commands.iter_mut().for_each(Watched::kill);
    commands.into_iter().for_each(|it| it.reap());
    // This fails if the owner is gone already.
    _ = wait_for_exit(owner);
    parents.sweep()
}

/// A dying owner closes its descriptors one by one, so it may hold its cgroups' locks for longer than
/// its socket. It holds none once it has exited.
fn wait_for_exit(owner: BorrowedFd) -> rustix::io::Result<()> {
    let process = pidfd_open(socket_peercred(owner)?.pid, PidfdFlags::empty())?;
    let mut exited = [PollFd::new(&process, PollFlags::IN)];
    retry_on_intr(|| poll(&mut exited, Some(&OWNER_EXIT_TIME))).map(drop)
}

/// Says whether the owner's socket is readable, and then each command's lease and its pidfd.
fn wait(owner: BorrowedFd, commands: &[Watched]) -> io::Result<Vec<bool>> {
    // A closed lease would always be ready, so a killed command's pidfd stands in for it.
    let fds = commands.iter().flat_map(|it| {
        [if it.lease_end.is_some() { it.lease.as_fd() } else { it.init.as_fd() }, it.init.as_fd()]
    });
    let fds = [owner].into_iter().chain(fds);
    let mut fds = Vec::from_iter(fds.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
    let first_end = commands.iter().filter_map(|it| it.lease_end).min();
    let timeout = first_end.map(|end| end.saturating_sub(now()).min(LONGEST_WAIT));
    let timeout = timeout.and_then(|it| Timespec::try_from(it).ok());
    retry_on_intr(|| poll(&mut fds, timeout.as_ref()))?;
    Ok(fds.iter().map(|it| !it.revents().is_empty()).collect())
}

/// Forks a command's process 1. It returns that process's descriptors only in that process.
fn start(request: Start, fds: StartFds, commands: &mut Vec<Watched>) -> Option<InitFds> {
    let StartFds { lease, cgroup, init: init_fds } = fds;
    ioctl_fionbio(&lease, true).ok()?;
    let lease_end = Some(renewed(&lease, request.lease_end)?);
    match sys::fork_init(cgroup.as_fd()) {
        Ok(None) => return Some(init_fds),
        Ok(Some(init)) => commands.push(Watched { init, cgroup, lease, lease_end }),
        Err(error) => _ = send(&init_fds.report, &Report::Failed(format!("forking: {error}")), &[]),
    }
    None
}

/// When a lease ends, or `None` if it has, or its owner has let go. This process may have been held
/// up, so it reads the clock first, and then every renewal that is waiting.
fn renewed(lease: &OwnedFd, mut end: Duration) -> Option<Duration> {
    let time = now();
    loop {
        match receive::<Duration>(lease) {
            Ok(Some((later, _))) => end = later,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            Ok(None) | Err(_) => return None,
        }
    }
    if end <= time {
        // This goes before the kill, so that the owner cannot take what that causes for a result.
        _ = send(lease, &LeaseEnded, &[]);
    }
    Some(end).filter(|&end| end > time)
}

impl Watched {
    /// Returns whether it must still be watched.
    fn tend(&mut self, has_renewal: bool, has_exited: bool) -> bool {
        if has_exited {
            self.reap();
            return false;
        }
        if let Some(end) = self.lease_end.filter(|&end| has_renewal || end <= now()) {
            self.lease_end = renewed(&self.lease, end);
            if self.lease_end.is_none() {
                self.kill();
            }
        }
        true
    }

    /// Killing process 1 alone would not do. It kills the others only as it exits, and it cannot
    /// exit while it waits for an answer from a paused owner.
    fn kill(&mut self) {
        self.lease_end = None;
        if cgroup::kill(self.cgroup.as_fd()).is_err() {
            _ = rustix::process::pidfd_send_signal(&self.init, rustix::process::Signal::KILL);
        }
    }

    fn reap(&self) {
        _ = retry_on_intr(|| waitid(WaitId::PidFd(self.init.as_fd()), WaitIdOptions::EXITED));
    }
}

fn now() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or(Duration::MAX)
}
