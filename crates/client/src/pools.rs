//! Declares pools of transient nodes, makes their tokens, and adds up what each is wanted for.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::try_join_all;
use kiln_net::{Authority, Credential, Identity, Invitation, Role, pool_of, pool_prefix};
use kiln_protocol::{
    RosterView,
    pools::{InvitePool, PoolTokenUse, PoolView, SetPool, SetPoolReply},
    trust::{Enrol, Invite, TrustError},
};
use kiln_types::{PoolShape, ShardId};
use serde::{Deserialize, Serialize};

use crate::{Client, Error, NodeStatus};

/// One pool, and the demand for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PoolStatus {
    /// Its name.
    pub name: String,
    /// The labels of its nodes.
    pub labels: BTreeSet<String>,
    /// The slots of each of its nodes.
    pub node_slots: u32,
    /// The memory that each has for guests.
    pub node_memory_bytes: u64,
    /// How many of its nodes are in service.
    pub nodes: u64,
    /// How many of their slots have an attempt.
    pub busy_slots: u64,
    /// How many waiting tasks its nodes could run. A task counts for every pool that suits it.
    pub waiting: u64,
    /// How many nodes would give a slot to each of those attempts and tasks.
    pub wanted_nodes: u64,
    /// Its token, unless that is revoked or shard 0 did not answer.
    pub token: Option<PoolTokenUse>,
}

impl PoolStatus {
    pub(crate) fn merge<'a>(
        views: impl Iterator<Item = &'a RosterView>,
        nodes: &[NodeStatus],
    ) -> Vec<Self> {
        let mut pools = BTreeMap::<_, PoolView>::new();
        for seen in views.flat_map(|view| &view.pools) {
            let entry = pools.entry(&seen.name).and_modify(|it| it.waiting += seen.waiting);
            entry.or_insert_with(|| seen.clone());
        }
        pools.into_values().map(|pool| Self::of(pool, nodes)).collect()
    }

    fn of(PoolView { name, shape, waiting, token }: PoolView, nodes: &[NodeStatus]) -> Self {
        let own = nodes.iter().filter(|it| it.is_in_service() && pool_of(&it.name) == Some(&name));
        // A node's further attempts are mostly parents, which wait without a slot.
        let busy_slots: u64 = own.clone().map(|it| u64::from(it.running.min(it.slots))).sum();
        Self {
            labels: shape.labels,
            node_slots: shape.slots,
            node_memory_bytes: shape.memory_bytes,
            nodes: own.count() as u64,
            busy_slots,
            waiting,
            wanted_nodes: (busy_slots + waiting).div_ceil(shape.slots.max(1).into()),
            token,
            name,
        }
    }
}

impl Client {
    /// Declares a pool to every shard or, with `None`, removes it. If it fails, some shards may have
    /// done so, and it is safe to repeat.
    pub async fn set_pool(&self, name: &str, shape: Option<PoolShape>) -> Result<(), Error> {
        Identity::new(name, Role::Node)?;
        let tell = async |shard| {
            let mut call = SetPool { shard, name: name.into(), shape: shape.clone(), version: 0 };
            loop {
                match self.leaders().call(&call).await? {
                    SetPoolReply::Done => return Ok(()),
                    SetPoolReply::Outdated(version) => call.version = version,
                    SetPoolReply::TooMany => return Err(Error::from(TrustError::TooManyPools)),
                }
            }
        };
        try_join_all(ShardId::all(self.leaders().shard_count()).map(tell)).await.map(drop)
    }

    /// Lets `limit` nodes join a pool within `time`, and withdraws its earlier token. They last only as
    /// long as `sponsor` does, which is an operator's credential as its file has it.
    pub async fn invite_pool(
        &self,
        authority: &Authority,
        sponsor: &Credential,
        pool: &str,
        limit: u32,
        time: Duration,
    ) -> Result<Invitation, Error> {
        let enrol = Enrol { name: pool_prefix(pool), role: Role::Node, request: rand::random() };
        let generation = self.leaders().call(&enrol).await??;
        let (invitation, share) = authority.invite_pool(sponsor, pool, generation, time)?;
        let expires_s = invitation.pass()?.identity().expires_s;
        let invite = Invite { name: enrol.name, id: invitation.id, share };
        let sponsor = sponsor.holder().name.clone();
        self.leaders().call(&InvitePool { invite, limit, expires_s, sponsor }).await?;
        Ok(invitation)
    }
}
