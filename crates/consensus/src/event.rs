//! What a replica tells the state machine that it serves.

use bytes::Bytes;
use kiln_types::ShardId;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{mpsc, oneshot};

use crate::{Reign, Source};

/// What a log can hold. It is stored as postcard, so its encoding is part of the disk format.
pub trait Command: Serialize + DeserializeOwned + Send + 'static {}

impl<C: Serialize + DeserializeOwned + Send + 'static> Command for C {}

/// One run of one replica. Its state machine starts empty.
pub struct Replica<C> {
    /// The shard whose log this is.
    pub shard: ShardId,
    /// Must be read promptly. It closes if the replica is retired or its disk fails; if the
    /// replica starts again, it does so as a new [`Replica`].
    pub events: mpsc::Receiver<Event<C>>,
}

/// The next thing for a replica's state machine to do.
pub enum Event<C> {
    /// Apply these. They are fsynced on a majority, and come in the same order on every replica.
    Committed(Vec<C>),
    /// Replace the state with this snapshot.
    Restore(Bytes),
    /// Send the state as of the events before this one. The answer may come later.
    Snapshot(oneshot::Sender<Source>),
    /// This replica leads, and everything that earlier reigns committed has been delivered. Until
    /// [`Event::Follow`], what is committed is exactly what this reign proposed, in order.
    Lead(Reign<C>),
    /// The reign is over. A prefix of its outstanding proposals may still commit.
    Follow,
}
