//! One end of a *circuit*: a byte pipe between a node and a replica, which shares trunks with many others.
//!
//! Each end sends only what the other has room for, so a relay holds at most a window of each circuit. Once
//! a circuit has keys, each frame ends in a tag over its bytes and its number. A relay that changes, repeats,
//! skips or invents one breaks the circuit.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::trunk::Trunk;
use crate::{NetError, frame::FrameKind};

/// How much one end may have sent that the other has yet to read. At a round trip of 5 ms it allows 100 MB/s.
const WINDOW_BYTES: usize = 512 << 10;
/// Circuits take turns on their trunk in pieces of at most this size.
const FRAME_BYTES: usize = 16 << 10;
const TAG_BYTES: usize = 16;

/// What has come for a circuit from its trunk.
pub(super) struct Inbound {
    /// Where it leads, if this process opened it.
    pub replica: Option<SocketAddr>,
    state: Mutex<InboundState>,
}

#[derive(Default)]
struct InboundState {
    frames: VecDeque<Bytes>,
    queued_bytes: usize,
    /// How much of what this end has sent the other has yet to read.
    unread_there_bytes: usize,
    close_reason: Option<NetError>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Inbound {
    pub fn new(replica: Option<SocketAddr>) -> Self {
        Self { replica, state: Mutex::default() }
    }

    pub fn receive(&self, kind: FrameKind, mut body: Bytes) {
        let mut state = self.state.lock();
        let waker = match kind {
            _ if state.close_reason.is_some() => None,
            FrameKind::Message if state.queued_bytes < 2 * WINDOW_BYTES && !body.is_empty() => {
                state.queued_bytes += body.len();
                state.frames.push_back(body);
                state.reader.take()
            }
            FrameKind::Credit if body.len() == size_of::<u32>() => {
                let read_bytes = body.get_u32_le() as usize;
                state.unread_there_bytes = state.unread_there_bytes.saturating_sub(read_bytes);
                state.writer.take()
            }
            _ => {
                drop(state);
                return self.close(NetError::Malformed(format!("unexpected {kind:?}")));
            }
        };
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// What has come already can still be read.
    pub fn close(&self, reason: NetError) {
        let mut state = self.state.lock();
        state.close_reason.get_or_insert(reason);
        let wakers = [state.reader.take(), state.writer.take()];
        drop(state);
        wakers.into_iter().flatten().for_each(Waker::wake);
    }

    fn poll_frame(&self, cx: &Context) -> Poll<Result<Bytes, NetError>> {
        let mut state = self.state.lock();
        if let Some(frame) = state.frames.pop_front() {
            state.queued_bytes -= frame.len();
            return Poll::Ready(Ok(frame));
        }
        state.reader = Some(cx.waker().clone());
        state.close_reason.clone().map_or(Poll::Pending, |reason| Poll::Ready(Err(reason)))
    }

    /// Takes room in the window for a frame of `size_bytes`. The last frame may go past the window's end.
    fn poll_room(&self, cx: &Context, size_bytes: usize) -> Poll<Result<(), NetError>> {
        let mut state = self.state.lock();
        if state.close_reason.is_some() {
            return Poll::Ready(Err(NetError::Closed));
        } else if state.unread_there_bytes >= WINDOW_BYTES {
            state.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        state.unread_there_bytes += size_bytes;
        Poll::Ready(Ok(()))
    }
}

/// Makes the tags of one direction's frames, in order.
#[derive(Default)]
struct Tagger {
    key: [u8; 32],
    count: u64,
}

impl Tagger {
    fn next(&mut self, bytes: &[u8]) -> [u8; TAG_BYTES] {
        self.count += 1;
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        let hash = hasher.update(&self.count.to_le_bytes()).update(bytes).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer than a tag")
    }
}

/// It hangs up when it is dropped.
pub(super) struct Circuit {
    trunk: Arc<Trunk>,
    id: u64,
    inbound: Arc<Inbound>,
    sending: Tagger,
    receiving: Tagger,
    unread: Bytes,
    /// How much has been read since the other end was last told.
    uncredited_bytes: usize,
    has_ended: bool,
}

impl Circuit {
    pub fn new(trunk: Arc<Trunk>, id: u64, inbound: Arc<Inbound>) -> Self {
        let (sending, receiving, unread, uncredited_bytes, has_ended) = Default::default();
        Self { trunk, id, inbound, sending, receiving, unread, uncredited_bytes, has_ended }
    }

    /// The replica's first frame says that it has accepted the circuit, and has its nonce.
    pub fn confirm(&self, nonce: u128) {
        self.trunk.send(FrameKind::Message, self.id, nonce.to_le_bytes().to_vec().into());
    }

    /// Waits for that frame.
    pub async fn confirmation(&self) -> Result<u128, NetError> {
        let mut frame = poll_fn(|cx| self.inbound.poll_frame(cx)).await?;
        frame.try_get_u128_le().or(Err(NetError::Closed))
    }

    /// Without keys its tags prove nothing, so it may carry only a TLS handshake.
    pub fn with_keys(mut self, sending: [u8; 32], receiving: [u8; 32]) -> Self {
        (self.sending.key, self.receiving.key) = (sending, receiving);
        self
    }

    fn verified(&mut self, mut frame: Bytes) -> Option<Bytes> {
        self.uncredited_bytes += frame.len();
        let tag = u128::from_le_bytes(*frame.last_chunk()?);
        frame.truncate(frame.len() - TAG_BYTES);
        if self.uncredited_bytes >= WINDOW_BYTES / 4 {
            let credit = (std::mem::take(&mut self.uncredited_bytes) as u32).to_le_bytes();
            self.trunk.send(FrameKind::Credit, self.id, credit.to_vec().into());
        }
        // A forger gets one guess, so the time that this takes tells nothing of use.
        (tag == u128::from_le_bytes(self.receiving.next(&frame))).then_some(frame)
    }

    /// A frame with no bytes ends the stream.
    fn send(&mut self, mut frame: Vec<u8>) {
        frame.extend(self.sending.next(&frame));
        self.trunk.send(FrameKind::Message, self.id, frame.into());
    }
}

impl Drop for Circuit {
    fn drop(&mut self) {
        self.trunk.hang_up(self.id, NetError::Closed);
    }
}

impl AsyncRead for Circuit {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.unread.is_empty() && !this.has_ended {
            // Whoever sent the reason for a hang-up has not proved who they are, so it is not passed on.
            let frame = ready!(this.inbound.poll_frame(cx)).ok();
            this.unread = frame.and_then(|it| this.verified(it)).unwrap_or_default();
            this.has_ended = this.unread.is_empty();
        }
        let len_bytes = this.unread.len().min(to.remaining());
        to.put_slice(&this.unread.split_to(len_bytes));
        if this.unread.is_empty() {
            // An empty slice would still keep the trunk's buffer.
            this.unread = Bytes::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Circuit {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let len_bytes = FRAME_BYTES.min(slices.iter().map(|it| it.len()).sum());
        if len_bytes > 0 {
            ready!(self.inbound.poll_room(cx, len_bytes + TAG_BYTES)).map_err(io::Error::other)?;
            let mut frame = Vec::with_capacity(len_bytes + TAG_BYTES);
            for slice in slices {
                frame.extend_from_slice(&slice[..slice.len().min(len_bytes - frame.len())]);
            }
            self.get_mut().send(frame);
        }
        Poll::Ready(Ok(len_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().send(Vec::new());
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    /// What a replica reads, if its relay passes on these of the node's frames, or others.
    async fn read_after(relay: impl Fn([Bytes; 3]) -> Vec<Bytes>) -> String {
        let mut tagger = Tagger { key: [1; 32], count: 0 };
        let frames = [b"a", b"b", b"c"].map(|it| Bytes::from([&it[..], &tagger.next(it)].concat()));
        let mut circuit = Arc::<Trunk>::default().accept(1).unwrap().with_keys([2; 32], [1; 32]);
        relay(frames).into_iter().for_each(|it| circuit.inbound.receive(FrameKind::Message, it));
        circuit.inbound.close(NetError::Closed);
        let mut text = String::new();
        circuit.read_to_string(&mut text).await.unwrap();
        text
    }

    #[tokio::test]
    async fn a_circuit_ends_at_the_first_frame_that_its_sender_did_not_send_next() {
        assert_eq!(read_after(Vec::from).await, "abc");
        assert_eq!(read_after(|[a, _, c]| vec![a, c]).await, "a");
        assert_eq!(read_after(|[a, b, _]| vec![a.clone(), a, b]).await, "a");
        assert_eq!(read_after(|[a, b, c]| vec![a, [b"x", &b[1..]].concat().into(), c]).await, "a");
        assert_eq!(read_after(|[a, b, _]| vec![a, b.slice(..3), b]).await, "a");
        let unkeyed = Bytes::from([&b"a"[..], &Tagger::default().next(b"a")].concat());
        assert_eq!(read_after(|_| vec![unkeyed.clone()]).await, "");
    }
}
