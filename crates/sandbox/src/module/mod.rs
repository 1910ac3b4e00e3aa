//! Turns a module's handle into runnable code. It validates the module, compiles it as rarely as
//! possible, and caches the result.
//!
//! A module is untrusted until it has been compiled, so only a child process parses it.
//! - `child` is that process, which runs `inspect`, `rewrite` and `compile`, and reads debug
//!   information in `dwarf`. `compiler` starts and bounds it.
//! - `loader` decides who compiles and when, with the per-user limits of `queue`. It shares the
//!   work with the machine's other nodes through `compile_lock`, and with other machines through `exchange`.
//! - `cache` keeps compiled modules on disk, and `fair_cache` in memory. `mapped` bounds those that
//!   only guests still keep.

mod cache;
mod child;
mod command;
mod compile;
mod compile_lock;
mod compiler;
mod dwarf;
mod embedded;
mod exchange;
mod fair_cache;
mod inspect;
mod instance_size;
mod loader;
mod manifest;
mod mapped;
mod queue;
mod rewrite;

use std::io;

pub use child::compile_main;
use compile::Code;
pub use compiler::Compiler;
pub use exchange::CodeExchange;
pub(crate) use inspect::inspect;
use kiln_types::Refusal;
pub(crate) use loader::Loader;
pub(crate) use mapped::Room;
use serde::{Deserialize, Serialize};

use crate::{guest::Module, line_table::LineTable, text::shorten};

/// Identifies the user who is charged for compiling and caching a module.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct UserKey(pub u64);

/// Why a module was not loaded.
#[derive(Debug, thiserror::Error)]
pub enum ModuleLoadError<E> {
    /// The module is at fault, and would be on any node.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The module's bytes could not be fetched.
    #[error("the module could not be fetched: {0}")]
    Fetch(E),
    /// This node is at fault.
    #[error("the module could not be compiled here: {0}")]
    Io(#[from] io::Error),
}

impl<E> ModuleLoadError<E> {
    /// Whether the compiler died of this module alone. Either it or this node may be at fault.
    pub fn is_compiler_death(&self) -> bool {
        let is_death = |cause: &(dyn std::error::Error + Send + Sync + 'static)| {
            cause.is::<compiler::CompilerDied>()
        };
        matches!(self, Self::Io(error) if error.get_ref().is_some_and(is_death))
    }
}

fn bad_module(reason: impl std::fmt::Display) -> Refusal {
    Refusal::BadModule { reason: shorten(format!("{reason:#}")) }
}
