//! One check for each thing that is promised, from the history alone.
//!
//! Promise 5 is checked as the run goes: every job must finish, and the client complains of a task
//! that the ledger has lost. So is the agreement of replicas. Promise 3 is the store's, which is
//! not simulated.

mod job_log;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_types::{AttemptId, FailureKind, JobId, Outcome, TaskId};

use self::job_log::JobLog;
use crate::history::{AttemptRun, EventCounts, FaultKind, HistoryData};

const REACHABLE_STOP: Duration = Duration::from_secs(2);
const UNREACHABLE_STOP: Duration = Duration::from_secs(10);

type CheckResult = Result<(), String>;
type Outcomes<'a> = BTreeMap<TaskId, &'a Outcome>;
/// For each task that ran to its end, the attempt whose result everyone was given.
type AcceptedAttempts = BTreeMap<TaskId, AttemptId>;

macro_rules! ensure {
    ($holds:expr, $($violation:tt)*) => {
        if !$holds {
            return Err(format!($($violation)*));
        }
    };
}

/// Returns counts of the rarer things that the checks had to allow for.
pub(crate) fn all(record: &HistoryData) -> Result<EventCounts, String> {
    record.violations.first().cloned().map_or(Ok(()), Err)?;
    let outcomes = joins_are_stable(record)?;
    let accepted = results_are_of_one_live_attempt(record, &outcomes)?;
    only_accepted_effects_show(record, &outcomes, &accepted)?;
    only_wanted_cancels_show(record)?;
    children_are_not_repeated(record)?;
    restarts_leave_no_trace(record, &accepted)?;
    failures_are_due(record, &outcomes, &accepted)?;
    cancels_are_bounded(record, &outcomes, &accepted)?;

    let mut totals = EventCounts::default();
    let reused = outcomes.keys().filter(|&&task| is_reused(record, &outcomes, task));
    totals.add("results reused", reused.count());
    let has_later_attempt = |id: &&AttemptId| runs_of(record, id.task).any(|(other, _)| other > id);
    totals.add(
        "stragglers that beat their speculative attempt",
        accepted.values().filter(has_later_attempt).count(),
    );
    let has_repeated = |id: &&AttemptId| id.number > 1 && record.runs[*id].is_repeatable;
    totals.add("parents that repeated themselves", accepted.values().filter(has_repeated).count());
    let unclear = outcomes.values().filter(|it| is_for_unclear_cancel(it));
    totals.add("jobs failed for an unclear cancel", unclear.count());
    let is_zombie = |(id, run): &(&AttemptId, &AttemptRun)| {
        run.finished.is_some() && accepted.get(&id.task).is_some_and(|other| other != *id)
    };
    totals.add("results not accepted", record.runs.iter().filter(is_zombie).count());
    Ok(totals)
}

fn joins_are_stable(record: &HistoryData) -> Result<Outcomes<'_>, String> {
    let mut outcomes = Outcomes::new();
    for join in &record.joins {
        let (task, now) = (join.task, &join.outcome);
        let first = *outcomes.entry(task).or_insert(now);
        ensure!(first == now, "promise 1: {task} was joined as {first:?}, and then as {now:?}");
    }
    Ok(outcomes)
}

fn runs_of(record: &HistoryData, task: TaskId) -> impl Iterator<Item = (&AttemptId, &AttemptRun)> {
    record.runs.range(AttemptId { task, number: 0 }..=AttemptId { task, number: u32::MAX })
}

fn results_are_of_one_live_attempt(
    record: &HistoryData,
    outcomes: &Outcomes,
) -> Result<AcceptedAttempts, String> {
    let mut accepted = AcceptedAttempts::new();
    for (&task, &outcome) in outcomes {
        match outcome {
            Outcome::Cancelled => continue,
            Outcome::Failed(failure) if failure.kind == FailureKind::KillsNodes => continue,
            // `failures_are_due` judges this, once it is known which attempts were accepted.
            _ if task.is_root() && is_for_unclear_cancel(outcome) => continue,
            _ => {}
        }
        if is_reused(record, outcomes, task) {
            continue;
        }
        let id = attempt_that_gave(record, task, outcome);
        let id = id.ok_or(format!("promise 2: no attempt of {task} gave {outcome:?}"))?;
        // A later attempt that is not speculative means that it was superseded, or was done again.
        let later = record.received.range(id..).skip(1).take_while(|it| it.task == task).count();
        let speculative = record.speculated.range((id, 0)..=(id, u64::MAX)).count();
        ensure!(later <= speculative, "promise 2: {id} was accepted, though it had been replaced");
        accepted.insert(task, id);
    }
    Ok(accepted)
}

fn is_for_unclear_cancel(outcome: &Outcome) -> bool {
    matches!(outcome, Outcome::Failed(it) if it.message.contains("which of those the cancel was"))
}

/// A job fails for an unclear cancel only if it could not go on but by guessing which step a call is.
fn failures_are_due(
    record: &HistoryData,
    outcomes: &Outcomes,
    accepted: &AcceptedAttempts,
) -> CheckResult {
    for (task, _) in outcomes.iter().filter(|it| is_for_unclear_cancel(it.1)) {
        let is_due = JobLog::of(record, outcomes, accepted, task.job).has_forced_a_guess();
        ensure!(is_due, "promise 5: {task} failed for a cancel, though it needed no guess");
    }
    Ok(())
}

fn attempt_that_gave(record: &HistoryData, task: TaskId, outcome: &Outcome) -> Option<AttemptId> {
    runs_of(record, task).find(|(_, run)| run.finished.as_ref() == Some(outcome)).map(|(&id, _)| id)
}

/// Whether the task has the success that was accepted for another with the same spec.
fn is_reused(record: &HistoryData, outcomes: &Outcomes, task: TaskId) -> bool {
    let (Some(spec), outcome) = (record.cached.get(&task), outcomes[&task]) else { return false };
    let mut equals = record.cached.iter().filter(|&(&other, its)| other != task && its == spec);
    matches!(outcome, Outcome::Succeeded(_))
        && equals.any(|(other, _)| {
            outcomes.get(other) == Some(&outcome)
                && attempt_that_gave(record, *other, outcome).is_some()
        })
}

/// Every guest that is not cached publishes its attempt's id under its task's.
fn expected_outputs(
    record: &HistoryData,
    outcomes: &Outcomes,
    accepted: &AcceptedAttempts,
    job: JobId,
) -> BTreeMap<String, String> {
    let succeeded = |task: &TaskId| matches!(outcomes.get(task), Some(Outcome::Succeeded(_)));
    let mut outputs = BTreeMap::new();
    let mut wanted: Vec<_> = [job.root()].into_iter().filter(succeeded).collect();
    while let Some(task) = wanted.pop() {
        let Some(attempt) = accepted.get(&task) else { continue };
        wanted.extend(record.runs[attempt].spawned.iter().map(|&(child, _)| child));
        if succeeded(&task) && !record.cached.contains_key(&task) {
            outputs.insert(task.to_string(), attempt.to_string());
        }
    }
    outputs
}

fn only_accepted_effects_show(
    record: &HistoryData,
    outcomes: &Outcomes,
    accepted: &AcceptedAttempts,
) -> CheckResult {
    for join in &record.joins {
        let Some(shown) = &join.published else { continue };
        let (job, right) =
            (join.task.job, expected_outputs(record, outcomes, accepted, join.task.job));
        ensure!(*shown == right, "promise 2: {job} published {shown:?} instead of {right:?}");
    }
    Ok(())
}

/// A parent sees its child cancelled only if that very attempt, or a client, asked for it.
fn only_wanted_cancels_show(record: &HistoryData) -> CheckResult {
    for join in record.joins.iter().filter(|join| join.outcome == Outcome::Cancelled) {
        let (task, by) = (join.task, join.by);
        let is_its_own = record.parents.get(&task).copied() == by.map(|attempt| attempt.task);
        let mut cancels = record.cancels.iter().filter(|cancel| record.is_cancel_of(cancel, task));
        let asked = cancels.any(|cancel| cancel.by.is_none() || cancel.by == by);
        ensure!(
            !is_its_own || asked,
            "promise 2: {by:?} saw a cancel of {task} that it did not want"
        );
    }
    Ok(())
}

/// A restarted parent gets the same children, but for those that an earlier attempt cancelled.
fn children_are_not_repeated(record: &HistoryData) -> CheckResult {
    let cancelled = record.cancels.iter().filter(|cancel| cancel.by.is_some());
    let cancelled: BTreeSet<_> = cancelled.map(|cancel| cancel.task).collect();
    let mut by_spec = BTreeMap::<_, (usize, BTreeSet<TaskId>)>::new();
    for (id, run) in &record.runs {
        for &(child, spec) in &run.spawned {
            let (most_at_once, children) = by_spec.entry((id.task, spec)).or_default();
            let alike = run.spawned.iter().filter(|(_, other)| *other == spec).count();
            *most_at_once = alike.max(*most_at_once);
            children.extend([child].into_iter().filter(|child| !cancelled.contains(child)));
        }
    }
    for ((parent, _), (most_at_once, children)) in by_spec {
        ensure!(children.len() <= most_at_once, "{parent} repeated a child: {children:?}");
    }
    Ok(())
}

/// With no restart, a parent has no children but those of its one attempt.
fn restarts_leave_no_trace(record: &HistoryData, accepted: &AcceptedAttempts) -> CheckResult {
    for id in accepted.values() {
        let misled_by = record.runs[id].misled_by;
        misled_by
            .map_or(Ok(()), |it| Err(format!("promise 2: {id} was accepted, and saw {it}")))?;
    }
    for child in record.runs.keys().map(|id| id.task) {
        let Some(id) = record.parents.get(&child).and_then(|it| accepted.get(it)) else { continue };
        let AttemptRun { spawned, is_repeatable, .. } = &record.runs[id];
        let is_spawned = spawned.iter().any(|it| it.0 == child);
        ensure!(is_spawned || !is_repeatable, "promise 2: {child} ran, but {id} did not spawn it");
    }
    Ok(())
}

fn cancels_are_bounded(
    record: &HistoryData,
    outcomes: &Outcomes,
    accepted: &AcceptedAttempts,
) -> CheckResult {
    for cancel in &record.cancels {
        let (task, Some(at)) = (cancel.task, cancel.acknowledged) else { continue };
        let log = JobLog::of(record, outcomes, accepted, task.job);
        let spared = if cancel.by.is_none() { log.spared_by_cancel_of(task) } else { Vec::new() };
        let is_bound = |it| record.is_cancel_of(cancel, it) && !spared.contains(&it);
        let runs = record.runs.iter().filter(|(id, _)| id.task.job == task.job);
        for (id, run) in runs.filter(|(id, _)| record.lineage(id.task).any(is_bound)) {
            let AttemptRun { started, active, ended, .. } = *run;
            let cancel = || format!("promise 4: the cancel of {task} was acknowledged at {at:?}");
            ensure!(started <= at, "{}, but {id} started at {started:?}", cancel());
            ensure!(active <= at + UNREACHABLE_STOP, "{}, but {id} ran at {active:?}", cancel());
            let deadline = stop_deadline(record, run, at);
            ensure!(
                ended.is_some_and(|it| it <= deadline),
                "{}, but {id} stopped at {ended:?}",
                cancel()
            );
        }
    }
    Ok(())
}

/// A paused node cannot drop its guests until it wakes. They must not compute then, though.
fn stop_deadline(record: &HistoryData, run: &AttemptRun, acknowledged: Duration) -> Duration {
    const WAKING: Duration = Duration::from_millis(100);
    let fault_windows =
        || record.fault_windows.iter().filter(|fault_window| fault_window.machine == run.machine);
    let (earliest, soon) =
        (acknowledged.saturating_sub(REACHABLE_STOP), acknowledged + REACHABLE_STOP);
    if !fault_windows()
        .any(|fault_window| fault_window.from <= soon && fault_window.until >= earliest)
    {
        return soon;
    }
    let pauses = fault_windows().filter(|fault_window| fault_window.kind == FaultKind::Paused);
    pauses.fold(acknowledged + UNREACHABLE_STOP, |deadline, pause| match pause.from <= deadline {
        true => deadline.max(pause.until + WAKING),
        false => deadline,
    })
}
