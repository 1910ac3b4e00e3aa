//! Disks that come back old, empty or damaged, and disks that fail.

use kiln_consensus::{LeadershipLost, MemoryImage, ReplicaRole, force_recover};
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster, SHARD};

/// Commits on nodes 0 and 1 alone, kills node 0, and starts node 1 with a bad disk beside a stale
/// node 2.
async fn check_nothing_is_lost(spoil: impl FnOnce(&Cluster, &MemoryImage)) {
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
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_loses_nothing() {
    check_nothing_is_lost(|cluster, backup| cluster.nodes[1].disk.restore(backup)).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_loses_nothing() {
    check_nothing_is_lost(|cluster, _| cluster.nodes[1].disk.restore(&Default::default())).await;
}

#[tokio::test(start_paused = true)]
async fn a_damaged_disk_loses_nothing() {
    check_nothing_is_lost(|cluster, _| cluster.nodes[1].disk.flip_bits(|bits| bits / 2)).await;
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
    cluster.stays_leaderless().await;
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
    assert!(cluster.status(2).unwrap().trouble.unwrap().contains("lost their disks"));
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
        force_recover(&cluster.operator(), SHARD, cluster.nodes[node].endpoint.address())
            .await
            .unwrap();
    }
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
    cluster.nodes[1].disk.flip_bits(|bits| bits - 1);
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.stays_leaderless().await;
    cluster.start(0).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

/// See `journal/bugs/k5-lost-seal.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit was lost")]
async fn forcing_loses_nothing_after_damage_to_the_last_write_and_a_power_loss() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(2).await;
    cluster.commit("b").await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.flip_bits(|bits| bits - 1);
    cluster.start(1).await;
    cluster.start(2).await;
    cluster.stays_leaderless().await;
    for node in &cluster.nodes[1..] {
        let address = node.endpoint.address();
        _ = force_recover(&cluster.operator(), SHARD, address).await;
    }
    sleep(A_WHILE).await;
    // To refuse would keep the promise too.
    if let Some((leader, _)) = cluster.leadership() {
        assert_eq!(cluster.list(leader), ["a", "b"], "a commit was lost");
    }
}

/// Starts node 3 as a twin of node 2, with a copy of its disk.
async fn start_twin(cluster: &mut Cluster) {
    let (info, image) = (cluster.nodes[2].info.clone(), cluster.nodes[2].disk.image());
    cluster.kill(3).await;
    let twin = &mut cluster.nodes[3];
    (twin.info, twin.endpoint) = (info, cluster.hub.endpoint("n2", kiln_net::Role::Node));
    twin.disk.restore(&image);
    cluster.start(3).await;
}

#[tokio::test(start_paused = true)]
async fn of_two_processes_with_copies_of_one_disk_only_one_takes_part_until_it_is_stopped() {
    for start_together in [false, true] {
        let mut cluster = Cluster::new(4, 3).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        if start_together {
            cluster.kill(2).await;
            cluster.start(2).await;
        }
        start_twin(&mut cluster).await;
        tokio::time::sleep(crate::cluster::A_WHILE).await;
        let has_stopped = |node| cluster.role(node) == Some(ReplicaRole::Failed);
        assert_ne!(has_stopped(2), has_stopped(3), "both vote as one replica");
        let [winner, loser] = if has_stopped(2) { [3, 2] } else { [2, 3] };
        assert!(cluster.status(loser).unwrap().trouble.unwrap().contains("copy"));
        cluster.commit("b").await;
        cluster.settle(&[0, 1, winner], &["a", "b"]).await;
        cluster.kill(winner).await;
        cluster.settle(&[0, 1, loser], &["a", "b"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_missed_being_displaced_makes_no_quorum_with_a_peer_that_has_restarted() {
    for restarted in [&[1][..], &[0, 1]] {
        let mut cluster = Cluster::new(4, 3).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        cluster.nodes[2].endpoint.cut();
        start_twin(&mut cluster).await;
        cluster.settle(&[0, 1, 3], &["a"]).await;
        for &node in restarted {
            cluster.kill(node).await;
        }
        for &node in restarted {
            cluster.start(node).await;
        }
        cluster.commit("b").await;
        cluster.settle(&[0, 1, 3], &["a", "b"]).await;
        cluster.nodes[1].endpoint.cut();
        cluster
            .until("one of the others leads", |it| it.leadership().is_some_and(|it| it.0 != 1))
            .await;
        cluster.commit("c").await;
        [0, 3].into_iter().for_each(|node| cluster.nodes[node].endpoint.cut());
        [1, 2].into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_missed_being_displaced_makes_no_quorum_with_a_new_replica() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.nodes[2].endpoint.cut();
    start_twin(&mut cluster).await;
    cluster.settle(&[0, 1, 3], &["a"]).await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.restore(&Default::default());
    cluster.start(1).await;
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 3], &["a", "b"]).await;
    tokio::time::sleep(crate::cluster::A_WHILE).await;
    [0, 3].into_iter().for_each(|node| cluster.nodes[node].endpoint.cut());
    cluster.nodes[2].endpoint.heal();
    cluster.until("nobody leads", |it| it.leadership().is_none()).await;
    cluster.stays_leaderless().await;
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_starts_while_another_replica_is_away_does_not_stop_the_shard() {
    for is_cut_at_first in [false, true] {
        let mut cluster = Cluster::new(4, 3).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        cluster.kill(1).await;
        start_twin(&mut cluster).await;
        if is_cut_at_first {
            cluster.nodes[3].endpoint.cut();
            sleep(A_WHILE).await;
            cluster.nodes[3].endpoint.heal();
        }
        sleep(A_WHILE).await;
        cluster.commit("b").await;
        assert!(cluster.status(3).unwrap().trouble.unwrap().contains("copy"));
        for (node, may_join) in [(2, true), (3, false)] {
            let wait = cluster.nodes[node].replicas.as_ref().unwrap().until_without_twin();
            assert_eq!(tokio::time::timeout(A_WHILE, wait).await.is_ok(), may_join);
        }
        cluster.kill(3).await;
        cluster.commit("c").await;
    }
}

#[tokio::test(start_paused = true)]
async fn peers_that_restart_together_and_hear_different_twins_keep_to_the_same_one() {
    for (first, second, split_after_ms) in [(0, 1, 1), (1, 0, 1), (0, 1, 50), (1, 0, 50)] {
        let mut cluster = Cluster::new(4, 3).await;
        cluster.commit("a").await;
        // Every replica would try the address that it had at bootstrap.
        cluster.kill(2).await;
        cluster.nodes[2].endpoint = cluster.hub.endpoint("n2", kiln_net::Role::Node);
        cluster.start(2).await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        cluster.nodes[2].endpoint.cut();
        start_twin(&mut cluster).await;
        cluster.settle(&[0, 1, 3], &["a"]).await;
        sleep(A_WHILE).await;
        cluster.kill(0).await;
        cluster.kill(1).await;
        cluster.nodes[2].endpoint.heal();
        cluster.start(first).await;
        cluster.start(second).await;
        // The older twin has called this node, and the other knows only of the newer.
        let older = cluster.nodes[2].info.node;
        cluster.nodes[first].replicas.as_ref().unwrap().address_noter()(older.id, older.address);
        sleep(std::time::Duration::from_millis(split_after_ms)).await;

        // An endpoint is cut from all or from none, so the two sides take turns.
        let mut lists = Vec::new();
        for (side, command) in [([first, 2], "b"), ([second, 3], "c")] {
            cluster.nodes.iter().for_each(|node| node.endpoint.cut());
            if !lists.is_empty() {
                cluster.until("nobody leads", |it| it.leadership().is_none()).await;
            }
            side.into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
            sleep(A_WHILE).await;
            if let Some((leader, _)) = cluster.leadership() {
                cluster.commit(command).await;
                lists.push(cluster.list(leader));
            }
        }
        assert!(lists.is_sorted_by(|a, b| b.starts_with(a)), "a commit was lost: {lists:?}");
        cluster.nodes.iter().for_each(|node| node.endpoint.heal());
        sleep(A_WHILE).await;
        cluster.commit("d").await;
    }
}
