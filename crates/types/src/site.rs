//! What nodes fail together, and how far apart some of them are.

use std::collections::BTreeSet;

use crate::NodeInfo;

/// Where a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site<'a> {
    /// Its rack. A machine that names none is a rack by itself.
    pub rack: &'a str,
    /// Its machine.
    pub machine: &'a str,
}

impl<'a> Site<'a> {
    /// The site of a node on `machine`.
    pub fn new(rack: Option<&'a str>, machine: &'a str) -> Self {
        Self { rack: rack.unwrap_or(machine), machine }
    }

    /// How many of `others` share its rack, and then its machine. Less is better for one more copy.
    pub fn crowding(self, others: &[Site]) -> (usize, usize) {
        let racked = others.iter().filter(|it| it.rack == self.rack).count();
        (racked, others.iter().filter(|it| it.machine == self.machine).count())
    }
}

/// A kind of failure domain, which is a group of nodes that may be lost together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum DomainKind {
    /// A rack, or a machine that names none.
    Rack,
    /// A machine.
    Machine,
}

impl DomainKind {
    /// The larger kind is first.
    pub const ALL: [Self; 2] = [Self::Rack, Self::Machine];

    /// The largest kind of domain of which `sites` are in more than one.
    pub fn dividing(sites: &[Site]) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.divides(sites.iter().copied()))
    }

    /// The name of the domain that `site` is in.
    pub fn of(self, site: Site<'_>) -> &str {
        match self {
            Self::Rack => site.rack,
            Self::Machine => site.machine,
        }
    }

    /// Whether `sites` are in more than one domain of this kind.
    pub fn divides<'a>(self, sites: impl IntoIterator<Item = Site<'a>>) -> bool {
        let mut domains = sites.into_iter().map(|it| self.of(it));
        domains.next().is_some_and(|first| domains.any(|it| it != first))
    }
}

/// How many machines and racks some nodes are on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Spread {
    racks: usize,
    machines: usize,
}

impl Spread {
    /// Two of each for which the flag is set, and one of the other.
    pub(crate) fn two_if(racks: bool, machines: bool) -> Self {
        Self { racks: 1 + usize::from(racks), machines: 1 + usize::from(machines) }
    }

    /// The same machines, in one rack.
    pub(crate) fn in_one_rack(self) -> Self {
        Self { racks: 1, ..self }
    }

    /// Counts the distinct racks and machines among `sites`.
    pub fn of<'a>(sites: impl IntoIterator<Item = Site<'a>>) -> Self {
        Self::of_keys(sites.into_iter().map(|it| (it.rack, it.machine)))
    }

    /// The same, from anything that stands for each node's rack and machine.
    pub fn of_keys<K: Ord>(sites: impl IntoIterator<Item = (K, K)>) -> Self {
        let (racks, machines): (BTreeSet<K>, BTreeSet<K>) = sites.into_iter().unzip();
        Self { racks: racks.len(), machines: machines.len() }
    }

    /// How far apart copies on `nodes` can be.
    pub fn possible_on<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> Self {
        Self::of(nodes.into_iter().filter(|it| it.keeps_copies()).map(NodeInfo::site))
    }

    /// Whether it has more than one machine.
    pub fn spans_machines(self) -> bool {
        self.machines > 1
    }

    /// Whether it has more than one rack.
    pub fn spans_racks(self) -> bool {
        self.racks > 1
    }

    /// The same, but with at least the racks and the machines of `other`.
    pub fn at_least(self, other: Self) -> Self {
        Self { racks: self.racks.max(other.racks), machines: self.machines.max(other.machines) }
    }

    /// What `copies` need in a farm of this spread: a machine each, and two racks. A third rack would
    /// guard against little, and a small one would have to hold everything.
    pub fn needed_for(self, copies: usize) -> Self {
        Self { racks: self.racks.min(copies).min(2), machines: self.machines.min(copies) }
    }

    /// Whether it has at least the racks and the machines of `needed`.
    pub fn covers(self, needed: Self) -> bool {
        self.racks >= needed.racks && self.machines >= needed.machines
    }
}
