//! What the catalog says of each pack's copies.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use kiln_catalog::{Answer, Census, Location, Query};
use kiln_client::Client;
use kiln_ledger::Health;
use kiln_protocol::{CatalogRead, GetRoster};
use kiln_store::GetStats;
use kiln_types::{NodeInfo, ShardId};

use crate::record::{Event, ShortPack};

pub struct Packs<'a> {
    client: &'a Client,
    up: Vec<NodeInfo>,
    census: Census,
}

impl<'a> Packs<'a> {
    /// Counts the copies of the nodes that are up now.
    pub async fn now(client: &'a Client) -> Result<Self> {
        let roster = client.leaders().call(&GetRoster { shard: ShardId(0) }).await?.nodes;
        let up = Vec::from_iter(
            roster.into_iter().filter(|it| it.health == Health::Up).map(|it| it.info),
        );
        Ok(Self { client, census: Census::of(&up), up })
    }

    /// The packs that have fewer copies than they ask for.
    pub async fn short(&self) -> Result<Vec<ShortPack>> {
        let mut short = Vec::new();
        for shard in ShardId::all(self.client.leaders().shard_count()) {
            let mut after = None;
            loop {
                let query = Query::Short { census: self.census.clone(), after };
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
        let Answer::Scanned(packs) = self.ask(ShardId(0), Query::Scan { after: None }).await?
        else {
            bail!("the catalog answered another question");
        };
        Ok(packs.iter().filter(|it| self.holders(&it.location).contains(node)).count())
    }

    async fn ask(&self, shard: ShardId, query: Query) -> Result<Answer> {
        Ok(self.client.leaders().call(&CatalogRead { shard, query }).await?)
    }

    fn holders(&self, location: &Location) -> BTreeSet<String> {
        let counted = location.holders.iter().filter(|holder| self.census.counts(holder));
        let infos =
            counted.filter_map(|holder| self.up.iter().find(|it| it.node.id == holder.node.id));
        infos.map(|info| info.name.clone()).collect()
    }
}
