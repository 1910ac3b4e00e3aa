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
    leadership.propose("never committed".into());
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
async fn two_of_three_that_are_below_their_floor_wait_until_they_are_forced() {
    for is_dead in [false, true] {
        let cluster = restart_with_a_sick_leader(3).await;
        cluster.stays_leaderless().await;
        if is_dead {
            cluster.nodes[0].endpoint.stop();
        }
        cluster.stays_leaderless().await;
        cluster.force(&[1, 2]).await;
        cluster.commit("b").await;
        assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b"]);
    }
}
