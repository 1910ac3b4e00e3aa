//! Guests whose results differ from run to run, and which check that they see only what a run without
//! restarts could show them.
//!
//! A release has branches that make equal calls, a timeout after which it cancels some children, siblings
//! that hold a cancelled one's handle, and a step whose argument is the time. Some releases then fail, and may be
//! retried. Each result says when its task began and ended.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::FutureExt;
use kiln_types::{ClockKind, Failure, FailureKind, Outcome, Payload, Spec, TaskId};
use kiln_worker::Stopped;
use rand::Rng as _;
use serde::{Deserialize, Serialize};

use super::{Plan, guest::SimGuest, spec};
use crate::now;

pub(crate) const PREFIX: &str = "pipelines::";
pub(crate) const RELEASE: &str = "pipelines::release";
const NAP: &str = "pipelines::nap";
const STAMP: &str = "pipelines::stamp";
const UPLOAD: &str = "pipelines::upload";
const DEPLOY: &str = "pipelines::deploy";
const WITNESS: &str = "pipelines::witness";
const WORKER: &str = "pipelines::worker";
/// All stamps have the same arguments.
const STAMP_PLAN: Plan = Plan { seed: u64::MAX, height: 0 };

#[derive(Serialize, Deserialize)]
struct Report {
    attempt: String,
    began: Duration,
    ended: Duration,
    /// The outcome of the task that it was given, if it joined that.
    joined: Option<Outcome>,
}

fn report_in(outcome: &Outcome) -> Option<Report> {
    let Outcome::Succeeded(result) = outcome else { return None };
    postcard::from_bytes(&result.value).ok()
}

pub(super) async fn run(guest: &mut SimGuest) -> Result<(), Stopped> {
    guest.start().await?;
    let attempt = guest.attempt.clone();
    let (began, mut joined) = (guest.read_clock(ClockKind::Wall), None);
    match attempt.spec().entrypoint.as_str() {
        RELEASE => {
            Release::new(guest, began).run().await?;
            if guest.per_try_rng.random_bool(0.3) {
                guest
                    .finish_with(Failure::new(FailureKind::Error, attempt.id().to_string()).into());
                return Ok(());
            }
        }
        WITNESS => {
            attempt.watch(attempt.spec().args.tasks[0]);
            joined = guest.collect(None).await?.pop().map(|it| it.1);
        }
        WORKER => loop {
            guest.collect(Some(Duration::from_millis(300))).await?;
        },
        NAP | DEPLOY => {
            let time = Duration::from_millis(guest.per_attempt_rng.random_range(1..4_000));
            guest.at_work(attempt.wait(Some(time))).await?;
        }
        _ => {}
    }
    let report = Report { attempt: attempt.id().to_string(), began, ended: now(), joined };
    let value = postcard::to_stdvec(&report).expect("plain data always encodes").into();
    guest.finish_with(Outcome::Succeeded(Arc::new(Payload { value, ..Payload::default() })));
    Ok(())
}

struct Release<'a> {
    guest: &'a mut SimGuest,
    /// The latest time that it has read, or found in a result.
    known: Duration,
    /// Each child's entrypoint, and what `known` was at its spawn.
    children: BTreeMap<TaskId, (&'static str, Duration)>,
    outcomes: BTreeMap<TaskId, Outcome>,
    /// When the nap that each stamp follows ended.
    napped_until: BTreeMap<TaskId, Duration>,
    /// The longest time for which any child has run.
    longest: Duration,
}

impl<'a> Release<'a> {
    fn new(guest: &'a mut SimGuest, known: Duration) -> Self {
        let (children, outcomes, napped_until, longest) = Default::default();
        Self { guest, known, children, outcomes, napped_until, longest }
    }

    async fn run(mut self) -> Result<(), Stopped> {
        self.guest.read_clock(ClockKind::Processor);
        let helper = self.spawn(NAP, None, None).await?;
        let witness = self.spawn(WITNESS, Some(helper), None).await?;
        let worker = self.spawn(WORKER, Some(helper), None).await?;
        let stage = if self.guest.plan.height > 0 { RELEASE } else { NAP };
        let stage = self.spawn(stage, None, None).await?;
        let time = self.known + Duration::from_secs(self.guest.whim.into());
        let deploy = self.spawn(DEPLOY, None, Some(time)).await?;
        self.guest.host.history.lock().deploys.push(deploy);
        for _ in 0..3 {
            self.spawn(NAP, None, None).await?;
        }
        let patience = Duration::from_millis(self.guest.per_task_rng.random_range(1..3_000));
        match self.guest.per_task_rng.random() {
            true => self.follow_branches_until_timer(patience).await?,
            false => self.follow_branches_for(patience).await?,
        }
        self.guest.cancel(helper).await?;
        self.guest.cancel(stage).await?;
        while self.children.keys().any(|it| *it != worker && !self.outcomes.contains_key(it)) {
            self.follow_branches(None).await?;
        }
        self.guest.cancel(worker).await?;
        self.spawn(NAP, None, None).await?;
        while self.outcomes.len() < self.children.len() {
            self.follow_branches(None).await?;
        }
        let joined = report_in(&self.outcomes[&witness]).and_then(|it| it.joined);
        let do_joins_agree = joined.is_none_or(|it| it == self.outcomes[&helper]);
        self.check(do_joins_agree, "a sibling's join differ from its own");
        let took = self.guest.read_clock(ClockKind::Monotonic);
        self.check(
            took + self.most_lost() >= self.longest,
            "a child take longer than it did itself",
        );
        self.check(took <= now() - self.first_start(), "more time pass than has passed");
        Ok(())
    }

    /// A restart loses only the time that its shard's new leaders did not see pass.
    fn most_lost(&self) -> Duration {
        let (host, began) = (&self.guest.host, self.first_start());
        let (id, record) = (self.guest.attempt.id(), host.history.lock());
        match record.runs[&id].started == began {
            true => Duration::ZERO,
            false => record.outages.most_lost_since(id.task.job.shard(host.shard_count), began),
        }
    }

    /// When the first attempt of its try started.
    fn first_start(&self) -> Duration {
        let (record, of) = (self.guest.host.history.lock(), self.guest.attempt.try_id());
        let runs = record.runs.iter().filter(|it| it.0.task == of.task);
        let starts = runs.filter(|it| it.1.try_number == of.number).map(|it| it.1.started);
        starts.min().expect("this attempt has started")
    }

    async fn follow_branches_until_timer(&mut self, time: Duration) -> Result<(), Stopped> {
        let began = self.guest.read_clock(ClockKind::Monotonic);
        let timer = self.guest.start_timer(time)?;
        while !self.outcomes.contains_key(&timer) {
            self.follow_branches(None).await?;
        }
        self.outcomes.remove(&timer);
        let waited = self.guest.read_clock(ClockKind::Monotonic).saturating_sub(began);
        self.check(waited >= time, "a timer fire early by its own clock");
        Ok(())
    }

    async fn follow_branches_for(&mut self, time: Duration) -> Result<(), Stopped> {
        let monotonic = |it: &Self| it.guest.read_clock(ClockKind::Monotonic);
        let deadline = monotonic(self) + time;
        while let Some(left) = deadline.checked_sub(monotonic(self)).filter(|it| !it.is_zero()) {
            self.check(left <= time, "its monotonic clock go back");
            self.follow_branches(Some(left)).await?;
        }
        Ok(())
    }

    /// Each nap is followed by a stamp, and each stamp by its upload.
    async fn follow_branches(&mut self, limit: Option<Duration>) -> Result<(), Stopped> {
        for (task, outcome) in self.guest.collect(limit).await? {
            let report = report_in(&outcome);
            self.outcomes.insert(task, outcome);
            let Some(Report { began, ended, .. }) = report else { continue };
            let (entrypoint, spawned) = self.children[&task];
            if began < spawned {
                self.guest.note(|run| run.misled_by = Some("a child begin before its spawn"));
            }
            self.known = self.known.max(ended);
            self.longest = self.longest.max(ended - began);
            if self.napped_until.get(&task).is_some_and(|&it| began < it) {
                self.guest.note(|run| run.misled_by = Some("another branch's stamp"));
            }
            match entrypoint {
                NAP => {
                    let stamp = self.spawn(STAMP, None, None).await?;
                    self.napped_until.insert(stamp, ended);
                }
                STAMP => _ = self.spawn(UPLOAD, None, Some(ended)).await?,
                _ => {}
            }
        }
        Ok(())
    }

    async fn spawn(
        &mut self,
        entrypoint: &'static str,
        given: Option<TaskId>,
        time: Option<Duration>,
    ) -> Result<TaskId, Stopped> {
        let (rng, height) =
            (&mut self.guest.per_task_rng, self.guest.plan.height.saturating_sub(1));
        let is_plain = [STAMP, UPLOAD].contains(&entrypoint);
        let plan = if is_plain { STAMP_PLAN } else { Plan { seed: rng.random(), height } };
        let mut spec = Spec { entrypoint: entrypoint.into(), ..spec(plan.args(given)) };
        spec.args.value =
            postcard::to_stdvec(&(plan, time)).expect("plain data always encodes").into();
        let child = self.guest.spawn_spec(spec).await?;
        self.children.insert(child, (entrypoint, self.known));
        Ok(child)
    }

    fn check(&self, holds: bool, what: &str) {
        // An attempt that has diverged is given any answer, until it is stopped.
        if !holds && self.guest.attempt.stopped().now_or_never().is_none() {
            let id = self.guest.attempt.id();
            self.guest.host.history.report_violation(format!("promise 2: {id} saw {what}"));
        }
    }
}
