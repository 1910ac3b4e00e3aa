//! A leader passes its shard to another voter, without waiting for an election's timeout.
//!
//! To the heir's reign this is an election like any other. So it is safe at any moment, and one that
//! fails costs only the wait for a real one.

use kiln_types::NodeId;
use openraft::Instant as _;
use tokio::time::{sleep, timeout};

use super::Running;
use crate::{
    config::{ELECTION_MAX, ELECTION_MIN, HEARTBEAT},
    raft::ReplicaId,
};

/// A voter that lacks more entries than this would keep the shard waiting while it caught up.
const MAX_LAG_ENTRIES: u64 = 128;

impl Running {
    /// The other voters that could take over at once: they answer, and have nearly all of the log.
    pub fn heirs(&self) -> Vec<(ReplicaId, NodeId)> {
        self.metric(|it| {
            let members = it.membership_config.membership();
            let heir = |id| {
                let heard = (*it.heartbeat.as_ref()?.get(&id)?)?;
                let matched = (*it.replication.as_ref()?.get(&id)?)?;
                let is_ready = heard.elapsed() < ELECTION_MIN
                    && matched.index + MAX_LAG_ENTRIES >= it.last_log_index?;
                is_ready.then_some((id, members.get_node(&id)?.node))
            };
            members.voter_ids().filter(|&id| id != it.id).filter_map(heir).collect()
        })
    }

    /// Says whether another replica now leads.
    pub async fn hand_over(&self, heir: ReplicaId) -> bool {
        if self.raft.trigger().transfer_leader(heir).await.is_err() {
            return false;
        }
        let succeeded = async {
            while self.metric(|it| it.current_leader.is_none_or(|leader| leader == it.id)) {
                sleep(HEARTBEAT / 10).await;
            }
        };
        timeout(ELECTION_MAX, succeeded).await.is_ok()
    }
}
