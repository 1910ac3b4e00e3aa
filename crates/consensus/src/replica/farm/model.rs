//! Checks the rule of durability on random farms, after each of an operator's actions.
//!
//! The rule, the choice of voters and the choice of partners are the code that nodes run. What must
//! outlive a loss is worked out here, by taking each rack away in turn.

use kiln_types::{Incarnation, NodeRef, PartnerRing};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{
    super::placement::{Placement, SizeRange, Voter},
    *,
};

#[derive(Clone, Debug)]
struct Node {
    info: NodeInfo,
    is_up: bool,
    is_draining: bool,
    is_listed: bool,
}

#[derive(Clone, Debug)]
struct World {
    nodes: Vec<Node>,
    /// Indices into `nodes`. The first leads.
    voters: Vec<usize>,
}

fn random_rack(rng: &mut StdRng, rack_count: u32) -> Option<String> {
    (rack_count > 0 && rng.random_ratio(9, 10))
        .then(|| format!("r{}", rng.random_range(0..rack_count)))
}

impl World {
    fn add_node(&mut self, rng: &mut StdRng, rack_count: u32) {
        let index = self.nodes.len() as u8;
        let (id, address) = (NodeId([index; 8]), ([10, 0, 0, index], 1).into());
        let (machine, rack) = match self.nodes.choose(rng).filter(|_| rng.random_ratio(1, 3)) {
            Some(Node { info, .. }) => (info.machine.clone(), info.rack.clone()),
            None => (format!("m{index}"), random_rack(rng, rack_count)),
        };
        let info = NodeInfo {
            node: NodeRef { id, incarnation: Incarnation(0), address },
            name: index.to_string(),
            machine,
            rack,
            slots: 1,
            memory_bytes: 0,
            disk_bytes: rng.random_ratio(3, 4).into(),
            labels: BTreeSet::new(),
            is_transient: false,
        };
        let is_listed = index < 3 || rng.random();
        self.nodes.push(Node { info, is_up: true, is_draining: false, is_listed });
    }

    fn counted(&self) -> impl Iterator<Item = &Node> + Clone {
        self.nodes.iter().filter(|it| !it.is_draining)
    }

    fn serving(&self) -> impl Iterator<Item = &NodeInfo> + Clone {
        self.counted().filter(|it| it.is_up).map(|it| &it.info)
    }

    fn layout(&self) -> Vec<FarmNode<'_>> {
        let nodes = self.counted();
        nodes.map(|it| FarmNode { may_have_replica: it.is_listed, ..(&it.info).into() }).collect()
    }

    /// A command is refused if it would cause a flaw. Nothing guards an edit of a node's configuration.
    fn act(&mut self, rng: &mut StdRng, rack_count: u32) {
        let (before, node) = (self.clone(), rng.random_range(0..self.nodes.len()));
        let action = rng.random_range(0..7);
        match action {
            0 | 1 => self.add_node(rng, rack_count),
            2 => self.nodes[node].is_draining ^= true,
            3 => self.nodes[node].is_up ^= true,
            4 => self.nodes.iter_mut().for_each(|it| it.is_up = true),
            5 => self.nodes[node].info.disk_bytes ^= 1,
            _ => {
                let rack = random_rack(rng, rack_count);
                let machine = &before.nodes[node].info.machine;
                let moved = self.nodes.iter_mut().filter(|it| it.info.machine == *machine);
                moved.for_each(|it| it.info.rack = rack.clone());
            }
        }
        let has_hosts = self.counted().filter(|it| it.is_listed).count() >= 3;
        if !has_hosts
            || action < 3 && LayoutFlaw::caused(&before.layout(), &self.layout()).is_some()
        {
            *self = before;
        }
    }

    fn farm(&self) -> Farm {
        let ids = |is_wanted: fn(&&Node) -> bool| {
            self.nodes.iter().filter(is_wanted).map(|it| it.info.node.id).collect()
        };
        let mut farm = Farm::new(ConsensusConfig {
            replica_nodes: ids(|it| it.is_listed),
            ..Default::default()
        });
        farm.evacuate(ids(|it| it.is_draining));
        farm.describe(self.nodes.iter().map(|it| &it.info), BTreeSet::new());
        farm.offer(&Vec::from_iter(self.serving().cloned()));
        farm
    }

    fn member(&self, node: usize) -> (u64, RaftMember) {
        (node as u64, (&self.nodes[node].info).into())
    }

    fn members(&self) -> Membership {
        BTreeMap::from_iter(self.voters.iter().map(|&it| self.member(it))).into()
    }

    /// Makes the leader's next change of voters, and returns whether there was one.
    fn move_voters(&mut self) -> bool {
        let (farm, voter) = (self.farm(), |&node: &usize| {
            let ((id, member), Node { is_up, is_draining, .. }) =
                (self.member(node), &self.nodes[node]);
            let (is_sound, is_overdue, is_leaving) = (*is_up, !is_up, *is_draining);
            Voter { id, member, is_sound, is_overdue, vacancy: None, is_leaving }
        });
        let division = farm.division(&self.members());
        let kind = division.unwrap_or(DomainKind::Machine);
        let domain = |it: &Node| (it.info.node.id, kind.of(it.info.site()).to_owned());
        let placement = Placement {
            voters: self.voters.iter().map(voter).collect(),
            leader: self.voters[0] as u64,
            hosts: farm.hosts.clone(),
            domains: self.nodes.iter().map(domain).collect(),
            is_divided: division.is_some(),
            size: SizeRange::new(3, true),
            first_host: 0,
            failures: 0,
            may_grow: true,
        };
        match placement.next_change() {
            Some(change) => {
                self.voters.retain(|&it| !change.leavers.contains(&(it as u64)));
                self.voters.extend(change.hosts.iter().map(|it| usize::from(it.node.0[0])));
            }
            None if placement.must_hand_over() => self.voters.rotate_left(1),
            None => return false,
        }
        true
    }

    /// The racks or else the machines of `nodes`, each as the nodes that would be lost with it.
    fn losses<'a>(&self, nodes: impl Iterator<Item = &'a Node> + Clone) -> Vec<Vec<NodeId>> {
        let rack: fn(&NodeInfo) -> &String = |it| it.rack.as_ref().unwrap_or(&it.machine);
        let losses = [rack, |it| &it.machine].into_iter().flat_map(|domain| {
            let names = BTreeSet::from_iter(nodes.clone().map(|it| domain(&it.info)));
            let all = self.nodes.iter().map(|it| &it.info);
            let lost = move |name| all.clone().filter(move |it| domain(it) == name);
            let is_divided = names.len() > 1;
            let names = names.into_iter().filter(move |_| is_divided);
            names.map(move |name| lost(name).map(|it| it.node.id).collect())
        });
        losses.collect()
    }

    /// Checks whatever could be confirmed now, and returns whether a commit and a write could be.
    fn check(&self) -> [bool; 2] {
        let commits = self.farm().majority_holder(&self.members()).is_none();
        for lost in self.losses(self.counted()).iter().filter(|_| commits) {
            let gone = self.voters.iter().filter(|&&it| lost.contains(&self.member(it).1.node));
            assert!(2 * gone.count() <= self.voters.len(), "commits go with {lost:?}: {self:#?}");
        }

        let has_racks = self.counted().any(|it| it.info.rack.is_some());
        let keepers = self.counted().filter(|it| it.info.keeps_copies());
        let mut losses = self.losses(keepers);
        let racks = BTreeSet::from_iter(self.counted().map(|it| it.info.site().rack));
        if has_racks && racks.len() > 1 {
            let lost = |rack| self.nodes.iter().filter(move |it| it.info.site().rack == rack);
            losses.extend(racks.into_iter().map(|it| lost(it).map(|it| it.info.node.id).collect()));
        }
        let (rule, serving) =
            (Durability::of(self.layout().into_iter()), Vec::from_iter(self.serving()));
        let can_write = |writer: &&NodeInfo| {
            let mut holders = PartnerRing::new(&serving).partners_of(writer);
            holders.push(writer);
            holders.retain(|it| it.keeps_copies());
            let pairs = holders.iter().flat_map(|a| holders.iter().map(move |b| [a, b]));
            let pairs = pairs.filter(|[a, b]| a.node != b.node);
            let accepted = pairs.filter(|pair| rule.accepts(pair.iter().map(|it| it.site())));
            let checked = accepted.inspect(|pair| {
                let has_both = |lost: &Vec<_>| pair.iter().all(|it| lost.contains(&it.node.id));
                assert!(!losses.iter().any(has_both), "{pair:?} go together: {self:#?}");
            });
            checked.count() > 0
        };
        [commits, serving.iter().filter(|it| can_write(it)).count() == serving.len()]
    }
}

#[test]
fn nothing_that_a_random_farm_confirms_is_lost_with_any_one_rack() {
    let mut met = BTreeMap::<_, usize>::new();
    for seed in 0..2_000 {
        let (rng, rack_count) = (&mut StdRng::seed_from_u64(seed), seed as u32 % 4);
        let mut world = World { nodes: Vec::new(), voters: vec![0, 1, 2] };
        (0..3).for_each(|_| world.add_node(rng, rack_count));
        for _ in 0..12 {
            world.act(rng, rack_count);
            let mut confirms = world.check();
            // The model has no elections, so voters move only while all are up.
            if world.nodes.iter().any(|it| !it.is_up) {
                continue;
            }
            for _ in 0..20 {
                if !world.move_voters() {
                    break;
                }
                confirms = world.check();
            }
            // `kiln status` goes by the flaws, so they must be just what stops a farm.
            let flaws = LayoutFlaw::all_of(&world.layout());
            let has_hosts = !flaws.iter().any(|it| matches!(it, LayoutFlaw::Replicas(_)));
            let has_disks = !flaws.iter().any(|it| matches!(it, LayoutFlaw::Disks(_)))
                && world.serving().filter(|it| it.keeps_copies()).count() > 1;
            assert!(confirms[0] || !has_hosts, "seed {seed} commits nothing: {world:#?}");
            assert_eq!(confirms[1], has_disks, "seed {seed}: {world:#?}");
            *met.entry(confirms).or_default() += 1;
        }
    }
    assert!(met.len() == 4 && met.values().all(|&it| it >= 10), "{met:?}");
}
