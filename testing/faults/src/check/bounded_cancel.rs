//! Promise 4. After a cancel is acknowledged nothing below it starts, and the rest stops in time.

use std::ops::Range;

use super::{Promise::BoundedCancel, Verdict};
use crate::{
    history::History,
    record::{Event, Kind},
    traces::Attempt,
};

const REACHABLE_S: f64 = 2.0;
pub const UNREACHABLE_S: f64 = 10.0;

pub fn check(history: &History, verdict: &mut Verdict) {
    for line in &history.lines {
        if let Event::Cancel { task, answer: Ok(()) } = &line.event {
            verdict.timed("cancels by clients", line.until_s - line.from_s);
            for attempt in history.attempts_under(task) {
                starts_before(history, attempt, task, line.until_s, verdict);
                stops_after(history, attempt, line.from_s..line.until_s, verdict);
            }
        }
    }
    for parent in &history.attempts {
        for (acknowledged_s, child) in &parent.cancels {
            guest_cancel(history, child, *acknowledged_s, verdict);
        }
    }
    for (task, (joined_s, _)) in history.first_joins() {
        for attempt in history.attempts_under(task) {
            if history.end_s(attempt) > deadline_s(history, attempt, joined_s, UNREACHABLE_S) {
                verdict.broken(BoundedCancel, format!("{attempt} ran on after {task} had ended"));
            }
        }
    }
}

/// A guest's cancel always stands, since a restart repeats it and a new try has other children.
fn guest_cancel(history: &History, child: &str, at_s: f64, verdict: &mut Verdict) {
    verdict.saw("cancels by guests");
    for attempt in history.attempts_under(child) {
        starts_before(history, attempt, child, at_s, verdict);
        stops_after(history, attempt, at_s - REACHABLE_S..at_s, verdict);
    }
}

fn starts_before(
    history: &History,
    attempt: &Attempt,
    top: &str,
    at_s: f64,
    verdict: &mut Verdict,
) {
    let late_s = attempt.start_s - at_s;
    if late_s > history.skew_s {
        let at = history.clock(at_s);
        let how = format!("{attempt} started {late_s:.3} s after {top} was cancelled at {at}");
        verdict.broken(BoundedCancel, how);
    }
}

/// `cancel` is from its sending to its acknowledgement.
fn stops_after(history: &History, attempt: &Attempt, cancel: Range<f64>, verdict: &mut Verdict) {
    let (end_s, at_s) = (history.end_s(attempt), cancel.end);
    if end_s < cancel.start {
        return;
    }
    let mut faults = history.faults_on(&attempt.node, at_s..at_s + REACHABLE_S);
    let (what, limit_s) = match faults.any(|(_, it)| {
        !matches!(it.kind, Kind::Fill | Kind::FailDisk | Kind::HangDisk | Kind::CorruptStore)
            && !it.kind.slows()
    }) {
        true => ("stops on unreachable nodes", UNREACHABLE_S),
        false => ("stops on reachable nodes", REACHABLE_S),
    };
    verdict.timed(what, end_s - at_s);
    if end_s > deadline_s(history, attempt, at_s, limit_s) {
        let (took_s, at) = (end_s - at_s, history.clock(at_s));
        let how =
            format!("{attempt} ran {took_s:.3} s past a cancel at {at}; the limit is {limit_s} s");
        verdict.broken(BoundedCancel, how);
    }
}

/// A guest on a paused node runs no instruction, but the node can say that it has stopped only once
/// it wakes.
fn deadline_s(history: &History, attempt: &Attempt, from_s: f64, limit_s: f64) -> f64 {
    let deadline_s = from_s + limit_s;
    let faults = history.faults_on(&attempt.node, deadline_s - REACHABLE_S..deadline_s);
    let pauses = faults.filter(|(_, fault)| fault.kind == Kind::Pause);
    pauses.map(|(span, _)| span.end + REACHABLE_S).fold(deadline_s, f64::max) + history.skew_s
}
