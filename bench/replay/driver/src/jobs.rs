//! Submits, cancels and joins each job at its time, whatever has become of the others.

use std::time::Duration;

use futures::future::OptionFuture;
use kiln_client::{Blob, Client, Joined};
use kiln_types::{JobId, Outcome, TaskId};
use serde::Serialize;
use serde_bytes::ByteArray;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};

use crate::{Error, milliseconds, workload};

/// How a job ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// It has a digest.
    Succeeded,
    /// It was cancelled first.
    Cancelled,
    /// It failed, was refused, or was out of reach for too long.
    #[default]
    Failed,
}

/// What became of one job.
#[derive(Debug, Default, Serialize)]
pub struct JobReport {
    /// Its id in the workload.
    pub id: String,
    /// Its id in the cluster, as `kiln why` takes it, if it was accepted.
    pub job: Option<String>,
    /// How it ended.
    pub state: State,
    /// Its root's digest in hex, if it succeeded.
    pub digest: Option<String>,
    /// From `at_ms` to the join.
    pub latency_ms: f64,
    /// From `at_ms` until the cluster accepted it. It is part of the latency.
    pub accepted_ms: f64,
    /// From `cancel_at_ms` to the acknowledgement. Zero if no cancel was sent.
    pub cancel_ack_ms: f64,
    /// Tasks that the ledger accepted.
    pub tasks: u64,
    /// Attempts assigned.
    pub attempts: u64,
    /// Tasks that took an earlier result.
    pub tasks_reused: u64,
    /// How far behind `at_ms` the driver was when it sent the job. It is part of the latency.
    pub submit_lag_ms: f64,
    /// Why it failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// That error's stable name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_code: Option<&'static str>,
}

/// Returns a report for each job, in the order given. Times count from `start`.
pub async fn replay_all(
    client: &Client,
    jobs: Vec<workload::Job>,
    start: Instant,
    gives_up: bool,
    to_submit: impl Fn(&workload::Job) -> Result<kiln_client::JobRequest, Error>,
) -> Result<Vec<JobReport>, Error> {
    let mut reports: Vec<_> = jobs.iter().map(|_| JobReport::default()).collect();
    let mut jobs: Vec<_> = jobs.into_iter().enumerate().collect();
    jobs.sort_by_key(|(_, job)| job.at);
    let mut running = JoinSet::new();
    for (index, job) in jobs {
        let (client, submitted) = (client.clone(), to_submit(&job)?);
        let due = start + job.at;
        let cancel_due = job.cancel_at.map(|cancel_at| due.max(start + cancel_at));
        wait_until(due).await;
        running.spawn(async move {
            let submit = submit(&client, &submitted, gives_up);
            (index, replay(&client, job.id, submit, due, cancel_due).await)
        });
        // A finished Tokio task keeps all its memory until it is joined.
        while let Some(ended) = running.try_join_next() {
            let (index, report) = ended?;
            reports[index] = report;
        }
    }
    while let Some(ended) = running.join_next().await {
        let (index, report) = ended?;
        reports[index] = report;
    }
    Ok(reports)
}

/// Tokio would wait for its next tick even for a time that has just passed.
async fn wait_until(due: Instant) {
    if Instant::now() < due {
        sleep_until(due).await;
    }
}

async fn submit(
    client: &Client,
    job: &kiln_client::JobRequest,
    gives_up: bool,
) -> Result<JobId, kiln_client::Error> {
    loop {
        match client.submit(job).await {
            Err(error) if error.code() == "overloaded" && !gives_up => {}
            verdict => return verdict,
        }
    }
}

async fn replay(
    client: &Client,
    id: String,
    submit: impl Future<Output = Result<JobId, kiln_client::Error>>,
    due: Instant,
    cancel_due: Option<Instant>,
) -> JobReport {
    let submit_lag_ms = milliseconds(due.elapsed());
    let mut report = JobReport { id, submit_lag_ms, ..JobReport::default() };
    let run = async {
        let root = submit.await?.root();
        report.accepted_ms = milliseconds(due.elapsed());
        report.job = Some(root.job.to_string());
        let (joined, joined_at, cancel_ack) = join_or_cancel(client, root, cancel_due).await?;
        report.latency_ms = milliseconds(joined_at - due);
        report.cancel_ack_ms = milliseconds(cancel_ack);
        report.record(&joined)
    };
    if let Err(error) = run.await {
        report.latency_ms = milliseconds(due.elapsed());
        (report.error, report.error_code) = (Some(error.to_string()), Some(error.code()));
    }
    report
}

/// Also returns when the join came back, and how long after `cancel_due` the cancel did.
async fn join_or_cancel(
    client: &Client,
    root: TaskId,
    cancel_due: Option<Instant>,
) -> Result<(Joined, Instant, Duration), kiln_client::Error> {
    let join = async { client.join(root).await.map(|joined| (joined, Instant::now())) };
    tokio::pin!(join);
    let cancel_time = OptionFuture::from(cancel_due.map(|due| async move {
        wait_until(due).await;
        due
    }));
    let ((joined, joined_at), cancel_ack) = tokio::select! {
        joined = &mut join => (joined?, Duration::ZERO),
        Some(due) = cancel_time => {
            tokio::try_join!(join, async { client.cancel(root).await.map(|()| due.elapsed()) })?
        }
    };
    Ok((joined, joined_at, cancel_ack))
}

impl JobReport {
    fn record(&mut self, joined: &Joined) -> Result<(), kiln_client::Error> {
        let counts = &joined.counts;
        (self.tasks, self.attempts, self.tasks_reused) =
            (counts.tasks, counts.attempts, counts.reused);
        if joined.outcome == Outcome::Cancelled {
            self.state = State::Cancelled;
        } else {
            let (digest, _output): (ByteArray<32>, Blob) = joined.value()?;
            (self.state, self.digest) = (State::Succeeded, Some(hex::encode(*digest)));
        }
        Ok(())
    }
}
