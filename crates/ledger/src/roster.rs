//! The cluster's nodes, as one shard knows them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::OnceLock,
};

use kiln_protocol::Liveness;
use kiln_types::{
    AttemptId, Durability, Incarnation, NodeId, NodeInfo, NodeRef, PoolShape, Receipt, TaskId,
};
use serde::{Deserialize, Serialize};

use crate::Ledger;

/// A process that has been replaced is turned away for this many restarts of its node, even if it is
/// still alive. One that died before it ever joined is kept out by the leader's challenge instead.
const REMEMBERED_INCARNATIONS: usize = 16;

/// Every node that has joined, and has not been removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    members: BTreeMap<NodeId, RosterMember>,
    /// `draining` and `drain_version` of the nodes that are not members. An operator may drain a node
    /// that has joined only other shards.
    outsiders: BTreeMap<NodeId, (bool, u64)>,
    /// The pools that operators have declared, by name.
    #[serde(default)]
    pools: BTreeMap<String, PoolShape>,
    /// How many times those have been changed.
    #[serde(default)]
    pools_version: u64,
    /// The rule for the members that count. It is cleared whenever those change.
    #[serde(skip)]
    durability: OnceLock<Durability>,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RosterMember {
    /// What its latest incarnation said of itself.
    pub info: NodeInfo,
    /// Whether the shard believes that it is up.
    pub liveness: Liveness,
    /// Whether an operator is emptying it. It then gets no attempts, copies or replicas, even if it
    /// restarts.
    pub draining: bool,
    /// How many times `draining` has been set.
    pub drain_version: u64,
    /// Whether it has not joined since the shard's last forced recovery, which may have been meant to do without it.
    #[serde(default)]
    pub given_up: bool,
    /// Its live attempts.
    pub attempts: BTreeSet<AttemptId>,
    /// Its recent restarts.
    pub restarts: Restarts,
    /// If it is taken for crashed, the tasks that this has counted against.
    pub(crate) accused: Vec<TaskId>,
    /// Its earlier incarnations, newest first. None of them may join again.
    past: VecDeque<Incarnation>,
}

/// A node's restarts since it last stayed up for long. Leaders find crash loops by them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restarts {
    /// How many there have been.
    pub count: u32,
    /// The most consecutive attempts that any one task may have lost to these restarts.
    pub most_lost_by_a_task: u32,
    /// The incarnation that began with the latest counted restart. It stops a restart from being
    /// counted twice.
    latest: Option<Incarnation>,
}

impl Restarts {
    /// Records that the node crashed while running a task which has now lost `lost_attempts` in a
    /// row, on any nodes.
    fn note_loss(&mut self, lost_attempts: u32) {
        let lost_here = lost_attempts.min(self.count.saturating_add(1));
        self.most_lost_by_a_task = self.most_lost_by_a_task.max(lost_here);
    }
}

impl RosterMember {
    /// Whether it may be given attempts and, unless it is transient, copies and replicas.
    pub fn is_in_service(&self) -> bool {
        self.liveness == Liveness::Up && !self.draining
    }

    /// Whether it has been given up, and is down too. Until then it may be about to join again.
    pub fn is_left_behind(&self) -> bool {
        self.given_up && self.liveness != Liveness::Up
    }
}

impl Roster {
    /// Every member, in order of id.
    pub fn members(&self) -> impl Iterator<Item = &RosterMember> {
        self.members.values()
    }

    /// The member with this id, whatever its incarnation.
    pub fn member(&self, id: NodeId) -> Option<&RosterMember> {
        self.members.get(&id)
    }

    /// Whether a node is draining, and how many times that has been set. It need not be a member.
    pub fn drain_state(&self, id: NodeId) -> (bool, u64) {
        let as_member = self.member(id).map(|it| (it.draining, it.drain_version));
        as_member.or_else(|| self.outsiders.get(&id).copied()).unwrap_or_default()
    }

    /// The member, if `node` is its latest incarnation.
    pub fn current(&self, node: NodeRef) -> Option<&RosterMember> {
        self.member(node.id).filter(|member| member.info.node.incarnation == node.incarnation)
    }

    /// Whether `node` is a latest incarnation, and up.
    pub fn is_up(&self, node: NodeRef) -> bool {
        self.current(node).is_some_and(|member| member.liveness == Liveness::Up)
    }

    /// The pools that operators have declared, by name.
    pub fn pools(&self) -> &BTreeMap<String, PoolShape> {
        &self.pools
    }

    /// How many times the pools have been changed.
    pub fn pools_version(&self) -> u64 {
        self.pools_version
    }

    /// Declares a pool or removes it, and returns the shape that this has replaced.
    pub(crate) fn set_pool(&mut self, name: String, shape: Option<PoolShape>) -> Option<PoolShape> {
        self.pools_version += 1;
        match shape {
            Some(shape) => self.pools.insert(name, shape),
            None => self.pools.remove(&name),
        }
    }

    /// What the farm requires of all that it confirms.
    fn durability(&self) -> &Durability {
        self.durability.get_or_init(|| self.durability_without(|it| it.given_up))
    }

    /// What writers aim for. It is stricter only just after a forced recovery.
    pub fn durability_for_writers(&self) -> Durability {
        self.durability_without(RosterMember::is_left_behind)
    }

    fn durability_without(&self, is_out: fn(&RosterMember) -> bool) -> Durability {
        let counts = |it: &&RosterMember| !(it.info.is_transient || it.draining || is_out(it));
        Durability::of(self.members.values().filter(counts).map(|it| (&it.info).into()))
    }

    /// Promise 1: each receipt must name two steady nodes that have not restarted or crashed since
    /// they gave it, as far apart as the farm requires. Only a cluster of one node gets by with one.
    pub(crate) fn accepts_receipts(&self, receipts: &[Receipt]) -> bool {
        receipts.iter().all(|receipt| {
            let holders = (receipt.holders.iter())
                .filter_map(|&holder| self.current(holder))
                .filter(|holder| holder.liveness != Liveness::Crashed && !holder.info.is_transient)
                .map(|holder| &holder.info);
            let Some(first) = holders.clone().next() else { return false };
            let has_two = holders.clone().any(|other| other.node.id != first.node.id);
            (has_two || self.members.len() == 1)
                && self.durability().accepts(holders.map(NodeInfo::site))
        })
    }

    /// Whether `node`'s receipts do not count, although it may be alive. An incarnation that is up
    /// must be lost first.
    pub fn awaits_introduction(&self, node: NodeRef) -> bool {
        self.member(node.id).is_none_or(|member| match member.liveness {
            _ if member.past.contains(&node.incarnation) => false,
            Liveness::Up => false,
            Liveness::Silent => member.info.node.incarnation != node.incarnation,
            Liveness::Crashed => true,
        })
    }

    /// Whether a later incarnation has replaced `node`.
    pub fn is_replaced(&self, node: NodeRef) -> bool {
        self.member(node.id).is_some_and(|member| member.past.contains(&node.incarnation))
    }

    pub(crate) fn admit(&mut self, info: NodeInfo) {
        let (draining, drain_version) = self.outsiders.remove(&info.node.id).unwrap_or_default();
        let member = self.members.entry(info.node.id).or_insert_with(|| RosterMember {
            info: info.clone(),
            liveness: Liveness::Up,
            draining,
            drain_version,
            given_up: false,
            attempts: BTreeSet::new(),
            restarts: Restarts::default(),
            accused: Vec::new(),
            past: VecDeque::new(),
        });
        if member.info.node.incarnation != info.node.incarnation {
            member.past.push_front(member.info.node.incarnation);
            member.past.truncate(REMEMBERED_INCARNATIONS);
        }
        member.info = info;
        (member.liveness, member.given_up) = (Liveness::Up, false);
        self.durability.take();
    }

    /// Records that a node crashed under a task which has now lost `lost_attempts` in a row. That also
    /// counts against the other nodes of its machine that keep restarting. Otherwise a machine that keeps
    /// rebooting could take the task on each of its nodes in turn, and none would be kept out for long.
    pub(crate) fn note_loss(&mut self, id: NodeId, lost_attempts: u32) {
        let Some(machine) = self.member(id).map(|it| it.info.machine.clone()) else { return };
        for RosterMember { info, restarts, .. } in self.members.values_mut() {
            if info.node.id == id || restarts.count > 0 && info.machine == machine {
                restarts.note_loss(lost_attempts);
            }
        }
    }

    pub(crate) fn count_restart(&mut self, node: NodeRef) {
        if let Some(member) = self.member_mut(node.id).filter(|member| member.info.node == node)
            && member.restarts.latest.replace(node.incarnation) != Some(node.incarnation)
        {
            member.restarts.count = member.restarts.count.saturating_add(1);
        }
    }

    pub(crate) fn forget_restarts(&mut self, node: NodeRef) {
        if let Some(member) = self.member_mut(node.id).filter(|member| member.info.node == node) {
            member.restarts = Restarts::default();
        }
    }

    pub(crate) fn set_draining(&mut self, id: NodeId, draining: bool, version: u64) {
        if self.drain_state(id).1 != version {
            return;
        }
        match self.member_mut(id) {
            Some(member) => (member.draining, member.drain_version) = (draining, version + 1),
            None => _ = self.outsiders.insert(id, (draining, version + 1)),
        }
        self.durability.take();
    }

    /// A member that is down has no attempts, so no task is forgotten with it.
    pub(crate) fn forget(&mut self, id: NodeId) {
        if self.member(id).is_some_and(|member| member.liveness == Liveness::Up) {
            return;
        }
        // The version stays, or a late copy of the drain would catch the next node of that name.
        if let (_, version @ 1..) = self.drain_state(id) {
            self.outsiders.insert(id, (false, version));
        }
        self.members.remove(&id);
        self.durability.take();
    }

    pub(crate) fn member_mut(&mut self, id: NodeId) -> Option<&mut RosterMember> {
        self.members.get_mut(&id)
    }
}

impl Ledger {
    /// Notes a forced recovery, which [gives up](RosterMember::given_up) the members that `is_given_up` picks.
    pub fn give_up(&mut self, is_given_up: impl Fn(NodeId) -> bool) {
        self.roster.members.iter_mut().for_each(|(&id, it)| it.given_up |= is_given_up(id));
        self.roster.durability.take();
    }
}
