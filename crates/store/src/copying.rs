//! Gives this node a whole copy of a pack, from whatever its own disk and the other holders have.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use kiln_disk::Verify;
use kiln_format::{Hash, Pack, PackManifest, RecordKind};
use kiln_objects::{
    Result, StoreError,
    cluster::{FetchFailure, Preference, WantedRecords},
    wire::{FetchMode, WritePackError},
};
use kiln_types::{NodeId, PackId};
use parking_lot::Mutex;

use super::{StoreNode, own_disk::refusal};

const RECORDS_PER_FETCH: usize = 16;
/// With one, the link would be idle while each reply is verified, and for a round trip.
const FETCHES_AT_ONCE: usize = 2;

impl StoreNode {
    /// Makes sure that this node has a sound copy, and that the catalog hears of it. It succeeds only
    /// if that copy has just been read from the disk. What it lacks is asked of `source` first.
    pub(super) async fn ensure_copy(
        self: Arc<Self>,
        pack: PackId,
        source: Option<NodeId>,
    ) -> Result<(), WritePackError> {
        let failed = |reason: &str| Err(WritePackError::Failed(reason.into()));
        if self.disk.health.has_failed() {
            return failed("its disk has failed, or hangs");
        }
        self.check(pack).await;
        if !self.disk.has_sound(pack) || self.is_overpruned(pack).await {
            let preference = source.map_or(Preference::Ranked, Preference::First);
            let whole = self.reassemble_from(pack, preference).await;
            let whole = whole.map_err(|error| WritePackError::Failed(error.to_string()))?;
            self.disk.write_pack(whole).await.map_err(refusal)?;
            self.check(pack).await;
        }
        self.report_copy(pack);
        if self.disk.has_sound(pack) { Ok(()) } else { failed("its copy cannot be read") }
    }

    /// Rebuilds a pack record by record, from this disk and from other holders. So two copies that
    /// are damaged in different places still give a complete pack.
    pub(super) async fn reassemble(self: Arc<Self>, pack: PackId) -> Result<Pack> {
        self.reassemble_from(pack, Preference::Ranked).await
    }

    async fn reassemble_from(&self, pack: PackId, preference: Preference) -> Result<Pack> {
        let missing = || StoreError::Unavailable(format!("no holder has all of pack {pack}"));
        let manifest = self.manifest(pack).await?.ok_or_else(missing)?;
        let data = Mutex::new(vec![0; manifest.len_bytes as usize]);
        let place = |hash: Hash, record: &[u8]| {
            if let Some(slot) = manifest.slot(&hash).filter(|it| it.range().len() == record.len()) {
                data.lock()[slot.range()].copy_from_slice(record);
            }
        };
        let gather = async |(kind, mut hashes): (RecordKind, Vec<Hash>)| {
            let mut own = self.disk.records(pack, kind, &hashes, Verify::Always).await.into_iter();
            hashes.retain(|&hash| own.next().flatten().map(|it| place(hash, &it)).is_none());
            if hashes.is_empty() {
                return Ok(());
            }
            let wanted = WantedRecords { pack, kind, hashes, mode: FetchMode::Direct, preference };
            self.cluster.fetch(wanted, |hash, record| place(hash, &record)).await
        };
        let fetches = Vec::from_iter(batches(&manifest).into_iter().map(gather));
        let fetched = stream::iter(fetches).buffer_unordered(FETCHES_AT_ONCE).try_collect().await;
        let () = fetched.map_err(|failure| match failure {
            FetchFailure::Lost(_) => missing(),
            FetchFailure::Failed(error) => error,
        })?;
        Pack::assemble(manifest, data.into_inner().into()).map_err(|_| missing())
    }

    async fn manifest(&self, pack: PackId) -> Result<Option<PackManifest>> {
        if let Some(summary) = self.cluster.catalog.inspect(&[pack]).await?.first() {
            return Ok(self.listed_manifest(summary).await);
        }
        if let Some(copy) = self.disk.copy(pack) {
            return Ok(Some(copy.manifest.clone()));
        }
        Ok(self.cluster.manifest(pack, |_| true).await)
    }
}

/// A pack's records, in batches of one kind that lie side by side, so that a holder reads each at once.
fn batches(manifest: &PackManifest) -> Vec<(RecordKind, Vec<Hash>)> {
    let mut slots = manifest.slots.clone();
    slots.sort_by_key(|slot| (slot.kind() == RecordKind::Node, slot.offset_bytes));
    let kinds = slots.chunk_by(|a, b| a.kind() == b.kind());
    let batches = kinds.flat_map(|it| it.chunks(RECORDS_PER_FETCH));
    batches.map(|it| (it[0].kind(), it.iter().map(|slot| slot.hash).collect())).collect()
}
