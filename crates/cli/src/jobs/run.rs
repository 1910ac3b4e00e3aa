//! `kiln run`: from a project to its outputs, in one command.

use anyhow::{Context as _, Result, bail, ensure};
use kiln_client::{Client, JobRequest};
use kiln_types::TaskId;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::OnceCell,
};

use super::{
    join::{JoinReport, wait},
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
    /// Leaves the job running on Ctrl-C or SIGTERM, instead of cancelling it.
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
    let announce = |task: TaskId| {
        note(format!("job {task}"));
        web::print_link(context, &client, task.job);
    };
    let wait = async |task| wait(context, &client, task).await;
    let (task, (joined, JoinReport { mut json, text })) =
        until_interrupted(&client, &job, detach, announce, wait).await?;
    let paths = outputs.fetch(&client, &joined).await.with_context(|| {
        let advice = format!("`kiln join {task}` lists them for `kiln get`");
        format!("the job succeeded, but its outputs were not fetched ({advice})")
    })?;
    let paths: Vec<_> = paths.iter().map(|path| path.to_string_lossy()).collect();
    if !paths.is_empty() {
        paths.iter().for_each(|path| note(format!("wrote {}", printable(path))));
        json["outputs"] = paths.into();
    }
    context.print(json, text)
}

/// Submits `job` and waits for it. Ctrl-C or SIGTERM cancels it, unless it is to be detached.
pub async fn until_interrupted<T>(
    client: &Client,
    job: &JobRequest,
    detach: bool,
    announce: impl FnOnce(TaskId),
    wait: impl AsyncFn(TaskId) -> Result<T>,
) -> Result<(TaskId, T)> {
    let accepted = OnceCell::new();
    let submit = || accepted.get_or_try_init(|| submit_job(client, job));
    let advice = |command| match accepted.get() {
        Some(task) => format!("`kiln {command} {task}`"),
        None => format!("`kiln jobs`, and then `kiln {command}`"),
    };
    let run = async {
        let task = *submit().await?;
        announce(task);
        Ok((task, wait(task).await?))
    };
    let mut signals = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut interrupted = async || {
        tokio::select! {
            _ = signals.0.recv() => {}
            _ = signals.1.recv() => {}
        }
    };
    tokio::select! {
        ran = run => return ran,
        () = interrupted() => {}
    }
    ensure!(!detach, "stopped waiting; {} waits again", advice("join"));
    note("cancelling; press Ctrl-C again to leave without waiting");
    let cancel = async {
        // Wait for the submit to finish first. If it were still in flight, it could arrive after
        // the cancel.
        let task = *submit().await?;
        client.cancel(task).await?;
        Ok((task, wait(task).await?))
    };
    tokio::select! {
        cancelled = cancel => cancelled,
        () = interrupted() => bail!("the job may still run; try {}", advice("cancel")),
    }
}
