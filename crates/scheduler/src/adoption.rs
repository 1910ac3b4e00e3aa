//! Lists the tasks that the previous leader left waiting or running, a few thousand at a time.
//!
//! Adopting a million tasks at once would take seconds. A leader that sent no heartbeat for that long
//! would be replaced, and so would each of its successors. So the leader serves between the steps.

use std::{
    cmp::Reverse,
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use kiln_ledger::{Job, Ledger, Task, TaskState};
use kiln_protocol::KeyClaim;
use kiln_types::{JobId, ShardId, TaskId};

use crate::{Decision, Scheduler, WaitingTask};

/// The first step is large enough for a whole release build, and takes about 0.1 s.
const FIRST_STEP_TASKS: usize = 32_768;
const STEP_TASKS: usize = 4_096;
/// By this time, other shards' tasks have told a new leader which owners they are waiting for.
const CLAIMS_RETURN_WITHIN: Duration = Duration::from_millis(750);

pub(crate) struct Adoption {
    /// For each job, the indexes of its tasks that have not been adopted. The last job goes first.
    left: Vec<(JobId, Range<usize>)>,
    next_step_tasks: usize,
    shard: ShardId,
    shard_count: u16,
}

impl Adoption {
    pub(crate) fn new(ledger: &Ledger, shard: ShardId, shard_count: u16) -> Self {
        let whole = |job: &Job| Some((job.tasks.first()?.0.job, 0..job.tasks.len()));
        let mut left = Vec::from_iter(ledger.unfinished_jobs().filter_map(whole));
        // The smallest jobs go first, so that no huge one holds them up.
        left.sort_by_key(|(job, indexes)| Reverse((indexes.len(), *job)));
        Self { left, next_step_tasks: FIRST_STEP_TASKS, shard, shard_count }
    }

    pub(crate) fn tasks_left(&self) -> usize {
        self.left.iter().map(|(_, indexes)| indexes.len()).sum()
    }

    pub(crate) fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// Takes the tasks to adopt now, as jobs and indexes into them.
    pub(crate) fn next_step(&mut self) -> Vec<(JobId, Range<usize>)> {
        let mut budget_tasks = mem::replace(&mut self.next_step_tasks, STEP_TASKS);
        let mut step = Vec::new();
        while budget_tasks > 0
            && let Some((job, indexes)) = self.left.pop()
        {
            let end = indexes.end.min(indexes.start + budget_tasks);
            budget_tasks -= end - indexes.start;
            if end < indexes.end {
                self.left.push((job, end..indexes.end));
            }
            step.push((job, indexes.start..end));
        }
        step
    }
}

impl Scheduler {
    /// Queues some of the previous leader's waiting tasks, and counts its running ones towards their
    /// users' shares. This does nothing to a task that has been queued or counted already.
    pub(crate) fn adopt_some(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        for (job, indexes) in self.adoption.next_step() {
            self.note_priority(ledger, job);
            let Some(job) = ledger.job(job) else { continue };
            for (&id, task) in job.tasks.range(indexes) {
                self.restore_claim(id, job, task, now, out);
                self.enqueue_if_waiting(ledger, id, now);
                for live in task.live().iter().filter(|_| !task.has_children()) {
                    let cores = kiln_command::cores_of(&task.spec);
                    let slots = self.placement.farm.slots_for(live.node.id, cores);
                    self.placement.shares.charge(&job.user, id, live.node.id, slots);
                }
            }
        }
        if !self.adoption.is_done() {
            out.push(Decision::QueueMoreTasks);
        }
    }

    /// The claims to this shard's keys were lost with its last leader. A task that has begun claims
    /// its key again. One that has not leaves time for an equal task in another shard to get it back.
    fn restore_claim(
        &mut self,
        id: TaskId,
        job: &Job,
        task: &Task,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let is_cached = job.reuse && task.spec.options.cache && task.recomputes.is_none();
        if !is_cached || task.outcome().is_some() {
            return;
        }
        let (key, shard_count) = (task.spec.reuse_key(), self.adoption.shard_count);
        if ShardId::beyond_first(&key.0, shard_count) != self.adoption.shard {
            return;
        }
        if task.attempts > 0 {
            out.push(Decision::Claim(KeyClaim { key, task: id, displaces: None, awaited: None }));
        } else if shard_count > 1 && task.state == TaskState::Waiting && !self.is_pending(id) {
            let waiting = WaitingTask::from_ledger(id, job, task);
            self.reuse.start_lookup_later(task, waiting, CLAIMS_RETURN_WITHIN, now);
        }
    }
}
