//! The worker's mutable state: its attempts, its slots and its outbox for each shard.

mod alarms;
mod bulk_window;
mod eviction;
mod lock;
mod mailbox;
mod memory;
mod memory_turn;
mod ordering;
mod outbox;
mod places;
#[cfg(test)]
mod tests;
mod turn_gate;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::{
    events::{Action, Commands},
    session::{NodeLoad, Start},
};
use kiln_types::{AttemptId, Outcome, ShardId, TaskId};
use tokio::sync::oneshot;

pub use self::eviction::max_guests;
use self::{
    eviction::{WaitState, WaitingParents},
    mailbox::Mailbox,
    memory::MemoryUsage,
    memory_turn::MemoryTurns,
    places::Places,
    turn_gate::{Pass, TurnGate},
};
pub(crate) use self::{
    lock::{RETRY_LOCK_AFTER, StateGuard, StateLock},
    mailbox::HeardEnd,
    memory::Footprint,
    ordering::Unsent,
    outbox::ShardOutbox,
};
use crate::{
    WorkerConfig,
    attempt::{Presence, Solitude},
    signal::AttemptSignal,
    slots::Slots,
};

pub(crate) const CHECK_QUEUE_EVERY: Duration = Duration::from_millis(50);
const CHECK_LEASES_EVERY: Duration = Duration::from_millis(500);
/// A parent that has held a slot for less than this is taken to be only spawning and joining.
const PARENT_COMPUTES_AFTER: Duration = Duration::from_millis(250);

pub(crate) struct WorkerState {
    /// The live attempts. An attempt is removed as soon as it is stopped.
    pub(crate) attempts: BTreeMap<AttemptId, AttemptState>,
    pub(crate) slots: Slots,
    pub(crate) places: Places,
    pub(crate) waiting_parents: WaitingParents,
    pub(crate) memory: MemoryUsage,
    memory_turns: MemoryTurns,
    turn_gate: TurnGate,
    pub(crate) solitude: Option<Solitude>,
    /// How many of the attempts have a guest instance in the sandbox.
    pub(crate) guest_count: usize,
    outboxes: Vec<ShardOutbox>,
    arrivals: u64,
}

/// What the worker tracks for one live attempt.
pub(crate) struct AttemptState {
    pub(crate) signal: Arc<AttemptSignal>,
    pub(crate) user: u64,
    /// Its sequence number in the order in which attempts arrived.
    pub(crate) arrival: u64,
    /// Of a user's leaves, the one with the highest is evicted first.
    eviction_rank: i64,
    /// If it has been reinstated, the displacement that it had.
    displacement: u8,
    /// How it has been let in during another's turn at memory, if it has.
    pass: Option<Pass>,
    pub(crate) started: bool,
    pub(crate) has_guest: bool,
    is_parent: bool,
    pub(crate) presence: Presence,
    parent: Option<TaskId>,
    depth: u32,
    /// Whether earlier attempts left children that have not ended, and it has yet to spawn.
    is_catching_up: bool,
    /// Whether it has tried to reserve memory, and has yet to get it.
    pub(crate) awaits_memory: bool,
    /// Whether its outcome may depend on circumstances, and so must not be reused.
    pub(crate) is_tainted: bool,
    /// Whom to tell if its outcome is accepted.
    pub(crate) on_accepted: Vec<oneshot::Sender<()>>,
    /// The tasks that it waits for.
    pub(crate) open: BTreeMap<TaskId, Awaited>,
    /// While it waits, when its earliest timer is due by the shard's clock.
    deadline: Option<Duration>,
    /// The time for which it has set its task's alarm, until that has come.
    alarm: Option<Duration>,
    /// Outcomes that it has not collected.
    pub(crate) ended: Mailbox,
    /// Its events that wait behind a child which has yet to be sent.
    pub(crate) unsent: VecDeque<Unsent>,
    /// The children that it has reserved and has yet to send, each with its commands up to that spawn.
    reserved: BTreeMap<TaskId, Commands>,
    /// The commands that have reached the outbox.
    pub(crate) commands: Commands,
    /// The outbox's sequence numbers for its latest event, command and watch.
    last_event: u64,
    last_command: u64,
    last_watch: u64,
    pub(crate) footprint: Footprint,
    /// Set while it is one of the [`WaitingParents`].
    pub(crate) waiting: Option<WaitState>,
}

/// What an attempt waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Awaited {
    Child,
    /// A task from its arguments.
    Given,
}

impl AttemptState {
    /// Whether it waits for a task or a timer.
    pub(crate) fn awaits_any(&self) -> bool {
        !self.open.is_empty() || self.deadline.is_some()
    }
}

impl WorkerState {
    pub(crate) fn new(config: &WorkerConfig, shard_count: u16) -> Self {
        Self {
            attempts: BTreeMap::new(),
            slots: Slots::new(config.info.slots),
            places: Places::new(shard_count, u64::from_le_bytes(config.info.node.id.0)),
            waiting_parents: WaitingParents::new(config.max_waiting_guests),
            memory: MemoryUsage::new(config.info.memory_bytes),
            memory_turns: MemoryTurns::default(),
            turn_gate: TurnGate::default(),
            solitude: None,
            guest_count: 0,
            arrivals: 0,
            outboxes: ShardId::all(shard_count).map(|_| ShardOutbox::default()).collect(),
        }
    }

    pub(crate) fn outbox(&mut self, shard: ShardId) -> &mut ShardOutbox {
        &mut self.outboxes[usize::from(shard.0)]
    }

    pub(crate) fn shard_of(&self, attempt: AttemptId) -> ShardId {
        attempt.task.job.shard(self.outboxes.len() as u16)
    }

    pub(crate) fn outbox_of(&mut self, attempt: AttemptId) -> &mut ShardOutbox {
        self.outbox(self.shard_of(attempt))
    }

    /// How often [`Self::housekeep`] must run, or `None` if there is nothing to do until an attempt
    /// arrives.
    pub(crate) fn housekeeping_period(&self) -> Option<Duration> {
        if self.slots.needs_frequent_checks() {
            return Some(CHECK_QUEUE_EVERY);
        }
        (!self.attempts.is_empty()).then_some(CHECK_LEASES_EVERY)
    }

    /// Offers any new room, and wakes the sessions whose leaders want to hear of the new load.
    pub(crate) fn load_changed(&mut self) {
        let shard_count = self.outboxes.len() as u16;
        let freed_by = self.slots.last_to_leave.map(|job| job.shard(shard_count));
        self.places.settle(|| self.slots.room(), freed_by);
        for shard in ShardId::all(shard_count) {
            self.outbox(shard).needs_wake |= self.wants_load(shard);
        }
    }

    /// Whether to report a change of load at once, and not with the next renewal. That is so for a leader
    /// with a backlog or a place, and for one that is sending work unless it knows that most slots are free.
    /// One that may send work without asking must hear when it no longer may.
    pub(crate) fn wants_load(&self, shard: ShardId) -> bool {
        let ShardOutbox { is_sending_work, believed_free, .. } =
            self.outboxes[usize::from(shard.0)];
        let free = self.slots.free() - self.places.kept_from(shard);
        self.places.is_in_use(shard)
            || is_sending_work && !self.slots.are_most(free.min(believed_free))
            || believed_free > 0 && (free <= 0 || self.places.spare(&self.slots) == 0)
    }

    pub(crate) fn load_for(&self, shard: ShardId, starts_seen: u64) -> NodeLoad {
        NodeLoad { starts_seen, ..self.places.load_for(shard, &self.slots) }
    }

    /// The shard's leaves that should move, if there is a better place for them.
    pub(crate) fn stranded(&self, shard: ShardId) -> Vec<AttemptId> {
        let is_leaf = |id: &AttemptId| self.attempts.get(id).is_some_and(|it| !it.is_parent);
        self.slots.stranded().filter(|&id| self.shard_of(id) == shard).filter(is_leaf).collect()
    }

    /// Registers an attempt that a leader has assigned to this node.
    pub(crate) fn admit(&mut self, start: &Start) -> Arc<AttemptSignal> {
        let (id, signal) = (start.attempt, Arc::<AttemptSignal>::default());
        let was_kept = self.places.on_start(self.shard_of(id), id.task, start.share_rank);
        let has_slot = self.slots.free() > 0 || was_kept && self.slots.queue_target() == 0;
        self.slots.admit(id, signal.clone(), start.share_rank);
        if has_slot {
            self.slots.mark_promised(id);
        }
        self.slots.set_expected_path(id, start.hint.path.into());
        self.slots.set_urgency(id, &start.hint);
        self.slots.set_depth(id, start.depth);
        self.slots.set_cores(id, kiln_command::cores_of(&start.spec) as usize);
        self.slots.set_is_parent(id, start.has_open_children);
        if start.has_open_children || start.is_overdue {
            self.slots.mark_resuming(id);
        }
        self.arrivals += 1;
        let record = AttemptState {
            signal: signal.clone(),
            user: start.share_rank.user,
            arrival: self.arrivals,
            eviction_rank: self.arrivals as i64,
            displacement: 0,
            pass: None,
            started: false,
            has_guest: false,
            is_parent: false,
            presence: if self.must_keep_out(start) { Presence::KeptOut } else { Presence::LetIn },
            parent: start.parent,
            depth: start.depth,
            is_catching_up: start.has_open_children,
            awaits_memory: false,
            is_tainted: false,
            on_accepted: Vec::new(),
            open: BTreeMap::new(),
            deadline: None,
            alarm: None,
            reserved: BTreeMap::new(),
            ended: Mailbox::default(),
            unsent: VecDeque::new(),
            commands: Commands::default(),
            last_event: 0,
            last_command: 0,
            last_watch: 0,
            footprint: Footprint {
                spec_bytes: start.spec.size_bytes() as u64,
                marker_bytes: start.replay.markers_len_bytes,
                ..Footprint::default()
            },
            waiting: None,
        };
        self.memory.used_bytes += record.memory_bytes();
        self.attempts.insert(id, record);
        self.load_changed();
        signal
    }

    /// Queues an event for the ledger, unless the attempt has been stopped. One that is too large fails its task.
    pub(crate) fn send_event(&mut self, id: AttemptId, mut action: Action) {
        let shard = self.shard_of(id);
        let Some(record) = self.attempts.get_mut(&id) else { return };
        let has_failed = action.fail_if_too_large(record.commands);
        record.last_event = self.outboxes[usize::from(shard.0)].push(id, record.user, action);
        if has_failed {
            self.stop(id);
        }
    }

    /// Asks the leader to report the outcome of `task`, which is not one of the attempt's children.
    pub(crate) fn watch(&mut self, id: AttemptId, task: TaskId) {
        self.await_task(id, task, Awaited::Given);
        let number = self.outbox_of(id).watch(task);
        self.attempts.entry(id).and_modify(|record| record.last_watch = number);
    }

    /// Whether the leader has answered all of the attempt's events and watches. If so, the attempt
    /// has been told of every such task that had already ended.
    pub(crate) fn is_caught_up(&self, id: AttemptId) -> bool {
        let applied = self.outboxes[usize::from(self.shard_of(id).0)].applied;
        self.has_all_answers(id)
            && self
                .attempts
                .get(&id)
                .is_none_or(|it| it.last_event <= applied && it.reserved.is_empty())
    }

    /// Queues the attempt's last event, and stops it.
    pub(crate) fn end_attempt(&mut self, id: AttemptId, action: Action) {
        let has_started = self.attempts.get(&id).is_some_and(|record| record.started);
        let is_interrupted = has_started && matches!(action, Action::Release);
        self.send_event(id, if is_interrupted { Action::Interrupt } else { action });
        self.stop(id);
    }

    /// Promise 4: a guest runs only under a lease. An attempt whose guest has yet to start, or has ended, needs
    /// none, and is kept until a leader says otherwise. Meanwhile it keeps no other shard's task from a slot.
    pub(crate) fn end_for_want_of_lease(&mut self, id: AttemptId) {
        if self.attempts.get(&id).is_some_and(|record| record.has_guest) {
            self.end_attempt(id, Action::Release);
        } else {
            self.slots.stop_expecting(id);
        }
    }

    /// Stops an attempt. It can no longer start or send events, and its guest ends at its next
    /// checkpoint.
    pub(crate) fn stop(&mut self, id: AttemptId) {
        self.stop_waiting(id);
        self.end_memory_turn(id);
        let Some(record) = self.attempts.remove(&id) else { return };
        self.memory.used_bytes -= record.memory_bytes();
        self.guest_count -= usize::from(record.has_guest);
        record.signal.stop();
        self.slots.withdraw(id);
        let outbox = self.outbox_of(id);
        outbox.cancelling.retain(|(parent, _), _| *parent != id);
        record.alarm.inspect(|&time| _ = outbox.alarms.remove(&(time, id)));
        record.open.keys().for_each(|&task| outbox.forget_waiter(task, id));
        self.load_changed();
    }

    /// Arranges for the outcome of `task` to be delivered to the attempt's mailbox.
    pub(crate) fn await_task(&mut self, id: AttemptId, task: TaskId, kind: Awaited) {
        let Some(record) = self.attempts.get_mut(&id) else { return };
        if kind == Awaited::Child {
            (record.is_parent, record.is_catching_up) = (true, false);
            self.slots.set_is_parent(id, true);
        }
        if record.open.insert(task, kind).is_none() {
            self.outbox_of(id).awaited.entry(task).or_default().insert(id);
        }
    }

    /// Delivers the outcome of `task` to every attempt that waits for it, which wakes
    /// [`Attempt::wait`](crate::Attempt::wait).
    pub(crate) fn on_ended(
        &mut self,
        shard: ShardId,
        task: TaskId,
        number: u64,
        shard_clock: Duration,
        outcome: Option<&Outcome>,
        is_tainted: bool,
    ) {
        for id in self.outbox(shard).awaited.remove(&task).unwrap_or_default() {
            self.stop_waiting(id);
            let Some(record) = self.attempts.get_mut(&id) else { continue };
            record.open.remove(&task);
            if record.open.is_empty() {
                self.slots.set_is_parent(id, false);
            }
            record.is_tainted |= is_tainted;
            record.signal.wake();
            self.resize(id, |record| record.ended.push(number, task, shard_clock, outcome));
        }
        self.on_ledger_clock(shard, shard_clock);
    }

    /// An acknowledgement counts only for the attempt that asked. If that one had been fenced, its
    /// cancel did nothing, and its replacement must wait for its own.
    pub(crate) fn on_cancelled(&mut self, parent: AttemptId, child: TaskId) {
        if self.outbox_of(parent).cancelling.remove(&(parent, child)).is_some() {
            self.attempts.get(&parent).inspect(|record| record.signal.wake());
        }
    }

    pub(crate) fn has_attempts_in(&self, shard: ShardId) -> bool {
        self.attempts.keys().any(|&id| self.shard_of(id) == shard)
    }

    /// The parents that do real work of their own, besides spawning and joining.
    pub(crate) fn computing_parents(&self, shard: ShardId) -> Vec<AttemptId> {
        let parents = self.attempts.iter().filter(|(_, record)| record.is_parent).map(|it| *it.0);
        let computes = |&id: &AttemptId| self.slots.has_computed_for(id, PARENT_COMPUTES_AFTER);
        parents.filter(|&id| self.shard_of(id) == shard).filter(computes).collect()
    }

    /// The attempts to list in a new session: the live ones, and those with events in the outbox.
    pub(crate) fn attempts_in(&mut self, shard: ShardId) -> Vec<AttemptId> {
        let mut ids: BTreeSet<_> = self.outbox(shard).pending_attempts().collect();
        ids.extend(self.attempts.keys().filter(|&&id| self.shard_of(id) == shard));
        ids.into_iter().collect()
    }

    /// Closes the slots and releases the attempts that have not started. Returns whether any is still at work.
    pub(crate) fn release_unstarted(&mut self) -> bool {
        self.slots.is_closed = true;
        let unstarted = self.attempts.iter().filter(|it| !it.1.started).map(|it| *it.0);
        for id in Vec::from_iter(unstarted) {
            self.end_attempt(id, Action::Release);
        }
        self.load_changed();
        let computes = |id| self.slots.has_computed_for(id, PARENT_COMPUTES_AFTER);
        self.attempts.iter().any(|(&id, record)| !record.awaits_any() || computes(id))
    }

    /// Closes the slots and releases every attempt. Returns true once they were closed by an
    /// earlier call and the ledgers have applied every event.
    pub(crate) fn release_all(&mut self) -> bool {
        let was_closed = std::mem::replace(&mut self.slots.is_closed, true);
        for id in Vec::from_iter(self.attempts.keys().copied()) {
            self.end_attempt(id, Action::Release);
        }
        self.load_changed();
        was_closed && self.outboxes.iter().all(|outbox| outbox.pending_attempts().next().is_none())
    }

    /// Runs the time-based checks. It preempts for woken parents, gives turns, ends time slices and
    /// reclaims memory. Then it releases attempts whose lease has expired, or that have queued for so long
    /// that another node could start them sooner.
    pub(crate) fn housekeep(&mut self, lapsed: impl Fn(ShardId) -> bool) {
        self.slots.lend_parents_slots();
        self.slots.preempt_for_woken();
        self.slots.give_turns();
        self.slots.end_time_slices();
        self.expire_memory_turn();
        self.review_turn_gate();
        self.reclaim_memory();
        self.slots.overdue().into_iter().for_each(|id| self.end_attempt(id, Action::Release));
        if ShardId::all(self.outboxes.len() as u16).any(&lapsed) {
            let unleased = self.attempts.keys().copied().filter(|&id| lapsed(self.shard_of(id)));
            Vec::from_iter(unleased).into_iter().for_each(|id| self.end_for_want_of_lease(id));
        }
        self.load_changed();
    }
}
