//! Decides, from the marks, what to prune of each pack and who pays for the rest.

use std::sync::Arc;

use kiln_catalog::{Location, PackParts, PackSummary, Pruning, UnusedParts};
use kiln_format::PackManifest;
use kiln_types::{Handle, RecordSet};
use serde::{Deserialize, Serialize};

use super::Compaction;
use crate::{
    Result,
    mark::{KeepReason, is_sparse},
    packs::{Number, names},
    payer::{ChargeReason, Payer},
};

/// A wholly unused pack is left to the collector, which archives it if it is reusable. If it still
/// exists after this many rounds, someone keeps holding it without using it, so it is pruned.
const MAX_UNUSED_ROUNDS: u8 = 5;

/// What is unused of one pack.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PackWaste {
    pub parts: PackParts,
    /// Of the unused records, what each user has held.
    pub held_bytes: Vec<(Arc<str>, u32)>,
    /// The names that this round has pruned.
    pub pruned_names: Vec<Handle>,
}

impl Compaction {
    /// Returns the pack's summary if its manifest is needed to list what is unused.
    pub(super) fn examine(&mut self, pack: Number) -> Result<Option<PackSummary>> {
        let (row, is_wasteful) = (self.scan.packs.rows.get(pack)?, self.is_wasteful(pack)?);
        self.next.unused_rounds.push((row.id, self.count_unused_rounds(pack)?))?;
        // A name in a pack that refers to no other keeps nothing but that pack.
        if !is_wasteful && (row.is_leaf() || !row.has_names) {
            return Ok(None);
        }
        let (summary, mut has_stale_names) = (self.scan.packs.summary(pack)?, false);
        if !is_wasteful && !self.marker.reached.get(pack)? {
            let parts = PackParts { names: names(&summary).collect(), ..PackParts::default() };
            self.waste.set(pack, &PackWaste { parts, ..PackWaste::default() })?;
            return Ok(None);
        }
        for name in names(&summary) {
            has_stale_names = has_stale_names || !self.named_roots.contains((name, pack))?;
        }
        Ok((is_wasteful || has_stale_names).then_some(summary))
    }

    fn count_unused_rounds(&self, pack: Number) -> Result<u8> {
        Ok(match self.marker.reached.get(pack)? {
            true => 0,
            false => self.unused_rounds.get(pack)?.map_or(1, |it| it.saturating_add(1)),
        })
    }

    /// Whether pruning the pack would free much of it, or let another pack go.
    fn is_wasteful(&self, pack: Number) -> Result<bool> {
        let (packs, marker) = (&self.scan.packs, &self.marker);
        if marker.whole.get(pack)?
            || (1..MAX_UNUSED_ROUNDS).contains(&self.count_unused_rounds(pack)?)
        {
            return Ok(false);
        }
        let row = packs.rows.get(pack)?;
        for other in packs.refs_of(row) {
            if !marker.reached.get(other?)? {
                return Ok(true);
            }
        }
        Ok(is_sparse(row.size_bytes, marker.mark(pack)?.used_bytes()))
    }

    /// Lists a pack's unused names and, if it is wasteful, its unused records.
    pub(super) fn list_waste(
        &mut self,
        pack: Number,
        summary: &PackSummary,
        manifest: &PackManifest,
    ) -> Result<()> {
        let all = manifest.numbered_slots().map(|(number, _)| number).collect();
        let (unused, find) = (self.marker.unused_of(pack, &all)?, manifest.index());
        let is_unused = |name: &Handle| find(&name.hash).is_some_and(|it| unused.contains(it.0));
        let names = names(summary).filter(is_unused).collect();
        let size_bytes = |parts: &PackParts| manifest.size_of(&parts.records.intersection(&unused));
        let sizes = rescues(summary).map(|(user, parts)| (user, size_bytes(&parts)));
        let held_bytes = sizes.filter(|&(_, size_bytes)| size_bytes > 0).collect();
        let records = if self.is_wasteful(pack)? { unused } else { RecordSet::default() };
        let parts = PackParts { records, names };
        self.waste.set(pack, &PackWaste { parts, held_bytes, pruned_names: Vec::new() })
    }

    /// A pack's waste, if the last round condemned some of the pack, which may be pruned now.
    fn due(&self, pack: Number) -> Result<Option<(PackWaste, Box<Pruning>, Location)>> {
        let (Some(round), Some(waste)) = (self.condemned_in.get(pack)?, self.waste.get(pack)?)
        else {
            return Ok(None);
        };
        let PackSummary { pruning, location, .. } = self.scan.packs.summary(pack)?;
        Ok(pruning.filter(|it| it.round == round).map(|pruning| (waste, pruning, location)))
    }

    /// The condemned names that are still unused.
    pub(super) fn due_names(&mut self, pack: Number) -> Result<Option<UnusedParts>> {
        let Some((waste, pruning, location)) = self.due(pack)? else { return Ok(None) };
        let mut names = waste.parts.names;
        names.retain(|name| pruning.condemned.names.binary_search(name).is_ok());
        let (pack, parts) = (location.pack, PackParts { names, ..PackParts::default() });
        Ok((!parts.is_empty()).then_some(UnusedParts { pack, seen_round: pruning.round, parts }))
    }

    /// The condemned records that are still unused, and that no remaining name leads to.
    pub(super) fn due_records(&mut self, pack: Number) -> Result<Option<(UnusedParts, Location)>> {
        let Some((mut waste, pruning, location)) = self.due(pack)? else { return Ok(None) };
        let condemned = pruning.condemned.records.intersection(&waste.parts.records);
        let records = self.marker.unused_of(pack, &condemned)?;
        if records.is_empty() {
            return Ok(None);
        }
        waste.parts.records = waste.parts.records.difference(&records);
        self.waste.set(pack, &waste)?;
        let parts = PackParts { records, ..PackParts::default() };
        Ok(Some((UnusedParts { pack: location.pack, seen_round: pruning.round, parts }, location)))
    }

    /// What to condemn now, unless that is nothing and nothing was condemned before.
    pub(super) fn unused_parts(&mut self, pack: Number) -> Result<Option<UnusedParts>> {
        let (row, waste) = (self.scan.packs.rows.get(pack)?, self.waste.get(pack)?);
        let parts = waste.unwrap_or_default().parts;
        if parts.is_empty() && !row.is_being_pruned {
            return Ok(None);
        }
        let seen_round = self.scan.packs.summary(pack)?.pruning.map_or(0, |it| it.round);
        Ok(Some(UnusedParts { pack: row.id, seen_round, parts }))
    }

    /// Divides the cost of a pack, in case its writer does not need it, unless all of it is garbage.
    pub(super) fn share(&mut self, pack: Number) -> Result<()> {
        let (packs, recent) =
            (&self.scan.packs, |user| Payer { reason: ChargeReason::Recent, user });
        let held = self.waste.get(pack)?.unwrap_or_default().held_bytes;
        let mut shares =
            Vec::from_iter(held.into_iter().map(|(user, bytes)| (recent(user), bytes)));
        // Newly written data is charged for a while even if it is only kept for reuse. Otherwise a
        // user could fill the disks for free.
        let is_cache_free = !self.is_nearly_full && self.unused_rounds.get(pack)? == Some(0);
        let mut free_bytes = None;
        for (cause, size_bytes) in self.marker.mark(pack)?.shares {
            match cause {
                KeepReason::Needed(payer) => shares.push((payer, size_bytes)),
                KeepReason::Spare if is_cache_free => free_bytes = Some(size_bytes),
                KeepReason::Spare | KeepReason::Named => {}
            }
        }
        let used = shares.iter().map(|it| it.1).chain(free_bytes).reduce(u32::saturating_add);
        let (Some(used_bytes), row) = (used, packs.rows.get(pack)?) else { return Ok(()) };
        if let Some(writer) = packs.writer(&row).filter(|_| is_sparse(row.size_bytes, used_bytes)) {
            shares.push((recent(writer.clone()), row.size_bytes - used_bytes));
        }
        if let Some(free_bytes) =
            free_bytes.filter(|&it| is_sparse(row.size_bytes, row.size_bytes - it))
        {
            self.shares.discount(row.id, free_bytes)?;
        }
        self.shares.add(row.id, shares)
    }
}

pub(super) fn rescues(summary: &PackSummary) -> impl Iterator<Item = (Arc<str>, PackParts)> {
    summary.pruning.iter().flat_map(|pruning| pruning.rescues())
}
