//! Copies a job's cached calls out of the ledger, so that misses can be explained off the leader's thread.

use std::sync::Arc;

use kiln_ledger::{Job, Task};
use kiln_protocol::watch::TaskStatus;
use kiln_types::{JobId, Phase, Span, Spec, SpecHash, TaskId};

/// Only this many of a job's tasks are looked at, which takes its leader a few milliseconds.
const MAX_TASKS: usize = 40_000;

/// The cached tasks at or below one task of a job, as far as they have ended.
#[derive(Clone, Debug)]
pub struct CachedCalls {
    /// The job.
    pub job: JobId,
    /// Its owner.
    pub user: Arc<str>,
    /// What its root runs. A job is compared with earlier ones of the same kind.
    pub kind: String,
    /// When it was submitted.
    pub submitted_unix_us: u64,
    /// Whether its tasks may take earlier results.
    pub reuses: bool,
    /// The index of the task at the top of this subtree.
    pub top: u32,
    /// In order of spawning.
    pub calls: Vec<CachedCall>,
}

/// A cached task that has ended with a result or a failure.
#[derive(Clone, Debug)]
pub struct CachedCall {
    /// Its index in its job.
    pub index: u32,
    /// What it ran, or would have.
    pub spec: Arc<Spec>,
    /// The reuse key of an earlier task that was found to be equivalent.
    pub equivalent: Option<SpecHash>,
    /// How long it computed for, or `None` if it took an earlier result.
    pub computed: Option<Span>,
    /// Whether later tasks may take its result.
    pub is_reusable: bool,
}

impl CachedCalls {
    /// `None` if `job` has no such task.
    pub(crate) fn at_or_below(top: TaskId, job: &Job) -> Option<Self> {
        let first = job.tasks.get_index_of(&top)?;
        let (mut is_below, mut calls) = (Vec::new(), Vec::new());
        // Parents come before their children, so one pass settles every task.
        for (position, task) in job.tasks.values().enumerate().skip(first).take(MAX_TASKS) {
            let parent = || job.tasks.get_index_of(&task.parent?)?.checked_sub(first);
            let is_in = first == 0 || position == first || parent().is_some_and(|at| is_below[at]);
            is_below.push(is_in);
            let index = position as u32;
            calls.extend(is_in.then(|| CachedCall::of(index, task)).flatten());
        }
        Some(Self {
            job: top.job,
            user: job.user.clone(),
            kind: job.tasks.first()?.1.spec.entrypoint.clone(),
            submitted_unix_us: job.activity.submitted_unix_us,
            reuses: job.reuse,
            top: first as u32,
            calls,
        })
    }
}

impl CachedCall {
    fn of(index: u32, task: &Task) -> Option<Self> {
        let computed = match task.history.status {
            _ if !task.spec.options.cache => return None,
            TaskStatus::Reused => None,
            TaskStatus::Succeeded | TaskStatus::Failed => {
                Some(task.history.attempts.last()?.phases[Phase::Computing])
            }
            _ => return None,
        };
        let (spec, equivalent) = (task.spec.clone(), task.equivalent.as_ref().map(|it| it.key));
        Some(Self {
            index,
            spec,
            equivalent,
            computed,
            is_reusable: task.reusable_result().is_some(),
        })
    }
}
