//! Keeps a token from being used twice, even if all of shard 0's disks are restored from a backup.
//!
//! Nothing on a disk can show that it has gone back in time, but a process that has run throughout
//! does. So an invitation names the processes that had replicas, its *witnesses*, and is void once all
//! have stopped. While one runs it vouches for newer ones, so replicas may restart in turn.

use std::time::Duration;

use kiln_net::Network;
use kiln_protocol::NotLeader;
use kiln_types::{NodeId, NodeRef};
use tokio::time::Instant;

use super::{Leader, LeaderCall};
use crate::{
    registry::{RegistryCommand, secrets},
    state::ShardState,
};

const REVIEW_EVERY: Duration = Duration::from_millis(250);

/// Whether an invitation may be claimed.
pub(crate) enum Claimable {
    Yes,
    /// It has been claimed or withdrawn, and the registry says which.
    Closed,
    /// No witness has a session, but one may yet open it.
    NotYet,
    /// Every witness has stopped, so it may have been used.
    Void,
}

impl Leader {
    /// The processes that have a session, and a replica that is up to date.
    pub(crate) fn running_replicas(&self, state: &ShardState) -> Vec<NodeRef> {
        let leadership = &self.io.leadership;
        let nodes = leadership.transfer_targets().into_iter().chain([leadership.node()]);
        nodes.filter_map(|node| self.connected_process(state, node)).collect()
    }

    fn connected_process(&self, state: &ShardState, node: NodeId) -> Option<NodeRef> {
        let contact = self.sessions.contact(node).filter(|it| it.is_connected())?;
        Some(contact.node).filter(|&it| state.ledger.roster().is_up(it))
    }

    pub(super) fn add_witnesses(&mut self, state: &ShardState, now: Instant) {
        if now < self.witnesses_reviewed_at + REVIEW_EVERY {
            return;
        }
        self.witnesses_reviewed_at = now;
        let running = self.running_replicas(state);
        if !state.registry.can_add_witnesses(&running) {
            return;
        }
        let (network, inbox, ids) =
            (self.network(), self.io.inbox.clone(), state.registry.open_invitations());
        tokio::spawn(async move {
            let informed = secrets::pool(&network, &running, ids).await;
            let command = Box::new(RegistryCommand::Witness(informed.clone()));
            if inbox.ask(move |_, state| state.registry.can_add_witnesses(&informed)).await? {
                inbox
                    .call(|reply| LeaderCall::WriteRegistry { command, event: None, reply })
                    .await?;
            }
            Ok::<_, NotLeader>(())
        });
    }

    pub(crate) fn network(&self) -> Network {
        self.io.leaders.network().clone()
    }

    pub(crate) fn is_claimable(&self, state: &ShardState, node: &str, id: [u8; 16]) -> Claimable {
        // One that has given up its replica may have run on while all the others were restored.
        let is_up = |it: &NodeRef| {
            state.ledger.roster().is_up(*it) && self.io.leadership.has_replica_on(it.id)
        };
        let runs = |it: &NodeRef| is_up(it) && self.connected_process(state, it.id) == Some(*it);
        match state.registry.witnesses_if_open(node, id) {
            None => Claimable::Closed,
            Some(witnesses) if witnesses.iter().any(runs) => Claimable::Yes,
            Some(witnesses) if witnesses.is_empty() || witnesses.iter().any(is_up) => {
                Claimable::NotYet
            }
            Some(_) => Claimable::Void,
        }
    }
}
