//! Loads modules, links host calls, and runs and preempts guests.
//!
//! - `module` validates, compiles and caches modules.
//! - `guest` is one attempt's side of `wit/kiln.wit`: its handles, its limits and its calls.
//! - `threads` and `ticker` decide when a guest runs.
//! - [`Host`] is all that the sandbox knows of the cluster.

mod engine;
mod guest;
mod host;
mod module;
mod threads;
mod ticker;

use std::{ffi::OsString, path::PathBuf, sync::Arc};

pub use async_task::Task;
use bytes::Bytes;
pub use host::{Host, HostError, Writer};
use kiln_types::{Handle, Manifest, Outcome, Refusal, Spec, Stopped};
pub use module::{LoadError, Module, compile_main};
use tokio::{runtime, sync::Semaphore};

use crate::{guest::Attempt, module::Loader, threads::Threads};

/// The most that one read or write moves.
pub const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// The most blobs that one attempt may have open.
pub const MAX_WRITERS: usize = 16;
/// The largest module. Check a handle's length against it before fetching the bytes.
pub const MAX_MODULE_BYTES: u64 = 128 << 20;
/// The most memory that any guest gets, whatever its limit. One `memory.fill` cannot be
/// interrupted, and filling much more than this would overrun the deadline on a cancel.
pub const MAX_MEMORY_BYTES: u64 = 1 << 30;

/// How a node's sandbox is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where compiled modules are kept. The nodes of one machine should share it.
    pub cache_dir: PathBuf,
    /// A program, and its first arguments, that passes the rest to [`compile_main`].
    /// If empty, modules are compiled in this process.
    pub compiler: Vec<OsString>,
    /// The most threads that run guests: one more than the node's slots is enough.
    pub threads: usize,
    /// The most guests in memory at once. Further runs wait, so the node must evict waiting
    /// parents before it gets here.
    pub max_guests: u32,
}

/// Runs guests. Clones are cheap.
#[derive(Clone)]
pub struct Sandbox {
    loader: Arc<Loader>,
    threads: Arc<Threads>,
    places: Arc<Semaphore>,
}

impl Sandbox {
    /// Starts no thread and maps no memory until it is first used.
    pub fn new(config: Config) -> Self {
        Self {
            threads: Threads::new(config.threads),
            places: Arc::new(Semaphore::new(config.max_guests as usize)),
            loader: Arc::new(Loader::new(config)),
        }
    }

    /// Sets up the engine, which takes some 15 ms, so that the first task need not wait for that.
    pub async fn warm_up(&self) {
        self.loader.warm_up().await;
    }

    /// Validates a module without compiling it. Blocks.
    pub fn inspect(wasm: &[u8]) -> Result<Manifest, Refusal> {
        module::inspect(wasm)
    }

    /// The module that `handle` names. `wasm` is awaited only if this machine has not compiled it,
    /// and must be the handle's true bytes.
    pub async fn load<E>(
        &self,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Module, LoadError<E>> {
        self.loader.load(handle, wasm).await
    }

    /// The module that `handle` names, if it is in memory.
    pub fn loaded(&self, handle: Handle) -> Option<Module> {
        self.loader.loaded(handle)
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
        let attempt = Attempt::new(module.clone(), spec, host);
        let _place = self.places.acquire().await.map_err(|_| Stopped)?;
        Box::pin(attempt.run()).await
    }
}
