//! Takes an attempt's children to the ledger, without holding the attempt up.
//!
//! A child may be sent only once its arguments are durable, and should say which nodes hold its
//! inputs. Either can take a round trip or several. So a parent is given its child's id at once,
//! and all the children that it spawns during one such wait share the next.

use std::{mem, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use kiln_ledger::Near;
use kiln_store::{Durability, Scratch, Store, StoreError};
use kiln_types::{Spec, Stopped, TaskId};
use kiln_worker::Attempt;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};

use crate::{
    facilities::Facilities,
    inputs::inputs,
    setbacks::{believe, unstorable},
};

/// A parent waits once this many of its children do.
const MAX_WAITING: usize = 256;
/// Or once their specs weigh this much. They will all be queued for the ledger at once, in front of
/// other jobs' acts, and one spec's tiny blobs can take megabytes.
const MAX_WAITING_BYTES: usize = 1 << 20;
/// Inputs smaller than this together are fetched faster than they are worth looking for.
const MIN_LOCATED_BYTES: u64 = 256 << 10;
/// A child whose inputs are not found in this time may go to any node.
const LOCATE_WAIT: Duration = Duration::from_millis(500);

pub(crate) struct Spawns {
    node: Arc<Facilities>,
    attempt: Arc<Attempt>,
    scratch: Scratch,
    queue: Mutex<Queue>,
    shortened: Notify,
}

/// Children go in order, since one may have been given an earlier one to join.
#[derive(Default)]
struct Queue {
    waiting: Vec<(TaskId, Spec)>,
    waiting_bytes: usize,
    is_sending: bool,
}

impl Queue {
    fn has_room(&self) -> bool {
        self.waiting.len() < MAX_WAITING && self.waiting_bytes < MAX_WAITING_BYTES
    }

    /// Says whether the caller must start the sending.
    fn push(&mut self, child: TaskId, spec: Spec) -> bool {
        self.waiting_bytes += spec.size_bytes();
        self.waiting.push((child, spec));
        !mem::replace(&mut self.is_sending, true)
    }

    /// Takes all that wait. If none does, the sending is over.
    fn next_batch(&mut self) -> Option<Vec<(TaskId, Spec)>> {
        (self.is_sending, self.waiting_bytes) = (!self.waiting.is_empty(), 0);
        self.is_sending.then(|| mem::take(&mut self.waiting))
    }
}

impl Spawns {
    pub(crate) fn new(node: Arc<Facilities>, attempt: Arc<Attempt>, scratch: Scratch) -> Arc<Self> {
        Arc::new(Self { node, attempt, scratch, queue: Mutex::default(), shortened: Notify::new() })
    }

    pub(crate) async fn spawn(self: &Arc<Self>, spec: Spec) -> Result<TaskId, Stopped> {
        self.attempt.without_slot(self.until(Queue::has_room)).await?;
        let child = self.attempt.name_child(&spec).await?;
        let is_first = self.queue.lock().push(child, spec);
        if is_first {
            // Most children need no wait, and so no other thread.
            let mut sending = Box::pin(self.clone().send_all());
            if sending.as_mut().now_or_never().is_none() {
                self.node.bulk.spawn(sending);
            }
        }
        Ok(child)
    }

    /// Returns once every child so far is on its way to the ledger. An attempt must see to that
    /// before it waits for a child, cancels one or finishes. If it never can, the attempt is stopped.
    pub(crate) async fn sent(&self) {
        self.until(|queue| !queue.is_sending).await;
    }

    async fn until(&self, holds: impl Fn(&Queue) -> bool) {
        loop {
            let shortened = self.shortened.notified();
            if holds(&self.queue.lock()) {
                return;
            }
            shortened.await;
        }
    }

    async fn send_all(self: Arc<Self>) {
        while let Some(batch) = self.next_batch() {
            let Ok(sent) = self.attempt.unless_stopped(self.send(batch)).await else { return };
            if let Err(error) = sent {
                return match believe(&self.attempt, error) {
                    Ok(it) => self.attempt.finish(unstorable("a child's arguments", it).into()),
                    Err(Stopped) => self.attempt.give_up(),
                };
            }
        }
    }

    fn next_batch(&self) -> Option<Vec<(TaskId, Spec)>> {
        let batch = self.queue.lock().next_batch();
        self.shortened.notify_waiters();
        batch
    }

    async fn send(&self, mut batch: Vec<(TaskId, Spec)>) -> Result<(), StoreError> {
        let objects: Vec<_> = batch.iter().flat_map(|(_, spec)| spec.objects()).cloned().collect();
        let (stored, receipts) = self.scratch.persist(&objects, Durability::Result).await?;
        let places = batch.iter_mut().flat_map(|(_, spec)| spec.objects_mut());
        places.zip(stored).for_each(|(place, object)| *place = object);
        let nears = join_all(batch.iter().map(|(_, spec)| locate(&self.node.store, spec))).await;
        for ((child, spec), near) in batch.into_iter().zip(nears) {
            if self.attempt.spawn(child, spec, near, receipts.clone()).is_ok() {
                self.node.trace.spawned(&self.attempt, child);
            }
        }
        Ok(())
    }
}

/// The nodes that hold the most of what `spec` will read.
async fn locate(store: &Store, spec: &Spec) -> Vec<Near> {
    let inputs = inputs(spec);
    let lengths = inputs.iter().map(|(_, range)| range.end - range.start);
    if lengths.fold(0, u64::saturating_add) < MIN_LOCATED_BYTES {
        return Vec::new();
    }
    let found = timeout(LOCATE_WAIT, store.near(&inputs)).await.unwrap_or_default();
    found.into_iter().map(|(node, bytes)| Near { node, bytes }).collect()
}

#[test]
fn children_with_heavy_arguments_fill_the_queue_long_before_their_number_would() {
    use kiln_types::{Entrypoint, Handle, Home, JobId, Kind, MAX_INLINE_BYTES, Object, Payload};

    let handle = Handle { kind: Kind::Blob, len_bytes: MAX_INLINE_BYTES as u64, hash: [0; 32] };
    let tiny = Object { handle, home: Home::Inline(vec![0; MAX_INLINE_BYTES].into()) };
    let (name, params, caps, grants, options) = Default::default();
    let spec = Entrypoint { name, params, caps, grants, options }
        .spec(handle.into(), Payload { objects: vec![tiny; 100], ..Payload::default() });
    let mut queue = Queue::default();
    for _ in 0..2 {
        while queue.has_room() {
            queue.push(JobId([0; 16]).root(), spec.clone());
        }
        assert_eq!(queue.next_batch().map(|batch| batch.len()), Some(3));
    }
}
