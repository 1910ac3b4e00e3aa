//! Taking a node out of service. For operators.

use futures::future::try_join_all;
use kiln_net::{Call, NetError, Role};
use kiln_protocol::{Drain, DrainStep};
use kiln_types::{NodeId, ShardId};

use crate::{Client, Error};

impl Client {
    /// Has every shard take `step` for the node of this name. If it fails, some may have: repeat it.
    pub async fn drain(&self, node: &str, step: DrainStep) -> Result<(), Error> {
        // The shards check this too, but a call that they turn away would be tried again.
        if self.credential.holder().role == Role::User {
            return Err(NetError::Denied(Drain::METHOD.into()).into());
        }
        let (leaders, node) = (self.leaders(), NodeId::from_name(node));
        let tell = async |shard| leaders.call(&Drain { shard, node, step }).await;
        try_join_all(ShardId::all(leaders.shard_count()).map(tell)).await?;
        Ok(())
    }
}
