//! A cluster-wide key-value store for what can be computed again, such as reusable results.
//!
//! It is best effort, and no part of any Raft log. A value that is damaged, lost or slow to arrive
//! is reported as missing, and a reader may see an older value than the last one written. What a
//! reader does get is always a value that some node put under that key: users can call none of this.
//!
//! Each key belongs to a shard, and every node with a replica of that shard is a [`KvHost`] of its
//! keys. Any node reads and writes them through a [`Kv`].

mod client;
mod host;
mod set;
mod wire;

use std::net::SocketAddr;

use bytes::Bytes;
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};

pub use crate::{
    client::Kv,
    host::{KvConfig, KvHost},
    set::{MAX_BYTES_PER_KEY, MAX_VALUES_PER_KEY},
};

/// A hash. Each kind of entry derives its keys with a context of its own, so that none collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl Key {
    fn shard(&self, shard_count: u16) -> ShardId {
        ShardId::of(&self.0, shard_count)
    }
}

/// One value to put under a key.
#[derive(Clone, Debug)]
pub struct KvEntry {
    /// Where it goes.
    pub key: Key,
    /// It replaces the key's value that has the same id, and is kept beside those that have others.
    pub id: u64,
    /// It is dropped if it is larger than [`MAX_BYTES_PER_KEY`].
    pub value: Bytes,
}

/// What was found under one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lookup {
    /// One or more values, with the latest to be put first.
    Found(Vec<Bytes>),
    /// There is nothing, or nothing could be had in time.
    Missing,
    /// The answer had no room for this key. Ask for it again.
    Deferred,
}

/// Says which nodes host which keys.
#[async_trait::async_trait]
pub trait Directory: Send + Sync + 'static {
    /// How many shards the cluster has.
    fn shard_count(&self) -> u16;

    /// The nodes that have a replica of `shard`, as far as is known.
    async fn hosts(&self, shard: ShardId) -> Vec<SocketAddr>;

    /// The shards that this node has a replica of.
    fn hosted_here(&self) -> Vec<ShardId>;
}
