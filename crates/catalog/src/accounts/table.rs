//! The users' accounts, with their sums kept up to date. Every admission needs the sums, and must
//! not take longer with more users.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize};

use super::{Extent, StorageAccount, Stored};

/// Only the accounts are stored. The sums are worked out again when they are read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub(super) struct AccountTable {
    by_user: OrdMap<Arc<str>, StorageAccount>,
    /// The three parts of [`Stored`], for each [`Extent`]. These cannot overflow, so whatever was
    /// added can be taken out again.
    #[serde(skip)]
    sums_bytes: [[i128; 3]; 3],
}

impl AccountTable {
    pub(super) fn get(&self, user: &str) -> Option<&StorageAccount> {
        self.by_user.get(user)
    }

    pub(super) fn users(&self) -> impl Iterator<Item = &Arc<str>> {
        self.by_user.keys()
    }

    /// What all the accounts have on the disks.
    pub(super) fn stored(&self, extent: Extent) -> Stored {
        let [lasting_bytes, inner_bytes, loose_bytes] =
            self.sums_bytes[extent as usize].map(|sum| sum.try_into().unwrap_or(u64::MAX));
        Stored { lasting_bytes, inner_bytes, loose_bytes }
    }

    /// Changes an account, which it opens if need be.
    pub(super) fn update(&mut self, user: Arc<str>, change: impl FnOnce(&mut StorageAccount)) {
        let account = self.by_user.entry(user).or_default();
        add(&mut self.sums_bytes, account, -1);
        change(account);
        add(&mut self.sums_bytes, account, 1);
    }

    /// Changes every account, and drops those that are left empty.
    pub(super) fn update_all(&mut self, change: impl Fn(&str, &mut StorageAccount)) {
        let update = |(user, mut account): (Arc<str>, StorageAccount)| {
            change(&user, &mut account);
            (!account.is_empty()).then_some((user, account))
        };
        *self =
            Self::of(std::mem::take(&mut self.by_user).into_iter().filter_map(update).collect());
    }

    fn of(by_user: OrdMap<Arc<str>, StorageAccount>) -> Self {
        let mut sums_bytes = Default::default();
        by_user.values().for_each(|account| add(&mut sums_bytes, account, 1));
        Self { by_user, sums_bytes }
    }
}

impl<'de> Deserialize<'de> for AccountTable {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        kiln_types::decode_map(from).map(Self::of)
    }
}

fn add(sums_bytes: &mut [[i128; 3]; 3], account: &StorageAccount, sign: i128) {
    for extent in Extent::ALL {
        let Stored { lasting_bytes, inner_bytes, loose_bytes } = account.stored(extent);
        let parts = [lasting_bytes, inner_bytes, loose_bytes];
        for (sum, part) in sums_bytes[extent as usize].iter_mut().zip(parts) {
            *sum += sign * i128::from(part);
        }
    }
}
