//! Which job is the latest. Each shard stamps its jobs by its leader's clock, and those clocks may differ,
//! so the stamps cannot say. `journal/job-search.md` has the choices.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use futures::future::try_join_all;
use kiln_protocol::{
    JobGone,
    search::{JobFilter, Pattern, SearchJobs},
    watch::JobView,
};
use kiln_types::{JobId, ShardId};

use crate::{Client, Error};

/// A shard lists the job that ended last first, and that is nearly always its latest.
const JOBS_IN_A_PAGE: usize = 2;
/// About 2,000 jobs. The log that came before is kept too.
const MAX_LOG_BYTES: u64 = 64 << 10;

/// The latest job of a name that can be read, and the latest end of any job that cannot.
type Found = (Option<JobView>, Option<u64>);

impl Client {
    /// The job that `user` submitted last under `name`, of those that this client may see.
    pub async fn latest_named(&self, user: &str, name: &str) -> Result<Option<JobId>, Error> {
        let (latest, unreadable_ended_by_unix_us) = self.find_latest(user, name).await?;
        if unreadable_ended_by_unix_us > latest.as_ref().map(|job| job.submitted_unix_us) {
            return Err(Error::Gone(JobGone::Unreadable));
        }
        Ok(latest.map(|job| job.id))
    }

    /// The [rank](kiln_types::JobOptions::rank_in_name) that puts a new job after all of its name. The time
    /// of day only matters against a job whose record is out of reach now, and comes back later.
    pub(crate) async fn next_rank(&self, user: &str, name: &str) -> Result<u64, Error> {
        let latest = self.find_latest(user, name).await?.0.map_or(0, |it| it.options.rank_in_name);
        let now_unix_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Ok(latest.saturating_add(1).max(now_unix_us))
    }

    async fn find_latest(&self, user: &str, name: &str) -> Result<Found, Error> {
        let name = Some(Pattern::Exact(name.into()));
        let filter = JobFilter { name, ..JobFilter::of_user(user) };
        let shards = ShardId::all(self.leaders().shard_count());
        let found = try_join_all(shards.map(|it| self.find_latest_in(it, filter.clone()))).await?;
        let unreadable = found.iter().filter_map(|it| it.1).max();
        Ok((last_of(found.into_iter().filter_map(|it| it.0)), unreadable))
    }

    /// Each page asks only for jobs that might beat the best so far, so the shard reads few others.
    async fn find_latest_in(&self, shard: ShardId, filter: JobFilter) -> Result<Found, Error> {
        let count = JOBS_IN_A_PAGE;
        let mut call = SearchJobs { shard, filter, count, enough_since_unix_us: 0, from: None };
        let (mut latest, mut unreadable) = (None, None);
        loop {
            let page = self.leaders().call(&call).await??;
            latest = last_of(page.jobs.into_iter().chain(latest));
            unreadable = unreadable.max(page.unreadable_ended_by_unix_us);
            call.filter.least_rank_in_name =
                latest.as_ref().map_or(0, |it| it.options.rank_in_name);
            call.from = page.next;
            if call.from.is_none() {
                return Ok((latest, unreadable));
            }
        }
    }

    /// Makes the client list the jobs that it submits in the file at `path`, which other processes may share.
    pub fn with_submit_log(mut self, path: Option<PathBuf>) -> Self {
        self.submit_log = path.map(Into::into);
        self
    }

    /// Adds `job` to the [log](Self::with_submit_log), if there is one. No submit fails for want of that.
    pub fn note_submitted(&self, job: JobId) {
        self.submit_log.iter().for_each(|path| _ = append(path, job));
    }

    /// The place of each job in the [log](Self::with_submit_log), which is the order of their submits.
    pub fn submitted_here(&self) -> HashMap<JobId, usize> {
        let files = self.submit_log.iter().flat_map(|path| [earlier(path), path.to_path_buf()]);
        let text = String::from_iter(files.filter_map(|it| fs::read_to_string(it).ok()));
        let mut places = HashMap::new();
        for (place, job) in text.lines().filter_map(|line| line.parse().ok()).enumerate() {
            places.entry(job).or_insert(place);
        }
        places
    }
}

/// Only jobs that were submitted at the same time have equal ranks.
fn last_of(jobs: impl Iterator<Item = JobView>) -> Option<JobView> {
    jobs.max_by_key(|job| (job.options.rank_in_name, job.id))
}

fn earlier(log: &Path) -> PathBuf {
    log.with_extension("old")
}

fn append(log: &Path, job: JobId) -> io::Result<()> {
    log.parent().into_iter().try_for_each(fs::create_dir_all)?;
    let mut file = File::options().append(true).create(true).open(log)?;
    file.write_all(format!("{job}\n").as_bytes())?;
    if file.metadata()?.len() > MAX_LOG_BYTES { fs::rename(log, earlier(log)) } else { Ok(()) }
}
