//! The calls to leaders.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use kiln_client::{Client, Error};
use kiln_protocol::watch::{
    GetTasks, Glimpse, JobView, ListJobs, Peek, PeekVia, Rerun, Select, TaskView, TasksPage, Unseen,
};
use kiln_types::{AttemptId, JobId, NodeId, ShardId, TaskId};

pub(crate) fn seen<T>(answer: Result<T, Unseen>, task: TaskId) -> Result<T, Error> {
    answer.map_err(|unseen| match unseen {
        Unseen::Unknown => Error::UnknownTask(task),
        Unseen::Forbidden => Error::NotOwner,
    })
}

/// The jobs that the client may see: the live ones and then the finished, each newest first.
///
/// One user's few jobs may be spread over a hundred pages of other people's. So each shard is read
/// only until `is_enough` says so, of the jobs and the number of pages so far.
pub async fn jobs(
    client: &Client,
    user: Option<&str>,
    is_enough: impl Fn(&[JobView], usize) -> bool,
) -> Result<Vec<JobView>, Error> {
    let is_enough = &is_enough;
    let list = |shard| async move {
        let mut call = ListJobs { shard, user: user.map(String::from), from: None };
        let (mut jobs, mut pages) = (Vec::new(), 0);
        loop {
            let page = client.leaders().call(&call).await?;
            jobs.extend(page.jobs);
            (call.from, pages) = (page.next, pages + 1);
            if call.from.is_none() || is_enough(&jobs, pages) {
                return Ok::<_, Error>(jobs);
            }
        }
    };
    let mut jobs =
        try_join_all(ShardId::all(client.leaders().shard_count()).map(list)).await?.concat();
    // One that ended between two pages may be on both.
    jobs.sort_by_key(|job| (job.id, u32::MAX - job.version));
    jobs.dedup_by_key(|job| job.id);
    jobs.sort_by_key(|job| (job.status.has_ended(), u64::MAX - job.submitted_unix_us));
    Ok(jobs)
}

/// One page of a job's tasks: those from the place `from` on that have changed `since` a version.
pub async fn page(
    client: &Client,
    job: JobId,
    select: Select,
    since: u32,
    from: u32,
) -> Result<TasksPage, Error> {
    seen(client.leaders().call(&GetTasks { job, select, since, from }).await?, job.root())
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
pub(crate) async fn peek(
    client: &Client,
    job: JobId,
    node: NodeId,
    attempts: Vec<(AttemptId, u64)>,
) -> Result<Option<Vec<Glimpse>>, Error> {
    seen(client.leaders().call(&PeekVia { job, node, peek: Peek(attempts) }).await?, job.root())
}

/// Starts a job that runs `task` again with the same arguments, and reuses no result.
pub async fn rerun(client: &Client, task: TaskId) -> Result<JobId, Error> {
    let shard = |job: JobId| job.shard(client.leaders().shard_count());
    let mut job = JobId(rand::random());
    while shard(job) != shard(task.job) {
        job = JobId(rand::random());
    }
    let job = job.marked_for(client.user());
    seen(client.leaders().call(&Rerun { task, job }).await?, task)??;
    Ok(job)
}
