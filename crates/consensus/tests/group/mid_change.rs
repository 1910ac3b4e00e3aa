//! Sound replicas restart in the middle of a change, beside a dead one that is joining or leaving.

use std::time::Duration;

use tokio::time::sleep;

use crate::cluster::Cluster;

pub async fn lose_power(cluster: &mut Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.nodes[node].endpoint.cut());
    for &node in nodes {
        cluster.kill(node).await;
    }
    for &node in nodes {
        cluster.nodes[node].endpoint.heal();
        cluster.start(node).await;
    }
}

/// A shard that has grown from three replicas to four, whose fourth has just died.
pub async fn with_a_dead_fourth() -> Cluster {
    let mut cluster = about_to_grow().await;
    cluster.offer(&[0, 1, 2, 3]).await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    cluster.offer(&[0, 1, 2]).await;
    cluster.kill(3).await;
    cluster
}

async fn about_to_grow() -> Cluster {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.config.adds_fourth_replica = true;
    lose_power(&mut cluster, &[0, 1, 2, 3]).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_replica_restarts_while_a_dead_fourth_is_being_given_up() {
    let mut cluster = with_a_dead_fourth().await;
    let leader = cluster.leader().await.0;
    sleep(cluster.config.replace_after - Duration::from_millis(800)).await;
    cluster.kill((leader + 1) % 3).await;
    let is_joint = |it: &Cluster| it.status(leader).unwrap().members.iter().any(|it| it.is_leaving);
    cluster.until("the change has begun", is_joint).await;
    sleep(Duration::from_secs(3)).await;
    cluster.start((leader + 1) % 3).await;
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

/// A restart spares the fourth only because no answer has the three new voters. If an append could still
/// bring them, two replicas could elect a leader without a commit that the fourth had made.
#[tokio::test(start_paused = true)]
async fn no_follower_is_sent_new_voters_that_their_leader_could_forget() {
    let mut cluster = with_a_dead_fourth().await;
    let leader = cluster.leader().await.0;
    let has_new_voters = |it: &Cluster, node| {
        let members = it.status(node).map(|it| it.members).unwrap_or_default();
        members.iter().filter(|it| it.voter).count() == 3
    };
    sleep(cluster.config.replace_after - Duration::from_secs(2)).await;
    cluster.nodes[leader].disk.set_sync_time(Duration::from_millis(300));
    cluster.until("a follower has them", |it| has_new_voters(it, (leader + 1) % 3)).await;
    let written = cluster.nodes[leader].disk.image();
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.nodes[leader].disk.restore(&written);
    cluster.start(leader).await;
    cluster.stays_leaderless().await;
    assert!(has_new_voters(&cluster, leader), "its sender has forgotten them");
}

#[tokio::test(start_paused = true)]
async fn three_replicas_restart_beside_a_newcomer_that_died_while_it_caught_up() {
    let mut cluster = about_to_grow().await;
    cluster.nodes[3].disk.set_sync_time(Duration::from_millis(500));
    cluster.offer(&[0, 1, 2, 3]).await;
    cluster.until("it has a newcomer", |it| it.status(0).unwrap().members.len() == 4).await;
    cluster.nodes[3].endpoint.cut();
    lose_power(&mut cluster, &[0, 1, 2]).await;
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_dead_replica_is_replaced_while_a_fourth_cannot_catch_up() {
    let mut cluster = Cluster::new(5, 3).await;
    for number in 0..10 {
        cluster.commit(&number.to_string().repeat(100_000)).await;
        sleep(Duration::from_millis(500)).await;
    }
    cluster.config.adds_fourth_replica = true;
    // It answers every heartbeat, but the snapshot that it needs never arrives.
    cluster.nodes[3].deaf_to = Some("consensus.snapshot_chunk");
    lose_power(&mut cluster, &[0, 1, 2, 3, 4]).await;
    cluster.offer(&[0, 1, 2, 3]).await;
    let leader = cluster.leader().await.0;
    cluster.until("it has a newcomer", |it| it.status(leader).unwrap().members.len() == 4).await;
    let dead = (leader + 1) % 3;
    cluster.kill(dead).await;
    cluster.offer(&[leader, (leader + 2) % 3, 3, 4]).await;
    let votes = |cluster: &Cluster, node: usize| {
        let address = cluster.nodes[node].endpoint.address();
        cluster.status(leader).unwrap().members.iter().any(|it| it.voter && it.address == address)
    };
    cluster.until("the spare has taken its place", |it| votes(it, 4) && !votes(it, dead)).await;
    cluster.commit("b").await;
}
