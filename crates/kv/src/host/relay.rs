//! Gathers the small writes of all nodes, and passes them on to their hosts in batches.
//!
//! A few keys belong to a dozen hosts. Without this, every task that ends would call each of them.

use std::{sync::Arc, time::Duration};

use kiln_net::Batcher;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Key, Kv,
    client::size_bytes,
    set::{OnConflict, ValueSet},
    wire::HostUnavailable,
};

const BATCH_EVERY: Duration = Duration::from_millis(25);
/// While this much has yet to be passed on, writers are refused, and go to the hosts themselves.
const QUEUED_BYTES: usize = 16 << 20;

type RelayedWrite = (Vec<(Key, ValueSet)>, OwnedSemaphorePermit);

pub(super) struct WriteRelay {
    kv: Kv,
    room: Arc<Semaphore>,
    batcher: Arc<Batcher<RelayedWrite, bool>>,
}

impl WriteRelay {
    pub fn new(kv: Kv) -> Arc<Self> {
        let room = Arc::new(Semaphore::new(QUEUED_BYTES));
        Arc::new(Self { kv, room, batcher: Batcher::new(BATCH_EVERY) })
    }

    pub async fn put(self: Arc<Self>, sets: Vec<(Key, ValueSet)>) -> Result<(), HostUnavailable> {
        let size_bytes = size_bytes(&sets).min(QUEUED_BYTES) as u32;
        let room = self.room.clone().try_acquire_many_owned(size_bytes).or(Err(HostUnavailable))?;
        let kv = self.kv.clone();
        let pass_on = move |mut writes: Vec<RelayedWrite>| async move {
            let sets = writes.iter_mut().flat_map(|(sets, _)| sets.drain(..)).collect();
            vec![kv.merge(sets, OnConflict::Replace).await; writes.len()]
        };
        let is_written = self.batcher.call((sets, room), pass_on).await == Some(true);
        is_written.then_some(()).ok_or(HostUnavailable)
    }
}
