//! Who may be in the cluster. Shard 0 keeps the record, and every shard has a copy of who is revoked.

use std::time::Duration;

use kiln_net::{Access, Call, InvitationShare, Lane, Principal, Revoked, Role};
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

/// The shard that knows who is enrolled, invited and revoked.
pub const REGISTRY_SHARD: ShardId = ShardId(0);

/// Records that a credential is about to be issued. The answer is the generation to issue it in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrol {
    /// Its holder's name.
    pub name: String,
    /// Its holder's role.
    pub role: Role,
    /// A random value, which tells a retry of this call from a further credential.
    pub request: u64,
}
shard_call!(Enrol, "trust.enrol", OperatorOnly, Result<u32, TrustError>, |_, _| REGISTRY_SHARD);

/// Makes every credential that has been issued to a subject worthless. If it did so, the answer is
/// the first generation that is still valid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revoke {
    /// Whose credentials end.
    pub subject: Principal,
    /// Whether to change nothing if the cluster has never heard of the subject.
    pub only_if_known: bool,
    /// From [`kiln_net::fresh_generation`]. The revocation goes at least this far.
    pub fresh_generation: u32,
}
shard_call!(Revoke, "trust.revoke", OperatorOnly, Result<Option<u32>, TrustError>, |_, _| {
    REGISTRY_SHARD
});

/// Copies a revocation from shard 0 to another shard, which then enforces it without shard 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyRevocation {
    /// The shard.
    pub shard: ShardId,
    /// Whose credentials have ended.
    pub subject: Principal,
    /// The answer to [`Revoke`].
    pub generation: u32,
}
shard_call!(CopyRevocation, "trust.copy_revocation", OperatorOnly, (), |this, _| this.shard);

/// How long a node's process may stand still before it doubts its list of the revoked.
pub const DOUBT_AFTER_PAUSE: Duration = Duration::from_secs(8);

/// Asks one node whether it keeps a revocation: it knows of it, or it doubts its list, and so answers
/// nobody until it has a new one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeepsRevocation {
    /// Whose credentials have ended.
    pub subject: Principal,
    /// The answer to [`Revoke`].
    pub generation: u32,
}

impl Call for KeepsRevocation {
    const METHOD: &'static str = "trust.keeps_revocation";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::OperatorOnly;
    type Reply = bool;
}

/// A node that doubts its list of the revoked asks another for its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompareRevoked {
    /// A hash of the caller's list.
    pub digest: u64,
}

/// The answer to [`CompareRevoked`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeersRevoked {
    /// The callee's list. It is left empty if it has the caller's digest.
    pub revoked: Revoked,
    /// Whether the callee vouches that it lacks no revocation that has been confirmed.
    pub is_sure: bool,
}

impl Call for CompareRevoked {
    const METHOD: &'static str = "node.compare_revoked";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = PeersRevoked;
}

/// A client asks one node which nodes it knows to be revoked. Single nodes of pools are left out,
/// since there may be thousands, and none is a contact.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRevokedNodes;

impl Call for GetRevokedNodes {
    const METHOD: &'static str = "node.revoked_nodes";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Anyone;
    type Reply = Revoked;
}

/// Asks for every revocation so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRevoked;
shard_call!(ListRevoked, "shard.revoked", Node, Revoked, |_, _| REGISTRY_SHARD);

/// Lists the people who have been enrolled, with their roles. One who is revoked has none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListPeople;
shard_call!(ListPeople, "trust.people", OperatorOnly, Vec<(String, Option<Role>)>, |_, _| {
    REGISTRY_SHARD
});

/// Stores the cluster's share of an invitation's secret, in place of any earlier invitation for
/// that node. The token holds the other share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invite {
    /// The node's name. It has been enrolled.
    pub name: String,
    /// The invitation's id.
    pub id: [u8; 16],
    /// The cluster's share of the secret.
    pub share: InvitationShare,
}
shard_call!(Invite, "trust.invite", OperatorOnly, (), |_, _| REGISTRY_SHARD);

/// Asks for the cluster's half of the caller's invitation. Only the first to ask gets it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Redeem {
    /// The invitation's id.
    pub id: [u8; 16],
    /// A random value, which tells a retry of this call from a second use of the token.
    pub claim: [u8; 16],
}
shard_call!(Redeem, "trust.redeem", Invitee, Result<InvitationShare, TrustError>, |_, _| REGISTRY_SHARD);

/// The secrets of some invitations' shares, by the invitations' ids.
pub type InvitationSecrets = std::collections::BTreeMap<[u8; 16], [u8; 32]>;

/// From shard 0's leader to the node of one of its replicas, which keeps invitations' secrets only in memory.
/// The reply has the secrets that were asked for, as far as the node has them.
#[derive(Clone, Serialize, Deserialize)]
pub enum ShareSecrets {
    /// Keep these.
    Keep(InvitationSecrets),
    /// Give these.
    Give(Vec<[u8; 16]>),
    /// This one has been used.
    Forget([u8; 16]),
}

impl Call for ShareSecrets {
    const METHOD: &'static str = "trust.share_secrets";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = InvitationSecrets;
}

/// Gives one node a later certificate for the key that it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renew {
    /// From [`Authority::renew`](kiln_net::Authority::renew).
    pub certificates_pem: String,
}

impl Call for Renew {
    const METHOD: &'static str = "trust.renew";
    const LANE: Lane = Lane::Bulk;
    const ACCESS: Access = Access::OperatorOnly;
    type Reply = Result<(), String>;
}

/// Asks one node for all that it serves, as [`Router::methods`](kiln_net::Router::methods) gives it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMethods;

impl Call for ListMethods {
    const METHOD: &'static str = "trust.methods";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::OperatorOnly;
    type Reply = Vec<(String, Option<Lane>)>;
}

/// Why shard 0 would not change who is in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum TrustError {
    #[error(
        "that name is taken; choose another, or first end its credentials with `kiln cluster revoke`"
    )]
    NameInUse,
    #[error("only an operator may have that name; choose another")]
    ReservedName,
    #[error("the cluster has as many names as it can record; use a revoked one again")]
    TooManyNames,
    #[error("you cannot revoke yourself; add another operator, and have them do it")]
    OwnCredential,
    #[error("this token has been used; ask for a new one from `kiln cluster invite`")]
    TokenUsed,
    #[error(
        "this token was replaced or withdrawn, or the cluster has been stopped since it was made; ask for a \
         new one from `kiln cluster invite` or `add-pool`"
    )]
    TokenWithdrawn,
    #[error("this token has expired; ask for a new one from `kiln cluster invite` or `add-pool`")]
    TokenExpired,
    #[error("this token has reached its limit; ask for a new one from `kiln cluster add-pool`")]
    TokenUsedUp,
    #[error("the cluster has as many pools as it can record; remove one first")]
    TooManyPools,
}

impl TrustError {
    /// A stable name, for scripts.
    pub fn code(&self) -> &'static str {
        match self {
            Self::NameInUse | Self::ReservedName => "name_in_use",
            Self::TooManyNames | Self::TooManyPools => "too_many_names",
            Self::OwnCredential => "forbidden",
            Self::TokenUsed | Self::TokenUsedUp => "token_used",
            Self::TokenWithdrawn => "token_withdrawn",
            Self::TokenExpired => "token_expired",
        }
    }
}
