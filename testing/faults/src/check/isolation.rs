//! An ordinary user's small jobs end promptly, whatever other users do and though one node is sick.
//! No attack costs a node its lease, or takes it past its memory.
//!
//! That the jobs end rightly is for the other checkers, which see these jobs as they do any.

use std::ops::Range;

use super::{Promise::Isolation, Verdict, quarantine::MOVED_WITHIN_S};
use crate::{
    history::History,
    record::{Event, Kind, Line},
};

/// On an idle farm such a job takes a few tenths of a second.
const SMALL_JOB_S: f64 = 5.0;
/// How long after any other fault the cluster may still be catching up.
const AFTERMATH_S: f64 = 5.0;
/// What `docs/operating.md` says to leave for a node, besides its guests' memory.
const NODES_OWN_BYTES: u64 = 1 << 30;

pub fn check(history: &History, verdict: &mut Verdict) {
    let joins = history.first_joins();
    let has_run = |job: &String| history.hostile_attempts.iter().any(|it| it.job() == job);
    for Line { from_s, until_s, event } in &history.lines {
        match event {
            Event::Small { job } => {
                // One that never ends breaks promise 5.
                let Some(&(ended_s, _)) = joins.get(job.as_str()) else { continue };
                ends_promptly(history, job, *from_s, ended_s, verdict);
            }
            Event::Attack { jobs, .. } if jobs.iter().any(has_run) => {
                verdict.saw("attacks that ran")
            }
            Event::Suspected { node, .. } => {
                let attacks = attacks_during(history, *from_s..*until_s);
                let mut faults = history.faults_during(from_s - AFTERMATH_S..*until_s);
                if !attacks.is_empty() && faults.next().is_none() {
                    let at = history.clock(*until_s);
                    verdict.broken(Isolation, format!("{attacks:?} cost {node} its lease at {at}"));
                }
            }
            Event::PeakMemory { node, peak_bytes, guests_bytes } => {
                verdict.saw("peaks of memory");
                if *peak_bytes > guests_bytes + NODES_OWN_BYTES {
                    let how =
                        format!("{node} took {peak_bytes} bytes, with {guests_bytes} for guests");
                    verdict.broken(Isolation, how);
                }
            }
            _ => {}
        }
    }
}

fn attacks_during(history: &History, span: Range<f64>) -> Vec<&String> {
    let lines = history.lines.iter().filter(|it| it.from_s < span.end && span.start < it.until_s);
    let attacks = lines.filter_map(|line| match &line.event {
        Event::Attack { name, .. } => Some(name),
        _ => None,
    });
    attacks.collect()
}

fn ends_promptly(history: &History, job: &str, from_s: f64, ended_s: f64, verdict: &mut Verdict) {
    let sick = history.faults_during(from_s..from_s + SMALL_JOB_S).find(|it| it.1.kind.sickens());
    let counted_from_s = sick.map_or(from_s, |(span, _)| from_s.max(span.start + MOVED_WITHIN_S));
    let deadline_s = counted_from_s + SMALL_JOB_S;
    let mut faults = history.faults_during(from_s - AFTERMATH_S..ended_s.min(deadline_s));
    let is_sickness = faults.all(|(span, fault)| {
        let mut loops = history.faults_during(span.start..span.start);
        fault.kind.sickens() || loops.any(|(_, other)| other.kind == Kind::CrashLoop)
    });
    if !is_sickness {
        return;
    }
    let attacks = attacks_during(history, from_s..ended_s);
    let what = match (sick, &attacks[..]) {
        (Some(_), _) => "small jobs beside a sick node",
        (None, [_, ..]) => "small jobs beside an attack",
        (None, []) => "small jobs in peace",
    };
    let took_s = ended_s - from_s;
    verdict.timed(what, took_s);
    if ended_s > deadline_s {
        let (at, sickness) = (history.clock(from_s), sick.map(|(_, fault)| fault.kind));
        let beside = format!("attacks {attacks:?} and sickness {sickness:?}");
        verdict.broken(Isolation, format!("{job} took {took_s:.3} s from {at}, beside {beside}"));
    }
}
