//! Lets a job take up another job's results, if they are as durable as a new result would be.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_catalog::{Added, Census, Holder};
use kiln_types::{Home, Object, PackId};
use tokio::time::{sleep, timeout};

use super::{Node, Store};
use crate::{cluster::facts, error::Result, read::inline_bytes};

/// Running the task again is better than waiting longer than these.
const MAX_WAIT: Duration = Duration::from_secs(3);
const MAX_ASKING: Duration = Duration::from_secs(1);

const ASKS_AT_ONCE: usize = 128;

/// Packs that have enough copies, each with those that it refers to.
type Durable = BTreeMap<PackId, Vec<PackId>>;

impl Store {
    /// Each object with fresh hints, if all that it refers to has enough copies on nodes that are
    /// up. It is then held, as by `resolve`. Any doubt or delay gives `None`.
    pub async fn take_up(&self, objects: &[Object]) -> Vec<Option<Object>> {
        let roots: BTreeSet<_> =
            objects.iter().filter_map(|it| Some(self.hinted_root(it)?.pack)).collect();
        let mut whole = Durable::new();
        if !roots.is_empty() {
            let node = self.node.clone();
            let check = self
                .on_runtime(|_| async move { Ok(timeout(MAX_WAIT, node.find_whole(roots)).await) });
            if let Ok(Ok(Ok(found))) = check.await {
                whole = found;
            }
        }
        let take = |object: &Object| match object.home {
            Home::Pack { pack, .. } => {
                whole.contains_key(&pack).then(|| self.cluster().hinted(object.handle, pack))
            }
            _ => inline_bytes(object).map(|_| object.clone()),
        };
        objects.iter().map(take).collect()
    }
}

impl Node {
    /// Holds `roots`, and finds the packs from them down that lead only to durable ones.
    async fn find_whole(self: Arc<Self>, roots: BTreeSet<PackId>) -> Result<Durable> {
        let catalog = &self.cluster.catalog;
        let mut layer: Vec<_> = roots.iter().copied().collect();
        let (up, _) = futures::try_join!(catalog.nodes_up(), catalog.hold(layer.clone()))?;
        let (census, mut seen, mut durable) = (Census::of(&up), roots, Durable::new());
        while !layer.is_empty() {
            let found = self.find_durable(&layer, &census).await?;
            layer = found.values().flatten().copied().filter(|&pack| seen.insert(pack)).collect();
            durable.extend(found);
        }
        loop {
            let is_broken = |refs: &Vec<_>| refs.iter().any(|pack| !durable.contains_key(pack));
            let broken: Vec<_> =
                durable.iter().filter(|it| is_broken(it.1)).map(|it| *it.0).collect();
            if broken.is_empty() {
                return Ok(durable);
            }
            broken.iter().for_each(|pack| _ = durable.remove(pack));
        }
    }

    async fn find_durable(&self, packs: &[PackId], census: &Census) -> Result<Durable> {
        let (cluster, mut durable) = (&self.cluster, Durable::new());
        for scanned in cluster.catalog.inspect(packs).await? {
            let pack = cluster.learn_location(&scanned.location);
            if census.is_durable(&scanned.location.holders, self.copies) {
                durable.insert(pack, scanned.refs);
            }
        }
        // The holders of a new pack may not have reported it yet.
        let doubtful: Vec<_> =
            packs.iter().copied().filter(|it| !durable.contains_key(it)).collect();
        let asks = stream::iter(doubtful).map(|pack| cluster.describe(pack, self.copies.into()));
        let answers: Vec<_> =
            asks.buffer_unordered(ASKS_AT_ONCE).take_until(sleep(MAX_ASKING)).collect().await;
        let mut news = Vec::new();
        for (manifest, holders) in answers.into_iter().flatten() {
            if census.is_durable(
                &holders.iter().copied().map(Holder::from).collect::<Vec<_>>(),
                self.copies,
            ) {
                news.push(Added { facts: facts(&manifest), holders, names: Vec::new() });
                durable.insert(manifest.id, manifest.refs);
            }
        }
        cluster.catalog.add(news).await?.iter().for_each(|collected| _ = durable.remove(collected));
        Ok(durable)
    }
}
