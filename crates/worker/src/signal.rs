//! The flags by which the worker stops or preempts an attempt. The attempt reads them without
//! taking the worker's lock.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};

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
