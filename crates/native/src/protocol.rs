//! What the owner, the watchdog and a command's process 1 say to each other.
//!
//! Each pair has a socket that keeps the bounds of its messages, and can carry descriptors.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    time::Duration,
};

use rustix::{
    io::retry_on_intr,
    net::{
        AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags,
        SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg,
        sendmsg, socketpair,
    },
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{io::Interest, net::UnixDatagram};

use crate::{Missing, cgroup::ParentPaths};

const MAX_MESSAGE_BYTES: usize = 32 << 10;
const MAX_FDS: usize = 16;

/// The owner's first message to the helper. Without cgroups, the helper only says what else is missing.
pub(crate) type Greeting = Option<ParentPaths>;

/// The helper's answer. Success comes with the FUSE connections for views and for random bytes.
pub(crate) type Readiness = Result<(), Vec<(Missing, String)>>;

/// Asks the watchdog to start a command. It comes with the [`StartFds`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Start {
    pub(crate) lease_end: Duration,
    pub(crate) has_network: bool,
}

pub(crate) struct StartFds {
    /// The watchdog reads each new end of the lease from this, and kills the command when it
    /// closes. It writes [`LeaseEnded`] to it, and closes it once process 1 has exited.
    pub(crate) lease: OwnedFd,
    /// The command's folder in cgroup v2.
    pub(crate) cgroup: OwnedFd,
    pub(crate) init: InitFds,
}

/// What process 1 is given.
pub(crate) struct InitFds {
    /// It writes its [`Report`]s to this.
    pub(crate) report: OwnedFd,
    /// A file that holds the [`Setup`], which may be too large for a message.
    pub(crate) setup: OwnedFd,
    /// The ends of the pipes of standard output and standard error that the command writes.
    pub(crate) writers: [OwnedFd; 2],
    /// Their other ends, which process 1 only watches.
    pub(crate) readers: [OwnedFd; 2],
    /// The `tasks` file of each cgroup v1 to join.
    pub(crate) v1_tasks: Vec<OwnedFd>,
    /// An earlier command's network namespace.
    pub(crate) network: Option<OwnedFd>,
}

impl StartFds {
    pub(crate) fn to_list(&self) -> Vec<BorrowedFd<'_>> {
        let InitFds { report, setup, writers, readers, v1_tasks, network } = &self.init;
        let all = [&self.lease, &self.cgroup, report, setup].into_iter();
        all.chain(writers).chain(readers).chain(v1_tasks).chain(network).map(AsFd::as_fd).collect()
    }

    pub(crate) fn from_list(mut list: Vec<OwnedFd>, has_network: bool) -> Option<Self> {
        let network = list.pop_if(|_| has_network);
        let mut list = list.into_iter();
        let mut pair = || Some([list.next()?, list.next()?]);
        let ([lease, cgroup], [report, setup]) = (pair()?, pair()?);
        let (writers, readers) = (pair()?, pair()?);
        let init = InitFds { report, setup, writers, readers, v1_tasks: list.collect(), network };
        Some(Self { lease, cgroup, init })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LeaseEnded;

/// All that process 1 must know.
#[derive(Serialize, Deserialize)]
pub(crate) struct Setup {
    pub(crate) view: u64,
    /// Views that have ended, whose names process 1 should have the kernel drop.
    pub(crate) retired_views: Vec<u64>,
    pub(crate) args: Vec<String>,
    pub(crate) env: Vec<(String, String)>,
    pub(crate) cwd: String,
    pub(crate) has_stdin: bool,
    pub(crate) withholds_stdin: bool,
    pub(crate) stdin_offset: Option<u64>,
    /// The paths of each file that is to be copied up.
    pub(crate) files: Vec<Vec<String>>,
    /// The folders that are to be copied up whole.
    pub(crate) folders: Vec<String>,
    pub(crate) umask: u32,
    pub(crate) cores: u32,
    pub(crate) memory_bytes: u64,
    /// See `view/chance.rs`.
    pub(crate) watches_chance: bool,
    pub(crate) interruptions: Interruptions,
}

/// What process 1 does about signals that interrupt the calls which it answers: see `helper/signals.rs`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Interruptions {
    Reported,
    Mended,
    Ignored,
}

/// What a command gets only once a run has shown the need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Need {
    RandomDevices,
    MendedInterruptions,
    /// It calls `ptrace`, and a process can have only one tracer.
    OwnTracer,
}

/// What process 1 says. All but the first six are its last word, once it is the only process left.
/// Those come with the overlay's upper folder, except for `Failed`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report {
    /// This comes before the command starts, with the kernel's list of its processes, its network
    /// namespace and the upper folder.
    Processes,
    /// The command has made a shared mapping of the file at this path, through which it cannot write.
    Mapped(String),
    /// The command has renamed the input folder at this path.
    Remade(String),
    /// The command must run again, with this.
    Needs(Need),
    /// A compile has asked the kernel for more random bytes than a seed has.
    Drew,
    Exited(u8),
    Signalled(i32),
    WantedStdin,
    Misuse(String),
    Failed(String),
}

/// A report, and the position in a standard input that is a file.
pub(crate) type FullReport = (Report, Option<u64>);

pub(crate) fn socket_pair() -> io::Result<(OwnedFd, OwnedFd)> {
    Ok(socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?)
}

pub(crate) fn send(
    socket: impl AsFd,
    message: &impl Serialize,
    fds: &[BorrowedFd],
) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FDS))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    if !fds.is_empty() && !control.push(SendAncillaryMessage::ScmRights(fds)) {
        return Err(io::Error::other("too many descriptors for one message"));
    }
    let data = [IoSlice::new(&bytes), IoSlice::new(&[0])];
    // The last byte is there because an empty message could not be told from a closed socket.
    retry_on_intr(|| sendmsg(&socket, &data, &mut control, SendFlags::NOSIGNAL))?;
    Ok(())
}

/// Gives `None` once the other end is closed. A message lacks descriptors for which there was no
/// room in this process.
pub(crate) fn receive<T: DeserializeOwned>(
    socket: impl AsFd,
) -> io::Result<Option<(T, Vec<OwnedFd>)>> {
    let mut bytes = vec![0; MAX_MESSAGE_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FDS))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received = loop {
        let data = &mut [IoSliceMut::new(&mut bytes)];
        match recvmsg(&socket, data, &mut control, RecvFlags::CMSG_CLOEXEC) {
            // A reset only says that the other end closed with messages unread. Ours may be left.
            Err(rustix::io::Errno::INTR | rustix::io::Errno::CONNRESET) => {}
            received => break received?,
        }
    };
    if received.bytes == 0 {
        return Ok(None);
    }
    let mut fds = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(more) = message {
            fds.extend(more);
        }
    }
    if received.flags.contains(ReturnFlags::CTRUNC) {
        fds.clear();
    }
    let message = postcard::from_bytes(&bytes[..received.bytes]).map_err(io::Error::other)?;
    Ok(Some((message, fds)))
}

/// The owner's end of a socket. Tokio only says when it is ready, so its type does not matter.
pub(crate) struct Socket(UnixDatagram);

impl Socket {
    /// Also gives the other end, whose calls block.
    pub(crate) fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) = socket_pair()?;
        rustix::io::ioctl_fionbio(&ours, true)?;
        Ok((Self(UnixDatagram::from_std(ours.into())?), theirs))
    }

    pub(crate) async fn send(
        &self,
        message: &impl Serialize,
        fds: &[BorrowedFd<'_>],
    ) -> io::Result<()> {
        self.0.async_io(Interest::WRITABLE, || send(self, message, fds)).await
    }

    pub(crate) async fn receive<T: DeserializeOwned>(
        &self,
    ) -> io::Result<Option<(T, Vec<OwnedFd>)>> {
        self.0.async_io(Interest::READABLE, || receive(self)).await
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
