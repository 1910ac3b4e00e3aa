//! What a search asks of each job, and a leader's cache of that for its archived jobs.
//!
//! A segment's index has a summary of each job. The cache keeps those in 24 bytes and the job's name and
//! tags, so that a search reads only the segments that have a match. See `journal/job-search.md`.

use std::{collections::BTreeMap, sync::Arc};

use kiln_ledger::{Job, JobArchive};
use kiln_protocol::search::JobState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{format::IndexEntry, references::command_error};

/// About four million named jobs. Past this, a search reads the indexes of the oldest segments each time.
const CACHE_BYTES: usize = 256 << 20;
/// No name or tag has a control character.
const SEPARATOR: char = '\n';

/// Formats before 13 stored none. Their jobs are private, and have no names or tags.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct JobSummary {
    is_public: bool,
    state: Option<JobState>,
    submitted_unix_us: u64,
    #[serde(default)]
    rank_in_name: u64,
    /// The name, which may be empty, and then each tag behind a [`SEPARATOR`].
    words: String,
}

/// A summary, wherever it is kept.
#[derive(Clone, Copy)]
pub(crate) struct JobFacts<'a> {
    pub(crate) user: &'a str,
    pub(crate) is_public: bool,
    /// Its state and when it was submitted, unless only the job itself can say.
    pub(crate) progress: Option<(JobState, u64)>,
    pub(crate) rank_in_name: u64,
    words: &'a str,
}

impl JobSummary {
    pub(crate) fn of(job: &Job) -> Self {
        let (root, options) = (&job.tasks[0], &job.options);
        let is_failed_command = command_error(root).is_some();
        let mut words = options.name.clone().unwrap_or_default();
        for tag in &options.tags {
            words.push(SEPARATOR);
            words.push_str(tag);
        }
        Self {
            is_public: options.is_public,
            state: Some(JobState::of(root.history.status, job.counts.attempts, is_failed_command)),
            submitted_unix_us: job.activity.submitted_unix_us,
            rank_in_name: options.rank_in_name,
            words,
        }
    }

    pub(crate) fn facts<'a>(&'a self, user: &'a str) -> JobFacts<'a> {
        let progress = self.state.map(|state| (state, self.submitted_unix_us));
        let &Self { is_public, rank_in_name, .. } = self;
        JobFacts { user, is_public, progress, rank_in_name, words: &self.words }
    }
}

impl<'a> JobFacts<'a> {
    pub(crate) fn name(&self) -> Option<&'a str> {
        self.words.split(SEPARATOR).next().filter(|name| !name.is_empty())
    }

    pub(crate) fn tags(&self) -> impl Iterator<Item = &'a str> {
        self.words.split(SEPARATOR).skip(1)
    }
}

/// The summaries of one segment's jobs, deleted ones included.
pub(crate) struct SegmentSummary {
    users: Box<[Arc<str>]>,
    words: Box<str>,
    rows: Box<[Row]>,
}

struct Row {
    submitted_unix_us: u64,
    rank_in_name: u64,
    words_end: u32,
    /// A segment has about a thousand jobs at most.
    user: u16,
    state: Option<JobState>,
    is_public: bool,
}

impl SegmentSummary {
    pub(crate) fn of(index: &[IndexEntry]) -> Self {
        let mut users = Vec::from_iter(index.iter().map(|entry| entry.user.clone()));
        users.sort_unstable();
        users.dedup();
        let mut words = String::new();
        let rows = Box::from_iter(index.iter().map(|IndexEntry { user, summary, .. }| {
            let &JobSummary { is_public, state, submitted_unix_us, rank_in_name, .. } = summary;
            let user = users.partition_point(|other| other < user) as u16;
            words.push_str(&summary.words);
            let words_end = words.len() as u32;
            Row { submitted_unix_us, rank_in_name, words_end, user, state, is_public }
        }));
        Self { users: users.into(), words: words.into(), rows }
    }

    pub(crate) fn jobs(&self) -> impl ExactSizeIterator<Item = JobFacts<'_>> {
        let mut words_start = 0;
        self.rows.iter().map(move |row| JobFacts {
            user: &self.users[usize::from(row.user)],
            is_public: row.is_public,
            progress: row.state.map(|state| (state, row.submitted_unix_us)),
            rank_in_name: row.rank_in_name,
            words: &self.words[std::mem::replace(&mut words_start, row.words_end as usize)
                ..row.words_end as usize],
        })
    }

    fn size_bytes(&self) -> usize {
        let users = self.users.iter().map(|user| 2 * size_of_val(user) + user.len());
        size_of::<Self>() + users.sum::<usize>() + self.words.len() + size_of_val(&*self.rows)
    }
}

/// One shard's, by the segments' numbers. A number is never used for another segment.
#[derive(Clone, Default)]
pub(crate) struct SummaryCache(Arc<Mutex<Cached>>);

#[derive(Default)]
struct Cached {
    segments: BTreeMap<u32, Arc<SegmentSummary>>,
    size_bytes: usize,
}

impl SummaryCache {
    pub(crate) fn get(&self, number: u32) -> Option<Arc<SegmentSummary>> {
        self.0.lock().segments.get(&number).cloned()
    }

    pub(crate) fn insert(&self, number: u32, summary: SegmentSummary) {
        let Cached { segments, size_bytes } = &mut *self.0.lock();
        *size_bytes += summary.size_bytes();
        *size_bytes -= segments.insert(number, summary.into()).map_or(0, |it| it.size_bytes());
        while *size_bytes > CACHE_BYTES
            && let Some((_, oldest)) = segments.pop_first()
        {
            *size_bytes -= oldest.size_bytes();
        }
    }

    /// Drops the summaries of segments that `archive` has had, and no longer has.
    pub(crate) fn keep_only(&self, archive: &JobArchive) {
        let Cached { segments, size_bytes } = &mut *self.0.lock();
        let is_gone =
            |&number: &u32, _: &mut _| archive.segments(number..number + 1).next().is_none();
        *size_bytes -= segments.extract_if(.., is_gone).map(|it| it.1.size_bytes()).sum::<usize>();
    }

    pub(crate) fn clear(&self) {
        *self.0.lock() = Cached::default();
    }
}
