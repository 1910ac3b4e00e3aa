//! Copies from the cluster those records of some objects that the backup lacks.

use std::collections::HashSet;

use kiln_format::{Chunk, Link, LinkedNode, RecordKind};
use kiln_objects::{StoreClient, StoreError, cluster::FetchFailure};
use kiln_types::PackId;
use tokio::task::JoinSet;

use crate::{
    Result,
    record::{Encoded, Record},
    records::Records,
};

pub(crate) const BATCH_LINKS: usize = 128;
pub(crate) const BATCHES_AT_ONCE: usize = 12;

/// Each record, with the links to its children.
type Fetched = Vec<(Encoded, Vec<Link>)>;

/// Returns how many bytes it fetched. It passes over what the cluster has lost, so the caller must look
/// at which objects are whole afterwards.
pub(crate) async fn fetch(
    store: &StoreClient,
    records: &mut Records,
    mut waiting: Vec<Link>,
    progress: &impl Fn(u64),
) -> Result<u64> {
    // Another copy of a node may have links that are not lost, so each copy is followed.
    let (mut followed, mut lost) = (HashSet::new(), HashSet::<PackId>::new());
    let (mut batches, mut fetched_bytes) = (JoinSet::new(), 0);
    loop {
        while batches.len() < BATCHES_AT_ONCE && !waiting.is_empty() {
            let is_wanted = |link: &Link| {
                !lost.contains(&link.pack)
                    && !records.is_whole(link.part.hash)
                    && (link.record_kind() == RecordKind::Chunk || followed.insert(*link))
            };
            let batch = std::iter::from_fn(|| waiting.pop()).filter(is_wanted).take(BATCH_LINKS);
            let (store, batch) = (store.clone(), Vec::from_iter(batch));
            batches.spawn(async move { (get(&store, &batch).await, batch) });
        }
        let Some(done) = batches.join_next().await else { return Ok(fetched_bytes) };
        match done.map_err(StoreError::from)? {
            (Ok(fetched), _) => {
                let size_bytes = fetched.iter().map(|it| u64::from(it.0.label.plain_bytes)).sum();
                for (record, children) in fetched {
                    records.add(record)?;
                    waiting.extend(children.into_iter().rev());
                }
                fetched_bytes += size_bytes;
                progress(size_bytes);
            }
            (Err(FetchFailure::Lost(pack)), batch) => {
                lost.insert(pack);
                batch.iter().for_each(|link| _ = followed.remove(link));
                waiting.extend(batch);
            }
            (Err(FetchFailure::Failed(error)), _) => return Err(error.into()),
        }
    }
}

async fn get(store: &StoreClient, links: &[Link]) -> Result<Fetched, FetchFailure> {
    let encode = |(link, bytes): (&Link, _)| {
        Ok(match link.record_kind() {
            RecordKind::Chunk => (Record::Chunk(Chunk::new(bytes)).encode(), Vec::new()),
            RecordKind::Node => {
                let linked = LinkedNode::decode(&link.part.hash, &bytes)?;
                link.admit(&linked)?;
                (Record::Node(linked.node().clone()).encode(), linked.children().collect())
            }
        })
    };
    links.iter().zip(store.records.get(links).await?).map(encode).collect()
}
