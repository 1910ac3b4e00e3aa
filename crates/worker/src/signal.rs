//! How the board reaches a running attempt, which reads these without taking the board's lock.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::SeqCst};

use tokio::sync::Notify;

/// Where an attempt stands with the node's slots.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hold {
    None,
    Held,
    /// It holds a slot, and must give it up at its next checkpoint.
    Wanted,
}

#[derive(Default)]
pub(crate) struct Signal {
    stopped: AtomicBool,
    hold: AtomicU8,
    changed: Notify,
}

impl Signal {
    pub(crate) fn stop(&self) {
        self.stopped.store(true, SeqCst);
        self.wake();
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }

    pub(crate) fn set_hold(&self, hold: Hold) {
        self.hold.store(hold as u8, SeqCst);
        if hold != Hold::None {
            self.wake();
        }
    }

    pub(crate) fn is(&self, hold: Hold) -> bool {
        self.hold.load(SeqCst) == hold as u8
    }

    pub(crate) fn wake(&self) {
        self.changed.notify_waiters();
    }

    /// Asks `ready` again after every change, until it gives a value.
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
