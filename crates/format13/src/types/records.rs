//! Sets of the records of one pack.

use serde::{Deserialize, Serialize};

/// Some of a pack's records, as a bitmap of their numbers.
///
/// A record's number is its place, in order of hash, in the pack as it was first written. Pruning
/// does not change it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSet(Vec<u8>);

impl RecordSet {
    /// Whether it has no record.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&byte| byte == 0)
    }

    /// Whether it has this record.
    pub fn contains(&self, number: u16) -> bool {
        self.byte(usize::from(number / 8)) & (1 << (number % 8)) != 0
    }

    /// Adds a record, and returns whether it is new.
    pub fn insert(&mut self, number: u16) -> bool {
        let (is_new, index) = (!self.contains(number), usize::from(number / 8));
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] |= 1 << (number % 8);
        is_new
    }

    /// The records that are in either set.
    pub fn union(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a | b)
    }

    /// The records that are in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a & b)
    }

    /// The records that are in this set only.
    pub fn difference(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a & !b)
    }

    /// Whether `other` has all of its records.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.difference(other).is_empty()
    }

    fn byte(&self, index: usize) -> u8 {
        self.0.get(index).copied().unwrap_or(0)
    }

    fn combine(&self, other: &Self, operation: impl Fn(u8, u8) -> u8) -> Self {
        let byte = |index| operation(self.byte(index), other.byte(index));
        let last = (0..self.0.len().max(other.0.len())).rfind(|&index| byte(index) != 0);
        Self((0..last.map_or(0, |last| last + 1)).map(byte).collect())
    }
}

impl FromIterator<u16> for RecordSet {
    fn from_iter<I: IntoIterator<Item = u16>>(numbers: I) -> Self {
        let mut set = Self::default();
        numbers.into_iter().for_each(|number| _ = set.insert(number));
        set
    }
}
