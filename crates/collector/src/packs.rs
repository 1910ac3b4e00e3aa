//! Every pack that the catalog lists, as a graph of references.

use std::{ops::Range, sync::Arc};

use indexmap::IndexSet;
use kiln_catalog::{Exemption, PackSummary};
use kiln_types::{Handle, PackId};

use crate::{
    Memory, Result,
    tables::{Fixed, List, Values, fixed_struct},
};

/// A pack's place in one scan.
pub(crate) type Number = usize;

/// Whether each pack of a scan is in some set.
pub(crate) type PackSet = List<bool>;

pub(crate) const EXEMPTIONS: [Exemption; 3] =
    [Exemption::None, Exemption::Exempt, Exemption::Ended];

/// What is needed of a pack too often to decode its summary for.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub id: PackId,
    pub held_ms: u64,
    pub size_bytes: u32,
    /// See [`Packs::writer`].
    writer: Option<u32>,
    /// An index into [`EXEMPTIONS`].
    exemption: u8,
    pub is_upload: bool,
    pub is_reusable: bool,
    pub has_names: bool,
    /// Whether any of it is condemned, or has just been rescued.
    pub is_being_pruned: bool,
    first_ref: usize,
    ref_count: u32,
}

fixed_struct!(Row {
    id: PackId,
    held_ms: u64,
    size_bytes: u32,
    writer: Option<u32>,
    exemption: u8,
    is_upload: bool,
    is_reusable: bool,
    has_names: bool,
    is_being_pruned: bool,
    first_ref: usize,
    ref_count: u32,
});

impl Row {
    /// A *leaf* refers to no other pack.
    pub fn is_leaf(&self) -> bool {
        self.ref_count == 0
    }

    pub fn exemption(&self) -> Exemption {
        EXEMPTIONS[usize::from(self.exemption)]
    }

    /// Where its references are in [`Packs::refs`].
    pub fn ref_places(&self) -> Range<usize> {
        self.first_ref..self.first_ref + self.ref_count as usize
    }
}

pub(crate) struct Packs {
    pub memory: Memory,
    pub rows: List<Row>,
    summaries: Values<PackSummary>,
    /// The references that have yet to be [linked](Self::link).
    unlinked: List<PackId>,
    /// `None` for a pack that the catalog does not list.
    pub refs: List<Option<Number>>,
    shards: Vec<ShardIndex>,
    writers: IndexSet<Arc<str>>,
}

/// One shard's packs in order of id. That keeps each writer's together, and so most references.
struct ShardIndex {
    sorted: List<(PackId, Number)>,
    /// The first id in each page of `sorted`.
    firsts: Vec<PackId>,
    last: Option<PackId>,
}

impl ShardIndex {
    const PER_PAGE: usize = List::<(PackId, Number)>::PER_PAGE;

    fn find(&self, pack: PackId) -> Result<Option<Number>> {
        let end = self.firsts.partition_point(|&first| first <= pack) * Self::PER_PAGE;
        let (mut start, mut end) = (end.saturating_sub(Self::PER_PAGE), end.min(self.sorted.len()));
        while start < end {
            let middle = start.midpoint(end);
            match self.sorted.get(middle)? {
                (id, number) if id == pack => return Ok(Some(number)),
                (id, _) if id < pack => start = middle + 1,
                _ => end = middle,
            }
        }
        Ok(None)
    }
}

impl Packs {
    pub fn new(memory: &Memory, shard_count: u16) -> Self {
        let index = |_| ShardIndex { sorted: List::new(memory), firsts: Vec::new(), last: None };
        Self {
            memory: memory.clone(),
            rows: List::new(memory),
            summaries: Values::new(memory, 0),
            unlinked: List::new(memory),
            refs: List::new(memory),
            shards: (0..shard_count.max(1)).map(index).collect(),
            writers: IndexSet::new(),
        }
    }

    /// Fails if it is out of order, since a pack that cannot be found would be taken for garbage.
    pub fn add(&mut self, summary: &PackSummary) -> Result<()> {
        let (id, shard) = (summary.location.pack, self.shard_of(summary.location.pack));
        let index = &mut self.shards[shard];
        if index.last.replace(id) >= Some(id) {
            return Err(crate::PlanError::OutOfOrder(id));
        }
        if index.sorted.len().is_multiple_of(ShardIndex::PER_PAGE) {
            index.firsts.push(id);
        }
        index.sorted.push((id, self.rows.len()))?;
        let pruning = summary.pruning.as_deref();
        self.rows.push(Row {
            id,
            held_ms: summary.held_ms,
            size_bytes: summary.size_bytes,
            writer: summary.writer.clone().map(|it| self.writers.insert_full(it).0 as u32),
            exemption: summary.exemption as u8,
            is_upload: summary.is_upload,
            is_reusable: summary.reused_by.is_some(),
            has_names: names(summary).next().is_some(),
            is_being_pruned: pruning
                .is_some_and(|it| !(it.condemned.is_empty() && it.rescues().is_empty())),
            first_ref: self.unlinked.len(),
            ref_count: summary.refs.len() as u32,
        })?;
        summary.refs.iter().try_for_each(|&other| self.unlinked.push(other))?;
        self.summaries.push(summary)
    }

    /// Looks up every reference, once all packs have been added.
    pub fn link(&mut self) -> Result<()> {
        let unlinked = std::mem::replace(&mut self.unlinked, List::new(&self.memory));
        unlinked.iter().try_for_each(|pack| self.refs.push(self.find(pack?)?))
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn shard_of(&self, pack: PackId) -> usize {
        pack.shard(self.shards.len() as u16).0.into()
    }

    pub fn find(&self, pack: PackId) -> Result<Option<Number>> {
        self.shards[self.shard_of(pack)].find(pack)
    }

    pub fn summary(&self, pack: Number) -> Result<PackSummary> {
        Ok(self.summaries.get(pack)?.expect("each pack is added with its summary"))
    }

    pub fn writer(&self, row: &Row) -> Option<&Arc<str>> {
        self.writers.get_index(row.writer? as usize)
    }

    /// The listed packs that a pack refers to.
    pub fn refs_of(&self, row: Row) -> impl Iterator<Item = Result<Number>> {
        self.refs.range(row.ref_places()).filter_map(Result::transpose)
    }

    pub fn empty_set(&self) -> PackSet {
        List::zeroed(&self.memory, self.len())
    }

    /// Each listed pack's value, if it has one.
    pub fn by_number<T: Fixed>(&self, by_id: &List<(PackId, T)>) -> Result<List<Option<T>>> {
        let mut values = List::zeroed(&self.memory, self.len());
        for entry in by_id.iter() {
            let (pack, value) = entry?;
            self.find(pack)?.map(|pack| values.set(pack, Some(value))).transpose()?;
        }
        Ok(values)
    }

    pub fn walker(&self) -> Walker<'_> {
        Walker { packs: self, unvisited: List::new(&self.memory) }
    }
}

/// Follows references.
pub(crate) struct Walker<'a> {
    packs: &'a Packs,
    unvisited: List<Number>,
}

impl Walker<'_> {
    /// Visits `start`, and all that a pack refers to whenever its visit returns true.
    pub fn walk(
        &mut self,
        start: Number,
        mut visit: impl FnMut(Number) -> Result<bool>,
    ) -> Result<()> {
        let mut next = Some(start);
        while let Some(pack) = next {
            if visit(pack)? {
                for other in self.packs.refs_of(self.packs.rows.get(pack)?) {
                    self.unvisited.push(other?)?;
                }
            }
            next = self.unvisited.pop()?;
        }
        Ok(())
    }

    /// Adds all that `start` leads to. `reached` must have all that its own packs lead to.
    pub fn reach(&mut self, start: Number, reached: &mut PackSet) -> Result<()> {
        self.walk(start, |pack| Ok(!reached.set(pack, true)?))
    }
}

/// The objects whose roots a pack has.
pub(crate) fn names(summary: &PackSummary) -> impl Iterator<Item = Handle> {
    summary.names.iter().chain(&summary.superseded).copied()
}

/// What a summary counts for toward [`BATCH_PARTS`](crate::BATCH_PARTS).
pub(crate) fn part_count(summary: &PackSummary) -> usize {
    let sets = summary.pruning.iter().flat_map(|it| [&it.dropped, &it.condemned.records]);
    names(summary).count() + summary.refs.len() + sets.map(|it| it.size_bytes()).sum::<usize>()
}
