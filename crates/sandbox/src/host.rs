//! What the sandbox needs from the node that it runs on.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_command::KeptStreams;
use kiln_observation::Recorder;
use kiln_types::{
    Ancestors, ClockKind, EmbeddedModule, Estimate, Failure, Manifest, Object, Outcome, Refusal,
    Spec, Stopped, TaskId, TreeEntry,
};

/// Says whether an outcome is the one that the guest was given.
pub type SameOutcome<'a> = &'a (dyn Fn(&Outcome) -> bool + Sync);

/// Why the host did not read or write.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// Ends the run. The guest never learns of it.
    #[error(transparent)]
    Stopped(#[from] Stopped),
    /// Returned to the guest, so it must be deterministic: any other node would give the same
    /// error.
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
    /// Called once, just before the guest's first instruction. A guest that cannot be instantiated
    /// fails without ever starting.
    async fn start(&self) -> Result<(), Stopped>;

    /// Called at every epoch, before every host call, and after each call that may have waited. The
    /// guest is paused until it returns. It must be cheap.
    async fn checkpoint(&self) -> Result<(), Stopped>;

    /// The identity of the task that this is an attempt at, which no restart changes.
    fn task(&self) -> TaskId;

    /// What makes its random bytes differ from those of earlier tries. No restart changes this either.
    fn salt(&self) -> u32 {
        0
    }

    /// What the guest is to read on a clock that really says `now`. A parent that has started again
    /// reads what it did before.
    fn read_clock(&self, _clock: ClockKind, now: Duration) -> Duration {
        now
    }

    /// The same for every attempt in the job, and unknown to any client.
    fn job_secret(&self) -> kiln_types::JobSecret {
        kiln_types::JobSecret::default()
    }

    /// How long the attempt has held a slot. Read at every checkpoint, for the limit on time.
    fn slot_time(&self) -> Duration;

    /// Reports what the guest's memory, files, native stack and handle tables now take.
    fn set_memory(&self, size_bytes: u64);

    /// Reports that the machine refused memory that the guest's limit allows. The run ends as
    /// [`Stopped`], since another node may have enough.
    fn memory_refused(&self, _size_bytes: u64) {}

    /// Reports that the guest has seen something that its spec does not determine, so its result
    /// must not be reused. The host must taint the attempt itself for its own errors, and for the
    /// outcomes that it reports.
    fn taint(&self);

    /// Reports that the result may hold random bytes, so that only its own user may reuse it.
    fn keep_private(&self) {}

    /// Whether the job reuses and records results at all.
    fn job_reuses(&self) -> bool;

    /// The rules under which its job began.
    fn job_rules(&self) -> kiln_types::Rules {
        kiln_types::Rules::default()
    }

    /// Whether the attempt must make a lost result again that was first made in format 7.
    fn repeats_format_7(&self) -> bool {
        false
    }

    /// Whether the result may be reused, so that what the guest observes is worth recording.
    fn is_recording(&self) -> bool;

    /// Receives what the guest observed. It is called only when recording, as the attempt succeeds.
    fn observed(&self, recorder: Recorder);

    /// Reports that the guest will never run again, and that its memory is free or being freed. It is called once
    /// for each run that was polled, however it ended, and before `run` returns.
    fn freed(&self) {}

    /// Starts a child without waiting for the ledger. The spec has passed [`Spec::check`].
    /// A refusal by the ledger is the child's outcome.
    async fn spawn(&self, spec: Spec) -> Result<TaskId, Stopped>;

    /// Gives the estimate for the child that is spawned next.
    fn estimate_next(&self, _: Estimate) {}

    /// Adds a task from the arguments to those that `wait` reports. Called once for each.
    fn watch(&self, task: TaskId);

    /// Returns the spawned and watched tasks that have ended and not yet been reported, in the log's order,
    /// or only the first few if they are large. It waits for at least one, unless the timeout passes. A zero
    /// timeout only polls, and should keep the slot.
    async fn wait(&self, timeout: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped>;

    /// Starts a timer that the log orders among the ends of tasks. `wait` reports it under the id that this
    /// returns. It is called only for a task that may join others.
    fn start_timer(&self, duration: Duration) -> Result<TaskId, Stopped>;

    /// Stops a timer that `wait` has not reported. It then never does.
    fn stop_timer(&self, timer: TaskId);

    /// Fetches again an outcome that `wait` has returned. If that has since been computed
    /// again and is not the same, the attempt is stopped, and its task restarts.
    async fn recall(&self, task: TaskId, is_same: SameOutcome<'_>) -> Result<Outcome, Stopped>;

    /// Begins to cancel a child. `wait` still reports its outcome.
    async fn begin_cancel(&self, child: TaskId) -> Result<(), Stopped>;

    /// Returns once the cancels of these children are acknowledged.
    async fn await_cancels(&self, children: &[TaskId]) -> Result<(), Stopped>;

    /// The entrypoints of another module, to spawn one of them.
    async fn manifest(&self, module: &Object) -> Result<Result<Arc<Manifest>, Refusal>, Stopped>;

    /// Returns a module that is embedded in `outer` as an object of its own. It is called for each
    /// spawn of one of that module's tasks, so it must usually be cheap.
    async fn extract(&self, outer: &Object, inner: &EmbeddedModule) -> Result<Object, HostError>;

    /// Reads exactly this range, in any number of pieces. The range is inside the blob, not empty,
    /// and at most [`MAX_TRANSFER_BYTES`](crate::MAX_TRANSFER_BYTES) long.
    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Vec<Bytes>, HostError>;

    /// A hint that the guest will read this range. The range is inside the blob and not empty, but
    /// may have any length, and a guest may send any number of hints.
    fn prefetch(&self, blob: &Object, range: Range<u64>);

    /// A hint that the guest will look up this path, which is valid.
    fn prefetch_path(&self, _tree: &Object, _path: String) {}

    /// For read-ahead: the guest is about to read from the start of a blob.
    fn opening(&self, _blob: &Object, _ancestors: Ancestors) {}

    /// For read-ahead: the guest has listed this page of a folder.
    fn listed(&self, _folder: &Object, _page: &[TreeEntry], _ancestors: Ancestors) {}

    /// For read-ahead: a result has arrived. Tasks are numbered in the order in which the guest got them.
    fn joined(&self, _task: u32, _objects: &[Object]) {}

    /// Looks up one name in a folder. The name is valid.
    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<TreeEntry>, HostError>;

    /// Lists up to `limit` entries whose names follow `after`, in order. It returns fewer only at
    /// the end.
    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, HostError>;

    /// Begins a blob. At most [`MAX_WRITERS`](crate::MAX_WRITERS) are open at once.
    async fn create(&self) -> Result<Box<dyn BlobSink>, HostError>;

    /// Moves a small blob's bytes out of its handle, and into the store. If the store refuses them,
    /// it gives the failure for a guest that has no room for them either.
    async fn spill(&self, blob: Object) -> Result<Result<Object, Failure>, Stopped> {
        Ok(Ok(blob))
    }

    /// Makes one folder. The names are valid, distinct and in order.
    async fn make_tree(&self, entries: Vec<TreeEntry>) -> Result<Object, HostError>;

    /// Stages an output. The name is a valid path, and new to this attempt.
    fn publish(&self, name: String, object: Object);

    /// Records a line of the attempt's log.
    fn log(&self, line: String);

    /// Shows those who watch what a command has written at `offset` of standard output (0) or error (1).
    fn printed(&self, _stream: usize, _offset: u64, _bytes: &[u8]) {}

    /// Keeps the output of a command that is about to fail as a task.
    fn keep_streams(&self, _streams: KeptStreams) {}

    /// Returns once the attempt has held its slot for this much longer.
    async fn sleep(&self, duration: Duration) -> Result<(), Stopped>;
}

/// A blob that is being written. Dropping it discards the blob.
#[async_trait]
pub trait BlobSink: Send {
    /// Appends at most [`MAX_TRANSFER_BYTES`](crate::MAX_TRANSFER_BYTES).
    async fn write(&mut self, bytes: Bytes) -> Result<(), HostError>;

    /// Ends the blob. The attempt must be able to read it at once; it need not be durable yet.
    async fn finish(self: Box<Self>) -> Result<Object, HostError>;
}
