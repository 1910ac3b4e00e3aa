//! Puts objects into a cluster, and gets them out, from a process that is not a node.

mod block;
mod get;
mod layout;
mod put;
mod short;
mod source;
mod upload;

use std::{ops::Deref, sync::Arc, time::Duration};

use futures::future::try_join_all;
use kiln_catalog::{Command, Pin};
use kiln_net::Network;
use kiln_types::Handle;
pub use put::{Progress, Stored};
pub use short::ShortPack;
pub use source::Piece;
use tokio::sync::Semaphore;

use crate::{Reader, Shards, Tuning, cluster::Cluster, error::Result, read::Records};

/// Uploads and pinned objects have this many holders, where there are that many nodes.
const COPIES: u8 = 3;

/// The most that all of a client's uploads have on their way. Each copy is buffered again.
const SHIPPING_BYTES: usize = 64 << 20;

/// A cluster's objects. It dereferences to its [`Reader`], and must be used inside Tokio.
#[derive(Clone)]
pub struct Client {
    reader: Reader,
    shipping_room: Arc<Semaphore>,
}

impl Client {
    /// How long [`Self::new`]'s client waits for holders or the catalog.
    pub const PATIENCE_MS: u64 = 45_000;

    /// A client that works on the current runtime.
    pub fn new(network: Network, shards: Arc<dyn Shards>) -> Self {
        Self::with_patience_ms(network, shards, Self::PATIENCE_MS)
    }

    /// A client that waits this long for holders or the catalog before it fails.
    pub fn with_patience_ms(network: Network, shards: Arc<dyn Shards>, patience_ms: u64) -> Self {
        let (runtime, tuning) =
            (tokio::runtime::Handle::current(), Tuning { patience_ms, ..Tuning::default() });
        let cluster = Cluster::new(network, shards, runtime, tuning, None);
        Self {
            reader: Reader::new(Records::new(cluster, None)),
            shipping_room: Arc::new(Semaphore::new(SHIPPING_BYTES)),
        }
    }

    /// Keeps an object for at least `duration`, or until it is unpinned. Returns false if the
    /// cluster does not have it.
    pub async fn pin(&self, handle: Handle, duration: Option<Duration>) -> Result<bool> {
        let Some(object) = self.resolve(handle).await? else { return Ok(false) };
        let packs = Vec::from_iter(self.hinted_root(&object).map(|root| root.pack));
        let left_ms = duration.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
        let (cluster, catalog) = (self.cluster(), &self.cluster().catalog);
        let pin = Command::Pin { pin: Pin { handle, left_ms, packs }, user: None };
        catalog.write(catalog.shard_of(&handle.hash), pin).await?;
        // However long that took, a hold taken after it leaves no gap.
        let Some(pack) = cluster.hold_root(handle).await? else {
            return Ok(handle.len_bytes == 0 && handle.kind == kiln_types::Kind::Blob);
        };
        catalog.raise(vec![pack], COPIES).await.map(|()| true)
    }

    /// Ends this user's pin on an object, an upload's included. An operator ends everyone's.
    pub async fn unpin(&self, handle: Handle) -> Result<()> {
        let (catalog, unpin) = (&self.cluster().catalog, Command::Unpin { handle, user: None });
        catalog.write(catalog.shard_of(&handle.hash), unpin).await.map(drop)
    }

    /// Every pin.
    pub async fn pins(&self) -> Result<Vec<Pin>> {
        let catalog = &self.cluster().catalog;
        Ok(try_join_all(catalog.shards().map(|shard| catalog.pins(shard))).await?.concat())
    }
}

impl Deref for Client {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.reader
    }
}

fn local_error(path: &std::path::Path, error: impl std::fmt::Display) -> crate::StoreError {
    crate::StoreError::Local(format!("{}: {error}", path.display()))
}
