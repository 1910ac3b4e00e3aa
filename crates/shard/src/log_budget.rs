//! Bounds the bytes that have been proposed to a shard's log and have not yet committed.
//!
//! A leader whose proposals pile up gives up its leadership, and its successor would be offered the
//! same again. So whoever has something large to propose first waits for room, outside the actor.
//! Room is given in order of asking, and each source asks for one proposal's worth at a time, so
//! sources take turns. Cancels, assignments and other small proposals never wait.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use serde::Serialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Enough to keep a disk busy, and little enough for a cancel to get past in a fraction of a second.
const BUDGET_BYTES: usize = 16 << 20;
const _: () = assert!(kiln_consensus::MAX_COMMAND_BYTES < BUDGET_BYTES);
/// Proposals up to this size are bounded by how many each source may have under way.
const SMALL_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(crate) struct LogBudget {
    room: Arc<Semaphore>,
    event_bytes: Arc<AtomicUsize>,
}

/// Room in the log. The leader keeps it until the proposal has committed.
pub(crate) struct Reservation {
    permit: Option<OwnedSemaphorePermit>,
    /// Its part of `event_bytes`.
    counted_bytes: usize,
    event_bytes: Arc<AtomicUsize>,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.event_bytes.fetch_sub(self.counted_bytes, Relaxed);
    }
}

impl Default for LogBudget {
    fn default() -> Self {
        Self { room: Arc::new(Semaphore::new(BUDGET_BYTES)), event_bytes: Arc::default() }
    }
}

impl LogBudget {
    /// Waits until there is room for `proposal`.
    pub(crate) fn reserve<P: Serialize>(
        &self,
        proposal: &P,
    ) -> impl Future<Output = Reservation> + use<P> {
        self.reserve_for(proposal, false)
    }

    /// The same, for what a node's session has sent.
    pub(crate) fn reserve_for_events<P: Serialize>(
        &self,
        events: &P,
    ) -> impl Future<Output = Reservation> + use<P> {
        self.reserve_for(events, true)
    }

    fn reserve_for<P: Serialize>(
        &self,
        proposal: &P,
        is_from_session: bool,
    ) -> impl Future<Output = Reservation> + use<P> {
        let size_bytes = postcard::experimental::serialized_size(proposal).unwrap_or(BUDGET_BYTES);
        let Self { room, event_bytes } = self.clone();
        async move {
            let counted_bytes = if is_from_session { size_bytes } else { 0 };
            event_bytes.fetch_add(counted_bytes, Relaxed);
            let mut reservation = Reservation { permit: None, counted_bytes, event_bytes };
            if size_bytes > SMALL_BYTES {
                let permit = room.acquire_many_owned(size_bytes.min(BUDGET_BYTES) as u32).await;
                reservation.permit = permit.ok();
            }
            reservation
        }
    }

    /// The size of all nodes' events that have room or wait for it, small ones included.
    pub(crate) fn event_bytes(&self) -> usize {
        self.event_bytes.load(Relaxed)
    }
}
