//! Fetches records of one pack from other nodes. It follows referrals, hedges slow sources, and
//! distinguishes lost data from transient failures.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use kiln_format::{Hash, RecordKind, compressed::expand};
use kiln_net::{NetError, Patience};
use kiln_types::{NodeId, NodeRef, PackId};
use tokio::time::{Instant, timeout, timeout_at};

use super::{Cluster, Preference};
use crate::{
    StoreError,
    wire::{
        FetchMode, FetchRecords, FetchReply, Fetched, MAX_BELOW_BYTES, MAX_NODES_BELOW, Referral,
    },
};

const MIN_PAUSE: Duration = Duration::from_millis(50);
const HOP_ALLOWANCE: Duration = Duration::from_millis(200);
const MAX_DEPTH: u8 = 25;
const MAX_PAUSE: Duration = Duration::from_secs(1);
const MAX_WAIT_FOR_SOURCE: Duration = Duration::from_secs(8);

/// Records to fetch: no more than fit in one call.
pub struct WantedRecords {
    /// The pack that has them.
    pub pack: PackId,
    /// What they all are.
    pub kind: RecordKind,
    /// Which they are.
    pub hashes: Vec<Hash>,
    /// How to ask holders. After one referral, it becomes direct.
    pub mode: FetchMode,
    /// Which holder to ask first.
    pub preference: Preference,
}

/// Why a record could not be had.
#[derive(Clone, Debug)]
pub enum FetchFailure {
    /// No holder of this pack has it, or is up.
    Lost(PackId),
    /// Anything else, which says nothing about the record.
    Failed(StoreError),
}

type FinishedFetch = (Referral, FetchRecords, Instant, Result<FetchReply, NetError>);

struct RecordFetch<'a, F> {
    cluster: &'a Arc<Cluster>,
    /// What has not arrived yet.
    wanted: WantedRecords,
    deliver: F,
    calls: FuturesUnordered<BoxFuture<'a, FinishedFetch>>,
    /// The targets of the calls in flight. A holder's depth is zero.
    awaited: Vec<Referral>,
    /// The holders that have said in this round that they do not have the remaining records.
    lacking: BTreeSet<SocketAddr>,
    /// Who they are. Another node may have taken a holder's address, and cannot answer for it.
    lacking_ids: BTreeSet<NodeId>,
    has_seen_false_record: bool,
}

impl Cluster {
    /// Passes each record to `deliver` as it arrives, and only once it is verified (promise 3, true
    /// bytes). With the Merkle nodes of a tree, it may also pass a few of their descendants.
    pub async fn fetch(
        self: &Arc<Self>,
        wanted: WantedRecords,
        deliver: impl FnMut(Hash, Bytes) + Send,
    ) -> Result<(), FetchFailure> {
        let (pack, patience) = (wanted.pack, Patience::new(self.tuning.patience()));
        let is_moving = || self.holders(pack).iter().any(|it| self.is_queueing(it.address));
        patience.during(is_moving, self.fetch_with(wanted, deliver, &patience)).await
    }

    async fn fetch_with(
        self: &Arc<Self>,
        wanted: WantedRecords,
        deliver: impl FnMut(Hash, Bytes) + Send,
        patience: &Patience,
    ) -> Result<(), FetchFailure> {
        let pack = wanted.pack;
        let mut search = RecordFetch {
            cluster: self,
            wanted,
            deliver,
            calls: FuturesUnordered::new(),
            awaited: Vec::new(),
            lacking: BTreeSet::new(),
            lacking_ids: BTreeSet::new(),
            has_seen_false_record: false,
        };
        let (mut pause, mut empty_rounds) = (MIN_PAUSE, 0);
        let mut has_catalog_answered = false;
        loop {
            let holders = search.round().await;
            if search.is_done() {
                self.forget(pack, &search.lacking);
                self.missing.found(pack);
                return Ok(());
            }
            let silent = search.silent();
            let is_empty = silent.is_empty();
            if has_catalog_answered {
                self.missing.note(pack, silent);
                self.follow_moves(pack).await;
            }
            // A single round could miss a copy that is being healed or moved, so a loss takes two.
            empty_rounds = if is_empty && has_catalog_answered { empty_rounds + 1 } else { 0 };
            if empty_rounds == 2 {
                return Err(FetchFailure::Lost(pack));
            }
            if patience.is_spent() {
                return Err(search.give_up(has_catalog_answered).await);
            }
            // The known holders may come back while the catalog is still away.
            has_catalog_answered =
                matches!(timeout(MAX_PAUSE * 2, self.look_up(pack)).await, Ok(Ok(())));
            if search.sources().iter().all(|source| holders.contains(source)) {
                search.pause(pause).await;
                pause = (pause * 2).min(MAX_PAUSE);
            }
        }
    }
}

impl<F: FnMut(Hash, Bytes) + Send> RecordFetch<'_, F> {
    fn is_done(&self) -> bool {
        self.wanted.hashes.is_empty()
    }

    /// The known holders, best first.
    fn sources(&self) -> Vec<SocketAddr> {
        self.cluster.sources(self.wanted.pack, self.wanted.preference)
    }

    /// The known holders but this node that have not said in this round that they lack the records.
    fn silent(&self) -> Vec<NodeRef> {
        let mut holders = self.cluster.holders(self.wanted.pack);
        holders.retain(|it| Some(it.id) != self.cluster.id && !self.lacking_ids.contains(&it.id));
        holders
    }

    /// Asks each holder in turn, as soon as the last has failed or been slow. Returns them all.
    async fn round(&mut self) -> Vec<SocketAddr> {
        let holders = self.sources();
        self.lacking.clear();
        self.lacking_ids.clear();
        for &holder in &holders {
            let mode = self.wanted.mode;
            self.try_holder(holder).await;
            if self.wanted.mode != mode {
                self.try_holder(holder).await;
            }
        }
        holders
    }

    async fn try_holder(&mut self, holder: SocketAddr) {
        let direct = Referral { peer: holder, depth: 0 };
        let is_asked = self.awaited.contains(&direct) || self.lacking.contains(&holder);
        if !self.is_done() && !is_asked {
            self.ask(direct, self.wanted.hashes.clone());
            self.await_calls().await;
        }
    }

    fn ask(&mut self, to: Referral, hashes: Vec<Hash>) {
        let mode = if to.depth == 0 { self.wanted.mode } else { FetchMode::Referred };
        let (WantedRecords { pack, kind, .. }, verify) = (&self.wanted, self.has_seen_false_record);
        let request = FetchRecords { pack: *pack, kind: *kind, hashes, mode, verify };
        let (cluster, sent) = (self.cluster, Instant::now());
        self.awaited.push(to);
        let call = async move {
            let reply = cluster.call(to.peer, &request).await;
            (to, request, sent, reply)
        };
        self.calls.push(call.boxed());
    }

    /// Returns when there is nothing to wait for, or nothing has come for too long. Slow calls go on.
    async fn await_calls(&mut self) {
        let (health, began) = (&self.cluster.health, Instant::now());
        while !self.is_done() {
            // Deeper readers wait longer. So when a peer stalls, the readers just below it bypass
            // it before the deeper ones time out.
            let depth = self.awaited.last().map_or(0, |latest| latest.depth.min(MAX_DEPTH));
            let delay = health.fetches.hedge_delay() + HOP_ALLOWANCE * depth.into();
            match timeout(delay, self.calls.next()).await {
                Ok(Some(reply)) => self.accept(reply),
                Ok(None) => return,
                Err(_) if self.is_every_link_full() || self.keeps_to_its_source(began) => {}
                // Only holders become suspects, since a referred peer may merely be waiting for
                // another.
                Err(_) => {
                    let holders = self.awaited.iter().filter(|slow| slow.depth == 0);
                    return holders.for_each(|slow| health.suspect(slow.peer));
                }
            }
        }
    }

    /// Repair fills links on purpose, so its replies are slow, and asking another holder too would only
    /// send them twice.
    fn keeps_to_its_source(&self, since: Instant) -> bool {
        matches!(self.wanted.preference, Preference::First(_))
            && since.elapsed() < MAX_WAIT_FOR_SOURCE
            && !self.awaited.iter().any(|it| self.cluster.health.is_down(it.peer))
    }

    /// Whether another holder would be no faster, because this client has a backlog with each.
    fn is_every_link_full(&self) -> bool {
        self.awaited.iter().any(|it| self.cluster.is_congested(it.peer))
            && self.sources().into_iter().all(|holder| self.cluster.is_queueing(holder))
    }

    async fn pause(&mut self, pause: Duration) {
        let until = Instant::now() + pause;
        while !self.is_done() {
            match timeout_at(until, self.calls.next()).await {
                Ok(Some(reply)) => self.accept(reply),
                _ => return tokio::time::sleep_until(until).await,
            }
        }
    }

    fn accept(&mut self, (from, request, sent, reply): FinishedFetch) {
        if let Some(index) = self.awaited.iter().position(|&it| it == from) {
            self.awaited.remove(index);
        }
        let Ok(FetchReply { answers, directions, below, server }) = reply else { return };
        self.cluster.learn_directions(directions);
        for (hash, node) in below.into_iter().take(MAX_NODES_BELOW) {
            let is_unasked =
                request.kind == RecordKind::Node && !self.wanted.hashes.contains(&hash);
            if is_unasked && node.len() <= MAX_BELOW_BYTES && request.kind.verifies(&hash, &node) {
                (self.deliver)(hash, node);
            }
        }
        let health = &self.cluster.health;
        health.fetches.record(sent.elapsed());
        let (mut referrals, mut false_records) = (BTreeMap::new(), Vec::new());
        for (hash, answer) in request.hashes.into_iter().zip(answers) {
            let Some(index) = self.wanted.hashes.iter().position(|it| *it == hash) else {
                continue;
            };
            let answer = match answer {
                Fetched::Record(record) => Fetched::Record(expand(&hash, record)),
                other => other,
            };
            match answer {
                Fetched::Record(record) if request.kind.verifies(&hash, &record) => {
                    self.wanted.hashes.remove(index);
                    (self.deliver)(hash, record);
                }
                Fetched::Ask(Referral { peer, depth })
                    if matches!(request.mode, FetchMode::Sharing(_)) =>
                {
                    self.wanted.mode = FetchMode::Direct;
                    referrals.entry(peer).or_insert((depth.max(1), Vec::new())).1.push(hash);
                }
                Fetched::Missing => {
                    self.lacking.insert(from.peer);
                    self.lacking_ids.insert(server);
                }
                Fetched::Record(_) if !request.verify => false_records.push(hash),
                Fetched::Record(_) | Fetched::Ask(_) => health.suspect(from.peer),
            }
        }
        if !false_records.is_empty() {
            self.has_seen_false_record = true;
            self.ask(from, false_records);
        }
        for (peer, (depth, hashes)) in referrals {
            if !health.is_suspect(peer) {
                self.ask(Referral { peer, depth }, hashes);
            }
        }
    }

    /// Decides what a timeout means. The data counts as lost only if the cluster agrees that the
    /// silent holders are down. Otherwise the fault may be this process's own.
    async fn give_up(&mut self, has_catalog_answered: bool) -> FetchFailure {
        let silent = BTreeSet::from_iter(self.silent().iter().map(|holder| holder.id));
        match timeout(MAX_PAUSE * 5, self.cluster.catalog.sources()).await {
            Ok(Ok(up))
                if has_catalog_answered && !up.iter().any(|it| silent.contains(&it.node.id)) =>
            {
                FetchFailure::Lost(self.wanted.pack)
            }
            _ => {
                let reason = format!("no holder of pack {} answers", self.wanted.pack);
                FetchFailure::Failed(self.cluster.catalog.blame(reason))
            }
        }
    }
}
