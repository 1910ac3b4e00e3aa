//! Turns a module into native code. In a node, only the child process runs this.

use std::thread;

use kiln_types::{Manifest, Refusal};
use wasmtime::{Engine, Precompiled, component::Component};

use super::{LineTable, bad_module, dwarf::line_table, inspect, rewrite::rewrite};
use crate::guest::LinkedModule;

/// A module's native code, with its imports not yet resolved.
pub(super) enum Code {
    Component(Component),
    Core(wasmtime::Module),
}

/// What a node needs to run a module.
pub(super) struct Compiled {
    /// In Wasmtime's format.
    pub(super) code: Vec<u8>,
    pub(super) lines: LineTable,
    pub(super) manifest: Manifest,
}

/// Checks `wasm` in every way that a node will rely on, and compiles it.
pub(super) fn compile(engine: &Engine, wasm: &[u8], with_lines: bool) -> Result<Compiled, Refusal> {
    let manifest = inspect(wasm)?;
    let rewritten = rewrite(wasm).map_err(bad_module)?;
    let (code, lines) = thread::scope(|scope| {
        let read_lines = || line_table(wasm, &rewritten);
        let lines = with_lines.then(|| thread::Builder::new().spawn_scoped(scope, read_lines));
        let code = Code::compile(engine, &rewritten);
        (code, lines.and_then(|thread| thread.ok()?.join().ok()).unwrap_or_default())
    });
    let code = code.map_err(bad_module)?;
    code.link().map_err(bad_module)?;
    Ok(Compiled { code: code.serialize().map_err(bad_module)?, lines, manifest })
}

impl Code {
    fn compile(engine: &Engine, wasm: &[u8]) -> wasmtime::Result<Self> {
        Ok(if wasmparser::Parser::is_component(wasm) {
            Self::Component(Component::from_binary(engine, wasm)?)
        } else {
            Self::Core(wasmtime::Module::from_binary(engine, wasm)?)
        })
    }

    /// Resolves the module's imports to the sandbox's host calls.
    pub(super) fn link(&self) -> wasmtime::Result<LinkedModule> {
        match self {
            Self::Component(component) => LinkedModule::tasks(component),
            Self::Core(module) => LinkedModule::command(module),
        }
    }

    fn serialize(&self) -> wasmtime::Result<Vec<u8>> {
        match self {
            Self::Component(component) => component.serialize(),
            Self::Core(module) => module.serialize(),
        }
    }

    /// Maps the code that a file begins with.
    ///
    /// The file must begin with code that [`compile`] produced, and must never change, because the
    /// code is run without further checks.
    #[allow(unsafe_code)]
    pub(super) unsafe fn map(engine: &Engine, path: &str) -> wasmtime::Result<Self> {
        let kind = Engine::detect_precompiled_file(path)?;
        // SAFETY: the caller's promise is the one that these ask for.
        Ok(unsafe {
            match kind {
                Some(Precompiled::Component) => {
                    Self::Component(Component::deserialize_file(engine, path)?)
                }
                _ => Self::Core(wasmtime::Module::deserialize_file(engine, path)?),
            }
        })
    }
}
