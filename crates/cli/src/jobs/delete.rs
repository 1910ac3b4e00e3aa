//! `kiln delete`.

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{Client, Error};
use kiln_protocol::JobGone;
use kiln_types::JobId;
use serde_json::json;

use crate::{Context, output::note, watch::TaskSelector};

const DELETES_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// The ids or names of finished jobs.
    #[arg(required_unless_present = "all", conflicts_with_all = ["all", "user"], value_name = "JOB")]
    jobs: Vec<TaskSelector>,
    /// Deletes all your finished jobs that are not pinned.
    #[arg(long)]
    all: bool,
    /// With `--all`, deletes this user's instead. Needs an operator's credential.
    #[arg(long, requires = "all")]
    user: Option<String>,
}

pub async fn delete(context: &Context, args: DeleteArgs) -> Result<()> {
    let client = context.connect().await?;
    let jobs = args.resolve(&client).await?;
    let deletes = stream::iter(&jobs).map(async |&job| match client.delete(job).await {
        Err(error @ Error::Gone(JobGone::Unreadable)) => {
            Err(error).context(format!("only an operator can delete job {job} now"))
        }
        deleted => Ok(deleted?),
    });
    deletes.buffer_unordered(DELETES_AT_ONCE).try_collect::<()>().await?;
    let json = json!({ "deleted": Vec::from_iter(jobs.iter().map(JobId::to_string)) });
    let noun = if jobs.len() == 1 { "job" } else { "jobs" };
    context.print(json, format!("deleted {} {noun}; space is freed in a few minutes", jobs.len()))
}

impl DeleteArgs {
    async fn resolve(self, client: &Client) -> Result<Vec<JobId>> {
        if self.all {
            let user = self.user.as_deref().unwrap_or(client.user());
            let list = kiln_watch::jobs(client, Some(user), |_, _| false).await?;
            if list.unreadable_ended_by_unix_us.is_some() {
                note("jobs whose records cannot be read are left; see `kiln status`");
            }
            return Ok(list
                .jobs
                .iter()
                .filter(|job| job.status.has_ended() && job.pin.is_none())
                .map(|job| job.id)
                .collect());
        }
        let mut jobs = Vec::new();
        for target in self.jobs {
            let task = target.resolve(client).await?;
            ensure!(task.is_root(), "{task} is one task; only its whole job can be deleted");
            jobs.push(task.job);
        }
        Ok(jobs)
    }
}
