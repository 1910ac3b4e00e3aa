//! A shard that has most of its replicas in one of two racks.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::cluster::{A_WHILE, Cluster};

const SLOW_SYNC: Duration = Duration::from_secs(3);

/// A node in each of `racks`, of which the first `replica_count` have replicas, and `leader` leads.
pub async fn farm(racks: &str, replica_count: usize, leader: usize) -> Cluster {
    let cluster = Cluster::new_with(racks.len(), replica_count, |node, info| {
        info.rack = Some(racks[node..=node].into());
    })
    .await;
    cluster.commit("first").await;
    while let (now, leadership) = cluster.leader().await
        && now != leader
    {
        leadership.transfer_to(&[cluster.nodes[leader].info.node.id]).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster.offer(&Vec::from_iter(0..racks.len())).await;
    cluster
}

/// Kills `lost` the moment that any replica has applied a new command, and finds it on `survivor`.
async fn assert_commit_outlives(mut cluster: Cluster, lost: &[usize], survivor: usize) {
    let has_it = |cluster: &Cluster, node| cluster.list(node).contains(&"last".into());
    cluster.leader().await.1.propose("last".into());
    cluster.until("it commits", |it| (0..it.nodes.len()).any(|node| has_it(it, node))).await;
    lost.iter().for_each(|&node| cluster.nodes[node].endpoint.stop());
    // Only what the survivor has fsynced by now may count.
    let durable = cluster.nodes[survivor].disk.image();
    for &node in lost.iter().chain([&survivor]) {
        cluster.kill(node).await;
    }
    cluster.nodes[survivor].disk.restore(&durable);
    cluster.nodes[survivor].disk.set_sync_time(Duration::ZERO);
    cluster.start(survivor).await;
    sleep(A_WHILE).await;
    cluster.plan(&[survivor]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    cluster.commit("after").await;
    assert!(has_it(&cluster, survivor), "{:?}", cluster.list(survivor));
}

async fn time_to_commit(cluster: &Cluster, command: &str) -> Duration {
    let began = Instant::now();
    cluster.commit(command).await;
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_commit_outlives_the_larger_rack_however_slow_the_smaller_is() {
    for (racks, lost) in [("aab", &[0, 1][..]), ("aaab", &[0, 1, 2])] {
        let survivor = lost.len();
        for leader in [0, survivor] {
            let cluster = farm(racks, racks.len(), leader).await;
            cluster.nodes[survivor].disk.set_sync_time(SLOW_SYNC / 2);
            // For longer than a replica that stores nothing is waited for.
            for round in 0..10 {
                cluster.commit(&round.to_string()).await;
            }
            assert_commit_outlives(cluster, lost, survivor).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_outlives_the_larger_of_two_machines() {
    for rack in [None, Some("a")] {
        let cluster = Cluster::new_with(3, 3, |node, info| {
            (info.rack, info.machine) = (rack.map(Into::into), format!("m{}", node / 2));
        })
        .await;
        cluster.commit("first").await;
        cluster.nodes[2].disk.set_sync_time(SLOW_SYNC);
        assert_commit_outlives(cluster, &[0, 1], 2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_waits_for_a_new_replica_if_the_smaller_rack_is_up_and_its_replica_is_not() {
    for fault in ["killed", "silent", "failing", "hung"] {
        let mut cluster = farm("aabab", 3, 0).await;
        match fault {
            "killed" => cluster.kill(2).await,
            "silent" => cluster.nodes[2].endpoint.cut(),
            "failing" => cluster.nodes[2].disk.set_failing(true),
            _ => cluster.nodes[2].disk.set_sync_time(100 * A_WHILE),
        }
        let lost = Vec::from_iter((0..4).filter(|&it| cluster.nodes[it].replicas.is_some()));
        assert_commit_outlives(cluster, &lost, 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_goes_on_without_the_smaller_rack_and_waits_for_it_again_once_it_is_back() {
    for (is_silent, limit_ms) in [(false, 500), (true, 2500)] {
        let mut cluster = farm("aabb", 3, 0).await;
        for node in [2, 3] {
            match is_silent {
                true => cluster.nodes[node].endpoint.cut(),
                false => cluster.kill(node).await,
            }
        }
        assert!(time_to_commit(&cluster, "a").await < Duration::from_millis(limit_ms));
        for round in 0..40 {
            assert!(time_to_commit(&cluster, &round.to_string()).await.as_millis() < 50);
            sleep(Duration::from_millis(700)).await;
        }
        for node in [2, 3] {
            match is_silent {
                true => cluster.nodes[node].endpoint.heal(),
                false => cluster.start(node).await,
            }
        }
        sleep(A_WHILE).await;
        let survivor = [2, 3].into_iter().find(|&it| cluster.role(it).is_some()).unwrap();
        cluster.nodes[survivor].disk.set_sync_time(SLOW_SYNC);
        assert_commit_outlives(cluster, &[0, 1], survivor).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_goes_on_if_the_smaller_rack_takes_its_leader_with_it() {
    let cluster = farm("aabb", 3, 2).await;
    let began = Instant::now();
    [2, 3].into_iter().for_each(|node| cluster.nodes[node].endpoint.cut());
    cluster.until("another leads", |it| it.leadership().is_some_and(|it| it.0 != 2)).await;
    cluster.offer(&[0, 1, 2, 3]).await;
    cluster.commit("a").await;
    assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_shard_goes_on_if_no_disk_of_the_smaller_rack_works() {
    let cluster = farm("aabb", 3, 0).await;
    [2, 3].into_iter().for_each(|node| cluster.nodes[node].disk.set_failing(true));
    assert!(time_to_commit(&cluster, "a").await < Duration::from_secs(20));
    for round in 0..100 {
        assert!(time_to_commit(&cluster, &round.to_string()).await.as_millis() < 500);
        sleep(Duration::from_millis(700)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_waits_for_a_new_replica_if_the_smaller_machine_is_up_and_its_replica_is_not() {
    for rack in [None, Some("a")] {
        let mut cluster = Cluster::new_with(4, 3, |node, info| {
            (info.rack, info.machine) = (rack.map(Into::into), format!("m{}", node / 2));
        })
        .await;
        cluster.commit("first").await;
        cluster.offer(&[0, 1, 2, 3]).await;
        cluster.kill(2).await;
        assert_commit_outlives(cluster, &[0, 1], 3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn another_spare_soon_takes_the_place_of_a_newcomer_that_dies() {
    let mut cluster = farm("aabbb", 3, 0).await;
    cluster.nodes[3].disk.set_sync_time(Duration::from_millis(200));
    cluster.kill(2).await;
    cluster.until("it has a newcomer", |it| it.status(0).unwrap().members.len() == 4).await;
    assert!(cluster.role(4).is_none());
    cluster.kill(3).await;
    let began = Instant::now();
    cluster.until("the other spare has a replica", |it| it.role(4).is_some()).await;
    cluster.commit("a").await;
    assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
    assert_commit_outlives(cluster, &[0, 1], 4).await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "it is confirmed on one machine"]
async fn nothing_is_committed_on_one_machine_while_the_other_is_down() {
    let mut cluster =
        Cluster::new_with(3, 3, |node, info| info.machine = format!("m{}", node / 2)).await;
    cluster.commit("first").await;
    cluster.kill(2).await;
    sleep(A_WHILE).await;
    cluster.leader().await.1.propose("last".into());
    sleep(A_WHILE).await;
    assert!(!cluster.list(0).contains(&"last".into()), "it is confirmed on one machine");
}
