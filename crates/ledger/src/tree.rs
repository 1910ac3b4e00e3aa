//! How a job's tree grows, and how its branches end.

use std::{collections::BTreeMap, sync::Arc};

use indexmap::IndexMap;
use kiln_types::{AttemptId, Failure, Outcome, Payload, Publication, Refusal, TaskId};

use crate::{Counts, Effect, Job, Ledger, Spawn, State, Submission, Task, attempts::Exit};

/// With [`MAX_JOB_BYTES`], keeps a job that spawns without end from filling its shard.
pub(crate) const MAX_JOB_TASKS: u64 = if cfg!(test) { 1_000 } else { 1_000_000 };
const MAX_JOB_BYTES: u64 = 1 << 30;
/// All of a job's names go to whoever joins it, in one message.
const MAX_STAGED_BYTES: u64 = 8 << 20;
/// Their ids go to each later attempt of their parent, in one message.
const MAX_CANCELLED_CHILDREN: usize = 250_000;

impl Ledger {
    pub(crate) fn submit(&mut self, submission: Submission) {
        if self.has_job(submission.job) || self.check_submission(&submission).is_err() {
            return;
        }
        let Submission { job: id, user, spec, reuse, stand_ins } = submission;
        let mut job = Job {
            user,
            reuse,
            size_bytes: spec.size_bytes() as u64,
            tasks: IndexMap::from([(id.root(), Task::new(spec))]),
            counts: Counts { tasks: 1, ..Counts::default() },
            activity: Default::default(),
            published: BTreeMap::new(),
            kept: IndexMap::new(),
            staged: Vec::new(),
            parked_on: BTreeMap::new(),
            was_meddled_with: false,
            staged_bytes: 0,
        };
        self.effects.extend(stand_ins.into_iter().map(|stand_in| job.seat(stand_in)));
        self.quotas.open(&job);
        self.jobs.insert(id, Arc::new(job));
        self.effects.push(Effect::Ready(id.root()));
    }

    pub(crate) fn spawn(&mut self, attempt: AttemptId, spawn: Spawn) {
        let Some(parent) = self.task(attempt.task) else { return };
        let Some(&this) = parent.live().iter().find(|live| live.number == attempt.number) else {
            return;
        };
        // Only one live attempt ever has children, so no two can disagree about cancelling one.
        if let Some(twin) = parent.live().iter().find(|&&live| live != this) {
            self.drop_attempt(AttemptId { number: twin.number, ..attempt }, Exit::Fenced);
        }
        self.effects.push(Effect::Forked { attempt, node: this.node });

        match self.task_mut(spawn.child) {
            Some(child) if child.parent == Some(attempt.task) => {
                child.spawned_by = attempt.number;
                if child.outcome().is_some() {
                    self.effects.push(Effect::Tell { child: spawn.child, node: this.node });
                }
            }
            None if spawn.child.job == attempt.task.job => self.add_child(attempt, spawn),
            _ => {}
        }
    }

    fn add_child(&mut self, attempt: AttemptId, Spawn { child: id, spec, near, .. }: Spawn) {
        let eligible = self.roster.check_eligible(&spec.options);
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        if job.counts.tasks >= MAX_JOB_TASKS || job.size_bytes >= MAX_JOB_BYTES {
            // The parent fails, not the child: a record of each refusal would itself have no bound.
            let limit = format!("{MAX_JOB_TASKS} tasks or {MAX_JOB_BYTES} bytes of arguments");
            return self.end(attempt.task, Failure::from(Refusal::JobTooLarge { limit }).into());
        }
        if let Err(refusal) = self.quotas.check(&job.user, 0) {
            return self.end(attempt.task, Failure::from(refusal).into());
        }
        job.counts.tasks += 1;
        job.size_bytes += spec.size_bytes() as u64;
        self.quotas.add(&job.user, 1, spec.size_bytes() as u64);

        let parent = &mut job.tasks[&attempt.task];
        job.counts.parents += u64::from(!parent.has_children());
        parent.waves += u32::from(parent.has_children() && parent.open_children == 0);
        parent.children.push(id);
        parent.open_children += 1;
        (parent.crashes, parent.misses) = (0, 0);
        let child = Task {
            near,
            parent: Some(attempt.task),
            depth: parent.depth + 1,
            stage: parent.stage.saturating_add(parent.waves),
            spawned_by: attempt.number,
            ..Task::new(spec)
        };
        job.tasks.insert(id, child);
        match eligible {
            Ok(()) => self.effects.push(Effect::Ready(id)),
            Err(refusal) => self.end(id, Failure::from(refusal).into()),
        }
    }

    pub(crate) fn cancel_for_client(&mut self, id: TaskId) {
        if self.task(id).is_some_and(|task| task.outcome().is_none())
            && let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut)
        {
            job.was_meddled_with = true;
            self.end(id, Outcome::Cancelled);
        }
    }

    pub(crate) fn cancel_child(&mut self, attempt: AttemptId, id: TaskId) {
        let is_open_child =
            |task: &Task| task.parent == Some(attempt.task) && task.outcome().is_none();
        if !self.task(id).is_some_and(is_open_child) {
            return;
        }
        let Some(parent) = self.task_mut(attempt.task) else { return };
        if parent.disowned.len() >= MAX_CANCELLED_CHILDREN {
            let limit = format!("{MAX_CANCELLED_CHILDREN} children cancelled by one task");
            return self.end(attempt.task, Failure::from(Refusal::JobTooLarge { limit }).into());
        }
        parent.disowned.push(id);
        self.end(id, Outcome::Cancelled);
    }

    pub(crate) fn reuse(&mut self, id: TaskId, result: Arc<Payload>) {
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        if job.tasks.get(&id).is_some_and(|task| task.state == State::Waiting) {
            job.counts.reused += 1;
            self.accept(id, Outcome::Succeeded(result), Vec::new());
        }
    }

    /// Ends a task with its result, or its whole job if that has no room for the result.
    pub(crate) fn accept(&mut self, id: TaskId, outcome: Outcome, published: Vec<Publication>) {
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        job.size_bytes += outcome.size_bytes() as u64;
        self.quotas.add(&job.user, 0, outcome.size_bytes() as u64);
        for staged in published {
            job.staged_bytes += (staged.name.len() + staged.object.size_bytes()) as u64;
            job.staged.push((id, staged));
        }
        let limit = if job.staged_bytes > MAX_STAGED_BYTES {
            format!("{MAX_STAGED_BYTES} bytes of published names and handles")
        } else if job.size_bytes > MAX_JOB_BYTES && !id.is_root() {
            format!("{MAX_JOB_BYTES} bytes of arguments and results")
        } else {
            return self.end(id, outcome);
        };
        self.end(id.job.root(), Failure::from(Refusal::JobTooLarge { limit }).into());
    }

    /// Gives a task its outcome, unless it has one, and cancels whatever is unfinished below it.
    /// This is the fence of promise 4: from here on nothing in the subtree can act or be assigned.
    pub(crate) fn end(&mut self, id: TaskId, outcome: Outcome) {
        let mut ending = vec![(id, outcome)];
        while let Some((id, outcome)) = ending.pop() {
            let Some(task) = self.task(id).filter(|task| task.outcome().is_none()) else {
                continue;
            };
            if task.open_children > 0 {
                ending.extend(task.children.iter().map(|&child| (child, Outcome::Cancelled)));
            }
            for live in task.live().to_vec() {
                self.drop_attempt(AttemptId { task: id, number: live.number }, Exit::Fenced);
            }
            self.record_outcome(id, outcome);
        }
    }

    fn record_outcome(&mut self, id: TaskId, outcome: Outcome) {
        let Some(job) = self.jobs.get_mut(&id.job).map(Arc::make_mut) else { return };
        let task = &mut job.tasks[&id];
        task.state = State::Ended(outcome);
        task.near = Vec::new();
        job.counts.ended += 1;
        job.counts.parents -= u64::from(task.has_children());
        self.effects.push(Effect::Ended(id));

        let mut sleepers = job.parked_on.remove(&id).unwrap_or_default();
        if let (Some(parent_id), spawned_by) = (task.parent, task.spawned_by) {
            let parent = &mut job.tasks[&parent_id];
            parent.open_children -= 1;
            (parent.crashes, parent.misses) = (0, 0);
            let spawner = parent.live().iter().find(|live| live.number == spawned_by);
            self.effects.extend(spawner.map(|live| Effect::Tell { child: id, node: live.node }));
            if parent.state == State::Parked {
                sleepers.push(parent_id);
            }
        } else {
            job.reveal_publications();
            self.quotas.close(job);
            self.retention.retain(id.job, job);
        }
        for sleeper in sleepers {
            if job.tasks[&sleeper].state == State::Parked {
                job.tasks[&sleeper].state = State::Waiting;
                self.effects.push(Effect::Ready(sleeper));
            }
        }
    }
}
