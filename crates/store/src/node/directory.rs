//! Tells a reader of a Merkle node where its children are, so that it need not ask the catalog.
//!
//! All of an upload is in one shard, whose leader would otherwise answer every reader of every pack.
//! What `Cluster::holders` remembers will not do here: it only grows, and may name former holders.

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
/// A listing has gaps if it was made before all of an upload was reported.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(600);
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
        wanted: &[PackId],
    ) -> Vec<(PackId, Vec<NodeRef>)> {
        let mut found = Vec::new();
        for max_age in [FRESH_FOR, ASK_AGAIN_AFTER] {
            let (asked, listing) = self.listing(cluster, pack, max_age);
            let listing = timeout_at(asked + MAX_WAIT, listing).await.unwrap_or_default();
            found = wanted.iter().filter_map(|it| Some((*it, listing.get(it)?.clone()))).collect();
            if found.len() == wanted.len() {
                break;
            }
        }
        found
    }

    fn listing(
        &self,
        cluster: &Arc<Cluster>,
        pack: PackId,
        max_age: Duration,
    ) -> (Instant, Listing) {
        let mut listings = self.0.lock();
        if let Some(known) = listings.get(&pack).filter(|(asked, _)| asked.elapsed() < max_age) {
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
