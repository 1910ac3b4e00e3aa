//! Applies commands.

use std::collections::BTreeSet;

use kiln_types::{Handle, HoldEpoch, NodeRef, PackId, RecordSet};

use crate::{
    AccountCommand, Catalog, Command, PackPart, PackReport, Pruning, Reply, Standing, UnusedParts,
    state::PackEntry,
};

/// Any client can write a pack. These limits keep it from having one copied to every node, or from
/// making an entry too large for the collector to read. No honestly written pack exceeds them.
const MAX_COPIES: u8 = 3;
const MAX_REFS: usize = 1024;
const MAX_HOOKS: usize = 4;
const MAX_NAMES: usize = 8192;

/// How many of the collector's periods a collected pack is remembered for.
pub const COLLECTED_PERIODS: u64 = 5;

impl Catalog {
    /// Makes one change. The outcome depends only on the commands applied so far.
    pub fn apply(&mut self, command: Command) -> Reply {
        match command {
            Command::Add(packs) if packs.iter().any(|it| self.has_lapsed(it.held)) => {
                return Reply::Lapsed;
            }
            Command::Add(packs) => {
                return Reply::Packs(
                    packs.into_iter().filter_map(|it| self.add(it, None)).collect(),
                );
            }
            Command::Report { holder, number, copies } => {
                return self.report(holder, number, copies);
            }
            Command::Hold(packs) => return self.hold(packs),
            Command::HoldParts { parts, user } => return self.hold_parts(parts, user),
            Command::Condemn { unused, round } => {
                return refused(unused, |unused| self.condemn(unused, round));
            }
            Command::Prune(unused) => return refused(unused, |unused| self.prune(unused)),
            Command::MarkReusable { packs, user } => {
                return self.mark(&packs, |entry| entry.reused_by = Some(user.clone()));
            }
            Command::Exempt { packs, exemption } => {
                return self.mark(&packs, |entry| entry.exemption = exemption);
            }
            Command::Account(command) => return self.account(command),
            Command::OpenEpoch(epoch) => self.latest_epoch = self.latest_epoch.max(epoch),
            Command::CloseEpochsBefore(epoch) => {
                self.oldest_open_epoch = self.oldest_open_epoch.max(epoch);
            }
            Command::Name(_, epoch) if !self.is_open(epoch) => return Reply::Lapsed,
            Command::Name(names, _) => {
                names.iter().for_each(|&(handle, pack)| self.name(handle, pack));
                return self.hold(names.into_iter().map(|(_, pack)| pack).collect());
            }
            Command::Raise { packs, copies } => return self.raise(&packs, copies.min(MAX_COPIES)),
            Command::Announce { period_ms } => {
                self.period_ms = period_ms;
                return Reply::Clock(self.clock_ms);
            }
            Command::Advance { period_ms, from_ms } => {
                if from_ms == self.clock_ms {
                    self.advance(period_ms);
                }
                return Reply::Clock(self.clock_ms);
            }
            Command::Collect { mut packs, since_ms } => {
                packs.retain(|&pack| self.collect(pack, since_ms));
                return Reply::Packs(packs);
            }
            Command::Unname { mut packs, since_ms } => {
                packs.retain(|&pack| !self.unname(pack, since_ms));
                return Reply::Packs(packs);
            }
            Command::Release { pack, holder, number, remaining } => {
                return self.release(pack, (holder, number), &remaining);
            }
            Command::Supersede { handle, pack } => self.supersede(handle, pack),
            Command::Pin { pin, user, seen_version, claim } => {
                return self.pin(pin, user, seen_version, claim);
            }
            Command::Unpin { handle, user, seen_version } => {
                return self.unpin(handle, user, seen_version);
            }
            Command::Claim { user, claim } => return self.claim(user, claim),
            Command::EndClaims { user, ids } => {
                ids.into_iter().for_each(|id| _ = self.end_claim(&user, id));
            }
            Command::Forget(node) => self.forget(node),
        }
        Reply::Done
    }

    /// Whether it is an unpin or a change of a quota that would now do nothing, since another has
    /// come between.
    pub fn is_overtaken(&self, command: &Command) -> bool {
        match *command {
            Command::Unpin { handle, ref user, seen_version } => {
                self.was_unpinned(handle, user, seen_version)
                    || self.may_be_repinned(handle, user, seen_version)
            }
            Command::Account(AccountCommand::SetQuota { seen_version, .. }) => {
                self.quotas_version > seen_version
            }
            Command::Account(AccountCommand::RestoreQuota { ref user, .. }) => {
                self.accounts.was_quota_set(user)
            }
            _ => false,
        }
    }

    fn mark(&mut self, packs: &[PackId], change: impl Fn(&mut PackEntry)) -> Reply {
        packs.iter().for_each(|pack| self.packs.get_mut(pack).into_iter().for_each(&change));
        Reply::Packs(Vec::new())
    }

    fn account(&mut self, command: AccountCommand) -> Reply {
        if let AccountCommand::SetQuota { seen_version, .. } = command {
            if self.quotas_version > seen_version {
                return Reply::Outdated;
            }
            self.quotas_version = self.next_version();
        }
        self.accounts.apply(command, self.clock_ms)
    }

    /// Records a pack and its holders. `own` is the node that speaks for its own copy, if any, and
    /// whether that is sound. Returns the pack's id if it has been collected, or if another pack
    /// has that id.
    pub(crate) fn add(
        &mut self,
        PackReport { facts, holders, names, held }: PackReport,
        own: Option<(NodeRef, bool)>,
    ) -> Option<PackId> {
        let pack = facts.id;
        let has_id_conflict =
            self.packs.get(&pack).is_some_and(|entry| entry.digest != facts.digest);
        if has_id_conflict || self.collected.contains_key(&pack) {
            return Some(pack);
        }
        if facts.refs.len() > MAX_REFS || facts.hooks.len() > MAX_HOOKS {
            return None;
        }
        let entry = self.packs.entry(pack).or_insert_with(|| {
            let pruning = Pruning { dropped: facts.dropped.clone(), ..Pruning::default() };
            let pruning = (!pruning.dropped.is_empty()).then(|| pruning.into());
            PackEntry {
                digest: facts.digest,
                held_ms: self.clock_ms,
                pruning,
                refs: facts.refs.clone(),
                ..PackEntry::default()
            }
        });
        own.into_iter().for_each(|(node, _)| entry.withdraw(node));
        let holder = own.map(|(node, _)| node).filter(|node| holders.contains(node));
        if !entry.reconcile(&facts.dropped, holder) {
            return None;
        }
        // A copy that has yet to be pruned would bring back references that nothing needs.
        if entry.pruning.as_ref().is_none_or(|it| it.dropped.is_subset(&facts.dropped)) {
            if entry.hooks != facts.hooks {
                entry.hooks.iter().for_each(|&hook| _ = self.hooks.remove(&(hook, pack)));
                self.hooks.extend(facts.hooks.iter().map(|&hook| (hook, pack)));
            }
            (entry.size_bytes, entry.hooks) = (facts.size_bytes, facts.hooks);
            // Its holder learns which references a pruned copy keeps only by rewriting it.
            if facts.refs.len() < entry.refs.len() {
                entry.refs = facts.refs;
            }
        }
        entry.task = entry.task.or(facts.task);
        entry.is_upload |= facts.is_upload;
        if facts.writer.is_some() {
            let is_new = |node: &&NodeRef| entry.holders.iter().all(|it| it.node.id != node.id);
            let new_copies = holders.iter().filter(is_new).count() as u32;
            entry.written_copies = entry.written_copies.saturating_add(new_copies);
        }
        entry.writer = entry.writer.take().or(facts.writer);
        entry.copies = entry.copies.max(facts.copies.min(MAX_COPIES));
        holders.into_iter().for_each(|node| entry.add_hearsay(node));
        if let Some((node, true)) = own {
            entry.add_sound(node);
        }
        if !self.has_lapsed(held) {
            self.name_if_self_contained(names, pack);
        }
        None
    }

    fn has_lapsed(&self, held: Option<HoldEpoch>) -> bool {
        held.is_some_and(|held| !self.is_open(held))
    }

    fn hold(&mut self, packs: Vec<PackId>) -> Reply {
        let mut missing = Vec::new();
        for pack in packs {
            match self.packs.get_mut(&pack) {
                Some(entry) => entry.held_ms = self.clock_ms,
                None => missing.push(pack),
            }
        }
        Reply::Held { missing, valid_ms: self.period_ms }
    }

    /// A report's epoch dates only its own pack's hold. So its names count only in a pack that refers
    /// to no other and has lost nothing, and they rescue all of it.
    fn name_if_self_contained(&mut self, names: Vec<Handle>, pack: PackId) {
        let entry = self.packs.get_mut(&pack).filter(|it| it.refs.is_empty() && !names.is_empty());
        let is_whole =
            |it: &mut Box<Pruning>| it.dropped.is_empty() && it.rescue(PackPart::All, None);
        if entry.is_some_and(|entry| entry.pruning.as_mut().is_none_or(is_whole)) {
            names.into_iter().for_each(|handle| self.name(handle, pack));
        }
    }

    fn name(&mut self, handle: Handle, pack: PackId) {
        let Some(entry) = self.packs.get_mut(&pack) else { return };
        entry.held_ms = self.clock_ms;
        if let Some(pruning) = &mut entry.pruning {
            pruning.rescue(PackPart::Name(handle), None);
        }
        if self.superseded.remove(&(handle, pack)).is_some() {
            self.names.insert((handle, pack));
        } else if entry.names.len() < MAX_NAMES && self.names.insert((handle, pack)).is_none() {
            entry.names.reserve_exact(1);
            entry.names.push(handle);
        }
    }

    fn supersede(&mut self, handle: Handle, pack: PackId) {
        if self.names.remove(&(handle, pack)).is_some() {
            self.superseded.insert((handle, pack));
        }
    }

    fn raise(&mut self, packs: &[PackId], copies: u8) -> Reply {
        let mut refs = BTreeSet::new();
        for pack in packs {
            if let Some(entry) = self.packs.get_mut(pack).filter(|entry| entry.copies < copies) {
                entry.copies = copies;
                refs.extend(&entry.refs);
            }
        }
        Reply::Packs(Vec::from_iter(refs))
    }

    fn advance(&mut self, period_ms: u64) {
        self.expire_pins();
        let now_ms = self.clock_ms.saturating_add(period_ms);
        let memory_ms = period_ms.saturating_mul(COLLECTED_PERIODS);
        (self.clock_ms, self.period_ms) = (now_ms, period_ms);
        self.collected.retain(|_, at_ms| now_ms - *at_ms <= memory_ms);
    }

    /// Removes a pack unless it has been held since `since_ms`, and returns whether it is gone. A
    /// hold that comes before this in the log wins, and one that comes after it fails. That keeps
    /// collection from racing with a new use of the pack.
    fn collect(&mut self, pack: PackId, since_ms: u64) -> bool {
        if !self.unname(pack, since_ms) {
            return false;
        }
        if let Some(entry) = self.packs.remove(&pack) {
            entry.hooks.into_iter().for_each(|hook| _ = self.hooks.remove(&(hook, pack)));
            self.collected.insert(pack, self.clock_ms);
        }
        true
    }

    /// Drops a pack's names and returns true, unless it has been held since `since_ms`.
    fn unname(&mut self, pack: PackId, since_ms: u64) -> bool {
        let Some(entry) = self.packs.get_mut(&pack) else { return true };
        if entry.held_ms >= since_ms {
            return false;
        }
        for handle in std::mem::take(&mut entry.names) {
            self.names.remove(&(handle, pack));
            self.superseded.remove(&(handle, pack));
        }
        true
    }
}

impl PackEntry {
    /// Returns whether copies without the `dropped` records may be listed. A copy with more records
    /// missing than the catalog expects is never deleted for that, since it may be the only one
    /// left.
    ///
    /// Such a copy was pruned before the pack was last collected, and may be on an old disk. Or this
    /// catalog was recovered from a state before the pruning. A record is taken as pruned only if
    /// every `holder` has said that it lacks it, since any that has it would be told to drop it.
    fn reconcile(&mut self, dropped: &RecordSet, holder: Option<NodeRef>) -> bool {
        if self.pruning.as_ref().map_or(dropped.is_empty(), |it| dropped.is_subset(&it.dropped)) {
            holder.into_iter().for_each(|node| self.clear_overpruned(node.id));
            return true;
        }
        let Some(holder) = holder else { return false };
        let is_first = self.holders.iter().all(|it| it.standing != Standing::Overpruned);
        self.add_overpruned(holder);
        let are_all = self.are_all_overpruned();
        let pruning = self.pruning.get_or_insert_default();
        pruning.lacked =
            if is_first { dropped.clone() } else { pruning.lacked.intersection(dropped) };
        if are_all {
            pruning.dropped = pruning.dropped.union(&pruning.lacked);
        }
        dropped.is_subset(&pruning.dropped)
    }
}

/// Lists the packs for which `apply` returns false.
fn refused(unused: Vec<UnusedParts>, mut apply: impl FnMut(UnusedParts) -> bool) -> Reply {
    let outcomes = unused.into_iter().map(|unused| (unused.pack, apply(unused)));
    Reply::Packs(outcomes.filter(|(_, is_done)| !is_done).map(|(pack, _)| pack).collect())
}
