//! Forced recoveries, and what returns after them.

use kiln_consensus::{OperatorError, ReplicaRole};
use tokio::time::sleep;

use crate::cluster::{A_WHILE, Cluster};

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

            cluster.force(&[first, second]).await;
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
async fn a_shard_that_has_a_leader_is_not_forced_and_one_replica_alone_is_at_risk() {
    for count in [3, 4] {
        let mut cluster = Cluster::new(count, count).await;
        cluster.commit("a").await;
        cluster.settle(&Vec::from_iter(0..count), &["a"]).await;
        assert!(matches!(cluster.plan(&[0, 1]).await, Err(OperatorError::HasLeader)));
        for node in 1..count {
            cluster.kill(node).await;
        }
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
        assert_eq!(cluster.at_risk(&[0]).await, Vec::from_iter(1..count));
        cluster.stays_leaderless().await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_of_four_can_be_forced_beside_one_that_is_dead_and_one_that_was_wiped() {
    for [left, wiped, dead] in [[1, 2, 3], [1, 3, 2], [2, 1, 3], [3, 1, 2], [2, 3, 1], [3, 2, 1]] {
        let mut cluster = Cluster::new(4, 4).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3], &["a"]).await;
        cluster.kill(dead).await;
        cluster.kill(wiped).await;
        cluster.nodes[wiped].disk.restore(&Default::default());
        cluster.nodes[wiped].info.node.incarnation.0 = u64::MAX / 4 * left as u64;
        cluster.start(wiped).await;
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.stays_leaderless().await;
        cluster.force(&[0, left]).await;
        cluster.commit("b").await;
        cluster.offer(&[0, left, wiped]).await;
        cluster.settle(&[0, left, wiped], &["a", "b"]).await;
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
    assert_eq!(cluster.status(0).unwrap().members.len(), 5);
    cluster.force(&[0, 1, 4]).await;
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
        cluster.force(&[2, 1, 0]).await;
        sleep(A_WHILE).await;
        cluster.commit("b").await;
        let list = cluster.list(cluster.leader().await.0);
        assert!(list == ["a", "b"] || list == ["a", "x", "b"], "{list:?}");
    }
}

/// A shard of four whose nodes 0 and 1 have been forced, and have committed "b" since. Returns a copy of
/// node 0's disk from before.
async fn forced_half() -> (Cluster, kiln_consensus::MemoryImage) {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    let backup = cluster.nodes[0].disk.image();
    cluster.kill(2).await;
    cluster.kill(3).await;
    let abandoned = cluster.plan(&[0, 1]).await.unwrap().abandoned;
    assert!(
        abandoned
            .iter()
            .map(|it| it.address)
            .all(|it| (2..4).any(|node| cluster.nodes[node].endpoint.address() == it))
    );
    assert_eq!(abandoned.len(), 2);
    cluster.force(&[0, 1]).await;
    cluster.commit("b").await;
    sleep(A_WHILE).await;
    (cluster, backup)
}

#[tokio::test(start_paused = true)]
async fn abandoned_nodes_that_return_beside_an_old_disk_erase_nothing_of_the_new_generation() {
    for informed in [Some(2), Some(3), None] {
        let (mut cluster, backup) = forced_half().await;
        if let Some(node) = informed {
            cluster.start(node).await;
            sleep(A_WHILE).await;
        }
        cluster.nodes[1].endpoint.cut();
        cluster.kill(0).await;
        cluster.nodes[0].disk.restore(&backup);
        for node in [0, 2, 3].into_iter().filter(|&it| Some(it) != informed) {
            cluster.start(node).await;
        }
        sleep(A_WHILE).await;
        match informed {
            Some(_) => cluster.stays_leaderless().await,
            // These three see just what they would after a power loss, which is why they must be fenced.
            None => cluster.commit("doomed").await,
        }
        cluster.nodes[1].endpoint.heal();
        sleep(5 * A_WHILE).await;
        cluster.stays_leaderless().await;
        assert_eq!(
            [0, 2, 3].map(|node| cluster.role(node).unwrap_or(ReplicaRole::Shelved)),
            [ReplicaRole::Shelved; 3]
        );

        // Whichever node is named, the later generation is the one that is kept.
        let plan = cluster.plan(&[0]).await.unwrap();
        assert_eq!(plan.kept[0].address, cluster.nodes[1].endpoint.address());
        assert!(informed.is_some() || !plan.at_risk.is_empty());
        plan.carry_out(&cluster.operator()).await.unwrap();
        cluster.offer(&[0, 1, 2, 3]).await;
        cluster.settle(&[0, 1, 2, 3], &["a", "b"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_halves_that_were_both_forced_do_not_erase_each_other() {
    let (mut cluster, _) = forced_half().await;
    (0..2).for_each(|node| cluster.nodes[node].endpoint.cut());
    cluster.start(2).await;
    cluster.start(3).await;
    cluster.force(&[2, 3]).await;
    (0..2).for_each(|node| cluster.nodes[node].endpoint.heal());
    sleep(A_WHILE).await;
    let hosts = Vec::from_iter(cluster.nodes.iter().map(|it| it.info.clone()));
    let leaderships = cluster.nodes.iter().filter_map(|it| it.applied.lock().leadership.clone());
    leaderships.for_each(|it| it.offer_hosts(hosts.clone()));
    sleep(5 * A_WHILE).await;
    cluster.settle(&[0, 1], &["a", "b"]).await;
    cluster.settle(&[2, 3], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_loss_that_was_accepted_stays_lost_and_the_survivor_never_leads_on_an_old_disk() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.nodes[2].endpoint.cut();
    cluster.commit("lost").await;
    let lost_term = cluster.leader().await.1.term();
    cluster.kill(0).await;
    cluster.kill(1).await;
    cluster.nodes[2].endpoint.heal();
    assert_eq!(cluster.at_risk(&[2]).await, [0, 1]);
    cluster.plan(&[2]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    assert!(cluster.leader().await.1.term() > lost_term);
    let alone = cluster.nodes[2].disk.image();
    cluster.start(0).await;
    cluster.start(1).await;
    cluster.offer(&[0, 1, 2]).await;
    cluster.commit("b").await;
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;

    cluster.kill(2).await;
    cluster.nodes[2].disk.restore(&alone);
    cluster.nodes[2].endpoint.cut();
    cluster.start(2).await;
    sleep(A_WHILE).await;
    assert_eq!(cluster.role(2), Some(ReplicaRole::Recovering));
    cluster.nodes[2].endpoint.heal();
    cluster.settle(&[0, 1, 2], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_forcing_that_reaches_one_replica_fails_and_can_be_taken_up_again() {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.kill(2).await;
    cluster.kill(3).await;
    let plan = cluster.plan(&[0, 1]).await.unwrap();
    let second = usize::from(plan.kept[0].address == cluster.nodes[0].endpoint.address());
    cluster.kill(second).await;
    assert!(plan.carry_out(&cluster.operator()).await.is_err());
    cluster.start(second).await;
    cluster.stays_leaderless().await;
    cluster.force(&[0, 1]).await;
    cluster.offer(&[0, 1]).await;
    cluster.settle(&[0, 1], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_replica_counts_only_if_the_operator_vouches_for_it() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.kill(2).await;
    cluster.kill(1).await;
    cluster.start(1).await;
    assert_eq!(cluster.at_risk(&[0]).await, [1, 2]);
    cluster.force(&[1]).await;
}

#[tokio::test(start_paused = true)]
async fn a_forcing_that_abandons_nobody_loses_nothing_if_the_others_elect_a_leader_meanwhile() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    // The leader moves with the longest log, and the others are slow to elect another.
    cluster.nodes[0].endpoint.cut();
    cluster.leader().await.1.propose("unsent".into());
    sleep(A_WHILE / 100).await;
    cluster.kill(0).await;
    cluster.start_elsewhere(0).await;
    let set_sync_time = |time| (1..3).for_each(|it| cluster.nodes[it].disk.set_sync_time(time));
    set_sync_time(A_WHILE / 3);
    let plan = cluster.plan(&[0, 1, 2]).await.unwrap();
    assert!(plan.abandoned.is_empty() && plan.at_risk.is_empty());
    set_sync_time(std::time::Duration::from_millis(1));
    cluster.commit("b").await;

    _ = plan.carry_out(&cluster.operator()).await;
    cluster.offer(&[0, 1, 2]).await;
    sleep(A_WHILE).await;
    // The operator does as the refusal advises, if the shard has stopped.
    if let Ok(plan) = cluster.plan(&[0, 1, 2]).await {
        plan.carry_out(&cluster.operator()).await.unwrap();
    }
    cluster.commit("c").await;
    assert!(cluster.list(cluster.leader().await.0).contains(&"b".into()), "a commit is lost");
}

#[tokio::test(start_paused = true)]
async fn a_forcing_that_is_cut_short_at_any_write_is_just_forced_again() {
    for write in 0..16 {
        force_again_after_a_power_loss(A_WHILE / 30 + write * A_WHILE / 15).await;
    }
}

async fn force_again_after_a_power_loss(after: std::time::Duration) {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    for node in 0..3 {
        cluster.kill(node).await;
    }
    for node in 0..3 {
        cluster.start_elsewhere(node).await;
        cluster.nodes[node].disk.set_sync_time(A_WHILE / 15);
    }
    sleep(A_WHILE).await;
    let (plan, operator) = (cluster.plan(&[0, 1, 2]).await.unwrap(), cluster.operator());
    let crash = async {
        sleep(after).await;
        [0, 1, 2].map(|node| cluster.nodes[node].disk.image())
    };
    let (_, images) = tokio::join!(plan.carry_out(&operator), crash);
    for (node, image) in images.iter().enumerate() {
        cluster.kill(node).await;
        cluster.nodes[node].disk.restore(image);
        cluster.nodes[node].disk.set_sync_time(std::time::Duration::from_millis(1));
    }
    for node in 0..3 {
        cluster.start(node).await;
    }
    sleep(A_WHILE).await;
    if cluster.leadership().is_none() {
        cluster.force(&[0, 1, 2]).await;
    }
    cluster.settle(&[0, 1, 2], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_forcing_of_three_that_reaches_one_is_just_forced_again() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    for node in 0..3 {
        cluster.kill(node).await;
        cluster.start_elsewhere(node).await;
    }
    sleep(A_WHILE).await;
    let plan = cluster.plan(&[0, 1, 2]).await.unwrap();
    let is_later = |&node: &usize| cluster.nodes[node].endpoint.address() != plan.kept[0].address;
    let later = Vec::from_iter((0..3).filter(is_later));
    later.iter().for_each(|&node| cluster.nodes[node].endpoint.cut());
    assert!(plan.carry_out(&cluster.operator()).await.is_err());
    later.iter().for_each(|&node| cluster.nodes[node].endpoint.heal());
    sleep(A_WHILE).await;
    cluster.force(&[0, 1, 2]).await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_forcing_that_is_overtaken_after_it_has_stopped_some_replicas_loses_nothing() {
    for overtaker in 0..3 {
        let mut cluster = Cluster::new(5, 5).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3, 4], &["a"]).await;
        (0..5).for_each(|node| cluster.nodes[node].endpoint.cut());
        cluster.until("nobody leads", |it| it.leadership().is_none()).await;
        cluster.kill(0).await;
        cluster.start(0).await;
        (0..3).for_each(|node| cluster.nodes[node].endpoint.heal());
        let plan = cluster.plan(&[0, 1, 2]).await.unwrap();
        assert!(plan.at_risk.is_empty());

        // One that the plan keeps commits with the two that it abandons.
        (3..5).for_each(|node| cluster.nodes[node].endpoint.heal());
        cluster.until("node 0 may vote", |it| it.role(0) != Some(ReplicaRole::Recovering)).await;
        let others = Vec::from_iter((0..3).filter(|&it| it != overtaker));
        others.iter().for_each(|&node| cluster.nodes[node].endpoint.cut());
        sleep(A_WHILE).await;
        cluster.commit("b").await;
        (3..5).for_each(|node| cluster.nodes[node].endpoint.cut());
        others.iter().for_each(|&node| cluster.nodes[node].endpoint.heal());
        assert!(plan.carry_out(&cluster.operator()).await.is_err());

        sleep(A_WHILE).await;
        if cluster.leadership().is_none() {
            cluster.force(&[0, 1, 2]).await;
        }
        cluster.commit("c").await;
        assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b", "c"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_one_forcing_kept_and_the_next_gave_up_replaces_no_later_commit() {
    let mut cluster = Cluster::new(3, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    // Node 2 misses so many terms that its own generation will not reach the others'.
    cluster.kill(2).await;
    for term in 0..4 {
        let (leader, _) = cluster.leader().await;
        cluster.nodes[leader].replicas.as_ref().unwrap().transfer_leaderships().await;
        sleep(A_WHILE).await;
        cluster.commit(&format!("given up {term}")).await;
    }
    for node in 0..2 {
        cluster.kill(node).await;
        cluster.start_elsewhere(node).await;
    }
    cluster.start(2).await;
    sleep(A_WHILE).await;
    interrupt_a_forcing(&cluster, &[0, 1, 2]).await;

    force_alone_and_commit(&cluster, 2, "b").await;
    cluster.kill(2).await;
    cluster.start_elsewhere(2).await;
    (0..2).for_each(|node| cluster.nodes[node].endpoint.heal());
    sleep(A_WHILE).await;
    let plan = cluster.plan(&[0, 1, 2]).await.unwrap();
    plan.carry_out(&cluster.operator()).await.unwrap();
    cluster.commit("c").await;
    assert_eq!(cluster.list(cluster.leader().await.0), ["a", "b", "c"], "{:?}", plan.at_risk);
}

#[tokio::test(start_paused = true)]
async fn a_forcing_that_never_began_hides_no_other_that_did() {
    let mut cluster = Cluster::new(4, 4).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2, 3], &["a"]).await;
    cluster.kill(2).await;
    cluster.commit("longer").await;
    cluster.kill(3).await;
    cluster.until("nobody leads", |it| it.leadership().is_none()).await;
    interrupt_a_forcing(&cluster, &[0, 1]).await;

    cluster.start(2).await;
    sleep(A_WHILE).await;
    force_alone_and_commit(&cluster, 2, "b").await;
    cluster.start(3).await;
    sleep(A_WHILE).await;
    cluster.kill(2).await;
    (0..2).for_each(|node| cluster.nodes[node].endpoint.heal());
    assert_eq!(cluster.at_risk(&[0, 1]).await, [2], "node 3 has heard of node 2's generation");
}

/// It gets as far as the later of nodes 0 and 1, and leaves both cut off.
async fn interrupt_a_forcing(cluster: &Cluster, nodes: &[usize]) {
    let plan = cluster.plan(nodes).await.unwrap();
    let later = usize::from(plan.kept[0].address == cluster.nodes[0].endpoint.address());
    cluster.nodes[later].endpoint.cut();
    assert!(plan.carry_out(&cluster.operator()).await.is_err());
    cluster.nodes[1 - later].endpoint.cut();
}

async fn force_alone_and_commit(cluster: &Cluster, node: usize, command: &str) {
    cluster.plan(&[node]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    cluster.commit(command).await;
}

#[tokio::test(start_paused = true)]
async fn a_forcing_that_keeps_both_a_newcomer_and_its_leaver_is_followed_by_giving_one_up() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    cluster.nodes[3].disk.set_sync_time(std::time::Duration::from_millis(200));
    let leadership = cluster.leader().await.1;
    leadership.offer_hosts(vec![cluster.nodes[3].info.clone()]);
    leadership.evacuate([cluster.nodes[2].info.node.id].into());
    cluster.until("a learner is added", |it| it.status(1).unwrap().members.len() == 4).await;
    // Two that move at once leave no quorum, though every log is there.
    for node in [0, 1] {
        cluster.kill(node).await;
        cluster.start_elsewhere(node).await;
    }
    cluster.stays_leaderless().await;
    assert_eq!(cluster.plan(&[0, 1, 2, 3]).await.unwrap().kept.len(), 4);
    cluster.force(&[0, 1, 2, 3]).await;
    cluster.commit("b").await;
    let holders = |it: &Cluster| Vec::from_iter((0..4).filter(|&node| it.role(node).is_some()));
    cluster.until("three replicas are left", |it| holders(it).len() == 3).await;
    cluster.settle(&holders(&cluster), &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn two_forcings_at_once_leave_one_generation_whichever_node_each_asked_first() {
    for delay_ms in 0..12 {
        let mut cluster = Cluster::new(4, 4).await;
        cluster.commit("a").await;
        cluster.settle(&[0, 1, 2, 3], &["a"]).await;
        cluster.kill(0).await;
        cluster.kill(1).await;
        sleep(A_WHILE).await;
        let (first, second) =
            (cluster.plan(&[2, 3]).await.unwrap(), cluster.plan(&[3, 2]).await.unwrap());
        let operator = cluster.operator();
        let late = async {
            sleep(std::time::Duration::from_millis(delay_ms)).await;
            second.carry_out(&operator).await
        };
        if let (Err(_), Err(_)) = tokio::join!(first.carry_out(&operator), late) {
            cluster.force(&[2, 3]).await;
        }
        cluster.offer(&[2, 3]).await;
        cluster.commit("b").await;
        cluster.settle(&[2, 3], &["a", "b"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_with_no_entry_does_not_hide_the_logs_that_a_lost_survivor_left_behind() {
    let mut cluster = Cluster::new(4, 3).await;
    cluster.commit("a").await;
    cluster.settle(&[0, 1, 2], &["a"]).await;
    for node in 1..4 {
        cluster.kill(node).await;
    }
    cluster.nodes[3].deaf_to = Some("consensus.appends");
    cluster.start(3).await;
    sleep(A_WHILE).await;
    cluster.plan(&[0]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    cluster.offer(&[3]).await;
    cluster.until("the newcomer is made", |it| it.role(3) == Some(ReplicaRole::Learner)).await;
    cluster.kill(0).await;
    for node in [1, 2] {
        cluster.start(node).await;
    }
    sleep(A_WHILE).await;

    assert_eq!(cluster.at_risk(&[1, 2, 3]).await, [0]);
    cluster.plan(&[1, 2, 3]).await.unwrap().carry_out(&cluster.operator()).await.unwrap();
    cluster.commit("b").await;
    cluster.settle(&[1, 2], &["a", "b"]).await;
}
