//! The frames that wait to be written to one connection. Small ones are written together.

use std::{collections::VecDeque, pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{Notify, OwnedSemaphorePermit},
    time::timeout,
};

use crate::{NetError, frame::Encoded};

const BATCH_BYTES: usize = 64 << 10;
const ROOMY_BYTES: usize = 8 << 20;
const WRITE_BYTES: usize = 256 << 10;
/// A peer that takes nothing for this long has gone.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    filled: Notify,
    drained: Notify,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Vec<u8>>,
    backlog_bytes: usize,
    finished: bool,
    written_bytes: u64,
    /// Each is let go once that many bytes have been written.
    held: VecDeque<(u64, OwnedSemaphorePermit)>,
}

impl Outbox {
    pub fn push(&self, Encoded(frame): Encoded) {
        let mut state = self.state.lock();
        state.backlog_bytes += frame.len();
        match state.batches.back_mut() {
            Some(batch) if batch.len() + frame.len() <= BATCH_BYTES => batch.extend(frame),
            _ => state.batches.push_back(frame),
        }
        drop(state);
        self.filled.notify_one();
    }

    /// Keeps `room` until all that has been pushed so far is written.
    pub fn hold(&self, room: OwnedSemaphorePermit) {
        let mut state = self.state.lock();
        let until_bytes = state.written_bytes + state.backlog_bytes as u64;
        state.held.push_back((until_bytes, room));
    }

    pub fn backlog_bytes(&self) -> usize {
        self.state.lock().backlog_bytes
    }

    /// Waits until the backlog is small.
    pub async fn room(&self) {
        loop {
            let drained = pin!(self.drained.notified());
            if self.backlog_bytes() < ROOMY_BYTES {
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
                (state.batches.pop_front(), state.finished)
            };
            match batch {
                Some(batch) => self.write_batch(&mut pipe, &batch).await?,
                None if finished => return patiently(pipe.shutdown()).await,
                None => {
                    patiently(pipe.flush()).await?;
                    self.filled.notified().await;
                }
            }
        }
    }

    async fn write_batch(
        &self,
        pipe: &mut (impl AsyncWrite + Unpin),
        batch: &[u8],
    ) -> Result<(), NetError> {
        for piece in batch.chunks(WRITE_BYTES) {
            patiently(pipe.write_all(piece)).await?;
        }
        let mut state = self.state.lock();
        let written_bytes = state.written_bytes + batch.len() as u64;
        (state.written_bytes, state.backlog_bytes) =
            (written_bytes, state.backlog_bytes - batch.len());
        while state.held.pop_front_if(|(until_bytes, _)| *until_bytes <= written_bytes).is_some() {}
        drop(state);
        self.drained.notify_waiters();
        Ok(())
    }
}

async fn patiently(write: impl Future<Output = std::io::Result<()>>) -> Result<(), NetError> {
    Ok(timeout(WRITE_TIMEOUT, write).await.map_err(|_| NetError::Silent)??)
}
