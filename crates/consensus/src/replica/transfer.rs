//! A leader passes its shard to another voter, without waiting for an election's timeout.
//!
//! For the target this is an election like any other. So a transfer is safe at any moment, and one
//! that fails costs only the wait for a normal election.

use kiln_types::NodeId;
use openraft::Instant as _;
use tokio::time::{sleep, timeout};

use super::RunningReplica;
use crate::{
    config::{ELECTION_MAX, ELECTION_MIN, HEARTBEAT},
    raft::ReplicaId,
};

/// A voter that lacks more entries than this would keep the shard waiting while it caught up.
const MAX_LAG_ENTRIES: u64 = 128;

impl RunningReplica {
    /// The other voters that could take over at once: they answer, and have nearly all of the log.
    pub fn transfer_targets(&self) -> Vec<(ReplicaId, NodeId)> {
        self.metric(|it| {
            let members = it.membership_config.membership();
            let target = |id| {
                let heard = (*it.heartbeat.as_ref()?.get(&id)?)?;
                let matched = (*it.replication.as_ref()?.get(&id)?)?;
                let is_ready = heard.elapsed() < ELECTION_MIN
                    && matched.index + MAX_LAG_ENTRIES >= it.last_log_index?;
                is_ready.then_some((id, members.get_node(&id)?.node))
            };
            members.voter_ids().filter(|&id| id != it.id).filter_map(target).collect()
        })
    }

    /// See [`Leadership::transfer_to`](crate::Leadership::transfer_to).
    pub async fn transfer_to(&self, nodes: &[NodeId]) -> bool {
        let targets = self.transfer_targets();
        let target = nodes.iter().find_map(|node| targets.iter().find(|(_, it)| it == node));
        let Some(&(target, _)) = target else { return false };
        self.is_fit(target).await && self.transfer_leadership(target).await
    }

    /// Says whether another replica now leads.
    pub async fn transfer_leadership(&self, target: ReplicaId) -> bool {
        if self.raft.trigger().transfer_leader(target).await.is_err() {
            return false;
        }
        timeout(ELECTION_MAX, self.until_another_leads()).await.is_ok()
    }

    pub(super) async fn until_another_leads(&self) {
        while self.metric(|it| it.current_leader.is_none_or(|leader| leader == it.id)) {
            sleep(HEARTBEAT / 10).await;
        }
    }
}
