//! What the ledger knows of the jobs that have moved to the store: a *row* of 20 bytes for each, and an
//! entry for each segment.
//!
//! A segment expires whole, but for its pinned jobs. Its entry stays for as long again, so that its rows say that their jobs have
//! expired. Then the entry is forgotten, and a sweep removes the rows that are left without one.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use imbl::OrdMap;
use kiln_types::{JobId, Object, RootTags};
use serde::{Deserialize, Serialize};

use crate::{Job, JobPins};

/// The most jobs that a user may have in segments of their own. A studio's whole week is ten million.
const MAX_USER_JOBS: u64 = if cfg!(test) { 20 } else { 16_000_000 };
/// Past this many rows, only users who have fewer than [`FEW_JOBS`] may submit.
const MAX_SHARD_ROWS: u64 = 4 * MAX_USER_JOBS;
const FEW_JOBS: u64 = MAX_USER_JOBS.div_ceil(256);
/// The most segments that one command expires, or forgets.
const EXPIRE_STEP_SEGMENTS: usize = 4_096;

/// The archived jobs. A copy shares nearly all its memory, so it can be handed to another thread.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobArchive {
    /// The number of each job's segment.
    #[serde(deserialize_with = "kiln_types::decode_map")]
    rows: OrdMap<JobId, u32>,
    /// Numbered in the order in which they were written, which is the order in which they expire.
    #[serde(deserialize_with = "kiln_types::decode_map")]
    segments: OrdMap<u32, Arc<ArchiveSegment>>,
    #[serde(deserialize_with = "kiln_types::decode_map")]
    expired: OrdMap<u32, Expired>,
    next_number: u32,
    /// The users who have segments of their own.
    #[serde(deserialize_with = "kiln_types::decode_map")]
    accounts: OrdMap<Arc<str>, UserArchiveUsage>,
    /// How many rows belong to forgotten segments, and the row at which the search for them
    /// continues.
    stale_rows: u64,
    swept_row: Option<JobId>,
}

/// Some finished jobs that were written to the store together, and have not expired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveSegment {
    /// The user whose jobs they all are, unless it is shared.
    pub owner: Option<Arc<str>>,
    /// The retention clock when it was written.
    pub written_at: Duration,
    /// Where it is.
    pub file: SegmentBlob,
    /// How many of its jobs have not been deleted.
    row_count: u32,
    /// The sorted [`user_tag`]s of its jobs' users.
    user_tags: Box<[u16]>,
    /// Its owner's [`UserArchiveUsage::task_total`] once it had been added.
    task_total: u64,
    /// No job of this segment or of an earlier one ended after this. It is used only for listings.
    latest_end_unix_us: u64,
    /// Whether any of its jobs is public.
    #[serde(default)]
    pub has_public_jobs: bool,
    /// The highest [rank](kiln_types::JobOptions::rank_in_name) of its jobs, which is known even while
    /// its file is out of reach. Formats before 14 did not record it.
    #[serde(default)]
    pub highest_rank: Option<u64>,
    /// Once its time is up, the pinned jobs that are all that it is still kept for.
    #[serde(default)]
    kept_for: Option<BTreeSet<JobId>>,
    /// How many blocks its earlier files had. The present one's are numbered on from those, so a
    /// reader who was partway through an earlier file misses none.
    #[serde(default)]
    pub replaced_blocks: u32,
}

/// A blob in the store, and where its parts begin. Only `shard/archive/format.rs` knows what is in them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentBlob {
    /// The blob.
    pub object: Object,
    /// The list of its jobs.
    pub index: Range<u64>,
    /// The lists of the objects that its jobs refer to.
    pub blocks: Box<[SegmentBlock]>,
    /// What the collector must keep while it cannot read those lists.
    pub needed: RootTags,
    /// The same, for the spare ones.
    pub spare: RootTags,
    /// Which rule made those lists. A leader makes them again if it has a later one.
    #[serde(default)]
    pub lists_version: u32,
}

/// A list of objects that the collector can read in one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentBlock {
    /// Where it is in its file.
    pub range: Range<u64>,
    /// How long the list is.
    pub item_count: u32,
    /// Whether these are arguments and inner results, which are not kept for as long as their jobs.
    pub is_spare: bool,
}

/// What the archive needs to know of a job that it takes in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchivedJob {
    /// The job.
    pub id: JobId,
    /// Its owner.
    pub user: Arc<str>,
    /// When it ended.
    pub ended_unix_us: u64,
    task_count: u64,
    is_public: bool,
    rank_in_name: u64,
}

impl ArchivedJob {
    /// Describes a finished job.
    pub fn of(id: JobId, job: &Job) -> Self {
        let elapsed_us = Duration::from(job.tasks[0].history.ended).as_micros() as u64;
        Self {
            id,
            user: job.user.clone(),
            ended_unix_us: job.activity.submitted_unix_us.saturating_add(elapsed_us),
            task_count: job.counts.tasks,
            is_public: job.options.is_public,
            rank_in_name: job.options.rank_in_name,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Expired {
    expired_at: Duration,
    row_count: u32,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct UserArchiveUsage {
    job_count: u64,
    /// How many tasks have gone into the user's segments. It never falls.
    task_total: u64,
}

/// A 16-bit hash of a user's name.
fn user_tag(user: &str) -> u16 {
    let [.., first, second] = JobId([0; 16]).marked_for(user).0;
    u16::from_le_bytes([first, second])
}

impl ArchiveSegment {
    /// How many of its jobs have not been deleted.
    pub fn job_count(&self) -> u64 {
        self.row_count.into()
    }
}

impl JobArchive {
    /// The segment that has the job, with its number, unless the job has expired or was deleted.
    pub fn locate(&self, id: JobId) -> Option<(u32, &Arc<ArchiveSegment>)> {
        let number = *self.rows.get(&id)?;
        let segment = self.segments.get(&number)?;
        segment.kept_for.as_ref().is_none_or(|it| it.contains(&id)).then_some((number, segment))
    }

    /// The segments whose numbers are in `numbers`, oldest first.
    pub fn segments(
        &self,
        numbers: Range<u32>,
    ) -> impl DoubleEndedIterator<Item = (u32, &Arc<ArchiveSegment>)> {
        self.segments.range(numbers).map(|(&number, segment)| (number, segment))
    }

    /// A time by which all jobs had ended that are in segments with numbers below `before`.
    pub fn latest_end_unix_us(&self, before: u32) -> u64 {
        self.segments(0..before).next_back().map_or(0, |(_, segment)| segment.latest_end_unix_us)
    }

    /// Returns a test of whether a segment may contain a job of `user`'s. Like a Bloom filter, it
    /// has a few false positives and no false negatives.
    pub fn may_have_jobs_of(user: &str) -> impl Fn(&ArchiveSegment) -> bool + use<> {
        let tag = user_tag(user);
        move |segment| segment.user_tags.binary_search(&tag).is_ok()
    }

    /// How many tasks the segment's owner has archived since this segment was written. It is zero
    /// for a shared segment.
    pub fn later_task_count(&self, segment: &ArchiveSegment) -> u64 {
        let account = segment.owner.as_ref().and_then(|owner| self.accounts.get(owner));
        account.map_or(0, |account| account.task_total - segment.task_total)
    }

    /// The ids of archived and of expired jobs, in order from `first` on.
    pub fn ids_from(&self, first: JobId) -> impl Iterator<Item = JobId> {
        self.rows.range(first..).map(|(&id, _)| id)
    }

    /// The jobs of the segments with these numbers. It looks at every row, so it takes long.
    pub fn jobs_in(&self, numbers: &BTreeSet<u32>) -> Vec<JobId> {
        let rows = self.rows.iter().filter(|(_, number)| numbers.contains(number));
        rows.map(|(&id, _)| id).filter(|&id| self.locate(id).is_some()).collect()
    }

    pub(super) fn has_expired(&self, id: JobId) -> bool {
        self.rows.get(&id).is_some_and(|number| self.expired.contains_key(number))
            && self.locate(id).is_none()
    }

    pub(super) fn is_out_of_numbers(&self) -> bool {
        self.next_number == u32::MAX
    }

    pub(super) fn limit_reached(&self, user: &str) -> Option<String> {
        match self.accounts.get(user)?.job_count {
            MAX_USER_JOBS.. => Some(format!("{MAX_USER_JOBS} finished jobs of one user")),
            FEW_JOBS.. if self.rows.len() as u64 >= MAX_SHARD_ROWS => {
                Some(format!("{MAX_SHARD_ROWS} finished jobs of all users"))
            }
            _ => None,
        }
    }

    pub(super) fn add(
        &mut self,
        jobs: &[ArchivedJob],
        owner: Option<Arc<str>>,
        file: SegmentBlob,
        written_at: Duration,
    ) {
        if jobs.is_empty() {
            return;
        }
        jobs.iter().for_each(|job| self.add_row(job.id));
        let task_total = owner.clone().map_or(0, |owner| {
            let account = self.accounts.entry(owner).or_default();
            account.job_count += jobs.len() as u64;
            account.task_total += jobs.iter().map(|job| job.task_count).sum::<u64>();
            account.task_total
        });
        let users = BTreeSet::from_iter(jobs.iter().map(|job| &*job.user));
        let mut user_tags = Box::from_iter(users.into_iter().map(user_tag));
        user_tags.sort_unstable();
        let row_count = jobs.len() as u32;
        let ends = jobs.iter().map(|job| job.ended_unix_us);
        let latest_end_unix_us = ends.fold(self.latest_end_unix_us(self.next_number), u64::max);
        let segment = ArchiveSegment {
            owner,
            written_at,
            file,
            row_count,
            user_tags,
            task_total,
            latest_end_unix_us,
            has_public_jobs: jobs.iter().any(|job| job.is_public),
            highest_rank: jobs.iter().map(|job| job.rank_in_name).max(),
            kept_for: None,
            replaced_blocks: 0,
        };
        self.segments.insert(self.next_number, Arc::new(segment));
        self.next_number += 1;
    }

    /// Gives a segment a file that has the same jobs, unless its lists are as new already.
    pub(super) fn replace_file(&mut self, number: u32, file: SegmentBlob) {
        let is_older = |it: &&mut Arc<ArchiveSegment>| it.file.lists_version < file.lists_version;
        if let Some(segment) = self.segments.get_mut(&number).filter(is_older).map(Arc::make_mut) {
            let count = segment.file.blocks.len() as u32;
            segment.replaced_blocks = segment.replaced_blocks.saturating_add(count);
            segment.file = file;
        }
    }

    /// Records jobs that have expired without ever being in a segment.
    pub(super) fn add_expired(&mut self, jobs: &[JobId], now: Duration) {
        jobs.iter().for_each(|&id| self.add_row(id));
        let expired = Expired { expired_at: now, row_count: jobs.len() as u32 };
        self.expired.insert(self.next_number, expired);
        self.next_number += 1;
    }

    fn add_row(&mut self, id: JobId) {
        // Only a stale row can be in the way, since any other would have stopped the submit.
        if self.rows.insert(id, self.next_number).is_some() {
            self.stale_rows -= 1;
        }
    }

    /// Removes a job that has not expired, and its segment with its last job. Returns whether there was one.
    pub(super) fn remove(&mut self, id: JobId) -> bool {
        let Some((number, _)) = self.locate(id) else { return false };
        let Some(segment) = self.segments.get_mut(&number).map(Arc::make_mut) else { return false };
        segment.row_count -= 1;
        segment.kept_for.iter_mut().for_each(|jobs| _ = jobs.remove(&id));
        let owner = segment.owner.clone();
        if segment.row_count == 0 {
            self.segments.remove(&number);
        }
        self.rows.remove(&id);
        self.refund(owner.as_deref(), 1);
        true
    }

    pub(super) fn expire_through(&mut self, time: Duration, now: Duration, pins: &JobPins) {
        let due = self.segments.iter().take_while(|(_, segment)| segment.written_at <= time);
        let due = due.filter(|(_, segment)| segment.kept_for.is_none());
        let due = Vec::from_iter(due.take(EXPIRE_STEP_SEGMENTS).map(|(&number, _)| number));
        let Some(&last) = due.last() else { return };
        let mut pinned = BTreeMap::<u32, BTreeSet<JobId>>::new();
        for id in pins.jobs() {
            if let Some((number, _)) = self.locate(id).filter(|&(number, _)| number <= last) {
                pinned.entry(number).or_default().insert(id);
            }
        }
        for number in due {
            let mut segment = self.segments.remove(&number).expect("it has just been listed");
            let kept_for = pinned.remove(&number).unwrap_or_default();
            let row_count = segment.row_count - kept_for.len() as u32;
            self.expired.insert(number, Expired { expired_at: now, row_count });
            self.refund(segment.owner.as_deref(), row_count);
            if !kept_for.is_empty() {
                let rest = Arc::make_mut(&mut segment);
                (rest.row_count, rest.kept_for) = (kept_for.len() as u32, Some(kept_for));
                self.segments.insert(number, segment);
            }
        }
    }

    /// Expires a job whose pin has ended, if nothing else kept it.
    pub(super) fn expire_if_overdue(&mut self, id: JobId, now: Duration) {
        let is_overdue = self.locate(id).is_some_and(|(_, segment)| segment.kept_for.is_some());
        if is_overdue && self.remove(id) && !self.is_out_of_numbers() {
            self.add_expired(&[id], now);
        }
    }

    pub(super) fn forget_through(&mut self, time: Duration) {
        let due = self.expired.iter().take_while(|(_, expired)| expired.expired_at <= time);
        let due = due.take(EXPIRE_STEP_SEGMENTS).map(|(&number, it)| (number, it.row_count));
        for (number, row_count) in Vec::from_iter(due) {
            self.expired.remove(&number);
            self.stale_rows += u64::from(row_count);
        }
    }

    pub(super) fn sweep_rows(&mut self, count: usize) {
        if self.stale_rows == 0 {
            return;
        }
        for (id, number) in super::next_entries(&self.rows, &mut self.swept_row, count) {
            if self.locate(id).is_none() && !self.expired.contains_key(&number) {
                self.rows.remove(&id);
                self.stale_rows -= 1;
            }
        }
    }

    fn refund(&mut self, owner: Option<&str>, job_count: u32) {
        let Some(owner) = owner else { return };
        let Some(account) = self.accounts.get_mut(owner) else { return };
        account.job_count -= u64::from(job_count);
        if account.job_count == 0 {
            self.accounts.remove(owner);
        }
    }
}
