//! The commands that watch and explain jobs, and what `run` and `join` show.

pub mod failure;
mod lists;
pub mod live;
mod logs;
mod misses;
mod search;
mod target;
pub mod web;
mod why;

use std::{io::BufWriter, path::PathBuf};

use anyhow::Result;
use kiln_watch::{Select, Tasks};
use serde_json::json;
pub use target::TaskSelector;

use crate::{Context, output::write_file};

#[derive(clap::Subcommand)]
pub enum WatchCommand {
    /// Lists and searches jobs: the running ones first, and then the most recently finished.
    Jobs(search::JobsArgs),
    /// Lists the tasks of a job, or a task and its descendants.
    Tasks(lists::TasksArgs),
    /// Prints the logs of a job, or of a task and its descendants.
    Logs(logs::LogsArgs),
    /// Says what a task is waiting for or, once it has ended, where its time went.
    Why(target::TargetArgs),
    /// Writes a job's timeline to a file that https://ui.perfetto.dev opens.
    Trace {
        #[command(flatten)]
        target: target::TargetArgs,
        /// The file to write.
        #[arg(short, long, default_value = "kiln-trace.json", value_name = "FILE")]
        output: PathBuf,
    },
    /// Serves the web page on this machine, and prints its link.
    Web(web::WebArgs),
}

impl WatchCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Jobs(args) => search::jobs(context, args).await,
            Self::Tasks(args) => lists::tasks(context, args).await,
            Self::Logs(args) => logs::show(context, args).await,
            Self::Why(args) => why::explain(context, args).await,
            Self::Trace { target, output } => trace(context, target, output).await,
            Self::Web(args) => web::run(context, args).await,
        }
    }
}

async fn trace(context: &Context, target: target::TargetArgs, output: PathBuf) -> Result<()> {
    let client = context.connect().await?;
    let tasks = Tasks::fetch(&client, target.resolve(&client).await?.job, Select::All).await?;
    let attempts =
        write_file(&output, |file| kiln_watch::write_trace(&tasks, BufWriter::new(file)))?;
    let file = output.to_string_lossy();
    let json = json!({ "job": tasks.job.id.to_string(), "file": file, "attempts": attempts });
    let path = output.display();
    context
        .print(json, format!("{path} has {attempts} attempts; open it at https://ui.perfetto.dev"))
}
