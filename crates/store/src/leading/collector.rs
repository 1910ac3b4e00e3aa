//! What collection, compaction and recounts share while this node leads shard 0.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future::join4, stream};
use kiln_catalog::PackSummary;
use kiln_collector::{Census, Memory, PlanError, Shares};
use kiln_net::Call;
use kiln_objects::{Result, cluster::CatalogClient};
use kiln_types::ShardId;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use super::{
    plan::{self, DiskSwap, Plan},
    relist::Forcings,
};
use crate::StoreNode;

/// This many shards are read at once, which bounds the pages that wait to be taken in.
const SHARDS_AT_ONCE: usize = 16;
const NOTIFY_TIMEOUT: Duration = Duration::from_secs(2);
const PACKS_PER_NOTICE: usize = 65_536;

pub(super) struct Collector<'a> {
    pub node: &'a StoreNode,
    pub catalog: &'a CatalogClient,
    pub period: Duration,
    pub memory: Memory,
    pub forcings: Forcings,
    /// Who pays for shared packs, as the compactor last found.
    pub shares: Plan<Option<Shares>>,
    /// Locked for the whole of each recount, since one that begins voids any that has not ended.
    pub recounting: tokio::sync::Mutex<()>,
}

impl StoreNode {
    pub(crate) async fn collect_while_leading(
        self: Arc<Self>,
        mut leading: watch::Receiver<BTreeSet<ShardId>>,
    ) {
        let first = ShardId(0);
        while leading.wait_for(|shards| shards.contains(&first)).await.is_ok() {
            let lost_leadership =
                async { leading.wait_for(|shards| !shards.contains(&first)).await.is_ok() };
            tokio::select! {
                () = self.collect_until_forced() => {}
                true = lost_leadership => {}
            }
        }
    }

    async fn collect_until_forced(&self) {
        let Ok(generations) = self.cluster.catalog.forcings().await else {
            return sleep(self.cluster.tuning.report_delay()).await;
        };
        let it = Collector {
            node: self,
            catalog: &self.cluster.catalog,
            period: self.cluster.tuning.hold(),
            memory: Memory::new(
                self.cluster.tuning.collector_bytes as usize,
                Box::new(DiskSwap(self.disk.clone())),
                rand::random(),
            ),
            forcings: Forcings::new(generations),
            shares: Plan::new(None),
            recounting: tokio::sync::Mutex::default(),
        };
        let loops = join4(
            it.collect_forever(),
            it.compact_forever(),
            it.recount_when_wanted(),
            it.relist_forever(),
        );
        tokio::select! {
            _ = loops => {}
            () = it.until_forced_again() => {}
        }
    }
}

impl Collector<'_> {
    pub async fn new_census(&self) -> Result<Plan<Census>> {
        let (memory, shard_count) = (self.memory.clone(), self.catalog.shards().count() as u16);
        plan::run(move || Ok(Plan::new(Census::new(&memory, shard_count)))).await
    }

    /// Adds what each shard's jobs and pins refer to now.
    pub async fn read_referrers(&self, census: &Plan<Census>) -> Result<()> {
        let read = |shard| async move {
            let (mut after, mut from) = (None, None);
            loop {
                let page = self.catalog.page_of_pins(shard, after).await?;
                let Some(last) = page.last() else { break };
                after = Some(last.handle);
                census.with(|it| it.add_pins(page)).await?;
            }
            loop {
                let page = self.catalog.page_of_live_objects(shard, from).await?;
                from = page.next;
                census.with(|it| it.add_jobs(page)).await?;
                if from.is_none() {
                    return Ok(());
                }
            }
        };
        stream::iter(self.catalog.shards())
            .map(Ok)
            .try_for_each_concurrent(SHARDS_AT_ONCE, read)
            .await
    }

    /// Gives `plan` every page of the catalog's packs.
    pub async fn read_packs<T: Send>(
        &self,
        plan: &Plan<T>,
        add: fn(&mut T, &[PackSummary]) -> Result<(), PlanError>,
    ) -> Result<()> {
        let read = |shard| async move {
            let mut after = None;
            loop {
                let page = self.catalog.page_of_packs(shard, after).await?;
                let Some(last) = page.last() else { return Ok(()) };
                after = Some(last.location.pack);
                plan.with(move |it| add(it, &page)).await?;
            }
        };
        stream::iter(self.catalog.shards())
            .map(Ok)
            .try_for_each_concurrent(SHARDS_AT_ONCE, read)
            .await
    }

    /// Reads what is referred to, and then every pack.
    pub async fn take_census(&self) -> Result<Plan<Census>> {
        let census = self.new_census().await?;
        self.read_referrers(&census).await?;
        self.read_packs(&census, Census::add_packs).await?;
        Ok(census)
    }

    /// Tells each holder of changes to its packs. One that misses this finds out at its next scrub.
    pub async fn notify_holders<T: Clone, C: Call>(
        &self,
        by_holder: BTreeMap<SocketAddr, Vec<T>>,
        call: fn(Vec<T>) -> C,
    ) {
        let notify = |(holder, packs): (_, Vec<T>)| async move {
            for packs in packs.chunks(PACKS_PER_NOTICE) {
                _ = timeout(NOTIFY_TIMEOUT, self.node.cluster.call(holder, &call(packs.to_vec())))
                    .await;
            }
        };
        stream::iter(by_holder).for_each_concurrent(32, notify).await;
    }
}
