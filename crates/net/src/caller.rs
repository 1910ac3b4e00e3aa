//! The client end of a connection that carries calls, and its detection of a silent peer.
//!
//! After a partition TCP may wait many seconds before it retransmits. So when an expected reply
//! does not come, the connection is first pinged, then another is dialled for new calls, and then
//! it is closed. Silence is counted in ticks, not read from a clock, so that a stall of this process is
//! not blamed on the peer.

use std::{collections::BTreeMap, future::pending, net::SocketAddr, sync::Arc, time::Duration};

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
    frame::{EncodedFrame, FrameKind, FrameReader, IN_FLIGHT_BYTES, call_cost_bytes},
    hello,
    links::Links,
    outbox::Outbox,
    self_wakes::absorb_self_wakes,
};

pub(crate) const TICK: Duration = Duration::from_millis(250);
/// Long enough that one build's connections are still there for the next.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const PING_TICKS: u32 = 2;
const SUSPECT_TICKS: u32 = 5;
const DEAD_CONTROL_TICKS: u32 = 20;
const DEAD_BULK_TICKS: u32 = 40;

/// A handle to a connection. The connection closes when the pool and the last call have dropped it.
pub(crate) struct Caller(Arc<Connection>);

struct Connection {
    peer: SocketAddr,
    links: Arc<Links>,
    lane: Lane,
    epoch: Instant,
    outbox: Outbox,
    budget_bytes: Semaphore,
    state: Mutex<CallerState>,
    used: Notify,
    /// Notified when the last pending call has had its reply.
    answered: Notify,
    closed: CancellationToken,
}

#[derive(Default)]
struct CallerState {
    next_id: u64,
    waiting: BTreeMap<u64, oneshot::Sender<Result<Bytes, NetError>>>,
    /// A request has gone out since anything last came in, though its caller may have hung up.
    has_unanswered_request: bool,
    /// Part of a reply has come in.
    is_mid_frame: bool,
    silent_ticks: u32,
    close_reason: Option<NetError>,
}

impl Caller {
    /// Returns the caller, and the future that drives the connection until it closes. Connections
    /// with the same `epoch` tick together, so that their process wakes once for all of them.
    pub fn new(
        pipe: Box<dyn Pipe>,
        (peer, lane): (SocketAddr, Lane),
        epoch: Instant,
        links: Arc<Links>,
    ) -> (Self, impl Future<Output = ()>) {
        let connection = Arc::new(Connection {
            peer,
            links,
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
        let guard = connection.closed.clone().drop_guard();
        (Self(connection.clone()), async move {
            // The calls that have waited for it queue their requests, which then leave with its hello.
            tokio::task::yield_now().await;
            absorb_self_wakes(connection.drive(pipe)).await;
            drop(guard);
        })
    }

    pub fn is_closed(&self) -> bool {
        self.0.closed.is_cancelled()
    }

    pub fn is_healthy(&self, slack: Duration) -> bool {
        !self.is_closed() && self.0.state.lock().silent_ticks < SUSPECT_TICKS + ticks_in(slack)
    }

    /// Whether it has been pinged, and a tick has passed with no answer.
    pub fn is_silent(&self) -> bool {
        self.0.state.lock().silent_ticks > PING_TICKS
    }

    pub fn is_idle(&self) -> bool {
        self.0.state.lock().waiting.is_empty()
    }

    pub async fn call(&self, request: EncodedFrame) -> Result<Bytes, NetError> {
        tokio::select! {
            biased;
            reply = self.0.call(request) => reply,
            () = self.0.closed.cancelled() => {
                Err(self.0.state.lock().close_reason.clone().unwrap_or(NetError::Closed))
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
struct PendingCall<'a> {
    connection: &'a Connection,
    id: u64,
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        if self.connection.state.lock().waiting.remove(&self.id).is_some() {
            self.connection.outbox.push(EncodedFrame::empty(FrameKind::HangUp).with_id(self.id));
        }
    }
}

impl Connection {
    async fn call(&self, request: EncodedFrame) -> Result<Bytes, NetError> {
        let cost_bytes = call_cost_bytes(self.lane, request.body_bytes()) as u32;
        let _permit = self.budget_bytes.acquire_many(cost_bytes).await;
        self.outbox.room().await;
        let (answer, reply) = oneshot::channel();
        let waiting = {
            let mut state = self.state.lock();
            state.next_id += 1;
            state.has_unanswered_request = true;
            let id = state.next_id;
            state.waiting.insert(id, answer);
            PendingCall { connection: self, id }
        };
        self.outbox.push(request.with_id(waiting.id));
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
            // A TLS error after the hello is not a refusal of the credential, so it is reported as
            // a plain close.
            _ = self.read(FrameReader::new(reader)).await;
            None
        };
        let close_reason = tokio::select! {
            biased;
            () = self.closed.cancelled() => None,
            close_reason = write => close_reason,
            close_reason = read => close_reason,
            close_reason = self.watch() => close_reason.err(),
        };
        self.state.lock().close_reason = close_reason;
    }

    async fn read(&self, mut reader: FrameReader<impl AsyncRead + Unpin>) -> Result<(), NetError> {
        loop {
            let frame = reader.advance().await?;
            let mut state = self.state.lock();
            (state.has_unanswered_request, state.silent_ticks) = (false, 0);
            state.is_mid_frame = frame.is_none();
            let Some(frame) = frame else { continue };
            let reply = match frame.kind {
                FrameKind::Pong => continue,
                FrameKind::Reply => Ok(frame.body),
                FrameKind::Error => Err(postcard::from_bytes(&frame.body)?),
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
            // The timer is cancelled as soon as no reply is expected, since it would wake the
            // process for nothing.
            while self.expects_traffic() {
                let ticks = self.epoch.elapsed().div_duration_f64(TICK).round() + 1.0;
                let next_tick = self.epoch + TICK.mul_f64(ticks);
                if timeout_at(next_tick, self.answered.notified()).await.is_err()
                    && self.expects_traffic()
                {
                    self.tick()?;
                }
            }
        }
        Ok(())
    }

    fn expects_traffic(&self) -> bool {
        let state = self.state.lock();
        state.has_unanswered_request || !state.waiting.is_empty()
    }

    fn tick(&self) -> Result<(), NetError> {
        let mut state = self.state.lock();
        // A peer that is reading a long request sends keepalives, so it is not silent.
        let has_backlog = state.is_mid_frame || self.outbox.backlog_bytes() > 0;
        if self.lane == Lane::Bulk && has_backlog && state.silent_ticks < SUSPECT_TICKS {
            self.links.note_backlog(self.peer);
        }
        state.silent_ticks += 1;
        if state.silent_ticks == PING_TICKS {
            state.has_unanswered_request = true;
            self.outbox.push(EncodedFrame::empty(FrameKind::Ping));
        }
        let dead_ticks = match self.lane {
            Lane::Control => DEAD_CONTROL_TICKS + ticks_in(*self.links.slack.lock()),
            // Another holder can usually serve a bulk call, so it should not wait.
            Lane::Bulk => DEAD_BULK_TICKS,
        };
        if state.silent_ticks < dead_ticks { Ok(()) } else { Err(NetError::Silent) }
    }
}

fn ticks_in(time: Duration) -> u32 {
    time.div_duration_f64(TICK) as u32
}
