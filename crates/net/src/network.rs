//! Making calls and opening streams, over a pool of one connection for each address and lane.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{FutureExt, future::Shared};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    Call, Lane, NetError, Pipe, Receiver, Sender, Stream, Transport,
    caller::Caller,
    frame::{Encoded, Kind},
    hello::{self, Purpose},
    stream,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// Beyond this, each new connection closes one that is idle.
const POOLED_CONNECTIONS: usize = 512;

type Dial = Shared<oneshot::Receiver<Result<Arc<Caller>, NetError>>>;
type Pool = Mutex<BTreeMap<(SocketAddr, Lane), Pooled>>;

enum Pooled {
    Dialling(Dial),
    Open(Arc<Caller>),
}

/// The way to other nodes. Clones share their connections.
#[derive(Clone)]
pub struct Network {
    transport: Arc<dyn Transport>,
    pool: Arc<Pool>,
    epoch: Instant,
}

impl Network {
    /// A network with no connections yet.
    pub fn new(transport: Arc<dyn Transport>) -> Self {
        Self { transport, pool: Arc::default(), epoch: Instant::now() }
    }

    /// Sends `request` once, and waits for as long as the peer shows signs of life. Dropping the
    /// future drops the peer's handler.
    pub async fn call<C: Call>(&self, to: SocketAddr, request: &C) -> Result<C::Reply, NetError> {
        let caller = match self.pooled(to, C::LANE) {
            Pooled::Open(caller) => caller,
            Pooled::Dialling(dial) => dial.await.map_err(|_| NetError::Closed)??,
        };
        let reply = caller.call(Encoded::new(Kind::Request, &(C::METHOD, request))?).await?;
        Ok(postcard::from_bytes(&reply)?)
    }

    /// Whether a call to `to` would find a connection open, or being opened.
    pub fn is_connected(&self, to: SocketAddr, lane: Lane) -> bool {
        self.pool.lock().contains_key(&(to, lane))
    }

    /// Opens a stream on a new connection.
    pub async fn open<S: Stream>(
        &self,
        to: SocketAddr,
    ) -> Result<(Sender<S::Up>, Receiver<S::Down>), NetError> {
        let (answer, opened) = oneshot::channel();
        let transport = self.transport.clone();
        let task = async move {
            match dial(&*transport, to, Purpose::Stream { method: S::METHOD.into() }).await {
                Ok(pipe) => {
                    let (sender, receiver, drive) = stream::new(pipe);
                    let _ = answer.send(Ok((sender, receiver)));
                    drive.await;
                }
                Err(error) => drop(answer.send(Err(error))),
            }
        };
        self.transport.spawn(Lane::Control, task.boxed());
        opened.await.map_err(|_| NetError::Closed)?
    }

    fn pooled(&self, to: SocketAddr, lane: Lane) -> Pooled {
        let mut pool = self.pool.lock();
        match pool.get(&(to, lane)) {
            Some(Pooled::Open(caller)) if caller.is_sound() => return Pooled::Open(caller.clone()),
            // A dial that has ended and is still here was dropped by its runtime.
            Some(Pooled::Dialling(dial)) if dial.peek().is_none() => {
                return Pooled::Dialling(dial.clone());
            }
            _ => {}
        }
        if pool.len() >= POOLED_CONNECTIONS {
            let is_idle = |pooled: &Pooled| matches!(pooled, Pooled::Open(open) if open.is_idle());
            pool.extract_if(.., |_, pooled| is_idle(pooled)).next();
        }
        let (answer, dial) = oneshot::channel();
        let dial = dial.shared();
        pool.insert((to, lane), Pooled::Dialling(dial.clone()));
        drop(pool);
        let task = connect(
            self.transport.clone(),
            Arc::downgrade(&self.pool),
            self.epoch,
            to,
            lane,
            answer,
        );
        self.transport.spawn(lane, task.boxed());
        Pooled::Dialling(dial)
    }
}

/// The whole life of a pooled connection. It is a task of its own, so that callers with short
/// timeouts cannot keep a slow handshake from ever finishing.
async fn connect(
    transport: Arc<dyn Transport>,
    pool: Weak<Pool>,
    epoch: Instant,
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
            pool.upgrade().map(|pool| pool.lock().remove(&(to, lane)));
            return drop(answer.send(Err(error)));
        }
    };
    let (caller, drive) = Caller::new(pipe, lane, epoch);
    let caller = Arc::new(caller);
    pool.upgrade().map(|pool| pool.lock().insert((to, lane), Pooled::Open(caller.clone())));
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
) -> Result<Box<dyn Pipe>, NetError> {
    let dial = async {
        let mut pipe = transport.connect(to).await?;
        hello::write(&mut pipe, &purpose).await?;
        // Calls go out behind the hello, which saves a round trip, and their `Caller` reads the verdict.
        if let Purpose::Stream { .. } = purpose {
            hello::verdict(&mut pipe).await?;
        }
        Ok(pipe)
    };
    let timed_out = |_| NetError::Unreachable("the handshake timed out".into());
    timeout(DIAL_TIMEOUT, dial).await.map_err(timed_out)?
}
