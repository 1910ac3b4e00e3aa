//! Tells a reader of a Merkle node where its children are, so that it need not ask the catalog.
//!
//! All of an upload is in one shard, whose leader would otherwise answer every reader of every pack.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_format::Recent;
use kiln_types::{NodeRef, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::cluster::Cluster;

const FRESH_FOR: Duration = Duration::from_secs(30);
/// Readers do without directions that take longer.
const MAX_WAIT: Duration = Duration::from_millis(500);

type Listing = Shared<BoxFuture<'static, Arc<HashMap<PackId, Vec<NodeRef>>>>>;

/// For each pack lately served, the holders of those that it refers to, and when that was asked.
pub(super) struct Directory(Mutex<Recent<PackId, (Instant, Listing)>>);

impl Default for Directory {
    fn default() -> Self {
        Self(Mutex::new(Recent::new(32)))
    }
}

impl Directory {
    /// The holders of `wanted`, which `pack` refers to, as far as they are known.
    pub async fn directions(
        &self,
        cluster: &Arc<Cluster>,
        pack: PackId,
        wanted: impl IntoIterator<Item = PackId>,
    ) -> Vec<(PackId, Vec<NodeRef>)> {
        let (asked, listing) = self.listing(cluster, pack);
        let listing = timeout_at(asked + MAX_WAIT, listing).await.unwrap_or_default();
        wanted.into_iter().filter_map(|it| Some((it, listing.get(&it)?.clone()))).collect()
    }

    fn listing(&self, cluster: &Arc<Cluster>, pack: PackId) -> (Instant, Listing) {
        let mut listings = self.0.lock();
        if let Some(known) = listings.get(&pack).filter(|(asked, _)| asked.elapsed() < FRESH_FOR) {
            return known.clone();
        }
        let cluster = cluster.clone();
        let task = tokio::spawn(async move {
            let found = cluster.catalog.locate(pack).await.unwrap_or_default().into_iter();
            found.map(|it| (it.pack, it.holders.iter().map(|it| it.node).collect())).collect()
        });
        let listing = task.map(|listing| Arc::new(listing.unwrap_or_default())).boxed().shared();
        listings.insert(pack, (Instant::now(), listing)).clone()
    }
}
