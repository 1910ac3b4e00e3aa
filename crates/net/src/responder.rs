//! The server end of a connection that carries calls.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, time::Duration};

use futures::FutureExt;
use tokio::{
    io::AsyncRead,
    sync::OwnedSemaphorePermit,
    task::{AbortHandle, JoinSet},
    time::{Instant, timeout},
};

use crate::{
    Lane, NetError, Pipe, Router,
    allowance::Allowance,
    caller::{IDLE_TIMEOUT, TICK},
    frame::{EncodedFrame, Frame, FrameKind, FrameReader, IN_FLIGHT_BYTES, call_cost_bytes},
    outbox::Outbox,
    router::Visitor,
    self_wakes::absorb_self_wakes,
};

pub(crate) async fn serve(
    router: &Router,
    pipe: Box<dyn Pipe>,
    visitor: Visitor,
    lane: Lane,
    allowance: Option<Allowance>,
) {
    let (reader, writer) = tokio::io::split(pipe);
    let outbox = Outbox::default();
    let responder = Responder {
        router,
        outbox: &outbox,
        visitor,
        lane,
        tasks: JoinSet::new(),
        calls: BTreeMap::new(),
        in_flight_bytes: 0,
        keepalive_sent_at: Instant::now(),
        allowance,
        answered_at: Instant::now(),
    };
    let close_reason = absorb_self_wakes(async {
        tokio::select! {
            biased;
            close_reason = responder.run(FrameReader::new(reader)) => close_reason,
            close_reason = outbox.write_to(writer) => close_reason,
        }
    })
    .await;
    tracing::trace!(?close_reason, "a connection ended");
}

struct Responder<'a> {
    router: &'a Router,
    outbox: &'a Outbox,
    visitor: Visitor,
    lane: Lane,
    tasks: JoinSet<(u64, Result<EncodedFrame, NetError>)>,
    calls: BTreeMap<u64, RunningCall>,
    in_flight_bytes: usize,
    keepalive_sent_at: Instant,
    /// The per-user limits. Nodes' and operators' connections have none.
    allowance: Option<Allowance>,
    answered_at: Instant,
}

struct RunningCall {
    task: AbortHandle,
    cost_bytes: usize,
    /// The call's part of its user's budget of bytes.
    permit: Option<OwnedSemaphorePermit>,
}

impl Responder<'_> {
    async fn run(
        mut self,
        mut reader: FrameReader<impl AsyncRead + Unpin>,
    ) -> Result<(), NetError> {
        let outbox = self.outbox;
        loop {
            let is_idle = self.calls.is_empty();
            let crowd = self.visitor.crowd.as_ref().filter(|_| is_idle);
            let unwanted = async {
                crowd?.until_wanted(|| outbox.backlog_bytes() == 0).await;
                Some(())
            };
            let next = async {
                // A peer that does not read its replies gets to make no more calls.
                outbox.room().await;
                if let Some(allowance) = &mut self.allowance {
                    let idle_since = self.calls.is_empty().then_some(self.answered_at);
                    return metered(&mut reader, allowance, self.lane, idle_since).await;
                }
                // A live caller pings while it waits, and closes the connection when it is idle.
                timeout(2 * IDLE_TIMEOUT, reader.advance()).await.map_err(|_| NetError::Silent)?
            };
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => {
                    if let Ok((id, reply)) = ended && let Some(call) = self.forget(id) {
                        self.reply(id, reply)?;
                        if let Some(permit) = call.permit {
                            outbox.hold(permit);
                        }
                    }
                }
                frame = next => match frame? {
                    Some(frame) => self.receive(frame)?,
                    None => self.send_keepalive(),
                },
                Some(()) = unwanted => return Err(NetError::TooManyConnections),
            }
        }
    }

    fn receive(&mut self, frame: Frame) -> Result<(), NetError> {
        let permit = self.allowance.as_mut().and_then(Allowance::take_permit);
        match frame.kind {
            FrameKind::Request if !self.calls.contains_key(&frame.id) => {
                let began = Instant::now();
                let started = self.start(&frame, permit);
                if let Some(allowance) = &self.allowance {
                    allowance.charge_decoding(self.lane, frame.body.len(), began.elapsed());
                }
                if let Err(error) = started {
                    self.reply(frame.id, Err(error))?;
                }
            }
            FrameKind::HangUp => {
                if let Some(call) = self.forget(frame.id) {
                    call.task.abort();
                }
            }
            FrameKind::Ping => self.outbox.push(EncodedFrame::empty(FrameKind::Pong)),
            kind => return Err(NetError::Malformed(format!("unexpected {kind:?}"))),
        }
        Ok(())
    }

    fn start(
        &mut self,
        &Frame { id, ref body, .. }: &Frame,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Result<(), NetError> {
        let cost_bytes = call_cost_bytes(self.lane, body.len());
        if self.in_flight_bytes + cost_bytes > IN_FLIGHT_BYTES {
            return Err(NetError::Overloaded);
        }
        let answer = AssertUnwindSafe(self.router.answer(&self.visitor, self.lane, body)?);
        let task =
            answer.catch_unwind().map(move |reply| (id, reply.unwrap_or(Err(NetError::Closed))));
        self.calls.insert(id, RunningCall { task: self.tasks.spawn(task), cost_bytes, permit });
        self.in_flight_bytes += cost_bytes;
        Ok(())
    }

    fn forget(&mut self, id: u64) -> Option<RunningCall> {
        let call = self.calls.remove(&id)?;
        self.in_flight_bytes -= call.cost_bytes;
        Some(call)
    }

    fn reply(&mut self, id: u64, reply: Result<EncodedFrame, NetError>) -> Result<(), NetError> {
        let mut reply = reply.or_else(|error| EncodedFrame::new(FrameKind::Error, &error))?;
        let mut permit = None;
        if let Some(allowance) = &self.allowance {
            match allowance.charge_reply(self.lane, reply.body_bytes()) {
                Ok(taken) => permit = taken,
                // Dropping the reply is safe, because every call is idempotent and its caller will
                // retry.
                Err(error) => reply = EncodedFrame::new(FrameKind::Error, &error)?,
            }
            self.answered_at = Instant::now();
        }
        self.outbox.push(reply.with_id(id));
        if let Some(permit) = permit {
            self.outbox.hold(permit);
        }
        Ok(())
    }

    /// Sends a pong without being asked. On a slow link, the peer's ping may be stuck behind a
    /// large request.
    fn send_keepalive(&mut self) {
        if self.keepalive_sent_at.elapsed() >= TICK {
            self.keepalive_sent_at = Instant::now();
            self.outbox.push(EncodedFrame::empty(FrameKind::Pong));
        }
    }
}

/// Reads the next frame once `allowance` admits it. While it waits, it returns `None` at each tick,
/// so that the peer is sent keepalives.
async fn metered(
    reader: &mut FrameReader<impl AsyncRead + Unpin>,
    allowance: &mut Allowance,
    lane: Lane,
    idle_since: Option<Instant>,
) -> Result<Option<Frame>, NetError> {
    let left = allowance.idle.checked_sub(idle_since.map_or(Duration::ZERO, |at| at.elapsed()));
    let left = left.ok_or(NetError::Silent)?;
    let body_bytes = timeout(left, reader.next_body_bytes()).await.or(Err(NetError::Silent))??;
    let Ok(admitted) = timeout(TICK, allowance.admit(lane, body_bytes)).await else {
        return Ok(None);
    };
    admitted?;
    timeout(left, reader.advance()).await.or(Err(NetError::Silent))?
}
