//! Reads archived jobs back.
//!
//! A large job takes long to decode, and is asked about a page at a time. So the latest few are cached. Only
//! one is decoded at a time, and their owners take turns.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use kiln_ledger::{ArchiveSegment, Job, SegmentBlock};
use kiln_types::{Handle, JobId};
use kiln_upgrade::{ReadError, Stored};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    BlobError,
    format::{self, IndexEntry, JobReferences},
    off_thread,
};
use crate::ShardServices;

/// What the cached jobs may weigh, besides the one that was used last.
const CACHE_BYTES: u64 = 256 << 20;
const CACHE_WHILE_USED_WITHIN: Duration = Duration::from_secs(20);
/// Even the least patient caller waits longer than this for an answer.
pub(crate) const HOLDERS_BACK_WITHIN: Duration = Duration::from_secs(4);
const CHECK_HOLDERS_EVERY: Duration = Duration::from_secs(1);
/// A lost segment's jobs are logged this often. Finding them takes a pass over all of a shard's.
const LOG_LOST_EVERY: Duration = Duration::from_secs(600);

/// How much of a job a question needs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobDetail {
    /// Its totals, its published names and its root task.
    Root,
    AllTasks,
}

/// One for all the replicas on a node.
#[derive(Clone)]
pub(crate) struct ArchiveReader {
    services: Arc<dyn ShardServices>,
    large: Arc<LargeJobs>,
    /// When each lost segment's jobs were logged, if that was lately.
    logged: Arc<Mutex<BTreeMap<Handle, Instant>>>,
}

#[derive(Default)]
struct LargeJobs {
    /// The least recently used comes first.
    cache: Mutex<VecDeque<CachedJob>>,
    turn: tokio::sync::Mutex<()>,
    /// Each user has at most one job waiting for `turn`.
    turns_by_user: Mutex<BTreeMap<Arc<str>, Arc<tokio::sync::Mutex<()>>>>,
}

struct CachedJob {
    key: (Handle, JobId),
    job: Arc<Job>,
    used_at: Instant,
}

impl ArchiveReader {
    pub(crate) fn new(services: Arc<dyn ShardServices>) -> Self {
        Self { services, large: Arc::default(), logged: Arc::default() }
    }

    pub(crate) fn services(&self) -> &Arc<dyn ShardServices> {
        &self.services
    }

    /// Awaits a `read` of `segment`. From `deadline` on, it is lost if its holders are all down. The
    /// store would wait for them for longer than a caller waits for an answer.
    pub(crate) async fn unless_stranded<T>(
        &self,
        segment: &ArchiveSegment,
        deadline: Instant,
        read: impl Future<Output = Result<T, BlobError>>,
    ) -> Result<T, BlobError> {
        let stranded = async {
            sleep_until(deadline).await;
            while !self.services.blobs().is_stranded(&segment.file.object).await {
                sleep(CHECK_HOLDERS_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            read = read => read,
            () = stranded => Err(BlobError::Lost),
        }
    }

    /// Whether it is time to log the jobs of this lost segment.
    pub(crate) fn is_due_in_log(&self, segment: &ArchiveSegment) -> bool {
        let (mut logged, handle) = (self.logged.lock(), segment.file.object.handle);
        logged.retain(|_, at| at.elapsed() < LOG_LOST_EVERY);
        !logged.contains_key(&handle) && logged.insert(handle, Instant::now()).is_none()
    }

    /// A segment's jobs, deleted ones included, in the order in which they finished.
    pub(crate) async fn index(
        &self,
        segment: &ArchiveSegment,
    ) -> Result<Vec<IndexEntry>, BlobError> {
        self.section(segment, &format::INDEX, segment.file.index.clone()).await
    }

    /// The index's entry for a job that the ledger has located in this segment.
    pub(crate) async fn entry(
        &self,
        segment: &ArchiveSegment,
        id: JobId,
    ) -> Result<IndexEntry, BlobError> {
        let index = self.index(segment).await?;
        index.into_iter().find(|entry| entry.job == id).ok_or(BlobError::Lost)
    }

    pub(crate) async fn references(
        &self,
        segment: &ArchiveSegment,
        block: &SegmentBlock,
    ) -> Result<Vec<JobReferences>, BlobError> {
        self.section(segment, &format::BLOCK, block.range.clone()).await
    }

    pub(crate) async fn job(
        &self,
        segment: &Arc<ArchiveSegment>,
        entry: IndexEntry,
        detail: JobDetail,
    ) -> Result<Arc<Job>, BlobError> {
        if detail == JobDetail::Root || entry.root == entry.whole {
            return self.section(segment, &format::JOB, entry.root).await.map(Arc::new);
        }
        if let Some(job) = self.cached((segment.file.object.handle, entry.job)) {
            return Ok(job);
        }
        // A task of its own, so that a caller who gives up and asks again finds the work done.
        let (this, segment) = (self.clone(), segment.clone());
        let loading = tokio::spawn(async move { this.load_large(&segment, entry).await });
        loading.await.map_err(|error| BlobError::Unavailable(error.to_string()))?
    }

    async fn load_large(
        &self,
        segment: &ArchiveSegment,
        entry: IndexEntry,
    ) -> Result<Arc<Job>, BlobError> {
        let key = (segment.file.object.handle, entry.job);
        let users_turn = self.large.turns_by_user.lock().entry(entry.user).or_default().clone();
        let _users_turn = users_turn.lock().await;
        if let Some(job) = self.cached(key) {
            return Ok(job);
        }
        let _turn = self.large.turn.lock().await;
        let mut job = self.section(segment, &format::JOB, entry.whole).await?;
        if let Some(contents) = entry.contents {
            job = self.decoded(segment, contents, |it| format::fill_outline(job, it)).await?;
        }
        let job = Arc::new(job);
        self.large.cache.lock().push_back(CachedJob {
            key,
            job: job.clone(),
            used_at: Instant::now(),
        });
        self.evict();
        tokio::spawn(self.clone().evict_when_idle(key));
        Ok(job)
    }

    fn cached(&self, key: (Handle, JobId)) -> Option<Arc<Job>> {
        let mut cache = self.large.cache.lock();
        let place = cache.iter().position(|cached| cached.key == key)?;
        let job = cache.remove(place)?.job;
        cache.push_back(CachedJob { key, job: job.clone(), used_at: Instant::now() });
        Some(job)
    }

    async fn evict_when_idle(self, key: (Handle, JobId)) {
        while self.large.cache.lock().iter().any(|cached| cached.key == key) {
            sleep(CACHE_WHILE_USED_WITHIN).await;
            self.evict();
        }
    }

    fn evict(&self) {
        let (mut cache, mut evicted) = (self.large.cache.lock(), Vec::new());
        let is_over = |cache: &VecDeque<CachedJob>| {
            cache.iter().rev().skip(1).map(|it| it.job.weight_bytes()).sum::<u64>() > CACHE_BYTES
        };
        let is_idle = |cached: &CachedJob| cached.used_at.elapsed() >= CACHE_WHILE_USED_WITHIN;
        while is_over(&cache) || cache.front().is_some_and(is_idle) {
            evicted.extend(cache.pop_front());
        }
        self.services.run_in_background(Box::new(move || drop(evicted)));
    }

    async fn section<T: Serialize + DeserializeOwned + Send + 'static>(
        &self,
        segment: &ArchiveSegment,
        kind: &'static Stored<T>,
        range: Range<u64>,
    ) -> Result<T, BlobError> {
        self.decoded(segment, range, |bytes| format::decode(kind, bytes)).await
    }

    async fn decoded<T: Send + 'static>(
        &self,
        segment: &ArchiveSegment,
        range: Range<u64>,
        decode: impl FnOnce(&[u8]) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, BlobError> {
        let bytes = self.services.blobs().read(&segment.file.object, range).await?;
        let decoded = off_thread(&self.services, move || decode(&bytes)).await?;
        // Its bytes are whole, so it is not lost, and the collector must not go on without it.
        decoded.map_err(|error| BlobError::Unavailable(format!("an archived job: {error}")))
    }
}
