//! Works out, from the collector's scan, which user pays for each pack.
//!
//! A user pays for the whole of each pack that they wrote and need. In another user's pack they pay
//! only for the records that they need, and only once the writer no longer needs the pack. So
//! nobody pays for data that only someone else keeps alive, or that a writer has stored beside it.
//! A pack that nobody needs is charged to its writer until it can be collected, or is kept only for
//! reuse.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use kiln_catalog::{PackSummary, StorageUsage};
use kiln_types::PackId;

use super::{
    payer::{ChargeReason, NOBODY, Payer},
    roots::{Packs, Roots},
};

/// Who pays how many bytes of each pack that is in use, if its writer does not need it. The compactor
/// finds this, so it is up to a round older than the collector's scan.
pub(in crate::node) struct Shares(pub(super) HashMap<PackId, Vec<(Payer, u32)>>);

#[derive(Default)]
pub(super) struct Billing {
    usage: BTreeMap<Arc<str>, StorageUsage>,
    /// The packs that nobody needs, each with its writer and its size.
    unclaimed: Vec<(PackId, Arc<str>, u32)>,
}

impl Billing {
    /// Charges every pack that somebody needs.
    pub(super) fn take(roots: &Roots, packs: &Packs, shares: Option<&Shares>) -> Self {
        let mut unpaid: HashMap<_, _> = packs.iter().map(|(&pack, it)| (pack, &**it)).collect();
        let mut billing = Self::default();
        for (user, &size_bytes) in &roots.shares_bytes {
            billing
                .charge(&Payer { reason: ChargeReason::Finished, user: user.clone() }, size_bytes);
        }
        for (payer, links) in &roots.needed {
            let start = links.iter().map(|link| link.pack).collect();
            billing.charge(payer, claim_own_packs(&mut unpaid, start, &payer.user));
        }
        for (pack, summary) in unpaid {
            if let Some(shares) = shares.and_then(|shares| shares.0.get(&pack)) {
                shares.iter().for_each(|(payer, bytes)| billing.charge(payer, (*bytes).into()));
            } else if let Some(writer) = &summary.writer {
                billing.unclaimed.push((pack, writer.clone(), summary.size_bytes));
            }
        }
        billing
    }

    /// Returns each user's usage. Unclaimed packs are charged to their writers, unless they are
    /// `expendable`.
    pub(super) fn finish(mut self, expendable: &Packs) -> Vec<(Arc<str>, StorageUsage)> {
        for (pack, user, size_bytes) in std::mem::take(&mut self.unclaimed) {
            if !expendable.contains_key(&pack) {
                self.charge(&Payer { reason: ChargeReason::Recent, user }, size_bytes.into());
            }
        }
        self.usage.remove(NOBODY);
        Vec::from_iter(self.usage)
    }

    fn charge(&mut self, Payer { reason, user }: &Payer, size_bytes: u64) {
        let usage = self.usage.entry(user.clone()).or_default();
        let charged_bytes = match reason {
            ChargeReason::Pinned => &mut usage.pinned_bytes,
            ChargeReason::Finished => &mut usage.finished_bytes,
            ChargeReason::Running => &mut usage.running_bytes,
            ChargeReason::Recent => &mut usage.recent_bytes,
        };
        *charged_bytes += size_bytes;
    }
}

/// Removes from `unpaid` the packs that `user` wrote and that are reachable from `roots`, and
/// returns their size. It does not follow references in other users' packs, since their writers
/// control those.
fn claim_own_packs(
    unpaid: &mut HashMap<PackId, &PackSummary>,
    mut roots: Vec<PackId>,
    user: &str,
) -> u64 {
    let mut size_bytes = 0;
    while let Some(pack) = roots.pop() {
        let is_own = |summary: &&&PackSummary| summary.writer.as_deref() == Some(user);
        if let Some(&summary) = unpaid.get(&pack).filter(is_own) {
            unpaid.remove(&pack);
            size_bytes += u64::from(summary.size_bytes);
            roots.extend(&summary.refs);
        }
    }
    size_bytes
}
