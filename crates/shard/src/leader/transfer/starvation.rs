//! Finds out whether the leader's process is starved or throttled while another replica's is not.
//!
//! The leader's own lateness cannot show that, since a busy leader is late too and its successor
//! would be as busy. So each node is asked how late a thread that does nothing else wakes.

use std::time::Duration;

use futures::future::join_all;
use kiln_ledger::Ledger;
use kiln_net::Network;
use kiln_protocol::MeasureWakeDelay;
use kiln_types::NodeRef;
use tokio::time::{Instant, timeout};

use crate::leader::{Finished, LeaderIo};

/// A healthy machine wakes a thread in about a hundredth of this.
const STARVED_DELAY: Duration = Duration::from_millis(4);
/// When a whole machine is overloaded, its nodes' delays differ by less than this factor.
const MUCH_LATER: u32 = 4;
const MEASURE_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Starvation {
    is_measuring: bool,
    /// The replicas that have been much better off at every measurement since then.
    better_off: Option<(Instant, Vec<NodeRef>)>,
}

impl Starvation {
    /// The replicas that have been much better off than the leader for at least `span`.
    pub(super) fn better_off_for(&self, span: Duration) -> &[NodeRef] {
        let lasting = self.better_off.as_ref().filter(|(since, _)| since.elapsed() >= span);
        lasting.map_or(&[], |(_, nodes)| nodes)
    }

    pub(super) fn forget(&mut self) {
        self.better_off = None;
    }

    pub(super) fn record(&mut self, began: Instant, mut nodes: Vec<NodeRef>) {
        let (since, before) = self.better_off.take().unwrap_or((began, nodes.clone()));
        nodes.retain(|node| before.contains(node));
        self.is_measuring = false;
        self.better_off = (!nodes.is_empty()).then_some((since, nodes));
    }

    /// Compares this node with `others`, unless that is under way. A leader with no jobs is not
    /// measured, because its slowness harms nobody.
    pub(super) fn measure(
        &mut self,
        io: &LeaderIo,
        ledger: &Ledger,
        me: NodeRef,
        others: Vec<NodeRef>,
    ) {
        if ledger.live_job_count() == 0 {
            self.forget();
        } else if !std::mem::replace(&mut self.is_measuring, true) {
            let (network, began) = (io.leaders.network().clone(), Instant::now());
            io.spawn(async move {
                let better_off = much_better_off(&network, me, others).await;
                Finished::WakeDelays { began, better_off }
            });
        }
    }
}

/// Those of `others` that wake much sooner than `node`. They are asked only if it is starved.
pub(super) async fn much_better_off(
    network: &Network,
    node: NodeRef,
    others: Vec<NodeRef>,
) -> Vec<NodeRef> {
    let measure = async |node: NodeRef| {
        timeout(MEASURE_WITHIN, network.call(node.address, &MeasureWakeDelay)).await.ok()?.ok()?
    };
    let Some(delay) = measure(node).await.filter(|&delay| delay >= STARVED_DELAY) else {
        return Vec::new();
    };
    let delays = join_all(others.iter().copied().map(measure)).await;
    let is_better = |(other, its): (_, Option<_>)| (its? <= delay / MUCH_LATER).then_some(other);
    others.into_iter().zip(delays).filter_map(is_better).collect()
}
