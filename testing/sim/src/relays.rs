//! A farm that uses relays, although it is small.

use std::{collections::BTreeSet, time::Duration};

use futures::FutureExt;
use kiln_protocol::{GetRoster, RosterView};
use kiln_types::ShardId;
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};

use crate::{
    BACKLOG_WAIT_LIMIT, Passed, Rng, check,
    cluster::{SimCluster, pick, random_shape},
    faults::Faults,
    machine::network::{Machine, machine_at},
    node::{Layers, SimConfig},
    now, run_under_faults,
    workload::client,
};

/// Longer than a lease, and than any deadline of a leader's.
const FAULT_LASTS: Duration = Duration::from_secs(20);
const RELAYS_READY_AFTER: Duration = Duration::from_secs(4);

/// Each is given a relay, and returns the nodes that may be lost for it.
type Harm = fn(&mut SimCluster, &mut Rng, Machine) -> Result<Vec<Machine>, String>;

const HARMS: [(&str, Harm); 10] = [
    ("relays: killed", |cluster, _, relay| {
        cluster.kill(relay, FAULT_LASTS);
        Ok(vec![relay])
    }),
    ("relays: powered off", |cluster, _, relay| {
        cluster.power_off(relay, FAULT_LASTS);
        Ok(vec![relay])
    }),
    ("relays: paused", |cluster, _, relay| {
        Faults::pause(cluster, relay, FAULT_LASTS);
        Ok(vec![relay])
    }),
    ("relays: slow", |cluster, rng, relay| {
        let delay_ms = pick(rng, &[300, 1_000, 2_500]);
        for (from, to) in Faults::links_of(cluster, relay) {
            cluster.network.slow(from, to, delay_ms, now() + FAULT_LASTS);
        }
        Faults::trouble_all(cluster, relay, FAULT_LASTS);
        Ok(vec![relay])
    }),
    ("relays: losing large packets", |cluster, _, relay| {
        for (from, to) in Faults::links_of(cluster, relay) {
            cluster.network.lose_large_packets(from, to, now() + FAULT_LASTS);
        }
        Faults::trouble_all(cluster, relay, FAULT_LASTS);
        Ok(vec![relay])
    }),
    ("relays: cut from the replicas", |cluster, rng, relay| {
        cut_from_replicas(cluster, rng, relay);
        Ok(vec![relay])
    }),
    ("relays: all cut from the replicas", |cluster, rng, _| {
        let relays = relays(cluster)?;
        relays.iter().for_each(|&relay| cut_from_replicas(cluster, rng, relay));
        Ok(relays)
    }),
    ("relays: all paused", |cluster, _, _| {
        let relays = relays(cluster)?;
        relays.iter().for_each(|&relay| Faults::pause(cluster, relay, FAULT_LASTS));
        Ok(relays)
    }),
    ("relays: killed with a leader", |cluster, _, relay| {
        let leader = *cluster.leaders().first().ok_or("nobody leads")?;
        [leader, relay].into_iter().for_each(|it| cluster.kill(it, FAULT_LASTS));
        Ok(vec![leader, relay])
    }),
    ("relays: all behind", |cluster, rng, _| {
        let (relays, delay_ms) = (relays(cluster)?, pick(rng, &[1_000, 2_500, 6_000]));
        for &relay in &relays {
            for (from, to) in Faults::links_of(cluster, relay) {
                cluster.network.slow(from, to, delay_ms, now() + FAULT_LASTS);
            }
            Faults::trouble_all(cluster, relay, FAULT_LASTS);
        }
        Ok(relays)
    }),
];

/// Its first three or four nodes have the replicas, and three of the rest will be relays.
fn farm(rng: &mut Rng) -> SimCluster {
    let node_count = rng.random_range(9..=11);
    let shape = random_shape(rng, Layers::All, node_count);
    SimCluster::new(rng.random(), SimConfig { relay_above_nodes: 0, replica_count: 3, ..shape }, 0)
}

/// Runs one seed of [`Scenario::Relays`](crate::Scenario::Relays).
pub(crate) fn run(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let cluster = farm(&mut rng);
    run_under_faults(cluster, rng, |client, seed, end| client.run_jobs(seed, 0, end))
}

/// Runs one seed of [`Scenario::FailedRelay`](crate::Scenario::FailedRelay).
pub(crate) fn run_failed_relay(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let mut cluster = farm(&mut rng);
    cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;
    cluster.run_until("every shard is at full strength", SimCluster::is_healthy)?;
    cluster.run_for(RELAYS_READY_AFTER);
    let (jobs_seed, jobs_end) = (rng.random(), now() + FAULT_LASTS);
    let jobs = cluster.start_client(move |client| client.run_jobs(jobs_seed, 2, jobs_end));
    cluster.run_for(Duration::from_millis(rng.random_range(5_000..9_000)));

    let (name, harm) = HARMS[seed as usize % HARMS.len()];
    let relay = *relays(&mut cluster)?.choose(&mut rng).ok_or("there is no relay")?;
    tracing::info!("{name}: n{relay}");
    cluster.history.count(name);
    let harmed = BTreeSet::from_iter(harm(&mut cluster, &mut rng, relay)?);
    let end = now() + FAULT_LASTS;
    while now() < end {
        cluster.run_for(Duration::from_millis(500));
        let sick = roster(&mut cluster)?.nodes.into_iter().filter(|it| it.quarantined);
        let sick = BTreeSet::from_iter(sick.map(|it| machine_at(it.info.node.address)));
        let blamed = &(&sick | &cluster.history.lock().lost_machines) - &harmed;
        if !blamed.is_empty() {
            return Err(format!("{name}: {blamed:?} were lost or quarantined by {:?}", now()));
        }
    }

    cluster.heal();
    cluster.run_within(BACKLOG_WAIT_LIMIT, "every job finishes", |_| jobs.is_finished())?;
    cluster.run_for(Duration::from_secs(3));
    cluster.run_until("every guest stops", |it| it.history.all_ended())?;
    cluster.run_client("every task is joined", client::SimClient::audit)?;
    let mut record = cluster.history.lock();
    let mut totals = check::all(&record)?;
    totals.merge(record.take_totals());
    Ok(Passed { digest: cluster.network.digest(), totals })
}

/// One way, or both.
fn cut_from_replicas(cluster: &SimCluster, rng: &mut Rng, relay: Machine) {
    let ways = pick(rng, &[[true, true], [true, false], [false, true]]);
    for replica in cluster.nodes.iter().filter(|it| !it.replicas().is_empty()).map(|it| it.machine)
    {
        let routes = [(relay, replica), (replica, relay)].into_iter().zip(ways).filter(|it| it.1);
        routes.for_each(|((from, to), _)| cluster.network.cut(from, to, now() + FAULT_LASTS));
    }
    Faults::trouble_all(cluster, relay, FAULT_LASTS);
}

fn relays(cluster: &mut SimCluster) -> Result<Vec<Machine>, String> {
    Ok(roster(cluster)?.relays.into_iter().map(machine_at).collect())
}

fn roster(cluster: &mut SimCluster) -> Result<RosterView, String> {
    let asked =
        cluster.start_client(|it| async move { it.call(GetRoster { shard: ShardId(0) }).await });
    cluster.run_until("the roster is read", |_| asked.is_finished())?;
    Ok(asked.now_or_never().and_then(Result::ok).ok_or("the client has failed")?)
}

/// When a farm starts, shard 0's leader may have no room for a node. A tunnel would take over 8 s.
#[test]
fn a_node_that_cannot_dial_shard_0_hears_of_relays_from_another_shard() {
    let mut rng = Rng::seed_from_u64(0);
    let shape = random_shape(&mut rng, Layers::All, 10);
    let shape = SimConfig { relay_above_nodes: 0, replica_count: 3, shard_count: 2, ..shape };
    let mut cluster = SimCluster::new(rng.random(), shape, 0);
    cluster.run_client("the cluster is bootstrapped", client::bootstrap).unwrap();
    cluster.run_for(FAULT_LASTS);
    cluster.run_until("two nodes lead", |it| it.leaders().len() == 2).unwrap();
    let (before, relays) = (roster(&mut cluster).unwrap(), relays(&mut cluster).unwrap());
    let leader = cluster.nodes.iter().find(|it| it.id() == before.leader).unwrap().machine;
    let ordinary = cluster.nodes.iter().filter(|it| it.replicas().is_empty());
    let node = ordinary.map(|it| it.machine).find(|it| !relays.contains(it)).unwrap();

    cluster.network.cut(node, leader, now() + FAULT_LASTS);
    cluster.kill(node, Duration::from_secs(1));
    cluster.run_for(Duration::from_secs(9));
    let nodes = roster(&mut cluster).unwrap().nodes;
    let entry = nodes.iter().find(|it| machine_at(it.info.node.address) == node).unwrap();
    assert!(entry.connected && !entry.quarantined, "{entry:?}");
}

/// How long after `harm` an ordinary node of a farm with relays is quarantined, if it is within [`FAULT_LASTS`].
/// `harm` is given that node, and each other that leads no shard.
#[cfg(test)]
fn time_to_quarantine(seed: u64, harm: fn(&mut SimCluster, Machine, Machine)) -> Option<Duration> {
    let mut cluster = farm(&mut Rng::seed_from_u64(seed));
    cluster.run_client("the cluster is bootstrapped", client::bootstrap).unwrap();
    cluster.run_for(FAULT_LASTS + Duration::from_millis(700 * seed));
    let (relays, leaders) = (relays(&mut cluster).unwrap(), cluster.leaders());
    let ordinary = cluster.nodes.iter().filter(|it| it.replicas().is_empty());
    let node = ordinary.map(|it| it.machine).find(|it| !relays.contains(it)).unwrap();
    let others = (0..cluster.nodes.len()).filter(|it| *it != node && !leaders.contains(it));
    others.for_each(|other| harm(&mut cluster, node, other));
    let began = now();
    while now() < began + FAULT_LASTS {
        let nodes = roster(&mut cluster).unwrap().nodes;
        if let Some(sick) = nodes.iter().find(|it| it.quarantined) {
            assert_eq!(machine_at(sick.info.node.address), node);
            return Some(now() - began);
        }
        cluster.run_for(Duration::from_millis(250));
    }
    None
}

#[test]
fn a_node_that_is_cut_from_its_peers_and_its_relays_is_soon_quarantined() {
    let cut = |cluster: &mut SimCluster, node, other| {
        for (from, to) in [(node, other), (other, node)] {
            cluster.network.cut(from, to, now() + FAULT_LASTS);
        }
    };
    let times = Vec::from_iter((0..6).map(|seed| time_to_quarantine(seed, cut)));
    assert!(times.iter().all(|it| it.is_some_and(|it| it < Duration::from_secs(13))), "{times:?}");
}
