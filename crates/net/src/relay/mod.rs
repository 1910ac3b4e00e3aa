//! In a large cluster, nodes reach replicas through *relays*.
//!
//! If every node had its own connections to every leader, a new leader would have to shake hands with the
//! whole farm at its worst moment. So a node keeps a few connections to one relay, and one to a standby. Each
//! relay keeps a few to every replica, whether or not that leads. Any node can be a relay.
//!
//! Those connections are `trunk`s. A call or a stream runs on a `circuit` across two of them, just as it would
//! on a connection of its own. Its two ends know each other by a `pass`, so a relay can delay or break a
//! circuit, but cannot speak on it. `ways` picks the relay, and leaves one that fails, and `moves` takes the circuits along. `serve` is the relay's
//! and the replica's side. See `journal/relays.md`.

mod circuit;
mod moves;
mod pass;
mod pulse;
mod serve;
mod terminal;
mod trunk;
mod upkeep;
mod ways;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep, timeout},
};

pub use self::pass::Prover;
pub(crate) use self::trunk::Class;
use self::{
    moves::Movable,
    pass::Pass,
    pulse::Pulses,
    serve::Aim,
    trunk::Trunk,
    ways::{Field, Ways},
};
use crate::{Lane, NetError, Network, Pipe, Precedence, hello::Purpose};

/// A trunk that has closed refuses circuits for this long, so that a hundred nodes' tries cost one dial.
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// When a whole farm starts at once, a handshake may wait long for its turn.
const PASS_WITHIN: Duration = Duration::from_secs(30);
const SLACK_PER_PATIENCE: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

type PendingPass = Shared<BoxFuture<'static, Result<Arc<Pass>, NetError>>>;
type OnNews = dyn Fn(&[u8]) + Send + Sync;

/// How far a node has got with using relays. One that has joined its cluster without them goes through every
/// stage, and keeps its sessions until they can be opened again at once. A later one [skips](Relays::use_at_once) to the last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// The cluster has none, or this node has a replica.
    #[default]
    Unwanted,
    /// It waits for the list of them to stop changing.
    Waiting,
    /// It connects to its relays, and gets its passes.
    Preparing,
    InUse,
}

/// One node's use of relays, and its service as one. Clones share everything.
#[derive(Clone)]
pub struct Relays(Arc<RelaysInner>);

struct RelaysInner {
    /// It dials straight.
    network: Network,
    prover: Arc<dyn Prover>,
    address: SocketAddr,
    seed: u64,
    nonce_count: AtomicU64,
    stage: watch::Sender<Stage>,
    is_relay: AtomicBool,
    node_count: AtomicUsize,
    replicas: Mutex<BTreeSet<SocketAddr>>,
    leaders: Mutex<BTreeSet<SocketAddr>>,
    ways: Mutex<Ways>,
    /// The trunks that this node has dialled.
    trunks: Mutex<BTreeMap<(SocketAddr, Class), Arc<Trunk>>>,
    passes: Mutex<BTreeMap<SocketAddr, PendingPass>>,
    movable: Mutex<Movable>,
    /// The replicas whose ways are being checked.
    checking: Mutex<BTreeSet<(SocketAddr, Class)>>,
    /// When one was last late.
    late_at: Mutex<Option<Instant>>,
    own_news: watch::Sender<Bytes>,
    pulses: Mutex<Pulses>,
    /// Where [`Relays::run`] runs, and what it was given.
    home: OnceLock<(Handle, Box<OnNews>)>,
    /// Notified when other trunks may be wanted.
    changed: Notify,
}

impl Relays {
    /// For the node at `address`. `seed` must differ each time that it starts. Nothing is dialled until
    /// [`Self::set_plan`] names some relays.
    pub fn new(network: &Network, prover: Arc<dyn Prover>, address: SocketAddr, seed: u64) -> Self {
        Self(Arc::new(RelaysInner {
            network: network.clone(),
            prover,
            address,
            seed,
            nonce_count: Default::default(),
            stage: Default::default(),
            is_relay: Default::default(),
            node_count: Default::default(),
            replicas: Default::default(),
            leaders: Default::default(),
            ways: Default::default(),
            trunks: Default::default(),
            passes: Default::default(),
            movable: Default::default(),
            checking: Default::default(),
            late_at: Default::default(),
            own_news: Default::default(),
            pulses: Default::default(),
            home: Default::default(),
            changed: Default::default(),
        }))
    }

    /// Names the cluster's relays, in the order in which this node should try them, and its replicas. A relay
    /// passes circuits on only to those.
    pub fn set_plan(&self, ranking: Vec<SocketAddr>, replicas: BTreeSet<SocketAddr>) {
        let me = &self.0.address;
        // Replicas are few, and their calls to each other should not depend on any other node.
        match ranking.is_empty() || replicas.contains(me) {
            true => self.advance(|_| true, Stage::Unwanted),
            false => self.advance(|it| it == Stage::Unwanted, Stage::Waiting),
        }
        self.0.is_relay.store(ranking.contains(me), Relaxed);
        self.ways().rank(ranking);
        *self.0.replicas.lock() = replicas;
        self.0.changed.notify_one();
    }

    /// Says which replicas lead. This node moves to relays once it has passes for those, and gets the rest later.
    pub fn set_leaders(&self, leaders: BTreeSet<SocketAddr>) {
        *self.0.leaders.lock() = leaders;
    }

    /// Says how large the cluster is. This node does not begin to use relays while they are far too few for that.
    pub fn set_node_count(&self, count: usize) {
        self.0.node_count.store(count, Relaxed);
    }

    /// Has a node that is yet to join use the relays of its plan from its first call. If a crowd will be joining for
    /// `crowded_for`, it meanwhile waits long for a slow relay, and gets no passes for followers.
    pub fn use_at_once(&self, crowded_for: Option<Duration>) {
        tracing::info!("moving to relays");
        crowded_for.into_iter().for_each(|time| self.ways().expect_crowd(time));
        self.advance(|it| it > Stage::Unwanted, Stage::InUse);
    }

    /// Whether this node uses relays, or is about to.
    pub fn is_wanted(&self) -> bool {
        *self.0.stage.borrow() > Stage::Unwanted
    }

    /// Whether this node's calls and streams to replicas now go through relays.
    pub fn is_in_use(&self) -> bool {
        *self.0.stage.borrow() == Stage::InUse
    }

    fn advance(&self, is_from: impl Fn(Stage) -> bool, to: Stage) {
        self.0.stage.send_if_modified(|it| is_from(*it) && std::mem::replace(it, to) != to);
        self.0.changed.notify_one();
    }

    /// Returns when a stream to `replica` should be opened again, since it `is_relayed` and relays are no longer
    /// in use, or it is not and they are ready to carry it.
    pub async fn until_outdated(&self, replica: SocketAddr, is_relayed: bool) {
        self.until_use_changes(is_relayed).await;
        while !is_relayed && !self.is_ready_for(replica).await {
            sleep(LOOK_AGAIN_AFTER).await;
            self.until_use_changes(false).await;
        }
    }

    /// Whether a session with `replica` could be opened through a relay at once.
    async fn is_ready_for(&self, replica: SocketAddr) -> bool {
        let probe = |class| self.race((replica, class), Aim::Probe, Field::PreferredOnly);
        probe(Class::Urgent).await.is_ok()
            && probe(Class::Ordinary).await.is_ok()
            && self.pass(replica).await.is_ok()
    }

    async fn until_use_changes(&self, was: bool) {
        _ = self.0.stage.subscribe().wait_for(|&it| (it == Stage::InUse) != was).await;
    }

    /// Whether this node has a relay that seems to work, and so will be sent its news.
    pub fn is_in_touch(&self) -> bool {
        let works = |relay| {
            let trunk = self.dialled(relay, Class::Urgent);
            let is_open = trunk.is_some_and(|it| it.heard_count() > 0 && it.closed_at().is_none());
            relay == self.0.address || is_open && self.ways().shunned_at(relay).is_none()
        };
        let chosen = self.ways().chosen();
        self.is_in_use() && chosen.into_iter().any(works)
    }

    /// Sends `news` to all that keep a trunk to this node: a replica's relays, or a relay's nodes. Only the
    /// latest is sure to arrive.
    pub fn publish(&self, news: Bytes) {
        self.0.own_news.send_replace(news);
    }

    /// `replica` is late with an answer. In the background, this finds out whether another way is quicker.
    /// If so, the circuits to it move to that way.
    pub fn check_way_to(&self, replica: SocketAddr) {
        self.check(replica, Class::Urgent);
        self.check(replica, Class::Ordinary);
    }

    /// The same, if only an [urgent](crate::Stream::IS_URGENT) stream is known to be late.
    pub fn check_urgent_way_to(&self, replica: SocketAddr) {
        self.check(replica, Class::Urgent);
    }

    fn check(&self, replica: SocketAddr, class: Class) {
        if self.is_wanted() {
            *self.0.late_at.lock() = Some(Instant::now());
        }
        if self.is_in_use() && self.0.checking.lock().insert((replica, class)) {
            let this = self.clone();
            tokio::spawn(async move {
                match class {
                    Class::Urgent => this.check_urgent_way(replica).await,
                    _ => drop(this.race((replica, class), Aim::Probe, Field::Any).await),
                }
                this.0.checking.lock().remove(&(replica, class));
            });
        }
    }

    /// Whether a replica of a large cluster has been late within `time`. Other nodes may then be late too, for
    /// no fault of any link.
    pub fn has_seen_delay_within(&self, time: Duration) -> bool {
        self.0.late_at.lock().is_some_and(|at| at.elapsed() < time)
            || !self.0.checking.lock().is_empty()
    }

    /// How much longer than usual to wait for a replica. A new circuit costs it next to nothing, so that is no
    /// time at all unless the farm seems overloaded.
    pub(crate) fn slack(&self) -> Duration {
        SLACK_PER_PATIENCE * (self.ways().patience() - 1)
    }

    /// `replica` has called this node, perhaps because it has not heard from it. So it is alive, and has room for
    /// a connection should no relay reach it.
    pub fn note_call_from(&self, replica: SocketAddr) {
        if self.is_in_use() && self.may_reach(replica) {
            self.ways().invited.insert(replica, Instant::now());
            self.check_way_to(replica);
        }
    }

    /// Opens a circuit to `replica`.
    pub(crate) async fn connect(
        &self,
        replica: SocketAddr,
        class: Class,
    ) -> Result<Box<dyn Pipe>, NetError> {
        let open = async || {
            let (pass, nonce) = (self.pass(replica).await?, self.next_nonce());
            let aim = Aim::Traffic { claim: pass.claim.clone(), nonce };
            let (circuit, theirs) = self.race_patiently((replica, class), aim).await?;
            let keys = pass.keys([nonce, theirs]);
            self.keep_moving(&circuit, (replica, class), (theirs, keys[0]));
            pass.secure(&*self.0.prover, circuit, keys)
        };
        match open().await {
            // One of the two may have a new credential. If not, the handshake fails with the true reason.
            Err(NetError::Untrusted(_) | NetError::Revoked(_) | NetError::Expired(_)) => {
                self.0.passes.lock().retain(|&to, pass| to != replica || pass.peek().is_none());
                open().await
            }
            opened => opened,
        }
    }

    fn has_pass(&self, replica: SocketAddr) -> bool {
        self.0.passes.lock().get(&replica).is_some_and(|it| matches!(it.peek(), Some(Ok(_))))
    }

    /// The pass for `replica`. A task of its own fetches it, so that an impatient caller wastes no handshake.
    fn pass(&self, replica: SocketAddr) -> PendingPass {
        let mut passes = self.0.passes.lock();
        if let Some(pass) = passes.get(&replica).filter(|it| !matches!(it.peek(), Some(Err(_)))) {
            return pass.clone();
        }
        let this = self.clone();
        let fetch = async move {
            let (circuit, _) =
                this.race((replica, Class::Bulk), Aim::Handshake, Field::Any).await?;
            let pass = timeout(PASS_WITHIN, Pass::fetch(&*this.0.prover, circuit)).await;
            pass.unwrap_or(Err(NetError::Silent)).map(Arc::new)
        };
        let (answer, result) = oneshot::channel();
        let pass = result.map(|it| it.unwrap_or(Err(NetError::Closed))).boxed().shared();
        passes.insert(replica, pass.clone());
        drop(passes);
        // It is polled here too, so that its result can be peeked at.
        let task =
            futures::future::join(fetch.map(|it| answer.send(it)), pass.clone()).map(drop).boxed();
        self.0.network.transport.spawn(Lane::Bulk, Precedence::Node, task);
        pass
    }

    /// The trunk to the node at `to`, which may still be being dialled, or have just closed.
    fn trunk(&self, to: SocketAddr, class: Class) -> Arc<Trunk> {
        let mut trunks = self.0.trunks.lock();
        let is_spent = |it: &Trunk| it.closed_at().is_some_and(|at| at.elapsed() >= REDIAL_AFTER);
        if let Some(trunk) = trunks.get(&(to, class)).filter(|it| !is_spent(it)) {
            return trunk.clone();
        }
        let trunk = Arc::<Trunk>::default();
        trunks.insert((to, class), trunk.clone());
        drop(trunks);

        let (this, is_relays) = (self.clone(), self.0.is_relay.load(Relaxed));
        let precedence = if is_relays { Precedence::Node } else { Precedence::BusySession };
        let network = self.0.network.with_precedence(precedence);
        let on_news = move |news: &[u8]| this.0.home.get().into_iter().for_each(|it| it.1(news));
        let (this, purpose) = (self.clone(), Purpose::Trunk { class, is_relays });
        let task =
            trunk.clone().dial(network, (to, purpose), on_news, move || this.ways().is_crowded());
        let transport = &self.0.network.transport;
        // A hop between threads costs more than a frame does. So a trunk runs where most of its circuits do.
        match (class, self.0.home.get().filter(|_| !is_relays)) {
            (Class::Bulk, _) => transport.spawn(Lane::Bulk, precedence, task.boxed()),
            (_, Some((home, _))) => drop(home.spawn(task)),
            (_, None) => transport.spawn(Lane::Control, precedence, task.boxed()),
        }
        trunk
    }

    fn dialled(&self, to: SocketAddr, class: Class) -> Option<Arc<Trunk>> {
        self.0.trunks.lock().get(&(to, class)).cloned()
    }

    fn may_reach(&self, replica: SocketAddr) -> bool {
        self.0.replicas.lock().contains(&replica)
    }

    fn ways(&self) -> MutexGuard<'_, Ways> {
        self.0.ways.lock()
    }

    /// No two circuits of this node get the same, even across restarts.
    fn next_nonce(&self) -> u128 {
        u128::from(self.0.seed) << 64 | u128::from(self.0.nonce_count.fetch_add(1, Relaxed))
    }
}
