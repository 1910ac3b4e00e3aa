//! Brings a backup up to date with a running cluster.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{AuditAction, Client};
use kiln_format::Link;
use kiln_objects::Pin;
use kiln_protocol::{
    JobGone,
    backup::{ExportJob, ExportJobPins, ExportPins, ExportRegistry, ExportedJobPin},
    trust::REGISTRY_SHARD,
    watch::JobLookupError,
};
use kiln_types::{Home, JobId, Object, ShardId};
use parking_lot::Mutex;

use crate::{
    Error, Result, Summary,
    fetch::fetch,
    folder::Folder,
    manifest::{Manifest, PageHash, SavedJob, SavedPin, SavedRecord, SavedShare},
    record::{Page, Record},
    records::Records,
};

const CALLS_AT_ONCE: usize = 16;
const LOST: &str = "the cluster has no copy of part of it in reach";

/// Writes or updates the backup in `path`. It first reads all of that, unless it `is_quick`, and fetches
/// again whatever is damaged. `progress` is told what it is doing, and how many more bytes are done.
pub async fn save(
    client: &Client,
    path: &Path,
    is_quick: bool,
    progress: impl Fn(&'static str, u64),
) -> Result<Summary> {
    if !client.is_operator() {
        return Err(kiln_client::Error::NotOperator.into());
    }
    let taken_unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let (authority, origin) = identify(client).await?;
    let folder = Arc::new(Folder::open_to_write(path)?);
    let mut manifest = match Manifest::read(&folder) {
        Err(Error::NoManifest(_)) => Manifest::default(),
        // Otherwise the nightly backup of a cluster that has lost its disks would empty the folder.
        Ok(it) if (it.authority, it.origin) != (authority, origin) => {
            return Err(Error::OtherCluster(path.into()));
        }
        earlier => earlier?,
    };
    client.report(REGISTRY_SHARD, AuditAction::Backup, &kiln_client::path_label(path), "").await?;
    let mut names = Records::list(&folder)?;
    names.extend(manifest.files.drain(..));
    let checking = |size_bytes| progress("checking", size_bytes);
    let mut records = Records::open(folder.clone(), names, !is_quick, &checking).await?;
    let mut copied_bytes = 0;
    // What is missing after one pass may have been unpinned or moved meanwhile, or have another copy.
    for seeks_other_copies in [false, true] {
        let mut roots;
        (manifest.pins, roots) = pins(client).await?;
        roots.extend(save_jobs(client, &mut manifest, &mut records).await?);
        roots.retain(|it| !records.is_whole(it.handle.hash));
        let links = links_to(client, roots, seeks_other_copies).await?;
        let copying = |size_bytes| progress("copying", size_bytes);
        copied_bytes += fetch(client.store(), &mut records, links, &copying).await?;
        if mark_needed(&mut manifest, &mut records) {
            break;
        }
    }
    let (files, stored_bytes) = records.compact()?;
    (manifest.taken_unix_ms, manifest.authority, manifest.origin) =
        (taken_unix_ms, authority, origin);
    manifest.files = files.iter().cloned().collect();
    // This comes last, so that the revocations are as late as they can be.
    save_settings(client, &mut manifest).await?;
    if identify(client).await? != (authority, origin) {
        return Err(Error::OtherCluster(path.into()));
    }
    manifest.write(&folder)?;
    let damaged_files = records.damaged_files();
    records.delete_all_but(&files)?;
    let pins = manifest.pins.iter().filter(|it| it.is_lost).map(|it| it.missing(LOST));
    let jobs = manifest.jobs.iter().filter(|it| it.is_lost).map(|it| it.missing(LOST));
    Ok(Summary {
        stored_bytes,
        copied_bytes,
        damaged_files,
        ..manifest.summary(pins.chain(jobs).collect())
    })
}

/// The cluster's authority and origin.
async fn identify(client: &Client) -> Result<(u64, u64)> {
    loop {
        client.settings().await?;
        if let Some(leader) = *client.leaders().watch(REGISTRY_SHARD).borrow() {
            return Ok((client.credential().cluster_id(), leader.identity.origin));
        }
    }
}

/// Marks the records that the manifest needs, and notes what is lost. Returns whether nothing is.
fn mark_needed(Manifest { pins, jobs, .. }: &mut Manifest, records: &mut Records) -> bool {
    records.clear_marks();
    pins.iter_mut().for_each(|pin| pin.is_lost = !records.is_whole(pin.handle.hash));
    jobs.iter_mut().for_each(|job| job.is_lost = !records.has_job(job));
    !(pins.iter().any(|it| it.is_lost) || jobs.iter().any(|it| it.is_lost))
}

async fn save_settings(client: &Client, manifest: &mut Manifest) -> Result<()> {
    let accounts = client.store().usage().await?.into_iter().filter(|it| !it.is_default);
    manifest.quotas = accounts.map(|it| (it.user.to_string(), it.quota_bytes)).collect();
    let settings = client.settings().await?;
    manifest.limits = settings.limits.into_iter().map(|(name, it)| (name, it.seats)).collect();
    let shares = settings.shares.into_iter();
    manifest.shares = shares
        .map(|(user, it)| (user, SavedShare { weight: it.weight, priority: it.priority }))
        .collect();
    let names = client.leaders().call(&ExportRegistry).await?;
    manifest.names = names.into_iter().map(Into::into).collect();
    Ok(())
}

/// Every pin in the cluster, and the objects that they keep.
pub(crate) async fn pins(client: &Client) -> Result<(Vec<SavedPin>, Vec<Object>)> {
    let (mut pins, mut objects) = (Vec::new(), Vec::new());
    for shard in ShardId::all(client.leaders().shard_count()) {
        let mut call = ExportPins { shard, after: None };
        while let page @ [.., (_, last)] = &client.leaders().call(&call).await?[..] {
            call.after = Some(last.handle);
            for (user, Pin { handle, left_ms, packs, note, .. }) in page.iter().cloned() {
                let hint = |&pack| Home::Pack { pack, holders: Vec::new() };
                objects.push(Object { handle, home: packs.first().map_or(Home::Unknown, hint) });
                pins.push(SavedPin {
                    handle,
                    user,
                    left_ms,
                    label: note.label.clone(),
                    is_label_automatic: note.is_label_automatic,
                    by: note.by.clone(),
                    pinned_unix_ms: note.unix_ms,
                    is_lost: false,
                });
            }
        }
    }
    Ok((pins, objects))
}

/// Every pinned job in the cluster.
pub(crate) async fn job_pins(client: &Client) -> Result<Vec<ExportedJobPin>> {
    let mut pins = Vec::new();
    for shard in ShardId::all(client.leaders().shard_count()) {
        let mut call = ExportJobPins { shard, after: None };
        while let page @ [.., last] = &client.leaders().call(&call).await?[..] {
            call.after = Some(last.job);
            pins.extend_from_slice(page);
        }
    }
    Ok(pins)
}

/// What became of a request for a job's record.
enum Export {
    Saved(SavedRecord, Vec<Object>),
    Live,
    Unreadable,
    /// It has been unpinned and deleted since it was listed.
    Gone,
}

/// Lists the pinned jobs in the manifest, saves the records of new ones, and returns their objects.
async fn save_jobs(
    client: &Client,
    manifest: &mut Manifest,
    records: &mut Records,
) -> Result<Vec<Object>> {
    // A finished job never changes.
    let earlier = BTreeMap::from_iter(manifest.jobs.drain(..).map(|job| (job.job, job)));
    let (earlier, records) = (&earlier, &Mutex::new(records));
    let export = |pin: ExportedJobPin| async move {
        let whole = earlier.get(&pin.job).filter(|job| records.lock().has_job(job));
        let export = match whole.and_then(|job| job.record.clone()) {
            Some(record) => Export::Saved(record, Vec::new()),
            None => export_job(client, pin.job, records).await?,
        };
        Ok::<_, Error>((pin, export))
    };
    let mut exports = stream::iter(job_pins(client).await?).map(export).buffered(CALLS_AT_ONCE);
    let mut all_objects = Vec::new();
    manifest.live_jobs = 0;
    while let Some((ExportedJobPin { job, user, left }, export)) = exports.try_next().await? {
        let record = match export {
            Export::Saved(record, objects) => {
                all_objects.extend(objects);
                Some(record)
            }
            Export::Unreadable => earlier.get(&job).and_then(|it| it.record.clone()),
            Export::Live => {
                manifest.live_jobs += 1;
                continue;
            }
            Export::Gone => continue,
        };
        let left_ms = left.map(|it: Duration| it.as_millis().try_into().unwrap_or(u64::MAX));
        manifest.jobs.push(SavedJob { job, user, left_ms, record, is_lost: false });
    }
    Ok(all_objects)
}

async fn export_job(client: &Client, job: JobId, records: &Mutex<&mut Records>) -> Result<Export> {
    let (mut pages, mut objects, mut from) = (Vec::new(), Vec::new(), 0);
    loop {
        let page = match client.leaders().call(&ExportJob { job, from }).await? {
            Ok(Some(page)) => page,
            Ok(None) => return Ok(Export::Live),
            Err(JobLookupError::Gone(JobGone::Deleted | JobGone::Expired)) => {
                return Ok(Export::Gone);
            }
            Err(_) => return Ok(Export::Unreadable),
        };
        let [outputs, logs] =
            [&page.outputs, &page.logs].map(|all| all.iter().map(|it| it.handle).collect());
        let record = Record::Page(Page { section: page.section, outputs, logs }).encode();
        pages.push(PageHash(record.label.hash.into()));
        records.lock().add(record)?;
        objects.extend(page.outputs.into_iter().chain(page.logs));
        let Some(next) = page.next else {
            let record = SavedRecord { name: page.name, ended_unix_us: page.ended_unix_us, pages };
            return Ok(Export::Saved(record, objects));
        };
        from = next;
    }
}

/// The roots of `objects` by their hints and, if it `seeks_other_copies`, of each copy that has their names.
async fn links_to(
    client: &Client,
    objects: Vec<Object>,
    seeks_other_copies: bool,
) -> Result<Vec<Link>> {
    let find = |object: Object| async move {
        let mut links = Vec::from_iter(client.store().hinted_root(&object));
        if seeks_other_copies || links.is_empty() {
            let named = client.store().cluster().named(object.handle).await?;
            links.extend(named.into_iter().map(|pack| Link::root(object.handle, pack)));
        }
        Ok::<_, Error>(links)
    };
    stream::iter(objects).map(find).buffered(CALLS_AT_ONCE).try_concat().await
}
