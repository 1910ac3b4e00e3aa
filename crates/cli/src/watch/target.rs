//! The job or the task that a command looks at.

use anyhow::{Context, Result};
use kiln_client::Client;
use kiln_types::TaskId;
pub use kiln_watch::TaskSelector;

#[derive(clap::Args)]
pub struct TargetArgs {
    /// A job's id, NAME or USER:NAME, with /NUMBER for one task. Default: your latest job.
    task: Option<TaskSelector>,
}

impl TargetArgs {
    pub async fn resolve(self, client: &Client) -> Result<TaskId> {
        if let Some(task) = self.task {
            return Ok(task.resolve(client).await?);
        }
        let latest = kiln_watch::latest_job(client).await?;
        Ok(latest.context("you have no jobs; name one, or start one with `kiln run`")?.root())
    }
}
