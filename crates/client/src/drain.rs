//! Taking a node out of service. For operators.

use futures::future::try_join_all;
use kiln_net::{Call, NetError};
use kiln_protocol::{DrainNode, DrainStep};
use kiln_types::{NodeId, ShardId};

use crate::{Client, Error};

impl Client {
    /// Applies `step` to the named node in every shard. If it fails, some shards may have applied
    /// it, and it is safe to repeat.
    pub async fn drain(&self, node: &str, step: DrainStep) -> Result<(), Error> {
        // The shards check this too, but a call that they reject would be retried.
        if !self.is_operator() {
            return Err(NetError::Denied(DrainNode::METHOD.into()).into());
        }
        let leaders = self.leaders();
        let node = NodeId::from_name(node);
        let tell = async |shard| {
            let mut call = DrainNode { shard, node, step, version: 0 };
            while let Err(version) = leaders.call(&call).await? {
                call.version = version;
            }
            Ok::<_, Error>(())
        };
        try_join_all(ShardId::all(leaders.shard_count()).map(tell)).await?;
        Ok(())
    }
}
