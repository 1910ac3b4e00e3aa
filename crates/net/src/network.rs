//! Making calls and opening streams, over a pool of one connection for each address and lane.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::Shared, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    Backlog, Call, Lane, NetError, Patience, Pipe, Precedence, Problems, Receiver, Relays, Sender,
    Stream, Transport,
    caller::Caller,
    express,
    frame::{EncodedFrame, FrameKind},
    hello::{self, Purpose},
    links::Links,
    relay::Class,
    shared_bytes, stream,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A machine is out of reach if it answers none of this many probes, which are `PROBE_GAP` apart.
const PROBES: usize = 3;
const PROBE_GAP: Duration = Duration::from_millis(150);
const CHECK_SILENT_EVERY: Duration = Duration::from_millis(50);
/// Beyond this, a new connection closes those that are idle.
const POOLED_CONNECTIONS: usize = 512;

type Dial = Shared<oneshot::Receiver<Result<Arc<Caller>, NetError>>>;
type Pool = Mutex<BTreeMap<PoolKey, Pooled>>;
type PoolKey = (SocketAddr, Lane, Route);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Route {
    Direct,
    /// Direct too, and between the two nodes' [`express`] threads.
    Express,
    Relayed,
}

enum Pooled {
    /// It keeps the connection that has gone silent, if any. A peer that is only slow will answer on
    /// that long before it finishes a new handshake.
    Dialling(Dial, Option<Arc<Caller>>),
    Open(Arc<Caller>),
}

impl Pooled {
    fn is_idle(&self) -> bool {
        matches!(self, Self::Open(caller) if caller.is_idle())
    }

    /// The connection that is open, however silent.
    fn caller(&self) -> Option<&Arc<Caller>> {
        match self {
            Self::Open(caller) => Some(caller),
            Self::Dialling(_, silent) => silent.as_ref(),
        }
    }

    async fn until_usable(self, slack: Duration) -> Result<Arc<Caller>, NetError> {
        let (dial, silent) = match self {
            Self::Open(caller) => return Ok(caller),
            Self::Dialling(dial, silent) => (dial, silent),
        };
        while let Some(caller) = silent.as_ref().filter(|it| !it.is_closed())
            && timeout(CHECK_SILENT_EVERY, dial.clone()).await.is_err()
        {
            if caller.is_healthy(slack) {
                return Ok(caller.clone());
            }
        }
        dial.await.map_err(|_| NetError::Closed)?
    }
}

/// Makes calls and opens streams to other nodes. Clones share their connections.
#[derive(Clone)]
pub struct Network {
    pub(crate) transport: Arc<dyn Transport>,
    pool: Arc<Pool>,
    epoch: Instant,
    problems: Problems,
    backlog: Backlog,
    links: Arc<Links>,
    precedence: Precedence,
    has_slack: bool,
    relays: Option<Relays>,
}

impl Network {
    /// A network with no connections yet.
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self {
            transport,
            pool: Arc::default(),
            epoch: Instant::now(),
            problems: Problems::default(),
            backlog: Backlog::default(),
            links: Arc::default(),
            precedence: Precedence::Node,
            has_slack: true,
            relays: None,
        }
    }

    /// The same network with a pool of its own, for calls that must never wait behind others.
    pub fn with_own_connections(&self) -> Self {
        Self { pool: Arc::default(), ..self.clone() }
    }

    /// The same network, whose new connections claim `precedence`. A person's claim only their own.
    pub fn with_precedence(&self, precedence: Precedence) -> Self {
        Self { precedence, ..self.clone() }
    }

    /// The same network, for calls and streams to replicas. They go through `relays` whenever those are in use.
    pub fn through(&self, relays: &Relays) -> Self {
        Self { relays: Some(relays.clone()), ..self.clone() }
    }

    fn relays(&self) -> Option<&Relays> {
        self.relays.as_ref().filter(|it| it.is_in_use())
    }

    fn key(&self, to: SocketAddr, lane: Lane) -> PoolKey {
        let route = match self.relays() {
            Some(_) => Route::Relayed,
            None if lane == Lane::Bulk && express::current().is_some() => Route::Express,
            None => Route::Direct,
        };
        (to, lane, route)
    }

    /// Closes the pooled connections that are idle, go through no relay, and lead to a peer that `is_unwanted`.
    pub(crate) fn close_idle(&self, is_unwanted: impl Fn(SocketAddr, Lane) -> bool) {
        let mut pool = self.pool.lock();
        pool.retain(|&(to, lane, route), it| {
            route == Route::Relayed || !is_unwanted(to, lane) || !it.is_idle()
        });
    }

    /// Closes the connection for control calls to `node`, unless a call is using it.
    pub fn hang_up_on(&self, node: SocketAddr) {
        self.close_idle(|to, lane| to == node && lane == Lane::Control);
    }

    /// Waits this much longer for a silent peer before dialling it again, except for Raft. A peer that
    /// is silent to one node of a large cluster is probably late with all, and would get later if they
    /// all dialled.
    pub fn set_slack(&self, slack: Duration) {
        *self.links.slack.lock() = slack;
    }

    /// What [`Self::set_slack`] has set, if it applies to this network.
    pub fn slack(&self) -> Duration {
        if self.has_slack && self.precedence != Precedence::Replica {
            self.relays().map_or_else(|| *self.links.slack.lock(), Relays::slack)
        } else {
            Duration::ZERO
        }
    }

    /// The same network, for calls that must get through as soon as a link that was cut is back.
    pub fn without_slack(&self) -> Self {
        Self { has_slack: false, ..self.clone() }
    }

    /// How far this process is behind with what others send it. See
    /// [`Listener::with_backlog`](crate::Listener::with_backlog).
    pub fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// Whether `node` has just said that it is too busy to let a connection in. It is then alive and
    /// in reach, and another try or another way would only add to its load.
    pub fn is_busy(&self, node: SocketAddr) -> bool {
        self.transport.is_busy(node)
    }

    /// What is wrong in this process. The list is kept here because all of a node's parts share
    /// its network.
    pub fn problems(&self) -> &Problems {
        &self.problems
    }

    /// Sends `request` once, and waits for as long as the peer shows signs of life. Dropping the
    /// future drops the peer's handler.
    pub async fn call<C: Call>(&self, to: SocketAddr, request: &C) -> Result<C::Reply, NetError> {
        tracing::trace!(method = C::METHOD, %to, "calling");
        let request = EncodedFrame::new(FrameKind::Request, &(C::METHOD, request))?;
        let reply = self.send(to, C::LANE, request).await?;
        Ok(shared_bytes::decode(&reply)?)
    }

    /// Sends `request`, once there is a connection for it.
    pub(crate) async fn send(
        &self,
        to: SocketAddr,
        lane: Lane,
        request: EncodedFrame,
    ) -> Result<Bytes, NetError> {
        let caller = self.pooled(to, lane).until_usable(self.slack()).await;
        if caller.as_ref().is_err_and(NetError::is_for_lack_of_descriptors) {
            self.pool.lock().retain(|_, pooled| !pooled.is_idle());
        }
        let reply = caller?.call(request).await;
        if matches!(reply, Err(NetError::TooManyConnections)) {
            // The user's other processes may be waiting for these, and holding what this one needs.
            self.pool.lock().retain(|_, pooled| !pooled.is_idle());
            self.links.note_crowded_out();
        }
        reply
    }

    /// Whether a node has just refused a connection, because it has too many.
    pub fn is_crowded_out(&self) -> bool {
        self.links.is_crowded_out()
    }

    /// Whether bulk data is moving to or from `peer`, and more is waiting. A call to it may then be
    /// slow only because it queues behind that.
    pub fn is_backlogged(&self, peer: SocketAddr) -> bool {
        self.links.is_backlogged(peer)
    }

    /// Whether that is so of another peer too, which points to this side's link as the bottleneck.
    pub fn is_congested(&self, peer: SocketAddr) -> bool {
        self.is_backlogged(peer) && self.links.backlog_count() > 1
    }

    /// Whether a call to `to` would find a connection open, or being opened.
    pub fn is_connected(&self, to: SocketAddr, lane: Lane) -> bool {
        self.pool.lock().contains_key(&self.key(to, lane))
    }

    /// Whether a call to `to` would have to wait: its connection has gone silent, or is being opened.
    /// See also [`Self::is_busy`].
    pub fn is_unresponsive(&self, to: SocketAddr, lane: Lane) -> bool {
        let pool = self.pool.lock();
        pool.get(&self.key(to, lane)).is_some_and(|it| it.caller().is_none_or(|it| it.is_silent()))
    }

    /// Whether the machine at `to` is cut off or has lost power, which takes about half a second to
    /// find out. A machine whose node is merely busy, paused or dead answers in one round trip, and
    /// is in reach.
    pub async fn is_out_of_reach(&self, to: SocketAddr) -> bool {
        let mut probes = FuturesUnordered::new();
        for _ in 0..PROBES {
            probes.push(self.transport.probe_machine(to));
            if timeout(PROBE_GAP, probes.next()).await.is_ok() {
                return false;
            }
        }
        true
    }

    /// Opens a stream on a new connection, which is driven on the caller's runtime.
    pub async fn open<S: Stream>(
        &self,
        to: SocketAddr,
    ) -> Result<(Sender<S::Up>, Receiver<S::Down>), NetError> {
        let (mut answer, opened) = oneshot::channel();
        let dialler = self.dialler();
        let task = async move {
            let purpose = Purpose::Stream { method: S::METHOD.into() };
            let class = if S::IS_URGENT { Class::Urgent } else { Class::Ordinary };
            // One that nobody awaits any more must give up its place in the node's line.
            let dialled = tokio::select! {
                biased;
                dialled = dialler.dial(to, purpose, class) => dialled,
                () = answer.closed() => return,
            };
            match dialled {
                Ok((pipe, is_circuit)) => {
                    let (sender, receiver, drive) = stream::new(pipe, is_circuit);
                    let _ = answer.send(Ok((sender, receiver)));
                    drive.await;
                }
                Err(error) => drop(answer.send(Err(error))),
            }
        };
        tokio::spawn(task);
        opened.await.map_err(|_| NetError::Closed)?
    }

    fn pooled(&self, to: SocketAddr, lane: Lane) -> Pooled {
        let (key, mut pool) = (self.key(to, lane), self.pool.lock());
        let open = pool.get(&key).and_then(Pooled::caller).filter(|it| !it.is_closed());
        let silent = match (open.cloned(), pool.get(&key)) {
            (Some(caller), _) if caller.is_healthy(self.slack()) => return Pooled::Open(caller),
            // A dial that has ended and is still here was dropped by its runtime.
            (silent, Some(Pooled::Dialling(dial, _))) if dial.peek().is_none() => {
                return Pooled::Dialling(dial.clone(), silent);
            }
            (silent, _) => silent,
        };
        let room = POOLED_CONNECTIONS.min(self.transport.room_for_pool());
        let excess = (pool.len() + 1).saturating_sub(room);
        pool.extract_if(.., |_, pooled| pooled.is_idle()).take(excess).for_each(drop);
        let (answer, dial) = oneshot::channel();
        let dial = dial.shared();
        pool.insert(key, Pooled::Dialling(dial.clone(), silent.clone()));
        drop(pool);
        let express = express::current().filter(|_| key.2 == Route::Express);
        let precedence = express.map_or(self.precedence, |_| Precedence::Express);
        let dialler = self.dialler().with_precedence(precedence);
        let task = connect(dialler, Arc::downgrade(&self.pool), key, answer).boxed();
        match express {
            Some(express) => drop(express.spawn(task)),
            None => self.transport.spawn(lane, precedence, task),
        }
        Pooled::Dialling(dial, silent)
    }

    /// A copy for a task that must not keep this pool's connections open.
    fn dialler(&self) -> Self {
        self.with_own_connections()
    }

    /// Also says whether the pipe is a circuit. Its far end has accepted that already, so a stream does not wait
    /// for the answer to its hello, which saves a round trip in each failover.
    async fn dial(
        &self,
        to: SocketAddr,
        purpose: Purpose,
        class: Class,
    ) -> Result<(Box<dyn Pipe>, bool), NetError> {
        let Some(relays) = self.relays() else {
            return Ok((self.dial_directly(to, purpose).await?, false));
        };
        // It is boxed, to keep every connection's task small.
        let (connect, began) = (Box::pin(relays.connect(to, class)), Instant::now());
        // The slack may grow meanwhile.
        let may_be_busy = || began.elapsed() < relays.slack() || relays.is_in_reach(to);
        Ok((self.greet(to, purpose, false, connect, may_be_busy).await?, true))
    }

    pub(crate) async fn dial_directly(
        &self,
        to: SocketAddr,
        purpose: Purpose,
    ) -> Result<Box<dyn Pipe>, NetError> {
        self.dial_waiting_while(to, purpose, || false).await
    }

    /// The same, but the handshake does not time out while the peer `may_be_busy`.
    pub(crate) async fn dial_waiting_while(
        &self,
        to: SocketAddr,
        purpose: Purpose,
        may_be_busy: impl Fn() -> bool,
    ) -> Result<Box<dyn Pipe>, NetError> {
        // Calls are sent right after the hello, which saves a round trip, and their `Caller` reads
        // the server's answer.
        let reads_verdict = matches!(purpose, Purpose::Stream { .. } | Purpose::Trunk { .. });
        let connect = self.transport.connect_as(to, self.precedence);
        self.greet(to, purpose, reads_verdict, connect, may_be_busy).await
    }

    async fn greet(
        &self,
        to: SocketAddr,
        purpose: Purpose,
        reads_verdict: bool,
        connect: impl Future<Output = Result<Box<dyn Pipe>, NetError>>,
        may_be_busy: impl Fn() -> bool,
    ) -> Result<Box<dyn Pipe>, NetError> {
        tracing::trace!(?purpose, %to, "dialling");
        let dial = async {
            let mut pipe = connect.await?;
            hello::write(&mut pipe, &purpose).await?;
            if reads_verdict {
                hello::verdict(&mut pipe).await?;
            }
            Ok(pipe)
        };
        // Giving up would send the same again, to the back of the same queue.
        let is_busy = || self.is_busy(to) || may_be_busy();
        let dialled = Patience::within(DIAL_TIMEOUT + self.slack(), is_busy, dial).await;
        dialled.ok_or_else(|| NetError::Unreachable("the handshake timed out".into()))?
    }
}

/// Dials a pooled connection, and drives it until it closes. This is a task of its own, so that
/// callers with short timeouts cannot keep a slow handshake from ever finishing.
async fn connect(
    dialler: Network,
    pool: Weak<Pool>,
    key @ (to, lane, _): PoolKey,
    answer: oneshot::Sender<Result<Arc<Caller>, NetError>>,
) {
    let (purpose, class) = match lane {
        Lane::Control => (Purpose::ControlCalls, Class::Ordinary),
        Lane::Bulk => (Purpose::BulkCalls, Class::Bulk),
    };
    let pipe = match dialler.dial(to, purpose, class).await {
        Ok((pipe, _)) => pipe,
        Err(error) => {
            // Later calls wait for this dial, so the peer's whole cluster does not try again at once.
            if error == NetError::Overloaded {
                sleep(dialler.slack() / 8).await;
            }
            if let Some(pool) = pool.upgrade() {
                let mut pool = pool.lock();
                let silent = pool.remove(&key).and_then(|it| it.caller().cloned());
                let open = silent.filter(|it| !it.is_closed());
                pool.extend(open.map(|it| (key, Pooled::Open(it))));
            }
            _ = answer.send(Err(error));
            return;
        }
    };
    let (caller, drive) = Caller::new(pipe, (to, lane), dialler.epoch, dialler.links);
    let caller = Arc::new(caller);
    if let Some(pool) = pool.upgrade() {
        pool.lock().insert(key, Pooled::Open(caller.clone()));
    }
    let _ = answer.send(Ok(caller));
    drive.await;
    let Some(pool) = pool.upgrade() else { return };
    let mut pool = pool.lock();
    if matches!(pool.get(&key), Some(Pooled::Open(caller)) if caller.is_closed()) {
        pool.remove(&key);
    }
}
