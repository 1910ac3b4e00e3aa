//! How a job's tree grows, and how its tasks get their outcomes.

use std::{collections::BTreeMap, sync::Arc};

use crate::protocol::{Counts, Spawn, SpawnCause};
use crate::types::{
    AttemptId, Cap, Failure, Home, JobId, Outcome, Payload, Publication, Refusal, Rules, TaskId,
};

use crate::ledger::{
    Effect, Job, Ledger, Submission, Task, TaskState, attempts::AttemptExit, room::TASK_BYTES,
};

/// With `MAX_JOB_BYTES`, keeps a job that spawns without end from filling its shard.
pub(crate) const MAX_JOB_TASKS: u64 = 4_000_000;
const MAX_JOB_BYTES: u64 = 1 << 30;
/// Each task past the limit of format 9 may add this much, which is about what an empty one weighs.
const BYTES_PER_FURTHER_TASK: u64 = 350;
const FORMAT_9_JOB_TASKS: u64 = 1_000_000;
/// A join returns all of a job's published names in one message, so their total size is limited.
pub(crate) const MAX_STAGED_BYTES: u64 = 8 << 20;
/// The ids of a task's cancelled children are sent with each of its later attempts in one message,
/// so their number is limited.
pub(crate) const MAX_CANCELLED_CHILDREN: usize = 250_000;

pub(crate) fn max_job_tasks(rules: Rules) -> u64 {
    if rules >= Rules::Format10 { MAX_JOB_TASKS } else { FORMAT_9_JOB_TASKS }
}

fn max_job_bytes(job: &Job, rules: Rules) -> u64 {
    let further_tasks =
        job.wanted.tasks.min(max_job_tasks(rules)).saturating_sub(FORMAT_9_JOB_TASKS);
    MAX_JOB_BYTES + further_tasks * BYTES_PER_FURTHER_TASK
}

impl Ledger {
    pub(crate) fn submit(&mut self, submission: Submission) {
        if !self.would_accept(&submission) {
            return self.note_repeat(submission.job, submission.key, submission.user);
        }
        let Submission { job: id, key, user, spec, reuse, default_quota_bytes, stand_ins, secret } =
            submission;
        let mut job = Job {
            user,
            reuse,
            rules: self.rules,
            secret,
            default_quota_bytes,
            size_bytes: 0,
            tasks: Default::default(),
            counts: Counts::default(),
            activity: Default::default(),
            published: BTreeMap::new(),
            key,
            staged: Vec::new(),
            returned: None,
            parked_on: BTreeMap::new(),
            writers: BTreeMap::new(),
            sharers: BTreeMap::new(),
            renewals: Default::default(),
            fresh_starts: Default::default(),
            transcripts: BTreeMap::new(),
            lookalikes: Default::default(),
            guesses: BTreeMap::new(),
            wanted: Default::default(),
            forgotten_count: 0,
            kept_orphan_bytes: 0,
        };
        job.add_task(id.root(), Task::new(spec));
        self.effects.extend(stand_ins.into_iter().map(|stand_in| job.add_stand_in(stand_in)));
        self.keys.extend(key.map(|key| (key, id)));
        self.quotas.open(&job);
        self.room.open(&job.user, id, job.counts.tasks * TASK_BYTES + job.size_bytes);
        self.jobs.insert(id, Arc::new(job));
        self.effects.push(Effect::Ready(id.root()));
    }

    /// Adds a child to the attempt's task, or reattaches to the child if an earlier attempt spawned
    /// it.
    pub(crate) fn spawn(&mut self, attempt: AttemptId, spawn: Spawn) {
        let Some(parent) = self.task(attempt.task) else { return };
        let Some(&this) = parent.live().iter().find(|live| live.number == attempt.number) else {
            return;
        };
        let is_recomputation = parent.recomputes.is_some();
        self.fence_twin_of(attempt);
        self.effects.push(Effect::BecameParent { attempt, node: this.node });
        self.trace_spawn(attempt, &spawn);

        match self.task_mut(spawn.child) {
            // A recomputation has spawned a child of the task that it repeats. It gets that child's
            // outcome, and the child keeps its parent.
            Some(child) if is_recomputation && child.parent != Some(attempt.task) => {
                self.effects.push(Effect::NotifyParent { child: spawn.child, node: this.node });
                self.share_child(attempt.task, spawn.child);
                self.screen_spawn(attempt, spawn.child, false);
            }
            Some(child) if child.parent == Some(attempt.task) => {
                if child.outcome().is_some() {
                    self.effects.push(Effect::NotifyParent { child: spawn.child, node: this.node });
                }
                self.reattach(attempt, spawn.child);
                self.screen_spawn(attempt, spawn.child, false);
                self.fails_for_its_names(attempt.task.job);
            }
            None if spawn.child.job == attempt.task.job => self.add_child(attempt, spawn),
            _ => {}
        }
    }

    /// Only one live attempt ever has children, so no two can disagree about cancelling one.
    pub(crate) fn fence_twin_of(&mut self, attempt: AttemptId) -> Option<()> {
        let twin = self.task(attempt.task)?.live().iter().find(|it| it.number != attempt.number)?;
        self.drop_attempt(AttemptId { number: twin.number, ..attempt }, AttemptExit::Fenced);
        Some(())
    }

    pub(crate) fn add_child(
        &mut self,
        attempt: AttemptId,
        Spawn { child: id, spec, near, hint, equivalent, writers, cause, .. }: Spawn,
    ) {
        let eligible = self.roster.check_eligible(&spec.options);
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        let (max_tasks, max_bytes) = (max_job_tasks(self.rules), max_job_bytes(job, self.rules));
        // No attempt asked for a recomputation, so none fails for it. Each lost result has only a few.
        let is_limited = attempt.number > 0 || self.rules < Rules::Format11;
        if is_limited && (job.wanted.tasks >= max_tasks || job.wanted.size_bytes >= max_bytes) {
            // The parent fails, not the child: a record of each refusal would itself have no bound.
            let limit = format!("{max_tasks} tasks or {max_bytes} bytes of arguments");
            return self.end(attempt.task, Failure::from(Refusal::JobTooLarge { limit }).into());
        }
        if is_limited && let Err(refusal) = self.quotas.check(&job.user, 0, self.rules) {
            return self.end(attempt.task, Failure::from(refusal).into());
        }
        self.room.take(&job.user, id.job, TASK_BYTES + spec.size_bytes() as u64);

        let parent = &mut job.tasks[&attempt.task];
        job.counts.parents += u64::from(!parent.has_children());
        parent.waves += u32::from(parent.has_children() && parent.open_children == 0);
        parent.children.push(id);
        parent.open_children += 1;
        let restarts = parent.restarts.of_child();
        if restarts.is_progress() {
            parent.note_progress();
        }
        let child = Task {
            near,
            hint,
            equivalent: equivalent.map(Box::new),
            parent: Some(attempt.task),
            depth: parent.depth + 1,
            stage: parent.stage.saturating_add(parent.waves),
            spawned_by: attempt.number,
            first_spawned_by: if self.rules >= Rules::Format11 { attempt.number } else { 0 },
            cause: if self.rules >= Rules::Format11 { cause } else { SpawnCause::UNKNOWN },
            birth_order: parent.next_birth_order(),
            restarts,
            ..Task::new(spec)
        };
        let before = job.wanted;
        job.add_task(id, child);
        job.fresh_starts.note_givers(writers, attempt.task);
        self.quotas.update(job, before);
        if attempt.number > 0 {
            self.screen_spawn(attempt, id, true);
        }
        let is_cancelled = self.job(id.job).is_some_and(|job| job.is_cancelled_by_client(id));
        match eligible {
            _ if is_cancelled => self.end(id, Outcome::Cancelled),
            // The scheduler passes over one that is held as a lookalike.
            Ok(()) => self.effects.push(Effect::Ready(id)),
            Err(refusal) => self.accept(id, Failure::from(refusal).into(), Vec::new()),
        }
    }

    /// The root's attempt, if it has returned and the end of its child `id` could add to its names.
    pub(crate) fn returned_parent(&self, id: TaskId) -> Option<AttemptId> {
        let (job, root) = (self.job(id.job)?, id.job.root());
        let (attempt, child) =
            (AttemptId { task: root, number: job.returned? }, job.tasks.get(&id)?);
        // The root may be waiting for a recomputation, which has no names.
        let may_publish = child.recomputes.is_none() && child.spec.grantable().allows(Cap::Publish);
        let can_cancel = job.tasks[&root].cancelled.len() < MAX_CANCELLED_CHILDREN;
        (child.parent == Some(root) && may_publish && can_cancel && self.is_live(attempt))
            .then_some(attempt)
    }

    pub(crate) fn cancel_child(&mut self, attempt: AttemptId, id: TaskId) {
        let is_open_child =
            |task: &Task| task.parent == Some(attempt.task) && task.is_cancellable(self.rules);
        if !self.task(id).is_some_and(is_open_child) {
            return;
        }
        let Some(parent) = self.task_mut(attempt.task) else { return };
        if parent.cancelled.len() >= MAX_CANCELLED_CHILDREN {
            let limit = format!("{MAX_CANCELLED_CHILDREN} children cancelled by one task");
            return self.end(attempt.task, Failure::from(Refusal::JobTooLarge { limit }).into());
        }
        parent.cancelled.push(id);
        self.end(id, Outcome::Cancelled);
        if self.rules < Rules::Format12 {
            self.cancel_orphans_like(attempt, id);
        }
    }

    pub(crate) fn reuse(&mut self, id: TaskId, result: Arc<Payload>, is_private: bool) {
        if self.task(id).is_none_or(|task| task.state != TaskState::Waiting) {
            return;
        }
        let outcome = Outcome::Succeeded(result);
        if !self.finds_room(id.job, outcome.size_bytes() as u64) {
            self.hold_if_short(id);
            return;
        }
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        job.counts.reused += 1;
        job.tasks[&id].is_private |= is_private;
        for object in outcome.objects() {
            if let Home::Pack { pack, .. } = object.home {
                job.note_likely_writer(pack.writer(), id);
            }
        }
        self.accept(id, outcome, Vec::new());
    }

    /// Ends a task with its result. If the job or its user has no room for the result, the whole
    /// job fails instead.
    pub(crate) fn accept(&mut self, id: TaskId, outcome: Outcome, published: Vec<Publication>) {
        let Some(job) = self.job(id.job) else { return };
        // A root publishes a name again if its object has moved. That makes the job no more names.
        let replaced = match id.is_root() && !published.is_empty() {
            true => job.names_staged_under(job.tasks[&id].accepted),
            false => BTreeMap::new(),
        };
        let bytes_of = |it: &Publication| it.size_bytes() as u64;
        let added = published.iter().filter(|it| !replaced.contains_key(&it.name));
        let size_bytes = outcome.size_bytes() as u64 + published.iter().map(bytes_of).sum::<u64>();
        if !self.charge(id, size_bytes, added.map(bytes_of).sum())
            || self.fails_for_its_names(id.job)
        {
            return;
        }
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        job.staged.extend(published.into_iter().map(|staged| (id, staged)));
        let max_bytes = max_job_bytes(job, self.rules);
        if job.wanted.size_bytes <= max_bytes || id.is_root() {
            return self.end(id, outcome);
        }
        let limit = format!("{max_bytes} bytes of arguments and results");
        self.end(id.job.root(), Failure::from(Refusal::JobTooLarge { limit }).into());
    }

    /// Fails the job if it has staged more names than a join can return, and says whether it did.
    fn fails_for_its_names(&mut self, id: JobId) -> bool {
        let is_over = self.job(id).is_some_and(|job| job.wanted.staged_bytes > MAX_STAGED_BYTES);
        if is_over {
            let limit = format!("{MAX_STAGED_BYTES} bytes of published names and handles");
            self.end(id.root(), Failure::from(Refusal::JobTooLarge { limit }).into());
        }
        is_over
    }

    /// Marks one task as ended, and wakes the tasks that wait for it. If it is a root, its job
    /// becomes recent.
    pub(crate) fn record_outcome(&mut self, id: TaskId, outcome: Outcome) {
        self.close_transcript(id);
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        job.lookalikes.note_end(id);
        job.guesses.remove(&id);
        let task = &mut job.tasks[&id];
        debug_assert!(task.outcome().is_none(), "promise 1: the outcome of {id} must never change");
        debug_assert!(task.live().is_empty(), "promise 4: {id} ends with an attempt still live");
        // If no attempt reported this failure or cancel, the cluster imposed it, so it says nothing
        // about the task's spec.
        let is_imposed = task.accepted.is_none() && !matches!(outcome, Outcome::Succeeded(_));
        task.is_tainted |= is_imposed || outcome.is_circumstantial();
        task.state = TaskState::Ended(outcome);
        task.near = Vec::new();
        if task.accepted.is_some() {
            task.equivalent = None;
        }
        job.counts.ended += 1;
        job.counts.parents -= u64::from(task.has_children());
        self.effects.push(Effect::Ended(id));

        let sharers = job.sharers.remove(&id).unwrap_or_default();
        let mut to_wake = Vec::from_iter(job.parked_on.remove(&id).unwrap_or_default());
        if let (Some(parent_id), spawned_by) = (task.parent, task.spawned_by) {
            let (restarts, is_private) = (task.restarts, task.is_private);
            let parent = &mut job.tasks[&parent_id];
            parent.open_children -= 1;
            parent.is_private |= is_private;
            parent.restarts.note_end_of(restarts);
            if restarts.is_progress() {
                parent.note_progress();
            }
            let spawner = parent.live().iter().find(|live| live.number == spawned_by);
            self.effects
                .extend(spawner.map(|live| Effect::NotifyParent { child: id, node: live.node }));
            if parent.state == TaskState::Parked {
                to_wake.push(parent_id);
            }
        } else {
            debug_assert_eq!(job.counts.ended, job.counts.tasks, "a root must be the last to end");
            job.reveal_publications();
            job.writers.clear();
            job.secret = Default::default();
            job.renewals.close();
            job.lookalikes = Default::default();
            job.fresh_starts.close();
            self.quotas.close(job);
            self.room.close(&job.user, id.job);
            self.retention.recent.add(id.job, job);
        }
        for parked in to_wake {
            if job.tasks[&parked].state == TaskState::Parked {
                job.tasks[&parked].state = TaskState::Waiting;
                self.effects.push(Effect::Ready(parked));
            }
        }
        sharers.into_iter().for_each(|sharer| _ = self.share_child(sharer, id));
    }
}
