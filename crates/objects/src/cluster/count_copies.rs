//! Asks the holders of some packs which copies they have right now, with one call to each holder.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_catalog::PackFacts;
use kiln_types::{NodeInfo, NodeRef, PackId, Spread};
use tokio::time::timeout;

use super::Cluster;
use crate::wire::{CopyList, ListCopies, MAX_LISTED_COPIES};

const CALLS_AT_ONCE: usize = 128;

/// What a pack's holders have reported about it.
#[derive(Default)]
pub struct ReportedCopies {
    /// `None` if nobody has a copy, not even one that is damaged or unchecked.
    pub facts: Option<PackFacts>,
    /// The nodes that have a sound copy.
    pub sound: BTreeMap<NodeRef, Arc<NodeInfo>>,
    /// What each of those gave as [`CopyList::loss_count`].
    pub loss_counts: BTreeMap<NodeRef, u64>,
    /// The known holders that have not answered.
    pub silent: Vec<NodeRef>,
}

impl ReportedCopies {
    /// The nodes that have a sound copy.
    pub fn holders(&self) -> Vec<NodeRef> {
        self.sound.keys().copied().collect()
    }

    /// Merges in the facts of one copy, and returns whether that copy has every record that
    /// `self.facts` lists. Some holders may have pruned further than others, so `self.facts`
    /// describes the smallest copy.
    fn agrees_with(&mut self, facts: PackFacts) -> bool {
        let known = self.facts.get_or_insert_with(|| facts.clone());
        if known.digest == facts.digest && known.dropped.is_subset(&facts.dropped) {
            *known = facts;
            return true;
        }
        known.digest == facts.digest && facts.dropped.is_subset(&known.dropped)
    }

    /// How far apart the sound copies surely are, by the farm's `rule`.
    pub fn spread(&self, rule: &kiln_types::Durability) -> Spread {
        rule.spread(self.sound.values().map(|it| it.site()))
    }
}

impl Cluster {
    /// Asks all the known holders of `packs`. It returns once every pack `has_enough`, every holder
    /// has answered or failed, or none has answered for `patience`.
    pub async fn count_copies(
        &self,
        packs: &[PackId],
        patience: Duration,
        has_enough: impl Fn(&ReportedCopies) -> bool,
    ) -> BTreeMap<PackId, ReportedCopies> {
        self.count_copies_if(packs, patience, has_enough, |_| true).await
    }

    /// The same, but it passes over each copy unless that `is_usable`.
    pub async fn count_copies_if(
        &self,
        packs: &[PackId],
        patience: Duration,
        has_enough: impl Fn(&ReportedCopies) -> bool,
        is_usable: impl Fn(&PackFacts) -> bool,
    ) -> BTreeMap<PackId, ReportedCopies> {
        let (mut all, mut by_holder) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for &pack in packs {
            let silent = self.holders(pack);
            silent
                .iter()
                .for_each(|holder| by_holder.entry(holder.address).or_default().push(pack));
            all.insert(pack, ReportedCopies { silent, ..ReportedCopies::default() });
        }
        let mut calls = Vec::new();
        for (address, packs) in by_holder {
            calls.extend(
                packs.chunks(MAX_LISTED_COPIES).map(|packs| (address, ListCopies(packs.to_vec()))),
            );
        }
        calls.sort_by_cached_key(|&(address, _)| self.is_suspect(address));
        let ask = |(address, call)| async move { (self.call(address, &call).await, call) };
        let mut replies = stream::iter(calls).map(ask).buffer_unordered(CALLS_AT_ONCE);

        let mut short: BTreeSet<_> = all.keys().copied().collect();
        while !short.is_empty()
            && let Ok(Some((reply, ListCopies(asked)))) = timeout(patience, replies.next()).await
        {
            let Ok(CopyList { info, copies, loss_count }) = reply else { continue };
            let holder = info.node;
            for (pack, copy) in asked.into_iter().zip(copies) {
                let Some(known) = all.get_mut(&pack) else { continue };
                // Another node may have taken a holder's address, and cannot answer for it.
                known.silent.retain(|it| it.id != holder.id);
                let copy = copy.filter(|(facts, _)| facts.id == pack && is_usable(facts));
                let Some((facts, is_sound)) = copy else { continue };
                if known.agrees_with(facts)
                    && let Some(loss_count) = loss_count.filter(|_| is_sound)
                {
                    known.sound.insert(holder, info.clone());
                    known.loss_counts.insert(holder, loss_count);
                }
                if has_enough(known) {
                    short.remove(&pack);
                }
            }
        }
        all
    }

    /// Whether each holder answers, and gives the same [`CopyList::loss_count`] as before.
    pub async fn have_lost_nothing(&self, earlier: &BTreeMap<NodeRef, u64>) -> bool {
        let ask = |(holder, count): (NodeRef, u64)| async move {
            let reply = self.call(holder.address, &ListCopies(Vec::new())).await;
            reply.is_ok_and(|it| it.info.node == holder && it.loss_count == Some(count))
        };
        let answers = stream::iter(earlier.clone()).map(ask).buffer_unordered(CALLS_AT_ONCE);
        answers.all(std::future::ready).await
    }
}
