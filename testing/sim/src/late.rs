//! Leaders that are late: each round of their loops waits long for its thread, as on a crowded machine.
//!
//! Lateness may cost time. It must not cost attempts, since placing those again would make the leaders later still.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_consensus::ConsensusConfig;
use kiln_types::TaskId;
use parking_lot::Mutex;
use rand::{Rng as _, SeedableRng};

use crate::{
    Layers, Passed, Rng,
    cluster::{SimCluster, pick, random_shape},
    node::SimConfig,
    now, run_under_faults,
    workload::{client, studio::Demand},
};

const MOST_ATTEMPTS_PER_TASK: f64 = 1.05;
/// Seeds take these in turn. The last is longer than a permit.
const ROUNDS_MS: [u64; 4] = [200, 500, 1_000, 2_000];
/// This is several leases.
const LATE_FOR: Duration = Duration::from_secs(40);
const JOBS_END_WITHIN: Duration = Duration::from_secs(180);

/// How long every leader waits after each round, and until when. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Lateness(Arc<Mutex<(Duration, Duration)>>);

impl Lateness {
    fn set(&self, round: Duration, length: Duration) {
        *self.0.lock() = (round, now() + length);
    }

    pub async fn wait(&self) {
        let (round, until) = *self.0.lock();
        match now() < until {
            true => tokio::time::sleep(round).await,
            false => tokio::task::yield_now().await,
        }
    }
}

fn round_of(seed: u64) -> Duration {
    Duration::from_millis(ROUNDS_MS[seed as usize % ROUNDS_MS.len()])
}

/// Runs one seed of [`Scenario::Late`](crate::Scenario::Late).
pub(crate) fn run(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let (node_count, slots) = pick(&mut rng, &[(40, 1), (30, 2), (20, 6)]);
    let shape = SimConfig {
        shard_count: 8,
        replica_count: 3,
        slots,
        max_waiting_guests: 1_000,
        // The first ten nodes have the replicas, and three of the others will be relays.
        relay_above_nodes: 0,
        consensus: ConsensusConfig::default(),
        ..random_shape(&mut rng, Layers::All, node_count)
    };
    let demand = Demand {
        release_count: rng.random_range(1..=3),
        group_count: rng.random_range(6..=12),
        everyday_gap: Duration::from_millis(pick(&mut rng, &[150, 300])),
    };
    tracing::info!(?demand, round = ?round_of(seed));
    let mut cluster = SimCluster::new(rng.random(), shape, 0);
    cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;
    cluster.run_until("every shard is at full strength", SimCluster::is_healthy)?;
    cluster.run_for(Duration::from_secs(4));

    let (jobs_seed, began) = (rng.random(), now());
    let jobs = cluster.start_client(|client| client.run_studio(jobs_seed, demand));
    // Some attempts are under way when the leaders fall behind.
    cluster.run_for(Duration::from_millis(rng.random_range(0..3_000)));
    cluster.history.lock().longest_round = round_of(seed);
    cluster.shape.lateness.set(round_of(seed), LATE_FOR);
    cluster
        .wait((JOBS_END_WITHIN, JOBS_END_WITHIN), "every job finishes", |_| jobs.is_finished())?;

    let mut record = cluster.history.lock();
    record.violations.first().cloned().map_or(Ok(()), Err)?;
    let tasks = BTreeSet::<TaskId>::from_iter(record.assigned.iter().map(|it| it.0));
    let (attempt_count, task_count) = (record.assigned.len(), tasks.len());
    tracing::info!(target: "late", seed, attempt_count, task_count, took = ?now() - began);
    if attempt_count as f64 > MOST_ATTEMPTS_PER_TASK * task_count as f64 {
        return Err(format!("{task_count} tasks took {attempt_count} attempts, with no fault"));
    }
    if !record.lost_machines.is_empty() {
        return Err(format!("{:?} were given up, with no fault", record.lost_machines));
    }
    let mut totals = record.take_totals();
    totals.add("tasks", task_count);
    totals.add("attempts", attempt_count);
    Ok(Passed { digest: cluster.network.digest(), totals })
}

/// Runs one seed of [`Scenario::LateFaults`](crate::Scenario::LateFaults).
pub(crate) fn run_faults(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let cluster = SimCluster::random(&mut rng);
    let (lateness, round) = (cluster.shape.lateness.clone(), round_of(seed) / 2);
    cluster.history.lock().longest_round = round;
    run_under_faults(cluster, rng, move |client, jobs_seed, end| {
        lateness.set(round, end - now());
        client.run_jobs(jobs_seed, 2, end)
    })
}
