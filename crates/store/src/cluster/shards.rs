//! The seam between the store and the shards' leaders.

use kiln_catalog::{Answer, Command, Query, Reply};
use kiln_protocol::{CatalogRead, CatalogWrite, GetRoster, Health, Leaders, LiveObjects};
use kiln_types::{NodeInfo, Object, ShardId};

use crate::{StoreError, error::Result};

/// How the store reaches the shards' leaders. It retries transient errors itself.
#[async_trait::async_trait]
pub trait Shards: Send + Sync + 'static {
    /// How many shards the cluster has.
    fn count(&self) -> u16;

    /// Commits a command to a shard's catalog.
    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply>;

    /// Asks a shard's catalog. The answer reflects every command committed before the call.
    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer>;

    /// Every node, and whether it is up.
    async fn roster(&self) -> Result<Vec<(NodeInfo, bool)>>;

    /// Every object that a shard's jobs and retained results refer to, with its hints.
    async fn live_objects(&self, shard: ShardId) -> Result<Vec<Object>>;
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
        let view = self.call(&GetRoster { shard: ShardId(0) }).await;
        let nodes = view.map_err(StoreError::unavailable)?.nodes;
        Ok(nodes.into_iter().map(|status| (status.info, status.health == Health::Up)).collect())
    }

    async fn live_objects(&self, shard: ShardId) -> Result<Vec<Object>> {
        let (mut objects, mut from) = (Vec::new(), None);
        loop {
            let page =
                self.call(&LiveObjects { shard, from }).await.map_err(StoreError::unavailable)?;
            objects.extend(page.objects);
            if page.next.is_none() {
                return Ok(objects);
            }
            from = page.next;
        }
    }
}
