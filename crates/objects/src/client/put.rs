//! Uploads an object through a pipeline of bounded stages: cut, hash, find what the cluster has
//! already, pack the rest, and ship it.

use std::{
    io::{self, Read},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use kiln_format::{
    BlobBuilder, Chunk, FormatError, Link, Pack, Packer, RecordKind, RecordSlot, TreeBuilder,
};
use kiln_types::{Home, Item, Object, ObjectKind, TreeEntry};
use tokio::{
    sync::Semaphore,
    task::{JoinHandle, JoinSet, spawn_blocking},
};

use super::{
    COPIES, Piece, StoreClient,
    source::{self, Boundary, UploadBatch, UploadStep},
    upload::{Matched, Upload},
};
use crate::{StoreError, error::Result};

/// Each stage has at most this many batches of 4 MiB.
const STAGE_BATCHES: usize = 4;

/// How far an upload has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Bytes of files that have been read and hashed.
    pub read_bytes: u64,
    /// Bytes that the cluster lacked and that are now durable, counted once for all their copies.
    pub sent_bytes: u64,
}

/// A finished upload. It is durable, and pinned for a day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stored {
    /// What was stored.
    pub object: Object,
    /// As in [`Progress`].
    pub read_bytes: u64,
    /// As in [`Progress`].
    pub sent_bytes: u64,
}

impl StoreClient {
    /// Stores all that `bytes` yields, as a blob.
    pub async fn put_stream(
        &self,
        bytes: impl Read + Send + 'static,
        progress: impl Fn(Progress),
    ) -> Result<Stored> {
        let file =
            Piece::File { name: "the stream".into(), executable: false, bytes: Box::new(bytes) };
        self.put_items([Ok(file)].into_iter(), progress).await
    }

    /// Stores a blob that is in memory.
    pub async fn put_bytes(&self, bytes: Bytes) -> Result<Stored> {
        self.put_stream(io::Cursor::new(bytes), |_| {}).await
    }

    /// Stores a folder of objects that `put` or `resolve` returned, in any order.
    pub async fn put_tree(&self, mut entries: Vec<TreeEntry>) -> Result<Stored> {
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        let pieces = entries.into_iter().map(|TreeEntry { name, item }| match item {
            Item::File { object, executable } => Piece::Stored { name, executable, object },
            Item::Folder(object) => Piece::Stored { name, executable: false, object },
            Item::Symlink(to) => Piece::Symlink { name, to },
        });
        let start = [Piece::StartFolder { name: String::new() }].into_iter();
        self.put_items(start.chain(pieces).chain([Piece::EndFolder]).map(Ok), |_| {}).await
    }

    /// Stores a blob or a tree that need not exist anywhere whole.
    pub async fn put_items(
        &self,
        pieces: impl Iterator<Item = io::Result<Piece>> + Send + 'static,
        report: impl Fn(Progress),
    ) -> Result<Stored> {
        Ok(self.upload(pieces, self.cluster().tuning.patience(), report).await?.0)
    }

    /// Does the work of every put. Also returns a link to each file and folder, in the order in
    /// which they ended. `patience` is how long the last step waits for all the object's packs to
    /// have their copies.
    pub async fn upload(
        &self,
        pieces: impl Iterator<Item = io::Result<Piece>> + Send + 'static,
        patience: Duration,
        report: impl Fn(Progress),
    ) -> Result<(Stored, Vec<Link>)> {
        let upload = Upload::new(self.cluster().clone(), self.small_uploads.clone());
        let mut cut = source::cut(pieces);
        let hashed = stage(stream::poll_fn(move |cx| cut.poll_recv(cx)), |it| {
            spawn_blocking(|| Ok(hash(it)))
        });
        let finder = upload.clone();
        let matched = stage(hashed, move |batch| tokio::spawn(finder.clone().find_stored(batch)));
        let store = async {
            let Packed { root, links, mut progress, top } =
                pack_and_ship(&upload, &self.shipping_room, matched.boxed(), &report).await?;
            if let Some((pack, offset_bytes)) = top {
                if let Some(root) = upload.commit_stored(root, &self.label, patience).await? {
                    return Ok((root, vec![root], progress));
                }
                progress.sent_bytes += upload.clone().ship(pack, offset_bytes).await?;
                report(progress);
            }
            upload.commit(root, &self.label, patience).await.map(|()| (root, links, progress))
        };
        // This is spawned, so that holds are renewed however busy the caller's task is.
        let mut upkeep = JoinSet::new();
        upkeep.spawn(upload.clone().stay_current());
        let (root, links, progress) = tokio::select! {
            outcome = store => outcome?,
            Some(error) = upkeep.join_next() => return Err(error?),
        };
        Ok((
            Stored {
                object: self.cluster().hinted(root.handle(), root.pack),
                read_bytes: progress.read_bytes,
                sent_bytes: progress.sent_bytes,
            },
            links,
        ))
    }
}

/// Works on several items at once, and keeps their order.
fn stage<T, U: Send + 'static>(
    input: impl Stream<Item = Result<T>>,
    mut work: impl FnMut(T) -> JoinHandle<Result<U>>,
) -> impl Stream<Item = Result<U>> {
    input.map_ok(move |item| work(item).map(|outcome| outcome?)).try_buffered(STAGE_BATCHES)
}

fn hash(batch: UploadBatch<Bytes>) -> UploadBatch<Chunk> {
    batch.into_iter().map(|step| step.map(Chunk::new)).collect()
}

/// An upload that is ready to be committed, once its `top` is shipped.
struct Packed {
    root: Link,
    links: Vec<Link>,
    progress: Progress,
    /// The upper nodes of a blob whose chunks were all stored already. No hook leads to a pack of
    /// nodes, so the cluster may have those too.
    top: Option<(Pack, u64)>,
}

async fn pack_and_ship(
    upload: &Arc<Upload>,
    room: &Arc<Semaphore>,
    mut batches: stream::BoxStream<'static, Result<Matched>>,
    report: impl Fn(Progress),
) -> Result<Packed> {
    let mut assembler = Assembler::new(Packer::for_upload(upload.key, COPIES));
    let (mut progress, mut shipping) = (Progress::default(), JoinSet::new());
    let (mut is_ended, mut has_shipped, mut top) = (false, false, None);
    while !(is_ended && shipping.is_empty()) {
        let mut sealed = Vec::new();
        tokio::select! {
            biased;
            Some(shipped) = shipping.join_next() => progress.sent_bytes += shipped??,
            batch = batches.try_next(), if !is_ended => {
                is_ended = matches!(batch, Ok(None));
                assembler.packer.avoid(upload.take_unlinkable());
                sealed = assembler.add_batch(batch?)?;
                upload.note_reused(assembler.packer.take_reused());
                progress.read_bytes = assembler.read_bytes;
            }
        }
        if is_ended && !has_shipped && assembler.is_top_of_blob(&sealed) {
            top = sealed.pop();
        }
        has_shipped |= !sealed.is_empty();
        for (pack, offset_bytes) in sealed {
            let room = room.clone().acquire_many_owned(pack.data.len() as u32).await;
            shipping.spawn(upload.clone().ship(pack, offset_bytes).inspect(|_| drop(room)));
        }
        report(progress);
    }
    let unfinished = || StoreError::Invalid("the upload ended inside a folder".into());
    let Assembler { packer, root, finished, .. } = assembler;
    let links = finished.into_iter().map(|link| packer.settled(link)).collect();
    Ok(Packed { root: packer.settled(root.ok_or_else(unfinished)?), links, progress, top })
}

/// Builds the object's Merkle tree and packs from the upload's steps.
struct Assembler {
    packer: Packer,
    blob: BlobBuilder,
    folders: Vec<(String, TreeBuilder)>,
    /// Every file and folder so far.
    finished: Vec<Link>,
    root: Option<Link>,
    read_bytes: u64,
}

impl Assembler {
    fn new(packer: Packer) -> Self {
        Self {
            packer,
            blob: BlobBuilder::default(),
            folders: Vec::new(),
            finished: Vec::new(),
            root: None,
            read_bytes: 0,
        }
    }

    /// Returns the packs that the batch filled, each with how far into the upload its middle is.
    /// `None` ends the upload.
    fn add_batch(&mut self, batch: Option<Matched>) -> Result<Vec<(Pack, u64)>, FormatError> {
        let mut sealed = Vec::new();
        let mut take_sealed = |this: &mut Self| {
            let middle = |pack: &Pack| this.read_bytes.saturating_sub(pack.data.len() as u64 / 2);
            let packs = this.packer.take_sealed().into_iter().map(|pack| (middle(&pack), pack));
            sealed.extend(packs.map(|(offset_bytes, pack)| (pack, offset_bytes)));
        };
        if let Some((steps, stored)) = batch {
            stored.iter().for_each(|pack| self.packer.reuse(pack));
            for step in steps {
                self.read_bytes += self.add(step)?;
                take_sealed(self);
            }
        } else {
            self.packer.flush();
            take_sealed(self);
        }
        Ok(sealed)
    }

    fn is_top_of_blob(&self, sealed: &[(Pack, u64)]) -> bool {
        let is_node = |slot: &RecordSlot| slot.kind() == RecordKind::Node;
        self.root.is_some_and(|root| root.shape.kind == ObjectKind::Blob)
            && matches!(sealed, [(pack, _)] if pack.manifest.slots.iter().all(is_node))
    }

    /// Returns how many bytes of files the step had.
    fn add(&mut self, step: UploadStep<Chunk>) -> Result<u64, FormatError> {
        const STRAY: FormatError = FormatError::Malformed("a piece lies outside the root");
        const UNHINTED: FormatError = FormatError::Malformed("a stored piece was not resolved");
        let packer = &mut self.packer;
        match step {
            _ if self.root.is_some() => return Err(STRAY),
            UploadStep::Chunk(chunk) => {
                return self.blob.push(packer, &chunk).map(|()| chunk.bytes().len() as u64);
            }
            UploadStep::Boundary(Boundary::StartFolder { name }) => {
                self.folders.push((name, TreeBuilder::default()))
            }
            UploadStep::Boundary(Boundary::Symlink { name, to }) => {
                self.folders.last_mut().ok_or(STRAY)?.1.push_symlink(packer, name, to)?;
            }
            UploadStep::Boundary(Boundary::EndFile { name, executable }) => {
                let root = std::mem::take(&mut self.blob).finish(packer)?;
                self.add_finished(name, root, executable)?;
            }
            UploadStep::Boundary(Boundary::Stored { name, executable, object }) => {
                let Home::Pack { pack, .. } = object.home else { return Err(UNHINTED) };
                self.add_finished(name, Link::root(object.handle, pack), executable)?;
            }
            UploadStep::Boundary(Boundary::EndFolder) => {
                let (name, tree) = self.folders.pop().ok_or(STRAY)?;
                let root = tree.finish(packer)?;
                self.add_finished(name, root, false)?;
            }
        }
        Ok(0)
    }

    fn add_finished(
        &mut self,
        name: String,
        root: Link,
        executable: bool,
    ) -> Result<(), FormatError> {
        self.finished.push(root);
        match self.folders.last_mut() {
            Some((_, folder)) => folder.push(&mut self.packer, name, root, executable)?,
            None => self.root = Some(root),
        }
        Ok(())
    }
}
