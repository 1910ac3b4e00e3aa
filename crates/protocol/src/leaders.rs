//! Finds each shard's leader, and keeps a call going through elections and restarts.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use kiln_net::{Access, Call, Lane, NetError, Network, Patience, Router, Turns};
use kiln_types::{NodeRef, ShardId, ShardIdentity};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    JOIN_POLL, Join, MemberPage, ShardCall, Submit,
    arrival::{Arrivals, MANY_CONTACTS},
    bulletin::Relaying,
    detour::{Detour, may_forward},
    session::{PROBE_TIMEOUT, SUSPECT_AFTER},
};

/// The time between two searches for a leader that is known to be gone. It is longer in a large
/// cluster.
const SEARCH_EVERY: Duration = Duration::from_millis(100);
/// All of a cluster's nodes together search about once in this time.
const SEARCH_GAP_PER_NODE: Duration = Duration::from_micros(500);
/// The gap that a node backs off to while it does not know how large its cluster is.
const MAX_FIRST_SEARCH_GAP: Duration = Duration::from_secs(3);
/// The time between two searches while a call is slow. Slowness may be the only sign that a leader
/// has been replaced.
const SEARCH_WHILE_SLOW_EVERY: Duration = Duration::from_secs(1);
const CHECK_SILENCE_EVERY: Duration = Duration::from_millis(200);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// Once one contact has answered, a silent one holds the next search up for only this long.
const LATER_ANSWERS_WITHIN: Duration = Duration::from_millis(100);
/// A node's [slack](Network::set_slack) grows by this for each node above `SLACK_ABOVE_NODES`. It is
/// several times what the whole cluster's handshakes would cost a leader.
const SLACK_PER_NODE: Duration = Duration::from_millis(10);
const SLACK_ABOVE_NODES: u32 = 32;
const MAX_SLACK: Duration = Duration::from_secs(20);
/// A try through a relay costs a replica no handshake, so tries may be this many times as frequent as searches.
const RELAYED_TRIES_PER_SEARCH: u32 = 25;
const CONTACTS_PER_SEARCH: usize = 3;
const LOG_MISMATCH_EVERY: Duration = Duration::from_secs(60);
const CALL_TIMEOUT: Duration = JOIN_POLL.saturating_mul(4);

/// The leader of a shard in one term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderRef {
    /// Which shard it leads, besides its number.
    pub identity: ShardIdentity,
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
    pub leader: LeaderRef,
}

impl Call for Announce {
    const METHOD: &'static str = "leaders.announce";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = ();
}

/// Asks any node for the latest leader that it knows of each shard.
#[derive(Serialize, Deserialize)]
pub struct WhoLeads;

impl Call for WhoLeads {
    const METHOD: &'static str = "leaders.who";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Invitee;
    type Reply = Vec<Option<LeaderRef>>;
}

/// Asks any node how many nodes it believes the cluster to have.
#[derive(Serialize, Deserialize)]
pub(crate) struct CountNodes;

impl Call for CountNodes {
    const METHOD: &'static str = "leaders.count_nodes";
    const LANE: Lane = Lane::Control;
    const ACCESS: Access = Access::Node;
    type Reply = u32;
}

/// No leader of the shard answered in time. The call may or may not have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "shard {shard} has had no leader in reach for {waited:.0?} ({last_error}); \
     it needs a quorum of its replicas"
)]
pub struct NoLeader {
    /// The shard.
    pub shard: ShardId,
    /// How long the call was tried for.
    pub waited: Duration,
    /// What went wrong last.
    pub last_error: String,
    /// Set if the cluster turned the caller away, so that its quorum is not in question.
    pub refusal: Option<NetError>,
}

/// Tracks the leader of each shard, and sends calls to it. Clones share what they know.
#[derive(Clone)]
pub struct Leaders {
    network: Network,
    /// The same, through relays if the cluster has any.
    pub(crate) to_replicas: Network,
    pub(crate) relaying: Option<Arc<Relaying>>,
    pub(crate) arrivals: Arc<Mutex<Arrivals>>,
    contacts: Arc<[SocketAddr]>,
    /// Whom to ask when the contacts and the leaders are all gone or out of reach.
    acquaintances: watch::Sender<Vec<SocketAddr>>,
    known: Arc<[watch::Sender<Option<LeaderRef>>]>,
    /// Each is that of the first leader that was known.
    identities: Arc<[OnceLock<ShardIdentity>]>,
    search: Arc<Mutex<Search>>,
    searching: Arc<Turns>,
    /// Notified by each announcement, even of a leader that is already known. An announcement means
    /// that the leader has room for this node to connect.
    announced: Arc<Notify>,
    patience: Duration,
    /// Set in a node. A client always searches at the full rate, since nobody announces to it.
    backoff: Option<Arc<Backoff>>,
    detours: Arc<[Detour]>,
    /// Why a client's latest search was turned away for good, if no node let it in.
    rejection: watch::Sender<Option<NetError>>,
    shard_sizes: Arc<Mutex<BTreeMap<ShardId, u32>>>,
    /// See [`Self::members`].
    pub(crate) member_pages: Arc<Mutex<Vec<Arc<MemberPage>>>>,
    /// Where this node listens.
    address: Option<SocketAddr>,
}

/// Slows a node's searches in proportion to the cluster's size. All nodes lose a leader at the same
/// moment, and must not all connect at once.
struct Backoff {
    began: Instant,
    /// How many nodes the cluster has, or zero until a leader has said.
    roster_size: AtomicU32,
    /// A random factor between 0.5 and 1.5 for the time between searches.
    jitter: f64,
    /// Picks the contact that this node asks first for a detour.
    first_detour: u16,
}

impl Backoff {
    fn gap(&self) -> Duration {
        let gap = match self.roster_size.load(Relaxed) {
            0 => (self.began.elapsed() / 3).min(MAX_FIRST_SEARCH_GAP),
            nodes => SEARCH_GAP_PER_NODE * nodes,
        };
        gap.mul_f64(self.jitter).max(SEARCH_EVERY)
    }
}

#[derive(Default)]
struct Search {
    last: Option<Instant>,
    /// When searches were first and last put off, because relays would bring the news.
    put_off: Option<(Instant, Instant)>,
    next_contact: usize,
    /// Whether no node answered the last search.
    was_in_vain: bool,
    next_acquaintance: usize,
    last_error: Option<String>,
    last_mismatch: Option<Instant>,
}

impl Search {
    /// Records an error that retrying will not fix, such as a different number of shards, and logs
    /// it.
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
            to_replicas: network.clone(),
            relaying: None,
            arrivals: Arc::default(),
            network,
            contacts: contacts.into(),
            acquaintances: watch::Sender::default(),
            known: ShardId::all(shard_count.max(1)).map(|_| watch::Sender::new(None)).collect(),
            identities: ShardId::all(shard_count.max(1)).map(|_| OnceLock::new()).collect(),
            search: Arc::default(),
            searching: Arc::default(),
            announced: Arc::default(),
            patience: Duration::from_secs(60),
            backoff: None,
            detours: ShardId::all(shard_count.max(1)).map(|_| Detour::default()).collect(),
            rejection: watch::Sender::default(),
            shard_sizes: Arc::default(),
            member_pages: Arc::default(),
            address: None,
        }
    }

    /// Makes searches back off as a node's must. `seed` should be random, so that nodes differ in
    /// when they search and whom they ask.
    pub fn with_backoff(self, seed: u64) -> Self {
        let jitter = 0.5 + (seed >> 32) as f64 / f64::from(u32::MAX);
        let backoff = Backoff {
            began: Instant::now(),
            roster_size: AtomicU32::new(0),
            jitter,
            first_detour: seed as u16,
        };
        let search = Search { next_contact: usize::from(seed as u16), ..Search::default() };
        Self { backoff: Some(backoff.into()), search: Arc::new(search.into()), ..self }
    }

    /// Says that this node is at `address`, so that it does not count on its own answers.
    pub fn with_address(self, address: SocketAddr) -> Self {
        Self { address: Some(address), ..self }
    }

    /// Notes how many nodes `shard` has. While a farm starts, some shards may have far fewer than it does.
    pub fn note_size_of(&self, shard: ShardId, nodes: u32) {
        self.note_arrival();
        let mut sizes = self.shard_sizes.lock();
        sizes.insert(shard, nodes);
        self.set_roster_size(sizes.values().copied().fold(0, u32::max));
    }

    /// Notes how many nodes the cluster has.
    pub fn set_roster_size(&self, nodes: u32) {
        if let Some(backoff) = &self.backoff {
            backoff.roster_size.store(nodes, Relaxed);
            let slack = MAX_SLACK.min(SLACK_PER_NODE * nodes.saturating_sub(SLACK_ABOVE_NODES));
            self.network.set_slack(slack.mul_f64(backoff.jitter));
            self.relays().into_iter().for_each(|it| it.set_node_count(nodes as usize));
        }
    }

    /// The same, from a source that may know less than this node does.
    pub(crate) fn note_roster_size(&self, nodes: u32) {
        if Some(nodes) > self.roster_size() {
            self.set_roster_size(nodes);
        }
    }

    /// How many nodes the cluster has. It is zero until this node has been told, and `None` in a client.
    pub fn roster_size(&self) -> Option<u32> {
        Some(self.backoff.as_ref()?.roster_size.load(Relaxed))
    }

    /// Whether this is not a node. A node outlasts any refusal, and a client reports it.
    pub fn is_client(&self) -> bool {
        self.backoff.is_none()
    }

    pub(crate) fn detour(&self, shard: ShardId) -> &Detour {
        &self.detours[usize::from(shard.0) % self.detours.len()]
    }

    /// A number that differs between nodes, so that they do not all ask the same contact.
    pub(crate) fn first_detour(&self) -> usize {
        self.backoff.as_ref().map_or(0, |it| it.first_detour.into())
    }

    /// The contacts, and the known leaders, which may outlive every contact that was configured.
    pub(crate) fn nodes_to_ask(&self) -> Vec<SocketAddr> {
        let leaders = self.known.iter().filter_map(|known| Some(known.borrow().as_ref()?.address));
        let mut nodes: Vec<_> = self.contacts.iter().copied().chain(leaders).collect();
        // A dead leader of several shards must not take several turns in a row.
        let mut seen = BTreeSet::new();
        nodes.retain(|&node| seen.insert(node));
        nodes
    }

    /// Names further nodes that are likely to be up. The contacts may be retired while this runs.
    pub fn set_acquaintances(&self, nodes: Vec<SocketAddr>) {
        self.acquaintances.send_replace(nodes);
    }

    /// What [`Self::set_acquaintances`] was last given, less those that are asked anyway.
    pub fn acquaintances(&self) -> Vec<SocketAddr> {
        let (usual, mut nodes) = (self.nodes_to_ask(), self.acquaintances.borrow().clone());
        nodes.retain(|node| !usual.contains(node) && Some(*node) != self.address);
        nodes
    }

    /// The acquaintance to ask besides the contacts, if none of those answered the last search.
    fn last_resort(&self, search: &mut Search) -> Option<SocketAddr> {
        let nodes = search.was_in_vain.then(|| self.acquaintances())?;
        search.next_acquaintance += 1;
        Some(nodes[search.next_acquaintance.checked_rem(nodes.len())?])
    }

    pub(crate) fn contacts_per_search(&self) -> usize {
        if self.search_asks_one() { 1 } else { CONTACTS_PER_SEARCH }
    }

    pub(crate) fn search_asks_one(&self) -> bool {
        self.search_gap() > SEARCH_EVERY
            || self.contacts.len() >= MANY_CONTACTS && self.is_newcomer()
    }

    /// How long to leave between two questions to the contacts. It grows with the cluster.
    pub fn search_gap(&self) -> Duration {
        self.backoff.as_ref().map_or(SEARCH_EVERY, |backoff| backoff.gap())
    }

    /// How long a node waits for a word from a leader before it dials again.
    pub fn redial_after(&self) -> Duration {
        SUSPECT_AFTER + self.network.slack()
    }

    /// Looks for later leaders in the background, unless that has just been done.
    pub fn search_meanwhile(&self) {
        let this = self.clone();
        tokio::spawn(async move { this.search(this.search_gap()).await });
    }

    /// Makes calls give up after `patience` without a leader, instead of a minute.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// How long a call goes on trying.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The nodes that it was told to ask first.
    pub fn contacts(&self) -> &[SocketAddr] {
        &self.contacts
    }

    /// How many shards the cluster has.
    pub fn shard_count(&self) -> u16 {
        self.known.len() as u16
    }

    /// The network that calls go over.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The network for calls and streams to replicas, which goes through relays if the cluster has any.
    pub fn to_replicas(&self) -> &Network {
        &self.to_replicas
    }

    pub(crate) fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    /// Whether the node at `address` answers a trivial call, which never queues behind data.
    pub async fn ping(&self, address: SocketAddr) -> bool {
        self.network.call(address, &WhoLeads).await.is_ok()
    }

    /// Those of `nodes` that neither answer a ping within [`PROBE_TIMEOUT`], nor say that they are busy.
    ///
    /// The time counts from the latest answer of any. Until then, this node may only have been slow to
    /// get through its own handshakes.
    pub async fn unreachable_among(&self, nodes: Vec<NodeRef>) -> Vec<NodeRef> {
        let ping = async |node: NodeRef| (node, self.network.call(node.address, &WhoLeads).await);
        let mut pings = FuturesUnordered::from_iter(nodes.iter().copied().map(ping));
        let mut silent = BTreeSet::from_iter(nodes);
        let mut deadline = Instant::now() + PROBE_TIMEOUT;
        while let Ok(Some((node, answer))) = timeout_at(deadline, pings.next()).await {
            if answer.is_ok() {
                deadline = Instant::now() + PROBE_TIMEOUT;
            }
            if answer.err().is_none_or(|error| error.is_for_lack_of_descriptors()) {
                silent.remove(&node);
            }
        }
        silent.into_iter().filter(|node| !self.network.is_busy(node.address)).collect()
    }

    /// Lets a node hear from new leaders, pass on what it knows, and be a relay.
    pub fn serve(&self, router: &mut Router) {
        self.network.serve_forwarding(router, may_forward);
        let known = self.known.clone();
        self.network.serve_tunnels(router, move |to| {
            known.iter().any(|leader| leader.borrow().is_some_and(|it| it.address == to))
        });
        self.relays().into_iter().for_each(|relays| relays.serve(router));
        self.serve_arrivals(router);
        let this = self.clone();
        router.on_call(move |_, Announce { shard, leader }| {
            // A new leader calls its whole roster in the end, and must not bring all of that to its own port.
            if this.is_in_line() {
                return std::future::ready(());
            }
            this.learn(shard, leader);
            this.relays().into_iter().for_each(|it| it.note_call_from(leader.address));
            this.announced.notify_waiters();
            std::future::ready(())
        });
        let this = self.clone();
        router.on_call(move |_, CountNodes| std::future::ready(this.farm_size()));
        let this = self.clone();
        router.on_call(move |_, WhoLeads| std::future::ready(this.known_leaders()));
    }

    pub(crate) fn known_leaders(&self) -> Vec<Option<LeaderRef>> {
        self.known.iter().map(|leader| *leader.borrow()).collect()
    }

    /// Tells the node at `to` who leads, in the background. If that fails, it will have to search.
    pub fn announce(&self, to: SocketAddr, shard: ShardId, leader: LeaderRef) {
        let network = self.network.clone();
        tokio::spawn(async move { network.call(to, &Announce { shard, leader }).await });
    }

    /// Tells the contacts who leads, since they are whom nodes and clients ask.
    pub fn announce_to_contacts(&self, shard: ShardId, leader: LeaderRef) {
        self.contacts.iter().for_each(|&contact| self.announce(contact, shard, leader));
    }

    /// Takes `identity` for that of `shard`, unless it has another already or is of a cluster with
    /// another number of shards. Returns whether the shard now has that identity.
    pub fn belong_to(&self, shard: ShardId, identity: ShardIdentity) -> bool {
        let own = self.identities.get(usize::from(shard.0));
        identity.shard_count == self.shard_count()
            && own.is_some_and(|own| *own.get_or_init(|| identity) == identity)
    }

    /// Notes a leader, unless a later one is known, or it leads another shard with that number.
    pub fn learn(&self, shard: ShardId, leader: LeaderRef) {
        if !self.belong_to(shard, leader.identity) {
            return;
        }
        let Some(known) = self.known.get(usize::from(shard.0)) else { return };
        let is_new = known.send_if_modified(|known| {
            let is_later = known.is_none_or(|known| known.term < leader.term);
            if is_later {
                *known = Some(leader);
            }
            is_later
        });
        if is_new {
            self.tell_relays();
        }
    }

    /// The same for each shard's, in order.
    pub(crate) fn learn_all(&self, leaders: &[Option<LeaderRef>]) {
        for (shard, leader) in ShardId::all(self.shard_count()).zip(leaders) {
            leader.iter().for_each(|&leader| self.learn(shard, leader));
        }
    }

    /// Follows the latest known leader of `shard`.
    pub fn watch(&self, shard: ShardId) -> watch::Receiver<Option<LeaderRef>> {
        self.known[usize::from(shard.0) % self.known.len()].subscribe()
    }

    /// Makes the call until a leader answers it.
    ///
    /// Whoever gives up on a submit or a join abandons a job. So those wait for as long as the shard
    /// shows that it is only slow: it starts new leaderships, or its leader is busy or holds the call.
    pub async fn call<C: ShardCall>(&self, request: &C) -> Result<C::Answer, NoLeader> {
        let patience = Patience::new(self.patience);
        patience.during(|| false, self.call_with(request, &patience)).await
    }

    async fn call_with<C: ShardCall>(
        &self,
        request: &C,
        patience: &Patience,
    ) -> Result<C::Answer, NoLeader> {
        let shard = request.shard(self.shard_count());
        let mut known = self.watch(shard);
        let (mut last_error, mut refusal) = (None, None);
        // An upgraded node may yet take the lead, so this counts only if it is the last reply.
        let mut mismatch = None;
        // A leader holds a join for a while, and that is no outage.
        let mut may_be_polling = C::METHOD == Join::METHOD;
        let outlasts_slowness = [Join::METHOD, Submit::METHOD].contains(&C::METHOD);
        let mut last_leader = None;
        while refusal.is_none() && !patience.is_spent() {
            let leader = *known.borrow_and_update();
            if let Some(leader) = leader {
                let reply = tokio::select! {
                    biased;
                    reply = self.try_once(shard, leader.address, request) => Some(reply),
                    _ = known.changed() => None,
                    never = self.search_while_waiting(leader.address) => never,
                };
                if std::mem::take(&mut may_be_polling) {
                    patience.refund(JOIN_POLL);
                }
                let is_new = last_leader.replace(leader).is_some_and(|last| last != leader);
                let is_held = matches!(reply, Some(None))
                    && !self.to_replicas.is_unresponsive(leader.address, Lane::Control);
                if outlasts_slowness && (is_new || is_held || self.network.is_busy(leader.address))
                {
                    patience.renew();
                }
                let Some(reply) = reply else { continue };
                mismatch = None;
                last_error = Some(match reply {
                    Some(Ok(Ok(answer))) => return Ok(answer),
                    Some(Ok(Err(_))) => format!("{} no longer leads", leader.address),
                    Some(Err(error)) => {
                        refusal = is_final(&error).then(|| error.clone());
                        mismatch = matches!(error, NetError::Version { .. }).then(|| error.clone());
                        format!("{}: {error}", leader.address)
                    }
                    None => format!("{} did not answer", leader.address),
                });
            }
            self.wait_before_retry(&mut known).await;
            refusal = refusal.or_else(|| self.rejection.borrow().clone());
        }
        let search_error = self.search.lock().last_error.clone();
        let last_error = last_error.or(search_error).unwrap_or("none was elected".into());
        let refusal = refusal.or(mismatch.filter(|_| self.is_client()));
        let refusal = refusal.or(self.is_crowded_out().then_some(NetError::TooManyConnections));
        Err(NoLeader { shard, waited: patience.spent(), last_error, refusal })
    }

    /// Returns `None` if the leader does not answer in time.
    async fn try_once<C: ShardCall>(
        &self,
        shard: ShardId,
        leader: SocketAddr,
        request: &C,
    ) -> Option<Result<C::Reply, NetError>> {
        let limit = CALL_TIMEOUT.min(self.patience.max(JOIN_POLL + SEARCH_WHILE_SLOW_EVERY));
        Patience::within(limit, || false, self.send(shard, leader, request)).await
    }

    /// Whether this is a client that a node has just turned away, for its number of connections.
    pub fn is_crowded_out(&self) -> bool {
        self.is_client() && self.network.is_crowded_out()
    }

    /// Call this after a failed call. It returns when another leader is known, or when it is time
    /// to try the same one again.
    pub async fn wait_before_retry(&self, known: &mut watch::Receiver<Option<LeaderRef>>) {
        let gap = match self.appointment().filter(|&at| Instant::now() < at) {
            Some(at) => at - Instant::now() + SEARCH_EVERY,
            None if self.awaits_news() => {
                SEARCH_EVERY.max(self.search_gap() / RELAYED_TRIES_PER_SEARCH)
            }
            None => self.search_gap(),
        };
        let earliest_retry = Instant::now() + gap;
        let search = async {
            if gap > SEARCH_EVERY {
                sleep(gap - SEARCH_EVERY).await;
            }
            self.search(self.search_gap()).await;
            sleep_until(earliest_retry).await;
        };
        tokio::select! {
            biased;
            _ = known.changed() => {}
            () = self.announced.notified() => {}
            () = search => {}
        }
    }

    /// Whether `leader` is unresponsive, and has not said that this is because it is busy.
    pub(crate) fn may_be_cut_from(&self, leader: SocketAddr, lane: Lane) -> bool {
        self.to_replicas.is_unresponsive(leader, lane) && !self.network.is_busy(leader)
    }

    /// Searches now and then while a call to `leader` is slow, and at the full rate if it is silent.
    async fn search_while_waiting<T>(&self, leader: SocketAddr) -> T {
        let began = Instant::now();
        loop {
            sleep(CHECK_SILENCE_EVERY).await;
            if self.may_be_cut_from(leader, Lane::Control) {
                self.search(CHECK_SILENCE_EVERY.max(self.search_gap())).await;
            } else if began.elapsed() >= SEARCH_WHILE_SLOW_EVERY {
                self.search(SEARCH_WHILE_SLOW_EVERY.max(self.search_gap())).await;
            }
        }
    }

    /// Whether this node's relays will tell it of a new leader.
    fn awaits_news(&self) -> bool {
        self.relays().is_some_and(|it| it.is_in_touch())
    }

    /// A search costs a contact a handshake. So a node that awaits news searches only if none has come for
    /// longer than an election takes.
    fn puts_search_off(&self) -> bool {
        if !self.awaits_news() {
            return false;
        }
        let (mut search, now) = (self.search.lock(), Instant::now());
        let recent = search.put_off.filter(|&(_, last)| now < last + SUSPECT_AFTER);
        let first = recent.map_or(now, |(first, _)| first);
        search.put_off = Some((first, now));
        now < first + SUSPECT_AFTER + self.search_gap()
    }

    fn is_search_due(&self, at_most_every: Duration) -> bool {
        let last = self.search.lock().last;
        match self.appointment() {
            Some(at) if last < Some(at) => at <= Instant::now(),
            _ => last.is_none_or(|it| it.elapsed() >= at_most_every) && !self.awaits_busy_contact(),
        }
    }

    /// Asks `contact` who leads, for a search that asks one in `weight` of the contacts.
    async fn ask(
        &self,
        contact: SocketAddr,
        weight: usize,
    ) -> Result<Vec<Option<LeaderRef>>, NetError> {
        if self.is_newcomer() {
            return self.ask_the_way(contact, weight.try_into().unwrap_or(u8::MAX)).await;
        }
        let leaders = self.network.call(contact, &WhoLeads).await;
        if self.relays_in_use().is_some() {
            self.network.hang_up_on(contact);
        }
        leaders
    }

    /// Asks a few nodes who leads, unless someone else is asking or has just done so.
    async fn search(&self, at_most_every: Duration) {
        if self.puts_search_off() || !self.is_search_due(at_most_every) {
            return;
        }
        let Some(_turn) = self.searching.try_take(2 * SEARCH_TIMEOUT) else { return };
        let contacts = self.nodes_to_ask();
        let count = self.contacts_per_search().min(contacts.len());
        let (first, last_resort) = {
            let mut search = self.search.lock();
            let first = search.next_contact % contacts.len().max(1);
            let last_resort = self.last_resort(&mut search);
            (search.last, search.next_contact) = (Some(Instant::now()), first + 1);
            search.was_in_vain = true;
            (first, last_resort)
        };
        // Nodes of one machine go silent together, so each machine's first goes before any second.
        let mut machines = BTreeSet::new();
        let in_turn = contacts[first..].iter().chain(&contacts[..first]);
        let (firsts, rest): (Vec<&SocketAddr>, Vec<_>) =
            in_turn.partition(|it| machines.insert(it.ip()));

        let weight = contacts.len().div_ceil(count.max(1));
        let ask = |&to| async move { (to, timeout(SEARCH_TIMEOUT, self.ask(to, weight)).await) };
        let mut unasked = firsts.into_iter().chain(rest);
        let mut answers: FuturesUnordered<_> =
            unasked.by_ref().take(count).chain(&last_resort).map(ask).collect();
        let mut deadline = Instant::now() + 2 * SEARCH_TIMEOUT;
        let (mut rejection, mut is_let_in) = (None, false);
        while let Ok(Some((contact, answer))) = timeout_at(deadline, answers.next()).await {
            let mut search = self.search.lock();
            match &answer {
                Ok(Ok(_)) => {
                    deadline = deadline.min(Instant::now() + LATER_ANSWERS_WITHIN);
                    is_let_in = true;
                    // A node that is its own contact learns nothing from itself.
                    search.was_in_vain &= Some(contact) == self.address;
                }
                Ok(Err(NetError::Starting | NetError::TooManyConnections)) => is_let_in = true,
                // One node of another version is no verdict on the cluster, so the rest are asked.
                Ok(Err(error)) if self.is_client() && is_rejection(error) => {
                    answers.extend(unasked.by_ref().map(ask));
                    rejection = Some(error.clone());
                }
                // The next search may be seconds away. A refusal has cost no node anything, whereas
                // silence may mean overload. So only after a refusal is another contact asked at once.
                Ok(Err(NetError::Refused)) => answers.extend(unasked.next().map(ask)),
                _ => {}
            }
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
                Ok(Ok(leaders)) => {
                    for (shard, leader) in ShardId::all(self.shard_count()).zip(leaders) {
                        match leader {
                            Some(it) if self.belong_to(shard, it.identity) => self.learn(shard, it),
                            Some(_) => search.mismatch(format!(
                                "{contact} has a shard {shard} from another bootstrap"
                            )),
                            None => {}
                        }
                    }
                }
                Ok(Err(error)) => search.last_error = Some(format!("{contact}: {error}")),
                Err(_) => search.last_error = Some(format!("{contact} did not answer")),
            }
        }
        self.rejection.send_replace(rejection.filter(|_| !is_let_in));
    }
}

/// Whether a leader's `error` would be any leader's.
fn is_final(error: &NetError) -> bool {
    use NetError::{Denied, Excessive, Oversized};
    error.is_revoked_or_expired()
        || matches!(error, Denied(_) | Excessive { .. } | Oversized { .. })
}

/// Whether a node of this cluster has said that it will never let this side in.
fn is_rejection(error: &NetError) -> bool {
    error.is_revoked_or_expired() || matches!(error, NetError::Version { .. })
}

#[tokio::test]
async fn a_leader_of_another_bootstrap_or_number_of_shards_is_not_followed() {
    let node = kiln_net::testing::Hub::new().endpoint("node", kiln_net::Role::Node);
    let (leaders, shard) = (Leaders::new(node.network(), Vec::new(), 2), ShardId(0));
    let leader = |shard_count, origin, term| LeaderRef {
        identity: ShardIdentity { shard_count, origin },
        term,
        address: node.address(),
    };
    for announced in [leader(1, 7, 5), leader(2, 7, 1), leader(2, 8, 9)] {
        leaders.learn(shard, announced);
    }
    assert_eq!(*leaders.watch(shard).borrow(), Some(leader(2, 7, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_search_that_nobody_polls_does_not_keep_others_from_finding_the_leader() {
    let (hub, shard) = (kiln_net::testing::Hub::new(), ShardId(0));
    let [contact, client] = ["contact", "client"].map(|it| hub.endpoint(it, kiln_net::Role::Node));
    let identity = ShardIdentity { shard_count: 1, origin: 7 };
    let leader = LeaderRef { identity, term: 1, address: contact.address() };
    let (contacts_leaders, mut router) =
        (Leaders::new(contact.network(), Vec::new(), 1), Router::new());
    contacts_leaders.learn(shard, leader);
    contacts_leaders.serve(&mut router);
    contact.serve(router);

    let leaders = Leaders::new(client.network(), vec![contact.address()], 1);
    let mut unpolled = Box::pin(leaders.search(SEARCH_EVERY));
    assert!(futures::poll!(&mut unpolled).is_pending());
    let (mut known, deadline) = (leaders.watch(shard), Instant::now() + 3 * SEARCH_TIMEOUT);
    while *known.borrow() != Some(leader) {
        assert!(Instant::now() < deadline);
        leaders.wait_before_retry(&mut known).await;
    }
}
