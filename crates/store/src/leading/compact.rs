//! The compactor, which runs on shard 0's leader and has unused records pruned from packs that are
//! still in use.
//!
//! A pruned pack keeps its id and its holders, so links and hints to its remaining records stay
//! valid. Promise 1 rests on these rules, for which `journal/compaction.md` has the argument:
//! - A record is pruned only if it was condemned a whole period before a scan, and that scan found
//!   no job, pin or name that leads to it. Anyone who started to use it before it was condemned has
//!   put it in one of those by then, or will be refused (`node/epochs.rs`).
//! - Anyone who starts to use it later holds it, which rescues it (`catalog/pruning.rs`).
//! - An attempt may borrow it from such a job without a hold. So the jobs are read twice, a period
//!   apart: one that had gone by the first reading lends nothing that commits after the second.
//! - An object that can be found by its handle is complete. So names are pruned first, by the same
//!   rules.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_catalog::{PackParts, PackSummary, Pruning, UnusedParts};
use kiln_format::{Link, PackManifest};
use kiln_objects::Result;
use kiln_types::{Handle, PackId, RecordSet};
use tokio::time::{Instant, sleep};

use super::{
    billing::{Bystanders, Shares},
    mark::{KeepReason, Marker, PackMark, is_sparse},
    payer::{ChargeReason, Payer},
    roots::{Packs, Referrers, Roots, scan_packs},
};
use crate::{StoreNode, wire::Prune};

/// The pause after a round is this many times as long as the round took, but at least one period.
const PAUSE_RATIO: u32 = 4;
const MAX_PAUSE_PERIODS: u32 = 8;
/// A wholly unused pack is left to the collector, which archives it if it is reusable. If it still
/// exists after this many rounds, someone keeps holding it without using it, so it is pruned.
const MAX_UNUSED_ROUNDS: u8 = 5;
const MANIFESTS_AT_ONCE: usize = 32;

/// What one round passes on to the next.
#[derive(Default)]
struct CompactorState {
    /// The packs that the catalog is known to have condemned parts of, each with the round that did so.
    condemned: HashMap<PackId, u64>,
    /// For how many rounds in a row each pack has been wholly unused. Zero if it is in use.
    unused_rounds: HashMap<PackId, u8>,
}

/// One pass over all the cluster's packs.
struct CompactionRound<'a> {
    node: &'a StoreNode,
    packs: &'a Packs,
    marker: Marker<'a>,
    last: &'a CompactorState,
}

/// What is unused of one pack.
struct PackWaste {
    parts: PackParts,
    /// Of the unused records, what each user has held.
    held_bytes: Vec<(Arc<str>, u32)>,
}

impl StoreNode {
    pub(super) async fn compact_forever(&self) {
        let period = self.cluster.tuning.hold();
        let mut problem = self.cluster.network.problems().after(period);
        let mut state = self.inherit_condemnations().await.unwrap_or_default();
        let mut pause = period;
        loop {
            let waited =
                self.outwait_users(&state, pause.clamp(period, period * MAX_PAUSE_PERIODS));
            let lenders = match waited.await {
                Ok(lenders) => lenders,
                Err(error) => {
                    problem.track("compacting packs", &Err::<(), _>(error));
                    sleep(period).await;
                    continue;
                }
            };
            let started = Instant::now();
            let outcome = self.compact(&state, lenders).await;
            tracing::debug!(took = ?started.elapsed(), "finished a round of compaction");
            problem.track("compacting packs", &outcome);
            // What a failed round condemned carries that round's id, so the state of the last
            // successful round is still valid.
            (state, pause) = match outcome {
                Ok(next) => (next, started.elapsed() * PAUSE_RATIO),
                Err(_) => (state, period),
            };
        }
    }

    /// Lets anyone who started to use a record before it was condemned get it into a job or a pin, and
    /// then lets whoever borrows it from such a job do the same. Returns what was referred to between the two.
    async fn outwait_users(&self, last: &CompactorState, pause: Duration) -> Result<Referrers> {
        self.outwait_holds(pause).await?;
        let mut lenders = Referrers::default();
        if !last.condemned.is_empty() {
            lenders.read(&self.cluster.catalog).await?;
            self.outwait_holds(self.cluster.tuning.hold()).await?;
        }
        Ok(lenders)
    }

    /// Resumes from a former leader's last round. Without this, nothing would be pruned while
    /// leaders change often.
    async fn inherit_condemnations(&self) -> Result<CompactorState> {
        let mut state = CompactorState::default();
        for (pack, summary) in scan_packs(&self.cluster.catalog).await? {
            if let Some(pruning) = summary.pruning.filter(|it| !it.condemned.is_empty()) {
                state.condemned.insert(pack, pruning.round);
            }
        }
        Ok(state)
    }

    async fn compact(
        &self,
        last: &CompactorState,
        mut referrers: Referrers,
    ) -> Result<CompactorState> {
        let catalog = &self.cluster.catalog;
        referrers.read(catalog).await?;
        let packs = scan_packs(catalog).await?;
        if !last.condemned.is_empty() {
            // A job may have found an object by a name that a former leader's compactor has pruned since.
            referrers.read(catalog).await?;
        }
        let (roots, is_nearly_full) = (referrers.resolve(&packs), self.is_nearly_full().await?);
        let mut round =
            CompactionRound { node: self, packs: &packs, marker: Marker::new(self, &packs), last };

        let bystanders = round.mark_referred(&roots, is_nearly_full).await;
        let unused_rounds = round.count_unused_rounds();
        let mut waste = round.find_unused(&roots, &unused_rounds).await;
        round.prune_names(&mut waste).await?;
        *self.shares.lock() =
            Some(Arc::new(Shares { by_pack: round.shares(&waste, is_nearly_full), bystanders }));
        round.prune_records(&mut waste).await?;
        Ok(CompactorState { unused_rounds, ..round.condemn(waste).await? })
    }
}

impl CompactionRound<'_> {
    async fn mark_referred(&mut self, roots: &Roots, is_nearly_full: bool) -> Bystanders {
        let needed = roots.needed.iter().flat_map(|(payer, links)| {
            links.iter().map(|&link| (KeepReason::Needed(payer.clone()), link))
        });
        self.marker.mark(Vec::from_iter(needed).into_iter()).await;
        let bystanders =
            Bystanders::find(roots, self.packs, |it| self.marker.marks.contains_key(it));
        // The collector cannot evict what a needed pack refers to, and nobody pays for it.
        let is_evicted = |link: &&Link| {
            is_nearly_full
                && self.packs.get(&link.pack).is_some_and(|it| !it.refs.is_empty())
                && self.marker.marks.contains_key(&link.pack)
        };
        let spare = roots.spare.iter().filter(|it| !is_evicted(it));
        let spare = Vec::from_iter(spare.map(|&link| (KeepReason::Spare, link)));
        self.marker.mark(spare.into_iter()).await;
        // The results that are stored for reuse cannot be listed, so their packs stay whole while there is room.
        let is_cache =
            |it: &&PackSummary| it.reused_by.is_some() && !it.is_upload && !is_nearly_full;
        self.marker
            .mark_as_spare(self.packs.values().map(Box::as_ref).filter(is_cache).collect())
            .await;
        // This comes last, so that others still pay for what they need of those packs.
        let maybe_used = roots.maybe_needed.iter().chain(&roots.maybe_spare);
        self.marker.keep_all_reachable(maybe_used.copied().collect());
        bystanders
    }

    fn count_unused_rounds(&self) -> HashMap<PackId, u8> {
        let count = |pack: &PackId| match self.marker.marks.contains_key(pack) {
            true => 0,
            false => self.last.unused_rounds.get(pack).map_or(1, |it| it.saturating_add(1)),
        };
        self.packs.keys().map(|pack| (*pack, count(pack))).collect()
    }

    async fn find_unused(
        &self,
        roots: &Roots,
        unused_rounds: &HashMap<PackId, u8>,
    ) -> BTreeMap<PackId, PackWaste> {
        let roots = roots.needed.iter().flat_map(|(_, links)| links).chain(&roots.spare);
        let roots: HashSet<_> = roots.map(|link| (link.handle(), link.pack)).collect();
        let mut candidates = Vec::new();
        for (&pack, summary) in self.packs {
            let is_wasteful = self.is_wasteful(summary, unused_rounds[&pack]);
            // A name in a pack that refers to no other keeps nothing but that pack.
            let has_stale_names =
                !summary.refs.is_empty() && names(summary).any(|it| !roots.contains(&(it, pack)));
            if is_wasteful || has_stale_names {
                candidates.push((summary, is_wasteful));
            }
        }
        let examinations =
            Vec::from_iter(candidates.into_iter().map(|it| self.examine(it.0, it.1)));
        let waste = stream::iter(examinations).buffer_unordered(MANIFESTS_AT_ONCE);
        waste.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Whether pruning the pack would free much of it, or let another pack go.
    fn is_wasteful(&self, summary: &PackSummary, unused_rounds: u8) -> bool {
        let mark = self.marker.marks.get(&summary.location.pack);
        let is_unused = |it| self.packs.contains_key(it) && !self.marker.marks.contains_key(it);
        let has_gain = is_sparse(summary.size_bytes, mark.map_or(0, PackMark::used_bytes))
            || summary.refs.iter().any(is_unused);
        has_gain && mark.map_or(unused_rounds >= MAX_UNUSED_ROUNDS, |mark| !mark.is_whole())
    }

    /// Lists a pack's unused names and, if it `is_wasteful`, its unused records.
    async fn examine(
        &self,
        summary: &PackSummary,
        is_wasteful: bool,
    ) -> Option<(PackId, PackWaste)> {
        let (pack, unmarked) = (summary.location.pack, PackMark::default());
        let mark = self.marker.marks.get(&pack);
        if mark.is_none() && !is_wasteful {
            let parts = PackParts { names: names(summary).collect(), ..PackParts::default() };
            return Some((pack, PackWaste { parts, held_bytes: Vec::new() }));
        }
        let manifest = self.node.listed_manifest(summary).await?;
        let all = manifest.numbered_slots().map(|(number, _)| number).collect();
        let (unused, find) = (mark.unwrap_or(&unmarked).unused_of(&all), manifest.index());
        let is_unused = |name: &Handle| find(&name.hash).is_some_and(|it| unused.contains(it.0));
        let names = names(summary).filter(is_unused).collect();
        let held_bytes = held_bytes(summary, &manifest, &unused);
        let records = if is_wasteful { unused } else { RecordSet::default() };
        Some((pack, PackWaste { parts: PackParts { records, names }, held_bytes }))
    }

    /// What was condemned of a pack at least a period before this round, and so may be pruned now.
    fn due(&self, pack: PackId) -> Option<&Pruning> {
        let pruning = self.packs.get(&pack)?.pruning.as_deref()?;
        (self.last.condemned.get(&pack) == Some(&pruning.round)).then_some(pruning)
    }

    /// Prunes the condemned names that are still unused, and marks everything that the remaining
    /// names lead to.
    async fn prune_names(&mut self, waste: &mut BTreeMap<PackId, PackWaste>) -> Result<()> {
        let mut due = Vec::new();
        for (&pack, pack_waste) in &*waste {
            let Some(Pruning { condemned, round, .. }) = self.due(pack) else { continue };
            let mut names = pack_waste.parts.names.clone();
            names.retain(|name| condemned.names.binary_search(name).is_ok());
            let parts = PackParts { names, ..PackParts::default() };
            due.extend((!parts.is_empty()).then_some(UnusedParts {
                pack,
                seen_round: *round,
                parts,
            }));
        }
        let unconfirmed =
            HashSet::<_>::from_iter(self.node.cluster.catalog.prune(due.clone()).await?);
        due.retain(|it| !unconfirmed.contains(&it.pack));
        let gone: HashSet<_> =
            due.iter().flat_map(|it| it.parts.names.iter().map(|&name| (name, it.pack))).collect();
        for (&pack, pack_waste) in waste {
            pack_waste.parts.names.retain(|&name| !gone.contains(&(name, pack)));
        }

        let (mut held, mut rest) = (Vec::new(), Vec::new());
        for (&pack, summary) in self.packs {
            for (user, parts) in rescues(summary) {
                let cause = KeepReason::Needed(Payer { reason: ChargeReason::Recent, user });
                held.extend(parts.names.iter().map(|&it| (cause.clone(), Link::root(it, pack))));
            }
            let left = names(summary).filter(|&name| !gone.contains(&(name, pack)));
            rest.extend(left.map(|name| (KeepReason::Named, Link::root(name, pack))));
        }
        self.marker.mark(held.into_iter()).await;
        self.marker.mark(rest.into_iter()).await;
        Ok(())
    }

    /// Prunes the condemned records that are still unused, and tells their holders.
    async fn prune_records(&self, waste: &mut BTreeMap<PackId, PackWaste>) -> Result<()> {
        let (mut due, unmarked) = (Vec::new(), PackMark::default());
        for (&pack, pack_waste) in waste {
            let Some(Pruning { condemned, round, .. }) = self.due(pack) else { continue };
            let mark = self.marker.marks.get(&pack).unwrap_or(&unmarked);
            let records =
                mark.unused_of(&condemned.records.intersection(&pack_waste.parts.records));
            pack_waste.parts.records = pack_waste.parts.records.difference(&records);
            let parts = PackParts { records, ..PackParts::default() };
            due.extend((!parts.is_empty()).then_some(UnusedParts {
                pack,
                seen_round: *round,
                parts,
            }));
        }
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for UnusedParts { pack, .. } in &due {
            for holder in &self.packs[pack].location.holders {
                by_holder.entry(holder.node.address).or_default().push(*pack);
            }
        }
        self.node.cluster.catalog.prune(due).await?;
        self.node.notify_holders(by_holder, Prune).await;
        Ok(())
    }

    /// Condemns what is unused now, in place of whatever was condemned before.
    async fn condemn(&self, mut waste: BTreeMap<PackId, PackWaste>) -> Result<CompactorState> {
        let (round, none) = (rand::random(), Pruning::default());
        let (mut unused, mut condemned) = (Vec::new(), HashMap::new());
        for (&pack, summary) in self.packs.iter().filter(|_| self.node.cluster.tuning.compact) {
            let parts = waste.remove(&pack).map(|it| it.parts).unwrap_or_default();
            let old = summary.pruning.as_deref().unwrap_or(&none);
            if !parts.is_empty() {
                condemned.insert(pack, round);
            }
            if !(parts.is_empty() && old.condemned.is_empty() && old.rescues().is_empty()) {
                unused.push(UnusedParts { pack, seen_round: old.round, parts });
            }
        }
        for pack in self.node.cluster.catalog.condemn(unused, round).await? {
            condemned.remove(&pack);
        }
        Ok(CompactorState { condemned, ..CompactorState::default() })
    }

    /// Works out who pays for each pack that its writer does not need.
    fn shares(
        &self,
        waste: &BTreeMap<PackId, PackWaste>,
        is_nearly_full: bool,
    ) -> HashMap<PackId, Vec<(Payer, u32)>> {
        let share = |pack, summary: &PackSummary| {
            let marked = self.marker.marks.get(&pack).map_or(&[][..], |mark| &mark.shares);
            let held = waste.get(&pack).map_or(&[][..], |pack_waste| &pack_waste.held_bytes);
            // Newly written data is charged for a while even if it is only kept for reuse.
            // Otherwise a user could fill the disks for free.
            let is_cache_free = !is_nearly_full && self.last.unused_rounds.get(&pack) == Some(&0);
            Some((pack, split(summary, marked, held, is_cache_free)?))
        };
        self.packs.iter().filter_map(|(pack, summary)| share(*pack, summary)).collect()
    }
}

/// Divides the cost of a pack that its writer does not need. Returns `None` if all of it is
/// garbage.
fn split(
    summary: &PackSummary,
    marked: &[(KeepReason, u32)],
    held: &[(Arc<str>, u32)],
    is_cache_free: bool,
) -> Option<Vec<(Payer, u32)>> {
    let recent = |user: &Arc<str>| Payer { reason: ChargeReason::Recent, user: user.clone() };
    let mut shares = Vec::from_iter(held.iter().map(|(user, bytes)| (recent(user), *bytes)));
    let mut free_bytes = None;
    for (cause, size_bytes) in marked {
        match cause {
            KeepReason::Needed(payer) => shares.push((payer.clone(), *size_bytes)),
            KeepReason::Spare if is_cache_free => free_bytes = Some(*size_bytes),
            KeepReason::Spare | KeepReason::Named => {}
        }
    }
    let used_bytes = shares.iter().map(|it| it.1).chain(free_bytes).reduce(u32::saturating_add)?;
    if let Some(writer) =
        summary.writer.as_ref().filter(|_| is_sparse(summary.size_bytes, used_bytes))
    {
        shares.push((recent(writer), summary.size_bytes - used_bytes));
    }
    shares.shrink_to_fit();
    Some(shares)
}

fn held_bytes(
    summary: &PackSummary,
    manifest: &PackManifest,
    unused: &RecordSet,
) -> Vec<(Arc<str>, u32)> {
    let size_bytes = |parts: &PackParts| manifest.size_of(&parts.records.intersection(unused));
    let sizes = rescues(summary).map(|(user, parts)| (user, size_bytes(&parts)));
    sizes.filter(|&(_, size_bytes)| size_bytes > 0).collect()
}

fn rescues(summary: &PackSummary) -> impl Iterator<Item = (Arc<str>, PackParts)> {
    summary.pruning.iter().flat_map(|pruning| pruning.rescues())
}

fn names(summary: &PackSummary) -> impl Iterator<Item = Handle> {
    summary.names.iter().chain(&summary.superseded).copied()
}
