//! Runs a job whose root is this client. [`kiln_protocol::open_jobs`] says how such a job works.

use std::time::Duration;

use kiln_protocol::{
    open_jobs::{AddTask, AwaitEnds, Ends, Report},
    watch::JobLookupError,
};
use kiln_types::{CLIENT_LABEL, JobId};

use crate::{Client, Error, JobRequest};

impl Client {
    /// Submits `root` as an open job, which fails once `lease` passes with no [`Self::report_work`].
    /// The root's entrypoint never runs. It says what the job is called, and what its tasks may do.
    pub async fn open_job(&self, mut root: JobRequest, lease: Duration) -> Result<JobId, Error> {
        root.overrides.labels.insert(CLIENT_LABEL.into());
        (root.overrides.time, root.overrides.cache) = (Some(lease), Some(false));
        self.submit(&root).await
    }

    /// Gives an open job the child of this number. It does nothing if the job has ended.
    pub async fn add_task(&self, job: JobId, number: u32, call: &JobRequest) -> Result<(), Error> {
        let added = self.leaders().call(&AddTask { call: call.request(job), number }).await?;
        Ok(added.map_err(|it| not_found(job, it))??)
    }

    /// Renews an open job's lease, and may end the job.
    pub async fn report_work(&self, report: &Report) -> Result<(), Error> {
        self.leaders().call(report).await?.map_err(|it| not_found(report.job, it))
    }

    /// Waits a little for an open job's tasks to end, and lists those after the first `known_count`.
    pub async fn await_ends(&self, job: JobId, known_count: u64) -> Result<Ends, Error> {
        self.leaders().call(&AwaitEnds { job, known_count }).await?.map_err(|it| not_found(job, it))
    }
}

fn not_found(job: JobId, error: JobLookupError) -> Error {
    match error {
        JobLookupError::Gone(gone) => Error::Gone(gone),
        JobLookupError::Unknown => Error::UnknownTask(job.root()),
        JobLookupError::Forbidden => Error::NotOwner,
    }
}
