//! The two ends of a stream.

use std::{marker::PhantomData, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::AsyncRead,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
};
use tokio_util::sync::CancellationToken;

use crate::{
    MAX_FRAME_BYTES, NetError, Pipe,
    frame::{EncodedFrame, FrameKind, FrameReader},
    hello,
    outbox::Outbox,
};

/// A stream whose peer falls this far behind is closed.
const BACKLOG_BYTES: usize = 64 << 20;
/// What an unread message counts for, at least.
const MESSAGE_BYTES: usize = 1024;

type UnreadMessage = (Bytes, OwnedSemaphorePermit);

/// How much has come from a stream's other end, whether or not it has been read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    /// Whole messages.
    pub frames: u64,
    /// Their bytes, those of any part of the next, and those of [pings](Sender::ping).
    pub bytes: u64,
    /// Whether so much is unread that this end takes no more for now.
    pub is_paused: bool,
}

/// Sends messages in order. When its last clone is dropped, what was sent is flushed and the
/// peer's [`Receiver`] ends.
pub struct Sender<T> {
    sending: Arc<Sending>,
    message: PhantomData<fn(&T)>,
}

struct Sending {
    outbox: Arc<Outbox>,
    arrivals: Arc<Mutex<Arrivals>>,
    broken: CancellationToken,
}

impl Drop for Sending {
    fn drop(&mut self) {
        self.outbox.finish();
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { sending: self.sending.clone(), message: PhantomData }
    }
}

impl<T: Serialize> Sender<T> {
    /// Queues `message` without waiting. Any error closes the stream, so it never has a gap.
    pub fn send(&self, message: &T) -> Result<(), NetError> {
        tracing::trace!(message_type = std::any::type_name::<T>(), "sending");
        let Sending { outbox, broken, .. } = &*self.sending;
        let frame = match broken.is_cancelled() || outbox.backlog_bytes() > BACKLOG_BYTES {
            true => Err(NetError::Closed),
            false => EncodedFrame::new(FrameKind::Message, message),
        };
        frame.map(|frame| outbox.push(frame)).inspect_err(|_| broken.cancel())
    }

    /// Has the other end's process send a few bytes, which show in [`Self::arrivals`], once all that was sent before
    /// has reached it. Its [`Receiver`] takes no part, so this tells a slow reader from a dead connection.
    pub fn ping(&self) {
        self.sending.outbox.push(EncodedFrame::empty(FrameKind::Ping));
    }

    /// How much has been sent and not yet written.
    pub fn backlog_bytes(&self) -> usize {
        self.sending.outbox.backlog_bytes()
    }

    /// What has come the other way.
    pub fn arrivals(&self) -> Arrivals {
        *self.sending.arrivals.lock()
    }

    /// Closes the stream both ways at once, without flushing.
    pub fn abort(&self) {
        self.sending.broken.cancel();
    }
}

/// Receives messages in order.
pub struct Receiver<T> {
    unread: mpsc::UnboundedReceiver<UnreadMessage>,
    broken: CancellationToken,
    malformed: bool,
    message: PhantomData<fn() -> T>,
}

impl<T: DeserializeOwned> Receiver<T> {
    /// The next message, or `None` once the stream has closed. Cancel-safe.
    pub async fn recv(&mut self) -> Option<T> {
        let (body, _) = self.unread.recv().await?;
        self.decode(body)
    }

    /// The next message, if it has already come.
    pub fn try_recv(&mut self) -> Option<T> {
        let (body, _) = self.unread.try_recv().ok()?;
        self.decode(body)
    }

    fn decode(&mut self, body: Bytes) -> Option<T> {
        let message = postcard::from_bytes(&body).ok().filter(|_| !self.malformed);
        if message.is_none() {
            tracing::warn!("closing a stream that carried a malformed message");
            self.malformed = true;
            self.broken.cancel();
        }
        message
    }
}

/// Creates the two ends of a stream, and the future that moves its bytes until both directions have
/// ended. If it `awaits_verdict`, the answer to its hello is still to be read.
pub(crate) fn new<Out, In>(
    pipe: Box<dyn Pipe>,
    awaits_verdict: bool,
) -> (Sender<Out>, Receiver<In>, impl Future<Output = ()>) {
    let (outbox, broken) = (Arc::<Outbox>::default(), CancellationToken::new());
    let (deliver, unread) = mpsc::unbounded_channel();
    let arrivals = Arc::<Mutex<Arrivals>>::default();
    let sending = Arc::new(Sending {
        outbox: outbox.clone(),
        arrivals: arrivals.clone(),
        broken: broken.clone(),
    });
    let receiver =
        Receiver { unread, broken: broken.clone(), malformed: false, message: PhantomData };
    let guard = broken.clone().drop_guard();
    let drive = async move {
        let (mut reader, writer) = tokio::io::split(pipe);
        let read = async {
            if awaits_verdict {
                hello::verdict(&mut reader).await.ok()?;
            }
            read(FrameReader::new(reader), deliver, &arrivals, &outbox).await
        };
        // A failed write must not cut off messages that have arrived and are still to be read.
        let write = async {
            if outbox.write_to(writer).await == Err(NetError::Silent) {
                broken.cancel();
            }
        };
        broken.run_until_cancelled(futures::future::join(write, read)).await;
        drop(guard);
    };
    (Sender { sending, message: PhantomData }, receiver, drive)
}

async fn read(
    mut reader: FrameReader<impl AsyncRead + Unpin>,
    deliver: mpsc::UnboundedSender<UnreadMessage>,
    arrivals: &Mutex<Arrivals>,
    outbox: &Outbox,
) -> Option<()> {
    let budget_bytes = Arc::new(Semaphore::new(MAX_FRAME_BYTES));
    loop {
        let frame = tokio::select! {
            biased;
            () = deliver.closed() => return None,
            frame = reader.advance() => frame.ok()?,
        };
        arrivals.lock().bytes = reader.read_bytes();
        let Some(frame) = frame else { continue };
        match frame.kind {
            FrameKind::Message => {}
            // Any bytes answer a ping, so a flood of them cannot fill the outbox.
            FrameKind::Ping if outbox.backlog_bytes() == 0 => {
                outbox.push(EncodedFrame::empty(FrameKind::Pong));
                continue;
            }
            FrameKind::Ping | FrameKind::Pong => continue,
            _ => return None,
        }
        let cost_bytes = frame.body.len().max(MESSAGE_BYTES) as u32;
        arrivals.lock().is_paused = budget_bytes.available_permits() < cost_bytes as usize;
        let permit = budget_bytes.clone().acquire_many_owned(cost_bytes).await.ok()?;
        let mut arrivals = arrivals.lock();
        (arrivals.frames, arrivals.is_paused) = (arrivals.frames + 1, false);
        deliver.send((frame.body, permit)).ok()?;
    }
}
