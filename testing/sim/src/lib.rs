//! Runs the real consensus, ledger, shard, worker and net code on simulated time, under faults,
//! and checks the promises. A seed decides everything, so a failure can be replayed.
//!
//! - `machine` is what is faked beneath that code: processes, their clocks, and the network.
//! - `node` wires a node as the real binary does, with `workload`'s guests in place of WebAssembly.
//! - `cluster` runs the nodes, `faults` harms them at random, and `operator` drains and forces them.
//! - `changes` changes a shard's members, and aims faults at each step of that.
//! - `half_working` has the faults that pings do not show, and their deadlines.
//! - `waits` checks that no task waits where it need not.
//! - `late` makes leaders slow, and checks that this costs no attempts.
//! - `relays` runs a farm that uses relays, and aims faults at those.
//! - `commits` checks a run of consensus alone.
//! - `history` is what clients and guests saw, and `check` holds it against the promises.

mod backlog;
mod changes;
mod check;
mod cluster;
mod commits;
mod faults;
mod half_working;
mod history;
mod late;
#[cfg(test)]
mod leaders;
mod node;
mod operator;
mod outages;
mod relays;
mod seeds;
mod tap;
mod waits;
mod workload;

use std::time::Duration;

use kiln_machine as machine;
use kiln_types::Outcome;
use rand::{Rng as _, SeedableRng};

use crate::{
    backlog::Backlog, cluster::SimCluster, faults::Faults, node::Layers, workload::client,
};
pub use crate::{
    history::EventCounts,
    machine::process::now,
    seeds::{Scenario, SeedFailure, run_seeds},
};

type Rng = rand::rngs::SmallRng;

const FAULTS_LAST: Duration = Duration::from_secs(30);
/// How long a healthy cluster has for anything that it must do. Time in which a guest is at work is
/// not counted, since a small cluster can come out of its faults with a long backlog.
const WAIT_LIMIT: Duration = Duration::from_secs(15);
/// Like [`WAIT_LIMIT`], but counting all time.
const TOTAL_WAIT_LIMIT: Duration = Duration::from_secs(90);
/// Replaces [`TOTAL_WAIT_LIMIT`] while the cluster works off its backlog. Only time in which every slot
/// is at work may take it past that.
const BACKLOG_WAIT_LIMIT: Duration = Duration::from_secs(400);

/// How long the jobs of [`run_starving`] have. They take seconds if nothing is in their way.
const STARVING_LIMIT: Duration = Duration::from_secs(400);

/// A run in which every promise held.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passed {
    /// A hash of every byte that crossed the network, and of when it did.
    pub digest: u64,
    /// How much happened.
    pub totals: EventCounts,
}

/// Runs one seed of [`Scenario::Faults`].
fn run(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let cluster = SimCluster::random(&mut rng);
    run_under_faults(cluster, rng, |client, seed, end| client.run_jobs(seed, 0, end))
}

/// Runs one seed of [`Scenario::Restarts`].
fn run_restarts(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let cluster = SimCluster::random(&mut rng);
    run_under_faults(cluster, rng, client::SimClient::run_pipelines)
}

/// Runs one seed of [`Scenario::Rush`].
fn run_rush(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let cluster = SimCluster::with_many_shards(&mut rng);
    let first_job_count = 2 * usize::from(cluster.shape.shard_count);
    run_under_faults(cluster, rng, |client, seed, end| client.run_jobs(seed, first_job_count, end))
}

/// `run_jobs` is given a seed, and the time at which the faults end.
fn run_under_faults<F: Future<Output = ()> + Send + 'static>(
    mut cluster: SimCluster,
    mut rng: Rng,
    run_jobs: impl FnOnce(client::SimClient, u64, Duration) -> F,
) -> Result<Passed, String> {
    cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;

    let calm_at = cluster.now() + FAULTS_LAST;
    let seed = rng.random();
    let jobs = cluster.start_client(|client| run_jobs(client, seed, calm_at));
    let mut faults = Faults::new(rng.random(), calm_at);
    while cluster.now() < calm_at {
        faults.inject_due(&mut cluster);
        cluster.step();
    }
    cluster.heal();
    if let Some(bad_disk) = faults.corrupted {
        let present = cluster.nodes.iter().filter(|it| it.is_used).map(|it| it.machine);
        let (present, old_address) = (Vec::from_iter(present), faults.moved.map(|it| it.1));
        let limits = (WAIT_LIMIT, TOTAL_WAIT_LIMIT);
        operator::finish_replacement(&mut cluster, &present, (bad_disk, old_address), limits)?;
    }
    let (mut backlog, counting) = (Backlog::default(), cluster.start_client(client::count_waiting));
    cluster.run_within(BACKLOG_WAIT_LIMIT, "promise 5: every job finishes", |cluster| {
        backlog.sample(cluster);
        jobs.is_finished()
    })?;
    counting.abort();
    backlog.check()?;
    cluster.run_until("every shard returns to full strength", SimCluster::is_healthy)?;
    // Long enough for the last cancel's deadline for reachable nodes.
    let quiet_at = cluster.now() + Duration::from_secs(3);
    cluster.run_until("every guest stops", |it| it.now() > quiet_at && it.history.all_ended())?;

    cluster.lose_power(Duration::ZERO);
    if cluster.shape.replica_count == 4 {
        cluster.power_off(rng.random_range(0..cluster.nodes.len()), 2 * TOTAL_WAIT_LIMIT);
    }
    cluster.run_client("the cluster recovers from power loss", client::SimClient::audit)?;
    let mut record = cluster.history.lock();
    let mut totals = check::all(&record)?;
    totals.merge(record.take_totals());
    Ok(Passed { digest: cluster.network.digest(), totals })
}

/// Runs one seed of jobs whose tasks can starve each other of slots and memory, while a node dies for good.
/// Every job must succeed.
pub fn run_starving(seed: u64) -> Result<(), String> {
    let mut rng = Rng::seed_from_u64(seed);
    let mut cluster = SimCluster::random(&mut rng);
    cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;
    cluster.run_until("every shard is at full strength", SimCluster::is_healthy)?;
    let (seed, began) = (rng.random(), cluster.now());
    let jobs = cluster.start_client(move |client| client.run_starving_jobs(seed));
    let mut dies_at = Some(began + Duration::from_millis(rng.random_range(1_000..5_000)));
    while !jobs.is_finished() {
        if dies_at.take_if(|at| *at <= cluster.now()).is_some() {
            cluster.kill(rng.random_range(0..cluster.nodes.len()), 2 * STARVING_LIMIT);
        }
        if cluster.now() > began + STARVING_LIMIT {
            return Err(format!("promise 5: a job has not ended after {STARVING_LIMIT:?}"));
        }
        cluster.step();
    }
    tracing::info!("the jobs took {:?}", cluster.now() - began);
    let record = cluster.history.lock();
    let failed = record.joins.iter().find(|it| !matches!(it.outcome, Outcome::Succeeded(_)));
    let failed = failed.map(|join| format!("{} gave {:?}", join.task, join.outcome));
    record.violations.first().cloned().or(failed).map_or(Ok(()), Err)
}
