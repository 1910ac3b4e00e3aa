//! Applies commands.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiln_types::{Handle, NodeId, NodeRef, PackId, RecordSet};

use crate::{
    Catalog, Command, Holder, PackPart, PackReport, Pin, Pruning, Reply, UnusedParts,
    state::{OwnPins, PackEntry, Pinned},
};

/// Restarts leave stale holders behind, up to this bound.
const MAX_HOLDERS: usize = 12;

/// Any client can write a pack. These limits keep it from having one copied to every node, or from
/// making an entry too large for the collector to read. No honestly written pack exceeds them.
const MAX_COPIES: u8 = 3;
const MAX_REFS: usize = 1024;
const MAX_HOOKS: usize = 4;
const MAX_NAMES: usize = 8192;

/// The most pins that one user may have in one shard. A pin need not name anything that is stored.
pub(crate) const MAX_USER_PINS: usize = if cfg!(test) { 100 } else { 100_000 };

/// How many of the collector's periods a collected pack is remembered for.
pub const COLLECTED_PERIODS: u64 = 5;

impl Catalog {
    /// Makes one change. The outcome depends only on the commands applied so far.
    pub fn apply(&mut self, command: Command) -> Reply {
        match command {
            Command::Add(packs) => {
                return Reply::Packs(packs.into_iter().filter_map(|it| self.add(it)).collect());
            }
            Command::Hold(packs) => return self.hold(packs),
            Command::HoldParts { parts, user } => return self.hold_parts(parts, user),
            Command::Condemn { unused, round } => {
                return refused(unused, |unused| self.condemn(unused, round));
            }
            Command::Prune(unused) => return refused(unused, |unused| self.prune(unused)),
            Command::MarkReusable { packs, user } => {
                for pack in &packs {
                    if let Some(entry) = self.packs.get_mut(pack) {
                        entry.reused_by = Some(user.clone());
                    }
                }
                return Reply::Packs(Vec::new());
            }
            Command::Account(command) => return self.accounts.apply(command),
            Command::Name(names) => {
                names.iter().for_each(|&(handle, pack)| self.name(handle, pack));
                return self.hold(names.into_iter().map(|(_, pack)| pack).collect());
            }
            Command::Raise { packs, copies } => return self.raise(&packs, copies.min(MAX_COPIES)),
            Command::Announce { period_ms } => self.period_ms = period_ms,
            Command::Advance { period_ms } => return self.advance(period_ms),
            Command::Collect { mut packs, since_ms } => {
                packs.retain(|&pack| self.collect(pack, since_ms));
                return Reply::Packs(packs);
            }
            Command::Unname { mut packs, since_ms } => {
                packs.retain(|&pack| !self.unname(pack, since_ms));
                return Reply::Packs(packs);
            }
            Command::Withdraw { pack, holder } => self.withdraw(pack, holder),
            Command::Release { pack, holder, remaining } => {
                let is_released = self.release(pack, holder, &remaining);
                return Reply::Packs(Vec::from_iter(is_released.then_some(pack)));
            }
            Command::Supersede { handle, pack } => self.supersede(handle, pack),
            Command::Pin { pin, user } => return self.pin(pin, user),
            Command::Unpin { handle, user } => self.unpin(handle, user),
            Command::Forget(node) => self.forget(node),
        }
        Reply::Done
    }

    /// Records a pack and its holders. Returns the pack's id if it has been collected, or if
    /// another pack has that id.
    fn add(&mut self, PackReport { facts, holders, names }: PackReport) -> Option<PackId> {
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
                ..PackEntry::default()
            }
        });
        if !entry.reconcile(&facts.dropped, &holders) {
            return None;
        }
        // A copy that has yet to be pruned would bring back references that nothing needs.
        if entry.pruning.as_ref().is_none_or(|it| it.dropped.is_subset(&facts.dropped)) {
            if entry.hooks != facts.hooks {
                entry.hooks.iter().for_each(|&hook| _ = self.hooks.remove(&(hook, pack)));
                self.hooks.extend(facts.hooks.iter().map(|&hook| (hook, pack)));
            }
            (entry.size_bytes, entry.refs, entry.hooks) =
                (facts.size_bytes, facts.refs, facts.hooks);
        }
        entry.is_upload |= facts.is_upload;
        if facts.writer.is_some() {
            let is_new = |node: &&NodeRef| entry.holders.iter().all(|it| it.node.id != node.id);
            let new_copies = holders.iter().filter(is_new).count() as u32;
            entry.written_copies = entry.written_copies.saturating_add(new_copies);
        }
        entry.writer = entry.writer.take().or(facts.writer);
        entry.copies = entry.copies.max(facts.copies.min(MAX_COPIES));
        holders.into_iter().for_each(|node| add_holder(&mut entry.holders, node));
        names.into_iter().for_each(|handle| self.name(handle, pack));
        None
    }

    fn withdraw(&mut self, pack: PackId, node: NodeRef) {
        let holders = self.packs.get_mut(&pack).into_iter().flat_map(|entry| &mut entry.holders);
        holders.filter(|holder| holder.node == node).for_each(|holder| holder.sound = false);
    }

    fn forget(&mut self, node: NodeId) {
        let is_its = |holder: &Holder| holder.node.id == node;
        let held = self.packs.iter().filter(|(_, entry)| entry.holders.iter().any(is_its));
        for pack in Vec::from_iter(held.map(|(&pack, _)| pack)) {
            self.packs[&pack].holders.retain(|holder| !is_its(holder));
        }
    }

    /// Removes a surplus holder, and returns whether it did. The log orders releases, so two of
    /// them can never each rely on the other's copy.
    fn release(&mut self, pack: PackId, holder: NodeId, remaining: &[NodeRef]) -> bool {
        let holds_have_lapsed =
            self.packs.get(&pack).is_some_and(|entry| self.holds_have_lapsed(entry));
        let Some(entry) = self.packs.get_mut(&pack).filter(|_| holds_have_lapsed) else {
            return false;
        };
        let stays = |it: &&Holder| it.sound && it.node.id != holder && remaining.contains(&it.node);
        let staying: BTreeSet<_> =
            entry.holders.iter().filter(stays).map(|it| it.node.id).collect();
        let is_enough = staying.len() >= remaining.len().max(entry.least_copies().into());
        if is_enough {
            entry.holders.retain(|it| it.node.id != holder);
            entry.written_copies = entry.written_copies.saturating_sub(1);
        }
        is_enough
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

    fn pin(&mut self, pin: Pin, user: Option<String>) -> Reply {
        let Pin { handle, left_ms, packs, shared_bytes, mut note } = pin;
        let old = self.pins.get(&handle).and_then(|pins| pins.get(&user));
        let (is_new, old_bytes) = (old.is_none(), old.map_or(0, |old| old.shared_bytes));
        if let Some(user) = user.clone() {
            let own = self.pins_by_user.entry(user).or_default();
            if is_new && own.handles.len() >= MAX_USER_PINS {
                return Reply::Denied;
            }
            own.handles.insert(handle);
            own.shared_bytes =
                own.shared_bytes.saturating_sub(old_bytes).saturating_add(shared_bytes);
        }
        let until_ms = left_ms.map_or(u64::MAX, |left_ms| self.clock_ms.saturating_add(left_ms));
        let pinned = self.pins.entry(handle).or_default().entry(user).or_default();
        pinned.until_ms = until_ms.max(pinned.until_ms);
        pinned.pack = packs.first().copied().or(pinned.pack);
        pinned.shared_bytes = shared_bytes;
        if note.label.is_empty() {
            Arc::make_mut(&mut note).label.clone_from(&pinned.note.label);
        }
        pinned.note = note;
        Reply::Pinned { is_new }
    }

    fn unpin(&mut self, handle: Handle, user: Option<String>) {
        let Some(pins) = self.pins.get_mut(&handle) else { return };
        let ended = pins.extract_if(.., |owner, _| user.is_none() || *owner == user);
        ended.for_each(|pin| unlist(&mut self.pins_by_user, handle, pin));
        if pins.is_empty() {
            self.pins.remove(&handle);
        }
    }

    fn advance(&mut self, period_ms: u64) -> Reply {
        let now_ms = self.clock_ms.saturating_add(period_ms);
        let memory_ms = period_ms.saturating_mul(COLLECTED_PERIODS);
        (self.clock_ms, self.period_ms) = (now_ms, period_ms);
        self.pins.retain(|&handle, pins| {
            let ended = pins.extract_if(.., |_, pinned| pinned.until_ms < now_ms);
            ended.for_each(|pin| unlist(&mut self.pins_by_user, handle, pin));
            !pins.is_empty()
        });
        self.collected.retain(|_, at_ms| now_ms - *at_ms <= memory_ms);
        Reply::Clock(now_ms)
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
    /// If its holder is already listed, this catalog was recovered from a state before the pruning,
    /// and records the pruning now. Otherwise the copy was pruned before the pack was last
    /// collected, and does not count.
    fn reconcile(&mut self, dropped: &RecordSet, holders: &[NodeRef]) -> bool {
        if self.pruning.as_ref().map_or(dropped.is_empty(), |it| dropped.is_subset(&it.dropped)) {
            return true;
        }
        let is_listed = |node: &NodeRef| self.holders.iter().any(|it| it.node.id == node.id);
        let has_changed = !holders.is_empty() && holders.iter().all(is_listed);
        if has_changed {
            let pruning = self.pruning.get_or_insert_default();
            pruning.dropped = pruning.dropped.union(dropped);
        }
        has_changed
    }
}

/// Lists the packs for which `apply` returns false.
fn refused(unused: Vec<UnusedParts>, mut apply: impl FnMut(UnusedParts) -> bool) -> Reply {
    let outcomes = unused.into_iter().map(|unused| (unused.pack, apply(unused)));
    Reply::Packs(outcomes.filter(|(_, is_done)| !is_done).map(|(pack, _)| pack).collect())
}

fn unlist(
    by_user: &mut BTreeMap<String, OwnPins>,
    handle: Handle,
    (user, pinned): (Option<String>, Pinned),
) {
    if let Some(own) = user.and_then(|user| by_user.get_mut(&user)) {
        own.handles.remove(&handle);
        own.shared_bytes = own.shared_bytes.saturating_sub(pinned.shared_bytes);
    }
}

/// Adds a holder. Another incarnation of the same node stays listed, because incarnations have no
/// order, and this report may be a delayed one from the older.
fn add_holder(holders: &mut Vec<Holder>, node: NodeRef) {
    holders.retain(|holder| holder.node != node);
    if holders.len() >= MAX_HOLDERS {
        let repeats = |old: &Holder| holders.iter().filter(|it| it.node.id == old.node.id).count();
        let oldest_repeat = holders.iter().position(|old| repeats(old) > 1);
        holders.remove(oldest_repeat.unwrap_or(0));
    }
    holders.reserve_exact(1);
    holders.push(Holder { node, sound: true });
}
