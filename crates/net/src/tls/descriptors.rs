//! Keeps a process's last descriptors for Raft and for files.
//!
//! The kernel always gives out the lowest free descriptor. So a new socket's number shows that all
//! lower ones are in use, whatever uses them, and nothing has to be counted. The top of the range is
//! divided into bands, and a socket that lands in a band that is not meant for it is closed.

use std::os::fd::AsRawFd;

use rustix::process::{Resource, getrlimit};

use crate::Precedence;

/// A band is a twentieth of the limit, within these bounds.
pub(super) const MIN_BAND: u64 = 32;
const MAX_BAND: u64 = 512;

/// How many descriptors were left when a socket was made, from the most to the fewest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Headroom {
    Ample,
    /// Connections that have been idle for a while are closed.
    Short,
    /// Sessions are refused. They never close by themselves, so they would leave no room for calls.
    ForCalls,
    /// Nodes' calls are refused too.
    ForOwnWork,
    /// So are people's connections, and those that this process would make.
    ForRaft,
}

impl Headroom {
    /// The limit is read each time, since an operator may change it while the process runs.
    pub(super) fn at(socket: &impl AsRawFd) -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let left = limit.saturating_sub(socket.as_raw_fd() as u64 + 1);
        match left / (limit / 20).clamp(MIN_BAND, MAX_BAND) {
            0 => Self::ForRaft,
            1 => Self::ForOwnWork,
            2 => Self::ForCalls,
            3 => Self::Short,
            _ if left < limit / 4 => Self::Short,
            _ => Self::Ample,
        }
    }

    /// Whether a connection that has come in may keep its descriptor.
    pub(super) fn admits(self, precedence: Precedence) -> bool {
        self <= match precedence {
            Precedence::Replica => Self::ForRaft,
            Precedence::Person => Self::ForOwnWork,
            Precedence::Node => Self::ForCalls,
            Precedence::BusySession | Precedence::IdleSession => Self::Short,
        }
    }
}
