//! Jobs, tasks and paths as JSON, for scripts and for the web page. Times are in milliseconds, and
//! a task's times count from when its job was submitted.

use std::{collections::BTreeMap, time::Duration};

use kiln_protocol::watch::{AttemptRecord, CallView, Fate, JobView, TaskView};
use kiln_types::{Handle, NodeId, Phase, Phases};
use serde_json::{Value, json};

use crate::{EntrypointUse, PathStep, SlotUse, TimeSplit, fate_word, job_word, label, task_word};

/// A job's summary.
pub fn job(job: &JobView) -> Value {
    json!({
        "job": job.id.to_string(),
        "user": job.user,
        "name": job.options.name,
        "tags": job.options.tags,
        "public": job.options.is_public,
        "priority": job.options.priority.word(),
        "deadline_ms": job.options.deadline.map(ms),
        "pinned": job.pin.is_some(),
        "pin_left_ms": job.pin.and_then(|pin| pin.left).map(ms),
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
    })
}

fn ms(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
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
        "objects": objects(&task.call),
        "state": task_word(task),
        "error": task.error,
        "on_client": task.is_for_client,
        "spawned_ms": history.spawned.ms(),
        "ended_ms": history.status.has_ended().then(|| history.ended.ms()),
        "attempts": Vec::from_iter(history.attempts.iter().map(attempt)),
    })
}

/// The first few objects in a call's arguments.
pub fn objects(call: &CallView) -> Value {
    let object = |(handle, path): &(Handle, String)| json!({ "handle": handle.to_string(), "path": Some(path).filter(|it| !it.is_empty()) });
    call.objects.iter().map(object).collect()
}

/// How a job used its slots. `path` is the time split of its critical path.
pub fn slot_use(used: &SlotUse, path: TimeSplit) -> Value {
    let entrypoint = |it: &EntrypointUse| {
        json!({
            "entrypoint": it.entrypoint,
            "tasks": it.tasks,
            "compute_ms": it.compute_ms,
            "longest_ms": it.longest.ms(),
            "slowest": { "index": it.slowest_index, "label": it.slowest_label },
        })
    };
    json!({
        "mean_slots": used.mean_slots,
        "unknown_slots": used.unknown_slots,
        "cluster_slots": used.cluster_slots,
        "filled_the_cluster": used.filled_the_cluster(),
        "summary": used.summary(path),
        "entrypoints": Vec::from_iter(used.entrypoints.iter().map(entrypoint)),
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
pub fn critical_path(steps: &[PathStep]) -> Value {
    let split = |split: TimeSplit| -> Value {
        split.parts().into_iter().map(|(name, part)| (name, part.ms())).collect()
    };
    let step = |step: &PathStep| {
        let intervals = step.intervals.iter().rev().map(|(from, until)| [from.ms(), until.ms()]);
        json!({
            "task": step.task.id.to_string(),
            "index": step.task.index,
            "label": label(&step.task.call),
            "stretches_ms": Vec::from_iter(intervals),
            "split_ms": split(step.split),
        })
    };
    let total = TimeSplit::of(steps);
    let steps = Vec::from_iter(steps.iter().map(step));
    json!({ "total_ms": total.total().ms(), "split_ms": split(total), "steps": steps })
}
