//! All the replicas on one node.

use std::{collections::BTreeMap, io, sync::Arc};

use kiln_net::Network;
use kiln_types::{Incarnation, NodeInfo, ShardId};
use parking_lot::Mutex;
use tokio::{runtime, sync::mpsc};

use crate::{
    Command, Config, Disk, Replica, ReplicaStatus,
    peers::Peers,
    raft::{Member, Runtime},
    replica::{Life, Seat},
    storage::Files,
};

/// All the replicas on this node. They run on the runtime that opened them.
pub struct Replicas<C>(Arc<Node<C>>);

struct Node<C> {
    disk: Arc<dyn Disk>,
    peers: Arc<Peers>,
    config: Config,
    incarnation: Incarnation,
    runtime: runtime::Handle,
    started: mpsc::Sender<Replica<C>>,
    seats: Mutex<BTreeMap<ShardId, Arc<Seat>>>,
}

impl<C> Clone for Replicas<C> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<C: Command> Replicas<C> {
    /// Starts the replicas that are on `disk`. The receiver yields each once it has asked its
    /// peers what it missed, and later each that this node is asked to host. A node never founds
    /// a shard by itself.
    pub async fn open(
        disk: impl Disk,
        info: &NodeInfo,
        network: Network,
        config: Config,
    ) -> io::Result<(Self, mpsc::Receiver<Replica<C>>)> {
        let names = disk.list().await?;
        let (started, replicas) = mpsc::channel(16);
        let this = Self(Arc::new(Node {
            disk: Arc::new(disk),
            peers: Arc::new(Peers::new(network, info.into())),
            config,
            incarnation: info.node.incarnation,
            runtime: runtime::Handle::current(),
            started,
            seats: Mutex::default(),
        }));
        for shard in names.iter().filter_map(|name| Files::shard_of(name)) {
            this.seat_for(shard);
        }
        Ok((this, replicas))
    }

    /// Each replica here, by shard.
    pub fn status(&self) -> Vec<ReplicaStatus> {
        self.0.seats.lock().values().filter_map(|seat| seat.status()).collect()
    }

    /// Passes on each shard that is led here and has an heir, so that stopping costs no election.
    pub async fn hand_over(&self) {
        let running: Vec<_> = self.0.seats.lock().values().filter_map(|it| it.running()).collect();
        let led = running.iter().filter_map(|it| Some(it.hand_over(it.heirs().first()?.0)));
        futures::future::join_all(led).await;
    }

    /// Stops every replica. A process need not call this before it exits.
    pub async fn stop(&self) {
        let seats: Vec<_> = self.0.seats.lock().values().cloned().collect();
        futures::future::join_all(seats.iter().map(|seat| seat.stop())).await;
    }

    pub(crate) fn me(&self) -> &Member {
        &self.0.peers.me
    }

    pub(crate) fn seat(&self, shard: ShardId) -> Option<Arc<Seat>> {
        self.0.seats.lock().get(&shard).cloned()
    }

    pub(crate) fn seat_for(&self, shard: ShardId) -> Arc<Seat> {
        let node = &self.0;
        let start = || {
            let files = Files { disk: node.disk.clone(), shard };
            let (seat, requests) = Seat::new(files, node.peers.clone(), node.config.clone());
            // An incarnation is random, so ids that count up from it do not collide.
            let base = node.incarnation.0 ^ u64::from_le_bytes(node.peers.me.node.0);
            let seed = base.wrapping_add(u64::from(shard.0) << 32);
            let life = Life::new(seat.clone(), requests, node.started.clone(), seed);
            node.runtime.spawn(Runtime::scope(seed, life.run()));
            seat
        };
        node.seats.lock().entry(shard).or_insert_with(start).clone()
    }
}
