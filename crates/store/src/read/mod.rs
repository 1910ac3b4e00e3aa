//! Reads objects by walking their Merkle trees, and touches only what it needs.

mod blob;
mod excerpts;
mod near;
mod records;
mod tree;

use std::sync::Arc;

use bytes::Bytes;
use kiln_format::{FormatError, Hash, Link, Linked, Recent, chunk_hash};
use kiln_types::{Handle, Home, Kind, Object, PackId};
use parking_lot::Mutex;
pub(crate) use records::{Records, Unsaved};

use crate::{
    StoreError,
    cluster::{Cluster, Gone},
    error::Result,
};

/// About 2 KB each.
const CACHED_NODES: usize = 7_000;

/// A leaf of long symlinks can take 270 KB, so few nodes above this size are kept.
const LARGE_NODE_BYTES: usize = 6 << 10;
const CACHED_LARGE_NODES: usize = 64;

/// By pack too: another stored copy of the same node has other links.
type Nodes = Mutex<Recent<(PackId, Hash), Arc<Linked>>>;

/// Reads objects, on a node or in a client.
#[derive(Clone)]
pub struct Reader {
    pub(crate) records: Arc<Records>,
    memory: Arc<Memory>,
}

struct Memory {
    nodes: Nodes,
    large_nodes: Nodes,
    streaks: Mutex<blob::Streaks>,
    excerpts: Arc<excerpts::Excerpts>,
}

impl Reader {
    pub(crate) fn new(records: Arc<Records>) -> Self {
        let memory = Memory {
            nodes: Recent::new(CACHED_NODES).into(),
            large_nodes: Recent::new(CACHED_LARGE_NODES).into(),
            streaks: Mutex::default(),
            excerpts: excerpts::Excerpts::new(records.clone()),
        };
        Self { records, memory: Arc::new(memory) }
    }

    pub(crate) fn cluster(&self) -> &Arc<Cluster> {
        &self.records.cluster
    }

    /// Runs `work`, which needs Tokio, on the store's runtime.
    pub(crate) async fn on_runtime<T, F>(&self, work: impl FnOnce(Arc<Cluster>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.cluster().runtime.spawn(work(self.cluster().clone())).await?
    }

    /// Finds an object by its handle alone, and holds it, so that it is not collected before the
    /// caller has made use of it.
    pub async fn resolve(&self, handle: Handle) -> Result<Option<Object>> {
        let empty = Object { handle, home: Home::Inline(Bytes::new()) };
        if handle.len_bytes == 0 && inline_bytes(&empty).is_some() {
            return Ok(Some(empty));
        }
        let pack = match self.cluster().held_root(handle) {
            Some(pack) => Some(pack),
            None => self.on_runtime(|it| async move { it.hold_root(handle).await }).await?,
        };
        Ok(pack.map(|pack| self.cluster().hinted(handle, pack)))
    }

    pub(crate) fn hinted_root(&self, object: &Object) -> Option<Link> {
        let Home::Pack { pack, holders } = &object.home else { return None };
        self.cluster().learn(*pack, holders.iter().copied());
        Some(Link::root(object.handle, *pack))
    }

    /// The object's root, by its hint if it has one.
    pub(crate) async fn root(&self, object: &Object) -> Result<Link> {
        let lost = StoreError::Lost { handle: object.handle };
        match self.hinted_root(object) {
            Some(root) => Ok(root),
            None => {
                self.resolve(object.handle).await?.and_then(|it| self.hinted_root(&it)).ok_or(lost)
            }
        }
    }

    /// Walks from the object's root. If that copy is lost, someone may have stored another.
    async fn walk<T, F>(&self, object: &Object, kind: Kind, walk: impl Fn(Link) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Gone>>,
    {
        let handle = object.handle;
        if handle.kind != kind {
            return Err(StoreError::Invalid(format!("{handle} is not a {kind:?}").to_lowercase()));
        }
        let first = self.root(object).await?;
        let mut outcome = walk(first).await;
        if matches!(outcome, Err(Gone::Lost)) {
            let mut packs = self.on_runtime(|it| async move { it.named(handle).await }).await?;
            packs.retain(|&pack| pack != first.pack);
            while let (Err(Gone::Lost), Some(pack)) = (outcome.as_ref().map(drop), packs.pop()) {
                outcome = walk(Link::root(handle, pack)).await;
            }
        }
        outcome.map_err(|gone| match gone {
            Gone::Lost => StoreError::Lost { handle },
            Gone::Failed(error) => error,
        })
    }

    fn cached_node(&self, link: &Link) -> Option<Arc<Linked>> {
        let find = |nodes: &Nodes| nodes.lock().get(&(link.pack, link.part.hash)).cloned();
        find(&self.memory.nodes).or_else(|| find(&self.memory.large_nodes))
    }

    async fn nodes(&self, links: &[Link]) -> Result<Vec<Arc<Linked>>, Gone> {
        let cached: Vec<_> = links.iter().map(|link| self.cached_node(link)).collect();
        let missing = links.iter().zip(&cached).filter(|(_, node)| node.is_none());
        let missing: Vec<_> = missing.map(|(link, _)| *link).collect();
        let mut records = self.records.get(&missing).await?.into_iter();
        let mut decode = |link: &Link| {
            let (record, memory) = (records.next().unwrap_or_default(), &self.memory);
            let node = Linked::decode(&link.part.hash, &record)?;
            let is_large = record.len() > LARGE_NODE_BYTES;
            let nodes = if is_large { &memory.large_nodes } else { &memory.nodes };
            Ok(nodes.lock().insert((link.pack, link.part.hash), Arc::new(node)).clone())
        };
        let admit = |(link, cached): (&Link, Option<_>)| {
            let node: Arc<Linked> = cached.map_or_else(|| decode(link), Ok)?;
            link.admit(&node).map(|()| node)
        };
        Ok(links.iter().zip(cached).map(admit).collect::<Result<_, FormatError>>()?)
    }
}

impl From<FormatError> for Gone {
    fn from(error: FormatError) -> Self {
        Self::Failed(error.into())
    }
}

/// The bytes that an object carries, if they are the true ones.
pub(crate) fn inline_bytes(object: &Object) -> Option<&Bytes> {
    let Home::Inline(bytes) = &object.home else { return None };
    (bytes.len() <= kiln_types::MAX_INLINE_BYTES && inline_handle(bytes) == object.handle)
        .then_some(bytes)
}

pub(crate) fn inline_handle(bytes: &[u8]) -> Handle {
    Handle { kind: Kind::Blob, len_bytes: bytes.len() as u64, hash: chunk_hash(bytes) }
}
