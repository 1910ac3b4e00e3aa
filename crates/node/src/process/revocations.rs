//! Keeps a node's list of the revoked up to date, and knows when it may not be.
//!
//! A node that was dead or stood still may have missed a revocation. So a node that has started or
//! woken doubts its list, until it has had that of shard 0, or of a node that vouches for its own.
//!
//! `revoke` asks only the nodes on shard 0's roster, so any other can miss a revocation merely by being
//! cut off. A node that may not be on that roster therefore vouches for nothing.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::FutureExt;
use kiln_net::{Credential, Principal, Revocations, Revoked, Router, pool_of};
use kiln_protocol::{
    Leaders,
    backup::AdoptRevoked,
    trust::{
        CompareRevoked, DOUBT_AFTER_PAUSE, GetRevokedNodes, KeepsRevocation, ListRevoked,
        PeersRevoked,
    },
};
use kiln_worker::{BootClock, HeardRevocations, LeaseClock, Worker};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use super::write_private;
use crate::NodeConfig;

const FILE: &str = "revocations.json";
const LOOK_AT_CLOCK_EVERY: Duration = Duration::from_secs(1);
/// Shard 0 has usually sent its list by then.
const ASK_PEERS_AFTER: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

/// Where a node keeps its list a second time, so that the list lasts as long as its credential does, and
/// a restore into emptied folders can take it in.
pub fn revocations_beside(credential: &Path, cluster_id: u64) -> PathBuf {
    credential.with_file_name(format!("revocations-{cluster_id:016x}.json"))
}

/// The credentials that this node turns away. It saves each that it learns of.
#[derive(Clone)]
pub(crate) struct RevocationList {
    revocations: Revocations,
    /// The whole list, and its digest.
    known: watch::Sender<(Revoked, u64)>,
    doubt: Arc<Mutex<Doubt>>,
}

/// Whether the node may have missed a revocation.
struct Doubt {
    awake_at: Duration,
    /// How often the process has stood still, or been out of `revoke`'s reach. A list that was asked
    /// for before a pause settles nothing after it.
    pauses: u64,
    is_sure: bool,
}

impl Doubt {
    /// Every use goes through here, since after a pause a call may be read before any timer fires.
    fn at(&mut self, now: Duration) -> &mut Self {
        if now.saturating_sub(self.awake_at) >= DOUBT_AFTER_PAUSE {
            self.raise();
        }
        self.awake_at = now;
        self
    }

    fn raise(&mut self) {
        (self.pauses, self.is_sure) = (self.pauses + 1, false);
    }

    fn settle(&mut self, pauses: u64) {
        self.is_sure |= self.pauses == pauses;
    }
}

impl RevocationList {
    pub(crate) fn of_node(
        config: &NodeConfig,
        credential: &Credential,
        heard: watch::Receiver<HeardRevocations>,
    ) -> Self {
        let beside = revocations_beside(&config.credential, credential.cluster_id());
        Self::follow(credential.revocations().clone(), vec![config.dir.join(FILE), beside], heard)
    }

    /// Loads what the node knew when it last ran, and then follows what the shards say.
    ///
    /// The `files` may be stale or missing, so users are refused until shard 0 has sent its list. What
    /// the others may do until then is in `gate.rs`.
    fn follow(
        revocations: Revocations,
        files: Vec<PathBuf>,
        mut heard: watch::Receiver<HeardRevocations>,
    ) -> Self {
        revocations.mark_stale();
        let doubt = Doubt { awake_at: BootClock.now(), pauses: 0, is_sure: false };
        let known = watch::Sender::new(with_digest(Revoked::new()));
        let list = Self { revocations, known, doubt: Arc::new(doubt.into()) };
        let read =
            |path| serde_json::from_slice::<Vec<(Principal, u32)>>(&fs::read(path).ok()?).ok();
        let saved =
            Vec::from_iter(files.iter().map(|it| Revoked::from_iter(read(it).unwrap_or_default())));
        saved.iter().for_each(|it| list.merge(it));
        for (path, saved) in files.into_iter().zip(saved) {
            let mut known = list.known.subscribe();
            if known.borrow().0 != saved {
                known.mark_changed();
            }
            // Saving is a task of its own, so that a slow disk delays no revocation.
            tokio::spawn(save_each(path, known));
        }
        let this = list.clone();
        tokio::spawn(async move {
            while heard.changed().await.is_ok() {
                let heard = heard.borrow_and_update();
                this.merge(&heard.revoked);
                if heard.is_complete {
                    this.on_first_whole_list();
                }
            }
        });
        list
    }

    pub(crate) fn merge(&self, revoked: &Revoked) {
        // The lock is held throughout, so that a shorter list cannot overtake a longer one.
        self.known.send_if_modified(|known| {
            self.revocations.merge(revoked).map(|all| *known = with_digest(all)).is_some()
        });
    }

    pub(super) fn is_sure(&self) -> bool {
        self.with_doubt(|doubt| doubt.is_sure)
    }

    fn with_doubt<T>(&self, then: impl FnOnce(&mut Doubt) -> T) -> T {
        then(self.doubt.lock().at(BootClock.now()))
    }

    /// Answers questions about the list, and starts to ask others about theirs.
    pub(super) fn serve(
        &self,
        router: &mut Router,
        leaders: Leaders,
        worker: Worker,
        is_transient: bool,
    ) {
        tokio::spawn(self.clone().resolve_doubts(leaders.clone(), worker.clone(), is_transient));
        let own = worker.clone();
        // A node that has been removed is revoked in every shard, so it has no lease.
        let may_vouch = move || stays_on_roster(&own, is_transient) && own.is_in_touch();
        let (heard, has_lease) = (worker.revoked(), move || worker.is_in_touch());
        tokio::spawn(self.clone().admit_users_without_session(leaders, heard, has_lease));
        let this = self.clone();
        router.on_call(move |_, KeepsRevocation { subject, generation }| {
            std::future::ready(!this.is_sure() || this.revocations.has(&subject, generation))
        });
        let this = self.clone();
        router.on_call(move |_, AdoptRevoked(revoked)| {
            this.merge(&revoked);
            std::future::ready(this.known.borrow().0.clone())
        });
        let this = self.clone();
        router.on_call(move |_, GetRevokedNodes| {
            let known = this.known.borrow();
            let is_wanted = |it: &Principal| matches!(it, Principal::Node(name) if pool_of(name).is_none() || name.ends_with('+'));
            let nodes = known.0.iter().filter(|it| is_wanted(it.0));
            std::future::ready(nodes.map(|(node, &first)| (node.clone(), first)).collect())
        });
        let this = self.clone();
        router.on_call(move |_, CompareRevoked { digest }| {
            let (is_sure, known) = (may_vouch() && this.is_sure(), this.known.borrow());
            let revoked = if known.1 == digest { Revoked::new() } else { known.0.clone() };
            std::future::ready(PeersRevoked { revoked, is_sure })
        });
    }

    /// A node that serves other shards may have no session with shard 0, if its link to that leader
    /// is cut. A call can go round the link, which a session cannot.
    async fn admit_users_without_session(
        self,
        leaders: Leaders,
        mut heard: watch::Receiver<HeardRevocations>,
        has_lease: impl Fn() -> bool,
    ) {
        let ask = async {
            while !has_lease() {
                sleep(LOOK_AT_CLOCK_EVERY).await;
            }
            sleep(ASK_PEERS_AFTER).await;
            self.ask_shard_zero(&leaders).await;
            self.on_first_whole_list();
        };
        tokio::select! {
            () = ask => {}
            _ = heard.wait_for(|heard| heard.is_complete).map(drop) => {}
        }
    }

    fn on_first_whole_list(&self) {
        self.with_doubt(|doubt| doubt.settle(0));
        self.revocations.mark_complete();
    }

    /// Notices pauses, and asks around whenever the node has a doubt or no lease. It never returns.
    async fn resolve_doubts(self, leaders: Leaders, worker: Worker, is_transient: bool) {
        // A large farm's relays take most of this off its contacts.
        let peers =
            || [leaders.contacts(), &leaders.acquaintances(), &leaders.relay_addresses()].concat();
        let (mut turn, mut asked_at) = (usize::from(rand::random::<u16>()), Instant::now());
        sleep(ASK_PEERS_AFTER).await;
        loop {
            let (pauses, is_sure) = self.with_doubt(|doubt| (doubt.pauses, doubt.is_sure));
            if is_sure {
                // With no session it is told nothing, though a detour may still take it to a leader.
                if !worker.is_in_touch() && asked_at.elapsed() >= leaders.search_gap() {
                    (turn, asked_at) = (turn + 1, Instant::now());
                    self.ask_peer(&leaders, &peers(), turn).await;
                }
                sleep(LOOK_AT_CLOCK_EVERY).await;
                if !worker.is_in_touch() && !stays_on_roster(&worker, is_transient) {
                    self.with_doubt(Doubt::raise);
                }
                continue;
            }
            let ask_peers = async {
                while !self.ask_peer(&leaders, &peers(), turn).await {
                    turn += 1;
                    sleep(leaders.search_gap()).await;
                }
            };
            tokio::select! {
                () = ask_peers => {}
                // A node that has just started is sent the list with its first session.
                () = self.ask_shard_zero(&leaders), if pauses > 0 => {}
                () = self.until_doubt_changes(pauses) => continue,
            }
            self.with_doubt(|doubt| doubt.settle(pauses));
        }
    }

    /// Takes the list of the peer whose turn it is, and returns whether that peer vouches for it. Even
    /// one that does not may know of a revoked node, which nothing else would keep out.
    async fn ask_peer(&self, leaders: &Leaders, peers: &[SocketAddr], turn: usize) -> bool {
        let peer = peers.get(turn % peers.len().max(1));
        let Some(&peer) = peer.filter(|_| !leaders.is_in_line()) else { return false };
        let compare = CompareRevoked { digest: self.known.borrow().1 };
        let answer = timeout(PEER_TIMEOUT, leaders.network().call(peer, &compare)).await;
        let Ok(Ok(PeersRevoked { revoked, is_sure })) = answer else { return false };
        self.merge(&revoked);
        is_sure
    }

    async fn ask_shard_zero(&self, leaders: &Leaders) {
        loop {
            match leaders.call(&ListRevoked).await {
                Ok(revoked) => return self.merge(&revoked),
                Err(_) => sleep(PEER_TIMEOUT).await,
            }
        }
    }

    async fn until_doubt_changes(&self, pauses: u64) {
        while self.with_doubt(|doubt| doubt.pauses == pauses && !doubt.is_sure) {
            sleep(LOOK_AT_CLOCK_EVERY).await;
        }
    }
}

/// Whether shard 0 lists this node until an operator removes it. It forgets a transient one by itself,
/// and may never have heard of one that has had no session with it.
fn stays_on_roster(worker: &Worker, is_transient: bool) -> bool {
    !is_transient && worker.revoked().borrow().is_complete
}

/// Releases whose hashes differ only send each other lists that they need not.
fn with_digest(revoked: Revoked) -> (Revoked, u64) {
    let mut hasher = DefaultHasher::new();
    revoked.hash(&mut hasher);
    (revoked, hasher.finish())
}

async fn save_each(path: PathBuf, mut known: watch::Receiver<(Revoked, u64)>) {
    while known.changed().await.is_ok() {
        let (path, all) = (path.clone(), Vec::from_iter(known.borrow_and_update().0.clone()));
        let save = move || write_private(&path, &serde_json::to_string(&all)?);
        if let Ok(Err(error)) = spawn_blocking(save).await {
            tracing::warn!("{error:#}");
        }
    }
}

#[test]
fn a_list_that_was_asked_for_before_a_pause_does_not_end_the_doubt_after_it() {
    let mut doubt = Doubt { awake_at: Duration::ZERO, pauses: 0, is_sure: true };
    assert!(doubt.at(LOOK_AT_CLOCK_EVERY).is_sure);
    doubt.at(LOOK_AT_CLOCK_EVERY + DOUBT_AFTER_PAUSE).settle(0);
    assert!(!doubt.is_sure);
    doubt.settle(1);
    assert!(doubt.is_sure);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_session_with_shard_zero_asks_it_for_the_list_and_lets_users_in() {
    let hub = kiln_net::testing::Hub::new();
    let [node, zero] = ["node", "zero"].map(|name| hub.endpoint(name, kiln_net::Role::Node));
    let (ada, mut router) = (Principal::Person("ada".into()), Router::new());
    let revoked = Revoked::from([(ada.clone(), 1)]);
    router.on_call(move |_, ListRevoked| std::future::ready(Ok(revoked.clone())));
    zero.serve(router);
    let leaders = Leaders::new(node.network(), Vec::new(), 2);
    let identity = kiln_types::ShardIdentity { shard_count: 2, origin: 1 };
    let leader = kiln_protocol::LeaderRef { identity, term: 1, address: zero.address() };
    leaders.learn(kiln_types::ShardId(0), leader);

    let heard = watch::Sender::default();
    let list = RevocationList::follow(Revocations::default(), Vec::new(), heard.subscribe());
    let admit = list.clone().admit_users_without_session(leaders, heard.subscribe(), || true);
    timeout(Duration::from_secs(60), admit).await.unwrap();
    assert!(list.revocations.has(&ada, 1));
}
