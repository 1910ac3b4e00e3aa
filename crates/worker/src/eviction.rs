//! A node keeps only so many waiting parents in memory. The one that has waited longest is parked:
//! its guest is dropped, and it starts again from its spec when something that it waits for ends.
//!
//! A cap that made new guests wait instead could deadlock, since they may be the very children that
//! the waiting parents need.

use std::collections::BTreeMap;

use kiln_ledger::Action;
use kiln_types::AttemptId;

use crate::board::Board;

/// How far down the line to look for a parent that can be evicted yet.
const CANDIDATES: usize = 64;

pub(crate) struct Waiters {
    /// In the order that they began to wait, each with whether it has set a timer.
    line: BTreeMap<u64, (AttemptId, bool)>,
    arrivals: u64,
    max_count: usize,
    /// Of all guests, waiting or not.
    memory_bytes: u64,
    max_memory_bytes: u64,
}

impl Waiters {
    pub(crate) fn new(max_count: usize, max_memory_bytes: u64) -> Self {
        Self { line: BTreeMap::new(), arrivals: 0, max_count, memory_bytes: 0, max_memory_bytes }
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
            self.waiters.line.insert(self.waiters.arrivals, (id, has_timer));
            self.evict();
        }
    }

    pub(crate) fn stop_waiting(&mut self, id: AttemptId) {
        if let Some(place) = self.attempts.get_mut(&id).and_then(|record| record.waiting.take()) {
            self.waiters.line.remove(&place);
        }
    }

    pub(crate) fn set_memory(&mut self, id: AttemptId, memory_bytes: u64) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        self.waiters.memory_bytes -= std::mem::replace(&mut record.memory_bytes, memory_bytes);
        self.waiters.memory_bytes += memory_bytes;
        self.slots.memory_is_full = self.waiters.memory_is_full();
    }

    pub(crate) fn evict(&mut self) {
        while (self.waiters.line.len() > self.waiters.max_count || self.waiters.memory_is_full())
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
        let mut oldest: Vec<_> = self.waiters.line.values().take(CANDIDATES).copied().collect();
        oldest.sort_by_key(|&(_, has_timer)| has_timer);
        oldest.into_iter().find(|&(id, _)| self.attempts[&id].last_act <= self.link_of(id).applied)
    }
}
