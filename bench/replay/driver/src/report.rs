//! What a replay prints at its end.

use std::{fmt, time::Duration};

use serde::Serialize;

use crate::{JobReport, State, Totals, milliseconds};

/// The JSON of `bench/README.md`, and a few more fields.
#[derive(Debug, Serialize)]
pub struct Report {
    /// How long ingest took.
    pub ingest_ms: f64,
    /// What it sent, which leaves out what the cluster had already.
    pub ingest_sent_bytes: u64,
    /// `None` if no job was to be run.
    #[serde(flatten)]
    pub totals: Option<Totals>,
    /// [`Totals::node_cpu_ms`] over the attempts of all jobs.
    pub node_cpu_ms_per_attempt: Option<f64>,
    /// In the workload's order.
    pub jobs: Vec<JobReport>,
}

impl Report {
    pub(crate) fn of_ingest(took: Duration, sent_bytes: u64) -> Self {
        Self {
            ingest_ms: milliseconds(took),
            ingest_sent_bytes: sent_bytes,
            totals: None,
            node_cpu_ms_per_attempt: None,
            jobs: Vec::new(),
        }
    }

    pub(crate) fn with_run(self, totals: Totals, jobs: Vec<JobReport>) -> Self {
        let attempts: u64 = jobs.iter().map(|job| job.attempts).sum();
        let node_cpu_ms_per_attempt = (attempts > 0).then(|| totals.node_cpu_ms / attempts as f64);
        Self { totals: Some(totals), node_cpu_ms_per_attempt, jobs, ..self }
    }

    /// The jobs that ended in `state`.
    pub fn jobs_in(&self, state: State) -> impl Iterator<Item = &JobReport> {
        self.jobs.iter().filter(move |job| job.state == state)
    }
}

/// A summary for people.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mb = |bytes: u64| bytes as f64 / 1e6;
        write!(f, "ingest: {:.0} ms, {:.1} MB sent", self.ingest_ms, mb(self.ingest_sent_bytes))?;
        let Some(totals) = &self.totals else { return Ok(()) };
        let [succeeded, cancelled, failed] = [State::Succeeded, State::Cancelled, State::Failed]
            .map(|state| self.jobs_in(state).count());
        write!(f, "\njobs: {succeeded} succeeded, {cancelled} cancelled, {failed} failed")?;
        if let Some(job) = self.jobs.iter().max_by_key(|job| job.tasks) {
            let JobReport { id, latency_ms, tasks, attempts, tasks_reused, .. } = job;
            write!(f, "\nlargest job: {id}, {latency_ms:.1} ms, {tasks} tasks")?;
            write!(f, ", {attempts} attempts, {tasks_reused} reused")?;
        }
        let Totals { bytes_moved, bytes_never_read, node_cpu_ms, .. } = *totals;
        let [moved_mb, unread_mb] = [bytes_moved, bytes_never_read].map(mb);
        write!(f, "\nnodes: {moved_mb:.1} MB moved, {unread_mb:.1} MB fetched and never read")?;
        write!(f, ", {node_cpu_ms:.0} ms of processor time")
    }
}
