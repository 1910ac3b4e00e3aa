//! The attempt events and watches that a node has for one shard. They are kept, across sessions,
//! until the shard has applied them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiln_protocol::{
    events::{Action, AttemptEvent, Commands},
    session::{NodeRequest, SMALL_REPORT_BYTES, fit_in_frame},
};
use kiln_types::{AttemptId, JobId, TaskId};
use tokio::{
    sync::{Notify, oneshot},
    time::Instant,
};

use super::bulk_window::{BulkWindow, ORDINARY_BYTES};

/// The window of bytes in flight to the ledger, which is divided equally among users. A spawn or a
/// large result waits while its own user's part is full, and never because of other users.
const WINDOW_BYTES: usize = 8 << 20;
/// The window is divided into at least this many parts, since a new user's events queue behind all
/// that are already in it.
const LEAST_SHARES: usize = 6;
/// Each job has this smaller window too. What a leader has been sent delays every other job, so
/// hundreds of parents that start together must not all send their children at once.
const JOB_WINDOW_BYTES: usize = 192 << 10;
/// The job's window grows by this much for each child of the spawning parent, so that a very wide
/// parent is not slowed.
const EARNED_BYTES: usize = 256;
/// The most that the job's window can grow by. This much keeps a leader busy for tens of
/// milliseconds.
const MAX_EARNED_BYTES: usize = 1 << 20;
/// What an event counts for, besides its spec or its report.
const EVENT_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct ShardOutbox {
    /// Whether the session has something to send, and must be woken once the state is unlocked.
    pub(super) needs_wake: bool,
    /// Notified when events have been applied, which makes room in the windows, or watches answered.
    pub(crate) drained: Arc<Notify>,
    /// Whether the leader has lately sent work, and so may be about to send more.
    pub(crate) is_sending_work: bool,
    /// The free slots in the last report, less the attempts that the leader has sent since. It is zero if
    /// the leader must ask before it uses any.
    pub(crate) believed_free: i32,
    /// The events after number `applied`, of which this session has sent the first `sent`.
    unapplied: VecDeque<QueuedEvent>,
    bytes_by_user: BTreeMap<u64, usize>,
    bytes_by_job: BTreeMap<JobId, usize>,
    bulk_bytes_by_user: BTreeMap<u64, usize>,
    bulk_window: BulkWindow,
    /// How many times the leader wants each user's part of the window halved.
    window_halvings: u8,
    pub(crate) applied: u64,
    sent: usize,
    /// The event whose round trip is being timed, and when it was queued.
    timed: Option<(u64, Instant)>,
    /// For each task that has not ended, the attempts here that wait for it.
    pub(crate) awaited: BTreeMap<TaskId, BTreeSet<AttemptId>>,
    /// The latest reading of the ledger's clock that a leader has sent.
    pub(super) ledger_clock: Duration,
    /// The alarms that the attempts here have set for later times.
    pub(super) alarms: BTreeSet<(Duration, AttemptId)>,
    unsent_watches: Vec<TaskId>,
    /// The number of the latest watch, and of the latest that a leader has answered.
    watches: u64,
    pub(crate) watched: u64,
    /// The number of the watch with which this session asked again for all that is awaited.
    pub(super) rewatch: u64,
    /// The cancels that have yet to be acknowledged, by parent and child, with the parent's user.
    pub(crate) cancelling: BTreeMap<(AttemptId, TaskId), (u64, Commands)>,
    /// Whom to tell of each reported outcome that is accepted. The rest are dropped once applied.
    pub(crate) offered: BTreeMap<AttemptId, Vec<oneshot::Sender<()>>>,
}

struct QueuedEvent {
    event: AttemptEvent,
    user: u64,
}

impl ShardOutbox {
    /// Returns the event's number.
    pub(crate) fn push(&mut self, attempt: AttemptId, user: u64, action: Action) -> u64 {
        if let Action::Cancel { child, commands } = action {
            self.cancelling.insert((attempt, child), (user, commands));
        }
        *self.bytes_by_user.entry(user).or_default() += weight_bytes(&action);
        *self.bytes_by_job.entry(attempt.task.job).or_default() += weight_bytes(&action);
        *self.bulk_bytes_by_user.entry(user).or_default() += bulk_bytes(&action);
        self.unapplied.push_back(QueuedEvent { event: AttemptEvent { attempt, action }, user });
        self.needs_wake = true;
        let number = self.applied + self.unapplied.len() as u64;
        self.timed.get_or_insert_with(|| (number, Instant::now()));
        number
    }

    /// Queues a watch of `task`, and returns its sequence number.
    pub(crate) fn watch(&mut self, task: TaskId) -> u64 {
        self.unsent_watches.push(task);
        self.needs_wake = true;
        self.watches += 1;
        self.watches
    }

    pub(super) fn forget_waiter(&mut self, task: TaskId, attempt: AttemptId) {
        let Some(waiting) = self.awaited.get_mut(&task) else { return };
        waiting.remove(&attempt);
        if waiting.is_empty() {
            self.awaited.remove(&task);
        }
    }

    pub(crate) fn on_watched(&mut self, through: u64) {
        self.watched = through;
        self.drained.notify_waiters();
    }

    /// Whether a parent in `job` that has spawned `child_count` children may spawn another.
    pub(crate) fn has_room(&self, user: u64, job: JobId, child_count: usize) -> bool {
        let job_bytes = self.bytes_by_job.get(&job).copied().unwrap_or(0);
        let user_bytes = self.bytes_by_user.get(&user).copied().unwrap_or(0);
        let bulk_bytes = self.bulk_bytes_by_user.get(&user).copied().unwrap_or(0);
        let share_bytes = WINDOW_BYTES / self.bytes_by_user.len().max(LEAST_SHARES);
        user_bytes < share_bytes.unbounded_shr(self.window_halvings.into()).max(1)
            && bulk_bytes < self.bulk_window.size_bytes()
            && job_bytes < JOB_WINDOW_BYTES + MAX_EARNED_BYTES.min(EARNED_BYTES * child_count)
    }

    pub(crate) fn set_window_halvings(&mut self, halvings: u8) {
        if std::mem::replace(&mut self.window_halvings, halvings) > halvings {
            self.drained.notify_waiters();
        }
    }

    /// The attempts that have events which are not applied yet.
    pub(crate) fn pending_attempts(&self) -> impl Iterator<Item = AttemptId> {
        self.unapplied.iter().map(|queued| queued.event.attempt)
    }

    /// Drops the events up to number `through`. If one of them was being timed, returns its round
    /// trip.
    pub(crate) fn on_applied(&mut self, through: u64) -> Option<Duration> {
        let count = (through.saturating_sub(self.applied) as usize).min(self.sent);
        let most_bulk_bytes = self.bulk_bytes_by_user.values().copied().max().unwrap_or(0);
        for QueuedEvent { event, user } in self.unapplied.drain(..count) {
            if matches!(event.action, Action::Finish(_)) {
                self.offered.remove(&event.attempt);
            }
            subtract(&mut self.bulk_bytes_by_user, user, bulk_bytes(&event.action));
            subtract(&mut self.bytes_by_user, user, weight_bytes(&event.action));
            subtract(&mut self.bytes_by_job, event.attempt.task.job, weight_bytes(&event.action));
        }
        self.applied += count as u64;
        self.sent -= count;
        self.drained.notify_waiters();
        let round_trip = self.timed.take_if(|(number, _)| *number <= self.applied)?.1.elapsed();
        self.bulk_window.on_round_trip(round_trip, most_bulk_bytes);
        Some(round_trip)
    }

    /// Prepares for a new session, whose leader must be sent everything that is outstanding again.
    /// That includes cancels that were applied but not acknowledged.
    pub(crate) fn rewind(&mut self) {
        self.sent = 0;
        self.bulk_window = BulkWindow::default();
        self.unsent_watches = self.awaited.keys().copied().collect();
        self.watches += 1;
        self.rewatch = self.watches;
        if self.unsent_watches.is_empty() {
            self.on_watched(self.watches);
        }
        for ((parent, child), (user, commands)) in self.cancelling.clone() {
            self.push(parent, user, Action::Cancel { child, commands });
        }
    }

    /// The next frame of events or watches that this session has not sent.
    pub(crate) fn next_request(&mut self) -> Option<NodeRequest> {
        let unsent = self.unapplied.range(self.sent..).map(|queued| &queued.event);
        let count = fit_in_frame(unsent.clone());
        if count > 0 {
            let events = unsent.take(count).cloned().collect();
            self.sent += count;
            return Some(NodeRequest::Events { events, through: self.applied + self.sent as u64 });
        }
        let count = fit_in_frame(self.unsent_watches.iter());
        let tasks = self.unsent_watches.drain(..count).collect();
        let through = if self.unsent_watches.is_empty() { self.watches } else { self.watched };
        (count > 0).then_some(NodeRequest::Watch { tasks, through })
    }
}

fn subtract<K: Ord>(totals_bytes: &mut BTreeMap<K, usize>, key: K, size_bytes: usize) {
    let left_bytes = totals_bytes.remove(&key).unwrap_or(0) - size_bytes;
    if left_bytes > 0 {
        totals_bytes.insert(key, left_bytes);
    }
}

/// A small report never waits for room, and its acknowledgement may come late, so it does not count.
fn bulk_bytes(action: &Action) -> usize {
    match action {
        Action::Finish(report) if report.size_bytes() <= SMALL_REPORT_BYTES => 0,
        _ => weight_bytes(action).saturating_sub(EVENT_BYTES + ORDINARY_BYTES),
    }
}

fn weight_bytes(action: &Action) -> usize {
    match action {
        Action::Spawn(spawn) => EVENT_BYTES + spawn.spec.size_bytes(),
        Action::Finish(report) => EVENT_BYTES + report.size_bytes(),
        Action::Record(markers) => EVENT_BYTES + markers.bytes.len(),
        _ => EVENT_BYTES,
    }
}
