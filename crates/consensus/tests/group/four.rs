//! A shard of four replicas restarts without one of them, and still trusts no disk.

use kiln_consensus::ReplicaRole;

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn after_power_loss_three_carry_on_and_replace_the_one_that_never_returns() {
    let mut cluster = Cluster::new(5, 4).await;
    cluster.commit("a").await;
    for node in 0..4 {
        cluster.kill(node).await;
    }
    cluster.nodes[0].endpoint.cut();
    for node in 1..4 {
        cluster.start(node).await;
    }
    cluster.commit("b").await;
    cluster.leader().await.1.offer_hosts(vec![cluster.nodes[4].info.clone()]);
    cluster.settle(&[1, 2, 3, 4], &["a", "b"]).await;
}

/// Commits on nodes 0, 1 and 2 alone, and then kills all four and rolls node 1's disk back.
async fn with_old_disk_and_stale_replica() -> Cluster {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    let backup = cluster.nodes[1].disk.image();
    cluster.kill(3).await;
    cluster.commit("b").await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.nodes[1].disk.restore(&backup);
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_beside_a_dead_leader_and_a_stale_replica_loses_nothing() {
    let mut cluster = with_old_disk_and_stale_replica().await;
    for node in 1..4 {
        cluster.start(node).await;
    }
    cluster.commit("c").await;
    let has_all = |it: &Cluster| (1..4).all(|node| it.list(node) == ["a", "b", "c"]);
    cluster.until("the three agree", has_all).await;
}

#[tokio::test(start_paused = true)]
async fn two_answers_are_never_spared() {
    let mut cluster = with_old_disk_and_stale_replica().await;
    cluster.start(1).await;
    cluster.start(3).await;
    cluster.stays_leaderless().await;
    assert_eq!(cluster.role(1), Some(ReplicaRole::Recovering));
}
