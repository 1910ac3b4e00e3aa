//! `kiln bench replay`: runs a workload on a cluster, as an ordinary client.
//!
//! `bench/README.md` defines workloads and the report. The tasks are `bench/replay/guest`, which this
//! crate carries. The runtime sees only specs, and nothing of the workload's format.

mod counters;
mod ingest;
mod jobs;
mod memo;
mod recipe;
mod report;
mod sources;
mod task;
mod workload;

use std::{path::PathBuf, time::Duration};

pub use counters::Totals;
pub use ingest::Part;
pub use jobs::{JobReport, State};
use kiln_client::Client;
pub use kiln_replay_plan::Compute;
use kiln_replay_plan::{Manner, Side};
pub use report::Report;
use tokio::time::Instant;

use crate::{counters::Counters, ingest::Ingested, workload::Workload};

/// What to replay, and how.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The workload, as bench/generate.py prints it.
    pub file: PathBuf,
    /// `burn` spins for each task's cpu_ms. `sleep` holds the slot without using the processor.
    #[arg(long, default_value = "burn", value_parser = compute, value_name = "burn|sleep")]
    pub compute: Compute,
    /// Runs every task, even if an equal one has a result.
    #[arg(long)]
    pub no_cache: bool,
    /// Runs each task on another node than its parent's. Nodes need the label `even` or `odd`.
    #[arg(long)]
    pub apart: bool,
    /// Makes every guest plain code: no read hints, no prefetch, and a stage is joined whole before
    /// it is read.
    #[arg(long)]
    pub no_hints: bool,
    /// Fails a job that an overloaded cluster turns away, instead of submitting it again.
    #[arg(long)]
    pub give_up: bool,
    /// Stores the data, and runs no job.
    #[arg(long)]
    pub ingest_only: bool,
    /// Stores only part K of each object, counting from 0, and runs no job. Run all N parts on
    /// different machines; the replay that follows then has almost nothing to send.
    #[arg(long, value_name = "K/N")]
    pub ingest_part: Option<Part>,
}

fn compute(text: &str) -> Result<Compute, &'static str> {
    match text {
        "burn" => Ok(Compute::Burn),
        "sleep" => Ok(Compute::Sleep),
        _ => Err("use `burn` or `sleep`"),
    }
}

/// Why there is no report. A job that fails is in the report instead.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Error {
    #[error("cannot replay {}: {reason}; bench/README.md has the format", path.display())]
    BadWorkload { path: PathBuf, reason: String },
    #[error(transparent)]
    Client(#[from] kiln_client::Error),
    #[error(transparent)]
    Store(#[from] kiln_store::StoreError),
    #[error("the driver broke: {0}")]
    Driver(#[from] tokio::task::JoinError),
}

/// Ingests the workload, calls `clock_started`, and runs its jobs. The client must be an operator.
pub async fn replay(
    client: &Client,
    args: Args,
    clock_started: impl FnOnce(),
) -> Result<Report, Error> {
    let Args { file, compute, no_cache, apart, no_hints, give_up, ingest_only, ingest_part } = args;
    let workload = tokio::task::spawn_blocking(move || Workload::read(&file)).await??;
    let began = Instant::now();
    if let Some(part) = ingest_part {
        let sent_bytes = ingest::put_part(client, &workload, part).await?;
        return Ok(Report::of_ingest(began.elapsed(), sent_bytes));
    }
    let ingested = Ingested::put(client, &workload).await?;
    let report = Report::of_ingest(began.elapsed(), ingested.sent_bytes);
    if ingest_only {
        return Ok(report);
    }

    let mut counters = Counters::start(client).await?;
    let side = apart.then_some(Side::Even);
    let to_submit = |job: &workload::Job| {
        let plan = serde_bytes::Bytes::new(&job.root.plan);
        let args =
            (plan, ingested.inputs_of(&job.root)?, Manner { compute, side, hints: !no_hints });
        let mut submitted =
            kiln_client::JobRequest::new(ingested.module.handle(), "replay", &args)?;
        submitted.overrides.labels.extend(side.map(|side| side.label().into()));
        Ok(kiln_client::JobRequest { user: Some(job.user.clone()), reuse: !no_cache, ..submitted })
    };
    clock_started();
    let jobs = tokio::select! {
        biased;
        jobs = jobs::replay_all(client, workload.jobs, Instant::now(), give_up, to_submit) => jobs?,
        never = counters.follow() => match never {},
    };
    Ok(report.with_run(counters.finish().await, jobs))
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}
