//! Tests of where shards are led: spread over the machines, and not by a node that cannot serve them.

use std::{collections::BTreeSet, time::Duration};

use kiln_consensus::ConsensusConfig;
use kiln_types::ShardId;
use rand::SeedableRng;

use crate::{
    Rng,
    cluster::{SimCluster, random_shape},
    faults::Faults,
    machine::network::{Machine, machine_at},
    node::{Layers, SimConfig},
    now,
};

const SECOND: Duration = Duration::from_secs(1);
const FOR_GOOD: Duration = Duration::from_secs(3_600);

/// Each shard has its replicas on the given machines, of which the first leads.
fn farm<const N: usize>(
    node_count: usize,
    shards: &[[Machine; N]],
    has_relays: bool,
) -> SimCluster {
    let shape = SimConfig {
        shard_count: shards.len() as u16,
        replica_count: N,
        relay_above_nodes: if has_relays { 0 } else { u32::MAX },
        consensus: ConsensusConfig { replace_after: FOR_GOOD, ..ConsensusConfig::default() },
        ..random_shape(&mut Rng::seed_from_u64(0), Layers::All, node_count)
    };
    let (mut cluster, shards) = (SimCluster::new(0, shape, 0), shards.to_vec());
    let bootstrapped = cluster.run_client("the cluster is bootstrapped", |client| async move {
        let count = client.leaders.shard_count();
        for (shard, machines) in ShardId::all(count).zip(shards) {
            let members = machines.map(|it| client.nodes[it]);
            kiln_consensus::bootstrap(client.leaders.network(), shard, count, &members)
                .await
                .unwrap();
        }
    });
    bootstrapped.unwrap();
    cluster.run_until("every shard is at full strength", SimCluster::is_healthy).unwrap();
    cluster.run_for(5 * SECOND);
    cluster
}

fn leaders(cluster: &SimCluster) -> Vec<Option<Machine>> {
    let leader = |shard| Some(machine_at(cluster.leader_of(shard)?.leader?));
    ShardId::all(cluster.shape.shard_count).map(leader).collect()
}

fn leading_count(cluster: &SimCluster) -> usize {
    BTreeSet::from_iter(leaders(cluster).into_iter().flatten()).len()
}

/// Waits until this many machines lead, and sees that nothing moves for a while after that.
fn assert_settles_on(cluster: &mut SimCluster, count: usize) {
    let has_settled = |it: &SimCluster| leading_count(it) == count && !leaders(it).contains(&None);
    cluster.wait((90 * SECOND, 90 * SECOND), "the leaders are spread", has_settled).unwrap();
    assert_stay(cluster, 25 * SECOND, |_| {});
}

fn assert_stay(cluster: &mut SimCluster, time: Duration, mut disturb: impl FnMut(&mut SimCluster)) {
    let (before, end) = (leaders(cluster), now() + time);
    while now() < end {
        disturb(cluster);
        cluster.run_for(SECOND / 2);
        let has_moved =
            leaders(cluster).iter().zip(&before).any(|(now, then)| now.is_some() && now != then);
        assert!(!has_moved, "{before:?} became {:?} at {:?}", leaders(cluster), now());
    }
}

fn keep_busy(cluster: &mut SimCluster) {
    for seed in 0..8 {
        cluster.start_client(move |client| client.run_jobs(seed, 1, FOR_GOOD));
    }
    cluster.run_for(2 * SECOND);
}

/// Machine 0 leads two shards, and machine 5 leads none and has a replica of neither.
#[test]
fn eight_shards_spread_over_eight_machines_by_two_moves_and_again_after_each_loss() {
    let shards = [
        [0, 1, 2, 3],
        [1, 2, 3, 4],
        [2, 3, 4, 5],
        [3, 5, 6, 7],
        [4, 5, 6, 1],
        [0, 6, 7, 4],
        [6, 7, 0, 5],
        [7, 0, 1, 2],
    ];
    let mut cluster = farm(8, &shards, false);
    assert_eq!(leading_count(&cluster), 7);
    assert_settles_on(&mut cluster, 8);
    for victim in [0, 5] {
        cluster.kill(victim, FOR_GOOD);
        assert_settles_on(&mut cluster, 7);
        cluster.nodes[victim].idle_until = now();
        assert_settles_on(&mut cluster, 8);
    }
}

#[test]
fn a_leader_with_a_slow_disk_hands_over_and_is_not_given_the_shard_back() {
    let mut cluster = farm(3, &[[0, 1, 2], [1, 2, 0], [2, 0, 1]], false);
    keep_busy(&mut cluster);
    cluster.nodes[0].disk.set_sync_time(SECOND / 5);
    let has_left = |it: &SimCluster| leaders(it)[0].is_some_and(|it| it != 0);
    cluster.run_within(5 * SECOND, "another node leads", has_left).unwrap();
    assert_stay(&mut cluster, 45 * SECOND, |_| {});
}

#[test]
fn no_shard_moves_while_every_machine_is_as_slow_as_the_others() {
    let mut cluster = farm(3, &[[0, 1, 2], [1, 2, 0], [2, 0, 1]], false);
    keep_busy(&mut cluster);
    cluster.nodes.iter().for_each(|it| it.disk.set_sync_time(SECOND / 5));
    let mut rng = Rng::seed_from_u64(0);
    assert_stay(&mut cluster, 60 * SECOND, |cluster| {
        for machine in 0..3 {
            let length_ms = rand::Rng::random_range(&mut rng, 0..450);
            Faults::pause(cluster, machine, Duration::from_millis(length_ms));
        }
    });
}

#[test]
fn a_leader_that_is_cut_off_from_the_workers_behind_relays_hands_over_for_good() {
    let mut cluster = farm(13, &[[0, 1, 2], [1, 2, 3]], true);
    cluster.run_for(15 * SECOND);
    for (from, to) in (4..13).flat_map(|worker| [(1, worker), (worker, 1)]) {
        cluster.network.cut(from, to, now() + FOR_GOOD);
    }
    let has_left = |it: &SimCluster| leaders(it)[1].is_some_and(|it| it != 1);
    cluster.wait((25 * SECOND, 25 * SECOND), "another node leads", has_left).unwrap();
    assert_stay(&mut cluster, 45 * SECOND, |_| {});
}

#[test]
fn no_shard_moves_because_most_workers_have_lost_power() {
    let mut cluster = farm(13, &[[0, 1, 2], [1, 2, 3]], true);
    (4..13).for_each(|worker| cluster.power_off(worker, FOR_GOOD));
    assert_stay(&mut cluster, 45 * SECOND, |_| {});
}
