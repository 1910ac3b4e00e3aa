//! Reads objects by walking their Merkle trees, fetching only the records that a read needs.
//!
//! `blob` and `tree` do the walks, and get each record from `records`, which finds the nearest
//! copy. `range_proofs` is a shortcut for short reads, and `ahead` is the read-ahead.

mod ahead;
mod blob;
mod hot;
mod near;
mod needs;
mod prefetch_counts;
mod range_proofs;
mod records;
mod tree;
mod unread;

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
};

pub use ahead::{MAX_WAITING_HINTS, ReadAhead};
use bytes::Bytes;
use kiln_format::{FormatError, Hash, Link, LinkedNode, RecentMap, chunk_hash};
use kiln_types::{Handle, Home, Object, ObjectKind, PackId};
use parking_lot::Mutex;
pub use records::{Records, UnsavedRecords};
use tokio::task::JoinSet;

use crate::{
    StoreError,
    cluster::{Cluster, FetchFailure},
    error::Result,
};

/// How many decoded Merkle nodes are cached. Each takes about 2 KB.
const CACHED_NODES: usize = 7_000;

/// A leaf of long symlinks can take 270 KB, so few nodes above this size are kept.
const LARGE_NODE_BYTES: usize = 6 << 10;
const CACHED_LARGE_NODES: usize = 64;
const REMEMBERED_STAND_INS: usize = 4096;
const REMEMBERED_TABLES: usize = 256;

/// A cache of decoded Merkle nodes. The key includes the pack, because another stored copy of the
/// same node has other links. Each node is kept with the link that it was first checked against.
type Nodes = Mutex<RecentMap<(PackId, Hash), (Link, Arc<LinkedNode>)>>;

/// Reads objects, on a node or in a client.
#[derive(Clone)]
pub struct Reader {
    /// Where it gets each record.
    pub records: Arc<Records>,
    memory: Arc<ReaderMemory>,
}

/// The in-memory state that all clones of a [`Reader`] share.
struct ReaderMemory {
    nodes: Nodes,
    large_nodes: Nodes,
    /// For each object whose hinted copy was lost, the pack of the copy that was last read instead.
    stand_ins: Mutex<RecentMap<Link, PackId>>,
    /// The folders that have been read through, and found to be tables of hard links.
    tables: Mutex<RecentMap<Hash, ()>>,
    ahead: ahead::Totals,
    range_proofs: Arc<range_proofs::RangeProofs>,
}

impl Reader {
    /// A reader with empty caches.
    pub fn new(records: Arc<Records>) -> Self {
        let memory = ReaderMemory {
            nodes: RecentMap::new(CACHED_NODES).into(),
            large_nodes: RecentMap::new(CACHED_LARGE_NODES).into(),
            stand_ins: RecentMap::new(REMEMBERED_STAND_INS).into(),
            tables: RecentMap::new(REMEMBERED_TABLES).into(),
            ahead: ahead::Totals::default(),
            range_proofs: range_proofs::RangeProofs::new(records.clone()),
        };
        Self { records, memory: Arc::new(memory) }
    }

    /// Its way to other processes.
    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.records.cluster
    }

    /// How many hints this node's attempts have had to drop.
    pub fn dropped_hints(&self) -> u64 {
        self.memory.ahead.dropped_hints.load(Relaxed)
    }

    /// Runs `work`, which needs Tokio, on the store's runtime.
    pub async fn on_runtime<T, F>(&self, work: impl FnOnce(Arc<Cluster>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.cluster().runtime().spawn(work(self.cluster().clone())).await?
    }

    /// Like [`Self::on_runtime`], but `work` ends with its caller. That is a must for whatever a
    /// user can ask for and then hang up on.
    pub async fn while_awaited<T, F>(&self, work: impl FnOnce(Arc<Cluster>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut task = JoinSet::new();
        task.spawn_on(work(self.cluster().clone()), self.cluster().runtime());
        task.join_next().await.expect("it has a task")?
    }

    /// Whether the cluster agrees that every holder is down of some pack that the object leads to.
    pub async fn is_stranded(&self, object: &Object) -> Result<bool> {
        let pack = self.root(object).await?.pack;
        self.while_awaited(|cluster| async move {
            let up =
                BTreeSet::from_iter(cluster.catalog.sources().await?.iter().map(|it| it.node.id));
            let (mut layer, mut seen) = (vec![pack], BTreeSet::from([pack]));
            while !layer.is_empty() {
                let found = cluster.catalog.inspect(&layer).await?;
                found.iter().for_each(|it| _ = cluster.learn_location(&it.location));
                if layer.iter().any(|&it| !cluster.holders(it).iter().any(|it| up.contains(&it.id)))
                {
                    return Ok(true);
                }
                layer = found
                    .into_iter()
                    .flat_map(|it| it.refs)
                    .filter(|&it| seen.insert(it))
                    .collect();
            }
            Ok(false)
        })
        .await
    }

    /// Those of `packs` for which the catalog lists no holder that is up.
    pub async fn stranded_among(&self, packs: Vec<PackId>) -> Result<BTreeSet<PackId>> {
        self.while_awaited(|cluster| async move {
            let (up, found) =
                futures::try_join!(cluster.catalog.sources(), cluster.catalog.inspect(&packs))?;
            let up = BTreeSet::from_iter(up.iter().map(|it| it.node.id));
            let mut stranded = BTreeSet::from_iter(packs);
            for location in found.into_iter().map(|it| it.location) {
                if location.holders.iter().any(|it| up.contains(&it.node.id)) {
                    stranded.remove(&location.pack);
                }
            }
            Ok(stranded)
        })
        .await
    }

    /// Finds an object by its handle alone, and holds it, so that it is not collected before the
    /// caller has made use of it.
    pub async fn resolve(&self, handle: Handle) -> Result<Option<Object>> {
        self.resolve_for(None, handle).await
    }

    /// Like [`Self::resolve`], but charges the hold to `user`.
    pub async fn resolve_for(&self, user: Option<&str>, handle: Handle) -> Result<Option<Object>> {
        let empty = Object { handle, home: Home::Inline(Bytes::new()) };
        if handle.len_bytes == 0 && inline_bytes(&empty).is_some() {
            return Ok(Some(empty));
        }
        let pack = match self.cluster().held_root(handle) {
            Some(pack) => Some(pack),
            None => {
                let user = user.map(str::to_owned);
                self.while_awaited(|it| async move { it.hold_root(user.as_deref(), handle).await })
                    .await?
            }
        };
        Ok(pack.map(|pack| self.cluster().hinted(handle, pack)))
    }

    /// The object's root, if its hint names a pack. The hint's holders are remembered.
    pub fn hinted_root(&self, object: &Object) -> Option<Link> {
        let Home::Pack { pack, holders } = &object.home else { return None };
        self.cluster().learn(*pack, holders.iter().copied());
        Some(Link::root(object.handle, *pack))
    }

    /// The object's root, by its hint if it has one.
    pub async fn root(&self, object: &Object) -> Result<Link> {
        let lost = StoreError::Lost { handle: object.handle };
        match self.hinted_root(object) {
            Some(root) => Ok(root),
            None => {
                self.resolve(object.handle).await?.and_then(|it| self.hinted_root(&it)).ok_or(lost)
            }
        }
    }

    /// Runs `walk` from the object's root. If that copy of the object is lost, it tries any others
    /// that the catalog lists.
    async fn walk<T, F>(
        &self,
        object: &Object,
        kind: ObjectKind,
        walk: impl Fn(Link) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T, FetchFailure>>,
    {
        let handle = object.handle;
        if handle.kind != kind {
            return Err(StoreError::Invalid(format!("{handle} is not a {kind:?}").to_lowercase()));
        }
        let first = self.root(object).await?;
        // Each search for a lost copy takes as long as the store's patience.
        let stand_in = self.memory.stand_ins.lock().get(&first).copied();
        if let Some(pack) = stand_in {
            match walk(Link::root(handle, pack)).await {
                Err(FetchFailure::Lost(_)) => _ = self.memory.stand_ins.lock().remove(&first),
                other => return other.map_err(|failure| self.explain(handle, failure)),
            }
        }
        let outcome = walk(first).await;
        if matches!(outcome, Err(FetchFailure::Lost(_))) {
            let mut packs = self.while_awaited(|it| async move { it.named(handle).await }).await?;
            packs.retain(|&pack| pack != first.pack);
            // Any one copy would do, so each that is lost is a cause. The hinted one is the likeliest
            // to be the reader's own job's, which can be computed again, so it is blamed last.
            while let Some(pack) = packs.pop() {
                match walk(Link::root(handle, pack)).await {
                    Err(FetchFailure::Lost(lost)) => self.cluster().missing.blame(handle, lost),
                    other => {
                        if other.is_ok() {
                            self.memory.stand_ins.lock().insert(first, pack);
                        }
                        return other.map_err(|failure| self.explain(handle, failure));
                    }
                }
            }
        }
        outcome.map_err(|failure| self.explain(handle, failure))
    }

    /// The pack of the copy that has been read in place of the one that `tree` hints at, if any.
    pub fn stand_in(&self, tree: &Object) -> Option<PackId> {
        let Home::Pack { pack, .. } = tree.home else { return None };
        self.memory.stand_ins.lock().peek(&Link::root(tree.handle, pack)).copied()
    }

    /// Undoes what [`Self::stand_in`] gives.
    pub fn forget_stand_in(&self, tree: &Object) {
        if let Home::Pack { pack, .. } = tree.home {
            self.memory.stand_ins.lock().remove(&Link::root(tree.handle, pack));
        }
    }

    fn cache_entry(&self, link: &Link) -> Option<(Link, Arc<LinkedNode>)> {
        let find = |nodes: &Nodes| nodes.lock().get(&(link.pack, link.part.hash)).cloned();
        find(&self.memory.nodes).or_else(|| find(&self.memory.large_nodes))
    }

    fn cached_node(&self, link: &Link) -> Option<Arc<LinkedNode>> {
        self.cache_entry(link).map(|(_, node)| node)
    }

    /// The node, if it is cached and has already been checked against `link`.
    fn admitted_node(&self, link: &Link) -> Option<Arc<LinkedNode>> {
        self.cache_entry(link).filter(|(known, _)| known == link).map(|(_, node)| node)
    }

    /// Gets and decodes the Merkle nodes that `links` lead to, and checks each against its link.
    async fn nodes(&self, links: &[Link]) -> Result<Vec<Arc<LinkedNode>>, FetchFailure> {
        let cached: Vec<_> = links.iter().map(|link| self.cached_node(link)).collect();
        let missing = links.iter().zip(&cached).filter(|(_, node)| node.is_none());
        let missing: Vec<_> = missing.map(|(link, _)| *link).collect();
        let mut records = self.records.get(&missing).await?.into_iter();
        let mut decode = |link: &Link| {
            let (record, memory) = (records.next().unwrap_or_default(), &self.memory);
            let node = LinkedNode::decode(&link.part.hash, &record)?;
            link.admit(&node)?;
            let is_large = record.len() > LARGE_NODE_BYTES;
            let nodes = if is_large { &memory.large_nodes } else { &memory.nodes };
            Ok(nodes.lock().insert((link.pack, link.part.hash), (*link, Arc::new(node))).1.clone())
        };
        let admit = |(link, cached): (&Link, Option<Arc<LinkedNode>>)| match cached {
            Some(node) => link.admit(&node).map(|()| node),
            None => decode(link),
        };
        Ok(links.iter().zip(cached).map(admit).collect::<Result<_, FormatError>>()?)
    }
}

impl From<FormatError> for FetchFailure {
    fn from(error: FormatError) -> Self {
        Self::Failed(error.into())
    }
}

/// The bytes that an object carries inline, if they match its handle.
pub fn inline_bytes(object: &Object) -> Option<&Bytes> {
    let Home::Inline(bytes) = &object.home else { return None };
    (bytes.len() <= kiln_types::MAX_INLINE_BYTES && inline_handle(bytes) == object.handle)
        .then_some(bytes)
}

/// A blob that carries its own bytes, however many. Only a log may be larger than other inline
/// blobs, since such a one can be read but not linked to.
pub fn inline_log(bytes: Bytes) -> Result<Object> {
    Ok(Object { handle: kiln_format::blob_handle(&bytes)?, home: Home::Inline(bytes) })
}

/// The bytes of a log that is larger than other inline blobs, if they match its handle.
pub fn inline_log_bytes(object: &Object) -> Option<&Bytes> {
    let Home::Inline(bytes) = &object.home else { return None };
    let sizes = kiln_types::MAX_INLINE_BYTES + 1..=kiln_types::MAX_INLINE_LOG_BYTES;
    (sizes.contains(&bytes.len()) && kiln_format::blob_handle(bytes) == Ok(object.handle))
        .then_some(bytes)
}

/// The handle of a blob that is small enough to carry its own bytes.
pub fn inline_handle(bytes: &[u8]) -> Handle {
    Handle { kind: ObjectKind::Blob, len_bytes: bytes.len() as u64, hash: chunk_hash(bytes) }
}
