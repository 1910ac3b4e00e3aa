//! Replicas that are drained, or are gone for good.

use std::time::Duration;

use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

#[tokio::test(start_paused = true)]
async fn a_silent_replica_is_replaced_on_a_free_machine_and_erases_itself_if_it_returns() {
    let mut cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    cluster.nodes[3].info.machine = cluster.nodes[0].info.machine.clone();
    let live = [0, 1, 3, 4].map(|node| cluster.nodes[node].info.clone());
    cluster.leader().await.1.offer_hosts(live.into());
    cluster.kill(2).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.role(4), None);
    cluster.settle(&[0, 1, 4], &["a"]).await;

    cluster.start(2).await;
    cluster.until("it is erased", |it| it.role(2).is_none()).await;
    cluster.kill(0).await;
    cluster.commit("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_replaced_while_cut_off_erases_itself() {
    let cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.nodes[0].endpoint.cut();
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    cluster.leader().await.1.offer_hosts(vec![cluster.nodes[3].info.clone()]);
    cluster.settle(&[1, 2, 3], &["a"]).await;
    cluster.nodes[0].endpoint.heal();
    cluster.until("it is erased", |it| it.role(0).is_none()).await;
}

#[tokio::test(start_paused = true)]
async fn every_disk_can_be_emptied_in_turn() {
    let mut cluster = Cluster::new(3, 3).await;
    let mut expected = Vec::new();
    for node in [0, 1, 2, 0] {
        expected.push(node.to_string().repeat(100_000));
        cluster.commit(expected.last().unwrap()).await;
        cluster.kill(node).await;
        cluster.nodes[node].disk.restore(&Default::default());
        cluster.start(node).await;
        cluster.settle(&[0, 1, 2], &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_leader_may_die_as_soon_as_no_replica_gives_a_reason_to_wait() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.restore(&Default::default());
    cluster.start(1).await;
    // Every turn of the scheduler is looked at, since a change of members takes only a few.
    let is_ready = |cluster: &Cluster| {
        (0..3).all(|node| cluster.status(node).is_some_and(|it| it.reason_to_wait().is_none()))
    };
    for _ in 0..1_000_000 {
        if is_ready(&cluster) {
            break;
        }
        tokio::time::advance(Duration::from_micros(20)).await;
    }
    assert!(is_ready(&cluster));
    let (leader, _) = cluster.leadership().unwrap();
    cluster.kill(leader).await;
    cluster.commit("b").await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_of_a_replaced_replica_is_itself_replaced() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    let backup = cluster.nodes[1].disk.image();
    for image in [&Default::default(), &backup] {
        cluster.kill(1).await;
        cluster.nodes[1].disk.restore(image);
        cluster.start(1).await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_replica_that_was_replaced_elsewhere_erases_itself() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.leader().await.1.offer_hosts(vec![cluster.nodes[3].info.clone()]);
    cluster.kill(2).await;
    cluster.nodes[2].disk.flip_bits(|bits| bits / 2);
    cluster.settle(&[0, 1, 3], &["a"]).await;
    cluster.start(2).await;
    cluster.until("it is erased", |it| it.role(2).is_none()).await;
}

/// Node 2 is gone for good and node 1 was emptied, both since node 0's backup.
#[tokio::test(start_paused = true)]
async fn an_old_disk_that_names_replaced_peers_does_not_block_recovery_from_power_loss() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    let backup = cluster.nodes[0].disk.image();
    cluster.leader().await.1.offer_hosts(vec![cluster.nodes[3].info.clone()]);
    cluster.kill(2).await;
    cluster.settle(&[0, 1, 3], &["a"]).await;
    cluster.kill(1).await;
    cluster.nodes[1].disk.restore(&Default::default());
    cluster.start(1).await;
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 3], &["a", "b"]).await;
    for node in [0, 1, 3] {
        cluster.kill(node).await;
    }
    cluster.nodes[0].disk.restore(&backup);
    for node in [0, 1, 3] {
        cluster.start(node).await;
    }
    cluster.settle(&[0, 1, 3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_doubled_up_are_spread_again_when_a_machine_returns() {
    let mut cluster = Cluster::new(5, 4).await;
    cluster.commit("a").await;
    cluster.nodes[4].info.machine = cluster.nodes[0].info.machine.clone();
    cluster.offer(&[0, 1, 3, 4]).await;
    cluster.kill(2).await;
    cluster.settle(&[0, 1, 3, 4], &["a"]).await;

    cluster.start(2).await;
    cluster.offer(&[0, 1, 2, 3, 4]).await;
    cluster.until("the second on one machine is erased", |it| it.role(4).is_none()).await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_cut_off_gives_a_reason_to_wait_and_so_does_its_leader() {
    for node in [0, 2] {
        let cluster = Cluster::new(3, 3).await;
        cluster.commit("a").await;
        cluster.nodes[node].endpoint.cut();
        sleep(A_WHILE).await;
        let cut_off = cluster.status(node).unwrap();
        assert!(cut_off.reason_to_wait().is_some() && cut_off.is_alone, "{cut_off:?}");
        let members = cluster.status(cluster.leader().await.0).unwrap().members;
        assert_eq!(members.iter().filter(|it| it.is_in_touch()).count(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_replica_is_not_replaced_where_that_would_give_a_machine_a_majority() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.nodes[3].info.machine = cluster.nodes[0].info.machine.clone();
    cluster.offer(&[0, 1, 3]).await;
    cluster.kill(2).await;
    sleep(8 * A_WHILE).await;
    cluster.commit("b").await;
    assert_eq!(cluster.role(3), None);
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_loses_nothing_after_one_of_three_is_drained_while_another_is_away() {
    drain_one_of_three_and_restore_an_old_disk(0..5, A_WHILE, false).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_loses_nothing_however_long_the_other_is_away_and_though_the_drained_is_wiped()
{
    for wipes in [false, true] {
        drain_one_of_three_and_restore_an_old_disk(2..5, 5 * A_WHILE, wipes).await;
    }
}

/// Node 1 dies just before the joint membership of node 2's drain reaches it, and node 2 then leads.
#[tokio::test(start_paused = true)]
async fn a_change_ends_although_a_voter_that_stays_dies_in_the_middle_of_it() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let leadership = cluster.leader().await.1;
    cluster.nodes[3].disk.set_sync_time(A_WHILE / 100);
    leadership.offer_hosts(vec![cluster.nodes[3].info.clone()]);
    leadership.evacuate([cluster.nodes[2].info.node.id].into());
    cluster.until("a learner is added", |it| it.status(1).unwrap().members.len() == 4).await;
    cluster.nodes[1].disk.set_sync_time(A_WHILE / 100);
    cluster.until("the change of voters begins", is_joint).await;
    cluster.kill(1).await;
    cluster.commit("b").await;
    leadership.transfer_to(&[cluster.nodes[2].info.node.id]).await;
    sleep(A_WHILE).await;
    assert!(!is_joint(&cluster));
    cluster.commit("c").await;
    cluster.nodes[1].disk.restore(&Default::default());
    cluster.start(1).await;
    cluster.settle(&[0, 1, 3], &["a", "b", "c"]).await;
}

fn is_joint(cluster: &Cluster) -> bool {
    cluster.status(0).unwrap().members.iter().any(|it| it.is_joining)
}

async fn drain_one_of_three_and_restore_an_old_disk(
    stages: std::ops::Range<usize>,
    away: Duration,
    wipes: bool,
) {
    // Node 1 dies before the drain, while the newcomer catches up, or before it has stored the change.
    // In the last two stages the leader then changes too, to the node that leaves or the one that joins.
    for stage in stages {
        let mut cluster = Cluster::new(4, 3).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
        let (leadership, backup) = (cluster.leader().await.1, cluster.nodes[0].disk.image());
        cluster.nodes[3].disk.set_sync_time(A_WHILE / 100);
        leadership.offer_hosts(vec![cluster.nodes[3].info.clone()]);
        leadership.evacuate([cluster.nodes[2].info.node.id].into());
        if stage > 0 {
            let has_learner = |it: &Cluster| it.status(1).unwrap().members.len() == 4;
            cluster.until("a learner is added", has_learner).await;
        }
        if stage > 1 {
            cluster.nodes[1].disk.set_sync_time(A_WHILE / 100);
            cluster.until("the change of voters begins", is_joint).await;
            cluster.nodes[1].endpoint.cut();
        }
        let image = cluster.nodes[1].disk.image();
        cluster.kill(1).await;
        // A write that was under way does not survive.
        cluster.nodes[1].disk.restore(&image);
        cluster.nodes[1].endpoint.heal();
        if stage == 1 {
            cluster.commit("b").await;
        }
        if stage > 2 {
            cluster.commit("b").await;
            leadership.transfer_to(&[cluster.nodes[stage - 1].info.node.id]).await;
        }
        if stage == 4 {
            cluster.until("it leads", |it| it.leadership().is_some_and(|it| it.0 == 3)).await;
        }
        sleep(away).await;
        assert!(cluster.status(0).unwrap().members.iter().all(|it| !it.is_joining));
        cluster.commit("c").await;
        let committed = cluster.list(cluster.leader().await.0);

        if wipes {
            assert_eq!(cluster.role(2), None);
            cluster.kill(2).await;
            cluster.nodes[2].disk.restore(&Default::default());
            cluster.start(2).await;
        }
        cluster.kill(0).await;
        cluster.nodes[0].disk.restore(&backup);
        cluster.nodes[3].endpoint.cut();
        cluster.start(1).await;
        cluster.start(0).await;
        if stage > 1 {
            // The newcomer has become a voter, and must be heard from.
            sleep(A_WHILE).await;
            cluster.nodes[3].endpoint.heal();
        }
        cluster.commit("d").await;
        let (leader, leadership) = cluster.leader().await;
        let list = cluster.list(leader);
        assert!(list.starts_with(&committed), "{list:?} lacks some of {committed:?}");

        cluster.nodes[3].endpoint.heal();
        sleep(A_WHILE).await;
        leadership.transfer_to(&[cluster.nodes[0].info.node.id]).await;
        sleep(A_WHILE).await;
        let leadership = cluster.leader().await.1;
        leadership.offer_hosts(vec![cluster.nodes[3].info.clone()]);
        leadership.evacuate([cluster.nodes[2].info.node.id].into());
        cluster.settle(&[0, 1, 3], &list).await;
    }
}

/// The disk names b and c. First c is replaced while it is away, and then b, which erases its replica.
#[tokio::test(start_paused = true)]
async fn a_disk_that_is_older_than_two_replacements_loses_nothing() {
    let mut cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let backup = cluster.nodes[0].disk.image();
    cluster.kill(2).await;
    cluster.offer(&[3]).await;
    cluster.settle(&[0, 1, 3], &["a"]).await;
    cluster.offer(&[4]).await;
    cluster.leader().await.1.evacuate([cluster.nodes[1].info.node.id].into());
    cluster.settle(&[0, 3, 4], &["a"]).await;
    cluster.until("it is erased", |it| it.role(1).is_none()).await;
    cluster.commit("b").await;

    [3, 4].into_iter().for_each(|node| cluster.nodes[node].endpoint.cut());
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.nodes[0].disk.restore(&backup);
    for node in 0..3 {
        cluster.start(node).await;
    }
    cluster.stays_leaderless().await;
    [3, 4].into_iter().for_each(|node| cluster.nodes[node].endpoint.heal());
    cluster.settle(&[0, 3, 4], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_that_is_too_slow_makes_way_for_another() {
    let mut cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    cluster.config.replace_after = A_WHILE / 5;
    for node in 0..3 {
        cluster.kill(node).await;
        cluster.start(node).await;
        cluster.settle(&[0, 1, 2], &["a"]).await;
    }
    let expected = ["a".into(), "b".repeat(50_000)];
    cluster.commit(&expected[1]).await;
    // It answers every heartbeat, and takes nine seconds to store the log.
    cluster.nodes[3].disk.set_time_per_kib(Duration::from_millis(190));
    let (leader, leadership) = cluster.leader().await;
    cluster.offer(&[3, 4]).await;
    leadership.evacuate([cluster.nodes[(leader + 1) % 3].info.node.id].into());
    cluster.settle(&[leader, (leader + 2) % 3, 4], &expected).await;
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_although_each_try_fills_the_newcomers_link_for_longer_than_a_leader_first_waits()
 {
    let cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.nodes[3].disk.set_sync_time(A_WHILE / 100);
    cluster.offer(&[3]).await;
    cluster.leader().await.1.evacuate([cluster.nodes[2].info.node.id].into());
    let has_learner = |it: &Cluster| it.status(0).unwrap().members.iter().any(|it| !it.voter);
    for _ in 0..2 {
        cluster.until("a learner is added", has_learner).await;
        cluster.nodes[3].endpoint.stall();
        sleep(A_WHILE / 2).await;
        let was_dropped = !has_learner(&cluster);
        cluster.nodes[3].endpoint.heal();
        if !was_dropped {
            return cluster.settle(&[0, 1, 3], &["a"]).await;
        }
    }
    panic!("the newcomer was dropped each time");
}

#[tokio::test(start_paused = true)]
async fn replicas_move_apart_once_their_racks_are_named() {
    let mut cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    for (node, rack) in cluster.nodes.iter_mut().zip(["a", "a", "b", "b", "c"]) {
        node.info.rack = Some(rack.into());
    }
    cluster.offer(&[0, 1, 2, 3, 4]).await;
    cluster.settle(&[0, 2, 4], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_leave_a_rack_that_could_commit_alone_even_if_the_shard_would_still_stop_with_it()
{
    for (replica_count, racks, expected) in [(4, "aaaabbcc", "aabc"), (3, "aaabb", "aabb")] {
        let mut cluster = Cluster::new(racks.len(), replica_count).await;
        cluster.commit("a").await;
        for (node, rack) in cluster.nodes.iter_mut().zip(racks.chars()) {
            node.info.rack = Some(rack.into());
        }
        cluster.offer(&Vec::from_iter(0..racks.len())).await;
        sleep(A_WHILE).await;
        let hosts = racks.char_indices().filter(|&(node, _)| cluster.role(node).is_some());
        assert_eq!(String::from_iter(hosts.map(|it| it.1)), expected);
    }
}
