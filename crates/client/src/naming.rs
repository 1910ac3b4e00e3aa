//! Finds an object that has no name among the jobs that have shown the user its handle.

use std::time::Duration;

use futures::{StreamExt, stream};
use kiln_protocol::{
    JobGone,
    watch::{JobLookupError, ListJobs, NameInJob, Naming},
};
use kiln_store::StoreError;
use kiln_types::{Handle, JobId, Object, ShardId};
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error};

const JOBS_AT_ONCE: usize = 4;
/// A search lasts this long, however impatient the client is.
const LEAST_PATIENCE: Duration = Duration::from_secs(15);

impl Client {
    /// Makes an object findable by its handle, if it is an argument, a result or a log of any task
    /// in a job that this user may see. Returns it, with its bytes if it could not be named. The
    /// latest jobs are searched first, for as long as the client's patience lasts.
    pub async fn name_from_jobs(&self, handle: Handle) -> Result<Option<Object>, Error> {
        let deadline = Instant::now() + self.leaders().patience().max(LEAST_PATIENCE);
        let shards = ShardId::all(self.leaders().shard_count());
        let searches = shards.map(|shard| async move {
            let found = timeout_at(deadline, self.name_from_shard(shard, handle)).await;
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

    async fn name_from_shard(
        &self,
        shard: ShardId,
        handle: Handle,
    ) -> Result<Option<Object>, Error> {
        let (mut call, mut has_unreadable) = (ListJobs { shard, user: None, from: None }, false);
        loop {
            let page = self.leaders().call(&call).await?;
            has_unreadable |= page.unreadable_ended_by_unix_us.is_some();
            let jobs = Vec::from_iter(page.jobs.iter().map(|job| job.id));
            let searches = stream::iter(jobs).map(|job| self.name_from_job(job, handle));
            let mut searches = searches.buffer_unordered(JOBS_AT_ONCE);
            while let Some(found) = searches.next().await {
                match found {
                    Ok(None) => {}
                    Err(Error::Gone(_)) => has_unreadable = true,
                    found => return found,
                }
            }
            match page.next {
                Some(_) => call.from = page.next,
                None if has_unreadable => {
                    return Err(in_none_that(handle, "can be read; see `kiln status`"));
                }
                None => return Ok(None),
            }
        }
    }

    async fn name_from_job(&self, job: JobId, handle: Handle) -> Result<Option<Object>, Error> {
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
