//! Loads modules, links host calls, and runs and preempts guests.

mod host;

use std::{ffi::OsString, path::PathBuf, process::ExitCode, sync::Arc};

use bytes::Bytes;
pub use host::{Content, Entry, Host, HostError, Stopped, Writer};
use kiln_types::{Handle, Manifest, Outcome, Refusal, Spec};

/// The most that one read or write moves.
pub const MAX_TRANSFER_BYTES: usize = 4 << 20;
/// The most blobs that one attempt may have open.
pub const MAX_WRITERS: usize = 16;
/// The largest module. Check a handle's length against it before fetching the bytes.
pub const MAX_MODULE_BYTES: u64 = 128 << 20;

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

/// Why a module was not loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError<E> {
    /// The module is at fault, and would be on any node.
    #[error(transparent)]
    Refused(Refusal),
    /// Its bytes did not arrive.
    #[error("the module could not be fetched: {0}")]
    Fetch(E),
    /// This node is at fault.
    #[error("the module could not be compiled here: {0}")]
    Io(std::io::Error),
}

/// A compiled module. Clones are cheap.
#[derive(Clone)]
pub struct Module(Arc<Manifest>);

impl Module {
    /// Its entrypoints.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.0
    }
}

/// Runs guests. Clones are cheap.
#[derive(Clone)]
pub struct Sandbox;

impl Sandbox {
    /// Starts no thread and maps no memory until it is first used.
    pub fn new(_config: Config) -> Self {
        Self
    }

    /// Validates a module without compiling it. Blocks.
    pub fn inspect(_wasm: &[u8]) -> Result<Manifest, Refusal> {
        unimplemented!()
    }

    /// The module that `handle` names. `wasm` is awaited only if this machine has not compiled it.
    pub async fn load<E>(
        &self,
        _handle: Handle,
        _wasm: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Module, LoadError<E>> {
        unimplemented!()
    }

    /// Runs one attempt on a guest thread. Dropping the future stops the guest within an epoch.
    pub async fn run(
        &self,
        _module: &Module,
        _spec: Arc<Spec>,
        _host: Arc<dyn Host>,
    ) -> Result<Outcome, Stopped> {
        unimplemented!()
    }
}

/// The body of the compiler's process. `args` are those that follow [`Config::compiler`].
pub fn compile_main(_args: impl IntoIterator<Item = OsString>) -> ExitCode {
    unimplemented!()
}
