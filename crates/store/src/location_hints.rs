//! Tells the reader of a Merkle node which nodes hold its children, so that the reader need not ask
//! the catalog.
//!
//! All the packs of an upload are in one shard, whose leader would otherwise have to answer every
//! reader of every pack. `Cluster::holders` is not used for this, because it only grows and may
//! name former holders.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use kiln_catalog::Location;
use kiln_format::{PackManifest, RecentMap};
use kiln_objects::cluster::Cluster;
use kiln_types::{NodeRef, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

const FRESH_FOR: Duration = Duration::from_secs(30);
/// A listing with gaps is fetched again after this long. It may have been made before all of an
/// upload was reported.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(600);
/// If the catalog takes longer than this, the reply goes out without hints.
const MAX_WAIT: Duration = Duration::from_millis(500);

type Listing = Shared<BoxFuture<'static, Arc<HashMap<PackId, Vec<NodeRef>>>>>;

/// For each recently served pack: when the catalog was asked, and the holders of the packs that it
/// refers to.
pub(super) struct LocationHints(Mutex<RecentMap<PackId, (Instant, Listing)>>);

impl Default for LocationHints {
    fn default() -> Self {
        Self(Mutex::new(RecentMap::new(32)))
    }
}

impl LocationHints {
    /// The holders of `wanted`, which `pack` refers to, as far as they are known.
    pub async fn directions(
        &self,
        cluster: &Arc<Cluster>,
        pack: &PackManifest,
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
        PackManifest { id: pack, refs, .. }: &PackManifest,
        max_age: Duration,
    ) -> (Instant, Listing) {
        let mut listings = self.0.lock();
        if let Some(known) = listings.get(pack).filter(|(asked, _)| asked.elapsed() < max_age) {
            return known.clone();
        }
        let task = tokio::spawn(list(cluster.clone(), *pack, refs.clone()));
        let listing = task.map(|listing| Arc::new(listing.unwrap_or_default())).boxed().shared();
        listings.insert(*pack, (Instant::now(), listing)).clone()
    }
}

/// Asks the catalog for the holders of `refs`. One query to the pack's own shard covers the packs
/// of the same upload. A tree that was built from other objects also refers to packs in other
/// shards.
async fn list(
    cluster: Arc<Cluster>,
    pack: PackId,
    mut refs: Vec<PackId>,
) -> HashMap<PackId, Vec<NodeRef>> {
    let catalog = &cluster.catalog;
    refs.retain(|other| catalog.shard_of(&other.0) != catalog.shard_of(&pack.0));
    let (near, far) = tokio::join!(catalog.locate(pack), catalog.inspect(&refs));
    let far = far.unwrap_or_default().into_iter().map(|it| it.location);
    let holders = |it: Location| (it.pack, it.holders.iter().map(|it| it.node).collect());
    near.unwrap_or_default().into_iter().chain(far).map(holders).collect()
}
