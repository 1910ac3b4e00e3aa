//! Applies commands.

use std::collections::BTreeSet;

use kiln_types::{Handle, NodeId, NodeRef, PackId};

use crate::{Added, Catalog, Command, Holder, Pin, Reply, state::Entry};

/// Restarts leave stale holders behind, up to this bound.
const MAX_HOLDERS: usize = 12;

/// Any client can write or raise a pack. These keep it from having one copied to every node, or
/// making an entry so large that the collector cannot read it. No true pack goes past them.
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
            Command::Add(packs) => {
                return Reply::Packs(packs.into_iter().filter_map(|it| self.add(it)).collect());
            }
            Command::Hold(packs) => return self.hold(packs),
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
            Command::Withdraw { pack, holder } => self.withdraw(pack, holder),
            Command::Release { pack, holder, keepers } => {
                let is_released = self.release(pack, holder, &keepers);
                return Reply::Packs(Vec::from_iter(is_released.then_some(pack)));
            }
            Command::Supersede { handle, pack } => self.supersede(handle, pack),
            Command::Pin { pin, user } => self.pin(pin, user),
            Command::Unpin { handle, user } => self.unpin(handle, user),
            Command::Forget(node) => self.forget(node),
        }
        Reply::Done
    }

    /// Returns the pack's id if it has been collected, or if another pack has that id.
    fn add(&mut self, Added { facts, holders, names }: Added) -> Option<PackId> {
        let pack = facts.id;
        let is_impostor = self.packs.get(&pack).is_some_and(|entry| entry.digest != facts.digest);
        if is_impostor || self.collected.contains_key(&pack) {
            return Some(pack);
        }
        if facts.refs.len() > MAX_REFS || facts.hooks.len() > MAX_HOOKS {
            return None;
        }
        let entry = self.packs.entry(pack).or_insert_with(|| {
            self.hooks.extend(facts.hooks.iter().map(|&hook| (hook, pack)));
            let (digest, held_ms) = (facts.digest, self.clock_ms);
            Entry { digest, refs: facts.refs, hooks: facts.hooks, held_ms, ..Entry::default() }
        });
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

    /// The log orders releases, so two of them can never each count on the other's copy.
    fn release(&mut self, pack: PackId, holder: NodeId, keepers: &[NodeRef]) -> bool {
        let is_quiet = self.packs.get(&pack).is_some_and(|entry| self.is_quiet(entry));
        let Some(entry) = self.packs.get_mut(&pack).filter(|_| is_quiet) else { return false };
        let stays = |it: &&Holder| it.sound && it.node.id != holder && keepers.contains(&it.node);
        let staying: BTreeSet<_> =
            entry.holders.iter().filter(stays).map(|it| it.node.id).collect();
        let is_enough = staying.len() >= keepers.len().max(entry.least_copies().into());
        entry.holders.retain(|it| !is_enough || it.node.id != holder);
        is_enough
    }

    fn hold(&mut self, mut packs: Vec<PackId>) -> Reply {
        packs
            .retain(|pack| self.packs.get_mut(pack).map(|it| it.held_ms = self.clock_ms).is_none());
        Reply::Held { missing: packs, valid_ms: self.period_ms }
    }

    fn name(&mut self, handle: Handle, pack: PackId) {
        let Some(entry) = self.packs.get_mut(&pack) else { return };
        entry.held_ms = self.clock_ms;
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
        let mut refs = Vec::new();
        for pack in packs {
            if let Some(entry) = self.packs.get_mut(pack).filter(|entry| entry.copies < copies) {
                entry.copies = copies;
                refs.extend(&entry.refs);
            }
        }
        Reply::Packs(refs)
    }

    fn pin(&mut self, Pin { handle, left_ms, packs }: Pin, user: Option<String>) {
        let until_ms = left_ms.map_or(u64::MAX, |left_ms| self.clock_ms.saturating_add(left_ms));
        let pinned = self.pins.entry(handle).or_default().entry(user).or_default();
        pinned.until_ms = until_ms.max(pinned.until_ms);
        pinned.pack = packs.first().copied().or(pinned.pack);
    }

    fn unpin(&mut self, handle: Handle, user: Option<String>) {
        let Some(pins) = self.pins.get_mut(&handle) else { return };
        pins.remove(&user);
        if pins.is_empty() || user.is_none() {
            self.pins.remove(&handle);
        }
    }

    fn advance(&mut self, period_ms: u64) -> Reply {
        let now_ms = self.clock_ms.saturating_add(period_ms);
        let memory_ms = period_ms.saturating_mul(COLLECTED_PERIODS);
        (self.clock_ms, self.period_ms) = (now_ms, period_ms);
        self.pins.retain(|_, pins| {
            pins.retain(|_, pinned| pinned.until_ms >= now_ms);
            !pins.is_empty()
        });
        self.collected.retain(|_, at_ms| now_ms - *at_ms <= memory_ms);
        Reply::Clock(now_ms)
    }

    /// A hold that is ordered before this in the log wins, and one ordered after it fails. That is
    /// what keeps collection from racing with whoever takes the pack up.
    fn collect(&mut self, pack: PackId, since_ms: u64) -> bool {
        if self.packs.get(&pack).is_some_and(|entry| entry.held_ms >= since_ms) {
            return false;
        }
        if let Some(entry) = self.packs.remove(&pack) {
            for handle in entry.names {
                self.names.remove(&(handle, pack));
                self.superseded.remove(&(handle, pack));
            }
            entry.hooks.into_iter().for_each(|hook| _ = self.hooks.remove(&(hook, pack)));
            self.collected.insert(pack, self.clock_ms);
        }
        true
    }
}

/// An older run of the same node is left in place: incarnations have no order, so this report may
/// itself be the older one, delayed.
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
