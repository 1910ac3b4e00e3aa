//! One attempt's host, which records what it is asked.

use std::{
    collections::HashMap,
    ops::Range,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use kiln_observation::Recorder;
use kiln_sandbox::{BlobSink, Host, HostError, MAX_TRANSFER_BYTES};
use kiln_types::{
    EmbeddedModule, Failure, Manifest, Object, Outcome, Refusal, Spec, SpecHash, Stopped, TaskId,
    TreeEntry,
};
use parking_lot::Mutex;
use tokio::{
    sync::{RwLock, Semaphore, mpsc, watch},
    task::{AbortHandle, JoinSet},
};

use super::{
    Farm,
    store::{FakeWriter, assert_valid_name},
};

pub type Ends = Mutex<HashMap<TaskId, watch::Sender<Option<Outcome>>>>;

#[derive(Clone, Debug, PartialEq)]
pub enum DataCall {
    Hint(Range<u64>),
    PathHint(String),
    Read,
}

#[derive(Default)]
pub struct Record {
    /// Set by a test, to have the host say `Stopped`.
    pub is_stopped: bool,
    pub is_tainted: bool,
    pub observed: Option<Recorder>,
    pub start_count: u32,
    pub checkpoint_count: u64,
    pub freed_count: u32,
    pub memory_bytes: u64,
    pub read_bytes: u64,
    /// Each hint, and each read, in order.
    pub data_calls: Vec<DataCall>,
    pub spawned: Vec<Arc<Spec>>,
    pub published: Vec<(String, Object)>,
    pub lines: Vec<String>,
}

pub struct FakeHost {
    farm: Farm,
    task: TaskId,
    pub record: Mutex<Record>,
    /// A test that holds this for writing holds the guest at its start or its next checkpoint.
    pub hold: RwLock<()>,
    started: OnceLock<Instant>,
    children: Mutex<(JoinSet<()>, HashMap<TaskId, AbortHandle>)>,
    /// Keeps a wide parent from filling the sandbox with children.
    running: Arc<Semaphore>,
    report: mpsc::UnboundedSender<(TaskId, Outcome)>,
    reports: tokio::sync::Mutex<mpsc::UnboundedReceiver<(TaskId, Outcome)>>,
}

impl FakeHost {
    pub fn new(farm: Farm, task: TaskId) -> Arc<Self> {
        let (report, reports) = mpsc::unbounded_channel();
        let (record, hold, started, children) = Default::default();
        let (running, reports) = (Arc::new(Semaphore::new(8)), reports.into());
        Arc::new(Self { farm, task, record, hold, started, children, running, report, reports })
    }

    pub fn run(
        self: &Arc<Self>,
        spec: impl Into<Arc<Spec>>,
    ) -> BoxFuture<'static, Result<Outcome, Stopped>> {
        let (host, spec) = (self.clone(), spec.into());
        Box::pin(async move {
            match host.farm.load(&spec.module).await {
                Ok(module) => {
                    let (sandbox, theirs) = (host.farm.sandbox.clone(), host.clone());
                    let run = async move { sandbox.run(&module, spec, theirs).await };
                    host.farm.sandbox.spawn(tokio::runtime::Handle::current(), run).await
                }
                Err(refusal) => Ok(Failure::from(refusal).into()),
            }
        })
    }

    pub fn spec_of(&self, child: TaskId) -> Arc<Spec> {
        let is_it = |&number: &u32| self.task.child(SpecHash([0; 32]), number) == child;
        self.record.lock().spawned[(0..).find(is_it).unwrap() as usize].clone()
    }

    async fn pass(&self) -> Result<(), Stopped> {
        let _held = self.hold.read().await;
        if self.record.lock().is_stopped { Err(Stopped) } else { Ok(()) }
    }

    fn end(farm: &Farm, task: TaskId) -> watch::Sender<Option<Outcome>> {
        farm.ends.lock().entry(task).or_default().clone()
    }
}

fn settle(end: &watch::Sender<Option<Outcome>>, outcome: Outcome) {
    end.send_modify(|end| _ = end.get_or_insert(outcome));
}

fn assert_inside(blob: &Object, range: &Range<u64>) {
    assert!(range.start < range.end && range.end <= blob.handle.len_bytes, "{range:?}");
}

#[async_trait]
impl Host for FakeHost {
    async fn start(&self) -> Result<(), Stopped> {
        self.record.lock().start_count += 1;
        self.pass().await?;
        self.started.set(Instant::now()).unwrap();
        Ok(())
    }

    async fn checkpoint(&self) -> Result<(), Stopped> {
        assert!(self.started.get().is_some());
        self.record.lock().checkpoint_count += 1;
        self.pass().await
    }

    fn task(&self) -> TaskId {
        self.task
    }

    fn slot_time(&self) -> Duration {
        self.started.get().unwrap().elapsed()
    }

    fn set_memory(&self, size_bytes: u64) {
        self.record.lock().memory_bytes = size_bytes;
    }

    fn taint(&self) {
        self.record.lock().is_tainted = true;
    }

    fn job_secret(&self) -> kiln_types::JobSecret {
        kiln_types::JobSecret([7; 32])
    }

    fn job_reuses(&self) -> bool {
        true
    }

    fn is_recording(&self) -> bool {
        true
    }

    fn observed(&self, recorder: Recorder) {
        self.record.lock().observed = Some(recorder);
    }

    fn freed(&self) {
        self.record.lock().freed_count += 1;
        self.children.lock().0.abort_all();
    }

    async fn spawn(&self, spec: Spec) -> Result<TaskId, Stopped> {
        for read in &spec.reads {
            let len_bytes = spec.args.objects[read.object as usize].handle.len_bytes;
            assert!(read.range.start <= read.range.end && read.range.end <= len_bytes);
        }
        let (spec, mut record) = (Arc::new(spec), self.record.lock());
        let child = self.task.child(SpecHash([0; 32]), record.spawned.len() as u32);
        record.spawned.push(spec.clone());
        let (farm, running) = (self.farm.clone(), self.running.clone());
        self.watch(child);
        let mut children = self.children.lock();
        let handle = children.0.spawn(async move {
            let _turn = running.acquire().await;
            let labels = spec.options.labels.clone();
            let outcome = match labels.is_empty() {
                true => Self::new(farm.clone(), child).run(spec).await.unwrap(),
                false => Failure::from(Refusal::NoNodeWithLabels { labels }).into(),
            };
            settle(&Self::end(&farm, child), outcome);
        });
        children.1.insert(child, handle);
        Ok(child)
    }

    fn watch(&self, task: TaskId) {
        let (mut end, report) = (Self::end(&self.farm, task).subscribe(), self.report.clone());
        self.children.lock().0.spawn(async move {
            let outcome = end.wait_for(Option::is_some).await.unwrap().clone().unwrap();
            let _ = report.send((task, outcome));
        });
    }

    async fn wait(&self, timeout: Option<Duration>) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        let (mut reports, mut ended) = (self.reports.lock().await, Vec::new());
        if timeout != Some(Duration::ZERO) || !reports.is_empty() {
            let timeout = timeout.unwrap_or(Duration::MAX);
            let _ = tokio::time::timeout(timeout, reports.recv_many(&mut ended, 1 << 20)).await;
        }
        Ok(ended)
    }

    fn start_timer(&self, duration: Duration) -> Result<TaskId, Stopped> {
        let (mut children, report) = (self.children.lock(), self.report.clone());
        let timer = kiln_types::TryId { task: self.task, number: 0 }.timer(children.1.len() as u64);
        let handle = children.0.spawn(async move {
            tokio::time::sleep(duration).await;
            let _ = report.send((timer, Outcome::Succeeded(Arc::default())));
        });
        children.1.insert(timer, handle);
        Ok(timer)
    }

    fn stop_timer(&self, timer: TaskId) {
        self.children.lock().1[&timer].abort();
    }

    async fn recall(
        &self,
        task: TaskId,
        is_same: kiln_sandbox::SameOutcome<'_>,
    ) -> Result<Outcome, Stopped> {
        match &*Self::end(&self.farm, task).borrow() {
            Some(outcome) if is_same(outcome) => Ok(outcome.clone()),
            _ => Err(Stopped),
        }
    }

    async fn begin_cancel(&self, child: TaskId) -> Result<(), Stopped> {
        self.children.lock().1[&child].abort();
        settle(&Self::end(&self.farm, child), Outcome::Cancelled);
        Ok(())
    }

    async fn await_cancels(&self, children: &[TaskId]) -> Result<(), Stopped> {
        self.log(format!("{} cancels acknowledged", children.len()));
        Ok(())
    }

    async fn manifest(&self, module: &Object) -> Result<Result<Arc<Manifest>, Refusal>, Stopped> {
        Ok(self.farm.load(module).await.map(|module| module.manifest().clone()))
    }

    async fn extract(&self, outer: &Object, inner: &EmbeddedModule) -> Result<Object, HostError> {
        let Range { start, end } = inner.range();
        Ok(self.farm.store.put(self.farm.store.bytes(outer)?.slice(start as usize..end as usize)))
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Vec<Bytes>, HostError> {
        assert_inside(blob, &range);
        let bytes = self.farm.store.bytes(blob)?.slice(range.start as usize..range.end as usize);
        assert!(bytes.len() <= MAX_TRANSFER_BYTES);
        self.record.lock().read_bytes += bytes.len() as u64;
        self.record.lock().data_calls.push(DataCall::Read);
        Ok(bytes.chunks(50_000).map(|piece| bytes.slice_ref(piece)).collect())
    }

    fn prefetch(&self, blob: &Object, range: Range<u64>) {
        assert_inside(blob, &range);
        self.record.lock().data_calls.push(DataCall::Hint(range));
    }

    fn prefetch_path(&self, _: &Object, path: String) {
        self.record.lock().data_calls.push(DataCall::PathHint(path));
    }

    async fn lookup(&self, tree: &Object, path: &str) -> Result<Option<TreeEntry>, HostError> {
        Ok(self.farm.store.lookup(tree, path))
    }

    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, HostError> {
        let entries = self.farm.store.entries(tree);
        Ok(entries.iter().filter(|entry| Some(&*entry.name) > after).take(limit).cloned().collect())
    }

    async fn create(&self) -> Result<Box<dyn BlobSink>, HostError> {
        Ok(Box::new(FakeWriter(self.farm.store.clone(), Vec::new())))
    }

    async fn make_tree(&self, entries: Vec<TreeEntry>) -> Result<Object, HostError> {
        Ok(self.farm.store.put_tree(entries))
    }

    fn publish(&self, name: String, object: Object) {
        name.split('/').for_each(assert_valid_name);
        self.record.lock().published.push((name, object));
    }

    fn log(&self, line: String) {
        self.record.lock().lines.push(line);
    }

    async fn sleep(&self, duration: Duration) -> Result<(), Stopped> {
        tokio::time::sleep(duration).await;
        Ok(())
    }
}
