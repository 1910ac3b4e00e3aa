//! The compactor's mark phase: finds which records of each pack are in use, and by whom, by having
//! holders follow links.
//!
//! It may mark an unused record as used, but never the reverse. No chunk is read. Most packs refer
//! to no other and are almost wholly in use, which the lengths of the links into them show without
//! any call.

use std::collections::{BTreeMap, HashMap};

use futures::future::join_all;
use kiln_catalog::PackSummary;
use kiln_format::{Hash, Link, Part};
use kiln_objects::wire::VerifyError;
use kiln_types::{PackId, RecordSet};

use super::{payer::Payer, roots::Packs};
use crate::{
    StoreNode,
    wire::{TraceRecords, TracedRecords},
};

/// A pack is worth rewriting once a fifth of it is unused. Freeing a byte then costs at most four
/// bytes of writing.
const SPARSE_FROM_ONE_IN: u32 = 5;
/// Less than this may not free a block of the disk.
const MIN_GAIN_BYTES: u32 = 8 << 10;

/// A step traces this many packs at once, unless they come to this size first. That bounds its replies.
const PACKS_PER_STEP: usize = 64;
const BYTES_PER_STEP: u32 = 32 << 20;
const HASHES_PER_CALL: usize = 2048;
/// Past this many waiting links, those into leaves are followed without waiting for more.
const LEAVES_FIRST_FROM: usize = 500_000;
/// This many waiting links take about 150 MB. Further links are not followed, and everything that
/// they could lead to is marked as in use.
const MAX_WAITING_LINKS: usize = 1_000_000;

/// Why a record is kept.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum KeepReason {
    Needed(Payer),
    /// It is kept for reuse, and nobody pays for it.
    Spare,
    /// It is garbage, but can still be found by its object's handle.
    Named,
}

/// What is in use of one pack.
#[derive(Default)]
pub(super) struct PackMark {
    records: RecordSet,
    /// All of it is to be kept, whatever `records` says.
    is_whole: bool,
    /// The bytes in use for each reason. A record counts toward the first reason that reached it.
    pub shares: Vec<(KeepReason, u32)>,
}

/// The links into one pack that have yet to be followed.
#[derive(Default)]
struct PendingLinks {
    links: HashMap<Hash, (KeepReason, u32)>,
    /// Their lengths together.
    len_bytes: u32,
}

pub(super) struct Marker<'a> {
    node: &'a StoreNode,
    packs: &'a Packs,
    pub marks: HashMap<PackId, PackMark>,
    waiting: HashMap<PackId, PendingLinks>,
    waiting_count: usize,
    /// The packs in `waiting` that refer to others, and the *leaves*, which do not.
    inner: Vec<PackId>,
    leaves: Vec<PackId>,
}

/// Whether so much of a pack is unused that it should be pruned.
pub(super) fn is_sparse(size_bytes: u32, used_bytes: u32) -> bool {
    size_bytes.saturating_sub(used_bytes) >= MIN_GAIN_BYTES.max(size_bytes / SPARSE_FROM_ONE_IN)
}

impl PackMark {
    pub fn used_bytes(&self) -> u32 {
        self.shares.iter().map(|share| share.1).fold(0, u32::saturating_add)
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Those of `records` that are not in use.
    pub fn unused_of(&self, records: &RecordSet) -> RecordSet {
        if self.is_whole { RecordSet::default() } else { records.difference(&self.records) }
    }

    /// The shares never add up to more than `pack`, whatever lengths its links claim.
    fn add_share(&mut self, pack: &PackSummary, cause: KeepReason, size_bytes: u32) {
        let size_bytes = size_bytes.min(pack.size_bytes.saturating_sub(self.used_bytes()));
        match self.shares.iter_mut().find(|share| share.0 == cause) {
            Some(share) => share.1 += size_bytes,
            None => {
                // Nearly every pack has one share, and `push` alone would make room for four.
                self.shares.reserve_exact(1);
                self.shares.push((cause, size_bytes));
            }
        }
    }
}

impl<'a> Marker<'a> {
    pub fn new(node: &'a StoreNode, packs: &'a Packs) -> Self {
        Self {
            node,
            packs,
            marks: HashMap::new(),
            waiting: HashMap::new(),
            waiting_count: 0,
            inner: Vec::new(),
            leaves: Vec::new(),
        }
    }

    /// Marks all that `roots` lead to.
    pub async fn mark(&mut self, roots: impl Iterator<Item = (KeepReason, Link)>) {
        for (cause, link) in roots {
            self.add_link(&cause, link.pack, link.part);
            if self.waiting_count > LEAVES_FIRST_FROM {
                self.drain().await;
            }
            tokio::task::consume_budget().await;
        }
        self.drain().await;
    }

    /// Marks every record of `packs` as spare, and all that those lead to.
    pub async fn mark_as_spare(&mut self, mut packs: Vec<&'a PackSummary>) {
        packs.retain(|it| !self.marks.get(&it.location.pack).is_some_and(PackMark::is_whole));
        let (leaves, inner): (Vec<_>, Vec<_>) =
            packs.into_iter().partition(|it| it.refs.is_empty());
        for summary in leaves {
            let mark = self.marks.entry(summary.location.pack).or_default();
            mark.add_share(summary, KeepReason::Spare, summary.size_bytes);
            mark.is_whole = true;
        }
        let mut inner = Vec::from_iter(inner.iter().map(|summary| summary.location.pack));
        while !inner.is_empty() {
            let (packs, step) = (self.packs, take_step(&mut inner, self.packs));
            self.trace(
                step.iter().map(|it| (&*packs[it], vec![(KeepReason::Spare, None)])).collect(),
            )
            .await;
            if self.waiting_count > LEAVES_FIRST_FROM {
                self.drain().await;
            }
        }
        self.drain().await;
    }

    /// Queues a link to be followed. A link into a pack that the catalog does not list is ignored:
    /// that pack is either lost, or is new and refers to no other.
    fn add_link(&mut self, cause: &KeepReason, pack: PackId, Part { hash, len_bytes }: Part) {
        let Some(summary) = self.packs.get(&pack) else { return };
        let mark = self.marks.entry(pack).or_default();
        if mark.is_whole {
            return;
        }
        if self.waiting_count >= MAX_WAITING_LINKS {
            return self.keep_all_reachable(vec![pack]);
        }
        let is_leaf = summary.refs.is_empty();
        let waiting = self.waiting.entry(pack).or_insert_with(|| {
            let stack = if is_leaf { &mut self.leaves } else { &mut self.inner };
            stack.push(pack);
            PendingLinks::default()
        });
        let len_bytes = u32::try_from(len_bytes).unwrap_or(u32::MAX);
        waiting.links.entry(hash).or_insert_with(|| {
            self.waiting_count += 1;
            waiting.len_bytes = waiting.len_bytes.saturating_add(len_bytes);
            (cause.clone(), len_bytes)
        });
        // If the links cover most of a leaf pack, all of it is kept without a call. This applies
        // only before the pack has been traced, since later links may lead to records that were
        // counted already.
        if is_leaf && mark.records.is_empty() && !is_sparse(summary.size_bytes, waiting.len_bytes) {
            mark.is_whole = true;
            self.waiting_count -= waiting.links.len();
            for (cause, len_bytes) in std::mem::take(&mut waiting.links).into_values() {
                mark.add_share(summary, cause, len_bytes);
            }
            self.waiting.remove(&pack);
        }
    }

    /// Follows links until none waits. Leaves come last, so that most need no call.
    async fn drain(&mut self) {
        while !self.waiting.is_empty() {
            let is_pressed = self.waiting_count > LEAVES_FIRST_FROM && !self.leaves.is_empty();
            let next = if is_pressed || self.inner.is_empty() {
                &mut self.leaves
            } else {
                &mut self.inner
            };
            let step = take_step(next, self.packs);
            let step = step.into_iter().filter_map(|pack| self.take_calls(pack)).collect();
            self.trace(step).await;
            tokio::task::consume_budget().await;
        }
    }

    /// Sorts the links that wait for a pack into calls, each for one cause.
    fn take_calls(&mut self, pack: PackId) -> Option<(&'a PackSummary, Calls)> {
        let (links, mut by_cause) =
            (self.waiting.remove(&pack)?.links, BTreeMap::<_, Vec<_>>::new());
        self.waiting_count -= links.len();
        links.into_iter().for_each(|(hash, it)| by_cause.entry(it.0).or_default().push(hash));
        let mut calls = Vec::new();
        for (cause, hashes) in by_cause {
            calls.extend(hashes.chunks(HASHES_PER_CALL).map(|it| (cause.clone(), Some(it.into()))));
        }
        Some((self.packs.get(&pack)?, calls))
    }

    async fn trace(&mut self, step: Vec<(&'a PackSummary, Calls)>) {
        let trace = |(summary, calls): (&'a PackSummary, Calls)| {
            let known = self.marks.get(&summary.location.pack).map(|mark| mark.records.clone());
            let traced = self.node.trace(summary, known.unwrap_or_default(), calls);
            async move { (summary, traced.await) }
        };
        for (summary, outcome) in join_all(Vec::from_iter(step.into_iter().map(trace))).await {
            let pack = summary.location.pack;
            let Ok(replies) = outcome else {
                self.keep_all_reachable(vec![pack]);
                continue;
            };
            for (cause, TracedRecords { records, size_bytes, links }) in replies {
                let mark = self.marks.entry(pack).or_default();
                mark.records = mark.records.union(&records);
                mark.add_share(summary, cause.clone(), size_bytes);
                links.into_iter().for_each(|(pack, part)| self.add_link(&cause, pack, part));
            }
        }
    }

    /// Keeps the whole of packs whose links are unknown, and of all the packs that they might lead to.
    pub fn keep_all_reachable(&mut self, mut unvisited: Vec<PackId>) {
        while let Some(pack) = unvisited.pop() {
            let Some(summary) = self.packs.get(&pack) else { continue };
            if !std::mem::replace(&mut self.marks.entry(pack).or_default().is_whole, true) {
                unvisited.extend(&summary.refs);
            }
        }
    }
}

/// Takes the packs that are to be traced together off the end of `stack`.
fn take_step(stack: &mut Vec<PackId>, packs: &Packs) -> Vec<PackId> {
    let (mut step, mut size_bytes) = (Vec::new(), 0_u32);
    while step.len() < PACKS_PER_STEP
        && size_bytes < BYTES_PER_STEP
        && let Some(pack) = stack.pop()
    {
        size_bytes = size_bytes.saturating_add(packs[&pack].size_bytes);
        step.push(pack);
    }
    step
}

/// The calls to make to a pack's holder, each with its reason and its [`TraceRecords::from`].
type Calls = Vec<(KeepReason, Option<Vec<Hash>>)>;

impl StoreNode {
    /// Makes the calls in turn, so that each record is visited and counted once.
    async fn trace(
        &self,
        summary: &PackSummary,
        mut known: RecordSet,
        calls: Calls,
    ) -> Result<Vec<(KeepReason, TracedRecords)>, VerifyError> {
        let (pack, digest, mut replies) = (summary.location.pack, summary.digest, Vec::new());
        for (cause, from) in calls {
            let request = TraceRecords {
                pack,
                digest,
                dropped: summary.dropped(),
                from,
                known: known.clone(),
            };
            let traced = self.ask_holders(&summary.location, &request, None).await?;
            known = known.union(&traced.records);
            replies.push((cause, traced));
        }
        Ok(replies)
    }
}
