//! Works out, from the order of a job's requests, the two cases in which a client's cancel has another effect
//! than to stop its step for good.
//!
//! - A cancel that finds its step finished must change nothing, since without restarts that result counts.
//! - A call that cannot be told from a cancelled step must neither run nor be cancelled. So its job fails, once
//!   there is no other way on.
//!
//! Whatever the record leaves open counts against the system.

use std::collections::BTreeSet;

use kiln_types::{AttemptId, JobId, Outcome, Spec, TaskId};

use super::{AcceptedAttempts, Outcomes, runs_of};
use crate::history::{HistoryData, Request};

/// A job's requests, up to some point.
#[derive(Clone, Copy)]
pub(super) struct JobLog<'a> {
    record: &'a HistoryData,
    outcomes: &'a Outcomes<'a>,
    accepted: &'a AcceptedAttempts,
    requests: &'a [Request],
}

impl<'a> JobLog<'a> {
    pub(super) fn of(
        record: &'a HistoryData,
        outcomes: &'a Outcomes<'a>,
        accepted: &'a AcceptedAttempts,
        job: JobId,
    ) -> Self {
        let requests = record.requests.get(&job).map_or(&[][..], Vec::as_slice);
        Self { record, outcomes, accepted, requests }
    }

    /// The tasks that took the place of `task` only after every client's cancel of it had found it finished.
    pub(super) fn spared_by_cancel_of(self, task: TaskId) -> Vec<TaskId> {
        let cancels = Vec::from_iter(self.clients_cancels().filter(|it| it.1 == task));
        let are_too_late = cancels.iter().all(|(before, _)| before.is_too_late_to_cancel(task));
        let Some((before, _)) = cancels.last().filter(|_| are_too_late) else { return Vec::new() };
        self.selves_of(task).difference(&before.selves_of(task)).copied().collect()
    }

    /// Whether the job came to a point at which a call that may be a cancelled step had to run or to end.
    pub(super) fn has_forced_a_guess(self) -> bool {
        self.steps().any(|(before, request)| match *request {
            Request::Cancel { task, by: None } => before.has_doubtful_call_under_way(task),
            Request::Finish { by, is_success: true } => !before.doubtful_calls_of(by).is_empty(),
            Request::GiveUpOn(parent) => {
                let doubtful = before.doubtful_calls_of(parent);
                !doubtful.is_empty() && self.waits_only_for(parent, &doubtful)
            }
            _ => false,
        })
    }

    /// Each request, after the log as it was before that.
    fn steps(self) -> impl Iterator<Item = (Self, &'a Request)> {
        let before = move |at| Self { requests: &self.requests[..at], ..self };
        self.requests.iter().enumerate().map(move |(at, request)| (before(at), request))
    }

    fn clients_cancels(self) -> impl Iterator<Item = (Self, TaskId)> {
        self.steps().filter_map(|(before, request)| match *request {
            Request::Cancel { task, by: None } => Some((before, task)),
            _ => None,
        })
    }

    /// Leaves out the children that the ledger turned out never to have had.
    fn spawns(self) -> impl Iterator<Item = (AttemptId, TaskId, &'a Spec)> {
        self.requests.iter().filter_map(move |request| match request {
            Request::Spawn { by, child, spec } if self.outcomes.contains_key(child) => {
                Some((*by, *child, &**spec))
            }
            _ => None,
        })
    }

    fn is_same_step(self, one: TaskId, other: TaskId) -> bool {
        self.record.first_id(one) == self.record.first_id(other)
    }

    fn selves_of(self, task: TaskId) -> BTreeSet<TaskId> {
        self.spawns().map(|it| it.1).filter(|&it| self.is_same_step(it, task)).collect()
    }

    /// Whether the result with which the task is joined has been committed.
    fn has_result(self, task: TaskId) -> bool {
        let is_reused = !self.accepted.contains_key(&task)
            && matches!(self.outcomes.get(&task), Some(Outcome::Succeeded(_)));
        self.requests.iter().any(|request| match *request {
            Request::Finish { by, .. } => self.accepted.get(&task) == Some(&by),
            Request::Reuse(it) => it == task && is_reused,
            _ => false,
        })
    }

    /// Whether it has its result, or it or an ancestor has been cancelled or left behind by a parent that has one.
    fn is_over(self, task: TaskId) -> bool {
        let is_cancelled = |id| {
            self.requests.iter().any(|it| matches!(*it, Request::Cancel { task, .. } if task == id))
        };
        self.record.lineage(task).any(|it| self.has_result(it) || is_cancelled(it))
    }

    fn is_too_late_to_cancel(self, task: TaskId) -> bool {
        self.has_result(task) && self.selves_of(task).into_iter().all(|it| self.is_over(it))
    }

    /// The task and its ancestors, if a client's cancel of it would take effect now.
    fn line_of_cancel(self, task: TaskId) -> impl Iterator<Item = TaskId> {
        let is_in_time = !self.selves_of(task).is_empty() && !self.is_too_late_to_cancel(task);
        self.record.lineage(task).filter(move |it| is_in_time && !it.is_root())
    }

    /// The calls that `parent` has made in place of `step`: it has not spawned that, and they have its entrypoint,
    /// but the plain arguments of no call that was made before it or beside it.
    fn calls_in_place_of(self, step: TaskId, parent: AttemptId) -> Vec<TaskId> {
        let is_sibling = |by: AttemptId| self.is_same_step(by.task, self.record.parents[&step]);
        let spawns = Vec::from_iter(self.spawns().filter(|it| is_sibling(it.0)));
        let of_step = Vec::from_iter(spawns.iter().filter(|it| self.is_same_step(it.1, step)));
        let Some(&&(_, _, spec)) = of_step.first() else { return Vec::new() };
        let has_step = |attempt| of_step.iter().any(|it| it.0 == attempt);
        let is_known = |call: &Spec| {
            spawns.iter().any(|it| has_step(it.0) && it.2.args.value == call.args.value)
        };
        let later = spawns.iter().skip_while(|it| !has_step(it.0));
        let calls = later.filter(|it| it.0 == parent && !has_step(parent));
        let doubtful = calls.filter(|it| it.2.entrypoint == spec.entrypoint && !is_known(it.2));
        doubtful.map(|it| it.1).filter(|&it| !self.has_result(it)).collect()
    }

    /// Its calls in place of steps at or below which a client has cancelled. None of them may have started since.
    fn doubtful_calls_of(self, parent: AttemptId) -> BTreeSet<TaskId> {
        let marked = self.clients_cancels().flat_map(|(before, task)| before.line_of_cancel(task));
        let calls = marked.flat_map(|step| self.calls_in_place_of(step, parent));
        calls.filter(|&it| runs_of(self.record, it).next().is_none()).collect()
    }

    /// Whether a client's cancel of `task` would come too late to hold back a call that may be in its place.
    fn has_doubtful_call_under_way(self, task: TaskId) -> bool {
        let parents = BTreeSet::from_iter(self.spawns().map(|it| it.0));
        let calls = |step| parents.iter().flat_map(move |&it| self.calls_in_place_of(step, it));
        self.line_of_cancel(task).flat_map(calls).any(|it| !self.is_over(it))
    }

    /// Whether the guest was left in a wait that nothing could end, unless one of `calls` did.
    fn waits_only_for(self, attempt: AttemptId, calls: &BTreeSet<TaskId>) -> bool {
        let is_stuck = |&task: &TaskId| {
            let last = runs_of(self.record, task).last();
            calls.contains(&task) || last.is_some_and(|it| self.waits_only_for(*it.0, calls))
        };
        let awaited = self.record.runs.get(&attempt).and_then(|it| it.awaited.as_ref());
        awaited.is_some_and(|it| it.iter().all(is_stuck))
    }
}
