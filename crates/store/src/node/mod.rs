//! The store of one node.

mod directory;
mod draining;
mod failure;
mod inventory;
mod leading;
mod persist;
mod receive;
mod scratch;
mod serve;
mod spread;
mod take_up;
mod vet;

use std::{
    io,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use kiln_net::Router;
use kiln_types::NodeInfo;
pub use persist::Durability;
pub use scratch::{BlobWriter, Scratch};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
};

use crate::{Config, Reader, Stats, Wiring, cluster::Cluster, disk::Disk, read::Records};

/// A node's objects. It dereferences to its [`Reader`]. Its upkeep stops when the last clone goes.
#[derive(Clone)]
pub struct Store {
    node: Arc<Node>,
    _upkeep: Arc<JoinSet<()>>,
}

struct Node {
    me: NodeInfo,
    copies: u8,
    /// All of this node's packs have ids that start so, and its reports go to one shard.
    id_start: [u8; 4],
    partners: watch::Receiver<Vec<NodeInfo>>,
    is_closed: AtomicBool,
    cluster: Arc<Cluster>,
    disk: Arc<Disk>,
    reader: Reader,
    scratches: Arc<scratch::Scratches>,
    inventory: inventory::Inventory,
    spread: spread::Spread,
    directory: directory::Directory,
}

impl Store {
    /// Finds the packs in the store's folder, and starts checking them in the background.
    pub fn open(config: Config, wiring: Wiring) -> io::Result<Self> {
        let Config { dir, budget_bytes, copies, me, tuning } = config;
        let Wiring { network, shards, runtime, partners, leading } = wiring;
        let (events, disk_events) = mpsc::unbounded_channel();
        let disk = Arc::new(Disk::open(&dir, budget_bytes, runtime.clone(), events)?);
        let cluster = Cluster::new(network, shards, runtime.clone(), tuning, Some(me.node.address));
        let scratches = Arc::new(scratch::Scratches::default());
        let reader =
            Reader::new(Records::new(cluster.clone(), Some((disk.clone(), scratches.clone()))));
        let node = Arc::new(Node {
            me,
            copies: copies.max(1),
            id_start: rand::random(),
            partners,
            is_closed: AtomicBool::new(false),
            cluster,
            disk,
            reader,
            scratches,
            inventory: inventory::Inventory::default(),
            directory: directory::Directory::default(),
            spread: spread::Spread::new(tuning.spread_fan_out),
        });
        let mut upkeep = JoinSet::new();
        upkeep.spawn_on(node.clone().keep_inventory(disk_events), &runtime);
        upkeep.spawn_on(node.clone().renew_holds(), &runtime);
        upkeep.spawn_on(node.clone().watch_disk(), &runtime);
        upkeep.spawn_on(node.clone().repair_while_leading(leading.clone()), &runtime);
        upkeep.spawn_on(node.clone().collect_while_leading(leading), &runtime);
        Ok(Self { node, _upkeep: Arc::new(upkeep) })
    }

    /// Adds the store's calls to `router`.
    pub fn serve(&self, router: &mut Router) {
        serve::add_routes(&self.node, router);
    }

    /// A place for one attempt to write objects. It is cheap until it is written to.
    pub fn scratch(&self) -> Scratch {
        Scratch::new(self.node.clone())
    }

    /// This node's figures.
    pub fn stats(&self) -> Stats {
        self.node.stats()
    }
}

impl Deref for Store {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.node.reader
    }
}

impl Node {
    fn stats(&self) -> Stats {
        Stats {
            sent_bytes: self.cluster.sent_bytes.load(Relaxed),
            fetched_bytes: self.reader.records.fetched_bytes.load(Relaxed),
            ..self.disk.stats()
        }
    }
}
