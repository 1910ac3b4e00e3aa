//! Uploads objects that are already cut into records, as a backup has them.
//!
//! Each record is added once, however many objects share it, and all of them share packs.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use kiln_format::{BlobBuilder, Chunk, Chunker, Hash, Link, MerkleNode, Packer, Part};
use kiln_types::{Handle, Object, PackId};
use tokio::{task::JoinSet, time::Instant};

use super::{
    COPIES, REPORTED_WITHIN, StoreClient, expected_pack_count,
    source::UploadStep,
    upload::Upload,
    verify_links::{self, Deadlines},
};
use crate::{
    StoreError,
    error::Result,
    wire::{CommitUpload, PinLabel, VerifyError},
};

/// A part of an object, without the places of its children.
#[allow(missing_docs)]
pub enum Record {
    Chunk(Chunk),
    Node(MerkleNode),
}

/// Sends records to the cluster, each after its children.
pub struct RecordUpload {
    client: StoreClient,
    upload: Arc<Upload>,
    packer: Packer,
    shipping: JoinSet<Result<u64>>,
    upkeep: JoinSet<StoreError>,
    /// The packs of the records that have been flushed.
    stored: HashMap<Hash, PackId>,
    /// The others, whose packs may not have their ids yet.
    unflushed: HashMap<Hash, Link>,
    added_bytes: u64,
    /// What the cluster lacked, counted once for all its copies.
    pub sent_bytes: u64,
}

impl StoreClient {
    /// Begins an upload of records. They are held until it is dropped or [succeeded](RecordUpload::successor).
    pub async fn upload_records(&self) -> Result<RecordUpload> {
        let upload = Upload::new(self.cluster().clone(), self.small_uploads.clone());
        upload.learn_roster().await?;
        let mut upkeep = JoinSet::new();
        upkeep.spawn(upload.clone().stay_current());
        Ok(RecordUpload {
            client: self.clone(),
            packer: Packer::for_upload(upload.key, COPIES),
            upload,
            shipping: JoinSet::new(),
            upkeep,
            stored: HashMap::new(),
            unflushed: HashMap::new(),
            added_bytes: 0,
            sent_bytes: 0,
        })
    }
}

impl RecordUpload {
    /// An upload that holds nothing of this one's. If all that this has flushed `is_kept` by something
    /// else, it may link to that.
    pub async fn successor(&mut self, is_kept: bool) -> Result<Self> {
        let next = self.client.upload_records().await?;
        let stored = if is_kept { std::mem::take(&mut self.stored) } else { HashMap::new() };
        Ok(Self { stored, sent_bytes: self.sent_bytes, ..next })
    }

    /// Adds a few megabytes of records. Chunks that the cluster has are not sent again.
    pub async fn add(&mut self, records: Vec<Record>) -> Result<()> {
        let chunks = records.iter().filter_map(|record| match record {
            Record::Chunk(chunk) => Some(UploadStep::Chunk(chunk.clone())),
            Record::Node(_) => None,
        });
        let (_, found) = self.upload.clone().find_stored(chunks.collect()).await?;
        self.packer.avoid(self.upload.take_unlinkable());
        found.iter().for_each(|pack| self.packer.reuse(pack));
        for record in records {
            let link = match record {
                Record::Chunk(chunk) => self.packer.add_chunk(&chunk),
                Record::Node(node) => {
                    let pack = |it: Option<&Part>| {
                        it.map_or(Ok(PackId([0; 16])), |it| self.pack_of(&it.hash))
                    };
                    let packs = node.parts().map(pack).collect::<Result<_>>()?;
                    self.packer.add_node(node, packs)?
                }
            };
            self.unflushed.insert(link.part.hash, link);
        }
        self.ship().await
    }

    fn pack_of(&self, hash: &Hash) -> Result<PackId> {
        let pack = self.unflushed.get(hash).map(|it| &it.pack).or_else(|| self.stored.get(hash));
        pack.copied()
            .ok_or_else(|| StoreError::Invalid("a record was used before it was added".into()))
    }

    async fn ship(&mut self) -> Result<()> {
        self.upload.note_reused(self.packer.take_reused());
        for pack in self.packer.take_sealed() {
            let len_bytes = pack.data.len();
            let room = self.client.shipping_room.clone().acquire_many_owned(len_bytes as u32).await;
            let shipped = self.upload.clone().ship(pack, self.added_bytes);
            self.shipping.spawn(shipped.inspect(|_| drop(room)));
            self.added_bytes += len_bytes as u64;
        }
        while let Some(shipped) = self.shipping.try_join_next() {
            self.sent_bytes += shipped??;
        }
        self.upkeep.try_join_next().map_or(Ok(()), |error| Err(error?))
    }

    /// Returns once every record so far is on its holders.
    pub async fn flush(&mut self) -> Result<()> {
        self.packer.flush();
        self.ship().await?;
        while let Some(shipped) = self.shipping.join_next().await {
            self.sent_bytes += shipped??;
        }
        let settled = self.unflushed.drain().map(|(hash, it)| (hash, self.packer.settled(it).pack));
        self.stored.extend(settled);
        Ok(())
    }

    /// An object whose records have all been flushed.
    pub fn object(&self, handle: Handle) -> Result<Object> {
        Ok(self.client.cluster().hinted(handle, self.pack_of(&handle.hash)?))
    }

    /// Stores `bytes` as a blob, and flushes.
    pub async fn add_blob(&mut self, bytes: Bytes) -> Result<Object> {
        let (mut chunker, mut blob) = (Chunker::default(), BlobBuilder::default());
        for chunk in [chunker.push(&bytes), chunker.finish()].concat() {
            blob.push(&mut self.packer, &Chunk::new(chunk))?;
        }
        let blob = blob.finish(&mut self.packer)?;
        self.flush().await?;
        Ok(self.client.cluster().hinted(blob.handle(), self.packer.settled(blob).pack))
    }

    /// Waits until all that has been flushed is durable, and holds it afresh. Call it before committing
    /// a reference to any of that, and again after: a collection that began meanwhile sees only the hold.
    pub async fn secure(&self) -> Result<()> {
        self.upload.await_copies(Instant::now() + self.client.patience()).await?;
        self.upload.hold().await.map(drop)
    }

    /// Has a node check that all of an object is durable, hold it and make it findable. It is not pinned.
    /// One that has too many parts to check is left to be found by its hint.
    pub async fn commit(&self, object: &Object) -> Result<()> {
        let root = self.client.root(object).await?;
        let deadline = Instant::now() + self.client.patience();
        match self.commit_by(root, Deadlines { if_missing: deadline, otherwise: deadline }).await {
            Ok(()) | Err(VerifyError::TooLarge) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether the copy that an old object's hint leads to could be committed. This does not wait for
    /// holders to come back.
    pub async fn is_durable(&self, object: &Object) -> bool {
        let Some(root) = self.client.hinted_root(object) else { return false };
        let now = Instant::now();
        let deadlines = Deadlines { if_missing: now, otherwise: now + REPORTED_WITHIN };
        self.commit_by(root, deadlines).await.is_ok()
    }

    async fn commit_by(&self, root: Link, deadlines: Deadlines) -> Result<(), VerifyError> {
        let (cluster, handle, pack) = (self.client.cluster(), root.handle(), root.pack);
        let request = |_| CommitUpload { handle, pack, pin: None, label: PinLabel::default() };
        let (node_for, count) = (|turn| self.upload.any_node(turn), expected_pack_count(handle));
        verify_links::call_to_pin(cluster, node_for, (handle, None, request), count, deadlines)
            .await
    }
}
