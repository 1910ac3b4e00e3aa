//! Lists a shard's jobs, a page at a time: the live ones, then the recent, and then the archived.
//!
//! A job only ever moves later in that order, so one that moves between two pages is not missed.

use std::sync::Arc;

use kiln_ledger::{ArchiveSegment, JobArchive, Ledger};
use kiln_net::{Peer, Role};
use kiln_protocol::{
    NotLeader,
    watch::{JobView, JobsCursor, JobsPage, ListJobs},
};
use kiln_types::JobId;
use tokio::time::Instant;

use super::views::job_view;
use crate::{
    access::{may_act_for, may_take_id},
    archive::{ArchiveReader, BlobError, HOLDERS_BACK_WITHIN, JobDetail},
    leader::Inbox,
};

const PAGE_JOBS: usize = 50;
/// A page ends after this many jobs or segments have been looked at, whether or not they were wanted. That
/// keeps the leader's pause to a millisecond or two.
const JOB_STEPS: usize = 500;
const SEGMENT_STEPS: usize = 5_000;
/// The most segments that are read for one page.
const PAGE_SEGMENTS: usize = 16;
const FOUND_IDS: usize = 4;

pub(super) async fn page(
    inbox: Inbox,
    peer: Arc<Peer>,
    call: ListJobs,
) -> Result<JobsPage, NotLeader> {
    let only = call.user.or_else(|| (peer.role == Role::User).then(|| peer.name.clone()));
    if only.as_ref().is_some_and(|user| !may_act_for(&peer, user)) {
        return Ok(JobsPage::default());
    }
    let user = only.clone();
    let begun = inbox.ask_confirmed(move |leader, state| {
        let (ledger, user) = (&state.ledger, user.as_deref());
        let mut page = jobs_in_ledger(ledger, user, call.from, leader.unix_us());
        let segments = next_segments(ledger.archive(), user, &mut page.next);
        (page, segments, ledger.archive().clone())
    });
    let (mut page, segments, archive) = begun.await?;
    let (reader, deadline) = (&inbox.archive, Instant::now() + HOLDERS_BACK_WITHIN);
    for unread in segments {
        let (number, segment) = (unread.number, unread.segment.clone());
        let add = add_archived(&mut page, reader, &archive, only.as_deref(), unread);
        match reader.unless_stranded(&segment, deadline, add).await {
            Ok(()) if page.jobs.len() >= PAGE_JOBS => break,
            Ok(()) => {}
            // One lost segment must not hide all the older ones.
            Err(BlobError::Lost) => {
                let ended_by = archive.latest_end_unix_us(number.saturating_add(1));
                page.unreadable_ended_by_unix_us.get_or_insert(ended_by);
            }
            Err(_) => return Err(NotLeader),
        }
    }
    page.rest_ended_by_unix_us = only.is_none().then(|| rest_ended_by(&page, &archive));
    Ok(page)
}

/// The latest end of the jobs after `page`, which leaves out no user's. The recent jobs are in
/// order, and so are each segment's.
fn rest_ended_by(page: &JobsPage, archive: &JobArchive) -> u64 {
    let last = page.jobs.last().and_then(JobView::ended_unix_us).unwrap_or(u64::MAX);
    match page.next {
        None => 0,
        Some(JobsCursor::Live(_)) => u64::MAX,
        Some(JobsCursor::Finished(_)) => last.max(archive.latest_end_unix_us(u32::MAX)),
        Some(JobsCursor::Archived(number, 0)) => {
            archive.latest_end_unix_us(number.saturating_add(1))
        }
        Some(JobsCursor::Archived(number, _)) => last.max(archive.latest_end_unix_us(number)),
    }
}

/// Lists live and recent jobs. If it reaches the last of them, the page's cursor points to the
/// newest segment.
fn jobs_in_ledger(
    ledger: &Ledger,
    only: Option<&str>,
    from: Option<JobsCursor>,
    unix_us: u64,
) -> JobsPage {
    let (live_before, finished_before) = match from {
        None => ((u64::MAX, JobId([0; 16])), u64::MAX),
        Some(JobsCursor::Live(unix_us)) => ((unix_us, JobId([0; 16])), u64::MAX),
        Some(JobsCursor::Finished(sequence)) => ((0, JobId([0; 16])), sequence),
        Some(JobsCursor::Archived(..)) => return JobsPage { next: from, ..JobsPage::default() },
    };
    let live = ledger.live_jobs(live_before).map(|(at, id)| (id, JobsCursor::Live(at)));
    let recent = ledger.recent_jobs(finished_before).map(|(at, id)| (id, JobsCursor::Finished(at)));
    let (mut jobs, mut next) = (Vec::new(), None);
    for (step, (id, cursor)) in live.chain(recent).enumerate() {
        // A page never ends between two jobs that have the same cursor.
        if (jobs.len() >= PAGE_JOBS || step > JOB_STEPS) && next != Some(cursor) {
            return JobsPage { jobs, next, ..JobsPage::default() };
        }
        let job = ledger.job(id).filter(|job| only.is_none_or(|only| only == &*job.user));
        jobs.extend(job.map(|job| job_view(id, job, unix_us)));
        next = Some(cursor);
    }
    JobsPage { jobs, next: Some(JobsCursor::Archived(u32::MAX, 0)), ..JobsPage::default() }
}

/// A segment, less its newest jobs that earlier pages covered.
struct SegmentToRead {
    number: u32,
    segment: Arc<ArchiveSegment>,
    jobs_done: u32,
}

/// If `cursor` is in the archive, picks the segments that are worth reading, and moves it past them.
fn next_segments(
    archive: &JobArchive,
    only: Option<&str>,
    cursor: &mut Option<JobsCursor>,
) -> Vec<SegmentToRead> {
    let Some(JobsCursor::Archived(newest, jobs_done)) = *cursor else { return Vec::new() };
    let (may_have_jobs, mut unread) = (only.map(JobArchive::may_have_jobs_of), Vec::new());
    let mut segments = archive.segments(0..newest.saturating_add(1)).rev().enumerate();
    *cursor = segments.find_map(|(step, (number, segment))| {
        if step == SEGMENT_STEPS || unread.len() == PAGE_SEGMENTS {
            return Some(JobsCursor::Archived(number, 0));
        }
        if may_have_jobs.as_ref().is_none_or(|test| test(segment)) {
            let jobs_done = if number == newest { jobs_done } else { 0 };
            unread.push(SegmentToRead { number, segment: segment.clone(), jobs_done });
        }
        None
    });
    unread
}

/// Adds a segment's jobs to the page. If they fill it, the next page begins after the last that fitted.
async fn add_archived(
    page: &mut JobsPage,
    reader: &ArchiveReader,
    archive: &JobArchive,
    only: Option<&str>,
    SegmentToRead { number, segment, jobs_done }: SegmentToRead,
) -> Result<(), BlobError> {
    let entries = reader.index(&segment).await?.into_iter().rev().zip(1..).skip(jobs_done as usize);
    for (entry, jobs_done) in entries {
        let id = entry.job;
        let is_wanted = only.is_none_or(|only| only == &*entry.user);
        if is_wanted && archive.locate(id).is_some_and(|(at, _)| at == number) {
            page.jobs.push(job_view(id, &*reader.job(&segment, entry, JobDetail::Root).await?, 0));
        }
        if page.jobs.len() >= PAGE_JOBS {
            page.next = Some(JobsCursor::Archived(number, jobs_done));
            break;
        }
    }
    Ok(())
}

/// Lists a few of the job ids in a range that `peer` may see. The ledger does not record an
/// archived job's owner, so that is told from the mark in its id.
pub(super) fn ids_between(ledger: &Ledger, peer: &Peer, first: JobId, last: JobId) -> Vec<JobId> {
    let in_ledger = ledger.jobs_from(first).take(JOB_STEPS).take_while(|&(id, _)| id <= last);
    let in_ledger = in_ledger.filter(|(_, job)| may_act_for(peer, &job.user)).map(|(id, _)| id);
    let archived = ledger.archive().ids_from(first).take(JOB_STEPS).take_while(|&id| id <= last);
    in_ledger.chain(archived.filter(|&id| may_take_id(peer, id))).take(FOUND_IDS).collect()
}
