//! Which job is the latest. Each shard stamps its jobs by its leader's clock, and those clocks may differ,
//! so the stamps cannot say. `journal/job-search.md` has the choices.

use std::{
    collections::HashSet,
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

/// The latest job of a name that can be read, and the highest rank of any job that cannot.
type Found = (Option<JobView>, u64);

impl Client {
    /// The job that `user` submitted last under `name`, of those that this client may see. It fails if a
    /// job whose record is out of reach could be later.
    pub async fn latest_named(&self, user: &str, name: &str) -> Result<Option<JobId>, Error> {
        let (latest, unreadable_rank) = self.find_latest(user, name).await?;
        if may_be_outranked(
            latest.as_ref().map_or(0, |it| it.options.rank_in_name),
            unreadable_rank,
        ) {
            return Err(Error::Gone(JobGone::Unreadable));
        }
        Ok(latest.map(|job| job.id))
    }

    /// The [rank](kiln_types::JobOptions::rank_in_name) that puts a new job after all of its name, and
    /// after all whose records are out of reach.
    ///
    /// It is no lower than the time of day. So a lost record of last week seldom outranks today's job
    /// of another name, and neither does a job that comes back from a backup.
    pub(crate) async fn next_rank(&self, user: &str, name: &str) -> Result<u64, Error> {
        let (latest, unreadable_rank) = self.find_latest(user, name).await?;
        let rank = rank_after(latest.map_or(0, |it| it.options.rank_in_name), unreadable_rank);
        let now_unix_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Ok(rank.ok_or(Error::Gone(JobGone::Unreadable))?.max(now_unix_us))
    }

    async fn find_latest(&self, user: &str, name: &str) -> Result<Found, Error> {
        let name = Some(Pattern::Exact(name.into()));
        let filter = JobFilter { name, ..JobFilter::of_user(user) };
        let shards = ShardId::all(self.leaders().shard_count());
        let found = try_join_all(shards.map(|it| self.find_latest_in(it, filter.clone()))).await?;
        let unreadable = found.iter().map(|it| it.1).max().unwrap_or(0);
        Ok((last_of(found.into_iter().filter_map(|it| it.0)), unreadable))
    }

    /// Each page asks only for jobs that might beat the best so far, so the shard reads few others.
    async fn find_latest_in(&self, shard: ShardId, filter: JobFilter) -> Result<Found, Error> {
        let count = JOBS_IN_A_PAGE;
        let mut call = SearchJobs { shard, filter, count, enough_since_unix_us: 0, from: None };
        let (mut latest, mut unreadable) = (None, 0);
        loop {
            let page = self.leaders().call(&call).await??;
            latest = last_of(page.jobs.into_iter().chain(latest));
            unreadable = unreadable.max(page.unreadable_rank);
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
    /// Call this before the submit, whose answer may never come.
    pub fn note_submitted(&self, job: JobId) {
        self.submit_log.iter().for_each(|path| _ = append(path, job));
    }

    /// The ids in the [log](Self::with_submit_log) that are marked for this user, the last submitted
    /// first. Some may be of other clusters, or of submits that were refused.
    pub fn submitted_here(&self) -> Vec<JobId> {
        let files = self.submit_log.iter().flat_map(|path| [earlier(path), path.to_path_buf()]);
        let text = String::from_iter(files.filter_map(|it| fs::read_to_string(it).ok()));
        let mut seen = HashSet::new();
        let mut jobs = Vec::from_iter(text.lines().filter_map(|line| line.parse::<JobId>().ok()));
        jobs.retain(|&job| job == job.marked_for(self.user()) && seen.insert(job));
        jobs.reverse();
        jobs
    }
}

/// A rank of 0 stands for no job.
fn may_be_outranked(readable_rank: u64, unreadable_rank: u64) -> bool {
    unreadable_rank >= readable_rank.max(1)
}

/// `None` if the unreadable jobs' ranks are not known.
fn rank_after(readable_rank: u64, unreadable_rank: u64) -> Option<u64> {
    Some(unreadable_rank.checked_add(1)?.max(readable_rank.saturating_add(1)))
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

#[test]
fn a_name_is_in_doubt_while_an_unreadable_job_may_be_later_and_a_new_job_ends_the_doubt() {
    for (readable, unreadable, is_in_doubt) in
        [(0, 0, false), (7, 0, false), (7, 6, false), (7, 7, true), (7, 900, true), (0, 1, true)]
    {
        assert_eq!(may_be_outranked(readable, unreadable), is_in_doubt);
        let next = rank_after(readable, unreadable).unwrap();
        assert!(next > readable && !may_be_outranked(next, unreadable));
    }
    assert_eq!(rank_after(7, u64::MAX), None);
}
