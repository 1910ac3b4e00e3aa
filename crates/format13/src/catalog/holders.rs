//! Lists each pack's holders. Only a holder's own report makes its copy count, and a holder deletes
//! or prunes a copy only when the reply to a report or a release says so.
//!
//! A node numbers what it sends to each shard, and has one such command in flight. A command is
//! refused unless its number is the highest yet. So a late or repeated one can neither undo a
//! withdrawal nor list a copy that has been deleted, even if the pack has been forgotten since.

use crate::catalog::{Catalog, CopyOrders, CopyReport, Holder, Reply, Standing, state::PackEntry};
use crate::types::{NodeId, NodeRef, PackId};
use std::collections::BTreeSet;
/// Restarts leave stale holders behind, up to this bound.
const MAX_HOLDERS: usize = 12;

/// Incarnations have no order, so the numbers of a few of each node's are kept.
const MAX_INCARNATIONS: usize = 4;

impl Catalog {
    /// Notes the number of a node's command, and returns whether it is the highest yet.
    fn is_latest(&mut self, node: NodeRef, number: u64) -> bool {
        let numbers = self.report_numbers.entry(node.id).or_default();
        if numbers.iter().any(|&(it, last)| it == node.incarnation && last >= number) {
            return false;
        }
        numbers.retain(|&(it, _)| it != node.incarnation);
        numbers.insert(0, (node.incarnation, number));
        numbers.truncate(MAX_INCARNATIONS);
        true
    }

    pub(crate) fn report(&mut self, node: NodeRef, number: u64, copies: Vec<CopyReport>) -> Reply {
        if !self.is_latest(node, number) {
            return Reply::Outdated;
        }
        let mut orders = CopyOrders::default();
        for CopyReport { report, is_sound, is_restored } in copies {
            let (pack, lacked) = (report.facts.id, report.facts.dropped.clone());
            if is_restored && is_sound {
                self.collected.remove(&pack);
            }
            if let Some(refused) = self.add(report, Some((node, is_sound))) {
                orders.delete.push(refused);
            } else if let Some(pruning) = self.packs.get(&pack).and_then(|it| it.pruning.as_ref())
                && !pruning.dropped.is_subset(&lacked)
            {
                orders.prune.push((pack, pruning.dropped.clone()));
            }
        }
        Reply::Orders(orders)
    }

    /// Removes a surplus holder. The log orders releases, so two of them can never each rely on the
    /// other's copy.
    pub(crate) fn release(
        &mut self,
        pack: PackId,
        (holder, number): (NodeRef, u64),
        remaining: &[NodeRef],
    ) -> Reply {
        if !self.is_latest(holder, number) {
            return Reply::Outdated;
        }
        let stays =
            |it: &&Holder| it.is_sound() && it.node.id != holder.id && remaining.contains(&it.node);
        let is_surplus = |entry: &PackEntry| {
            let staying =
                BTreeSet::from_iter(entry.holders.iter().filter(stays).map(|it| it.node.id));
            self.holds_have_lapsed(entry)
                && staying.len() >= remaining.len().max(entry.least_copies().into())
        };
        if !self.packs.get(&pack).is_some_and(is_surplus) {
            return Reply::Packs(Vec::new());
        }
        let entry = &mut self.packs[&pack];
        entry.holders.retain(|it| it.node.id != holder.id);
        entry.written_copies = entry.written_copies.saturating_sub(1);
        Reply::Packs(vec![pack])
    }

    pub(crate) fn forget(&mut self, node: NodeId) {
        let is_its = |holder: &Holder| holder.node.id == node;
        let held = self.packs.iter().filter(|(_, entry)| entry.holders.iter().any(is_its));
        for pack in Vec::from_iter(held.map(|(&pack, _)| pack)) {
            self.packs[&pack].holders.retain(|holder| !is_its(holder));
        }
        self.report_numbers.remove(&node);
    }
}

impl PackEntry {
    /// Makes the node's copy no longer count.
    pub fn withdraw(&mut self, node: NodeRef) {
        let counted = self.holders.iter_mut().filter(|it| it.node == node && it.is_sound());
        counted.for_each(|holder| holder.standing = Standing::Withdrawn);
    }

    /// Lists a node whose copy does not count, so that a drain knows that nothing depends on it.
    pub fn add_overpruned(&mut self, node: NodeRef) {
        self.add_hearsay(node);
        let listed = self.holders.iter_mut().filter(|it| it.node == node);
        listed.for_each(|holder| holder.standing = Standing::Overpruned);
    }

    /// Forgets that any incarnation of `node` lacked too much.
    pub fn clear_overpruned(&mut self, node: NodeId) {
        let is_its = |it: &&mut Holder| it.node.id == node && it.standing == Standing::Overpruned;
        self.holders.iter_mut().filter(is_its).for_each(|it| it.standing = Standing::Withdrawn);
    }

    pub fn are_all_overpruned(&self) -> bool {
        let lacks = |node| {
            self.holders.iter().any(|it| it.node.id == node && it.standing == Standing::Overpruned)
        };
        self.holders.iter().all(|it| lacks(it.node.id))
    }

    /// Lists a node on another's word, which takes nothing from a copy that counts.
    pub fn add_hearsay(&mut self, node: NodeRef) {
        let holders = &mut self.holders;
        if holders.iter().any(|it| it.node == node) {
            return;
        }
        if holders.len() >= MAX_HOLDERS {
            let Some(oldest) = holders.iter().position(|it| !it.is_sound()) else { return };
            holders.remove(oldest);
        }
        holders.reserve_exact(1);
        holders.push(Holder { node, standing: Standing::Hearsay });
    }

    /// Lists a node on its own word. Another incarnation of it stays listed, because incarnations
    /// have no order, and this report may be a delayed one from the older.
    pub fn add_sound(&mut self, node: NodeRef) {
        let holders = &mut self.holders;
        holders.retain(|holder| holder.node != node);
        if holders.len() >= MAX_HOLDERS {
            let repeats =
                |old: &Holder| holders.iter().filter(|it| it.node.id == old.node.id).count();
            let is_spare = |old: &Holder| repeats(old) > 1 || !old.is_sound();
            holders.remove(holders.iter().position(is_spare).unwrap_or(0));
        }
        holders.reserve_exact(1);
        holders.push(node.into());
    }
}
