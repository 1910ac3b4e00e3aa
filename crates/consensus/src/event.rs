//! What a replica tells the state machine that it serves.

use bytes::Bytes;
use kiln_types::ShardId;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{mpsc, oneshot};

use crate::{LazyBytes, Leadership, ReplicaControl};

/// What a log can hold. It is stored as postcard, so its encoding is part of the disk format.
pub trait LogCommand: Serialize + DeserializeOwned + Send + 'static {}

impl<C: Serialize + DeserializeOwned + Send + 'static> LogCommand for C {}

/// The events of one replica, from when it starts until it stops. Its state machine starts empty.
pub struct Replica<C> {
    /// The shard whose log this is.
    pub shard: ShardId,
    /// This must be read promptly. It closes if the replica is removed or its disk fails. If the
    /// replica starts again, it does so as a new [`Replica`].
    pub events: mpsc::Receiver<ReplicaEvent<C>>,
    /// Works even while `events` is not being read.
    pub control: ReplicaControl,
}

/// The next thing for a replica's state machine to do.
pub enum ReplicaEvent<C> {
    /// Apply these. They are fsynced on a majority, and come in the same order on every replica.
    Committed(Vec<C>),
    /// Replace the state with this snapshot.
    Restore(Bytes),
    /// Send the state as of the events before this one. The answer may come later.
    Snapshot(oneshot::Sender<LazyBytes>),
    /// This replica leads, and everything that earlier leaderships committed has been delivered. Until
    /// [`ReplicaEvent::Follow`], what is committed is exactly what this leadership proposed, in order.
    Lead(Leadership<C>),
    /// The leadership is over. A prefix of its outstanding proposals may still commit.
    Follow,
}
