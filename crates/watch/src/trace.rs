//! A job in the Trace Event format, which Perfetto opens.
//!
//! Each node is a process, and its attempts are laid out on as many rows as keep them from
//! overlapping. The critical path is a process of its own, at the top.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    io::{self, Write},
    time::Duration,
};

use kiln_protocol::watch::{AttemptRecord, Fate, TaskView};
use kiln_types::{NodeId, Span};
use serde_json::{Value, json};

use crate::{Tasks, critical_path, fate_word, json::phases, label, task_word};

/// Perfetto takes process and thread 0 for the kernel's idle task.
const PATH_ROW: TraceRow = TraceRow { process: 1, thread: 1 };

#[derive(Clone, Copy)]
struct TraceRow {
    process: usize,
    thread: usize,
}

/// Writes all of `tasks`, and says how many attempts that was.
pub fn write_trace(tasks: &Tasks, mut out: impl Write) -> io::Result<usize> {
    let mut by_node = BTreeMap::<NodeId, Vec<_>>::new();
    for task in tasks.iter() {
        for attempt in &task.history.attempts {
            by_node.entry(attempt.node).or_default().push((task, attempt));
        }
    }
    let count = by_node.values().map(Vec::len).sum();
    write!(out, "{{\"traceEvents\":[\n{}", name(PATH_ROW, "process_name", "critical path"))?;
    let mut write = |event: Value| write!(out, ",\n{event}");
    let root = tasks.at(0).filter(|root| root.history.status.has_ended());
    for step in root.map(|root| critical_path(tasks, root)).unwrap_or_default() {
        for &interval in step.intervals.iter().filter(|(from, until)| from < until) {
            write(slice(PATH_ROW, step.task, "critical", interval))?;
        }
    }
    let mut threads = PATH_ROW.thread;
    for (process, (node, attempts)) in (PATH_ROW.process + 1..).zip(by_node) {
        write(name(TraceRow { process, thread: 0 }, "process_name", tasks.node_name(node)))?;
        // Each row of the node, with when it is next free.
        let mut rows = BinaryHeap::<Reverse<(Span, usize)>>::new();
        for (task, attempt, ended) in in_order(attempts, tasks.job.elapsed) {
            let thread = match rows.peek() {
                Some(&Reverse((free, thread))) if free <= attempt.began => {
                    rows.pop();
                    thread
                }
                _ => {
                    threads += 1;
                    write(name(TraceRow { process, thread: threads }, "thread_name", "attempts"))?;
                    threads
                }
            };
            rows.push(Reverse((ended, thread)));
            let mut event =
                slice(TraceRow { process, thread }, task, "attempt", (attempt.began, ended));
            event["args"]["attempt"] = json!(attempt.number);
            event["args"]["fate"] = json!(fate_word(attempt.fate));
            event["args"]["phases_ms"] = phases(attempt.phases);
            write(event)?;
        }
    }
    writeln!(out, "\n]}}")?;
    out.flush().map(|()| count)
}

fn in_order<'a>(
    attempts: Vec<(&'a TaskView, &'a AttemptRecord)>,
    now: Span,
) -> Vec<(&'a TaskView, &'a AttemptRecord, Span)> {
    let ended = |it: &AttemptRecord| if it.fate == Fate::Live { now } else { it.ended };
    let mut attempts = Vec::from_iter(attempts.into_iter().map(|(task, it)| (task, it, ended(it))));
    attempts.sort_by_key(|&(_, attempt, ended)| (attempt.began, ended));
    attempts
}

fn name(row: TraceRow, what: &str, name: &str) -> Value {
    json!({ "ph": "M", "name": what, "pid": row.process, "tid": row.thread, "args": { "name": name } })
}

fn slice(row: TraceRow, task: &TaskView, category: &str, (from, until): (Span, Span)) -> Value {
    let us = |span: Span| Duration::from(span).as_micros() as u64;
    json!({
        "ph": "X", "cat": category, "name": task.call.entrypoint,
        "pid": row.process, "tid": row.thread, "ts": us(from), "dur": us(until - from),
        "args": {
            "task": task.id.to_string(),
            "call": label(&task.call),
            "state": task_word(task),
        },
    })
}
