//! Making calls and opening streams, over a pool of one connection for each address and lane.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::Shared, stream::FuturesUnordered};
use kiln_upgrade::Message;
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    Call, Dialect, Lane, NetError, Pipe, Problems, Receiver, Sender, Stream, Transport,
    caller::Caller,
    dialect::MAX_PARTS,
    frame::{EncodedFrame, FrameKind},
    hello::{self, Purpose},
    links::Links,
    shared_bytes, stream,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A machine is out of reach if it answers none of this many probes, which are `PROBE_GAP` apart.
const PROBES: usize = 3;
const PROBE_GAP: Duration = Duration::from_millis(150);
/// Beyond this, each new connection closes one that is idle.
const POOLED_CONNECTIONS: usize = 512;

type Dial = Shared<oneshot::Receiver<Result<Arc<Caller>, NetError>>>;
type Pool = Mutex<BTreeMap<(SocketAddr, Lane), Pooled>>;

enum Pooled {
    Dialling(Dial),
    Open(Arc<Caller>),
}

impl Pooled {
    fn is_idle(&self) -> bool {
        matches!(self, Self::Open(caller) if caller.is_idle())
    }
}

/// Makes calls and opens streams to other nodes. Clones share their connections.
#[derive(Clone)]
pub struct Network {
    pub(crate) transport: Arc<dyn Transport>,
    pool: Arc<Pool>,
    epoch: Instant,
    problems: Problems,
    links: Arc<Links>,
}

impl Network {
    /// A network with no connections yet.
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self {
            transport,
            pool: Arc::default(),
            epoch: Instant::now(),
            problems: Problems::default(),
            links: Arc::default(),
        }
    }

    /// The same network with a pool of its own, for calls that must never wait behind others.
    pub fn with_own_connections(&self) -> Self {
        Self { pool: Arc::default(), ..self.clone() }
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
        let encode = |dialect: Dialect| {
            dialect.check_callee(C::SKEW)?;
            dialect.frame(FrameKind::Request, C::METHOD, (Message::up::<C>(C::METHOD), request))
        };
        let (dialect, reply) = self.send(to, C::LANE, encode).await?;
        let reply = dialect.read(Message::down::<C::Reply>(C::METHOD), reply, MAX_PARTS)?;
        Ok(shared_bytes::decode(&reply)?)
    }

    /// Sends the request that `encode` gives, once there is a connection for it.
    pub(crate) async fn send(
        &self,
        to: SocketAddr,
        lane: Lane,
        encode: impl FnOnce(Dialect) -> Result<EncodedFrame, NetError>,
    ) -> Result<(Dialect, Bytes), NetError> {
        let caller = match self.pooled(to, lane) {
            Pooled::Open(caller) => caller,
            Pooled::Dialling(dial) => dial.await.map_err(|_| NetError::Closed)??,
        };
        let reply = caller.call(encode(caller.dialect())?).await;
        if matches!(reply, Err(NetError::TooManyConnections)) {
            // The user's other processes may be waiting for these, and holding what this one needs.
            self.pool.lock().retain(|_, pooled| !pooled.is_idle());
            self.links.note_crowded_out();
        }
        Ok((caller.dialect(), reply?))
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
        self.pool.lock().contains_key(&(to, lane))
    }

    /// Whether a call to `to` would have to wait: its connection has gone silent, or is being opened.
    pub fn is_unresponsive(&self, to: SocketAddr, lane: Lane) -> bool {
        self.pool.lock().get(&(to, lane)).is_some_and(|pooled| match pooled {
            Pooled::Dialling(_) => true,
            Pooled::Open(caller) => caller.is_silent(),
        })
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
        let (answer, opened) = oneshot::channel();
        let transport = self.transport.clone();
        let task = async move {
            let dialled = dial(&*transport, to, Purpose::Stream { method: S::METHOD.into() }).await;
            match dialled.and_then(|it| it.1.check_callee(S::SKEW).map(|()| it)) {
                Ok((pipe, dialect)) => {
                    let (sender, receiver, drive) =
                        stream::new(pipe, dialect, stream::messages::<S>());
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
        let mut pool = self.pool.lock();
        match pool.get(&(to, lane)) {
            Some(Pooled::Open(caller)) if caller.is_healthy() => {
                return Pooled::Open(caller.clone());
            }
            // A dial that has ended and is still here was dropped by its runtime.
            Some(Pooled::Dialling(dial)) if dial.peek().is_none() => {
                return Pooled::Dialling(dial.clone());
            }
            _ => {}
        }
        if pool.len() >= POOLED_CONNECTIONS {
            pool.extract_if(.., |_, pooled| pooled.is_idle()).next();
        }
        let (answer, dial) = oneshot::channel();
        let dial = dial.shared();
        pool.insert((to, lane), Pooled::Dialling(dial.clone()));
        drop(pool);
        let task = connect(
            self.transport.clone(),
            Arc::downgrade(&self.pool),
            self.epoch,
            self.links.clone(),
            to,
            lane,
            answer,
        );
        self.transport.spawn(lane, task.boxed());
        Pooled::Dialling(dial)
    }
}

/// Dials a pooled connection, and drives it until it closes. This is a task of its own, so that
/// callers with short timeouts cannot keep a slow handshake from ever finishing.
async fn connect(
    transport: Arc<dyn Transport>,
    pool: Weak<Pool>,
    epoch: Instant,
    links: Arc<Links>,
    to: SocketAddr,
    lane: Lane,
    answer: oneshot::Sender<Result<Arc<Caller>, NetError>>,
) {
    let purpose = match lane {
        Lane::Control => Purpose::ControlCalls,
        Lane::Bulk => Purpose::BulkCalls,
    };
    let pipe = match dial(&*transport, to, purpose).await {
        Ok(pipe) => pipe,
        Err(error) => {
            if let Some(pool) = pool.upgrade() {
                pool.lock().remove(&(to, lane));
            }
            _ = answer.send(Err(error));
            return;
        }
    };
    let (caller, drive) = Caller::new(pipe, (to, lane), epoch, links);
    let caller = Arc::new(caller);
    if let Some(pool) = pool.upgrade() {
        pool.lock().insert((to, lane), Pooled::Open(caller.clone()));
    }
    let _ = answer.send(Ok(caller));
    drive.await;
    let Some(pool) = pool.upgrade() else { return };
    let mut pool = pool.lock();
    if matches!(pool.get(&(to, lane)), Some(Pooled::Open(caller)) if caller.is_closed()) {
        pool.remove(&(to, lane));
    }
}

async fn dial(
    transport: &dyn Transport,
    to: SocketAddr,
    purpose: Purpose,
) -> Result<(Box<dyn Pipe>, Dialect), NetError> {
    tracing::trace!(?purpose, %to, "dialling");
    let dial = async {
        let (mut pipe, dialect) = transport.negotiate(to).await?;
        hello::write(&mut pipe, dialect, &purpose).await?;
        // Calls are sent right after the hello, which saves a round trip, and their `Caller` reads
        // the server's answer.
        if let Purpose::Stream { .. } = purpose {
            hello::verdict(&mut pipe).await?;
        }
        Ok((pipe, dialect))
    };
    let timed_out = |_| NetError::Unreachable("the handshake timed out".into());
    timeout(DIAL_TIMEOUT, dial).await.map_err(timed_out)?
}
