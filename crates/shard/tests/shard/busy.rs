//! A release runs beside everyday jobs that would fill 70% of the slots, and eight shards compete for them.
//!
//! This is `bench/run.py release --background-per-s 2000` in small, on paused time.

use std::time::Duration;

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use kiln_protocol::{GetRoster, Submit, events::Spawn};
use kiln_types::{Hint, JobId, LastRun, Near, NodeId, Outcome, ShardId, Stopped};
use kiln_worker::Attempt;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, next_child, success},
    rig::{Rig, spec, submit},
};

const SHARD_COUNT: u16 = 8;
const SLOT_COUNT: u32 = 240;
/// The release's work would fill the slots for 9 s.
const GROUP_COUNT: u32 = 16;
const GROUP_SIZE: u32 = 50;
const EVERYDAY_JOBS_PER_S: f64 = 16.0;
const EVERYDAY_JOBS_COME_FOR: Duration = Duration::from_secs(20);
const FETCH: Duration = Duration::from_millis(100);

/// A task and all its descendants follow from its name, which has these fields.
#[derive(Clone, Copy)]
struct Plan {
    /// Zero for a leaf.
    height: u32,
    child_count: u32,
    seed: u64,
    /// If an earlier job has left hints, they name nodes below this number.
    hinted_nodes: u32,
}

impl Plan {
    fn name(self) -> String {
        format!("{} {} {} {}", self.height, self.child_count, self.seed, self.hinted_nodes)
    }

    fn parse(name: &str) -> Self {
        let fields = Vec::from_iter(name.split(' ').map(|it| it.parse::<u64>().unwrap()));
        let [height, child_count, seed, hinted_nodes] = fields[..] else { panic!("{name}") };
        let [height, child_count, hinted_nodes] =
            [height, child_count, hinted_nodes].map(|it| it as u32);
        Self { height, child_count, seed, hinted_nodes }
    }

    fn children(self) -> impl Iterator<Item = Self> {
        let mut rng = SmallRng::seed_from_u64(!self.seed);
        (0..self.child_count).map(move |_| {
            let child_count = if self.height > 1 { GROUP_SIZE } else { 0 };
            Self { height: self.height - 1, child_count, seed: rng.random(), ..self }
        })
    }

    /// It is log-normal, as compiles are.
    fn own_time(self) -> Duration {
        let mut rng = SmallRng::seed_from_u64(self.seed);
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        let median_s = if self.height == 0 { 1.7 } else { 0.17 };
        Duration::from_secs_f64(median_s * (0.92 * normal).exp().min(12.0))
    }

    fn longest_chain(self) -> Duration {
        self.own_time() + self.children().map(Self::longest_chain).max().unwrap_or_default()
    }

    fn last_run(self, after: Duration) -> Option<LastRun> {
        let node = node_name(self.seed.checked_rem(self.hinted_nodes.into())? as u32);
        let [computed, span, after] =
            [self.own_time(), self.longest_chain(), after].map(Into::into);
        Some(LastRun { node: NodeId::from_name(&node), computed, span, after, children: None })
    }
}

fn node_name(number: u32) -> String {
    format!("n{number}")
}

fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async {
        let (plan, hint) = (Plan::parse(&attempt.spec().entrypoint), attempt.hint());
        let after = plan.own_time() + hint.last_run.map_or(Duration::ZERO, |it| it.after.into());
        let job_path = hint.last_run.map_or(plan.longest_chain().into(), |_| hint.job_path);
        for child in plan.children() {
            let (spec, last_run) = (spec(&child.name()), child.last_run(after));
            let near = Vec::from_iter(last_run.map(|it| Near { node: it.node, bytes: 1 << 20 }));
            let hint = last_run.map_or(Hint::default(), |it| Hint { job_path, ..it.into() });
            let id = next_child(attempt, &spec).await?;
            attempt.spawn(Spawn { hint, near, ..Spawn::of(id, spec.into()) })?;
        }
        join(attempt, plan.child_count as usize).await?;
        if plan.height == 0 {
            attempt.without_slot(sleep(FETCH)).await?;
        }
        attempt.sleep(plan.own_time()).await?;
        Ok(success(0))
    }
    .boxed()
}

/// Submits the job at `at`, and returns how much longer it took than its longest chain.
async fn excess_of(rig: &Rig, at: Duration, user: String, plan: Plan) -> Duration {
    sleep(at).await;
    let job = JobId(SmallRng::seed_from_u64(plan.seed).random()).marked_for(&user);
    let (began, user) = (Instant::now(), Some(user));
    rig.peer.call(&Submit { job, user, ..submit(0, &plan.name()) }).await.unwrap().unwrap();
    assert!(matches!(rig.finish(job.root()).await.outcome, Outcome::Succeeded(_)));
    began.elapsed() - plan.longest_chain()
}

#[derive(Debug)]
struct Figures {
    attempts_per_task: f64,
    /// The attempts that were taken from their nodes before they had begun, for each task.
    unstarted_per_task: f64,
    /// The release's time, divided by its longest chain.
    release_ratio: f64,
    /// How much longer than its longest chain the slowest 1% of everyday jobs took.
    everyday_p99: Duration,
}

async fn run(slots: u32, is_warm: bool, sync_time: Duration) -> Figures {
    let (rig, mut nodes) = (Rig::with_shards(SHARD_COUNT, Default::default()).await, Vec::new());
    for number in 0..SLOT_COUNT / slots {
        nodes.push(Node::named(&node_name(number), &rig, guest, slots).await);
    }
    for node in &nodes {
        node.answer_pings();
        // A small message then takes a few milliseconds.
        [&node.uplink, &node.downlink].iter().for_each(|it| it.slow_down_by(10));
    }
    sleep(Duration::from_secs(2)).await;
    rig.disk.set_sync_time(sync_time);

    let (mut rng, mut at, mut everyday) = (SmallRng::seed_from_u64(1), Duration::ZERO, Vec::new());
    let hinted_nodes = if is_warm { nodes.len() as u32 } else { 0 };
    let release = Plan { height: 2, child_count: GROUP_COUNT, seed: rng.random(), hinted_nodes };
    while at < EVERYDAY_JOBS_COME_FOR {
        at += Duration::from_secs_f64(-rng.random::<f64>().ln() / EVERYDAY_JOBS_PER_S);
        // A few users are far busier than the rest.
        let user = format!("user-{}", 2_400_f64.powf(rng.random()) as u32);
        let (child_count, seed) = (rng.random_range(1..=7), rng.random());
        let plan = Plan { height: 1, child_count, seed, hinted_nodes: 0 };
        everyday.push(excess_of(&rig, at, user, plan));
    }
    let (excess, mut everyday) = tokio::join!(
        excess_of(&rig, Duration::ZERO, "release".into(), release),
        join_all(everyday)
    );

    let ask = async |shard| rig.call(&GetRoster { shard }).await.counters;
    let counters = join_all(ShardId::all(SHARD_COUNT).map(ask)).await;
    let tasks: u64 = counters.iter().map(|it| it.tasks_ended).sum();
    let attempts: u64 = counters.iter().map(|it| it.attempts_started).sum();
    everyday.sort();
    let started: usize = nodes.iter().map(Node::run_count).sum();
    let figures = Figures {
        attempts_per_task: attempts as f64 / tasks as f64,
        unstarted_per_task: (attempts - started as u64) as f64 / tasks as f64,
        release_ratio: 1.0 + excess.div_duration_f64(release.longest_chain()),
        everyday_p99: everyday[everyday.len() * 99 / 100],
    };
    let packets: usize = nodes.iter().map(|it| it.uplink.packet_count()).sum();
    println!("{figures:?}, {packets} packets from nodes");
    figures
}

/// The other attempts are of suspended tasks that have moved to idle nodes.
fn assert_no_race_costs_an_attempt(figures: &Figures) {
    assert!(figures.unstarted_per_task < 0.005 && figures.attempts_per_task < 1.06, "{figures:?}");
}

#[tokio::test(start_paused = true)]
async fn shards_that_compete_for_nodes_of_one_slot_waste_few_attempts() {
    let figures = run(1, false, Duration::from_millis(20)).await;
    assert_no_race_costs_an_attempt(&figures);
    assert!(figures.everyday_p99 < Duration::from_millis(2_500), "{figures:?}");
}

#[tokio::test(start_paused = true)]
async fn so_do_shards_whose_commits_are_slow() {
    assert_no_race_costs_an_attempt(&run(6, false, Duration::from_millis(100)).await);
}

/// All the work together would fill the slots for 1.15 times the release's longest chain.
#[tokio::test(start_paused = true)]
async fn everyday_jobs_seldom_suspend_the_tasks_that_a_release_waits_for() {
    let figures = run(1, true, Duration::from_millis(20)).await;
    assert_no_race_costs_an_attempt(&figures);
    assert!(figures.release_ratio < 1.7, "{figures:?}");
}
