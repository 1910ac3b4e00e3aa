//! What the replicas of the shards say of themselves. It needs no quorum, so it can explain the
//! lack of one.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use futures::future::join_all;
use kiln_client::Client;
use kiln_consensus::{ReplicaRole, ReplicaStatus};
use kiln_types::{NodeId, ShardId};
use tokio::time::timeout;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// The replicas that answered.
pub struct Survey(BTreeMap<(ShardId, SocketAddr), ReplicaStatus>);

impl Survey {
    /// Asks the contacts and the known leaders, and then the other replicas that they name.
    pub async fn take(client: &Client) -> Self {
        let leaders = client.leaders();
        let known =
            ShardId::all(leaders.shard_count()).filter_map(|shard| *leaders.watch(shard).borrow());
        let first =
            known.map(|leader| leader.address).chain(client.contacts().iter().copied()).collect();
        let mut survey = Self(BTreeMap::new());
        survey.ask(client, &first).await;
        let named =
            survey.0.values().flat_map(|replica| &replica.members).map(|member| member.address);
        let rest = named.filter(|address| !first.contains(address)).collect();
        survey.ask(client, &rest).await;
        survey
    }

    async fn ask(&mut self, client: &Client, nodes: &BTreeSet<SocketAddr>) {
        let ask = async |&at| {
            let reply =
                timeout(ASK_TIMEOUT, kiln_consensus::status_at(client.leaders().network(), at))
                    .await;
            reply.into_iter().flatten().flatten().map(move |replica| ((replica.shard, at), replica))
        };
        self.0.extend(join_all(nodes.iter().map(ask)).await.into_iter().flatten());
    }

    /// The replicas of `shard`, with `None` for those that did not answer. A leader's list of them
    /// is believed over the others'.
    pub fn of(&self, shard: ShardId) -> BTreeMap<SocketAddr, Option<&ReplicaStatus>> {
        let heard = self.0.values().filter(|replica| replica.shard == shard);
        let lists = self.leader(shard).map_or_else(|| heard.collect(), |leader| vec![leader]);
        let members = lists.into_iter().flat_map(|replica| &replica.members);
        members.map(|member| (member.address, self.0.get(&(shard, member.address)))).collect()
    }

    /// How many replicas `shard` keeps. One that is being replaced may count twice.
    pub fn voter_count(&self, shard: ShardId) -> usize {
        self.leader(shard).map_or(0, |it| it.members.iter().filter(|member| member.voter).count())
    }

    pub fn able_to_vote(&self, shard: ShardId) -> usize {
        let replicas = self.of(shard).into_values().flatten();
        replicas.filter(|it| matches!(it.role, ReplicaRole::Leader | ReplicaRole::Voter)).count()
    }

    /// False only if the leader of `shard` says that none of `nodes` is a member.
    pub fn may_have_replica_on(&self, shard: ShardId, nodes: &[NodeId]) -> bool {
        self.leader(shard).is_none_or(|it| it.members.iter().any(|it| nodes.contains(&it.node)))
    }

    fn leader(&self, shard: ShardId) -> Option<&ReplicaStatus> {
        self.0.values().find(|it| it.shard == shard && it.role == ReplicaRole::Leader)
    }

    /// A sentence for each replica that could not vote now. A shard that has none can lose a node.
    pub fn troubles(&self, shard_count: u16) -> Vec<String> {
        let mut troubles = Vec::new();
        for shard in ShardId::all(shard_count) {
            let replicas = self.of(shard);
            if replicas.is_empty() {
                troubles.push(format!("shard {shard}: no node in reach knows its replicas"));
            }
            for (address, replica) in replicas {
                let state = match replica {
                    Some(ReplicaStatus {
                        role: ReplicaRole::Leader | ReplicaRole::Voter, ..
                    }) => continue,
                    Some(ReplicaStatus { trouble: Some(trouble), .. }) => trouble,
                    Some(_) => "it is catching up",
                    None => "it does not answer",
                };
                troubles.push(format!("shard {shard}, replica at {address}: {state}"));
            }
        }
        troubles
    }
}
