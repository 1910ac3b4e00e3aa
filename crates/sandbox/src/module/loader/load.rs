//! Gets one module's native code from the nearest place that has it: memory, this machine's disk,
//! another machine, or the compiler.

use std::{
    fs::File,
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use kiln_types::Handle;
use parking_lot::MutexGuard;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Loaded, Loader, RunningEngine, expiry, is_evicted, on_own_thread};
use crate::module::{
    CodeExchange, Module, ModuleLoadError, UserKey,
    cache::{CachedModule, OpenedModule},
    child::CompilerRequest,
    compile_lock::CompileLock,
    mapped::{MappedModules, Room},
};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The guests of an evicted module stop within this time, as cancelled ones do.
const EVICT_WITHIN: Duration = Duration::from_secs(2);
const REPAY_WITHIN: Duration = Duration::from_millis(100);

fn is_idle(loaded: &Loaded) -> bool {
    loaded.as_ref().is_ok_and(|it| Arc::strong_count(&it.linked) == 1)
}

/// One user's request to load one module.
#[derive(Clone)]
pub(super) struct ModuleLoad {
    pub(super) loader: Arc<Loader>,
    pub(super) running_engine: RunningEngine,
    pub(super) cached: CachedModule,
    pub(super) user: UserKey,
    pub(super) handle: Handle,
}

impl ModuleLoad {
    pub(super) async fn find_or_compile<E>(
        self,
        wasm: impl Future<Output = Result<Bytes, E>>,
        mut exchange: Option<Box<dyn CodeExchange>>,
    ) -> Result<Loaded, ModuleLoadError<E>> {
        let mut contender = self.cached.contender();
        let (permit, mut lock) = loop {
            if let Some(loaded) = self.find().await? {
                return Ok(loaded);
            }
            // Take the permit before the lock. Otherwise other users would wait on the lock while
            // this user waits in their own queue.
            let permit = self.loader.compilers.acquire(self.user).await;
            let try_lock = move || contender.try_lock().map(|lock| (contender, lock));
            let acquired;
            (contender, acquired) = spawn_blocking(try_lock).await.map_err(io::Error::from)??;
            match acquired {
                Some(lock) => break (permit, lock),
                None => drop(permit),
            }
            sleep(POLL_INTERVAL).await;
        };
        // The previous holder of the lock may have finished a moment ago.
        if let Some(loaded) = self.find().await? {
            return Ok(loaded);
        }
        if let Some(exchange) = &mut exchange
            && let Some(loaded) = self.fetch_code(exchange.as_mut(), &mut lock).await?
        {
            return Ok(loaded);
        }
        let wasm = wasm.await.map_err(ModuleLoadError::Fetch)?;
        let compiled = on_own_thread(move || {
            let _held = permit;
            let loaded = self.compile(&wasm, lock)?;
            if let (Ok(_), Some(exchange), Ok(file)) =
                (&loaded, exchange, File::open(self.cached.path()))
            {
                exchange.publish(file);
            }
            Ok(loaded)
        });
        Ok(compiled.await?)
    }

    /// Fetches the native code from another machine. Returns `None` if this node must compile the
    /// module.
    async fn fetch_code(
        &self,
        exchange: &mut dyn CodeExchange,
        lock: &mut CompileLock,
    ) -> io::Result<Option<Loaded>> {
        let draft = self.blocking(|this| this.cached.draft()).await?;
        let mut fetch = exchange.fetch(self.cached.key(), draft.as_file().try_clone()?);
        loop {
            match timeout(POLL_INTERVAL, &mut fetch).await {
                Ok(true) => break,
                Ok(false) => return Ok(None),
                Err(_) => lock.heartbeat(),
            }
        }
        self.blocking(|this| this.cached.install_complete(draft).and_then(|()| this.open())).await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let this = self.clone();
        spawn_blocking(|| work(this)).await?
    }

    /// Looks in memory, and then on disk.
    async fn find(&self) -> io::Result<Option<Loaded>> {
        if let Some(loaded) = self.loader.loaded(self.handle) {
            return Ok(Some(loaded));
        }
        self.blocking(|this| this.open()).await
    }

    /// Fails if the node has no room for the module. It may have once some guests have ended.
    fn open(&self) -> io::Result<Option<Loaded>> {
        let Ok(size_bytes) = self.cached.path().metadata().map(|it| it.len()) else {
            return Ok(None);
        };
        let no_room = || io::Error::other("its guests already hold too many large modules");
        Ok(self.map(self.make_room(size_bytes).ok_or_else(no_room)?))
    }

    /// Drops idle modules if it must, then borrows, and then drops those of users who have more.
    fn make_room(&self, size_bytes: u64) -> Option<Arc<Room>> {
        let mut mapped = self.loader.mapped.lock();
        mapped.spare_bytes = 0;
        if let Some(room) = mapped.take_free(self.user, size_bytes) {
            return Some(room);
        }
        drop(mapped);
        self.uncache(is_idle);
        let mapped = || self.mapped();
        let room = mapped().take_by_evicting(self.user, size_bytes)?;
        if !std::mem::replace(&mut mapped().is_watched, true) {
            let this = self.clone();
            if thread::Builder::new().spawn(move || this.repay_when_asked()).is_err() {
                mapped().is_watched = false;
                return None;
            }
        }
        let began = Instant::now();
        while began.elapsed() < EVICT_WITHIN {
            self.uncache(is_evicted);
            if mapped().has_room_for(&room) {
                return Some(room);
            }
            thread::sleep(POLL_INTERVAL);
        }
        None
    }

    /// Runs for as long as modules have borrowed memory.
    fn repay_when_asked(&self) {
        loop {
            thread::sleep(REPAY_WITHIN);
            if self.mapped().must_repay() {
                self.uncache(is_idle);
                self.mapped().repay();
                self.uncache(is_evicted);
            }
            let mut mapped = self.mapped();
            if !mapped.is_borrowing() {
                mapped.is_watched = false;
                return;
            }
        }
    }

    /// The mapped modules, which know what they may borrow now.
    fn mapped(&self) -> MutexGuard<'_, MappedModules> {
        let spare_bytes = self.loader.spare_memory.get().map_or(0, |spare_bytes| spare_bytes());
        let mut mapped = self.loader.mapped.lock();
        mapped.spare_bytes = spare_bytes;
        mapped
    }

    fn uncache(&self, is_unwanted: impl Fn(&Loaded) -> bool) {
        let unwanted = self.loader.modules.lock().remove_all(is_unwanted);
        // Unmapping them takes a while, so it is done without the lock.
        drop(unwanted);
    }

    fn map(&self, room: Arc<Room>) -> Option<Loaded> {
        let OpenedModule { code, lines, manifest, size_bytes } =
            self.cached.open(&self.running_engine.engine)?;
        let linked = Arc::new(code.link().ok()?);
        let ticker = self.running_engine.ticker.clone();
        let module =
            Module { manifest: Arc::new(manifest), linked, lines: Arc::new(lines), ticker, room };
        Some(self.keep(Ok(module), size_bytes))
    }

    fn compile(&self, wasm: &[u8], mut lock: CompileLock) -> io::Result<Loaded> {
        let draft = self.cached.draft()?;
        let began = Instant::now();
        tracing::info!(module = %self.handle, "compiling a module");
        let path = std::path::absolute(draft.path())?;
        let canonical_nans = self.loader.config.canonical_nans;
        let request = CompilerRequest::Compile { path, canonical_nans, with_lines: true };
        match self.loader.config.compiler.run(&request, wasm, || lock.heartbeat())? {
            Ok(manifest) => self.cached.install(draft, manifest, self.user)?,
            Err(refusal) => return Ok(self.keep(Err(refusal), 0)),
        }
        tracing::info!(module = %self.handle, took = ?began.elapsed(), "compiled a module");
        self.open()?
            .ok_or_else(|| io::Error::other("the compiler left nothing usable in the cache"))
    }

    fn keep(&self, loaded: Loaded, size_bytes: u64) -> Loaded {
        let mut modules = self.loader.modules.lock();
        let evicted =
            modules.insert(self.handle, loaded.clone(), self.user, size_bytes, expiry(&loaded));
        // Unmapping them takes a while, so it is done without the lock.
        drop((modules, evicted));
        loaded
    }
}
