//! Scrubs and heals this node's copies of packs, and keeps the queues of work on them.
//!
//! Every holder reports its own copies, under its current incarnation. So after a restart, a copy
//! does not count until the first scrub has read it and reported it again.

use std::{
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use kiln_catalog::PackReport;
use kiln_disk::{ArchiveUser, Condition, DiskEvent, PackCopy};
use kiln_types::PackId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{StoreNode, reports::ShardReports};

/// The rate limit of every scrub but the first, which leaves the disk's bandwidth to builds.
const SCRUB_BYTES_PER_S: f64 = 50e6;
/// The first scrub checks several packs at once, because until it ends each reused result must wait
/// for its own packs to be checked.
const FIRST_CHECKS_AT_ONCE: usize = 4;
const HEALS_AT_ONCE: usize = 4;

/// A queue for one background task, with at most one item for each pack.
pub(super) struct Worklist<T> {
    items: Mutex<BTreeMap<PackId, T>>,
    added: Notify,
    /// Ends the batching delay early.
    flushed: Notify,
}

impl<T> Default for Worklist<T> {
    fn default() -> Self {
        Self { items: Mutex::default(), added: Notify::new(), flushed: Notify::new() }
    }
}

impl<T> Worklist<T> {
    fn add(&self, pack: PackId, item: T) {
        self.merge(pack, |_| item);
    }

    /// Adds an item that is made from the pack's earlier one, if it has one.
    pub fn merge(&self, pack: PackId, make: impl FnOnce(Option<T>) -> T) {
        let mut items = self.items.lock();
        let item = make(items.remove(&pack));
        items.insert(pack, item);
        self.added.notify_one();
    }

    /// Waits until there is work, and then for more to gather.
    pub async fn gather(&self, delay: Duration) {
        self.added.notified().await;
        _ = timeout(delay, self.flushed.notified()).await;
    }

    pub fn take(&self) -> BTreeMap<PackId, T> {
        mem::take(&mut *self.items.lock())
    }

    async fn take_after(&self, delay: Duration) -> BTreeMap<PackId, T> {
        self.gather(delay).await;
        self.take()
    }

    fn flush(&self) {
        if !self.items.lock().is_empty() {
            self.flushed.notify_one();
        }
    }
}

#[derive(Default)]
pub(super) struct Inventory {
    /// One for each shard, so that one that is out of reach holds up no other's.
    pub reports: Vec<ShardReports>,
    /// Locked while every copy is reported to a shard that has been forced.
    pub reporting_again: tokio::sync::Mutex<()>,
    /// The large results whose copies it has confirmed lately.
    pub confirmed: super::confirm_copies::ConfirmedResults,
    damaged: Worklist<()>,
    /// Packs whose copies have been ordered to drop records.
    unpruned: Worklist<()>,
    /// Copies that are to be deleted, each with the user for whom it is first to be archived.
    retired: Worklist<(Arc<PackCopy>, Option<ArchiveUser>)>,
    scrub_wanted: Notify,
    scrub_ended: Notify,
    /// Whether the catalog has heard of every copy that the node started with.
    has_checked: AtomicBool,
}

impl Inventory {
    pub fn new(shard_count: usize) -> Self {
        let reports = (0..shard_count).map(|_| ShardReports::default()).collect();
        Self { reports, ..Self::default() }
    }

    pub fn reports_of(&self, pack: PackId) -> &ShardReports {
        &self.reports[usize::from(pack.shard(self.reports.len() as u16).0)]
    }

    /// Adds a report to the next batch for the catalog, merging it with any other for the same
    /// pack. What it says of this node's own copy is filled in when it is sent.
    pub fn report_soon(&self, report: PackReport) {
        self.reports_of(report.facts.id).add(report);
    }

    /// Sends the next batches without waiting for more to gather.
    pub fn report_now(&self) {
        self.reports.iter().for_each(|reports| reports.unsent.flush());
    }

    pub fn is_checking(&self) -> bool {
        !self.has_checked.load(SeqCst)
    }

    pub fn scrub_soon(&self) {
        self.scrub_wanted.notify_one();
    }

    pub fn prune_soon(&self, pack: PackId) {
        self.unpruned.add(pack, ());
    }

    /// Has a copy deleted. From now on this node does not vouch for it.
    pub fn retire(&self, copy: Arc<PackCopy>, archive_for: Option<ArchiveUser>) {
        copy.retire();
        self.retired.add(copy.manifest.id, (copy, archive_for));
    }

    fn heal_soon(&self, pack: PackId) {
        self.damaged.add(pack, ());
    }
}

impl StoreNode {
    pub(super) async fn run_inventory(
        self: Arc<Self>,
        mut events: mpsc::UnboundedReceiver<DiskEvent>,
    ) {
        let listen = async {
            while let Some(event) = events.recv().await {
                match event {
                    DiskEvent::Written(pack) => self.report_copy(pack),
                    DiskEvent::SegmentChanged => self.inventory.scrub_soon(),
                    DiskEvent::Damaged(pack) => {
                        self.report_copy(pack);
                        self.inventory.report_now();
                        self.inventory.heal_soon(pack);
                        // One damaged pack suggests that there are others.
                        self.inventory.scrub_soon();
                    }
                }
            }
        };
        tokio::join!(
            listen,
            join_all(self.cluster.catalog.shards().map(|shard| self.report_forever(shard))),
            self.finish_scan(),
            self.watch_first_check(),
            self.scrub_forever(),
            self.heal_forever(),
            self.prune_forever(),
            self.dispose_forever()
        );
    }

    /// Keeps trying to read the folder and the segments that could not be read at the start.
    async fn finish_scan(&self) {
        let mut problem = self.cluster.network.problems().after(Duration::ZERO);
        loop {
            let disk = self.disk.clone();
            let Ok(Some(failure)) = spawn_blocking(move || disk.scan_failure()).await else {
                return;
            };
            problem.report(format_args!("some of its stored packs cannot be read: {failure}"));
            sleep(self.cluster.tuning.repair_delay()).await;
            if self.retry_unscanned().await {
                self.inventory.scrub_soon();
            }
        }
    }

    async fn watch_first_check(&self) {
        if !self.disk.pack_ids().is_empty() {
            self.inventory.scrub_ended.notified().await;
            self.until_reported().await;
        }
        self.inventory.has_checked.store(true, SeqCst);
    }

    async fn retry_unscanned(&self) -> bool {
        let disk = self.disk.clone();
        spawn_blocking(move || disk.retry_unscanned()).await.unwrap_or(false)
    }

    async fn scrub_forever(&self) {
        let pause = Duration::from_millis(self.cluster.tuning.scrub_pause_ms);
        let (mut seconds_per_byte, mut at_once) = (0.0, FIRST_CHECKS_AT_ONCE);
        loop {
            let check = |pack| self.check(pack).map(move |read_bytes| (pack, read_bytes));
            let checks = stream::iter(self.disk.pack_ids()).map(check);
            let mut checks = checks.buffer_unordered(mem::replace(&mut at_once, 1)).boxed();
            while let Some((pack, read_bytes)) = checks.next().await {
                self.report_copy(pack);
                if seconds_per_byte > 0.0 {
                    sleep(Duration::from_secs_f64(read_bytes as f64 * seconds_per_byte)).await;
                }
            }
            self.inventory.scrub_ended.notify_one();
            seconds_per_byte = 1.0 / SCRUB_BYTES_PER_S;
            _ = timeout(pause, self.inventory.scrub_wanted.notified()).await;
            self.retry_unscanned().await;
        }
    }

    /// Rewrites the copies that have been ordered to drop records.
    async fn prune_forever(&self) {
        let (period, mut delay) = (self.cluster.tuning.hold(), Duration::ZERO);
        let mut problem = self.cluster.network.problems().after(period);
        loop {
            let mut outcome = Ok(());
            for pack in self.inventory.unpruned.take_after(delay).await.into_keys() {
                if let Err(error) = self.prune(pack).await {
                    self.inventory.prune_soon(pack);
                    outcome = Err(error);
                }
            }
            problem.track("pruning packs", &outcome);
            delay = if outcome.is_ok() { Duration::ZERO } else { period / 2 };
        }
    }

    async fn dispose_forever(&self) {
        loop {
            let retired = self.inventory.retired.take_after(Duration::ZERO).await;
            let disk = self.disk.clone();
            let dispose = move || {
                for (copy, archive_for) in retired.into_values() {
                    archive_for.into_iter().for_each(|user| disk.archive(&copy, user));
                    disk.remove(&copy);
                }
            };
            _ = spawn_blocking(dispose).await;
        }
    }

    pub(super) async fn check(&self, pack: PackId) -> u64 {
        let disk = self.disk.clone();
        spawn_blocking(move || disk.check(pack)).await.unwrap_or(0)
    }

    async fn heal_forever(self: &Arc<Self>) {
        let mut delay = Duration::ZERO;
        let mut problem = self.cluster.network.problems().after(self.cluster.tuning.patience());
        loop {
            let damaged = self.inventory.damaged.take_after(delay).await;
            let heals = stream::iter(damaged.into_keys()).map(|pack| self.heal(pack));
            let failures =
                heals.buffer_unordered(HEALS_AT_ONCE).filter(|it| std::future::ready(!it));
            let has_failed = failures.count().await > 0;
            let outcome = if has_failed {
                Err("no other holder has them whole, or there is no room")
            } else {
                Ok(())
            };
            problem.track("healing damaged packs", &outcome);
            delay = if has_failed { self.cluster.tuning.repair_delay() } else { Duration::ZERO };
        }
    }

    /// Replaces a damaged copy with a sound one. Returns false if that must be tried again.
    async fn heal(self: &Arc<Self>, pack: PackId) -> bool {
        if self.disk.copy(pack).is_none_or(|copy| copy.condition() != Condition::Damaged) {
            return true;
        }
        let healed = self.clone().ensure_copy(pack, None).await;
        match &healed {
            Ok(()) => tracing::info!(%pack, "healed a pack"),
            Err(_) => self.inventory.heal_soon(pack),
        }
        healed.is_ok()
    }
}
