//! Shares a small module's code, without delaying the first machine that needs it.
//!
//! A job's root has its module compiled before it can spawn. If each child's machine then compiled it
//! again, the job would wait for the compiler twice, and the second time for the busiest machine's
//! (`journal/cold-start.md`).
//!
//! Such a module compiles in about the time that it takes to agree who should do it. So a node that
//! finds no claim compiles at once, and settles meanwhile whether it is the one to publish.

use std::{
    collections::{BTreeSet, HashSet},
    fs::File,
    sync::Arc,
    time::Duration,
};

use kiln_sandbox::CodeExchange;
use kiln_types::NodeId;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use super::{CompileClaim, Notice, Notices, SharedCode};

/// A node waits for another for about three times as long as compiling would take it, on four cores.
const LEAST_WAIT: Duration = Duration::from_millis(250);
const WAIT_PER_MIB: Duration = Duration::from_secs(2);
/// A node reads the notices again after this long, or a quarter of its wait so far if that is more.
const LEAST_PAUSE: Duration = Duration::from_millis(20);
/// Claims that were made together are all visible this long after one of them is.
const RIVALS_APPEAR_WITHIN: Duration = Duration::from_millis(50);

pub(super) struct SmallExchange {
    node: SharedCode,
    user: Arc<str>,
    max_wait: Duration,
    claim: Option<CompileClaim>,
}

impl SmallExchange {
    pub(super) fn new(node: SharedCode, user: Arc<str>, module_bytes: u64) -> Self {
        let max_wait = LEAST_WAIT + WAIT_PER_MIB.mul_f64(module_bytes as f64 / f64::from(1 << 20));
        Self { node, user, max_wait, claim: None }
    }
}

#[async_trait::async_trait]
impl CodeExchange for SmallExchange {
    async fn fetch(&mut self, key: &str, file: File) -> bool {
        let (notices, began) = (Notices::new(&self.node, &self.user, key), Instant::now());
        let (mut file, mut tried) = (tokio::fs::File::from_std(file), HashSet::new());
        loop {
            let found = notices.read().await;
            if notices.download_any(&found, &mut tried, &mut file).await {
                return true;
            }
            let claimants = other_claimants(&found, self.node.me);
            if claimants.is_empty() || began.elapsed() >= self.max_wait {
                let (claim, compiled) = oneshot::channel();
                self.node.bulk.spawn(publish_unless_outbid(notices, claimants, compiled));
                self.claim = Some(claim);
                return false;
            }
            sleep(LEAST_PAUSE.max(began.elapsed() / 4)).await;
        }
    }

    fn publish(self: Box<Self>, file: File) {
        if let Some(claim) = self.claim {
            _ = claim.send(file);
        }
    }
}

fn other_claimants(notices: &[Notice], me: NodeId) -> BTreeSet<NodeId> {
    let claimant = |notice: &Notice| match *notice {
        Notice::Claim { node, .. } if node != me => Some(node),
        _ => None,
    };
    notices.iter().filter_map(claimant).collect()
}

/// Of the nodes that claim together, the one with the lowest id publishes. Those in `given_up_on` do
/// not count, since they may be dead.
async fn publish_unless_outbid(
    notices: Notices,
    given_up_on: BTreeSet<NodeId>,
    compiled: oneshot::Receiver<File>,
) {
    let (me, claim) = (notices.node.me, notices.claim().await);
    sleep(RIVALS_APPEAR_WITHIN).await;
    let claimants = other_claimants(&notices.read().await, me);
    if claimants.difference(&given_up_on).all(|&rival| me < rival)
        && let Ok(file) = compiled.await
    {
        _ = claim.send(file);
    }
}
