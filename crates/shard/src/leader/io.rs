//! The leader's access to the network, to consensus and to the rest of its node.
//!
//! The leader itself never waits. Whatever takes time runs in a task of its own, and its result comes
//! back as a message.

use std::{sync::Arc, time::Duration};

use kiln_consensus::Leadership;
use kiln_protocol::{Leaders, ShardCall};
use kiln_scheduler::{SearchQuery, SearchResult};
use kiln_types::ShardId;
use tokio::time::timeout;

use super::{
    Finished, Inbox, Message,
    search::{ClaimBatchers, search},
};
use crate::{ShardEntry, ShardServices};

const NOTIFY_WITHIN: Duration = Duration::from_secs(1);

/// None of this changes during a leadership.
pub(super) struct LeaderIo {
    pub(super) shard: ShardId,
    /// This leader's term and address.
    pub(super) me: kiln_protocol::LeaderRef,
    pub(super) leadership: Leadership<ShardEntry>,
    /// Finds and calls the leaders of all shards.
    pub(super) leaders: Leaders,
    pub(super) services: Arc<dyn ShardServices>,
    pub(super) inbox: Inbox,
    claim_batchers: ClaimBatchers,
}

impl LeaderIo {
    pub(super) fn new(
        shard: ShardId,
        me: kiln_protocol::LeaderRef,
        leadership: Leadership<ShardEntry>,
        leaders: Leaders,
        services: Arc<dyn ShardServices>,
        inbox: Inbox,
    ) -> Self {
        let claim_batchers = ClaimBatchers::new(leaders.shard_count());
        Self { shard, me, leadership, leaders, services, inbox, claim_batchers }
    }

    /// Runs `work` in the background. The leader gets its result, unless it has stopped leading by then.
    pub(super) fn spawn(&self, work: impl Future<Output = Finished> + Send + 'static) {
        let (inbox, term) = (self.inbox.clone(), self.me.term);
        tokio::spawn(async move { inbox.tell(Message::Finished { term, work: work.await }).await });
    }

    /// Makes a call to another shard, without caring whether it arrives.
    pub(super) fn notify(&self, call: impl ShardCall) {
        let leaders = self.leaders.clone();
        tokio::spawn(async move { drop(timeout(NOTIFY_WITHIN, leaders.call(&call)).await) });
    }

    /// Looks for reusable results, and then waits until the log has room for those that it found.
    pub(super) fn search(&self, user: Arc<str>, queries: Vec<SearchQuery>) {
        let (leaders, services) = (self.leaders.clone(), self.services.clone());
        let (log_budget, batchers) = (self.inbox.log_budget.clone(), self.claim_batchers.clone());
        self.spawn(async move {
            let held = services.hold_epoch().await;
            let found = search(&leaders, &batchers, services.results(), &user, queries).await;
            let results = found.iter().filter_map(|(_, found)| match found {
                SearchResult::Result(result, _) => Some(result.clone()),
                _ => None,
            });
            let room = log_budget.reserve(&Vec::from_iter(results)).await;
            Finished::Search { user, found, held, room }
        });
    }
}
