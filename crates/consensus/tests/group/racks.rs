//! Farms of two racks or two machines, neither of which may commit alone.

use std::time::Duration;

use kiln_consensus::ReplicaRole;
use tokio::time::sleep;

use crate::{
    cluster::{A_WHILE, Cluster},
    mid_change::lose_power,
};

const SLOW_SYNC: Duration = Duration::from_millis(1500);

/// What the letters of a farm's layout stand for.
#[derive(Clone, Copy, Debug)]
enum Sides {
    Racks,
    Machines,
    MachinesInOneRack,
}

const ALL_SIDES: [Sides; 3] = [Sides::Racks, Sides::Machines, Sides::MachinesInOneRack];

struct Farm {
    cluster: Cluster,
    /// A letter for each node.
    layout: &'static str,
}

impl Farm {
    /// The first `replica_count` nodes have replicas, and every node is a machine until it [is named](Self::name).
    async fn unnamed(layout: &'static str, replica_count: usize) -> Self {
        let cluster = Cluster::new(layout.len(), replica_count).await;
        cluster.commit("first").await;
        cluster.settle(&Vec::from_iter(0..replica_count), &["first"]).await;
        Self { cluster, layout }
    }

    async fn new(sides: Sides, layout: &'static str, replica_count: usize) -> Self {
        let mut farm = Self::unnamed(layout, replica_count).await;
        farm.name(sides).await;
        farm
    }

    /// Tells the shard where all the nodes are, as a restart with new settings or a new release does.
    async fn name(&mut self, sides: Sides) {
        for (node, side) in self.cluster.nodes.iter_mut().zip(self.layout.chars()) {
            match sides {
                Sides::Racks => node.info.rack = Some(side.into()),
                Sides::Machines => node.info.machine = side.into(),
                Sides::MachinesInOneRack => {
                    (node.info.rack, node.info.machine) = (Some("only".into()), side.into())
                }
            }
        }
        self.cluster.enrol_all().await;
    }

    fn nodes_of(&self, side: char) -> Vec<usize> {
        self.layout.match_indices(side).map(|it| it.0).collect()
    }

    fn is_up(&self, node: usize) -> bool {
        self.cluster.nodes[node].replicas.is_some()
    }

    async fn offer_all_up(&self) {
        let up = (0..self.layout.len()).filter(|&it| self.is_up(it));
        self.cluster.offer(&Vec::from_iter(up)).await;
    }

    /// Waits until the voters' sides are `expected`, and no change is under way.
    async fn until_voters_are(&self, expected: &str) {
        let are_so = |cluster: &Cluster| {
            let status = cluster.leadership().and_then(|it| cluster.status(it.0));
            status.filter(|it| !it.is_changing_members).is_some_and(|status| {
                let has = |node: usize| {
                    status.members.iter().any(|it| it.node == cluster.nodes[node].info.node.id)
                };
                let mut sides = Vec::from_iter(self.layout.char_indices().filter(|it| has(it.0)));
                sides.sort_by_key(|it| it.1);
                sides.iter().map(|it| it.1).eq(expected.chars())
            })
        };
        self.cluster.until(&format!("the voters are {expected}"), are_so).await;
    }

    fn is_confirmed(&self, command: &str) -> bool {
        (0..self.layout.len()).any(|node| self.cluster.list(node).contains(&command.into()))
    }

    /// Every leader that there may be proposes a command, and none may commit it.
    async fn assert_stopped(&self) {
        for _ in 0..8 {
            self.cluster.leadership().iter().for_each(|it| it.1.propose("alone".into()));
            sleep(A_WHILE).await;
        }
        assert!(!self.is_confirmed("alone"), "it is confirmed on one side of {}", self.layout);
    }

    /// Destroys the side `lost` the moment that a new command is confirmed, while the other's disks are
    /// slow. The other then loses power, is forced with nothing at risk, and must have the command.
    async fn assert_commit_outlives(self, lost: char) {
        assert_eq!(self.lose_side(lost).await, [0; 0]);
    }

    /// The same, but returns the nodes that the forcing warned of.
    async fn lose_side(mut self, lost: char) -> Vec<usize> {
        let kept = self.nodes_of(if lost == 'a' { 'b' } else { 'a' });
        let kept = Vec::from_iter(kept.into_iter().filter(|&it| self.is_up(it)));
        kept.iter().for_each(|&it| self.cluster.nodes[it].disk.set_sync_time(SLOW_SYNC));
        self.cluster.leader().await.1.propose("last".into());
        self.cluster.until("it commits", |_| self.is_confirmed("last")).await;
        self.cluster.nodes.iter().for_each(|it| it.endpoint.stop());
        // Only what has been fsynced by now may count.
        let images = Vec::from_iter(self.cluster.nodes.iter().map(|it| it.disk.image()));
        for node in Vec::from_iter((0..self.layout.len()).filter(|&it| self.is_up(it))) {
            self.cluster.kill(node).await;
        }
        for &node in &kept {
            self.cluster.nodes[node].disk.set_failing(false);
            self.cluster.nodes[node].disk.restore(&images[node]);
            self.cluster.nodes[node].disk.set_sync_time(Duration::ZERO);
            self.cluster.start(node).await;
        }
        sleep(A_WHILE).await;
        let (at_risk, plan) = (self.cluster.at_risk(&kept).await, self.cluster.plan(&kept).await);
        plan.unwrap().carry_out(&self.cluster.operator()).await.unwrap();
        self.cluster.commit("after").await;
        assert!(self.is_confirmed("last"), "it is lost with {lost} of {}", self.layout);
        at_risk
    }
}

#[tokio::test(start_paused = true)]
async fn either_side_outlives_the_other_however_the_shard_was_laid_out() {
    let layouts = [
        ("ab", 2, "ab"),
        ("aabb", 4, "aabb"),
        ("aab", 3, "ab"),
        ("baa", 3, "ab"),
        ("aaab", 4, "ab"),
        ("aaab", 3, "ab"),
        ("aabb", 3, "aabb"),
        ("aaabb", 5, "aabb"),
        ("aaabb", 3, "aabb"),
    ];
    for (sides, lost) in ALL_SIDES.into_iter().flat_map(|it| [(it, 'a'), (it, 'b')]) {
        for (layout, replica_count, voters) in layouts {
            let farm = Farm::new(sides, layout, replica_count).await;
            farm.offer_all_up().await;
            farm.until_voters_are(voters).await;
            farm.assert_commit_outlives(lost).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_commit_after_racks_are_named_is_in_both() {
    for (layout, replica_count) in [("aab", 3), ("aaab", 3), ("aaab", 4)] {
        let farm = Farm::new(Sides::Racks, layout, replica_count).await;
        farm.assert_commit_outlives('a').await;
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_committed_on_one_side_while_the_other_is_down() {
    for sides in ALL_SIDES {
        for (layout, replica_count, voters) in [("aab", 3, "ab"), ("aabbaa", 4, "aabb")] {
            let mut farm = Farm::new(sides, layout, replica_count).await;
            farm.until_voters_are(voters).await;
            for node in farm.nodes_of('b') {
                farm.cluster.kill(node).await;
            }
            farm.offer_all_up().await;
            farm.assert_stopped().await;
            for node in farm.nodes_of('b') {
                farm.cluster.start(node).await;
            }
            farm.cluster.commit("back").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_side_that_has_a_majority_waits_for_the_other_or_for_an_operator() {
    for (layout, is_forced) in [("aab", false), ("aab", true), ("aaab", false), ("aaab", true)] {
        let (mut farm, other) = (Farm::unnamed(layout, 3).await, layout.len() - 1);
        farm.cluster.kill(other).await;
        sleep(A_WHILE).await;
        farm.name(Sides::Machines).await;
        farm.offer_all_up().await;
        farm.assert_stopped().await;
        assert!(farm.cluster.status(0).unwrap().awaits_second_domain());
        if is_forced {
            farm.cluster.force(&farm.nodes_of('a')).await;
            farm.cluster.commit("forced").await;
            farm.cluster.nodes[other].disk.restore(&Default::default());
        }
        farm.cluster.start(other).await;
        if is_forced {
            farm.cluster.enrol_all().await;
        }
        farm.until_voters_are("ab").await;
        assert!(farm.is_confirmed("first"));
        farm.assert_commit_outlives('a').await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rack_that_is_left_out_of_the_hosts_stops_commits_until_one_of_its_nodes_is_named() {
    async fn restart_with_hosts(farm: &mut Farm, count: usize) {
        let cluster = &mut farm.cluster;
        cluster.config.replica_nodes =
            cluster.nodes[..count].iter().map(|it| it.info.node.id).collect();
        lose_power(cluster, &[0, 1, 2]).await;
    }
    let mut farm = Farm::unnamed("aaabb", 3).await;
    restart_with_hosts(&mut farm, 3).await;
    farm.name(Sides::Racks).await;
    farm.offer_all_up().await;
    farm.assert_stopped().await;
    let trouble = farm.cluster.status(farm.cluster.leader().await.0).unwrap().trouble.unwrap();
    assert!(trouble.contains("`replicas_on` names no node outside it"), "{trouble}");
    restart_with_hosts(&mut farm, 4).await;
    farm.until_voters_are("ab").await;
    farm.assert_commit_outlives('a').await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_names_no_rack_is_in_that_of_its_machine() {
    let mut farm = Farm::unnamed("abca", 3).await;
    farm.cluster.nodes[..3].iter_mut().for_each(|it| it.info.rack = Some("only".into()));
    farm.name(Sides::Machines).await;
    farm.offer_all_up().await;
    sleep(A_WHILE).await;
    farm.until_voters_are("abc").await;
}

#[tokio::test(start_paused = true)]
async fn a_machine_whose_nodes_name_two_racks_has_no_voter_if_others_can_do() {
    // The last node is on the machine of the first.
    for stray in ["b", "0"] {
        let mut farm = Farm::new(Sides::Racks, "abcaa", 3).await;
        let info = &mut farm.cluster.nodes[4].info;
        (info.machine, info.rack) = ("n0".into(), Some(stray.into()));
        farm.cluster.enrol_all().await;
        for _ in 0..3 {
            farm.offer_all_up().await;
            sleep(A_WHILE).await;
        }
        farm.cluster.settle(&[1, 2, 3], &["first"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_replica_is_replaced_only_on_its_own_side() {
    let mut farm = Farm::new(Sides::Racks, "aabbaab", 4).await;
    farm.cluster.kill(2).await;
    farm.offer_all_up().await;
    farm.cluster.until("it is replaced", |it| it.role(6) == Some(ReplicaRole::Voter)).await;
    farm.until_voters_are("aabb").await;
    farm.assert_commit_outlives('a').await;
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_on_both_sides_though_a_replica_is_silent_failing_or_hung() {
    for fault in ["silent", "failing", "hung"] {
        let farm = Farm::new(Sides::Racks, "aabbaab", 4).await;
        let node = &farm.cluster.nodes[2];
        match fault {
            "silent" => node.endpoint.cut(),
            "failing" => node.disk.set_failing(true),
            _ => node.disk.set_sync_time(Duration::from_secs(3600)),
        }
        farm.offer_all_up().await;
        // It fails if the commit is lost. The forcing may warn, since it cannot ask that replica.
        farm.lose_side('a').await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_is_on_both_sides_though_a_replica_dies_and_then_its_replacement() {
    let mut farm = Farm::new(Sides::Racks, "aabbb", 4).await;
    farm.cluster.nodes[4].disk.set_sync_time(Duration::from_millis(200));
    farm.cluster.kill(2).await;
    farm.offer_all_up().await;
    farm.cluster.until("it has a newcomer", |it| it.status(0).unwrap().members.len() == 5).await;
    farm.cluster.kill(4).await;
    // The survivor cannot know that its dead neighbour had acknowledged nothing more.
    assert_eq!(farm.lose_side('a').await, [0, 1, 2]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_takes_a_voter_from_each_side_if_its_own_has_no_other_node() {
    let farm = Farm::new(Sides::Racks, "aabba", 4).await;
    farm.cluster.offer(&[0, 1, 2, 4]).await;
    farm.cluster.leader().await.1.evacuate([farm.cluster.nodes[3].info.node.id].into());
    farm.until_voters_are("ab").await;
    farm.assert_commit_outlives('a').await;
}

#[tokio::test(start_paused = true)]
async fn a_farm_that_drains_one_side_goes_on_with_the_other() {
    let farm = Farm::new(Sides::Machines, "abaa", 2).await;
    farm.cluster.offer(&[0, 2, 3]).await;
    farm.cluster.leader().await.1.evacuate([farm.cluster.nodes[1].info.node.id].into());
    farm.until_voters_are("aaa").await;
    farm.cluster.commit("last").await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_lost_one_of_three_racks_takes_two_voters_in_each_of_the_others() {
    let mut farm = Farm::new(Sides::Racks, "abcab", 3).await;
    farm.cluster.kill(2).await;
    farm.offer_all_up().await;
    farm.until_voters_are("aabb").await;
    farm.assert_commit_outlives('a').await;
}

#[tokio::test(start_paused = true)]
async fn replicas_go_only_to_the_nodes_that_are_named_for_them() {
    let mut cluster = Cluster::new(6, 3).await;
    cluster.commit("a").await;
    cluster.config.replica_nodes = [0, 1, 2, 5].map(|it| cluster.nodes[it].info.node.id).into();
    for node in 0..6 {
        cluster.kill(node).await;
        cluster.start(node).await;
    }
    cluster.settle(&[0, 1, 2], &["a"]).await;
    let lost = (cluster.leader().await.0 + 1) % 3;
    cluster.kill(lost).await;
    cluster.offer(&[3, 4, 5]).await;
    cluster
        .settle(&Vec::from_iter([0, 1, 2, 5].into_iter().filter(|&it| it != lost)), &["a"])
        .await;
}
