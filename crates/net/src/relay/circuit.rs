//! One end of a *circuit*: a byte pipe between a node and a replica, which shares trunks with many others.
//!
//! Once a circuit has keys, each frame ends in a tag over its bytes and its number. A relay that changes, repeats,
//! skips or invents one breaks the circuit.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::terminal::Terminal;
use crate::NetError;

/// Circuits take turns on their trunk in pieces of at most this size.
const FRAME_BYTES: usize = 16 << 10;
const TAG_BYTES: usize = 16;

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
    pub terminal: Arc<Terminal>,
    sending: Tagger,
    receiving: Tagger,
    unread: Bytes,
    has_ended: bool,
}

impl Circuit {
    pub fn new(terminal: Arc<Terminal>) -> Self {
        let (sending, receiving, unread, has_ended) = Default::default();
        Self { terminal, sending, receiving, unread, has_ended }
    }

    /// The replica's first frame says that it has accepted the circuit, and has its nonce.
    pub fn confirm(&self, nonce: u128) {
        self.terminal.send(nonce.to_le_bytes().to_vec().into());
    }

    /// Waits for that frame.
    pub async fn confirmation(&self) -> Result<u128, NetError> {
        let mut frame = poll_fn(|cx| self.terminal.poll_frame(cx)).await?;
        frame.try_get_u128_le().or(Err(NetError::Closed))
    }

    /// Without keys its tags prove nothing, so it may carry only a TLS handshake.
    pub fn with_keys(mut self, sending: [u8; 32], receiving: [u8; 32]) -> Self {
        (self.sending.key, self.receiving.key) = (sending, receiving);
        self
    }

    fn verified(&mut self, mut frame: Bytes) -> Option<Bytes> {
        let tag = u128::from_le_bytes(*frame.last_chunk()?);
        frame.truncate(frame.len() - TAG_BYTES);
        // A forger gets one guess, so the time that this takes tells nothing of use.
        (tag == u128::from_le_bytes(self.receiving.next(&frame))).then_some(frame)
    }

    /// A frame with no bytes ends the stream.
    fn send(&mut self, mut frame: Vec<u8>) {
        frame.extend(self.sending.next(&frame));
        self.terminal.send(frame.into());
    }
}

impl Drop for Circuit {
    fn drop(&mut self) {
        self.terminal.close(NetError::Closed);
    }
}

impl AsyncRead for Circuit {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.unread.is_empty() && !this.has_ended {
            // Whoever sent the reason for a hang-up has not proved who they are, so it is not passed on.
            let frame = ready!(this.terminal.poll_frame(cx)).ok();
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
            ready!(self.terminal.poll_room(cx)).map_err(io::Error::other)?;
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
    use crate::{frame::FrameKind, relay::trunk::Trunk};

    /// What a replica reads, if its relay passes on these of the node's frames, or others.
    async fn read_after(relay: impl Fn([Bytes; 3]) -> Vec<Bytes>) -> String {
        let mut tagger = Tagger { key: [1; 32], count: 0 };
        let frames = [b"a", b"b", b"c"].map(|it| Bytes::from([&it[..], &tagger.next(it)].concat()));
        let trunk = Arc::<Trunk>::default();
        let mut circuit = trunk.accept(1, true).unwrap().with_keys([2; 32], [1; 32]);
        for frame in relay(frames) {
            circuit.terminal.receive(&trunk, 1, FrameKind::Message, frame);
        }
        circuit.terminal.close(NetError::Closed);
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
