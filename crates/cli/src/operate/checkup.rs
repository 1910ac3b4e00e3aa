//! One look at a whole cluster, and what is wrong with it.

use std::time::Duration;

use anyhow::Result;
use kiln_client::{Client, Demand, NodeStatus, Status};
use kiln_store::{ShortPack, Stats};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::{replicas::Survey, some_of};
use crate::output::printable;

/// A store is nearly full when its copies take this many times the room that is left.
const FULL_RATIO: u64 = 9;
const LEAST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

pub struct Checkup {
    pub status: Status,
    pub survey: Survey,
    /// `None` if they could not be counted in time.
    pub short: Option<Vec<ShortPack>>,
    /// The nodes that were asked about their stores, and answered.
    pub stores: Vec<(NodeStatus, Stats)>,
    pub took: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Healthy,
    /// It works, but has less slack than it should.
    Degraded,
    /// Some jobs cannot go on, or some objects cannot be read.
    Unavailable,
}

/// Of the nodes in service, but for `running`, which counts every live attempt.
#[derive(Serialize)]
pub struct Capacity {
    pub nodes: usize,
    pub slots: u64,
    pub memory_bytes: u64,
    pub running: u64,
}

#[derive(Serialize)]
pub struct Packs {
    /// With fewer copies than they should have, if only because they are new.
    pub short: usize,
    /// Of those, the ones that have lost a copy or are being moved.
    pub in_repair: usize,
    /// Of those, the ones of which no node that is up has a checked copy.
    pub unreadable: usize,
}

impl Checkup {
    /// Adds to `status` what the replicas say and, within `patience`, what the catalog does.
    pub async fn of(client: &Client, status: Status, patience: Duration) -> Self {
        let began = Instant::now();
        let count = async {
            status.shards.iter().try_for_each(|shard| shard.leader.as_ref().map(drop))?;
            timeout(patience, client.store().short_packs()).await.ok()?.ok()
        };
        let (survey, short) = tokio::join!(Survey::take(client), count);
        Self { status, survey, short, stores: Vec::new(), took: began.elapsed() }
    }

    pub async fn take(client: &Client, patience: Duration) -> Result<Self> {
        Ok(Self::of(client, client.status().await?, patience).await)
    }

    /// Waits until the next look is due. One at a large catalog is work for the leaders.
    pub async fn pause(&self) {
        sleep((self.took * 2).clamp(LEAST_PAUSE, LONGEST_PAUSE)).await;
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

    pub fn packs(&self) -> Option<Packs> {
        let short = self.short.as_ref()?;
        let in_repair = short.iter().filter(|pack| !pack.lapsed.is_empty());
        Some(Packs {
            short: short.len(),
            in_repair: in_repair.clone().count(),
            unreadable: in_repair.filter(|pack| pack.readable_copies == 0).count(),
        })
    }

    pub fn health(&self) -> Health {
        if !self.leaderless().is_empty() || self.packs().is_some_and(|it| it.unreadable > 0) {
            return Health::Unavailable;
        }
        if self.problems().is_empty() { Health::Healthy } else { Health::Degraded }
    }

    /// A sentence for each, the worst first.
    pub fn problems(&self) -> Vec<String> {
        let down = self.status.nodes.iter().filter(|node| !node.up && !node.draining);
        let down = Vec::from_iter(down.map(|node| &*node.name));
        let full = self
            .stores
            .iter()
            .filter(|(_, store)| store.room_bytes < store.durable_bytes / FULL_RATIO);
        let full = Vec::from_iter(full.map(|(node, _)| &*node.name));
        let nodes = [
            (down, "down; start or remove them"),
            (full, "nearly out of room for copies; raise disk_bytes, add nodes or unpin"),
        ];
        let nodes = nodes.iter().filter(|(names, _)| !names.is_empty());
        let nodes = nodes.map(|(names, what)| format!("{}: {what}", some_of(names)));
        let stranded = self.status.demand.iter().filter(|it| it.slots == 0).map(|it| {
            format!("{} tasks wait for {}, and none is in service", it.waiting, kind_of_node(it))
        });
        self.shard_problems()
            .into_iter()
            .chain(self.pack_problems())
            .chain(nodes)
            .chain(stranded)
            .collect()
    }

    /// While there is any, a shard may not be able to lose another node.
    pub fn shard_problems(&self) -> Vec<String> {
        [self.leaderless(), self.survey.troubles(self.status.shards.len() as u16)].concat()
    }

    fn leaderless(&self) -> Vec<String> {
        let shards = self.status.shards.iter().filter(|shard| shard.leader.is_none());
        let advice = "restart or reconnect the nodes that are down";
        shards.map(|it| format!("shard {} has NO LEADER; {advice}", it.shard)).collect()
    }

    fn pack_problems(&self) -> Vec<String> {
        let Some(Packs { in_repair, unreadable, .. }) = self.packs() else { return Vec::new() };
        let counts = [
            (unreadable, "have no checked copy on a node that is up; bring their holders back"),
            (in_repair - unreadable, "need another copy, which is made where there is room"),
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
