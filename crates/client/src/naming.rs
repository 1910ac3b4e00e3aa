//! Finds an object that has no name among the jobs that have shown the user its handle.

use std::time::Duration;

use futures::{StreamExt, stream};
use kiln_protocol::watch::{ListJobs, NameInJob, Naming};
use kiln_store::StoreError;
use kiln_types::{Handle, JobId, Object, ShardId};
use tokio::time::{Instant, timeout};

use crate::{Client, Error};

const JOBS_AT_ONCE: usize = 4;
/// A job whose record cannot be read must not keep an unknown handle from being refused.
const PAGE_WITHIN: Duration = Duration::from_secs(15);

impl Client {
    /// Makes an object findable by its handle, if it is an argument, a result or a log of any task
    /// in a job that this user may see. Returns it, with its bytes if it could not be named. The
    /// latest jobs are searched first, for as long as the client's patience lasts.
    pub async fn name_from_jobs(&self, handle: Handle) -> Result<Option<Object>, Error> {
        let deadline = Instant::now() + self.leaders().patience().max(PAGE_WITHIN);
        let shards = ShardId::all(self.leaders().shard_count());
        let searches = shards.map(|shard| self.name_from_shard(shard, handle, deadline));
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
        deadline: Instant,
    ) -> Result<Option<Object>, Error> {
        let mut call = ListJobs { shard, user: None, from: None };
        while Instant::now() < deadline {
            let search = async {
                let page = self.leaders().call(&call).await.ok()?;
                let jobs = Vec::from_iter(page.jobs.iter().map(|job| job.id));
                let searches = stream::iter(jobs).map(|job| self.name_from_job(job, handle));
                let mut found =
                    searches.buffer_unordered(JOBS_AT_ONCE).filter_map(std::future::ready);
                Some((found.next().await, page.next))
            };
            match timeout(PAGE_WITHIN, search).await.ok().flatten() {
                Some((None, next @ Some(_))) => call.from = next,
                outcome => return Ok(outcome.and_then(|(found, _)| found)),
            }
        }
        let reason = format!(
            "{handle} is not stored by itself, and is in none of the jobs that there was time to \
             search; if it is in an older one, raise `--timeout`"
        );
        Err(StoreError::Unavailable(reason).into())
    }

    async fn name_from_job(&self, job: JobId, handle: Handle) -> Option<Object> {
        let mut call = NameInJob { job, handle, from: 0 };
        loop {
            match self.leaders().call(&call).await.ok()?.ok()? {
                Naming::Next(from) => call.from = from,
                Naming::Named => return Some(handle.into()),
                Naming::Inline(object) => return Some(object).filter(|it| it.handle == handle),
                Naming::Absent => return None,
            }
        }
    }
}
