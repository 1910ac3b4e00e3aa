//! A node keeps only so many waiting parents in memory. The one that has waited longest is parked:
//! its guest is dropped, and it starts again from its spec when something that it waits for ends.
//!
//! A cap that made new guests wait instead could deadlock, since they may be the very children that
//! the waiting parents need.
//!
//! A guest's timers start again with it. So those that have set one go last, and the *youngest*
//! first: the oldest stay until their timers fire, or none ever would.

use std::collections::{BTreeMap, BTreeSet};

use kiln_ledger::Action;
use kiln_types::AttemptId;
use tokio::time::Instant;

use crate::board::Board;

/// How far down the line to look for a parent that can be evicted yet.
const CANDIDATES: usize = 64;

pub(crate) struct Waiters {
    /// Those with no timer, in the order that they began to wait.
    line: BTreeMap<u64, AttemptId>,
    /// The others, in the order that they came to the node.
    timed: BTreeSet<(Instant, AttemptId)>,
    arrivals: u64,
    max_count: usize,
    /// Of all guests, waiting or not.
    memory_bytes: u64,
    max_memory_bytes: u64,
}

impl Waiters {
    pub(crate) fn new(max_count: usize, max_memory_bytes: u64) -> Self {
        let (line, timed) = Default::default();
        Self { line, timed, arrivals: 0, max_count, memory_bytes: 0, max_memory_bytes }
    }

    fn are_too_many(&self) -> bool {
        self.line.len() + self.timed.len() > self.max_count || self.memory_is_full()
    }

    fn memory_is_full(&self) -> bool {
        self.memory_bytes > self.max_memory_bytes
    }
}

impl Board {
    pub(crate) fn begin_waiting(&mut self, id: AttemptId, has_timer: bool) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        if record.waiting.is_none() && !record.open.is_empty() {
            self.waiters.arrivals += 1;
            record.waiting = Some(self.waiters.arrivals);
            match has_timer {
                true => _ = self.waiters.timed.insert((record.received, id)),
                false => _ = self.waiters.line.insert(self.waiters.arrivals, id),
            }
            self.evict();
        }
    }

    pub(crate) fn stop_waiting(&mut self, id: AttemptId) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        if let Some(place) = record.waiting.take() {
            self.waiters.line.remove(&place);
            self.waiters.timed.remove(&(record.received, id));
        }
    }

    pub(crate) fn set_memory(&mut self, id: AttemptId, memory_bytes: u64) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        self.waiters.memory_bytes -= std::mem::replace(&mut record.memory_bytes, memory_bytes);
        self.waiters.memory_bytes += memory_bytes;
        self.slots.memory_is_full = self.waiters.memory_is_full();
    }

    pub(crate) fn evict(&mut self) {
        while self.waiters.are_too_many()
            && let Some((id, has_timer)) = self.next_to_evict()
        {
            let open = &self.attempts[&id].open;
            let others: Vec<_> =
                open.iter().filter(|(_, child)| !**child).map(|it| *it.0).collect();
            let open_children = (open.len() - others.len()) as u32;
            // The ledger has no clock to wake a parked task by, so one with a timer just requeues.
            let action =
                if has_timer { Action::Release } else { Action::Park { open_children, others } };
            self.retire(id, action);
        }
    }

    /// A parent whose spawns are still on their way may be about to hear of finished children, and
    /// evicting it then could keep it from ever getting further.
    fn next_to_evict(&mut self) -> Option<(AttemptId, bool)> {
        let Waiters { line, timed, max_count, .. } = &self.waiters;
        let spared = if self.waiters.memory_is_full() { 1 } else { 1.max(*max_count) };
        let youngest = timed.iter().rev().take(timed.len().saturating_sub(spared));
        let mut candidates: Vec<_> =
            line.values().take(CANDIDATES).map(|&id| (id, false)).collect();
        candidates.extend(youngest.take(CANDIDATES).map(|&(_, id)| (id, true)));
        candidates
            .into_iter()
            .find(|&(id, _)| self.attempts[&id].last_act <= self.link_of(id).applied)
    }
}
