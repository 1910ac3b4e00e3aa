//! Restores one batch of pinned jobs.
//!
//! A job that the cluster has whole is only pinned. Any other gets a new record, which leads to all that
//! the cluster still has of it, and to the rest as the backup has it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::Client;
use kiln_objects::StoreError;
use kiln_protocol::backup::{JobRecord, JobRecords, JobRefusal, RestoreJobs, RestoreKeys};
use kiln_types::{Handle, JobId, Object, ShardId};

use super::{
    contents::JobContents,
    data::{CALLS_AT_ONCE, Sender, left_ms},
};
use crate::{
    Result,
    listing::{self, Export},
    manifest::{ends_sooner, whole_ms},
};

/// The jobs that were pinned before the restore, each with the milliseconds that its pin had left.
pub(super) type Pinned = BTreeMap<JobId, Option<u64>>;

pub(super) async fn pinned(client: &Client) -> Result<Pinned> {
    Ok(listing::job_pins(client).await?.iter().map(|it| (it.job, it.left.map(whole_ms))).collect())
}

/// A job that needs a new record.
struct Rewrite<'a> {
    job: &'a JobContents<'a>,
    /// The cluster's own record, if it can be read.
    own: Option<Vec<Bytes>>,
    /// The objects that must come from the backup.
    objects: BTreeSet<Handle>,
    pinned_for: Option<Duration>,
}

enum Plan<'a> {
    Done,
    Refused(JobRefusal),
    Rewrite(Rewrite<'a>),
}

/// Returns for each job why it was refused, if it was.
pub(super) async fn restore(
    sender: &mut Sender<'_>,
    jobs: &[&JobContents<'_>],
    pinned: &Pinned,
) -> Result<Vec<Option<String>>> {
    let plans = stream::iter(jobs).map(|job| plan(sender, job, pinned));
    let plans: Vec<_> = plans.buffered(CALLS_AT_ONCE).try_collect().await?;
    let (mut refused, mut by_shard) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    let shard_count = sender.client.leaders().shard_count();
    for (id, plan) in jobs.iter().map(|it| it.saved.job).zip(plans) {
        match plan {
            Plan::Done => {}
            Plan::Refused(refusal) => _ = refused.insert(id, refusal),
            Plan::Rewrite(job) => by_shard.entry(id.shard(shard_count)).or_default().push(job),
        }
    }
    let objects = by_shard.values().flatten().flat_map(|it| &it.objects);
    sender.send(objects.map(|it| it.hash).collect()).await?;
    for (shard, jobs) in by_shard {
        refused.extend(commit(sender, shard, jobs).await?);
    }
    restore_keys(
        sender.client,
        jobs.iter().copied().filter(|it| !refused.contains_key(&it.saved.job)),
    )
    .await?;
    let explain = |job: &&JobContents<'_>| match refused.remove(&job.saved.job) {
        // Another try may do better.
        Some(refusal @ JobRefusal::NotStored(_)) => Err(StoreError::unavailable(refusal).into()),
        refusal => Ok(refusal.map(|it| it.to_string())),
    };
    jobs.iter().map(explain).collect()
}

async fn restore_keys<'a>(
    client: &Client,
    jobs: impl Iterator<Item = &'a JobContents<'a>>,
) -> Result<()> {
    let (count, mut by_shard) = (client.leaders().shard_count(), BTreeMap::<_, Vec<_>>::new());
    for (key, job) in jobs.filter_map(|it| Some((it.key?, it.saved.job))) {
        if key.shard(count) != job.shard(count) {
            by_shard.entry(key.shard(count)).or_default().push((key, job));
        }
    }
    let calls = by_shard.into_iter().map(|(shard, keys)| RestoreKeys { shard, keys });
    Ok(listing::call_all(client, calls).await.map(drop)?)
}

async fn plan<'a>(
    sender: &Sender<'_>,
    job: &'a JobContents<'a>,
    pinned: &Pinned,
) -> Result<Plan<'a>> {
    let (Sender { client, upload, .. }, id) = (sender, job.saved.job);
    let is_pinned = pinned.get(&id).is_some_and(|&it| !ends_sooner(it, job.saved.left_ms));
    // No pin gets shorter, so a pin for no time leaves the one that is there as it is.
    let pinned_ms = if is_pinned { Some(0) } else { left_ms(job.saved.left_ms) };
    let pinned_for = pinned_ms.map(Duration::from_millis);
    let mut rewrite = Rewrite { job, own: None, objects: job.objects().collect(), pinned_for };
    let (mut sections, mut listed) = (Vec::new(), Vec::new());
    let export = listing::job(client, id, |page| {
        sections.push(page.section);
        listed.extend(page.outputs.into_iter().chain(page.logs));
        Ok(())
    });
    match export.await? {
        Export::Whole => rewrite.own = Some(sections),
        Export::Unreadable => return Ok(Plan::Rewrite(rewrite)),
        Export::Live => return Ok(Plan::Refused(JobRefusal::Live)),
        Export::Gone => return Ok(Plan::Refused(JobRefusal::Gone)),
    }
    listed.retain(|it| rewrite.objects.contains(&it.handle));
    listed.iter().for_each(|it| _ = rewrite.objects.remove(&it.handle));
    let check = async |it: &Object| (!upload.is_durable(it).await).then_some(it.handle);
    let lost: Vec<_> = stream::iter(&listed).map(check).buffered(CALLS_AT_ONCE).collect().await;
    rewrite.objects.extend(lost.into_iter().flatten());
    if !rewrite.objects.is_empty() {
        return Ok(Plan::Rewrite(rewrite));
    }
    match is_pinned {
        true => Ok(Plan::Done),
        false => match client.pin_job(id, pinned_for).await {
            Err(kiln_client::Error::TooManyPins) => Ok(Plan::Refused(JobRefusal::TooManyPins)),
            outcome => Ok(outcome.map(|_| Plan::Done)?),
        },
    }
}

async fn commit(
    sender: &mut Sender<'_>,
    shard: ShardId,
    jobs: Vec<Rewrite<'_>>,
) -> Result<Vec<(JobId, JobRefusal)>> {
    let (mut handles, mut outputs) = (BTreeSet::new(), BTreeSet::<Handle>::new());
    let (mut records, mut pins) = (JobRecords::default(), Vec::new());
    for Rewrite { job, own, objects, pinned_for } in jobs {
        let is_own = own.is_some();
        let saved =
            || Some(sender.records.pages_of(job.saved)?.into_iter().map(|it| it.section).collect());
        let sections = own.or_else(saved).ok_or_else(|| sender.changed())?;
        records.jobs.push(JobRecord { sections, is_own });
        outputs.extend(objects.intersection(&job.outputs));
        handles.extend(objects);
        pins.push((job.saved.job, pinned_for));
    }
    let Sender { client, upload, .. } = sender;
    records.objects = handles.into_iter().map(|it| upload.object(it)).collect::<Result<_, _>>()?;
    let bytes = Bytes::from(postcard::to_stdvec(&records).expect("plain data always encodes"));
    let blob = upload.add_blob(bytes).await?;
    upload.secure().await?;
    // Outputs are named, so that they can be found by their handles alone.
    let outputs = records.objects.iter().filter(|it| outputs.contains(&it.handle));
    let commits = stream::iter(outputs).map(|it| upload.commit(it));
    commits.buffer_unordered(CALLS_AT_ONCE).try_collect::<()>().await?;
    let (shard_count, request) = (client.leaders().shard_count(), rand::random());
    let call = RestoreJobs { shard, shard_count, jobs: pins, records: blob, request };
    let refused = client.leaders().call(&call).await?;
    upload.secure().await?;
    Ok(refused)
}
