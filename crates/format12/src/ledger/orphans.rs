//! Gives back the room of the tasks that restarts leave behind.
//!
//! Only a task that was cancelled is forgotten, and only once its id can never be spawned again. One that
//! has a result of its own stays, since a client may have joined it (promise 1). For the same reason a
//! forgotten task's id is kept.

use std::collections::HashSet;

use crate::protocol::{SpawnCause, TaskStatus};
use crate::types::{AttemptId, JobId, Outcome, Rules, TaskId};

use crate::ledger::{
    Job, Ledger, ScannedTask, Task, room::TASK_BYTES, tree::MAX_CANCELLED_CHILDREN,
};

/// Forgetting takes a pass over the whole job, so it waits until its orphans have grown by this much.
const LEAST_GROWTH_BYTES: u64 = 8 << 20;
/// What a forgotten task still takes of the room.
const REMEMBERED_BYTES: u64 = 32;

impl Job {
    /// Whether no attempt before this one has spawned the child, under any id.
    fn is_new_to(&self, attempt: AttemptId, id: TaskId) -> bool {
        self.tasks[&id].first_spawned_by == attempt.number && self.selves_of(id).count() == 1
    }

    fn orphan_bytes(&self) -> u64 {
        (self.counts.tasks - self.wanted.tasks) * TASK_BYTES + self.size_bytes
            - self.wanted.size_bytes
    }

    /// The cancelled tasks at or below a replaced one, to which no remaining task refers.
    fn forgettable(&self) -> HashSet<TaskId> {
        let mut dead = HashSet::new();
        for task in self.tasks.scan(0).filter(|task| !task.is_wanted()) {
            let is_spent = task.outcome() == Some(&Outcome::Cancelled) && task.recomputes.is_none();
            if is_spent && (task.is_replaced || task.parent.is_some_and(|it| dead.contains(&it))) {
                dead.insert(task.id);
            }
        }
        self.parked_on.values().flatten().for_each(|it| _ = dead.remove(it));
        // A task comes after its parent and after all that it was given.
        for task in self.tasks.scan_backwards() {
            if dead.is_empty() {
                break;
            }
            if !dead.contains(&task.id) {
                let needed = task.spec.args.tasks.iter().chain(&task.parent);
                needed.for_each(|it| _ = dead.remove(it));
            }
        }
        dead
    }

    /// Removes these tasks, and returns the room that this frees.
    fn forget(&mut self, dead: &HashSet<TaskId>, rules: Rules) -> u64 {
        let (mut count, mut freed_bytes) = (0, 0);
        self.tasks.rebuild(|id, task| {
            if dead.contains(&id) {
                count += 1;
                freed_bytes += task.room_bytes();
                if rules >= Rules::Format9 {
                    self.renewals.remember(id);
                    freed_bytes -= REMEMBERED_BYTES;
                }
                self.size_bytes -= task.weight.size_bytes;
                return None;
            }
            task.forgotten_before += count;
            task.children.retain(|it| !dead.contains(it));
            Some(id)
        });
        self.forgotten_count += count;
        self.counts.tasks -= u64::from(count);
        self.counts.ended -= u64::from(count);
        self.activity.cancelled -= u64::from(count);
        self.renewals.forget(dead);
        self.recount();
        freed_bytes
    }

    /// Works out afresh what depends on tasks' positions, or on their having children.
    fn recount(&mut self) {
        let running = |task: ScannedTask| match task.history.status {
            TaskStatus::Running { since } => Some((since, task.position as u32)),
            _ => None,
        };
        let open = || self.tasks.scan_where(|page| !page.open_options.is_empty());
        self.activity.running = self.tasks.scan(0).filter_map(running).collect();
        let parents = open().filter(|it| it.outcome().is_none() && it.has_children());
        self.counts.parents = parents.count() as u64;
    }
}

impl Ledger {
    /// Call this between two attempts of `parent`. If room is running out, it gives up the unfinished
    /// orphans as if the last attempt had cancelled them. An attempt that wants one starts it afresh.
    pub(crate) fn cancel_orphans_if_short(&mut self, parent: TaskId) -> Option<()> {
        let (job, task) = (self.job(parent.job)?, self.task(parent)?);
        let is_short = task.has_open_children()
            && job.orphan_bytes() > LEAST_GROWTH_BYTES
            && self.room.is_half_taken_by(&job.user, parent.job);
        let is_open_orphan = |id: &&TaskId| job.tasks[*id].is_open_orphan();
        let orphans = is_short.then_some(&task.children)?.iter().filter(is_open_orphan);
        for id in Vec::from_iter(orphans.take(MAX_CANCELLED_CHILDREN).copied()) {
            self.task_mut(parent)?.cancelled.push(id);
            self.end(id, Outcome::Cancelled);
        }
        Some(())
    }

    /// What format 11 did when an attempt cancelled a new child `id`: it guessed which orphans were the same
    /// step, and gave those up. Now they only give way, as `scheduler/orphans.rs` explains.
    pub(crate) fn cancel_orphans_like(&mut self, attempt: AttemptId, id: TaskId) -> Option<()> {
        let job = self.job_mut(id.job).filter(|job| job.tasks[&attempt.task].has_orphans())?;
        let entrypoint = job.tasks[&id].spec.entrypoint.clone();
        if !job.is_new_to(attempt, id)
            || !job.renewals.note_first_cancel_of(attempt.task, &entrypoint)
        {
            return None;
        }
        let is_repeat = |id: &TaskId| {
            let child = &job.tasks[id];
            child.spawned_by == attempt.number
                && child.spec.entrypoint == entrypoint
                && !job.is_new_to(attempt, *id)
        };
        let has_repeated = job.tasks[&attempt.task].children.iter().any(is_repeat);
        let cause = Some(job.tasks[&id].cause).filter(|&it| it != SpawnCause::INEVITABLE);
        let is_alike = |it: &Task| {
            it.is_open_orphan()
                && it.spec.entrypoint == entrypoint
                && (!has_repeated || Some(it.cause) == cause)
        };
        let orphans =
            job.tasks[&attempt.task].children.iter().filter(|&it| is_alike(&job.tasks[it]));
        let orphans = orphans.take(MAX_CANCELLED_CHILDREN).copied().collect();
        for orphan in job.with_witnesses(attempt.task, orphans) {
            self.task_mut(orphan)?.is_replaced = true;
            self.task_mut(attempt.task)?.cancelled.push(orphan);
            self.end(orphan, Outcome::Cancelled);
        }
        Some(())
    }

    /// Whether the live attempt of `parent` has given up an orphan that it turns out to want.
    pub(crate) fn has_given_up_on(&self, parent: TaskId, id: TaskId) -> bool {
        self.job(parent.job).is_some_and(|job| {
            job.tasks.get(&id).map_or_else(|| job.has_forgotten(id), |it| it.is_replaced)
                && self.rules >= Rules::Format11
                && job.tasks[&parent].cancelled.contains(&id)
        })
    }

    /// Call this when a job has gained orphans.
    pub(crate) fn forget_orphans(&mut self, id: JobId) -> Option<()> {
        let job = self.job(id).filter(|_| !self.is_being_swept(id))?;
        let growth_bytes = LEAST_GROWTH_BYTES.max(job.counts.tasks * TASK_BYTES / 8);
        if job.orphan_bytes() < job.kept_orphan_bytes + growth_bytes {
            return None;
        }
        let rules = self.rules;
        let job = self.job_mut(id)?;
        let freed_bytes = job.forget(&job.forgettable(), rules);
        job.kept_orphan_bytes = job.orphan_bytes();
        let user = job.user.clone();
        self.room.shrink(&user, id, freed_bytes);
        Some(())
    }
}
