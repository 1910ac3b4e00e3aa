//! A sick node is named and kept from work, and no user gets a healthy one quarantined.
//!
//! The rules assume that other nodes could run the sick one's tasks.

use std::ops::Range;

use super::{
    Promise::Quarantine, Verdict, bounded_cancel::UNREACHABLE_S, nothing_lost::is_flooded,
};
use crate::{
    history::History,
    record::{Event, Kind, Line},
    traces::Attempt,
};

/// A sick node's tasks are elsewhere this soon, and it has been named.
pub const MOVED_WITHIN_S: f64 = 15.0;
/// A crash loop may interrupt tasks this many times.
const MAX_COSTLY_CRASHES: usize = 3;
/// How long after a fault a quarantine may still be owed to it.
const AFTERMATH_S: f64 = 20.0;

pub fn check(history: &History, verdict: &mut Verdict) {
    for (span, fault) in history.faults.iter().filter(|(_, fault)| fault.kind.sickens()) {
        for node in &fault.nodes {
            is_named(history, node, span, verdict);
            match fault.kind {
                Kind::CrashLoop => few_crashes_cost_work(history, node, span, verdict),
                _ => runs_nothing(history, node, span.start + MOVED_WITHIN_S..span.end, verdict),
            }
        }
    }
    for Line { from_s, until_s, event } in &history.lines {
        if let Event::Quarantined { node, .. } = event
            && history.faults_during(from_s - AFTERMATH_S..*until_s).next().is_none()
        {
            let at = history.clock(*until_s);
            verdict.broken(Quarantine, format!("{node} was quarantined at {at}, with no fault"));
        }
    }
}

fn is_named(history: &History, node: &str, span: &Range<f64>, verdict: &mut Verdict) {
    let names_it = |line: &&Line| {
        let is_it = matches!(&line.event, Event::Quarantined { node: named, .. } if named == node);
        is_it && line.until_s > span.start
    };
    let took_s = history.lines.iter().find(names_it).map(|line| line.until_s - span.start);
    match took_s.filter(|&took_s| took_s <= MOVED_WITHIN_S) {
        Some(took_s) => verdict.timed("sick nodes quarantined", took_s),
        None if span.end - span.start <= MOVED_WITHIN_S => {}
        None => {
            let at = history.clock(span.start);
            verdict.broken(Quarantine, format!("{node} fell sick at {at}, and was not named"));
        }
    }
}

fn runs_nothing(history: &History, node: &str, span: Range<f64>, verdict: &mut Verdict) {
    let attempts = history.attempts.iter().filter(|it| it.node == node && !span.is_empty());
    let ran = attempts.filter(|it| it.start_s < span.end && history.end_s(it) > span.start);
    for attempt in ran.filter(|it| !was_fenced_out_of_reach(history, it, span.start)) {
        let at = history.clock(span.start);
        verdict.broken(Quarantine, format!("{attempt} ran on a sick node after {at}"));
    }
}

/// A shard may pass to a node that the sick one cannot reach. The new leader then moves its tasks, and
/// their old attempts go on until their lease ends, as promise 4 allows. Those tasks must still be
/// elsewhere in time, if there is a slot for them.
fn was_fenced_out_of_reach(history: &History, attempt: &Attempt, by_s: f64) -> bool {
    let next = history.attempts_of(&attempt.task).find(|it| it.number > attempt.number);
    let is_late = next.is_some_and(|next| next.start_s > by_s + history.skew_s);
    history.lines.iter().any(|line| {
        let Event::Suspected { shard, node } = &line.event else { return false };
        (node, Some(*shard)) == (&attempt.node, history.shard_of(attempt))
            && (attempt.start_s..by_s).contains(&line.until_s)
            && history.end_s(attempt) < line.until_s + UNREACHABLE_S
            && (!is_late || is_flooded(history, line.from_s, by_s))
    })
}

fn few_crashes_cost_work(history: &History, node: &str, span: &Range<f64>, verdict: &mut Verdict) {
    let killed = history.attempts.iter().filter(|it| it.node == node && it.stop_s.is_none());
    let ends_s = Vec::from_iter(killed.map(|attempt| history.end_s(attempt)));
    let kills = history.faults_on(node, span.clone()).filter(|(_, it)| it.kind == Kind::Kill);
    let count = kills.filter(|(kill, _)| ends_s.iter().any(|end_s| kill.contains(end_s))).count();
    if count > MAX_COSTLY_CRASHES {
        verdict.broken(Quarantine, format!("{node} interrupted tasks in {count} crashes in a row"));
    }
}
