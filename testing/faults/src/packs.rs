//! What the catalog says of each pack's copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail};
use kiln_catalog::{Answer, LiveNodes, Location, PackSummary, Query};
use kiln_client::Client;
use kiln_protocol::{CatalogRead, GetRoster, Liveness};
use kiln_store::GetStats;
use kiln_types::{NodeId, NodeInfo, PackId, ShardId};
use tokio::time::sleep;

use crate::record::{Event, Recorder, ShortPack, now_s};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Packs<'a> {
    client: &'a Client,
    up: Vec<NodeInfo>,
    draining: BTreeSet<NodeId>,
    live_nodes: LiveNodes,
}

impl<'a> Packs<'a> {
    /// Counts the copies of the steady nodes that are up now.
    pub async fn now(client: &'a Client) -> Result<Self> {
        let roster = client.leaders().call(&GetRoster { shard: ShardId(0) }).await?.nodes;
        let draining = roster.iter().filter(|it| it.draining).map(|it| it.info.node.id).collect();
        let up = Vec::from_iter(
            roster
                .into_iter()
                .filter(|it| it.liveness == Liveness::Up)
                .map(|it| it.info)
                .filter(|it| !it.is_transient),
        );
        Ok(Self { client, live_nodes: LiveNodes::of(&up), up, draining })
    }

    /// The packs that have fewer copies than they ask for.
    pub async fn short(&self) -> Result<Vec<ShortPack>> {
        let mut short = Vec::new();
        for shard in ShardId::all(self.client.leaders().shard_count()) {
            let mut after = None;
            loop {
                let query = Query::Short { live_nodes: self.live_nodes.clone(), after };
                let Answer::Short { packs, next } = self.ask(shard, query).await? else {
                    bail!("the catalog answered another question");
                };
                short.extend(packs.iter().map(|it| ShortPack {
                    pack: it.location.pack.to_string(),
                    copies: it.copies,
                    holders: self.holders(&it.location),
                }));
                after = next;
                if after.is_none() {
                    break;
                }
            }
        }
        Ok(short)
    }

    /// Which packs are short, and how much room each node has for them.
    pub async fn explain_shortage(&self) -> Result<Event> {
        let mut spare_bytes = BTreeMap::new();
        for info in &self.up {
            let stats = self.client.leaders().network().call(info.node.address, &GetStats).await?;
            let spare = stats.budget_bytes.saturating_sub(stats.durable_bytes);
            spare_bytes.insert(info.name.clone(), spare);
        }
        Ok(Event::Short { packs: self.short().await?, spare_bytes })
    }

    /// Of the first page of shard 0's packs, how many have a copy on `node` that counts.
    pub async fn count_on(&self, node: &str) -> Result<usize> {
        Ok(self.sample().await?.iter().filter(|it| self.holders(it).contains(node)).count())
    }

    /// The first page of shard 0's packs, in order.
    async fn sample(&self) -> Result<Vec<Location>> {
        Ok(self.scan(ShardId(0), None).await?.into_iter().map(|it| it.location).collect())
    }

    /// The packs that have had records pruned.
    pub async fn pruned(&self) -> Result<BTreeSet<PackId>> {
        let mut pruned = BTreeSet::new();
        for shard in ShardId::all(self.client.leaders().shard_count()) {
            let mut page = self.scan(shard, None).await?;
            while let Some(last) = page.last().map(|it| it.location.pack) {
                page.retain(|it| !it.dropped().is_empty());
                pruned.extend(page.iter().map(|it| it.location.pack));
                page = self.scan(shard, Some(last)).await?;
            }
        }
        Ok(pruned)
    }

    async fn scan(&self, shard: ShardId, after: Option<PackId>) -> Result<Vec<PackSummary>> {
        match self.ask(shard, Query::Scan { after }).await? {
            Answer::Scanned { packs, .. } => Ok(packs),
            _ => bail!("the catalog answered another question"),
        }
    }

    /// Whether a node in service gave up a copy that it had checked, and two are left. A drain or a wipe
    /// does not count, though a copy that was found corrupt may.
    fn was_trimmed(&self, old: &Location, new: &Location) -> bool {
        let mut gone =
            old.holders.iter().filter(|old| new.holders.iter().all(|it| it.node.id != old.node.id));
        (2..old.holders.len()).contains(&new.holders.len())
            && gone.any(|it| self.live_nodes.counts(it) && !self.draining.contains(&it.node.id))
    }

    async fn ask(&self, shard: ShardId, query: Query) -> Result<Answer> {
        Ok(self.client.leaders().call(&CatalogRead { shard, query }).await?)
    }

    fn holders(&self, location: &Location) -> BTreeSet<String> {
        let counted = location.holders.iter().filter(|holder| self.live_nodes.counts(holder));
        let infos =
            counted.filter_map(|holder| self.up.iter().find(|it| it.node.id == holder.node.id));
        infos.map(|info| info.name.clone()).collect()
    }
}

/// Records that collection and trimming are at work, so that a run can show that it raced with them.
pub async fn watch_tidying(client: Client, recorder: Recorder) {
    let mut before = Vec::<Location>::new();
    loop {
        let from_s = now_s();
        sleep(SAMPLE_INTERVAL).await;
        let Ok(packs) = Packs::now(&client).await else { continue };
        let Ok(now) = packs.sample().await else { continue };
        let (mut collected, mut trimmed) = (0, 0);
        for old in &before {
            match now.binary_search_by_key(&old.pack, |it| it.pack) {
                Ok(index) => trimmed += usize::from(packs.was_trimmed(old, &now[index])),
                // One past the end may only have been pushed off the page.
                Err(index) => collected += usize::from(index < now.len()),
            }
        }
        recorder.note(from_s, Event::Tidied { collected, trimmed });
        before = now;
    }
}

/// Records that compaction is at work, for the same reason.
pub async fn watch_pruning(client: Client, recorder: Recorder) {
    let mut seen = BTreeSet::new();
    loop {
        let from_s = now_s();
        sleep(SAMPLE_INTERVAL).await;
        let Ok(packs) = Packs::now(&client).await else { continue };
        let pruned = packs.pruned().await.unwrap_or_default();
        let count = pruned.into_iter().filter(|&pack| seen.insert(pack)).count();
        recorder.note(from_s, Event::Pruned { count });
    }
}
