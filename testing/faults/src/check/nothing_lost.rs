//! Promise 5. Accepted jobs finish, interrupted tasks restart in time, and finished ones do not.

use std::{collections::BTreeSet, ops::Range};

use kiln_audit_plan::{Complaint, failed_nonce, fails};

use super::{Promise::NothingLost, Verdict};
use crate::{
    history::History,
    record::{Event, Fault, Kind, Line, Outcome},
    traces::Attempt,
};

const KILLED_RESTART_S: f64 = 2.0;
const SILENT_RESTART_S: f64 = 5.0;
/// How long the last fault may still hold the cluster up.
const AFTERMATH_S: f64 = 2.0;
/// By then a result has been committed, unless there was a fault.
const COMMIT_S: f64 = 2.0;
/// A lease lasts 8 s from a renewal, which an outage follows by up to a second. Its end is noticed in half a second.
const LEASE_ENDS_AFTER_S: Range<f64> = 6.9..8.6;

pub fn check(history: &History, verdict: &mut Verdict) {
    jobs_finish(history, verdict);
    errors_are_the_right_ones(history, verdict);
    restarts_are_prompt(history, verdict);
    drained_nodes_start_nothing(history, verdict);
    for attempt in &history.attempts {
        finished_tasks_are_not_repeated(history, attempt, verdict);
    }
    for Line { until_s, event, .. } in &history.lines {
        if let Event::Died { node, status } = event {
            let at = history.clock(*until_s);
            verdict.broken(NothingLost, format!("{node} died by itself at {at}: {status}"));
        }
    }
}

fn jobs_finish(history: &History, verdict: &mut Verdict) {
    let joins = history.first_joins();
    let cancelled: BTreeSet<_> = (history.lines.iter())
        .filter_map(|line| match &line.event {
            Event::Cancel { task, .. } => Some(task),
            _ => None,
        })
        .collect();
    let mut accepted = BTreeSet::new();
    for line in &history.lines {
        let is_settled = history.settled_s.is_some_and(|settled_s| settled_s < line.from_s);
        let how = match &line.event {
            Event::Submit { job, answer: Ok(()), .. } if !accepted.insert(job) => {
                verdict.saw("repeated submits");
                continue;
            }
            Event::Submit { job, floods, doomed, answer: Ok(()) } => {
                if *floods {
                    verdict.saw("jobs that flooded the farm");
                }
                match joins.get(job.as_str()).map(|(_, ended)| &ended.outcome) {
                    Some(Outcome::Succeeded { .. }) if *doomed => format!("{job} did not fail"),
                    Some(Outcome::Failed(why)) if *doomed && failed_nonce(why).is_some() => {
                        continue;
                    }
                    Some(Outcome::Succeeded { .. }) => {
                        verdict.saw("jobs that succeeded");
                        continue;
                    }
                    Some(Outcome::Cancelled) if cancelled.contains(job) => continue,
                    Some(Outcome::Cancelled) => format!("{job} was cancelled, and nobody asked"),
                    Some(Outcome::Failed(why)) => format!("{job} cannot fail, and did: {why}"),
                    None => format!("{job} was accepted, and never ended"),
                }
            }
            Event::Submit { job: task, answer: Err(problem), .. }
            | Event::Cancel { task, answer: Err(problem) }
            | Event::Join { task, answer: Err(problem) }
                if is_settled || !problem.is_outage() =>
            {
                format!("a call about {task} was refused: {}", problem.message)
            }
            _ => continue,
        };
        verdict.broken(NothingLost, format!("{how} (at {})", history.clock(line.until_s)));
    }
}

fn errors_are_the_right_ones(history: &History, verdict: &mut Verdict) {
    for (task, (_, ended)) in history.first_joins() {
        let is_wrong = |it: &&Complaint| matches!(it, Complaint::WrongError(_));
        for complaint in ended.complaints().iter().filter(is_wrong) {
            verdict.broken(NothingLost, format!("in {task}, a guest saw {complaint:?}"));
        }
    }
}

/// The deadlines assume one fault at a time, a slot to restart in, and that the fault's time is known.
fn restarts_are_prompt(history: &History, verdict: &mut Verdict) {
    for (span, fault) in &history.faults {
        let (what, limit_s) = match &fault.nodes[..] {
            [_] if matches!(fault.kind, Kind::Stop | Kind::StopLeader) => {
                ("restarts after SIGTERM", KILLED_RESTART_S)
            }
            [_] if fault.kind.kills() => ("restarts after a kill", KILLED_RESTART_S),
            [_] if fault.kind.silences() => ("restarts after silence", SILENT_RESTART_S),
            _ => continue,
        };
        let (from_s, deadline_s) = (span.start, span.start + limit_s);
        if history.faults_during(from_s - AFTERMATH_S..deadline_s).count() > 1
            || is_flooded(history, from_s, deadline_s)
            || (fault.kind.silences() && span.end < deadline_s)
        {
            continue;
        }
        let interrupted = history.attempts.iter().filter(|attempt| {
            attempt.node == fault.nodes[0]
                && attempt.start_s < from_s
                && history.end_s(attempt) >= from_s
        });
        for attempt in interrupted.filter(|it| !history.was_cancelled_by_guest(&it.task)) {
            let carries_on = |other: &Attempt| {
                other.node != attempt.node
                    && other.start_s < from_s
                    && history.end_s(other) > deadline_s
            };
            if history.attempts_of(&attempt.task).any(carries_on) {
                continue;
            }
            // A task that never restarts, and is still wanted, keeps its job from ending.
            let mut later =
                history.attempts_of(&attempt.task).filter(|it| it.number > attempt.number);
            let Some(took_s) = later.next().map(|next| next.start_s - from_s) else { continue };
            verdict.timed(what, took_s);
            if took_s > limit_s && history.skew_s == 0.0 {
                let (kind, at) = (fault.kind, history.clock(from_s));
                let how = format!("{attempt} restarted {took_s:.3} s after {kind:?} at {at}");
                verdict.broken(NothingLost, how);
            }
        }
    }
}

fn drained_nodes_start_nothing(history: &History, verdict: &mut Verdict) {
    for (span, fault) in history.faults.iter().filter(|(_, fault)| fault.kind == Kind::Retire) {
        fault.nodes.iter().for_each(|_| verdict.saw("nodes drained and wiped"));
        let is_late = |it: &&Attempt| span.contains(&it.start_s) && fault.nodes.contains(&it.node);
        for attempt in history.attempts.iter().filter(is_late) {
            verdict.broken(NothingLost, format!("{attempt} started after its node was drained"));
        }
    }
}

pub fn is_flooded(history: &History, from_s: f64, until_s: f64) -> bool {
    history.lines.iter().any(|line| match &line.event {
        Event::Submit { job, floods: true, .. } if line.from_s < until_s => {
            history.attempts_in(job).any(|attempt| history.end_s(attempt) > from_s)
        }
        Event::Attack { floods: true, .. } => line.from_s < until_s && from_s < line.until_s,
        _ => false,
    })
}

fn finished_tasks_are_not_repeated(history: &History, attempt: &Attempt, verdict: &mut Verdict) {
    let Some(stop_s) = attempt.stop_s else { return };
    let committed_s = stop_s + COMMIT_S;
    // A fault elsewhere can cost a result only as it is stored and committed.
    let mut own = history.faults_on(&attempt.node, attempt.start_s - AFTERMATH_S..committed_s);
    let mut others = history.faults_during(stop_s - AFTERMATH_S..committed_s);
    if own.next().is_some() || others.any(|(_, fault)| fault.kind.may_lose_a_node()) {
        return;
    }
    let again = history.attempts_of(&attempt.task).find(|other| other.start_s > committed_s);
    if again.is_some()
        && !history.was_cancelled_by_guest(&attempt.task)
        && !asked_for_a_retry(history, attempt)
        && !lost_its_lease(history, attempt, stop_s)
    {
        let at = history.clock(stop_s);
        verdict.broken(NothingLost, format!("{attempt} finished at {at}, and was run again"));
    }
}

/// Promise 4 stops a guest whose shard has had no quorum for a lease's time. Such a guest has not finished.
fn lost_its_lease(history: &History, attempt: &Attempt, stop_s: f64) -> bool {
    let may_end_a_quorum = |it: &Fault| it.nodes.len() > 1 && it.kind.may_lose_a_node();
    let mut outages = history.faults.iter().filter(|(_, fault)| may_end_a_quorum(fault));
    attempt.offer_s.is_none()
        && outages.any(|(span, _)| LEASE_ENDS_AFTER_S.contains(&(stop_s - span.start)))
}

fn asked_for_a_retry(history: &History, attempt: &Attempt) -> bool {
    let children = attempt.spawns.iter().flat_map(|(_, child)| history.attempts_of(child));
    attempt.entrypoint == "flaky" && children.filter_map(Attempt::marked_nonce).any(fails)
}
