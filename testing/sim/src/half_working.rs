//! Faults that leave pings and leases working. Each has a deadline, and lasts to the end of its run.

use std::time::Duration;

use futures::FutureExt;
use kiln_protocol::{GetRoster, RosterEntry};
use kiln_types::ShardId;
use rand::{Rng as _, SeedableRng};

use crate::{
    BACKLOG_WAIT_LIMIT, Passed, Rng, check,
    cluster::{SimCluster, pick},
    faults::Faults,
    machine::network::{Machine, machine_at},
    now,
    workload::client,
};

const SHARD: ShardId = ShardId(0);
const REPLACED_WITHIN: Duration = Duration::from_secs(10);
const QUARANTINED_WITHIN: Duration = Duration::from_secs(15);
/// Long enough for leaders to try several times to even their shards out.
const WATCHED_FOR: Duration = Duration::from_secs(45);
const FOR_GOOD: Duration = Duration::from_secs(3_600);

type Case = fn(&mut SimCluster, &mut Rng) -> Result<(), String>;

const CASES: [(&str, Case); 6] = [
    ("half working: a leader loses large packets", leader_loses_large_packets),
    ("half working: a leader cannot be dialled", leader_cannot_be_dialled),
    ("half working: a worker loses large packets", worker_loses_large_packets),
    ("half working: nobody can be dialled", nobody_can_be_dialled),
    ("half working: narrow links", narrow_links),
    ("half working: overload", overload),
];

/// Runs one seed of [`Scenario::HalfWorking`](crate::Scenario::HalfWorking).
pub(crate) fn run(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let mut cluster = SimCluster::random(&mut rng);
    cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;
    cluster.run_until("every shard is at full strength", SimCluster::is_healthy)?;
    let (jobs_seed, jobs_end) = (rng.random(), now() + Duration::from_secs(25));
    let jobs = cluster.start_client(move |client| client.run_jobs(jobs_seed, 2, jobs_end));
    cluster.run_for(Duration::from_millis(rng.random_range(5_000..9_000)));

    let (name, case) = CASES[seed as usize % CASES.len()];
    cluster.history.count(name);
    case(&mut cluster, &mut rng).map_err(|why| format!("{name}: {why}"))?;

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

fn leader_loses_large_packets(cluster: &mut SimCluster, rng: &mut Rng) -> Result<(), String> {
    let (victim, _) = leader(cluster).ok_or("nobody leads")?;
    lose_large_packets(cluster, victim, rng);
    is_replaced_for_good(cluster, victim)
}

fn leader_cannot_be_dialled(cluster: &mut SimCluster, _: &mut Rng) -> Result<(), String> {
    let (victim, _) = leader(cluster).ok_or("nobody leads")?;
    Faults::drop_new_connections(cluster, victim, FOR_GOOD);
    is_replaced_for_good(cluster, victim)
}

fn worker_loses_large_packets(cluster: &mut SimCluster, rng: &mut Rng) -> Result<(), String> {
    let leaders = cluster.leaders();
    let victim = (0..cluster.nodes.len()).rfind(|it| !leaders.contains(it)).ok_or("all lead")?;
    lose_large_packets(cluster, victim, rng);
    let began = now();
    while now() < began + QUARANTINED_WITHIN {
        match &quarantined(cluster)?[..] {
            [] => {}
            [it] if machine_at(it.info.node.address) != victim => return Err(format!("{it:?}")),
            [it] if it.running > 0 => {}
            [_] => {
                tracing::info!(target: "took", "emptied after {:?}", now() - began);
                return Ok(());
            }
            several => return Err(format!("{several:?}")),
        }
        cluster.run_for(Duration::from_millis(100));
    }
    Err(format!("n{victim} was not quarantined and emptied in time"))
}

/// No successor would do better.
fn nobody_can_be_dialled(cluster: &mut SimCluster, _: &mut Rng) -> Result<(), String> {
    let before = leader(cluster);
    (0..cluster.nodes.len()).for_each(|it| Faults::drop_new_connections(cluster, it, FOR_GOOD));
    cluster.run_for(WATCHED_FOR);
    (leader(cluster) == before).then_some(()).ok_or("the shard changed hands".into())
}

/// They carry 1 Mbit/s, or a quarter of that.
fn narrow_links(cluster: &mut SimCluster, rng: &mut Rng) -> Result<(), String> {
    let (victim, _) = leader(cluster).ok_or("nobody leads")?;
    let time_per_kib = Duration::from_millis(pick(rng, &[8, 32]));
    for (from, to) in Faults::links_of(cluster, victim) {
        cluster.network.narrow(from, to, time_per_kib, now() + FOR_GOOD);
    }
    Faults::trouble_all(cluster, victim, FOR_GOOD);
    raises_no_alarm(cluster, |_| {})
}

/// Every node keeps waiting for a processor, for less time than an election needs.
fn overload(cluster: &mut SimCluster, rng: &mut Rng) -> Result<(), String> {
    raises_no_alarm(cluster, |cluster| {
        for machine in 0..cluster.nodes.len() {
            Faults::pause(cluster, machine, Duration::from_millis(rng.random_range(0..450)));
        }
    })
}

fn lose_large_packets(cluster: &SimCluster, victim: Machine, rng: &mut Rng) {
    let [sent, received] = pick(rng, &[[true, true], [true, false], [false, true]]);
    for (from, to) in Faults::links_of(cluster, victim) {
        if sent && from == victim || received && to == victim {
            cluster.network.lose_large_packets(from, to, now() + FOR_GOOD);
        }
    }
    Faults::trouble_all(cluster, victim, FOR_GOOD);
}

fn is_replaced_for_good(cluster: &mut SimCluster, victim: Machine) -> Result<(), String> {
    let began = now();
    let is_replaced = |it: &SimCluster| leader(it).is_some_and(|(machine, _)| machine != victim);
    cluster.run_within(REPLACED_WITHIN, "another node leads", is_replaced)?;
    tracing::info!(target: "took", "replaced after {:?}", now() - began);
    while now() < began + WATCHED_FOR {
        cluster.run_for(Duration::from_millis(100));
        if leader(cluster).is_some_and(|(machine, _)| machine == victim) {
            return Err(format!("n{victim} leads again at {:?}", now()));
        }
    }
    Ok(())
}

/// A leader whose own tasks run slowly hands over by design, but only the first may, and only for that.
fn raises_no_alarm(
    cluster: &mut SimCluster,
    mut disturb: impl FnMut(&mut SimCluster),
) -> Result<(), String> {
    let (first, end) = (leader(cluster), now() + WATCHED_FOR);
    let mut expected = first;
    while now() < end {
        let may_be_slow = expected == first && !cluster.history.all_ended();
        disturb(cluster);
        cluster.run_for(Duration::from_millis(500));
        let (sick, leader) = (quarantined(cluster)?, leader(cluster));
        if leader != expected && may_be_slow {
            cluster.history.count("half working: slow leaders replaced");
            expected = leader;
        }
        if !sick.is_empty() || leader != expected {
            return Err(format!("at {:?}, {leader:?} leads and {sick:?} are quarantined", now()));
        }
    }
    Ok(())
}

/// Its machine and its term.
fn leader(cluster: &SimCluster) -> Option<(Machine, u64)> {
    cluster.leader_of(SHARD).and_then(|it| Some((machine_at(it.leader?), it.term)))
}

fn quarantined(cluster: &mut SimCluster) -> Result<Vec<RosterEntry>, String> {
    let asked = cluster.start_client(|it| async move { it.call(GetRoster { shard: SHARD }).await });
    cluster.run_until("the roster is read", |_| asked.is_finished())?;
    let roster = asked.now_or_never().and_then(Result::ok).ok_or("the client has failed")?;
    Ok(roster.nodes.into_iter().filter(|it| it.quarantined).collect())
}

/// Those that are expected to fail show open bugs, which `docs/known-issues.md` describes.
#[cfg(test)]
mod tests {
    use super::*;
    use crate::{cluster::random_shape, node::Layers};

    /// Four nodes with one shard, and its leader.
    fn start(replica_count: usize) -> (SimCluster, Machine) {
        let mut shape = random_shape(&mut Rng::seed_from_u64(0), Layers::All, 4);
        (shape.shard_count, shape.replica_count) = (1, replica_count);
        let mut cluster = SimCluster::new(0, shape, 0);
        cluster.run_client("the cluster is bootstrapped", client::bootstrap).unwrap();
        cluster.run_until("the shard is at full strength", SimCluster::is_healthy).unwrap();
        cluster.run_for(Duration::from_secs(5));
        let (victim, _) = leader(&cluster).unwrap();
        (cluster, victim)
    }

    fn assert_replaced(mut cluster: SimCluster, victim: Machine) {
        cluster.run_for(WATCHED_FOR);
        assert_ne!(leader(&cluster).unwrap().0, victim, "it still leads");
    }

    #[test]
    fn a_follower_that_loses_large_packets_loses_its_replica() {
        let (mut cluster, leader) = start(3);
        let (victim, wait) =
            ((leader + 1) % 3, cluster.shape.consensus.replace_after + WATCHED_FOR);
        for (from, to) in Faults::links_of(&cluster, victim).into_iter().filter(|it| it.1 == victim)
        {
            cluster.network.lose_large_packets(from, to, now() + FOR_GOOD);
        }
        cluster.start_client(move |client| client.run_jobs(0, 0, now() + wait));
        // Each entry is small, so it must fall behind to be sent a large append.
        cluster.nodes[victim].idle_until = now() + Duration::from_secs(8);
        cluster.run_for(wait);
        let members = cluster.leader_of(SHARD).unwrap().members;
        let voters =
            Vec::from_iter(members.iter().filter(|it| it.voter).map(|it| machine_at(it.address)));
        assert!(voters.len() == 3 && !voters.contains(&victim), "{voters:?}");
    }

    #[test]
    fn a_leader_that_is_paused_briefly_and_often_is_replaced() {
        let (mut cluster, victim) = start(3);
        let end = now() + WATCHED_FOR;
        cluster.start_client(move |client| client.run_jobs(0, 2, end));
        for _ in 0..200 {
            cluster.nodes[victim].idle_until = now() + Duration::from_millis(150);
            cluster.run_for(Duration::from_millis(300));
        }
        assert_ne!(leader(&cluster).unwrap().0, victim, "it still leads");
    }

    #[test]
    #[should_panic = "it still leads"]
    fn a_leader_that_only_clients_cannot_dial_is_replaced() {
        let (cluster, victim) = start(3);
        cluster.network.drop_dials(cluster.nodes.len(), victim, now() + FOR_GOOD);
        assert_replaced(cluster, victim);
    }

    #[test]
    #[should_panic = "it still leads"]
    fn a_leader_that_cannot_be_dialled_is_replaced_while_another_of_four_replicas_is_dead() {
        let (mut cluster, victim) = start(4);
        cluster.kill((victim + 1) % 4, FOR_GOOD);
        Faults::drop_new_connections(&cluster, victim, FOR_GOOD);
        assert_replaced(cluster, victim);
    }
}
