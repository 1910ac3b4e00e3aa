//! `kiln rerun`: runs one task again as a job of its own.

use anyhow::Result;
use kiln_client::Error;
use tokio::signal::ctrl_c;

use super::join::join;
use crate::{
    Context,
    output::note,
    watch::{TaskSelector, web},
};

pub async fn rerun(context: &Context, task: TaskSelector) -> Result<()> {
    let client = context.connect().await?;
    let job = kiln_watch::rerun(&client, task.resolve(&client).await?).await?;
    note(format!("job {job}"));
    web::print_link(context, &client, job);
    tokio::select! {
        joined = join(context, &client, job.root()) => joined,
        Ok(()) = ctrl_c() => {
            client.cancel(job.root()).await?;
            Err(Error::Cancelled.into())
        }
    }
}
