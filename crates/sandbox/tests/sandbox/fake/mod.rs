//! A farm in one process: children run at once in the same sandbox, and objects stay in memory.

pub mod host;
mod store;

use std::{
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
pub use host::FakeHost;
use kiln_sandbox::{Compiler, Module, ModuleLoadError, Sandbox, SandboxConfig, UserKey};
use kiln_types::{Failure, JobId, Object, Outcome, Payload, Refusal, Spec};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub use store::FakeStore;

/// No arguments.
pub const NONE: [(); 0] = [];

pub static PROBES: LazyLock<Bytes> = LazyLock::new(|| module(kiln_test_modules::PROBES));

pub fn module(path: &str) -> Bytes {
    std::fs::read(path).unwrap().into()
}

/// How a value mentions a handle.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Mention {
    #[serde(rename = "$blob")]
    Blob(u32),
    #[serde(rename = "$tree")]
    Tree(u32),
    #[serde(rename = "$task")]
    Task(u32),
}

pub fn config() -> SandboxConfig {
    let cache_dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("compiled");
    SandboxConfig {
        cache_dir,
        cache_bytes: kiln_sandbox::MAX_CACHE_BYTES,
        compiler: Compiler::InProcess,
        canonical_nans: false,
        threads: 2,
        max_guests: 2048,
        memory_bytes: 64 << 30,
    }
}

#[derive(Clone)]
pub struct Farm {
    pub sandbox: Sandbox,
    pub store: Arc<FakeStore>,
    probes: Object,
    ends: Arc<host::Ends>,
}

impl Farm {
    /// All tests share one sandbox, since each reserves terabytes of addresses.
    pub fn new() -> Self {
        static SANDBOX: LazyLock<Sandbox> = LazyLock::new(|| Sandbox::new(config()));
        Self::on(SANDBOX.clone())
    }

    pub fn on(sandbox: Sandbox) -> Self {
        let store = Arc::new(FakeStore::default());
        Self { sandbox, probes: store.put(PROBES.clone()), store, ends: Arc::default() }
    }

    pub async fn load(&self, module: &Object) -> Result<Module, Refusal> {
        let wasm = async { self.store.bytes(module) };
        self.sandbox.load(UserKey(0), module.handle, wasm).await.map_err(|error| match error {
            ModuleLoadError::Refused(refusal) => refusal,
            error => panic!("{error}"),
        })
    }

    /// The spec of a probe. `objects` are those that `args` mention.
    pub async fn spec(&self, entrypoint: &str, args: impl Serialize, objects: &[&Object]) -> Spec {
        let value = rmp_serde::to_vec_named(&args).unwrap().into();
        let objects = objects.iter().copied().cloned().collect();
        let module = self.load(&self.probes).await.unwrap();
        let entrypoint = module.manifest().entrypoint(entrypoint).unwrap();
        entrypoint.spec(self.probes.clone(), Payload { value, objects, tasks: Vec::new() })
    }

    pub fn host(&self) -> Arc<FakeHost> {
        FakeHost::new(self.clone(), JobId(rand::random()).root())
    }

    pub async fn run_with(
        &self,
        entrypoint: &str,
        args: impl Serialize,
        objects: &[&Object],
    ) -> Outcome {
        self.host().run(self.spec(entrypoint, args, objects).await).await.unwrap()
    }

    pub async fn run(&self, entrypoint: &str, args: impl Serialize) -> Outcome {
        self.run_with(entrypoint, args, &[]).await
    }
}

#[track_caller]
pub fn value<T: DeserializeOwned>(outcome: Outcome) -> T {
    let Outcome::Succeeded(payload) = outcome else { panic!("{outcome:#?}") };
    rmp_serde::from_slice(&payload.value).unwrap()
}

#[track_caller]
pub fn object(outcome: Outcome) -> Object {
    outcome.objects().first().unwrap_or_else(|| panic!("{outcome:#?}")).clone()
}

#[track_caller]
pub fn failure(outcome: Outcome) -> Failure {
    let Outcome::Failed(failure) = outcome else { panic!("{outcome:#?}") };
    Failure::clone(&failure)
}

pub async fn until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), wait).await.expect("it never happened");
}
