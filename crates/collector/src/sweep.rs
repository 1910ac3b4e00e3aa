//! Orders the collection of garbage.
//!
//! A pack is collected only after every pack that refers to it. So a hold on an object's root, which
//! the root's shard orders against the collection, protects the rest of the object.
//!
//! Two things would stop that order, and anyone can store either: a cycle, and a chain so long that
//! it takes too many commits. A hold on a root then protects nothing else. Only a lookup by name
//! relies on it, so the garbage first loses its names. A pack that has been held meanwhile keeps them,
//! and stays with all that it refers to.

use std::collections::BTreeMap;

use kiln_catalog::PackSummary;
use kiln_types::PackId;

use crate::{
    BATCH_PACKS, Result,
    packs::{Number, PackSet, Packs},
    scan::Reusable,
    tables::List,
};

/// Past this many layers of references, a sweep keeps to their order only until it is late.
const UNTIMED_LAYERS: usize = 16;

/// The packs that nothing needs. Some may be *spare*: the arguments and inner results of finished
/// jobs, which are kept for reuse while there is room.
pub struct Garbage {
    packs: Packs,
    reusable: Reusable,
    /// The packs that stay, or have gone already.
    kept: PackSet,
    /// The spare roots that are not kept otherwise, each with when it was last held.
    spare: List<(u64, Number)>,
}

/// The collection of some [`Garbage`].
pub struct Sweep {
    garbage: Garbage,
    stage: Stage,
    /// How many references there are to each pack from garbage that has yet to go.
    referrer_counts: List<u32>,
    layer: List<Number>,
    next_layer: List<Number>,
    depth: usize,
    /// The packs of the last step.
    asked: BTreeMap<PackId, Number>,
}

enum Stage {
    /// Names are being dropped, so that these places in [`Packs::refs`] can be ignored.
    BreakingCycles(List<usize>),
    InOrder,
    /// Names are being dropped, so that all references can be ignored.
    GivingUpOrder,
    InAnyOrder,
}

/// What to commit next.
#[derive(Debug, PartialEq, Eq)]
pub enum SweepStep {
    /// Drop these packs' names, and then call [`Sweep::on_held`].
    Unname(Vec<PackId>),
    /// Collect these packs, and then call [`Sweep::on_collected`].
    Collect(Vec<PackId>),
}

impl Garbage {
    pub(crate) fn new(
        packs: Packs,
        reusable: Reusable,
        kept: PackSet,
        is_spare: &PackSet,
    ) -> Result<Self> {
        let mut spare = List::new(&packs.memory);
        for pack in 0..packs.len() {
            if is_spare.get(pack)? && !kept.get(pack)? {
                spare.push((packs.rows.get(pack)?.held_ms, pack))?;
            }
        }
        Ok(Self { packs, reusable, kept, spare })
    }

    /// Whether [`Self::evict`] could free anything.
    pub fn has_spare(&self) -> bool {
        !self.spare.is_empty()
    }

    /// Gives up the least recently used half of the spare roots, and returns how many those are.
    pub fn evict(&mut self) -> Result<usize> {
        let count_before = |limit_ms| -> Result<usize> {
            self.spare.iter().map(|it| Ok(usize::from(it?.0 < limit_ms))).sum()
        };
        let count = self.spare.len().div_ceil(2);
        // The list may be too long to sort, so its median is found by bisection.
        let mut median_ms = 0;
        let mut most_ms = self.spare.iter().try_fold(0, |most, it| it.map(|it| it.0.max(most)))?;
        while median_ms < most_ms {
            let middle_ms = most_ms - (most_ms - median_ms) / 2;
            match count_before(middle_ms)? < count {
                true => median_ms = middle_ms,
                false => most_ms = middle_ms - 1,
            }
        }
        let mut ties = 0..count - count_before(median_ms)?;
        for root in std::mem::replace(&mut self.spare, List::new(&self.packs.memory)).iter() {
            let root @ (held_ms, _) = root?;
            if held_ms > median_ms || held_ms == median_ms && ties.next().is_none() {
                self.spare.push(root)?;
            }
        }
        Ok(count)
    }

    /// Starts to collect all that no spare root leads to.
    pub fn sweep(mut self) -> Result<Sweep> {
        let (mut walker, memory) = (self.packs.walker(), self.packs.memory.clone());
        self.spare.iter().try_for_each(|root| walker.reach(root?.1, &mut self.kept))?;
        let closing = self.references_closing_cycles()?;
        let layer = match closing.is_empty() {
            true => List::new(&memory),
            false => self.select(|pack| Ok(self.packs.rows.get(pack)?.has_names))?,
        };
        Ok(Sweep {
            stage: Stage::BreakingCycles(closing),
            referrer_counts: List::zeroed(&memory, self.packs.len()),
            layer,
            next_layer: List::new(&memory),
            depth: 1,
            asked: BTreeMap::new(),
            garbage: self,
        })
    }

    fn select(&self, is_wanted: impl Fn(Number) -> Result<bool>) -> Result<List<Number>> {
        let mut selected = List::new(&self.packs.memory);
        for pack in 0..self.packs.len() {
            if !self.kept.get(pack)? && is_wanted(pack)? {
                selected.push(pack)?;
            }
        }
        Ok(selected)
    }

    /// Finds the places of references without which there would be no cycle.
    fn references_closing_cycles(&self) -> Result<List<usize>> {
        let Self { packs, kept, .. } = self;
        let (mut seen, mut on_path) = (packs.empty_set(), packs.empty_set());
        // Each pack is visited on the way down, and again on the way up.
        let (mut stack, mut closing) = (List::new(&packs.memory), List::new(&packs.memory));
        self.select(|_| Ok(true))?.iter().try_for_each(|pack| stack.push((pack?, true)))?;
        while let Some((pack, is_going_down)) = stack.pop()? {
            if !is_going_down {
                on_path.set(pack, false)?;
            } else if !kept.get(pack)? && !seen.set(pack, true)? {
                on_path.set(pack, true)?;
                stack.push((pack, false))?;
                for place in packs.rows.get(pack)?.ref_places() {
                    match packs.refs.get(place)? {
                        Some(other) if on_path.get(other)? => closing.push(place)?,
                        Some(other) => stack.push((other, true))?,
                        None => {}
                    }
                }
            }
        }
        Ok(closing)
    }
}

impl Sweep {
    /// The next step, or `None` at the end. `is_late` is whether it has had its time.
    pub fn next_step(&mut self, is_late: bool) -> Result<Option<SweepStep>> {
        while self.layer.is_empty() {
            if !self.begin_layer(is_late)? {
                return Ok(None);
            }
        }
        let with_id = |pack| Ok((self.garbage.packs.rows.get(pack)?.id, pack));
        self.asked =
            self.layer.pop_many(BATCH_PACKS)?.into_iter().map(with_id).collect::<Result<_>>()?;
        let packs = self.asked.keys().copied().collect();
        Ok(Some(match self.stage {
            Stage::BreakingCycles(_) | Stage::GivingUpOrder => SweepStep::Unname(packs),
            Stage::InOrder | Stage::InAnyOrder => SweepStep::Collect(packs),
        }))
    }

    /// Returns false if there is none.
    fn begin_layer(&mut self, is_late: bool) -> Result<bool> {
        let Self { garbage, referrer_counts, .. } = self;
        (self.stage, self.layer) = match &self.stage {
            Stage::BreakingCycles(closing) => {
                closing
                    .iter()
                    .try_for_each(|place| garbage.packs.refs.set(place?, None).map(drop))?;
                for pack in garbage.select(|_| Ok(true))?.iter() {
                    for other in garbage.packs.refs_of(garbage.packs.rows.get(pack?)?) {
                        let other = other?;
                        referrer_counts.set(other, referrer_counts.get(other)? + 1)?;
                    }
                }
                (Stage::InOrder, garbage.select(|pack| Ok(referrer_counts.get(pack)? == 0))?)
            }
            Stage::InOrder if self.next_layer.is_empty() => return Ok(false),
            Stage::InOrder if self.depth >= UNTIMED_LAYERS && is_late => {
                (Stage::GivingUpOrder, garbage.select(|_| Ok(true))?)
            }
            Stage::InOrder => {
                self.depth += 1;
                std::mem::swap(&mut self.layer, &mut self.next_layer);
                return Ok(true);
            }
            Stage::GivingUpOrder => (Stage::InAnyOrder, garbage.select(|_| Ok(true))?),
            Stage::InAnyOrder => return Ok(false),
        };
        Ok(true)
    }

    /// Takes the packs that have kept their names, since they have been held.
    pub fn on_held(&mut self, held: &[PackId]) -> Result<()> {
        let Garbage { packs, kept, .. } = &mut self.garbage;
        let (mut walker, mut held) =
            (packs.walker(), held.iter().filter_map(|it| self.asked.get(it)));
        held.try_for_each(|&pack| walker.reach(pack, kept))
    }

    /// Takes the packs that are gone. Any other has been held, and survives with all that it refers
    /// to. Returns their summaries, without names or references.
    pub fn on_collected(&mut self, gone: &[PackId]) -> Result<Vec<PackSummary>> {
        let (Garbage { packs, kept, reusable, .. }, mut summaries) =
            (&mut self.garbage, Vec::new());
        for pack in gone.iter().filter_map(|pack| self.asked.remove(pack)) {
            kept.set(pack, true)?;
            for other in packs.refs_of(packs.rows.get(pack)?) {
                let other = other?;
                let count = self.referrer_counts.get(other)? - 1;
                self.referrer_counts.set(other, count)?;
                if count == 0 && !kept.get(other)? {
                    self.next_layer.push(other)?;
                }
            }
            let summary = packs.summary(pack)?;
            let reused_by = reusable.marked_for(pack)?.or(summary.reused_by);
            let (refs, names, superseded, pruning) = Default::default();
            summaries.push(PackSummary { reused_by, refs, names, superseded, pruning, ..summary });
        }
        Ok(summaries)
    }
}
