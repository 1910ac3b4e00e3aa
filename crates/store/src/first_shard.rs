//! Asks shard 0 for what a task or a submit can do without, so that its slowness is not theirs.
//!
//! Once an answer has been late, nobody waits for the next. One question a second is then asked in
//! the background, until an answer comes in time again.

use std::{sync::Arc, time::Duration};

use kiln_objects::Result;
use kiln_protocol::RosterEntry;
use kiln_types::ShardId;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    time::{Instant, timeout},
};

use super::StoreNode;

const ANSWER_WITHIN: Duration = Duration::from_millis(250);
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// While shard 0 is late, this has when it is next asked.
#[derive(Clone, Default)]
pub(super) struct FirstShard(Arc<Mutex<Option<Instant>>>);

impl FirstShard {
    /// Starts `question` on `runtime`. The result is `None` if shard 0 is late, or has just been.
    pub(super) fn ask<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        runtime: &Handle,
        question: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let this = self.clone();
        let ask = async move {
            let answer = timeout(ANSWER_WITHIN, question).await.ok().and_then(Result::ok);
            *this.0.lock() = answer.is_none().then(|| Instant::now() + RETRY_EVERY);
            answer
        };
        let awaited = match &mut *self.0.lock() {
            None => Some(runtime.spawn(ask)),
            Some(retry_at) if *retry_at <= Instant::now() => {
                *retry_at = Instant::now() + RETRY_EVERY;
                runtime.spawn(ask);
                None
            }
            Some(_) => None,
        };
        async move { awaited?.await.ok()? }
    }
}

impl StoreNode {
    /// The nodes that may have copies, from another shard if shard 0 is late. That roster is only
    /// second best, since it counts nodes that have sessions and cannot be dialled.
    pub(super) async fn prompt_roster(&self) -> Result<Vec<RosterEntry>> {
        let (cluster, other) =
            (self.cluster.clone(), self.cluster.catalog.shard_of(&self.id_start));
        if other == ShardId(0) {
            return cluster.catalog.full_roster().await;
        }
        let first = async move { cluster.catalog.full_roster().await };
        match self.first_shard.ask(self.cluster.runtime(), first).await {
            Some(roster) => Ok(roster),
            None => self.cluster.catalog.full_roster_of(other).await,
        }
    }
}

/// Draws the first bytes of the ids of a node's packs, so that another shard than 0 lists them.
pub(super) fn draw_id_start(shard_count: u16) -> [u8; 4] {
    loop {
        let id_start: [u8; 4] = rand::random();
        if shard_count <= 1 || ShardId::of(&id_start, shard_count) != ShardId(0) {
            return id_start;
        }
    }
}
