//! What one attempt writes. Full packs are shipped as they fill, and the rest when it is persisted.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_catalog::PackFacts;
use kiln_format::{
    BlobBuilder, Chunk, Chunker, FormatError, Hash, Link, Pack, Packer, TreeBuilder,
};
use kiln_types::{Entry, Home, Item, Kind, MAX_INLINE_BYTES, NodeRef, Object, PackId};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::Node;
use crate::{
    StoreError,
    cluster::{Goal, Shipment, facts, ranked},
    error::Result,
    read::{Unsaved, inline_bytes, inline_handle},
    wire::Keep,
};

/// A writer waits once this many of its packs are on their way.
const MAX_SHIPPING: usize = 4;
/// Smaller packs all go to the first partner, over one connection. Larger ones share the others' disks.
const SPREAD_FROM_BYTES: usize = 1 << 20;
const WRITE_STEP_BYTES: usize = 1 << 20;

/// What the ids of one scratch's packs all start with.
type Prefix = [u8; 12];

pub(super) type Receipts = Shared<BoxFuture<'static, Result<Vec<NodeRef>>>>;

/// Where one attempt writes. What it holds can be read on this node at once, and is not collected
/// while any clone lives. Only what [`Scratch::persist`] returns may leave the node.
#[derive(Clone)]
pub struct Scratch(pub(super) Arc<Inner>);

pub(super) struct Inner {
    pub node: Arc<Node>,
    prefix: Prefix,
    pub state: Mutex<State>,
}

pub(super) struct State {
    pub packer: Packer,
    pub sealed: BTreeMap<PackId, Sealed>,
    /// Sealed packs that may be on no disk yet, oldest first.
    shipping: VecDeque<(Pack, Receipts)>,
    is_listed: bool,
}

#[derive(Clone)]
pub(super) struct Sealed {
    pub facts: PackFacts,
    pub at: Instant,
    pub receipts: Receipts,
}

/// The scratches that have been written to.
#[derive(Default)]
pub(super) struct Scratches {
    all: Mutex<HashMap<Prefix, Weak<Inner>>>,
    added: Notify,
}

impl Scratch {
    pub(super) fn new(node: Arc<Node>) -> Self {
        let mut seed = [0; 16];
        seed[..4].copy_from_slice(&node.id_start);
        rand::fill(&mut seed[4..12]);
        let packer = Packer::new(PackId(seed), 2);
        let state =
            State { packer, sealed: BTreeMap::new(), shipping: VecDeque::new(), is_listed: false };
        Self(Arc::new(Inner { node, prefix: prefix(PackId(seed)), state: Mutex::new(state) }))
    }

    /// Starts a blob.
    pub fn writer(&self) -> BlobWriter {
        BlobWriter {
            scratch: self.clone(),
            chunker: Chunker::default(),
            builder: BlobBuilder::default(),
            len_bytes: 0,
        }
    }

    /// Makes a folder of `entries`, which may come in any order.
    pub async fn make_tree(&self, mut entries: Vec<Entry>) -> Result<Object> {
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        let mut tree = TreeBuilder::default();
        for Entry { name, item } in entries {
            let (object, kind, executable) = match item {
                Item::File { object, executable } => (object, Kind::Blob, executable),
                Item::Folder(object) => (object, Kind::Tree, false),
                Item::Symlink(to) => {
                    self.pack(|packer| tree.push_symlink(packer, name, to)).await?;
                    continue;
                }
            };
            if object.handle.kind != kind {
                return Err(StoreError::Invalid(format!("{name:?} cannot be {}", object.handle)));
            }
            let root = self.root(&object).await?;
            self.pack(|packer| tree.push(packer, name, root, executable)).await?;
        }
        self.pack(|packer| tree.finish(packer)).await.map(unsaved_object)
    }

    /// The object's root, for which an inline blob has to be put in a pack.
    pub(super) async fn root(&self, object: &Object) -> Result<Link> {
        let Some(bytes) = inline_bytes(object) else {
            return self.0.node.reader.root(object).await;
        };
        let (chunk, mut blob) = (Chunk::new(bytes.clone()), BlobBuilder::default());
        self.pack(|packer| blob.push(packer, &chunk).and_then(|()| blob.finish(packer))).await
    }

    pub(super) fn owns(&self, pack: PackId) -> bool {
        prefix(pack) == self.0.prefix
    }

    /// Waits if too many packs are on their way, then adds records and ships the packs that they
    /// fill. In that order, a guest that ignores errors cannot pile up packs that were refused.
    async fn pack<T>(&self, add: impl FnOnce(&mut Packer) -> Result<T, FormatError>) -> Result<T> {
        let oldest = {
            let shipping = &self.0.state.lock().shipping;
            shipping.front().filter(|_| shipping.len() > MAX_SHIPPING).map(|it| it.1.clone())
        };
        if let Some(oldest) = oldest {
            oldest.await?;
        }
        let mut state = self.0.state.lock();
        if !std::mem::replace(&mut state.is_listed, true) {
            let scratches = &self.0.node.scratches;
            scratches.all.lock().insert(self.0.prefix, Arc::downgrade(&self.0));
            scratches.added.notify_one();
        }
        let added = add(&mut state.packer);
        self.ship_sealed(&mut state, 2);
        Ok(added?)
    }

    pub(super) fn ship_sealed(&self, state: &mut State, copies: u8) {
        state
            .shipping
            .retain(|(_, receipts)| !matches!(receipts.clone().now_or_never(), Some(Ok(_))));
        for mut pack in state.packer.take_sealed() {
            pack.manifest.copies = copies;
            let receipts = self.0.node.ship(std::future::ready(Ok(pack.clone())));
            let sealed = Sealed {
                facts: facts(&pack.manifest),
                at: Instant::now(),
                receipts: receipts.clone(),
            };
            state.sealed.insert(pack.manifest.id, sealed);
            state.shipping.push_back((pack, receipts));
        }
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        if self.state.get_mut().is_listed {
            self.node.scratches.all.lock().remove(&self.prefix);
        }
    }
}

/// Writes one blob as a stream. After an error it must be dropped.
pub struct BlobWriter {
    scratch: Scratch,
    chunker: Chunker,
    builder: BlobBuilder,
    len_bytes: u64,
}

impl BlobWriter {
    /// Adds the next bytes. It waits only when replication has fallen behind.
    pub async fn write(&mut self, bytes: &[u8]) -> Result<()> {
        for step in bytes.chunks(WRITE_STEP_BYTES) {
            self.len_bytes += step.len() as u64;
            let chunks = self.chunker.push(step);
            self.add(chunks).await?;
        }
        Ok(())
    }

    /// Ends the blob.
    pub async fn finish(mut self) -> Result<Object> {
        let chunks = std::mem::take(&mut self.chunker).finish();
        if let ([only], true) = (&chunks[..], self.len_bytes <= MAX_INLINE_BYTES as u64) {
            return Ok(Object { handle: inline_handle(only), home: Home::Inline(only.clone()) });
        }
        self.add(chunks).await?;
        self.scratch.pack(|packer| self.builder.finish(packer)).await.map(unsaved_object)
    }

    async fn add(&mut self, chunks: Vec<Bytes>) -> Result<()> {
        for chunk in chunks.into_iter().map(Chunk::new) {
            self.scratch.pack(|packer| self.builder.push(packer, &chunk)).await?;
        }
        Ok(())
    }
}

impl Unsaved for Scratches {
    fn record(&self, pack: PackId, hash: &Hash) -> Option<Bytes> {
        let scratch = self.all.lock().get(&prefix(pack))?.clone();
        let scratch = scratch.upgrade()?;
        let state = scratch.state.lock();
        match state.shipping.iter().find(|(it, _)| it.manifest.id == pack) {
            Some((shipping, _)) => shipping.record(hash),
            None => state.packer.open_record(pack, hash),
        }
    }
}

impl Node {
    /// Starts to store a pack here and on partners.
    pub(super) fn ship(
        self: &Arc<Self>,
        pack: impl Future<Output = Result<Pack>> + Send + 'static,
    ) -> Receipts {
        let this = self.clone();
        let task = self.cluster.runtime.spawn(async move {
            let (pack, partners) = (pack.await?, this.partners.borrow().clone());
            let mut preferred = match pack.data.len() < SPREAD_FROM_BYTES {
                true => partners.iter().collect(),
                false => ranked(pack.manifest.id, &partners),
            };
            preferred.retain(|partner| partner.node.id != this.me.node.id);
            preferred.splice(..0, this.check_open().is_ok().then_some(&this.me));
            let goal = Goal { least: this.copies.into(), is_patient: false };
            Shipment::new(
                &this.cluster,
                Some((this.me.node, &this.disk)),
                Keep { pack, key: None },
                goal,
            )
            .run(preferred)
            .await
        });
        task.map(|outcome| outcome?).boxed().shared()
    }

    /// Keeps the packs of long attempts from being collected. If it fails, `persist` finds out.
    pub(super) async fn renew_holds(self: Arc<Self>) {
        let period = self.cluster.tuning.hold() / 3;
        loop {
            if self.scratches.all.lock().is_empty() {
                self.scratches.added.notified().await;
            }
            tokio::time::sleep(period).await;
            let scratches: Vec<_> = self.scratches.all.lock().values().cloned().collect();
            let mut packs = Vec::new();
            for scratch in scratches.iter().filter_map(Weak::upgrade) {
                packs.extend(scratch.state.lock().sealed.keys());
            }
            _ = self.cluster.catalog.hold(packs).await;
        }
    }
}

fn prefix(pack: PackId) -> Prefix {
    std::array::from_fn(|index| pack.0[index])
}

fn unsaved_object(root: Link) -> Object {
    Object { handle: root.handle(), home: Home::Pack { pack: root.pack, holders: Vec::new() } }
}
