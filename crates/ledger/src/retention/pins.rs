//! Pinned jobs, which neither expire nor can be deleted until their pins end.
//!
//! A pin runs on led time, so it never ends early. It changes nothing about where a job is stored:
//! a segment that has a pinned job outlasts its time for that job alone.

use std::{
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
    time::Duration,
};

use imbl::OrdMap;
use kiln_protocol::job_pins::{JobPin, MAX_PINNED_JOBS, PinChange};
use kiln_types::JobId;
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// The most pins that one command ends.
const END_STEP: usize = 4_096;

/// A shard's pins. A copy shares nearly all its memory, so it can be handed to another thread.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobPins {
    #[serde(deserialize_with = "kiln_types::decode_map")]
    pins: OrdMap<JobId, PinnedJob>,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    counts: OrdMap<Arc<str>, u32>,
    last_number: u64,
    /// It may stay set until the next expiry.
    #[serde(default)]
    may_have_timed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct PinnedJob {
    owner: Arc<str>,
    number: u64,
    /// [`Duration::MAX`] if it lasts until it is ended.
    until: Duration,
}

impl JobPins {
    /// A job's pin, as of `clock` in led time.
    pub fn get(&self, job: JobId, clock: Duration) -> Option<JobPin> {
        let &PinnedJob { number, until, .. } = self.pins.get(&job)?;
        Some(JobPin { number, left: (until < Duration::MAX).then(|| until.saturating_sub(clock)) })
    }

    /// Whose job it is, if it is pinned.
    pub fn owner_of(&self, job: JobId) -> Option<&Arc<str>> {
        self.pins.get(&job).map(|pinned| &pinned.owner)
    }

    /// The pinned jobs.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.pins.keys().copied()
    }

    /// The pinned jobs whose ids come after `after`, in order.
    pub fn jobs_after(&self, after: Option<JobId>) -> impl Iterator<Item = JobId> {
        self.pins.range((after.map_or(Unbounded, Excluded), Unbounded)).map(|(&job, _)| job)
    }

    /// Whether the job is pinned.
    pub fn has(&self, job: JobId) -> bool {
        self.pins.contains_key(&job)
    }

    pub(crate) fn may_have_timed(&self) -> bool {
        self.may_have_timed
    }

    fn keep(&mut self, job: JobId, owner: Arc<str>, until: Duration) {
        let earlier = self.pins.get(&job).cloned();
        if earlier.is_none() {
            let count = self.counts.entry(owner.clone()).or_default();
            if *count >= MAX_PINNED_JOBS {
                return;
            }
            *count += 1;
        }
        let (owner, until) = earlier.map_or((owner, until), |it| (it.owner, it.until.max(until)));
        self.last_number += 1;
        self.may_have_timed |= until < Duration::MAX;
        self.pins.insert(job, PinnedJob { owner, number: self.last_number, until });
    }

    fn remove(&mut self, job: JobId) {
        let owner = self.pins.remove(&job).expect("the job is pinned").owner;
        self.counts[&owner] -= 1;
        if self.counts[&owner] == 0 {
            self.counts.remove(&owner);
        }
    }
}

impl Ledger {
    /// The jobs that are pinned.
    pub fn pins(&self) -> &JobPins {
        &self.retention.pins
    }

    pub(crate) fn change_pin(&mut self, job: JobId, owner: Arc<str>, change: PinChange) {
        match change {
            PinChange::Keep(time) if self.has_job(job) => {
                let until = self.led_time().saturating_add(time.unwrap_or(Duration::MAX));
                self.retention.pins.keep(job, owner, until);
            }
            PinChange::End(number)
                if self.pins().get(job, self.led_time()).is_some_and(|it| it.number == number) =>
            {
                self.end_pin(job)
            }
            PinChange::Keep(_) | PinChange::End(_) => {}
        }
    }

    pub(super) fn end_due_pins(&mut self) {
        let due = self.pins().pins.iter().filter(|(_, pinned)| pinned.until <= self.led_time());
        let due = Vec::from_iter(due.take(END_STEP).map(|(&job, _)| job));
        due.into_iter().for_each(|job| self.end_pin(job));
        let pins = &mut self.retention.pins;
        pins.may_have_timed = pins.pins.values().any(|it| it.until < Duration::MAX);
    }

    fn end_pin(&mut self, job: JobId) {
        self.retention.pins.remove(job);
        self.retention.archive.expire_if_overdue(job, self.retention.clock);
    }
}
