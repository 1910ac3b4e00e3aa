//! Chooses how many shards and replicas a new cluster has, and which nodes hold them.

use std::collections::{BTreeMap, BTreeSet};

/// A shard of four replicas can restart while one is missing, and a shard of three cannot. But two
/// replicas on one machine are lost together, so the fourth needs a machine of its own.
pub fn default_replicas(machines: &[&str]) -> u8 {
    BTreeSet::from_iter(machines).len().clamp(3, 4) as u8
}

/// Every node keeps a session with every shard, so shards are added sparingly.
pub fn default_shards(node_count: usize) -> u16 {
    (node_count / 250).clamp(2, 16) as u16
}

/// For each shard, its replicas as indices into `machines`, which names each node's machine.
/// The first of each bootstraps the shard, and so leads it at first.
pub fn replicas(machines: &[&str], shards: u16, replica_count: u8) -> Vec<Vec<usize>> {
    let mut node_load = vec![0; machines.len()];
    let mut machine_load = BTreeMap::<&str, usize>::new();
    let mut choose_replicas = |_| {
        let mut chosen = Vec::<usize>::new();
        while let Some(node) = (0..machines.len())
            .filter(|node| chosen.len() < replica_count.into() && !chosen.contains(node))
            .min_by_key(|&node| {
                let beside = chosen.iter().filter(|&&other| machines[other] == machines[node]);
                (beside.count(), node_load[node], machine_load.get(machines[node]).copied())
            })
        {
            // Leading is more work than following.
            node_load[node] += if chosen.is_empty() { 3 } else { 2 };
            *machine_load.entry(machines[node]).or_default() += 1;
            chosen.push(node);
        }
        chosen
    };
    (0..shards).map(&mut choose_replicas).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_are_spread_over_machines_and_then_over_nodes() {
        assert_eq!(replicas(&["a"], 2, 3), [[0], [0]]);
        assert_eq!(replicas(&["a"; 3], 2, 3), [[0, 1, 2], [1, 2, 0]]);
        assert_eq!(replicas(&["a"; 8], 2, 3), [[0, 1, 2], [3, 4, 5]]);
        assert_eq!(replicas(&["a", "a", "a", "b", "b", "c"], 2, 3), [[0, 3, 5], [1, 4, 5]]);
    }

    #[test]
    fn a_shard_has_four_replicas_where_each_can_have_a_machine() {
        assert_eq!(default_replicas(&["a", "a", "b", "b", "c"]), 3);
        assert_eq!(default_replicas(&["a", "b", "c", "d", "e"]), 4);
    }
}
