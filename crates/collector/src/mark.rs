//! The compactor's mark phase: finds which records of each pack are in use, and by whom, by having
//! holders follow links.
//!
//! It may mark an unused record as used, but never the reverse. No chunk is read. Most packs refer
//! to no other and are almost wholly in use, which the lengths of the links into them show without
//! any call.

use std::collections::{BTreeMap, btree_map::Entry};

use kiln_catalog::PackSummary;
use kiln_format::{Hash, Part};
use kiln_types::{PackId, RecordSet};
use serde::{Deserialize, Serialize};

use crate::{
    Result,
    packs::{Number, PackSet, Packs},
    payer::Payer,
    tables::Values,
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

/// Asks which records of a pack are reachable from some of them.
pub struct Trace {
    /// The pack. Only a holder that has every record which this lists may answer.
    pub summary: PackSummary,
    /// The records to start each call from, where `None` is all of them. The calls must be made in
    /// turn, and each must leave out what the earlier ones reached.
    pub calls: Vec<Option<Vec<Hash>>>,
    /// The records that even the first call is to leave out.
    pub known: RecordSet,
    pack: Number,
    causes: Vec<KeepReason>,
}

/// A holder's answer to one of a [`Trace`]'s calls.
#[derive(Default, Serialize, Deserialize)]
pub struct TracedRecords {
    /// The records of the pack that were reached.
    pub records: RecordSet,
    /// What they take up.
    pub size_bytes: u32,
    /// The links that are still to be followed.
    pub links: Vec<(PackId, Part)>,
}

/// Why a record is kept.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum KeepReason {
    Needed(Payer),
    /// It is kept for reuse, and nobody pays for it.
    Spare,
    /// It is garbage, but can still be found by its object's handle.
    Named,
}

/// What is known to be in use of one pack.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PackMark {
    records: RecordSet,
    /// The bytes in use for each reason. A record counts toward the first reason that reached it.
    pub shares: Vec<(KeepReason, u32)>,
}

pub(crate) struct Marker {
    /// The packs that any link leads into.
    pub reached: PackSet,
    /// Those that are all to be kept, whatever their marks say.
    pub whole: PackSet,
    marks: Values<PackMark>,
    /// The links that have yet to be followed, each with its length.
    waiting: BTreeMap<(Number, Hash), (KeepReason, u32)>,
    /// The packs in `waiting` that refer to others.
    inner: Vec<Number>,
    /// Those that do not, each with its links' lengths together.
    leaves: BTreeMap<Number, u32>,
    /// The packs that are to be traced from every record.
    cached: Vec<Number>,
}

/// Whether so much of a pack is unused that it should be pruned.
pub(crate) fn is_sparse(size_bytes: u32, used_bytes: u32) -> bool {
    size_bytes.saturating_sub(used_bytes) >= MIN_GAIN_BYTES.max(size_bytes / SPARSE_FROM_ONE_IN)
}

impl PackMark {
    pub fn used_bytes(&self) -> u32 {
        self.shares.iter().map(|share| share.1).fold(0, u32::saturating_add)
    }

    /// The shares never add up to more than the pack, whatever lengths its links claim.
    fn add_share(&mut self, pack_bytes: u32, cause: KeepReason, size_bytes: u32) {
        let size_bytes = size_bytes.min(pack_bytes.saturating_sub(self.used_bytes()));
        match self.shares.iter_mut().find(|share| share.0 == cause) {
            Some(share) => share.1 += size_bytes,
            None => self.shares.push((cause, size_bytes)),
        }
    }
}

impl Marker {
    pub fn new(packs: &Packs) -> Self {
        Self {
            reached: packs.empty_set(),
            whole: packs.empty_set(),
            marks: Values::new(&packs.memory, packs.len()),
            waiting: BTreeMap::new(),
            inner: Vec::new(),
            leaves: BTreeMap::new(),
            cached: Vec::new(),
        }
    }

    pub fn mark(&self, pack: Number) -> Result<PackMark> {
        Ok(self.marks.get(pack)?.unwrap_or_default())
    }

    /// Those of a pack's `records` that are not in use.
    pub fn unused_of(&self, pack: Number, records: &RecordSet) -> Result<RecordSet> {
        Ok(match self.whole.get(pack)? {
            true => RecordSet::default(),
            false => records.difference(&self.mark(pack)?.records),
        })
    }

    /// Whether the links that wait should be followed before more are added.
    pub fn is_full(&self) -> bool {
        self.waiting.len() + self.cached.len() > LEAVES_FIRST_FROM
    }

    /// Has every record of a pack marked as spare, and all that those lead to.
    pub fn add_as_spare(&mut self, packs: &Packs, pack: Number) -> Result<()> {
        let row = packs.rows.get(pack)?;
        match self.whole.get(pack)? {
            true => {}
            false if row.is_leaf() => {
                self.keep_leaf(pack, row.size_bytes, [(KeepReason::Spare, row.size_bytes)])?
            }
            false => self.cached.push(pack),
        }
        Ok(())
    }

    /// Queues a link to be followed.
    pub fn add_link(
        &mut self,
        packs: &Packs,
        cause: &KeepReason,
        pack: Number,
        part: Part,
    ) -> Result<()> {
        self.reached.set(pack, true)?;
        if self.whole.get(pack)? {
            return Ok(());
        }
        if self.waiting.len() >= MAX_WAITING_LINKS {
            return self.keep_all_reachable(packs, pack);
        }
        let (row, len_bytes) =
            (packs.rows.get(pack)?, part.len_bytes.try_into().unwrap_or(u32::MAX));
        if !row.is_leaf() && self.waiting.range(links_into(pack)).next().is_none() {
            self.inner.push(pack);
        }
        let Entry::Vacant(link) = self.waiting.entry((pack, part.hash)) else { return Ok(()) };
        link.insert((cause.clone(), len_bytes));
        if row.is_leaf() {
            let linked_bytes = self.leaves.entry(pack).or_default();
            *linked_bytes = linked_bytes.saturating_add(len_bytes);
            // If the links cover most of a leaf, all of it is kept without a call. This applies only
            // before it has been traced, since later links may lead to records that were counted already.
            if !is_sparse(row.size_bytes, *linked_bytes) && self.mark(pack)?.records.is_empty() {
                self.leaves.remove(&pack);
                let links = self.take_links(pack);
                self.keep_leaf(pack, row.size_bytes, links.into_iter().map(|it| it.1))?;
            }
        }
        Ok(())
    }

    fn keep_leaf(
        &mut self,
        pack: Number,
        pack_bytes: u32,
        shares: impl IntoIterator<Item = (KeepReason, u32)>,
    ) -> Result<()> {
        let mut mark = self.mark(pack)?;
        shares.into_iter().for_each(|(cause, bytes)| mark.add_share(pack_bytes, cause, bytes));
        self.reached.set(pack, true)?;
        self.whole.set(pack, true)?;
        self.marks.set(pack, &mark)
    }

    fn take_links(&mut self, pack: Number) -> Vec<(Hash, (KeepReason, u32))> {
        let links = self.waiting.extract_if(links_into(pack), |_, _| true);
        links.map(|((_, hash), link)| (hash, link)).collect()
    }

    /// The packs to trace together next. There are none once no link waits. Leaves come last, so
    /// that most need no call.
    pub fn next_traces(&mut self, packs: &Packs) -> Result<Vec<Trace>> {
        let is_pressed = self.waiting.len() > LEAVES_FIRST_FROM;
        let takes_cached = !is_pressed && !self.cached.is_empty();
        let takes_leaves = self.inner.is_empty() || is_pressed && !self.leaves.is_empty();
        let (mut step, mut size_bytes) = (Vec::new(), 0_u32);
        while step.len() < PACKS_PER_STEP && size_bytes < BYTES_PER_STEP {
            let next = match (takes_cached, takes_leaves) {
                (true, _) => self.cached.pop(),
                (false, true) => self.leaves.pop_last().map(|it| it.0),
                (false, false) => self.inner.pop(),
            };
            let Some(pack) = next else { break };
            let (causes, calls) = match takes_cached {
                true => (vec![KeepReason::Spare], vec![None]),
                false => self.take_calls(pack).into_iter().unzip(),
            };
            let (summary, known) = (packs.summary(pack)?, self.mark(pack)?.records);
            size_bytes = size_bytes.saturating_add(summary.size_bytes);
            step.push(Trace { summary, calls, known, pack, causes });
        }
        Ok(step)
    }

    /// Sorts the links that wait for a pack into calls, each for one cause.
    fn take_calls(&mut self, pack: Number) -> Vec<(KeepReason, Option<Vec<Hash>>)> {
        let (mut by_cause, mut calls) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (hash, (cause, _)) in self.take_links(pack) {
            by_cause.entry(cause).or_default().push(hash);
        }
        for (cause, hashes) in by_cause {
            calls.extend(hashes.chunks(HASHES_PER_CALL).map(|it| (cause.clone(), Some(it.into()))));
        }
        calls
    }

    /// A link into a pack that the catalog does not list is ignored: that pack is either lost, or is
    /// new and refers to no other.
    pub fn on_traced(
        &mut self,
        packs: &Packs,
        trace: Trace,
        replies: Option<Vec<TracedRecords>>,
    ) -> Result<()> {
        let Trace { pack, causes, summary, .. } = trace;
        let Some(replies) = replies else { return self.keep_all_reachable(packs, pack) };
        let mut mark = self.mark(pack)?;
        for (cause, reply) in causes.iter().zip(&replies) {
            mark.records = mark.records.union(&reply.records);
            mark.add_share(summary.size_bytes, cause.clone(), reply.size_bytes);
        }
        self.reached.set(pack, true)?;
        self.marks.set(pack, &mark)?;
        for (cause, reply) in causes.iter().zip(replies) {
            for (other, part) in reply.links {
                packs.find(other)?.map(|it| self.add_link(packs, cause, it, part)).transpose()?;
            }
        }
        Ok(())
    }

    /// Keeps the whole of a pack whose links are unknown, and of all the packs that it might lead to.
    pub fn keep_all_reachable(&mut self, packs: &Packs, pack: Number) -> Result<()> {
        packs.walker().walk(pack, |pack| {
            self.reached.set(pack, true)?;
            Ok(!self.whole.set(pack, true)?)
        })
    }
}

fn links_into(pack: Number) -> std::ops::RangeInclusive<(Number, Hash)> {
    (pack, [0; 32])..=(pack, [0xff; 32])
}
