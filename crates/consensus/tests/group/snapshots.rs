//! Replicas that catch up from a snapshot.

use std::time::Duration;

use tokio::time::sleep;

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_conflicts_with_the_end_of_a_log_leaves_its_commits_alone() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.offer(&[3]).await;
    cluster.leader().await.1.evacuate([cluster.nodes[2].info.node.id].into());
    cluster.settle(&[0, 1, 3], &[""; 0]).await;

    let (_, leadership) = cluster.leader().await;
    cluster.nodes[0].endpoint.cut();
    for _ in 0..30 {
        leadership.propose("doomed".repeat(50_000));
        sleep(Duration::from_millis(15)).await;
    }
    // When it restarts, it no longer knows that the change has committed.
    cluster.kill(0).await;
    cluster.nodes[0].endpoint.heal();
    let expected = ["a", "b", "c"].map(|it| it.repeat(100_000));
    for command in &expected {
        cluster.commit(command).await;
    }
    sleep(Duration::from_secs(1)).await;
    cluster.start(0).await;
    cluster.settle(&[0, 1, 3], &expected).await;
    assert_eq!(cluster.nodes[0].applied.lock().restores, 1);
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_answers_heartbeats_but_takes_no_snapshot_is_replaced() {
    let mut cluster = Cluster::new(4, 3).await;
    let expected = Vec::from_iter((0..10).map(|it| it.to_string().repeat(100_000)));
    cluster.commit(&expected[0]).await;
    cluster.kill(2).await;
    for command in &expected[1..] {
        cluster.commit(command).await;
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
    cluster.nodes[2].deaf_to = Some("consensus.snapshot_chunk");
    cluster.start(2).await;
    cluster.offer(&[0, 1, 3]).await;
    cluster.settle(&[0, 1, 3], &expected).await;
}
