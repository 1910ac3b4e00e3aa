//! The compactor, which runs on shard 0's leader and has unused records pruned from packs that are
//! still in use. `Compaction` in `collector/compaction/mod.rs` plans each round.
//!
//! Promise 1 rests on the waits between rounds, for which `journal/compaction.md` has the argument:
//! - A record is pruned only if it was condemned a whole period before a scan. Anyone who started to
//!   use it before it was condemned has put it in a job, a pin or a name by then, or will be refused
//!   (`store/epochs.rs`).
//! - An attempt may borrow it from such a job without a hold. So the jobs are read twice, a period
//!   apart: one that had gone by the first reading lends nothing that commits after the second.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use kiln_catalog::{Location, PackSummary, UnusedParts};
use kiln_collector::{Census, Compaction, CompactionStep, Condemnations, Trace, TracedRecords};
use kiln_objects::Result;
use tokio::time::{Instant, sleep};

use super::{
    collector::Collector,
    plan::{self, Plan},
};
use crate::wire::{Prune, TraceRecords};

/// The pause after a round is this many times as long as the round took, but at least one period.
const PAUSE_RATIO: u32 = 4;
const MAX_PAUSE_PERIODS: u32 = 8;
const MANIFESTS_AT_ONCE: usize = 32;

impl Collector<'_> {
    pub async fn compact_forever(&self) {
        let (period, memory) = (self.period, self.memory.clone());
        let mut problem = self.node.cluster.network.problems().after(period);
        let Ok(last) = plan::run(move || Ok(Plan::new(Condemnations::none(&memory)))).await else {
            return;
        };
        // Without a former leader's last round, nothing would be pruned while leaders change often.
        _ = self.read_packs(&last, Condemnations::inherit).await;
        let mut pause = period;
        loop {
            // What a failed round condemned carries that round's id, so `last` is still valid.
            let took = self.compact(&last, pause.clamp(period, period * MAX_PAUSE_PERIODS)).await;
            problem.track("compacting packs", &took);
            if took.is_err() {
                sleep(period).await;
            }
            pause = took.unwrap_or_default() * PAUSE_RATIO;
        }
    }

    /// Waits, and then makes one round. Returns how long the round took.
    async fn compact(&self, last: &Plan<Condemnations>, pause: Duration) -> Result<Duration> {
        let (census, may_prune) =
            (self.new_census().await?, last.with(|it| Ok(!it.is_empty())).await?);
        // Those who started to use a record before it was condemned get it into a job or a pin, and
        // then those who borrow it from such a job.
        self.node.outwait_holds(pause).await?;
        if may_prune {
            self.read_referrers(&census).await?;
            self.node.outwait_holds(self.period).await?;
        }
        let (started, start) = (Instant::now(), self.forcings.begin_scan());
        self.read_referrers(&census).await?;
        self.read_packs(&census, Census::add_packs).await?;
        if may_prune {
            // A job may have found an object by a name that a former leader's compactor has pruned since.
            self.read_referrers(&census).await?;
        }
        let scan = census.end(|it| it.finish().map(Plan::new)).await?;
        self.check_complete(&scan, start).await?;
        let (is_nearly_full, before, after) =
            (self.node.is_nearly_full().await?, last.shared(), last.shared());
        let begin = move |it| Compaction::new(it, &mut before.lock(), is_nearly_full);
        let round = scan.end(move |it| begin(it).map(Plan::new)).await?;
        while let Some(step) = round.with(Compaction::next_step).await? {
            self.carry_out(step, &round).await?;
        }
        let finish = move |it: Compaction| {
            *after.lock() = it.finish();
            Ok(())
        };
        round.end(finish).await?;
        tracing::debug!(took = ?started.elapsed(), "finished a round of compaction");
        Ok(started.elapsed())
    }

    async fn carry_out(&self, step: CompactionStep, round: &Plan<Compaction>) -> Result<()> {
        match step {
            CompactionStep::Trace(traces) => {
                let replies =
                    join_all(Vec::from_iter(traces.iter().map(|it| self.trace(it)))).await;
                let mut traced = traces.into_iter().zip(replies);
                round
                    .with(move |it| {
                        traced.try_for_each(|(trace, replies)| it.on_traced(trace, replies))
                    })
                    .await
            }
            CompactionStep::Describe(packs) => self.describe(packs, round).await,
            CompactionStep::PruneNames(names) => {
                let refused = self.catalog.prune(names.clone()).await?;
                round.with(|it| it.on_names_pruned(names, refused)).await
            }
            CompactionStep::Share(shares) => {
                let replace = |old: &mut _| {
                    *old = Some(*shares);
                    Ok(())
                };
                self.shares.with(replace).await
            }
            CompactionStep::PruneRecords(records) => self.prune_records(records).await,
            CompactionStep::Condemn(_) if !self.node.cluster.tuning.compact => Ok(()),
            CompactionStep::Condemn(unused) => {
                let id = rand::random();
                let refused = self.catalog.condemn(unused.clone(), id).await?;
                round.with(move |it| it.on_condemned(unused, id, refused)).await
            }
        }
    }

    /// Makes the calls in turn, so that each record is visited and counted once.
    async fn trace(
        &self,
        Trace { summary, calls, known, .. }: &Trace,
    ) -> Option<Vec<TracedRecords>> {
        let (pack, digest) = (summary.location.pack, summary.digest);
        let mut request = TraceRecords {
            pack,
            digest,
            dropped: summary.dropped(),
            from: None,
            known: known.clone(),
        };
        let mut replies = Vec::new();
        for from in calls {
            request.from.clone_from(from);
            let traced = self.node.ask_holders(&summary.location, &request, None).await.ok()?;
            request.known = request.known.union(&traced.records);
            replies.push(traced);
        }
        Some(replies)
    }

    async fn describe(&self, packs: Vec<PackSummary>, round: &Plan<Compaction>) -> Result<()> {
        let fetch =
            |summary| async move { Some((self.node.listed_manifest(&summary).await?, summary)) };
        let found: Vec<_> =
            stream::iter(packs).map(fetch).buffer_unordered(MANIFESTS_AT_ONCE).collect().await;
        round
            .with(move |it| {
                found
                    .iter()
                    .flatten()
                    .try_for_each(|(manifest, summary)| it.on_manifest(summary, manifest))
            })
            .await
    }

    async fn prune_records(&self, records: Vec<(UnusedParts, Location)>) -> Result<()> {
        let (mut due, mut by_holder) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (unused, Location { pack, holders }) in records {
            holders.iter().for_each(|it| by_holder.entry(it.node.address).or_default().push(pack));
            due.push(unused);
        }
        self.catalog.prune(due).await?;
        self.notify_holders(by_holder, Prune).await;
        Ok(())
    }
}
