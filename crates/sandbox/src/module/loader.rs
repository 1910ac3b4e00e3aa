//! Keeps recently used modules and manifests in memory. Each user has their own queue for
//! inspecting and compiling, even when two users want the same module.

mod load;

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiln_types::{Handle, Manifest, ObjectKind, Refusal};
use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};
use tokio::{
    sync::{OnceCell, oneshot},
    task::spawn_blocking,
};
use wasmtime::Engine;

use self::load::ModuleLoad;
use super::{
    CodeExchange, Module, ModuleLoadError, UserKey, bad_module,
    cache::CachedModule,
    child::CompilerRequest,
    fair_cache::FairCache,
    inspect::check_size,
    manifest,
    mapped::MappedModules,
    queue::{FairQueue, Semaphores},
};
use crate::{SandboxConfig, engine, ticker::Ticker};

/// The size of the in-memory module cache. The kernel cannot reclaim it, so it must fit in the
/// gigabyte that a node has for itself.
const MAX_MODULES_BYTES: u64 = 640 << 20;
const MAX_MODULES: u64 = 128;
const MAX_MANIFESTS_BYTES: u64 = 32 << 20;
const MAX_MANIFESTS: u64 = 1024;
/// The free space that `check_compiler` requires in the cache's folder.
const LEAST_FREE_BYTES: u64 = 64 << 20;
/// A refusal may have been caused by a temporary shortage of memory, so it is cached only briefly.
const REFUSAL_TTL: Duration = Duration::from_secs(30);

type Inspected = Result<Arc<Manifest>, Refusal>;
type Loaded = Result<Module, Refusal>;

pub(crate) struct Loader {
    config: SandboxConfig,
    running_engine: OnceCell<RunningEngine>,
    manifests: Mutex<FairCache<Handle, Inspected>>,
    modules: Mutex<FairCache<Handle, Loaded>>,
    mapped: Mutex<MappedModules>,
    pub(crate) spare_memory: std::sync::OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    /// When one user makes several calls for one module, the first does the work and the rest wait
    /// on these.
    inspecting: Semaphores<(UserKey, Handle)>,
    loading: Semaphores<(UserKey, Handle)>,
    /// A module's bytes are fetched only with a permit from one of these queues, so they also bound
    /// that memory.
    inspectors: FairQueue,
    compilers: FairQueue,
}

#[derive(Clone)]
struct RunningEngine {
    engine: Engine,
    ticker: Arc<Ticker>,
}

impl Loader {
    pub(crate) fn new(config: SandboxConfig) -> Self {
        Self {
            config,
            running_engine: OnceCell::new(),
            manifests: Mutex::new(FairCache::new(MAX_MANIFESTS_BYTES, MAX_MANIFESTS)),
            modules: Mutex::new(FairCache::new(MAX_MODULES_BYTES, MAX_MODULES)),
            mapped: Mutex::default(),
            spare_memory: Default::default(),
            inspecting: Semaphores::new(1),
            loading: Semaphores::new(1),
            inspectors: FairQueue::new(2, 6),
            compilers: FairQueue::new(1, 3),
        }
    }

    pub(crate) fn inspected(&self, handle: Handle) -> Option<Inspected> {
        self.manifests.lock().get(&handle)
    }

    pub(crate) fn loaded(&self, handle: Handle) -> Option<Loaded> {
        self.modules.lock().get(&handle).filter(|it| !is_evicted(it))
    }

    /// Like [`Self::loaded`], but gives `None` if another thread has the lock.
    pub(crate) fn try_loaded(&self, handle: Handle) -> Option<Loaded> {
        self.modules.try_lock()?.get(&handle).filter(|it| !is_evicted(it))
    }

    pub(crate) async fn inspect<E>(
        self: &Arc<Self>,
        user: UserKey,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Arc<Manifest>, ModuleLoadError<E>> {
        check_handle(handle)?;
        let first = self.inspecting.acquire((user, handle)).await;
        if let Some(inspected) = self.inspected(handle) {
            return Ok(inspected?);
        }
        let permit = self.inspectors.acquire(user).await;
        let this = self.clone();
        let wasm = wasm.await.map_err(ModuleLoadError::Fetch)?;
        let inspected = on_own_thread(move || {
            let _held = (first, permit);
            let inspected = this.config.compiler.inspect(&wasm)?.map(Arc::new);
            let size_bytes = inspected.as_deref().map_or(0, manifest::size_bytes);
            let expiry = expiry(&inspected);
            this.manifests.lock().insert(handle, inspected.clone(), user, size_bytes, expiry);
            Ok(inspected)
        });
        Ok(inspected.await??)
    }

    pub(crate) async fn load<E>(
        self: &Arc<Self>,
        user: UserKey,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
        exchange: Option<Box<dyn CodeExchange>>,
    ) -> Result<Module, ModuleLoadError<E>> {
        check_handle(handle)?;
        if let Some(loaded) = self.loaded(handle) {
            return Ok(loaded?);
        }
        let _first = self.loading.acquire((user, handle)).await;
        let running_engine = self.running_engine().await?.clone();
        let cached = CachedModule::new(&self.config, &running_engine.engine, handle);
        let load = ModuleLoad { loader: self.clone(), running_engine, cached, user, handle };
        // This is boxed to keep the future small for the usual load, which finds its module in
        // memory.
        Ok(Box::pin(load.find_or_compile(wasm, exchange)).await??)
    }

    /// Starts the engine. If that fails, the first load tries again and reports the error.
    pub(crate) async fn warm_up(&self) {
        _ = self.running_engine().await;
    }

    pub(crate) async fn check_compiler(self: &Arc<Self>) -> io::Result<()> {
        self.running_engine().await?;
        let this = self.clone();
        on_own_thread(move || {
            let SandboxConfig { ref cache_dir, ref compiler, canonical_nans, .. } = this.config;
            std::fs::create_dir_all(cache_dir)?;
            let draft = tempfile::NamedTempFile::new_in(cache_dir)?;
            match fallocate(&draft, FallocateFlags::empty(), 0, LEAST_FREE_BYTES) {
                Ok(()) | Err(Errno::OPNOTSUPP) => {}
                Err(error) => return Err(error.into()),
            }
            let path = std::path::absolute(draft.path())?;
            compiler.check(&CompilerRequest::Compile { path, canonical_nans, with_lines: true })
        })
        .await
    }

    async fn running_engine(&self) -> io::Result<&RunningEngine> {
        let start = async || {
            let config = self.config.clone();
            spawn_blocking(move || RunningEngine::start(&config)).await?
        };
        self.running_engine.get_or_try_init(start).await
    }
}

impl RunningEngine {
    fn start(config: &SandboxConfig) -> io::Result<Self> {
        let engine = engine::new(config).map_err(io::Error::other)?;
        Ok(Self { ticker: Arc::new(Ticker::start(engine.clone())?), engine })
    }
}

fn is_evicted(loaded: &Loaded) -> bool {
    loaded.as_ref().is_ok_and(|module| module.room.is_evicted())
}

fn expiry<T>(verdict: &Result<T, Refusal>) -> Option<Instant> {
    verdict.is_err().then(|| Instant::now() + REFUSAL_TTL)
}

fn check_handle(handle: Handle) -> Result<(), Refusal> {
    match handle.kind {
        ObjectKind::Blob => check_size(handle.len_bytes),
        ObjectKind::Tree => Err(bad_module("it is a tree, not a blob")),
    }
}

/// Runs `work` on a new thread. Waiting for a child process can take minutes, so it must not occupy
/// one of the runtime's few blocking threads. The work continues even if the caller stops waiting.
async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    thread::Builder::new().name("kiln-compile".into()).spawn(move || _ = sender.send(work()))?;
    receiver.await.map_err(io::Error::other)?
}

#[test]
fn a_nodes_session_never_waits_for_a_guest_that_is_looking_for_a_module() {
    let sandbox = crate::Sandbox::new(SandboxConfig {
        cache_dir: Default::default(),
        cache_bytes: 0,
        compiler: crate::Compiler::InProcess,
        canonical_nans: false,
        threads: 1,
        max_guests: 1,
        memory_bytes: 0,
    });
    let handle = format!("blob-{}-3", "ab".repeat(32)).parse().unwrap();
    let (session, (tell, told)) = (sandbox.clone(), std::sync::mpsc::channel());
    let _held_by_a_guest = sandbox.loader.modules.lock();
    thread::spawn(move || tell.send(session.loaded(handle).is_none()));
    assert_eq!(told.recv_timeout(Duration::from_secs(10)), Ok(true), "the session waited");
}
