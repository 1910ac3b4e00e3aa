//! One deadline for all the jobs that a command submits.

use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

use kiln_types::{Failure, FailureKind};

use crate::{Client, Error};

pub(crate) struct Deadline {
    allowed: Duration,
    /// When the first job was accepted.
    began: OnceLock<Instant>,
}

impl Deadline {
    pub(crate) fn start(&self) {
        self.began.get_or_init(Instant::now);
    }
}

impl Client {
    /// Gives the next job this deadline, and each later one what is left of it. So a command that needs
    /// several jobs in turn takes no longer than one that needs one.
    pub fn with_deadline(mut self, allowed: Option<Duration>) -> Self {
        self.deadline = allowed.map(|allowed| Deadline { allowed, began: OnceLock::new() }.into());
        self
    }

    pub(crate) fn time_left(&self) -> Option<Duration> {
        let Deadline { allowed, began } = self.deadline.as_deref()?;
        Some(allowed.saturating_sub(began.get().map_or(Duration::ZERO, Instant::elapsed)))
    }

    /// Awaits `work`, which comes between two jobs, unless [the deadline](Self::with_deadline) passes first.
    pub async fn before_deadline<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let done = tokio::time::timeout(self.time_left().unwrap_or(Duration::MAX), work).await;
        let late = Failure::new(FailureKind::Deadline, "the command had not ended in time");
        done.map_err(|_| Error::Failed(late.into()))
    }
}
