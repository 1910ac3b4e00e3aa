//! How a job or a task is named on the command line.

use std::str::FromStr;

use anyhow::{Context, Result};
use kiln_client::Client;
use kiln_types::{JobId, ParseError, TaskId};
use kiln_watch::{JobView, Select};

#[derive(Clone, Copy)]
pub enum Target {
    Id(TaskId),
    /// By its place in its job, which is short enough for a table.
    Numbered(JobId, u32),
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A job's id, JOB/KEY, or JOB/NUMBER as `kiln tasks` lists it. Default: your latest job.
    task: Option<Target>,
}

impl FromStr for Target {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let numbered = || {
            let (job, number) = text.split_once('/')?;
            Some(Self::Numbered(job.parse().ok()?, number.parse().ok()?))
        };
        text.parse().map(Self::Id).or_else(|error| numbered().ok_or(error))
    }
}

impl Target {
    pub async fn resolve(self, client: &Client) -> Result<TaskId> {
        match self {
            Self::Id(task) => Ok(task),
            Self::Numbered(job, number) => {
                let page = kiln_watch::page(client, job, Select::All, 0, number).await?;
                let task = page.tasks.first().map(|task| task.id);
                task.with_context(|| {
                    format!("there is no task {number}; `kiln tasks {job}` lists them")
                })
            }
        }
    }
}

impl Args {
    pub async fn resolve(self, client: &Client) -> Result<TaskId> {
        if let Some(task) = self.task {
            return task.resolve(client).await;
        }
        let is_enough = |jobs: &[JobView], _| jobs.last().is_some_and(|job| job.status.has_ended());
        let jobs = kiln_watch::jobs(client, Some(client.user()), is_enough).await?;
        let latest = jobs.iter().max_by_key(|job| job.submitted_unix_us);
        Ok(latest.context("you have no jobs; name one, or start one with `kiln run`")?.id.root())
    }
}
