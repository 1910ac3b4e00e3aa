//! On a healthy farm, no task waits where it need not. There are two invariants:
//!
//! - A task that is within its user's share starts promptly, whatever else is waiting, and nearly always
//!   keeps its slot. On a full farm, a few share one in time slices with another modest user.
//! - No task waits while a slot is idle. One that has begun may wait for as long again as it has run,
//!   since it would lose that work by moving.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use kiln_consensus::ConsensusConfig;
use kiln_types::{AttemptId, JobId, TaskId};
use rand::{Rng as _, SeedableRng};

use crate::{
    Layers, Passed, Rng,
    cluster::{SimCluster, pick, random_shape},
    history::History,
    machine::network::Machine,
    node::SimConfig,
    now,
    workload::{client, guest::SimRunner, studio::Demand},
};

/// Each compile of an everyday job has a slot within this long of its spawn, besides its own fetching.
const EVERYDAY_STARTS_WITHIN: Duration = Duration::from_millis(1_000);
/// Nine in ten of them wait for no longer than this in all, from their spawn to their end.
const USUAL_EVERYDAY_WAIT: Duration = Duration::from_millis(400);
/// The most that a task may wait beside one idle slot. A leader that has no backlog hears of a free slot
/// only with its node's next renewal, which may take a second.
const MAX_WAIT_BESIDE_IDLE_SLOT: Duration = Duration::from_millis(1_500);
const JOBS_END_WITHIN: Duration = Duration::from_secs(120);

/// What the compiles and the machines are doing.
#[derive(Default)]
pub(crate) struct Waits {
    pub everyday_jobs: BTreeSet<JobId>,
    /// The compiles that have been spawned and have not ended.
    open: BTreeMap<TaskId, Compile>,
    /// How many attempts are fetching or computing on each machine.
    busy: BTreeMap<Machine, u32>,
    /// How long each compile of an everyday job has waited.
    everyday_waits: Vec<Duration>,
    /// The longest that one of them has waited to start.
    slowest_start: Option<(Duration, TaskId)>,
}

#[derive(Default)]
struct Compile {
    spawned_at: Duration,
    /// When it was last at work.
    stopped_at: Duration,
    working_count: u32,
    has_started: bool,
    /// The number of the attempt that was last at work, and for how long that one has been in all.
    latest: (u32, Duration),
}

impl Compile {
    fn wait(&self) -> Duration {
        now().saturating_sub(self.spawned_at + self.latest.1)
    }
}

impl Waits {
    pub fn on_spawn(&mut self, task: TaskId) {
        tracing::debug!(%task, "spawned");
        let compile = Compile { spawned_at: now(), stopped_at: now(), ..Compile::default() };
        self.open.entry(task).or_insert(compile);
    }

    pub fn on_start(&mut self, task: TaskId) {
        if let Some(it) = self.open.get_mut(&task).filter(|it| !it.has_started)
            && self.everyday_jobs.contains(&task.job)
        {
            it.has_started = true;
            self.slowest_start = self.slowest_start.max(Some((it.wait(), task)));
        }
    }

    pub fn on_end(&mut self, task: TaskId) {
        if let Some(it) = self.open.remove(&task).filter(|_| self.everyday_jobs.contains(&task.job))
        {
            self.everyday_waits.push(it.wait());
        }
    }

    /// The task that has waited longest since `idle_since`, beyond the work that it would lose by moving.
    fn longest_since(&self, idle_since: Duration) -> Option<(Duration, TaskId)> {
        let waiting = self.open.iter().filter(|(_, it)| it.working_count == 0);
        let excess =
            |it: &Compile| now().saturating_sub(idle_since.max(it.stopped_at + it.latest.1));
        waiting.map(|(&task, it)| (excess(it), task)).max()
    }

    fn check(&mut self, beside_idle: Option<(Duration, TaskId)>) -> Result<(), String> {
        self.everyday_waits.sort();
        let (waits, start) = (&self.everyday_waits, self.slowest_start);
        let usual = waits[waits.len() * 9 / 10];
        tracing::info!(target: "waits", ?usual, longest = ?waits.last(), ?start, ?beside_idle);
        if let Some((wait, task)) = start.filter(|it| it.0 > EVERYDAY_STARTS_WITHIN) {
            return Err(format!("{task} waited {wait:?} to start, though it was within its share"));
        }
        if let Some((wait, task)) = beside_idle.filter(|it| it.0 > MAX_WAIT_BESIDE_IDLE_SLOT) {
            return Err(format!("{task} waited {wait:?} beside an idle slot"));
        }
        match usual <= USUAL_EVERYDAY_WAIT {
            true => Ok(()),
            false => Err(format!("a tenth of the everyday compiles waited {usual:?} or more")),
        }
    }
}

/// An attempt is fetching or computing until this is dropped.
pub(crate) struct Activity {
    history: History,
    machine: Machine,
    attempt: AttemptId,
    began: Duration,
}

impl Activity {
    pub fn begin(host: &SimRunner, attempt: AttemptId) -> Self {
        tracing::debug!(%attempt, host.machine, "at work");
        let waits = &mut host.history.lock().waits;
        *waits.busy.entry(host.machine).or_default() += 1;
        waits.open.entry(attempt.task).and_modify(|it| it.working_count += 1);
        Self { history: host.history.clone(), machine: host.machine, attempt, began: now() }
    }
}

impl Drop for Activity {
    fn drop(&mut self) {
        tracing::debug!(attempt = %self.attempt, self.machine, "stops work");
        let waits = &mut self.history.lock().waits;
        waits.busy.entry(self.machine).and_modify(|count| *count -= 1);
        if let Some(it) = waits.open.get_mut(&self.attempt.task) {
            let before =
                if it.latest.0 == self.attempt.number { it.latest.1 } else { Duration::ZERO };
            it.latest = (self.attempt.number, before + now().saturating_sub(self.began));
            (it.stopped_at, it.working_count) = (now(), it.working_count - 1);
        }
    }
}

/// Runs one seed of [`Scenario::Waits`](crate::Scenario::Waits).
pub(crate) fn run(seed: u64) -> Result<Passed, String> {
    let mut rng = Rng::seed_from_u64(seed);
    let (node_count, slots) = pick(&mut rng, &[(60, 1), (60, 1), (30, 2), (12, 6)]);
    let shape = SimConfig {
        shard_count: 8,
        replica_count: 3,
        slots,
        max_waiting_guests: 1_000,
        consensus: ConsensusConfig::default(),
        ..random_shape(&mut rng, Layers::All, node_count)
    };
    let demand = Demand {
        release_count: rng.random_range(0..=3),
        group_count: rng.random_range(2..=12),
        everyday_gap: Duration::from_millis(pick(&mut rng, &[300, 600])),
    };
    tracing::info!(?demand);
    let mut cluster = SimCluster::new(rng.random(), shape, 0);
    cluster.run_client("the cluster is bootstrapped", client::bootstrap)?;
    cluster.run_until("every shard is at full strength", SimCluster::is_healthy)?;
    cluster.run_for(Duration::from_secs(1));

    let seed = rng.random();
    let jobs = cluster.start_client(|client| client.run_studio(seed, demand));
    let (mut full_at, mut beside_idle) = (vec![now(); node_count], None);
    let began = now();
    cluster.wait((JOBS_END_WITHIN, JOBS_END_WITHIN), "every job finishes", |cluster| {
        let waits = &cluster.history.lock().waits;
        let full = waits.busy.iter().filter(|(_, busy)| **busy >= slots);
        full.for_each(|(&machine, _)| full_at[machine] = now());
        beside_idle = beside_idle.max(full_at.iter().min().and_then(|&it| waits.longest_since(it)));
        jobs.is_finished()
    })?;

    let mut record = cluster.history.lock();
    tracing::info!(target: "waits", slots, took = ?now() - began, attempts = record.received.len());
    record.violations.first().cloned().map_or(Ok(()), Err)?;
    record.waits.check(beside_idle)?;
    let mut totals = record.take_totals();
    totals.add("everyday compiles", record.waits.everyday_waits.len());
    Ok(Passed { digest: cluster.network.digest(), totals })
}
