//! The listening end of a connection that carries calls.

use std::{collections::BTreeMap, panic::AssertUnwindSafe, sync::Arc};

use futures::FutureExt;
use tokio::{
    io::AsyncRead,
    task::{AbortHandle, JoinSet},
    time::{Instant, timeout},
};

use crate::{
    Lane, NetError, Peer, Pipe, Router,
    caller::{IDLE_TIMEOUT, TICK},
    frame::{Encoded, Frame, FrameReader, IN_FLIGHT_BYTES, Kind, call_cost_bytes},
    outbox::Outbox,
};

pub(crate) async fn serve(router: &Router, pipe: Box<dyn Pipe>, peer: Arc<Peer>, lane: Lane) {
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
    /// Each unanswered call's task, and its cost in bytes.
    calls: BTreeMap<u64, (AbortHandle, usize)>,
    in_flight_bytes: usize,
    reassured_at: Instant,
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
                // A live caller pings while it waits, and closes the connection when it is idle.
                timeout(2 * IDLE_TIMEOUT, reader.advance()).await.map_err(|_| NetError::Silent)?
            };
            tokio::select! {
                biased;
                Some(ended) = self.tasks.join_next() => {
                    if let Ok((id, reply)) = ended && self.forget(id).is_some() {
                        self.reply(id, reply)?;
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
        match frame.kind {
            Kind::Request if !self.calls.contains_key(&frame.id) => {
                if let Err(error) = self.start(&frame) {
                    self.reply(frame.id, Err(error))?;
                }
            }
            Kind::HangUp => self.forget(frame.id).iter().for_each(AbortHandle::abort),
            Kind::Ping => self.outbox.push(Encoded::empty(Kind::Pong)),
            kind => return Err(NetError::Malformed(format!("unexpected {kind:?}"))),
        }
        Ok(())
    }

    fn start(&mut self, &Frame { id, ref body, .. }: &Frame) -> Result<(), NetError> {
        let cost_bytes = call_cost_bytes(self.lane, body.len());
        if self.in_flight_bytes + cost_bytes > IN_FLIGHT_BYTES {
            return Err(NetError::Overloaded);
        }
        let answer = AssertUnwindSafe(self.router.answer(&self.peer, self.lane, body)?);
        let task =
            answer.catch_unwind().map(move |reply| (id, reply.unwrap_or(Err(NetError::Closed))));
        self.calls.insert(id, (self.tasks.spawn(task), cost_bytes));
        self.in_flight_bytes += cost_bytes;
        Ok(())
    }

    fn forget(&mut self, id: u64) -> Option<AbortHandle> {
        let (task, cost_bytes) = self.calls.remove(&id)?;
        self.in_flight_bytes -= cost_bytes;
        Some(task)
    }

    fn reply(&self, id: u64, reply: Result<Encoded, NetError>) -> Result<(), NetError> {
        self.outbox.push(reply.or_else(|error| Encoded::new(Kind::Error, &error))?.with_id(id));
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
