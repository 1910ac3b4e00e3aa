//! Jobs, tasks and paths as JSON, for scripts and for the web page. Times are in milliseconds, and
//! a task's count from its job's submit.

use std::collections::BTreeMap;

use kiln_protocol::watch::{AttemptRecord, Fate, JobView, TaskView};
use kiln_types::{NodeId, Phase, Phases};
use serde_json::{Value, json};

use crate::{Split, Step, fate_word, job_word, label, status_word};

/// A job at a glance.
pub fn job(job: &JobView) -> Value {
    json!({
        "job": job.id.to_string(),
        "user": job.user,
        "label": label(&job.call),
        "state": job_word(job),
        "submitted_unix_ms": job.submitted_unix_us / 1000,
        "elapsed_ms": job.elapsed.ms(),
        "tasks": job.counts.tasks,
        "ended": job.counts.ended,
        "queued": job.queued(),
        "running": job.running,
        "waiting": job.waiting,
        "reused": job.counts.reused,
        "failed": job.failed,
        "cancelled": job.cancelled,
        "attempts": job.counts.attempts,
        "is_whole": job.is_whole,
    })
}

/// A task and its attempts.
pub fn task(task: &TaskView, nodes: &BTreeMap<NodeId, String>) -> Value {
    let history = &task.history;
    let attempt = |attempt: &AttemptRecord| {
        json!({
            "number": attempt.number,
            "node": nodes.get(&attempt.node),
            "fate": fate_word(attempt.fate),
            "began_ms": attempt.began.ms(),
            "ended_ms": (attempt.fate != Fate::Live).then(|| attempt.ended.ms()),
            "phases_ms": phases(attempt.phases),
        })
    };
    json!({
        "task": task.id.to_string(),
        "index": task.index,
        "parent": task.parent,
        "entrypoint": task.call.entrypoint,
        "label": label(&task.call),
        "state": status_word(history.status),
        "error": task.error,
        "spawned_ms": history.spawned.ms(),
        "ended_ms": history.status.has_ended().then(|| history.ended.ms()),
        "attempts": Vec::from_iter(history.attempts.iter().map(attempt)),
    })
}

pub(crate) fn phases(phases: Phases) -> Value {
    json!({
        "queueing": phases[Phase::Queueing].ms(),
        "fetching": phases[Phase::Fetching].ms(),
        "compute": phases[Phase::Computing].ms(),
        "waiting": phases[Phase::Waiting].ms(),
        "storing": phases[Phase::Storing].ms(),
    })
}

/// A critical path, and its totals.
pub fn critical_path(steps: &[Step]) -> Value {
    let split = |split: Split| -> Value {
        split.parts().into_iter().map(|(name, part)| (name, part.ms())).collect()
    };
    let step = |step: &Step| {
        let stretches = step.stretches.iter().rev().map(|(from, until)| [from.ms(), until.ms()]);
        json!({
            "task": step.task.id.to_string(),
            "index": step.task.index,
            "label": label(&step.task.call),
            "stretches_ms": Vec::from_iter(stretches),
            "split_ms": split(step.split),
        })
    };
    let total = Split::of(steps);
    let steps = Vec::from_iter(steps.iter().map(step));
    json!({ "total_ms": total.total().ms(), "split_ms": split(total), "steps": steps })
}
