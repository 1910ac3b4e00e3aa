//! A task's way through the scheduler. The steps are in order from top to bottom.
//!
//! Two shortcuts begin a step sooner, and change no outcome: `early_queueing.rs` and `early_assignment.rs`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_ledger::{Effect, Job, Ledger, Task, TaskState};
use kiln_protocol::session::Start;
use kiln_types::{AttemptId, Equivalent, JobId, NodeRef, Phase, Priority, Spec, TaskId};

use crate::{Decision, Scheduler, WaitingTask, waiting::tier};

/// The most assignments in one entry of the log.
const ASSIGN_BATCH: usize = 2_000;

pub(crate) fn find(ledger: &Ledger, id: TaskId) -> Option<(&Job, &Task)> {
    let job = ledger.job(id.job)?;
    Some((job, job.tasks.get(&id)?))
}

impl Scheduler {
    /// Acts on one effect of a command that the ledger has applied.
    pub(crate) fn on_effect(
        &mut self,
        ledger: &Ledger,
        effect: &Effect,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        match *effect {
            Effect::Ready(task) => self.enqueue_if_waiting(ledger, task, now),
            // It was assigned early, and starts only once its lookup has missed.
            Effect::Assigned { attempt, .. } if self.reuse.is_pending(attempt.task) => {}
            Effect::Assigned { attempt, node } => self.start(ledger, attempt, node, now, out),
            Effect::Retired { attempt, node } => {
                self.learn_from_end(ledger, attempt, node, now);
                self.placement.farm.favour(node.id);
                self.stop_counting(attempt, node);
            }
            Effect::BecameParent { attempt, node } | Effect::Fenced { attempt, node } => {
                self.stop_counting(attempt, node);
            }
            Effect::Ended(task) => {
                self.forget(task);
                if task.is_root() {
                    self.note_priority(ledger, task.job);
                }
                ledger.task(task).inspect(|it| self.overdue.note_end(task.job, it));
                // A parent that was put behind its children goes ahead once the last has ended.
                if let Some(parent) = ledger.task(task).and_then(|task| task.parent)
                    && self.placement.shares.is_waiting(parent)
                    && ledger.task(parent).is_some_and(|parent| !parent.has_open_children())
                {
                    self.rerank(ledger, parent);
                }
            }
            Effect::Reprioritized(job) => self.note_priority(ledger, job),
            Effect::NotifyParent { .. } | Effect::Alarm(_) => {}
        }
    }

    pub(crate) fn note_priority(&mut self, ledger: &Ledger, id: JobId) {
        let Some(job) = ledger.job(id) else { return };
        let priority = job.outcome().map_or(job.options.priority, |_| Priority::default());
        self.placement.shares.set_priority(&job.user, id, priority);
    }

    fn rerank(&mut self, ledger: &Ledger, id: TaskId) {
        if let Some((job, task)) = find(ledger, id) {
            self.placement.shares.set_tier(id, tier(job, task));
        }
    }

    /// Takes in a task that the ledger says is waiting for a node.
    pub(crate) fn enqueue_if_waiting(&mut self, ledger: &Ledger, id: TaskId, now: Instant) {
        let Some((job, task)) = find(ledger, id) else { return };
        if task.state != TaskState::Waiting || ledger.is_ending(id.job) || ledger.is_held(id) {
            return;
        }
        self.overdue.note_waiting(id, task, now);
        let may_reuse = job.reuse && task.attempts == 0 && task.recomputes.is_none();
        let equivalent = task.equivalent.as_deref().copied();
        let mut waiting = WaitingTask::from_ledger(id, job, task);
        if let Some(suspicion) = task.suspicion() {
            // It would only stand by on these.
            waiting.avoid(self.quarantine.restarted_within(suspicion.least_uptime(), now));
        }
        self.enqueue(waiting, &task.spec, may_reuse, equivalent, now);
    }

    /// A cached task is looked up first, and `reuse.rs` queues it only if no earlier result will do.
    /// Any other task is queued for placement at once.
    pub(crate) fn enqueue(
        &mut self,
        waiting: WaitingTask,
        spec: &Arc<Spec>,
        may_reuse: bool,
        equivalent: Option<Equivalent>,
        now: Instant,
    ) {
        if self.is_pending(waiting.task) {
            return;
        }
        // An attempt that was about to move has been lost.
        self.placement.withdraw_ask(waiting.task);
        if may_reuse && spec.options.cache {
            self.reuse.start_lookup(spec, equivalent, waiting, now);
        } else {
            self.placement.shares.enqueue(waiting);
        }
    }

    /// On `SchedulerEvent::Schedule`, this picks a node for every queued task that has
    /// somewhere to go. The leader is to propose those assignments whose places have been promised, together
    /// with those that are `placed` already.
    pub(crate) fn assign(
        &mut self,
        mut placed: Vec<(TaskId, NodeRef)>,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        placed.extend(self.placement.place(usize::MAX, now));
        for batch in placed.chunks(ASSIGN_BATCH) {
            self.begin_assigning(batch.to_vec(), out);
        }
    }

    pub(crate) fn begin_assigning(
        &mut self,
        placed: Vec<(TaskId, NodeRef)>,
        out: &mut Vec<Decision>,
    ) {
        for &(task, _) in &placed {
            debug_assert!(!self.is_pending(task), "{task} is in two stages at once");
            self.assigning.insert(task);
        }
        out.push(Decision::Assign(placed));
    }

    /// The assignment has committed, so the node is to be told to run the attempt.
    ///
    /// The order is sent only once. If it is lost, the leader finds that out from the node's next
    /// hello or from its silence, and the task waits again.
    pub(crate) fn start(
        &mut self,
        ledger: &Ledger,
        attempt: AttemptId,
        node: NodeRef,
        now: Instant,
        out: &mut Vec<Decision>,
    ) {
        let Some((job, task)) = find(ledger, attempt.task) else { return };
        let start = Start {
            hint: task.hint,
            attempt,
            owner: job.user.clone(),
            spec: task.spec.clone(),
            recomputes: task.recomputes.clone(),
            job_reuses: job.reuse,
            job_rules: job.rules,
            job_secret: job.secret,
            quota: kiln_protocol::session::QuotaTerms {
                default_bytes: job.default_quota_bytes,
                is_speculative: task.live().iter().any(|it| it.number < attempt.number),
            },
            replay: job.replay_for(attempt.task),
            salt: job.salt_of(attempt.task),
            misses: task.misses,
            reserved_memory_bytes: task.reserved_memory_bytes(),
            suspicion: task.suspicion(),
            has_open_children: task.has_open_children(),
            is_overdue: self.overdue.placed.contains(&attempt.task),
            times_put_out: task.times_put_out(),
            turns_outlasted: task.turns_outlasted(),
            displacement: task.displacement(),
            job_age: job.activity.changed.into(),
            parent: task.parent,
            depth: task.depth,
            share_rank: self.share_rank(&job.user, attempt.task.job),
        };
        out.push(Decision::Start { node: node.id, start });
        self.placement.farm.sent(node.id, attempt.task);
        if task.live().len() == 1 {
            let expected = task.hint.last_run.map(|run| run.computed.into()).unwrap_or_default();
            self.stragglers.began(attempt, node.id, expected, now);
        }
    }

    /// Frees the room that was held for each assignment. A task whose assignment the ledger
    /// refused is queued again, if it still waits.
    pub(crate) fn on_assign_committed(
        &mut self,
        ledger: &Ledger,
        placed: Vec<(TaskId, NodeRef)>,
        now: Instant,
    ) {
        for (id, node) in placed {
            let was_assigning = self.assigning.remove(&id);
            debug_assert!(was_assigning, "the scheduler did not decide to assign {id}");
            self.overdue.placed.remove(&id);
            self.placement.farm.release_extra_cores(node.id, id);
            self.placement.farm.release_reservation(node.id);
            let live = ledger.task(id).map_or(&[][..], |task| task.live());
            if !live.iter().any(|live| live.node == node) {
                self.placement.shares.release(id, node.id);
                self.enqueue_if_waiting(ledger, id, now);
            }
        }
    }

    /// Drops a task that has ended, or was never made.
    pub(crate) fn forget(&mut self, task: TaskId) {
        self.reuse.forget(task);
        self.early.take_if(|early| early.task == task);
        self.placement.withdraw_ask(task);
        self.placement.shares.withdraw(task);
        if task.is_root() {
            self.stragglers.forget_job(task.job);
            self.reuse.forget_job(task.job);
        }
    }

    /// Learns how fast the attempt's node is, and how long the attempt kept other tasks from a slot,
    /// which a node also does while it fetches.
    ///
    /// One that was released reports no times, and counts as having had no slot. That is true of
    /// nearly all, which were queued on a node that had expected its tasks to be short. It is not assumed of a task
    /// that has been evicted or displaced.
    fn learn_from_end(&mut self, ledger: &Ledger, attempt: AttemptId, node: NodeRef, now: Instant) {
        let Some((job, task)) = find(ledger, attempt.task) else { return };
        let record = task.history.attempts.iter().find(|it| it.number == attempt.number);
        let time_in = |phase| record.map_or(Duration::ZERO, |it| it.phases[phase].into());
        if record.is_some() && task.outcome().is_some() {
            self.stragglers.finished(attempt, &job.user, time_in(Phase::Computing), now);
        }
        let used = time_in(Phase::Computing) + time_in(Phase::Fetching);
        let may_have_run = task.reserved_memory_bytes() > 0 || task.displacement() > 0;
        if !(used.is_zero() && may_have_run) {
            self.placement.shares.note_end(attempt.task, node.id, used, now);
        }
    }

    /// The attempt is over, or has become a parent that mostly waits. So it no longer counts towards
    /// its user's share, and cannot be a straggler.
    fn stop_counting(&mut self, attempt: AttemptId, node: NodeRef) {
        self.placement.shares.release(attempt.task, node.id);
        self.stragglers.forget(attempt);
    }

    pub(crate) fn place_overdue(&mut self, ledger: &Ledger, now: Instant, out: &mut Vec<Decision>) {
        for placed in self.overdue.place(ledger, &mut self.placement, now) {
            self.begin_assigning(vec![placed], out);
        }
    }
}
