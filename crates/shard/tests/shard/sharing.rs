//! Users' weights hold whichever shards their jobs are in, though each shard has its own scheduler.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    num::NonZeroU32,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use kiln_scheduler::{Policy, UserShare};
use kiln_types::{Outcome, Stopped};
use kiln_worker::Attempt;
use tokio::time::sleep;

use crate::{
    node::{Guest, Node, join, payload, spawn, success},
    rig::Rig,
};

const SHARD_COUNT: u16 = 3;
/// At first Bob's tasks end sooner than Ada's, since she has suspended them half way.
const SKIPPED_TASKS: usize = 60;
const COUNTED_TASKS: usize = 960;

/// A root spawns more leaves than will run, which are named after its user.
async fn root_or_leaf(attempt: &Attempt, leaf_ms: u64) -> Result<Outcome, Stopped> {
    if attempt.spec().entrypoint == "root" {
        let children = spawn(attempt, attempt.owner(), payload(0), 2 * COUNTED_TASKS).await?;
        join(attempt, children.len()).await?;
    } else {
        attempt.sleep(Duration::from_millis(leaf_ms)).await?;
    }
    Ok(success(0))
}

/// Its leaves end in waves.
fn even(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    root_or_leaf(attempt, 900).boxed()
}

fn uneven(attempt: &Attempt) -> BoxFuture<'_, Result<Outcome, Stopped>> {
    let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(attempt.id().task);
    root_or_leaf(attempt, 600 + hash % 600).boxed()
}

/// Ada has three times Bob's weight, and comes once he has filled 4 nodes of 6 slots. Gives her part
/// of the tasks that end from soon after her first does.
async fn adas_part(guest: Guest, [adas_shard, bobs_shard]: [u16; 2], sync_time: Duration) -> f64 {
    let heavy = UserShare { weight: NonZeroU32::new(3).unwrap(), priority: 0 };
    let rig = Rig::with_shards(SHARD_COUNT, Policy::from([("ada".into(), heavy)])).await;
    rig.disk.set_sync_time(sync_time);
    let mut nodes = Vec::new();
    for name in ["n0", "n1", "n2", "n3"] {
        nodes.push(Node::named(name, &rig, guest, 6).await);
    }
    rig.submit_to(bobs_shard, "bob", "root").await;
    sleep(Duration::from_millis(500)).await;
    rig.submit_to(adas_shard, "ada", "root").await;
    for _ in 0..100 {
        sleep(Duration::from_secs(1)).await;
        let runs = nodes.iter().flat_map(|node| [node.runs("ada"), node.runs("bob")].concat());
        let mut ends = Vec::from_iter(runs.filter_map(|it| Some((it.ended?, it.entrypoint))));
        ends.sort_by_key(|&(ended, _)| ended);
        let users = ends.into_iter().map(|(_, user)| user).skip_while(|user| user != "ada");
        if let Some(users) = Vec::from_iter(users.skip(SKIPPED_TASKS)).get(..COUNTED_TASKS) {
            return users.iter().filter(|user| *user == "ada").count() as f64 / users.len() as f64;
        }
    }
    panic!("too few tasks have ended");
}

/// `shards` are those of Ada's job and of Bob's.
fn check(shards: [u16; 2]) {
    for (lengths, guest) in [("even", even as Guest), ("uneven", uneven)] {
        for sync_time in [1, 5, 20, 50, 100].map(Duration::from_millis) {
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let runtime = runtime.enable_time().start_paused(true).build().unwrap();
            let part = runtime.block_on(adas_part(guest, shards, sync_time));
            println!("{lengths} tasks, and fsyncs of {sync_time:?}: {part:.3}");
            assert!((0.72..=0.78).contains(&part), "{part} is not three quarters");
        }
    }
}

#[test]
fn weights_hold_in_one_shard() {
    check([0, 0]);
}

/// Shard 0 is the hub of the schedulers' gossip.
#[test]
fn weights_hold_if_the_heavier_user_is_in_shard_0() {
    check([0, 1]);
}

#[test]
fn weights_hold_if_the_lighter_user_is_in_shard_0() {
    check([1, 0]);
}

#[test]
fn weights_hold_if_neither_user_is_in_shard_0() {
    check([1, 2]);
}
