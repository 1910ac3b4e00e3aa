//! A list of ranges that a task is expected to read, roughly in order, and the rule for how far
//! down it to prefetch.
//!
//! Two limits apply to the bytes that have been fetched and not yet read. *Credit* limits the waste
//! from wrong guesses, and is earned by reading. *Room*, a share of the cache, keeps fetched bytes
//! from being evicted before they are read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use kiln_format::Hash;
use kiln_types::{Object, ObjectKind};

/// The first read from a list of guesses earns this much credit.
pub(super) const FIRST_CREDIT_BYTES: u64 = 2 << 20;
/// Each byte that is read earns this many more.
const CREDIT_PER_BYTE: u64 = 2;

/// However small an item is, it counts for this much.
const MIN_WEIGHT_BYTES: u64 = 8 << 10;
/// A tree is an item of this length. Only its first few nodes are fetched, and into memory.
pub(super) const TREE_BYTES: u64 = 128 << 10;
/// This many trees' nodes fit in the reader's memory.
const MAX_TREES_AHEAD: u64 = 512;
/// A long item is fetched in pieces of this size.
const PIECE_BYTES: u64 = 2 << 20;

/// Just after the cursor, this much is fetched even if other items have taken all the room.
const NEAR_ITEMS: usize = 256;
const MAX_NEAR_BYTES: u64 = 32 << 20;

/// A group's number, such as a child's among its siblings, and then the place within that group.
pub(super) type Position = (u32, u32);

/// How much of the node's cache read-ahead may fill.
#[derive(Clone, Copy)]
pub(super) struct CacheBudget {
    /// For all of the node's attempts together.
    total_bytes: u64,
    /// Whether they have taken it all.
    is_full: bool,
}

impl CacheBudget {
    /// The cache evicts in order of arrival. A prefetched item must survive until a second budget's
    /// worth has been fetched, plus the items just after the cursor, so the budget is less than
    /// half of the cache.
    pub fn new(cache_bytes: u64, ahead_bytes: u64) -> Self {
        let total_bytes = cache_bytes / 5 * 2;
        Self { total_bytes, is_full: ahead_bytes >= total_bytes }
    }
}

#[derive(Default)]
pub(super) struct List {
    /// An item leaves once it has been read to its end.
    items: BTreeMap<Position, ListItem>,
    /// By object, and by the end of the item's range.
    positions: BTreeMap<(Hash, u64), Position>,
    /// The items that have a part whose fetch has not begun.
    waiting: BTreeSet<Position>,
    /// The item that was read last.
    cursor: Position,
    credit_bytes: u64,
    ahead_bytes: u64,
    read_bytes: u64,
    added_bytes: u64,
    added_groups: u64,
    last_group: Option<u32>,
}

struct ListItem {
    object: Object,
    unread: Range<u64>,
    /// The fetch of all before this has begun. It is within `unread`.
    begun_to: u64,
}

impl ListItem {
    fn ahead_bytes(&self) -> u64 {
        weight_bytes(&(self.unread.start..self.begun_to))
    }
}

fn weight_bytes(range: &Range<u64>) -> u64 {
    if range.is_empty() { 0 } else { (range.end - range.start).max(MIN_WEIGHT_BYTES) }
}

impl List {
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// How much has been fetched, or is being fetched, and has not been read.
    pub fn ahead_bytes(&self) -> u64 {
        self.ahead_bytes
    }

    /// How much has ever been added, and how much of that has been read.
    pub fn totals_bytes(&self) -> (u64, u64) {
        (self.added_bytes, self.read_bytes)
    }

    /// Whether there is something to fetch, given room.
    pub fn is_ready(&self) -> bool {
        !self.waiting.is_empty() && self.ahead_bytes < self.credit_bytes
    }

    pub fn add_credit(&mut self, credit_bytes: u64) {
        self.credit_bytes = self.credit_bytes.saturating_add(credit_bytes);
    }

    /// Adds an item after all the others. Its first `begun_bytes` are being fetched already.
    pub fn push(&mut self, object: &Object, range: Range<u64>, begun_bytes: u64) {
        let group = self.last_group.map_or(0, |last| last.wrapping_add(1));
        self.insert((group, 0), object, range, begun_bytes);
    }

    /// Adds an item, unless an equal or longer one is there already.
    pub fn insert(&mut self, at: Position, object: &Object, range: Range<u64>, begun_bytes: u64) {
        let key = (object.handle.hash, range.end);
        let known = self.positions.get(&key).copied();
        let is_covered = known.is_some_and(|it| self.items[&it].unread.start <= range.start);
        if range.is_empty() || is_covered {
            return;
        }
        known.into_iter().chain([at]).for_each(|replaced| self.remove(replaced));
        self.added_bytes = self.added_bytes.saturating_add(weight_bytes(&range));
        self.added_groups += u64::from(self.last_group.replace(at.0) != Some(at.0));
        let begun_to = range.start.saturating_add(begun_bytes).min(range.end);
        let item = ListItem { object: object.clone(), unread: range, begun_to };
        self.ahead_bytes += item.ahead_bytes();
        if begun_to < item.unread.end {
            self.waiting.insert(at);
        }
        self.positions.insert(key, at);
        self.items.insert(at, item);
    }

    /// Forgets the first item, if the task has gone past it. Says whether there was one.
    pub fn forget_skipped(&mut self) -> bool {
        let first = self.items.keys().next().copied().filter(|&first| first < self.cursor);
        let wasted_bytes = first.map_or(0, |first| self.items[&first].ahead_bytes());
        self.credit_bytes = self.credit_bytes.saturating_sub(wasted_bytes);
        first.map(|first| self.remove(first)).is_some()
    }

    /// Forgets the first item, if all of it has been fetched. Says whether it did.
    pub fn forget_fetched(&mut self) -> bool {
        let first = self.items.keys().next().copied().filter(|it| !self.waiting.contains(it));
        first.map(|first| self.remove(first)).is_some()
    }

    fn remove(&mut self, at: Position) {
        let Some(item) = self.items.remove(&at) else { return };
        self.ahead_bytes -= item.ahead_bytes();
        self.positions.remove(&(item.object.handle.hash, item.unread.end));
        self.waiting.remove(&at);
    }

    fn find(&self, hash: &Hash, range: &Range<u64>) -> Option<Position> {
        let later = (*hash, range.start.saturating_add(1))..=(*hash, u64::MAX);
        let (_, &at) = self.positions.range(later).next()?;
        (self.items[&at].unread.start < range.end).then_some(at)
    }

    /// Notes that the task reads `range` of an object. Says whether the list expected that.
    pub fn note_read(&mut self, hash: &Hash, mut range: Range<u64>) -> bool {
        let mut is_expected = false;
        while !range.is_empty()
            && let Some(at) = self.find(hash, &range)
            && let Some(item) = self.items.get_mut(&at)
        {
            let read = item.unread.start.max(range.start)..item.unread.end.min(range.end);
            self.ahead_bytes -= item.ahead_bytes();
            (item.unread.start, item.begun_to) = (read.end, item.begun_to.max(read.end));
            self.ahead_bytes += item.ahead_bytes();
            if item.begun_to == item.unread.end {
                self.waiting.remove(&at);
            }
            if item.unread.is_empty() {
                self.remove(at);
            }
            let first_bytes = if self.read_bytes == 0 { FIRST_CREDIT_BYTES } else { 0 };
            self.add_credit(first_bytes + CREDIT_PER_BYTE * weight_bytes(&read));
            self.read_bytes += weight_bytes(&read);
            (self.cursor, range.start, is_expected) = (at, read.end, true);
        }
        is_expected
    }

    /// Whether the list has this range, but so far ahead that it would be evicted before it is
    /// read.
    pub fn has_beyond_room(&self, hash: &Hash, range: &Range<u64>, room: CacheBudget) -> bool {
        self.find(hash, range).is_some_and(|at| self.is_beyond_room(at, room))
    }

    /// Estimates the distance from the groups' mean size, since the groups in between may not have
    /// been added yet.
    fn is_beyond_room(&self, (group, _): Position, room: CacheBudget) -> bool {
        let group_bytes = self.added_bytes / self.added_groups.max(1);
        let groups_between = group.saturating_sub(self.cursor.0).saturating_sub(1);
        group_bytes.saturating_mul(groups_between.into()) > room.total_bytes
    }

    /// The next piece to fetch, if credit and room allow one.
    pub fn begin_next(&mut self, room: CacheBudget) -> Option<(Object, Range<u64>)> {
        let &at = self.waiting.range(self.cursor..).next().or(self.waiting.first())?;
        let may_begin = self.is_ready()
            && !self.is_beyond_room(at, room)
            && (self.has_room_for(at, room) || self.is_near(at, room));
        if !may_begin {
            return None;
        }
        let item = self.items.get_mut(&at)?;
        let piece = item.begun_to..item.unread.end.min(item.begun_to.saturating_add(PIECE_BYTES));
        self.ahead_bytes -= item.ahead_bytes();
        item.begun_to = piece.end;
        self.ahead_bytes += item.ahead_bytes();
        if piece.end == item.unread.end {
            self.waiting.remove(&at);
        }
        Some((item.object.clone(), piece))
    }

    fn has_room_for(&self, at: Position, room: CacheBudget) -> bool {
        match self.items[&at].object.handle.kind {
            ObjectKind::Blob => !room.is_full,
            ObjectKind::Tree => self.ahead_bytes < MAX_TREES_AHEAD * TREE_BYTES,
        }
    }

    fn is_near(&self, at: Position, room: CacheBudget) -> bool {
        let (limit_bytes, mut ahead_bytes) = (MAX_NEAR_BYTES.min(room.total_bytes / 4), 0);
        let near = self.items.range(self.cursor..).take(NEAR_ITEMS).take_while(|(_, item)| {
            ahead_bytes += item.ahead_bytes();
            ahead_bytes < limit_bytes
        });
        near.into_iter().any(|(&position, _)| position == at)
    }
}

#[cfg(test)]
mod tests;
