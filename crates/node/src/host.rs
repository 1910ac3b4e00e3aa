//! Answers a guest's host calls, from the worker and the store.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_sandbox::HostError;
use kiln_store::{BlobWriter, Scratch, StoreError};
use kiln_types::{Entry, Manifest, Object, Outcome, Publication, Refusal, Spec, Stopped, TaskId};
use kiln_worker::Attempt;
use parking_lot::Mutex;

use crate::{
    facilities::Facilities,
    logs::Log,
    setbacks::{believe, believe_of_module},
    spawns::Spawns,
};

/// An attempt's further hints are dropped while this many are being fetched.
const MAX_PREFETCHES: usize = 1024;

/// One attempt, and what it has made so far.
pub(crate) struct Host {
    pub(crate) node: Arc<Facilities>,
    pub(crate) attempt: Arc<Attempt>,
    pub(crate) scratch: Scratch,
    pub(crate) spawns: Arc<Spawns>,
    published: Mutex<Vec<Publication>>,
    log: Log,
    prefetches: Arc<AtomicUsize>,
    started: OnceLock<()>,
}

impl Host {
    pub(crate) fn new(node: Arc<Facilities>, attempt: Attempt) -> Self {
        let (attempt, scratch) = (Arc::new(attempt), node.store.scratch());
        Self {
            spawns: Spawns::new(node.clone(), attempt.clone(), scratch.clone()),
            log: node.logs.open(attempt.id()),
            node,
            attempt,
            scratch,
            published: Mutex::default(),
            prefetches: Arc::default(),
            started: OnceLock::new(),
        }
    }

    pub(crate) fn take_effects(&self) -> (Vec<Publication>, Vec<u8>) {
        (std::mem::take(&mut self.published.lock()), self.log.report())
    }
}

/// Awaits the store. Trouble that may pass ends the attempt, and never becomes the task's result.
async fn in_store<T>(
    attempt: &Attempt,
    work: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, HostError> {
    attempt.without_slot(work).await?.map_err(|error| {
        believe(attempt, error).map_or(Stopped.into(), |error| HostError::Data(error.to_string()))
    })
}

#[async_trait]
impl kiln_sandbox::Host for Host {
    async fn start(&self) -> Result<(), Stopped> {
        let at = self.attempt.start().await?;
        self.started.get_or_init(|| self.node.trace.started(&self.attempt, at));
        Ok(())
    }

    async fn checkpoint(&self) -> Result<(), Stopped> {
        self.attempt.checkpoint().await
    }

    fn slot_time(&self) -> Duration {
        self.attempt.slot_time()
    }

    fn memory_grew(&self, size_bytes: u64) {
        self.attempt.set_memory(size_bytes);
    }

    fn freed(&self) {
        if self.started.get().is_some() {
            self.node.trace.stopped(&self.attempt);
        }
        self.attempt.done_computing();
    }

    async fn spawn(&self, spec: Spec) -> Result<TaskId, Stopped> {
        self.spawns.spawn(spec).await
    }

    fn watch(&self, task: TaskId) {
        self.attempt.watch(task);
    }

    async fn wait(&self, limit: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        self.attempt.without_slot(self.spawns.sent()).await?;
        self.attempt.wait(limit).await
    }

    async fn cancel(&self, child: TaskId) -> Result<(), Stopped> {
        self.attempt.without_slot(self.spawns.sent()).await?;
        self.attempt.cancel(child).await?;
        self.node.trace.cancelled(&self.attempt, child);
        Ok(())
    }

    async fn manifest(&self, module: &Object) -> Result<Result<Arc<Manifest>, Refusal>, Stopped> {
        match self.attempt.without_slot(self.node.modules.manifest(module)).await? {
            Ok(manifest) => Ok(Ok(manifest)),
            Err(error) => believe_of_module(&self.attempt, error).map(Err),
        }
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Vec<Bytes>, HostError> {
        Ok(vec![in_store(&self.attempt, self.node.store.read(blob, range)).await?])
    }

    fn prefetch(&self, blob: &Object, range: Range<u64>) {
        if self.prefetches.load(Relaxed) >= MAX_PREFETCHES {
            return;
        }
        let (store, count, wanted) =
            (self.node.store.clone(), self.prefetches.clone(), [(blob.clone(), range)]);
        count.fetch_add(1, Relaxed);
        self.node.bulk.spawn(async move {
            store.prefetch(&wanted).await;
            count.fetch_sub(1, Relaxed);
        });
    }

    async fn lookup(&self, tree: &Object, path: &str) -> Result<Option<Entry>, HostError> {
        in_store(&self.attempt, self.node.store.lookup(tree, path)).await
    }

    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Entry>, HostError> {
        in_store(&self.attempt, self.node.store.list(tree, after, limit)).await
    }

    async fn create(&self) -> Result<Box<dyn kiln_sandbox::Writer>, HostError> {
        Ok(Box::new(Writer { attempt: self.attempt.clone(), blob: self.scratch.writer() }))
    }

    async fn make_tree(&self, entries: Vec<Entry>) -> Result<Object, HostError> {
        in_store(&self.attempt, self.scratch.make_tree(entries)).await
    }

    fn publish(&self, name: String, object: Object) {
        self.published.lock().push(Publication { name, object });
    }

    fn log(&self, line: String) {
        self.log.add(&line);
    }

    async fn sleep(&self, duration: Duration) -> Result<(), Stopped> {
        self.attempt.sleep(duration).await
    }
}

struct Writer {
    attempt: Arc<Attempt>,
    blob: BlobWriter,
}

#[async_trait]
impl kiln_sandbox::Writer for Writer {
    async fn write(&mut self, bytes: Bytes) -> Result<(), HostError> {
        in_store(&self.attempt, self.blob.write(&bytes)).await
    }

    async fn finish(self: Box<Self>) -> Result<Object, HostError> {
        in_store(&self.attempt, self.blob.finish()).await
    }
}
