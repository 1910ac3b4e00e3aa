//! Guests whose results differ from run to run, and which check that they see only what a run without
//! restarts could show them.
//!
//! A release has branches that make equal calls, a timeout after which it cancels some children, siblings
//! that hold a cancelled one's handle, and a step whose argument is the time. Each result says when its
//! task began and ended.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use kiln_types::{ClockKind, Outcome, Payload, Spec, TaskId};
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
    let (began, mut joined) = (attempt.read_clock(ClockKind::Wall, now()), None);
    match attempt.spec().entrypoint.as_str() {
        RELEASE => Release::new(guest, began).run().await?,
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
    /// Whether it observes only what a later attempt is shown again. If not, its cancels are renewed.
    is_repeatable: bool,
}

impl<'a> Release<'a> {
    fn new(guest: &'a mut SimGuest, known: Duration) -> Self {
        let is_repeatable = guest.per_task_rng.random_bool(0.6);
        let (children, outcomes, napped_until, longest) = Default::default();
        Self { guest, known, children, outcomes, napped_until, longest, is_repeatable }
    }

    async fn run(mut self) -> Result<(), Stopped> {
        self.check_seed();
        match self.is_repeatable {
            true => self.guest.note(|run| run.is_repeatable = true),
            false => _ = self.guest.attempt.read_clock(ClockKind::Processor, now()),
        }
        let helper = self.spawn(NAP, None, None).await?;
        let witness = self.spawn(WITNESS, Some(helper), None).await?;
        let worker = self.spawn(WORKER, Some(helper), None).await?;
        let stage = if self.guest.plan.height > 0 { RELEASE } else { NAP };
        let stage = self.spawn(stage, None, None).await?;
        let deploy = self.spawn(DEPLOY, None, Some(self.known)).await?;
        self.guest.host.history.lock().deploys.push(deploy);
        for _ in 0..3 {
            self.spawn(NAP, None, None).await?;
        }
        let patience = Duration::from_millis(self.guest.per_task_rng.random_range(1..3_000));
        self.follow_branches_for(patience).await?;
        self.cancel(helper).await?;
        self.cancel(stage).await?;
        while self.children.keys().any(|it| *it != worker && !self.outcomes.contains_key(it)) {
            self.follow_branches(None).await?;
        }
        self.cancel(worker).await?;
        self.spawn(NAP, None, None).await?;
        while self.outcomes.len() < self.children.len() {
            self.follow_branches(None).await?;
        }
        let joined = report_in(&self.outcomes[&witness]).and_then(|it| it.joined);
        let do_joins_agree = joined.is_none_or(|it| it == self.outcomes[&helper]);
        self.check(do_joins_agree, "a sibling's join differ from its own");
        let took = self.guest.attempt.read_clock(ClockKind::Monotonic, now());
        self.check(took >= self.longest, "a child take longer than it did itself");
        Ok(())
    }

    async fn follow_branches_for(&mut self, time: Duration) -> Result<(), Stopped> {
        let attempt = self.guest.attempt.clone();
        let monotonic = || attempt.read_clock(ClockKind::Monotonic, now());
        let deadline = monotonic() + time;
        while let Some(left) = deadline.checked_sub(monotonic()).filter(|it| !it.is_zero()) {
            self.check(left <= time, "its monotonic clock go back");
            self.follow_branches(Some(left)).await?;
        }
        Ok(())
    }

    /// Each nap is followed by a stamp, and each stamp by its upload.
    async fn follow_branches(&mut self, limit: Option<Duration>) -> Result<(), Stopped> {
        for (task, outcome) in self.guest.collect(limit).await? {
            let (report, (entrypoint, spawned)) = (report_in(&outcome), self.children[&task]);
            self.outcomes.insert(task, outcome);
            let Some(Report { began, ended, .. }) = report else { continue };
            self.check(began >= spawned || !self.is_repeatable, "a child begin before its spawn");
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

    /// A step stays the same step whatever `time` is added to its arguments.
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
        let step = Spec { entrypoint: entrypoint.into(), ..spec(plan.args(given)) };
        let mut spec = step.clone();
        spec.args.value =
            postcard::to_stdvec(&(plan, time)).expect("plain data always encodes").into();
        let child = self.guest.spawn_as(spec, step).await?;
        self.children.insert(child, (entrypoint, self.known));
        Ok(child)
    }

    /// With no restart, this would stop the step altogether. So it counts for the step's earlier ids too.
    async fn cancel(&mut self, child: TaskId) -> Result<(), Stopped> {
        let (history, id) = (&self.guest.host.history, self.guest.attempt.id());
        let selves = history.lock().ids_so_far(id, child);
        let cancels = Vec::from_iter(selves.into_iter().map(|it| history.cancelling(it, Some(id))));
        self.guest.attempt.cancel(child).await?;
        cancels.into_iter().for_each(|acknowledged| acknowledged());
        Ok(())
    }

    fn check_seed(&self) {
        let (mut record, seed) =
            (self.guest.host.history.lock(), self.guest.attempt.original_task());
        let step = record.first_id(self.guest.attempt.id().task);
        let first_seed = *record.seeds.entry(step).or_insert(seed);
        drop(record);
        self.check(seed == first_seed, "other random bytes than an earlier attempt");
    }

    fn check(&self, holds: bool, what: &str) {
        if !holds {
            let id = self.guest.attempt.id();
            self.guest.host.history.report_violation(format!("promise 2: {id} saw {what}"));
        }
    }
}
