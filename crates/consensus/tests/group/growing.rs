//! Shards that outgrow their machines, their addresses or their disks.

use kiln_net::Role;
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

async fn offer(cluster: &Cluster, nodes: &[usize]) {
    let hosts = nodes.iter().map(|&node| cluster.nodes[node].info.clone()).collect();
    cluster.leader().await.1.offer_hosts(hosts);
}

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
    offer(&cluster, &[0, 1, 2, 4]).await;
    sleep(A_WHILE).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    offer(&cluster, &[0, 1, 2, 3, 4]).await;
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
        offer(&cluster, &staying).await;
        match dies {
            true => cluster.kill(gone).await,
            false => leadership.evacuate([cluster.nodes[gone].info.node.id].into()),
        }
        cluster.settle(&staying[..3], &["a"]).await;
        cluster.commit("b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_moved_and_lost_its_disk_is_found_through_a_contact() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.config.contacts = vec![cluster.nodes[3].endpoint.address()];
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.nodes[2].disk.restore(&Default::default());
    cluster.nodes[2].endpoint = cluster.hub.endpoint("n2", Role::Node);
    for node in 0..3 {
        cluster.start(node).await;
    }
    cluster.stays_leaderless().await;
    let moved = cluster.nodes[2].info.node;
    cluster.nodes[3].replicas.as_ref().unwrap().address_noter()(moved.id, moved.address);
    cluster.settle(&[0, 1, 2], &["a"]).await;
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
async fn two_nodes_that_move_at_once_find_each_other_through_the_third() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    for node in 0..2 {
        cluster.kill(node).await;
        cluster.nodes[node].endpoint = cluster.hub.endpoint(&format!("n{node}"), Role::Node);
    }
    cluster.start(0).await;
    cluster.start(1).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_disk_stays_full_is_replaced_on_a_spare_that_has_room() {
    let cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    offer(&cluster, &[0, 1, 2, 3, 4]).await;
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
    offer(&cluster, &[3]).await;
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
    offer(&cluster, &[leader, witness, stale]).await;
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
