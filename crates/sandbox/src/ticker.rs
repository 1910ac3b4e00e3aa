//! Advances the epoch, at which guests yield, but only while some guest is executing.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::Duration,
};

use wasmtime::Engine;

const EPOCH: Duration = Duration::from_millis(4);
/// A guest that has not yielded since the last tick is waiting for a processor, and needs no
/// further tick. It still gets one at this interval, in case it set its deadline just after that
/// tick.
const IDLE_EPOCH: Duration = Duration::from_millis(100);

pub(crate) struct Ticker {
    shared: Arc<TickerState>,
    thread: Thread,
}

#[derive(Default)]
struct TickerState {
    executing: AtomicUsize,
    closed: AtomicBool,
}

/// Keeps the epoch advancing for as long as it lives.
pub(crate) struct Executing<'a>(&'a TickerState);

impl Ticker {
    pub(crate) fn start(engine: Engine) -> io::Result<Self> {
        let shared = Arc::new(TickerState::default());
        let theirs = shared.clone();
        let thread = thread::Builder::new().name("kiln-epoch".into()).spawn(move || {
            while !theirs.closed.load(SeqCst) {
                match theirs.executing.load(SeqCst) {
                    0 => thread::park(),
                    _ => thread::park_timeout(IDLE_EPOCH),
                }
                // Sleeping for a whole epoch means that a burst of short tasks wakes this thread
                // only once.
                thread::sleep(EPOCH);
                engine.increment_epoch();
            }
        })?;
        Ok(Self { shared, thread: thread.thread().clone() })
    }

    pub(crate) fn executing(&self) -> Executing<'_> {
        self.shared.executing.fetch_add(1, SeqCst);
        self.thread.unpark();
        Executing(&self.shared)
    }
}

impl Drop for Executing<'_> {
    fn drop(&mut self) {
        self.0.executing.fetch_sub(1, SeqCst);
    }
}

impl Drop for Ticker {
    fn drop(&mut self) {
        self.shared.closed.store(true, SeqCst);
        self.thread.unpark();
    }
}
