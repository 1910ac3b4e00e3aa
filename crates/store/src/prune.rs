//! A holder's part in compaction: it follows links for the compactor, and rewrites pruned packs.
//!
//! A holder drops a record only on an order for that very copy (`reports.rs`). The smaller copy is
//! fsynced and read back before the old one is erased, and either has every record that is in use.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use kiln_catalog::PackSummary;
use kiln_collector::TracedRecords;
use kiln_format::{LinkedNode, PackManifest, Part, RecordKind};
use kiln_objects::{Result, StoreError, wire::VerifyError};
use kiln_types::{PackId, RecordSet};
use tokio::{task::spawn_blocking, time::sleep};

use super::{StoreNode, own_disk::refusal};
use crate::wire::TraceRecords;

/// A holder reads at most this many nodes for one call, which bounds its reply to about 2 MB.
const NODES_PER_CALL: usize = 512;
/// Packs are rewritten one at a time and no faster than this, to leave the disk to builds.
const REWRITE_BYTES_PER_S: f64 = 50e6;

/// Whether a copy has every record that the catalog says its pack has. Pruning keeps the digest.
pub(super) fn is_as_listed(copy: &PackManifest, digest: [u8; 16], dropped: &RecordSet) -> bool {
    copy.digest() == digest && copy.dropped().is_subset(dropped)
}

impl StoreNode {
    pub(super) async fn on_trace(
        self: Arc<Self>,
        request: TraceRecords,
    ) -> Result<TracedRecords, VerifyError> {
        let TraceRecords { pack, digest, dropped, from, mut known } = request;
        let copy = self.disk.copy(pack).filter(|it| is_as_listed(&it.manifest, digest, &dropped));
        let manifest = &copy.as_ref().ok_or(VerifyError::Missing(pack))?.manifest;
        let from = from.unwrap_or_else(|| manifest.slots.iter().map(|slot| slot.hash).collect());
        let (mut waiting, find) = (VecDeque::from(from), manifest.index());
        let (mut traced, mut node_count) = (TracedRecords::default(), 0);
        while let Some(hash) = waiting.pop_front() {
            let Some((number, slot)) = find(&hash).filter(|it| !known.contains(it.0)) else {
                continue;
            };
            if slot.kind() == RecordKind::Node {
                if node_count == NODES_PER_CALL {
                    traced.links.push((pack, Part { hash, len_bytes: 0 }));
                    continue;
                }
                node_count += 1;
                let record = self.disk.record(pack, RecordKind::Node, &hash).await;
                let node = record.and_then(|record| LinkedNode::decode(&hash, &record).ok());
                for link in node.ok_or(VerifyError::Missing(pack))?.children() {
                    match link.pack == pack {
                        true => waiting.push_back(link.part.hash),
                        false => traced.links.push((link.pack, link.part)),
                    }
                }
            }
            known.insert(number);
            traced.records.insert(number);
            traced.size_bytes += slot.size_bytes();
        }
        Ok(traced)
    }

    /// Replaces this node's copy with one that lacks the records that it has been ordered to drop.
    /// If the remaining records are damaged, the copy is left for healing.
    pub(super) async fn prune(&self, pack: PackId) -> Result<()> {
        let Some(copy) =
            self.disk.copy(pack).filter(|it| !it.dropped().is_subset(&it.manifest.dropped()))
        else {
            return Ok(());
        };
        sleep(Duration::from_secs_f64(f64::from(copy.manifest.len_bytes) / REWRITE_BYTES_PER_S))
            .await;
        let (disk, old) = (self.disk.clone(), copy.clone());
        match spawn_blocking(move || disk.read_pruned(&old)).await? {
            Some(pruned) => self
                .disk
                .write_pruned(copy, pruned)
                .await
                .map_err(refusal)
                .map_err(StoreError::unavailable),
            None => Ok(()),
        }
    }

    /// The manifest of a pack as the catalog has it, even if its holders have yet to prune their copies.
    pub(super) async fn listed_manifest(&self, summary: &PackSummary) -> Option<PackManifest> {
        let (pack, dropped) = (self.cluster.learn_location(&summary.location), summary.dropped());
        let fits = |it: &PackManifest| is_as_listed(it, summary.digest, &dropped);
        if let Some(copy) = self.disk.copy(pack).filter(|copy| fits(&copy.manifest)) {
            return Some(copy.manifest.without(&dropped));
        }
        Some(self.cluster.manifest(pack, fits).await?.without(&dropped))
    }

    /// Whether this node's copy is missing records that the catalog expects it to have. That
    /// happens if the copy was pruned, the pack was then collected, and it has since been restored
    /// from other holders' archives.
    pub(super) async fn is_overpruned(&self, pack: PackId) -> bool {
        let dropped = self.disk.copy(pack).map(|it| it.dropped()).unwrap_or_default();
        if dropped.is_empty() {
            return false;
        }
        let listed = self.cluster.catalog.inspect(&[pack]).await.unwrap_or_default();
        listed.iter().any(|summary| !dropped.is_subset(&summary.dropped()))
    }
}
