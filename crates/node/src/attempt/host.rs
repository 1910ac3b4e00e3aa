//! Answers a guest's host calls, from the worker and the store.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use kiln_command::KeptStreams;
use kiln_net::express::{Class, Pass};
use kiln_observation::{PAGE_LEN, Recorder};
use kiln_sandbox::HostError;
use kiln_store::{
    BlobWriter, Lender, MAX_WAITING_HINTS, ReadAhead, Scratch, Store, StoreError, TaskTag,
    WriteTerms,
};
use kiln_types::{
    Ancestors, Cap, ClockKind, EmbeddedModule, Estimate, Failure, FailureKind, Item, Manifest,
    Object, Outcome, Publication, Refusal, Spec, Stopped, TaskId, TreeEntry,
};
use kiln_worker::Attempt;
use parking_lot::Mutex;

use super::{
    buffers::{Buffers, OpenWriter},
    context::NodeContext,
    embedded::extract,
    logs::AttemptLog,
    recovery::{outwait_loss, with_recovery},
    result_prefetch::ResultPrefetch,
    spawns::Spawns,
    store_errors::{classify, classify_module_error},
    waiting_writes::yield_while_writes_wait,
};
use crate::modules::ModuleError;

/// A tree is written this many entries at a time, which takes a few milliseconds at most.
const ENTRIES_PER_STEP: usize = 256;

/// The sandbox's host for one attempt. It also holds what the attempt has written, spawned and
/// logged.
pub(crate) struct AttemptHost {
    pub(crate) node: Arc<NodeContext>,
    pub(crate) attempt: Arc<Attempt>,
    /// Says on which runtime its fetching and storing is done.
    pub(crate) pass: Pass,
    pub(crate) scratch: Scratch,
    pub(crate) spawns: Arc<Spawns>,
    published: Mutex<Vec<Publication>>,
    log: AttemptLog,
    log_scratch: OnceLock<Scratch>,
    buffers: Arc<Buffers>,
    pub(crate) ahead: Arc<ReadAhead>,
    pub(crate) result_prefetch: ResultPrefetch,
    has_dropped_hints: OnceLock<()>,
    started: OnceLock<()>,
    pub(crate) was_refused_memory: OnceLock<()>,
    pub(crate) is_private: OnceLock<()>,
    _nan_mismatch_problem: Option<kiln_net::Problem>,
}

impl Drop for AttemptHost {
    fn drop(&mut self) {
        if let Some(phases) = self.attempt.unreported_phases() {
            self.log.keep_phases(phases);
        }
    }
}

impl AttemptHost {
    pub(crate) fn new(node: Arc<NodeContext>, attempt: Attempt) -> Self {
        let scratch = node.store.scratch_for(attempt.owner().clone());
        let attempt = Arc::new(attempt);
        scratch.set_attempt(attempt.id());
        attempt.recomputes().into_iter().for_each(|it| scratch.repeat(&it.cuts));
        scratch.set_terms(write_terms(&attempt));
        follow_earlier_attempts(&scratch, &attempt);
        scratch.set_lender(Lender::Job(Arc::new(attempt.liveness_check())));
        let pass = Pass::new(class_of(&attempt), node.bulk.clone());
        let ahead = Arc::new(node.store.read_ahead_with(pass.clone()));
        Self {
            spawns: Spawns::new(node.clone(), attempt.clone(), pass.clone(), scratch.clone()),
            _nan_mismatch_problem: node.modules.check_nans(&attempt),
            log: node.logs.open(attempt.id(), attempt.user()),
            buffers: Buffers::new(attempt.clone(), scratch.clone(), ahead.clone()),
            node,
            attempt,
            pass,
            scratch,
            published: Mutex::default(),
            log_scratch: OnceLock::new(),
            ahead,
            result_prefetch: ResultPrefetch::default(),
            has_dropped_hints: OnceLock::new(),
            started: OnceLock::new(),
            was_refused_memory: OnceLock::new(),
            is_private: OnceLock::new(),
        }
    }

    pub(crate) fn user(&self) -> kiln_sandbox::UserKey {
        kiln_sandbox::UserKey(self.attempt.user())
    }

    /// Where a log goes that the quota has no room for. It holds that while the attempt lives.
    pub(crate) fn beyond_quota(&self) -> &Scratch {
        self.log_scratch.get_or_init(|| self.scratch.beyond_quota())
    }

    /// Puts spilled blobs back in their handles. Nothing that leaves the attempt may lead to their packs.
    pub(crate) async fn unspill(&self, objects: Vec<&mut Object>) -> Result<(), StoreError> {
        let Some(spilled) = self.buffers.spilled.get() else { return Ok(()) };
        for object in objects {
            spilled.unpack(object).await?;
        }
        Ok(())
    }

    /// Awaits a read from the store, without a slot.
    async fn fetch<T>(
        &self,
        read: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, HostError> {
        in_store(&self.node.store, &self.attempt, read).await
    }

    /// Reads part of a blob. If the data is lost, this asks for it to be recomputed.
    pub(super) async fn fetch_range(
        &self,
        blob: &Object,
        range: Range<u64>,
    ) -> Result<Bytes, StoreError> {
        self.pass.charge(range.end - range.start);
        self.ahead.note_read(blob, &range);
        let store = &self.node.store;
        with_recovery(store, &self.attempt, || store.read(blob, range.clone())).await
    }

    /// The outer `None` means that the answer needs [`Self::fetch_entry`].
    pub(super) fn lookup_in_memory(&self, tree: &Object, name: &str) -> Option<Option<TreeEntry>> {
        self.ahead.note_lookup(tree);
        self.node.store.lookup_in_memory(tree, name)
    }

    pub(super) async fn fetch_entry(
        &self,
        tree: &Object,
        name: &str,
    ) -> Result<Option<TreeEntry>, StoreError> {
        self.ahead.note_lookup_miss(tree);
        self.fetch_from(tree, || self.node.store.lookup(tree, name)).await
    }

    pub(super) async fn fetch_page(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, StoreError> {
        self.ahead.note_lookup(tree);
        self.fetch_from(tree, || self.node.store.list(tree, after, limit)).await
    }

    /// Reads entries of a tree, which the guest may go on to link to.
    async fn fetch_from<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        tree: &Object,
        work: impl Fn() -> F,
    ) -> Result<T, StoreError> {
        let read = || async {
            let entries = work().await?;
            Box::pin(self.scratch.hold_stand_in(tree)).await.map(|()| entries)
        };
        with_recovery(&self.node.store, &self.attempt, read).await
    }

    fn after_hint(&self, was_taken: bool) {
        if !was_taken && self.has_dropped_hints.set(()).is_ok() {
            self.log.add(&format!(
                "kiln: hints were dropped, since {MAX_WAITING_HINTS} were waiting to be read; \
                 prefetch less far ahead"
            ));
        }
        self.buffers.charge();
    }

    pub(crate) fn take_effects(&self) -> (Vec<Publication>, Vec<u8>) {
        (std::mem::take(&mut self.published.lock()), self.log.report())
    }
}

/// A native command's threads and processes would inherit the priority of the express threads.
fn class_of(attempt: &Attempt) -> Class {
    let is_express = attempt.is_job_small() && !attempt.spec().is_native();
    if is_express { Class::Express } else { Class::Ordinary }
}

fn write_terms(attempt: &Attempt) -> WriteTerms {
    let terms = attempt.quota_terms();
    // With the zero, this is the tag that format 7 gave a task which had not failed.
    let task =
        postcard::to_stdvec(&(attempt.original_task(), 0_u32)).expect("plain data always encodes");
    WriteTerms {
        task: TaskTag::of(blake3::hash(&task).into()),
        accepted_quota_bytes: terms.default_bytes,
        is_speculative: terms.is_speculative,
        // All that a recomputation leaves is its original's packs, which are charged already.
        may_use_margin: attempt.recomputes().is_some(),
    }
}

fn follow_earlier_attempts(scratch: &Scratch, attempt: &Attempt) {
    let only = attempt.recomputes().map(|it| Arc::<[_]>::from(&it.earlier[..]));
    let has_earlier = only.as_ref().map_or(attempt.id().number > 1, |it| !it.is_empty());
    if has_earlier && attempt.spec().caps.allows(Cap::Spawn) {
        let packs = attempt.argument_packs().map(|packs| match packs {
            Ok(packs) => Ok(packs.into()),
            Err(error) => Err(StoreError::Unavailable(error.to_string())),
        });
        scratch.follow(packs.boxed().shared(), only);
    }
}

/// Awaits the store without holding a slot. A transient error ends the attempt, and never becomes
/// the task's result.
async fn in_store<T>(
    store: &Store,
    attempt: &Attempt,
    work: impl Future<Output = Result<T, StoreError>>,
) -> Result<T, HostError> {
    let work = yield_while_writes_wait(store, attempt, true, work);
    attempt.without_slot(work).await?.map_err(|error| {
        classify(attempt, error).map_or(Stopped.into(), |error| HostError::Data(error.to_string()))
    })
}

#[async_trait]
impl kiln_sandbox::Host for AttemptHost {
    async fn start(&self) -> Result<(), Stopped> {
        let at = self.attempt.start().await?;
        self.started.get_or_init(|| self.node.trace.started(&self.attempt, at));
        Ok(())
    }

    async fn checkpoint(&self) -> Result<(), Stopped> {
        self.attempt.checkpoint_after_grace().await
    }

    fn task(&self) -> TaskId {
        self.attempt.original_task()
    }

    fn salt(&self) -> u32 {
        self.attempt.salt()
    }

    fn read_clock(&self, clock: ClockKind, now: Duration) -> Duration {
        self.attempt.read_clock(clock, now)
    }

    fn slot_time(&self) -> Duration {
        self.attempt.slot_time()
    }

    fn set_memory(&self, size_bytes: u64) {
        self.attempt.set_memory(size_bytes);
    }

    fn memory_refused(&self, size_bytes: u64) {
        tracing::warn!(attempt = %self.attempt.id(), size_bytes, "the machine refused memory");
        self.was_refused_memory.get_or_init(|| ());
        self.node.memory_check.on_refused(size_bytes);
    }

    fn taint(&self) {
        self.attempt.taint();
    }

    fn keep_private(&self) {
        self.is_private.get_or_init(|| ());
    }

    fn job_reuses(&self) -> bool {
        self.attempt.job_reuses()
    }

    fn job_rules(&self) -> kiln_types::Rules {
        self.attempt.job_rules()
    }

    fn job_secret(&self) -> kiln_types::JobSecret {
        self.attempt.job_secret()
    }

    fn repeats_format_7(&self) -> bool {
        self.attempt.recomputes().is_some_and(|it| it.ran_in_format_7)
    }

    fn is_recording(&self) -> bool {
        self.spawns.observer.is_recording()
    }

    fn observed(&self, recorder: Recorder) {
        self.spawns.observer.observed(recorder);
    }

    fn freed(&self) {
        if self.started.get().is_some() {
            self.node.trace.stopped(&self.attempt);
        }
        self.attempt.done_computing();
    }

    fn estimate_next(&self, estimate: Estimate) {
        self.spawns.forecaster.estimate_next(estimate);
    }

    async fn spawn(&self, mut spec: Spec) -> Result<TaskId, Stopped> {
        if self.buffers.spilled.get().is_some() {
            let unspill = Box::pin(self.unspill(spec.objects_mut().collect()));
            if self.attempt.without_slot(unspill).await?.is_err() {
                self.attempt.give_up();
                return Err(Stopped);
            }
        }
        self.spawns.spawn(spec).await
    }

    fn watch(&self, task: TaskId) {
        self.attempt.watch(task);
    }

    async fn wait(&self, limit: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let await_sent = || self.spawns.await_sent(self.attempt.until_news(limit));
        self.attempt.wait_once_sent(limit, await_sent).await
    }

    fn start_timer(&self, duration: Duration) -> Result<TaskId, Stopped> {
        self.attempt.start_timer(duration)
    }

    fn stop_timer(&self, timer: TaskId) {
        self.attempt.stop_timer(timer);
    }

    async fn recall(
        &self,
        task: TaskId,
        is_same: kiln_sandbox::SameOutcome<'_>,
    ) -> Result<Outcome, Stopped> {
        match self.attempt.outcome(task).await? {
            Some(outcome) if is_same(&outcome) => Ok(outcome),
            _ => {
                self.attempt.give_up();
                Err(Stopped)
            }
        }
    }

    async fn begin_cancel(&self, child: TaskId) -> Result<(), Stopped> {
        self.spawns.await_sent(std::future::ready(())).await?;
        self.attempt.begin_cancel(child)
    }

    async fn await_cancels(&self, children: &[TaskId]) -> Result<(), Stopped> {
        self.attempt.await_cancels(children).await?;
        children.iter().for_each(|&child| self.node.trace.cancelled(&self.attempt, child));
        Ok(())
    }

    async fn manifest(&self, module: &Object) -> Result<Result<Arc<Manifest>, Refusal>, Stopped> {
        let load = || self.node.modules.manifest(self.user(), module);
        let load = outwait_loss(&self.node.store, &self.attempt, load, ModuleError::is_loss);
        match self.attempt.without_slot(load).await? {
            Ok(manifest) => Ok(Ok(manifest)),
            Err(error) => classify_module_error(&self.attempt, error).map(Err),
        }
    }

    async fn extract(&self, outer: &Object, inner: &EmbeddedModule) -> Result<Object, HostError> {
        let work = || extract(&self.node, &self.attempt, &self.scratch, outer, inner);
        self.fetch(with_recovery(&self.node.store, &self.attempt, work)).await
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Vec<Bytes>, HostError> {
        Ok(vec![self.fetch(self.fetch_range(blob, range)).await?])
    }

    fn prefetch(&self, blob: &Object, range: Range<u64>) {
        self.after_hint(self.ahead.hint(blob, range));
    }

    fn prefetch_path(&self, tree: &Object, path: String) {
        self.after_hint(self.ahead.hint_path(tree, path));
    }

    fn opening(&self, blob: &Object, ancestors: Ancestors) {
        self.ahead.note_file(blob, ancestors);
    }

    fn listed(&self, folder: &Object, page: &[TreeEntry], ancestors: Ancestors) {
        self.ahead.note_page(folder, page, page.len() == PAGE_LEN, ancestors);
    }

    fn joined(&self, task: u32, objects: &[Object]) {
        if !objects.is_empty() && self.attempt.spec().caps.allows(Cap::Read) {
            self.ahead.note_result(task, objects);
            self.result_prefetch.prefetch_if_useful(&self.node, &self.attempt, &self.ahead);
            self.buffers.charge();
        }
    }

    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<TreeEntry>, HostError> {
        if let Some(found) = self.lookup_in_memory(tree, name) {
            return Ok(found);
        }
        // Boxed, so that the usual lookup is a small future.
        Box::pin(self.fetch(self.fetch_entry(tree, name))).await
    }

    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, HostError> {
        self.fetch(self.fetch_page(tree, after, limit)).await
    }

    async fn create(&self) -> Result<Box<dyn kiln_sandbox::BlobSink>, HostError> {
        Ok(Box::new(GuestBlobWriter {
            node: self.node.clone(),
            attempt: self.attempt.clone(),
            pass: self.pass.clone(),
            blob: self.scratch.writer(),
            open: self.buffers.open_writer(),
        }))
    }

    async fn spill(&self, blob: Object) -> Result<Result<Object, Failure>, Stopped> {
        let scratch = self.buffers.spilled.get_or_init(|| self.scratch.beyond_quota());
        let spilled = in_store(&self.node.store, &self.attempt, scratch.packed(&blob)).await;
        self.buffers.charge();
        let kind =
            || if scratch.is_over_quota() { FailureKind::OverQuota } else { FailureKind::Error };
        match spilled {
            Ok(spilled) => Ok(Ok(spilled)),
            Err(HostError::Stopped(stopped)) => Err(stopped),
            Err(HostError::Data(why)) => {
                Ok(Err(Failure::new(kind(), format!("its small blobs could not be stored: {why}"))))
            }
        }
    }

    /// A large tree takes seconds to write, so this passes checkpoints at which the guest can be
    /// stopped or preempted.
    async fn make_tree(&self, mut entries: Vec<TreeEntry>) -> Result<Object, HostError> {
        entries.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        let (store, attempt) = (&self.node.store, &*self.attempt);
        let (mut tree, mut entries) = (self.scratch.tree_writer(), entries.into_iter());
        while entries.len() > 0 {
            let mut step = Vec::from_iter(entries.by_ref().take(ENTRIES_PER_STEP));
            let files = step.iter_mut().filter_map(|it| match &mut it.item {
                Item::File { object, .. } => Some(object),
                _ => None,
            });
            in_store(store, attempt, self.unspill(files.collect())).await?;
            in_store(store, attempt, tree.write(step)).await?;
            self.buffers.charge();
            attempt.checkpoint().await?;
        }
        in_store(store, attempt, tree.finish()).await
    }

    fn publish(&self, name: String, object: Object) {
        self.published.lock().push(Publication { name, object });
    }

    fn log(&self, line: String) {
        self.log.add(&line);
    }

    fn printed(&self, stream: usize, offset: u64, bytes: &[u8]) {
        self.log.print(stream, offset, bytes);
    }

    fn keep_streams(&self, streams: KeptStreams) {
        streams.to_log().inspect(|log| self.log.add(log));
    }

    async fn sleep(&self, duration: Duration) -> Result<(), Stopped> {
        self.attempt.sleep_once(duration).await
    }
}

struct GuestBlobWriter {
    node: Arc<NodeContext>,
    attempt: Arc<Attempt>,
    pass: Pass,
    blob: BlobWriter,
    open: OpenWriter,
}

#[async_trait]
impl kiln_sandbox::BlobSink for GuestBlobWriter {
    async fn write(&mut self, bytes: Bytes) -> Result<(), HostError> {
        self.pass.charge(bytes.len() as u64);
        let written = in_store(&self.node.store, &self.attempt, self.blob.write(&bytes)).await;
        self.open.0.charge();
        written
    }

    async fn finish(self: Box<Self>) -> Result<Object, HostError> {
        let blob = in_store(&self.node.store, &self.attempt, self.blob.finish()).await;
        self.open.0.charge();
        blob
    }
}
