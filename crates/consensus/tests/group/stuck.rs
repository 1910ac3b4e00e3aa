//! Replicas whose floor is an entry that only a replica which cannot lead has.

use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

/// All lose power, and the leader comes back with the longest log and a disk that takes no writes.
async fn restart_with_a_sick_leader(count: usize) -> Cluster {
    let mut cluster = Cluster::new(count, count).await;
    cluster.commit("a").await;
    cluster.settle(&Vec::from_iter(0..count), &["a"]).await;
    let (leader, leadership) = cluster.leader().await;
    assert_eq!(leader, 0);
    cluster.nodes[0].endpoint.cut();
    leadership.propose("in flight".into());
    sleep(A_WHILE / 100).await;
    for node in 0..count {
        cluster.kill(node).await;
    }
    cluster.nodes[0].endpoint.heal();
    cluster.nodes[0].disk.set_failing(true);
    for node in 0..count {
        cluster.start(node).await;
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn three_of_four_elect_a_leader_beside_one_that_answers_but_cannot_run() {
    let cluster = restart_with_a_sick_leader(4).await;
    cluster.commit("b").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn two_of_three_borrow_what_only_an_unwritable_log_has() {
    let cluster = restart_with_a_sick_leader(3).await;
    cluster.commit("b").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "in flight", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_left_only_in_an_unwritable_log_is_kept() {
    for is_hung in [false, true] {
        let mut cluster = Cluster::new(3, 3).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        let backup = cluster.nodes[1].disk.image();
        cluster.kill(2).await;
        cluster.commit("b").await;
        cluster.kill(0).await;
        cluster.kill(1).await;
        cluster.nodes[1].disk.restore(&backup);
        match is_hung {
            true => cluster.nodes[0].disk.set_sync_time(100 * A_WHILE),
            false => cluster.nodes[0].disk.set_failing(true),
        }
        for node in 0..3 {
            cluster.start(node).await;
        }
        cluster.commit("c").await;
        assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b", "c"]);
    }
}

#[tokio::test(start_paused = true)]
async fn two_of_three_that_are_below_their_floor_wait_until_they_are_forced() {
    let cluster = restart_with_a_sick_leader(3).await;
    cluster.cut_off_the_lender().await;
    cluster.stays_leaderless().await;
    cluster.stays_leaderless().await;
    cluster.force(&[1, 2]).await;
    cluster.commit("b").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_disk_failed_for_a_moment_does_not_wait_for_a_dead_peer() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(2).await;
    cluster.nodes[1].disk.set_failing(true);
    cluster.leader().await.1.propose("b".into());
    sleep(A_WHILE).await;
    cluster.nodes[1].disk.set_failing(false);
    cluster.commit("c").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b", "c"]);
}
