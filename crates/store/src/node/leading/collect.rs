//! Shard 0's leader collects the packs that nothing refers to.
//!
//! Three rules keep it from racing with anyone, on any shard:
//! - Whoever takes a pack up first holds it, and then has a whole period to get it into a job or a
//!   pin. A pack is collected only if it has not been held since a period before the scan began.
//! - A pack is collected only after every pack that refers to it. So a hold on an object's root,
//!   which its own shard orders against the collection, protects all the rest.
//! - What was live in one scan is spared by the next, since a scan is not a snapshot.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream};
use kiln_catalog::{Command, Scanned};
use kiln_types::{Handle, Home, Object, PackId, ShardId};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{error::Result, node::Node, wire::Recheck};

const NUDGE_TIMEOUT: Duration = Duration::from_secs(2);
const NUDGE_PACKS: usize = 65_536;

pub(super) type Packs = HashMap<PackId, Scanned>;

/// Some objects' roots.
#[derive(Default)]
struct Roots {
    packs: HashSet<PackId>,
    /// Objects that came without a hint.
    handles: HashSet<Handle>,
}

/// What one scan found to be referred to.
#[derive(Clone)]
struct Live {
    needed: HashSet<PackId>,
    spare: HashSet<PackId>,
}

impl Node {
    pub(in crate::node) async fn collect_while_leading(
        self: Arc<Self>,
        mut leading: watch::Receiver<BTreeSet<ShardId>>,
    ) {
        let first = ShardId(0);
        while leading.wait_for(|shards| shards.contains(&first)).await.is_ok() {
            let deposed =
                async { leading.wait_for(|shards| !shards.contains(&first)).await.is_ok() };
            tokio::select! {
                Err(error) = self.collect_forever() => {
                    tracing::warn!(%error, "collection stopped, and will start again");
                    sleep(self.cluster.tuning.hold()).await;
                }
                true = deposed => {}
            }
        }
    }

    async fn collect_forever(&self) -> Result<()> {
        let (catalog, period) = (&self.cluster.catalog, self.cluster.tuning.hold());
        // The clock moves only after a wait, or each election would use up a period of every pin.
        let announce = Command::Announce { period_ms: period.as_millis() as u64 };
        try_join_all(catalog.shards().map(|it| catalog.write(it, announce.clone()))).await?;
        sleep(period).await;
        let (_, mut last_live) = self.scan().await?;
        loop {
            let since_ms =
                try_join_all(catalog.shards().map(|it| catalog.advance(it, period))).await?;
            sleep(period).await;
            let (mut packs, live) = self.scan().await?;
            let before = std::mem::replace(&mut last_live, live.clone());
            let since = |pack: &PackId| since_ms.get(usize::from(catalog.shard_of(&pack.0).0));
            let held = packs.iter().filter(|(pack, it)| Some(&it.held_ms) >= since(pack));
            let roots =
                held.map(|(&pack, _)| pack).chain(live.needed).chain(before.needed).collect();
            remove_reachable(&mut packs, roots);
            let mut spare = &live.spare | &before.spare;
            self.shed(&mut spare, &packs).await?;
            remove_reachable(&mut packs, Vec::from_iter(spare));
            break_cycles(&mut packs);
            self.sweep(packs, &since_ms).await?;
        }
    }

    /// Every pack, and those that jobs and pins refer to. Packs are read last, so that any pack that
    /// a job was seen to refer to is seen too, with its references.
    async fn scan(&self) -> Result<(Packs, Live)> {
        let catalog = &self.cluster.catalog;
        let (mut needed, mut spare, mut packs) = (Roots::default(), Roots::default(), Packs::new());
        for shard in catalog.shards() {
            for pin in catalog.pins(shard).await? {
                needed.handles.insert(pin.handle);
                needed.packs.extend(pin.packs);
            }
            let referred = catalog.live_objects(shard).await?;
            needed.add(referred.needed);
            spare.add(referred.spare);
        }
        for shard in catalog.shards() {
            packs.extend(catalog.scan(shard).await?.into_iter().map(|it| (it.location.pack, it)));
        }
        let live = Live { needed: needed.resolve(&packs), spare: spare.resolve(&packs) };
        Ok((packs, live))
    }

    /// Collects `garbage` from the top down. A pack that is held meanwhile stays, with all below it.
    async fn sweep(&self, mut garbage: Packs, since_ms: &[u64]) -> Result<()> {
        let mut referrer_counts: HashMap<_, _> =
            garbage.keys().map(|&pack| (pack, 0_usize)).collect();
        for pack in garbage.values().flat_map(|scanned| &scanned.refs) {
            referrer_counts.entry(*pack).and_modify(|count| *count += 1);
        }
        let mut layer: Vec<_> =
            referrer_counts.iter().filter(|it| *it.1 == 0).map(|it| *it.0).collect();
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        while !layer.is_empty() {
            let gone = self.cluster.catalog.collect(std::mem::take(&mut layer), since_ms).await?;
            for Scanned { location, refs, .. } in
                gone.iter().filter_map(|pack| garbage.remove(pack))
            {
                for holder in location.holders {
                    by_holder.entry(holder.node.address).or_default().push(location.pack);
                }
                for pack in refs {
                    let Some(count) = referrer_counts.get_mut(&pack) else { continue };
                    *count -= 1;
                    layer.extend((*count == 0).then_some(pack));
                }
            }
        }
        // A holder that misses this finds out at its next scrub.
        let nudge = |(holder, packs): (_, Vec<PackId>)| async move {
            for packs in packs.chunks(NUDGE_PACKS) {
                _ = timeout(NUDGE_TIMEOUT, self.cluster.call(holder, &Recheck(packs.to_vec())))
                    .await;
            }
        };
        stream::iter(by_holder).for_each_concurrent(32, nudge).await;
        Ok(())
    }
}

impl Roots {
    fn add(&mut self, objects: Vec<Object>) {
        for object in objects {
            match object.home {
                Home::Pack { pack, .. } => _ = self.packs.insert(pack),
                Home::Unknown => _ = self.handles.insert(object.handle),
                Home::Inline(_) => {}
            }
        }
    }

    fn resolve(mut self, packs: &Packs) -> HashSet<PackId> {
        self.packs.extend(named(packs, &self.handles));
        self.packs
    }
}

/// The packs that `handles` lead to.
fn named<'a>(packs: &'a Packs, handles: &'a HashSet<Handle>) -> impl Iterator<Item = PackId> + 'a {
    let names = packs.values().flat_map(|it| &it.names);
    let found: HashSet<_> = names.filter(|name| handles.contains(name)).collect();
    let is_named = move |it: &&Scanned| {
        let last_resorts = it.superseded.iter().filter(|name| !found.contains(name));
        it.names.iter().chain(last_resorts).any(|name| handles.contains(name))
    };
    packs.values().filter(is_named).map(|it| it.location.pack)
}

fn remove_reachable(packs: &mut Packs, mut roots: Vec<PackId>) {
    while let Some(pack) = roots.pop() {
        roots.extend(packs.remove(&pack).into_iter().flat_map(|scanned| scanned.refs));
    }
}

/// Only a hostile client's packs refer to each other. None of them would ever be the first to go.
fn break_cycles(garbage: &mut Packs) {
    let (mut seen, mut on_path) = (HashSet::new(), HashSet::new());
    // Each pack is visited on the way down, and again on the way up.
    let mut stack: Vec<_> = garbage.keys().map(|&pack| (pack, true)).collect();
    while let Some((pack, is_going_down)) = stack.pop() {
        if !is_going_down {
            on_path.remove(&pack);
        } else if let Some(scanned) = garbage.get_mut(&pack).filter(|_| seen.insert(pack)) {
            on_path.insert(pack);
            scanned.refs.retain(|other| !on_path.contains(other));
            stack.push((pack, false));
            stack.extend(scanned.refs.iter().map(|&other| (other, true)));
        }
    }
}
