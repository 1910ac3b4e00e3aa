//! Brings a backup up to date with a running cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    path::Path,
    sync::Arc,
    time::UNIX_EPOCH,
};

use futures::{StreamExt, TryStreamExt, stream};
use kiln_client::{AuditAction, Client};
use kiln_format::Link;
use kiln_protocol::{
    backup::{ExportRegistry, ExportedJobPin, JobPage},
    settings::UserShare,
    trust::REGISTRY_SHARD,
};
use kiln_types::{JobId, Object, ShardId};
use kiln_upgrade::FORMAT_VERSION;
use parking_lot::Mutex;

use crate::{
    Error, Result, Summary,
    fetch::fetch,
    folder::Folder,
    listing::{self, Export, ShardHistory, forcing_counts, identify},
    manifest::{Manifest, PageHash, SavedJob, SavedRecord, SavedShare, ends_sooner, whole_ms},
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
    let folder = Arc::new(Folder::open_to_write(path)?);
    // What earlier runs left may be in the way, and so may the copies that compaction makes. Neither is
    // needed for a whole backup, so a run that fills the disk is repeated without them.
    let had_leftovers = !leftovers(&folder)?.is_empty();
    let mut compacts = true;
    loop {
        let mut has_fetched = false;
        let saved =
            update(client, &folder, (is_quick, compacts), &mut has_fetched, &progress).await;
        let is_full = |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if !matches!(&saved, Err(Error::Io(_, error)) if is_full(error.kind())) {
            return saved;
        }
        Records::delete(&folder, &leftovers(&folder)?)?;
        if !(std::mem::take(&mut compacts) && (had_leftovers || has_fetched)) {
            return saved;
        }
    }
}

/// The data files that the manifest does not need. Only a run that did not finish leaves any.
fn leftovers(folder: &Folder) -> Result<BTreeSet<String>> {
    let needed = BTreeSet::from_iter(Manifest::read_if_any(folder)?.unwrap_or_default().files);
    Ok(&Records::list(folder)? - &needed)
}

async fn update(
    client: &Client,
    folder: &Arc<Folder>,
    (is_quick, compacts): (bool, bool),
    has_fetched: &mut bool,
    progress: &impl Fn(&'static str, u64),
) -> Result<Summary> {
    let (path, taken_unix_ms) =
        (&folder.path, UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
    let ((authority, origin), histories) =
        (identify(client).await?, listing::histories(client).await?);
    let mut manifest = match Manifest::read_if_any(folder)? {
        // Otherwise the nightly backup of a cluster that has lost its disks would empty the folder.
        Some(it) if (it.authority, it.origin) != (authority, origin) => {
            return Err(Error::OtherCluster(path.into()));
        }
        earlier => earlier.unwrap_or_default(),
    };
    match forgotten_count(client, &manifest, &histories, taken_unix_ms).await? {
        0 => {}
        count => return Err(Error::Ahead(path.into(), count)),
    }
    client.report(REGISTRY_SHARD, AuditAction::Backup, &kiln_client::path_label(path), "").await?;
    let mut names = Records::list(folder)?;
    names.extend(manifest.files.drain(..));
    let checking = |size_bytes| progress("checking", size_bytes);
    let mut records = Records::open(folder.clone(), names, !is_quick, &checking).await?;
    let (mut copied_bytes, mut is_complete) = (0, false);
    // What is missing after one pass may have been unpinned or moved meanwhile, or have another copy.
    for seeks_other_copies in [false, true] {
        let mut roots;
        (manifest.pins, roots) = listing::pins(client).await?;
        roots.extend(save_jobs(client, &mut manifest, &mut records).await?);
        roots.retain(|it| !records.is_whole(it.handle.hash));
        let links = links_to(client, roots, seeks_other_copies).await?;
        let copying = |size_bytes| progress("copying", size_bytes);
        copied_bytes += fetch(client.store(), &mut records, links, &copying).await?;
        is_complete = mark_needed(&mut manifest, &mut records);
        if is_complete {
            break;
        }
    }
    records.flush()?;
    *has_fetched = true;
    let (mut files, stored_bytes) = records.compact(compacts)?;
    // One of these may be sound, and have what the cluster has lost.
    files.extend(records.unopened.iter().filter(|_| !is_complete).cloned());
    (manifest.taken_unix_ms, manifest.authority, manifest.origin) =
        (taken_unix_ms, authority, origin);
    manifest.files = files.iter().cloned().collect();
    // This comes last, so that the revocations are as late as they can be.
    save_settings(client, &mut manifest).await?;
    let now = listing::histories(client).await?;
    manifest.forcings = forcing_counts(&histories);
    if identify(client).await? != (authority, origin) || forcing_counts(&now) != manifest.forcings {
        return Err(Error::OtherCluster(path.into()));
    }
    manifest.last_commits = now.iter().map(|it| it.last_commit).collect();
    manifest.write(folder)?;
    let damaged_files = records.damaged_files();
    Records::delete(folder, &(&Records::list(folder)? - &files))?;
    let pins = manifest.pins.iter().filter(|it| it.is_lost).map(|it| it.missing(LOST));
    let jobs = manifest.jobs.iter().filter(|it| it.is_lost).map(|it| it.missing(LOST));
    Ok(Summary {
        stored_bytes,
        copied_bytes,
        damaged_files,
        ..manifest.summary(pins.chain(jobs).collect())
    })
}

/// How many of the manifest's pins and jobs have gone early, or now will, from a shard that a forced
/// recovery has cut back since. The shard may have lost them, and then the backup has their only copy.
async fn forgotten_count(
    client: &Client,
    manifest: &Manifest,
    histories: &[ShardHistory],
    now_unix_ms: u64,
) -> Result<usize> {
    let forced = manifest.cut_back_since(histories);
    if forced.is_empty() || (manifest.pins.is_empty() && manifest.jobs.is_empty()) {
        return Ok(0);
    }
    let (pins, jobs) = (listing::pins(client).await?.0, listing::job_pins(client).await?);
    let pins = BTreeMap::from_iter(pins.iter().map(|it| ((it.handle, &it.user), it.left_ms)));
    let jobs = BTreeMap::from_iter(jobs.iter().map(|it| (it.job, it.left.map(whole_ms))));
    let (count, age_ms) =
        (histories.len() as u16, now_unix_ms.saturating_sub(manifest.taken_unix_ms));
    let is_early = |shard, saved_ms: Option<u64>, present: Option<&Option<u64>>| {
        let due_ms = saved_ms.map(|it| it.saturating_sub(age_ms));
        forced.contains(&shard)
            && present.map_or(due_ms != Some(0), |&left_ms| ends_sooner(left_ms, due_ms))
    };
    let pins = manifest.pins.iter().filter(|it| {
        let shard = ShardId::of(&it.handle.hash, count);
        !it.is_lost && is_early(shard, it.left_ms, pins.get(&(it.handle, &it.user)))
    });
    let jobs = manifest.jobs.iter().filter(|it| {
        it.record.is_some() && is_early(it.job.shard(count), it.left_ms, jobs.get(&it.job))
    });
    let (pin_count, jobs) = (pins.count(), Vec::from_iter(jobs.map(|it| it.job)));
    Ok(pin_count + jobs.len() - listing::deleted_count(client, jobs).await)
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
    let save = |(user, UserShare { weight, priority })| {
        let is_configured = settings.configured.contains(&user);
        (user, SavedShare { weight, priority, is_configured })
    };
    manifest.shares = settings.shares.into_iter().map(save).collect();
    let names = client.leaders().call(&ExportRegistry).await?;
    manifest.names = names.into_iter().map(Into::into).collect();
    Ok(())
}

/// Lists the pinned jobs in the manifest, saves the records of new ones, and returns their objects.
async fn save_jobs(
    client: &Client,
    manifest: &mut Manifest,
    records: &mut Records,
) -> Result<Vec<Object>> {
    let earlier = BTreeMap::from_iter(manifest.jobs.drain(..).map(|job| (job.job, job)));
    let (earlier, records) = (&earlier, &Mutex::new(records));
    let export = |pin: ExportedJobPin| async move {
        // A finished job never changes, but a later release may keep more of it.
        let whole = earlier.get(&pin.job).filter(|job| records.lock().has_job(job));
        let export = match whole.and_then(|job| job.record.clone()) {
            Some(record) if record.format == FORMAT_VERSION => {
                (Export::Whole, Some(record), Vec::new())
            }
            _ => export_job(client, pin.job, earlier.get(&pin.job), records).await?,
        };
        Ok::<_, Error>((pin, export))
    };
    let mut exports =
        stream::iter(listing::job_pins(client).await?).map(export).buffered(CALLS_AT_ONCE);
    let mut all_objects = Vec::new();
    manifest.live_jobs = 0;
    while let Some((ExportedJobPin { job, user, left }, (export, record, objects))) =
        exports.try_next().await?
    {
        let record = match export {
            Export::Whole => record,
            Export::Unreadable => earlier.get(&job).and_then(|it| it.record.clone()),
            Export::Live => {
                manifest.live_jobs += 1;
                continue;
            }
            // It has been unpinned and deleted since it was listed.
            Export::Gone => continue,
        };
        all_objects.extend(objects);
        let left_ms = left.map(whole_ms);
        manifest.jobs.push(SavedJob { job, user, left_ms, record, is_lost: false });
    }
    Ok(all_objects)
}

async fn export_job(
    client: &Client,
    job: JobId,
    earlier: Option<&SavedJob>,
    records: &Mutex<&mut Records>,
) -> Result<(Export, Option<SavedRecord>, Vec<Object>)> {
    let (mut saved, mut objects) = (None, Vec::new());
    // The backup may have the only copy of a log that the cluster no longer lists.
    let pages = earlier.and_then(|it| records.lock().pages_of(it)).into_iter().flatten();
    let mut unlisted = BTreeSet::from_iter(pages.flat_map(|it| it.logs));
    unlisted.retain(|it| records.lock().is_whole(it.hash));
    let export = listing::job(client, job, |page| {
        let JobPage { section, outputs, logs, name, ended_unix_us, next } = page;
        let handles = |all: &[Object]| all.iter().map(|it| it.handle).collect();
        let mut page = Page { section, outputs: handles(&outputs), logs: handles(&logs) };
        page.logs.iter().for_each(|it| _ = unlisted.remove(it));
        page.logs.extend(unlisted.iter().filter(|_| next.is_none()));
        let record = Record::Page(page).encode();
        let first = SavedRecord { name, ended_unix_us, pages: Vec::new(), format: FORMAT_VERSION };
        saved.get_or_insert(first).pages.push(PageHash(record.label.hash.into()));
        objects.extend(outputs.into_iter().chain(logs));
        records.lock().add(record)
    });
    Ok((export.await?, saved, objects))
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
