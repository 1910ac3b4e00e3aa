//! Who is enrolled, invited and revoked. It is replicated. Shards other than shard 0 have only the
//! revocations, which are copied to them.

use crate::net::{InvitationShare, Principal, Revoked, Role};
use crate::protocol::{Enrolment, Invite, InvitePool, MAX_POOL_JOINS, Redeem};
use crate::types::{FIRST_OPERATOR, NodeRef};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// More than a shard has replicas.
const MAX_WITNESSES: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Registry {
    /// Those who were given a credential, and have not been revoked since. The nodes that a cluster
    /// was planned with are not here.
    enrolled: BTreeMap<Principal, Role>,
    revoked: Revoked,
    /// The latest invitation for each node, by the node's name.
    invitations: BTreeMap<String, InvitationRecord>,
    /// The latest token of each pool, by the pool's prefix.
    #[serde(default)]
    pool_tokens: BTreeMap<String, PoolToken>,
    /// See `RestoreName`. It is 0 until a backup is restored.
    #[serde(default)]
    fresh_generation: u32,
}

#[derive(Clone, Serialize, Deserialize)]
struct PoolToken {
    terms: InvitePool,
    /// The serials of the nodes that it has made, so that a retry is not counted again.
    joined: BTreeSet<u64>,
}

impl PoolToken {
    fn joins_left(&self) -> u32 {
        self.terms.limit.min(MAX_POOL_JOINS).saturating_sub(self.joined.len() as u32)
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct InvitationRecord {
    id: [u8; 16],
    claim: Option<[u8; 16]>,
    /// The cluster's share of the secret. It is erased once the node has joined.
    share: Option<InvitationShare>,
    /// Processes with a replica of this shard. The invitation can be claimed only while one of them
    /// still runs, as `leader/invitations.rs` explains. One from before format 10 starts with none.
    #[serde(default)]
    witnesses: Vec<NodeRef>,
}

impl InvitationRecord {
    fn is_open(&self) -> bool {
        self.claim.is_none() && self.share.is_some()
    }

    /// Whether one of its witnesses is among `running`, and so can vouch for others who are not yet.
    fn can_add_witnesses(&self, running: &[NodeRef]) -> bool {
        let known = running.iter().filter(|it| self.witnesses.contains(it)).count();
        self.is_open() && known < running.len() && (known > 0 || self.witnesses.is_empty())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RegistryCommand {
    Enrol(Principal, Role),
    Revoke(Principal),
    CopyRevocation(Principal, u32),
    Invite(Invite),
    Redeem(String, Redeem),
    InvitePool(InvitePool),
    JoinPool {
        prefix: String,
        id: [u8; 16],
        serial: u64,
    },
    /// These processes have replicas, and have just been running at the same time.
    Witness(Vec<NodeRef>),
    /// A name only ever goes from a generation to its enrolment, and then to the next generation. This
    /// takes it on to where a backup has it, and never back. It also raises `fresh_generation`.
    Restore(Enrolment, u32),
}

impl RegistryCommand {
    /// Whose credentials it ends.
    pub(crate) fn revokes(&self) -> Option<Principal> {
        match self {
            Self::Revoke(subject) | Self::CopyRevocation(subject, _) => Some(subject.clone()),
            Self::Restore(Enrolment { subject, generation: 1.., .. }, _) => Some(subject.clone()),
            _ => None,
        }
    }
}

impl Default for Registry {
    fn default() -> Self {
        let enrolled = BTreeMap::from([(first_operator(), Role::Operator)]);
        let (revoked, invitations, pool_tokens) = Default::default();
        Self { enrolled, revoked, invitations, pool_tokens, fresh_generation: 0 }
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
            RegistryCommand::Revoke(subject)
                if self.is_revoked(&subject)
                    && self.generation(&subject) >= self.fresh_generation => {}
            RegistryCommand::Revoke(subject) => {
                let next = self.generation(&subject).saturating_add(1);
                self.revoke_before(next.max(self.fresh_generation), subject)
            }
            RegistryCommand::Restore(Enrolment { subject, generation, role }, fresh_generation) => {
                self.fresh_generation = self.fresh_generation.max(fresh_generation);
                if generation > self.generation(&subject) {
                    self.revoke_before(generation, subject.clone());
                }
                if let Some(role) = role.filter(|_| generation == self.generation(&subject)) {
                    self.enrolled.entry(subject).or_insert(role);
                }
            }
            RegistryCommand::CopyRevocation(subject, generation) => {
                let known = self.revoked.entry(subject).or_default();
                *known = generation.max(*known);
            }
            RegistryCommand::Invite(Invite { name, id, share }) => {
                if self.invitations.get(&name).is_none_or(|known| known.id != id) {
                    self.invitations.insert(
                        name,
                        InvitationRecord {
                            id,
                            claim: None,
                            share: Some(share),
                            witnesses: Vec::new(),
                        },
                    );
                }
            }
            RegistryCommand::Redeem(name, Redeem { id, claim }) => {
                if let Some(invitation) = self.invitations.get_mut(&name).filter(|it| it.id == id) {
                    invitation.claim.get_or_insert(claim);
                }
            }
            RegistryCommand::Witness(running) => {
                for it in self.invitations.values_mut().filter(|it| it.can_add_witnesses(&running))
                {
                    it.witnesses.retain(|old| running.iter().all(|new| new.id != old.id));
                    it.witnesses.splice(..0, running.iter().copied());
                    it.witnesses.truncate(MAX_WITNESSES);
                }
            }
            RegistryCommand::InvitePool(terms) => {
                let Invite { name, id, .. } = &terms.invite;
                if self.pool_tokens.get(name).is_none_or(|known| known.terms.invite.id != *id) {
                    self.pool_tokens
                        .insert(name.clone(), PoolToken { terms, joined: BTreeSet::new() });
                }
            }
            RegistryCommand::JoinPool { prefix, id, serial } => {
                let token = self.pool_tokens.get_mut(&prefix).filter(|it| it.terms.invite.id == id);
                if let Some(token) = token.filter(|it| it.joins_left() > 0) {
                    token.joined.insert(serial);
                }
            }
        }
    }

    fn revoke_before(&mut self, generation: u32, subject: Principal) {
        self.enrolled.remove(&subject);
        match &subject {
            Principal::Node(name) => {
                self.invitations.remove(name);
                self.pool_tokens.remove(name);
            }
            Principal::Person(name) => self.pool_tokens.retain(|_, it| it.terms.sponsor != *name),
        }
        self.revoked.insert(subject, generation);
    }

    /// The node has joined, so it has a credential. That spends its invitation, even if the record of
    /// the claim was lost with this shard's disks.
    pub(crate) fn on_join(&mut self, node: &str) {
        if let Some(invitation) = self.invitations.get_mut(node) {
            invitation.share = None;
        }
    }

    /// The subject's current generation. Credentials of earlier generations are revoked.
    pub(crate) fn generation(&self, subject: &Principal) -> u32 {
        self.revoked.get(subject).copied().unwrap_or(0)
    }

    pub(crate) fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    fn is_revoked(&self, subject: &Principal) -> bool {
        self.revoked.contains_key(subject) && !self.enrolled.contains_key(subject)
    }
}
