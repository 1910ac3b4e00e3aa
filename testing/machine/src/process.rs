//! A process is a Tokio runtime whose clock moves only when it is told to. Dropping one kills it.

use std::{cell::Cell, time::Duration};

use tokio::{
    runtime::{Builder, RngSeed, Runtime, UnhandledPanic},
    task::JoinHandle,
    time::{self, Instant},
};

/// Ties a runtime's clock to the simulation's.
#[derive(Clone, Copy)]
struct Epoch {
    born: Duration,
    origin: Instant,
}

thread_local! {
    static RUNNING: Cell<Option<Epoch>> = const { Cell::new(None) };
    static BETWEEN: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The time since this thread's simulation began.
pub fn now() -> Duration {
    RUNNING.get().map_or(BETWEEN.get(), |epoch| epoch.born + epoch.origin.elapsed())
}

/// Sets the time as it is seen from outside any process.
pub fn set_now(now: Duration) {
    BETWEEN.set(now);
}

pub struct SimProcess {
    runtime: Runtime,
    epoch: Epoch,
    span: tracing::Span,
}

impl SimProcess {
    pub fn new(name: &str, seed: u64) -> Self {
        Self::with(name, seed, |_| {})
    }

    /// Like [`Self::new`], with further settings for its runtime.
    pub fn with(name: &str, seed: u64, configure: impl FnOnce(&mut Builder)) -> Self {
        let mut builder = Builder::new_current_thread();
        configure(&mut builder);
        let runtime = builder
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .build()
            .expect("a runtime with no I/O needs nothing from the system");
        let epoch = Epoch { born: now(), origin: runtime.block_on(async { Instant::now() }) };
        Self { runtime, epoch, span: tracing::error_span!(target: "kiln", "", "{name}") }
    }

    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.runtime.spawn(task)
    }

    /// Calls `make` on this process's clock. Anywhere else, it would read the real one.
    pub fn within<T>(&self, make: impl FnOnce() -> T) -> T {
        let _entered = self.runtime.enter();
        make()
    }

    /// Runs from now until `end`. A process that was not run for a while has been paused: it finds
    /// that its clock has jumped, and that all its timers are due at once.
    pub fn run_until(&self, end: Duration) {
        let at = |time: Duration| self.epoch.origin + (time - self.epoch.born);
        let (start, _entered) = (at(now()), self.span.enter());
        RUNNING.set(Some(self.epoch));
        self.runtime.block_on(async {
            if start > Instant::now() {
                time::advance(start - Instant::now()).await;
            }
            time::sleep_until(at(end)).await;
        });
        RUNNING.set(None);
    }
}
