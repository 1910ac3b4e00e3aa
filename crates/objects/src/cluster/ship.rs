//! Gets one pack fsynced on enough nodes, skipping those that are dead, slow or full.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use kiln_net::Patience;
use kiln_types::{Durability, NodeInfo, NodeRef, Site, Spread};
use tokio::time::{Instant, sleep, timeout};

use super::{Cluster, durability, keepers, link_test::LinkTest};
use crate::{
    OwnDisk, StoreError,
    error::Result,
    wire::{WritePack, WritePackError},
};

/// A pass ends once this many nodes have refused. Any next one starts with those that have most room.
const MAX_TRIES: usize = 48;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// A node counts as slow only after it has had the time to write the pack at this rate.
const SLOW_BYTES_PER_S: f64 = 10e6;
/// On a full link, it counts as slow once it has had this many times as long as the fastest.
pub(super) const LAGS_AT_TIMES: u32 = 3;

/// When a shipment may stop. It aims for the number of copies in the pack's manifest.
#[derive(Clone)]
pub struct CopyGoal {
    /// The shipment fails if it gets fewer copies than this.
    pub least: usize,
    /// How far apart those must be. The roster's rule takes its place if the preferred nodes fail.
    pub durability: Durability,
    /// It aims for this many, if the pack's manifest asks for fewer.
    pub wanted: u8,
    /// Whether to wait for slow nodes, for the sake of more than `least`.
    pub waits_for_slow_nodes: bool,
}

/// One pack on its way to its holders.
pub struct Shipment<'a> {
    cluster: &'a Cluster,
    /// This process's own disk, if it has one.
    own: Option<(NodeRef, &'a dyn OwnDisk)>,
    request: WritePack,
    goal: CopyGoal,
    /// Receipts, each with the node that was asked.
    receipts: Vec<(NodeRef, NodeInfo)>,
    /// Why nodes did not store the pack, in the latest pass.
    refusals: Vec<WritePackError>,
}

impl<'a> Shipment<'a> {
    /// `own` is this process's node and disk, if it has them.
    pub fn new(
        cluster: &'a Cluster,
        own: Option<(NodeRef, &'a dyn OwnDisk)>,
        request: WritePack,
        goal: CopyGoal,
    ) -> Self {
        Self { cluster, own, request, goal, receipts: Vec::new(), refusals: Vec::new() }
    }

    /// Tries `preferred` in order, and then the whole roster. Returns the holders' receipts.
    ///
    /// Promise 1, durable join, rests on this: it succeeds only with enough fsynced copies, as
    /// far apart as the farm's rule says.
    pub async fn run(self, mut preferred: Vec<&NodeInfo>) -> Result<Vec<NodeRef>> {
        preferred.retain(|it| it.keeps_copies());
        let (cluster, patience) = (self.cluster, Patience::new(self.cluster.tuning.patience()));
        let first = Vec::from_iter(preferred.iter().take(3).map(|it| it.node.address));
        let is_moving = || first.iter().any(|&node| cluster.is_congested(node));
        patience.during(is_moving, self.run_with(preferred, &patience)).await
    }

    async fn run_with(
        mut self,
        preferred: Vec<&NodeInfo>,
        patience: &Patience,
    ) -> Result<Vec<NodeRef>> {
        let pack = self.request.pack.manifest.id;
        let mut is_durable = self.pass(preferred).await;
        while !is_durable {
            self.check_quota()?;
            let roster = self.cluster.catalog.roster().await?;
            let with_disks = roster.iter().filter(|it| it.info.keeps_copies());
            let is_any_down = with_disks.clone().any(|it| !it.is_up());
            self.goal.durability = durability(&roster);
            let lacks_disks = with_disks.clone().count() < self.goal.least.min(roster.len())
                || !self.goal.durability.accepts(with_disks.map(|it| it.info.site()));
            let mut nodes = keepers(pack, &roster);
            let mut is_room_unknown = nodes.len() > MAX_TRIES;
            if is_room_unknown && self.refusals.contains(&WritePackError::Full) {
                let roomiest = self.cluster.find_room(&roster).await;
                is_room_unknown = roomiest.is_none();
                let roomiest = roomiest.unwrap_or_default();
                nodes.sort_by_key(|info| !roomiest.contains(&info.node.id));
                // One that was full a moment ago would otherwise be tried last.
                nodes
                    .iter()
                    .take(roomiest.len())
                    .for_each(|it| self.cluster.health.clear(it.node.address));
            }
            is_durable = self.pass(nodes).await;
            if is_room_unknown && self.refusals.len() >= MAX_TRIES {
                self.refusals
                    .push(WritePackError::Unreachable("no node says which have room".into()));
            }
            if !is_durable {
                self.refusals.extend(lacks_disks.then_some(WritePackError::Full));
                self.check_worth_retrying(patience.is_spent(), is_any_down)?;
                sleep(RETRY_PAUSE).await;
            }
        }
        let holders: Vec<_> = self.receipts.into_iter().map(|(holder, _)| holder).collect();
        self.cluster.learn(pack, holders.iter().copied());
        Ok(holders)
    }

    /// Returns an error if the shipment should give up. [`StoreError::Full`] fails a put, and
    /// eventually a task. So it is never returned while a live node may have room, and nodes that
    /// are down or failing are waited for until it `is_late`.
    fn check_worth_retrying(&self, is_late: bool, is_in_doubt: bool) -> Result<()> {
        let full_count = self.refusals.iter().filter(|&it| *it == WritePackError::Full).count();
        let may_have_room =
            |it: &_| matches!(it, WritePackError::Busy | WritePackError::Unreachable(_));
        let are_all_full = full_count == self.refusals.len() && !is_in_doubt;
        if full_count > 0 && (are_all_full || is_late && !self.refusals.iter().any(may_have_room)) {
            return Err(self.only_rack().map_or(StoreError::Full, StoreError::OneRack));
        }
        let reason = self.refusals.last().map_or(
            "too few are up, or all in one rack or on one machine".into(),
            ToString::to_string,
        );
        let reason = || format!("{} nodes must keep a pack, but {reason}", self.goal.least);
        if is_late { Err(self.cluster.catalog.blame(reason())) } else { Ok(()) }
    }

    /// The named rack that has all the copies so far, if they need a second.
    fn only_rack(&self) -> Option<String> {
        let sites = self.receipts.iter().map(|it| it.1.site());
        let rule = &self.goal.durability;
        let needs_second = rule.copies().spans_racks() && !rule.spread(sites).spans_racks();
        self.receipts.first()?.1.rack.clone().filter(|_| needs_second)
    }

    /// A user who is over their quota is refused at once, since no other node would answer otherwise.
    fn check_quota(&self) -> Result<()> {
        self.refusals.iter().try_for_each(|refusal| match refusal {
            WritePackError::OverQuota(over) => Err(StoreError::OverQuota(over.clone())),
            _ => Ok(()),
        })
    }

    /// Offers the pack to each of `untried` at most once. Returns whether it is durable.
    async fn pass(&mut self, mut untried: Vec<&NodeInfo>) -> bool {
        let Self { cluster, own, request, goal, receipts, refusals } = self;
        let (cluster, health) = (*cluster, &cluster.health);
        let CopyGoal { least, ref durability, wanted, waits_for_slow_nodes } = *goal;
        let needed = durability.copies().needed_for(least);
        let is_durable = |receipts: &[(NodeRef, NodeInfo)]| {
            receipts.len() >= least
                && durability.spread(receipts.iter().map(|it| it.1.site())).covers(needed)
        };
        let copies = usize::from(request.pack.manifest.copies.max(wanted)).max(least);
        let allowance = Duration::from_secs_f64(request.pack.data.len() as f64 / SLOW_BYTES_PER_S);
        let allowance =
            if waits_for_slow_nodes { allowance + Duration::from_secs(3) } else { allowance };
        untried.retain(|info| receipts.iter().all(|(holder, _)| holder.id != info.node.id));
        untried.sort_by_cached_key(|info| health.is_suspect(info.node.address));
        refusals.clear();

        let mut calls = FuturesUnordered::new();
        // The nodes that have been asked, and have neither answered nor been slow yet.
        let mut in_flight = Vec::<&NodeInfo>::new();
        // A backlog excuses a node only while no other has taken this pack much faster.
        let (mut asked_at, mut fastest) = (Instant::now(), None::<Duration>);
        let mut link_test = LinkTest::new(cluster, request.pack.data.len());
        while !(receipts.len() >= copies && is_durable(receipts)) {
            while refusals.len() < MAX_TRIES
                && !matches!(refusals.last(), Some(WritePackError::OverQuota(_)))
                && let Some(next) =
                    choose(&mut untried, receipts, &in_flight, copies, (durability, needed))
            {
                in_flight.push(next);
                calls.push(offer(cluster, *own, request, next));
            }
            let is_awaited =
                |info: &&NodeInfo| waits_for_slow_nodes || !health.is_suspect(info.node.address);
            if is_durable(receipts) && !in_flight.iter().any(is_awaited) {
                break;
            }
            match within(health.keeps.hedge_delay() + allowance, calls.next()).await {
                Some(None) => break,
                Some(Some((info, outcome))) => {
                    in_flight.retain(|other| other.node != info.node);
                    // A suspect that answers is trusted again at once. Otherwise later packs would
                    // avoid it, and break up the stripes that placement relies on.
                    if waits_for_slow_nodes && outcome.is_ok() {
                        health.clear(info.node.address);
                    }
                    fastest = fastest.or(outcome.is_ok().then(|| asked_at.elapsed()));
                    match outcome {
                        Ok(holder) => receipts.push((holder, info.clone())),
                        Err(refusal) => refusals.push(refusal),
                    }
                }
                None if fastest.is_none_or(|took| asked_at.elapsed() < took * LAGS_AT_TIMES)
                    && in_flight.iter().any(|it| cluster.is_congested(it.node.address))
                    && (fastest.is_some() || !link_test.clears_own_link(&untried)) => {}
                None => {
                    asked_at = Instant::now();
                    in_flight.drain(..).for_each(|slow| health.suspect(slow.node.address));
                    if !waits_for_slow_nodes && is_durable(receipts) {
                        break;
                    }
                }
            }
        }
        is_durable(receipts)
    }
}

/// Like `timeout`, but waits in several parts. A stall of this process then uses up only one part,
/// and does not make every node look slow.
async fn within<T>(limit: Duration, mut future: impl Future<Output = T> + Unpin) -> Option<T> {
    const PARTS: u32 = 4;
    for _ in 0..PARTS {
        if let Ok(output) = timeout(limit / PARTS, &mut future).await {
            return Some(output);
        }
    }
    None
}

/// The next node to ask, if another is needed: the first of those that are furthest from the copies so far.
fn choose<'n>(
    untried: &mut Vec<&'n NodeInfo>,
    receipts: &[(NodeRef, NodeInfo)],
    in_flight: &[&NodeInfo],
    copies: usize,
    (rule, needed): (&Durability, Spread),
) -> Option<&'n NodeInfo> {
    let used = receipts.iter().map(|it| &it.1).chain(in_flight.iter().copied());
    let used = Vec::from_iter(used.map(NodeInfo::site));
    let spread = rule.spread(used.iter().copied());
    if used.len() >= copies && spread.covers(needed) {
        return None;
    }
    let widens = |site: Site<'n>| rule.spread(used.iter().copied().chain([site])) != spread;
    let index = (0..untried.len()).min_by_key(|&index| untried[index].site().crowding(&used))?;
    (used.len() < copies || widens(untried[index].site())).then(|| untried.remove(index))
}

fn offer<'a>(
    cluster: &'a Cluster,
    own: Option<(NodeRef, &'a dyn OwnDisk)>,
    request: &'a WritePack,
    to: &'a NodeInfo,
) -> BoxFuture<'a, (&'a NodeInfo, Result<NodeRef, WritePackError>)> {
    let outcome = async move {
        if let Some((me, disk)) = own.filter(|(me, _)| me.id == to.node.id) {
            return disk.write_pack(request.pack.clone()).await.map(|()| me);
        }
        let sent = Instant::now();
        cluster.sent_bytes.fetch_add(request.pack.data.len() as u64, Relaxed);
        let reply = cluster.call(to.node.address, request).await;
        let holder = reply
            .map_err(|error| WritePackError::Unreachable(format!("{}: {error}", to.name)))??;
        cluster.health.keeps.record(sent.elapsed());
        match holder.id == to.node.id {
            true => Ok(holder),
            false => Err(WritePackError::Failed(format!("another node has {}'s address", to.name))),
        }
    };
    let suspect = move |_: &WritePackError| cluster.health.suspect(to.node.address);
    outcome.map(move |outcome| (to, outcome.inspect_err(suspect))).boxed()
}
