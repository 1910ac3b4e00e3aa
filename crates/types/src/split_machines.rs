//! Keeps a machine whose nodes disagree about its rack from passing for two racks.
//!
//! Nothing shows which of them is right, so copies are in two racks only if they would be whichever is.

use std::{
    borrow::Borrow,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};

use crate::{FarmNode, Spread};

/// Each machine whose nodes disagree, and the racks that they name. `K` stands for a rack or a machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitMachines<K: Ord = String>(BTreeMap<K, BTreeSet<K>>);

impl SplitMachines {
    /// Those among `nodes`. A farm on one machine may pretend to have several racks.
    pub fn of<'a>(nodes: impl Iterator<Item = FarmNode<'a>> + Clone) -> Self {
        if nodes.clone().all(|it| it.rack.is_none()) {
            return Self::default();
        }
        let mut claims = Vec::from_iter(nodes.map(|it| (it.machine, it.rack)));
        claims.sort_unstable();
        claims.dedup();
        let machines = claims.chunk_by(|a, b| a.0 == b.0);
        let split = machines.filter(|it| (2..claims.len()).contains(&it.len()));
        let racks =
            |all: &[(_, Option<&str>)]| all.iter().flat_map(|it| it.1).map(Into::into).collect();
        Self(split.map(|it| (it[0].0.to_owned(), racks(it))).collect())
    }

    /// The name of one of them.
    pub fn first(&self) -> Option<&str> {
        self.0.keys().next().map(String::as_str)
    }

    /// Whether `machine` may be in either of two racks.
    pub fn is_in_doubt(&self, machine: &str) -> bool {
        self.0.get(machine).is_some_and(|racks| racks.len() > 1)
    }

    /// The same, with a number for each name.
    pub fn numbered<'a>(&'a self, mut number: impl FnMut(&'a str) -> u32) -> SplitMachines<u32> {
        let each = self
            .0
            .iter()
            .map(|(machine, racks)| (number(machine), racks.iter().map(|it| number(it)).collect()));
        SplitMachines(each.collect())
    }
}

impl<K: Ord> SplitMachines<K> {
    /// How far apart `sites` surely are. Each is the rack that a node names, and its machine.
    pub fn spread<'a, Q>(&'a self, sites: impl Iterator<Item = (&'a Q, &'a Q)> + Clone) -> Spread
    where
        K: Borrow<Q>,
        Q: Ord + ?Sized + 'a,
    {
        let spread = Spread::of_keys(sites.clone());
        if self.0.is_empty() {
            return spread;
        }
        let possible = sites.map(|(rack, machine)| match self.0.get(machine) {
            Some(racks) => racks.iter().map(Borrow::borrow).collect(),
            None => BTreeSet::from([rack]),
        });
        match possible.reduce(|a, b| &a & &b) {
            Some(shared) if !shared.is_empty() => spread.in_one_rack(),
            _ => spread,
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Durability, FarmNode, Site};

    /// Whether copies on the nodes `pair` are accepted, given each node's machine and rack.
    fn accepts(nodes: &[(&'static str, Option<&'static str>)], pair: [usize; 2]) -> bool {
        let farm = nodes.iter().map(|&(machine, rack)| FarmNode {
            rack,
            machine,
            keeps_copies: true,
            may_have_replica: true,
        });
        Durability::of(farm).accepts(pair.map(|it| Site::new(nodes[it].1, nodes[it].0)).into_iter())
    }

    #[test]
    fn copies_are_in_two_racks_only_if_they_are_whichever_node_of_a_machine_is_right() {
        let [a, b, c] = ["a", "b", "c"].map(Some);
        let nodes = [("m", a), ("m", b), ("x", a), ("y", b), ("z", c), ("n", None), ("n", a)];
        for pair in [[0, 1], [0, 3], [1, 2], [5, 2], [5, 1]] {
            assert!(!accepts(&nodes, pair), "{pair:?}");
        }
        for pair in [[0, 4], [1, 4], [2, 3], [5, 3]] {
            assert!(accepts(&nodes, pair), "{pair:?}");
        }
        assert!(accepts(&nodes[..2], [0, 1]), "a farm on one machine may pretend");
    }
}
