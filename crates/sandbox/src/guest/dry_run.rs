//! Finds out what a task will do first, by running it until it asks for something.
//!
//! The guest is given its arguments and nothing more. The run ends at its first call that would
//! read stored data or have any effect, so a dry run has no side effects.

use std::{
    ops::Range,
    sync::Arc,
    task::{Context, Waker},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_observation::Recorder;
use kiln_types::{
    EmbeddedModule, Home, Manifest, Object, Outcome, Refusal, Spec, Stopped, TaskId, TreeEntry,
};
use parking_lot::Mutex;

use super::{GuestRun, LinkedModule};
use crate::{BlobSink, Host, HostError, Module};

/// A guest yields at each epoch, and as often inside a host call. The first epoch may end at once, so it is polled twice, which
/// guarantees it one whole epoch.
const MAX_POLLS: usize = 2;
/// A dry run's memory limit. It is small because no user is charged for it. Each thread does one
/// dry run at a time.
const MAX_MEMORY_BYTES: u64 = 32 << 20;

/// The first thing that a task asks of its node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FirstStep {
    /// It reads this range of a stored blob.
    Read(Object, Range<u64>),
    /// It spawns a child.
    Spawn,
}

/// Returns the task's first step, or `None` if it does anything else first or computes for too
/// long. WASI commands are not tried: they are slow to start, and begin by reading their own
/// configuration.
pub(crate) fn first_step(module: &Module, task: TaskId, spec: &Spec) -> Option<FirstStep> {
    if matches!(*module.linked, LinkedModule::Command(_)) {
        return None;
    }
    let mut spec = spec.clone();
    spec.options.limits.memory_bytes = spec.options.limits.memory_bytes.min(MAX_MEMORY_BYTES);
    let host = Arc::new(DryHost { task, step: Mutex::new(None) });
    let attempt = GuestRun::new(module.clone(), Arc::new(spec), host.clone());
    let mut run = Box::pin(attempt.run());
    for _ in 0..MAX_POLLS {
        if run.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            break;
        }
    }
    host.step.lock().take()
}

struct DryHost {
    task: TaskId,
    step: Mutex<Option<FirstStep>>,
}

impl DryHost {
    fn stop_at(&self, step: FirstStep) -> Stopped {
        self.step.lock().get_or_insert(step);
        Stopped
    }
}

#[async_trait]
impl Host for DryHost {
    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Vec<Bytes>, HostError> {
        match &blob.home {
            Home::Inline(bytes) if range.end <= bytes.len() as u64 => {
                Ok(vec![bytes.slice(range.start as usize..range.end as usize)])
            }
            _ => Err(self.stop_at(FirstStep::Read(blob.clone(), range)).into()),
        }
    }

    /// The SDK makes a long read in pieces, and only the prefetch hint before them gives the whole
    /// range.
    fn prefetch(&self, blob: &Object, range: Range<u64>) {
        if !matches!(blob.home, Home::Inline(_)) {
            self.stop_at(FirstStep::Read(blob.clone(), range));
        }
    }

    async fn spawn(&self, _: Spec) -> Result<TaskId, Stopped> {
        Err(self.stop_at(FirstStep::Spawn))
    }

    async fn manifest(&self, _: &Object) -> Result<Result<Arc<Manifest>, Refusal>, Stopped> {
        Err(self.stop_at(FirstStep::Spawn))
    }

    async fn extract(&self, _: &Object, _: &EmbeddedModule) -> Result<Object, HostError> {
        Err(self.stop_at(FirstStep::Spawn).into())
    }

    async fn start(&self) -> Result<(), Stopped> {
        Ok(())
    }

    async fn checkpoint(&self) -> Result<(), Stopped> {
        if self.step.lock().is_some() { Err(Stopped) } else { Ok(()) }
    }

    fn task(&self) -> TaskId {
        self.task
    }

    fn slot_time(&self) -> Duration {
        Duration::ZERO
    }

    fn job_reuses(&self) -> bool {
        true
    }

    fn is_recording(&self) -> bool {
        false
    }

    fn set_memory(&self, _: u64) {}
    fn taint(&self) {}
    fn observed(&self, _: Recorder) {}
    fn watch(&self, _: TaskId) {}
    fn publish(&self, _: String, _: Object) {}
    fn log(&self, _: String) {}

    async fn wait(&self, _: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        Err(Stopped)
    }

    async fn recall(&self, _: TaskId, _: crate::SameOutcome<'_>) -> Result<Outcome, Stopped> {
        Err(Stopped)
    }

    fn start_timer(&self, _: Duration) -> Result<TaskId, Stopped> {
        Err(Stopped)
    }

    fn stop_timer(&self, _: TaskId) {}

    async fn begin_cancel(&self, _: TaskId) -> Result<(), Stopped> {
        Err(Stopped)
    }

    async fn await_cancels(&self, _: &[TaskId]) -> Result<(), Stopped> {
        Err(Stopped)
    }

    async fn lookup(&self, _: &Object, _: &str) -> Result<Option<TreeEntry>, HostError> {
        Err(Stopped.into())
    }

    async fn list(
        &self,
        _: &Object,
        _: Option<&str>,
        _: usize,
    ) -> Result<Vec<TreeEntry>, HostError> {
        Err(Stopped.into())
    }

    async fn create(&self) -> Result<Box<dyn BlobSink>, HostError> {
        Err(Stopped.into())
    }

    async fn make_tree(&self, _: Vec<TreeEntry>) -> Result<Object, HostError> {
        Err(Stopped.into())
    }

    async fn sleep(&self, _: Duration) -> Result<(), Stopped> {
        Err(Stopped)
    }
}
