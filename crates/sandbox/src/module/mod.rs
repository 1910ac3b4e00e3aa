//! From a module's handle to code that can run: validated, compiled once a machine, and cached.

mod cache;
mod compile;
mod inspect;
mod loader;
mod manifest;

use std::{io, sync::Arc};

pub use compile::compile_main;
pub(crate) use inspect::inspect;
use kiln_types::{Manifest, Refusal};
pub(crate) use loader::Loader;

use crate::{guest::Linked, ticker::Ticker};

/// A compiled module. Clones are cheap.
#[derive(Clone)]
pub struct Module {
    manifest: Arc<Manifest>,
    pub(crate) linked: Arc<Linked>,
    pub(crate) ticker: Arc<Ticker>,
}

impl Module {
    /// Its entrypoints.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }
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
    Io(#[from] io::Error),
}

fn bad_module(reason: impl std::fmt::Display) -> Refusal {
    Refusal::BadModule { reason: crate::guest::shorten(format!("{reason:#}")) }
}
