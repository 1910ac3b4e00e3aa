//! The calls that spawn, join, cancel, log and tell the time.
#![allow(missing_docs, reason = "`kiln.wit` documents them")]

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use super::{
    attempt::{allowed, current, fail, try_current},
    failures::{cancelled, failure},
};
use crate::{
    ErrorKind,
    sys::{Child, Ended, Failure, TaskId},
};

/// What a line counts for against the limit on logs, besides its text.
const LINE_BYTES: u64 = 16;
/// One wait reports about this much of results, as on a cluster.
const BATCH_BYTES: usize = 256 << 10;

/// A timer's id has this bit set.
const TIMER_BIT: TaskId = 1 << 31;

pub fn forbid_reuse() {
    let attempt = current();
    attempt.cluster.lock().task(attempt.id).is_tainted = true;
}

pub fn spawn(child: &Child) -> Result<TaskId, Failure> {
    try_spawn(child).inspect_err(|_| forbid_reuse())
}

fn try_spawn(child: &Child) -> Result<TaskId, Failure> {
    let parent = allowed("spawn", "spawn");
    let declared = parent.declared.child(child)?;
    let limit = parent.declared.live_children;
    parent.cluster.change(|state| {
        let task = state.task(parent.id);
        if task.outcome.is_some() {
            return Err(cancelled());
        }
        if task.live_children >= limit {
            let message = format!("the task has {limit} live children, which is its limit");
            return Err(failure(ErrorKind::TooManyChildren, message));
        }
        Ok(state.spawn(parent.id, declared, child.args.clone()))
    })
}

pub fn watch(task: TaskId) {
    let attempt = allowed("join", "watch");
    attempt.cluster.lock().watch(attempt.id, task);
}

pub fn wait(timeout_ns: Option<u64>) -> Vec<Ended> {
    let attempt = if timeout_ns > Some(0) { allowed("clock", "wait") } else { current() };
    let (is_idle, next_timer) = {
        let mut state = attempt.cluster.lock();
        let task = state.task(attempt.id);
        (
            task.awaited.is_empty() && task.ended.is_empty() && task.timers.is_empty(),
            task.next_timer(),
        )
    };
    if is_idle && timeout_ns.is_none() {
        fail(ErrorKind::Misuse, "the task is waiting, but not for any task or timer");
    }
    let to_timer =
        next_timer.map_or(Duration::MAX, |it| it.0.saturating_duration_since(Instant::now()));
    let timeout = timeout_ns.map_or(Duration::MAX, Duration::from_nanos).min(to_timer);
    attempt.cluster.wait_until(attempt.id, timeout, |task| !task.ended.is_empty());
    attempt.stop_if_cancelled();
    let mut state = attempt.cluster.lock();
    let (task, mut batch, mut batch_bytes) = (state.task(attempt.id), Vec::new(), 0);
    task.fire_timers();
    while let Some(end) = task.ended.pop_front() {
        let is_timer = end.task & TIMER_BIT != 0;
        if is_timer && !batch.is_empty() {
            task.ended.push_front(end);
            break;
        }
        task.is_tainted |= is_timer;
        batch_bytes += end.outcome.as_ref().map_or(0, |result| result.value.len());
        batch.push(end);
        if is_timer || timeout_ns.is_none() || batch_bytes >= BATCH_BYTES {
            break;
        }
    }
    batch
}

pub fn start_timer(duration_ns: u64) -> TaskId {
    static STARTED_COUNT: AtomicU32 = AtomicU32::new(0);
    let attempt = allowed("clock", "start_timer");
    let id = STARTED_COUNT.fetch_add(1, Relaxed) | TIMER_BIT;
    let deadline = Instant::now().checked_add(Duration::from_nanos(duration_ns));
    attempt.cluster.lock().task(attempt.id).timers.insert(id, deadline);
    id
}

pub fn recall(task: TaskId) -> Result<Vec<u8>, Failure> {
    let outcome = current().cluster.lock().task(task).outcome.clone();
    outcome.unwrap_or_else(|| Err(cancelled())).map(|result| result.value)
}

pub fn cancel(task: TaskId) {
    if task & TIMER_BIT != 0 {
        // A test may drop a timer after its task is over.
        let Some(attempt) = try_current() else { return };
        let mut state = attempt.cluster.lock();
        state.task(attempt.id).timers.remove(&task);
        return state.task(attempt.id).ended.retain(|it| it.task != task);
    }
    let parent = allowed("spawn", "cancel");
    let is_child = parent.cluster.lock().task(parent.id).children.contains(&task);
    if is_child {
        parent.cluster.change(|state| state.end(task, Err(cancelled())))
    } else {
        fail(ErrorKind::Misuse, "the task cancelled a task that is not its own child")
    }
}

pub fn log(line: &str) {
    let attempt = allowed("log", "log");
    attempt.logged_bytes.set(attempt.logged_bytes.get() + LINE_BYTES + line.len() as u64);
    let limit = attempt.declared.log_bytes;
    if attempt.logged_bytes.get() > limit {
        let message = format!("the task logged over {limit} bytes; log less, or raise `logs`");
        fail(ErrorKind::LogLimit, message);
    }
    eprintln!("{}: {line}", attempt.declared.name);
}

pub fn monotonic_ns() -> u64 {
    allowed("clock", "monotonic_ns").started.elapsed().as_nanos() as u64
}

pub fn processor_ns() -> u64 {
    allowed("clock", "processor_ns").started.elapsed().as_nanos() as u64
}

pub fn sleep(duration_ns: u64) {
    let attempt = allowed("clock", "sleep");
    attempt.cluster.wait_until(attempt.id, Duration::from_nanos(duration_ns), |_| false);
    attempt.stop_if_cancelled();
}
