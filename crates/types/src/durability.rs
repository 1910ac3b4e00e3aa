//! The one rule that says what is durable. Promise 1 rests on it.
//!
//! On a farm with several racks, nothing is confirmed until it would outlive the loss of any one. On a
//! farm of one rack, the same goes for machines. Commits, writes, receipts and the operator's commands
//! all ask [`Durability`]. `journal/one-rule-for-durability.md` has the alternatives and the costs.
//!
//! The rule goes by the nodes that *count*: the steady ones, whether they are up, down or full. Only an
//! operator takes one out, by draining it, removing it, or forcing a recovery without it.

use serde::{Deserialize, Serialize};

use crate::{DomainKind, NodeInfo, Site, SplitMachines, Spread};

/// What the rule knows of a node that counts.
#[derive(Clone, Copy, Debug)]
pub struct FarmNode<'a> {
    /// Its rack, if it names one.
    pub rack: Option<&'a str>,
    /// Its machine.
    pub machine: &'a str,
    /// Whether it has disk space for copies.
    pub keeps_copies: bool,
    /// Whether `replicas_on` lets it have a replica.
    pub may_have_replica: bool,
}

impl<'a> FarmNode<'a> {
    fn site(self) -> Site<'a> {
        Site::new(self.rack, self.machine)
    }
}

impl<'a> From<&'a NodeInfo> for FarmNode<'a> {
    fn from(info: &'a NodeInfo) -> Self {
        let (rack, machine) = (info.rack.as_deref(), &*info.machine);
        Self { rack, machine, keeps_copies: info.keeps_copies(), may_have_replica: true }
    }
}

/// What a farm requires of all that it confirms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Durability {
    copies: Spread,
    domain: Option<DomainKind>,
    split: SplitMachines,
}

/// What must be assumed of a farm whose nodes are not known yet.
impl Default for Durability {
    fn default() -> Self {
        let split = SplitMachines::default();
        Self { copies: Spread::two_if(true, true), domain: Some(DomainKind::Rack), split }
    }
}

impl Durability {
    /// The rule for the farm in which `nodes` count.
    pub fn of<'a>(nodes: impl Iterator<Item = FarmNode<'a>> + Clone) -> Self {
        let sites = nodes.clone().map(FarmNode::site);
        let domain = DomainKind::ALL.into_iter().find(|kind| kind.divides(sites.clone()));
        let keepers = nodes.clone().filter(|it| it.keeps_copies).map(FarmNode::site);
        // Without named racks, a machine with no disks only lends its processors to those that have some.
        let needs_two_racks = match nodes.clone().any(|it| it.rack.is_some()) {
            true => domain == Some(DomainKind::Rack),
            false => DomainKind::Rack.divides(keepers.clone()),
        };
        Self {
            copies: Spread::two_if(needs_two_racks, DomainKind::Machine.divides(keepers)),
            domain,
            split: SplitMachines::of(nodes),
        }
    }

    /// The kind of domain of which none may have most of a shard's voters, if the farm has several.
    pub fn domain(&self) -> Option<DomainKind> {
        self.domain
    }

    /// How far apart the copies of an object must be.
    pub fn copies(&self) -> Spread {
        self.copies
    }

    /// The machines whose nodes disagree about their racks.
    pub fn split_machines(&self) -> &SplitMachines {
        &self.split
    }

    /// How far apart copies at `sites` surely are.
    pub fn spread<'a>(&'a self, sites: impl Iterator<Item = Site<'a>> + Clone) -> Spread {
        self.split.spread(sites.map(|it| (it.rack, it.machine)))
    }

    /// Whether copies at `sites` are far enough apart.
    pub fn accepts<'a>(&'a self, sites: impl Iterator<Item = Site<'a>> + Clone) -> bool {
        if self.split.first().is_some() {
            return self.spread(sites).covers(self.copies);
        }
        // The ledger asks this of every receipt, so the usual case allocates nothing.
        let [racks, machines] = DomainKind::ALL.map(|kind| kind.divides(sites.clone()));
        Spread::two_if(racks, machines).covers(self.copies)
    }
}

/// Why a farm cannot keep to the rule, even with every node up and empty.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutFlaw {
    /// All the nodes that may have replicas are in this rack, or on this machine.
    #[error(
        "the shards would be lost with {0}, since `replicas_on` names no node outside it; name one \
         there too, or make the nodes outside it `transient`"
    )]
    Replicas(String),
    /// All the nodes that keep copies are in this rack.
    #[error(
        "all data would be lost with rack {0}, since no node outside it has `disk_bytes`; give one \
         some, or make the nodes outside it `transient`"
    )]
    Disks(String),
    /// This machine's nodes disagree about its rack, so it may be in any that they name.
    #[error("the nodes on machine {0} are not all in one rack; give them the same `rack`")]
    Machine(String),
}

impl LayoutFlaw {
    /// The flaws of the farm in which `nodes` count.
    pub fn all_of(nodes: &[FarmNode]) -> Vec<Self> {
        let rule = Durability::of(nodes.iter().copied());
        let only = |kind: DomainKind, is_able: fn(&FarmNode) -> bool| {
            let mut sites = nodes.iter().copied().filter(is_able).map(FarmNode::site);
            (!kind.divides(sites.clone())).then(|| Some(kind.of(sites.next()?).to_owned()))?
        };
        let replicas = rule.domain.and_then(|kind| only(kind, |it| it.may_have_replica));
        let disks =
            only(DomainKind::Rack, |it| it.keeps_copies).filter(|_| rule.copies.spans_racks());
        let machine = rule.split.first().map(|it| Self::Machine(it.to_owned()));
        // The worst is last.
        [machine, replicas.map(Self::Replicas), disks.map(Self::Disks)]
            .into_iter()
            .flatten()
            .collect()
    }

    /// A flaw of the farm `after` an operator's step, of a kind that it did not have `before`.
    pub fn caused(before: &[FarmNode], after: &[FarmNode]) -> Option<Self> {
        let known = Vec::from_iter(Self::all_of(before).iter().map(std::mem::discriminant));
        Self::all_of(after).into_iter().find(|it| !known.contains(&std::mem::discriminant(it)))
    }
}
