//! Gathers the small reads and writes of all nodes, and passes them on to their hosts in batches.
//! `client/relayed.rs` is the other side.

use std::{sync::Arc, time::Duration};

use kiln_net::Batcher;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    Key, Kv, Lookup,
    client::size_bytes,
    set::{OnConflict, ValueSet},
    wire::{BATCH_KEYS, HostUnavailable, RELAYED_BYTES, RelayKeys},
};

/// A batch of writes calls every shard's hosts. So batches are this much further apart for each shard beyond
/// the first, and cost no more a second in a large farm than in a small one.
const GAP_PER_SHARD: Duration = Duration::from_millis(25);
const LONGEST_GAP: Duration = Duration::from_millis(150);
/// While this many reads are under way, readers are refused, and go to the hosts themselves.
const READS_AT_ONCE: usize = 512;
/// While this much has yet to be passed on, writers are refused, and go to the hosts themselves.
const QUEUED_BYTES: usize = 16 << 20;

type RelayedWrite = (Vec<(Key, ValueSet)>, OwnedSemaphorePermit);

pub(super) struct Relay {
    kv: Kv,
    reads: Semaphore,
    room: Arc<Semaphore>,
    batcher: Arc<Batcher<RelayedWrite, bool>>,
}

impl Relay {
    pub fn new(kv: Kv, shard_count: u16) -> Arc<Self> {
        let room = Arc::new(Semaphore::new(QUEUED_BYTES));
        let gap = (GAP_PER_SHARD * (shard_count.max(2) - 1).into()).min(LONGEST_GAP);
        Arc::new(Self {
            kv,
            reads: Semaphore::new(READS_AT_ONCE),
            room,
            batcher: Batcher::new(gap),
        })
    }

    pub async fn get(self: Arc<Self>, call: RelayKeys) -> Result<Vec<Lookup>, HostUnavailable> {
        let permit = self.reads.try_acquire().ok().filter(|_| call.keys.len() <= BATCH_KEYS);
        let _permit = permit.ok_or(HostUnavailable)?;
        Ok(self.kv.get_directly(&call.user, &call.keys, call.max_bytes.min(RELAYED_BYTES)).await)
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
