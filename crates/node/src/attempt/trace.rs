//! An optional record of when guests start and stop, taken on the node and not from the ledger, so
//! that the deadlines of a cancel can be checked.
//!
//! Each line is a JSON object with `event` (`start`, `stop`, `offer`, `accepted`, `spawn` or `cancelled`),
//! `node`, `task`, `attempt`, `entrypoint`, `boot_ns` (the machine's boot clock) and `unix_ns`. A `start` also
//! has `args`, in hex. A `spawn`, and a guest's acknowledged cancel, also have `child`.

use std::{
    fs::File,
    io::Write,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use kiln_types::{AttemptId, TaskId};
use kiln_worker::{Attempt, BootClock, LeaseClock};
use serde_json::{Value, json};

/// Enough of a task's arguments to tell it from others.
const ARGS_BYTES: usize = 256;

#[derive(Clone)]
pub(crate) struct AttemptTrace {
    file: Option<Arc<File>>,
    node: String,
}

impl AttemptTrace {
    pub(crate) fn open(path: Option<&Path>, node: &str) -> Result<Self> {
        let open = |path: &Path| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot open {}", path.display()))
        };
        Ok(Self { file: path.map(open).transpose()?.map(Arc::new), node: node.into() })
    }

    pub(crate) fn started(&self, attempt: &Attempt, at: Duration) {
        let args = &attempt.spec().args.value;
        let args = || json!({ "args": hex::encode(&args[..args.len().min(ARGS_BYTES)]) });
        self.record("start", attempt, Some(at), args);
    }

    pub(crate) fn stopped(&self, attempt: &Attempt) {
        self.record("stop", attempt, None, || json!({}));
    }

    /// Records that the attempt's result is stored, and is about to be offered to the ledger. If this node
    /// hears that it has been accepted, that is recorded too.
    pub(crate) fn offered(&self, attempt: &Attempt, runtime: &tokio::runtime::Handle) {
        if self.file.is_none() {
            return;
        }
        self.record("offer", attempt, None, || json!({}));
        let (trace, acceptance) = (self.clone(), attempt.acceptance());
        let (id, entrypoint) = (attempt.id(), attempt.spec().entrypoint.clone());
        runtime.spawn(async move {
            if acceptance.await {
                trace.write("accepted", (id, &entrypoint), None, || json!({}));
            }
        });
    }

    pub(crate) fn spawned(&self, attempt: &Attempt, child: TaskId) {
        self.record("spawn", attempt, None, || json!({ "child": child.to_string() }));
    }

    pub(crate) fn cancelled(&self, attempt: &Attempt, child: TaskId) {
        self.record("cancelled", attempt, None, || json!({ "child": child.to_string() }));
    }

    fn record(
        &self,
        event: &str,
        attempt: &Attempt,
        at: Option<Duration>,
        line: impl FnOnce() -> Value,
    ) {
        self.write(event, (attempt.id(), &attempt.spec().entrypoint), at, line);
    }

    fn write(
        &self,
        event: &str,
        (id, entrypoint): (AttemptId, &str),
        at: Option<Duration>,
        line: impl FnOnce() -> Value,
    ) {
        let Some(mut file) = self.file.as_deref() else { return };
        // The wall clock is read first, so a pause between the two can only make the event earlier.
        let (wall, now) = (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(), BootClock.now());
        let (mut line, at) = (line(), at.unwrap_or(now));
        line["event"] = event.into();
        line["node"] = self.node.as_str().into();
        line["task"] = id.task.to_string().into();
        line["attempt"] = id.number.into();
        line["entrypoint"] = entrypoint.into();
        line["boot_ns"] = (at.as_nanos() as u64).into();
        line["unix_ns"] = (wall.saturating_sub(now - at).as_nanos() as u64).into();
        if let Err(error) = file.write_all(format!("{line}\n").as_bytes()) {
            tracing::warn!(%error, "cannot write the trace of attempts");
        }
    }
}
