//! Keeps a node's list of the revoked up to date, and knows when it may not be.
//!
//! `revoke` does not wait for a node that is dead or stands still. So a node that has started or
//! woken doubts its list, until it has had that of shard 0, or of a node that has no doubt.

use std::{
    fs,
    hash::{DefaultHasher, Hash, Hasher},
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use kiln_consensus::Replicas;
use kiln_net::{Principal, Revocations, Revoked, Router};
use kiln_protocol::{
    Leaders,
    trust::{CompareRevoked, DOUBT_AFTER_PAUSE, KeepsRevocation, ListRevoked, PeersRevoked},
};
use kiln_shard::ShardEntry;
use kiln_types::NodeInfo;
use kiln_worker::{BootClock, HeardRevocations, LeaseClock};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::write_private;

const FILE: &str = "revocations.json";
const LOOK_AT_CLOCK_EVERY: Duration = Duration::from_secs(1);
/// Shard 0 has usually sent its list by then.
const ASK_PEERS_AFTER: Duration = Duration::from_secs(1);
const PEER_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// How often the process has stood still. A list that was asked for before a pause settles
    /// nothing after it.
    pauses: u64,
    is_sure: bool,
}

impl Doubt {
    /// Every use goes through here, since after a pause a call may be read before any timer fires.
    fn at(&mut self, now: Duration) -> &mut Self {
        if now.saturating_sub(self.awake_at) >= DOUBT_AFTER_PAUSE {
            (self.pauses, self.is_sure) = (self.pauses + 1, false);
        }
        self.awake_at = now;
        self
    }

    fn settle(&mut self, pauses: u64) {
        self.is_sure |= self.pauses == pauses;
    }
}

impl RevocationList {
    /// Loads what the node knew when it last ran, and then follows what the shards say.
    ///
    /// The file may be stale or missing, so users are refused until shard 0 has sent its list. What
    /// the others may do until then is in `gate.rs`.
    pub(crate) fn follow(
        revocations: Revocations,
        dir: &Path,
        mut heard: watch::Receiver<HeardRevocations>,
    ) -> Self {
        let path = dir.join(FILE);
        let saved = fs::read(&path).ok().and_then(|json| serde_json::from_slice(&json).ok());
        revocations.mark_stale();
        let doubt = Doubt { awake_at: BootClock.now(), pauses: 0, is_sure: false };
        let known = watch::Sender::new(with_digest(Revoked::new()));
        let list = Self { revocations, known, doubt: Arc::new(doubt.into()) };
        list.merge(&Vec::<(Principal, u32)>::into_iter(saved.unwrap_or_default()).collect());
        // Saving is a task of its own, so that a slow disk delays no revocation.
        tokio::spawn(save_each(path, list.known.subscribe()));
        let this = list.clone();
        tokio::spawn(async move {
            while heard.changed().await.is_ok() {
                let heard = heard.borrow_and_update();
                this.merge(&heard.revoked);
                if heard.is_complete {
                    this.with_doubt(|doubt| doubt.settle(0));
                    this.revocations.mark_complete();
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
        replicas: Replicas<ShardEntry>,
        partners: watch::Receiver<Vec<NodeInfo>>,
    ) {
        tokio::spawn(self.clone().resolve_doubts(leaders, replicas, partners));
        let this = self.clone();
        router.on_call(move |_, KeepsRevocation { subject, generation }| {
            std::future::ready(!this.is_sure() || this.revocations.has(&subject, generation))
        });
        let this = self.clone();
        router.on_call(move |_, CompareRevoked { digest }| {
            let (is_sure, known) = (this.is_sure(), this.known.borrow());
            let revoked = if known.1 == digest { Revoked::new() } else { known.0.clone() };
            std::future::ready(PeersRevoked { revoked, is_sure })
        });
    }

    /// Notices pauses, and asks around whenever the node has a doubt. It never returns.
    async fn resolve_doubts(
        self,
        leaders: Leaders,
        replicas: Replicas<ShardEntry>,
        partners: watch::Receiver<Vec<NodeInfo>>,
    ) {
        let peers = || {
            let members = replicas.status().into_iter().flat_map(|it| it.members);
            let mut peers = Vec::from_iter(members.map(|it| it.address));
            peers.extend(partners.borrow().iter().map(|it| it.node.address));
            peers.extend(leaders.contacts());
            peers.sort();
            peers.dedup();
            peers
        };
        let mut turn = usize::from(rand::random::<u16>());
        sleep(ASK_PEERS_AFTER).await;
        loop {
            let (pauses, is_sure) = self.with_doubt(|doubt| (doubt.pauses, doubt.is_sure));
            if is_sure {
                sleep(LOOK_AT_CLOCK_EVERY).await;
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

    /// Takes the list of the peer whose turn it is, and returns whether that peer is sure of it. Even
    /// one that is not may know of a revoked node, which nothing else would keep out.
    async fn ask_peer(&self, leaders: &Leaders, peers: &[SocketAddr], turn: usize) -> bool {
        let Some(&peer) = peers.get(turn % peers.len().max(1)) else { return false };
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
