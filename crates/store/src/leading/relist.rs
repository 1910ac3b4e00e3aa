//! Puts back what a shard's catalog has forgotten in a forced recovery.
//!
//! A pack's entry and its names are in the pack's shard, but the pins and jobs that need it, and the packs
//! that it refers to, may be in any. So every keeper reports its copies again, and what is pinned or is a
//! job's output gets its name back. Until all have reported, an unlisted pack may be all that keeps
//! others, so nothing is deleted while one is needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use futures::{StreamExt, stream};
use kiln_collector::{Doubted, Scan};
use kiln_format::Link;
use kiln_objects::{Result, StoreError, wire::VerifyError};
use kiln_types::{FIRST_OPERATOR, NodeId, NodeRef, ShardId};
use tokio::time::{Instant, sleep};

use super::{collector::Collector, plan::Plan};
use crate::{persist::OUTPUT_COPIES, wire::ReportAgain};

const NODES_AT_ONCE: usize = 16;
const OBJECTS_AT_ONCE: usize = 8;
/// Names are looked for again after this many periods, since a job that was live may have ended.
const RENAME_PERIODS: u32 = 4;

/// The forced recoveries that one collector works under. Another recovery ends that collector, since its
/// readings of the shard's clock are void.
pub(super) struct Forcings {
    generations: BTreeMap<ShardId, u64>,
    have_all_reported: AtomicBool,
}

/// Whether every copy had been reported when a scan began.
#[derive(Clone, Copy)]
pub(super) struct ScanStart {
    had_all_reported: bool,
}

impl Forcings {
    pub fn new(generations: BTreeMap<ShardId, u64>) -> Self {
        Self { have_all_reported: generations.is_empty().into(), generations }
    }

    pub fn begin_scan(&self) -> ScanStart {
        ScanStart { had_all_reported: self.have_all_reported.load(SeqCst) }
    }

    fn shards(&self) -> BTreeSet<ShardId> {
        self.generations.keys().copied().collect()
    }
}

impl Collector<'_> {
    pub async fn until_forced_again(&self) {
        loop {
            sleep(self.node.cluster.tuning.repair_delay() / 2).await;
            if self.catalog.forcings().await.is_ok_and(|it| it != self.forcings.generations) {
                return;
            }
        }
    }

    /// Fails if `scan` may take for garbage what a forgotten pack refers to.
    pub async fn check_complete(&self, scan: &Plan<Scan>, start: ScanStart) -> Result<()> {
        if self.catalog.forcings().await? != self.forcings.generations {
            return Err(StoreError::unavailable("a shard's recovery has just been forced"));
        } else if start.had_all_reported {
            return Ok(());
        }
        let forced = self.forcings.shards();
        if let Some(unlisted) = scan.with(move |it| it.unlisted(&forced)).await? {
            // A new pack that refers to no other is unlisted until its holders' next reports.
            if !unlisted.is_empty() {
                sleep(self.node.cluster.tuning.report_delay() * 2).await;
            }
            let listed = self.catalog.inspect(&unlisted).await?;
            if listed.iter().filter(|it| it.refs.is_empty()).count() == unlisted.len() {
                return Ok(());
            }
        }
        Err(StoreError::unavailable(
            "since a forced recovery, not every node has said which packs it has; start or remove \
             those that are down",
        ))
    }

    pub async fn relist_forever(&self) {
        let problems = self.node.cluster.network.problems();
        let (mut failing, mut lost) = (problems.after(self.period), problems.after(Duration::ZERO));
        let (mut heard, mut rename_at) = (BTreeSet::new(), Instant::now());
        while !self.forcings.generations.is_empty() {
            let round = async {
                if self.gather_reports(&mut heard).await? {
                    rename_at = Instant::now();
                }
                if rename_at <= Instant::now() {
                    match self.restore_names().await? {
                        0 => lost.clear(),
                        _ => lost.report(format_args!(
                            "since a forced recovery, some pins or results lack packs; `kiln storage \
                             --abandoned` lists what to put again, unpin or delete"
                        )),
                    }
                    rename_at = Instant::now() + self.period * RENAME_PERIODS;
                }
                Ok::<_, StoreError>(())
            };
            let began = Instant::now();
            failing.track("restoring the catalog after a forced recovery", &round.await);
            sleep((self.node.cluster.tuning.repair_delay() / 4).max(began.elapsed())).await;
        }
    }

    /// Has the keepers that have not been `heard` from report their copies. Returns whether any did.
    async fn gather_reports(&self, heard: &mut BTreeSet<NodeId>) -> Result<bool> {
        let mut unheard = self.catalog.full_roster().await?;
        unheard.retain(|it| it.info.keeps_copies() && !heard.contains(&it.info.node.id));
        let request = &ReportAgain(self.forcings.generations.clone());
        let ask = |node: NodeRef| async move {
            self.node.cluster.call(node.address, request).await.ok()?.filter(|&id| id == node.id)
        };
        let up = Vec::from_iter(unheard.iter().filter(|it| it.is_up()).map(|it| it.info.node));
        let answers: Vec<_> =
            stream::iter(up).map(ask).buffer_unordered(NODES_AT_ONCE).collect().await;
        let answered = Vec::from_iter(answers.into_iter().flatten());
        self.forcings.have_all_reported.store(answered.len() == unheard.len(), SeqCst);
        heard.extend(&answered);
        Ok(!answered.is_empty())
    }

    /// Returns how many objects lack a pack.
    async fn restore_names(&self) -> Result<usize> {
        let (census, forced) = (self.take_census().await?, self.forcings.shards());
        let doubted = census.end(move |it| it.finish()?.doubted(&forced).map(Plan::new)).await?;
        let (mut lost_count, mut outcome) = (0, Ok(()));
        loop {
            let roots = doubted.with(Doubted::next_batch).await?;
            if roots.is_empty() {
                return outcome.map(|()| lost_count);
            }
            let namings = stream::iter(roots).map(|root| self.restore_name(root));
            for named in namings.buffer_unordered(OBJECTS_AT_ONCE).collect::<Vec<_>>().await {
                match named {
                    Err(VerifyError::Missing(_)) => lost_count += 1,
                    Err(VerifyError::Unavailable(why)) => {
                        outcome = Err(StoreError::Unavailable(why))
                    }
                    _ => {}
                }
            }
        }
    }

    async fn restore_name(&self, root: Link) -> Result<(), VerifyError> {
        let (cluster, epoch) = (&self.node.cluster, self.node.cluster.await_epoch().await);
        let packs = self.node.verify_links(FIRST_OPERATOR, vec![root], None).await?;
        cluster.raise_copies_of_needed(packs, OUTPUT_COPIES).await?;
        let named = self.catalog.name(vec![(root.handle(), root.pack)], epoch).await?;
        named.map(drop).ok_or_else(|| VerifyError::Unavailable("its holds lapsed".into()))
    }
}
