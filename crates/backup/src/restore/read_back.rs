//! Reads from the cluster every byte that a restore has committed, by the links that users will follow.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexSet;
use kiln_client::Client;
use kiln_format::{Link, LinkedNode, RecordKind};
use kiln_objects::{StoreClient, StoreError, cluster::FetchFailure};
use kiln_types::{Handle, Object};
use tokio::task::JoinSet;

use super::data::{CALLS_AT_ONCE, Item};
use crate::{
    Missing, Result,
    fetch::{BATCH_LINKS, BATCHES_AT_ONCE},
    listing::{self, Export},
};

const UNREADABLE: &str = "it could not be read back from the cluster";
/// A read can fail for a passing reason, such as an election.
const TRIES: usize = 3;

/// Names those of `items` that the cluster does not have pinned and whole.
pub(super) async fn check(
    client: &Client,
    items: &[Item<'_>],
    progress: &dyn Fn(u64),
) -> Result<Vec<Missing>> {
    let (pins, objects) = listing::pins(client).await?;
    let pins = BTreeMap::from_iter(pins.iter().map(|it| (it.handle, &it.user)).zip(objects));
    let pinned_jobs = super::jobs::pinned(client).await?;
    let list = async |item: &Item<'_>| match item {
        Item::Pin(pin) => Ok(pins.get(&(pin.handle, &pin.user)).map(|it| vec![it.clone()])),
        Item::Job(job) if pinned_jobs.contains_key(&job.saved.job) => {
            let mut objects = Vec::new();
            let export = listing::job(client, job.saved.job, |page| {
                objects.extend(page.outputs.into_iter().chain(page.logs));
                Ok(())
            });
            export.await.map(|it| (it == Export::Whole).then_some(objects))
        }
        Item::Job(_) => Ok(None),
    };
    let lists: Vec<_> = stream::iter(items).map(list).buffered(CALLS_AT_ONCE).try_collect().await?;
    let root = |object: &Object| client.store().hinted_root(object);
    let roots = lists.iter().flatten().flatten().filter_map(root).collect();
    let unreadable = unreadable_among(client.store(), roots, progress).await?;
    let judge = |(item, objects): (&Item<'_>, Option<Vec<Object>>)| {
        let Some(objects) = objects else { return Some(item.missing(UNREADABLE)) };
        let broken = objects.iter().filter(|it| root(it).is_none_or(|it| unreadable.contains(&it)));
        let mut absent = BTreeSet::from_iter(broken.map(|it| it.handle));
        let Item::Job(job) = item else { return absent.first().map(|_| item.missing(UNREADABLE)) };
        let listed = BTreeSet::<Handle>::from_iter(objects.iter().map(|it| it.handle));
        absent.extend(job.outputs.union(&job.logs).filter(|it| !listed.contains(it)));
        job.without(&absent)
    };
    Ok(items.iter().zip(lists).filter_map(judge).collect())
}

/// The links that lead to anything that cannot be read. Each link is followed once.
async fn unreadable_among(
    store: &StoreClient,
    mut links: IndexSet<Link>,
    progress: &dyn Fn(u64),
) -> Result<HashSet<Link>> {
    // From here on, a link is known by its place in `links`.
    let mut waiting = Vec::from_iter((0..links.len() as u32).rev());
    let (mut children_and_parents, mut broken) = (Vec::new(), Vec::new());
    let (mut batches, mut lost) = (JoinSet::new(), HashSet::new());
    loop {
        while batches.len() < BATCHES_AT_ONCE && !waiting.is_empty() {
            let next = waiting.drain(waiting.len().saturating_sub(BATCH_LINKS)..).rev();
            let (gone, batch): (Vec<_>, Vec<_>) =
                next.partition(|&it| lost.contains(&links[it as usize].pack));
            broken.extend(gone);
            let (store, wanted) =
                (store.clone(), Vec::from_iter(batch.iter().map(|&it| links[it as usize])));
            batches.spawn(async move { (read(&store, &wanted).await, batch) });
        }
        let Some(done) = batches.join_next().await else { break };
        match done.map_err(StoreError::from)? {
            (Ok((children, size_bytes)), batch) => {
                for (parent, children) in batch.into_iter().zip(children) {
                    for child in children.into_iter().rev() {
                        let (place, is_new) = links.insert_full(child);
                        waiting.extend(is_new.then_some(place as u32));
                        children_and_parents.push((place as u32, parent));
                    }
                }
                progress(size_bytes);
            }
            (Err(FetchFailure::Lost(pack)), batch) => {
                lost.insert(pack);
                waiting.extend(batch);
            }
            (Err(FetchFailure::Failed(_)), batch) => broken.extend(batch),
        }
    }
    Ok(with_ancestors(broken, children_and_parents)
        .into_iter()
        .map(|it| links[it as usize])
        .collect())
}

fn with_ancestors(
    mut waiting: Vec<u32>,
    mut children_and_parents: Vec<(u32, u32)>,
) -> BTreeSet<u32> {
    children_and_parents.sort_unstable();
    let mut found = BTreeSet::new();
    while let Some(child) = waiting.pop() {
        if found.insert(child) {
            let first = children_and_parents.partition_point(|it| it.0 < child);
            waiting.extend(
                children_and_parents[first..].iter().take_while(|it| it.0 == child).map(|it| it.1),
            );
        }
    }
    found
}

/// The children of each record, and the size of all the records.
async fn read(store: &StoreClient, links: &[Link]) -> Result<(Vec<Vec<Link>>, u64), FetchFailure> {
    let mut records = store.records.get(links).await;
    for _ in 1..TRIES {
        if let Err(FetchFailure::Failed(_)) = records {
            records = store.records.get(links).await;
        }
    }
    let records = records?;
    let children = links.iter().zip(&records).map(|(link, bytes)| match link.record_kind() {
        RecordKind::Chunk => Ok(Vec::new()),
        RecordKind::Node => Ok(LinkedNode::decode(&link.part.hash, bytes)?.children().collect()),
    });
    Ok((
        children.collect::<Result<_, FetchFailure>>()?,
        records.iter().map(|it| it.len() as u64).sum(),
    ))
}

#[test]
fn a_broken_record_breaks_all_that_leads_to_it_and_nothing_else() {
    let children_and_parents = vec![(4, 0), (5, 1), (5, 2), (6, 5), (6, 5), (7, 3), (7, 5)];
    assert_eq!(with_ancestors(vec![6], children_and_parents), [1, 2, 5, 6].into());
}
