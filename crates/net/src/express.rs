//! Express threads, on which small jobs' data passes a large job's.
//!
//! A large job's first tasks all fetch at once. That fills every queue on the way: the readers' limits, the connections, the holders'
//! runtimes and the kernels' queues of threads. Sorting one of those would only move the wait to the next. So a node has a second runtime
//! for bulk work, with a higher priority, and one rule: **work that runs there waits for nothing that does not.**
//!
//! Work is *express* while that runtime is the current one, so no function has to pass a rank on. Its bulk calls have connections
//! of their own, which the peer serves on its express threads too. Whatever batches requests keeps one queue of each [`Class`].
//!
//! Only a node's process has such a runtime. In any other, all work is ordinary.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
};

use tokio::runtime::Handle;

/// What one attempt may read and write as express work.
pub const PASS_BYTES: u64 = 64 << 20;

static RUNTIME: OnceLock<Handle> = OnceLock::new();

/// Gives this process its express runtime. Only the first call has any effect.
pub fn install(runtime: Handle) {
    RUNTIME.get_or_init(|| runtime);
}

/// The express runtime, or `ordinary` if this process has none.
pub fn runtime_or(ordinary: &Handle) -> &Handle {
    RUNTIME.get().unwrap_or(ordinary)
}

/// The express runtime, if the caller's work is express.
pub fn current() -> Option<&'static Handle> {
    RUNTIME.get().filter(|express| Handle::try_current().is_ok_and(|it| it.id() == express.id()))
}

/// Whether some work is express.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// It is not.
    Ordinary,
    /// It is.
    Express,
}

impl Class {
    /// That of the caller's work.
    pub fn current() -> Self {
        if current().is_some() { Self::Express } else { Self::Ordinary }
    }
}

/// One `T` for each [`Class`].
#[derive(Default)]
pub struct PerClass<T>([T; 2]);

impl<T> PerClass<T> {
    /// Calls `make` for each.
    pub fn new(make: impl Fn() -> T) -> Self {
        Self([make(), make()])
    }

    /// The one for the caller's work.
    pub fn current(&self) -> &T {
        &self.0[Class::current() as usize]
    }
}

/// Makes one attempt's work express until it has moved [`PASS_BYTES`], since a job of one task can read a terabyte.
#[derive(Clone)]
pub struct Pass {
    left_bytes: Arc<AtomicU64>,
    ordinary: Handle,
}

impl Pass {
    /// Work of the ordinary class runs on `ordinary`, and so does express work that has used up its pass.
    pub fn new(class: Class, ordinary: Handle) -> Self {
        let left_bytes = if class == Class::Express { PASS_BYTES } else { 0 };
        Self { left_bytes: Arc::new(left_bytes.into()), ordinary }
    }

    /// Counts bytes that the attempt is about to move.
    pub fn charge(&self, size_bytes: u64) {
        let less = |left: u64| (left > 0).then(|| left.saturating_sub(size_bytes));
        _ = self.left_bytes.fetch_update(Relaxed, Relaxed, less);
    }

    /// The express runtime, while the pass lasts.
    fn express(&self) -> Option<&'static Handle> {
        RUNTIME.get().filter(|_| self.left_bytes.load(Relaxed) > 0)
    }

    /// Runs `work` as a task, which moves to the ordinary runtime once the pass is used up.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let Some(express) = self.express() else { return drop(self.ordinary.spawn(work)) };
        let (pass, mut work) = (self.clone(), Box::pin(work));
        express.spawn(async move {
            let is_used_up = poll_fn(|context| match pass.express() {
                Some(_) => work.as_mut().poll(context).map(|()| false),
                None => Poll::Ready(true),
            });
            if is_used_up.await {
                pass.ordinary.spawn(work);
            }
        });
    }

    /// Runs `work` on the caller's thread. Each of its steps has the class that the pass then allows.
    pub async fn apply_to<T>(self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|context| {
            let _entered = self.express().unwrap_or(&self.ordinary).enter();
            work.as_mut().poll(context)
        })
        .await
    }
}
