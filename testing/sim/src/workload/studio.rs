//! A release and everyday jobs, shaped like the main workload. Each guest notes when it is at work, so that
//! all the rest of its task's life counts as waiting.

use std::time::Duration;

use kiln_protocol::{Join, JoinReply, Submit, events::Spawn};
use kiln_types::{Caps, JobId, Outcome, Spec};
use kiln_worker::{Attempt, Stopped};
use rand::{Rng as _, SeedableRng};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::{ANY_HANDLE, Plan, client::SimClient, guest::SimRunner, spec};
use crate::{Rng, now, waits::Activity};

pub(crate) const PREFIX: &str = "studio ";
const RELEASE: &str = "studio release";
const GROUP: &str = "studio group";
const EVERYDAY: &str = "studio everyday";
const COMPILE: &str = "studio compile";

const GROUP_SIZE: u8 = 12;
const MEDIAN_COMPILE: Duration = Duration::from_millis(1_700);
const EVERYDAY_JOBS_COME_FOR: Duration = Duration::from_secs(15);

/// The demand on a farm.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Demand {
    pub release_count: u32,
    /// In each release. A group has a dozen compiles.
    pub group_count: u8,
    /// The mean time between everyday jobs.
    pub everyday_gap: Duration,
}

impl SimClient {
    /// Returns once all the jobs have been joined.
    pub async fn run_studio(self, seed: u64, demand: Demand) {
        let (mut rng, mut jobs) = (Rng::seed_from_u64(seed), JoinSet::new());
        for number in 0..demand.release_count {
            let submit = job(&mut rng, format!("release{number}"), RELEASE, demand.group_count);
            jobs.spawn(self.clone().run_studio_job(submit));
        }
        let end = now() + EVERYDAY_JOBS_COME_FOR;
        while now() < end {
            let (user, count) = (format!("user{}", jobs.len()), rng.random_range(1..=4));
            jobs.spawn(self.clone().run_studio_job(job(&mut rng, user, EVERYDAY, count)));
            sleep(demand.everyday_gap.mul_f64(-rng.random::<f64>().max(0.01).ln())).await;
        }
        jobs.join_all().await;
    }

    async fn run_studio_job(self, submit: Submit) {
        let task = submit.job.root();
        if submit.entrypoint == EVERYDAY {
            self.history.lock().waits.everyday_jobs.insert(task.job);
        }
        if let Err(error) = self.call(submit).await {
            return self.history.report_violation(format!("a job was refused: {error}"));
        }
        loop {
            match self.call(Join { task }).await {
                JoinReply::Pending(_) => {}
                JoinReply::Ended(it) if matches!(it.outcome, Outcome::Succeeded(_)) => return,
                other => return self.history.report_violation(format!("{task} gave {other:?}")),
            }
        }
    }
}

/// The plan's height is the number of children.
fn job(rng: &mut Rng, user: String, entrypoint: &str, child_count: u8) -> Submit {
    Submit {
        credential_expires_unix_s: None,
        job: JobId(rng.random()),
        key: None,
        user: Some(user),
        module: ANY_HANDLE,
        entrypoint: entrypoint.into(),
        args: Plan { seed: rng.random(), height: child_count }.args(None),
        paths: Vec::new(),
        allow: Caps::all(),
        overrides: Default::default(),
        reuse: false,
        waited: Default::default(),
        options: Default::default(),
    }
}

pub(crate) async fn run(host: SimRunner, attempt: Attempt) -> Result<(), Stopped> {
    let guest = Guest { host, attempt };
    guest.attempt.unless_stopped(guest.work()).await??;
    guest.attempt.done_computing();
    guest.host.history.lock().waits.on_end(guest.attempt.id().task);
    guest.attempt.finish(Outcome::Succeeded(Default::default()).into());
    Ok(())
}

struct Guest {
    host: SimRunner,
    attempt: Attempt,
}

impl Guest {
    async fn work(&self) -> Result<(), Stopped> {
        let (attempt, plan) = (&self.attempt, Plan::of(&self.attempt.spec().args));
        let mut rng = Rng::seed_from_u64(plan.seed);
        // The sum is nearly normal, so times are spread as compiles' are.
        let spread: f64 = (0..3).map(|_| rng.random_range(-0.9..0.9)).sum();
        let compile = MEDIAN_COMPILE.mul_f64(spread.exp());
        let (child, height) = match attempt.spec().entrypoint.as_str() {
            RELEASE => (GROUP, GROUP_SIZE),
            GROUP | EVERYDAY => (COMPILE, 0),
            _ => {
                self.fetch(&mut rng).await;
                attempt.start().await?;
                self.host.history.lock().waits.on_start(attempt.id().task);
                attempt.without_slot(self.fetch(&mut rng)).await?;
                return self.compute(compile).await;
            }
        };
        attempt.start().await?;
        for _ in 0..plan.height {
            let args = Plan { seed: rng.random(), height }.args(None);
            let spec = Spec { entrypoint: child.into(), ..spec(args) };
            attempt.await_room_to_spawn().await?;
            let id = attempt.name_child(&spec);
            if child == COMPILE {
                self.host.history.lock().waits.on_spawn(id);
            }
            attempt.spawn(Spawn::of(id, spec.into()))?;
        }
        let mut left = usize::from(plan.height);
        while left > 0 {
            left -= attempt.wait(None).await?.len();
            attempt.without_slot(self.fetch(&mut rng)).await?;
        }
        self.compute(compile.min(MEDIAN_COMPILE) / 20).await
    }

    async fn fetch(&self, rng: &mut Rng) {
        let length = Duration::from_millis(rng.random_range(1..60));
        let _at_work = Activity::begin(&self.host, self.attempt.id());
        sleep(length).await;
    }

    async fn compute(&self, mut left: Duration) -> Result<(), Stopped> {
        while !left.is_zero() {
            self.attempt.checkpoint().await?;
            let (_at_work, began) = (Activity::begin(&self.host, self.attempt.id()), now());
            if timeout(left, self.attempt.until_interrupted()).await.is_err() {
                break;
            }
            left = left.saturating_sub(now().saturating_sub(began));
        }
        Ok(())
    }
}
