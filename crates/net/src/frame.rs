//! Frames: a body's length (4 bytes), a kind (1), a call's id (8), then the body in postcard.

use bytes::{Buf, Bytes, BytesMut};
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{Lane, NetError, shared_bytes::share_or_copy};

/// The most that one encoded message may take.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// What one connection's unanswered calls may cost together. See [`call_cost_bytes`].
pub(crate) const IN_FLIGHT_BYTES: usize = 64 << 20;

const HEADER_BYTES: usize = 13;
const READ_BYTES: usize = 4096;
/// A byte string of at least this size is kept as a separate buffer, and is not copied into its
/// frame's.
pub(crate) const MIN_PIECE_BYTES: usize = 4096;
/// Most messages fit in this.
const USUAL_BODY_BYTES: usize = 480;

/// What a call counts for against [`IN_FLIGHT_BYTES`]. The minimum cost bounds the number of calls
/// to 16,384 control calls, or 256 bulk ones.
pub(crate) fn call_cost_bytes(lane: Lane, body_bytes: usize) -> usize {
    body_bytes.max(match lane {
        Lane::Control => 4 << 10,
        Lane::Bulk => 256 << 10,
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FrameKind {
    Request,
    Reply,
    Error,
    HangUp,
    Ping,
    Pong,
    Message,
    /// Opens a circuit on a trunk.
    Open,
    /// Says how much of a circuit has been read.
    Credit,
    /// See [`Relays::publish`](crate::Relays::publish).
    News,
    /// Says at which byte a circuit begins again, after it has moved.
    Rewind,
}

impl FrameKind {
    fn from_byte(byte: u8) -> Option<Self> {
        use FrameKind::*;
        [Request, Reply, Error, HangUp, Ping, Pong, Message, Open, Credit, News, Rewind]
            .get(usize::from(byte))
            .copied()
    }
}

pub(crate) struct Frame {
    pub kind: FrameKind,
    pub id: u64,
    pub body: Bytes,
}

/// A frame that is ready to be written.
pub(crate) struct EncodedFrame {
    kind: FrameKind,
    id: u64,
    body: FrameBody,
}

impl EncodedFrame {
    pub fn new(kind: FrameKind, message: &impl Serialize) -> Result<Self, NetError> {
        let body = FrameBody { last: Vec::with_capacity(USUAL_BODY_BYTES), ..FrameBody::default() };
        let body = postcard::serialize_with_flavor(message, body)?;
        if body.len_bytes() > MAX_FRAME_BYTES {
            return Err(NetError::Oversized { size_bytes: body.len_bytes() as u64 });
        }
        Ok(Self { kind, id: 0, body })
    }

    /// A frame whose body is encoded already, and came in another.
    pub fn of_body(kind: FrameKind, body: Bytes) -> Self {
        let body = FrameBody { earlier_bytes: body.len(), earlier: vec![body], last: Vec::new() };
        Self { kind, id: 0, body }
    }

    pub fn empty(kind: FrameKind) -> Self {
        Self { kind, id: 0, body: FrameBody::default() }
    }

    pub fn with_id(self, id: u64) -> Self {
        Self { id, ..self }
    }

    pub fn body_bytes(&self) -> usize {
        self.body.len_bytes()
    }

    /// The header, and the body in pieces.
    pub fn into_pieces(self) -> ([u8; HEADER_BYTES], impl Iterator<Item = Bytes>) {
        let header = header(self.kind, self.id, self.body_bytes());
        (header, self.body.earlier.into_iter().chain([self.body.last.into()]))
    }
}

#[derive(Default)]
struct FrameBody {
    earlier: Vec<Bytes>,
    earlier_bytes: usize,
    last: Vec<u8>,
}

impl FrameBody {
    fn len_bytes(&self) -> usize {
        self.earlier_bytes + self.last.len()
    }
}

impl Flavor for FrameBody {
    type Output = Self;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.last.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() < MIN_PIECE_BYTES {
            self.last.extend_from_slice(bytes);
            return Ok(());
        }
        self.earlier_bytes = self.len_bytes() + bytes.len();
        let before = std::mem::take(&mut self.last);
        // A body that is too large is only measured.
        if self.earlier_bytes <= MAX_FRAME_BYTES {
            self.earlier.extend([before.into(), share_or_copy(bytes)]);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

fn header(kind: FrameKind, id: u64, body_bytes: usize) -> [u8; HEADER_BYTES] {
    let mut bytes = [0; HEADER_BYTES];
    bytes[..4].copy_from_slice(&(body_bytes as u32).to_le_bytes());
    bytes[4] = kind as u8;
    bytes[5..].copy_from_slice(&id.to_le_bytes());
    bytes
}

/// Cuts a pipe's bytes into frames.
pub(crate) struct FrameReader<R> {
    pipe: R,
    buffer: BytesMut,
    taken_bytes: u64,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(pipe: R) -> Self {
        Self { pipe, buffer: BytesMut::new(), taken_bytes: 0 }
    }

    /// How many bytes it has read from its pipe.
    pub fn read_bytes(&self) -> u64 {
        self.taken_bytes + self.buffer.len() as u64
    }

    /// The next frame, or `None` if more bytes came but not a whole one. Cancel-safe.
    pub async fn advance(&mut self) -> Result<Option<Frame>, NetError> {
        if let Some(frame) = self.take()? {
            return Ok(Some(frame));
        }
        if self.buffer.len() < HEADER_BYTES {
            self.buffer.reserve(READ_BYTES / 4);
        }
        match self.pipe.read_buf(&mut self.buffer).await? {
            0 => Err(NetError::Closed),
            _ => self.take(),
        }
    }

    /// The size of the next frame's body, once its header has come. Cancel-safe.
    pub async fn next_body_bytes(&mut self) -> Result<usize, NetError> {
        while self.buffer.len() < HEADER_BYTES {
            self.buffer.reserve(READ_BYTES / 4);
            if self.pipe.read_buf(&mut self.buffer).await? == 0 {
                return Err(NetError::Closed);
            }
        }
        match (&self.buffer[..]).get_u32_le() as usize {
            size_bytes @ ..=MAX_FRAME_BYTES => Ok(size_bytes),
            size_bytes => Err(NetError::Oversized { size_bytes: size_bytes as u64 }),
        }
    }

    fn take(&mut self) -> Result<Option<Frame>, NetError> {
        let Some(mut header) = self.buffer.get(..HEADER_BYTES) else { return Ok(None) };
        let (body_bytes, kind, id) = (header.get_u32_le(), header.get_u8(), header.get_u64_le());
        let kind = FrameKind::from_byte(kind).ok_or(NetError::Malformed("unknown frame".into()))?;
        if body_bytes as usize > MAX_FRAME_BYTES {
            return Err(NetError::Oversized { size_bytes: body_bytes.into() });
        }
        let frame_bytes = HEADER_BYTES + body_bytes as usize;
        if self.buffer.len() < frame_bytes {
            self.buffer.reserve(frame_bytes - self.buffer.len());
            return Ok(None);
        }
        self.taken_bytes += frame_bytes as u64;
        let body = self.buffer.split_to(frame_bytes).freeze().slice(HEADER_BYTES..);
        if frame_bytes > READ_BYTES {
            // Otherwise an idle connection would pin the largest frame that it ever carried.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(Frame { kind, id, body }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_bytes_are_encoded_as_any_others_and_never_copied() {
        #[derive(Serialize, serde::Deserialize)]
        struct Message(u8, #[serde(with = "crate::shared_bytes")] Bytes, Bytes);

        let (shared, other) = (Bytes::from(vec![1; 9_000]), Bytes::from(vec![2; 5_000]));
        let message = Message(7, shared.clone(), other.clone());
        let pieces =
            Vec::from_iter(EncodedFrame::new(FrameKind::Reply, &message).unwrap().into_pieces().1);
        assert!(pieces.iter().any(|piece| piece.as_ptr() == shared.as_ptr()));
        let body = Bytes::from(pieces.concat());
        assert_eq!(body, postcard::to_stdvec(&(7_u8, &shared, &other)).unwrap());

        let decoded: Message = crate::shared_bytes::decode(&body).unwrap();
        assert!(body.as_ptr_range().contains(&decoded.1.as_ptr()));
        assert_eq!((decoded.1, decoded.2), (shared, other));
    }

    #[tokio::test]
    async fn a_frame_that_claims_too_much_is_refused_before_it_is_read() {
        let bytes = header(FrameKind::Request, 1, MAX_FRAME_BYTES + 1);
        let result = FrameReader::new(&bytes[..]).advance().await;
        assert!(matches!(result, Err(NetError::Oversized { .. })));
    }
}
