//! Shards that outgrow their machines or their disks.

use std::time::Duration;

use kiln_consensus::{MemoryImage, ReplicaRole};
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

async fn restart_all(cluster: &mut Cluster) {
    for node in 0..cluster.nodes.len() {
        cluster.kill(node).await;
        cluster.start(node).await;
    }
}

/// Three replicas, and then a fourth on `n3`. `n4` shares `n0`'s machine.
async fn grown() -> Cluster {
    let mut cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    cluster.config.adds_fourth_replica = true;
    cluster.nodes[4].info.machine = cluster.nodes[0].info.machine.clone();
    restart_all(&mut cluster).await;
    cluster.offer(&[0, 1, 2, 4]).await;
    sleep(A_WHILE).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.offer(&[0, 1, 2, 3, 4]).await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_given_a_fourth_machine_can_restart_one_while_another_is_away() {
    let mut cluster = grown().await;
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.start(1).await;
    cluster.commit("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_fourth_replica_is_given_up_when_a_machine_is_drained_or_dies() {
    for dies in [false, true] {
        let mut cluster = grown().await;
        let (leader, leadership) = cluster.leader().await;
        let gone = if leader == 1 { 2 } else { 1 };
        let staying = Vec::from_iter((0..5).filter(|&node| node != gone));
        cluster.offer(&staying).await;
        match dies {
            true => cluster.kill(gone).await,
            false => leadership.evacuate([cluster.nodes[gone].info.node.id].into()),
        }
        cluster.settle(&staying[..3], &["a"]).await;
        cluster.commit("b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fourth_replica_that_is_lost_is_given_up_if_its_node_cannot_make_another() {
    let mut cluster = grown().await;
    cluster.offer(&[0, 1, 2, 3]).await;
    cluster.kill(3).await;
    cluster.nodes[3].disk.restore(&Default::default());
    cluster.nodes[3].disk.set_failing(true);
    cluster.start(3).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.commit("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_does_not_fit_stops_no_replica_and_is_taken_once_it_does() {
    use kiln_consensus::ReplicaDisk;

    let cluster = Cluster::new(3, 3).await;
    let term = cluster.leader().await.1.term();
    cluster.nodes.iter().for_each(|node| node.disk.set_size(150_000));
    cluster.commit(&"a".repeat(100_000)).await;
    sleep(A_WHILE).await;
    cluster.commit("b").await;
    assert_eq!(cluster.leader().await.1.term(), term);

    let disk = &cluster.nodes[0].disk;
    assert!(disk.read("shard-0.snapshot").await.unwrap().is_none());
    disk.set_size(1_000_000);
    sleep(A_WHILE).await;
    assert!(disk.read("shard-0.snapshot").await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_leader_goes_by_the_room_that_a_majority_have() {
    let cluster = Cluster::new(3, 3).await;
    for (node, size_bytes) in cluster.nodes.iter().zip([64 << 20, 16 << 20, 32 << 20]) {
        node.disk.set_size(size_bytes);
    }
    sleep(A_WHILE).await;
    assert_eq!(cluster.leader().await.1.room_bytes(), Some(14 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_leader_goes_by_a_small_disk_only_once_a_larger_has_been_away_for_long() {
    let mut cluster = Cluster::new(3, 3).await;
    for (node, size_bytes) in cluster.nodes.iter().zip([64 << 20, 16 << 20, 32 << 20]) {
        node.disk.set_size(size_bytes);
    }
    sleep(A_WHILE).await;
    cluster.kill(2).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.leader().await.1.room_bytes(), Some(14 << 20));
    sleep(4 * A_WHILE).await;
    assert_eq!(cluster.leader().await.1.room_bytes(), Some(7 << 20));
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_disk_stays_full_is_replaced_on_a_spare_that_has_room() {
    let cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    cluster.offer(&[0, 1, 2, 3, 4]).await;
    // Votes still fit, so these replicas start again each time, and answer.
    cluster.nodes[2..4].iter().for_each(|node| node.disk.set_size(20_000));
    let expected = ["a".into(), "b".repeat(30_000)];
    cluster.commit(&expected[1]).await;
    cluster.settle(&[0, 1, 4], &expected).await;
    cluster.until("it is erased", |it| it.role(2).is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_snapshot_has_rotted_writes_it_again_for_a_new_replica() {
    use kiln_consensus::ReplicaDisk;

    let mut cluster = Cluster::new(4, 3).await;
    let expected = ["a", "b", "c"].map(|it| it.repeat(100_000));
    for command in &expected {
        cluster.commit(command).await;
    }
    sleep(A_WHILE).await;
    let (leader, leadership) = cluster.leader().await;
    cluster.nodes[leader].disk.replace("shard-0.snapshot", "rot".into()).await.unwrap();
    cluster.offer(&[3]).await;
    cluster.kill((leader + 1) % 3).await;
    cluster.settle(&[leader, (leader + 2) % 3, 3], &expected).await;
    assert_eq!(cluster.leader().await.1.term(), leadership.term());
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_loses_nothing_after_a_fourth_replica_is_given_up_with_two_away() {
    let mut cluster = grown().await;
    let (leader, leadership) = cluster.leader().await;
    let [witness, stale, drained] = [1, 2, 3].map(|it| (leader + it) % 4);
    let backup = cluster.nodes[leader].disk.image();
    cluster.offer(&[leader, witness, stale]).await;
    // The leader begins the change before it has noticed that these two are gone.
    cluster.kill(stale).await;
    cluster.kill(drained).await;
    leadership.evacuate([cluster.nodes[drained].info.node.id].into());
    leadership.propose("b".into());
    sleep(A_WHILE).await;
    let committed = cluster.list(leader);

    cluster.kill(leader).await;
    cluster.nodes[leader].disk.restore(&backup);
    cluster.nodes[witness].endpoint.cut();
    for node in [leader, stale, drained] {
        cluster.start(node).await;
    }
    sleep(A_WHILE).await;
    cluster.nodes[witness].endpoint.heal();
    sleep(A_WHILE).await;
    cluster.commit("c").await;
    let list = cluster.list(cluster.leader().await.0);
    assert!(list.starts_with(&committed), "{list:?} lacks some of {committed:?}");
}

/// Parts the leader and the fourth replica, which is catching up, from the other two. Those commit
/// "b". Returns the nodes in that order, and a copy of the third's disk from before.
async fn split_while_growing() -> (Cluster, [usize; 4], MemoryImage) {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.config.adds_fourth_replica = true;
    restart_all(&mut cluster).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let leader = cluster.leader().await.0;
    let nodes @ [_, _, third, last] = [leader, 3, (leader + 1) % 3, (leader + 2) % 3];
    let backup = cluster.nodes[third].disk.image();
    cluster.nodes[3].disk.set_sync_time(Duration::from_millis(200));
    cluster.offer(&[0, 1, 2, 3]).await;
    cluster.until("a learner is added", |it| it.status(third).unwrap().members.len() == 4).await;
    sleep(Duration::from_millis(20)).await;
    // An endpoint is cut from all or from none, so the two sides take turns.
    cluster.nodes[last].endpoint.cut();
    // The third goes once it has acknowledged the announcement, which the leader is still writing.
    cluster.nodes[leader].disk.set_sync_time(Duration::from_millis(200));
    let as_of = |it: &Cluster| it.status(third).unwrap().members_as_of;
    let added = as_of(&cluster);
    cluster.until("the learner is announced", |it| as_of(it) > added).await;
    sleep(Duration::from_millis(20)).await;
    cluster.nodes[third].endpoint.cut();
    cluster.until("the fourth is a voter", |it| it.role(3) == Some(ReplicaRole::Voter)).await;
    cluster.until("nobody leads", |it| it.leadership().is_none()).await;
    [leader, 3].into_iter().for_each(|node| cluster.nodes[node].endpoint.cut());
    [third, last].into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
    cluster.commit("b").await;
    (cluster, nodes, backup)
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_loses_nothing_after_a_split_while_the_fourth_replica_was_added() {
    let (mut cluster, [leader, fourth, old, witness], backup) = split_while_growing().await;
    cluster.nodes[witness].endpoint.cut();
    cluster.kill(old).await;
    cluster.nodes[old].disk.restore(&backup);
    cluster.until("nobody leads", |it| it.leadership().is_none()).await;
    [leader, fourth].into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
    cluster.start(old).await;
    cluster.stays_leaderless().await;
    cluster.nodes[witness].endpoint.heal();
    sleep(A_WHILE).await;
    cluster.commit("c").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b", "c"]);
}

#[tokio::test(start_paused = true)]
async fn the_two_that_missed_commits_while_the_fourth_replica_was_added_are_not_forced_unawares() {
    let (mut cluster, [leader, fourth, third, last], _) = split_while_growing().await;
    cluster.kill(third).await;
    cluster.kill(last).await;
    [leader, fourth].into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
    cluster.stays_leaderless().await;
    let at_risk = cluster.at_risk(&[leader, fourth]).await;
    assert!(at_risk.contains(&third) && at_risk.contains(&last), "{at_risk:?}");
    cluster.stays_leaderless().await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_began_on_two_nodes_gets_a_third_replica_and_then_outlives_a_disk() {
    let mut cluster = Cluster::new(3, 2).await;
    cluster.commit("a").await;
    cluster.offer(&[0, 1, 2]).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.restore(&Default::default());
    cluster.start(1).await;
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_began_on_two_nodes_gives_any_of_three_back() {
    for (drained, has_grown) in [(2, true), (1, true), (0, true), (1, false)] {
        let cluster = Cluster::new(3, 2).await;
        cluster.commit("a").await;
        cluster.nodes[2].disk.set_sync_time(Duration::from_millis(200));
        cluster.offer(&[0, 1, 2]).await;
        cluster.until("a learner is added", |it| it.status(0).unwrap().members.len() == 3).await;
        if has_grown {
            cluster.settle(&[0, 1, 2], &["a"]).await;
        }
        let staying = Vec::from_iter((0..3).filter(|&node| node != drained));
        // The second time is for the leader that a drained one hands over to.
        for _ in 0..2 {
            cluster.offer(&staying).await;
            cluster.leader().await.1.evacuate([cluster.nodes[drained].info.node.id].into());
            sleep(A_WHILE).await;
        }
        cluster.settle(&staying, &["a"]).await;
    }
}
