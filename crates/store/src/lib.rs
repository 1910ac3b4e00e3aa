//! The store of one node: it keeps packs on the node's disk, serves them, and looks after their copies.
//! It is built on [`kiln_objects`], which defines its terms, and on [`kiln_disk`].
//!
//! A task's writes pass through `scratch`, `ship`, `persist` and `confirm_copies`, in that order. A
//! client's come through `receive` and `verify_links`. `serve` routes all incoming calls,
//! `inventory` scrubs this node's copies, `reports` tells the catalog of them,
//! and `leading` has the work of shard leaders.

mod adopt;
mod archiving;
mod config;
mod confirm_copies;
mod copying;
mod deduplicate;
mod descendants;
mod disk_failure;
mod disk_space;
mod draining;
mod earlier;
mod epochs;
mod first_shard;
mod found;
mod inventory;
mod leading;
mod location_hints;
mod outputs;
mod own_disk;
mod persist;
mod pin;
mod proxy;
mod prune;
mod quota;
mod receive;
mod reports;
mod restore;
mod reusable;
mod room;
mod scratch;
mod serve;
mod ship;
mod spread;
mod verify_links;
mod waiting;
mod whole_copy;
mod wire;

use std::{
    io,
    ops::Deref,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

pub use config::{StoreConfig, Wiring};
pub use earlier::EarlierPacks;
pub use epochs::HoldDate;
pub use kiln_catalog::TaskTag;
pub use kiln_collector::INHERITED_SUFFIX;
use kiln_disk::{Disk, Usage, Writers};
use kiln_net::{Router, express::PerClass};
pub use kiln_objects::{
    FlushReports, GetStats, IsSettled, Item, MAX_WAITING_HINTS, Piece, Pin, PinNote, Progress,
    ReadAhead, ReadThrough, Reader, Shards, ShortCounts, ShortPack, Statement, Stats, StoreClient,
    StoreError, Stored, TreeEntry, Tuning, UNLIMITED_BYTES, inline_log, inline_log_bytes,
};
use kiln_objects::{cluster::Cluster, read::Records};
use kiln_protocol::MissingPacks;
pub use kiln_protocol::ObjectOwner;
use kiln_types::{Handle, NodeInfo, WriterId};
pub use persist::{Durability, Lender};
pub use quota::WriteTerms;
pub use scratch::{BlobWriter, Scratch, TreeWriter};
use tokio::{
    sync::{Semaphore, mpsc, watch},
    task::JoinSet,
};

/// A node's object store. It dereferences to its [`Reader`]. Its background tasks stop when the
/// last clone is dropped.
#[derive(Clone)]
pub struct Store {
    node: Arc<StoreNode>,
    _upkeep: Arc<JoinSet<()>>,
}

struct StoreNode {
    me: NodeInfo,
    copies: u8,
    /// The prefix of the id of every pack that this node writes, so that its reports all go to one
    /// shard. That is not shard 0, if there is another.
    id_start: [u8; 4],
    partners: watch::Receiver<kiln_types::Partners>,
    is_closed: AtomicBool,
    cluster: Arc<Cluster>,
    disk: Arc<Disk>,
    reader: Reader,
    scratches: Arc<scratch::Scratches>,
    inventory: inventory::Inventory,
    kv: Option<kiln_kv::Kv>,
    archive_candidates: archiving::ArchiveCandidates,
    restored: archiving::RestoredPacks,
    reusable_roots: mpsc::Sender<reusable::ReusableRoot>,
    hand_over: archiving::HandOver,
    room_survey: room::RoomSurvey,
    /// Limits how many packs are restored from the archive at once, since each is whole in memory.
    unarchiving: Semaphore,
    allowances: quota::NodeAllowances,
    default_quotas: quota::DefaultQuotas,
    first_shard: first_shard::FirstShard,
    proxy_cache: LazyLock<proxy::ProxyCache>,
    /// An express reader is referred only to another, since it may have to wait for that one's fetch.
    spread: PerClass<spread::Spread>,
    location_hints: location_hints::LocationHints,
    waiting_writes: waiting::WaitingWrites,
    full_disk_retry: disk_space::RetryTurn,
    verify_limits: verify_links::VerifyLimits,
}

impl Store {
    /// Finds the packs in the store's folder, and starts checking them in the background.
    /// The caller's runtime watches for a disk that hangs, so nothing should block there.
    pub fn open(config: StoreConfig, wiring: Wiring) -> io::Result<Self> {
        Self::open_with(config, wiring, Writers::Threads)
    }

    /// Like [`Self::open`], with a choice of what writes to the disk.
    pub fn open_with(config: StoreConfig, wiring: Wiring, writers: Writers) -> io::Result<Self> {
        let StoreConfig { dir, budget_bytes, copies, me, tuning } = config;
        let Wiring { network, shards, runtime, partners, proxy, down, leading, kv } = wiring;
        let (events, disk_events) = mpsc::unbounded_channel();
        let disk = Arc::new(
            Disk::open(&dir, budget_bytes, runtime.clone(), events)?
                .with_writers(writers)
                .with_compression(tuning.compress),
        );
        let cluster =
            Cluster::new(network, shards, runtime.clone(), tuning, Some(me.node), proxy, down);
        let scratches = Arc::new(scratch::Scratches::default());
        let own_disk = Arc::new(own_disk::StoreDisk(disk.clone()));
        let reader =
            Reader::new(Records::new(cluster.clone(), Some((own_disk, scratches.clone()))));
        let (reusable_roots, new_roots) = mpsc::channel(reusable::MAX_PACKS);
        let node = Arc::new(StoreNode {
            me,
            copies: copies.max(1),
            id_start: first_shard::draw_id_start(cluster.catalog.shards().count() as u16),
            partners,
            inventory: inventory::Inventory::new(cluster.catalog.shards().count()),
            is_closed: AtomicBool::new(false),
            cluster,
            disk,
            reader,
            scratches,
            kv,
            archive_candidates: archiving::ArchiveCandidates::default(),
            restored: archiving::RestoredPacks::default(),
            reusable_roots,
            hand_over: archiving::HandOver::default(),
            room_survey: room::RoomSurvey::default(),
            unarchiving: Semaphore::new(archiving::UNARCHIVES_AT_ONCE),
            allowances: quota::NodeAllowances::default(),
            default_quotas: quota::DefaultQuotas::default(),
            first_shard: first_shard::FirstShard::default(),
            location_hints: location_hints::LocationHints::default(),
            waiting_writes: waiting::WaitingWrites::default(),
            full_disk_retry: disk_space::RetryTurn::default(),
            verify_limits: verify_links::VerifyLimits::default(),
            proxy_cache: LazyLock::default(),
            spread: PerClass::new(|| spread::Spread::new(tuning.spread_fan_out)),
        });
        let mut upkeep = JoinSet::new();
        upkeep.spawn_on(node.clone().run_inventory(disk_events), &runtime);
        upkeep.spawn_on(node.clone().follow_epochs(), &runtime);
        upkeep.spawn_on(node.clone().renew_holds(), &runtime);
        upkeep.spawn_on(node.clone().refresh_allowances(), &runtime);
        upkeep.spawn_on(node.clone().mark_reusable(new_roots), &runtime);
        upkeep.spawn_on(node.clone().watch_disk(), &runtime);
        let watcher = tokio::runtime::Handle::try_current().unwrap_or_else(|_| runtime.clone());
        upkeep.spawn_on(node.disk.clone().watch_for_hangs(tuning.patience() / 4), &watcher);
        upkeep.spawn_on(node.clone().repair_while_leading(leading.clone()), &runtime);
        upkeep.spawn_on(node.clone().collect_while_leading(leading), &runtime);
        Ok(Self { node, _upkeep: Arc::new(upkeep) })
    }

    /// The calls by which a client reads objects' bytes, or has this node write to the catalog.
    pub const GUARDED_METHODS: [&str; 3] = {
        use kiln_net::Call;
        use kiln_objects::wire::{CommitUpload, FetchRecords, PinObject};
        [FetchRecords::METHOD, CommitUpload::METHOD, PinObject::METHOD]
    };

    /// Adds the store's calls to `router`.
    pub fn serve(&self, router: &mut Router) {
        serve::add_routes(&self.node, router);
    }

    /// A place for one attempt to write objects, at `user`'s expense. It is cheap until it is written to.
    pub fn scratch_for(&self, user: Arc<str>) -> Scratch {
        Scratch::new(self.node.clone(), Some(user))
    }

    /// Like [`Self::scratch_for`], for writes that no quota limits.
    pub fn scratch(&self) -> Scratch {
        Scratch::new(self.node.clone(), None)
    }

    /// How long a read or a write waits for holders.
    pub fn patience(&self) -> std::time::Duration {
        self.node.cluster.tuning.patience()
    }

    /// Whether the disk has failed or hangs, and has not yet been seen to work again.
    pub fn has_disk_failed(&self) -> bool {
        self.node.disk.health.has_failed()
    }

    /// Runs `work`, which may wait for the node's disk, so that a hang of that disk is noticed.
    pub async fn test_disk_during<T>(&self, work: impl Future<Output = T>) -> T {
        self.node.disk.test_during(work).await
    }

    /// The packs that this node has recently failed to find, grouped by writer.
    pub fn missing_packs(&self) -> Vec<MissingPacks> {
        self.node.cluster.missing.list()
    }

    /// Who wrote the parts of `handle` that have just been reported lost.
    pub fn writers_of_lost(&self, handle: Handle) -> Vec<WriterId> {
        self.node.cluster.missing.causes_of(handle)
    }

    /// Has the cache leave this much of the file system free, and returns the cache's size. It blocks.
    pub fn keep_free(&self, wanted_bytes: u64) -> u64 {
        self.node.disk.keep_free(wanted_bytes)
    }

    /// Refuses new packs that would leave less than this free on the file system.
    pub fn leave_for_ledger(&self, size_bytes: u64) {
        self.node.disk.leave_for_ledger(size_bytes);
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

impl StoreNode {
    fn stats(&self) -> Stats {
        let prefetch_counts = &self.reader.records.prefetch_counts;
        let prefetched_bytes = prefetch_counts.fetched_bytes.load(Relaxed);
        let Usage { durable_bytes, cache_bytes, budget_bytes, room_bytes, packs, damaged_packs } =
            self.disk.usage();
        Stats {
            prefetched_bytes,
            unread_bytes: prefetched_bytes.saturating_sub(prefetch_counts.read_bytes.load(Relaxed)),
            dropped_hints: self.reader.dropped_hints(),
            sent_bytes: self.cluster.sent_bytes.load(Relaxed),
            fetched_bytes: self.reader.records.fetched_bytes.load(Relaxed),
            durable_bytes,
            cache_bytes,
            budget_bytes,
            room_bytes,
            packs,
            damaged_packs,
            refuses_packs: self.check_open().is_err() || !self.disk.health.takes_writes(),
            is_checking: self.inventory.is_checking(),
        }
    }
}
