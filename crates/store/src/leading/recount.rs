//! Recounts what each user keeps: with each collection, and in between while a request waits for that.

use std::time::Duration;

use futures::future::try_join_all;
use kiln_catalog::AccountCommand;
use kiln_collector::{Census, Recount};
use kiln_objects::Result;
use tokio::{
    sync::MutexGuard,
    time::{Instant, sleep},
};

use super::{collector::Collector, plan::Plan};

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

impl Collector<'_> {
    /// Takes a period, after which the scan may start.
    pub async fn begin_periodic_recount(&self) -> Result<Round<'_>> {
        sleep(self.period - self.grace()).await;
        self.begin_recount(true).await
    }

    async fn begin_recount(&self, is_periodic: bool) -> Result<Round<'_>> {
        let alone = self.recounting.lock().await;
        let number = self.catalog.begin_recount(is_periodic).await?;
        sleep(self.grace()).await;
        Ok(Round { number, _alone: alone })
    }

    fn grace(&self) -> Duration {
        GRACE.min(self.period / 4)
    }

    pub async fn end_recount(&self, round: Round<'_>, recount: Plan<Recount>) -> Result<()> {
        while let Some((exemption, packs)) = recount.with(Recount::next_exemptions).await? {
            self.catalog.exempt(packs, exemption).await?;
        }
        let figures = recount.end(|it| Ok(it.into_figures())).await?;
        let end = AccountCommand::EndRecount { round: round.number, figures };
        self.catalog.account(end).await.map(drop)
    }

    /// A failure is not shown, since the collector meets it too.
    pub async fn recount_when_wanted(&self) {
        loop {
            sleep(POLL_EVERY).await;
            if self.catalog.is_recount_wanted().await == Ok(true)
                && let Ok(took) = self.recount_early().await
            {
                sleep((took * REST_FACTOR).min(self.period)).await;
            }
        }
    }

    /// Collects nothing. Returns how long the scan took.
    async fn recount_early(&self) -> Result<Duration> {
        let (catalog, period) = (self.catalog, self.period);
        let round = self.begin_recount(false).await?;
        let began = Instant::now();
        let clocks =
            try_join_all(catalog.shards().map(|it| catalog.tick(it, period, None))).await?;
        let period_ms = self.node.cluster.tuning.hold_ms;
        let since_ms = Vec::from_iter(clocks.iter().map(|it| it.saturating_sub(period_ms)));
        let (census, shares) = (self.take_census().await?, self.shares.shared());
        let recount = move |it: Census| it.finish()?.recount(&since_ms, shares.lock().as_ref());
        self.end_recount(round, census.end(move |it| recount(it).map(Plan::new)).await?).await?;
        Ok(began.elapsed())
    }
}
