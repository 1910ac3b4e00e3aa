//! Begins a task's next *try*, when it must do something other than replay its event history.
//!
//! The new try has no history, and its children get new ids. The old try's children are cancelled. Those that
//! have ended keep their outcomes (promise 1), but their names never show (promise 2). Cached children are
//! reused as usual, so a new try repeats only what is not cached.
//!
//! Nothing can tell which of a new try's children is "the same step" as one of the last try's. So a task
//! below which a client has cancelled a step gets no new try, since that could undo the cancel (promise 4).

use kiln_types::{AttemptId, Failure, FailureKind, Outcome, Rules, TaskId};

use crate::{Job, Ledger, Task, attempts::AttemptExit};

/// How many new tries a task may have besides its `retries`.
pub(crate) const MAX_UNPLANNED_TRIES: u8 = 32;

/// Why a task needs a new try though it has not failed.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Setback {
    Divergence,
    LostData,
}

impl Setback {
    fn describe(self) -> &'static str {
        match self {
            Self::Divergence => {
                "the task was restarted, and did not repeat what it had done before"
            }
            Self::LostData => "data that the task's children had made was lost",
        }
    }
}

/// Adds to a failure why the task is not run again.
pub(crate) fn explain_final_failure(message: &str) -> String {
    format!(
        "{message}; it is not run again, because a client has cancelled a step below it and a new \
         try could repeat that step"
    )
}

/// Gives another salt for each `count` but zero, which leaves it as it is.
fn resalted(salt: u32, count: u32) -> u32 {
    if count == 0 { salt } else { salt.wrapping_mul(0x9e37_79b1).wrapping_add(count) }
}

impl Job {
    /// What makes the task's random bytes differ from those of its earlier failures, and from those of an equal
    /// task in an ancestor's earlier try. No restart or recomputation changes it, and it is zero at first.
    pub fn salt_of(&self, id: TaskId) -> u32 {
        let task = self.original_of(id);
        // The tasks of an older job must go on drawing what they have drawn.
        if self.rules >= Rules::Format14 { resalted(task.salt, task.failures) } else { 0 }
    }

    /// The [`Task::salt`] of a child that `parent` spawns now.
    pub(crate) fn salt_for_child_of(&self, parent: TaskId) -> u32 {
        let task = self.original_of(parent);
        resalted(task.salt, task.try_number)
    }

    fn original_of(&self, id: TaskId) -> &Task {
        let task = &self.tasks[&id];
        task.recomputes.as_ref().map_or(task, |it| &self.tasks[&it.task])
    }

    /// Whether a new try of the task could repeat a step that a client has cancelled.
    pub(crate) fn could_undo_a_cancel(&self, id: TaskId) -> bool {
        let task = &self.tasks[&id];
        let original = task.recomputes.as_ref().map(|it| &self.tasks[&it.task]);
        task.has_cancelled_step || original.is_some_and(|it| it.has_cancelled_step)
    }
}

impl Ledger {
    /// A client cancels a task. If its outcome is decided already, that changes nothing, then or later.
    pub(crate) fn cancel(&mut self, id: TaskId) {
        let Some(task) = self.task(id).filter(|it| it.decided().is_none()) else { return };
        // A recomputation is no step of its parent's, and an abandoned try is none of any later one's.
        let mut above = task.parent.filter(|_| task.is_wanted() && task.recomputes.is_none());
        let job = self.live_job_mut(id.job);
        while let Some(task) = above.map(|it| &mut job.tasks[&it]) {
            let was_marked = std::mem::replace(&mut task.has_cancelled_step, true);
            above = task.parent.filter(|_| !was_marked && task.recomputes.is_none());
        }
        self.end(id, Outcome::Cancelled);
    }

    /// Gives an unfinished task a new try if it may have one, and otherwise fails it.
    pub(crate) fn try_again(&mut self, id: TaskId, setback: Setback) {
        let job = self.live_job_mut(id.job);
        let message = if job.could_undo_a_cancel(id) {
            explain_final_failure(setback.describe())
        } else if job.tasks[&id].unplanned_tries >= MAX_UNPLANNED_TRIES {
            let what = setback.describe();
            format!("{what}; it has begun again {MAX_UNPLANNED_TRIES} times, which is the limit")
        } else {
            job.tasks[&id].unplanned_tries += 1;
            return self.begin_try(id);
        };
        self.end(id, Failure::new(FailureKind::Error, message).into());
    }

    /// Abandons the task's present try, with any attempts that it still has, and queues the task.
    pub(crate) fn begin_try(&mut self, id: TaskId) {
        let job = self.live_job_mut(id.job);
        debug_assert!(job.tasks[&id].decided().is_none(), "{id} has ended, and cannot try again");
        debug_assert!(!job.could_undo_a_cancel(id), "promise 4: a new try of {id} undoes a cancel");
        for live in job.tasks[&id].live().to_vec() {
            self.displace(AttemptId { task: id, number: live.number }, AttemptExit::Fenced);
        }
        self.unpark(id);
        self.drop_history(id);
        self.abandon_children(id);
        let task = &mut self.live_job_mut(id.job).tasks[&id];
        task.try_number = task.try_number.wrapping_add(1);
        self.cancel_children(id);
    }

    /// The job would not have these tasks if the try had gone well, so they stop counting against its limits.
    fn abandon_children(&mut self, id: TaskId) {
        let job = self.jobs.get_mut(&id.job).map(std::sync::Arc::make_mut).expect("it is live");
        let (before, parent) = (job.wanted, &mut job.tasks[&id]);
        let mut below = parent.children[parent.abandoned_children as usize..].to_vec();
        parent.abandoned_children = parent.children.len() as u32;
        while let Some(task) = below.pop().map(|it| &mut job.tasks[&it]) {
            if !std::mem::replace(&mut task.restarts.is_unwanted, true) {
                job.wanted.subtract(task.weight);
                below.extend(&task.children);
            }
        }
        self.quotas.update(job, before);
    }
}
