//! Plans one round of compaction, which has unused records pruned from packs that are still in use.
//!
//! A pruned pack keeps its id and its holders, so links and hints to its remaining records stay
//! valid. Promise 1 rests on these rules, for which `journal/compaction.md` has the argument:
//! - A record is pruned only if the round before condemned it, and this round's scan found no job,
//!   pin or name that leads to it. `store/leading/compact.rs` keeps the rounds far enough apart.
//! - Anyone who starts to use it later holds it, which rescues it (`catalog/pruning.rs`).
//! - An object that can be found by its handle is complete. So names are pruned first, by the same
//!   rules.

mod waste;

use std::{collections::BTreeSet, ops::Range};

use kiln_catalog::{Location, PackSummary, UnusedParts};
use kiln_format::{PackManifest, Part};
use kiln_types::{Handle, PackId};
use waste::PackWaste;

use crate::{
    BATCH_PACKS, BATCH_PARTS, Memory, PlanError, Result, Scan, Shares, Trace, TracedRecords,
    mark::{KeepReason, Marker},
    packs::{Number, names, part_count},
    payer::{ChargeReason, Payer},
    scan::Root,
    tables::{List, MultiMap, Values},
};

/// Manifests are fetched this many at a time.
const MANIFESTS_PER_STEP: usize = 128;

/// What one round passes on to the next.
pub struct Condemnations {
    /// The packs that the catalog is known to have condemned parts of, each with the round that did so.
    rounds: List<(PackId, u64)>,
    /// For how many rounds in a row each pack has been wholly unused. Zero if it is in use.
    unused_rounds: List<(PackId, u8)>,
}

impl Condemnations {
    /// What a first round starts from.
    pub fn none(memory: &Memory) -> Self {
        Self { rounds: List::new(memory), unused_rounds: List::new(memory) }
    }

    /// Takes over what a former leader condemned in a page of packs.
    pub fn inherit(&mut self, page: &[PackSummary]) -> Result<()> {
        for PackSummary { location, pruning, .. } in page {
            if let Some(pruning) = pruning.as_ref().filter(|it| !it.condemned.is_empty()) {
                self.rounds.push((location.pack, pruning.round))?;
            }
        }
        Ok(())
    }

    /// Whether the next round can prune nothing.
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }
}

/// What to do next. Each step must be answered before the next is asked for.
pub enum CompactionStep {
    /// Ask holders, and call [`Compaction::on_traced`] for each.
    Trace(Vec<Trace>),
    /// Get these packs' manifests, and call [`Compaction::on_manifest`] for each that can be had.
    Describe(Vec<PackSummary>),
    /// Prune these names, and call [`Compaction::on_names_pruned`].
    PruneNames(Vec<UnusedParts>),
    /// Use these in recounts from now on.
    Share(Box<Shares>),
    /// Prune these records, and tell their holders.
    PruneRecords(Vec<(UnusedParts, Location)>),
    /// Condemn these parts in place of any others, and call [`Compaction::on_condemned`].
    Condemn(Vec<UnusedParts>),
}

/// A pass over some roots, or over every pack. They come in this order.
#[derive(Clone, Copy)]
enum Pass {
    /// Of the payer with this index.
    NeededRoots(usize),
    SpareRoots,
    /// The results that are stored for reuse cannot be listed, so their packs stay whole while there is room.
    CachedPacks,
    /// This comes last of the roots, so that others still pay for what they need of those packs.
    UnreadableJobs,
    Examine,
    PruneNames,
    RescuedNames,
    OtherNames,
    Share,
    PruneRecords,
    Condemn,
}

/// One pass over all the cluster's packs.
pub struct Compaction {
    scan: Scan,
    is_nearly_full: bool,
    pass: Pass,
    /// What the pass has yet to visit.
    left: Range<usize>,
    /// Whether links are being followed until none waits.
    is_tracing: bool,
    marker: Marker,
    /// The roots that are in packs with names and references.
    named_roots: MultiMap<(Handle, Number)>,
    /// What [`Condemnations`] the last round passed on, for each pack.
    condemned_in: List<Option<u64>>,
    unused_rounds: List<Option<u8>>,
    waste: Values<PackWaste>,
    shares: Shares,
    next: Condemnations,
}

impl Compaction {
    /// Starts a round. While the disks are nearly full, less is kept for reuse.
    pub fn new(scan: Scan, last: &mut Condemnations, is_nearly_full: bool) -> Result<Self> {
        let (packs, memory) = (&scan.packs, &scan.packs.memory);
        let read = || Ok((packs.by_number(&last.rounds)?, packs.by_number(&last.unused_rounds)?));
        // If its pages are damaged, every later round would fail too.
        let (condemned_in, unused_rounds) =
            read().inspect_err(|_: &PlanError| *last = Condemnations::none(memory))?;
        Ok(Self {
            is_nearly_full,
            pass: Pass::NeededRoots(0),
            left: scan.needed.groups.first().map_or(0..0, |it| it.1.clone()),
            is_tracing: false,
            marker: Marker::new(packs),
            named_roots: MultiMap::new(memory, scan.needed.places.len() + scan.spare.len()),
            condemned_in,
            unused_rounds,
            waste: Values::new(memory, packs.len()),
            shares: Shares::new(&scan),
            next: Condemnations::none(memory),
            scan,
        })
    }

    /// The next step, or `None` at the end.
    pub fn next_step(&mut self) -> Result<Option<CompactionStep>> {
        loop {
            if self.is_tracing {
                let traces = self.marker.next_traces(&self.scan.packs)?;
                if !traces.is_empty() {
                    return Ok(Some(CompactionStep::Trace(traces)));
                }
            }
            if self.left.is_empty() && !self.begin_next_pass()? {
                return Ok(None);
            }
            let step = self.continue_pass()?;
            // All payers' links wait together, so that they can cover a leaf between them.
            let has_more_payers = matches!(self.pass, Pass::NeededRoots(it) if it + 1 < self.scan.needed.groups.len());
            self.is_tracing = self.marker.is_full() || !has_more_payers;
            if step.is_some() {
                return Ok(step);
            }
        }
    }

    /// What to start the next round from, once this one has ended.
    pub fn finish(self) -> Condemnations {
        self.next
    }

    /// Returns false if there is none.
    fn begin_next_pass(&mut self) -> Result<bool> {
        let all = 0..self.scan.packs.len();
        (self.pass, self.left) = match self.pass {
            Pass::NeededRoots(payer) => match self.scan.needed.groups.get(payer + 1) {
                Some((_, group)) => (Pass::NeededRoots(payer + 1), group.clone()),
                None => {
                    self.shares.find_bystanders(&self.scan, |it| self.marker.reached.get(it))?;
                    self.evict_spare_roots()?;
                    (Pass::SpareRoots, 0..self.scan.spare.len())
                }
            },
            Pass::SpareRoots => (Pass::CachedPacks, all),
            Pass::CachedPacks => (Pass::UnreadableJobs, all),
            Pass::UnreadableJobs => (Pass::Examine, all),
            Pass::Examine => (Pass::PruneNames, all),
            Pass::PruneNames => (Pass::RescuedNames, all),
            Pass::RescuedNames => (Pass::OtherNames, all),
            Pass::OtherNames => (Pass::Share, all),
            Pass::Share => (Pass::PruneRecords, all),
            Pass::PruneRecords => (Pass::Condemn, all),
            Pass::Condemn => return Ok(false),
        };
        Ok(true)
    }

    /// Goes on until the pass ends, or has a full batch, or has many links to follow.
    fn continue_pass(&mut self) -> Result<Option<CompactionStep>> {
        let size = |it: &UnusedParts| it.parts.names.len() + it.parts.records.size_bytes();
        Ok(match self.pass {
            Pass::Examine => self
                .batch(MANIFESTS_PER_STEP, Self::examine, part_count)?
                .map(CompactionStep::Describe),
            Pass::PruneNames => {
                self.batch(BATCH_PACKS, Self::due_names, size)?.map(CompactionStep::PruneNames)
            }
            Pass::PruneRecords => self
                .batch(BATCH_PACKS, Self::due_records, |it| size(&it.0))?
                .map(CompactionStep::PruneRecords),
            Pass::Condemn => {
                self.batch(BATCH_PACKS, Self::unused_parts, size)?.map(CompactionStep::Condemn)
            }
            Pass::Share => {
                std::mem::take(&mut self.left).try_for_each(|pack| self.share(pack))?;
                let shares = std::mem::replace(&mut self.shares, Shares::new(&self.scan));
                Some(CompactionStep::Share(shares.into()))
            }
            _ => {
                while !self.marker.is_full()
                    && let Some(next) = self.left.next()
                {
                    self.mark(next)?;
                }
                None
            }
        })
    }

    fn batch<T>(
        &mut self,
        max_len: usize,
        visit: impl Fn(&mut Self, Number) -> Result<Option<T>>,
        part_count: impl Fn(&T) -> usize,
    ) -> Result<Option<Vec<T>>> {
        let (mut batch, mut parts) = (Vec::new(), 0);
        while batch.len() < max_len
            && parts < BATCH_PARTS
            && let Some(pack) = self.left.next()
        {
            batch.extend(visit(self, pack)?.inspect(|it| parts += part_count(it)));
        }
        Ok((!batch.is_empty()).then_some(batch))
    }

    /// Gives the marker what this pass finds at `place`, which is a root's or a pack's.
    fn mark(&mut self, place: usize) -> Result<()> {
        let Self {
            scan: Scan { packs, needed, spare, maybe_needed, maybe_spare, .. }, marker, ..
        } = self;
        match self.pass {
            Pass::NeededRoots(payer) => {
                let (payer, root) = (needed.groups[payer].0.clone(), needed.places.get(place)?);
                self.note_root(root)?;
                self.mark_names(&KeepReason::Needed(payer), root.number, [root.handle])
            }
            Pass::SpareRoots => {
                let root = spare.get(place)?;
                self.mark_names(&KeepReason::Spare, root.number, [root.handle])
            }
            Pass::CachedPacks => {
                let row = packs.rows.get(place)?;
                let is_cache = row.is_reusable && !row.is_upload && !self.is_nearly_full;
                if is_cache { marker.add_as_spare(packs, place) } else { Ok(()) }
            }
            Pass::UnreadableJobs if maybe_needed.get(place)? || maybe_spare.get(place)? => {
                marker.keep_all_reachable(packs, place)
            }
            Pass::RescuedNames if packs.rows.get(place)?.is_being_pruned => {
                waste::rescues(&packs.summary(place)?).try_for_each(|(user, parts)| {
                    let cause = KeepReason::Needed(Payer { reason: ChargeReason::Recent, user });
                    self.mark_names(&cause, Some(place), parts.names)
                })
            }
            Pass::OtherNames if !marker.whole.get(place)? && packs.rows.get(place)?.has_names => {
                let (summary, waste) = (packs.summary(place)?, self.waste.get(place)?);
                let gone = BTreeSet::from_iter(waste.unwrap_or_default().pruned_names);
                let left = names(&summary).filter(|name| !gone.contains(name));
                self.mark_names(&KeepReason::Named, Some(place), left)
            }
            _ => Ok(()),
        }
    }

    fn mark_names(
        &mut self,
        cause: &KeepReason,
        pack: Option<Number>,
        names: impl IntoIterator<Item = Handle>,
    ) -> Result<()> {
        let Some(pack) = pack else { return Ok(()) };
        names.into_iter().try_for_each(|Handle { hash, len_bytes, .. }| {
            self.marker.add_link(&self.scan.packs, cause, pack, Part { hash, len_bytes })
        })
    }

    fn note_root(&mut self, Root { handle, number, .. }: Root) -> Result<()> {
        let Some(pack) = number else { return Ok(()) };
        let row = self.scan.packs.rows.get(pack)?;
        if row.has_names && !row.is_leaf() {
            self.named_roots.insert((handle, pack))
        } else {
            Ok(())
        }
    }

    /// The collector cannot evict what a needed pack refers to, and nobody pays for it. So while the
    /// disks are nearly full, the spare roots in such packs are not followed.
    fn evict_spare_roots(&mut self) -> Result<()> {
        for place in 0..self.scan.spare.len() {
            let root = self.scan.spare.get(place)?;
            self.note_root(root)?;
            if let Some(pack) = root.number.filter(|_| self.is_nearly_full)
                && !self.scan.packs.rows.get(pack)?.is_leaf()
                && self.marker.reached.get(pack)?
            {
                self.scan.spare.set(place, Root { number: None, ..root })?;
            }
        }
        Ok(())
    }

    /// Takes the replies to all of a trace's calls, or `None` if no holder gave one of them.
    pub fn on_traced(&mut self, trace: Trace, replies: Option<Vec<TracedRecords>>) -> Result<()> {
        self.marker.on_traced(&self.scan.packs, trace, replies)
    }

    /// Takes a pack's manifest, without the records that its summary says are dropped.
    pub fn on_manifest(&mut self, summary: &PackSummary, manifest: &PackManifest) -> Result<()> {
        let pack = self.scan.packs.find(summary.location.pack)?;
        pack.map_or(Ok(()), |pack| self.list_waste(pack, summary, manifest))
    }

    /// Takes a step's names, and the packs that may have kept some of theirs.
    pub fn on_names_pruned(&mut self, asked: Vec<UnusedParts>, refused: Vec<PackId>) -> Result<()> {
        for UnusedParts { pack, parts, .. } in without(asked, refused) {
            let Some(pack) = self.scan.packs.find(pack)? else { continue };
            let mut waste = self.waste.get(pack)?.unwrap_or_default();
            let gone = BTreeSet::from_iter(&parts.names);
            waste.parts.names.retain(|name| !gone.contains(name));
            self.waste.set(pack, &PackWaste { pruned_names: parts.names, ..waste })?;
        }
        Ok(())
    }

    /// Takes a step's parts, the id that they were condemned under, and the packs for which that was refused.
    pub fn on_condemned(
        &mut self,
        asked: Vec<UnusedParts>,
        round: u64,
        refused: Vec<PackId>,
    ) -> Result<()> {
        let mut condemned = without(asked, refused).filter(|it| !it.parts.is_empty());
        condemned.try_for_each(|it| self.next.rounds.push((it.pack, round)))
    }
}

fn without(asked: Vec<UnusedParts>, refused: Vec<PackId>) -> impl Iterator<Item = UnusedParts> {
    let refused = BTreeSet::from_iter(refused);
    asked.into_iter().filter(move |it| !refused.contains(&it.pack))
}
