//! Finds out whether this node is at fault when an attempt cannot go on. The attempt's failure
//! alone proves nothing, since a user chose what it does, so the node runs a test of its own.

use std::{
    fmt::Display,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use memmap2::MmapMut;
use tokio::{runtime, sync::Notify, time::sleep};

const RECHECK_EVERY: Duration = Duration::from_secs(1);

/// A test that runs on each request, and again for as long as it fails.
#[derive(Default)]
pub(crate) struct SelfCheck {
    wanted: Notify,
    has_failed: AtomicBool,
}

impl SelfCheck {
    /// `meaning` is logged when the test begins to fail.
    pub(crate) fn start<E: Display, F: Future<Output = Result<(), E>> + Send>(
        runtime: &runtime::Handle,
        meaning: &'static str,
        test: impl Fn() -> F + Send + 'static,
    ) -> Arc<Self> {
        let check = Arc::<Self>::default();
        let this = check.clone();
        runtime.spawn(async move {
            loop {
                if !this.has_failed() {
                    this.wanted.notified().await;
                }
                let error = test().await.err().map(|error| error.to_string());
                let had_failed = this.has_failed.swap(error.is_some(), Relaxed);
                if let (false, Some(error)) = (had_failed, error) {
                    tracing::error!(%error, "{meaning}");
                }
                sleep(RECHECK_EVERY).await;
            }
        });
        check
    }

    /// Asks for the test to be run soon.
    pub(crate) fn request(&self) {
        self.wanted.notify_one();
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }
}

/// Tests whether the node can map as much memory as a guest was last refused. A process limit or
/// strict overcommit can refuse memory that the node's own budget allows.
pub(crate) struct MemoryCheck {
    refused_bytes: Arc<AtomicU64>,
    check: Arc<SelfCheck>,
}

impl MemoryCheck {
    pub(crate) fn start(runtime: &runtime::Handle) -> Self {
        let refused_bytes = Arc::<AtomicU64>::default();
        let wanted_bytes = refused_bytes.clone();
        // It asks the kernel, as a guest does: the allocator might answer from its own reserve. The
        // memory is never touched, so it costs nothing.
        let reserve = move || {
            std::future::ready(MmapMut::map_anon(wanted_bytes.load(Relaxed) as usize).map(drop))
        };
        let check = SelfCheck::start(runtime, "the machine refuses this node memory", reserve);
        Self { refused_bytes, check }
    }

    pub(crate) fn on_refused(&self, size_bytes: u64) {
        self.refused_bytes.store(size_bytes, Relaxed);
        self.check.request();
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.check.has_failed()
    }
}
