//! How a job's tree grows, and how its tasks get their outcomes.

use std::{collections::BTreeMap, sync::Arc};

use kiln_protocol::{
    Counts,
    events::{Commands, Spawn},
};
use kiln_types::{
    AttemptId, Cap, Failure, Home, JobId, Outcome, Payload, Priority, Publication, Refusal, Rules,
    TaskId,
};

use crate::{
    Effect, Job, Ledger, Submission, Task, TaskState, attempts::AttemptExit, restarts::Weight,
    room::TASK_BYTES,
};

/// With [`MAX_JOB_BYTES`], keeps a job that spawns without end from filling its shard.
pub(crate) const MAX_JOB_TASKS: u64 = if cfg!(test) { 1_000 } else { 4_000_000 };
const MAX_JOB_BYTES: u64 = 1 << 30;
/// Each task past [`ORDINARY_JOB_TASKS`] may add this much, which is about what an empty one weighs.
const BYTES_PER_FURTHER_TASK: u64 = 350;
const ORDINARY_JOB_TASKS: u64 = if cfg!(test) { 500 } else { 1_000_000 };
/// A join returns all of a job's published names in one message, so their total size is limited.
pub(crate) const MAX_STAGED_BYTES: u64 = 8 << 20;

fn max_job_bytes(job: &Job) -> u64 {
    let further_tasks = job.wanted.tasks.min(MAX_JOB_TASKS).saturating_sub(ORDINARY_JOB_TASKS);
    MAX_JOB_BYTES + further_tasks * BYTES_PER_FURTHER_TASK
}

impl Ledger {
    pub(crate) fn submit(&mut self, submission: Submission) {
        if !self.would_accept(&submission) {
            return self.note_repeat(submission.job, submission.key, submission.user);
        }
        let Submission {
            job: id,
            key,
            user,
            spec,
            reuse,
            default_quota_bytes,
            stand_ins,
            secret,
            options,
        } = submission;
        let labels = Weight { size_bytes: options.size_bytes() as u64, ..Weight::default() };
        let mut job = Job {
            user,
            reuse,
            due: options.deadline.map(|it| self.led_time().saturating_add(it)),
            options,
            rules: Rules::default(),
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
            attempt_writers: BTreeMap::new(),
            fresh_starts: Default::default(),
            markers: BTreeMap::new(),
            end_count: 0,
            end_order: Default::default(),
            wanted: Default::default(),
            inherited: Default::default(),
        };
        job.add_task(id.root(), Task::new(spec));
        job.add_weight(id.root(), labels);
        self.deadlines.extend(job.due.map(|due| (due, id.root())));
        self.effects.extend(stand_ins.into_iter().map(|stand_in| job.add_stand_in(stand_in)));
        if job.options.priority != Priority::default() {
            self.effects.push(Effect::Reprioritized(id));
        }
        self.keys.extend(key.map(|key| (key, id)));
        self.quotas.open(&job);
        self.room.open(&job.user, id, job.counts.tasks * TASK_BYTES + job.size_bytes);
        self.jobs.insert(id, Arc::new(job));
        self.effects.push(Effect::Ready(id.root()));
        if self.jobs[&id].is_open() {
            self.hand_to_client(id);
        }
    }

    /// Adds a child to the attempt's task.
    pub(crate) fn spawn(&mut self, attempt: AttemptId, spawn: Spawn) {
        if self.note_spawn(attempt, spawn.child, spawn.commands) {
            self.add_child(attempt, spawn);
        }
    }

    /// Adds a spawn to the attempt's history. It returns false, and does nothing, if the child is another job's.
    pub(crate) fn note_spawn(
        &mut self,
        attempt: AttemptId,
        child: TaskId,
        commands: Commands,
    ) -> bool {
        let is_own = child.job == attempt.task.job;
        if is_own {
            self.record_command(attempt, commands);
            self.effects.push(Effect::BecameParent { attempt, node: self.node_of(attempt) });
        }
        is_own
    }

    /// Gives a live attempt a child that is in the history which it replays.
    pub(crate) fn reattach(&mut self, attempt: AttemptId, id: TaskId) {
        let node = self.node_of(attempt);
        self.effects.push(Effect::BecameParent { attempt, node });
        let child = &mut self.live_job_mut(id.job).tasks[&id];
        // A recomputation gets the outcomes of its original's children, which keep their parent.
        let is_own = child.parent == Some(attempt.task);
        if is_own {
            child.spawned_by = attempt.number;
        }
        if child.outcome().is_some() || !is_own {
            self.effects.push(Effect::NotifyParent { child: id, node });
        }
    }

    /// Fences the speculative attempt beside a live one, or the one that it was started beside.
    pub(crate) fn fence_twin_of(&mut self, attempt: AttemptId) {
        let live = self.task(attempt.task).map_or(&[][..], Task::live);
        if let Some(twin) = live.iter().find(|it| it.number != attempt.number) {
            self.drop_attempt(AttemptId { number: twin.number, ..attempt }, AttemptExit::Fenced);
        }
    }

    pub(crate) fn add_child(&mut self, attempt: AttemptId, spawn: Spawn) {
        let (id, eligible) = (spawn.child, self.roster.check_eligible(&spawn.spec.options));
        if self.insert_child(attempt, spawn) {
            self.queue_child(id, eligible);
        }
    }

    /// Queues a new child, or fails it if no node could run it.
    pub(crate) fn queue_child(&mut self, id: TaskId, eligible: Result<(), Refusal>) {
        match eligible {
            Ok(()) => self.effects.push(Effect::Ready(id)),
            Err(refusal) => self.accept(id, Failure::from(refusal).into(), Vec::new()),
        }
    }

    /// Returns false if the job has no room for the child, whose parent then fails.
    pub(crate) fn insert_child(
        &mut self,
        attempt: AttemptId,
        Spawn { child: id, spec, near, hint, equivalent, writers, .. }: Spawn,
    ) -> bool {
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return false };
        let (max_tasks, max_bytes) = (MAX_JOB_TASKS, max_job_bytes(job));
        // No attempt asked for a recomputation, so none fails for it. Each lost result has only a few.
        let is_limited = attempt.number > 0;
        if is_limited && (job.wanted.tasks >= max_tasks || job.wanted.size_bytes >= max_bytes) {
            // The parent fails, not the child: a record of each refusal would itself have no bound.
            let limit = format!("{max_tasks} tasks or {max_bytes} bytes of arguments");
            self.end(attempt.task, Failure::from(Refusal::JobTooLarge { limit }).into());
            return false;
        }
        if is_limited && let Err(refusal) = self.quotas.check(&job.user, 0) {
            self.end(attempt.task, Failure::from(refusal).into());
            return false;
        }
        self.room.take(&job.user, id.job, TASK_BYTES + spec.size_bytes() as u64);

        let salt = job.salt_for_child_of(attempt.task);
        let parent = &mut job.tasks[&attempt.task];
        job.counts.parents += u64::from(!parent.has_children());
        parent.waves += u32::from(parent.has_children() && parent.open_children == 0);
        parent.children.push(id);
        parent.open_children += 1;
        let restarts = parent.restarts.of_child();
        parent.note_progress();
        let child = Task {
            near,
            hint,
            equivalent: equivalent.map(Box::new),
            parent: Some(attempt.task),
            depth: parent.depth + 1,
            stage: parent.stage.saturating_add(parent.waves),
            spawned_by: attempt.number,
            restarts,
            salt,
            ..Task::new(spec)
        };
        let before = job.wanted;
        job.add_task(id, child);
        job.fresh_starts.note_givers(writers, attempt.task);
        self.quotas.update(job, before);
        true
    }

    /// The root's attempt, if it has returned and the end of its child `id` could add to its names.
    pub(crate) fn returned_parent(&self, id: TaskId) -> Option<AttemptId> {
        let (job, root) = (self.job(id.job)?, id.job.root());
        let (attempt, child) =
            (AttemptId { task: root, number: job.returned? }, job.tasks.get(&id)?);
        // The root may be waiting for a recomputation, which has no names.
        let may_publish = child.recomputes.is_none() && child.spec.grantable().allows(Cap::Publish);
        (child.parent == Some(root) && may_publish && self.is_live(attempt)).then_some(attempt)
    }

    pub(crate) fn cancel_child(&mut self, attempt: AttemptId, id: TaskId) {
        if self.task(id).is_some_and(|task| task.parent == Some(attempt.task)) {
            self.end(id, Outcome::Cancelled);
        }
    }

    /// Charges a task for markers or arguments. If there is no room, this fails the job and returns false.
    pub(crate) fn charge_within_job_limit(&mut self, id: TaskId, size_bytes: u64) -> bool {
        let job = self.job(id.job).expect("the task has a live attempt");
        let max_bytes = max_job_bytes(job);
        if job.wanted.size_bytes + size_bytes <= max_bytes {
            return self.charge(id, size_bytes, 0);
        }
        let limit =
            format!("{max_bytes} bytes of arguments, results, timers and readings of clocks");
        self.end(id.job.root(), Failure::from(Refusal::JobTooLarge { limit }).into());
        false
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
        let max_bytes = max_job_bytes(job);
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
        self.close_history(id, &outcome);
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        job.settle_privacy(id);
        let end_number = job.number_end();
        let task = &mut job.tasks[&id];
        debug_assert!(task.outcome().is_none(), "promise 1: the outcome of {id} must never change");
        debug_assert!(task.live().is_empty(), "promise 4: {id} ends with an attempt still live");
        // If no attempt reported this failure or cancel, the cluster imposed it, so it says nothing
        // about the task's spec.
        let is_imposed = task.accepted.is_none() && !matches!(outcome, Outcome::Succeeded(_));
        task.is_tainted |= is_imposed || outcome.is_circumstantial();
        (task.state, task.end_number) = (TaskState::Ended(outcome), end_number);
        task.end_clock_ns = self.clock.as_nanos() as u64;
        task.near = Vec::new();
        if task.accepted.is_some() {
            task.equivalent = None;
        }
        job.counts.ended += 1;
        job.counts.parents -= u64::from(task.has_children());
        self.effects.push(Effect::Ended(id));

        let mut to_wake = Vec::from_iter(job.parked_on.remove(&id).unwrap_or_default());
        if let (Some(parent_id), spawned_by) = (task.parent, task.spawned_by) {
            let is_wanted = task.is_wanted();
            let parent = &mut job.tasks[&parent_id];
            parent.open_children -= 1;
            if is_wanted {
                parent.restarts.note_end();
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
            job.fresh_starts.close();
            if let Some(due) = job.due.take() {
                self.deadlines.remove(&(due, id));
            }
            self.leases.clear(id);
            self.quotas.close(job);
            self.room.close(&job.user, id.job);
            self.retention.recent.add(id.job, job);
        }
        job.list_end(id);
        to_wake.into_iter().for_each(|parked| self.unpark(parked));
    }

    /// Queues the task, if it is parked and is a node's to run.
    pub(crate) fn unpark(&mut self, id: TaskId) {
        if self
            .task(id)
            .is_some_and(|it| it.state == TaskState::Parked && !it.spec.options.is_for_client())
        {
            self.live_job_mut(id.job).tasks[&id].state = TaskState::Waiting;
            self.effects.push(Effect::Ready(id));
        }
    }
}
