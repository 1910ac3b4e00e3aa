//! Queries the shards' leaders about jobs and tasks.

use std::{cmp::Reverse, collections::BTreeMap, collections::BTreeSet, pin::pin};

use futures::{StreamExt, future::try_join_all, stream};
use kiln_client::{Client, Error};
use kiln_protocol::JobGone;
use kiln_protocol::search::{JobFilter, PAGE_JOBS, SearchJobs};
use kiln_protocol::watch::{
    AttemptSnapshot, FindJobs, GetTasks, JobLookupError, JobView, JobsCursor, LogStream, Peek,
    PeekVia, Rerun, Select, TaskView, TasksPage,
};
use kiln_types::{AttemptId, JobId, NodeId, ParseError, ShardId, TaskId};

const LOOKUPS_AT_ONCE: usize = 32;

pub(crate) fn or_client_error<T>(
    answer: Result<T, JobLookupError>,
    task: TaskId,
) -> Result<T, Error> {
    answer.map_err(|refusal| Error::of_lookup(refusal, task))
}

/// What [`jobs`] has found.
pub struct JobList {
    /// The jobs, in order.
    pub jobs: Vec<JobView>,
    /// Set if jobs may be missing, because their records cannot be read. None ended after this.
    pub unreadable_ended_by_unix_us: Option<u64>,
    /// Whether some shard's list was not read to its end.
    pub is_cut: bool,
}

impl JobList {
    /// Whether a job that cannot be read might be among the first `count`.
    pub fn may_lack_any_of(&self, count: usize) -> bool {
        let last_end =
            count.checked_sub(1).map_or(Some(u64::MAX), |it| self.jobs.get(it).map(end_of));
        self.unreadable_ended_by_unix_us.is_some_and(|by| last_end.is_none_or(|end| end <= by))
    }
}

/// The jobs that the client may see: the live ones, newest first, and then the finished, the last
/// to end first.
///
/// One user's few jobs may be spread over a hundred pages of other users' jobs. So each shard is
/// read only until `is_enough` returns true, given the jobs found and the number of pages of
/// finished jobs read so far.
pub async fn jobs(
    client: &Client,
    user: Option<&str>,
    is_enough: impl Fn(&[JobView], usize) -> bool,
) -> Result<JobList, Error> {
    if user.is_some_and(|user| user != client.user()) && !client.is_operator() {
        return Err(Error::NotOwner);
    }
    let filter = JobFilter { user: user.map(String::from), ..JobFilter::default() };
    search_until(client, &filter, Wanted::PagesOf(PAGE_JOBS), is_enough).await
}

/// At least the first `count` of the jobs that pass `filter` and that the client may see, in the order
/// of [`jobs`].
pub async fn search(client: &Client, filter: &JobFilter, count: usize) -> Result<JobList, Error> {
    search_until(client, filter, Wanted::First(count), |jobs, _| jobs.len() >= count).await
}

#[derive(Clone, Copy)]
enum Wanted {
    PagesOf(usize),
    /// Any others may be left out.
    First(usize),
}

async fn search_until(
    client: &Client,
    filter: &JobFilter,
    wanted @ (Wanted::PagesOf(count) | Wanted::First(count)): Wanted,
    is_enough: impl Fn(&[JobView], usize) -> bool,
) -> Result<JobList, Error> {
    let is_enough = &is_enough;
    let list = |shard| async move {
        let mut call = SearchJobs {
            shard,
            filter: filter.clone(),
            count,
            enough_since_unix_us: 0,
            from: None,
        };
        let mut jobs = Vec::new();
        let (mut pages, mut unreadable) = (0, None);
        loop {
            let page = client.leaders().call(&call).await??;
            jobs.extend(page.jobs);
            unreadable = unreadable.max(page.unreadable_ended_by_unix_us);
            let is_among_live = matches!(page.next, Some(JobsCursor::Live(_)));
            (call.from, pages) = (page.next, pages + usize::from(!is_among_live));
            // Only those count that no job on a later page can come before.
            jobs.sort_by_key(|job| Reverse(end_of(job)));
            let settled_count = jobs.partition_point(|it| end_of(it) >= page.rest_ended_by_unix_us);
            if let Wanted::First(count @ 1..) = wanted {
                // A job that ended between two pages is on both, and must count once.
                let mut seen = BTreeSet::new();
                let last = jobs.iter().filter(|job| seen.insert(job.id)).nth(count - 1);
                call.enough_since_unix_us = last.map_or(0, end_of);
            }
            if call.from.is_none() || is_enough(&jobs[..settled_count], pages) {
                let may_have_skipped = pages > 1 && call.enough_since_unix_us > 0;
                return Ok::<_, Error>((jobs, unreadable, call.from.is_some() || may_have_skipped));
            }
        }
    };
    let lists = try_join_all(ShardId::all(client.leaders().shard_count()).map(list)).await?;
    let unreadable_ended_by_unix_us = lists.iter().filter_map(|it| it.1).max();
    let is_cut = lists.iter().any(|it| it.2);
    let mut jobs = Vec::from_iter(lists.into_iter().flat_map(|it| it.0));
    // A job that ended between two pages may appear on both.
    jobs.sort_by_key(|job| (job.id, u32::MAX - job.version));
    jobs.dedup_by_key(|job| job.id);
    jobs.sort_by_key(|job| Reverse((end_of(job), job.submitted_unix_us)));
    Ok(JobList { jobs, unreadable_ended_by_unix_us, is_cut })
}

/// The job that the client's user last submitted from this machine, of those that the cluster still has.
///
/// Nothing but clocks could order the jobs of different machines, and clocks may differ.
pub async fn latest_job(client: &Client) -> Result<Option<JobId>, Error> {
    let look_up = |job| async move { (job, page(client, job, Select::Slowest, 0, 0).await) };
    let mut jobs = client.submitted_here().into_iter();
    // It is nearly always the first, and the others' shards may have no leader.
    let first = stream::iter(jobs.next()).then(look_up);
    let mut pages = pin!(first.chain(stream::iter(jobs).map(look_up).buffered(LOOKUPS_AT_ONCE)));
    while let Some((job, page)) = pages.next().await {
        match page {
            Ok(page) if page.job.user == client.user() => return Ok(Some(job)),
            Ok(_)
            | Err(Error::UnknownTask(_) | Error::NotOwner)
            | Err(Error::Gone(JobGone::Deleted | JobGone::Expired)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

/// A live job ends after all that have ended.
fn end_of(job: &JobView) -> u64 {
    job.ended_unix_us().unwrap_or(u64::MAX)
}

/// The lowest and the highest id that begin with `digits`.
pub fn ids_beginning_with(digits: &str) -> Result<[JobId; 2], ParseError> {
    Ok([format!("{digits:0<32}").parse()?, format!("{digits:f<32}").parse()?])
}

/// A few of the jobs that the client may see whose ids are from `first` to `last`, expired ones included.
pub async fn jobs_between(client: &Client, first: JobId, last: JobId) -> Result<Vec<JobId>, Error> {
    let find = |shard| async move { client.leaders().call(&FindJobs { shard, first, last }).await };
    Ok(try_join_all(ShardId::all(client.leaders().shard_count()).map(find)).await?.concat())
}

/// One page of a job's tasks: those from index `from` onwards that have changed since version
/// `since`.
pub async fn page(
    client: &Client,
    job: JobId,
    select: Select,
    since: u32,
    from: u32,
) -> Result<TasksPage, Error> {
    or_client_error(
        client.leaders().call(&GetTasks { job, select, since, from }).await?,
        job.root(),
    )
}

/// One task with its logs, and the names of the nodes that it mentions.
pub async fn one_task(
    client: &Client,
    task: TaskId,
) -> Result<(TaskView, BTreeMap<NodeId, String>), Error> {
    let mut page = page(client, task.job, Select::One(task), 0, 0).await?;
    Ok((page.tasks.pop().ok_or(Error::UnknownTask(task))?, page.nodes))
}

/// What a node knows of some attempts of `job`, if it answers.
pub async fn peek(
    client: &Client,
    job: JobId,
    node: NodeId,
    attempts: Vec<(AttemptId, LogStream, u64)>,
) -> Result<Option<Vec<AttemptSnapshot>>, Error> {
    or_client_error(
        client.leaders().call(&PeekVia { job, node, peek: Peek(attempts) }).await?,
        job.root(),
    )
}

/// Starts a job that runs `task` again with the same arguments, and reuses no result.
pub async fn rerun(client: &Client, task: TaskId) -> Result<JobId, Error> {
    let job = client.new_id_in(client.user(), task.job.shard(client.leaders().shard_count()));
    client.note_submitted(job);
    or_client_error(client.leaders().call(&Rerun { task, job }).await?, task)??;
    Ok(job)
}
