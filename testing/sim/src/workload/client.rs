//! The client: it bootstraps the cluster, keeps it busy, and at the end joins every task once more.

use std::{net::SocketAddr, time::Duration};

use futures::future::join_all;
use kiln_protocol::{Cancel, CancelReply, GetRoster, Join, JoinReply, Leaders, ShardCall, Submit};
use kiln_types::{Caps, JobId, ShardId, TaskId};
use rand::{Rng as _, SeedableRng, seq::IteratorRandom};
use tokio::{task::JoinSet, time::sleep};

use super::{ANY_HANDLE, Plan, pipelines, starving, text_in};
use crate::{
    Layers, Rng,
    history::{History, JoinRecord},
    now,
};

#[derive(Clone)]
pub(crate) struct SimClient {
    pub layers: Layers,
    pub leaders: Leaders,
    /// Where the nodes were at first.
    pub nodes: Vec<SocketAddr>,
    pub replica_count: usize,
    pub history: History,
}

pub(crate) async fn bootstrap(client: SimClient) {
    let shard_count = client.leaders.shard_count();
    for shard in ShardId::all(shard_count) {
        let hosts = client.nodes.iter().copied().cycle().skip(shard.0.into());
        let members: Vec<_> = hosts.take(client.replica_count).collect();
        if let Err(error) =
            kiln_consensus::bootstrap(client.leaders.network(), shard, shard_count, &members).await
        {
            return client.history.report_violation(error.to_string());
        }
        while client.layers == Layers::All
            && client.call(GetRoster { shard }).await.nodes.len() < client.nodes.len()
        {
            sleep(Duration::from_millis(50)).await;
        }
    }
}

pub(crate) async fn count_waiting(client: SimClient) {
    loop {
        let ask = |shard| client.call(GetRoster { shard });
        let views = join_all(ShardId::all(client.leaders.shard_count()).map(ask)).await;
        client.history.lock().tasks_waiting = views.iter().map(|view| view.waiting).sum();
        sleep(Duration::from_millis(100)).await;
    }
}

fn random_submit(rng: &mut Rng) -> Submit {
    Submit {
        job: JobId(rng.random()),
        key: None,
        user: Some(format!("user{}", rng.random_range(0..2))),
        module: ANY_HANDLE,
        entrypoint: String::new(),
        args: Plan { seed: rng.random(), height: rng.random_range(0..=2) }.args(None),
        paths: Vec::new(),
        allow: Caps::all(),
        overrides: Default::default(),
        reuse: rng.random_bool(0.8),
        waited: Default::default(),
        options: Default::default(),
        credential_expires_unix_s: None,
    }
}

impl SimClient {
    pub async fn call<C: ShardCall>(&self, request: C) -> C::Answer {
        loop {
            if let Ok(answer) = self.leaders.call(&request).await {
                return answer;
            }
        }
    }

    /// Submits `first_count` jobs at once and more until `end`, and returns when all have been joined.
    pub async fn run_jobs(self, seed: u64, first_count: usize, end: Duration) {
        let (mut rng, mut jobs) = (Rng::seed_from_u64(seed), JoinSet::new());
        jobs.spawn(self.clone().cancel_during_faults(Rng::from_rng(&mut rng), end));
        for _ in 0..first_count {
            jobs.spawn(self.clone().run_job(Rng::from_rng(&mut rng)));
        }
        while now() < end {
            jobs.spawn(self.clone().run_job(Rng::from_rng(&mut rng)));
            sleep(Duration::from_millis(rng.random_range(0..2500))).await;
        }
        jobs.join_all().await;
    }

    /// Submits releases until `end`, and cancels some of their steps. Returns when all have been joined.
    pub async fn run_pipelines(self, seed: u64, end: Duration) {
        let (mut rng, mut calls) = (Rng::seed_from_u64(seed), JoinSet::new());
        while now() < end {
            let submit =
                Submit { entrypoint: pipelines::RELEASE.into(), ..random_submit(&mut rng) };
            let this = self.clone();
            calls.spawn(async move {
                if let Some(job) = this.submit(submit).await {
                    this.join(job.root()).await;
                }
            });
            sleep(Duration::from_millis(rng.random_range(0..4000))).await;
            let deploy = self.history.lock().deploys.iter().copied().rev().take(4).choose(&mut rng);
            let this = self.clone();
            deploy.map(|task| calls.spawn(async move { this.cancel(task).await }));
        }
        calls.join_all().await;
    }

    /// Submits a few jobs whose tasks can starve each other, and returns when all have been joined.
    pub async fn run_starving_jobs(self, seed: u64) {
        let (mut rng, mut roots) = (Rng::seed_from_u64(seed), Vec::new());
        for _ in 0..rng.random_range(1..=4) {
            let entrypoint = starving::ROOTS[rng.random_range(0..starving::ROOTS.len())].into();
            let submit = Submit { entrypoint, ..random_submit(&mut rng) };
            roots.push(submit.job.root());
            if let Err(error) = self.call(submit).await {
                return self.history.report_violation(format!("a job was refused: {error}"));
            }
        }
        join_all(roots.into_iter().map(|root| self.join(root))).await;
    }

    /// Cancels tasks whose node may not hear of it.
    async fn cancel_during_faults(self, mut rng: Rng, end: Duration) {
        let (mut cancels, most_ms) = (JoinSet::new(), [300, 1000, 8000][rng.random_range(0..3)]);
        while now() < end {
            sleep(Duration::from_millis(rng.random_range(0..most_ms))).await;
            let record = self.history.lock();
            // Half the jobs are left alone, to be finished by zombies.
            let may_cancel = |task: TaskId| {
                task.job.0[15].is_multiple_of(2)
                    && record.cancels.iter().all(|cancel| cancel.task != task)
            };
            let on_faulty_nodes = (record.present.iter()).filter(|&(id, &at)| {
                record.is_faulty(at) && record.lineage(id.task).all(may_cancel)
            });
            let lineage =
                on_faulty_nodes.choose(&mut rng).map(|(attempt, _)| record.lineage(attempt.task));
            if let Some(task) = lineage.and_then(|lineage| lineage.choose(&mut rng)) {
                let this = self.clone();
                cancels.spawn(async move { this.cancel(task).await });
            }
        }
        cancels.join_all().await;
    }

    async fn submit(&self, submit: Submit) -> Option<JobId> {
        let job = submit.job;
        if let Err(error) = self.call(submit).await {
            self.history.report_violation(format!("promise 5: {job} was refused: {error}"));
            return None;
        }
        self.history.lock().jobs.push(job);
        self.history.count("jobs");
        Some(job)
    }

    async fn run_job(self, mut rng: Rng) {
        let Some(job) = self.submit(random_submit(&mut rng)).await else { return };
        let cancel = async {
            if rng.random_bool(0.35) {
                let most_ms = if rng.random() { 500 } else { 5000 };
                sleep(Duration::from_millis(rng.random_range(0..most_ms))).await;
                let inner = self.tasks_of(job).into_iter().choose(&mut rng);
                self.cancel(inner.filter(|_| rng.random()).unwrap_or(job.root())).await;
            }
        };
        futures::join!(self.join(job.root()), cancel);
    }

    /// Including some whose spawn the ledger never accepted.
    fn tasks_of(&self, job: JobId) -> Vec<TaskId> {
        let record = self.history.lock();
        record.parents.keys().copied().filter(|task| task.job == job).chain([job.root()]).collect()
    }

    async fn cancel(&self, task: TaskId) {
        let acknowledged = self.history.cancelling(task, None);
        match self.call(Cancel { task }).await {
            CancelReply::Acknowledged => acknowledged(),
            CancelReply::Unknown if !task.is_root() => {}
            other => self
                .history
                .report_violation(format!("promise 5: cancelling {task} gave {other:?}")),
        }
    }

    async fn join(&self, task: TaskId) {
        let ended = loop {
            match self.call(Join { task }).await {
                JoinReply::Ended(ended) => break ended,
                JoinReply::Pending(_) => {}
                JoinReply::Forbidden => {
                    return self.history.report_violation(format!("{task} is hidden"));
                }
                JoinReply::Unknown if !self.is_known(task) => return,
                JoinReply::Unknown | JoinReply::Gone(_) => {
                    return self.history.report_violation(format!("promise 5: {task} is lost"));
                }
            }
        };
        let names = ended.published.iter().map(|(name, object)| (name.clone(), text_in(object)));
        let published = task.is_root().then(|| names.collect());
        self.history.lock().joins.push(JoinRecord {
            task,
            outcome: ended.outcome,
            by: None,
            published,
        });
    }

    /// Whether anything has shown that the ledger accepted the task.
    fn is_known(&self, task: TaskId) -> bool {
        let record = self.history.lock();
        task.is_root()
            || record.runs.keys().any(|attempt| attempt.task == task)
            || record.joins.iter().any(|join| join.task == task)
    }

    pub async fn audit(self) {
        let jobs = self.history.lock().jobs.clone();
        for job in jobs {
            join_all(self.tasks_of(job).into_iter().map(|task| self.join(task))).await;
        }
    }
}
