//! The rule for progress, for memory: a task that is put out again and again gets a *turn*.
//!
//! First the node makes room. Attempts that it already had are left to end, and newer ones are kept to what
//! the task will leave, which is at least a quarter of the node's memory. Then the task runs, and is evicted only
//! for a user who is within their share. Such users lose no attempt to a turn, but may wait (`turn_gate.rs`).
//! If either part outlasts the turn, the task's next turn is twice as long. A node gives one turn at a time, and
//! rests for as long as that took, so that at least half of the time goes by users' shares.

use std::{collections::BTreeMap, time::Duration};

use kiln_protocol::events::Action;
use kiln_types::AttemptId;
use tokio::time::Instant;

use super::{AttemptState, WorkerState};

const FIRST_TURN: Duration = Duration::from_secs(5);
/// A parent's children are evicted for it only in the last moment of a turn that is at least this long.
const SHORTEST_EVICTING_TURN: Duration = Duration::from_secs(40);
const LAST_MOMENT: Duration = Duration::from_secs(1);
/// After a turn that another user has cut short, so that few of their jobs wait for the next.
const REST_AFTER_EVICTION: Duration = Duration::from_secs(10);
/// This makes a turn of several days.
const MAX_DOUBLINGS: u8 = 16;

#[derive(Default)]
pub(crate) struct MemoryTurns {
    pub(super) current: Option<Turn>,
    rests_until: Option<Instant>,
}

#[derive(Clone, Copy)]
pub(super) struct Turn {
    pub(super) id: AttemptId,
    pub(super) size_bytes: u64,
    /// The last attempt that arrived before it began.
    pub(super) last_arrival: u64,
    began: Instant,
    length: Duration,
    has_room_since: Option<Instant>,
}

impl Turn {
    /// Whether the turn may yet evict this attempt, which is below its task.
    pub(super) fn may_evict(&self, id: AttemptId, record: &AttemptState) -> bool {
        let task = self.id.task;
        self.length >= SHORTEST_EVICTING_TURN
            && (record.parent == Some(task)
                || task.is_root() && id.task.job == task.job && id != self.id)
    }
}

impl WorkerState {
    pub(crate) fn has_memory_turn(&self) -> bool {
        self.memory_turns.current.is_some()
    }

    /// Begins the attempt's turn if it can have one now, and says whether it has one. A task that
    /// only its user's other tasks are in the way of needs none, since it becomes their oldest. But those
    /// may be waiting for a parent.
    pub(crate) fn take_memory_turn(&mut self, id: AttemptId, size_bytes: u64, lost: u8) -> bool {
        let (now, turns) = (Instant::now(), &mut self.memory_turns);
        if turns.current.is_none()
            && turns.rests_until.is_none_or(|end| end <= now)
            && let Some(record) = self.attempts.get(&id)
            && (record.has_open_tasks() || self.attempts.values().any(|it| it.user != record.user))
        {
            turns.current = Some(Turn {
                id,
                size_bytes,
                last_arrival: self.arrivals,
                began: now,
                length: FIRST_TURN * (1 << lost.min(MAX_DOUBLINGS)),
                has_room_since: None,
            });
        }
        turns.current.is_some_and(|turn| turn.id == id)
    }

    /// Reserves the memory for the current turn, and returns whether it could. The task's own children
    /// may never end otherwise, so they are evicted if they outlast a long turn and that is enough. The
    /// next turn is then twice as long, so a child that does end is left long enough in the end.
    pub(crate) fn reserve_for_turn(&mut self) -> bool {
        let Some(turn @ Turn { id, size_bytes, .. }) = self.memory_turns.current else {
            return false;
        };
        let is_due = turn.began.elapsed() + LAST_MOMENT >= turn.length;
        let below = self.attempts.iter().filter(|&(&id, it)| is_due && turn.may_evict(id, it));
        let mut below = Vec::from_iter(below.map(|(&id, it)| (it.arrival, it.memory_bytes(), id)));
        if self.lacking_bytes(size_bytes) > below.iter().map(|&(_, bytes, _)| bytes).sum() {
            return false;
        }
        if self.lacking_bytes(size_bytes) > 0 {
            self.send_event(id, Action::OutlastedTurn);
        }
        below.sort();
        while self.lacking_bytes(size_bytes) > 0
            && let Some((.., youngest)) = below.pop()
        {
            self.evict_for_memory(youngest);
        }
        self.resize(id, |record| record.footprint.reserved_bytes = size_bytes);
        self.memory_turns.current = Some(Turn { has_room_since: Some(Instant::now()), ..turn });
        true
    }

    pub(super) fn lacking_bytes(&self, size_bytes: u64) -> u64 {
        (self.memory.used_bytes + size_bytes).saturating_sub(self.memory.hard_limit_bytes())
    }

    /// While room is being made, the attempt to evict if those that have come since take too much. What is
    /// left is for other users, so the turn's own user loses first, and then those who are over their share.
    pub(super) fn newcomer_in_the_way(&self) -> Option<AttemptId> {
        let turn = self.memory_turns.current.filter(|turn| turn.has_room_since.is_none())?;
        let newcomers = || self.attempts.iter().filter(|(_, it)| it.arrival > turn.last_arrival);
        let taken_bytes: u64 = newcomers().map(|(_, record)| record.memory_bytes()).sum();
        if taken_bytes + turn.size_bytes <= self.memory.hard_limit_bytes() {
            return None;
        }
        let mut by_user = BTreeMap::<u64, u64>::new();
        for (_, record) in newcomers().filter(|(_, record)| !record.has_only_spec()) {
            *by_user.entry(record.user).or_default() += record.memory_bytes();
        }
        let own = self.attempts.get(&turn.id)?.user;
        let over_share = self.users_over_share(own);
        by_user.retain(|user, _| *user == own || over_share.contains(user));
        let (user, _) = by_user.into_iter().max_by_key(|&(user, bytes)| (user == own, bytes))?;
        let of_user = newcomers().filter(|(_, it)| it.user == user && !it.has_only_spec());
        of_user.max_by_key(|(_, it)| (it.memory_bytes(), it.arrival)).map(|(&id, _)| id)
    }

    /// Who has more than an equal share, if `claimant` counts as having some too.
    fn users_over_share(&self, claimant: u64) -> Vec<u64> {
        let mut by_user = BTreeMap::from([(claimant, 0)]);
        for record in self.attempts.values().filter(|record| !record.has_only_spec()) {
            *by_user.entry(record.user).or_default() += record.memory_bytes();
        }
        let share_bytes = self.memory.capacity_bytes / by_user.len() as u64;
        by_user.into_iter().filter(|&(_, bytes)| bytes > share_bytes).map(|it| it.0).collect()
    }

    /// The attempt that runs in its turn, unless it has outgrown what it reserved or could be parked.
    pub(super) fn spared_for_turn(&self) -> Option<AttemptId> {
        let turn = self.memory_turns.current.filter(|turn| turn.has_room_since.is_some())?;
        let record = self.attempts.get(&turn.id)?;
        let is_within = record.footprint.guest_bytes <= turn.size_bytes
            && record.memory_bytes() <= self.memory.hard_limit_bytes();
        (is_within && !record.waits_without_timer()).then_some(turn.id)
    }

    /// Ends the current turn if its time is up. An attempt that has no room yet tries another node.
    pub(super) fn expire_memory_turn(&mut self) {
        let is_over =
            |turn: &Turn| turn.has_room_since.unwrap_or(turn.began).elapsed() > turn.length;
        let Some(turn) = self.memory_turns.current.filter(is_over) else { return };
        self.end_memory_turn(turn.id);
        self.send_event(turn.id, Action::OutlastedTurn);
        if turn.has_room_since.is_none() {
            self.end_attempt(turn.id, Action::Release);
        }
    }

    pub(super) fn note_eviction(&mut self, id: AttemptId) {
        if self.spared_for_turn() == Some(id)
            && let Some(turn) = self.memory_turns.current.take()
        {
            let rest = turn.began.elapsed().max(REST_AFTER_EVICTION);
            self.memory_turns.rests_until = Some(Instant::now() + rest);
        }
    }

    pub(crate) fn end_memory_turn(&mut self, id: AttemptId) {
        if let Some(turn) = self.memory_turns.current.take_if(|turn| turn.id == id) {
            self.memory_turns.rests_until = Some(Instant::now() + turn.began.elapsed());
            self.turn_gate.forgive_jumps(turn.began);
        }
    }
}
