//! Checks the health of a whole cluster, and describes what is wrong with it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::Result;
use kiln_client::{Client, ClusterStatus, Demand, NodeStatus, ShardStatus};
use kiln_store::{ShortCounts, Stats};
use kiln_types::{Durability, LayoutFlaw, NodeId};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::{quorum::lost_quorums, replicas::ReplicaSurvey};
use crate::{
    cluster::{cost_of_two, two_domains},
    output::{name_list, printable},
};

/// A store is nearly full when its copies take this many times the room that is left.
const FULL_RATIO: u64 = 9;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// What the leaders, the replicas and the stores reported at one time.
pub struct HealthReport {
    pub status: ClusterStatus,
    pub survey: ReplicaSurvey,
    /// How many packs are under-replicated, or `None` if they could not be counted in time.
    pub packs: Option<ShortCounts>,
    /// The nodes that were asked about their stores, and answered.
    pub stores: Vec<(NodeStatus, Stats)>,
    /// The nodes that are up, but did not answer when they were asked.
    pub silent: Vec<String>,
    pub took: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ClusterHealth {
    Healthy,
    /// The cluster works, but has less redundancy or capacity than it should.
    Degraded,
    /// Some jobs cannot go on, or some objects cannot be read.
    Unavailable,
}

/// Totals over the nodes in service, except `running`, which counts live attempts on every node.
#[derive(Serialize)]
pub struct Capacity {
    pub nodes: usize,
    pub slots: u64,
    pub memory_bytes: u64,
    pub running: u64,
}

impl HealthReport {
    /// Completes `status` by asking the replicas and the catalog. It waits at most `max_wait` for
    /// the catalog.
    pub async fn of(client: &Client, status: ClusterStatus, max_wait: Duration) -> Self {
        let began = Instant::now();
        let count = async {
            if status.shards.iter().any(|shard| shard.leader.is_none()) {
                return None;
            }
            timeout(max_wait, client.store().count_short_packs()).await.ok()?.ok()
        };
        let (survey, packs) = tokio::join!(ReplicaSurvey::take(client), count);
        let survey = survey.with_names(status.nodes.iter().map(|node| &node.name));
        Self {
            status,
            survey,
            packs,
            stores: Vec::new(),
            silent: Vec::new(),
            took: began.elapsed(),
        }
    }

    pub async fn take(client: &Client, max_wait: Duration) -> Result<Self> {
        Ok(Self::of(client, client.status().await?, max_wait).await)
    }

    /// Waits until the next check is due. Checking a large catalog loads the leaders, so the pause
    /// grows with the time that this check took.
    pub async fn pause(&self) {
        sleep((self.took * 2).clamp(LEAST_PAUSE, LONGEST_PAUSE)).await;
    }

    /// The same, for a check that `began` with this report and did more.
    pub async fn pause_after(&self, began: Instant) {
        sleep(began.elapsed().clamp(LEAST_PAUSE, LONGEST_PAUSE)).await;
    }

    pub fn capacity(&self) -> Capacity {
        let serving = self.status.nodes.iter().filter(|node| node.is_in_service());
        Capacity {
            nodes: serving.clone().count(),
            slots: serving.clone().map(|node| u64::from(node.slots)).sum(),
            memory_bytes: serving.fold(0, |sum, node| node.memory_bytes.saturating_add(sum)),
            running: self.status.nodes.iter().map(|node| u64::from(node.running)).sum(),
        }
    }

    pub fn health(&self) -> ClusterHealth {
        if !self.leaderless().is_empty()
            || matches!(self.layout_flaw(), Some(LayoutFlaw::Disks(_)))
            || self.stopped_writes().is_some()
            || self.has_unreadable_packs()
        {
            return ClusterHealth::Unavailable;
        }
        if self.problems().is_empty() { ClusterHealth::Healthy } else { ClusterHealth::Degraded }
    }

    /// Whether some packs have no copy that counts, and a restart does not explain that.
    pub fn has_unreadable_packs(&self) -> bool {
        self.packs.is_some_and(|it| it.unreadable > 0) && self.checking().is_empty()
    }

    /// The nodes whose copies do not count yet, because they are still reading them after a restart.
    /// While a keeper is down, that may not be why copies are missing, so none is listed.
    fn checking(&self) -> Vec<&str> {
        let are_all_up = self.keepers().all(|it| it.up);
        let stores = self.stores.iter().filter(|(_, store)| are_all_up && store.is_checking);
        stores.map(|(node, _)| &*node.name).collect()
    }

    /// A sentence for each problem, the worst first.
    pub fn problems(&self) -> Vec<String> {
        let down = self.steady_nodes().filter(|node| !node.up && !node.draining);
        let down = Vec::from_iter(down.map(|node| &*node.name));
        let full = self.stores.iter().filter(|(_, store)| is_nearly_full(store));
        let full = Vec::from_iter(full.map(|(node, _)| &*node.name));
        let silent = Vec::from_iter(self.silent.iter().map(String::as_str));
        let nodes = [
            (down, "down; start or remove them"),
            (silent, "up, but no answer came from its address; check `advertise` and firewalls"),
            (full, "nearly out of room for copies; raise disk_bytes, add nodes or unpin"),
        ];
        let nodes = nodes.iter().filter(|(names, _)| !names.is_empty());
        let nodes = nodes.map(|(names, what)| format!("{}: {what}", name_list(names)));
        // It is usual for tasks to wait while an empty pool grows.
        let has_pool =
            |it: &Demand| self.status.pools.iter().any(|pool| pool.labels.is_superset(&it.labels));
        let unschedulable = self.status.demand.iter().filter(|it| it.slots == 0 && !has_pool(it));
        let unschedulable = unschedulable.map(|it| {
            format!("{} tasks wait for {}, and none is in service", it.waiting, kind_of_node(it))
        });
        self.shard_problems()
            .into_iter()
            .chain(self.stopped_writes())
            .chain(self.layout_problem())
            .chain(self.machine_problems())
            .chain(self.rack_problems())
            .chain(self.pack_problems())
            .chain(nodes)
            .chain(self.link_problems())
            .chain(self.node_problems())
            .chain(unschedulable)
            .collect()
    }

    /// The nodes that are not transient. The cluster's health depends only on these being there.
    pub fn steady_nodes(&self) -> impl Iterator<Item = &NodeStatus> + Clone {
        self.status.nodes.iter().filter(|node| !node.transient)
    }

    /// The nodes that keep copies while they are in service.
    pub fn keepers(&self) -> impl Iterator<Item = &NodeStatus> + Clone {
        self.status.nodes.iter().filter(|node| node.keeps_copies)
    }

    /// The nodes that are up for some shards, and down for another.
    fn link_problems(&self) -> Vec<String> {
        let line = |ShardStatus { shard, leader, .. }: &ShardStatus| {
            let nodes = self.steady_nodes();
            let lost = nodes.filter(|it| it.is_in_service() && it.lost_to.contains(shard));
            let (lost, leader) = (Vec::from_iter(lost.map(|it| &*it.name)), leader.as_ref()?);
            (!lost.is_empty()).then(|| {
                format!(
                    "{}: up, but shard {shard} gives it no work; check its link to {leader}, which \
                     leads that shard",
                    name_list(&lost)
                )
            })
        };
        self.status.shards.iter().filter_map(line).collect()
    }

    /// The problems that nodes report about themselves. Nodes with the same problem share a line.
    fn node_problems(&self) -> Vec<String> {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for node in &self.status.nodes {
            node.problems.iter().for_each(|text| names.entry(text).or_default().push(&*node.name));
        }
        let line = |(text, names): (&String, Vec<_>)| {
            format!("{}: {}", name_list(&names), printable(text))
        };
        names.into_iter().map(line).collect()
    }

    /// The problems of shards and their replicas. While there are any, a shard may not survive the
    /// loss of another node.
    pub fn shard_problems(&self) -> Vec<String> {
        [self.leaderless(), self.survey.problems(), Vec::from_iter(self.too_few_nodes())].concat()
    }

    /// No more copies of a pack are asked for than there are nodes to keep them, so the counts of
    /// packs do not show this.
    fn too_few_nodes(&self) -> Option<String> {
        let needed = self.survey.shards().map(|shard| self.survey.voter_count(shard)).max()?;
        let staying = self.steady_nodes().filter(|node| !node.draining).count();
        (staying < needed.min(self.steady_nodes().count())).then(|| {
            format!("only {staying} nodes are not draining, and {needed} are needed; undrain some")
        })
    }

    /// The worst flaw of the nodes' settings. A leader that `replicas_on` holds up says so itself.
    fn layout_flaw(&self) -> Option<LayoutFlaw> {
        LayoutFlaw::all_of(&self.status.farm(&BTreeSet::new(), |it| !it.draining)).pop()
    }

    pub fn layout_problem(&self) -> Option<String> {
        let flaw = self.layout_flaw()?;
        let harm =
            if matches!(flaw, LayoutFlaw::Disks(_)) { "nothing can be stored: " } else { "" };
        Some(format!("{harm}{}", printable(&flaw.to_string())))
    }

    /// Says so if the nodes in service cannot keep copies as far apart as the farm's rule requires.
    fn stopped_writes(&self) -> Option<String> {
        let counted = self.status.farm(&BTreeSet::new(), |it| !it.draining && !it.is_given_up);
        let rule = Durability::of(counted.into_iter());
        let serving = self.keepers().filter(|it| it.is_in_service()).map(NodeStatus::site);
        if rule.accepts(serving) || matches!(self.layout_flaw(), Some(LayoutFlaw::Disks(_))) {
            return None;
        }
        let down = self.keepers().filter(|it| !it.up && !it.draining && !it.is_given_up);
        let remedy = match &Vec::from_iter(down.map(|it| &*it.name))[..] {
            [] => "correct the nodes' `rack`".into(),
            names => format!("start {}", name_list(names)),
        };
        let apart = if rule.copies().spans_racks() { "in two racks" } else { "on two machines" };
        Some(format!(
            "writes have STOPPED, since the nodes in service that have disk_bytes are not {apart}; \
             {remedy}, or give disk_bytes to a node elsewhere"
        ))
    }

    /// A cluster on one machine never claimed to outlive it, so that is no problem.
    fn machine_problems(&self) -> Vec<String> {
        let can_store = self.keepers().filter(|it| it.is_in_service()).count() > 1;
        match self.has_one_machine() {
            true => Vec::from_iter(self.fragile_store().filter(|_| !can_store)),
            false => self.fragile_shards().into_iter().chain(self.fragile_store()).collect(),
        }
    }

    /// What it costs that the shards' replicas are in just two racks, or on just two machines.
    pub fn cost_of_two_domains(&self) -> Option<String> {
        let is_healthy = self.health() == ClusterHealth::Healthy;
        let members = self.survey.shards().flat_map(|it| self.survey.members(it));
        let holders = BTreeSet::from_iter(members.map(|it| it.node));
        let nodes = self.steady_nodes().filter(|it| holders.contains(&NodeId::from_name(&it.name)));
        two_domains(&Vec::from_iter(nodes.map(NodeStatus::site)))
            .map(|it| printable(&cost_of_two(it, is_healthy)).to_string())
            .or_else(|| self.cost_of_two_stores())
    }

    /// Likewise for the disks, although the shards would outlive either.
    fn cost_of_two_stores(&self) -> Option<String> {
        let keepers = self.keepers().filter(|it| !it.draining).map(|it| it.site().rack);
        let [one, other] = Vec::from_iter(BTreeSet::from_iter(keepers))[..] else { return None };
        let cost =
            format!("only {one} and {other} have disk_bytes, so writes stop while either is down");
        Some(printable(&cost).to_string())
    }

    /// No shard can outlive each of fewer than three racks.
    fn rack_problems(&self) -> Vec<String> {
        let nodes = Vec::from_iter(self.steady_nodes());
        let racks = BTreeMap::from_iter(
            nodes.iter().map(|it| (NodeId::from_name(&it.name), it.site().rack)),
        );
        if nodes.iter().all(|it| it.rack.is_none()) || BTreeSet::from_iter(racks.values()).len() < 3
        {
            return Vec::new();
        }
        self.survey.fragile_shards(|node| racks.get(&node).copied())
    }

    fn has_one_machine(&self) -> bool {
        BTreeSet::from_iter(self.steady_nodes().map(|node| &node.machine)).len() <= 1
    }

    /// The shards that would not outlive some machine or, if there is only one, some node.
    pub fn fragile_shards(&self) -> Vec<String> {
        let by_node = self.has_one_machine();
        let machines = self.status.nodes.iter().map(|it| {
            (NodeId::from_name(&it.name), if by_node { &*it.name } else { &*it.machine })
        });
        let machines = BTreeMap::from_iter(machines);
        self.survey.fragile_shards(|node| machines.get(&node).copied())
    }

    /// Says so if the store would not outlive some machine or, if there is only one, some node. No
    /// more copies are asked for than can be kept, so the counts of packs do not show this.
    pub fn fragile_store(&self) -> Option<String> {
        let serving = self.keepers().filter(|it| it.is_in_service());
        let machines = BTreeSet::from_iter(serving.clone().map(|it| &it.machine));
        if serving.count() < self.steady_nodes().count().min(2) {
            let problem = "nothing can be stored until two nodes with disk_bytes are in service";
            return Some(problem.into());
        }
        let only = machines.first().filter(|_| machines.len() == 1 && !self.has_one_machine())?;
        Some(format!(
            "every node in service that has disk_bytes is on {only}, so all data would be lost with it"
        ))
    }

    fn leaderless(&self) -> Vec<String> {
        let shards = self.status.shards.iter().filter(|shard| shard.leader.is_none());
        let lines = Vec::from_iter(shards.map(|it| format!("shard {} has NO LEADER", it.shard)));
        // A shard whose leader answered has a quorum, even if its replicas are slow to answer us.
        let advice = if lines.is_empty() { Vec::new() } else { lost_quorums(&self.survey) };
        [advice, lines, self.survey.held_shards()].concat()
    }

    fn pack_problems(&self) -> Vec<String> {
        let Some(ShortCounts { in_repair, unreadable, abandoned, .. }) = self.packs else {
            return vec![
                "the packs could not be counted in time, so some may be short of copies".into(),
            ];
        };
        let no_copy = match &self.checking()[..] {
            [] => "have no checked copy on a node that is up; bring their holders back".into(),
            names => format!(
                "wait to be checked after the restart of {}; that ends by itself",
                name_list(names)
            ),
        };
        let counts = [
            (unreadable, &*no_copy),
            (in_repair - unreadable, "need another copy, which is made where there is room"),
            (
                abandoned,
                "were abandoned; `kiln storage --abandoned` lists what to put again, unpin or delete",
            ),
        ];
        let counts = counts.into_iter().filter(|&(count, _)| count > 0);
        counts.map(|(count, what)| format!("{count} packs {what}")).collect()
    }
}

pub fn kind_of_node(demand: &Demand) -> String {
    match &Vec::from_iter(demand.labels.iter().map(String::as_str))[..] {
        [] => "any node with slots".into(),
        labels => format!("a node labelled {}", printable(&labels.join(","))),
    }
}

fn is_nearly_full(store: &Stats) -> bool {
    let should_have_room = store.budget_bytes > 0 && !store.refuses_packs;
    store.room_bytes < (store.durable_bytes / FULL_RATIO).max(should_have_room.into())
}

#[test]
fn a_store_with_a_budget_and_no_room_is_full_though_it_is_empty() {
    let is_full = |budget_bytes| is_nearly_full(&Stats { budget_bytes, ..Stats::default() });
    assert_eq!([0, 1 << 30].map(is_full), [false, true]);
}
