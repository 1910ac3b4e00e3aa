//! Keeping a job for longer than others.

use std::time::Duration;

use kiln_protocol::job_pins::{JobPin, PinChange, PinJob};
use kiln_types::JobId;

use crate::{Client, Error};

impl Client {
    /// Keeps a job with its logs and outputs for at least `time` from now, or until it is unpinned.
    pub async fn pin_job(&self, job: JobId, time: Option<Duration>) -> Result<JobPin, Error> {
        self.change_pin(job, PinChange::Keep(time)).await?.ok_or(Error::TooManyPins)
    }

    /// Ends a job's pin. If the job is older than jobs are kept for, it expires at once. Returns whether
    /// it had a pin.
    pub async fn unpin_job(&self, job: JobId) -> Result<bool, Error> {
        // No pin has the number zero, so the first call only learns the number.
        let mut number = 0;
        loop {
            match self.change_pin(job, PinChange::End(number)).await {
                Ok(Some(pin)) => number = pin.number,
                Ok(None) | Err(Error::Gone(_)) => return Ok(number != 0),
                Err(error) => return Err(error),
            }
        }
    }

    async fn change_pin(&self, job: JobId, change: PinChange) -> Result<Option<JobPin>, Error> {
        let answer = self.leaders().call(&PinJob { job, change }).await?;
        answer.map_err(|refusal| Error::of_lookup(refusal, job.root()))
    }
}
