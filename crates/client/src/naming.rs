//! Finds an object that has no name among the jobs that have shown the user its handle.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use kiln_objects::StoreError;
use kiln_protocol::{
    JobGone,
    outcomes::JobObjects,
    search::{JobFilter, PAGE_JOBS, SearchJobs},
    watch::{JobLookupError, JobView, ListJobs, NameInJob, NameObject, Naming, TaskStatus},
};
use kiln_types::{Handle, JobId, Object, ObjectKind, ShardId};
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error};

const JOBS_AT_ONCE: usize = 4;
const TREES_AT_ONCE: usize = 16;
/// A search lasts this long, however impatient the client is.
const LEAST_PATIENCE: Duration = Duration::from_secs(15);

/// Where in a job an object is looked for.
#[derive(Clone, Copy)]
enum Depth {
    /// Among the objects that its tasks were given, returned or logged.
    Listed,
    /// Inside the trees that it returned or published.
    InOutputs,
}

impl Client {
    /// Makes an object findable by its handle, if it is an argument, a result or a log of any task
    /// in one of this user's jobs, or in a recent public one. It may also be inside such a job's outputs, or
    /// inside a pinned tree. Returns it, with its bytes if it could not be
    /// named. The latest jobs are searched first, for as long as the client's patience lasts.
    pub async fn name_from_jobs(&self, handle: Handle) -> Result<Option<Object>, Error> {
        let deadline = Instant::now() + self.leaders().patience().max(LEAST_PATIENCE);
        let shards = ShardId::all(self.leaders().shard_count());
        // Trees take far longer to search than lists, so each kind of search goes at its own pace.
        let in_jobs = shards.flat_map(|shard| {
            [Depth::Listed, Depth::InOutputs]
                .map(|it| self.name_from_shard(shard, handle, it).boxed())
        });
        let searches =
            in_jobs.chain([self.name_from_pins(handle).boxed()]).map(|search| async move {
                let found = timeout_at(deadline, search).await;
                let rest = "there was time to search; if it is in an older one, raise `--timeout`";
                found.unwrap_or_else(|_| Err(in_none_that(handle, rest)))
            });
        let (mut searches, mut outcome) = (stream::FuturesUnordered::from_iter(searches), Ok(None));
        while let Some(found) = searches.next().await {
            match found {
                Ok(None) => {}
                Ok(Some(_)) => return found,
                Err(_) => outcome = found,
            }
        }
        outcome
    }

    /// The stored objects that a job's tasks were given, returned or logged, and its outputs.
    pub async fn objects_of(&self, job: JobId) -> Result<Vec<Object>, Error> {
        let (mut from, mut objects, mut seen) = (Some((0, 0)), Vec::new(), BTreeSet::new());
        while let Some(at) = from {
            let answer = self.leaders().call(&JobObjects { job, from: at }).await?;
            let page = answer.map_err(|refusal| Error::of_lookup(refusal, job.root()))?;
            objects.extend(page.objects.into_iter().filter(|it| seen.insert(it.handle)));
            from = page.next;
        }
        Ok(objects)
    }

    /// Finds one of a job's objects, or a file or a folder inside any of its trees. One that can no longer be read is
    /// passed over, and is the error if no other has it.
    pub async fn find_inside(&self, job: JobId, handle: Handle) -> Result<Option<Object>, Error> {
        self.find_among(self.objects_of(job).await?, handle).await
    }

    async fn find_among(
        &self,
        trees: Vec<Object>,
        handle: Handle,
    ) -> Result<Option<Object>, Error> {
        let (wanted, mut outcome) = (BTreeSet::from([handle]), Ok(None));
        if let Some(object) = trees.iter().find(|it| it.handle == handle) {
            return Ok(Some(object.clone()));
        }
        let trees = trees.iter().filter(|it| it.handle.kind == ObjectKind::Tree);
        let searches = Vec::from_iter(trees.map(|tree| self.store().find_within(tree, &wanted)));
        let mut searches = stream::iter(searches).buffer_unordered(TREES_AT_ONCE);
        while let Some(found) = searches.next().await {
            match found.map(|mut it| it.pop()) {
                Ok(None) => {}
                Ok(found) => return Ok(found),
                Err(error) => outcome = Err(error.into()),
            }
        }
        outcome
    }

    async fn name_from_pins(&self, handle: Handle) -> Result<Option<Object>, Error> {
        let mut pins = self.store().pins().await?;
        pins.retain(|it| it.handle.kind == ObjectKind::Tree);
        pins.sort_by_key(|it| Reverse(it.note.unix_ms));
        self.name_from_trees(pins.iter().map(|it| it.handle.into()).collect(), handle).await
    }

    /// A tree that has been lost is no sign that the object was in it, and is passed over.
    async fn name_from_trees(
        &self,
        trees: Vec<Object>,
        handle: Handle,
    ) -> Result<Option<Object>, Error> {
        let object = match self.find_among(trees, handle).await {
            Ok(Some(object)) => object,
            Ok(None) | Err(Error::Store(StoreError::Lost { .. })) => return Ok(None),
            Err(error) => return Err(error),
        };
        let is_named = self.leaders().call(&NameObject { shard: ShardId(0), object }).await?;
        Ok(is_named.then(|| handle.into()))
    }

    async fn name_from_outputs(
        &self,
        job: &JobView,
        handle: Handle,
    ) -> Result<Option<Object>, Error> {
        if !matches!(job.status, TaskStatus::Succeeded | TaskStatus::Reused) {
            return Ok(None);
        }
        let joined = match self.join(job.id.root()).await {
            Err(Error::Gone(JobGone::Deleted | JobGone::Expired)) => return Ok(None),
            joined => joined?,
        };
        let outputs = joined.outcome.objects().iter().chain(joined.published.values());
        let trees = outputs.filter(|it| it.handle.kind == ObjectKind::Tree && it.handle != handle);
        self.name_from_trees(trees.cloned().collect(), handle).await
    }

    async fn name_from_shard(
        &self,
        shard: ShardId,
        handle: Handle,
        depth: Depth,
    ) -> Result<Option<Object>, Error> {
        let (mut call, mut has_unreadable) = (ListJobs { shard, user: None, from: None }, false);
        let mut if_in_none = Ok(None);
        loop {
            let page = self.leaders().call(&call).await?;
            has_unreadable |= page.unreadable_ended_by_unix_us.is_some();
            let searches = page.jobs.iter().map(|job| self.name_from_job(job, handle, depth));
            let searches = stream::iter(Vec::from_iter(searches));
            let mut searches = searches.buffer_unordered(JOBS_AT_ONCE);
            while let Some(found) = searches.next().await {
                match found {
                    Ok(None) => {}
                    Err(Error::Gone(_)) => has_unreadable = true,
                    Err(Error::Store(StoreError::Lost { .. })) => if_in_none = found,
                    found => return found,
                }
            }
            match page.next {
                Some(_) => call.from = page.next,
                None if has_unreadable => {
                    return Err(in_none_that(handle, "can be read; see `kiln status`"));
                }
                None if matches!(if_in_none, Ok(None)) && !self.is_operator() => {
                    return self.name_from_public_jobs(shard, handle, depth).await;
                }
                None => return if_in_none,
            }
        }
    }

    /// A farm may have millions of these, so only about a page is searched.
    async fn name_from_public_jobs(
        &self,
        shard: ShardId,
        handle: Handle,
        depth: Depth,
    ) -> Result<Option<Object>, Error> {
        let filter = JobFilter::default();
        let mut call =
            SearchJobs { shard, filter, count: PAGE_JOBS, enough_since_unix_us: 0, from: None };
        loop {
            let page = self.leaders().call(&call).await??;
            for job in page.jobs.iter().filter(|job| job.user != self.user()) {
                if let Ok(found @ Some(_)) = self.name_from_job(job, handle, depth).await {
                    return Ok(found);
                }
            }
            (call.from, call.count) = (page.next, call.count.saturating_sub(page.jobs.len()));
            if call.from.is_none() || call.count == 0 {
                return Ok(None);
            }
        }
    }

    async fn name_from_job(
        &self,
        job: &JobView,
        handle: Handle,
        depth: Depth,
    ) -> Result<Option<Object>, Error> {
        match depth {
            Depth::Listed => self.name_if_listed(job.id, handle).await,
            Depth::InOutputs => self.name_from_outputs(job, handle).await,
        }
    }

    async fn name_if_listed(&self, job: JobId, handle: Handle) -> Result<Option<Object>, Error> {
        let mut call = NameInJob { job, handle, from: 0 };
        loop {
            match self.leaders().call(&call).await? {
                Ok(Naming::Next(from)) => call.from = from,
                Ok(Naming::Named) => return Ok(Some(handle.into())),
                Ok(Naming::Inline(object)) => {
                    return Ok(Some(object).filter(|it| it.handle == handle));
                }
                Err(JobLookupError::Gone(gone @ JobGone::Unreadable)) => {
                    return Err(Error::Gone(gone));
                }
                Ok(Naming::Lost) => return Err(StoreError::Lost { handle }.into()),
                Ok(Naming::Absent) | Err(_) => return Ok(None),
            }
        }
    }
}

/// The error for a search that had to leave some jobs out.
fn in_none_that(handle: Handle, rest: &str) -> Error {
    let reason =
        format!("{handle} is not stored by itself, and is in none of the jobs that {rest}");
    StoreError::Unavailable(reason).into()
}
