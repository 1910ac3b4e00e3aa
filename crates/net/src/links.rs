//! What a process's connections have lately found out, for those who must decide whether to go on
//! waiting, and what to blame.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

const BACKLOG_LASTS: Duration = Duration::from_secs(1);
/// Longer than any pause between a caller's tries.
const REFUSAL_LASTS: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Links {
    /// When each peer was last seen to be sending or taking bulk data, with more to come.
    backlogged: Mutex<BTreeMap<SocketAddr, Instant>>,
    /// When a node last said that it has too many connections.
    crowded_out: Mutex<Option<Instant>>,
    /// See [`Network::set_slack`](crate::Network::set_slack).
    pub slack: Mutex<Duration>,
}

impl Links {
    pub fn note_backlog(&self, peer: SocketAddr) {
        let mut backlogged = self.backlogged.lock();
        backlogged.retain(|_, at| at.elapsed() < BACKLOG_LASTS);
        backlogged.insert(peer, Instant::now());
    }

    pub fn is_backlogged(&self, peer: SocketAddr) -> bool {
        self.backlogged.lock().get(&peer).is_some_and(|at| at.elapsed() < BACKLOG_LASTS)
    }

    pub fn backlog_count(&self) -> usize {
        self.backlogged.lock().values().filter(|at| at.elapsed() < BACKLOG_LASTS).count()
    }

    pub fn note_crowded_out(&self) {
        *self.crowded_out.lock() = Some(Instant::now());
    }

    pub fn is_crowded_out(&self) -> bool {
        self.crowded_out.lock().is_some_and(|at| at.elapsed() < REFUSAL_LASTS)
    }
}
