//! Disks that come back old, empty or damaged, and disks that fail.

use kiln_consensus::{LeadershipLost, MemoryImage, ReplicaRole};
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

/// A log's last write is followed by this much.
const END_MARK_BITS: usize = 16 * 8;

/// Commits on nodes 0 and 1 alone, kills node 0, and starts node 1 with a bad disk beside a stale
/// node 2. Then starts node 0 again.
async fn spoil_beside_a_stale_replica(spoil: impl FnOnce(&Cluster, &MemoryImage)) -> Cluster {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let backup = cluster.nodes[1].disk.image();
    cluster.nodes[2].endpoint.cut();
    cluster.commit("b").await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    spoil(&cluster, &backup);
    cluster.start(1).await;
    cluster.nodes[2].endpoint.heal();
    cluster.stays_leaderless().await;
    cluster.start(0).await;
    cluster
}

/// Node 0 cannot tell that node 1 was not replaced long ago, so an operator must vouch for its disk.
async fn check_forcing_loses_nothing(cluster: Cluster) {
    cluster.stays_leaderless().await;
    cluster.force(&[0, 2]).await;
    cluster.enrol_all().await;
    cluster.offer(&[0, 1, 2]).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_loses_nothing() {
    let cluster = spoil_beside_a_stale_replica(|it, backup| it.nodes[1].disk.restore(backup)).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_loses_nothing() {
    let empty = |it: &Cluster, _: &_| it.nodes[1].disk.restore(&Default::default());
    check_forcing_loses_nothing(spoil_beside_a_stale_replica(empty).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_disk_loses_nothing() {
    let damage = |it: &Cluster, _: &_| it.nodes[1].disk.flip_bits(|bits| bits / 2);
    check_forcing_loses_nothing(spoil_beside_a_stale_replica(damage).await).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_does_not_vote_for_a_stale_log_once_it_has_its_floor() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let backup = cluster.nodes[1].disk.image();
    cluster.kill(2).await;
    cluster.commit("b").await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.restore(&backup);
    // Node 0 can say how far it got, but cannot take part.
    cluster.nodes[0].disk.set_failing(true);
    cluster.nodes[0].disk.set_sync_time(A_WHILE);
    for node in 0..3 {
        cluster.start(node).await;
    }
    cluster.cut_off_the_lender().await;
    cluster.stays_leaderless().await;
    cluster.nodes[0].endpoint.heal();
    cluster.nodes[0].disk.set_failing(false);
    cluster.nodes[0].disk.set_sync_time(Default::default());
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_does_not_revive_a_former_leader() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let backups = [1, 2].map(|node| cluster.nodes[node].disk.image());
    let (_, old) = cluster.leader().await;
    cluster.nodes[0].endpoint.cut();
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    cluster.commit("b").await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.nodes[1].disk.restore(&backups[0]);
    cluster.start(1).await;
    cluster.nodes[0].endpoint.heal();
    assert_eq!(old.confirm().await, Err(LeadershipLost));
    cluster.until("it hears so", |it| it.leadership().is_none()).await;
    cluster.stays_leaderless().await;
    cluster.start(2).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_lost_most_disks_refuses_and_says_why() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.nodes[0].disk.restore(&Default::default());
    cluster.nodes[1].disk.flip_bits(|bits| bits / 2);
    for node in 0..3 {
        cluster.start(node).await;
    }
    cluster.stays_leaderless().await;
    assert!(cluster.status(1).unwrap().trouble.unwrap().contains("damaged"));
    assert!(cluster.status(2).unwrap().trouble.unwrap().contains("is lost"));
}

#[tokio::test(start_paused = true)]
async fn an_operator_can_force_recovery_when_a_replica_never_returns() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.stays_leaderless().await;
    for node in [1, 2] {
        assert_eq!(cluster.role(node), Some(ReplicaRole::Recovering));
    }
    cluster.force(&[1, 2]).await;
    cluster.commit("b").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_failed_fsync_never_counts_towards_a_commit() {
    let cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.nodes[1..].iter().for_each(|node| node.disk.set_failing(true));
    cluster.leader().await.1.propose("b".into());
    cluster.until("it stops", |it| it.role(1) == Some(ReplicaRole::Failed)).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.list(0), ["a"]);
    cluster.nodes[1..].iter().for_each(|node| node.disk.set_failing(false));
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_fills_hands_over_and_returns_later() {
    let cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.nodes[0].disk.set_failing(true);
    cluster.leader().await.1.propose("b".into());
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    cluster.commit("c").await;
    cluster.nodes[0].disk.set_failing(false);
    cluster.settle(&[0, 1, 2], &cluster.list(cluster.leader().await.0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_disk_is_full_does_not_keep_the_others_from_restarting() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.nodes[2].disk.set_failing(true);
    cluster.commit("b").await;
    cluster.until("it stops", |it| it.role(2) == Some(ReplicaRole::Failed)).await;
    cluster.kill(1).await;
    cluster.start(1).await;
    let began = tokio::time::Instant::now();
    cluster.commit("c").await;
    assert!(began.elapsed() < std::time::Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_fsync_hangs_steps_down_and_does_not_keep_the_others_from_restarting() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.nodes[0].disk.set_sync_time(12 * A_WHILE);
    cluster.leader().await.1.propose("b".into());
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    assert!(cluster.status(0).unwrap().trouble.unwrap().contains("hangs"));
    cluster.nodes[0].disk.set_sync_time(Default::default());
    cluster.kill(1).await;
    cluster.start(1).await;
    cluster.commit("c").await;
    assert_eq!(cluster.role(0), Some(ReplicaRole::Failed), "its first fsync has not returned");
    sleep(12 * A_WHILE).await;
    cluster.settle(&[0, 1, 2], &cluster.list(cluster.leader().await.0)).await;
}

#[tokio::test(start_paused = true)]
async fn damage_to_the_last_write_after_a_power_loss_loses_nothing_that_was_committed() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(2).await;
    cluster.commit("b").await;
    // Both lose their seals with the power, and node 1 then seems never to have had its last write.
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.flip_bits(|bits| bits - END_MARK_BITS - 1);
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.stays_leaderless().await;
    cluster.start(0).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn forcing_is_at_risk_after_damage_to_the_last_write_and_a_power_loss() {
    for has_had_a_floor in [false, true] {
        let mut cluster = Cluster::new(3, 3).await;
        cluster.commit("a").await;
        cluster.kill(2).await;
        cluster.commit("b").await;
        cluster.kill(0).await;
        cluster.kill(1).await;
        cluster.nodes[1].disk.flip_bits(|bits| bits - END_MARK_BITS - 1);
        cluster.start(1).await;
        cluster.start(2).await;
        if has_had_a_floor {
            // Node 0 answers but cannot lead, so node 1 starts, and writes over the damage.
            cluster.nodes[0].disk.set_failing(true);
            cluster.start(0).await;
            cluster.cut_off_the_lender().await;
            cluster.stays_leaderless().await;
            cluster.kill(0).await;
            cluster.kill(1).await;
            cluster.start(1).await;
        }
        cluster.stays_leaderless().await;
        assert_eq!(cluster.at_risk(&[1, 2]).await, [0, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn files_that_rot_under_running_replicas_are_written_again_before_they_are_needed() {
    let mut cluster = Cluster::new(3, 3).await;
    let expected = ["a".repeat(100_000), "b".into()];
    for command in &expected {
        cluster.commit(command).await;
    }
    sleep(A_WHILE).await;
    cluster.nodes.iter().for_each(|node| node.disk.flip_bits(|bits| bits / 2));
    sleep(5 * A_WHILE).await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    for node in 0..3 {
        cluster.start(node).await;
    }
    cluster.settle(&[0, 1, 2], &expected).await;
}
