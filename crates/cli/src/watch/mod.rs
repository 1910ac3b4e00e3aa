//! The commands that watch and explain jobs, and what `run` and `join` show.

pub mod failure;
mod lists;
pub mod live;
mod logs;
mod target;
pub mod web;
mod why;

use std::{fs::File, io::BufWriter, path::PathBuf};

use anyhow::{Context as _, Result};
use kiln_client::Error;
use kiln_watch::{JobView, Select, Tasks};
use serde_json::json;
pub use target::Target;
use tokio::signal::ctrl_c;

use crate::{Context, jobs::join::join, output::note};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Lists jobs: the live ones, and then the latest.
    Jobs(lists::JobsArgs),
    /// Lists the tasks of a job, or a task and those below it.
    Tasks(lists::TasksArgs),
    /// Prints the logs of a job, or of a task and those below it.
    Logs(logs::Args),
    /// Says what a task is waiting for or, once it has ended, where its time went.
    Why(target::Args),
    /// Writes a job's timeline to a file that https://ui.perfetto.dev opens.
    Trace {
        #[command(flatten)]
        target: target::Args,
        /// The file to write.
        #[arg(short, long, default_value = "kiln-trace.json", value_name = "FILE")]
        output: PathBuf,
    },
    /// Runs one task again as a job of its own, with the same module and arguments.
    Rerun {
        /// JOB/KEY, or JOB/NUMBER as `kiln tasks` lists it.
        task: Target,
    },
    /// Serves the web page on this machine, and prints its link.
    Web(web::Args),
}

impl Command {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Jobs(args) => lists::jobs(context, args).await,
            Self::Tasks(args) => lists::tasks(context, args).await,
            Self::Logs(args) => logs::show(context, args).await,
            Self::Why(args) => why::explain(context, args).await,
            Self::Trace { target, output } => trace(context, target, output).await,
            Self::Rerun { task } => rerun(context, task).await,
            Self::Web(args) => web::run(context, args).await,
        }
    }
}

async fn trace(context: &Context, target: target::Args, output: PathBuf) -> Result<()> {
    let client = context.connect().await?;
    let tasks = Tasks::fetch(&client, target.resolve(&client).await?.job, Select::All).await?;
    warn_if_trimmed(&tasks.job);
    let write = || kiln_watch::write_trace(&tasks, BufWriter::new(File::create(&output)?));
    let attempts = write().with_context(|| format!("cannot write {}", output.display()))?;
    let json = json!({ "job": tasks.job.id.to_string(), "file": output, "attempts": attempts });
    let path = output.display();
    context
        .print(json, format!("{path} has {attempts} attempts; open it at https://ui.perfetto.dev"))
}

async fn rerun(context: &Context, task: Target) -> Result<()> {
    let client = context.connect().await?;
    let job = kiln_watch::rerun(&client, task.resolve(&client).await?).await?;
    note(format!("job {job}"));
    web::link(context, &client, job);
    tokio::select! {
        joined = join(context, &client, job.root()) => joined,
        Ok(()) = ctrl_c() => {
            client.cancel(job.root()).await?;
            Err(Error::Cancelled.into())
        }
    }
}

fn warn_if_trimmed(job: &JobView) {
    if !job.is_whole {
        note(format!("job {} is old, and its inner tasks are no longer kept", job.id));
    }
}
