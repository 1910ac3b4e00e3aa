//! `kiln run`: from a project to its outputs, in one command.

use std::{pin::pin, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use futures::future::join;
use kiln_client::Client;
use kiln_types::TaskId;
use tokio::{sync::OnceCell, time::sleep};

use super::{
    join::{JoinReport, wait},
    outputs::OutputArgs,
    submit::{SubmitArgs, submit_job},
};
use crate::{
    Context, cluster,
    output::{note, printable},
    signals::Signals,
    watch::web,
};

/// However many signals come, a cancel has this long to reach the cluster.
pub const CANCEL_PATIENCE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    submit: SubmitArgs,
    #[command(flatten)]
    outputs: OutputArgs,
    /// Leaves the job running on Ctrl-C or another signal, instead of cancelling it.
    #[arg(long)]
    detach: bool,
}

pub async fn run(context: &Context, RunArgs { submit, outputs, detach }: RunArgs) -> Result<()> {
    outputs.check()?;
    let call = submit.call.prepare()?;
    if context.cluster.is_none() {
        cluster::start_local(context, call.has_images()).await?;
    }
    let client = submit.options.connect(context).await?;
    let (job, inputs) = call.store(&client).await?;
    let job = submit.options.apply(job);
    let announce = |task: TaskId| {
        note(format!("job {task}"));
        web::print_link(context, &client, task.job);
    };
    let wait = async |task| wait(context, &client, task).await;
    let (task, (joined, JoinReport { mut json, text })) =
        until_interrupted(&client, submit_job(&client, &job), detach, announce, wait).await?;
    let paths = outputs.fetch(&client, &joined, &inputs).await.with_context(|| {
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

/// Submits a job and waits for it. A signal cancels it, unless it is to be detached.
/// `wait` must fail unless the job succeeded.
pub async fn until_interrupted<T>(
    client: &Client,
    submit: impl Future<Output = Result<TaskId>>,
    detach: bool,
    announce: impl FnOnce(TaskId),
    wait: impl AsyncFn(TaskId) -> Result<T>,
) -> Result<(TaskId, T)> {
    let (mut submit, accepted) = (pin!(submit), OnceCell::new());
    let advice = |command| match accepted.get() {
        Some(task) => format!("`kiln {command} {task}`"),
        None => format!("`kiln jobs`, and then `kiln {command}`"),
    };
    let run = async {
        let task = *accepted.get_or_try_init(|| &mut submit).await?;
        announce(task);
        anyhow::Ok((task, wait(task).await?))
    };
    let has_ended = || format!("the job had ended already, and {} has its result", advice("join"));
    let mut signals = Signals::catch()?;
    let reason = tokio::select! {
        ran = run => return ran.and_then(|it| signals.release().with_context(has_ended).map(|()| it)),
        reason = signals.next() => reason,
    };
    ensure!(!detach, "stopped waiting; {} waits again", advice("join"));
    note("cancelling; press Ctrl-C again to leave without waiting");
    let cancel = async {
        // Wait for the submit to finish first. If it were still in flight, it could arrive after
        // the cancel.
        let task = *accepted.get_or_try_init(|| &mut submit).await?;
        client.cancel(task).await?;
        wait(task).await?;
        Err(reason.context(has_ended()))
    };
    tokio::select! {
        cancelled = cancel => cancelled,
        _ = join(sleep(CANCEL_PATIENCE), signals.next()) => {
            bail!("the job may still run; try {}", advice("cancel"))
        }
    }
}
