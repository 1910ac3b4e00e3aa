//! Fetches modules from the store, and loads them into the sandbox.

mod shared_code;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use kiln_net::{Problem, Problems};
use kiln_sandbox::{Module, ModuleLoadError, Sandbox, UserKey};
use kiln_store::{Store, StoreError};
use kiln_types::{Manifest, Object, ObjectKind, Refusal};
use kiln_worker::Attempt;
use tokio::{
    runtime,
    task::JoinSet,
    time::{Instant, sleep},
};

pub(crate) use self::shared_code::SharedCode;
use crate::health::SelfCheck;

/// A node waits this long to hand back an attempt whose compiler died, in case it is chosen again.
const COMPILER_DEATH_PAUSE: Duration = Duration::from_millis(250);

/// Why a module cannot be used.
pub(crate) enum ModuleError {
    /// The module is invalid, so no node could use it.
    Refused(Refusal),
    /// Another node, or this one later, may do better.
    Store(StoreError),
}

impl ModuleError {
    pub(crate) fn is_loss(&self) -> bool {
        matches!(self, Self::Store(StoreError::Lost { .. }))
    }

    /// Converts a permanent failure into a refusal. A transient one is returned as an error.
    pub(crate) fn into_refusal(self) -> Result<Refusal, StoreError> {
        match self {
            Self::Refused(refusal) => Ok(refusal),
            Self::Store(StoreError::Lost { handle }) => Ok(Refusal::UnknownObject { handle }),
            Self::Store(error) => Err(error),
        }
    }

    fn unavailable(reason: impl ToString) -> Self {
        Self::Store(StoreError::Unavailable(reason.to_string()))
    }
}

impl From<StoreError> for ModuleError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Invalid(reason) => Self::Refused(Refusal::BadModule { reason }),
            other => Self::Store(other),
        }
    }
}

impl From<ModuleLoadError<StoreError>> for ModuleError {
    fn from(error: ModuleLoadError<StoreError>) -> Self {
        match error {
            ModuleLoadError::Refused(refusal) => Self::Refused(refusal),
            ModuleLoadError::Fetch(error) => error.into(),
            ModuleLoadError::Io(error) => Self::unavailable(error),
        }
    }
}

#[derive(Clone)]
pub(crate) struct ModuleLoader {
    pub(crate) sandbox: Sandbox,
    pub(crate) compiler_check: Arc<SelfCheck>,
    shared_code: SharedCode,
    problems: Problems,
    store: Store,
    bulk: runtime::Handle,
}

impl ModuleLoader {
    pub(crate) fn new(sandbox: Sandbox, shared_code: SharedCode, problems: Problems) -> Self {
        let SharedCode { store, bulk, .. } = shared_code.clone();
        let warming = sandbox.clone();
        bulk.spawn(async move { warming.warm_up().await });
        let checked = sandbox.clone();
        let compiler_check =
            SelfCheck::start(&bulk, "this node cannot compile modules", move || {
                let sandbox = checked.clone();
                async move { sandbox.check_compiler().await }
            });
        Self { sandbox, compiler_check, shared_code, problems, store, bulk }
    }

    /// Checks a module and lists its entrypoints, without compiling it. Any thread may call this.
    pub(crate) async fn manifest(
        &self,
        user: UserKey,
        module: &Object,
    ) -> Result<Arc<Manifest>, ModuleError> {
        if module.handle.kind == ObjectKind::Tree {
            return Ok(Arc::new(Manifest::of_image()));
        } else if let Some(known) = self.sandbox.known_manifest(module.handle) {
            return known.map_err(ModuleError::Refused);
        }
        let (this, module) = (self.clone(), module.clone());
        let inspect =
            async move { this.sandbox.manifest(user, module.handle, this.fetch(&module)).await };
        // A set aborts its task when it is dropped, so a caller who gives up leaves the queue.
        let mut task = JoinSet::new();
        task.spawn_on(inspect, &self.bulk);
        let ended = task.join_next().await.and_then(Result::ok);
        Ok(ended.ok_or_else(|| ModuleError::unavailable("the node is stopping"))??)
    }

    /// Taints the attempt if this node's NaN bit patterns are not those that its spec names, so
    /// that neither its result nor its ancestors' are reused. The returned problem is shown to
    /// operators until it is dropped.
    pub(crate) fn check_nans(&self, attempt: &Attempt) -> Option<Problem> {
        let (ours, wanted) = (self.sandbox.nans(), attempt.spec().nans);
        (ours != wanted).then(|| {
            attempt.taint();
            self.problems.raise(format_args!(
                "it has {ours} NaNs and a job has {wanted} ones, so its results cannot be reused; \
                 set `canonical_nans = true` on every node"
            ))
        })
    }

    /// Fetches and compiles the attempt's module. Call this on the bulk runtime.
    pub(crate) async fn load(&self, attempt: &Attempt) -> Result<Module, ModuleError> {
        let (user, module) = (UserKey(attempt.user()), &attempt.spec().module);
        let (handle, wasm, began) = (module.handle, self.fetch(module), Instant::now());
        let loaded = match self.shared_code.exchange(attempt.owner(), handle) {
            Some(exchange) => self.sandbox.load_shared(user, handle, wasm, exchange).await,
            None => self.sandbox.load(user, handle, wasm).await,
        };
        if let Err(ModuleLoadError::Io(_)) = loaded {
            self.compiler_check.request();
        }
        if let Err(error) = &loaded
            && error.is_compiler_death()
        {
            tracing::warn!(attempt = %attempt.id(), %error, "the compiler died");
            sleep(COMPILER_DEATH_PAUSE).await;
            attempt.report_compiler_death(began.elapsed());
        }
        Ok(loaded?)
    }

    async fn fetch(&self, module: &Object) -> Result<Bytes, StoreError> {
        self.store.read(module, 0..module.handle.len_bytes).await
    }
}
