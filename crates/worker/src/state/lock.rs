//! The lock on the worker's state, which the sessions share with guests' threads.
//!
//! Guests have a low priority, and on a saturated machine one may wait seconds for a processor. A
//! session that waits for such a thread stops renewing its lease, and its node is taken for lost.
//! This priority inversion is avoided in three ways:
//!
//! - The sessions' thread waits only briefly, and then turns to its other tasks. Leases and stops need no lock.
//! - Waiters poll. A queueing mutex wakes one waiter at a time, so a session would also have to wait
//!   for every guest that was ahead of it to be run.
//! - Sessions are woken after the lock is released. Waking one is a system call, and that is where
//!   the kernel is most likely to preempt the holder.

use std::{
    hint::spin_loop,
    mem,
    ops::{Deref, DerefMut},
    thread,
    time::Duration,
};

use kiln_types::ShardId;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use super::WorkerState;

/// These take some tens of microseconds, which is longer than a running thread usually holds the lock.
const SPINS: u32 = 1_000;
const FIRST_PAUSE: Duration = Duration::from_micros(20);
const PAUSES: u32 = 5;
pub(crate) const RETRY_LOCK_AFTER: Duration = Duration::from_millis(2);

pub(crate) struct StateLock {
    state: Mutex<WorkerState>,
    /// For each shard, notified when its session has something to send.
    session_wakers: Box<[Notify]>,
}

pub(crate) struct StateGuard<'a> {
    /// `None` only while this is dropped.
    state: Option<MutexGuard<'a, WorkerState>>,
    session_wakers: &'a [Notify],
}

impl StateLock {
    pub(crate) fn new(state: WorkerState) -> Self {
        let session_wakers = state.outboxes.iter().map(|_| Notify::new()).collect();
        Self { state: Mutex::new(state), session_wakers }
    }

    pub(crate) fn lock(&self) -> StateGuard<'_> {
        loop {
            if let Some(state) = self.try_lock() {
                return state;
            }
            thread::sleep(RETRY_LOCK_AFTER);
        }
    }

    /// Like [`Self::lock`], for a thread that must not block.
    pub(crate) async fn lock_patiently(&self) -> StateGuard<'_> {
        loop {
            if let Some(state) = self.try_lock() {
                return state;
            }
            tokio::time::sleep(RETRY_LOCK_AFTER).await;
        }
    }

    /// Gives up after about a millisecond, since the holder has then probably been preempted.
    pub(crate) fn try_lock(&self) -> Option<StateGuard<'_>> {
        for tries in 0..SPINS + PAUSES {
            if let Some(state) = self.state.try_lock() {
                return Some(StateGuard {
                    state: Some(state),
                    session_wakers: &self.session_wakers,
                });
            }
            match tries.checked_sub(SPINS) {
                None => spin_loop(),
                Some(pauses) => thread::sleep(FIRST_PAUSE * (1 << pauses)),
            }
        }
        None
    }

    pub(crate) fn session_waker(&self, shard: ShardId) -> &Notify {
        &self.session_wakers[usize::from(shard.0)]
    }
}

impl Drop for StateGuard<'_> {
    fn drop(&mut self) {
        let outboxes = self.state.iter_mut().flat_map(|state| &mut state.outboxes);
        let due = outboxes.map(|outbox| mem::take(&mut outbox.needs_wake)).zip(self.session_wakers);
        let due = Vec::from_iter(due.filter_map(|(is_due, waker)| is_due.then_some(waker)));
        self.state = None;
        due.into_iter().for_each(Notify::notify_one);
    }
}

impl Deref for StateGuard<'_> {
    type Target = WorkerState;

    fn deref(&self) -> &WorkerState {
        self.state.as_ref().expect("the lock is held until the guard is dropped")
    }
}

impl DerefMut for StateGuard<'_> {
    fn deref_mut(&mut self) -> &mut WorkerState {
        self.state.as_mut().expect("the lock is held until the guard is dropped")
    }
}
