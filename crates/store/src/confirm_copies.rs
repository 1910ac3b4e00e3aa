//! Enforces promise 1 (durable join) for the packs that a result refers to but that were not stored
//! just now: children's results, arguments, and what a long attempt wrote early on.
//!
//! The holders are asked directly, with one call to each holder for each layer of references. So a
//! holder that has only just died is not counted, and no leader is asked anything while all holders
//! answer and none has pruned its copy. An under-replicated pack is copied at once. `confirmed` has
//! a shortcut for a result that adds a little to a large one.

mod confirmed;

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_catalog::PackFacts;
use kiln_format::{Hash, Link};
use kiln_objects::{Result, StoreError, cluster::ReportedCopies};
use kiln_types::{NodeRef, PackId, Receipt, WriterId};
use tokio::time::{Instant, sleep, timeout};

use self::confirmed::Confirmed;
pub(super) use self::confirmed::ConfirmedResults;
use super::{StoreNode, ship::Shipped, waiting::WriteOwner};

/// If the known holders do not answer within this time, the catalog is asked for others.
const FIRST_WAIT: Duration = Duration::from_millis(300);
/// Holders that do not answer within this further time count as down.
const SECOND_WAIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Each layer of references costs a round trip, and a pack's writer can put a long chain of other
/// packs below it. So at this depth the result's own links are followed, to find the packs that it
/// really needs.
pub(super) const MAX_LAYERS: usize = 24;
/// The same goes for width. A result may lead to this many packs, and one more for each megabyte
/// that it has, before its links are followed.
const PACKS_OF_ANY_RESULT: u64 = 256;
const BYTES_PER_FURTHER_PACK: u64 = 1 << 20;
const COPIES_AT_ONCE: usize = 8;
/// Past this many receipts, further ones are added only for holders that none names yet. That
/// bounds their number by the number of nodes.
const MAX_FULL_RECEIPTS: usize = 256;

/// How many packs it is worth following references to, for objects of this length.
pub(super) fn most_packs_of(len_bytes: u64) -> u64 {
    PACKS_OF_ANY_RESULT + len_bytes / BYTES_PER_FURTHER_PACK
}

/// What one pass over all of a result's packs found.
#[derive(Default)]
pub(super) struct CopySurvey {
    pub receipts: BTreeSet<Receipt>,
    /// Whether every pack was checked. If so, these receipts replace any earlier ones.
    pub covers_all_packs: bool,
    /// The holders that are named by a receipt with exactly two holders.
    paired: BTreeSet<NodeRef>,
    /// The packs of which no complete copy was found, each with the holders that did not answer.
    pub missing: BTreeMap<PackId, Vec<NodeRef>>,
}

impl CopySurvey {
    /// The ledger refuses a receipt with two holders as soon as either has crashed. So once a node
    /// is in one such receipt, further receipts that depend on it add no protection.
    pub fn add_receipt(&mut self, copies: &ReportedCopies) {
        let mut holders = copies.holders();
        if self.receipts.len() >= MAX_FULL_RECEIPTS && holders.len() >= 2 {
            let site = |it: &NodeRef| copies.sound[it].site();
            let furthest =
                holders[1..].iter().min_by_key(|it| site(it).crowding(&[site(&holders[0])]));
            holders = holders.first().into_iter().chain(furthest).copied().collect();
            if holders.iter().all(|holder| self.paired.contains(holder)) {
                return;
            }
            self.paired.extend(&holders);
        }
        self.receipts.insert(Receipt { holders });
    }
}

impl StoreNode {
    /// Returns once every pack that `roots` need has enough copies. Any packs that the returned
    /// survey lists as missing are not reachable from `roots`.
    ///
    /// The first pass starts from `start`, and skips the `fresh` packs, which have just been
    /// stored. It waits for holders that are down, unless the pack is the attempt's `own`, since
    /// the next attempt will write that again.
    pub(super) async fn confirm_copies(
        self: Arc<Self>,
        roots: Vec<Link>,
        (own, owner): (WriterId, Weak<WriteOwner>),
        mut start: BTreeSet<PackId>,
        mut fresh: BTreeSet<PackId>,
    ) -> Result<CopySurvey> {
        let (cluster, deadline) = (&self.cluster, Instant::now() + self.cluster.tuning.patience());
        let mut rounds_without_holder = 0;
        loop {
            let survey = self.survey(&roots, start, std::mem::take(&mut fresh), &owner).await?;
            let is_missing = |pack| survey.missing.contains_key(&pack);
            let needed = match survey.missing.is_empty() {
                true => BTreeMap::new(),
                false => self.reader.packs_needed(&roots, is_missing).await?,
            };
            let Some((&pack, &handle)) = needed.first_key_value() else { return Ok(survey) };
            if needed.keys().any(|pack| pack.writer() == own) {
                return Err(StoreError::unavailable("what the attempt wrote has been lost"));
            }
            needed.keys().for_each(|&it| cluster.missing.note(it, survey.missing[&it].clone()));

            // A single round could miss a copy that is being healed or moved, so a loss takes two.
            let silent = &survey.missing[&pack];
            rounds_without_holder = if silent.is_empty() { rounds_without_holder + 1 } else { 0 };
            if rounds_without_holder == 2 || Instant::now() >= deadline {
                let up = cluster.catalog.sources().await?;
                if up.iter().any(|info| silent.iter().any(|it| it.id == info.node.id)) {
                    return Err(StoreError::Unavailable(format!(
                        "no holder of pack {pack} answers"
                    )));
                }
                cluster.missing.blame(handle, pack);
                return Err(StoreError::Lost { handle });
            }
            sleep(RETRY_PAUSE).await;
            owner.upgrade().ok_or_else(|| StoreError::unavailable("the attempt has ended"))?;
            start = roots.iter().map(|root| root.pack).collect();
        }
    }

    /// Gets new receipts for just these packs of an attempt's own. Its first ones may name a node
    /// whose disk has since failed, which the ledger cannot tell.
    pub(super) async fn confirm_own_copies(
        self: Arc<Self>,
        packs: Vec<PackId>,
        owner: Weak<WriteOwner>,
    ) -> Result<BTreeSet<Receipt>> {
        let (mut survey, mut short) = (CopySurvey::default(), Vec::new());
        for (pack, copies) in self.count_copies(&packs).await? {
            match self.is_durable(&copies) {
                true => survey.add_receipt(&copies),
                false => short.push((pack, copies.silent)),
            }
        }
        self.copy_now(short, &mut survey, &owner).await?;
        match survey.missing.is_empty() {
            true => Ok(survey.receipts),
            false => Err(StoreError::unavailable("what the attempt wrote has been lost")),
        }
    }

    /// Counts the copies of every pack reachable from `start`, a layer at a time, and copies those
    /// that `roots` need and that are under-replicated.
    async fn survey(
        self: &Arc<Self>,
        roots: &[Link],
        start: BTreeSet<PackId>,
        mut seen: BTreeSet<PackId>,
        owner: &Weak<WriteOwner>,
    ) -> Result<CopySurvey> {
        let mut survey = CopySurvey { covers_all_packs: seen.is_empty(), ..CopySurvey::default() };
        let (mut layer, mut fresh) = (Vec::from_iter(start), seen.clone());
        seen.extend(&layer);
        let len_bytes = roots.iter().map(|it| it.part.len_bytes).fold(0, u64::saturating_add);
        let max_packs = seen.len() as u64 + most_packs_of(len_bytes);
        let (mut depth, mut has_tried_links, mut linked) = (0, false, None);
        let (mut short, mut confirmed, mut may_add) = (Vec::new(), Confirmed::default(), true);
        while !layer.is_empty() && linked.is_none() {
            if may_add && let Some(earlier) = self.inventory.confirmed.take_like(&layer, len_bytes)
            {
                let additions = Box::pin(self.confirm_additions(roots, earlier));
                if let Ok(Some((survey, confirmed))) = timeout(SECOND_WAIT, additions).await {
                    self.inventory.confirmed.keep(confirmed, len_bytes);
                    return Ok(survey);
                }
                may_add = false;
            }
            depth += 1;
            let is_far = depth == MAX_LAYERS || seen.len() as u64 > max_packs;
            if is_far && !std::mem::replace(&mut has_tried_links, true) {
                linked = self.packs_linked(roots, &mut confirmed.nodes, &survey).await;
            }
            if let Some(linked) = &linked {
                layer.retain(|pack| linked.contains(pack));
                layer.extend(linked.iter().filter(|&&it| seen.insert(it) || fresh.remove(&it)));
            }
            for (pack, copies) in self.count_copies(&std::mem::take(&mut layer)).await? {
                let refs = copies.facts.iter().flat_map(|facts| &facts.refs);
                layer.extend(refs.filter(|&&other| seen.insert(other)));
                match copies.facts {
                    None => _ = survey.missing.insert(pack, copies.silent),
                    Some(_) if self.is_durable(&copies) => {
                        survey.add_receipt(&copies);
                        confirmed.add(pack, copies);
                    }
                    Some(_) => short.push((pack, copies.silent)),
                }
            }
        }
        if linked.as_ref().is_some_and(|linked| linked.is_subset(&confirmed.packs)) {
            self.inventory.confirmed.keep(confirmed, len_bytes);
        }
        // A copy takes time and may wait for room, so none is made that the result can do without.
        let of_roots = BTreeSet::from_iter(roots.iter().map(|root| root.pack));
        if linked.is_none() && !short.iter().all(|(pack, _)| of_roots.contains(pack)) {
            linked = self.packs_linked(roots, &mut HashSet::new(), &survey).await;
        }
        short.retain(|(pack, _)| linked.as_ref().is_none_or(|linked| linked.contains(pack)));
        self.copy_now(short, &mut survey, owner).await?;
        Ok(survey)
    }

    /// The packs that links from `roots` lead into, if all those links can be read.
    async fn packs_linked(
        &self,
        roots: &[Link],
        seen: &mut HashSet<(PackId, Hash)>,
        survey: &CopySurvey,
    ) -> Option<BTreeSet<PackId>> {
        let linked =
            self.reader.packs_linked(roots, seen, |pack| survey.missing.contains_key(&pack));
        Some(linked.await.ok()?.into_keys().collect())
    }

    /// Counts each pack's copies on the holders that hints name. Where those are too few, it also
    /// asks the holders that the catalog names.
    ///
    /// Only the catalog can tell whether a pruned copy lacks records that are in use again.
    pub(super) async fn count_copies(
        &self,
        packs: &[PackId],
    ) -> Result<BTreeMap<PackId, ReportedCopies>> {
        let (cluster, is_durable) =
            (&self.cluster, |copies: &ReportedCopies| self.is_durable(copies));
        let mut all = cluster.count_copies(packs, FIRST_WAIT, is_durable).await;
        let is_enough = |copies: &ReportedCopies, is_usable: &dyn Fn(&PackFacts) -> bool| {
            is_durable(copies) && copies.facts.as_ref().is_some_and(is_usable)
        };
        let mut short = Vec::from_iter(all.keys().copied());
        short.retain(|pack| !is_enough(&all[pack], &|facts| facts.dropped.is_empty()));
        if short.is_empty() {
            return Ok(all);
        }
        let mut dropped = BTreeMap::new();
        for summary in cluster.catalog.inspect(&short).await? {
            dropped.insert(cluster.learn_location(&summary.location), summary.dropped());
        }
        let is_usable =
            |facts: &PackFacts| dropped.get(&facts.id).is_none_or(|it| facts.dropped.is_subset(it));
        short.retain(|pack| !is_enough(&all[pack], &is_usable));
        for &pack in short.iter().filter(|pack| all[pack].facts.is_none()) {
            cluster.follow_moves(pack).await;
        }
        all.extend(cluster.count_copies_if(&short, SECOND_WAIT, is_durable, is_usable).await);
        Ok(all)
    }

    pub(super) fn is_durable(&self, copies: &ReportedCopies) -> bool {
        let (least, rule) = (usize::from(self.copies), self.partners.borrow().durability.clone());
        copies.sound.len() >= least && copies.spread(&rule).covers(rule.copies().needed_for(least))
    }

    async fn copy_now(
        self: &Arc<Self>,
        short: Vec<(PackId, Vec<NodeRef>)>,
        survey: &mut CopySurvey,
        owner: &Weak<WriteOwner>,
    ) -> Result<()> {
        let copy = |(pack, silent)| async move {
            let Ok(whole) = self.clone().reassemble(pack).await else {
                return (pack, silent, None);
            };
            (pack, silent, Some(self.ship(whole, owner.clone()).await))
        };
        let mut copied = stream::iter(short).map(copy).buffer_unordered(COPIES_AT_ONCE);
        while let Some((pack, silent, shipped)) = copied.next().await {
            match shipped.transpose()? {
                None => _ = survey.missing.insert(pack, silent),
                Some(Shipped { mut holders, .. }) => {
                    holders.sort();
                    survey.receipts.insert(Receipt { holders });
                }
            }
        }
        Ok(())
    }
}
