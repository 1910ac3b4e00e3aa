//! The garbage collector, which runs on shard 0's leader and deletes the packs that nothing refers
//! to.
//!
//! Three rules keep it from racing with a new reference, on any shard:
//! - Anyone who starts to use a pack first holds it, and then has a whole period to get it into a
//!   job or a pin. A pack is collected only if it has not been held since a period before the scan
//!   began. A reference that comes later than that is refused (`store/epochs.rs`).
//! - A pack is collected only after every pack that refers to it. So a hold on an object's root,
//!   which the root's shard orders against the collection, protects the rest of the object.
//! - A pack that was live in one scan also survives the next, since a scan is not a snapshot.
//!
//! If the disks fill between two collections, it evicts at once. That scan goes by the last collection's
//! clocks and live packs, so the same rules hold.

use std::{collections::BTreeMap, mem::take, time::Duration};

use futures::future::{try_join, try_join_all};
use kiln_catalog::PackSummary;
use kiln_collector::{Garbage, LivePacks, Scan, SweepStep};
use kiln_net::Problem;
use kiln_objects::Result;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{collector::Collector, fullness::Margin, plan::Plan};
use crate::wire::Retire;

/// Holders are told of their collected packs at the end of a sweep, or once this many copies wait.
const MAX_UNTOLD_COPIES: usize = 500_000;
/// The time that holders are given to delete what has been evicted, before the disks are measured again.
const DELETION_TIME: Duration = Duration::from_secs(1);

impl Collector<'_> {
    pub async fn collect_forever(&self) {
        let mut problem = self.node.cluster.network.problems().after(Duration::ZERO);
        loop {
            let outcome = self.collect_until_failure(&mut problem).await;
            problem.track("collecting garbage", &outcome);
            sleep(self.period).await;
        }
    }

    async fn collect_until_failure(&self, problem: &mut Problem) -> Result<()> {
        let Self { node, catalog, period, .. } = *self;
        // The catalog's clock advances only after a full wait. Otherwise each election would use up
        // one period of every timed pin.
        let mut since_ms =
            try_join_all(catalog.shards().map(|it| catalog.tick(it, period, None))).await?;
        sleep(period).await;
        let live = self.scan().await?.end(|it| it.live_packs().map(Plan::new)).await?;
        let (mut margin, mut last_since_ms) = (Margin::default(), None);
        loop {
            let advance = |(shard, from_ms)| catalog.tick(shard, period, Some(from_ms));
            since_ms = try_join_all(catalog.shards().zip(since_ms).map(advance)).await?;
            let (waiting, wait_ended) = oneshot::channel();
            let wait = async {
                let _waiting = waiting;
                try_join(node.outwait_holds(period), self.begin_periodic_recount()).await
            };
            let last = last_since_ms.replace(since_ms.clone());
            let (((), round), ()) =
                try_join(wait, self.evict_on_demand(last, &live, wait_ended)).await?;
            let (since, shares, live) = (since_ms.clone(), self.shares.shared(), live.shared());
            let plan = move |mut scan: Scan| {
                let lost = scan.lost.take();
                let (recount, garbage) =
                    scan.collect(&since, shares.lock().as_ref(), &mut live.lock())?;
                Ok((Plan::new(recount), garbage.has_spare(), Plan::new(garbage), lost))
            };
            let (recount, has_spare, garbage, lost) = self.scan().await?.end(plan).await?;
            if margin.is_used_up(node.used_share().await?) && has_spare {
                let packs = garbage.with(Garbage::evict).await?;
                tracing::warn!(packs, "disks are nearly full; dropping old inner results");
            }
            self.sweep(garbage, &since_ms).await?;
            self.end_recount(round, recount).await?;
            match lost {
                Some(lost) => problem.report(lost),
                None => problem.clear(),
            }
        }
    }

    /// Until `wait_ended`, evicts spare packs whenever the disks are nearly full. `since_ms` is that of the
    /// last collection, if there has been one, so all earlier holds have been waited out.
    async fn evict_on_demand(
        &self,
        since_ms: Option<Vec<u64>>,
        live: &Plan<LivePacks>,
        mut wait_ended: oneshot::Receiver<()>,
    ) -> Result<()> {
        let Some(since_ms) = since_ms else { return Ok(()) };
        // The oldest half may have been small, so each further eviction of a period takes more.
        for halvings in 1.. {
            tokio::select! {
                biased;
                _ = &mut wait_ended => break,
                filled = self.node.until_nearly_full() => filled?,
            }
            let (since, live) = (since_ms.clone(), live.shared());
            let plan = move |scan: Scan| {
                let mut garbage = scan.garbage(&since, &live.lock())?;
                let mut packs = 0;
                for _ in 0..halvings {
                    packs += garbage.evict()?;
                }
                Ok((packs, Plan::new(garbage)))
            };
            let (packs, garbage) = self.scan().await?.end(plan).await?;
            self.sweep(garbage, &since_ms).await?;
            if packs == 0 {
                break;
            }
            tracing::warn!(packs, "disks are filling; dropping old inner results");
            sleep(DELETION_TIME).await;
        }
        Ok(())
    }

    /// Reads every root and pack, and tells the catalog which packs reusable results lead to.
    async fn scan(&self) -> Result<Plan<Scan>> {
        let start = self.forcings.begin_scan();
        let scan = self.take_census().await?.end(|it| it.finish().map(Plan::new)).await?;
        self.check_complete(&scan, start).await?;
        loop {
            let reusable = scan.with(Scan::next_reusable).await?;
            if reusable.is_empty() {
                return Ok(scan);
            }
            for (user, packs) in reusable {
                self.catalog.mark_reusable(packs, user).await?;
            }
        }
    }

    async fn sweep(&self, garbage: Plan<Garbage>, since_ms: &[u64]) -> Result<()> {
        let sweep = garbage.end(|it| it.sweep().map(Plan::new)).await?;
        let deadline = Instant::now() + self.period / 4;
        let mut untold = BTreeMap::<_, Vec<_>>::new();
        loop {
            let is_late = Instant::now() > deadline;
            let gone = match sweep.with(move |it| it.next_step(is_late)).await? {
                Some(SweepStep::Collect(packs)) => self.catalog.collect(packs, since_ms).await?,
                Some(SweepStep::Unname(packs)) => {
                    let held = self.catalog.unname(packs, since_ms).await?;
                    sweep.with(move |it| it.on_held(&held)).await?;
                    continue;
                }
                None => break,
            };
            let gone = sweep.with(move |it| it.on_collected(&gone)).await?;
            self.node.note_archived(&gone).await;
            for PackSummary { location, reused_by, .. } in gone {
                for holder in location.holders {
                    let retired = (location.pack, reused_by.clone());
                    untold.entry(holder.node.address).or_default().push(retired);
                }
            }
            if untold.values().map(Vec::len).sum::<usize>() >= MAX_UNTOLD_COPIES {
                self.notify_holders(take(&mut untold), Retire).await;
            }
        }
        // A holder that misses this call deletes the packs later, instead of archiving them.
        self.notify_holders(untold, Retire).await;
        Ok(())
    }
}
