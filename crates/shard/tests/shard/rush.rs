//! Several shards have more tasks than the farm has slots.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use kiln_protocol::{GetRoster, Submit};
use kiln_types::{JobId, Outcome, ShardId, Stopped};
use kiln_worker::Attempt;
use tokio::time::{Instant, sleep};

use crate::{
    node::{Node, join, payload, spawn, success},
    rig::{Rig, submit},
};

const SHARD_COUNT: u16 = 4;
const SLOT_COUNT: u32 = 240;
/// Ten jobs, spread as unevenly as a hash might.
const SHARDS_OF_JOBS: [u16; 10] = [0, 1, 1, 2, 1, 3, 1, 2, 2, 1];

/// A task named `8x500` spawns eight named `500`, which take 500 ms on average.
fn guest(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    async {
        let name = &attempt.spec().entrypoint;
        if let Some((count, child)) = name.split_once('x') {
            let children = spawn(attempt, child, payload(0), count.parse().unwrap()).await?;
            join(attempt, children.len()).await?;
        } else {
            let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(attempt.id().task);
            let mean_ms: u64 = name.parse().unwrap();
            attempt.sleep(Duration::from_millis(mean_ms / 2 + hash % mean_ms)).await?;
        }
        Ok(success(0))
    }
    .boxed()
}

struct Farm {
    rig: Rig,
    nodes: Vec<Node>,
}

impl Farm {
    async fn start(node_count: u32, slots: u32) -> Self {
        let (rig, mut nodes) = (Rig::with_shards(SHARD_COUNT, Default::default()).await, vec![]);
        rig.disk.set_sync_time(Duration::from_millis(2));
        for number in 0..node_count {
            nodes.push(Node::named(&format!("n{number}"), &rig, guest, slots).await);
        }
        nodes.iter().for_each(Node::answer_pings);
        Self { rig, nodes }
    }

    /// Submits the job once `at_ms` have passed, and returns how long it took.
    async fn run(&self, at_ms: u64, shard: u16, user: &str, name: &str) -> Duration {
        sleep(Duration::from_millis(at_ms)).await;
        let id = |number: u128| JobId((number << 96 | u128::from(at_ms) << 64).to_be_bytes());
        let mut jobs = (0..).map(|number| id(number).marked_for(user));
        let job = jobs.find(|job| job.shard(SHARD_COUNT) == ShardId(shard)).unwrap();
        let (began, user) = (Instant::now(), Some(user.into()));
        self.rig.peer.call(&Submit { job, user, ..submit(0, name) }).await.unwrap().unwrap();
        assert!(matches!(self.rig.finish(job.root()).await.outcome, Outcome::Succeeded(_)));
        began.elapsed()
    }

    /// The attempts for each task, and the packets that nodes have sent for each.
    async fn costs(&self) -> (f64, f64) {
        let ask = async |shard| self.rig.call(&GetRoster { shard }).await.counters;
        let counters = join_all(ShardId::all(SHARD_COUNT).map(ask)).await;
        let tasks: u64 = counters.iter().map(|it| it.tasks_ended).sum();
        let attempts: u64 = counters.iter().map(|it| it.attempts_started).sum();
        let packets: usize = self.nodes.iter().map(|it| it.uplink.packet_count()).sum();
        (attempts as f64 / tasks as f64, packets as f64 / tasks as f64)
    }
}

/// Runs ten equal jobs, and small ones beside them.
async fn rush(slots: u32, name: &str, user_count: usize) {
    let farm = Farm::start(SLOT_COUNT / slots, slots).await;
    let large = SHARDS_OF_JOBS.iter().enumerate().map(async |(number, &shard)| {
        farm.run(100 * number as u64, shard, &format!("u{}", number % user_count), name).await
    });
    let small = (0..40).map(|it| farm.run(1_001 + 400 * it, it as u16 % SHARD_COUNT, "e", "3x100"));
    let (mut large, small) = tokio::join!(join_all(large), join_all(small));
    large.sort();
    let ((attempts, packets), small) = (farm.costs().await, small.into_iter().max().unwrap());
    println!(
        "{slots} {name} {user_count}: {attempts:.3} attempts, {packets:.1} packets, {small:.0?}, {large:.1?}"
    );
    assert!(attempts <= 1.05, "{attempts} attempts for each task");
    assert!(large[9] <= large[5].mul_f64(1.2), "equal jobs took {large:?}");
    assert!(small < Duration::from_millis(150 + 250), "a small job took {small:?}");
}

#[tokio::test(start_paused = true)]
async fn ten_users_in_four_shards_waste_few_attempts_and_end_together() {
    rush(6, "480x1000", 10).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_they_on_nodes_of_one_slot() {
    rush(1, "480x1000", 10).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_they_with_tasks_so_short_that_nodes_queue_them() {
    rush(6, "40x50x40", 10).await;
}

#[tokio::test(start_paused = true)]
async fn so_do_ten_jobs_of_one_user() {
    rush(6, "480x1000", 1).await;
}
