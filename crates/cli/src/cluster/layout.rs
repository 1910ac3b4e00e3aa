//! Chooses how many shards and replicas a new cluster has, and which nodes hold them.

use std::collections::{BTreeMap, BTreeSet};

use kiln_node::NodeConfig;
use kiln_types::{DomainKind, FarmNode, Leading, Site, moves_to_even_out};

/// A shard of four replicas can restart while one is missing, and a shard of three cannot. But two
/// replicas in one rack are lost together, so the fourth needs a rack of its own, or a machine if
/// there is only one rack.
pub fn default_replicas(sites: &[Site]) -> u8 {
    let racks = BTreeSet::from_iter(sites.iter().map(|it| it.rack)).len();
    let machines = BTreeSet::from_iter(sites.iter().map(|it| it.machine)).len();
    (if racks > 1 { racks } else { machines }).clamp(3, 4) as u8
}

/// What the rule of durability knows of a node that has yet to start, unless it is transient.
pub fn in_farm<'a>(node: &'a NodeConfig, replicas_on: &BTreeSet<String>) -> Option<FarmNode<'a>> {
    (!node.transient).then(|| FarmNode {
        rack: node.rack.as_deref(),
        machine: &node.machine,
        keeps_copies: node.disk_bytes > 0,
        may_have_replica: replicas_on.is_empty() || replicas_on.contains(&node.name),
    })
}

/// The two racks of a farm that has just two, or else its two machines.
pub fn two_domains<'a>(sites: &[Site<'a>]) -> Option<[&'a str; 2]> {
    let kind = DomainKind::dividing(sites)?;
    Vec::from_iter(BTreeSet::from_iter(sites.iter().map(|&it| kind.of(it)))).try_into().ok()
}

/// What it costs to have only those two. `loses_nothing` says whether both have all the data.
pub fn cost_of_two([one, other]: [&str; 2], loses_nothing: bool) -> String {
    format!(
        "the shards stop if either {one} or {other} is lost, until it is back or you run \
         `kiln cluster force-recover`{}. With a third rack or machine, they carry on",
        if loses_nothing { "; that loses nothing" } else { "" }
    )
}

/// The number of replicas nearest to `wanted` of which no rack or machine need have a majority.
/// Two racks cannot share three, so they have four if they can.
pub fn spreadable_count(sites: &[Site], wanted: u8) -> u8 {
    let Some(kind) = DomainKind::dividing(sites) else { return wanted };
    let mut sizes = BTreeMap::<_, usize>::new();
    sites.iter().for_each(|&it| *sizes.entry(kind.of(it)).or_default() += 1);
    let fits = |&count: &u8| {
        let most_in_one = usize::from(count / 2);
        sizes.values().map(|&it| it.min(most_in_one)).sum::<usize>() >= count.into()
    };
    [wanted].into_iter().chain((2..=wanted.max(4)).rev()).find(fits).unwrap_or(2)
}

/// Enough for a cluster that stays small, as one does that cannot outgrow its machine.
pub const FEW_SHARDS: u16 = 2;
/// A farm can never have more shards than it begins with, and these are enough for 10,000 nodes.
/// `journal/growth.md` has what they cost while it is small.
pub const GROWTH_SHARDS: u16 = 8;
/// With less, a node that has a replica of each of those has no room for one user's whole ledger.
const GROWTH_DISK_BYTES: u64 = 20 << 30;

/// The fewest shards for a farm whose nodes have this much disk.
pub fn least_shards(disk_bytes: u64) -> u16 {
    if disk_bytes >= GROWTH_DISK_BYTES { GROWTH_SHARDS } else { FEW_SHARDS }
}

/// Every node keeps a session with every shard, so shards are added sparingly. On 6,000 nodes, 16 kept changing leaders.
pub fn default_shards(node_count: usize, least: u16) -> u16 {
    (node_count / 250).clamp(least.into(), GROWTH_SHARDS.into()) as u16
}

/// For each shard, its replicas as indices into `sites`, which has each node's.
/// The first of each bootstraps the shard, and so leads it at first.
pub fn replicas(sites: &[Site], shards: u16, replica_count: u8) -> Vec<Vec<usize>> {
    let mut node_load = vec![0; sites.len()];
    let mut machine_load = BTreeMap::<&str, usize>::new();
    let mut choose_replicas = |_| {
        let (mut chosen, mut taken) = (Vec::<usize>::new(), Vec::new());
        while let Some(node) = (0..sites.len())
            .filter(|node| chosen.len() < replica_count.into() && !chosen.contains(node))
            .min_by_key(|&node| {
                let site = sites[node];
                (site.crowding(&taken), node_load[node], machine_load.get(site.machine).copied())
            })
        {
            // Leading is more work than following.
            let load = if chosen.is_empty() { 3 } else { 2 };
            node_load[node] += load;
            *machine_load.entry(sites[node].machine).or_default() += load;
            taken.push(sites[node]);
            chosen.push(node);
        }
        chosen
    };
    let mut replicas = Vec::from_iter((0..shards).map(&mut choose_replicas));
    spread_leaders(sites, &mut replicas);
    replicas
}

/// Changes which replica of each shard comes first, until the machines lead as evenly as they can.
fn spread_leaders(sites: &[Site], replicas: &mut [Vec<usize>]) {
    let leading = |nodes: &Vec<usize>| {
        let replicas = Vec::from_iter(nodes.iter().map(|&node| sites[node].machine));
        Some(Leading { leader: replicas.first()?, replicas })
    };
    while let Some(&(shard, machine)) =
        moves_to_even_out(&Vec::from_iter(replicas.iter().map_while(leading))).first()
    {
        replicas[shard].sort_by_key(|&node| sites[node].machine != machine);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on<const N: usize>(machines: [&str; N]) -> [Site<'_>; N] {
        machines.map(|it| Site::new(it.split_once('/').map(|it| it.0), it))
    }

    #[test]
    fn no_farm_gets_more_shards_by_default_than_were_stable_on_six_thousand_nodes() {
        let counts = [3, 1_000, 2_000, 6_000].map(|nodes| default_shards(nodes, FEW_SHARDS));
        assert_eq!(counts, [2, 4, 8, 8]);
    }

    #[test]
    fn no_rack_or_machine_is_planned_a_majority() {
        assert_eq!(spreadable_count(&on(["a"; 3]), 3), 3);
        assert_eq!(spreadable_count(&on(["a", "a", "b"]), 3), 2);
        assert_eq!(spreadable_count(&on(["a/1", "a/1", "a/2", "a/2"]), 3), 4);
        assert_eq!(spreadable_count(&on(["a/1", "a/2", "a/3", "a/4", "b/5", "c/6"]), 5), 4);
        let sites = on(["a/1", "a/2", "a/3", "b/4", "b/5"]);
        assert_eq!(replicas(&sites, 1, spreadable_count(&sites, 3)), [[0, 3, 1, 4]]);
    }

    #[test]
    fn no_rack_of_three_has_two_replicas_of_a_shard() {
        let sites = on(["a/1", "a/2", "a/3", "b/1", "b/2", "c/1"]);
        assert_eq!(replicas(&sites, 2, default_replicas(&sites)), [[0, 3, 5], [1, 4, 5]]);
    }

    #[test]
    fn replicas_are_spread_over_machines_and_then_over_nodes() {
        assert_eq!(replicas(&on(["a"]), 2, 3), [[0], [0]]);
        assert_eq!(replicas(&on(["a"; 3]), 2, 3), [[0, 1, 2], [1, 2, 0]]);
        assert_eq!(replicas(&on(["a"; 8]), 2, 3), [[0, 1, 2], [3, 4, 5]]);
        assert_eq!(replicas(&on(["a", "a", "a", "b", "b", "c"]), 2, 3), [[0, 3, 5], [4, 1, 5]]);
    }

    #[test]
    fn the_first_leaders_are_on_different_machines() {
        let sites = on(["a", "a", "b", "b", "c", "c", "d", "d"]);
        let [first, second] = [0, 1].map(|shard| sites[replicas(&sites, 2, 4)[shard][0]].machine);
        assert_ne!(first, second);
    }

    #[test]
    fn eight_machines_each_lead_one_of_eight_shards() {
        let machines = ["a", "b", "c", "d", "e", "f", "g", "h"];
        for (nodes_each, rack_count) in
            [1, 2, 3, 4].into_iter().flat_map(|it| [0, 3, 4, 5, 8].map(|racks| (it, racks)))
        {
            let site = |index: usize| {
                Site::new((rack_count > 0).then(|| machines[index % rack_count]), machines[index])
            };
            let sites = Vec::from_iter((0..8 * nodes_each).map(|node| site(node / nodes_each)));
            let replicas = replicas(&sites, 8, default_replicas(&sites));
            let leaders = BTreeSet::from_iter(replicas.iter().map(|it| sites[it[0]].machine));
            assert_eq!(
                leaders.len(),
                8,
                "{nodes_each} nodes each, {rack_count} racks: {replicas:?}"
            );
        }
    }

    #[test]
    fn a_shard_has_four_replicas_where_each_can_have_a_machine() {
        assert_eq!(default_replicas(&on(["a", "a", "b", "b", "c"])), 3);
        assert_eq!(default_replicas(&on(["a", "b", "c", "d", "e"])), 4);
    }
}
