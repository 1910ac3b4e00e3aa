//! One attempt's side of `wit/kiln.wit`.
//!
//! `link` lists every host call with the capability that it needs. `handles` is where authority is
//! enforced, `gate` where a guest is held or stopped, and `attempt` runs it from start to end.

mod attempt;
mod data;
mod failure;
mod gate;
mod handles;
mod link;
mod memory;
mod tasks;
mod trees;

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
    time::Duration,
};

pub(crate) use attempt::Attempt;
pub(crate) use failure::shorten;
use kiln_types::{Failure, FailureKind, Manifest, Outcome, Spec};
pub(crate) use link::{HOST_INTERFACE, Linked};
pub(crate) use tasks::{LABEL_RULE, are_valid_labels};
use wasmtime::Result;

use self::{gate::Gate, handles::Handles};
use crate::{Host, HostError, MAX_WRITERS, Writer};

/// The boundary's types. Its calls are linked by hand, in `link`.
mod wit {
    wasmtime::component::bindgen!({ path: "../../wit", world: "module" });
    pub(super) use kiln::task::host::{
        Child, Content, Ended, Entry, Failure, Kind, Object, ReadHint,
    };
}

/// The reply to a call that can fail without failing the task.
type Reply<T> = Result<Result<T, String>>;

/// Shows the guest a definite error, and nothing else.
fn reply<T>(result: Result<T, HostError>) -> Reply<T> {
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
    gate: Arc<Gate>,
    handles: Handles,
    /// Outcomes that the host has reported and the guest has yet to collect.
    ended: VecDeque<(u32, Outcome)>,
    ended_bytes: usize,
    writers: [Option<Box<dyn Writer>>; MAX_WRITERS],
    published: HashSet<String>,
    logged_bytes: u64,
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
        // A guest chooses its own limit on logs, and the node keeps the lines until it ends.
        self.handles.memory.grow(line.len() + 1)?;
        self.host.log(line);
        Ok(())
    }

    async fn monotonic_ns(&mut self) -> Result<u64> {
        Ok(self.gate.since_start().as_nanos() as u64)
    }

    async fn processor_ns(&mut self) -> Result<u64> {
        Ok(self.gate.processor_ns())
    }

    async fn sleep(&mut self, duration_ns: u64) -> Result<()> {
        let (duration, time_left) = (Duration::from_nanos(duration_ns), self.gate.time_left()?);
        self.host.sleep(duration.min(time_left)).await?;
        match duration > time_left {
            true => Err(self.gate.out_of_time().into()),
            false => Ok(()),
        }
    }

    async fn panic(&mut self, message: String) -> Result<()> {
        Err(Failure::new(FailureKind::Panic, message).into())
    }
}
