//! Mends the segments whose lists of objects were made by an earlier rule than [`LISTS_VERSION`].
//!
//! The collector goes by a segment's stored lists, and a backup by the jobs themselves. So a leader reads
//! each such segment once, and writes it again if its jobs need more than it lists. Until then the
//! collector keeps all that the segment refers to. What has gone already is noted in its job.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_ledger::{ArchiveSegment, Job, JobArchive, LedgerCommand, Relisting, SegmentBlob};
use kiln_protocol::NotLeader;
use kiln_types::{Handle, Home, JobId, Object, PackId};
use tokio::time::{Instant, sleep};

use super::{
    BlobError, HOLDERS_BACK_WITHIN, JobDetail, StoredBlob, ThirdCopy, format, off_thread,
    references::{LISTS_VERSION, Need, objects_of, pack_of},
    writer::ArchiveWriter,
};
use crate::{NotAdmitted, leader::LeaderCall};

const CHECKS_AT_ONCE: usize = 16;

/// One stored copy of an object.
type ObjectCopy = (Handle, Option<PackId>);

fn copy_of(object: &Object) -> ObjectCopy {
    (object.handle, pack_of(object))
}

/// A job, and what it needs that its segment does not list.
struct ReadJob {
    id: JobId,
    job: Arc<Job>,
    unlisted: BTreeMap<ObjectCopy, Object>,
}

impl ArchiveWriter {
    /// Returns once every segment is up to date.
    pub(super) async fn relist(&self) -> Result<(), NotLeader> {
        loop {
            let archive = self.ask(|ledger| ledger.archive().clone()).await?;
            let old = archive.segments(0..u32::MAX);
            let old = Vec::from_iter(old.filter(|it| it.1.file.lists_version < LISTS_VERSION));
            if old.is_empty() {
                return Ok(());
            }
            for (number, segment) in old {
                if let Err(error) = self.relist_segment(&archive, number, segment).await? {
                    tracing::warn!(number, %error, "cannot mend a segment of finished jobs yet");
                }
            }
            sleep(self.settings.archive_every()).await;
        }
    }

    async fn relist_segment(
        &self,
        archive: &JobArchive,
        number: u32,
        segment: &Arc<ArchiveSegment>,
    ) -> Result<Result<(), BlobError>, NotLeader> {
        let mend = async {
            let deadline = Instant::now() + HOLDERS_BACK_WITHIN;
            let read = self.read_jobs(archive, segment);
            let jobs = self.inbox.archive.unless_stranded(segment, deadline, read).await?;
            if jobs.iter().all(|it| it.unlisted.is_empty()) {
                let file = SegmentBlob { lists_version: LISTS_VERSION, ..segment.file.clone() };
                return Ok((Relisting { number, file, receipts: None }, None));
            }
            let mut mended = Vec::new();
            for job in jobs {
                mended.push((job.id, self.with_present_homes(job).await?));
            }
            let (bytes, layout, _) =
                off_thread(&self.services, move || format::encode(&mended)).await?;
            let held = self.services.hold_epoch().await;
            // No quota may stop this. The next recount charges the segment's owner.
            let StoredBlob { object, receipts, hold } =
                self.services.blobs().write(None, bytes, ThirdCopy::Needed).await?;
            let (file, receipts) = (layout.in_blob(object), Some(receipts));
            Ok((Relisting { number, file, receipts }, Some((held, hold))))
        };
        let (relisting, stored) = match mend.await {
            Ok(mended) => mended,
            Err(error) => return Ok(Err(error)),
        };
        let command = Box::new(LedgerCommand::Relist(Box::new(relisting)));
        let (held, room) =
            (stored.as_ref().map(|it| it.0), self.inbox.log_budget.reserve(&command).await);
        // A leader that refuses a late hold does not answer, and the next pass tries again.
        let fed = self.inbox.call(|reply| LeaderCall::Feed { command, held, room, reply }).await;
        self.ask(|_| ()).await?;
        Ok(fed.map_err(|NotLeader| BlobError::Unavailable("it was not committed in time".into())))
    }

    /// Deleted jobs are read too, so that every job keeps its place in the index.
    async fn read_jobs(
        &self,
        archive: &JobArchive,
        segment: &Arc<ArchiveSegment>,
    ) -> Result<Vec<ReadJob>, BlobError> {
        let (reader, mut listed) = (&self.inbox.archive, BTreeMap::<_, BTreeSet<_>>::new());
        for block in segment.file.blocks.iter().filter(|it| !it.is_spare) {
            for list in reader.references(segment, block).await? {
                listed.entry(list.job).or_default().extend(list.objects.iter().map(copy_of));
            }
        }
        let mut jobs = Vec::new();
        for entry in reader.index(segment).await? {
            let (id, listed) = (entry.job, listed.remove(&entry.job).unwrap_or_default());
            let is_kept = archive.locate(id).is_some();
            let job = reader.job(segment, entry, JobDetail::AllTasks).await?;
            let compare = move || {
                let mut unlisted = BTreeMap::new();
                for task in job.tasks.scan(0).filter(|_| is_kept) {
                    let needed = objects_of(&job, &task).filter(|it| it.1 == Need::Needed);
                    let new = needed.filter(|it| !listed.contains(&copy_of(it.0)));
                    unlisted.extend(new.map(|(it, _)| (copy_of(it), it.clone())));
                }
                ReadJob { id, job, unlisted }
            };
            jobs.push(off_thread(&self.services, compare).await?);
        }
        Ok(jobs)
    }

    /// Finds and holds each unlisted object. One that is nowhere loses its home.
    async fn with_present_homes(&self, read: ReadJob) -> Result<Arc<Job>, BlobError> {
        let ReadJob { mut job, unlisted, .. } = read;
        if unlisted.is_empty() {
            return Ok(job);
        }
        let user = &job.user;
        let find = |(copy, object)| async move {
            match self.services.admit_again(user, vec![object], Vec::new()).await {
                Ok(mut found) => Ok((copy, found.pop().map_or(Home::Unknown, |it| it.home))),
                Err(NotAdmitted::Refused(_)) => Ok((copy, Home::Unknown)),
                Err(NotAdmitted::Unavailable) => {
                    Err(BlobError::Unavailable("the holders of a log are out of reach".into()))
                }
            }
        };
        let homes: BTreeMap<ObjectCopy, Home> =
            stream::iter(unlisted).map(find).buffer_unordered(CHECKS_AT_ONCE).try_collect().await?;
        let change = move || {
            Arc::make_mut(&mut job).change_objects(|object| {
                if let Some(home) = homes.get(&copy_of(object)) {
                    object.home = home.clone();
                }
            });
            job
        };
        off_thread(&self.services, change).await
    }
}
