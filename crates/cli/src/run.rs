//! `kiln run`: from a project to its outputs, in one command.

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    Context, cluster,
    jobs::{SubmitArgs, submit_job},
    join::join,
    output::note,
};

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    submit: SubmitArgs,
    /// Leaves the job running on Ctrl-C, instead of cancelling it.
    #[arg(long)]
    detach: bool,
}

pub async fn run(context: &Context, RunArgs { submit, detach }: RunArgs) -> Result<()> {
    if context.cluster.is_none() {
        cluster::start_local(context).await?;
    }
    let client = context.connect().await?;
    let job = submit.job(&client).await?;
    let run = async {
        let task = submit_job(&client, &job).await?;
        note(format!("job {task}"));
        join(context, &client, task).await
    };
    let mut interrupts = signal(SignalKind::interrupt())?;
    tokio::select! {
        ran = run => return ran,
        _ = interrupts.recv() => {}
    }
    ensure!(!detach, "stopped waiting; `kiln join {}` waits again", client.id_of(&job));
    note("cancelling; press Ctrl-C again to leave without waiting");
    let cancel = async {
        // The first submit may still be on its way, and would land after the cancel.
        let task = submit_job(&client, &job).await?;
        client.cancel(task).await?;
        join(context, &client, task).await
    };
    tokio::select! {
        cancelled = cancel => cancelled,
        _ = interrupts.recv() => bail!("the job may still run; try `kiln cancel {}`", client.id_of(&job)),
    }
}
