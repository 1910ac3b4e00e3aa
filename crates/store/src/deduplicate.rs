//! Writes a blob without the chunks that its user's earlier blobs have already, as an upload does.
//!
//! The records of finished jobs are written so, since each run of a build repeats most of the last.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, stream};
use kiln_catalog::PackSummary;
use kiln_format::{BlobBuilder, Boundaries, Chunk, MAX_CHUNK_BYTES};
use kiln_objects::Result;
use kiln_types::Object;
use tokio::task::spawn_blocking;

use super::{Scratch, persist::OUTPUT_COPIES, scratch::unsaved_object};

const HOOKS_PER_QUERY: usize = 2048;
const MANIFESTS_AT_ONCE: usize = 16;

impl Scratch {
    /// Writes all of a blob, which must be this scratch's only one. It links only to packs that have
    /// an output's copies. If the rest does not fit in its user's quota, it stores nothing.
    pub async fn write_deduplicated(&self, bytes: Bytes) -> Result<Object> {
        if bytes.len() <= MAX_CHUNK_BYTES {
            self.check_room(bytes.len()).await?;
            let mut writer = self.writer();
            writer.write(&bytes).await?;
            return writer.finish().await;
        }
        let chunks = spawn_blocking(move || cut(bytes)).await?;
        let packs = self.packs_with(&chunks).await?;
        // The start of a blob that does not fit would take the rest of the quota at each try.
        self.check_room(self.bytes_outside(&packs, &chunks).await).await?;
        self.link_to_packs(packs).await?;
        let mut blob = BlobBuilder::default();
        for chunk in &chunks {
            self.pack(|packer| blob.push(packer, chunk)).await?;
        }
        self.pack(|packer| blob.finish(packer)).await.map(unsaved_object)
    }

    /// Its user's packs that have some of `chunks`, as far as their hooks tell.
    async fn packs_with(&self, chunks: &[Chunk]) -> Result<Vec<PackSummary>> {
        let (catalog, mut ids) = (&self.0.node.cluster.catalog, BTreeSet::new());
        for batch in chunks.chunks(HOOKS_PER_QUERY) {
            let found = catalog.hooked(batch.iter().map(Chunk::hook).collect()).await?;
            ids.extend(found.into_iter().map(|(_, location)| location.pack));
        }
        let live_nodes = kiln_objects::cluster::confirming_nodes(&catalog.roster().await?);
        let mut packs = catalog.inspect(&Vec::from_iter(ids)).await?;
        packs.retain(|it| {
            it.writer == self.0.user
                && !it.is_upload
                && it.task.is_none()
                && live_nodes.satisfies(&it.location.holders, OUTPUT_COPIES)
        });
        // Each run then prefers the same copy of a chunk, and so has the same Merkle nodes.
        packs.sort_by_key(|it| it.location.pack);
        Ok(packs)
    }

    async fn bytes_outside(&self, packs: &[PackSummary], chunks: &[Chunk]) -> usize {
        let mut new = BTreeMap::from_iter(chunks.iter().map(|it| (it.hash(), it.bytes().len())));
        let reads = Vec::from_iter(packs.iter().map(|it| self.0.node.listed_manifest(it)));
        let manifests: Vec<_> = stream::iter(reads).buffered(MANIFESTS_AT_ONCE).collect().await;
        for slot in manifests.iter().flatten().flat_map(|it| &it.slots) {
            new.remove(&slot.hash);
        }
        new.into_values().sum()
    }

    async fn check_room(&self, len_bytes: usize) -> Result<()> {
        match &self.0.user {
            Some(user) => self.0.node.check_room(user, len_bytes as u64).await,
            None => Ok(()),
        }
    }
}

fn cut(mut bytes: Bytes) -> Vec<Chunk> {
    let mut boundaries = Boundaries::default();
    let next = || boundaries.next_len_bytes(&bytes, true).map(|it| Chunk::new(bytes.split_to(it)));
    std::iter::from_fn(next).collect()
}
