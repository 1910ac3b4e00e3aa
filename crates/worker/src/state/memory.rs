//! Keeps a node's attempts within its memory, by evicting some when they outgrow it.
//!
//! Tasks declare far more memory than they use, so only what they use is counted. An evicted
//! attempt starts again from its spec, and first waits to reserve as much as it was seen to need.
//! An attempt that has started never waits for memory, so memory cannot cause a deadlock.
//!
//! Only users who have more than an equal share lose attempts. Some attempts would never finish if
//! they could always be evicted: a user's last one that does not wait for others and the oldest at each
//! depth of the parents that cannot be parked. For their sake the node goes
//! over its memory by up to a quarter. Beyond that, the user who has most loses even those.
//! A task that keeps losing gets a turn (`memory_turn.rs`), and one that a fault has displaced is reinstated.

use std::{cmp::Reverse, collections::BTreeMap};

use kiln_protocol::events::Action;
use kiln_types::AttemptId;

use super::{AttemptState, WorkerState};

/// What one attempt makes the node hold, besides the outcomes in its mailbox.
#[derive(Default)]
pub(crate) struct Footprint {
    /// Its guest, with the tables and the log that count against the task's limit.
    pub(crate) guest_bytes: u64,
    /// The memory that has been reserved for its guest to grow into.
    pub(crate) reserved_bytes: u64,
    /// What it has written that is not on a disk yet.
    pub(crate) buffered_bytes: u64,
    pub(crate) spec_bytes: u64,
    pub(crate) marker_bytes: u64,
}

impl AttemptState {
    pub(crate) fn memory_bytes(&self) -> u64 {
        let Footprint { guest_bytes, reserved_bytes, buffered_bytes, spec_bytes, marker_bytes } =
            self.footprint;
        guest_bytes.max(reserved_bytes)
            + buffered_bytes
            + spec_bytes
            + marker_bytes
            + self.ended.size_bytes()
    }

    pub(super) fn has_only_spec(&self) -> bool {
        !self.started
            && self.memory_bytes() == self.footprint.spec_bytes + self.footprint.marker_bytes
    }

    /// Whether it waits for other tasks, or will once it has caught up with an earlier attempt.
    pub(super) fn has_open_tasks(&self) -> bool {
        self.is_catching_up || self.awaits_any()
    }
}

pub(crate) struct MemoryUsage {
    pub(crate) used_bytes: u64,
    pub(super) capacity_bytes: u64,
}

impl MemoryUsage {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self { used_bytes: 0, capacity_bytes }
    }

    fn excess_bytes(&self) -> u64 {
        self.used_bytes.saturating_sub(self.capacity_bytes)
    }

    fn is_over_hard_limit(&self) -> bool {
        self.used_bytes > self.hard_limit_bytes()
    }

    pub(super) fn hard_limit_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_add(self.capacity_bytes / 4)
    }
}

/// One user's attempts, youngest first.
type Attempts<'a> = Vec<(AttemptId, &'a AttemptState)>;

fn total_bytes(attempts: &[(AttemptId, &AttemptState)]) -> u64 {
    attempts.iter().map(|(_, record)| record.memory_bytes()).sum()
}

impl WorkerState {
    /// Applies `change` to an attempt, and updates the node's total. Every change of an attempt's
    /// memory must go through here.
    pub(crate) fn resize<T>(
        &mut self,
        id: AttemptId,
        change: impl FnOnce(&mut AttemptState) -> T,
    ) -> Option<T> {
        let record = self.attempts.get_mut(&id)?;
        self.memory.used_bytes -= record.memory_bytes();
        let value = change(record);
        self.memory.used_bytes += record.memory_bytes();
        Some(value)
    }

    pub(crate) fn reclaim_memory(&mut self) {
        while let Some(victim) = self.memory_victim() {
            self.evict_for_memory(victim);
        }
    }

    /// Reserves memory for an attempt that has not started, and returns whether it could. Other
    /// attempts are evicted for it only if they would have been had it grown to that size.
    pub(crate) fn reserve_memory(&mut self, id: AttemptId, size_bytes: u64) -> bool {
        self.resize(id, |record| record.footprint.reserved_bytes = size_bytes);
        while let Some(victim) = self.memory_victim() {
            if victim == id {
                self.resize(id, |it| (it.footprint.reserved_bytes, it.pass) = (0, None));
                return false;
            }
            self.evict_for_memory(victim);
        }
        true
    }

    /// Makes a displaced leaf its user's oldest, if evicting their other leaves would make room for it.
    /// Those may never end until it has run. Returns whether it has done so.
    pub(crate) fn reinstate(&mut self, id: AttemptId, size_bytes: u64, displacement: u8) -> bool {
        let Some(record) = self.attempts.get(&id).filter(|it| !it.has_open_tasks()) else {
            return false;
        };
        let is_sibling = |it: &&AttemptState| {
            it.user == record.user && !it.has_open_tasks() && !it.has_only_spec()
        };
        let siblings = self.attempts.values().filter(is_sibling);
        let freed_bytes: u64 = siblings.map(AttemptState::memory_bytes).sum();
        if freed_bytes == 0 || self.lacking_bytes(size_bytes) > freed_bytes {
            return false;
        }
        self.arrivals += 1;
        let rank = -(self.arrivals as i64);
        self.attempts
            .entry(id)
            .and_modify(|it| (it.eviction_rank, it.displacement) = (rank, displacement));
        self.send_event(id, Action::Reinstated);
        true
    }

    pub(super) fn evict_for_memory(&mut self, id: AttemptId) {
        let Footprint { guest_bytes, reserved_bytes, .. } = self.attempts[&id].footprint;
        // A task in its turn first gives up what it has reserved and not used, which may be enough.
        if reserved_bytes > guest_bytes && self.spared_for_turn() == Some(id) {
            self.resize(id, |record| record.footprint.reserved_bytes = 0);
            return;
        }
        let memory_bytes = guest_bytes.max(1);
        tracing::info!(attempt = %id, memory_bytes, "evicting an attempt to free memory");
        let action = self.park_action(id).unwrap_or(Action::Evict { memory_bytes });
        if let Some(by) = self.displacer_of(id) {
            self.send_event(id, Action::Displaced(by.saturating_add(1)));
        }
        self.note_eviction(id);
        self.end_attempt(id, action);
    }

    /// The displacement of a reinstated attempt that has been put ahead of this leaf. That one may be
    /// the one that never ends, so this must be reinstated in its turn, after a longer wait.
    fn displacer_of(&self, id: AttemptId) -> Option<u8> {
        let victim = self.attempts.get(&id).filter(|it| it.started && !it.has_open_tasks())?;
        let came_first = |it: &&AttemptState| {
            it.user == victim.user
                && it.displacement > 0
                && it.eviction_rank < victim.eviction_rank
                && it.eviction_rank.unsigned_abs() > victim.arrival
        };
        let by = self.attempts.values().filter(came_first).map(|it| it.displacement).max()?;
        Some(by.max(victim.displacement))
    }

    fn memory_victim(&self) -> Option<AttemptId> {
        if let Some(newcomer) = self.newcomer_in_the_way() {
            return Some(newcomer);
        }
        let (spared, is_over_hard_limit) =
            (self.spared_for_turn(), self.memory.is_over_hard_limit());
        if self.memory.excess_bytes() == 0 || spared.is_some() && !is_over_hard_limit {
            return None;
        }
        // To evict an attempt that has only its spec frees next to nothing, and it comes straight
        // back. So those are left out, while they fit in what the node may go over by.
        let bare = self.attempts.values().filter(|it| it.has_only_spec());
        let bare_bytes: u64 = bare.map(AttemptState::memory_bytes).sum();
        let spares_bare = bare_bytes <= self.memory.capacity_bytes / 8;
        if spares_bare && self.memory.excess_bytes() <= bare_bytes {
            return None;
        }
        let mut by_user = BTreeMap::<u64, Attempts>::new();
        let candidates = self.attempts.iter().filter(|&(&id, _)| Some(id) != spared);
        for (&id, record) in candidates.filter(|it| !(spares_bare && it.1.has_only_spec())) {
            by_user.entry(record.user).or_default().push((id, record));
        }
        // A user's turn costs their own other attempts before anyone else's.
        if let Some(own) = spared.and_then(|id| by_user.get_mut(&self.attempts[&id].user)) {
            own.sort_by_key(|(_, record)| Reverse(record.eviction_rank));
            return self.expendable(own).or_else(|| last_resort(own));
        }
        let user_count = by_user.len() + usize::from(spared.is_some());
        let share_bytes = self.memory.capacity_bytes / user_count.max(1) as u64;
        let mut users: Vec<_> = by_user.into_values().collect();
        users.retain(|attempts| total_bytes(attempts) > share_bytes);
        users.iter_mut().for_each(|it| it.sort_by_key(|(_, record)| Reverse(record.eviction_rank)));
        users.sort_by_cached_key(|it| Reverse((total_bytes(it), it[0].1.arrival)));
        let expendable = users.iter().find_map(|attempts| self.expendable(attempts));
        // Not even a turn costs a user who is within their share an attempt.
        expendable.or_else(|| last_resort(users.first().filter(|_| is_over_hard_limit)?)).or(spared)
    }

    /// Which of one user's attempts to evict, if any can be without endangering progress. Parents
    /// are preferred if evicting them frees enough, since they may hold memory that their own
    /// children need.
    fn expendable(&self, attempts: &Attempts) -> Option<AttemptId> {
        let (parents, leaves) = parents_and_leaves(attempts);
        if leaves.len() > 1 && total_bytes(&parents) < self.memory.excess_bytes() {
            return Some(leaves[0].0);
        }
        let (waiting, mut active): (Attempts, Attempts) =
            parents.into_iter().partition(|(_, record)| record.waits_without_timer());
        let parkable = waiting.iter().filter(|&&(id, _)| self.is_caught_up(id));
        let largest = parkable.max_by_key(|(_, record)| record.memory_bytes());
        // A parent at any depth may be the one whose timer must fire before the rest can end.
        active.sort_by_key(|(_, record)| Reverse(record.seniority()));
        let junior = active.windows(2).find(|pair| pair[0].1.depth == pair[1].1.depth);
        largest.or(junior.map(|pair| &pair[0])).map(|&(id, _)| id)
    }
}

fn parents_and_leaves<'a>(attempts: &Attempts<'a>) -> (Attempts<'a>, Attempts<'a>) {
    attempts.iter().partition(|(_, record)| record.has_open_tasks())
}

/// Which attempt goes when none is expendable. All leaves but one go before any parent, which they may
/// be waiting for.
fn last_resort(attempts: &Attempts) -> Option<AttemptId> {
    let (parents, leaves) = parents_and_leaves(attempts);
    let junior = parents.iter().max_by_key(|(_, record)| record.seniority());
    let spare_leaf = leaves.first().filter(|_| leaves.len() > 1);
    spare_leaf.or(junior).or(attempts.first()).map(|&(id, _)| id)
}
