//! Buffers what one attempt writes. Each pack is shipped to its holders as soon as it is full, and
//! the last ones when the attempt persists its objects.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    sync::{Arc, OnceLock, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_catalog::{PackFacts, PackPart, PackReport, Purpose, TaskTag};
use kiln_format::{
    BlobBuilder, Chunk, Chunker, FormatError, Hash, Link, Pack, Packer, TreeBuilder,
};
use kiln_objects::{
    Result, StoreError,
    cluster::facts,
    read::{UnsavedRecords, inline_bytes, inline_handle},
};
use kiln_types::{
    AttemptId, HoldEpoch, Home, Item, MAX_INLINE_BYTES, Object, ObjectKind, PackId, TreeEntry,
    WriterId,
};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    Lender, StoreNode, WriteTerms, earlier::Earlier, found::Found, restore::Cuts, ship::Shipped,
    waiting::WriteOwner,
};

/// A writer waits while more than this many of its packs are being shipped.
const MAX_SHIPPING: usize = 4;
const WRITE_STEP_BYTES: usize = 1 << 20;

pub(super) type Receipts = Shared<BoxFuture<'static, Result<Shipped>>>;

/// The write buffer of one attempt. Its objects can be read on this node at once, and are not
/// collected while any clone lives. Only objects that [`Scratch::persist`] has returned may be sent
/// to other nodes.
#[derive(Clone)]
pub struct Scratch(pub(super) Arc<ScratchInner>);

pub(super) struct ScratchInner {
    pub node: Arc<StoreNode>,
    pub writer: WriterId,
    owner: Arc<WriteOwner>,
    /// Whose quota it is charged to.
    pub user: Option<Arc<str>>,
    pub lender: OnceLock<Lender>,
    pub state: Mutex<ScratchState>,
    /// Notified when a pack has been sealed.
    pub cut: Notify,
    pub earlier: Earlier,
    /// The packs that a job may keep. It is locked while more are being admitted.
    pub admitted: Arc<tokio::sync::Mutex<BTreeSet<PackId>>>,
}

pub(super) struct ScratchState {
    pub packer: Packer,
    pub sealed: BTreeMap<PackId, Sealed>,
    pub found: Found,
    /// Sealed packs that may be on no disk yet, oldest first.
    shipping: VecDeque<(Pack, Receipts)>,
    is_listed: bool,
    /// The size of the sealed packs that have not been admitted.
    pub loose_bytes: u64,
    pub cuts: Cuts,
}

#[derive(Clone)]
pub(super) struct Sealed {
    pub facts: PackFacts,
    pub receipts: Receipts,
    /// A new pack starts out held, so this dates that hold.
    pub epoch: HoldEpoch,
}

/// The scratches that have been written to, or have found something.
#[derive(Default)]
pub(super) struct Scratches {
    all: Mutex<HashMap<WriterId, Weak<ScratchInner>>>,
    added: Notify,
}

impl Scratch {
    pub(super) fn new(node: Arc<StoreNode>, user: Option<Arc<str>>) -> Self {
        let mut seed = [0; 16];
        seed[..4].copy_from_slice(&node.id_start);
        rand::fill(&mut seed[4..12]);
        let packer = Packer::new(PackId(seed), 2);
        let state = ScratchState {
            packer,
            sealed: BTreeMap::new(),
            found: Found::default(),
            shipping: VecDeque::new(),
            is_listed: false,
            loose_bytes: 0,
            cuts: Cuts::default(),
        };
        Self(Arc::new(ScratchInner {
            node,
            owner: Arc::default(),
            user,
            lender: OnceLock::new(),
            writer: PackId(seed).writer(),
            state: Mutex::new(state),
            cut: Notify::new(),
            earlier: Earlier::default(),
            admitted: Arc::default(),
        }))
    }

    /// Another scratch for the same attempt, with packs of its own.
    pub fn sibling(&self) -> Self {
        let task = self.terms().task.map(|it| TaskTag(it.0.saturating_add(1)));
        let sibling = self.sibling_with(WriteTerms { task, ..self.terms() });
        sibling.0.earlier.inherit(&self.0.earlier);
        sibling
    }

    /// A sibling whose writes may pass the quota by its margin.
    pub fn beyond_quota(&self) -> Self {
        self.sibling_with(WriteTerms { task: None, may_use_margin: true, ..self.terms() })
    }

    fn sibling_with(&self, terms: WriteTerms) -> Self {
        let sibling = Self::new(self.0.node.clone(), self.0.user.clone());
        self.0.owner.attempt().into_iter().for_each(|attempt| sibling.set_attempt(attempt));
        sibling.set_terms(terms);
        sibling
    }

    /// What the ids of its packs start with, if it has stored any.
    pub fn writer_id(&self) -> Option<WriterId> {
        (!self.0.state.lock().sealed.is_empty()).then_some(self.0.writer)
    }

    /// Records which attempt writes here, so that status reports can say what that attempt waits
    /// for.
    pub fn set_attempt(&self, attempt: AttemptId) {
        self.0.owner.attempt.get_or_init(|| attempt);
    }

    /// Says how its writes count against its user's quota. Call this before the first.
    pub fn set_terms(&self, terms: WriteTerms) {
        self.0.owner.terms.get_or_init(|| terms);
    }

    /// Says what keeps the other writers' objects that it is given. Unless this is called, the caller
    /// answers for those.
    pub fn set_lender(&self, lender: Lender) {
        self.0.lender.get_or_init(|| lender);
    }

    /// From now on, a write for which there is no room fails at once.
    pub fn stop_waiting_for_room(&self) {
        self.0.owner.fails_when_full.store(true, Relaxed);
    }

    pub(super) fn terms(&self) -> WriteTerms {
        self.0.owner.terms()
    }

    pub(super) fn owner(&self) -> Weak<WriteOwner> {
        Arc::downgrade(&self.0.owner)
    }

    /// Whether any of its packs has been refused for its user's quota.
    pub fn is_over_quota(&self) -> bool {
        let is_refused =
            |receipts: &Receipts| matches!(receipts.peek(), Some(Err(StoreError::OverQuota(_))));
        self.0.state.lock().shipping.iter().any(|(_, receipts)| is_refused(receipts))
    }

    /// Roughly the memory that it holds for what has been written.
    pub fn memory_bytes(&self) -> u64 {
        let state = self.0.state.lock();
        let shipping_bytes: usize = state.shipping.iter().map(|it| it.0.data.len()).sum();
        (state.packer.memory_bytes() + shipping_bytes) as u64
    }

    /// Marks its packs to be archived instead of deleted when they are collected, like those of a
    /// reusable result. [`Store::adopt`](super::Store::adopt) restores them.
    pub async fn mark_reusable(&self) -> Result<()> {
        let packs = Vec::from_iter(self.0.state.lock().sealed.keys().copied());
        let user = self.0.user.clone().unwrap_or_else(|| kiln_types::FIRST_OPERATOR.into());
        let reader = &self.0.node.reader;
        reader.on_runtime(|it| async move { it.catalog.mark_reusable(packs, user).await }).await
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

    /// Starts a folder.
    pub fn tree_writer(&self) -> TreeWriter {
        TreeWriter { scratch: self.clone(), builder: TreeBuilder::default() }
    }

    /// Makes a folder of `entries`, which may come in any order.
    pub async fn make_tree(&self, mut entries: Vec<TreeEntry>) -> Result<Object> {
        entries.sort_by(|a, b| a.name.cmp(&b.name));
        let mut tree = self.tree_writer();
        tree.write(entries).await?;
        tree.finish().await
    }

    /// The same blob as an inline one, but with its bytes in a pack, as if it were large.
    pub async fn packed(&self, blob: &Object) -> Result<Object> {
        self.root(blob).await.map(unsaved_object)
    }

    /// Undoes [`Self::packed`], and leaves any other object alone. Returns whether it was one of those.
    pub async fn unpack(&self, blob: &mut Object) -> Result<bool> {
        let is_packed = matches!(blob.home, Home::Pack { pack, .. } if self.owns(pack));
        if is_packed {
            blob.home = Home::Inline(self.0.node.reader.read(blob, 0..u64::MAX).await?);
        }
        Ok(is_packed)
    }

    /// Returns a link to the object's root. An inline blob has none, so it is first written to a
    /// pack.
    pub(super) async fn root(&self, object: &Object) -> Result<Link> {
        let Some(bytes) = inline_bytes(object) else {
            return self.0.node.reader.root(object).await;
        };
        let (chunk, mut blob) = (Chunk::new(bytes.clone()), BlobBuilder::default());
        self.pack(|packer| blob.push(packer, &chunk).and_then(|()| blob.finish(packer))).await
    }

    pub(super) fn owns(&self, pack: PackId) -> bool {
        pack.writer() == self.0.writer
    }

    /// Waits if too many packs are being shipped, then adds records and ships any packs that they
    /// fill. Waiting first means that a guest that ignores errors cannot pile up refused packs in
    /// memory.
    pub(super) async fn pack<T>(
        &self,
        add: impl FnOnce(&mut Packer) -> Result<T, FormatError>,
    ) -> Result<T> {
        self.link_to_earlier().await?;
        let oldest = {
            let shipping = &self.0.state.lock().shipping;
            shipping.front().filter(|_| shipping.len() > MAX_SHIPPING).map(|it| it.1.clone())
        };
        if let Some(oldest) = oldest {
            oldest.await?;
        }
        let mut state = self.0.state.lock();
        self.list(&mut state);
        let added = add(&mut state.packer);
        if state.cuts.step() {
            state.packer.flush();
        }
        self.ship_sealed(&mut state, 2);
        Ok(added?)
    }

    /// Has its records found by this node's readers, and its holds renewed.
    pub(super) fn list(&self, state: &mut ScratchState) {
        if !std::mem::replace(&mut state.is_listed, true) {
            let scratches = &self.0.node.scratches;
            scratches.all.lock().insert(self.0.writer, Arc::downgrade(&self.0));
            scratches.added.notify_one();
        }
    }

    pub(super) fn ship_sealed(&self, state: &mut ScratchState, copies: u8) {
        state
            .shipping
            .retain(|(_, receipts)| !matches!(receipts.clone().now_or_never(), Some(Ok(_))));
        for mut pack in state.packer.take_sealed() {
            pack.manifest.copies = copies;
            let WriteTerms { task, may_use_margin, .. } = self.terms();
            let facts = PackFacts { writer: self.0.user.clone(), task, ..facts(&pack.manifest) };
            state.loose_bytes += u64::from(facts.size_bytes);
            let purpose = Purpose::Write { loose_bytes: state.loose_bytes, may_use_margin };
            let epoch = self.0.node.cluster.epoch();
            let receipts =
                self.0.node.ship_written(pack.clone(), facts.clone(), purpose, self.owner());
            let sealed = Sealed { facts, receipts: receipts.clone(), epoch };
            state.sealed.insert(pack.manifest.id, sealed);
            state.shipping.push_back((pack, receipts));
            self.0.cut.notify_waiters();
        }
    }
}

impl Drop for ScratchInner {
    fn drop(&mut self) {
        if self.state.get_mut().is_listed {
            self.node.scratches.all.lock().remove(&self.writer);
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

/// Writes one folder, a few entries at a time. After an error it must be dropped.
pub struct TreeWriter {
    scratch: Scratch,
    builder: TreeBuilder,
}

impl TreeWriter {
    /// Adds the next entries, in byte order of name. It waits only when replication has fallen behind.
    pub async fn write(&mut self, entries: impl IntoIterator<Item = TreeEntry>) -> Result<()> {
        let Self { scratch, builder } = self;
        for TreeEntry { name, item } in entries {
            let (object, kind, executable) = match item {
                Item::File { object, executable } => (object, ObjectKind::Blob, executable),
                Item::Folder(object) => (object, ObjectKind::Tree, false),
                Item::Symlink(to) => {
                    scratch.pack(|packer| builder.push_symlink(packer, name, to)).await?;
                    continue;
                }
            };
            if object.handle.kind != kind {
                return Err(StoreError::Invalid(format!("{name:?} cannot be {}", object.handle)));
            }
            let root = scratch.root(&object).await?;
            scratch.pack(|packer| builder.push(packer, name, root, executable)).await?;
        }
        Ok(())
    }

    /// Ends the folder.
    pub async fn finish(self) -> Result<Object> {
        self.scratch.pack(|packer| self.builder.finish(packer)).await.map(unsaved_object)
    }
}

impl UnsavedRecords for Scratches {
    fn record(&self, pack: PackId, hash: &Hash) -> Option<Bytes> {
        let scratch = self.all.lock().get(&pack.writer())?.clone();
        let scratch = scratch.upgrade()?;
        let state = scratch.state.lock();
        match state.shipping.iter().find(|(it, _)| it.manifest.id == pack) {
            Some((shipping, _)) => shipping.record(hash),
            None => state.packer.open_record(pack, hash),
        }
    }
}

impl StoreNode {
    /// Ships a task's pack if its writer's quota has room, and tells the catalog whose it is.
    fn ship_written(
        self: &Arc<Self>,
        pack: Pack,
        facts: PackFacts,
        purpose: Purpose,
        owner: Weak<WriteOwner>,
    ) -> Receipts {
        let this = self.clone();
        let task = self.cluster.runtime().spawn(async move {
            let mut has_asked = false;
            if let Some(user) = &facts.writer {
                has_asked = this.admit(user, (purpose, facts.size_bytes.into()), &owner).await?;
            }
            let shipped = this.ship_when_there_is_room(pack, owner).await?;
            if facts.writer.is_some() {
                this.inventory.report_soon(PackReport::unnamed(facts, shipped.holders.clone()));
            }
            // The next recount replaces what shard 0 has admitted, so it must find the pack.
            if has_asked {
                this.inventory.report_now();
            }
            Ok(shipped)
        });
        task.map(|outcome| outcome?).boxed().shared()
    }

    /// Starts to store a pack here and on partners.
    pub(super) fn ship(self: &Arc<Self>, pack: Pack, owner: Weak<WriteOwner>) -> Receipts {
        let this = self.clone();
        let ship = async move { this.ship_when_there_is_room(pack, owner).await };
        self.cluster.runtime().spawn(ship).map(|outcome| outcome?).boxed().shared()
    }

    /// Keeps what long attempts have written or found from being collected or pruned. If a renewal fails,
    /// `persist` detects the loss.
    pub(super) async fn renew_holds(self: Arc<Self>) {
        let period = self.cluster.tuning.hold() / 3;
        let mut problem = self.cluster.network.problems().after(Duration::ZERO);
        loop {
            if self.scratches.all.lock().is_empty() {
                problem.clear();
                self.scratches.added.notified().await;
            }
            tokio::time::sleep(period).await;
            let scratches: Vec<_> = self.scratches.all.lock().values().cloned().collect();
            let mut packs = Vec::new();
            for scratch in scratches.iter().filter_map(Weak::upgrade) {
                let state = scratch.state.lock();
                packs.extend(state.sealed.keys().map(|&it| (it, PackPart::All)));
                packs.extend(state.found.older_than(HoldEpoch(u64::MAX)));
            }
            let held = self.cluster.catalog.hold_parts(None, packs).await;
            problem.track("keeping running tasks' writes from being collected", &held);
        }
    }
}

pub(super) fn unsaved_object(root: Link) -> Object {
    Object { handle: root.handle(), home: Home::Pack { pack: root.pack, holders: Vec::new() } }
}
