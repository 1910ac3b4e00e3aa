//! Keeps recent modules in memory, and sees that each is compiled by one node of a machine.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use indexmap::IndexMap;
use kiln_types::{Handle, Kind, Refusal};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use wasmtime::Engine;

use super::{
    LoadError, Module, bad_module,
    cache::{Cached, Claim},
    compile::compile,
    inspect::check_size,
};
use crate::{Config, engine, guest::Linked, ticker::Ticker};

const MAX_MODULES: usize = 64;
const MAX_COMPILERS: usize = 2;
/// How long to wait for another node's compiler before one more node starts its own.
const PATIENCE_S: u64 = 5;
const LOOK_EVERY: Duration = Duration::from_millis(25);

type Loaded = Result<Module, Refusal>;

pub(crate) struct Loader {
    config: Arc<Config>,
    machinery: OnceCell<Machinery>,
    compilers: Arc<Semaphore>,
    /// The most recently used is last.
    modules: Mutex<IndexMap<Handle, Arc<OnceCell<Loaded>>>>,
}

#[derive(Clone)]
struct Machinery {
    engine: Engine,
    ticker: Arc<Ticker>,
}

enum Look {
    Found(Module),
    Claimed(Claim),
    BeingCompiled,
}

impl Loader {
    pub(crate) fn new(config: Config) -> Self {
        Self {
            config: Arc::new(config),
            machinery: OnceCell::new(),
            compilers: Arc::new(Semaphore::new(MAX_COMPILERS)),
            modules: Mutex::default(),
        }
    }

    pub(crate) async fn load<E>(
        &self,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Module, LoadError<E>> {
        if handle.kind != Kind::Blob {
            return Err(LoadError::Refused(bad_module("it is a tree, not a blob")));
        }
        check_size(handle.len_bytes).map_err(LoadError::Refused)?;
        let cell = self.cell(handle);
        // Boxed, so that the usual load, which finds its module in memory, is a small future.
        let loaded = cell.get_or_try_init(|| Box::pin(self.find_or_compile(handle, wasm))).await?;
        loaded.clone().map_err(LoadError::Refused)
    }

    pub(crate) fn loaded(&self, handle: Handle) -> Option<Module> {
        let mut modules = self.modules.lock();
        let (index, last) = (modules.get_index_of(&handle)?, modules.len() - 1);
        modules.move_index(index, last);
        modules[last].get()?.clone().ok()
    }

    /// If this fails, the first load tries again, and says why.
    pub(crate) async fn warm_up(&self) {
        _ = self.machinery().await;
    }

    async fn machinery(&self) -> io::Result<&Machinery> {
        let max_guests = self.config.max_guests;
        self.machinery.get_or_try_init(|| blocking(move || Machinery::start(max_guests))).await
    }

    fn cell(&self, handle: Handle) -> Arc<OnceCell<Loaded>> {
        let mut modules = self.modules.lock();
        let cell = modules.shift_remove(&handle).unwrap_or_default();
        if modules.len() >= MAX_MODULES {
            modules.shift_remove_index(0);
        }
        modules.insert(handle, cell.clone());
        cell
    }

    async fn find_or_compile<E>(
        &self,
        handle: Handle,
        wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Loaded, LoadError<E>> {
        let machinery = self.machinery().await?.clone();
        let cached = Cached::new(&self.config.cache_dir, &machinery.engine, handle);
        let began = Instant::now();
        let claim = loop {
            let (machinery, cached) = (machinery.clone(), cached.clone());
            let round = began.elapsed().as_secs() / PATIENCE_S;
            match blocking(move || machinery.look(&cached, round)).await? {
                Look::Found(module) => return Ok(Ok(module)),
                Look::Claimed(claim) => break claim,
                Look::BeingCompiled => tokio::time::sleep(LOOK_EVERY).await,
            }
        };
        let wasm = wasm.await.map_err(LoadError::Fetch)?;
        let turn = self.compilers.clone().acquire_owned().await.map_err(io::Error::other)?;
        let config = self.config.clone();
        let loaded = blocking(move || {
            // Held here, since the compiler carries on even if nobody waits for it any more.
            let _held = (claim, turn);
            if let Err(refusal) = compile(&config, handle, &wasm)? {
                return Ok(Err(refusal));
            }
            let missing = || io::Error::other("the compiler left nothing usable in the cache");
            machinery.open(&cached).ok_or_else(missing).map(Ok)
        });
        Ok(loaded.await?)
    }
}

impl Machinery {
    fn start(max_guests: u32) -> io::Result<Self> {
        let engine = engine::new(max_guests).map_err(io::Error::other)?;
        Ok(Self { ticker: Arc::new(Ticker::start(engine.clone())?), engine })
    }

    fn look(&self, cached: &Cached, round: u64) -> io::Result<Look> {
        if let Some(module) = self.open(cached) {
            return Ok(Look::Found(module));
        }
        let Some(claim) = cached.claim(round)? else { return Ok(Look::BeingCompiled) };
        // Whoever held the claim may have finished a moment ago.
        Ok(self.open(cached).map_or(Look::Claimed(claim), Look::Found))
    }

    fn open(&self, cached: &Cached) -> Option<Module> {
        let (component, manifest) = cached.open(&self.engine)?;
        let linked = Arc::new(Linked::new(&component).ok()?);
        Some(Module { manifest: Arc::new(manifest), linked, ticker: self.ticker.clone() })
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
