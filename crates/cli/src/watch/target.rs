//! The job or the task that a command looks at.

use anyhow::{Result, bail, ensure};
use kiln_client::Client;
use kiln_types::TaskId;
pub use kiln_watch::TaskSelector;
use kiln_watch::{JobFilter, JobView, job_word, label};

use crate::errors::Usage;

/// How many jobs are offered when Kiln cannot tell which is meant.
const OFFERED_JOBS: usize = 5;

#[derive(clap::Args)]
pub struct TargetArgs {
    /// A job's id, NAME or USER:NAME, with /NUMBER for one task. Default: the job that you last
    /// submitted from this machine.
    task: Option<TaskSelector>,
}

impl TargetArgs {
    pub async fn resolve(self, client: &Client) -> Result<TaskId> {
        if let Some(task) = self.task {
            return Ok(task.resolve(client).await?);
        }
        if let Some(latest) = kiln_watch::latest_job(client).await? {
            return Ok(latest.root());
        }
        let filter = JobFilter::of_user(client.user());
        let list = kiln_watch::search(client, &filter, OFFERED_JOBS).await?;
        let is_whole = list.unreadable_ended_by_unix_us.is_none();
        ensure!(
            !(is_whole && list.jobs.is_empty()),
            "you have no jobs; name one, or start one with `kiln run`"
        );
        match &list.jobs[..] {
            [only] if is_whole => Ok(only.id.root()),
            jobs => bail!(Usage(format!(
                "none of your jobs was submitted from this machine, so name one; `kiln jobs` lists them{}",
                String::from_iter(jobs.iter().take(OFFERED_JOBS).map(offer))
            ))),
        }
    }
}

fn offer(job: &JobView) -> String {
    let what = job.options.name.clone().unwrap_or_else(|| label(&job.call));
    format!("\n  {}  {}  {what}", job.id, job_word(job))
}
