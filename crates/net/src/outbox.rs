//! The frames that wait to be written to one connection. Small ones are written together.

use std::{collections::VecDeque, io::IoSlice, mem::take, pin::pin, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{Notify, OwnedSemaphorePermit},
    time::timeout,
};

use crate::{
    NetError,
    frame::{EncodedFrame, MIN_PIECE_BYTES},
};

const HIGH_WATER_BYTES: usize = 8 << 20;
const BATCH_BYTES: usize = 256 << 10;
/// A peer that accepts no bytes for this long is considered dead.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<OutboxState>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct OutboxState {
    pieces: VecDeque<Bytes>,
    /// The bytes that follow `pieces`. Short pieces are copied together here.
    gathered: Vec<u8>,
    backlog_bytes: usize,
    finished: bool,
    written_bytes: u64,
    /// Permits, each of which is released once `written_bytes` reaches its number.
    held: VecDeque<(u64, OwnedSemaphorePermit)>,
}

impl OutboxState {
    fn add(&mut self, piece: Bytes) {
        self.backlog_bytes += piece.len();
        if piece.len() >= MIN_PIECE_BYTES {
            self.end_gathering();
            return self.pieces.push_back(piece);
        }
        self.gathered.extend_from_slice(&piece);
        if self.gathered.len() >= BATCH_BYTES / 4 {
            self.end_gathering();
        }
    }

    fn end_gathering(&mut self) {
        if !self.gathered.is_empty() {
            self.pieces.push_back(take(&mut self.gathered).into());
        }
    }

    fn next_batch(&mut self) -> Vec<Bytes> {
        self.end_gathering();
        let (mut batch, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some(piece) = self.pieces.pop_front()
        {
            size_bytes += piece.len();
            batch.push(piece);
        }
        batch
    }
}

impl Outbox {
    pub fn push(&self, frame: EncodedFrame) {
        let ((header, body), mut state) = (frame.into_pieces(), self.state.lock());
        state.backlog_bytes += header.len();
        state.gathered.extend_from_slice(&header);
        body.for_each(|piece| state.add(piece));
        drop(state);
        self.filled.notify_one();
    }

    /// Holds `permit` until everything that has been pushed so far is written.
    pub fn hold(&self, permit: OwnedSemaphorePermit) {
        let mut state = self.state.lock();
        let until_bytes = state.written_bytes + state.backlog_bytes as u64;
        state.held.push_back((until_bytes, permit));
    }

    pub fn backlog_bytes(&self) -> usize {
        self.state.lock().backlog_bytes
    }

    /// Waits until the backlog is small.
    pub async fn room(&self) {
        loop {
            let drained = pin!(self.drained.notified());
            if self.backlog_bytes() < HIGH_WATER_BYTES {
                return;
            }
            drained.await;
        }
    }

    /// Asks the writer to stop once it has written all that was pushed.
    pub fn finish(&self) {
        self.state.lock().finished = true;
        self.filled.notify_one();
    }

    pub async fn write_to(&self, mut pipe: impl AsyncWrite + Unpin) -> Result<(), NetError> {
        loop {
            let (batch, finished) = {
                let mut state = self.state.lock();
                (state.next_batch(), state.finished)
            };
            match batch[..] {
                [_, ..] => self.write_batch(&mut pipe, &batch).await?,
                [] if finished => return with_write_timeout(pipe.shutdown()).await,
                [] => {
                    with_write_timeout(pipe.flush()).await?;
                    self.filled.notified().await;
                }
            }
        }
    }

    async fn write_batch(
        &self,
        pipe: &mut (impl AsyncWrite + Unpin),
        batch: &[Bytes],
    ) -> Result<(), NetError> {
        let mut slices = Vec::from_iter(batch.iter().map(|piece| IoSlice::new(piece)));
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match with_write_timeout(pipe.write_vectored(unwritten)).await? {
                0 => return Err(NetError::Closed),
                count => IoSlice::advance_slices(&mut unwritten, count),
            }
        }
        let size_bytes: usize = batch.iter().map(Bytes::len).sum();
        let mut state = self.state.lock();
        state.written_bytes += size_bytes as u64;
        state.backlog_bytes -= size_bytes;
        let written_bytes = state.written_bytes;
        while state.held.pop_front_if(|(until_bytes, _)| *until_bytes <= written_bytes).is_some() {}
        drop(state);
        self.drained.notify_waiters();
        Ok(())
    }
}

async fn with_write_timeout<T>(
    write: impl Future<Output = std::io::Result<T>>,
) -> Result<T, NetError> {
    Ok(timeout(WRITE_TIMEOUT, write).await.map_err(|_| NetError::Silent)??)
}
