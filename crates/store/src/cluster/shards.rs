//! The seam between the store and the shards' leaders.

use kiln_catalog::{Answer, Command, Query, Reply};
use kiln_protocol::{
    CatalogRead, CatalogWrite, GetRoster, Health, Leaders, LiveObjects, NodeStatus,
};
use kiln_types::{NodeInfo, Object, ShardId};

use crate::{StoreError, error::Result};

/// The objects that a shard's jobs refer to, with their hints.
#[derive(Clone, Debug, Default)]
pub struct Referred {
    /// What live jobs use, and what finished ones gave.
    pub needed: Vec<Object>,
    /// The arguments and inner results of finished jobs. They are kept only while there is room.
    pub spare: Vec<Object>,
}

/// How the store reaches the shards' leaders. It retries transient errors itself.
#[async_trait::async_trait]
pub trait Shards: Send + Sync + 'static {
    /// How many shards the cluster has.
    fn count(&self) -> u16;

    /// Commits a command to a shard's catalog.
    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply>;

    /// Asks a shard's catalog. The answer reflects every command committed before the call.
    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer>;

    /// Every node that is not draining, and whether it is up. Only these nodes' copies count.
    async fn roster(&self) -> Result<Vec<(NodeInfo, bool)>>;

    /// The nodes that can be read from: those that are up, draining or not.
    async fn sources(&self) -> Result<Vec<NodeInfo>> {
        Ok(self.roster().await?.into_iter().filter_map(|(info, up)| up.then_some(info)).collect())
    }

    /// Every object that a shard's jobs and retained results refer to.
    async fn live_objects(&self, shard: ShardId) -> Result<Referred>;
}

#[async_trait::async_trait]
impl Shards for Leaders {
    fn count(&self) -> u16 {
        self.shard_count()
    }

    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply> {
        self.call(&CatalogWrite { shard, command }).await.map_err(StoreError::unavailable)
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer> {
        self.call(&CatalogRead { shard, query }).await.map_err(StoreError::unavailable)
    }

    async fn roster(&self) -> Result<Vec<(NodeInfo, bool)>> {
        let kept = members(self).await?.filter(|member| !member.draining);
        Ok(kept.map(|member| (member.info, member.health == Health::Up)).collect())
    }

    async fn sources(&self) -> Result<Vec<NodeInfo>> {
        let up = members(self).await?.filter(|member| member.health == Health::Up);
        Ok(up.map(|member| member.info).collect())
    }

    async fn live_objects(&self, shard: ShardId) -> Result<Referred> {
        let (mut objects, mut from) = (Referred::default(), None);
        loop {
            let page =
                self.call(&LiveObjects { shard, from }).await.map_err(StoreError::unavailable)?;
            objects.needed.extend(page.objects);
            objects.spare.extend(page.spare);
            if page.next.is_none() {
                return Ok(objects);
            }
            from = page.next;
        }
    }
}

async fn members(leaders: &Leaders) -> Result<impl Iterator<Item = NodeStatus>> {
    let view = leaders.call(&GetRoster { shard: ShardId(0) }).await;
    Ok(view.map_err(StoreError::unavailable)?.nodes.into_iter())
}
