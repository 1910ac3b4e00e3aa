//! The flags by which the worker stops or preempts an attempt. The attempt reads them without
//! taking the worker's lock.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, Ordering::SeqCst},
    },
};

use kiln_types::AttemptId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Whether an attempt holds a slot.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SlotHold {
    None,
    Held,
    /// It holds a slot, and must give it up at its next checkpoint.
    YieldRequested,
}

#[derive(Default)]
pub(crate) struct AttemptSignal {
    stopped: AtomicBool,
    hold: AtomicU8,
    changed: Notify,
}

impl AttemptSignal {
    pub(crate) fn stop(&self) {
        self.stopped.store(true, SeqCst);
        self.wake();
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }

    pub(crate) fn set_hold(&self, hold: SlotHold) {
        self.hold.store(hold as u8, SeqCst);
        if hold != SlotHold::None {
            self.wake();
        }
    }

    pub(crate) fn is(&self, hold: SlotHold) -> bool {
        self.hold.load(SeqCst) == hold as u8
    }

    pub(crate) fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Calls `ready` now and after every change, until it returns a value.
    pub(crate) async fn until<T>(&self, mut ready: impl FnMut() -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(value) = ready() {
                return value;
            }
            changed.await;
        }
    }
}

/// The signal of each live attempt, with the term of the leader that sent it. Only the sessions' thread
/// uses this, so it can stop an attempt while a guest's thread has the worker's lock.
#[derive(Default)]
pub(crate) struct Signals(Mutex<BTreeMap<AttemptId, (Arc<AttemptSignal>, u64)>>);

impl Signals {
    pub(crate) fn add(&self, id: AttemptId, signal: Arc<AttemptSignal>, term: u64) {
        self.0.lock().insert(id, (signal, term));
    }

    pub(crate) fn stop(&self, id: AttemptId) {
        self.0.lock().remove(&id).inspect(|(signal, _)| signal.stop());
    }

    pub(crate) fn sent_before(&self, term: u64) -> Vec<AttemptId> {
        self.0.lock().iter().filter(|(_, it)| it.1 < term).map(|(&id, _)| id).collect()
    }

    pub(crate) fn forget_stopped(&self) {
        self.0.lock().retain(|_, (signal, _)| !signal.is_stopped());
    }
}
