//! Finds each shard's leader, and keeps a call going through elections and restarts.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::{Access, Call, Lane, NetError, Network, Router};
use kiln_types::ShardId;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{JOIN_POLL, ShardCall};

/// Between two searches for a leader that is known to be gone.
const SEARCH_EVERY: Duration = Duration::from_millis(100);
/// Between two searches while a call is merely slow, which is all that a paused leader shows.
const DOUBT_EVERY: Duration = Duration::from_secs(1);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const CONTACTS_PER_SEARCH: usize = 3;
const LOG_MISMATCH_EVERY: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = JOIN_POLL.saturating_mul(4);

/// The leader of a shard in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leader {
    /// Greater for each later leader.
    pub term: u64,
    /// Where it listens.
    pub address: SocketAddr,
}

/// A new leader tells a node of itself. A refused connection tells it that the node is dead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announce {
    /// The shard.
    pub shard: ShardId,
    /// The caller.
    pub leader: Leader,
}

impl Call for Announce {
    const METHOD: &'static str = "leaders.announce";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = ();
}

/// Asks any node for the latest leader that it knows of each shard.
#[derive(Serialize, Deserialize)]
pub(crate) struct WhoLeads;

impl Call for WhoLeads {
    const METHOD: &'static str = "leaders.who";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Invitee;
    type Reply = Vec<Option<Leader>>;
}

/// No leader of the shard answered in time. The call may or may not have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "shard {shard} has had no leader in reach for {waited:.0?} ({last_error}); \
     it needs a safe quorum of its replicas, so restart or reconnect the nodes that are down"
)]
pub struct NoLeader {
    /// The shard.
    pub shard: ShardId,
    /// How long the call was tried for.
    pub waited: Duration,
    /// What went wrong last.
    pub last_error: String,
    /// Set if there is a leader, and it turned the caller away for good.
    pub refusal: Option<NetError>,
}

/// The way to every shard's leader.
#[derive(Clone)]
pub struct Leaders {
    network: Network,
    contacts: Arc<[SocketAddr]>,
    known: Arc<[watch::Sender<Option<Leader>>]>,
    search: Arc<Mutex<Search>>,
    patience: Duration,
}

#[derive(Default)]
struct Search {
    last: Option<Instant>,
    next_contact: usize,
    last_error: Option<String>,
    last_mismatch: Option<Instant>,
}

impl Search {
    /// Trying again will not cure this, so it is logged too.
    fn mismatch(&mut self, reason: String) {
        if self.last_mismatch.is_none_or(|at| at.elapsed() > LOG_MISMATCH_EVERY) {
            tracing::error!(reason, "cannot work with a contact");
            self.last_mismatch = Some(Instant::now());
        }
        self.last_error = Some(reason);
    }
}

impl Leaders {
    /// `contacts` are any of the cluster's nodes, of which one must be up.
    pub fn new(network: Network, contacts: Vec<SocketAddr>, shard_count: u16) -> Self {
        Self {
            network,
            contacts: contacts.into(),
            known: ShardId::all(shard_count.max(1)).map(|_| watch::Sender::new(None)).collect(),
            search: Arc::default(),
            patience: Duration::from_secs(60),
        }
    }

    /// Makes calls give up after `patience` without a leader, instead of a minute.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// How long a call goes on trying.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// How many shards the cluster has.
    pub fn shard_count(&self) -> u16 {
        self.known.len() as u16
    }

    /// The network that calls go over.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Lets a node hear from new leaders, and pass on what it knows.
    pub fn serve(&self, router: &mut Router) {
        let this = self.clone();
        router.on_call(move |_, Announce { shard, leader }| {
            this.learn(shard, leader);
            std::future::ready(())
        });
        let known = self.known.clone();
        router.on_call(move |_, WhoLeads| {
            std::future::ready(known.iter().map(|leader| *leader.borrow()).collect::<Vec<_>>())
        });
    }

    /// Notes a leader, unless a later one is known.
    pub fn learn(&self, shard: ShardId, leader: Leader) {
        let Some(known) = self.known.get(usize::from(shard.0)) else { return };
        known.send_if_modified(|known| {
            let is_later = known.is_none_or(|known| known.term < leader.term);
            *known = if is_later { Some(leader) } else { *known };
            is_later
        });
    }

    /// Follows the latest known leader of `shard`.
    pub fn watch(&self, shard: ShardId) -> watch::Receiver<Option<Leader>> {
        self.known[usize::from(shard.0) % self.known.len()].subscribe()
    }

    /// Makes the call until a leader answers it.
    pub async fn call<C: ShardCall>(&self, request: &C) -> Result<C::Answer, NoLeader> {
        let shard = request.shard(self.shard_count());
        let (mut known, began) = (self.watch(shard), Instant::now());
        let (mut last_error, mut refusal) = (None, None);
        while refusal.is_none() && began.elapsed() < self.patience {
            let leader = *known.borrow_and_update();
            if let Some(leader) = leader {
                let limit = CALL_TIMEOUT.min(self.patience.max(JOIN_POLL + DOUBT_EVERY));
                let reply = tokio::select! {
                    biased;
                    reply = timeout(limit, self.network.call(leader.address, request)) => reply,
                    _ = known.changed() => continue,
                    never = self.keep_doubting() => never,
                };
                last_error = Some(match reply {
                    Ok(Ok(Ok(answer))) => return Ok(answer),
                    Ok(Ok(Err(_))) => format!("{} no longer leads", leader.address),
                    Ok(Err(error)) => {
                        let is_final = error.is_dismissal() || matches!(error, NetError::Denied(_));
                        refusal = is_final.then(|| error.clone());
                        format!("{}: {error}", leader.address)
                    }
                    Err(_) => format!("{} did not answer", leader.address),
                });
            }
            self.pause_for_news(&mut known).await;
        }
        let search_error = self.search.lock().await.last_error.clone();
        let last_error = last_error.or(search_error).unwrap_or("none was elected".into());
        Err(NoLeader { shard, waited: began.elapsed(), last_error, refusal })
    }

    /// After a failure: waits until another leader is known, or it is time to try the same again.
    pub async fn pause_for_news(&self, known: &mut watch::Receiver<Option<Leader>>) {
        let earliest_retry = Instant::now() + SEARCH_EVERY;
        let search = async {
            self.search(SEARCH_EVERY).await;
            sleep_until(earliest_retry).await;
        };
        tokio::select! {
            biased;
            _ = known.changed() => {}
            () = search => {}
        }
    }

    async fn keep_doubting<T>(&self) -> T {
        loop {
            sleep(DOUBT_EVERY).await;
            self.search(DOUBT_EVERY).await;
        }
    }

    /// Asks a few nodes who leads, unless someone else is asking or has just done so.
    async fn search(&self, at_most_every: Duration) {
        let Ok(mut search) = self.search.try_lock() else { return };
        if search.last.is_some_and(|last| last.elapsed() < at_most_every) {
            return;
        }
        search.last = Some(Instant::now());
        // Past leaders may outlive every contact that was configured.
        let leaders = self.known.iter().filter_map(|known| Some(known.borrow().as_ref()?.address));
        let contacts: Vec<_> = self.contacts.iter().copied().chain(leaders).collect();
        let count = CONTACTS_PER_SEARCH.min(contacts.len());
        let first = search.next_contact % contacts.len().max(1);
        search.next_contact = first + count;

        let ask = |&to| async move {
            (to, timeout(SEARCH_TIMEOUT, self.network.call(to, &WhoLeads)).await)
        };
        let mut answers: FuturesUnordered<_> =
            contacts.iter().cycle().skip(first).take(count).map(ask).collect();
        while let Some((contact, answer)) = answers.next().await {
            match answer {
                Ok(Ok(leaders)) if leaders.len() != self.known.len() => {
                    let (theirs, ours) = (leaders.len(), self.known.len());
                    search.mismatch(format!(
                        "{contact} has {theirs} shards, and this side's `shards` is {ours}"
                    ));
                }
                Ok(Err(error)) if !error.is_transient() => {
                    search.mismatch(format!("{contact}: {error}"));
                }
                Ok(Ok(leaders)) => (ShardId::all(self.shard_count()).zip(leaders))
                    .filter_map(|(shard, leader)| Some((shard, leader?)))
                    .for_each(|(shard, leader)| self.learn(shard, leader)),
                Ok(Err(error)) => search.last_error = Some(format!("{contact}: {error}")),
                Err(_) => search.last_error = Some(format!("{contact} did not answer")),
            }
        }
    }
}
