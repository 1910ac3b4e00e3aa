//! The garbage collector, which runs on shard 0's leader and deletes the packs that nothing refers
//! to.
//!
//! Three rules keep it from racing with a new reference, on any shard:
//! - Anyone who starts to use a pack first holds it, and then has a whole period to get it into a
//!   job or a pin. A pack is collected only if it has not been held since a period before the scan
//!   began. A reference that comes later than that is refused (`store/epochs.rs`).
//! - A pack is collected only after every pack that refers to it. So a hold on an object's root,
//!   which the root's shard orders against the collection, protects the rest of the object.
//! - A pack that was live in one scan also survives the next, since a scan is not a snapshot.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join3, try_join, try_join_all},
    stream,
};
use kiln_catalog::PackSummary;
use kiln_net::{Call, Problem};
use kiln_objects::Result;
use kiln_types::{PackId, ShardId};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::roots::{Packs, Referrers, Roots, scan_packs};
use crate::{StoreNode, wire::Retire};

const NOTIFY_TIMEOUT: Duration = Duration::from_secs(2);
const PACKS_PER_NOTICE: usize = 65_536;
/// Each layer of references costs a commit, and anyone can build a long chain of packs. So past this
/// many layers a sweep keeps to their order only for a quarter of a period.
const UNTIMED_LAYERS: usize = 16;

/// What one scan found to be referred to.
#[derive(Clone)]
struct LivePacks {
    needed: HashSet<PackId>,
    spare: HashSet<PackId>,
}

impl StoreNode {
    pub(crate) async fn collect_while_leading(
        self: Arc<Self>,
        mut leading: watch::Receiver<BTreeSet<ShardId>>,
    ) {
        let first = ShardId(0);
        let mut problem = self.cluster.network.problems().after(Duration::ZERO);
        while leading.wait_for(|shards| shards.contains(&first)).await.is_ok() {
            let lost_leadership =
                async { leading.wait_for(|shards| !shards.contains(&first)).await.is_ok() };
            let collect = async {
                loop {
                    let outcome = self.collect_forever(&mut problem).await;
                    problem.track("collecting garbage", &outcome);
                    sleep(self.cluster.tuning.hold()).await;
                }
            };
            tokio::select! {
                _ = join3(collect, self.compact_forever(), self.recount_when_wanted()) => {}
                true = lost_leadership => {}
            }
            problem.clear();
            *self.shares.lock() = None;
        }
    }

    async fn collect_forever(&self, problem: &mut Problem) -> Result<()> {
        let (catalog, period) = (&self.cluster.catalog, self.cluster.tuning.hold());
        // The catalog's clock advances only after a full wait. Otherwise each election would use up
        // one period of every timed pin.
        let mut since_ms =
            try_join_all(catalog.shards().map(|it| catalog.tick(it, period, None))).await?;
        sleep(period).await;
        let (_, mut last_live, _) = self.scan().await?;
        loop {
            let advance = |(shard, from_ms)| catalog.tick(shard, period, Some(from_ms));
            since_ms = try_join_all(catalog.shards().zip(since_ms).map(advance)).await?;
            let ((), round) =
                try_join(self.outwait_holds(period), self.begin_periodic_recount()).await?;
            let (mut packs, live, roots) = self.scan().await?;
            let before = std::mem::replace(&mut last_live, live.clone());
            let held = self.held_since(&packs, &since_ms);
            let kept = held.into_iter().chain(live.needed).chain(before.needed).collect();
            let recount = self.recount(&roots, &mut packs, kept);
            let lost = roots.lost;
            let mut spare = &live.spare | &before.spare;
            self.evict(&mut spare, &packs).await?;
            remove_reachable(&mut packs, Vec::from_iter(spare));
            self.break_cycles(&mut packs, &since_ms).await?;
            self.sweep(packs, &since_ms).await?;
            self.end_recount(round, recount).await?;
            match lost {
                Some(lost) => problem.report(lost),
                None => problem.clear(),
            }
        }
    }

    /// The packs that have been held since their shards' clocks had these readings.
    pub(super) fn held_since(&self, packs: &Packs, since_ms: &[u64]) -> Vec<PackId> {
        let since =
            |pack: &PackId| since_ms.get(usize::from(self.cluster.catalog.shard_of(&pack.0).0));
        let held = packs.iter().filter(|(pack, it)| Some(&it.held_ms) >= since(pack));
        held.map(|(&pack, _)| pack).collect()
    }

    /// Reads every pack, and finds those that jobs and pins refer to.
    async fn scan(&self) -> Result<(Packs, LivePacks, Roots)> {
        let (catalog, mut referrers) = (&self.cluster.catalog, Referrers::default());
        referrers.read(catalog).await?;
        let mut packs = scan_packs(catalog).await?;
        self.mark_reusable(std::mem::take(&mut referrers.reusable), &mut packs).await?;
        let roots = referrers.resolve(&packs);
        let needed = roots.needed.iter().flat_map(|(_, links)| links).map(|it| it.pack);
        let spare = roots.spare.iter().map(|it| it.pack);
        let live = LivePacks {
            needed: needed.chain(roots.maybe_needed.iter().copied()).collect(),
            spare: spare.chain(roots.maybe_spare.iter().copied()).collect(),
        };
        Ok((packs, live, roots))
    }

    /// Marks every pack reachable from `roots` as part of a reusable result, in `packs` and in the
    /// catalog.
    async fn mark_reusable(
        &self,
        roots: Vec<(Arc<str>, Vec<PackId>)>,
        packs: &mut Packs,
    ) -> Result<()> {
        let (mut seen, mut by_user) = (HashSet::new(), BTreeMap::<_, Vec<_>>::new());
        for (user, mut unvisited) in roots {
            while let Some(pack) = unvisited.pop() {
                let Some(summary) = packs.get_mut(&pack).filter(|_| seen.insert(pack)) else {
                    continue;
                };
                unvisited.extend(&summary.refs);
                if summary.reused_by.is_none() {
                    summary.reused_by = Some(user.clone());
                    by_user.entry(user.clone()).or_default().push(pack);
                }
            }
        }
        for (user, packs) in by_user {
            self.cluster.catalog.mark_reusable(packs, user).await?;
        }
        Ok(())
    }

    /// Removes the references that close a cycle, since `sweep` would never find a pack in a cycle
    /// to start with. Only a hostile client can create such packs.
    ///
    /// A hold on a root then no longer protects the rest of its object. Only a lookup by name relies
    /// on that, so the garbage first loses its names. A pack that has been held meanwhile keeps
    /// them, and stays with all that it refers to.
    async fn break_cycles(&self, garbage: &mut Packs, since_ms: &[u64]) -> Result<()> {
        let closing = references_closing_cycles(garbage);
        if closing.is_empty() {
            return Ok(());
        }
        let named = garbage.iter().filter(|(_, it)| it.names.len() + it.superseded.len() > 0);
        let named = named.map(|(&pack, _)| pack).collect();
        remove_reachable(garbage, self.cluster.catalog.unname(named, since_ms).await?);
        for (pack, other) in closing {
            if let Some(summary) = garbage.get_mut(&pack) {
                summary.refs.retain(|&it| it != other);
            }
        }
        Ok(())
    }

    /// Returns the garbage that may be collected in any order, for the reason that `break_cycles`
    /// gives.
    async fn unname_all(&self, garbage: &mut Packs, since_ms: &[u64]) -> Result<Vec<PackId>> {
        let held = self.cluster.catalog.unname(garbage.keys().copied().collect(), since_ms).await?;
        remove_reachable(garbage, held);
        Ok(garbage.keys().copied().collect())
    }

    /// Collects `garbage`, referrers first. A pack that is held meanwhile survives, along with
    /// every pack that it refers to.
    async fn sweep(&self, mut garbage: Packs, since_ms: &[u64]) -> Result<()> {
        let mut referrer_counts: HashMap<_, _> =
            garbage.keys().map(|&pack| (pack, 0_usize)).collect();
        for pack in garbage.values().flat_map(|summary| &summary.refs) {
            referrer_counts.entry(*pack).and_modify(|count| *count += 1);
        }
        let mut layer: Vec<_> =
            referrer_counts.iter().filter(|it| *it.1 == 0).map(|it| *it.0).collect();
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        let (deadline, mut depth) = (Instant::now() + self.cluster.tuning.hold() / 4, 0);
        while !layer.is_empty() {
            depth += 1;
            if depth > UNTIMED_LAYERS && Instant::now() > deadline {
                layer = self.unname_all(&mut garbage, since_ms).await?;
                referrer_counts.clear();
            }
            let gone = self.cluster.catalog.collect(std::mem::take(&mut layer), since_ms).await?;
            let gone =
                Vec::from_iter(gone.iter().filter_map(|pack| garbage.remove(pack)).map(|it| *it));
            self.note_archived(&gone).await;
            for PackSummary { location, refs, reused_by, .. } in gone {
                for holder in location.holders {
                    let retired = (location.pack, reused_by.clone());
                    by_holder.entry(holder.node.address).or_default().push(retired);
                }
                for pack in refs {
                    let Some(count) = referrer_counts.get_mut(&pack) else { continue };
                    *count -= 1;
                    if *count == 0 {
                        layer.push(pack);
                    }
                }
            }
        }
        // A holder that misses this call deletes the packs later, instead of archiving them.
        self.notify_holders(by_holder, Retire).await;
        Ok(())
    }

    /// Tells each holder of changes to its packs. One that misses this finds out at its next scrub.
    pub(super) async fn notify_holders<T: Clone, C: Call>(
        &self,
        by_holder: BTreeMap<SocketAddr, Vec<T>>,
        call: fn(Vec<T>) -> C,
    ) {
        let notify_holders = |(holder, packs): (_, Vec<T>)| async move {
            for packs in packs.chunks(PACKS_PER_NOTICE) {
                _ = timeout(NOTIFY_TIMEOUT, self.cluster.call(holder, &call(packs.to_vec()))).await;
            }
        };
        stream::iter(by_holder).for_each_concurrent(32, notify_holders).await;
    }
}

pub(super) fn remove_reachable(packs: &mut Packs, mut roots: Vec<PackId>) {
    while let Some(pack) = roots.pop() {
        roots.extend(packs.remove(&pack).into_iter().flat_map(|summary| summary.refs));
    }
}

/// Finds references without which there would be no cycle. Each is from its first pack to its second.
fn references_closing_cycles(garbage: &Packs) -> Vec<(PackId, PackId)> {
    let (mut seen, mut on_path, mut closing) = (HashSet::new(), HashSet::new(), Vec::new());
    // Each pack is visited on the way down, and again on the way up.
    let mut stack: Vec<_> = garbage.keys().map(|&pack| (pack, true)).collect();
    while let Some((pack, is_going_down)) = stack.pop() {
        if !is_going_down {
            on_path.remove(&pack);
        } else if let Some(summary) = garbage.get(&pack).filter(|_| seen.insert(pack)) {
            on_path.insert(pack);
            stack.push((pack, false));
            for &other in &summary.refs {
                match on_path.contains(&other) {
                    true => closing.push((pack, other)),
                    false => stack.push((other, true)),
                }
            }
        }
    }
    closing
}
