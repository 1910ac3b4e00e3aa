//! What a host does in the background: syncs, evicts, and copies the shards that are new to it.

use std::{net::SocketAddr, time::Duration};

use kiln_types::ShardId;
use tokio::time::{sleep, timeout};

use super::{
    HostShared,
    database::Database,
    table::{Fault, Table},
};
use crate::{
    Key,
    set::OnConflict,
    wire::{HostUnavailable, ScanSets},
};

/// A power cut on every host at once loses at most the writes of this long.
const SYNC_EVERY: Duration = Duration::from_secs(10);
/// The least time between two passes over the table.
const SCAN_PAUSE: Duration = Duration::from_millis(200);
const PAGE_WITHIN: Duration = Duration::from_secs(10);
pub(super) const CHECK_SHARDS_EVERY: Duration = Duration::from_secs(1);

/// Nothing here ends unless the database has failed.
type UpkeepResult = Result<(), HostUnavailable>;

pub(super) async fn run(host: &HostShared, database: &Database) -> UpkeepResult {
    let shard_count = host.directory.shard_count();
    tokio::try_join!(sync(database), evict(database, shard_count), backfill(host, database))
        .map(drop)
}

async fn sync(database: &Database) -> UpkeepResult {
    loop {
        database.needs_sync.notified().await;
        sleep(SYNC_EVERY).await;
        database.run(Table::sync).await?;
    }
}

/// Evicts values whenever the budget is nearly spent. The first scan also finds out what the table
/// holds, and whether all of it can be read.
async fn evict(database: &Database, shard_count: u16) -> UpkeepResult {
    loop {
        let usage_scan = database.run(|table| Ok(table.usage.lock().begin_scan())).await?;
        let usage_scan = visit_pages(database, shard_count, usage_scan, Table::usage_scan).await?;
        let end_scan = |table: &Table| {
            table.filter.write().set_complete();
            Ok(table.usage.lock().end_scan(usage_scan))
        };
        let plan = database.run(end_scan).await?;
        if let Some(eviction) = plan {
            tracing::warn!(
                "`reuse_bytes` is nearly spent; evicting the largest users' oldest results"
            );
            visit_pages(database, shard_count, eviction, Table::evict).await?;
        }
        sleep(SCAN_PAUSE).await;
        while !database.run(|table| Ok(table.usage.lock().needs_eviction())).await? {
            database.needs_eviction.notified().await;
        }
    }
}

/// Visits the page after a key, and returns the page's last key.
type Visit<S> = fn(&Table, ShardId, Option<Key>, &mut S) -> Result<Option<Key>, Fault>;

/// Goes through the table a page at a time, so that reads and writes go on meanwhile.
async fn visit_pages<S: Send + 'static>(
    database: &Database,
    shard_count: u16,
    mut state: S,
    visit: Visit<S>,
) -> Result<S, HostUnavailable> {
    for shard in ShardId::all(shard_count) {
        let mut after = None;
        loop {
            let page = move |table: &Table| Ok((visit(table, shard, after, &mut state)?, state));
            (after, state) = database.run(page).await?;
            if after.is_none() {
                break;
            }
        }
    }
    Ok(state)
}

/// Copies each shard that is new to this host from its other hosts. Without this, replacing a
/// shard's replicas one by one would lose every value that was not read meanwhile.
async fn backfill(host: &HostShared, database: &Database) -> UpkeepResult {
    let mut backfilled = Vec::new();
    loop {
        let hosted = host.directory.hosted_here();
        for shard in Vec::from_iter(backfilled.extract_if(.., |shard| !hosted.contains(shard))) {
            database.set_backfilled(shard, false).await?;
        }
        for shard in hosted {
            if backfilled.contains(&shard) {
                continue;
            }
            if database.run(move |table| Ok(table.is_backfilled(shard))).await? {
                backfilled.push(shard);
            } else if copy_shard(host, database, shard).await {
                database.set_backfilled(shard, true).await?;
            }
        }
        sleep(CHECK_SHARDS_EVERY).await;
    }
}

/// Returns whether the shard is now complete here: either one host that was itself backfilled has
/// been copied, or all the other hosts have.
async fn copy_shard(host: &HostShared, database: &Database, shard: ShardId) -> bool {
    let hosts = host.directory.hosts(shard).await;
    let mut has_copied_all = hosts.contains(&host.address);
    for source in hosts.into_iter().filter(|&other| other != host.address) {
        match copy_from(host, database, shard, source).await {
            Some(true) => return true,
            Some(false) => {}
            None => has_copied_all = false,
        }
    }
    has_copied_all
}

/// Copies a shard's sets from `source`. Returns `None` if that failed, and otherwise whether
/// `source` had itself been backfilled.
async fn copy_from(
    host: &HostShared,
    database: &Database,
    shard: ShardId,
    source: SocketAddr,
) -> Option<bool> {
    let (mut call, mut was_backfilled) = (ScanSets { shard, after: None }, true);
    loop {
        let page = timeout(PAGE_WITHIN, host.network.call(source, &call)).await.ok()?.ok()?.ok()?;
        was_backfilled &= page.is_backfilled;
        let Some(&(last, _)) = page.sets.last() else { return Some(was_backfilled) };
        call.after = Some(last);
        database.merge(page.sets, OnConflict::KeepExisting).await.ok()?;
    }
}
