//! Guests that spawn, join, cancel, publish, sleep and fail. Each attempt's output is its own id,
//! so a zombie's work would show. Each try makes its own choices, and a few guests make others when
//! they are restarted.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_protocol::events::{AttemptReport, Spawn};
use kiln_types::{
    ClockKind, Failure, FailureKind, NodeRef, Outcome, Payload, Publication, Receipt, Spec, TaskId,
};
use kiln_worker::{Attempt, Runner, Stopped};
use rand::{Rng as _, SeedableRng, seq::IndexedRandom};
use tokio::sync::watch;

use super::{Plan, object_holding, pipelines, spec, starving, studio};
use crate::{
    Rng,
    history::{AttemptRun, History, JoinRecord, Step},
    machine::network::Machine,
    now, tap,
};

/// A guest with whims keeps the same one from this attempt on, so that it gets to its end.
const LAST_WHIM: u32 = 4;

#[derive(Clone)]
pub(crate) struct SimRunner {
    pub machine: Machine,
    pub node: NodeRef,
    pub shard_count: u16,
    pub partners: watch::Receiver<kiln_types::Partners>,
    pub history: History,
}

impl Runner for SimRunner {
    fn run(&self, attempt: Attempt) {
        let entrypoint = &attempt.spec().entrypoint;
        if entrypoint.starts_with(studio::PREFIX) {
            self.history.lock().received.insert(attempt.id());
            return drop(tokio::spawn(studio::run(self.clone(), attempt)));
        }
        let is_pipeline = entrypoint.starts_with(pipelines::PREFIX);
        if !(is_pipeline || entrypoint.is_empty()) {
            return drop(tokio::spawn(starving::run(attempt)));
        }
        let plan = Plan::of(&attempt.spec().args);
        let per_attempt_rng = Rng::seed_from_u64(plan.seed ^ u64::from(attempt.id().number) << 32);
        let (host, attempt) = (self.clone(), Arc::new(attempt));
        let mut per_task_rng = Rng::seed_from_u64(plan.seed);
        let whim =
            if per_task_rng.random_bool(0.3) { attempt.id().number.min(LAST_WHIM) } else { 0 };
        let per_try_rng = Rng::seed_from_u64(tap::hash((plan.seed, attempt.try_id().number, whim)));
        self.history.lock().received.insert(attempt.id());
        self.history.lock().present.insert(attempt.id(), self.machine);
        let mut guest = SimGuest {
            host,
            attempt: attempt.clone(),
            plan,
            per_task_rng,
            per_try_rng,
            per_attempt_rng,
            whim,
            open: BTreeSet::new(),
        };
        tokio::spawn(async move {
            let run = async {
                if is_pipeline { pipelines::run(&mut guest).await } else { guest.run().await }
            };
            tokio::select! {
                biased;
                _ = attempt.stopped() => {}
                _ = run => {}
            }
        });
    }
}

pub(super) struct SimGuest {
    pub(super) host: SimRunner,
    pub(super) attempt: Arc<Attempt>,
    pub(super) plan: Plan,
    /// Makes the choices that are the same in every attempt of the task.
    pub(super) per_task_rng: Rng,
    /// Makes the choices that a new try or another whim makes afresh.
    pub(super) per_try_rng: Rng,
    /// Decides how long it works and whether it fails, which differs from one attempt to the next.
    pub(super) per_attempt_rng: Rng,
    /// See [`AttemptRun::whim`].
    pub(super) whim: u32,
    /// The tasks that it has not seen end.
    open: BTreeSet<TaskId>,
}

/// Mostly short. With chance `long`, enough to outlast a lease.
fn some_time(rng: &mut Rng, long: f64) -> Duration {
    let most_ms = match rng.random::<f64>() / long {
        ..0.15 => 14_000,
        ..1.0 => 3_000,
        _ => 300,
    };
    Duration::from_millis(rng.random_range(0..most_ms))
}

impl Drop for SimGuest {
    fn drop(&mut self) {
        self.host.history.lock().present.remove(&self.attempt.id());
        self.host.history.lock().working.remove(&self.attempt.id());
        self.note(|run| run.ended = Some(now()));
    }
}

impl SimGuest {
    async fn run(&mut self) -> Result<(), Stopped> {
        // Fetching the module and the inputs can take long enough for a permit to lapse.
        let setup = some_time(&mut self.per_attempt_rng, 0.2);
        self.attempt.without_slot(self.at_work(tokio::time::sleep(setup))).await?;
        let more = self.time_lost();
        self.attempt.without_slot(self.at_work(tokio::time::sleep(more))).await?;
        self.start().await?;
        for &sibling in &self.attempt.spec().args.tasks {
            self.attempt.watch(sibling);
            self.open.insert(sibling);
        }
        let waves = if self.plan.height > 0 { self.per_task_rng.random_range(1..=2) } else { 0 };
        for _ in 0..waves {
            self.wave().await?;
        }
        if waves == 0 {
            self.join(0).await?;
        }
        // A long replacement gives the attempt that it replaced time to come back.
        let long = if self.attempt.id().number > 1 { 0.6 } else { 0.2 };
        let work = some_time(&mut self.per_attempt_rng, long);
        self.at_work(self.attempt.sleep(work)).await?;
        let more = self.time_lost();
        self.at_work(self.attempt.sleep(more)).await?;
        self.compute().await?;
        self.finish();
        Ok(())
    }

    /// A guest on a faulty node often takes longer, and so is still there when it matters.
    fn time_lost(&mut self) -> Duration {
        let is_faulty = self.host.history.lock().is_faulty(self.host.machine);
        let most_ms = [0, 4_000, 7_000, 20_000][self.per_attempt_rng.random_range(0..4)];
        Duration::from_millis(self.per_attempt_rng.random_range(0..=most_ms) * u64::from(is_faulty))
    }

    pub(super) async fn start(&mut self) -> Result<(), Stopped> {
        let started = self.attempt.start().await?;
        let (id, history) = (self.attempt.id(), &self.host.history);
        tracing::debug!(%id, "started");
        let run = AttemptRun {
            machine: self.host.machine,
            started,
            active: started,
            ended: None,
            try_number: self.attempt.try_id().number,
            retries: self.attempt.spec().options.retries,
            whim: self.whim,
            steps: Vec::new(),
            misled_by: None,
            finished: None,
        };
        if history.lock().runs.insert(id, run).is_some() {
            history.report_violation(format!("promise 2: {id} started twice"));
        }
        history.count(if id.number == 1 { "first attempts" } else { "later attempts" });
        Ok(())
    }

    pub(super) async fn at_work<T>(&self, work: impl Future<Output = T>) -> T {
        self.host.history.lock().working.insert(self.attempt.id());
        let value = work.await;
        self.host.history.lock().working.remove(&self.attempt.id());
        value
    }

    async fn compute(&self) -> Result<(), Stopped> {
        self.attempt.checkpoint().await?;
        self.note(|run| run.active = now());
        Ok(())
    }

    async fn wave(&mut self) -> Result<(), Stopped> {
        let mut children = Vec::new();
        let mut seed = self.per_task_rng.random();
        for _ in 0..self.per_task_rng.random_range(1..=3) {
            let sibling = children.last().copied().filter(|_| self.per_task_rng.random_bool(0.15));
            children.push(self.spawn(self.below(seed), sibling).await?);
            // Some children have the same spec as the last.
            seed =
                if self.per_task_rng.random_bool(0.2) { seed } else { self.per_task_rng.random() };
        }
        if self.per_try_rng.random_bool(0.2) {
            let seed = self.per_try_rng.random();
            children.push(self.spawn(self.below(seed), None).await?);
        }
        if self.per_task_rng.random_bool(0.3) {
            children.push(self.spawn(Plan::common(seed), None).await?);
        }
        if self.per_try_rng.random_bool(0.2) {
            let patience = some_time(&mut self.per_try_rng, 0.3);
            if self.per_try_rng.random() {
                let timer = self.start_timer(patience)?;
                self.collect(None).await?;
                self.stop_timer(timer);
            } else {
                self.collect(Some(patience)).await?;
            }
            let child = *children.choose(&mut self.per_try_rng).expect("a wave has a child");
            self.cancel(child).await?;
        }
        // Now and then a child is left running.
        let left = usize::from(self.per_try_rng.random_bool(0.15));
        self.join(left).await
    }

    fn below(&self, seed: u64) -> Plan {
        Plan { seed, height: self.plan.height - 1 }
    }

    async fn spawn(&mut self, plan: Plan, sibling: Option<TaskId>) -> Result<TaskId, Stopped> {
        self.spawn_spec(spec(plan.args(sibling))).await
    }

    pub(super) async fn spawn_spec(&mut self, spec: Spec) -> Result<TaskId, Stopped> {
        self.compute().await?;
        let (hash, is_cached) = (spec.hash(), spec.options.cache);
        self.attempt.await_room_to_spawn().await?;
        let child = self.attempt.name_child(&spec);
        self.note_step(Step::Spawn(child));
        self.host.history.lock().parents.insert(child, self.attempt.id().task);
        if is_cached {
            self.host.history.lock().cached.insert(child, hash);
        }
        self.attempt.spawn(Spawn::of(child, spec.into()))?;
        self.open.insert(child);
        Ok(child)
    }

    pub(super) async fn cancel(&mut self, child: TaskId) -> Result<(), Stopped> {
        self.note_step(Step::Cancel(child));
        let acknowledged = self.host.history.cancelling(child, Some(self.attempt.id()));
        self.attempt.cancel(child).await.map(|()| acknowledged())
    }

    pub(super) fn start_timer(&mut self, duration: Duration) -> Result<TaskId, Stopped> {
        let due = now() + duration;
        self.note_step(Step::StartTimer(duration));
        let timer = self.attempt.start_timer(duration)?;
        let mut record = self.host.history.lock();
        record.timers.entry(timer).and_modify(|it| *it = due.min(*it)).or_insert(due);
        self.open.insert(timer);
        Ok(timer)
    }

    /// Does nothing if it has heard that the timer has fired.
    pub(super) fn stop_timer(&mut self, timer: TaskId) {
        if self.open.remove(&timer) {
            self.note_step(Step::StopTimer(timer));
            self.attempt.stop_timer(timer);
        }
    }

    pub(super) fn read_clock(&self, clock: ClockKind) -> Duration {
        let time = self.attempt.read_clock(clock, now());
        self.note_step(Step::Read(time));
        time
    }

    async fn join(&mut self, left: usize) -> Result<(), Stopped> {
        while self.open.len() > left {
            self.collect(None).await?;
        }
        Ok(())
    }

    pub(super) async fn collect(
        &mut self,
        limit: Option<Duration>,
    ) -> Result<Vec<(TaskId, Outcome)>, Stopped> {
        self.note_step(Step::Wait(limit));
        let ended = self.attempt.wait(limit).await?;
        self.note_step(Step::Heard(ended.iter().map(|it| it.0).collect()));
        let (history, by) = (&self.host.history, Some(self.attempt.id()));
        for (task, outcome) in ended.clone() {
            let due = history.lock().timers.get(&task).copied();
            match due {
                None => {
                    history.lock().joins.push(JoinRecord { task, outcome, by, published: None })
                }
                Some(due) if due <= now() => history.count("timers heard"),
                Some(due) => history.report_violation(format!("{task} fired before {due:?}")),
            }
            self.open.remove(&task);
        }
        self.compute().await.map(|()| ended)
    }

    fn finish(&mut self) {
        let id = self.attempt.id();
        let outcome = match self.per_attempt_rng.random_bool(0.1) {
            true => Failure::new(FailureKind::Error, id.to_string()).into(),
            false => Outcome::Succeeded(Arc::new(Payload {
                value: id.to_string().into(),
                ..Payload::default()
            })),
        };
        self.finish_with(outcome);
    }

    pub(super) fn finish_with(&mut self, outcome: Outcome) {
        let id = self.attempt.id();
        tracing::debug!(%id, "finished");
        self.note(|run| run.finished = Some(outcome.clone()));
        let object = object_holding(id.to_string());
        let publication = Publication { name: id.task.to_string(), object };
        let published = if self.plan.is_common() { Vec::new() } else { vec![publication] };
        let partner = self.host.partners.borrow().nodes.first().map(|partner| partner.node);
        let receipt = partner.map(|partner| Receipt { holders: vec![self.host.node, partner] });
        let receipts =
            receipt.filter(|_| self.per_attempt_rng.random_bool(0.2)).into_iter().collect();
        self.attempt.done_computing();
        self.attempt.finish(AttemptReport { published, receipts, ..outcome.into() });
    }

    fn note_step(&self, step: Step) {
        self.note(|run| run.steps.push((now(), step)));
    }

    pub(super) fn note(&self, change: impl FnOnce(&mut AttemptRun)) {
        self.host.history.lock().runs.get_mut(&self.attempt.id()).map(change);
    }
}
