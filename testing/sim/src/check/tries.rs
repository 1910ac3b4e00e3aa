//! Checks the rule for restarts: an attempt replays its try, and a new try needs a cause.
//!
//! A guest learns the number of its try from Kiln. All else here is what guests and clients did, so a try that
//! Kiln begins without a cause, or fails to begin, shows. No data is lost in a simulation, so the only causes
//! are a failure with retries left, and a guest that chose differently when it was restarted.

use std::{collections::BTreeMap, time::Duration};

use kiln_types::{AttemptId, FailureKind, Outcome, TaskId};

use super::{AcceptedAttempts, CheckResult, Outcomes, UNREACHABLE_STOP, ensure, runs_of};
use crate::history::{AttemptRun, CancelRecord, HistoryData, Step};

const FOR_A_CANCEL: &str = "; it is not run again, because a client has cancelled a step below it";
const FOR_A_DIVERGENCE: &str = "the task was restarted, and did not repeat what it had done before";

/// Why a task needed the new try that a client's cancel has denied it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DeniedTry<'a> {
    /// Its guest failed with this message.
    Retry(&'a str),
    AfterDivergence,
}

pub(super) fn denied_try(outcome: &Outcome) -> Option<DeniedTry<'_>> {
    let Outcome::Failed(failure) = outcome else { return None };
    Some(match failure.message.split_once(FOR_A_CANCEL)?.0 {
        FOR_A_DIVERGENCE => DeniedTry::AfterDivergence,
        message => DeniedTry::Retry(message),
    })
}

pub(super) fn all(
    record: &HistoryData,
    outcomes: &Outcomes,
    accepted: &AcceptedAttempts,
) -> CheckResult {
    let births = births(record)?;
    for (&task, &outcome) in outcomes {
        tries_have_causes(record, task, outcome)?;
        denials_are_due(record, outcomes, task, outcome)?;
    }
    accepted.values().try_for_each(|&id| replays_its_try(record, outcomes, id))?;
    abandoned_children_stop(record, &births)?;
    let mut by_clients = record.cancels.iter().filter(|it| it.by.is_none());
    by_clients.try_for_each(|it| is_never_undone(record, outcomes, &births, it))
}

/// For each child, the number of the try that spawned it.
type Births = BTreeMap<TaskId, u32>;

fn births(record: &HistoryData) -> Result<Births, String> {
    let mut births = Births::new();
    for (id, run) in &record.runs {
        for child in run.children() {
            let first = *births.entry(child).or_insert(run.try_number);
            ensure!(first == run.try_number, "promise 2: {id} got {child} from another try");
        }
    }
    Ok(births)
}

fn runs_in(
    record: &HistoryData,
    task: TaskId,
    try_number: u32,
) -> impl Iterator<Item = &AttemptRun> {
    runs_of(record, task).map(|it| it.1).filter(move |it| it.try_number == try_number)
}

fn last_try(record: &HistoryData, task: TaskId) -> u32 {
    runs_of(record, task).map(|it| it.1.try_number).max().unwrap_or(0)
}

/// The index of the step at which the attempt may have departed from its try's history. From there on, nothing
/// that it does counts.
///
/// An earlier attempt with another whim must have been told all the same, and have then done something else.
/// It must have done so before this one started, since only then could that be in the history.
pub(super) fn departure(record: &HistoryData, id: AttemptId) -> Option<usize> {
    let own = &record.runs[&id];
    let departure_from = |earlier: &AttemptRun| {
        let recorded = earlier.steps.iter().take_while(|it| it.0 <= own.started);
        let (at, (_, theirs)) = recorded
            .enumerate()
            .find(|(at, theirs)| own.steps.get(*at).is_none_or(|it| it.1 != theirs.1))?;
        match (theirs, own.steps.get(at).map(|it| &it.1)) {
            // The earlier answer was not recorded, and so nor was anything after it.
            (Step::Heard(_), Some(Step::Heard(_))) | (Step::Read(_), Some(Step::Read(_))) => None,
            (_, Some(_)) => Some(at),
            (_, None) => own.finished.is_some().then_some(at),
        }
    };
    let earlier = record.runs.range(AttemptId { number: 0, ..id }..id).map(|it| it.1);
    let others = earlier.filter(|it| it.try_number == own.try_number && it.whim != own.whim);
    others.filter_map(departure_from).min()
}

/// The attempts of a try that may have departed from its history.
fn departed_runs(
    record: &HistoryData,
    task: TaskId,
    try_number: u32,
) -> impl Iterator<Item = &AttemptRun> {
    let runs = runs_of(record, task).filter(move |it| it.1.try_number == try_number);
    runs.filter(|it| departure(record, *it.0).is_some()).map(|it| it.1)
}

fn may_have_diverged(record: &HistoryData, task: TaskId, try_number: u32) -> bool {
    departed_runs(record, task, try_number).next().is_some()
}

fn has_failed(run: &AttemptRun) -> bool {
    matches!(run.finished, Some(Outcome::Failed(_)))
}

/// Losing a node is no cause for a new try, and a failure uses up a retry before it counts.
fn tries_have_causes(record: &HistoryData, task: TaskId, outcome: &Outcome) -> CheckResult {
    let Some((_, &AttemptRun { retries, .. })) = runs_of(record, task).next() else {
        return Ok(());
    };
    let (mut least_retries, mut most_retries) = (0, 0);
    for number in 0..last_try(record, task) {
        let may_be_retried = runs_in(record, task, number).any(has_failed);
        let may_have_diverged = may_have_diverged(record, task, number);
        let has_cause = may_be_retried || may_have_diverged;
        ensure!(has_cause, "promise 5: try {number} of {task} was abandoned for no cause");
        least_retries += u32::from(!may_have_diverged);
        most_retries += u32::from(may_be_retried);
    }
    let is_denied = matches!(denied_try(outcome), Some(DeniedTry::Retry(_)));
    let needed = least_retries + u32::from(is_denied);
    ensure!(needed <= retries, "{task} needed {needed} retries, and was allowed {retries}");
    let is_own_failure = runs_of(record, task)
        .any(|(_, it)| has_failed(it) && it.finished.as_ref() == Some(outcome));
    ensure!(!is_own_failure || most_retries >= retries, "promise 5: {task} was not retried");
    Ok(())
}

/// A task is denied a try only if it needs one, and a client has cancelled a step below it.
fn denials_are_due(
    record: &HistoryData,
    outcomes: &Outcomes,
    task: TaskId,
    outcome: &Outcome,
) -> CheckResult {
    let Some(denied) = denied_try(outcome) else { return Ok(()) };
    let is_below = |it: &CancelRecord| {
        it.by.is_none()
            && outcomes.get(&it.task) == Some(&&Outcome::Cancelled)
            && record.lineage(it.task).skip(1).any(|it| it == task)
    };
    ensure!(record.cancels.iter().any(is_below), "promise 5: {task} failed for nobody's cancel");
    let needs_a_try = denied != DeniedTry::AfterDivergence
        || may_have_diverged(record, task, last_try(record, task));
    ensure!(needs_a_try, "promise 5: {task} failed, though it had only been restarted");
    Ok(())
}

/// The accepted attempt has spawned every child of its try. Up to each that has run, it was also told the same
/// and did the same as an attempt that had spawned that child by then.
fn replays_its_try(record: &HistoryData, outcomes: &Outcomes, id: AttemptId) -> CheckResult {
    let own = &record.runs[&id];
    let alike = || runs_in(record, id.task, own.try_number);
    // A guest with whims may ask for other things and still make the same commands, which is all that shows.
    let has_whims = may_have_diverged(record, id.task, own.try_number);
    let steps_to = |run: &AttemptRun, child| {
        let end = run.steps.iter().position(|it| it.1 == Step::Spawn(child))?;
        let steps = run.steps[..end].iter().map(|it| it.1.clone());
        let steps = Vec::from_iter(steps.filter(|it| !has_whims || it.is_command()));
        Some((run.steps[end].0, steps))
    };
    for child in alike().flat_map(AttemptRun::children).filter(|it| outcomes.contains_key(it)) {
        let (_, steps) = steps_to(own, child)
            .ok_or(format!("promise 2: {id} did not spawn {child}, which is of its try"))?;
        let Some(started) = runs_of(record, child).map(|it| it.1.started).min() else { continue };
        let mut spawners = alike().filter_map(|it| steps_to(it, child));
        let is_replay = spawners.any(|(at, theirs)| at <= started && theirs == steps);
        ensure!(is_replay, "promise 2: {id} came to {child} by other steps than started it");
    }
    Ok(())
}

/// Once a task's next try has started, nothing below an earlier one outlasts its lease.
fn abandoned_children_stop(record: &HistoryData, births: &Births) -> CheckResult {
    for (id, run) in &record.runs {
        for (child, parent) in record.lineage(id.task).zip(record.lineage(id.task).skip(1)) {
            let later = runs_of(record, parent).filter(|it| it.1.try_number > births[&child]);
            let Some(at) = later.map(|it| it.1.started).min() else { continue };
            let is_in_time = run.active <= at + UNREACHABLE_STOP;
            ensure!(is_in_time, "promise 4: {id} ran at {:?}, for an abandoned try", run.active);
        }
    }
    Ok(())
}

/// If it was a client that cancelled a step, no task above that gets another try.
fn is_never_undone(
    record: &HistoryData,
    outcomes: &Outcomes,
    births: &Births,
    cancel: &CancelRecord,
) -> CheckResult {
    let (step, Some(at)) = (cancel.task, cancel.acknowledged) else { return Ok(()) };
    let line = || record.lineage(step).zip(record.lineage(step).skip(1));
    // Only a step that had ended already leaves its ancestors free.
    let may_have_ended = outcomes.get(&step) != Some(&&Outcome::Cancelled)
        || line().any(|(child, parent)| {
            let is_its_cancel = |it: &CancelRecord| {
                let is_earlier = it.began <= at;
                is_earlier && if it.by.is_some() { it.task == child } else { it.task == parent }
            };
            record.cancels.iter().any(is_its_cancel)
                || may_be_over(record, outcomes, (parent, births[&child]), at)
        });
    for (child, parent) in line().filter(|_| !may_have_ended) {
        let is_last = last_try(record, parent) == births[&child];
        ensure!(is_last, "promise 4: {parent} tried again, after a client had cancelled {step}");
    }
    Ok(())
}

/// Whether anything that ends this try had happened by `at`.
fn may_be_over(
    record: &HistoryData,
    outcomes: &Outcomes,
    (task, try_number): (TaskId, u32),
    at: Duration,
) -> bool {
    let runs = || runs_in(record, task, try_number).filter(move |it| it.started <= at);
    runs().any(|it| it.finished.is_some() && it.ended.is_some_and(|it| it <= at))
        || departed_runs(record, task, try_number).any(|it| it.started <= at)
        || matches!(outcomes.get(&task), Some(Outcome::Failed(it)) if it.kind == FailureKind::KillsNodes)
}
