//! Limits the number of waiting parents on a node. Over the limit, the user who has most loses the
//! parent that has waited longest. That parent is *parked*: its guest is dropped, and it starts
//! again from its spec when a task that it waits for ends.
//!
//! A cap that made new guests wait instead could deadlock, since they may be the very children that
//! the waiting parents need.
//!
//! A parent that waits with a timeout of its node's cannot be parked, since the ledger would not know when to
//! wake it. Such parents have a limit of their own, and the youngest is evicted first, so that the oldest can finish.
//!
//! These limits add up to more guests than the sandbox can hold, and suspended or idle guests need
//! instances too. So when the sandbox is nearly full, the user who has most guests loses some, of
//! any kind.

use std::{cmp::Reverse, collections::BTreeMap};

use kiln_protocol::events::Action;
use kiln_types::AttemptId;

use super::{AttemptState, Awaited, WorkerState};

/// How many parents in a queue are examined to find one that can be evicted now.
const CANDIDATES: usize = 64;
/// How many guests the sandbox can hold besides `max_waiting_guests`.
const SPARE_GUESTS: usize = 1_000;
/// When the sandbox has room for only this many more guests, this many are evicted. An attempt that
/// found the sandbox full would have to wait while holding its slot.
const EVICTION_BATCH: usize = 64;

/// How many guests a node's sandbox must be able to hold at once.
pub fn max_guests(max_waiting_guests: usize) -> usize {
    max_waiting_guests + SPARE_GUESTS
}

/// The attempts that are waiting for other tasks, grouped by what evicting them would cost.
pub(crate) struct WaitingParents {
    /// Parents that lose nothing by restarting, in the order in which they began to wait.
    cheap: ParentQueues,
    /// Parents that wait with a timeout, in order of [`AttemptState::seniority`].
    timed: ParentQueues,
    arrivals: u64,
    max_count: usize,
}

/// How an attempt waits for other tasks.
#[derive(Clone, Copy)]
pub(crate) struct WaitState {
    position: u64,
    has_timer: bool,
}

impl WaitingParents {
    pub(crate) fn new(max_count: usize) -> Self {
        Self {
            cheap: ParentQueues::default(),
            timed: ParentQueues::default(),
            arrivals: 0,
            max_count,
        }
    }
}

impl AttemptState {
    /// The least is evicted last: the one nearest its job's root, and then the oldest. So a parent that
    /// has restarted is not put out for its own descendants.
    pub(super) fn seniority(&self) -> u64 {
        u64::from(self.depth.min(u16::MAX.into())) << 48 | self.arrival
    }

    pub(crate) fn waits_without_timer(&self) -> bool {
        self.waiting.is_some_and(|wait| !wait.has_timer)
    }

    /// Whether it waits for a task, and not only for timers.
    pub(crate) fn waits_for_tasks(&self) -> bool {
        self.waits_without_timer() && !self.open.is_empty()
    }
}

impl WorkerState {
    pub(crate) fn begin_waiting(&mut self, id: AttemptId, has_timer: bool) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        if record.waiting.is_none() && record.awaits_any() {
            self.waiting_parents.arrivals += 1;
            record.waiting = Some(WaitState { position: self.waiting_parents.arrivals, has_timer });
            let WaitingParents { timed, cheap, arrivals, .. } = &mut self.waiting_parents;
            match has_timer {
                true => timed.insert(record.user, record.seniority(), id),
                false => cheap.insert(record.user, *arrivals, id),
            }
            self.evict();
        }
    }

    pub(crate) fn stop_waiting(&mut self, id: AttemptId) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        if let Some(WaitState { position, .. }) = record.waiting.take() {
            self.waiting_parents.cheap.remove(record.user, position);
            self.waiting_parents.timed.remove(record.user, record.seniority());
        }
    }

    /// Brings the node within its limits on waiting parents and on memory.
    pub(crate) fn evict(&mut self) {
        while let Some(id) = self.surplus_waiter() {
            self.park_or_release(id);
        }
        self.reclaim_memory();
    }

    /// Records whether an attempt has a guest, and evicts guests if the sandbox is nearly full.
    pub(crate) fn set_has_guest(&mut self, id: AttemptId, has_guest: bool) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        self.guest_count -= usize::from(std::mem::replace(&mut record.has_guest, has_guest));
        self.guest_count += usize::from(has_guest);
        if self.guest_count > max_guests(self.waiting_parents.max_count) - EVICTION_BATCH {
            self.surplus_guests().into_iter().for_each(|id| self.park_or_release(id));
        }
    }

    fn park_or_release(&mut self, id: AttemptId) {
        self.end_attempt(id, self.park_action(id).unwrap_or(Action::Release));
    }

    /// The event that parks the attempt, if it can be parked. The ledger wakes a task
    /// for its timers, but knows nothing of a wait's timeout, and cannot send a reserved child.
    pub(crate) fn park_action(&self, id: AttemptId) -> Option<Action> {
        let may_park = |it: &&AttemptState| it.waits_without_timer() && it.reserved.is_empty();
        let AttemptState { open, deadline, .. } = self.attempts.get(&id).filter(may_park)?;
        let others: Vec<_> =
            open.iter().filter(|it| *it.1 != Awaited::Child).map(|it| *it.0).collect();
        let open_children = (open.len() - others.len()) as u32;
        Some(Action::Park { open_children, others, deadline: *deadline })
    }

    /// The next parent to evict, if there are too many. A parent whose spawns or watches are
    /// unanswered is skipped: it may be about to hear of finished tasks, and evicting it now could
    /// keep it from ever making progress.
    fn surplus_waiter(&self) -> Option<AttemptId> {
        let WaitingParents { cheap, timed, max_count, .. } = &self.waiting_parents;
        let mut candidates = (cheap.surplus(*max_count).take(CANDIDATES))
            .chain(timed.youngest_surplus(1.max(*max_count)));
        candidates.find(|&id| self.is_caught_up(id))
    }

    /// The guests to evict when the sandbox is nearly full. Parents are chosen before the guests
    /// that they may be waiting for, and the cheapest to restart first. Among equals the most junior
    /// is chosen, so that the rest can finish.
    fn surplus_guests(&self) -> Vec<AttemptId> {
        let mut by_user = BTreeMap::<u64, Vec<_>>::new();
        for (&id, record) in self.attempts.iter().filter(|(_, record)| record.has_guest) {
            by_user.entry(record.user).or_default().push((id, record));
        }
        let mut guests = by_user.into_values().max_by_key(Vec::len).unwrap_or_default();
        guests.retain(|&(id, _)| self.slots.held_time(id).1.is_none());
        guests.sort_by_cached_key(|&(id, record)| {
            let is_parent = record.waiting.is_some() && self.is_caught_up(id);
            let is_cheap = record.waits_without_timer();
            Reverse((is_parent, is_cheap, record.seniority()))
        });
        guests.into_iter().take(EVICTION_BATCH).map(|(id, _)| id).collect()
    }
}

/// One kind of waiting parent, in a queue for each user.
#[derive(Default)]
struct ParentQueues {
    by_user: BTreeMap<u64, BTreeMap<u64, AttemptId>>,
    count: usize,
}

impl ParentQueues {
    fn insert(&mut self, user: u64, position: u64, id: AttemptId) {
        self.count +=
            usize::from(self.by_user.entry(user).or_default().insert(position, id).is_none());
    }

    fn remove(&mut self, user: u64, position: u64) {
        let Some(queue) = self.by_user.get_mut(&user) else { return };
        self.count -= usize::from(queue.remove(&position).is_some());
        if queue.is_empty() {
            self.by_user.remove(&user);
        }
    }

    /// A user's oldest goes only if it is their last, or else none might ever outlast its timer.
    fn youngest_surplus(&self, max_count: usize) -> impl Iterator<Item = AttemptId> {
        let younger_count = self.surplus(max_count).skip(1).take(CANDIDATES).count();
        let count = self.count.saturating_sub(max_count).min(younger_count.max(1));
        self.surplus(max_count).rev().take(count)
    }

    /// The longest queue, if all together hold more than `max_count`. A tie goes to the queue with
    /// the newest entry, so that two users with one waiting parent each do not evict each other in
    /// turn.
    fn surplus(&self, max_count: usize) -> impl DoubleEndedIterator<Item = AttemptId> {
        let queues =
            self.by_user.values().take(if self.count > max_count { usize::MAX } else { 0 });
        let longest = queues.max_by_key(|queue| (queue.len(), queue.keys().next_back()));
        longest.into_iter().flat_map(|queue| queue.values().copied())
    }
}
