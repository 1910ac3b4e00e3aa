//! Frames: a body's length (4 bytes), a kind (1), a call's id (8), then the body in postcard.

use bytes::{Buf, Bytes, BytesMut};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::{Lane, NetError};

/// The most that one encoded message may take.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// What one connection's unanswered calls may cost together. See [`call_cost_bytes`].
pub(crate) const IN_FLIGHT_BYTES: usize = 64 << 20;

const HEADER_BYTES: usize = 13;
const READ_BYTES: usize = 4096;

/// What a call counts for. The floor bounds their number: 16,384 control calls, or 256 bulk ones.
pub(crate) fn call_cost_bytes(lane: Lane, body_bytes: usize) -> usize {
    body_bytes.max(match lane {
        Lane::Control => 4 << 10,
        Lane::Bulk => 256 << 10,
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Request,
    Reply,
    Error,
    HangUp,
    Ping,
    Pong,
    Message,
}

impl Kind {
    fn from_byte(byte: u8) -> Option<Self> {
        use Kind::*;
        [Request, Reply, Error, HangUp, Ping, Pong, Message].get(usize::from(byte)).copied()
    }
}

pub(crate) struct Frame {
    pub kind: Kind,
    pub id: u64,
    pub body: Bytes,
}

/// A frame that is ready to be written.
pub(crate) struct Encoded(pub Vec<u8>);

impl Encoded {
    pub fn new(kind: Kind, body: &impl Serialize) -> Result<Self, NetError> {
        // Measuring first costs next to nothing for large byte strings, and saves moving them twice.
        let body_bytes = postcard::experimental::serialized_size(body)?;
        if body_bytes > MAX_FRAME_BYTES {
            return Err(NetError::Oversized { size_bytes: body_bytes as u64 });
        }
        Ok(Self(postcard::to_io(body, header(kind, body_bytes))?))
    }

    pub fn empty(kind: Kind) -> Self {
        Self(header(kind, 0))
    }

    pub fn with_id(mut self, id: u64) -> Self {
        self.0[5..HEADER_BYTES].copy_from_slice(&id.to_le_bytes());
        self
    }

    pub fn body_bytes(&self) -> usize {
        self.0.len() - HEADER_BYTES
    }
}

fn header(kind: Kind, body_bytes: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(HEADER_BYTES + body_bytes);
    bytes.extend((body_bytes as u32).to_le_bytes());
    bytes.push(kind as u8);
    bytes.extend([0; 8]);
    bytes
}

/// Cuts a pipe's bytes into frames.
pub(crate) struct FrameReader<R> {
    pipe: R,
    buffer: BytesMut,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(pipe: R) -> Self {
        Self { pipe, buffer: BytesMut::new() }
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
        let kind = Kind::from_byte(kind).ok_or(NetError::Malformed("unknown frame".into()))?;
        if body_bytes as usize > MAX_FRAME_BYTES {
            return Err(NetError::Oversized { size_bytes: body_bytes.into() });
        }
        let frame_bytes = HEADER_BYTES + body_bytes as usize;
        if self.buffer.len() < frame_bytes {
            self.buffer.reserve(frame_bytes - self.buffer.len());
            return Ok(None);
        }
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

    #[tokio::test]
    async fn a_frame_that_claims_too_much_is_refused_before_it_is_read() {
        let bytes = header(Kind::Request, MAX_FRAME_BYTES + 1);
        let result = FrameReader::new(&bytes[..]).advance().await;
        assert!(matches!(result, Err(NetError::Oversized { .. })));
    }
}
