//! Describes a cluster that has lost a quorum, for the commands that cannot reach a leader.

use kiln_consensus::ReplicaRole;
use serde_json::{Value, json};

use super::{
    health::ClusterHealth,
    quorum::lost_quorums,
    replicas::{ReplicaSurvey, ShardMember},
};
use crate::Context;

/// A state in which some shards have too few voting replicas to form a quorum.
pub struct Outage {
    /// What is wrong and how to recover, from [`lost_quorums`].
    pub advice: Vec<String>,
    survey: ReplicaSurvey,
}

impl Outage {
    /// Asks the replicas directly, so it needs no leader. Returns `None` if every shard has a
    /// quorum, or if this client is not let in to find out.
    pub async fn find(context: &Context) -> Option<Self> {
        let cluster = context.connected()?;
        let survey = ReplicaSurvey::take(&cluster.client).await.with_names(&cluster.node_names);
        let advice = [lost_quorums(&survey), survey.held_shards()].concat();
        (!advice.is_empty() && !survey.was_turned_away()).then_some(Self { advice, survey })
    }

    /// The advice, and then what is wrong with each replica.
    pub fn problems(&self) -> Vec<String> {
        [self.advice.clone(), self.survey.problems()].concat()
    }

    /// The fields of `kiln status --json` that can be known without a leader.
    pub fn to_json(&self) -> Value {
        let describe = |shard| {
            let members = self.survey.members(shard);
            let leader = members.iter().find(|it| it.role() == Some(ReplicaRole::Leader));
            let leader = leader.map(ShardMember::label);
            let replicas = self.survey.members_json(shard);
            json!({ "shard": shard, "leader": leader, "replicas": replicas })
        };
        let shards = Vec::from_iter(self.survey.shards().map(describe));
        json!({ "health": ClusterHealth::Unavailable, "problems": self.problems(), "shards": shards })
    }
}
