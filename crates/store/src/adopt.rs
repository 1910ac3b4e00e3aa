//! Lets a job adopt the stored results of another job, if they are as durable as a new result would
//! be. A reuse hit counts only once this has succeeded.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_catalog::{Holder, LiveNodes, PackSummary};
use kiln_format::Link;
use kiln_objects::{
    Result, StoreError,
    cluster::{ReportedCopies, confirming_nodes, durability},
    read::inline_bytes,
    wire::VerifyError,
};
use kiln_protocol::RosterEntry;
use kiln_types::{Home, NodeInfo, NodeRef, Object, PackId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Store, StoreNode};

/// Timeouts for each step. Running the task again is cheaper than waiting longer.
const CATALOG_WAIT: Duration = Duration::from_secs(3);
const HOLDERS_WAIT: Duration = Duration::from_secs(1);
/// Holders that were asked to restore packs from their archives count as down after this long.
const LAST_HOLDERS_WAIT: Duration = Duration::from_secs(3);
const VERIFY_WAIT: Duration = Duration::from_secs(5);
const COPYING_WAIT: Duration = Duration::from_secs(5);
/// Each layer of pack references costs a commit, and anyone can build a long chain of packs. So
/// past this many layers the walk continues only for [`DEEP_WALK_WITHIN`], and the objects' own
/// links are then verified instead.
const UNTIMED_LAYERS: usize = 8;
const DEEP_WALK_WITHIN: Duration = Duration::from_secs(2);
const COPIES_AT_ONCE: usize = 8;

/// Packs that have enough copies.
type Durable = BTreeMap<PackId, DurablePack>;

struct DurablePack {
    refs: Vec<PackId>,
    /// Whether none of its records has been pruned or condemned.
    is_intact: bool,
}

impl From<PackSummary> for DurablePack {
    fn from(summary: PackSummary) -> Self {
        Self { is_intact: summary.dropped_or_condemned().is_empty(), refs: summary.refs }
    }
}

impl Store {
    /// Returns each object with fresh location hints, if every pack that it needs has enough copies
    /// on live nodes. The object is then held for `user`, as by `resolve`. An object gives `None`
    /// if that cannot be confirmed in time.
    pub async fn adopt(&self, user: &str, objects: &[Object]) -> Vec<Option<Object>> {
        let roots = Vec::from_iter(objects.iter().filter_map(|it| self.hinted_root(it)));
        let mut whole = HashSet::new();
        if !roots.is_empty() {
            let (node, user) = (self.node.clone(), user.to_owned());
            // The earliest holds must not have lapsed by the time that the reuse hit commits.
            let deadline = Instant::now() + (node.cluster.tuning.hold() / 2).max(CATALOG_WAIT);
            let check = self.on_runtime(|_| node.find_whole(user, roots, deadline));
            whole = check.await.unwrap_or_default();
        }
        let take = |object: &Object| match object.home {
            Home::Pack { pack, .. } => whole
                .contains(&Link::root(object.handle, pack))
                .then(|| self.cluster().hinted(object.handle, pack)),
            _ => inline_bytes(object).map(|_| object.clone()),
        };
        objects.iter().map(take).collect()
    }
}

/// The packs that are durable and intact, and from which only such packs are reachable.
fn intact_throughout(durable: &Durable) -> HashSet<PackId> {
    let mut referrers = BTreeMap::<_, Vec<_>>::new();
    for (&pack, found) in durable {
        found.refs.iter().for_each(|&other| referrers.entry(other).or_default().push(pack));
    }
    let mut intact: HashSet<_> =
        durable.iter().filter(|it| it.1.is_intact).map(|it| *it.0).collect();
    let mut broken = Vec::from_iter(referrers.keys().copied().filter(|it| !intact.contains(it)));
    while let Some(pack) = broken.pop() {
        broken.extend(referrers.get(&pack).into_iter().flatten().filter(|it| intact.remove(it)));
    }
    intact
}

async fn within<T>(limit: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(limit, work).await.map_err(StoreError::unavailable)?
}

impl StoreNode {
    /// Makes sure that two nodes, as far apart as a new write would put them, have vouched for each of
    /// `packs` since it was last collected, and copies it if need be. One that is down still counts, so that its absence refuses nothing.
    /// One that has restarted must vouch again, since it may have an empty disk.
    ///
    /// A pack can be listed with less: a holder that missed its collection brings it back alone,
    /// and a power loss can bring back half of an erased copy. No disk is at fault in either case.
    pub(super) async fn ensure_second_copies(
        self: &Arc<Self>,
        packs: &[PackId],
    ) -> Result<(), VerifyError> {
        let (catalog, mut thin) = (&self.cluster.catalog, BTreeSet::from_iter(packs.to_vec()));
        let (listed, mut roster) =
            futures::try_join!(catalog.inspect(packs), self.prompt_roster())?;
        let up = Vec::from_iter(roster.iter().filter(|it| it.is_up()).map(|it| it.info.clone()));
        roster.retain(|it| !it.draining);
        let known = roster.iter().map(|it| &it.info).chain(&up);
        let sites = BTreeMap::from_iter(known.map(|it| (it.node.id, it.site())));
        let (keepers, live_nodes) = (keepers_in(&roster), confirming_nodes(&roster));
        let rule = durability(&roster);
        let up = BTreeMap::from_iter(up.iter().map(|it| (it.node.id, it.node)));
        let has_restarted = |it: &Holder| up.get(&it.node.id).is_some_and(|&now| now != it.node);
        for PackSummary { location, .. } in listed {
            let sound = location.holders.iter().filter(|it| it.is_sound() && !has_restarted(it));
            let holders = BTreeSet::from_iter(sound.map(|it| it.node.id));
            let places = holders.iter().filter_map(|it| sites.get(it).copied());
            if holders.len() >= self.copies.into() && rule.accepts(places) {
                thin.remove(&location.pack);
            }
        }
        if thin.is_empty() {
            return Ok(());
        }
        let thin = Vec::from_iter(thin);
        let durable = self.find_durable(&thin, &keepers, &live_nodes).await?;
        let Some(&pack) = thin.iter().find(|it| !durable.contains_key(it)) else { return Ok(()) };
        let left = self.cluster.count_copies(&[pack], HOLDERS_WAIT, |_| false).await;
        match left.values().all(|it| it.sound.is_empty() && it.silent.is_empty()) {
            true => Err(VerifyError::Missing(pack)),
            false => Err(VerifyError::Unavailable(format!("pack {pack} is short of copies"))),
        }
    }

    /// Holds the objects under `roots`, and returns the roots of those that are complete and
    /// durable.
    ///
    /// An object is complete if every pack reachable from its root is intact. If one is not, the
    /// object may still not need the missing records, so its own links are verified.
    async fn find_whole(
        self: Arc<Self>,
        user: String,
        roots: Vec<Link>,
        deadline: Instant,
    ) -> Result<HashSet<Link>> {
        let mut roster = within(CATALOG_WAIT, self.prompt_roster()).await?;
        roster.retain(|it| !it.draining);
        let (up, live_nodes, packs) = (
            keepers_in(&roster),
            confirming_nodes(&roster),
            roots.iter().map(|root| root.pack).collect(),
        );
        let durable = timeout_at(deadline, self.hold_reachable(packs, &up, &live_nodes)).await;
        let durable = durable.map_err(StoreError::unavailable)??;
        let intact = intact_throughout(&durable);
        let (mut whole, unconfirmed): (HashSet<_>, HashSet<_>) = roots
            .into_iter()
            .filter(|root| durable.contains_key(&root.pack))
            .partition(|root| intact.contains(&root.pack));
        let verify_links = async {
            // One walk verifies all the roots. If it fails, they are bisected to find the broken
            // ones.
            let mut groups = vec![Vec::from_iter(unconfirmed)];
            while let Some(mut group) = groups.pop().filter(|group| !group.is_empty()) {
                match self
                    .verify_links(&user, group.clone(), Some((&live_nodes, self.copies)))
                    .await
                {
                    Ok(_) => whole.extend(group),
                    Err(_) if group.len() > 1 => {
                        groups.extend([group.split_off(group.len() / 2), group])
                    }
                    Err(_) => {}
                }
            }
        };
        _ = timeout_at(deadline.min(Instant::now() + VERIFY_WAIT), verify_links).await;
        Ok(whole)
    }

    /// Holds every pack that is reachable from `roots`, and returns the durable ones.
    ///
    /// A hold on a root alone is not enough. If the root has just been restored from an archive, a
    /// collection that is already running does not know which packs it refers to.
    async fn hold_reachable(
        self: &Arc<Self>,
        roots: BTreeSet<PackId>,
        up: &[NodeInfo],
        live_nodes: &LiveNodes,
    ) -> Result<Durable> {
        let mut layer = Vec::from_iter(roots.iter().copied());
        let (mut seen, mut durable) = (roots, Durable::new());
        let mut deadline = Instant::now() + DEEP_WALK_WITHIN;
        for depth in 0.. {
            if depth <= UNTIMED_LAYERS {
                deadline = Instant::now() + DEEP_WALK_WITHIN;
            }
            if layer.is_empty() || Instant::now() > deadline {
                break;
            }
            let found = self.find_durable(&layer, up, live_nodes).await?;
            let refs = found.values().flat_map(|found| &found.refs);
            layer = refs.copied().filter(|&pack| seen.insert(pack)).collect();
            durable.extend(found);
        }
        Ok(durable)
    }

    /// Returns those of `packs` that have enough copies. It tries the cheapest evidence first: the
    /// catalog, then the holders, then the holders' archives.
    async fn find_durable(
        self: &Arc<Self>,
        packs: &[PackId],
        up: &[NodeInfo],
        live_nodes: &LiveNodes,
    ) -> Result<Durable> {
        let mut durable = self.hold_listed(packs, live_nodes).await?;
        let unconfirmed =
            Vec::from_iter(packs.iter().copied().filter(|it| !durable.contains_key(it)));
        if unconfirmed.is_empty() {
            return Ok(durable);
        }
        let are_enough = |nodes: &[NodeRef]| {
            let holders = Vec::from_iter(nodes.iter().copied().map(Holder::from));
            live_nodes.is_durable(&holders, self.copies)
        };
        let mut found = self.find_unlisted(&unconfirmed, up, are_enough).await;
        found.retain(|(_, holders)| are_enough(holders));
        // A holder may be about to delete or prune a copy that it has not vouched for.
        self.ask_to_vouch(&found).await;
        let found = Vec::from_iter(found.into_iter().map(|(pack, _)| pack));
        durable.extend(self.hold_listed(&found, live_nodes).await?);
        Ok(durable)
    }

    /// Holds `packs`, and returns those for which enough holders have vouched.
    async fn hold_listed(&self, packs: &[PackId], live_nodes: &LiveNodes) -> Result<Durable> {
        let (catalog, mut durable) = (&self.cluster.catalog, Durable::new());
        let listed = async { catalog.hold(packs.into()).await.and(catalog.inspect(packs).await) };
        for summary in within(CATALOG_WAIT, listed).await? {
            let pack = self.cluster.learn_location(&summary.location);
            if live_nodes.is_durable(&summary.location.holders, self.copies) {
                durable.insert(pack, summary.into());
            }
        }
        Ok(durable)
    }

    /// Finds sound copies that the catalog does not count: those that are new, were written before
    /// their holder restarted, or are archived.
    async fn find_unlisted(
        self: &Arc<Self>,
        packs: &[PackId],
        up: &[NodeInfo],
        are_enough: impl Fn(&[NodeRef]) -> bool + Copy,
    ) -> Vec<(PackId, Vec<NodeRef>)> {
        let is_durable = |copies: &ReportedCopies| are_enough(&copies.holders());
        let mut all = self.cluster.count_copies(packs, HOLDERS_WAIT, is_durable).await;
        let short = Vec::from_iter(all.iter().filter(|it| !is_durable(it.1)).map(|it| *it.0));
        if !short.is_empty() {
            self.request_unarchive(&short, up).await;
            all.extend(self.cluster.count_copies(&short, LAST_HOLDERS_WAIT, is_durable).await);
        }
        let (mut found, short): (Vec<_>, Vec<_>) = all
            .into_iter()
            .map(|(pack, it)| (pack, it.holders()))
            .partition(|it| are_enough(&it.1));
        // Archives are never repaired, so one of a pack's two copies may be gone. Copy the other.
        let copy = |(pack, _): (PackId, Vec<NodeRef>)| {
            let this = self.clone();
            async move {
                let whole = this.clone().reassemble(pack).await.ok()?;
                Some((pack, this.ship_now(&whole).await.ok()?.holders))
            }
        };
        let lone = Vec::from_iter(short.into_iter().filter(|it| !it.1.is_empty()));
        let copies = stream::iter(lone).map(copy).buffer_unordered(COPIES_AT_ONCE);
        let copied: Vec<_> = copies.take_until(sleep(COPYING_WAIT)).collect().await;
        found.extend(copied.into_iter().flatten());
        found
    }
}

fn keepers_in(roster: &[RosterEntry]) -> Vec<NodeInfo> {
    roster.iter().filter(|it| it.is_keeping()).map(|it| it.info.clone()).collect()
}
