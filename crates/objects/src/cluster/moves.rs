//! Follows holders that have restarted at other addresses.
//!
//! A hint names a holder's address for good, and the catalog does until that node's scrub has reported
//! the pack again. Meanwhile only the roster knows where the node is.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use kiln_net::Turns;
use kiln_types::{NodeRef, PackId};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Cluster;

/// The roster is large, so however many reads are stalled, it is asked for only this often.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// The nodes that were up, and when that was last asked.
#[derive(Default)]
pub(super) struct RecentRoster {
    up: Mutex<Arc<BTreeSet<NodeRef>>>,
    asked_at: Mutex<Option<Instant>>,
    turns: Turns,
}

impl Cluster {
    /// The steady nodes that were up a moment ago.
    pub async fn recently_up(&self) -> Arc<BTreeSet<NodeRef>> {
        let RecentRoster { up, asked_at, turns } = &self.roster;
        let _turn = turns.take(2 * ASK_EVERY).await;
        if asked_at.lock().is_none_or(|at| at.elapsed() >= ASK_EVERY) {
            if let Ok(Ok(nodes)) = timeout(ASK_EVERY, self.catalog.sources()).await {
                *up.lock() = Arc::new(nodes.iter().map(|info| info.node).collect());
            }
            *asked_at.lock() = Some(Instant::now());
        }
        up.lock().clone()
    }

    /// Where those of `holders` are now that are up at another address.
    pub async fn moved(&self, holders: &[NodeRef]) -> Vec<NodeRef> {
        let up = self.recently_up().await;
        let has_moved =
            |now: &&NodeRef| holders.iter().any(|it| it.id == now.id && it.address != now.address);
        up.iter().filter(has_moved).copied().collect()
    }

    /// Learns the present addresses of a pack's known holders.
    pub async fn follow_moves(&self, pack: PackId) {
        self.learn(pack, self.moved(&self.holders(pack)).await);
    }
}
