//! One check for each thing that is promised, from the history alone.
//!
//! Promise 5 is checked as the run goes: every job must finish, and the client complains of a task
//! that the ledger has lost. So is the agreement of replicas. Promise 3 is the store's, which is
//! not simulated.

mod tries;

use std::{collections::BTreeMap, time::Duration};

use kiln_types::{AttemptId, FailureKind, JobId, Outcome, TaskId};

use self::tries::{DeniedTry, denied_try};
use crate::history::{AttemptRun, CancelRecord, EventCounts, FaultKind, HistoryData, Step};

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
use ensure;

/// Returns counts of the rarer things that the checks had to allow for.
pub(crate) fn all(record: &HistoryData) -> Result<EventCounts, String> {
    record.violations.first().cloned().map_or(Ok(()), Err)?;
    let outcomes = joins_are_stable(record)?;
    let accepted = results_are_of_one_live_attempt(record, &outcomes)?;
    only_accepted_effects_show(record, &outcomes, &accepted)?;
    only_wanted_cancels_show(record, &accepted)?;
    restarts_leave_no_trace(record, &accepted)?;
    tries::all(record, &outcomes, &accepted)?;
    cancels_are_bounded(record, &accepted)?;

    let mut totals = EventCounts::default();
    let reused = outcomes.keys().filter(|&&task| is_reused(record, &outcomes, task));
    totals.add("results reused", reused.count());
    let has_later_attempt = |id: &&AttemptId| runs_of(record, id.task).any(|(other, _)| other > id);
    totals.add(
        "stragglers that beat their speculative attempt",
        accepted.values().filter(has_later_attempt).count(),
    );
    let has_repeated = |id: &&AttemptId| {
        let is_same_try = |it: &AttemptRun| it.try_number == record.runs[*id].try_number;
        let mut earlier = runs_of(record, id.task).filter(|it| it.0 < *id);
        earlier.any(|(_, it)| is_same_try(it) && it.children().next().is_some())
    };
    totals.add("parents that repeated themselves", accepted.values().filter(has_repeated).count());
    let has_tried_again = |id: &&AttemptId| {
        record.runs[*id].try_number > 0 && record.runs[*id].children().next().is_some()
    };
    totals.add("parents that had a new try", accepted.values().filter(has_tried_again).count());
    let denied = outcomes.values().filter_map(|it| denied_try(it));
    totals.add("tries denied for a client's cancel", denied.count());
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
            // No attempt gave this, and `tries.rs` judges it.
            _ if denied_try(outcome) == Some(DeniedTry::AfterDivergence) => continue,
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

fn attempt_that_gave(record: &HistoryData, task: TaskId, outcome: &Outcome) -> Option<AttemptId> {
    let is_source = |offered: &Outcome| match (offered, denied_try(outcome)) {
        (Outcome::Failed(failure), Some(DeniedTry::Retry(message))) => failure.message == message,
        _ => offered == outcome,
    };
    runs_of(record, task).find(|it| it.1.finished.as_ref().is_some_and(is_source)).map(|it| *it.0)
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
        wanted.extend(record.runs[attempt].children());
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
fn only_wanted_cancels_show(record: &HistoryData, accepted: &AcceptedAttempts) -> CheckResult {
    for join in record.joins.iter().filter(|join| join.outcome == Outcome::Cancelled) {
        let (task, by) = (join.task, join.by);
        let is_its_own = record.parents.get(&task).copied() == by.map(|attempt| attempt.task);
        let mut cancels = record.cancels.iter().filter(|cancel| cancel.task == task);
        let asked = cancels.any(|cancel| cancel.by.is_none() || cancel.by == by);
        let is_this = |it: &Step| matches!(it, Step::Heard(tasks) if tasks.contains(&task));
        ensure!(
            !is_its_own || asked || by.is_some_and(|it| is_doomed(record, accepted, it, is_this)),
            "promise 2: {by:?} saw a cancel of {task} that it did not want"
        );
    }
    Ok(())
}

/// Whether the attempt first took the step only once it had departed from its history. A divergence is found
/// only at the end of that. Until then the guest may be told anything, and its commands do nothing.
fn is_doomed(
    record: &HistoryData,
    accepted: &AcceptedAttempts,
    id: AttemptId,
    is_the_step: impl Fn(&Step) -> bool,
) -> bool {
    let step = record.runs[&id].steps.iter().position(|it| is_the_step(&it.1));
    accepted.get(&id.task) != Some(&id)
        && tries::departure(record, id).is_some_and(|at| step >= Some(at))
}

fn restarts_leave_no_trace(record: &HistoryData, accepted: &AcceptedAttempts) -> CheckResult {
    for id in accepted.values() {
        let misled_by = record.runs[id].misled_by;
        misled_by
            .map_or(Ok(()), |it| Err(format!("promise 2: {id} was accepted, and saw {it}")))?;
    }
    Ok(())
}

fn cancels_are_bounded(record: &HistoryData, accepted: &AcceptedAttempts) -> CheckResult {
    let counts = |it: &&CancelRecord| {
        it.by.is_none_or(|by| {
            !is_doomed(record, accepted, by, |step| *step == Step::Cancel(it.task))
        })
    };
    for cancel in record.cancels.iter().filter(counts) {
        let (task, Some(at)) = (cancel.task, cancel.acknowledged) else { continue };
        let runs = record.runs.iter().filter(|(id, _)| id.task.job == task.job);
        for (id, run) in runs.filter(|(id, _)| record.lineage(id.task).any(|it| it == task)) {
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
