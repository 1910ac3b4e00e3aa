//! How many silent nodes the leader calls at once, and whether the lack of an answer means anything.
//!
//! Thousands of nodes may be silent because they have gone, or because the leader or the whole farm is
//! overloaded. In the first case calls cost almost nothing, and all should go out at once. In the second each
//! costs a handshake, and is answered late. So calls go in batches, and behind each the leader calls a few
//! *witnesses*, which it knows to be alive. Only if they answer promptly does the batch count, and the next grow.

use std::{mem, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_protocol::{
    WhoLeads,
    session::{PROBE_TIMEOUT, RENEW_EVERY, SUSPECT_AFTER},
};
use tokio::time::{Instant, sleep};

use crate::leader::{Finished, LeaderIo, Sessions};

/// An answer that takes longer shows that the limit for calls is not safe.
pub(super) const PROMPT_WITHIN: Duration = Duration::from_millis(600);
/// Witnesses that answer within this have waited behind nothing.
const NO_QUEUE_WITHIN: Duration = Duration::from_millis(200);
const WITNESSES: usize = 4;
const USUAL_BATCH: usize = 64;
const LEAST_BATCH: usize = 4;
/// However much the leader has spent on calls, it sends the least batch this often.
const LEAST_BATCH_EVERY: Duration = Duration::from_millis(500);
/// Calls that are answered are wasted handshakes, on the leader's own thread. It pays for one in this time, and
/// may run ahead by as many as two relays have nodes.
const TIME_PER_ANSWER: Duration = Duration::from_millis(25);
const ANSWERS_AHEAD: u32 = 300;

pub(super) struct Pace {
    batch_size: usize,
    taken_count: usize,
    answer_count: usize,
    awaits_witnesses: bool,
    batch_began: Instant,
    /// When the answers so far will have been paid for.
    paid_at: Instant,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            batch_size: USUAL_BATCH,
            taken_count: 0,
            answer_count: 0,
            awaits_witnesses: false,
            batch_began: Instant::now(),
            paid_at: Instant::now(),
        }
    }
}

impl Pace {
    /// How many more calls may begin in this tick.
    pub(super) fn room(&self) -> usize {
        let now = Instant::now();
        let size = match self.paid_at > now + TIME_PER_ANSWER * ANSWERS_AHEAD {
            _ if self.awaits_witnesses => 0,
            true if now < self.batch_began + LEAST_BATCH_EVERY => 0,
            true => LEAST_BATCH,
            false => self.batch_size,
        };
        size.saturating_sub(self.taken_count)
    }

    /// Returns how many of `wanted_count` calls may begin in this tick, and counts them.
    pub(super) fn take(&mut self, wanted_count: usize) -> usize {
        let count = wanted_count.min(self.room());
        self.taken_count += count;
        count
    }

    /// Calls the witnesses, if any calls have begun in this tick. The leader gets a [`Finished::Witnesses`].
    pub(super) fn end_batch(&mut self, io: &LeaderIo, sessions: &Sessions, began: Instant) {
        if self.taken_count == 0 || mem::replace(&mut self.awaits_witnesses, true) {
            return;
        }
        self.batch_began = began;
        // They must need a handshake, as the others do.
        let (network, witnesses) =
            (io.leaders.network().with_own_connections(), witnesses(io, sessions));
        io.spawn(async move {
            let needed_count = witnesses.len().div_ceil(2);
            let calls = FuturesUnordered::from_iter(
                witnesses.iter().map(|&it| network.call(it, &WhoLeads)),
            );
            // Even a call that fails promptly shows that this process is keeping up.
            calls.take(needed_count).take_until(sleep(PROBE_TIMEOUT)).count().await;
            Finished::Witnesses { began, took: began.elapsed() }
        });
    }

    /// A silent node has answered a call.
    pub(super) fn on_answered(&mut self) {
        self.answer_count += 1;
        self.pay_for(1);
    }

    fn pay_for(&mut self, answer_count: u32) {
        self.paid_at = self.paid_at.max(Instant::now()) + TIME_PER_ANSWER * answer_count;
    }

    pub(super) fn on_witnesses(&mut self, took: Duration) {
        let (taken_count, answer_count) =
            (mem::take(&mut self.taken_count), mem::take(&mut self.answer_count));
        self.awaits_witnesses = false;
        self.pay_for(WITNESSES as u32);
        let usual = USUAL_BATCH.min(2 * self.batch_size);
        self.batch_size = match took < NO_QUEUE_WITHIN {
            false => LEAST_BATCH.max(taken_count / 2),
            true if 2 * answer_count < taken_count => usual.max(4 * taken_count),
            true => usual,
        };
    }
}

/// The nodes that have spoken most recently, or the other replicas if none has.
fn witnesses(io: &LeaderIo, sessions: &Sessions) -> Vec<SocketAddr> {
    let deadline = Instant::now() + SUSPECT_AFTER;
    let heard = sessions.due_by(deadline).rev().take_while(|&(_, at)| deadline < at + RENEW_EVERY);
    let heard = heard.filter(|(it, _)| it.is_connected()).map(|(it, _)| it.node.address);
    let nodes = heard.chain(io.leadership.replica_addresses());
    nodes.filter(|&it| it != io.me.address).take(WITNESSES).collect()
}
