//! The dialling end of a connection that carries calls, and the watch that it keeps for silence.
//!
//! After a partition TCP may wait many seconds before it next retransmits. So a connection that
//! owes an answer and gives none is first pinged, then passed over for new calls, then closed.
//! Silence is counted in ticks, not read off a clock, so that a stall on this side accuses nobody.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::AsyncRead,
    sync::{Notify, Semaphore, oneshot},
    time::{Instant, timeout, timeout_at},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Lane, NetError, Pipe,
    frame::{Encoded, FrameReader, IN_FLIGHT_BYTES, Kind, call_cost_bytes},
    hello,
    outbox::Outbox,
};

pub(crate) const TICK: Duration = Duration::from_millis(250);
/// Long enough that one build's connections are still there for the next.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const PING_TICKS: u32 = 2;
const SUSPECT_TICKS: u32 = 5;
const DEAD_CONTROL_TICKS: u32 = 20;
const DEAD_BULK_TICKS: u32 = 40;

/// Closes the connection when the pool and the last call have let go of it.
pub(crate) struct Caller(Arc<Link>);

struct Link {
    lane: Lane,
    epoch: Instant,
    outbox: Outbox,
    budget_bytes: Semaphore,
    state: Mutex<State>,
    used: Notify,
    /// The last call that was waiting has had its reply.
    answered: Notify,
    closed: CancellationToken,
}

#[derive(Default)]
struct State {
    next_id: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Result<Bytes, NetError>>>,
    /// A request has gone out since anything last came in, though its caller may have hung up.
    unheard: bool,
    silent_ticks: u32,
    ending: Option<NetError>,
}

impl Caller {
    /// Also returns the future that drives the connection until it closes.
    /// Connections with the same `epoch` tick together, so that their process wakes once for all.
    pub fn new(
        pipe: Box<dyn Pipe>,
        lane: Lane,
        epoch: Instant,
    ) -> (Self, impl Future<Output = ()>) {
        let link = Arc::new(Link {
            lane,
            epoch,
            outbox: Outbox::default(),
            budget_bytes: Semaphore::new(IN_FLIGHT_BYTES),
            state: Mutex::default(),
            used: Notify::new(),
            answered: Notify::new(),
            closed: CancellationToken::new(),
        });
        // The guard also fires if the runtime drops the future.
        let guard = link.closed.clone().drop_guard();
        (Self(link.clone()), async move {
            link.drive(pipe).await;
            drop(guard);
        })
    }

    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }

    pub fn is_sound(&self) -> bool {
        !self.is_closed() && self.0.state.lock().silent_ticks < SUSPECT_TICKS
    }

    pub fn is_idle(&self) -> bool {
        self.0.state.lock().waiting.is_empty()
    }

    pub async fn call(&self, request: Encoded) -> Result<Bytes, NetError> {
        tokio::select! {
            biased;
            reply = self.0.call(request) => reply,
            () = self.0.closed.cancelled() => {
                Err(self.0.state.lock().ending.clone().unwrap_or(NetError::Closed))
            }
        }
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.0.closed.cancel();
    }
}

/// Tells the peer if a call is dropped before its reply.
struct Waiting<'a>(&'a Link, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if self.0.state.lock().waiting.remove(&self.1).is_some() {
            self.0.outbox.push(Encoded::empty(Kind::HangUp).with_id(self.1));
        }
    }
}

impl Link {
    async fn call(&self, request: Encoded) -> Result<Bytes, NetError> {
        let cost_bytes = call_cost_bytes(self.lane, request.body_bytes()) as u32;
        let _permit = self.budget_bytes.acquire_many(cost_bytes).await;
        self.outbox.room().await;
        let (answer, reply) = oneshot::channel();
        let waiting = {
            let mut state = self.state.lock();
            state.next_id += 1;
            state.unheard = true;
            let id = state.next_id;
            state.waiting.insert(id, answer);
            Waiting(self, id)
        };
        self.outbox.push(request.with_id(waiting.1));
        self.used.notify_one();
        reply.await.unwrap_or(Err(NetError::Closed))
    }

    async fn drive(&self, pipe: Box<dyn Pipe>) {
        let (mut reader, writer) = tokio::io::split(pipe);
        let write = async {
            match self.outbox.write_to(writer).await {
                Err(NetError::Silent) => Some(NetError::Silent),
                // The listener may have hung up with a refusal, which is still to be read.
                _ => pending().await,
            }
        };
        let read = async {
            if let Err(refusal) = hello::verdict(&mut reader).await {
                return Some(refusal);
            }
            // A broken record in mid-connection says nothing about credentials.
            _ = self.read(FrameReader::new(reader)).await;
            None
        };
        let ending = tokio::select! {
            biased;
            () = self.closed.cancelled() => None,
            ending = write => ending,
            ending = read => ending,
            ending = self.watch() => ending.err(),
        };
        self.state.lock().ending = ending;
    }

    async fn read(&self, mut reader: FrameReader<impl AsyncRead + Unpin>) -> Result<(), NetError> {
        loop {
            let frame = reader.advance().await?;
            let mut state = self.state.lock();
            (state.unheard, state.silent_ticks) = (false, 0);
            let Some(frame) = frame else { continue };
            let reply = match frame.kind {
                Kind::Pong => continue,
                Kind::Reply => Ok(frame.body),
                Kind::Error => Err(postcard::from_bytes(&frame.body)?),
                kind => return Err(NetError::Malformed(format!("unexpected {kind:?}"))),
            };
            if let Some(answer) = state.waiting.remove(&frame.id) {
                let _ = answer.send(reply);
            }
            if state.waiting.is_empty() {
                self.answered.notify_waiters();
            }
        }
    }

    /// Returns when the connection has been idle, or silent, for too long.
    async fn watch(&self) -> Result<(), NetError> {
        while timeout(IDLE_TIMEOUT, self.used.notified()).await.is_ok() {
            // A tick is called off once it is not needed, since it would wake the process.
            while self.is_owed() {
                let ticks = self.epoch.elapsed().div_duration_f64(TICK).round() + 1.0;
                let next_tick = self.epoch + TICK.mul_f64(ticks);
                if timeout_at(next_tick, self.answered.notified()).await.is_err() && self.is_owed()
                {
                    self.tick()?;
                }
            }
        }
        Ok(())
    }

    fn is_owed(&self) -> bool {
        let state = self.state.lock();
        state.unheard || !state.waiting.is_empty()
    }

    fn tick(&self) -> Result<(), NetError> {
        let mut state = self.state.lock();
        state.silent_ticks += 1;
        if state.silent_ticks == PING_TICKS {
            state.unheard = true;
            self.outbox.push(Encoded::empty(Kind::Ping));
        }
        match (self.lane, state.silent_ticks) {
            (Lane::Control, DEAD_CONTROL_TICKS..) | (Lane::Bulk, DEAD_BULK_TICKS..) => {
                Err(NetError::Silent)
            }
            _ => Ok(()),
        }
    }
}
