//! Promise 1. Every join of a task gives the same result, and losing one node never hides its bytes.

use std::collections::BTreeSet;

use kiln_audit_plan::Complaint;

use super::{Promise::DurableJoin, Verdict};
use crate::{
    history::History,
    record::{Event, Line, Problem},
};

/// A node's copies count again only once it has checked them.
const RECOVERY_S: f64 = 2.0;

pub fn check(history: &History, verdict: &mut Verdict) {
    joins_agree(history, verdict);
    names_agree(history, verdict);
    count_archived_joins(history, verdict);
    for line in &history.lines {
        results_are_readable(history, line, verdict);
    }
}

fn joins_agree(history: &History, verdict: &mut Verdict) {
    let first = history.first_joins();
    for (at_s, task, ended) in history.joins() {
        let (first_s, original) = first[task];
        if at_s != first_s {
            verdict.saw("repeated joins");
        }
        if ended.outcome != original.outcome {
            let (then, now) = (history.clock(first_s), history.clock(at_s));
            verdict.broken(DurableJoin, format!("joins of {task} at {then} and {now} differ"));
        }
    }
    for (task, (_, ended)) in &first {
        for complaint in
            ended.complaints().iter().filter(|it| matches!(it, Complaint::JoinsDiffer(_)))
        {
            verdict.broken(DurableJoin, format!("in {task}, a guest saw {complaint:?}"));
        }
    }
    for line in &history.lines {
        if let Event::Join { task, answer: Err(problem) } = &line.event
            && first.get(task.as_str()).is_some_and(|&(first_s, _)| first_s < line.from_s)
            && !problem.is_outage()
        {
            let (at, message) = (history.clock(line.until_s), &problem.message);
            verdict.broken(DurableJoin, format!("{task} was joined, and at {at}: {message}"));
        }
    }
}

/// They are held to the same rules as any join. This only shows that there were some.
fn count_archived_joins(history: &History, verdict: &mut Verdict) {
    let mut archived = BTreeSet::new();
    for line in &history.lines {
        match &line.event {
            Event::Archived { job } => _ = archived.insert(job.as_str()),
            Event::Join { task, answer }
                if !answer.as_ref().is_err_and(Problem::is_outage)
                    && task.split('/').next().is_some_and(|job| archived.contains(job)) =>
            {
                verdict.saw("joins of archived jobs");
                if history.faults_during(line.from_s..line.until_s).next().is_some() {
                    verdict.saw("joins of archived jobs during a fault");
                }
            }
            _ => {}
        }
    }
}

/// Names belong to the job. A join of any of its tasks shows them all, or none if the job may not
/// have ended yet.
fn names_agree(history: &History, verdict: &mut Verdict) {
    let first = history.first_joins();
    for line in &history.lines {
        let Event::Join { task, answer: Ok(ended) } = &line.event else { continue };
        let job = task.split('/').next().unwrap_or(task);
        let Some(&(ended_s, top)) = first.get(job) else { continue };
        let is_early = task != job && line.from_s < ended_s && ended.published.is_empty();
        if !is_early && ended.published != top.published {
            let at = history.clock(line.until_s);
            verdict.broken(DurableJoin, format!("at {at}, {task} showed names unlike its job's"));
        }
    }
}

fn results_are_readable(history: &History, line: &Line, verdict: &mut Verdict) {
    let (what, problem) = match &line.event {
        Event::Read { what, answer, .. } | Event::Log { task: what, answer } => {
            (what, answer.as_ref().err())
        }
        Event::ReadFailed { what, problem } => (what, Some(problem)),
        _ => return,
    };
    let Some(problem) = problem else {
        if history.faults_during(line.from_s..line.from_s).any(|(_, fault)| fault.kind.kills()) {
            verdict.saw("reads while a node was dead");
        }
        return;
    };
    // Nothing says when repair has made up for a damaged disk, so that node stays suspect.
    let damaged = history.faults_during(0.0..line.until_s).filter(|it| it.1.kind.destroys());
    let impaired = history.faults_during(line.from_s - RECOVERY_S..line.until_s).chain(damaged);
    let impaired = impaired.filter(|(_, fault)| !fault.kind.spares_reads());
    let nodes: BTreeSet<_> = impaired.flat_map(|(_, fault)| &fault.nodes).collect();
    if nodes.len() >= 2 && history.settled_s.is_none_or(|settled_s| line.from_s < settled_s) {
        verdict.saw("reads that failed with two nodes impaired");
    } else {
        let (at, message) = (history.clock(line.from_s), &problem.message);
        verdict.broken(DurableJoin, format!("{what} could not be read at {at}: {message}"));
    }
}
