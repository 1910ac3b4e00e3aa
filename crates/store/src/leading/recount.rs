//! Recounts what each user keeps: with each collection, and in between while a request waits for that.

use std::time::Duration;

use futures::future::try_join_all;
use kiln_catalog::AccountCommand;
use kiln_objects::Result;
use kiln_types::PackId;
use tokio::{
    sync::MutexGuard,
    time::{Instant, sleep},
};

use super::{
    billing::{Billing, Recount},
    collect::remove_reachable,
    roots::{Packs, Referrers, Roots, scan_packs},
};
use crate::StoreNode;

/// How long what was admitted before a recount began has to reach the catalog and its job.
const GRACE: Duration = Duration::from_secs(1);
const POLL_EVERY: Duration = Duration::from_millis(500);
/// After an early recount, the collector's node rests this many times as long as the scan took.
const REST_FACTOR: u32 = 8;

/// A recount that has begun.
pub(super) struct Round<'a> {
    number: u64,
    _alone: MutexGuard<'a, ()>,
}

impl StoreNode {
    /// Takes a period, after which the scan may start.
    pub(super) async fn begin_periodic_recount(&self) -> Result<Round<'_>> {
        sleep(self.cluster.tuning.hold() - self.grace()).await;
        self.begin_recount(true).await
    }

    async fn begin_recount(&self, is_periodic: bool) -> Result<Round<'_>> {
        let alone = self.recounting.lock().await;
        let number = self.cluster.catalog.begin_recount(is_periodic).await?;
        sleep(self.grace()).await;
        Ok(Round { number, _alone: alone })
    }

    fn grace(&self) -> Duration {
        GRACE.min(self.cluster.tuning.hold() / 4)
    }

    /// Charges for `packs`, and leaves in it only those that `kept` does not lead to.
    pub(super) fn recount(&self, roots: &Roots, packs: &mut Packs, kept: Vec<PackId>) -> Recount {
        let shares = self.shares.lock().clone();
        let billing = Billing::take(roots, packs, shares.as_deref());
        remove_reachable(packs, kept);
        billing.finish(packs)
    }

    pub(super) async fn end_recount(&self, round: Round<'_>, recount: Recount) -> Result<()> {
        let (catalog, Recount { figures, exemptions }) = (&self.cluster.catalog, recount);
        for (exemption, packs) in exemptions {
            catalog.exempt(packs, exemption).await?;
        }
        catalog.account(AccountCommand::EndRecount { round: round.number, figures }).await.map(drop)
    }

    /// A failure is not shown, since the collector meets it too.
    pub(super) async fn recount_when_wanted(&self) {
        loop {
            sleep(POLL_EVERY).await;
            if self.cluster.catalog.is_recount_wanted().await == Ok(true)
                && let Ok(took) = self.recount_early().await
            {
                sleep((took * REST_FACTOR).min(self.cluster.tuning.hold())).await;
            }
        }
    }

    /// Collects nothing. Returns how long the scan took.
    async fn recount_early(&self) -> Result<Duration> {
        let (catalog, period) = (&self.cluster.catalog, self.cluster.tuning.hold());
        let round = self.begin_recount(false).await?;
        let (began, mut referrers) = (Instant::now(), Referrers::default());
        let clocks =
            try_join_all(catalog.shards().map(|it| catalog.tick(it, period, None))).await?;
        let period_ms = self.cluster.tuning.hold_ms;
        let since_ms = Vec::from_iter(clocks.iter().map(|it| it.saturating_sub(period_ms)));
        referrers.read(catalog).await?;
        let mut packs = scan_packs(catalog).await?;
        let roots = referrers.resolve(&packs);
        let mut kept = self.held_since(&packs, &since_ms);
        kept.extend(roots.needed.iter().flat_map(|(_, links)| links).map(|it| it.pack));
        kept.extend(&roots.maybe_needed);
        self.end_recount(round, self.recount(&roots, &mut packs, kept)).await?;
        Ok(began.elapsed())
    }
}
