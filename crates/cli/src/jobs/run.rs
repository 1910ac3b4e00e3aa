//! `kiln run`: from a project to its outputs, in one command.

use anyhow::{Context as _, Result, bail, ensure};
use kiln_client::{Client, Job, Joined};
use tokio::signal::unix::{SignalKind, signal};

use super::{
    join::{Report, wait},
    outputs::OutputArgs,
    submit::{SubmitArgs, submit_job},
};
use crate::{
    Context, cluster,
    output::{note, printable},
    watch::web,
};

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    submit: SubmitArgs,
    #[command(flatten)]
    outputs: OutputArgs,
    /// Leaves the job running on Ctrl-C, instead of cancelling it.
    #[arg(long)]
    detach: bool,
}

pub async fn run(context: &Context, RunArgs { submit, outputs, detach }: RunArgs) -> Result<()> {
    outputs.check()?;
    let call = submit.call.prepare()?;
    if context.cluster.is_none() {
        cluster::start_local(context).await?;
    }
    let client = context.connect().await?;
    let job = submit.options.apply(call.store(&client).await?);
    let (joined, Report { mut json, text }) =
        run_until_interrupted(context, &client, &job, detach).await?;
    let paths = outputs.fetch(&client, &joined).await.with_context(|| {
        let advice = format!("`kiln join {}` lists them for `kiln get`", client.id_of(&job));
        format!("the job succeeded, but its outputs were not fetched ({advice})")
    })?;
    let paths: Vec<_> = paths.iter().map(|path| path.to_string_lossy()).collect();
    if !paths.is_empty() {
        paths.iter().for_each(|path| note(format!("wrote {}", printable(path))));
        json["outputs"] = paths.into();
    }
    context.print(json, text)
}

async fn run_until_interrupted(
    context: &Context,
    client: &Client,
    job: &Job,
    detach: bool,
) -> Result<(Joined, Report)> {
    let run = async {
        let task = submit_job(client, job).await?;
        note(format!("job {task}"));
        web::link(context, client, task.job);
        wait(context, client, task).await
    };
    let mut interrupts = signal(SignalKind::interrupt())?;
    tokio::select! {
        ran = run => return ran,
        _ = interrupts.recv() => {}
    }
    ensure!(!detach, "stopped waiting; `kiln join {}` waits again", client.id_of(job));
    note("cancelling; press Ctrl-C again to leave without waiting");
    let cancel = async {
        // The first submit may still be on its way, and would land after the cancel.
        let task = submit_job(client, job).await?;
        client.cancel(task).await?;
        wait(context, client, task).await
    };
    tokio::select! {
        cancelled = cancel => cancelled,
        _ = interrupts.recv() => bail!("the job may still run; try `kiln cancel {}`", client.id_of(job)),
    }
}
