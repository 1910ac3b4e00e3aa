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

/// It is read each time, since an operator may change it while the process runs.
pub(super) fn limit() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Whether `newest` was one of the process's last descriptors, which no call may take.
pub(super) fn is_in_reserve(newest: &impl AsRawFd) -> bool {
    Headroom::at(newest) == Headroom::ForRaft
}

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
    /// So are people's connections, and the calls that this process would make. This takes two bands, since
    /// strangers may be in one until they have said who they are.
    ForRaft,
}

impl Headroom {
    pub(super) fn at(socket: &impl AsRawFd) -> Self {
        let limit = limit();
        let left = limit.saturating_sub(socket.as_raw_fd() as u64 + 1);
        match left / (limit / 20).clamp(MIN_BAND, MAX_BAND) {
            0 | 1 => Self::ForRaft,
            2 => Self::ForOwnWork,
            3 => Self::ForCalls,
            4 => Self::Short,
            _ if left < limit / 4 => Self::Short,
            _ => Self::Ample,
        }
    }

    /// Whether a connection that has come in may keep its descriptor.
    pub(super) fn admits(self, precedence: Precedence) -> bool {
        self <= match precedence {
            Precedence::Replica => Self::ForRaft,
            Precedence::Person => Self::ForOwnWork,
            Precedence::Node | Precedence::Express => Self::ForCalls,
            Precedence::BusySession | Precedence::IdleSession => Self::Short,
        }
    }
}
