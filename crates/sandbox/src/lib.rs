//! Loads modules, links host calls, and runs and preempts guests.
//!
//! - `module` validates, compiles and caches modules.
//! - `guest` is the host's side of `sdk/wit/kiln.wit`: one guest's handles, limits and host calls.
//! - `line_table` maps instructions to source lines for backtraces, and `text` bounds their length.
//! - `threads` and `ticker` decide when a guest runs.
//! - [`Host`] is all that the sandbox knows of the cluster.

mod engine;
mod guest;
mod host;
mod line_table;
mod module;
mod text;
mod threads;
mod ticker;

use std::{path::PathBuf, sync::Arc};

pub use async_task::Task;
use bytes::Bytes;
pub use guest::{FirstStep, Module};
pub use host::{BlobSink, Host, HostError, SameOutcome};
use kiln_types::{Handle, Manifest, Nans, Outcome, Refusal, Spec, Stopped, TaskId};
pub use module::{CodeExchange, Compiler, ModuleLoadError, UserKey, compile_main};
use tokio::{runtime, sync::Semaphore};

use crate::{guest::GuestRun, module::Loader, threads::Threads};

/// The most that one read or write moves.
pub const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// The most blobs that one attempt may have open.
pub const MAX_WRITERS: usize = 16;
/// The largest module. Check a handle's length against it before fetching the bytes.
pub const MAX_MODULE_BYTES: u64 = 128 << 20;
/// The most memory that any guest gets, whatever its limit: all that 32-bit addresses reach.
pub const MAX_MEMORY_BYTES: u64 = 4 << 30;

/// The most that a compiled module takes, and what all of them take on disk by default.
pub const MAX_CACHE_BYTES: u64 = 1 << 30;

/// How a node's sandbox is set up.
#[derive(Clone, Debug)]
pub struct SandboxConfig {
    /// Where compiled modules are kept. The nodes of one machine should share it.
    pub cache_dir: PathBuf,
    /// What they may take there, besides the newest.
    pub cache_bytes: u64,
    /// Where modules are parsed and compiled.
    pub compiler: Compiler,
    /// Whether guests get [`Nans::Canonical`], and not this processor's own.
    pub canonical_nans: bool,
    /// The most threads that run guests: one more than the node's slots is enough.
    pub threads: usize,
    /// The most guests in memory at once. Further runs wait, so the node must evict waiting parents
    /// before it reaches this limit.
    pub max_guests: u32,
    /// What the node gives to tasks. The more that is, the more finished guests leave ready for the next.
    pub memory_bytes: u64,
}

/// Runs guests. Clones are cheap.
#[derive(Clone)]
pub struct Sandbox {
    loader: Arc<Loader>,
    threads: Arc<Threads>,
    guest_permits: Arc<Semaphore>,
    nans: Nans,
}

impl Sandbox {
    /// Makes a sandbox. It starts only one idle thread, and maps no memory, until it is first used.
    pub fn new(mut config: SandboxConfig) -> Self {
        config.canonical_nans |= Nans::NATIVE == Nans::Canonical;
        Self {
            nans: if config.canonical_nans { Nans::Canonical } else { Nans::NATIVE },
            threads: Threads::new(config.threads),
            guest_permits: Arc::new(Semaphore::new(config.max_guests as usize)),
            loader: Arc::new(Loader::new(config)),
        }
    }

    /// Lets modules borrow the memory that guests may have and are not using, which `spare_bytes` gives.
    pub fn lend_to_modules(&self, spare_bytes: impl Fn() -> u64 + Send + Sync + 'static) {
        _ = self.loader.spare_memory.set(Box::new(spare_bytes));
    }

    /// The kind of NaN that guests produce on this node.
    pub fn nans(&self) -> Nans {
        self.nans
    }

    /// Sets up the engine, which takes some 15 ms, so that the first task need not wait for that.
    pub async fn warm_up(&self) {
        self.loader.warm_up().await;
    }

    /// Tests whether this machine can start a compiler and write to the cache. It uses no user's
    /// module, and waits in no user's queue.
    pub async fn check_compiler(&self) -> std::io::Result<()> {
        self.loader.check_compiler().await
    }

    /// Validates a module in this process, which an untrusted one can crash. Only for tests.
    pub fn inspect(wasm: &[u8]) -> Result<Manifest, Refusal> {
        module::inspect(wasm)
    }

    /// Validates the module that `handle` names, without compiling it. `wasm` must yield the
    /// handle's true bytes, and is awaited only if the result is not cached.
    pub async fn manifest<E>(
        &self,
        user: UserKey,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Arc<Manifest>, ModuleLoadError<E>> {
        self.loader.inspect(user, handle, wasm).await
    }

    /// The answer of [`Self::manifest`], if it is in memory.
    pub fn known_manifest(&self, handle: Handle) -> Option<Result<Arc<Manifest>, Refusal>> {
        self.loader.inspected(handle)
    }

    /// Loads the module that `handle` names. `wasm` must yield the handle's true bytes, and is
    /// awaited only if this machine has not compiled the module.
    pub async fn load<E>(
        &self,
        user: UserKey,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Module, ModuleLoadError<E>> {
        self.loader.load(user, handle, wasm, None).await
    }

    /// Like [`Self::load`], but fetches the native code from another machine if one has it.
    /// Otherwise it compiles the module, and offers the code to other machines.
    pub async fn load_shared<E>(
        &self,
        user: UserKey,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
        exchange: Box<dyn CodeExchange>,
    ) -> Result<Module, ModuleLoadError<E>> {
        self.loader.load(user, handle, wasm, Some(exchange)).await
    }

    /// The module that `handle` names, if it is in memory and can be had at once. The thread that renews
    /// a node's leases calls this, and must not wait for a guest's, which has a low priority.
    pub fn loaded(&self, handle: Handle) -> Option<Module> {
        self.loader.try_loaded(handle)?.ok()
    }

    /// Runs `future` on the guests' threads, with `runtime` for its timers. It must not block, nor
    /// start a thread, which would inherit the guests' low priority. Dropping the task stops any
    /// guest in it within an epoch.
    pub fn spawn<T: Send + 'static>(
        &self,
        runtime: runtime::Handle,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.threads.spawn(runtime, future)
    }

    /// Runs one attempt. Await it only inside [`Self::spawn`], and do little there afterwards: the
    /// next guest may be waiting for the same thread.
    ///
    /// It is [`Stopped`] if the host says so, or if this node has no memory to map for the guest.
    pub async fn run(
        &self,
        module: &Module,
        spec: Arc<Spec>,
        host: Arc<dyn Host>,
    ) -> Result<Outcome, Stopped> {
        let attempt = GuestRun::new(module.clone(), spec, host);
        let _permit = self.guest_permits.acquire().await.map_err(|_| Stopped)?;
        Box::pin(attempt.run()).await
    }

    /// Runs a task as far as its first request, with no side effects, and returns that request. It
    /// returns `None` if the module is not loaded or the task makes no request in time. It blocks
    /// for up to two epochs, so call it only on a guest thread.
    pub fn dry_run(&self, task: TaskId, spec: &Spec) -> Option<FirstStep> {
        let module = self.loader.loaded(spec.module.handle)?.ok()?;
        let _permit = self.guest_permits.try_acquire().ok()?;
        guest::first_step(&module, task, spec)
    }
}
