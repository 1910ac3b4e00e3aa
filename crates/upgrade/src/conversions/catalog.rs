//! The conversions of the catalog and the registry.

use rmpv::Value;

use super::{Change, Conversion, set, take};

const fn removed(of: &'static str) -> Conversion {
    Conversion { format: 8, of, change: Change::Remove }
}

pub(super) const CONVERSIONS: &[Conversion] = &[
    Conversion { format: 8, of: "PackEntry.run", change: Change::Rename("task") },
    removed("StorageAccounts.total_bytes"),
    removed("StorageAccounts.pooled_bytes"),
    removed("StorageAccounts.round"),
    removed("StorageAccount.uncounted_bytes"),
    removed("StorageAccount.attempts"),
    removed("StorageAccount.taken_up"),
    removed("StorageAccount.uploads"),
    removed("StorageAccount.spends"),
    removed("StorageAccount.last_quota_bytes"),
    removed("StorageAccount.last_share_bytes"),
    Conversion { format: 8, of: "StorageAccount", change: Change::Edit(loosen_recent_bytes) },
    Conversion { format: 13, of: "Catalog.rules", change: Change::Remove },
    Conversion { format: 14, of: "Registry.fresh_generation", change: Change::Remove },
];

/// They included lost attempts' garbage, which must get no request refused before the next recount.
fn loosen_recent_bytes(account: &mut Value) {
    let mut usage = take(account, "usage");
    set(account, "loose_bytes", take(&mut usage, "recent_bytes"));
    set(&mut usage, "recent_bytes", 0);
    set(account, "usage", usage);
}
