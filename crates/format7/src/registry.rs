//! Who is enrolled, invited and revoked. It is replicated. Shards other than shard 0 have only the
//! revocations, which are copied to them.

use std::collections::BTreeMap;

use crate::protocol::*;
use crate::types::FIRST_OPERATOR;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Registry {
    /// Those who were given a credential, and have not been revoked since. The nodes that a cluster
    /// was planned with are not here.
    enrolled: BTreeMap<Principal, Role>,
    revoked: Revoked,
    /// The latest invitation for each node, by the node's name.
    invitations: BTreeMap<String, InvitationRecord>,
}

#[derive(Clone, Serialize, Deserialize)]
struct InvitationRecord {
    id: [u8; 16],
    claim: Option<[u8; 16]>,
    /// The cluster's share of the secret. It is erased once the node has joined.
    share: Option<InvitationShare>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RegistryCommand {
    Enrol(Principal, Role),
    Revoke(Principal),
    CopyRevocation(Principal, u32),
    Invite(Invite),
    Redeem(String, Redeem),
}

impl Default for Registry {
    fn default() -> Self {
        let enrolled = BTreeMap::from([(first_operator(), Role::Operator)]);
        Self { enrolled, revoked: Revoked::new(), invitations: BTreeMap::new() }
    }
}

fn first_operator() -> Principal {
    Principal::Person(FIRST_OPERATOR.into())
}

impl Registry {
    pub(crate) fn apply(&mut self, command: RegistryCommand) {
        match command {
            RegistryCommand::Enrol(subject, role) => {
                _ = self.enrolled.entry(subject).or_insert(role)
            }
            RegistryCommand::Revoke(subject) if self.is_revoked(&subject) => {}
            RegistryCommand::Revoke(subject) => {
                self.enrolled.remove(&subject);
                if let Principal::Node(name) = &subject {
                    self.invitations.remove(name);
                }
                *self.revoked.entry(subject).or_default() += 1;
            }
            RegistryCommand::CopyRevocation(subject, generation) => {
                let known = self.revoked.entry(subject).or_default();
                *known = generation.max(*known);
            }
            RegistryCommand::Invite(Invite { name, id, share }) => {
                if self.invitations.get(&name).is_none_or(|known| known.id != id) {
                    self.invitations
                        .insert(name, InvitationRecord { id, claim: None, share: Some(share) });
                }
            }
            RegistryCommand::Redeem(name, Redeem { id, claim }) => {
                if let Some(invitation) = self.invitations.get_mut(&name).filter(|it| it.id == id) {
                    invitation.claim.get_or_insert(claim);
                }
            }
        }
    }

    /// The node has joined, so it has a credential. That spends its invitation, even if the record of
    /// the claim was lost with this shard's disks.
    pub(crate) fn on_join(&mut self, node: &str) {
        if let Some(invitation) = self.invitations.get_mut(node) {
            invitation.share = None;
        }
    }

    fn is_revoked(&self, subject: &Principal) -> bool {
        self.revoked.contains_key(subject) && !self.enrolled.contains_key(subject)
    }
}
