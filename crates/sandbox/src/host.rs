//! What the sandbox needs from the node that it runs on.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_types::{Entry, Manifest, Object, Outcome, Refusal, Spec, Stopped, TaskId};

/// Why the host did not read or write.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// Ends the run. The guest never learns of it.
    #[error(transparent)]
    Stopped(#[from] Stopped),
    /// Shown to the guest, so it must be definite: another node would say the same.
    #[error("{0}")]
    Data(String),
}

/// One attempt's view of its node: slots, leases, the ledger and the store.
///
/// The sandbox has checked capabilities, authority, kinds, ranges and limits before each call.
/// Calls come one at a time, on a guest thread, inside the Tokio context of whoever called
/// [`run`](crate::Sandbox::run): timers work, and spawned futures go to that runtime. Any call's
/// future may be dropped. A thread started from a call, as by `spawn_blocking`, would inherit the
/// guests' low priority.
#[async_trait]
pub trait Host: Send + Sync + 'static {
    /// Called once, when the guest's first instruction is next. A guest that cannot be
    /// instantiated fails without ever starting.
    async fn start(&self) -> Result<(), Stopped>;

    /// Called at every epoch, before every host call, and after each one that may have waited.
    /// The guest stands still until it returns. Must be cheap.
    async fn checkpoint(&self) -> Result<(), Stopped>;

    /// How long the attempt has held a slot. Read at every checkpoint, for the limit on time.
    fn slot_time(&self) -> Duration;

    /// The guest's memory and handle tables now take this much.
    fn memory_grew(&self, size_bytes: u64);

    /// The guest will never run again and its memory is free. Called once for each run that was
    /// polled, however it ended, and before `run` returns.
    fn freed(&self) {}

    /// Starts a child without waiting for the ledger. The spec has passed [`Spec::check`].
    /// A refusal by the ledger is the child's outcome.
    async fn spawn(&self, spec: Spec) -> Result<TaskId, Stopped>;

    /// Adds a task from the arguments to those that `wait` reports. Called once for each.
    fn watch(&self, task: TaskId);

    /// The spawned and watched tasks that have ended since the last call: at least one, unless
    /// the timeout passes. A zero timeout only looks, and should keep the slot.
    async fn wait(&self, timeout: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped>;

    /// Cancels a child, and returns once that is acknowledged. `wait` still reports its outcome.
    async fn cancel(&self, child: TaskId) -> Result<(), Stopped>;

    /// The entrypoints of another module, to spawn one of them.
    async fn manifest(&self, module: &Object) -> Result<Result<Arc<Manifest>, Refusal>, Stopped>;

    /// Exactly these bytes, in any number of pieces. The range is inside the blob, not empty, and
    /// at most [`MAX_TRANSFER_BYTES`](crate::MAX_TRANSFER_BYTES) long.
    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Vec<Bytes>, HostError>;

    /// A hint. The range is inside the blob and not empty, but of any length, and a guest may
    /// send any number of them.
    fn prefetch(&self, blob: &Object, range: Range<u64>);

    /// The entry at `path`, which is one or more valid names joined by `/`.
    async fn lookup(&self, tree: &Object, path: &str) -> Result<Option<Entry>, HostError>;

    /// Up to `limit` entries whose names follow `after`, in order. Empty only at the end.
    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Entry>, HostError>;

    /// Begins a blob. At most [`MAX_WRITERS`](crate::MAX_WRITERS) are open at once.
    async fn create(&self) -> Result<Box<dyn Writer>, HostError>;

    /// Makes one folder. The names are valid, distinct and in order.
    async fn make_tree(&self, entries: Vec<Entry>) -> Result<Object, HostError>;

    /// Stages an output. The name is a valid path, and new to this attempt.
    fn publish(&self, name: String, object: Object);

    /// Records a line of the attempt's log.
    fn log(&self, line: String);

    /// Returns once the attempt has held its slot for this much longer.
    async fn sleep(&self, duration: Duration) -> Result<(), Stopped>;
}

/// A blob that is being written. Dropping it discards the blob.
#[async_trait]
pub trait Writer: Send {
    /// Appends at most [`MAX_TRANSFER_BYTES`](crate::MAX_TRANSFER_BYTES).
    async fn write(&mut self, bytes: Bytes) -> Result<(), HostError>;

    /// Ends the blob. The attempt must be able to read it at once; it need not be durable yet.
    async fn finish(self: Box<Self>) -> Result<Object, HostError>;
}
