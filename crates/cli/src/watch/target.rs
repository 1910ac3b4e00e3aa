//! How a job or a task is named on the command line.

use std::str::FromStr;

use anyhow::{Context, Result, bail};
use kiln_client::Client;
use kiln_types::{JobId, ParseError, TaskId};
use kiln_watch::Select;

/// The shortest accepted prefix of a job's id. The web page shows this many digits.
const MIN_PREFIX_DIGITS: usize = 8;

/// A job or a task, as the user named it.
#[derive(Clone)]
pub enum TaskSelector {
    Id(TaskId),
    /// A task's index in its job, which is short enough to show in a table.
    Numbered(JobId, u32),
    /// The start of a job's id, and what followed it: nothing, `/KEY` or `/NUMBER`.
    Shortened {
        prefix: String,
        rest: String,
    },
}

#[derive(clap::Args)]
pub struct TargetArgs {
    /// A job's id, JOB/KEY, or JOB/NUMBER as `kiln tasks` lists it. Default: your latest job.
    task: Option<TaskSelector>,
}

impl FromStr for TaskSelector {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let shortened = || {
            let (prefix, rest) = text.split_at(text.find('/').unwrap_or(text.len()));
            Self::in_full(&format!("{prefix:0<32}{rest}")).ok()?;
            let target = Self::Shortened { prefix: prefix.to_lowercase(), rest: rest.into() };
            (prefix.len() >= MIN_PREFIX_DIGITS).then_some(target)
        };
        Self::in_full(text).or_else(|error| shortened().ok_or(error))
    }
}

impl TaskSelector {
    fn in_full(text: &str) -> Result<Self, ParseError> {
        let numbered = || {
            let (job, number) = text.split_once('/')?;
            Some(Self::Numbered(job.parse().ok()?, number.parse().ok()?))
        };
        text.parse().map(Self::Id).or_else(|error| numbered().ok_or(error))
    }

    pub async fn resolve(self, client: &Client) -> Result<TaskId> {
        match self {
            Self::Id(task) => Ok(task),
            Self::Numbered(job, number) => {
                let page = kiln_watch::page(client, job, Select::All, 0, number).await?;
                // If that task has been forgotten, the page begins with a later one.
                let task = page.tasks.first().filter(|it| it.index == number).map(|it| it.id);
                task.with_context(|| {
                    format!("there is no task {number}; `kiln tasks {job}` lists them")
                })
            }
            Self::Shortened { prefix, rest } => {
                let [first, last] = kiln_watch::ids_beginning_with(&prefix)?;
                let jobs = kiln_watch::jobs_between(client, first, last).await?;
                let job = only_one_with(&prefix, jobs.into_iter())?;
                Box::pin(Self::in_full(&format!("{job}{rest}"))?.resolve(client)).await
            }
        }
    }
}

fn only_one_with(prefix: &str, jobs: impl Iterator<Item = JobId>) -> Result<JobId> {
    match Vec::from_iter(jobs.filter(|job| job.to_string().starts_with(prefix)))[..] {
        [job] => Ok(job),
        [] => bail!("no job that you can see begins with {prefix}; `kiln jobs` lists them"),
        [one, other, ..] => bail!("both {one} and {other} begin with {prefix}; give more digits"),
    }
}

impl TargetArgs {
    pub async fn resolve(self, client: &Client) -> Result<TaskId> {
        if let Some(task) = self.task {
            return task.resolve(client).await;
        }
        let latest = kiln_watch::latest_job(client).await?;
        Ok(latest.context("you have no jobs; name one, or start one with `kiln run`")?.root())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortened_id_must_be_long_enough_and_fit_only_one_job() {
        for (text, is_valid) in
            [("0a0a0a0a", true), ("0a0a0a0a/7", true), ("0a0a0a0", false), ("0a0a0a0x", false)]
        {
            assert_eq!(text.parse::<TaskSelector>().is_ok(), is_valid, "{text}");
        }
        let mut jobs = [JobId([10; 16]); 2];
        jobs[1].0[4] = 11;
        let found = ["0a0a0a0a", "0a0a0a0a0b", "0a0a0a0b"]
            .map(|prefix| only_one_with(prefix, jobs.into_iter()).ok());
        assert_eq!(found, [None, Some(jobs[1]), None]);
    }
}
