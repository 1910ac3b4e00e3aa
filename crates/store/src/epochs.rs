//! Dates this node's holds, and lets the collector and the compactor wait out everyone's.
//! [`HoldEpoch`] has the idea.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{select_ok, try_join_all},
};
use kiln_catalog::Command;
use kiln_objects::Result;
use kiln_types::{HoldEpoch, ShardId};
use tokio::time::{Instant, sleep, timeout};

use super::{Store, StoreNode};

/// A node asks for the latest epoch this often in each period. What it knows is that much out of
/// date, which comes off the time that its references have to commit.
const ASKS_PER_PERIOD: u32 = 8;
/// If its usual shard takes longer than this to answer, it asks them all.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// Holds that are older than this part of a period are made again before a reference is sent.
const FRESH_FOR_ONE_IN: u32 = 4;

/// The moment before some holds were made.
#[derive(Clone, Copy, Debug)]
pub struct HoldDate {
    /// It is sent with the references to what they hold.
    pub epoch: HoldEpoch,
    at: Instant,
}

impl Store {
    /// Dates all that is resolved, admitted, adopted or persisted on this node from now on.
    pub async fn date_holds(&self) -> HoldDate {
        HoldDate { epoch: self.node.cluster.await_epoch().await, at: Instant::now() }
    }

    /// Whether a reference that is sent now has most of a period to commit. This only spares
    /// refusals: nothing is lost if it is wrong.
    pub fn is_fresh(&self, date: HoldDate) -> bool {
        let cluster = &self.node.cluster;
        date.epoch == cluster.epoch()
            || date.at.elapsed() < cluster.tuning.hold() / FRESH_FOR_ONE_IN
    }
}

impl StoreNode {
    /// Keeps this node's epoch up to date. Any shard's answer will do, since an epoch is opened on
    /// none until all that it follows has been done on all.
    pub(super) async fn follow_epochs(self: Arc<Self>) {
        let (catalog, pause) =
            (&self.cluster.catalog, self.cluster.tuning.hold() / ASKS_PER_PERIOD);
        let ask = |shard: ShardId| async move { catalog.epoch(shard).await.map(|it| (shard, it)) };
        let mut usual = catalog.shard_of(&self.id_start);
        loop {
            let answer = match timeout(HEDGE_AFTER.min(pause), ask(usual)).await {
                Ok(Ok(answer)) => Ok(answer),
                _ => select_ok(catalog.shards().map(|it| ask(it).boxed())).await.map(|it| it.0),
            };
            let Ok((shard, epoch)) = answer else {
                sleep(HEDGE_AFTER.min(pause)).await;
                continue;
            };
            usual = shard;
            self.cluster.learn_epoch(epoch);
            sleep(pause).await;
        }
    }

    /// Gives everyone who has held something so far `pause` to commit a reference to it. Once this
    /// returns, either a scan will find that reference, or its shard will refuse it.
    pub(super) async fn outwait_holds(&self, pause: Duration) -> Result<()> {
        let catalog = &self.cluster.catalog;
        let tell_all = |command: Command| {
            try_join_all(catalog.shards().map(move |shard| catalog.write(shard, command.clone())))
        };
        let latest = try_join_all(catalog.shards().map(|shard| catalog.epoch(shard))).await?;
        let next = HoldEpoch(latest.into_iter().max().unwrap_or_default().0.saturating_add(1));
        tell_all(Command::OpenEpoch(next)).await?;
        sleep(pause).await;
        tell_all(Command::CloseEpochsBefore(next)).await.map(drop)
    }
}
