//! A node that has nothing to tell a leader shows that it is alive by a *pulse* to its relay. One pulse serves
//! all shards, and the relay tells each leader of all its nodes' pulses in one message.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;

use super::{Class, Relays};

/// A relay that has not answered a pulse by then may have failed.
const ANSWER_WITHIN: Duration = Duration::from_millis(400);
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// This is several times what a relay's nodes send in that time.
const MAX_REMEMBERED: usize = 8192;

/// What a node calls itself in its pulses. It proves nothing, so a pulse may only put a suspicion off.
type PulseName = [u8; 8];

/// The pulses that have lately come to this node, oldest first.
#[derive(Default)]
pub(super) struct Pulses {
    recent: VecDeque<(Instant, PulseName)>,
    count: u64,
}

impl Pulses {
    pub fn add(&mut self, name: PulseName) {
        self.forget_old();
        self.recent.push_back((Instant::now(), name));
        self.count += 1;
    }

    fn forget_old(&mut self) {
        let excess = self.recent.len().saturating_sub(MAX_REMEMBERED);
        let old_count = self.recent.partition_point(|(at, _)| at.elapsed() > REMEMBERED_FOR);
        self.recent.drain(..excess.max(old_count));
    }
}

impl Relays {
    /// Sends a pulse to the relay that carries this node's leases from `replica`, unless one has just gone there.
    /// Returns false if no relay does, or if that one has left the last pulse unanswered.
    pub fn pulse(&self, replica: SocketAddr, name: PulseName) -> bool {
        let way = self.ways().taken((replica, Class::Urgent)).filter(|&way| way != replica);
        let trunk = way.and_then(|relay| self.dialled(relay, Class::Urgent));
        trunk.is_some_and(|it| it.ping(|| Bytes::copy_from_slice(&name), ANSWER_WITHIN))
    }

    /// The nodes that have sent this one a pulse since the last call with the same `seen_count`. It is `None`
    /// if none has sent any lately.
    pub fn pulses_since(&self, seen_count: &mut u64) -> Option<Vec<PulseName>> {
        let mut pulses = self.0.pulses.lock();
        pulses.forget_old();
        let new_count = pulses.count - std::mem::replace(seen_count, pulses.count);
        let new = pulses.recent.iter().rev().take(new_count as usize).map(|&(_, name)| name);
        (!pulses.recent.is_empty()).then(|| new.collect())
    }
}
