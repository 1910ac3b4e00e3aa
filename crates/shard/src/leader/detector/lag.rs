//! How far a leader's process is behind with what nodes have sent it.
//!
//! A node whose renewal waits in a socket, or whose handshake waits for its turn, has not been silent.
//! So deadlines are compared with the time up to which everything has been served, and not with the
//! present. Under a lasting overload a dead node is still found, only later by the length of the queue.

use std::{collections::VecDeque, time::Duration};

use kiln_net::Backlog;
use tokio::time::Instant;

use super::SPEAKS_AGAIN_WITHIN;
use crate::leader::{Sessions, sessions::Contact};

/// How long the oldest handshake had waited, at each recent tick.
#[derive(Default)]
pub(super) struct Lag(VecDeque<(Instant, Duration)>);

/// The leader has heard all that nodes sent before these times.
#[derive(Clone, Copy)]
pub(super) struct HeardUntil {
    with_session: Instant,
    without_session: Instant,
}

impl Lag {
    pub(super) fn measure(&mut self, backlog: &Backlog, now: Instant) -> HeardUntil {
        // A node whose turn has come must still finish its handshakes, and say hello.
        while self.0.pop_front_if(|(at, _)| *at + SPEAKS_AGAIN_WITHIN < now).is_some() {}
        self.0.push_back((now, now - backlog.handshakes.served_until().min(now)));
        let longest_wait = self.0.iter().map(|&(_, wait)| wait).max().unwrap_or_default();
        let with_session = backlog.reads.served_until().min(now);
        HeardUntil { with_session, without_session: with_session - longest_wait }
    }
}

impl HeardUntil {
    pub(super) fn until(&self, contact: &Contact) -> Instant {
        if contact.is_connected() { self.with_session } else { self.without_session }
    }

    /// The nodes that are within `time` of their deadlines, and those deadlines.
    pub(super) fn due_within(
        self,
        sessions: &Sessions,
        time: Duration,
    ) -> impl Iterator<Item = (&Contact, Instant)> {
        let due = sessions.due_by(self.with_session + time);
        due.filter(move |&(contact, deadline)| deadline <= self.until(contact) + time)
    }
}
