//! Gets one pack fsynced on enough nodes, going round those that are dead, slow or full.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use kiln_types::{NodeInfo, NodeRef};
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, ranked};
use crate::{
    StoreError,
    disk::Disk,
    error::Result,
    wire::{Keep, KeepError},
};

/// If this many nodes in a row are full, the cluster is taken to be.
const MAX_TRIES: usize = 48;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A node is given time to write at this rate before it is thought slow.
const SLOW_BYTES_PER_S: f64 = 10e6;

/// How many holders a pack is to have. It aims for the number in its manifest.
#[derive(Clone, Copy)]
pub(crate) struct Goal {
    /// Fewer than this is failure.
    pub least: usize,
    /// Whether to wait for slow nodes, for the sake of more than `least`.
    pub is_patient: bool,
}

/// One pack on its way to its holders.
pub(crate) struct Shipment<'a> {
    cluster: &'a Cluster,
    /// This process's own disk, if it has one.
    own: Option<(NodeRef, &'a Arc<Disk>)>,
    request: Keep,
    goal: Goal,
    /// Receipts, each with its machine.
    kept: Vec<(NodeRef, String)>,
    /// Why nodes did not keep it, in the last pass.
    refusals: Vec<KeepError>,
}

impl<'a> Shipment<'a> {
    pub fn new(
        cluster: &'a Cluster,
        own: Option<(NodeRef, &'a Arc<Disk>)>,
        request: Keep,
        goal: Goal,
    ) -> Self {
        Self { cluster, own, request, goal, kept: Vec::new(), refusals: Vec::new() }
    }

    /// Tries `preferred` in order, and then the whole roster. Returns the holders' receipts.
    ///
    /// Promise 1, durable join, rests on this: it succeeds only with enough fsynced copies, on
    /// different machines where there are any.
    pub async fn run(mut self, preferred: Vec<&NodeInfo>) -> Result<Vec<NodeRef>> {
        let (pack, deadline) =
            (self.request.pack.manifest.id, Instant::now() + self.cluster.tuning.patience());
        let mut is_durable = self.pass(preferred).await;
        while !is_durable {
            let roster = self.cluster.catalog.roster().await?;
            let is_any_down = roster.iter().any(|(_, is_up)| !is_up);
            let up: Vec<_> = roster.into_iter().filter(|it| it.1).map(|it| it.0).collect();
            is_durable = self.pass(ranked(pack, &up)).await;
            if !is_durable {
                self.check_hope(deadline, is_any_down)?;
                sleep(RETRY_PAUSE).await;
            }
        }
        let holders: Vec<_> = self.kept.into_iter().map(|(holder, _)| holder).collect();
        self.cluster.learn(pack, holders.iter().copied());
        Ok(holders)
    }

    /// "Full" fails a task for good. So it is never said while a node that is up may have room, and
    /// nodes that are down or failing are waited for first.
    fn check_hope(&self, deadline: Instant, is_any_down: bool) -> Result<()> {
        let full_count = self.refusals.iter().filter(|&it| *it == KeepError::Full).count();
        let may_have_room = |it: &_| matches!(it, KeepError::Busy | KeepError::Unreachable(_));
        let is_late = Instant::now() >= deadline;
        let is_plain = full_count == self.refusals.len() && !is_any_down;
        if full_count > 0 && (is_plain || is_late && !self.refusals.iter().any(may_have_room)) {
            return Err(StoreError::Full);
        }
        let reason = self.refusals.last().map_or("too few are up".into(), ToString::to_string);
        let reason = || format!("{} nodes must keep a pack, but {reason}", self.goal.least);
        if is_late { Err(StoreError::Unavailable(reason())) } else { Ok(()) }
    }

    /// Offers the pack to each of `untried` at most once. Returns whether it is durable.
    async fn pass(&mut self, mut untried: Vec<&NodeInfo>) -> bool {
        let Self { cluster, own, request, goal, kept, refusals } = self;
        let (cluster, health, Goal { least, is_patient }) = (*cluster, &cluster.health, *goal);
        let machines = untried.iter().map(|it| &it.machine).chain(kept.iter().map(|it| &it.1));
        let least_machines = machines.collect::<BTreeSet<_>>().len().min(least);
        let is_durable = |kept: &[(NodeRef, String)]| {
            kept.len() >= least
                && kept.iter().map(|it| &it.1).collect::<BTreeSet<_>>().len() >= least_machines
        };
        let copies = usize::from(request.pack.manifest.copies).max(least);
        let allowance = Duration::from_secs_f64(request.pack.data.len() as f64 / SLOW_BYTES_PER_S);
        let allowance = if is_patient { allowance + Duration::from_secs(3) } else { allowance };
        untried.retain(|info| kept.iter().all(|(holder, _)| holder.id != info.node.id));
        untried.sort_by_cached_key(|info| health.is_suspect(info.node.address));
        refusals.clear();

        let mut calls = FuturesUnordered::new();
        // Nodes that have been asked, and have not yet been slow.
        let mut hopeful = Vec::<&NodeInfo>::new();
        while !(kept.len() >= copies && is_durable(kept)) {
            while refusals.len() < MAX_TRIES
                && let Some(next) = choose(&mut untried, kept, &hopeful, copies, least_machines)
            {
                hopeful.push(next);
                calls.push(offer(cluster, *own, request, next));
            }
            let is_awaited = |info: &&NodeInfo| is_patient || !health.is_suspect(info.node.address);
            if is_durable(kept) && !hopeful.iter().any(is_awaited) {
                break;
            }
            match within(health.keeps.hedge_delay() + allowance, calls.next()).await {
                Some(None) => break,
                Some(Some((info, outcome))) => {
                    hopeful.retain(|other| other.node != info.node);
                    // Packs that went round a suspect would break up the stripes that placement
                    // relies on.
                    if is_patient && outcome.is_ok() {
                        health.clear(info.node.address);
                    }
                    match outcome {
                        Ok(holder) => kept.push((holder, info.machine.clone())),
                        Err(refusal) => refusals.push(refusal),
                    }
                }
                None => {
                    hopeful.drain(..).for_each(|slow| health.suspect(slow.node.address));
                    if !is_patient && is_durable(kept) {
                        break;
                    }
                }
            }
        }
        is_durable(kept)
    }
}

/// Waits in parts, so that a stall of this process's own uses up only one of them, and does not
/// make every node look slow.
async fn within<T>(limit: Duration, mut future: impl Future<Output = T> + Unpin) -> Option<T> {
    const PARTS: u32 = 4;
    for _ in 0..PARTS {
        if let Ok(output) = timeout(limit / PARTS, &mut future).await {
            return Some(output);
        }
    }
    None
}

/// The next node to ask, if another is needed: the first on a machine that has no copy yet.
fn choose<'n>(
    untried: &mut Vec<&'n NodeInfo>,
    kept: &[(NodeRef, String)],
    hopeful: &[&NodeInfo],
    copies: usize,
    least_machines: usize,
) -> Option<&'n NodeInfo> {
    let used: BTreeSet<_> =
        kept.iter().map(|it| &it.1).chain(hopeful.iter().map(|it| &it.machine)).collect();
    let needs_copy = kept.len() + hopeful.len() < copies;
    let needs_machine = needs_copy || used.len() < least_machines;
    let elsewhere = untried.iter().position(|info| needs_machine && !used.contains(&info.machine));
    let index = elsewhere.or((needs_copy && !untried.is_empty()).then_some(0))?;
    Some(untried.remove(index))
}

fn offer<'a>(
    cluster: &'a Cluster,
    own: Option<(NodeRef, &'a Arc<Disk>)>,
    request: &'a Keep,
    to: &'a NodeInfo,
) -> BoxFuture<'a, (&'a NodeInfo, Result<NodeRef, KeepError>)> {
    let outcome = async move {
        if let Some((me, disk)) = own.filter(|(me, _)| me.id == to.node.id) {
            return disk.keep(request.pack.clone()).await.map(|()| me);
        }
        let sent = Instant::now();
        cluster.sent_bytes.fetch_add(request.pack.data.len() as u64, Relaxed);
        let reply = cluster.call(to.node.address, request).await;
        let holder =
            reply.map_err(|error| KeepError::Unreachable(format!("{}: {error}", to.name)))??;
        cluster.health.keeps.record(sent.elapsed());
        match holder.id == to.node.id {
            true => Ok(holder),
            false => Err(KeepError::Failed(format!("another node has {}'s address", to.name))),
        }
    };
    let suspect = move |_: &KeepError| cluster.health.suspect(to.node.address);
    outcome.map(move |outcome| (to, outcome.inspect_err(suspect))).boxed()
}
