//! Which nodes the shards are founded on.

use std::collections::BTreeMap;

const REPLICAS: usize = 3;

/// Every node keeps a session with every shard, so shards are added sparingly.
pub fn default_shards(node_count: usize) -> u16 {
    (node_count / 250).clamp(2, 16) as u16
}

/// For each shard, its replicas as indices into `machines`, which names each node's machine.
/// The first of each founds the shard, and so leads it at first.
pub fn replicas(machines: &[&str], shards: u16) -> Vec<Vec<usize>> {
    let mut node_load = vec![0; machines.len()];
    let mut machine_load = BTreeMap::<&str, usize>::new();
    let mut found_shard = |_| {
        let mut chosen = Vec::<usize>::new();
        while let Some(node) = (0..machines.len())
            .filter(|node| chosen.len() < REPLICAS && !chosen.contains(node))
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
    (0..shards).map(&mut found_shard).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replicas_are_spread_over_machines_and_then_over_nodes() {
        assert_eq!(replicas(&["a"], 2), [[0], [0]]);
        assert_eq!(replicas(&["a"; 3], 2), [[0, 1, 2], [1, 2, 0]]);
        assert_eq!(replicas(&["a"; 8], 2), [[0, 1, 2], [3, 4, 5]]);
        assert_eq!(replicas(&["a", "a", "a", "b", "b", "c"], 2), [[0, 3, 5], [1, 4, 5]]);
    }
}
