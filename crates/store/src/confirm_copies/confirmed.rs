//! Remembers the last few large results whose copies this node has confirmed.
//!
//! A task that adds one file to a tree has a result that leads into every earlier step's pack. Counting
//! the copies of all those at every step would take quadratic time. So each holder is asked only whether
//! it has [lost any copy](kiln_disk::Disk::loss_count) since it last answered, which proves as much, and
//! only the packs that the new result adds are counted. If anything has changed, all are counted again.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
    sync::Arc,
};

use kiln_format::{Hash, Link};
use kiln_objects::cluster::ReportedCopies;
use kiln_types::{NodeRef, PackId};
use parking_lot::Mutex;

use super::{CopySurvey, StoreNode};

const MAX_RESULTS: usize = 8;
/// The most Merkle nodes and packs that those may have together, which take about 20 MB.
const MAX_ITEMS: usize = 250_000;

/// The latest is first.
#[derive(Default)]
pub(crate) struct ConfirmedResults(Mutex<VecDeque<Confirmed>>);

/// Merkle nodes below which every pack had enough copies, and what their holders said.
#[derive(Default)]
pub(super) struct Confirmed {
    pub nodes: HashSet<(PackId, Hash)>,
    pub packs: BTreeSet<PackId>,
    /// Only the catalog knows whether these still have all that is in use, so they are always counted.
    pruned: BTreeSet<PackId>,
    /// One pack's copies for each set of holders.
    placements: BTreeMap<Vec<NodeRef>, ReportedCopies>,
    /// The least that each holder has given.
    loss_counts: BTreeMap<NodeRef, u64>,
    len_bytes: u64,
}

impl Confirmed {
    /// Adds a pack that has enough copies.
    pub fn add(&mut self, pack: PackId, mut copies: ReportedCopies) {
        self.packs.insert(pack);
        if copies.facts.take().is_some_and(|it| !it.dropped.is_empty()) {
            self.pruned.insert(pack);
        }
        for (&holder, &count) in &copies.loss_counts {
            self.loss_counts.entry(holder).and_modify(|it| *it = count.min(*it)).or_insert(count);
        }
        self.placements.insert(copies.holders(), copies);
    }
}

impl ConfirmedResults {
    /// `confirmed` must have every pack that its nodes lead into.
    pub(super) fn keep(&self, confirmed: Confirmed, len_bytes: u64) {
        let (mut all, mut item_count) = (self.0.lock(), 0);
        all.push_front(Confirmed { len_bytes, ..confirmed });
        all.truncate(MAX_RESULTS);
        all.retain(|it| {
            item_count += it.nodes.len() + it.packs.len();
            item_count <= MAX_ITEMS
        });
    }

    /// Takes out a result that shares one of `packs` with a new one of `len_bytes`. If the new one
    /// is only a small part of it, most of its holders would be asked in vain.
    pub(super) fn take_like(&self, packs: &[PackId], len_bytes: u64) -> Option<Confirmed> {
        let is_like = |it: &Confirmed| {
            len_bytes >= it.len_bytes / 2 && packs.iter().any(|pack| it.packs.contains(pack))
        };
        let mut all = self.0.lock();
        all.iter().position(is_like).and_then(|index| all.remove(index))
    }
}

impl StoreNode {
    /// Confirms `roots` by what they add to `earlier`. It gives `None` unless all is well.
    pub(super) async fn confirm_additions(
        self: &Arc<Self>,
        roots: &[Link],
        mut earlier: Confirmed,
    ) -> Option<(CopySurvey, Confirmed)> {
        self.cluster.have_lost_nothing(&earlier.loss_counts).await.then_some(())?;
        let added = self.reader.packs_linked(roots, &mut earlier.nodes, |_| false).await.ok()?;
        let packs = Vec::from_iter(added.into_keys().chain(earlier.pruned.iter().copied()));
        for (pack, copies) in self.count_copies(&packs).await.ok()? {
            earlier.add(pack, copies);
        }
        let mut survey = CopySurvey { covers_all_packs: true, ..CopySurvey::default() };
        for copies in earlier.placements.values() {
            self.is_durable(copies).then(|| survey.add_receipt(copies))?;
        }
        Some((survey, earlier))
    }
}
