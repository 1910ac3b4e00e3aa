//! Works out, from the collector's scan, which user pays for each pack.
//!
//! A user pays for the whole of each pack that they wrote and need. In another user's pack they pay
//! only for the records that they need, and only once the writer no longer needs the pack. So
//! nobody pays for data that only someone else keeps alive, or that a writer has stored beside it.
//! An upload that nobody needs is charged to its writer until it can be collected, or is kept only
//! for reuse. A task's pack is only loose until then, and is charged to nobody.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use kiln_catalog::{Exemption, PackSummary, Recounted};
use kiln_types::PackId;

use super::{
    payer::{ChargeReason, NOBODY, Payer},
    roots::{Packs, Roots},
};

/// What the compactor has found by following links. It is up to a round older than the collector's scan.
pub(crate) struct Shares {
    /// Who pays how many bytes of each pack that is in use, if its writer does not need it.
    pub(super) by_pack: HashMap<PackId, Vec<(Payer, u32)>>,
    pub(super) bystanders: Bystanders,
}

/// The packs that needed packs refer to, although no needed object has a record in them. One pack of
/// nodes may have the tops of many files, of which only one is needed.
#[derive(Default)]
pub(super) struct Bystanders {
    packs: HashSet<PackId>,
    /// The hashes of the roots that were needed then.
    roots: HashSet<u64>,
    hasher: RandomState,
}

impl Bystanders {
    pub(super) fn find(roots: &Roots, packs: &Packs, is_needed: impl Fn(&PackId) -> bool) -> Self {
        let refs = packs.iter().filter(|it| is_needed(it.0)).flat_map(|it| &it.1.refs);
        let mut found = Self::default();
        found.packs.extend(refs.filter(|it| !is_needed(it)));
        if !found.packs.is_empty() {
            let links = roots.needed.iter().flat_map(|(_, links)| links);
            found.roots = links.map(|link| found.hasher.hash_one(link)).collect();
        }
        found
    }

    /// Those that no newer root could need either.
    fn still(&self, roots: &Roots, packs: &Packs) -> HashSet<PackId> {
        let (mut left, mut seen) = (self.packs.clone(), HashSet::new());
        let links = roots.needed.iter().flat_map(|(_, links)| links);
        let newer = links.filter(|link| !self.roots.contains(&self.hasher.hash_one(link)));
        let mut unvisited = Vec::from_iter(newer.map(|link| link.pack));
        while let Some(pack) = unvisited.pop().filter(|_| !left.is_empty()) {
            if seen.insert(pack) {
                left.remove(&pack);
                unvisited.extend(packs.get(&pack).into_iter().flat_map(|it| &it.refs));
            }
        }
        left
    }
}

#[derive(Default)]
pub(super) struct Billing {
    users: BTreeMap<Arc<str>, Recounted>,
    /// The packs that nobody needs.
    unclaimed: Vec<Unclaimed>,
    /// The packs whose exemption is out of date, under the one that they should have.
    exemptions: BTreeMap<Exemption, Vec<PackId>>,
    bystanders: HashSet<PackId>,
}

struct Unclaimed {
    pack: PackId,
    writer: Arc<str>,
    size_bytes: u32,
    exemption: Exemption,
    is_upload: bool,
}

/// What a recount tells the catalog.
pub(super) struct Recount {
    pub figures: Vec<(Arc<str>, Recounted)>,
    pub exemptions: BTreeMap<Exemption, Vec<PackId>>,
}

impl Billing {
    /// Charges every pack that somebody needs.
    pub(super) fn take(roots: &Roots, packs: &Packs, shares: Option<&Shares>) -> Self {
        let mut unpaid: HashMap<_, _> = packs.iter().map(|(&pack, it)| (pack, &**it)).collect();
        let bystanders = shares.map(|it| it.bystanders.still(roots, packs)).unwrap_or_default();
        let mut billing = Self { bystanders, ..Self::default() };
        for (user, &size_bytes) in &roots.shares_bytes {
            billing
                .charge(&Payer { reason: ChargeReason::Finished, user: user.clone() }, size_bytes);
        }
        for (payer, links) in &roots.needed {
            let start = links.iter().map(|link| link.pack).collect();
            billing.claim_own_packs(&mut unpaid, start, payer);
        }
        billing.bound_borrowing(roots, packs);
        for (pack, summary) in unpaid {
            let PackSummary { size_bytes, exemption, is_upload, .. } = *summary;
            if let Some(shares) = shares.and_then(|shares| shares.by_pack.get(&pack)) {
                billing.charge_shares(summary, shares);
            } else if let Some(writer) = summary.writer.clone() {
                billing.unclaimed.push(Unclaimed {
                    pack,
                    writer,
                    size_bytes,
                    exemption,
                    is_upload,
                });
            }
        }
        billing
    }

    /// Unclaimed packs are their writers', unless they are `expendable`.
    pub(super) fn finish(mut self, expendable: &Packs) -> Recount {
        for it in std::mem::take(&mut self.unclaimed) {
            let Unclaimed { pack, writer, size_bytes, exemption, is_upload } = it;
            let is_writers = !expendable.contains_key(&pack);
            let reason = (is_writers && is_upload).then_some(ChargeReason::Recent);
            self.update_exemption(pack, exemption, reason);
            if let Some(reason) = reason {
                self.charge(&Payer { reason, user: writer }, size_bytes.into());
            } else if is_writers {
                self.users.entry(writer).or_default().loose_bytes += u64::from(size_bytes);
            }
        }
        self.users.remove(NOBODY);
        Recount { figures: Vec::from_iter(self.users), exemptions: self.exemptions }
    }

    /// Charges for, and removes from `unpaid`, the packs that the payer wrote and that are reachable
    /// from `roots`. It does not follow references in other users' packs, since their writers
    /// control those.
    fn claim_own_packs(
        &mut self,
        unpaid: &mut HashMap<PackId, &PackSummary>,
        mut roots: Vec<PackId>,
        payer: &Payer,
    ) {
        let mut size_bytes = 0;
        while let Some(pack) = roots.pop() {
            let is_own = |summary: &&&PackSummary| summary.writer.as_ref() == Some(&payer.user);
            if let Some(&summary) = unpaid.get(&pack).filter(is_own)
                && !self.bystanders.contains(&pack)
            {
                unpaid.remove(&pack);
                size_bytes += u64::from(summary.size_bytes);
                roots.extend(&summary.refs);
                self.update_exemption(pack, summary.exemption, Some(payer.reason));
            }
        }
        self.charge(payer, size_bytes);
    }

    fn charge_shares(&mut self, summary: &PackSummary, shares: &[(Payer, u32)]) {
        let mut writers_bytes = 0;
        for (payer, size_bytes) in shares {
            let size_bytes = u64::from(*size_bytes);
            let is_writer = summary.writer.as_ref() == Some(&payer.user);
            let found = self.users.entry(payer.user.clone()).or_default();
            match payer.reason {
                ChargeReason::Recent if is_writer && !summary.is_upload => {
                    found.loose_bytes += size_bytes;
                    continue;
                }
                _ if is_writer => writers_bytes += size_bytes,
                ChargeReason::Pinned => found.taken_over_bytes += size_bytes,
                _ => {}
            }
            self.charge(payer, size_bytes);
        }
        let is_writers = 2 * writers_bytes > summary.size_bytes.into();
        let reason = is_writers.then_some(ChargeReason::Recent);
        self.update_exemption(summary.location.pack, summary.exemption, reason);
    }

    /// `reason` is why the pack's writer pays for it, if they do.
    fn update_exemption(&mut self, pack: PackId, old: Exemption, reason: Option<ChargeReason>) {
        let new = match reason {
            None => Exemption::Exempt,
            Some(ChargeReason::Running | ChargeReason::Recent) if old != Exemption::None => {
                Exemption::Ended
            }
            Some(_) => Exemption::None,
        };
        if new != old {
            self.exemptions.entry(new).or_default().push(pack);
        }
    }

    /// Bounds what each user's pins need of others' data. The sum over the pins is too high if they
    /// overlap, and the packs that they lead to are if little of each is needed.
    fn bound_borrowing(&mut self, roots: &Roots, packs: &Packs) {
        let pinned = roots.needed.iter().filter(|(payer, _)| payer.reason == ChargeReason::Pinned);
        let mut starts = HashMap::<_, Vec<_>>::new();
        for (Payer { user, .. }, links) in pinned {
            starts.entry(user).or_default().extend(links.iter().map(|link| link.pack));
        }
        for (user, &sum_bytes) in &roots.borrowed_bytes {
            let mut unvisited = starts.remove(user).unwrap_or_default();
            let (mut seen, mut size_bytes) = (HashSet::new(), 0);
            while let Some(pack) = unvisited.pop().filter(|_| size_bytes < sum_bytes) {
                let Some(summary) = packs.get(&pack).filter(|_| seen.insert(pack)) else {
                    continue;
                };
                unvisited.extend(&summary.refs);
                if summary.writer.as_ref() != Some(user) {
                    size_bytes += u64::from(summary.size_bytes);
                }
            }
            let found = self.users.entry(user.clone()).or_default();
            found.most_borrowed_bytes = size_bytes.min(sum_bytes);
        }
    }

    fn charge(&mut self, Payer { reason, user }: &Payer, size_bytes: u64) {
        let usage = &mut self.users.entry(user.clone()).or_default().usage;
        let charged_bytes = match reason {
            ChargeReason::Pinned => &mut usage.pinned_bytes,
            ChargeReason::Finished => &mut usage.finished_bytes,
            ChargeReason::Running => &mut usage.running_bytes,
            ChargeReason::Recent => &mut usage.recent_bytes,
        };
        *charged_bytes += size_bytes;
    }
}
