//! Restores pinned jobs and pins, in batches.
//!
//! A batch's records are uploaded and held, and then its jobs or pins are committed. From then on those
//! keep the records, so later batches may link to them, and what is held does not grow with the backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_format::Hash;
use kiln_objects::{Pin, PinNote, RecordUpload};
use kiln_protocol::{
    JobGone,
    backup::{ExportJob, JobRecords, RestoreJobs, RestorePin},
    watch::JobLookupError,
};
use kiln_types::{FIRST_OPERATOR, Handle, JobId, Object, ShardId};

use super::{Backup, Checked};
use crate::{
    Error, Missing, Result,
    manifest::{SavedJob, SavedPin},
    record::{Page, Record},
    records::Records,
    save,
    walk::ChildrenFirst,
};

/// How much is read before the cluster is asked which of it it has.
const STEP_BYTES: u64 = 8 << 20;
/// A batch ends at either of these. An interrupted restore loses no more.
const BATCH_BYTES: u64 = 1 << 30;
const BATCH_ITEMS: usize = 512;
/// A batch of jobs also ends once their records, which a node must unpack all at once, have this much.
const BATCH_SECTION_BYTES: usize = 2 << 20;
const CALLS_AT_ONCE: usize = 16;
/// No pin ends while the restore still relies on it, or before its user has had time to renew it.
const LEAST_LEFT_MS: u64 = 24 * 3_600_000;

const TOO_MANY_PINS: &str = "its user has too many pins";
const RECORD_IS_LOST: &str =
    "the cluster lists it but has lost its record; restore into a new cluster to fetch it";

struct Restorer<'a, P> {
    client: &'a Client,
    backup: &'a Backup,
    records: &'a mut Records,
    missing: &'a mut Vec<Missing>,
    progress: &'a P,
    upload: RecordUpload,
    batch_bytes: u64,
    /// The uploads of batches of which some part was refused. Nothing else keeps that part's records.
    unsettled: Vec<RecordUpload>,
}

/// Returns how many bytes were sent.
pub(super) async fn restore(
    client: &Client,
    backup: &Backup,
    Checked { records, pins, jobs, missing }: &mut Checked,
    progress: &impl Fn(u64),
) -> Result<u64> {
    let (upload, unsettled) = (client.store().upload_records().await?, Vec::new());
    let mut restorer =
        Restorer { client, backup, records, missing, progress, upload, batch_bytes: 0, unsettled };
    let pinned =
        BTreeMap::from_iter(save::job_pins(client).await?.iter().map(|it| (it.job, it.left)));
    let jobs = jobs.iter().map(|&it| &backup.manifest.jobs[it]);
    let (present, absent): (Vec<_>, _) = jobs.partition(|it| pinned.contains_key(&it.job));
    restorer.restore_jobs(absent).await?;
    let pins = pins.iter().map(|&it| &backup.manifest.pins[it]).collect();
    let refused = restorer.restore_pins(pins).await?;
    restorer.missing.extend(refused.iter().map(|it| it.missing(TOO_MANY_PINS)));
    restorer.mend_jobs(present, &pinned).await?;
    Ok(restorer.upload.sent_bytes)
}

fn left_ms(saved_ms: Option<u64>) -> Option<u64> {
    saved_ms.map(|it| it.max(LEAST_LEFT_MS))
}

impl<P: Fn(u64)> Restorer<'_, P> {
    async fn restore_jobs(&mut self, mut jobs: Vec<&SavedJob>) -> Result<()> {
        // A shard lists its jobs in the order in which it took them in.
        jobs.sort_by_key(|job| job.record.as_ref().map(|it| it.ended_unix_us));
        let (mut jobs, shard_count) =
            (jobs.into_iter().peekable(), self.client.leaders().shard_count());
        while jobs.peek().is_some() {
            let (mut by_shard, mut count, mut section_bytes) = (BTreeMap::<_, Vec<_>>::new(), 0, 0);
            while let Some(job) =
                jobs.next_if(|_| self.has_room(count) && section_bytes < BATCH_SECTION_BYTES)
            {
                let hashes = job.record.iter().flat_map(|it| &it.pages);
                let pages = self.send(hashes.map(|it| it.0.into()).collect()).await?;
                section_bytes += pages.iter().map(|it| it.section.len()).sum::<usize>();
                by_shard.entry(job.job.shard(shard_count)).or_default().push((job, pages));
                count += 1;
            }
            self.upload.flush().await?;
            let missing_count = self.missing.len();
            for (shard, jobs) in by_shard {
                self.commit_jobs(shard, jobs).await?;
            }
            self.end_batch(self.missing.len() == missing_count).await?;
        }
        Ok(())
    }

    async fn commit_jobs(
        &mut self,
        shard: ShardId,
        jobs: Vec<(&SavedJob, Vec<Page>)>,
    ) -> Result<()> {
        let pages = jobs.iter().flat_map(|it| &it.1);
        let outputs = self.objects(pages.clone().flat_map(|it| &it.outputs))?;
        let objects = self.objects(pages.flat_map(|it| it.outputs.iter().chain(&it.logs)))?;
        let sections = jobs.iter().map(|it| it.1.iter().map(|page| page.section.clone()).collect());
        let records = JobRecords { sections: sections.collect(), objects };
        let bytes = Bytes::from(postcard::to_stdvec(&records).expect("plain data always encodes"));
        let [records, bundle] = self.upload.add_bundle(bytes, &records.objects).await?;
        // Outputs are named, so that they can be found by their handles alone.
        let commits =
            stream::iter(outputs.iter().chain([&bundle])).map(|it| self.upload.commit(it));
        commits.buffer_unordered(CALLS_AT_ONCE).try_collect::<()>().await?;
        let pin =
            |(job, _): &(&SavedJob, _)| (job.job, left_ms(job.left_ms).map(Duration::from_millis));
        let (leaders, bundle) = (self.client.leaders(), bundle.handle);
        let (shard_count, pins) = (leaders.shard_count(), jobs.iter().map(pin).collect());
        let call = RestoreJobs { shard, shard_count, jobs: pins, records, bundle };
        let refused = BTreeMap::from_iter(leaders.call(&call).await?);
        let explain =
            |(job, _): &(&SavedJob, _)| Some(job.missing(&refused.get(&job.job)?.to_string()));
        self.missing.extend(jobs.iter().filter_map(explain));
        Ok(())
    }

    fn objects<'h>(&self, handles: impl Iterator<Item = &'h Handle>) -> Result<Vec<Object>> {
        BTreeSet::from_iter(handles).into_iter().map(|&it| Ok(self.upload.object(it)?)).collect()
    }

    /// A job that the cluster has leads to its old packs for good. So what those have lost is stored
    /// again under a pin, and readers find it by its handle.
    async fn mend_jobs(
        &mut self,
        jobs: Vec<&SavedJob>,
        left: &BTreeMap<JobId, Option<Duration>>,
    ) -> Result<()> {
        let (client, upload) = (self.client, &self.upload);
        let losses = stream::iter(&jobs).map(|job| lost_objects(client, upload, job.job));
        let losses: Vec<_> = losses.buffered(CALLS_AT_ONCE).try_collect().await?;
        let pins = jobs.iter().zip(&losses).flat_map(|(job, lost)| {
            lost.iter().flatten().map(|&handle| SavedPin {
                handle,
                user: Some(job.user.clone()).filter(|it| it != FIRST_OPERATOR),
                left_ms: left[&job.job].map(|it| it.as_millis().try_into().unwrap_or(u64::MAX)),
                label: format!("restored for job {}", job.job),
                is_label_automatic: true,
                by: job.user.clone(),
                pinned_unix_ms: self.backup.manifest.taken_unix_ms,
                is_lost: false,
            })
        });
        let pins = Vec::from_iter(pins);
        let refused = self.restore_pins(pins.iter().collect()).await?;
        let refused = BTreeSet::from_iter(refused.iter().map(|it| (it.handle, &it.by)));
        for (job, lost) in jobs.iter().zip(losses) {
            let is_refused = |&handle: &Handle| refused.contains(&(handle, &job.user));
            match lost {
                None => self.missing.push(job.missing(RECORD_IS_LOST)),
                Some(lost) if lost.iter().any(is_refused) => {
                    self.missing.push(job.missing(TOO_MANY_PINS));
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Returns those that were refused.
    async fn restore_pins<'p>(&mut self, mut pins: Vec<&'p SavedPin>) -> Result<Vec<&'p SavedPin>> {
        // A pin that is there is made again, since its data may have been lost. But its label stays.
        let present = save::pins(self.client).await?.0;
        let present = BTreeMap::from_iter(present.iter().map(|it| ((it.handle, &it.user), it)));
        let described = |pin: &'p SavedPin| match present.get(&(pin.handle, &pin.user)) {
            Some(&later) if pin.is_label_automatic || !later.is_label_automatic => later,
            _ => pin,
        };
        pins.sort_by_key(|pin| std::cmp::Reverse(pin.left_ms.unwrap_or(u64::MAX)));
        let (mut pins, mut refused) = (pins.into_iter().peekable(), Vec::new());
        while pins.peek().is_some() {
            let mut batch = Vec::new();
            while let Some(pin) = pins.next_if(|_| self.has_room(batch.len())) {
                self.send(vec![pin.handle.hash]).await?;
                batch.push(pin);
            }
            self.upload.flush().await?;
            let (client, upload) = (self.client, &self.upload);
            let commits =
                stream::iter(&batch).map(|pin| commit_pin(client, upload, pin, described(pin)));
            let made: Vec<_> = commits.buffered(CALLS_AT_ONCE).try_collect().await?;
            self.end_batch(!made.contains(&false)).await?;
            refused.extend(batch.into_iter().zip(made).filter(|it| !it.1).map(|it| it.0));
        }
        Ok(refused)
    }

    fn has_room(&self, item_count: usize) -> bool {
        item_count < BATCH_ITEMS && self.batch_bytes < BATCH_BYTES
    }

    /// Uploads all that is under `roots` and has not been uploaded. Returns those of them that are pages.
    async fn send(&mut self, roots: Vec<Hash>) -> Result<Vec<Page>> {
        let (mut walk, mut pages) = (ChildrenFirst::of(roots.into_iter()), Vec::new());
        loop {
            let changed = || Error::Changed(self.backup.folder.data());
            let (step, size_bytes) = walk.next(self.records, STEP_BYTES).ok_or_else(changed)?;
            if step.is_empty() {
                return Ok(pages);
            }
            let mut parts = Vec::new();
            for record in step {
                match record {
                    Record::Chunk(chunk) => parts.push(kiln_objects::Record::Chunk(chunk)),
                    Record::Node(node) => parts.push(kiln_objects::Record::Node(node)),
                    Record::Page(page) => pages.push(page),
                }
            }
            self.upload.add(parts).await?;
            self.batch_bytes += size_bytes;
            (self.progress)(size_bytes);
        }
    }

    async fn end_batch(&mut self, is_all_kept: bool) -> Result<()> {
        let next = self.upload.successor().await?;
        let last = std::mem::replace(&mut self.upload, next);
        self.unsettled.extend((!is_all_kept).then_some(last));
        self.batch_bytes = 0;
        Ok(())
    }
}

/// The outputs and logs that the cluster's own copy of a job has lost, or `None` if its record is lost.
async fn lost_objects(
    client: &Client,
    upload: &RecordUpload,
    job: JobId,
) -> Result<Option<BTreeSet<Handle>>> {
    let (mut lost, mut next) = (BTreeSet::new(), Some(0));
    while let Some(from) = next {
        let page = match client.leaders().call(&ExportJob { job, from }).await? {
            Ok(Some(page)) => page,
            // It has been unpinned and deleted since it was listed.
            Ok(None) | Err(JobLookupError::Gone(JobGone::Deleted | JobGone::Expired)) => break,
            Err(_) => return Ok(None),
        };
        let check = async |it: &Object| (!upload.is_durable(it).await).then_some(it.handle);
        let checks = stream::iter(page.outputs.iter().chain(&page.logs)).map(check);
        lost.extend(checks.buffered(CALLS_AT_ONCE).collect::<Vec<_>>().await.into_iter().flatten());
        next = page.next;
    }
    Ok(Some(lost))
}

/// Makes `pin` with the label of `described`. Returns false if it is refused.
async fn commit_pin(
    client: &Client,
    upload: &RecordUpload,
    pin: &SavedPin,
    described: &SavedPin,
) -> Result<bool> {
    let object = upload.object(pin.handle)?;
    upload.commit(&object).await?;
    let note = PinNote::new(
        &described.label,
        !described.is_label_automatic,
        &described.by,
        described.pinned_unix_ms,
    );
    let restored = Pin {
        handle: pin.handle,
        left_ms: left_ms(pin.left_ms),
        packs: Vec::from_iter(client.store().hinted_root(&object).map(|it| it.pack)),
        // No pin of the operator's keeps these packs, so the next recount charges them to this user.
        shared_bytes: 0,
        note: note.into(),
    };
    if !client.leaders().call(&RestorePin { user: pin.user.clone(), pin: restored }).await? {
        return Ok(false);
    }
    // A collection that began before the pin was made sees only this hold.
    upload.commit(&object).await?;
    Ok(true)
}
