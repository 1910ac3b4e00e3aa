//! Tells the catalog of this node's copies, and takes its orders to delete or prune them.
//!
//! Three rules keep a late report or a late answer from undoing something newer:
//! - A report says what is on the disk when it is sent, not when it was queued.
//! - Each shard has one report or release of this node's in flight, under a rising number. The
//!   catalog refuses any but the highest.
//! - An order is marked on the very copy that was reported, before the next report is made. So this
//!   node never vouches for what it is about to delete, however long the deletion takes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use kiln_catalog::{Command, CopyOrders, CopyReport, PackFacts, PackReport, Reply};
use kiln_disk::{Condition, PackCopy};
use kiln_objects::{Result, cluster::facts};
use kiln_types::{NodeId, NodeRef, PackId, ShardId};
use tokio::{
    sync::Mutex,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{StoreNode, inventory::Worklist};
use crate::wire::{Release, ReportAgain, Vouch};

const VOUCH_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct ShardReports {
    pub unsent: Worklist<PackReport>,
    /// Locked from a look at the disk until the answer has been marked on the copies.
    last_number: Mutex<u64>,
    /// The shard's latest generation that has been told of every copy.
    informed_generation: AtomicU64,
}

impl ShardReports {
    pub fn add(&self, mut report: PackReport) {
        self.unsent.merge(report.facts.id, |earlier| {
            if let Some(PackReport { facts, holders, names, held }) = earlier {
                report.held = report.held.max(held);
                report.facts.writer = report.facts.writer.or(facts.writer);
                report.facts.task = report.facts.task.or(facts.task);
                report.facts.is_upload |= facts.is_upload;
                report.holders.retain(|holder| !holders.contains(holder));
                report.holders.extend(holders);
                report.names.extend(names);
                report.names.sort();
                report.names.dedup();
            }
            report
        });
    }
}

/// The facts of a copy, less any records that it has been ordered to drop.
pub(super) fn facts_of_copy(copy: &PackCopy) -> PackFacts {
    facts(&copy.manifest.without(&copy.dropped()))
}

impl StoreNode {
    /// Queues a report of this node's copy. Even an unsound copy is reported, which withdraws it,
    /// and the reply says whether the pack has been collected.
    pub(super) fn report_copy(&self, pack: PackId) {
        let Some(copy) = self.disk.copy(pack) else { return };
        self.inventory.report_soon(PackReport::unnamed(facts(&copy.manifest), Vec::new()));
    }

    pub(super) fn report_copies_now(&self, packs: Vec<PackId>) {
        packs.into_iter().for_each(|pack| self.report_copy(pack));
        self.inventory.report_now();
    }

    pub(super) async fn report_forever(&self, shard: ShardId) {
        // A failure is shown at once, since each try has already been retried for `patience_ms`.
        let mut problem = self.cluster.network.problems().after(Duration::ZERO);
        let unsent = &self.inventory.reports[usize::from(shard.0)].unsent;
        loop {
            unsent.gather(self.cluster.tuning.report_delay()).await;
            problem.track("reporting new packs to the catalog", &self.send_reports(shard).await);
        }
    }

    /// Has the holders of each pack report their copies now, and waits a while for that.
    pub(super) async fn ask_to_vouch(&self, packs: &[(PackId, Vec<NodeRef>)]) {
        let mut by_holder = BTreeMap::<_, Vec<_>>::new();
        for (pack, holders) in packs {
            holders.iter().for_each(|it| by_holder.entry(it.address).or_default().push(*pack));
        }
        let ask = async |(holder, packs)| {
            _ = timeout(VOUCH_WAIT, self.cluster.call(holder, &Vouch(packs))).await;
        };
        join_all(Vec::from_iter(by_holder.into_iter().map(ask))).await;
    }

    pub(super) async fn on_vouch(self: Arc<Self>, packs: Vec<PackId>) {
        let shards =
            BTreeSet::from_iter(packs.iter().map(|it| self.cluster.catalog.shard_of(&it.0)));
        packs.into_iter().for_each(|pack| self.report_copy(pack));
        // This is spawned, so that the batch is not lost if the caller hangs up.
        let send = async move { join_all(shards.iter().map(|&it| self.send_reports(it))).await };
        _ = tokio::spawn(send).await;
    }

    pub(super) async fn on_report_again(
        self: Arc<Self>,
        ReportAgain(forcings): ReportAgain,
    ) -> Option<NodeId> {
        // This is spawned, so that a report which outlasts its caller's patience serves the next call.
        let report = async move {
            let _turn = self.inventory.reporting_again.try_lock().ok()?;
            let disk = self.disk.clone();
            let knows_all = spawn_blocking(move || disk.scan_failure()).await.ok()?.is_none();
            for (shard, generation) in forcings {
                let informed =
                    &self.inventory.reports.get(usize::from(shard.0))?.informed_generation;
                if informed.load(SeqCst) != generation {
                    let mut packs = self.disk.pack_ids();
                    packs.retain(|pack| self.cluster.catalog.shard_of(&pack.0) == shard);
                    packs.into_iter().for_each(|pack| self.report_copy(pack));
                    self.send_reports(shard).await.ok()?;
                    if knows_all {
                        informed.store(generation, SeqCst);
                    }
                }
            }
            knows_all.then_some(self.me.node.id)
        };
        tokio::spawn(report).await.ok()?
    }

    /// Sends all that is queued, and returns whether every shard has it now.
    pub(super) async fn flush_reports(self: Arc<Self>) -> bool {
        // This is spawned, so that no batch is lost if the caller hangs up.
        let send = async move {
            let sent =
                join_all(self.cluster.catalog.shards().map(|it| self.send_reports(it))).await;
            sent.iter().all(Result::is_ok)
        };
        tokio::spawn(send).await.unwrap_or(false)
    }

    /// Returns once every shard has all that is queued now. It hurries no batch.
    pub(super) async fn until_reported(&self) {
        let until_sent = async |shard| loop {
            sleep(self.cluster.tuning.report_delay()).await;
            if self.send_reports(shard).await.is_ok() {
                break;
            }
        };
        join_all(Vec::from_iter(self.cluster.catalog.shards().map(until_sent))).await;
    }

    /// Sends all that is queued for a shard. If that fails, it is queued again.
    async fn send_reports(&self, shard: ShardId) -> Result<()> {
        let reports = &self.inventory.reports[usize::from(shard.0)];
        let mut last_number = reports.last_number.lock().await;
        let (batch, mut copies) = (reports.unsent.take(), BTreeMap::new());
        let current =
            batch.values().filter_map(|it| self.bring_up_to_date(it.clone(), &mut copies));
        let (current, sender) = (current.collect(), (self.me.node, &mut *last_number));
        let orders = self.cluster.catalog.report(shard, sender, current).await;
        let CopyOrders { delete, prune } =
            orders.inspect_err(|_| batch.into_values().for_each(|report| reports.add(report)))?;
        delete.iter().filter_map(|pack| copies.remove(pack)).for_each(|it| self.dispose_of(it));
        for (pack, dropped) in prune {
            if let Some(copy) = copies.get(&pack) {
                copy.order_to_drop(&dropped);
                self.inventory.prune_soon(pack);
            }
        }
        Ok(())
    }

    /// Fills in what a report says of this node's own copy, and adds that copy to `copies`. Returns
    /// `None` if there is nothing left to say.
    fn bring_up_to_date(
        &self,
        mut report: PackReport,
        copies: &mut BTreeMap<PackId, Arc<PackCopy>>,
    ) -> Option<CopyReport> {
        report.holders.retain(|&holder| holder != self.me.node);
        let is_reported = |copy: &Arc<PackCopy>| {
            copy.condition() != Condition::Retired && copy.manifest.digest() == report.facts.digest
        };
        let Some(copy) = self.disk.copy(report.facts.id).filter(is_reported) else {
            return (!report.holders.is_empty()).then_some(CopyReport {
                report,
                is_sound: false,
                is_restored: false,
            });
        };
        let PackFacts { copies: wanted, writer, task, is_upload, .. } = report.facts;
        report.facts =
            PackFacts { copies: wanted, writer, task, is_upload, ..facts_of_copy(&copy) };
        report.holders.push(self.me.node);
        let is_sound = self.disk.is_sound(&copy);
        let is_restored = self.restored.0.lock().remove(&report.facts.id);
        copies.insert(report.facts.id, copy);
        Some(CopyReport { report, is_sound, is_restored })
    }

    pub(super) async fn on_release(self: Arc<Self>, Release { pack, remaining }: Release) {
        // This is spawned, so that it finishes even if the caller hangs up.
        let release = async move {
            let mut last_number = self.inventory.reports_of(pack).last_number.lock().await;
            *last_number += 1;
            let (catalog, copy) = (&self.cluster.catalog, self.disk.copy(pack));
            let command =
                Command::Release { pack, holder: self.me.node, number: *last_number, remaining };
            let reply = catalog.write(catalog.shard_of(&pack.0), command).await;
            match copy.filter(|_| reply == Ok(Reply::Packs(vec![pack]))) {
                Some(copy) => self.inventory.retire(copy, None),
                // An earlier try may have been committed without an answer.
                None => self.report_copy(pack),
            }
        };
        _ = tokio::spawn(release).await;
    }
}
