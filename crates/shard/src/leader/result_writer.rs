//! Sends the accepted results of cached tasks to the result store, in batches.
//!
//! A job's join waits briefly for its results to be recorded. So a build that follows it finds
//! them, even if every node is killed in between.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use kiln_ledger::Ledger;
use kiln_types::{JobId, Outcome, TaskId};
use tokio::{sync::oneshot, time::Instant};

use super::{Finished, LeaderIo};
use crate::{AcceptedResult, CachedCalls};

const BATCH_BYTES: usize = 1 << 20;
/// While a user has this much waiting, as when the store is out of reach, their results are not kept.
const QUEUE_BYTES: usize = 256 << 20;
/// What a result counts for besides its size and its spec's.
const ENTRY_BYTES: usize = 256;
/// A batch calls the hosts of every shard. So results gather for this long for each shard beyond the first.
const GATHER_PER_SHARD: Duration = Duration::from_millis(25);
const GATHER_AT_MOST: Duration = Duration::from_millis(150);
const JOIN_WAITS_AT_MOST: Duration = Duration::from_secs(1);
/// Each write of a user's history rewrites their list of jobs. So after this many, jobs gather for longer.
const MANY_JOBS: usize = 16;
const GATHER_JOBS_FOR: Duration = Duration::from_millis(400);
/// A new leader records again what its predecessor accepted in its last stretch of this length.
const MAYBE_UNRECORDED: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ResultWriter {
    queues: BTreeMap<Arc<str>, ResultQueue>,
    /// The tasks whose results are queued or on their way.
    pending: BTreeSet<TaskId>,
    /// The clients who are not yet told that a job has ended, and since when.
    joins: BTreeMap<JobId, (Instant, Vec<oneshot::Sender<()>>)>,
    /// The jobs that have lately ended, for explaining the misses of later ones.
    ended_jobs: Vec<CachedCalls>,
    gathers_jobs_until: Option<Instant>,
    gathers_results_until: Option<Instant>,
}

/// One user's results. One batch of them is on its way at a time.
#[derive(Default)]
struct ResultQueue {
    unsent: VecDeque<(TaskId, AcceptedResult)>,
    unsent_bytes: usize,
    is_sending: bool,
    /// Results gather for a tick or a few, or until a job ends.
    is_due: bool,
}

fn size_bytes(accepted: &AcceptedResult) -> usize {
    let result_bytes = Outcome::Succeeded(accepted.result.clone()).size_bytes();
    ENTRY_BYTES + accepted.spec.size_bytes() + result_bytes
}

impl ResultQueue {
    fn next_batch(&mut self) -> (Vec<TaskId>, Vec<AcceptedResult>) {
        let (mut batch, mut batch_bytes) = ((Vec::new(), Vec::new()), 0);
        while batch_bytes < BATCH_BYTES
            && let Some(next) = self.unsent.pop_front()
        {
            batch_bytes += size_bytes(&next.1);
            batch.extend([next]);
        }
        self.unsent_bytes -= batch_bytes;
        (self.is_sending, self.is_due) = (true, !self.unsent.is_empty());
        batch
    }
}

impl ResultWriter {
    pub(super) fn is_pending(&self, task: TaskId) -> bool {
        self.pending.contains(&task)
    }

    fn has_pending(&self, job: JobId) -> bool {
        self.pending.range(job.root()..).next().is_some_and(|task| task.job == job)
    }

    /// Queues the task's result for [`Self::send_due`], if others may reuse it.
    pub(super) fn record_result(&mut self, ledger: &Ledger, id: TaskId) {
        let Some(job) = ledger.job(id.job).filter(|job| job.reuse) else { return };
        let Some(task) = job.tasks.get(&id).filter(|it| job.knows_privacy_of(it)) else { return };
        let Some(result) = task.reusable_result() else { return };
        let accepted = AcceptedResult {
            spec: task.spec.clone(),
            result: result.clone(),
            is_private: task.is_private,
        };
        let queue = self.queues.entry(job.user.clone()).or_default();
        if queue.unsent_bytes < QUEUE_BYTES && self.pending.insert(id) {
            queue.unsent_bytes += size_bytes(&accepted);
            queue.unsent.push_back((id, accepted));
        }
    }

    /// Starts to profile a job that has ended, and notes its cached tasks' calls so that later
    /// misses can be explained.
    pub(super) fn record_job(&mut self, io: &LeaderIo, ledger: &Ledger, root: TaskId) {
        if let Some(job) = ledger.shared_job(root.job) {
            io.services.profile(job);
        }
        let job = ledger.job(root.job).filter(|job| job.reuse);
        let calls = job.and_then(|job| CachedCalls::at_or_below(root, job));
        self.ended_jobs.extend(calls.filter(|job| !job.calls.is_empty()));
    }

    pub(super) fn tick(&mut self, io: &LeaderIo, now: Instant) {
        if self.gathers_results_until.is_none_or(|it| it <= now) {
            let gap = GATHER_PER_SHARD * io.leaders.shard_count().saturating_sub(1).into();
            self.gathers_results_until = Some(now + gap.min(GATHER_AT_MOST));
            self.queues.values_mut().for_each(|queue| queue.is_due = true);
        }
        let late = self.joins.extract_if(.., |_, (since, _)| *since + JOIN_WAITS_AT_MOST <= now);
        late.flat_map(|(_, (_, clients))| clients).for_each(|client| _ = client.send(()));
        if !self.ended_jobs.is_empty() && self.gathers_jobs_until.is_none_or(|it| it <= now) {
            self.gathers_jobs_until =
                (self.ended_jobs.len() > MANY_JOBS).then(|| now + GATHER_JOBS_FOR);
            io.services.remember_calls(std::mem::take(&mut self.ended_jobs));
        }
    }

    /// Records the most recent results again, because the previous leader may have stopped between
    /// accepting and recording them.
    pub(super) fn record_latest_results(&mut self, io: &LeaderIo, ledger: &Ledger) {
        let kept_for = ledger.latest_stamp().checked_sub(io.services.results_kept_since());
        let Some(kept_for) = kept_for else { return };
        let latest = ledger.recently_succeeded(MAYBE_UNRECORDED.min(kept_for));
        for task in latest {
            self.record_result(ledger, task);
            if task.is_root()
                && let Some(job) = ledger.shared_job(task.job)
            {
                io.services.profile(job);
            }
        }
    }

    /// Wakes a client who waits for `task`, which has ended or does not exist. For a root, the client
    /// first waits a little for the job's results to be recorded.
    pub(super) fn wake_once_recorded(
        &mut self,
        ledger: &Ledger,
        task: TaskId,
        client: oneshot::Sender<()>,
    ) {
        let is_held = task.is_root() && self.has_pending(task.job);
        let Some(job) = ledger.job(task.job).filter(|_| is_held) else {
            _ = client.send(());
            return;
        };
        if let Some(queue) = self.queues.get_mut(&job.user) {
            queue.is_due = true;
        }
        let joins = self.joins.entry(task.job);
        joins.or_insert_with(|| (Instant::now(), Vec::new())).1.push(client);
    }

    pub(super) fn send_due(&mut self, io: &LeaderIo) {
        let mut batches = Vec::new();
        self.queues.retain(|user, queue| {
            if queue.is_due && !queue.is_sending && !queue.unsent.is_empty() {
                batches.push((user.clone(), queue.next_batch()));
            }
            queue.is_sending || !queue.unsent.is_empty()
        });
        for (user, (tasks, accepted)) in batches {
            let services = io.services.clone();
            io.spawn(async move {
                services.results().record(&user, accepted).await;
                Finished::Recording { user, tasks }
            });
        }
    }

    pub(super) fn on_recorded(&mut self, user: &str, tasks: Vec<TaskId>) {
        if let Some(queue) = self.queues.get_mut(user) {
            queue.is_sending = false;
        }
        for task in tasks {
            self.pending.remove(&task);
            if !self.has_pending(task.job) {
                let clients = self.joins.remove(&task.job).into_iter().flat_map(|(_, it)| it);
                clients.for_each(|client| _ = client.send(()));
            }
        }
    }
}
