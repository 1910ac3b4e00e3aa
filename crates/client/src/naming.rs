//! Finds an object that has no name among the jobs that have shown the user its handle.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream};
use kiln_protocol::watch::{ListJobs, NameInJob, Naming};
use kiln_types::{Handle, JobId, ShardId};
use tokio::time::timeout;

use crate::{Client, Error};

/// How many of each shard's latest jobs are searched. A mistyped handle costs a call for each.
const LATEST_JOBS: usize = 200;
const JOBS_AT_ONCE: usize = 4;
/// A job whose record cannot be read must not keep an unknown handle from being refused.
const SEARCH_WITHIN: Duration = Duration::from_secs(15);

impl Client {
    /// Makes an object findable by its handle, if it is an argument, a result or a log of any task
    /// in the latest jobs that this user may see. Returns whether it was.
    pub async fn name_from_jobs(&self, handle: Handle) -> bool {
        let search = |shard| timeout(SEARCH_WITHIN, self.name_from_shard(shard, handle));
        let outcomes = join_all(ShardId::all(self.leaders().shard_count()).map(search)).await;
        outcomes.iter().any(|outcome| matches!(outcome, Ok(Ok(true))))
    }

    async fn name_from_shard(&self, shard: ShardId, handle: Handle) -> Result<bool, Error> {
        let (mut call, mut job_count) = (ListJobs { shard, user: None, from: None }, 0);
        loop {
            let page = self.leaders().call(&call).await?;
            let jobs = Vec::from_iter(page.jobs.iter().map(|job| job.id));
            job_count += jobs.len();
            let searches = stream::iter(jobs).map(|job| self.name_from_job(job, handle));
            if searches.buffer_unordered(JOBS_AT_ONCE).any(std::future::ready).await {
                return Ok(true);
            }
            call.from = page.next;
            if call.from.is_none() || job_count >= LATEST_JOBS {
                return Ok(false);
            }
        }
    }

    async fn name_from_job(&self, job: JobId, handle: Handle) -> bool {
        let mut call = NameInJob { job, handle, from: 0 };
        loop {
            match self.leaders().call(&call).await {
                Ok(Ok(Naming::Next(from))) => call.from = from,
                outcome => return matches!(outcome, Ok(Ok(Naming::Named))),
            }
        }
    }
}
