//! The host's side of `sdk/wit/kiln.wit`, for one guest.
//!
//! `run` takes a guest from start to end, and `dry_run` only as far as its first request. `link`
//! lists every host call with the capability that it needs. `handles` checks that the guest holds
//! what it uses, `objects` records what it reads, and `checkpoint` pauses or stops it. `wasi` gives
//! it a file system, which a component reaches through `files`, and a WASI program through
//! `command`.

mod advice;
mod arguments;
mod backtrace;
mod checkpoint;
mod command;
mod data;
mod dry_run;
mod failure;
mod files;
mod handles;
mod link;
mod memory;
mod module;
mod objects;
mod old_races;
mod random;
mod run;
mod stack;
mod store;
mod tasks;
mod timers;
mod trees;
mod wasi;

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub use dry_run::FirstStep;
pub(crate) use dry_run::first_step;
use kiln_types::{ClockKind, Failure, FailureKind, Manifest, Outcome, Spec, TaskId};
pub(crate) use link::{HOST_INTERFACE, LinkedModule};
pub use module::Module;
pub(crate) use run::GuestRun;
pub(crate) use tasks::{LABEL_RULE, are_valid_labels};
use wasmtime::Result;

use self::{checkpoint::Checkpoint, handles::Handles};
use crate::{BlobSink, Host, HostError, MAX_WRITERS};

/// The types of `kiln.wit`. Its functions are linked by hand, in `link`.
mod wit {
    wasmtime::component::bindgen!({ path: "../../sdk/wit", world: "module" });
    pub(super) use kiln::task::host::{
        Child, Content, Ended, Entry, Failure, Kind, Object, ReadHint,
    };
}

/// The result of a host call. The outer error ends the guest, and the inner one is returned to it.
type CallResult<T> = Result<Result<T, String>>;

/// Passes a data error on to the guest. A stop ends the guest instead.
fn reply<T>(result: Result<T, HostError>) -> CallResult<T> {
    match result {
        Ok(value) => Ok(Ok(value)),
        Err(HostError::Data(message)) => Ok(Err(message)),
        Err(HostError::Stopped(stopped)) => Err(stopped.into()),
    }
}

/// What the node keeps for one guest.
struct Guest {
    spec: Arc<Spec>,
    manifest: Arc<Manifest>,
    host: Arc<dyn Host>,
    checkpoint: Arc<Checkpoint>,
    handles: Handles,
    /// Outcomes that the host has reported and the guest has yet to collect.
    ended: VecDeque<(u32, Outcome)>,
    ended_bytes: usize,
    /// The children whose cancels may not be acknowledged yet. See [`Guest::await_cancels`].
    cancelling: Vec<TaskId>,
    timers: timers::Timers,
    old_races: old_races::OldRaces,
    writers: [Option<Box<dyn BlobSink>>; MAX_WRITERS],
    published: HashSet<String>,
    /// How many of the names that it has looked up did not exist.
    missed_count: u32,
    logged_bytes: u64,
    randomness: random::Randomness,
    wasi: wasi::Wasi,
    written_bytes: u64,
    backtrace: Option<failure::OwnBacktrace>,
}

impl Guest {
    async fn log(&mut self, line: String) -> Result<()> {
        // Each line costs the node more than its text, so empty ones must count too.
        const LINE_BYTES: u64 = 16;
        self.logged_bytes += LINE_BYTES + line.len() as u64;
        let limit = self.spec.options.limits.log_bytes;
        if self.logged_bytes > limit {
            let message = format!("the task logged over {limit} bytes; log less, or raise `logs`");
            return Err(Failure::new(FailureKind::LogLimit, message).into());
        }
        // The lines also count as memory, because a guest chooses its own log limit and the node
        // keeps the lines until the guest ends.
        self.handles.memory.grow(line.len() + 1)?;
        self.host.log(line);
        Ok(())
    }

    /// Counts bytes that are about to be written against the task's limit.
    fn charge_write(&mut self, len_bytes: usize) -> Result<(), Failure> {
        self.written_bytes = self.written_bytes.saturating_add(len_bytes as u64);
        let limit = self.spec.options.limits.write_bytes;
        if self.written_bytes > limit {
            let message =
                format!("the task wrote over {limit} bytes; write less, or raise `writes`");
            return Err(Failure::new(FailureKind::WriteLimit, message));
        }
        Ok(())
    }

    async fn monotonic_ns(&mut self) -> Result<u64> {
        self.old_races.on_monotonic_reading();
        Ok(self.read_clock(ClockKind::Monotonic).as_nanos() as u64)
    }

    async fn processor_ns(&mut self) -> Result<u64> {
        Ok(self.read_clock(ClockKind::Processor).as_nanos() as u64)
    }

    async fn sleep(&mut self, duration_ns: u64) -> Result<()> {
        let duration = Duration::from_nanos(duration_ns);
        let time_left = self.checkpoint.time_left()?;
        self.host.sleep(duration.min(time_left)).await?;
        if duration > time_left { Err(self.checkpoint.out_of_time().into()) } else { Ok(()) }
    }

    async fn forbid_reuse(&mut self) -> Result<()> {
        self.host.taint();
        Ok(self.old_races.on_timer_seen()?)
    }

    async fn panic(&mut self, message: String) -> Result<()> {
        Err(Failure::new(FailureKind::Panic, message).into())
    }
}
