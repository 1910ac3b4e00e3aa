//! The parts of credentials that a shard logs or stores.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a certificate says that its holder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Someone who runs jobs.
    User,
    /// Someone who runs the cluster.
    Operator,
    /// A node. Only nodes may listen.
    Node,
    /// The holder of a join token, which lets a new node enrol.
    Invitee,
}

impl Role {
    fn as_str(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Operator => "operator",
            Self::Node => "node",
            Self::Invitee => "invitee",
        }
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}

/// The half that shard 0 keeps. It is of no use without the other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationShare {
    pub(super) bytes: [u8; 32],
    /// The authority's certificate, and the signing key's.
    pub(super) certificates_pem: [String; 2],
}

/// No other name may have this in it.
const SEPARATOR: char = '+';

/// The pool whose token made the node of this name, if any did.
pub fn pool_of(node: &str) -> Option<&str> {
    Some(node.split_once(SEPARATOR)?.0)
}

/// The holder of a credential that can be revoked. Nodes and people have separate namespaces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each holds a name")]
pub enum Principal {
    /// A user or an operator.
    Person(String),
    /// A node, or one that is invited.
    Node(String),
}

/// For each principal that was ever revoked, the first generation of its credentials that is still
/// valid. The numbers only grow, so lists can be merged in any order and an old one does no harm.
pub type Revoked = BTreeMap<Principal, u32>;
