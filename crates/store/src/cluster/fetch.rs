//! Gets records of one pack from other nodes: follows referrals, hedges slow sources, and tells a
//! loss from trouble that may heal.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use kiln_format::{Hash, RecordKind};
use kiln_net::NetError;
use kiln_types::PackId;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Cluster, Preference};
use crate::{
    StoreError,
    wire::{Fetch, Fetched, MAX_DIRECTIONS, Manner, Referral, Served},
};

const MIN_PAUSE: Duration = Duration::from_millis(50);
const HOP_ALLOWANCE: Duration = Duration::from_millis(200);
const MAX_DEPTH: u8 = 25;
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Records to fetch: no more than fit in one call.
pub(crate) struct Wanted {
    pub pack: PackId,
    pub kind: RecordKind,
    pub hashes: Vec<Hash>,
    /// How to ask holders. After one referral, it becomes direct.
    pub manner: Manner,
    pub preference: Preference,
}

/// Why a record could not be had.
#[derive(Clone, Debug)]
pub(crate) enum Gone {
    Lost,
    Failed(StoreError),
}

type Reply = (Referral, Fetch, Instant, Result<Served, NetError>);

struct Search<'a, F> {
    cluster: &'a Arc<Cluster>,
    /// What has not arrived yet.
    wanted: Wanted,
    deliver: F,
    calls: FuturesUnordered<BoxFuture<'a, Reply>>,
    /// Whom the calls are to. A holder's depth is zero.
    awaited: Vec<Referral>,
    /// Holders that have said in this round that they lack what is still wanted.
    lacking: BTreeSet<SocketAddr>,
}

impl Cluster {
    /// Passes each record to `deliver` as it arrives. Promise 3, true bytes: only once verified.
    pub async fn fetch(
        self: &Arc<Self>,
        wanted: Wanted,
        deliver: impl FnMut(Hash, Bytes) + Send,
    ) -> Result<(), Gone> {
        let (pack, deadline) = (wanted.pack, Instant::now() + self.tuning.patience());
        let (calls, awaited, lacking) = Default::default();
        let mut search = Search { cluster: self, wanted, deliver, calls, awaited, lacking };
        let (mut pause, mut empty_rounds) = (MIN_PAUSE, 0);
        let mut is_catalog_heard = false;
        loop {
            let holders = search.round().await;
            if search.is_done() {
                self.forget(pack, &search.lacking);
                return Ok(());
            }
            // One round could pass a copy that is being mended or moved.
            let is_empty = holders.iter().all(|holder| search.lacking.contains(holder));
            empty_rounds = if is_empty && is_catalog_heard { empty_rounds + 1 } else { 0 };
            if empty_rounds == 2 {
                return Err(Gone::Lost);
            }
            if Instant::now() >= deadline {
                return Err(search.give_up(is_catalog_heard).await);
            }
            // The known holders may come back while the catalog is still away.
            is_catalog_heard =
                matches!(timeout(MAX_PAUSE * 2, self.look_up(pack)).await, Ok(Ok(())));
            if search.sources().iter().all(|source| holders.contains(source)) {
                search.pause(pause).await;
                pause = (pause * 2).min(MAX_PAUSE);
            }
        }
    }
}

impl<F: FnMut(Hash, Bytes) + Send> Search<'_, F> {
    fn is_done(&self) -> bool {
        self.wanted.hashes.is_empty()
    }

    /// The known holders, best first.
    fn sources(&self) -> Vec<SocketAddr> {
        self.cluster.sources(self.wanted.pack, self.wanted.preference)
    }

    /// Asks each holder in turn, as soon as the last has failed or been slow. Returns them all.
    async fn round(&mut self) -> Vec<SocketAddr> {
        let holders = self.sources();
        self.lacking.clear();
        for &holder in &holders {
            let manner = self.wanted.manner;
            self.try_holder(holder).await;
            if self.wanted.manner != manner {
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
        let manner = if to.depth == 0 { self.wanted.manner } else { Manner::Referred };
        let request = Fetch { pack: self.wanted.pack, kind: self.wanted.kind, hashes, manner };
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
        let health = &self.cluster.health;
        while !self.is_done() {
            // When a peer stalls, those just below it go round it before the deeper ones lose hope.
            let depth = self.awaited.last().map_or(0, |latest| latest.depth.min(MAX_DEPTH));
            let delay = health.fetches.hedge_delay() + HOP_ALLOWANCE * depth.into();
            match timeout(delay, self.calls.next()).await {
                Ok(Some(reply)) => self.accept(reply),
                Ok(None) => return,
                // A slow peer may only be waiting on another.
                Err(_) => {
                    let holders = self.awaited.iter().filter(|slow| slow.depth == 0);
                    return holders.for_each(|slow| health.suspect(slow.peer));
                }
            }
        }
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

    fn accept(&mut self, (from, request, sent, reply): Reply) {
        if let Some(index) = self.awaited.iter().position(|&it| it == from) {
            self.awaited.remove(index);
        }
        let Ok(Served { answers, directions }) = reply else { return };
        for (pack, holders) in directions.into_iter().take(MAX_DIRECTIONS) {
            self.cluster.learn(pack, holders);
        }
        let health = &self.cluster.health;
        health.fetches.record(sent.elapsed());
        let mut referrals = BTreeMap::new();
        for (hash, answer) in request.hashes.into_iter().zip(answers) {
            let Some(index) = self.wanted.hashes.iter().position(|it| *it == hash) else {
                continue;
            };
            match answer {
                Fetched::Record(record) if request.kind.verifies(&hash, &record) => {
                    self.wanted.hashes.remove(index);
                    (self.deliver)(hash, record);
                }
                Fetched::Ask(Referral { peer, depth })
                    if matches!(request.manner, Manner::Sharing(_)) =>
                {
                    self.wanted.manner = Manner::Direct;
                    referrals.entry(peer).or_insert((depth.max(1), Vec::new())).1.push(hash);
                }
                Fetched::Missing => _ = self.lacking.insert(from.peer),
                Fetched::Record(_) | Fetched::Ask(_) => health.suspect(from.peer),
            }
        }
        for (peer, (depth, hashes)) in referrals {
            if !health.is_suspect(peer) {
                self.ask(Referral { peer, depth }, hashes);
            }
        }
    }

    /// It is a loss only if the cluster agrees that the silent holders are down. Otherwise the
    /// trouble may be this process's own.
    async fn give_up(&mut self, is_catalog_heard: bool) -> Gone {
        let mut silent = self.sources();
        silent.retain(|holder| !self.lacking.contains(holder));
        match timeout(MAX_PAUSE * 5, self.cluster.catalog.sources()).await {
            Ok(Ok(up))
                if is_catalog_heard && !up.iter().any(|it| silent.contains(&it.node.address)) =>
            {
                Gone::Lost
            }
            _ => {
                let reason = format!("no holder of pack {} answers", self.wanted.pack);
                Gone::Failed(StoreError::Unavailable(reason))
            }
        }
    }
}
