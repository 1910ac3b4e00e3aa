//! Commits, elections, snapshots and restarts, with sound disks.

use std::time::Duration;

use kiln_consensus::LeadershipLost;
use tokio::time::{Instant, sleep};

use crate::cluster::{A_WHILE, Cluster, Unanswered};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn shards_of_any_size_commit_in_order_and_survive_power_loss() {
    for size in [1, 2, 3, 5] {
        let began = Instant::now();
        let mut cluster = Cluster::new(size, size).await;
        let all: Vec<_> = (0..size).collect();
        let (leader, leadership) = cluster.leader().await;
        assert_eq!(leader, 0);
        assert!(began.elapsed() < SECOND / 2);
        let commands: Vec<_> = (0..500).map(|number| number.to_string()).collect();
        for command in &commands {
            leadership.propose(command.clone());
            tokio::task::yield_now().await;
        }
        assert_eq!(leadership.confirm().await, Ok(()));
        cluster.settle(&all, &commands).await;

        for &node in &all {
            cluster.kill(node).await;
        }
        let began = Instant::now();
        for &node in &all {
            cluster.start(node).await;
        }
        let (leader, next) = cluster.leader().await;
        assert!(began.elapsed() < SECOND / 2, "{size} took {:?}", began.elapsed());
        assert_eq!((leader, cluster.list(leader)), (0, commands));
        assert!(next.term() > leadership.term());
    }
}

#[tokio::test(start_paused = true)]
async fn a_killed_leader_is_succeeded_without_waiting_for_a_timeout() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(0).await;
    let began = Instant::now();
    cluster.commit("b").await;
    assert!(began.elapsed() < SECOND / 2, "took {:?}", began.elapsed());
    cluster.start(0).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_confirms_nothing_and_commits_nothing() {
    let cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    let (_, old) = cluster.leader().await;
    cluster.nodes[0].endpoint.cut();
    let began = Instant::now();
    old.propose("lost".into());
    assert_eq!(old.confirm().await, Err(LeadershipLost));
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    cluster.commit("b").await;
    assert!(began.elapsed() < 3 * SECOND);
    cluster.nodes[0].endpoint.heal();
    old.propose("late".into());
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_machine_is_out_of_reach_is_succeeded_within_a_second() {
    for size in [3, 4] {
        let cluster = Cluster::new(size, size).await;
        sleep(A_WHILE).await;
        cluster.nodes[0].endpoint.cut();
        let began = Instant::now();
        cluster
            .until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0))
            .await;
        cluster.commit("a").await;
        assert!(began.elapsed() < SECOND, "{size} took {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_stalls_on_a_machine_that_answers_is_waited_for() {
    let cluster = Cluster::new(3, 3).await;
    sleep(A_WHILE).await;
    cluster.nodes[0].endpoint.stall();
    let began = Instant::now();
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    assert!(began.elapsed() > SECOND * 3 / 2, "took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn slow_fsyncs_cause_no_election() {
    let cluster = Cluster::new(3, 3).await;
    let (_, leadership) = cluster.leader().await;
    cluster.nodes.iter().for_each(|node| node.disk.set_sync_time(2 * SECOND));
    for command in ["a", "b", "c"] {
        cluster.commit(command).await;
    }
    assert_eq!(cluster.leader().await.1.term(), leadership.term());
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_returns_does_not_disturb_the_leader() {
    let cluster = Cluster::new(3, 3).await;
    let (_, leadership) = cluster.leader().await;
    cluster.nodes[2].endpoint.cut();
    sleep(A_WHILE).await;
    cluster.nodes[2].endpoint.heal();
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    assert_eq!(cluster.leader().await.1.term(), leadership.term());
}

#[tokio::test(start_paused = true)]
async fn a_replica_far_behind_catches_up_from_a_snapshot_larger_than_a_frame() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.leader().await;
    cluster.kill(2).await;
    let commands: Vec<_> = (0..40).map(|it| format!("{it:02}").repeat(500_000)).collect();
    for command in &commands {
        cluster.commit(command).await;
    }
    cluster.start(2).await;
    cluster.settle(&[0, 1, 2], &commands).await;
    assert!(cluster.nodes[2].applied.lock().restores > 0);

    cluster.kill(2).await;
    cluster.start(2).await;
    cluster.settle(&[0, 1, 2], &commands).await;
}

#[tokio::test(start_paused = true)]
async fn bootstrapping_a_shard_again_changes_nothing() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(0).await;
    cluster.nodes[0].disk.restore(&Default::default());
    cluster.start(0).await;
    cluster.bootstrap(3).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn leadership_transfers_at_once_and_only_to_a_replica_that_answers() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(1).await;
    sleep(SECOND).await;
    let [_, dead, target] = [0, 1, 2].map(|index| cluster.nodes[index].info.node.id);
    let ((_, leadership), began) = (cluster.leader().await, Instant::now());
    assert!(!leadership.transfer_to(&[dead]).await);
    assert!(leadership.transfer_to(&[dead, target]).await);
    cluster
        .until("the target leads", |it| it.leadership().is_some_and(|(node, _)| node == 2))
        .await;
    cluster.commit("b").await;
    assert!(began.elapsed() < SECOND / 5, "took {:?}", began.elapsed());
    assert_eq!(leadership.confirm().await, Err(LeadershipLost));
    assert_eq!(cluster.list(2), ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_anothers_disk_is_not_heard_in_its_name() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    for node in 0..3 {
        cluster.nodes[node].endpoint = cluster.nodes[node].endpoint.renamed("impostor");
        cluster.start(node).await;
    }
    cluster.stays_leaderless().await;
}

#[tokio::test(start_paused = true)]
async fn heartbeats_do_not_wait_behind_a_nodes_other_calls() {
    let cluster = Cluster::new(3, 3).await;
    let (leader, leadership) = cluster.leader().await;
    for peer in cluster.nodes.iter().cycle().take(3 * 20) {
        let (network, to) = (cluster.nodes[leader].network.clone(), peer.endpoint.address());
        tokio::spawn(async move { network.call(to, &Unanswered(vec![0; 4 << 20].into())).await });
    }
    sleep(A_WHILE).await;
    assert_eq!(leadership.confirm().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn small_proposals_wait_out_the_commit_gap_and_a_large_one_does_not() {
    let cluster = Cluster::new(3, 3).await;
    let (leader, leadership) = cluster.leader().await;
    cluster.commit("before").await;
    leadership.set_commit_gap(SECOND);
    let committed_after = async |command: String, wait| {
        leadership.propose(command);
        sleep(wait).await;
        cluster.list(leader).len()
    };
    assert_eq!(committed_after("first".into(), SECOND / 4).await, 2);
    assert_eq!(committed_after("second".into(), SECOND / 4).await, 2);
    assert_eq!(committed_after("third".into(), SECOND * 3 / 4).await, 4);
    assert_eq!(committed_after("x".repeat(100_000), SECOND / 4).await, 5);
}
