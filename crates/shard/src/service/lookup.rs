//! Finds a job for a caller who may see it, whether it is in the ledger or in the archive.

use std::sync::Arc;

use kiln_ledger::{ArchiveSegment, Job};
use kiln_protocol::{
    JobGone, NotLeader,
    audit::{AuditAction, AuditEvent},
    watch::JobLookupError,
};
use kiln_types::{JobId, TaskId};
use tokio::time::Instant;

use crate::{
    access::Asker,
    archive::{BlobError, HOLDERS_BACK_WITHIN, JobDetail, off_thread},
    audit,
    leader::{Inbox, Leader},
    state::ShardState,
};

pub(crate) type LookupReply<T> = Result<Result<T, JobLookupError>, NotLeader>;

enum JobLocation<T> {
    Viewed(T),
    Archived(Arc<ArchiveSegment>),
}

impl JobDetail {
    pub(crate) fn for_task(task: TaskId) -> Self {
        if task.is_root() { Self::Root } else { Self::AllTasks }
    }
}

/// Finds a job and, if `asker` may have it, calls `view` with the job and the leader's Unix time in
/// microseconds. If `view` returns `None`, the answer is [`JobLookupError::Unknown`].
///
/// A stale leader may answer with an old view. But "unknown" is given only after a quorum has
/// confirmed the leader. Use [`find_current`] for a view that a later change could make false.
pub(crate) async fn find<T: Send + 'static>(
    inbox: &Inbox,
    asker: impl Into<Asker>,
    id: JobId,
    detail: JobDetail,
    view: impl FnOnce(&Job, u64) -> Option<T> + Clone + Send + 'static,
) -> LookupReply<T> {
    let asker: Asker = asker.into();
    let (asker_here, view_here) = (asker.clone(), view.clone());
    let query = move |leader: &Leader, state: &ShardState| match state.ledger.job(id) {
        Some(job) if !asker_here.may_have(&job.user, job.options.is_public) => {
            Err(JobLookupError::Forbidden)
        }
        Some(job) => {
            view_here(job, leader.unix_us()).map(JobLocation::Viewed).ok_or(JobLookupError::Unknown)
        }
        None => match state.ledger.archive().locate(id) {
            Some((_, segment)) => Ok(JobLocation::Archived(segment.clone())),
            None => {
                Err(state.ledger.gone(id).map_or(JobLookupError::Unknown, JobLookupError::Gone))
            }
        },
    };
    let found = match inbox.ask(query.clone()).await? {
        Err(JobLookupError::Unknown) => inbox.ask_confirmed(query).await?,
        found => found,
    };
    match found {
        Ok(JobLocation::Viewed(answer)) => Ok(Ok(answer)),
        Ok(JobLocation::Archived(segment)) => {
            find_archived(inbox, &asker, &segment, id, detail, view).await
        }
        Err(error) => Ok(Err(error)),
    }
}

/// Like [`find`], but sees every change that any leader has acknowledged. It also records the read in the
/// audit log if the job belongs to another user.
pub(crate) async fn find_current<T: Send + 'static>(
    inbox: &Inbox,
    asker: impl Into<Asker>,
    id: JobId,
    detail: JobDetail,
    view: impl FnOnce(&Job, u64) -> Option<T> + Clone + Send + 'static,
) -> LookupReply<T> {
    inbox.confirm().await?;
    let asker: Asker = asker.into();
    let peer = asker.peer.clone();
    let found = find(inbox, asker, id, detail, move |job, unix_us| {
        Some((view(job, unix_us)?, audit::on_others(&peer, AuditAction::ReadJobs, &job.user, id)))
    });
    audited(inbox, found.await?).await
}

/// Hands the event that goes with an answer to the audit log, and does not wait for that to commit.
pub(crate) async fn audited<T: Send + 'static>(
    inbox: &Inbox,
    found: Result<(T, Option<AuditEvent>), JobLookupError>,
) -> LookupReply<T> {
    match found {
        Ok((answer, event @ Some(_))) => inbox.ask_audited(|_, _| (Ok(answer), event)).await,
        other => Ok(other.map(|(answer, _)| answer)),
    }
}

/// Like [`find`], for a job that is in `segment`. Nothing in a finished job depends on the time.
pub(crate) async fn find_archived<T: Send + 'static>(
    inbox: &Inbox,
    asker: &Asker,
    segment: &Arc<ArchiveSegment>,
    id: JobId,
    detail: JobDetail,
    view: impl FnOnce(&Job, u64) -> Option<T> + Send + 'static,
) -> LookupReply<T> {
    let reader = &inbox.archive;
    let seen = async {
        let entry = reader.entry(segment, id).await?;
        if !asker.may_have(&entry.user, entry.summary.facts(&entry.user).is_public) {
            return Ok(Err(JobLookupError::Forbidden));
        }
        let job = reader.job(segment, entry, detail).await?;
        off_thread(reader.services(), move || view(&job, 0).ok_or(JobLookupError::Unknown)).await
    };
    let seen = reader.unless_stranded(segment, Instant::now() + HOLDERS_BACK_WITHIN, seen).await;
    seen.or_else(|error| {
        tracing::warn!(job = %id, %error, "cannot read an archived job");
        match error {
            BlobError::Lost => Ok(Err(JobLookupError::Gone(JobGone::Unreadable))),
            // The caller asks again.
            _ => Err(NotLeader),
        }
    })
}
