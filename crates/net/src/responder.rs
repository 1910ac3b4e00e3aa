//! The listening end of a connection that carries calls.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, sync::Arc, time::Duration};

use futures::FutureExt;
use tokio::{
    io::AsyncRead,
    sync::OwnedSemaphorePermit,
    task::{AbortHandle, JoinSet},
    time::{Instant, timeout},
};

use crate::{
    Lane, NetError, Peer, Pipe, Router,
    allowance::Allowance,
    caller::{IDLE_TIMEOUT, TICK},
    frame::{Encoded, Frame, FrameReader, IN_FLIGHT_BYTES, Kind, call_cost_bytes},
    outbox::Outbox,
};

pub(crate) async fn serve(
    router: &Router,
    pipe: Box<dyn Pipe>,
    peer: Arc<Peer>,
    lane: Lane,
    allowance: Option<Allowance>,
) {
    let (reader, writer) = tokio::io::split(pipe);
    let outbox = Outbox::default();
    let responder = Responder {
        router,
        outbox: &outbox,
        peer,
        lane,
        tasks: JoinSet::new(),
        calls: BTreeMap::new(),
        in_flight_bytes: 0,
        reassured_at: Instant::now(),
        allowance,
        answered_at: Instant::now(),
    };
    let ending = tokio::select! {
        biased;
        ending = responder.run(FrameReader::new(reader)) => ending,
        ending = outbox.write_to(writer) => ending,
    };
    tracing::trace!(?ending, "a connection ended");
}

struct Responder<'a> {
    router: &'a Router,
    outbox: &'a Outbox,
    peer: Arc<Peer>,
    lane: Lane,
    tasks: JoinSet<(u64, Result<Encoded, NetError>)>,
    calls: BTreeMap<u64, Unanswered>,
    in_flight_bytes: usize,
    reassured_at: Instant,
    /// Only a user's connection has one.
    allowance: Option<Allowance>,
    answered_at: Instant,
}

struct Unanswered {
    task: AbortHandle,
    cost_bytes: usize,
    /// What it takes of its user's allowance.
    room: Option<OwnedSemaphorePermit>,
}

impl Responder<'_> {
    async fn run(
        mut self,
        mut reader: FrameReader<impl AsyncRead + Unpin>,
    ) -> Result<(), NetError> {
        let outbox = self.outbox;
        loop {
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
                        call.room.into_iter().for_each(|room| outbox.hold(room));
                    }
                }
                frame = next => match frame? {
                    Some(frame) => self.receive(frame)?,
                    None => self.reassure(),
                },
            }
        }
    }

    fn receive(&mut self, frame: Frame) -> Result<(), NetError> {
        let room = self.allowance.as_mut().and_then(Allowance::take_room);
        match frame.kind {
            Kind::Request if !self.calls.contains_key(&frame.id) => {
                if let Err(error) = self.start(&frame, room) {
                    self.reply(frame.id, Err(error))?;
                }
            }
            Kind::HangUp => self.forget(frame.id).iter().for_each(|call| call.task.abort()),
            Kind::Ping => self.outbox.push(Encoded::empty(Kind::Pong)),
            kind => return Err(NetError::Malformed(format!("unexpected {kind:?}"))),
        }
        Ok(())
    }

    fn start(
        &mut self,
        &Frame { id, ref body, .. }: &Frame,
        room: Option<OwnedSemaphorePermit>,
    ) -> Result<(), NetError> {
        let cost_bytes = call_cost_bytes(self.lane, body.len());
        if self.in_flight_bytes + cost_bytes > IN_FLIGHT_BYTES {
            return Err(NetError::Overloaded);
        }
        let answer = AssertUnwindSafe(self.router.answer(&self.peer, self.lane, body)?);
        let task =
            answer.catch_unwind().map(move |reply| (id, reply.unwrap_or(Err(NetError::Closed))));
        self.calls.insert(id, Unanswered { task: self.tasks.spawn(task), cost_bytes, room });
        self.in_flight_bytes += cost_bytes;
        Ok(())
    }

    fn forget(&mut self, id: u64) -> Option<Unanswered> {
        let call = self.calls.remove(&id)?;
        self.in_flight_bytes -= call.cost_bytes;
        Some(call)
    }

    fn reply(&mut self, id: u64, reply: Result<Encoded, NetError>) -> Result<(), NetError> {
        let reply = reply.or_else(|error| Encoded::new(Kind::Error, &error))?;
        if let Some(allowance) = &self.allowance {
            allowance.charge_reply(self.lane, reply.body_bytes());
            self.answered_at = Instant::now();
        }
        self.outbox.push(reply.with_id(id));
        Ok(())
    }

    /// On a slow link a ping can be stuck behind a large request, so answer it unasked.
    fn reassure(&mut self) {
        if self.reassured_at.elapsed() >= TICK {
            self.reassured_at = Instant::now();
            self.outbox.push(Encoded::empty(Kind::Pong));
        }
    }
}

/// Reads on only as `allowance` lets it. While it waits, it gives `None` at each tick, so that the
/// peer is told that the node still lives.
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
