//! All the replicas on one node.

use std::{collections::BTreeMap, io, net::SocketAddr, sync::Arc};

use kiln_net::{Network, Precedence};
use kiln_types::{NodeInfo, ShardId, ShardIdentity};
use parking_lot::Mutex;
use tokio::{runtime, sync::mpsc};

use crate::{
    ConsensusConfig, LogCommand, Replica, ReplicaDisk, ReplicaStatus,
    peers::Peers,
    raft::{RaftMember, ReplicaId, Runtime},
    replica::{Lifecycle, ReplicaHandle},
    storage::ReplicaFiles,
};

/// The address that each replica on `disk` has in its own log, if that can be read. It changes nothing.
pub async fn addresses_of_replicas(disk: impl ReplicaDisk) -> Vec<SocketAddr> {
    let names = disk.list().await.unwrap_or_default();
    let (disk, mut addresses) = (Arc::new(disk), Vec::new());
    for shard in names.iter().filter_map(|name| ReplicaFiles::shard_of(name)) {
        let (disk, drafting) = (disk.clone(), Arc::default());
        let files = ReplicaFiles { disk, shard, syncs_seals: false, drafting };
        if let Ok(Some(saved)) = files.load().await {
            addresses.extend(saved.members().get_node(&saved.log.identity.id).map(|it| it.address));
        }
    }
    addresses
}

/// All the replicas on this node. They run on the runtime that opened them.
pub struct Replicas<C>(Arc<ReplicasInner<C>>);

struct ReplicasInner<C> {
    disk: Arc<dyn ReplicaDisk>,
    drafting: Arc<tokio::sync::Mutex<()>>,
    peers: Arc<Peers>,
    config: ConsensusConfig,
    runtime: runtime::Handle,
    started: mpsc::Sender<Replica<C>>,
    handles: Mutex<BTreeMap<ShardId, Arc<ReplicaHandle>>>,
    origins: Mutex<BTreeMap<ShardId, ReplicaId>>,
}

impl<C> Clone for Replicas<C> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<C: LogCommand> Replicas<C> {
    /// Starts the replicas that are on `disk`. The receiver yields each one once it has recovered,
    /// and later each new one that this node is asked to host. A node never bootstraps a shard by
    /// itself.
    pub async fn open(
        disk: impl ReplicaDisk,
        info: &NodeInfo,
        network: Network,
        config: ConsensusConfig,
    ) -> io::Result<(Self, mpsc::Receiver<Replica<C>>)> {
        let names = disk.list().await?;
        let (started, replicas) = mpsc::channel(16);
        let this = Self(Arc::new(ReplicasInner {
            disk: Arc::new(disk),
            // Other control calls can carry megabytes, which a vote or a heartbeat must not wait for.
            peers: Arc::new(Peers {
                network: network.with_own_connections().with_precedence(Precedence::Replica),
                me: info.into(),
                nonce: info.node.incarnation.0 ^ u64::from_le_bytes(info.node.id.0),
            }),
            config,
            runtime: runtime::Handle::current(),
            started,
            drafting: Arc::default(),
            handles: Mutex::default(),
            origins: Mutex::default(),
        }));
        for shard in names.iter().filter_map(|name| ReplicaFiles::shard_known_by(name)) {
            this.handle_for(shard);
        }
        Ok((this, replicas))
    }

    /// Notes that `shard` has had a leader. This node then takes no part in another bootstrap of it,
    /// and hosts no replica of a shard that came from one.
    pub fn belong_to(&self, shard: ShardId, identity: ShardIdentity) {
        self.0.origins.lock().insert(shard, identity.origin);
    }

    /// Each replica here, by shard.
    pub fn status(&self) -> Vec<ReplicaStatus> {
        self.0.handles.lock().values().filter_map(|handle| handle.status()).collect()
    }

    /// Transfers the leadership of each shard that is led here to another voter, so that stopping
    /// this node does not leave the shard waiting for an election timeout.
    pub async fn transfer_leaderships(&self) {
        let running: Vec<_> =
            self.0.handles.lock().values().filter_map(|it| it.running()).collect();
        let led = running
            .iter()
            .filter_map(|it| Some(it.transfer_leadership(it.transfer_targets().first()?.0)));
        futures::future::join_all(led).await;
    }

    /// Stops every replica. A process need not call this before it exits.
    pub async fn stop(&self) {
        let handles: Vec<_> = self.0.handles.lock().values().cloned().collect();
        futures::future::join_all(handles.iter().map(|handle| handle.stop())).await;
    }

    pub(crate) fn known_origin(&self, shard: ShardId) -> Option<ReplicaId> {
        self.0.origins.lock().get(&shard).copied()
    }

    pub(crate) fn config(&self) -> &ConsensusConfig {
        &self.0.config
    }

    /// A number that differs for each process.
    pub(crate) fn nonce(&self) -> u64 {
        self.0.peers.nonce
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.peers.network
    }

    pub(crate) fn me(&self) -> &RaftMember {
        &self.0.peers.me
    }

    pub(crate) fn handle(&self, shard: ShardId) -> Option<Arc<ReplicaHandle>> {
        self.0.handles.lock().get(&shard).cloned()
    }

    pub(crate) fn handle_for(&self, shard: ShardId) -> Arc<ReplicaHandle> {
        let node = &self.0;
        let start = || {
            let files = ReplicaFiles {
                disk: node.disk.clone(),
                shard,
                syncs_seals: node.config.syncs_seals,
                drafting: node.drafting.clone(),
            };
            let (handle, requests) =
                ReplicaHandle::new(files, node.peers.clone(), node.config.clone());
            // An incarnation is random, so ids that count up from it do not collide.
            let seed = self.nonce().wrapping_add(u64::from(shard.0) << 32);
            let lifecycle = Lifecycle::new(handle.clone(), requests, node.started.clone(), seed);
            node.runtime.spawn(Runtime::scope(seed, lifecycle.run()));
            handle
        };
        node.handles.lock().entry(shard).or_insert_with(start).clone()
    }
}
