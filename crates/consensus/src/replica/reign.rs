//! What a leader may do.

use std::{
    collections::{BTreeSet, VecDeque},
    marker::PhantomData,
    sync::Arc,
};

use bytes::Bytes;
use kiln_types::{NodeId, NodeInfo};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use super::Running;
use crate::{
    Command,
    config::{BATCH_BYTES, HEARTBEAT},
    raft::Member,
};

/// The largest command, encoded. Proposing a larger one ends the reign.
pub const MAX_COMMAND_BYTES: usize = 8 << 20;
/// A reign whose proposals pile up beyond this ends.
const MAX_BACKLOG_BYTES: usize = 512 << 20;

/// The reign is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica no longer leads its shard")]
pub struct Deposed;

/// One unbroken spell of one replica leading its shard.
pub struct Reign<C> {
    office: Arc<Office>,
    command: PhantomData<fn(C)>,
}

impl<C> Clone for Reign<C> {
    fn clone(&self) -> Self {
        Self::new(self.office.clone())
    }
}

impl<C> Reign<C> {
    pub(super) fn new(office: Arc<Office>) -> Self {
        Self { office, command: PhantomData }
    }

    /// Strictly greater for each later reign of the shard. It is not Raft's term, since a leader
    /// that regains its quorum starts a new reign with no election.
    pub fn term(&self) -> u64 {
        self.office.reign
    }

    /// Succeeds once a quorum has confirmed this leader, in answer to messages sent after the call
    /// began. It relies on no clock and writes nothing. Calls that overlap share their messages.
    pub async fn confirm(&self) -> Result<(), Deposed> {
        let office = &self.office;
        let confirmed = async {
            while office.running.confirmed_term().await != Some(office.raft_term) {
                sleep(HEARTBEAT / 5).await;
            }
        };
        tokio::select! {
            biased;
            () = office.ended() => Err(Deposed),
            () = confirmed => Ok(()),
        }
    }

    /// The nodes that could take the shard over at once.
    pub fn heirs(&self) -> Vec<NodeId> {
        self.office.running.heirs().into_iter().map(|(_, node)| node).collect()
    }

    /// Passes the shard to the first of `nodes` that is an heir, and says whether it has gone.
    pub async fn hand_over(&self, nodes: &[NodeId]) -> bool {
        let (running, heirs) = (&self.office.running, self.office.running.heirs());
        let heir = nodes.iter().find_map(|node| heirs.iter().find(|(_, it)| it == node));
        let Some(&(heir, _)) = heir else { return false };
        running.hand_over(heir).await
    }

    /// Names the nodes that are up, from which to replace a replica whose node stays silent. Each
    /// call replaces the last. A few on each machine are enough.
    pub fn offer_hosts(&self, live: Vec<NodeInfo>) {
        *self.office.hosts.lock() = live.iter().map(Member::from).collect();
    }

    /// Names the nodes whose replicas are to be replaced although they are sound. Each call replaces
    /// the last.
    pub fn evacuate(&self, nodes: BTreeSet<NodeId>) {
        *self.office.leaving.lock() = nodes;
    }
}

impl<C: Command> Reign<C> {
    /// Adds `command` to the log, without waiting. A reign's proposals commit in order and with no
    /// gaps: if one is dropped then so are all later ones, and the reign ends.
    pub fn propose(&self, command: C) {
        let office = &self.office;
        let mut backlog = office.backlog.lock();
        if *office.over.borrow() {
            return;
        }
        match backlog.push(&command) {
            Ok(()) => office.proposed.notify_one(),
            Err(reason) => {
                tracing::error!("ending a reign: {reason}");
                office.end();
            }
        }
    }
}

/// What a [`Reign`] shares with the task that serves it.
pub(super) struct Office {
    pub reign: u64,
    pub raft_term: u64,
    pub running: Arc<Running>,
    pub hosts: Mutex<Vec<Member>>,
    pub leaving: Mutex<BTreeSet<NodeId>>,
    backlog: Mutex<Backlog>,
    proposed: Notify,
    over: watch::Sender<bool>,
}

impl Office {
    pub fn new(running: Arc<Running>, raft_term: u64, reign: u64) -> Arc<Self> {
        let (hosts, leaving, backlog, proposed, over) = Default::default();
        Arc::new(Self { reign, raft_term, running, hosts, leaving, backlog, proposed, over })
    }

    pub fn end(&self) {
        self.over.send_replace(true);
    }

    pub async fn ended(&self) {
        _ = self.over.subscribe().wait_for(|&over| over).await;
    }

    /// The oldest proposals, encoded as a list. Cancel-safe.
    pub async fn next_batch(&self) -> Bytes {
        loop {
            if let Some(batch) = self.backlog.lock().pop() {
                return batch;
            }
            self.proposed.notified().await;
        }
    }
}

/// Proposals that Raft has not been given yet.
#[derive(Default)]
struct Backlog {
    /// Each is a count of commands, and their encodings.
    batches: VecDeque<(usize, Vec<u8>)>,
    total_bytes: usize,
}

impl Backlog {
    fn push(&mut self, command: &impl Command) -> Result<(), String> {
        let open = self.batches.pop_back_if(|(_, encoded)| encoded.len() < BATCH_BYTES);
        let (count, encoded) = open.unwrap_or_default();
        let before_bytes = encoded.len();
        let encoded = postcard::to_io(command, encoded).map_err(|error| error.to_string())?;
        let command_bytes = encoded.len() - before_bytes;
        if command_bytes > MAX_COMMAND_BYTES {
            return Err(format!("a command of {command_bytes} bytes is too large"));
        }
        self.batches.push_back((count + 1, encoded));
        self.total_bytes += command_bytes;
        match self.total_bytes > MAX_BACKLOG_BYTES {
            true => Err("proposals are arriving faster than they commit".into()),
            false => Ok(()),
        }
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (count, encoded) = self.batches.pop_front()?;
        self.total_bytes -= encoded.len();
        let mut prefix = [0; 10];
        let prefix = postcard::to_slice(&count, &mut prefix).expect("a varint fits in ten bytes");
        Some([prefix, encoded.as_slice()].concat().into())
    }
}
