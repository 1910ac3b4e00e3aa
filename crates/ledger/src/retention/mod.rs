//! Keeps finished jobs until they expire or are deleted. No job ever goes early to make room.
//!
//! A job that has just finished is *recent*: it is still whole in the ledger. Within a minute or so the
//! leader writes it to a [`ArchiveSegment`] in the store, and the ledger keeps only its id and that segment's
//! number. A user who reaches a limit on either kind is refused new jobs.

mod archive;
mod contents;
mod inner_blobs;
mod pins;
mod recent;
mod restore;
mod tombstones;

use std::{sync::Arc, time::Duration};

use kiln_protocol::JobGone;
use kiln_types::{JobId, JobKey, Receipt, Refusal};
use serde::{Deserialize, Serialize};

pub use self::{
    archive::{ArchiveSegment, ArchivedJob, JobArchive, SegmentBlob, SegmentBlock},
    pins::JobPins,
    recent::ArchiveBatch,
    restore::{Restoration, RestoredJob},
};
use self::{recent::RecentJobs, tombstones::Tombstones};
use crate::{Job, Ledger};
pub use contents::{JobContent, TaskContent};

/// What a task takes in memory besides its spec and outcome.
const TASK_OVERHEAD_BYTES: u64 = 1 << 10;
/// How many rows and keys are checked for staleness at each expiry, and for each job that is archived.
/// The second figure is above one, so stale ones are removed faster than new ones can arrive.
const SWEEP_STEP: usize = 1_024;
const SWEEP_STEP_PER_JOB: usize = 4;

/// Says that some recent jobs have been written to the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Archival {
    /// The jobs.
    pub jobs: Vec<JobId>,
    /// The user whose jobs they all are, unless the segment is shared.
    pub owner: Option<Arc<str>>,
    /// Where they are.
    pub file: SegmentBlob,
    /// Who has stored the file.
    pub receipts: Vec<Receipt>,
    /// The [retention clock](Ledger::retention_clock), at some time after the last of them finished.
    pub now: Duration,
}

/// Says that a segment's lists of objects have been brought up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relisting {
    /// The segment.
    pub number: u32,
    /// Where its jobs are now.
    pub file: SegmentBlob,
    /// Who has stored the file, unless the old one lacked nothing and stays.
    pub receipts: Option<Vec<Receipt>>,
}

/// The finished jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FinishedJobs {
    clock: Duration,
    pub(crate) recent: RecentJobs,
    archive: JobArchive,
    #[serde(default)]
    pins: JobPins,
    tombstones: Tombstones,
    /// The ids of the submits whose key found a job. They have a limit of their own, so that they
    /// push out no deleted job.
    repeats: Tombstones,
    /// The keys of restored jobs that are in other shards, since their cluster had another number of those.
    #[serde(default, deserialize_with = "kiln_types::decode_map")]
    moved_keys: imbl::OrdMap<JobKey, JobId>,
    /// The key at which the search for stale keys continues.
    swept_key: Option<JobKey>,
    #[serde(skip)]
    released: Vec<Arc<Job>>,
}

impl FinishedJobs {
    /// Whether the user may start another job.
    pub(crate) fn check(&self, user: &str) -> Result<(), Refusal> {
        let limit = self.recent.limit_reached(user).or_else(|| self.archive.limit_reached(user));
        limit.map_or(Ok(()), |limit| Err(Refusal::TooManyFinishedJobs { limit }))
    }
}

impl Job {
    /// Roughly what it takes up in memory, with all its tasks.
    pub fn weight_bytes(&self) -> u64 {
        self.size_bytes + TASK_OVERHEAD_BYTES * self.counts.tasks
    }
}

impl Ledger {
    /// The total time for which the shard has had a leader, as its leaders have reported. Retention
    /// is measured by this clock, so neither a wrong wall clock nor a week without power makes a
    /// job expire.
    pub fn retention_clock(&self) -> Duration {
        self.retention.clock
    }

    /// The jobs that have moved to the store.
    pub fn archive(&self) -> &JobArchive {
        &self.retention.archive
    }

    /// Whether a job is live, recent or archived.
    pub fn has_job(&self, id: JobId) -> bool {
        self.jobs.contains_key(&id) || self.archive().locate(id).is_some()
    }

    /// Why a job is no longer here, if that is still remembered.
    ///
    /// Besides telling a join what happened, this stops a late copy of a submit from running the job a
    /// second time, which could give its id another result.
    pub fn gone(&self, id: JobId) -> Option<JobGone> {
        let deleted = self.retention.tombstones.get(id).map(|_| JobGone::Deleted);
        deleted.or_else(|| self.archive().has_expired(id).then_some(JobGone::Expired))
    }

    /// Like [`Self::gone`], for the job that a submit with this id made, or found by its key.
    pub fn gone_for_submit(&self, id: JobId) -> Option<JobGone> {
        match self.found_by(id) {
            Some(found) if self.has_job(found) => None,
            Some(found) => self.gone(found).or(Some(JobGone::Expired)),
            None => self.gone(id),
        }
    }

    /// The job that the submit with this id found by its key.
    pub(crate) fn found_by(&self, id: JobId) -> Option<JobId> {
        self.retention.repeats.get(id)
    }

    /// Remembers which job a submit's key has found, if any. Otherwise a late copy of that submit
    /// would start a job once the key is free.
    pub(crate) fn note_repeat(&mut self, id: JobId, key: Option<JobKey>, user: Arc<str>) {
        let is_new = self.found_by(id).is_none() && self.gone(id).is_none();
        if let Some(found) = self.find_job(id, key).filter(|&found| is_new && found != id) {
            self.retention.repeats.add(id, found, user, self.retention.clock);
        }
    }

    /// The jobs that have left the ledger since the last call. A large one takes a second to free, which
    /// the caller should do on another thread.
    pub fn take_released_jobs(&mut self) -> Vec<Arc<Job>> {
        std::mem::take(&mut self.retention.released)
    }

    /// Promise 1, for archived jobs: a job leaves the ledger only for a segment that is on two live nodes.
    pub(crate) fn archive_jobs(&mut self, archival: Archival) {
        let Archival { jobs, owner, file, receipts, now } = archival;
        if !self.roster.accepts_receipts(&receipts) || self.archive().is_out_of_numbers() {
            return;
        }
        self.retention.clock = self.retention.clock.max(now);
        let jobs = jobs.into_iter().filter_map(|id| Some(ArchivedJob::of(id, &*self.release(id)?)));
        let jobs = Vec::from_iter(jobs);
        self.retention.archive.add(&jobs, owner, file, self.retention.clock);
        self.remove_stale_entries(SWEEP_STEP_PER_JOB * jobs.len());
    }

    pub(crate) fn relist(&mut self, Relisting { number, file, receipts }: Relisting) {
        if receipts.is_none_or(|it| self.roster.accepts_receipts(&it)) {
            self.retention.archive.replace_file(number, file);
        }
    }

    pub(crate) fn expire(&mut self, now: Duration, keep: Duration) {
        self.end_due_pins();
        let FinishedJobs { clock, recent, archive, tombstones, pins, .. } = &mut self.retention;
        *clock = now.max(*clock);
        recent.note_time(*clock);
        if let Some(through) = clock.checked_sub(keep) {
            archive.forget_through(through);
            archive.expire_through(through, *clock, pins);
            tombstones.remove_through(through);
            self.expire_recent(through);
            self.expire_repeats(through);
        }
        self.remove_stale_entries(SWEEP_STEP);
        self.end_idle_wait();
    }

    /// A repeat is remembered for at least as long as the id of the job that it found.
    fn expire_repeats(&mut self, through: Duration) {
        for (id, found, user) in self.retention.repeats.remove_through(through) {
            if self.has_job(found) || self.gone(found).is_some() {
                self.retention.repeats.add(id, found, user, self.retention.clock);
            }
        }
    }

    /// Expires the jobs that the store has had no room for in all their time.
    fn expire_recent(&mut self, through: Duration) {
        let jobs = self.retention.recent.finished_through(through, self.pins());
        if !jobs.is_empty() && !self.archive().is_out_of_numbers() {
            jobs.iter().for_each(|&id| drop(self.release(id)));
            self.retention.archive.add_expired(&jobs, self.retention.clock);
        }
    }

    /// Removes a finished job and leaves a tombstone. It does nothing to a job that is live or pinned.
    pub(crate) fn delete(&mut self, id: JobId, user: Arc<str>) {
        if self.pins().has(id) {
            return;
        }
        match self.release(id) {
            Some(job) => {
                if let Some(key) = &job.key {
                    self.keys.remove(key);
                }
            }
            None if self.retention.archive.remove(id) => {}
            None => return,
        }
        self.retention.tombstones.add(id, id, user, self.retention.clock);
    }

    /// Takes a job out of the ledger, if it is recent.
    fn release(&mut self, id: JobId) -> Option<Arc<Job>> {
        self.retention.recent.remove(id, self.jobs.get(&id)?)?;
        let job = self.jobs.remove(&id)?;
        self.room.give_back(&job.user, id);
        self.retention.released.push(job.clone());
        Some(job)
    }

    /// Checks the next `count` archive rows and the next `count` keys, and removes those whose job
    /// has gone.
    fn remove_stale_entries(&mut self, count: usize) {
        self.retention.archive.sweep_rows(count);
        let mut cursor = self.retention.swept_key;
        let keys = next_entries(&self.keys, &mut cursor, count);
        self.retention.swept_key = cursor;
        for (key, job) in keys {
            if !self.has_job(job) {
                self.keys.remove(&key);
            }
        }
    }
}

/// Up to `count` entries from `cursor` on. The cursor moves past them, or back to the start.
fn next_entries<K: Ord + Copy, V: Copy>(
    map: &imbl::OrdMap<K, V>,
    cursor: &mut Option<K>,
    count: usize,
) -> Vec<(K, V)> {
    let Some(first) = cursor.take().or_else(|| Some(map.get_min()?.0)) else { return Vec::new() };
    let mut rest = map.range(first..).map(|(&key, &value)| (key, value));
    let entries = Vec::from_iter(rest.by_ref().take(count));
    *cursor = rest.next().map(|(key, _)| key);
    entries
}
