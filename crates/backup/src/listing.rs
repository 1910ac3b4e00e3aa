//! Asks a cluster what it keeps. Backups and restores both do.

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use kiln_client::Client;
use kiln_objects::Pin;
use kiln_protocol::{
    GetRoster, JobGone, ShardCall,
    backup::{ExportJob, ExportJobPins, ExportPins, ExportedJobPin, JobPage},
    trust::REGISTRY_SHARD,
    watch::JobLookupError,
};
use kiln_types::{Home, JobId, Object, ShardId};

use crate::{Result, manifest::SavedPin};

const CALLS_AT_ONCE: usize = 64;

/// The cluster's authority and origin.
pub(crate) async fn identify(client: &Client) -> Result<(u64, u64)> {
    loop {
        client.settings().await?;
        if let Some(leader) = *client.leaders().watch(REGISTRY_SHARD).borrow() {
            return Ok((client.credential().cluster_id(), leader.identity.origin));
        }
    }
}

/// Where a shard's log stands, as a [`RosterView`](kiln_protocol::RosterView) says.
pub(crate) struct ShardHistory {
    pub forcings: Vec<(u64, u64)>,
    pub last_commit: (u64, u64),
}

/// Each shard's history. It fails unless every shard answers.
pub(crate) async fn histories(client: &Client) -> Result<Vec<ShardHistory>> {
    let leaders = client.leaders();
    let ask = async |shard| {
        let view = leaders.call(&GetRoster { shard }).await?;
        Ok(ShardHistory { forcings: view.forcings, last_commit: view.last_commit })
    };
    try_join_all(ShardId::all(leaders.shard_count()).map(ask)).await
}

/// How many times each shard's recovery has been forced.
pub(crate) fn forcing_counts(histories: &[ShardHistory]) -> Vec<u64> {
    histories.iter().map(|it| it.forcings.len() as u64).collect()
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
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Export {
    Whole,
    Live,
    /// The cluster has never had it, has lost it, or cannot give it.
    Unreadable,
    /// It was deleted, or has expired.
    Gone,
}

/// Gives `take` each page of a job's record.
pub(crate) async fn job(
    client: &Client,
    job: JobId,
    mut take: impl FnMut(JobPage) -> Result<()>,
) -> Result<Export> {
    let mut next = Some(0);
    while let Some(from) = next {
        let page = match client.leaders().call(&ExportJob { job, from }).await {
            Ok(Ok(Some(page))) => page,
            Ok(Ok(None)) => return Ok(Export::Live),
            Ok(Err(JobLookupError::Gone(JobGone::Deleted | JobGone::Expired))) => {
                return Ok(Export::Gone);
            }
            Ok(Err(_)) => return Ok(Export::Unreadable),
            // If the shards answer all else, the trouble is this job's, and must stop no other.
            Err(_) => return histories(client).await.map(|_| Export::Unreadable),
        };
        next = page.next;
        take(page)?;
    }
    Ok(Export::Whole)
}

/// How many of `jobs` their shards remember deleting. One that has expired may have lost its pin, so it
/// does not count.
pub(crate) async fn deleted_count(client: &Client, jobs: Vec<JobId>) -> usize {
    let is_deleted = |job| async move {
        let answer = client.leaders().call(&ExportJob { job, from: 0 }).await;
        matches!(answer, Ok(Err(JobLookupError::Gone(JobGone::Deleted))))
    };
    let answers: Vec<_> =
        stream::iter(jobs).map(is_deleted).buffered(CALLS_AT_ONCE).collect().await;
    answers.into_iter().filter(|&it| it).count()
}

/// Makes the calls, some at a time, and gives their answers in order.
pub(crate) async fn call_all<C: ShardCall>(
    client: &Client,
    calls: impl Iterator<Item = C>,
) -> Result<Vec<C::Answer>, kiln_client::Error> {
    let call = |it: C| async move { client.leaders().call(&it).await };
    Ok(stream::iter(calls).map(call).buffered(CALLS_AT_ONCE).try_collect().await?)
}
