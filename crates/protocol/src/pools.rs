//! Pools: kinds of transient node that tasks may wait for, and that join by one token.

use kiln_net::PoolApplication;
pub use kiln_net::pool_of;
use kiln_types::{PoolShape, ShardId};
use serde::{Deserialize, Serialize};

use crate::trust::{Invite, REGISTRY_SHARD, TrustError};

/// The most pools that a cluster may have.
pub const MAX_POOLS: usize = 64;
/// The highest limit of a pool's token. Shard 0 remembers each node that it has made.
pub const MAX_POOL_JOINS: u32 = 100_000;

/// Declares a pool to one shard, or removes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetPool {
    /// The shard. Each keeps its own roster, so an operator tells them all.
    pub shard: ShardId,
    /// The pool's name.
    pub name: String,
    /// What its nodes offer, or `None` to remove it.
    pub shape: Option<PoolShape>,
    /// How many times the shard's pools have been changed, as far as the caller knows. If that is
    /// wrong, nothing is done, so a late copy undoes nothing.
    pub version: u64,
}
shard_call!(SetPool, "pool.set", OperatorOnly, SetPoolReply, |this, _| this.shard);

/// The answer to [`SetPool`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetPoolReply {
    /// The pool is as the caller wants it.
    Done,
    /// The caller must try again with this version.
    Outdated(u64),
    /// The shard has [`MAX_POOLS`] others.
    TooMany,
}

/// Stores the cluster's share of a pool's token, in place of any earlier token of that pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InvitePool {
    /// Its name is the pool's [prefix](kiln_net::pool_prefix).
    pub invite: Invite,
    /// How many nodes may join with it.
    pub limit: u32,
    /// When it expires, in seconds since 1970. This is only shown: the token's own pass enforces it.
    pub expires_s: u64,
    /// The operator with whose credential it ends.
    pub sponsor: String,
}
shard_call!(InvitePool, "pool.invite", OperatorOnly, (), |_, _| REGISTRY_SHARD);

/// Asks for the certificates of one more node of the caller's pool.
#[derive(Clone, Serialize, Deserialize)]
pub struct JoinPool(pub PoolApplication);
shard_call!(JoinPool, "pool.join", Invitee, Result<String, TrustError>, |_, _| REGISTRY_SHARD);

/// A shard's view of one pool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PoolView {
    /// Its name.
    pub name: String,
    /// What each of its nodes offers.
    pub shape: PoolShape,
    /// How many of the shard's waiting tasks such a node could run.
    pub waiting: u64,
    /// Its token, unless that is revoked. Only shard 0 knows.
    pub token: Option<PoolTokenUse>,
}

/// How much is left of a pool's token.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PoolTokenUse {
    /// How many more nodes may join with it.
    pub joins_left: u32,
    /// When it expires, in seconds since 1970.
    pub expires_unix_s: u64,
}
