//! Disks that are older than several replacements, and several old disks at once.

use kiln_consensus::MemoryImage;
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

/// Moves a shard from nodes 0, 1 and 2 to 0, 3 and 4, and commits "b" there. Node 2 is dead and knows
/// nothing of that. Returns the first three disks as they were before.
async fn after_two_replacements() -> (Cluster, [MemoryImage; 3]) {
    let mut cluster = Cluster::new(5, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let images = [0, 1, 2].map(|node| cluster.nodes[node].disk.image());
    cluster.kill(2).await;
    cluster.offer(&[3]).await;
    cluster.settle(&[0, 1, 3], &["a"]).await;
    cluster.offer(&[4]).await;
    cluster.leader().await.1.evacuate([cluster.nodes[1].info.node.id].into());
    cluster.settle(&[0, 3, 4], &["a"]).await;
    cluster.commit("b").await;
    sleep(A_WHILE).await;
    for node in [0, 1, 3, 4] {
        cluster.kill(node).await;
    }
    (cluster, images)
}

async fn start(cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.start(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_does_not_revive_its_members_beside_a_wiped_one_and_one_that_was_away() {
    let (mut cluster, [old, ..]) = after_two_replacements().await;
    cluster.nodes[0].disk.restore(&old);
    cluster.nodes[1].disk.restore(&Default::default());
    start(&mut cluster, &[0, 1, 2]).await;
    cluster.stays_leaderless().await;
    start(&mut cluster, &[3, 4]).await;
    cluster.settle(&[0, 3, 4], &["a", "b"]).await;
}

/// Checks that the replicas on `witnesses` stop the branch that lacks "b", and can still be forced.
async fn check_fork_is_stopped(mut cluster: Cluster, restored: &[usize], witnesses: &[usize]) {
    let is_stopped = |it: &Cluster, node| {
        it.status(node).and_then(|it| it.trouble).is_some_and(|it| it.contains("lacks commits"))
    };
    cluster.until("it stops", |it| restored.iter().any(|&node| is_stopped(it, node))).await;
    sleep(4 * A_WHILE).await;
    cluster.stays_leaderless().await;
    for &node in restored {
        cluster.kill(node).await;
    }
    cluster.plan(witnesses).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    cluster.commit("d").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b", "d"]);
}

#[tokio::test(start_paused = true)]
async fn replicas_that_a_fork_has_never_heard_of_are_not_erased_by_it() {
    let (mut cluster, images) = after_two_replacements().await;
    (0..2).for_each(|node| cluster.nodes[node].disk.restore(&images[node]));
    start(&mut cluster, &[0, 1, 2]).await;
    cluster.commit("c").await;
    start(&mut cluster, &[3, 4]).await;
    check_fork_is_stopped(cluster, &[0, 1, 2], &[3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_of_a_fork_does_not_drop_its_commits_for_it() {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(4, 4).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3], &["a"]).await;
        let images = [0, 1, 2].map(|node| cluster.nodes[node].disk.image());
        cluster.commit("b").await;
        sleep(A_WHILE).await;
        cluster.nodes[3].endpoint.cut();
        for (node, image) in images.iter().enumerate() {
            cluster.kill(node).await;
            cluster.nodes[node].disk.restore(image);
        }
        start(&mut cluster, &[0, 1, 2]).await;
        cluster.commit("c").await;
        if restarts {
            cluster.kill(3).await;
            cluster.start(3).await;
        }
        cluster.nodes[3].endpoint.heal();
        check_fork_is_stopped(cluster, &[0, 1, 2], &[3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_answers_the_restarted_replicas_whose_commits_it_lacks() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.nodes[0].endpoint.cut();
    cluster.until("another leads", |it| it.leadership().is_some_and(|(node, _)| node != 0)).await;
    cluster.commit("b").await;
    sleep(A_WHILE).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.nodes[0].endpoint.heal();
    start(&mut cluster, &[1, 2]).await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

/// Restores three of four replicas from before "b", while the fourth is cut off, and commits `commands`
/// there. Both branches begin with a restart, so that they use the same terms.
async fn check_long_fork_is_stopped(commands: &[String]) {
    for restarts in [false, true] {
        let mut cluster = Cluster::new(4, 4).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3], &["a"]).await;
        for node in 0..4 {
            cluster.kill(node).await;
        }
        let images = [0, 1, 2].map(|node| cluster.nodes[node].disk.image());
        start(&mut cluster, &[0, 1, 2]).await;
        cluster.commit("b").await;
        cluster.start(3).await;
        cluster.settle(&[0, 1, 2, 3], &["a", "b"]).await;
        sleep(A_WHILE).await;
        cluster.nodes[3].endpoint.cut();
        for (node, image) in images.iter().enumerate() {
            cluster.kill(node).await;
            cluster.nodes[node].disk.restore(image);
        }
        start(&mut cluster, &[0, 1, 2]).await;
        for command in commands {
            cluster.commit(command).await;
            sleep(std::time::Duration::from_millis(500)).await;
        }
        if restarts {
            cluster.kill(3).await;
            cluster.start(3).await;
        }
        cluster.nodes[3].endpoint.heal();
        check_fork_is_stopped(cluster, &[0, 1, 2], &[3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_has_passed_the_last_commit_in_the_same_term_is_stopped() {
    check_long_fork_is_stopped(&vec!["c".into(); 10]).await;
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_has_compacted_its_log_beyond_the_last_commit_is_stopped() {
    check_long_fork_is_stopped(&vec!["c".repeat(100_000); 10]).await;
}
