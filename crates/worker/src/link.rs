//! What a node has to tell one shard, kept across sessions until the shard has it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiln_ledger::{Act, Action};
use kiln_protocol::session::{Request, fit_in_frame};
use kiln_types::{AttemptId, JobId, TaskId};
use tokio::{sync::Notify, time::Instant};

/// A guest that spawns waits while this much is on its way to the ledger.
const WINDOW_BYTES: usize = 8 << 20;
/// Or while this much of its own job's is. What a leader has been sent queues in front of every other
/// job, so hundreds of parents that begin together must not all send their children at once.
const JOB_WINDOW_BYTES: usize = 192 << 10;
/// A parent earns this much more for each child, so that one with very many is not held back.
const EARNED_BYTES: usize = 256;
/// But only up to this, which keeps a leader busy for tens of milliseconds.
const MAX_EARNED_BYTES: usize = 1 << 20;
/// What an act counts for, besides its spec.
const ACT_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(crate) struct Link {
    /// Rung when the session has something to send.
    pub(crate) news: Arc<Notify>,
    /// Rung when acts have been applied.
    pub(crate) drained: Arc<Notify>,
    /// Whether the leader hears of each change of load as it happens. One that is neither waiting
    /// for room nor sending work can do with the report that rides on each renewal.
    pub(crate) is_eager: bool,
    /// Whether the leader was last told of a free slot. Eager or not, it hears when the last is taken,
    /// or it would queue a task here while other nodes stand idle.
    pub(crate) was_offered_slot: bool,
    /// The acts after number `applied`, of which this session has sent the first `sent`.
    unapplied: VecDeque<Act>,
    unapplied_bytes: usize,
    bytes_by_job: BTreeMap<JobId, usize>,
    pub(crate) applied: u64,
    sent: usize,
    /// The act whose round trip is being timed.
    timed: Option<(u64, Instant)>,
    /// For each task that has not ended, the attempts here that wait for it.
    pub(crate) awaited: BTreeMap<TaskId, Vec<AttemptId>>,
    unsent_watches: Vec<TaskId>,
    /// The children being cancelled, and by whom.
    pub(crate) cancelling: BTreeMap<TaskId, AttemptId>,
}

impl Link {
    /// Returns the act's number.
    pub(crate) fn push(&mut self, attempt: AttemptId, action: Action) -> u64 {
        self.unapplied_bytes += weight_bytes(&action);
        *self.bytes_by_job.entry(attempt.task.job).or_default() += weight_bytes(&action);
        self.unapplied.push_back(Act { attempt, action });
        self.news.notify_one();
        let number = self.applied + self.unapplied.len() as u64;
        self.timed.get_or_insert_with(|| (number, Instant::now()));
        number
    }

    pub(crate) fn watch(&mut self, task: TaskId) {
        self.unsent_watches.push(task);
        self.news.notify_one();
    }

    pub(crate) fn wants_load(&self, free: i32) -> bool {
        self.is_eager || self.was_offered_slot && free <= 0
    }

    /// Whether a parent in `job` that has spawned `child_count` children may spawn another.
    pub(crate) fn has_room(&self, job: JobId, child_count: usize) -> bool {
        let job_bytes = self.bytes_by_job.get(&job).copied().unwrap_or(0);
        self.unapplied_bytes < WINDOW_BYTES
            && job_bytes < JOB_WINDOW_BYTES + MAX_EARNED_BYTES.min(EARNED_BYTES * child_count)
    }

    /// The attempts that have acts on their way.
    pub(crate) fn actors(&self) -> impl Iterator<Item = AttemptId> {
        self.unapplied.iter().map(|act| act.attempt)
    }

    /// Now and then, returns how long an act took to be applied.
    pub(crate) fn on_applied(&mut self, through: u64) -> Option<Duration> {
        let count = (through.saturating_sub(self.applied) as usize).min(self.sent);
        for act in self.unapplied.drain(..count) {
            let (job, act_bytes) = (act.attempt.task.job, weight_bytes(&act.action));
            self.unapplied_bytes -= act_bytes;
            let left_bytes = self.bytes_by_job.remove(&job).unwrap_or(0) - act_bytes;
            self.bytes_by_job.extend((left_bytes > 0).then_some((job, left_bytes)));
        }
        self.applied += count as u64;
        self.sent -= count;
        self.drained.notify_waiters();
        self.timed.take_if(|(number, _)| *number <= self.applied).map(|(_, at)| at.elapsed())
    }

    /// A new session knows nothing, so all that is outstanding is sent again. That includes
    /// cancels that were applied but not acknowledged.
    pub(crate) fn rewind(&mut self) {
        self.sent = 0;
        self.unsent_watches = self.awaited.keys().copied().collect();
        for (child, parent) in self.cancelling.clone() {
            self.push(parent, Action::Cancel(child));
        }
    }

    /// One frame's worth of what this session has not sent.
    pub(crate) fn next_request(&mut self) -> Option<Request> {
        let count = fit_in_frame(self.unapplied.range(self.sent..));
        if count > 0 {
            let acts = self.unapplied.range(self.sent..).take(count).cloned().collect();
            self.sent += count;
            return Some(Request::Acts { acts, through: self.applied + self.sent as u64 });
        }
        let count = fit_in_frame(self.unsent_watches.iter());
        (count > 0).then(|| Request::Watch(self.unsent_watches.drain(..count).collect()))
    }
}

fn weight_bytes(action: &Action) -> usize {
    match action {
        Action::Spawn(spawn) => ACT_BYTES + spawn.spec.size_bytes(),
        _ => ACT_BYTES,
    }
}
