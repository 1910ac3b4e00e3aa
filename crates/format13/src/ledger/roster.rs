//! The cluster's nodes, as one shard knows them.

use crate::protocol::Liveness;
use crate::types::{
    AttemptId, Incarnation, NodeId, NodeInfo, NodeRef, PoolShape, Receipt, Spread, TaskId,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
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

    /// Promise 1: each receipt must name two steady nodes that have not restarted or crashed since
    /// they gave it, on two machines where two keep copies. Only a cluster of one node gets by with one.
    pub(crate) fn accepts_receipts(&self, receipts: &[Receipt]) -> bool {
        receipts.iter().all(|receipt| {
            let mut holders = (receipt.holders.iter())
                .filter_map(|&holder| self.current(holder))
                .filter(|holder| holder.liveness != Liveness::Crashed && !holder.info.is_transient)
                .map(|holder| &holder.info);
            let Some(first) = holders.next() else { return false };
            let mut others = holders.filter(|other| other.node.id != first.node.id).peekable();
            let has_two = others.peek().is_some() || self.members.len() == 1;
            others.any(|other| other.machine != first.machine)
                || has_two && !self.has_machine_besides(&first.machine)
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

    fn has_machine_besides(&self, machine: &str) -> bool {
        let mut keepers = self.members().filter(|member| member.info.keeps_copies());
        keepers.any(|member| member.is_in_service() && member.info.machine != machine)
            || self.awaits_second_machine()
    }

    /// Writers wait even if only one machine is up.
    fn awaits_second_machine(&self) -> bool {
        let staying = self.members().filter(|it| !it.draining);
        let up = self.members().filter(|it| it.is_in_service() && !it.info.is_transient);
        Spread::possible_on(staying.map(|it| &it.info)).spans_machines()
            && Spread::of(up.map(|it| it.info.site())).spans_machines()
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
        member.liveness = Liveness::Up;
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
    }

    pub(crate) fn member_mut(&mut self, id: NodeId) -> Option<&mut RosterMember> {
        self.members.get_mut(&id)
    }
}
