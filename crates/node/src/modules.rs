//! Modules, from the store to the sandbox.

use std::sync::Arc;

use bytes::Bytes;
use indexmap::IndexMap;
use kiln_sandbox::{LoadError, MAX_MODULE_BYTES, Module, Sandbox};
use kiln_store::{Store, StoreError};
use kiln_types::{Handle, Kind, Manifest, Object, Refusal};
use parking_lot::Mutex;
use tokio::{runtime, sync::OnceCell};

const MANIFESTS_KEPT: usize = 256;

type Inspected = Result<Arc<Manifest>, Refusal>;

/// Why a module cannot be used.
pub(crate) enum ModuleError {
    /// It could not be on any node.
    Refused(Refusal),
    /// Another node, or this one later, may do better.
    Store(StoreError),
}

impl ModuleError {
    /// What to tell a caller who will not try again, unless the trouble is of a kind that passes.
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

#[derive(Clone)]
pub(crate) struct Modules {
    pub(crate) sandbox: Sandbox,
    store: Store,
    bulk: runtime::Handle,
    manifests: Arc<Mutex<IndexMap<Handle, Arc<OnceCell<Inspected>>>>>,
}

impl Modules {
    pub(crate) fn new(sandbox: Sandbox, store: Store, bulk: runtime::Handle) -> Self {
        Self { sandbox, store, bulk, manifests: Arc::default() }
    }

    /// Checks a module and lists its entrypoints, without compiling it.
    pub(crate) async fn manifest(&self, module: &Object) -> Result<Arc<Manifest>, ModuleError> {
        let cell = {
            let mut manifests = self.manifests.lock();
            if manifests.len() > MANIFESTS_KEPT {
                manifests.shift_remove_index(0);
            }
            manifests.entry(module.handle).or_default().clone()
        };
        let inspect = || async {
            let wasm = self.fetch(module).await?;
            let inspected = self.bulk.spawn_blocking(move || Sandbox::inspect(&wasm).map(Arc::new));
            inspected.await.map_err(ModuleError::unavailable)
        };
        cell.get_or_try_init(inspect).await?.clone().map_err(ModuleError::Refused)
    }

    pub(crate) async fn load(&self, module: &Object) -> Result<Module, ModuleError> {
        self.sandbox.load(module.handle, self.fetch(module)).await.map_err(|error| match error {
            LoadError::Refused(refusal) => ModuleError::Refused(refusal),
            LoadError::Fetch(error) => error,
            LoadError::Io(error) => ModuleError::unavailable(error),
        })
    }

    async fn fetch(&self, module: &Object) -> Result<Bytes, ModuleError> {
        let Handle { kind, len_bytes, .. } = module.handle;
        if kind != Kind::Blob || len_bytes > MAX_MODULE_BYTES {
            let reason = format!("a module is one file of at most {MAX_MODULE_BYTES} bytes");
            return Err(ModuleError::Refused(Refusal::BadModule { reason }));
        }
        Ok(self.store.read(module, 0..len_bytes).await?)
    }
}
