//! The interface through which the store reaches the shards' leaders. Tests replace it with an
//! unreplicated catalog.

use kiln_catalog::{Answer, Command, Query, Reply};
use kiln_protocol::{
    CatalogRead, CatalogWrite, GetRoster, Leaders, LiveObjects, LiveObjectsPage, NoLeader,
    RosterEntry,
};
use kiln_types::ShardId;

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

    /// Every node, as the leader of `shard` sees it.
    async fn roster(&self, shard: ShardId) -> Result<Vec<RosterEntry>>;

    /// One page of the objects that a shard's jobs refer to.
    async fn live_objects(&self, call: LiveObjects) -> Result<LiveObjectsPage>;

    /// How many times the shard's recovery has been forced. Each time, its catalog may have gone back.
    async fn generation(&self, _shard: ShardId) -> Result<u64> {
        Ok(0)
    }

    /// Whether this is a client that a node has just turned away, for its number of connections.
    fn is_crowded_out(&self) -> bool {
        false
    }
}

#[async_trait::async_trait]
impl Shards for Leaders {
    fn count(&self) -> u16 {
        self.shard_count()
    }

    async fn write(&self, shard: ShardId, command: Command) -> Result<Reply> {
        match self.call(&CatalogWrite { shard, command }).await.map_err(|it| explain(self, it))? {
            Reply::OverQuota(over) => Err(StoreError::OverQuota(over)),
            reply => Ok(reply),
        }
    }

    async fn read(&self, shard: ShardId, query: Query) -> Result<Answer> {
        self.call(&CatalogRead { shard, query }).await.map_err(|it| explain(self, it))
    }

    async fn roster(&self, shard: ShardId) -> Result<Vec<RosterEntry>> {
        self.members_of(shard).await.map_err(|it| explain(self, it))
    }

    async fn live_objects(&self, call: LiveObjects) -> Result<LiveObjectsPage> {
        self.call(&call).await.map_err(StoreError::unavailable)
    }

    async fn generation(&self, shard: ShardId) -> Result<u64> {
        Ok(self.call(&GetRoster { shard }).await.map_err(|it| explain(self, it))?.forcings.len()
            as u64)
    }

    fn is_crowded_out(&self) -> bool {
        Leaders::is_crowded_out(self)
    }
}

fn explain(leaders: &Leaders, error: NoLeader) -> StoreError {
    match error.refusal {
        Some(refusal) if leaders.is_client() => StoreError::Refused(refusal),
        _ => StoreError::unavailable(error),
    }
}
