//! Who is enrolled, invited and revoked. It is replicated. Shards other than shard 0 have only the
//! revocations, which are copied to them.

pub(crate) mod secrets;

use std::collections::{BTreeMap, BTreeSet};

use kiln_net::{InvitationShare, Principal, Revoked, Role, pool_of, pool_prefix};
use kiln_protocol::{
    backup::Enrolment,
    pools::{InvitePool, MAX_POOL_JOINS, PoolTokenUse},
    trust::{Invite, Redeem, TrustError},
};
use kiln_types::{FIRST_OPERATOR, NodeRef};
use serde::{Deserialize, Serialize};

/// Bounds the list of the revoked, which every node is sent whole when it joins.
const MAX_NAMES: usize = 50_000;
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
    /// The cluster's share, without the secret that [`secrets`] keeps. It is erased once the node has joined.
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
    /// With a [fresh generation](kiln_net::fresh_generation).
    Revoke(Principal, u32),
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
    /// takes it on to where a backup has it, and never back.
    Restore(Enrolment),
}

impl RegistryCommand {
    /// The person whose role it may change.
    pub(crate) fn person(&self) -> Option<String> {
        match self {
            Self::Enrol(Principal::Person(name), _)
            | Self::Revoke(Principal::Person(name), _)
            | Self::Restore(Enrolment { subject: Principal::Person(name), .. }) => {
                Some(name.clone())
            }
            _ => None,
        }
    }

    /// Whose credentials it ends.
    pub(crate) fn revokes(&self) -> Option<Principal> {
        match self {
            Self::Revoke(subject, _) | Self::CopyRevocation(subject, _) => Some(subject.clone()),
            Self::Restore(Enrolment { subject, generation: 1.., .. }) => Some(subject.clone()),
            _ => None,
        }
    }
}

impl Default for Registry {
    fn default() -> Self {
        let enrolled = BTreeMap::from([(first_operator(), Role::Operator)]);
        let (revoked, invitations, pool_tokens) = Default::default();
        Self { enrolled, revoked, invitations, pool_tokens }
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
            // Even a name that is revoked here may have had a credential since, in commits that are lost.
            RegistryCommand::Revoke(subject, fresh_generation) => {
                let next = self.generation(&subject).saturating_add(1);
                self.revoke_before(next.max(fresh_generation), subject)
            }
            RegistryCommand::Restore(Enrolment { subject, generation, role }) => {
                if generation > self.own_generation(&subject) {
                    self.revoke_before(generation, subject.clone());
                }
                if let Some(role) = role.filter(|_| generation == self.own_generation(&subject)) {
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
            everyone if *everyone == Principal::everyone() => self.pool_tokens.clear(),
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

    /// A person may have several credentials, but all in one role. A node that has joined has one.
    pub(crate) fn may_enrol(
        &self,
        subject: &Principal,
        role: Role,
        has_joined: bool,
    ) -> Result<(), TrustError> {
        match self.enrolled.get(subject) {
            // This name has no storage quota, so it stays an operator's even once it is revoked.
            _ if *subject == first_operator() && role != Role::Operator => {
                Err(TrustError::ReservedName)
            }
            _ if self.is_revoked(subject) => Ok(()),
            _ if has_joined => Err(TrustError::NameInUse),
            Some(&known) if known != role => Err(TrustError::NameInUse),
            None if self.enrolled.len() + self.revoked.len() >= MAX_NAMES => {
                Err(TrustError::TooManyNames)
            }
            _ => Ok(()),
        }
    }

    /// The witnesses of an invitation, if nobody has claimed it.
    pub(crate) fn witnesses_if_open(&self, node: &str, id: [u8; 16]) -> Option<&[NodeRef]> {
        Some(&self.invitations.get(node).filter(|it| it.id == id && it.is_open())?.witnesses)
    }

    pub(crate) fn can_add_witnesses(&self, running: &[NodeRef]) -> bool {
        self.invitations.values().any(|it| it.can_add_witnesses(running))
    }

    /// The invitations that nobody has claimed.
    pub(crate) fn open_invitations(&self) -> Vec<[u8; 16]> {
        self.invitations.values().filter(|it| it.is_open()).map(|it| it.id).collect()
    }

    /// Returns the cluster's share of an invitation, unless another caller has claimed it.
    pub(crate) fn share_for(
        &self,
        node: &str,
        redeem: &Redeem,
    ) -> Result<InvitationShare, TrustError> {
        let invitation = self.invitations.get(node).filter(|it| it.id == redeem.id);
        let InvitationRecord { claim, share, .. } = invitation.ok_or(TrustError::TokenWithdrawn)?;
        let is_theirs = claim.is_none_or(|claim| claim == redeem.claim);
        share.clone().filter(|_| is_theirs).ok_or(TrustError::TokenUsed)
    }

    /// Returns the cluster's share of a pool's token if the node `serial` has been counted against
    /// it, or `None` if that has yet to be done.
    pub(crate) fn pool_share_for(
        &self,
        prefix: &str,
        id: [u8; 16],
        serial: u64,
    ) -> Result<Option<InvitationShare>, TrustError> {
        match self.pool_tokens.get(prefix).filter(|it| it.terms.invite.id == id) {
            None => Err(TrustError::TokenWithdrawn),
            Some(token) if token.joined.contains(&serial) => {
                Ok(Some(token.terms.invite.share.clone()))
            }
            Some(token) if token.joins_left() == 0 => Err(TrustError::TokenUsedUp),
            Some(_) => Ok(None),
        }
    }

    pub(crate) fn pool_token_use(&self, prefix: &str) -> Option<PoolTokenUse> {
        let token = self.pool_tokens.get(prefix)?;
        Some(PoolTokenUse { joins_left: token.joins_left(), expires_unix_s: token.terms.expires_s })
    }

    /// The subject's current generation. Credentials of earlier generations are revoked.
    pub(crate) fn generation(&self, subject: &Principal) -> u32 {
        let all = match subject {
            Principal::Person(_) => Principal::everyone(),
            Principal::Node(_) => Principal::every_node(),
        };
        self.own_generation(subject).max(self.own_generation(&all))
    }

    /// The same, but for the ending of everyone's credentials.
    fn own_generation(&self, subject: &Principal) -> u32 {
        self.revoked.get(subject).copied().unwrap_or(0)
    }

    /// The generation to issue a credential in, if the subject is now enrolled in that role.
    pub(crate) fn enrolled_generation(&self, subject: &Principal, role: Role) -> Option<u32> {
        (self.enrolled.get(subject) == Some(&role)).then(|| self.generation(subject))
    }

    /// A pool's nodes are not listed, and one that is away may return. So any name in a pool counts.
    pub(crate) fn knows(&self, subject: &Principal) -> bool {
        let pool = match subject {
            everyone if *everyone == Principal::everyone() => return false,
            Principal::Node(name) => pool_of(name).map(pool_prefix).map(Principal::Node),
            Principal::Person(_) => None,
        };
        let listed = pool.as_ref().unwrap_or(subject);
        self.enrolled.contains_key(listed) || self.revoked.contains_key(listed)
    }

    pub(crate) fn is_operator(&self, name: &str) -> bool {
        self.enrolled.get(&Principal::Person(name.into())) == Some(&Role::Operator)
    }

    pub(crate) fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    /// The part of [`Self::revoked`] that is about `subject`.
    pub(crate) fn revocation_of(&self, subject: Principal) -> Revoked {
        let generation = self.own_generation(&subject);
        Revoked::from([(subject, generation)])
    }

    pub(crate) fn enrolments(&self) -> Vec<Enrolment> {
        let describe = |subject: &Principal| Enrolment {
            subject: subject.clone(),
            generation: self.own_generation(subject),
            role: self.enrolled.get(subject).copied(),
        };
        let subjects = BTreeSet::from_iter(self.revoked.keys().chain(self.enrolled.keys()));
        subjects.into_iter().map(describe).collect()
    }

    pub(crate) fn people(&self) -> Vec<(String, Option<Role>)> {
        let person = |Enrolment { subject, role, .. }| match subject {
            everyone if everyone == Principal::everyone() => None,
            Principal::Person(name) => Some((name, role)),
            Principal::Node(_) => None,
        };
        self.enrolments().into_iter().filter_map(person).collect()
    }

    fn is_revoked(&self, subject: &Principal) -> bool {
        self.revoked.contains_key(subject) && !self.enrolled.contains_key(subject)
    }
}

#[test]
fn a_token_is_spent_once_its_node_joins_though_its_claim_was_lost() {
    let node = kiln_net::Identity::new("d", Role::Node).unwrap();
    let invited = kiln_net::Authority::generate().unwrap().invite(&node, Default::default());
    let (id, share) = invited.map(|(invitation, share)| (invitation.id, share)).unwrap();
    let mut registry = Registry::default();
    registry.apply(RegistryCommand::Invite(Invite { name: "d".into(), id, share }));
    registry.on_join("d");
    assert_eq!(registry.share_for("d", &Redeem { id, claim: [1; 16] }), Err(TrustError::TokenUsed));
}

#[test]
fn a_revocation_ends_a_credential_whose_record_was_lost() {
    let eve = Principal::Person("eve".into());
    let mut kept = Registry::default();
    for now_s in [100, 200] {
        let mut lost = kept.clone();
        lost.apply(RegistryCommand::Revoke(eve.clone(), now_s));
        lost.apply(RegistryCommand::Enrol(eve.clone(), Role::User));
        kept.apply(RegistryCommand::Revoke(eve.clone(), now_s + 50));
        assert!(lost.enrolled_generation(&eve, Role::User).unwrap() < kept.generation(&eve));
    }
}
