//! Nodes that change their addresses, and copies of nodes.

use kiln_consensus::ReplicaRole;
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

#[tokio::test(start_paused = true)]
async fn every_node_can_move_in_turn_and_still_be_found_after_power_loss() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new(3, 3).await;
        cluster.commit("a").await;
        for node in 0..3 {
            cluster.kill(node).await;
            if is_wiped {
                cluster.nodes[node].disk.restore(&Default::default());
            }
            cluster.start_elsewhere(node).await;
            cluster.offer(&[0, 1, 2]).await;
            let began = tokio::time::Instant::now();
            cluster.settle(&[0, 1, 2], &["a"]).await;
            assert!(began.elapsed() < A_WHILE);
        }
        for node in 0..3 {
            cluster.kill(node).await;
        }
        for node in 0..3 {
            cluster.start(node).await;
        }
        cluster.settle(&[0, 1, 2], &["a"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_move_at_once_wait_to_be_forced_and_lose_nothing() {
    for (count, moved) in [(3, 3), (3, 2), (4, 2), (2, 1), (1, 1)] {
        let (mut cluster, all) = (Cluster::new(count, count).await, Vec::from_iter(0..count));
        let expected = ["a".repeat(100_000), "b".into()];
        for command in &expected {
            cluster.commit(command).await;
        }
        for node in 0..moved {
            cluster.kill(node).await;
        }
        for node in 0..moved {
            cluster.start_elsewhere(node).await;
        }
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
        cluster.force(&all).await;
        cluster.settle(&all, &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_missed_a_move_still_makes_a_quorum_with_the_one_that_moved() {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.nodes[1].endpoint.cut();
    cluster.kill(3).await;
    cluster.start_elsewhere(3).await;
    sleep(A_WHILE).await;
    cluster.nodes[1].endpoint.heal();
    sleep(A_WHILE).await;
    cluster.offer(&[0, 1, 2, 3]).await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    cluster.kill(0).await;
    cluster.commit("b").await;
}

/// Starts the node `twin` as a copy of `original`, at its own address.
async fn start_copy(cluster: &mut Cluster, original: usize, twin: usize) {
    let (info, image) =
        (cluster.nodes[original].info.clone(), cluster.nodes[original].disk.image());
    cluster.kill(twin).await;
    cluster.nodes[twin].info = info;
    cluster.nodes[twin].disk.restore(&image);
    cluster.start_elsewhere(twin).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_every_replica_takes_no_part_and_stops_no_shard_that_has_one_away() {
    let mut cluster = Cluster::new(6, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.kill(1).await;
    for node in 0..3 {
        start_copy(&mut cluster, node, node + 3).await;
    }
    sleep(5 * A_WHILE).await;
    cluster.commit("b").await;
    assert_eq!([3, 4, 5].map(|node| cluster.role(node)), [Some(ReplicaRole::Shelved); 3]);

    // Nor do they stand in for the originals.
    cluster.kill(0).await;
    cluster.start(1).await;
    cluster.stays_leaderless().await;
    cluster.start(0).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn the_machine_that_a_node_left_makes_no_quorum_with_a_peer_that_has_restarted_or_is_new() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::new(4, 3).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        cluster.nodes[2].endpoint.cut();
        start_copy(&mut cluster, 2, 3).await;
        cluster.offer(&[0, 1, 3]).await;
        cluster.settle(&[0, 1, 3], &["a"]).await;
        cluster.kill(1).await;
        if is_wiped {
            cluster.nodes[1].disk.restore(&Default::default());
        }
        cluster.start(1).await;
        cluster.commit("b").await;
        cluster.settle(&[0, 1, 3], &["a", "b"]).await;
        [0, 3].into_iter().for_each(|node| cluster.nodes[node].endpoint.cut());
        cluster.nodes[2].endpoint.heal();
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
        [0, 3].into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
        cluster.until("it is erased", |it| it.role(2).is_none()).await;
    }
}
