//! A shard of four replicas restarts without one of them, and still trusts no disk.

use kiln_consensus::{ReplicaRole, force_recover_without};
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster, SHARD};

#[tokio::test(start_paused = true)]
async fn after_power_loss_three_carry_on_and_replace_the_one_that_never_returns() {
    let mut cluster = Cluster::new(5, 4).await;
    cluster.commit("a").await;
    for node in 0..4 {
        cluster.kill(node).await;
    }
    cluster.nodes[0].endpoint.cut();
    for node in 1..4 {
        cluster.start(node).await;
    }
    cluster.commit("b").await;
    cluster.leader().await.1.offer_hosts(vec![cluster.nodes[4].info.clone()]);
    cluster.settle(&[1, 2, 3, 4], &["a", "b"]).await;
}

/// Commits on nodes 0, 1 and 2 alone, and then kills all four and rolls node 1's disk back.
async fn with_old_disk_and_stale_replica() -> Cluster {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    let backup = cluster.nodes[1].disk.image();
    cluster.kill(3).await;
    cluster.commit("b").await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    cluster.nodes[1].disk.restore(&backup);
    cluster
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_beside_a_dead_leader_and_a_stale_replica_loses_nothing() {
    let mut cluster = with_old_disk_and_stale_replica().await;
    for node in 1..4 {
        cluster.start(node).await;
    }
    cluster.commit("c").await;
    let has_all = |it: &Cluster| (1..4).all(|node| it.list(node) == ["a", "b", "c"]);
    cluster.until("the three agree", has_all).await;
}

#[tokio::test(start_paused = true)]
async fn two_answers_are_never_spared() {
    let mut cluster = with_old_disk_and_stale_replica().await;
    cluster.start(1).await;
    cluster.start(3).await;
    cluster.stays_leaderless().await;
    assert_eq!(cluster.role(1), Some(ReplicaRole::Recovering));
}

pub async fn force(cluster: &Cluster, node: usize, abandoned: usize) -> bool {
    let (at, abandoned) = (cluster.nodes[node].endpoint.address(), &cluster.nodes[abandoned].info);
    force_recover_without(&cluster.operator(), SHARD, at, Some(abandoned.node.id)).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn any_two_of_four_can_be_forced_to_recover_and_lose_nothing() {
    // Node 0 leads, and node 3 lacks a commit, which is too large to be left in the log.
    for [first, second, dead, abandoned] in [[0, 3, 1, 2], [1, 3, 2, 0], [1, 2, 0, 3], [0, 1, 2, 3]]
    {
        for restarts in [false, true] {
            let mut cluster = Cluster::new(5, 4).await;
            cluster.commit("a").await;
            cluster.settle(&[0, 1, 2, 3], &["a"]).await;
            cluster.nodes[3].endpoint.cut();
            let expected = ["a".into(), "b".repeat(100_000), "c".into(), "d".into()];
            cluster.commit(&expected[1]).await;
            cluster.commit("c").await;
            cluster.kill(dead).await;
            cluster.kill(abandoned).await;
            cluster.nodes[3].endpoint.heal();
            for node in [first, second].into_iter().filter(|_| restarts) {
                cluster.kill(node).await;
                cluster.start(node).await;
            }
            cluster.until("nobody leads", |it| it.leadership().is_none()).await;
            cluster.stays_leaderless().await;

            // One that has yet to give up on the other as its leader need not be told.
            assert!(
                force(&cluster, first, abandoned).await | force(&cluster, second, abandoned).await
            );
            cluster.commit("d").await;
            cluster.leader().await.1.offer_hosts(vec![cluster.nodes[4].info.clone()]);
            cluster.settle(&[first, second, 4], &expected).await;
            cluster.start(dead).await;
            cluster.start(abandoned).await;
            let are_erased = |it: &Cluster| it.role(dead).or(it.role(abandoned)).is_none();
            cluster.until("those that come back after all are erased", are_erased).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_voter_is_given_up_by_a_shard_that_has_a_leader_and_no_replica_leads_alone() {
    for count in [3, 4] {
        let mut cluster = Cluster::new(count, count).await;
        cluster.commit("a").await;
        cluster.settle(&Vec::from_iter(0..count), &["a"]).await;
        assert!(!force(&cluster, 0, 2).await && !force(&cluster, 1, 2).await);
        for node in 1..count {
            cluster.kill(node).await;
        }
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
        assert_eq!(force(&cluster, 0, 2).await, count == 4);
        cluster.stays_leaderless().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_can_be_given_up_although_its_node_has_a_learner_too() {
    // Which of the two has the lower id differs from node to node.
    for [left, wiped, dead] in [[1, 2, 3], [1, 3, 2], [2, 1, 3], [3, 1, 2], [2, 3, 1], [3, 2, 1]] {
        let mut cluster = Cluster::new(4, 4).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3], &["a"]).await;
        cluster.kill(dead).await;
        cluster.kill(wiped).await;
        cluster.nodes[wiped].disk.restore(&Default::default());
        cluster.nodes[wiped].info.node.incarnation.0 = u64::MAX / 4 * left as u64;
        cluster.start(wiped).await;
        cluster.until("a learner is added", |it| it.status(0).unwrap().members.len() == 5).await;
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
        assert!(force(&cluster, 0, wiped).await | force(&cluster, left, wiped).await);
        cluster.commit("b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_of_four_can_be_forced_to_finish_a_replacement() {
    let mut cluster = Cluster::new(5, 4).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    cluster.nodes[4].disk.set_sync_time(std::time::Duration::from_millis(200));
    cluster.leader().await.1.offer_hosts(vec![cluster.nodes[4].info.clone()]);
    cluster.kill(2).await;
    let has_learner = |it: &Cluster| it.status(3).unwrap().members.len() == 5;
    cluster.until("a learner is added", has_learner).await;
    sleep(std::time::Duration::from_millis(20)).await;
    cluster.kill(3).await;
    cluster.until("nobody leads", |it| it.leadership().is_none()).await;
    cluster.stays_leaderless().await;
    assert!(cluster.status(0).unwrap().members.iter().any(|it| it.is_joining));
    for node in [0, 1, 4] {
        force(&cluster, node, 3).await;
    }
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 4], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_loses_its_newcomer_and_another_can_be_forced_whoever_then_leads() {
    // Node 2 is the one that leaves.
    for restarted in [&[][..], &[0], &[1], &[0, 1], &[0, 2], &[0, 1, 2]] {
        let mut cluster = Cluster::new(5, 4).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3], &["a"]).await;
        cluster.nodes[4].disk.set_sync_time(std::time::Duration::from_millis(200));
        let leadership = cluster.leader().await.1;
        leadership.offer_hosts(vec![cluster.nodes[4].info.clone()]);
        leadership.evacuate([cluster.nodes[2].info.node.id].into());
        let has_learner = |it: &Cluster| it.status(3).unwrap().members.len() == 5;
        cluster.until("a learner is added", has_learner).await;
        cluster.kill(3).await;
        let is_joint = |it: &Cluster| it.status(0).unwrap().members.iter().any(|it| it.is_joining);
        cluster.until("the change of voters begins", is_joint).await;
        cluster.kill(4).await;
        if restarted == [0] {
            // Only node 2 keeps this entry, so it is the one to be elected.
            sleep(A_WHILE / 100).await;
            cluster.nodes[1].endpoint.cut();
            let backup = cluster.nodes[0].disk.image();
            leadership.propose("x".into());
            sleep(A_WHILE / 100).await;
            cluster.kill(0).await;
            cluster.nodes[0].disk.restore(&backup);
            cluster.nodes[1].endpoint.heal();
            cluster.start(0).await;
        }
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        for &node in restarted {
            cluster.kill(node).await;
            cluster.start(node).await;
        }
        cluster.stays_leaderless().await;
        for node in [2, 1, 0] {
            force(&cluster, node, 3).await;
        }
        sleep(A_WHILE).await;
        cluster.commit("b").await;
        let list = cluster.list(cluster.leader().await.0);
        assert!(list == ["a", "b"] || list == ["a", "x", "b"], "{list:?}");
    }
}

/// Forces nodes 0 and 1, which commit "b". Then the other two return, either one at a time, or just as
/// node 0 gets an old disk and node 1 is cut off. Returns what the shard holds in the end.
async fn after_the_abandoned_return(one_at_a_time: Option<[usize; 2]>) -> Vec<String> {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    let backup = cluster.nodes[0].disk.image();
    cluster.kill(2).await;
    cluster.kill(3).await;
    cluster.until("nobody leads", |it| it.leadership().is_none()).await;
    cluster.stays_leaderless().await;
    assert!(force(&cluster, 0, 3).await | force(&cluster, 1, 3).await);
    cluster.commit("b").await;
    sleep(A_WHILE).await;

    let mut stopped = vec![0, 2, 3];
    if let Some([first, _]) = one_at_a_time {
        stopped.retain(|&node| node != first);
        cluster.start(first).await;
        sleep(A_WHILE).await;
    }
    cluster.nodes[1].endpoint.cut();
    cluster.kill(0).await;
    cluster.nodes[0].disk.restore(&backup);
    for node in stopped {
        cluster.start(node).await;
    }
    sleep(A_WHILE).await;
    if cluster.leadership().is_none() {
        cluster.nodes[1].endpoint.heal();
    }
    cluster.commit("c").await;
    cluster.list(cluster.leader().await.0)
}

#[tokio::test(start_paused = true)]
async fn abandoned_nodes_that_return_one_at_a_time_lose_nothing_beside_an_old_disk() {
    for order in [[2, 3], [3, 2]] {
        assert_eq!(after_the_abandoned_return(Some(order)).await, ["a", "b", "c"]);
    }
}

/// See `journal/bugs/abandoned-nodes-outvote-the-forced.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a commit was lost")]
async fn abandoned_nodes_that_return_together_lose_nothing_beside_an_old_disk() {
    assert_eq!(after_the_abandoned_return(None).await, ["a", "b", "c"], "a commit was lost");
}
