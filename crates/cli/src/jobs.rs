//! `kiln run`, `submit`, `join` and `cancel`.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use kiln_client::{Client, Counts, Error, Job, Joined, Overrides, json};
use kiln_types::{Caps, Outcome, TaskId};
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    Context, arguments, cluster,
    output::{self, WithFields, note},
    units,
};

#[derive(clap::Args)]
pub struct SubmitArgs {
    /// A .wasm file, or the handle of a stored one.
    module: String,
    /// The function to run.
    entrypoint: String,
    /// One for each of its parameters: JSON, a handle, or a path to store as a Blob or a Tree.
    #[arg(allow_negative_numbers = true)]
    args: Vec<String>,
    /// Names the job, so that repeating this command finds it again and makes no second one.
    #[arg(long)]
    key: Option<String>,
    /// Runs the first task only on a node with this label. May be repeated.
    #[arg(long)]
    label: Vec<String>,
    /// The first task's limit on memory, such as 1GiB.
    #[arg(long, value_parser = units::bytes, value_name = "SIZE")]
    memory: Option<u64>,
    /// The first task's limit on time spent computing, such as 30s.
    #[arg(long, value_parser = units::duration, value_name = "TIME")]
    time_limit: Option<Duration>,
    /// How many times to run the first task again if it fails.
    #[arg(long, value_name = "N")]
    retries: Option<u32>,
    /// The most that any task of the job may do, such as `read,write` or `none`.
    #[arg(long, default_value = "all", value_parser = units::caps, value_name = "CAPS")]
    allow: Caps,
    /// Runs every task, and reuses no earlier result.
    #[arg(long)]
    no_cache: bool,
    /// Submits for this user. Needs an operator's credential.
    #[arg(long)]
    user: Option<String>,
}

#[derive(clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    submit: SubmitArgs,
    /// Leaves the job running on Ctrl-C, instead of cancelling it.
    #[arg(long)]
    detach: bool,
}

impl SubmitArgs {
    async fn job(self, client: &Client) -> Result<Job> {
        let job = arguments::job(client, &self.module, &self.entrypoint, &self.args).await?;
        let overrides = Overrides {
            labels: self.label.into_iter().collect(),
            memory_bytes: self.memory,
            time: self.time_limit,
            retries: self.retries,
        };
        let key = self.key.unwrap_or(job.key);
        Ok(Job { key, user: self.user, allow: self.allow, overrides, reuse: !self.no_cache, ..job })
    }
}

pub async fn submit(context: &Context, args: SubmitArgs) -> Result<()> {
    let client = context.connect().await?;
    let id = submit_job(&client, &args.job(&client).await?).await?;
    context.print(json!({ "job": id.to_string() }), id)
}

async fn submit_job(client: &Client, job: &Job) -> Result<TaskId> {
    let submitted = client.submit(job).await;
    if let Err(Error::NoQuorum(_)) = submitted {
        note(format!(
            "the job may have started; to be sure of one job, repeat with `--key {}`",
            job.key
        ));
    }
    Ok(submitted?.root())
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

pub async fn join(context: &Context, client: &Client, task: TaskId) -> Result<()> {
    let progress =
        |Counts { ended, tasks, .. }| note(format!("{ended} of {tasks} tasks have ended"));
    let joined = client.join_watching(task, progress).await?;
    show_log(client, &joined).await;
    let mut fields = describe(task, &joined);
    let result = match joined.payload().and_then(json::decode) {
        Ok(result) => result,
        Err(error) => return Err(WithFields { error, fields }.into()),
    };
    let published = joined.published.iter();
    let published = published.map(|(name, object)| format!("\npublished {name} {}", object.handle));
    let text = result.as_str().map_or_else(|| format!("{result:#}"), String::from);
    fields["result"] = result;
    context.print(fields, output::printable(&(text + &published.collect::<String>())))
}

fn describe(task: TaskId, joined: &Joined) -> Value {
    let state = match joined.outcome {
        Outcome::Succeeded(_) => "succeeded",
        Outcome::Failed(_) => "failed",
        Outcome::Cancelled => "cancelled",
    };
    let published = joined.published.iter().map(|(name, object)| (name, object.handle.to_string()));
    let Counts { tasks, attempts, reused, .. } = joined.counts;
    json!({
        "job": task.job.to_string(),
        "state": state,
        "published": published.collect::<Value>(),
        "log": joined.log.as_ref().map(|log| log.handle.to_string()),
        "tasks": tasks,
        "attempts": attempts,
        "tasks_reused": reused,
    })
}

/// A log is a diagnostic, so failing to read it fails nothing.
async fn show_log(client: &Client, joined: &Joined) {
    const SHOWN_BYTES: u64 = 16 << 10;
    let Some(log) = &joined.log else { return };
    let len_bytes = log.handle.len_bytes;
    if len_bytes > SHOWN_BYTES {
        note(format!("the end of the log follows; `kiln get {}` has all of it", log.handle));
    }
    match client.store().read(log, len_bytes.saturating_sub(SHOWN_BYTES)..len_bytes).await {
        Ok(text) => note(output::printable(String::from_utf8_lossy(&text).trim_end())),
        Err(error) => note(format!("cannot read the task's log: {error}")),
    }
}

pub async fn cancel(context: &Context, task: TaskId) -> Result<()> {
    context.connect().await?.cancel(task).await?;
    let json = json!({ "job": task.job.to_string(), "acknowledged": true });
    context.print(json, format!("nothing more of {task} will start"))
}
