//! Works out, from the collector's scan, which user pays for each pack.
//!
//! A user pays for each pack that they wrote and need, less what would be pruned from it if it were
//! not kept for reuse. In another user's pack they pay
//! only for the records that they need, and only once the writer no longer needs the pack. So
//! nobody pays for data that only someone else keeps alive, or that a writer has stored beside it.
//! What only a live job needs of another's pack is *inherited*, and goes to an account of its own.
//! An upload that nobody needs is charged to its writer until it can be collected, or is kept only
//! for reuse. A task's pack is only loose until then, and is charged to nobody.

use std::{collections::BTreeMap, sync::Arc};

use kiln_catalog::{Exemption, Recounted};
use kiln_types::{Handle, PackId};

use crate::{
    BATCH_PACKS, Memory, Result, Scan,
    packs::{EXEMPTIONS, Number, PackSet, Row},
    payer::{ChargeReason, NOBODY, Payer},
    tables::{List, MultiMap, Values},
};

/// Follows a user's name in that of the account which has what their live jobs have inherited.
/// No user's name has a `+`.
pub const INHERITED_SUFFIX: &str = "+inherited";

/// What the compactor has found by following links. It is up to a round older than the collector's scan.
pub struct Shares {
    /// The packs that are in use.
    packs: List<PackId>,
    /// Who pays how many bytes of each of those, if its writer does not need it.
    payers: Values<Vec<(Payer, u32)>>,
    /// The *bystanders*: packs that needed packs refer to, although no needed object has a record in
    /// them. One pack of nodes may have the tops of many files, of which only one is needed.
    bystanders: List<PackId>,
    /// The needed packs of which much is kept only for reuse, and how many bytes that is.
    discounts: List<(PackId, u32)>,
    /// The roots that were needed then.
    roots: MultiMap<(Handle, PackId)>,
}

impl Shares {
    pub(crate) fn new(scan: &Scan) -> Self {
        let memory = &scan.packs.memory;
        Self {
            packs: List::new(memory),
            payers: Values::new(memory, 0),
            bystanders: List::new(memory),
            discounts: List::new(memory),
            roots: MultiMap::new(memory, scan.needed.places.len()),
        }
    }

    pub(crate) fn add(&mut self, pack: PackId, payers: Vec<(Payer, u32)>) -> Result<()> {
        self.packs.push(pack)?;
        self.payers.push(&payers)
    }

    pub(crate) fn discount(&mut self, pack: PackId, size_bytes: u32) -> Result<()> {
        self.discounts.push((pack, size_bytes))
    }

    pub(crate) fn find_bystanders(
        &mut self,
        Scan { packs, needed, .. }: &Scan,
        is_needed: impl Fn(Number) -> Result<bool>,
    ) -> Result<()> {
        for pack in 0..packs.len() {
            for other in packs.refs_of(packs.rows.get(pack)?) {
                let other = other?;
                if is_needed(pack)? && !is_needed(other)? {
                    self.bystanders.push(packs.rows.get(other)?.id)?;
                }
            }
        }
        for root in needed.iter() {
            let (_, root) = root?;
            self.roots.insert((root.handle, root.id))?;
        }
        Ok(())
    }

    /// The bystanders and the discounts, of the packs that no newer root could need more of.
    fn reliefs_in(&self, Scan { packs, needed, .. }: &Scan) -> Result<Reliefs> {
        let (mut left, mut seen, mut walker) =
            (packs.empty_set(), packs.empty_set(), packs.walker());
        let has_any = !(self.bystanders.is_empty() && self.discounts.is_empty());
        for root in needed.iter().take_while(|_| has_any) {
            let (_, root) = root?;
            if let Some(pack) = root.number
                && !self.roots.contains((root.handle, root.id))?
            {
                walker.reach(pack, &mut seen)?;
            }
        }
        for pack in self.bystanders.iter() {
            if let Some(pack) = packs.find(pack?)? {
                left.set(pack, !seen.get(pack)?)?;
            }
        }
        let mut discounts_bytes = List::zeroed(&packs.memory, packs.len());
        for discount in self.discounts.iter() {
            let (pack, size_bytes) = discount?;
            if let Some(pack) = packs.find(pack)?
                && !seen.get(pack)?
            {
                discounts_bytes.set(pack, size_bytes)?;
            }
        }
        Ok(Reliefs { bystanders: left, discounts_bytes })
    }
}

/// The packs that some job or pin leads to.
fn reached_by_roots(Scan { packs, needed, .. }: &Scan) -> Result<PackSet> {
    let (mut reached, mut walker) = (packs.empty_set(), packs.walker());
    for root in needed.iter() {
        if let Some(pack) = root?.1.number {
            walker.reach(pack, &mut reached)?;
        }
    }
    Ok(reached)
}

/// What writers are not charged for, of the packs that their roots lead to.
struct Reliefs {
    bystanders: PackSet,
    discounts_bytes: List<u32>,
}

/// What a recount tells the catalog: first all the exemptions, and then the figures.
pub struct Recount {
    users: BTreeMap<Arc<str>, Recounted>,
    /// The packs whose exemption is out of date, under the one that they should have.
    exemptions: [(Exemption, List<PackId>); 3],
}

impl Recount {
    /// `kept` has the packs that can be neither collected nor evicted.
    pub(crate) fn new(scan: &Scan, shares: Option<&Shares>, kept: &PackSet) -> Result<Self> {
        let (packs, mut paid) = (&scan.packs, scan.packs.empty_set());
        let mut recount = Self::empty(&packs.memory);
        for (user, &size_bytes) in &scan.shares_bytes {
            recount
                .charge(&Payer { reason: ChargeReason::Finished, user: user.clone() }, size_bytes);
        }
        let no_shares = Shares::new(scan);
        let shares = shares.unwrap_or(&no_shares);
        recount.charge_own_packs(scan, &shares.reliefs_in(scan)?, &mut paid)?;
        recount.bound_borrowing(scan)?;
        let needed = reached_by_roots(scan)?;
        for (place, pack) in shares.packs.iter().enumerate() {
            if let Some(pack) = packs.find(pack?)?
                && !paid.get(pack)?
            {
                let payers = shares.payers.get(place)?.unwrap_or_default();
                // A job or a pin that has gone since the shares were found must not be charged again.
                if needed.get(pack)? || payers.iter().all(|it| it.0.reason == ChargeReason::Recent)
                {
                    let row = packs.rows.get(pack)?;
                    paid.set(pack, true)?;
                    recount.charge_shares(&row, packs.writer(&row), &payers)?;
                }
            }
        }
        for pack in 0..packs.len() {
            let row = packs.rows.get(pack)?;
            if let (false, Some(writer)) = (paid.get(pack)?, packs.writer(&row)) {
                recount.charge_unneeded(&row, writer, kept.get(pack)?)?;
            }
        }
        recount.users.remove(NOBODY);
        Ok(recount)
    }

    fn empty(memory: &Memory) -> Self {
        Self { users: BTreeMap::new(), exemptions: EXEMPTIONS.map(|it| (it, List::new(memory))) }
    }

    /// The next packs whose exemption is to be set, or `None` at the end.
    pub fn next_exemptions(&mut self) -> Result<Option<(Exemption, Vec<PackId>)>> {
        let next = self.exemptions.iter_mut().find(|(_, packs)| !packs.is_empty());
        next.map(|(exemption, packs)| Ok((*exemption, packs.pop_many(BATCH_PACKS)?))).transpose()
    }

    /// What each user keeps.
    pub fn into_figures(self) -> Vec<(Arc<str>, Recounted)> {
        Vec::from_iter(self.users)
    }

    /// Charges each payer for the packs that they wrote and that are reachable from their roots. It
    /// does not follow references in other users' packs, since their writers control those.
    fn charge_own_packs(
        &mut self,
        Scan { packs, needed, .. }: &Scan,
        Reliefs { bystanders, discounts_bytes }: &Reliefs,
        paid: &mut PackSet,
    ) -> Result<()> {
        let mut walker = packs.walker();
        for (payer, group) in &needed.groups {
            let mut size_bytes = 0;
            for root in needed.places.range(group.clone()) {
                let Some(root) = root?.number else { continue };
                walker.walk(root, |pack| {
                    if paid.get(pack)? || bystanders.get(pack)? {
                        return Ok(false);
                    }
                    let row = packs.rows.get(pack)?;
                    let is_own = packs.writer(&row) == Some(&payer.user);
                    if is_own {
                        paid.set(pack, true)?;
                        let discount_bytes = discounts_bytes.get(pack)?;
                        size_bytes += u64::from(row.size_bytes.saturating_sub(discount_bytes));
                        let pays_most = discount_bytes <= row.size_bytes / 2;
                        self.update_exemption(&row, pays_most.then_some(payer.reason))?;
                    }
                    Ok(is_own)
                })?;
            }
            self.charge(payer, size_bytes);
        }
        Ok(())
    }

    fn charge_shares(
        &mut self,
        pack: &Row,
        writer: Option<&Arc<str>>,
        shares: &[(Payer, u32)],
    ) -> Result<()> {
        let mut writers_bytes = 0;
        for (payer, size_bytes) in shares {
            let size_bytes = u64::from(*size_bytes);
            let is_writer = writer == Some(&payer.user);
            let found = self.users.entry(payer.user.clone()).or_default();
            match payer.reason {
                ChargeReason::Recent if is_writer && !pack.is_upload => {
                    found.loose_bytes += size_bytes;
                    continue;
                }
                _ if is_writer => writers_bytes += size_bytes,
                ChargeReason::Pinned => found.taken_over_bytes += size_bytes,
                // The job was accepted while another paid for this. In an account of its own it still
                // takes room from every default quota, but gets no request refused.
                ChargeReason::Running | ChargeReason::Leftover => {
                    let user = format!("{}{INHERITED_SUFFIX}", payer.user).into();
                    self.charge(&Payer { reason: ChargeReason::Running, user }, size_bytes);
                    continue;
                }
                _ => {}
            }
            self.charge(payer, size_bytes);
        }
        let is_writers = 2 * writers_bytes > pack.size_bytes.into();
        self.update_exemption(pack, is_writers.then_some(ChargeReason::Recent))
    }

    /// A pack that nobody needs is its writer's for as long as it `is_kept`.
    fn charge_unneeded(&mut self, pack: &Row, writer: &Arc<str>, is_kept: bool) -> Result<()> {
        let reason = (is_kept && pack.is_upload).then_some(ChargeReason::Recent);
        if let Some(reason) = reason {
            self.charge(&Payer { reason, user: writer.clone() }, pack.size_bytes.into());
        } else if is_kept {
            self.users.entry(writer.clone()).or_default().loose_bytes += u64::from(pack.size_bytes);
        }
        self.update_exemption(pack, reason)
    }

    /// `reason` is why the pack's writer pays for it, if they do.
    fn update_exemption(&mut self, pack: &Row, reason: Option<ChargeReason>) -> Result<()> {
        let old = pack.exemption();
        let new = match reason {
            None => Exemption::Exempt,
            Some(ChargeReason::Running | ChargeReason::Leftover | ChargeReason::Recent)
                if old != Exemption::None =>
            {
                Exemption::Ended
            }
            Some(_) => Exemption::None,
        };
        if new == old { Ok(()) } else { self.exemptions[new as usize].1.push(pack.id) }
    }

    /// Bounds what each user's pins need of others' data. The sum over the pins is too high if they
    /// overlap, and the packs that they lead to are if little of each is needed.
    fn bound_borrowing(&mut self, Scan { packs, needed, borrowed_bytes, .. }: &Scan) -> Result<()> {
        // The last of the payers to reach each pack.
        let mut seen_by = List::<u32>::zeroed(&packs.memory, packs.len());
        let mut walker = packs.walker();
        for (turn, (Payer { reason, user }, group)) in (1..).zip(&needed.groups) {
            let (ChargeReason::Pinned, Some(&sum_bytes)) = (reason, borrowed_bytes.get(user))
            else {
                continue;
            };
            let mut size_bytes = 0;
            for root in needed.places.range(group.clone()) {
                let Some(root) = root?.number else { continue };
                walker.walk(root, |pack| {
                    if size_bytes >= sum_bytes || seen_by.set(pack, turn)? == turn {
                        return Ok(false);
                    }
                    let row = packs.rows.get(pack)?;
                    if packs.writer(&row) != Some(user) {
                        size_bytes += u64::from(row.size_bytes);
                    }
                    Ok(true)
                })?;
            }
            let found = self.users.entry(user.clone()).or_default();
            found.most_borrowed_bytes = size_bytes.min(sum_bytes);
        }
        Ok(())
    }

    fn charge(&mut self, Payer { reason, user }: &Payer, size_bytes: u64) {
        let Recounted { usage, leftover_bytes, .. } = self.users.entry(user.clone()).or_default();
        let charged_bytes = match reason {
            ChargeReason::Pinned => &mut usage.pinned_bytes,
            ChargeReason::Finished => &mut usage.finished_bytes,
            ChargeReason::Running => &mut usage.running_bytes,
            ChargeReason::Leftover => {
                *leftover_bytes += size_bytes;
                &mut usage.running_bytes
            }
            ChargeReason::Recent => &mut usage.recent_bytes,
        };
        *charged_bytes += size_bytes;
    }
}
