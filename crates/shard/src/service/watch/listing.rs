//! Lists and searches a shard's jobs, a page at a time: the live ones, then the recent, and then the archived.
//!
//! A job only ever moves later in that order, so one that moves between two pages is not missed.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_ledger::{ArchiveSegment, ArchivedJob, JobArchive, JobPins, Ledger};
use kiln_net::{Peer, Role};
use kiln_protocol::{
    NotLeader,
    search::{BadFilter, PAGE_JOBS, SearchJobs},
    watch::{FindJobs, JobView, JobsCursor, JobsPage, ListJobs},
};
use kiln_types::{JobId, Span};
use tokio::time::Instant;

use super::{filter::Matcher, views::job_view};
use crate::{
    access::{Asker, is_hidden, may_take_id},
    archive::{
        BlobError, HOLDERS_BACK_WITHIN, JobDetail,
        format::IndexEntry,
        off_thread,
        summaries::{SegmentSummary, SummaryCache},
    },
    leader::Inbox,
    service::lookup::find,
};

/// A page ends after this many jobs in the ledger have been looked at, whether or not they were wanted. That
/// keeps the leader's pause to a millisecond or two.
const JOB_STEPS: usize = 500;
/// The same for segments and for the summaries of their jobs, which take another thread some tens of milliseconds.
const SUMMARY_STEPS: usize = 500_000;
/// The most indexes that are read for one page, and the most jobs.
const PAGE_READS: usize = 256;
const READS_AT_ONCE: usize = 8;
const FOUND_IDS: usize = 4;

pub(super) async fn list(
    inbox: Inbox,
    peer: Arc<Peer>,
    call: ListJobs,
) -> Result<JobsPage, NotLeader> {
    let only = call.user.or_else(|| (peer.role == Role::User).then(|| peer.name.clone()));
    page(inbox, Matcher::for_user(peer, only), PAGE_JOBS, 0, call.from).await
}

pub(super) async fn search(
    inbox: Inbox,
    peer: Arc<Peer>,
    SearchJobs { filter, count, enough_since_unix_us, from, .. }: SearchJobs,
) -> Result<Result<JobsPage, BadFilter>, NotLeader> {
    let matcher = off_thread(inbox.archive.services(), || Matcher::new(peer, filter));
    Ok(match matcher.await.map_err(|_| NotLeader)? {
        Ok(matcher) => {
            Ok(page(inbox, matcher, count.clamp(1, PAGE_JOBS), enough_since_unix_us, from).await?)
        }
        Err(error) => Err(error),
    })
}

/// One page's search, with a copy of what the ledger knew when that began.
struct Search {
    matcher: Matcher,
    count: usize,
    enough_since_unix_us: u64,
    archive: JobArchive,
    pins: JobPins,
    clock: Duration,
}

async fn page(
    inbox: Inbox,
    matcher: Matcher,
    count: usize,
    enough_since_unix_us: u64,
    from: Option<JobsCursor>,
) -> Result<JobsPage, NotLeader> {
    let begun = inbox.ask_confirmed(move |leader, state| {
        let ledger = &state.ledger;
        let (archive, pins) = (ledger.archive().clone(), ledger.pins().clone());
        let search = Search {
            matcher,
            count,
            enough_since_unix_us,
            archive,
            pins,
            clock: ledger.led_time(),
        };
        (search.in_ledger(ledger, from, leader.unix_us()), Arc::new(search))
    });
    let (mut page, search) = begun.await?;
    if let Some(JobsCursor::Archived(newest, jobs_done)) = page.next
        && page.jobs.len() < count
    {
        search.in_archive(&inbox, &mut page, newest, jobs_done).await.map_err(|_| NotLeader)?;
    }
    page.jobs.iter_mut().for_each(|job| job.pin = search.pins.get(job.id, search.clock));
    page.rest_ended_by_unix_us = rest_ended_by(&page, &search.archive);
    Ok(page)
}

/// The latest end of the jobs after `page`, which may be any user's. The recent jobs are in
/// order, and so are each segment's.
fn rest_ended_by(page: &JobsPage, archive: &JobArchive) -> u64 {
    let last = page.jobs.last().and_then(JobView::ended_unix_us).unwrap_or(u64::MAX);
    match page.next {
        None => 0,
        Some(JobsCursor::Live(_)) => u64::MAX,
        Some(JobsCursor::Finished(_)) => last.max(archive.latest_end_unix_us(u32::MAX)),
        Some(JobsCursor::Archived(number, _)) if page.jobs.is_empty() => {
            archive.latest_end_unix_us(number.saturating_add(1))
        }
        Some(JobsCursor::Archived(number, 0)) => {
            archive.latest_end_unix_us(number.saturating_add(1))
        }
        Some(JobsCursor::Archived(number, _)) => last.max(archive.latest_end_unix_us(number)),
    }
}

type NumberedSegment = (u32, Arc<ArchiveSegment>);

impl Search {
    fn suits_pins(&self, id: JobId) -> bool {
        !self.matcher.filter.is_pinned || self.pins.has(id)
    }

    /// Lists live and recent jobs. If it reaches the last of them, the page's cursor points to the
    /// newest segment.
    fn in_ledger(&self, ledger: &Ledger, from: Option<JobsCursor>, unix_us: u64) -> JobsPage {
        let (live_before, finished_before) = match from {
            None => ((u64::MAX, JobId([0; 16])), u64::MAX),
            Some(JobsCursor::Live(unix_us)) => ((unix_us, JobId([0; 16])), u64::MAX),
            Some(JobsCursor::Finished(sequence)) => ((0, JobId([0; 16])), sequence),
            Some(JobsCursor::Archived(..)) => {
                return JobsPage { next: from, ..JobsPage::default() };
            }
        };
        let live = ledger.live_jobs(live_before).map(|(at, id)| (id, JobsCursor::Live(at)));
        let recent = ledger.recent_jobs(finished_before);
        let recent = recent.map(|(at, id)| (id, JobsCursor::Finished(at)));
        let (mut jobs, mut next) = (Vec::new(), None);
        for (step, (id, cursor)) in live.chain(recent).enumerate() {
            // A page never ends between two jobs that have the same cursor.
            if (jobs.len() >= self.count || step > JOB_STEPS) && next != Some(cursor) {
                return JobsPage { jobs, next, ..JobsPage::default() };
            }
            let job = ledger.job(id).filter(|job| self.suits_pins(id) && self.matcher.matches(job));
            jobs.extend(job.map(|job| job_view(id, job, unix_us)));
            next = Some(cursor);
        }
        let newest = ledger.archive().segments(0..u32::MAX).next_back();
        let next = newest.map(|_| JobsCursor::Archived(u32::MAX, 0));
        JobsPage { jobs, next, ..JobsPage::default() }
    }

    /// Adds archived jobs to the page, from segment `newest` down, less its `jobs_done` newest jobs.
    async fn in_archive(
        self: &Arc<Self>,
        inbox: &Inbox,
        page: &mut JobsPage,
        newest: u32,
        jobs_done: u32,
    ) -> Result<(), BlobError> {
        let (this, summaries, reader) = (self.clone(), inbox.summaries.clone(), &inbox.archive);
        let choose = move || this.segments_worth_reading(&summaries, newest, jobs_done);
        let segments;
        (segments, page.next) = off_thread(reader.services(), choose).await?;
        let deadline = Instant::now() + HOLDERS_BACK_WITHIN;
        let indexes = stream::iter(segments).map(|(number, segment)| async move {
            let skipped = if number == newest { jobs_done } else { 0 };
            let read = self.candidates(inbox, number, &segment, skipped);
            let candidates = reader.unless_stranded(&segment, deadline, read).await;
            (number, segment, candidates)
        });
        let (mut indexes, mut reads_left) = (indexes.buffered(READS_AT_ONCE), PAGE_READS);
        while let Some((number, segment, candidates)) = indexes.next().await {
            let add = async {
                self.add_jobs(inbox, page, (number, &segment), candidates?, &mut reads_left).await
            };
            match reader.unless_stranded(&segment, deadline, add).await {
                Ok(()) if page.jobs.len() >= self.count || reads_left == 0 => break,
                Ok(()) => {}
                // One lost segment must not hide all the older ones.
                Err(BlobError::Lost) => {
                    let ended_by = self.archive.latest_end_unix_us(number.saturating_add(1));
                    page.unreadable_ended_by_unix_us.get_or_insert(ended_by);
                    let rank = segment.highest_rank.unwrap_or(u64::MAX);
                    page.unreadable_rank = page.unreadable_rank.max(rank);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The segments that have a match or have no summary in the cache, and where to go on after them.
    fn segments_worth_reading(
        &self,
        summaries: &SummaryCache,
        newest: u32,
        jobs_done: u32,
    ) -> (Vec<NumberedSegment>, Option<JobsCursor>) {
        let (matcher, archive) = (&self.matcher, &self.archive);
        let with_pins = matcher.filter.is_pinned.then(|| {
            BTreeSet::from_iter(self.pins.jobs().filter_map(|id| Some(archive.locate(id)?.0)))
        });
        let (may_have_match, since) = (matcher.for_segments(), matcher.filter.since_unix_us);
        let (mut chosen, mut match_count, mut steps) = (Vec::new(), 0, 0);
        for (number, segment) in archive.segments(0..newest.saturating_add(1)).rev() {
            let ended_by_unix_us = archive.latest_end_unix_us(number + 1);
            if since.is_some_and(|since| ended_by_unix_us < since) {
                break;
            }
            // A summary does not say when a job ended, and so whether it is late enough to count.
            let has_enough = match self.enough_since_unix_us {
                0 => match_count >= self.count,
                since => ended_by_unix_us < since,
            };
            if steps >= SUMMARY_STEPS || chosen.len() == PAGE_READS || has_enough {
                return (chosen, Some(JobsCursor::Archived(number, 0)));
            }
            steps += 1;
            if !may_have_match(segment)
                || with_pins.as_ref().is_some_and(|it| !it.contains(&number))
            {
                continue;
            }
            let matches = summaries.get(number).map(|summary| {
                let (jobs, done) = (summary.jobs(), if number == newest { jobs_done } else { 0 });
                let unseen_count = jobs.len().saturating_sub(done as usize);
                steps += unseen_count;
                jobs.take(unseen_count).filter(|&job| matcher.may_match(job)).count()
            });
            if matches != Some(0) {
                // It may have only one pinned job, or only one that has not expired.
                let most = if with_pins.is_some() { 1 } else { segment.job_count() as usize };
                match_count += matches.unwrap_or(0).min(most);
                chosen.push((number, segment.clone()));
            }
        }
        (chosen, None)
    }

    /// Those of a segment's jobs that may match, newest first, each with how many it has from there on.
    async fn candidates(
        self: &Arc<Self>,
        inbox: &Inbox,
        number: u32,
        segment: &ArchiveSegment,
        skipped: u32,
    ) -> Result<Vec<(IndexEntry, u32)>, BlobError> {
        let index = inbox.archive.index(segment).await?;
        let (this, summaries) = (self.clone(), inbox.summaries.clone());
        off_thread(inbox.archive.services(), move || {
            if summaries.get(number).is_none() {
                summaries.insert(number, SegmentSummary::of(&index));
            }
            let is_candidate = |(entry, _): &(IndexEntry, u32)| {
                this.matcher.may_match(entry.summary.facts(&entry.user))
                    && this.suits_pins(entry.job)
                    && this.archive.locate(entry.job).is_some_and(|(at, _)| at == number)
            };
            index.into_iter().rev().zip(1..).skip(skipped as usize).filter(is_candidate).collect()
        })
        .await
    }

    /// Reads `candidates` into the page. If they fill it, the next page begins after the last that was read.
    async fn add_jobs(
        &self,
        inbox: &Inbox,
        page: &mut JobsPage,
        (number, segment): (u32, &Arc<ArchiveSegment>),
        candidates: Vec<(IndexEntry, u32)>,
        reads_left: &mut usize,
    ) -> Result<(), BlobError> {
        let jobs = stream::iter(candidates).map(|(entry, jobs_done)| async move {
            let id = entry.job;
            Ok((id, inbox.archive.job(segment, entry, JobDetail::Root).await?, jobs_done))
        });
        let mut jobs = jobs.buffered(READS_AT_ONCE.min(self.count - page.jobs.len()));
        while let Some((id, job, jobs_done)) = jobs.try_next().await? {
            // The rest of the segment ended earlier still, unless this job outlasted what a span holds.
            let is_too_early = ArchivedJob::of(id, &job).ended_unix_us < self.enough_since_unix_us
                && job.tasks[0].history.ended < Span::MAX;
            let is_listed = !is_too_early && self.matcher.matches(&job);
            page.jobs.extend(is_listed.then(|| job_view(id, &job, 0)));
            *reads_left -= 1;
            if page.jobs.len() >= self.count || *reads_left == 0 {
                page.next = Some(JobsCursor::Archived(number, jobs_done));
                break;
            }
            if is_too_early {
                break;
            }
        }
        Ok(())
    }
}

/// Lists a few of the job ids in a range that `peer` may see. The ledger does not record an archived job's
/// owner. So a user's own are told by the mark in their ids, and only an index says which others are public.
pub(super) async fn ids_between(
    inbox: Inbox,
    peer: Arc<Peer>,
    FindJobs { first, last, .. }: FindJobs,
) -> Result<Vec<JobId>, NotLeader> {
    let reader = Asker::reader(peer.clone());
    let listed = inbox.ask_confirmed(move |_, state| {
        let (ledger, archive) = (&state.ledger, state.ledger.archive());
        let in_ledger = ledger.jobs_from(first).take(JOB_STEPS).take_while(|&(id, _)| id <= last);
        let in_ledger = in_ledger.filter(|(_, job)| !is_hidden(job, &peer)).map(|(id, _)| id);
        let archived = archive.ids_from(first).take(JOB_STEPS).take_while(|&id| id <= last);
        let (own, mut others): (Vec<_>, Vec<_>) = archived.partition(|&id| may_take_id(&peer, id));
        others.retain(|&id| archive.locate(id).is_some_and(|(_, it)| it.has_public_jobs));
        (Vec::from_iter(in_ledger.chain(own).take(FOUND_IDS)), others)
    });
    let (mut found, others) = listed.await?;
    for id in others.into_iter().take(FOUND_IDS) {
        found
            .extend(find(&inbox, reader.clone(), id, JobDetail::Root, move |_, _| Some(id)).await?);
    }
    Ok(found)
}
