//! Logs whose entries are memberships. A blank entry repeats the one before it.
//!
//! No command is needed: the entry that ends a change is committed by the new voters alone.

use std::{collections::BTreeSet, fmt};

use super::MOST_REPLICAS;

pub const MOST_ENTRIES: usize = 16;

pub type Id = usize;
/// An entry's term and index, which is what Raft compares logs by.
pub type Position = (u8, u8);

/// A set of replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Ids(pub u8);

impl Ids {
    pub fn first(count: usize) -> Self {
        Self((1 << count) - 1)
    }

    pub fn has(self, id: Id) -> bool {
        self.0 & (1 << id) != 0
    }

    pub fn with(self, id: Id) -> Self {
        Self(self.0 | 1 << id)
    }

    pub fn without(self, id: Id) -> Self {
        Self(self.0 & !(1 << id))
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = Id> {
        (0..MOST_REPLICAS).filter(move |&id| self.has(id))
    }

    pub fn subsets(self) -> impl Iterator<Item = Self> {
        (0..=self.0).filter(move |bits| bits & !self.0 == 0).map(Self)
    }

    pub fn to_set(self) -> BTreeSet<Id> {
        self.iter().collect()
    }
}

impl fmt::Debug for Ids {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.to_set().fmt(f)
    }
}

/// `old` and `new` are the same unless the membership is joint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Members {
    pub old: Ids,
    pub new: Ids,
    pub learners: Ids,
    pub is_provisional: bool,
}

impl Members {
    pub fn of(voters: Ids) -> Self {
        Self { old: voters, new: voters, ..Self::default() }
    }

    pub fn is_joint(self) -> bool {
        self.old != self.new
    }

    pub fn voters(self) -> Ids {
        Ids(self.old.0 | self.new.0)
    }

    pub fn all(self) -> Ids {
        Ids(self.voters().0 | self.learners.0)
    }

    pub fn sets(self) -> Vec<BTreeSet<Id>> {
        [self.old, self.new][..1 + usize::from(self.is_joint() || self.is_provisional)]
            .iter()
            .map(|it| it.to_set())
            .collect()
    }

    pub fn rename(&mut self, rename: impl Fn(Ids) -> Ids) {
        *self = Self {
            old: rename(self.old),
            new: rename(self.new),
            learners: rename(self.learners),
            ..*self
        };
    }

    pub fn has_quorum(self, counts: impl Fn(Id) -> bool) -> bool {
        let has_majority = |set: Ids| 2 * set.iter().filter(|&id| counts(id)).count() > set.len();
        has_majority(self.old) && has_majority(self.new)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub members: Members,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Log {
    entries: [Entry; MOST_ENTRIES],
    length: u8,
}

/// Most of a search's time would otherwise go on hashing padding, a byte at a time.
impl std::hash::Hash for Log {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        hasher.write_u8(self.length);
        for &Entry { term, members: Members { old, new, learners, is_provisional } } in
            self.entries()
        {
            let term = 2 * term + u8::from(is_provisional);
            hasher.write_u32(u32::from_le_bytes([term, old.0, new.0, learners.0]));
        }
    }
}

impl Log {
    pub fn len(&self) -> u8 {
        self.length
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries[..self.length.into()]
    }

    pub fn push(&mut self, entry: Entry) -> Option<()> {
        *self.entries.get_mut(usize::from(self.length))? = entry;
        self.length += 1;
        Some(())
    }

    pub fn prefix(mut self, length: u8) -> Self {
        self.entries[length.into()..].fill(Entry::default());
        Self { length, ..self }
    }

    pub fn starts_with(&self, other: &Self) -> bool {
        self.entries().starts_with(other.entries())
    }

    pub fn shared_length(&self, other: &Self) -> u8 {
        self.entries().iter().zip(other.entries()).take_while(|(one, other)| one == other).count()
            as u8
    }

    pub fn rename(&mut self, rename: impl Fn(Ids) -> Ids + Copy) {
        self.entries[..self.length.into()].iter_mut().for_each(|it| it.members.rename(rename));
    }

    pub fn last(&self) -> Position {
        (self.entries().last().map_or(0, |it| it.term), self.length)
    }

    pub fn members(&self) -> Members {
        self.entries().last().map(|it| it.members).unwrap_or_default()
    }

    /// The log up to the entry that set its present membership.
    pub fn through_last_change(self) -> Self {
        let blanks = self.entries().iter().rev().take_while(|it| it.members == self.members());
        self.prefix(self.length + 1 - blanks.count() as u8)
    }

    /// How many changes of voters have been finished after its first `length` entries.
    pub fn changes_after(&self, length: u8) -> usize {
        let pairs = self.entries().windows(2).skip(usize::from(length.saturating_sub(1)));
        pairs.filter(|it| it[0].members.old != it[1].members.old).count()
    }
}
