//! What a leader knows of the farm's nodes, and whether its voters are spread over them.
//!
//! [`Durability`] says whether the farm has several racks, or else several machines. None of those may
//! have a majority of a shard's voters. Every Raft majority then reaches two of them, so nothing that has
//! been confirmed is lost with one. A rack counts even if `replicas_on` leaves all its nodes out.
//!
//! `placement` keeps to that rule. A shard can still find itself in breach, since racks may be named
//! and machines added at any time, and earlier releases had no such rule. Its leader then proposes no
//! command until it has moved its voters. `journal/no-majority-in-one-rack.md` has the alternatives.

use std::collections::{BTreeMap, BTreeSet};

use kiln_types::{
    DomainKind, Durability, FarmNode, LayoutFlaw, NodeId, NodeInfo, Site, SplitMachines,
};

use crate::{
    ConsensusConfig,
    raft::{Membership, RaftMember},
    recovery::rule::majority_domain,
};

/// The steady nodes, as the shard's roster has them.
pub(super) struct Farm {
    /// Each node and its machine's rack, whether it is up or not.
    nodes: BTreeMap<NodeId, (RaftMember, Option<String>)>,
    /// The racks that nodes name themselves, where those are not their machines'.
    own_racks: BTreeMap<NodeId, Option<String>>,
    /// The nodes whose joins have been proposed and have yet to commit.
    joining: Vec<NodeInfo>,
    /// The nodes that are in service, and may be given a replica.
    pub hosts: Vec<RaftMember>,
    /// The nodes that are being drained.
    leaving: BTreeSet<NodeId>,
    /// The nodes that a forced recovery may have left behind for good.
    given_up: BTreeSet<NodeId>,
    /// The nodes whose machines may be in either of two racks, if the shard can do without them.
    shunned: BTreeSet<NodeId>,
    /// Whether the leader has been told of all the nodes yet.
    pub is_described: bool,
    /// See [`Durability::domain`].
    domain: Option<DomainKind>,
    config: ConsensusConfig,
}

impl Farm {
    pub fn new(config: ConsensusConfig) -> Self {
        let (nodes, own_racks, joining, hosts, leaving, given_up, shunned, domain) =
            Default::default();
        Self {
            nodes,
            own_racks,
            joining,
            hosts,
            leaving,
            given_up,
            shunned,
            is_described: false,
            domain,
            config,
        }
    }

    pub fn describe<'a>(
        &mut self,
        nodes: impl IntoIterator<Item = &'a NodeInfo>,
        given_up: BTreeSet<NodeId>,
    ) {
        self.nodes.clear();
        self.own_racks.clear();
        (self.is_described, self.given_up) = (true, given_up);
        self.learn(nodes);
    }

    pub fn offer(&mut self, live: &[NodeInfo]) {
        let allowed = live.iter().filter(|it| self.config.allows_replica_on(it.node.id));
        self.hosts = allowed.map(RaftMember::from).collect();
        self.learn(live);
    }

    pub fn evacuate(&mut self, nodes: BTreeSet<NodeId>) {
        self.leaving = nodes;
        self.learn([]);
    }

    pub fn expect(&mut self, joining: Vec<NodeInfo>) {
        self.joining = joining;
    }

    /// If no choice of voters could end a breach, the join that mends the layout would wait for ever.
    /// So only then, a known node is taken to be where its pending join says.
    fn learn<'a>(&mut self, nodes: impl IntoIterator<Item = &'a NodeInfo>) {
        self.enter(nodes);
        let known = self.joining.iter().filter(|it| self.nodes.contains_key(&it.node.id));
        let known = Vec::from_iter(known.cloned());
        if !known.is_empty() && matches!(self.flaw(), Some(LayoutFlaw::Replicas(_))) {
            self.enter(&known);
        }
    }

    fn enter<'a>(&mut self, nodes: impl IntoIterator<Item = &'a NodeInfo>) {
        for (node, rack) in std::mem::take(&mut self.own_racks) {
            self.nodes.entry(node).and_modify(|it| it.1 = rack);
        }
        self.nodes.extend(nodes.into_iter().map(|it| (it.node.id, (it.into(), it.rack.clone()))));
        let split = SplitMachines::of(self.counted().map(|it| it.1));
        self.put_machines_in_one_rack(&split);
        self.shunned = self.nodes_to_shun(&split);
        self.domain = Durability::of(self.counted().map(|it| it.1)).domain();
    }

    /// A machine that passed for two racks could have most of the voters. Its nodes may disagree while
    /// racks are being named. One that may be in either of two counts as a rack of its own.
    fn put_machines_in_one_rack(&mut self, split: &SplitMachines) {
        let mut racks = BTreeMap::<String, Option<String>>::new();
        for (member, rack) in self.nodes.values() {
            let known = racks.entry(member.machine.clone()).or_default();
            *known = known.take().max(rack.clone()).filter(|_| !split.is_in_doubt(&member.machine));
        }
        for (member, rack) in self.nodes.values_mut().filter(|_| racks.len() > 1) {
            if *rack != racks[&member.machine] {
                let own = std::mem::replace(rack, racks[&member.machine].clone());
                self.own_racks.insert(member.node, own);
            }
        }
    }

    /// Such a machine shares a rack with others, and nobody knows with which. So it has no voters, unless
    /// the other machines are all in one rack.
    fn nodes_to_shun(&self, split: &SplitMachines) -> BTreeSet<NodeId> {
        let able = self.counted().filter(|it| it.1.may_have_replica);
        let doubted = able.clone().filter(|it| split.is_in_doubt(it.1.machine));
        let others = able.filter(|it| !split.is_in_doubt(it.1.machine));
        match DomainKind::Rack.divides(others.map(|it| Site::new(it.1.rack, it.1.machine))) {
            true => doubted.map(|it| it.0.node).collect(),
            false => BTreeSet::new(),
        }
    }

    /// Whether a replica on `node` is to move elsewhere, although it may be sound.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.leaving.contains(&node) || self.is_shunned(node)
    }

    /// Whether `node` is given no replica, since its rack is in doubt.
    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.shunned.contains(&node)
    }

    fn counted(&self) -> impl Iterator<Item = (&RaftMember, FarmNode<'_>)> + Clone {
        let stays = |node| !self.leaving.contains(&node) && !self.given_up.contains(&node);
        self.nodes.values().filter(move |it| stays(it.0.node)).map(|(member, rack)| {
            let (rack, machine) = (rack.as_deref(), &*member.machine);
            let may_have_replica = self.config.allows_replica_on(member.node);
            (member, FarmNode { rack, machine, keeps_copies: true, may_have_replica })
        })
    }

    /// The nodes that may be given a replica whenever they are up.
    pub fn candidates(&self) -> impl Iterator<Item = &RaftMember> {
        self.counted().filter(|it| it.1.may_have_replica).map(|it| it.0)
    }

    /// Why no choice among those could keep to the rule.
    pub fn flaw(&self) -> Option<LayoutFlaw> {
        LayoutFlaw::all_of(&Vec::from_iter(self.counted().map(|it| it.1))).pop()
    }

    /// Where a node is now. The log may have another machine for it, and never has its rack.
    pub fn site<'a>(&'a self, member: &'a RaftMember) -> Site<'a> {
        match self.nodes.get(&member.node) {
            Some((now, rack)) => Site::new(rack.as_deref(), &now.machine),
            None => Site::new(None, &member.machine),
        }
    }

    /// Whether every voter has joined. Until then the shard is as it was planned, and to hold
    /// commands back would keep the last nodes from joining.
    pub fn knows_voters(&self, members: &Membership) -> bool {
        voters(members).all(|it| self.nodes.contains_key(&it.node))
    }

    /// The kind of domain of which none may have most of `members`, if the farm has several.
    pub fn division(&self, members: &Membership) -> Option<DomainKind> {
        DomainKind::ALL.into_iter().find(|kind| {
            let staying = voters(members).filter(|it| !self.leaving.contains(&it.node));
            self.domain == Some(*kind) || kind.divides(staying.map(|it| self.site(it)))
        })
    }

    /// The rack or machine that could commit by itself under `members`, although the farm has another.
    pub fn majority_holder<'a>(&'a self, members: &'a Membership) -> Option<&'a str> {
        let kind = self.division(members).filter(|_| self.knows_voters(members))?;
        members.get_joint_config().iter().find_map(|set| {
            let set = set.iter().filter_map(|id| members.get_node(id));
            majority_domain(&Vec::from_iter(set.map(|it| kind.of(self.site(it)))))
        })
    }
}

fn voters(members: &Membership) -> impl Iterator<Item = &RaftMember> {
    members.voter_ids().filter_map(|id| members.get_node(&id))
}

#[cfg(test)]
mod model;
