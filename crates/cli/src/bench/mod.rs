//! `kiln bench`: measures a cluster.

mod generated;
mod history;
mod objects;

use anyhow::Result;
use kiln_replay::State;

use crate::{Context, output};

#[derive(clap::Subcommand)]
pub enum BenchCommand {
    /// Submits each of a workload's jobs at its recorded time, and reports how long they took.
    Replay(kiln_replay::Args),
    /// Generates a blob or tree and stores it, without writing it to this machine's disk.
    Put(objects::BenchPutArgs),
    /// Has many nodes read all of a blob at once.
    Spread(objects::SpreadArgs),
    /// Runs many small jobs with names and tags, as many users. It is for operators.
    History(history::HistoryArgs),
}

impl BenchCommand {
    pub async fn run(self, context: &Context) -> Result<()> {
        let args = match self {
            Self::Replay(args) => args,
            Self::Put(args) => return objects::put(context, args).await,
            Self::Spread(args) => return objects::spread(context, args).await,
            Self::History(args) => return history::fill(context, args).await,
        };
        let client = context.connect().await?;
        let report = kiln_replay::replay(&client, args, || output::note("ingested")).await?;
        if context.json {
            output::line(serde_json::to_string(&report)?)?
        } else {
            output::line(&report)?
        }
        if let Some(job) = report.jobs_in(State::Failed).next() {
            let count = report.jobs_in(State::Failed).count();
            let error = output::printable(job.error.as_deref().unwrap_or_default());
            output::note(format!("error: {count} of the jobs failed; `{}` says: {error}", job.id));
            // Returning an error would print a second JSON document after the report.
            std::process::exit(1);
        }
        Ok(())
    }
}
