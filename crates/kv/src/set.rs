//! The values under one key, and whom each is charged to.

use std::{cmp::Reverse, time::UNIX_EPOCH};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Past this many values, a key drops the oldest value of the user who has the most under it.
pub const MAX_VALUES_PER_KEY: usize = 64;
/// The limit on the total size of a key's values, enforced in the same way. It has room for a
/// task's largest result.
pub const MAX_BYTES_PER_KEY: usize = 6 << 20;

/// A value stays for as long as either of two users keeps it, so no single user's flood can push
/// out a value that another relies on.
const MAX_USES: usize = 2;
/// A read is written back as a use only if the last one is this old, so most reads write nothing.
const RENEW_AFTER_S: u64 = 12 * 3600;
/// What a value takes on disk besides its bytes: its key, uses and checksum, and the index.
const OVERHEAD_BYTES: usize = 80;

/// A hash of a user's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct UserTag([u8; 8]);

/// When a user last wrote or read a value. The wall clock decides only what is evicted first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Use {
    pub user: UserTag,
    pub unix_s: u64,
}

impl Use {
    pub fn now(user: &str) -> Self {
        let hash = blake3::hash(user.as_bytes());
        Self { user: UserTag(std::array::from_fn(|at| hash.as_bytes()[at])), unix_s: now_unix_s() }
    }
}

pub(crate) fn now_unix_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SetValue {
    pub id: u64,
    pub bytes: Bytes,
    /// By different users, latest first.
    pub uses: Vec<Use>,
}

impl SetValue {
    fn size_bytes(&self) -> usize {
        self.bytes.len() + OVERHEAD_BYTES
    }

    /// What each of its users is charged.
    pub fn share_bytes(&self) -> u64 {
        self.size_bytes().div_ceil(self.uses.len().max(1)) as u64
    }

    fn add_use(&mut self, mut new: Use) {
        let earlier = self.uses.extract_if(.., |it| it.user == new.user);
        new.unix_s = earlier.map(|it| it.unix_s).fold(new.unix_s, u64::max);
        self.uses.insert(0, new);
        self.uses.sort_by_key(|it| Reverse(it.unix_s));
        self.uses.truncate(MAX_USES);
    }

    fn needs_renewal(&self, read: Use) -> bool {
        let is_old = |it: &Use| it.unix_s.saturating_add(RENEW_AFTER_S) < read.unix_s;
        match self.uses.iter().find(|it| it.user == read.user) {
            Some(own) => is_old(own),
            None => self.uses.len() < MAX_USES || self.uses.iter().any(is_old),
        }
    }

    fn last_user(&self) -> Option<UserTag> {
        self.uses.first().map(|it| it.user)
    }
}

/// Which of two values with the same id is kept. Either way it takes the uses of both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OnConflict {
    /// The arriving value is new.
    Replace,
    /// The arriving value is a copy from another host, and may be the older.
    KeepExisting,
}

/// The values under one key, most recently written first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ValueSet(pub Vec<SetValue>);

impl ValueSet {
    pub fn size_bytes(&self) -> usize {
        self.0.iter().map(SetValue::size_bytes).sum()
    }

    /// Each user's share of each value.
    pub fn charges(&self) -> impl Iterator<Item = (Use, u64)> {
        self.0.iter().flat_map(|value| value.uses.iter().map(|&it| (it, value.share_bytes())))
    }

    /// Notes a read, and says whether the set has changed and should be written back.
    pub fn renew(&mut self, read: Use) -> bool {
        let due = self.0.iter_mut().filter(|value| value.needs_renewal(read));
        due.map(|value| value.add_use(read)).count() > 0
    }

    pub fn merge(&mut self, arriving: Self, on_conflict: OnConflict) {
        for SetValue { id, bytes, uses } in arriving.0.into_iter().take(MAX_VALUES_PER_KEY) {
            let index = self.0.iter().position(|it| it.id == id).unwrap_or_else(|| {
                self.0.push(SetValue { id, bytes: bytes.clone(), uses: Vec::new() });
                self.0.len() - 1
            });
            uses.into_iter().take(MAX_USES).rev().for_each(|it| self.0[index].add_use(it));
            if on_conflict == OnConflict::Replace {
                self.0[index].bytes = bytes;
                self.0[..=index].rotate_right(1);
            }
        }
        self.0.retain(|value| !value.uses.is_empty());
        self.shrink();
    }

    fn shrink(&mut self) {
        while self.0.len() > MAX_VALUES_PER_KEY {
            self.drop_oldest_of_largest_user(|_| 1);
        }
        while self.0.iter().map(|it| it.bytes.len()).sum::<usize>() > MAX_BYTES_PER_KEY {
            self.drop_oldest_of_largest_user(|value| value.bytes.len());
        }
    }

    fn drop_oldest_of_largest_user(&mut self, weight: impl Fn(&SetValue) -> usize) {
        let weight_of_user = |value: &SetValue| {
            let same_user = self.0.iter().filter(|other| other.last_user() == value.last_user());
            same_user.map(&weight).sum::<usize>()
        };
        // Of equal maxima this gives the last, which is the oldest.
        if let Some(index) = (0..self.0.len()).max_by_key(|&at| weight_of_user(&self.0[at])) {
            self.0.remove(index);
        }
    }
}
