//! Open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use std::time::Duration;

use tokio::time::sleep;

use crate::{
    cluster::{A_WHILE, Cluster},
    mid_change::{lose_power, with_a_dead_fourth},
};

async fn assert_led(cluster: &Cluster) {
    sleep(4 * A_WHILE).await;
    assert!(cluster.leadership().is_some(), "nobody leads");
}

#[tokio::test(start_paused = true)]
#[should_panic = "nobody leads"]
async fn three_replicas_restart_in_the_moment_after_a_dead_fourth_has_lost_its_vote() {
    let mut cluster = with_a_dead_fourth().await;
    cluster.nodes.iter().for_each(|it| it.disk.set_sync_time(Duration::from_millis(100)));
    let has_leaver = |it: &Cluster| it.status(0).unwrap().members.iter().any(|it| !it.voter);
    cluster.until("the fourth has lost its vote", has_leaver).await;
    lose_power(&mut cluster, &[0, 1, 2]).await;
    assert_led(&cluster).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "nobody leads"]
async fn a_shard_that_was_forced_down_to_one_replica_restarts_by_itself() {
    let mut cluster = Cluster::new(2, 2).await;
    cluster.commit("a").await;
    cluster.kill(1).await;
    sleep(A_WHILE).await;
    cluster.force(&[0]).await;
    cluster.commit("b").await;
    lose_power(&mut cluster, &[0]).await;
    assert_led(&cluster).await;
}

/// No rule can pass this. The three see just what they would if the first had died.
#[tokio::test(start_paused = true)]
#[should_panic = "they lead"]
async fn a_majority_that_a_forcing_left_out_commits_nothing_though_it_reaches_no_survivor() {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    for node in 1..4 {
        cluster.kill(node).await;
    }
    sleep(A_WHILE).await;
    cluster.plan(&[0]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    cluster.kill(0).await;
    for node in 1..4 {
        cluster.start(node).await;
    }
    sleep(4 * A_WHILE).await;
    assert!(cluster.leadership().is_none(), "they lead");
}
