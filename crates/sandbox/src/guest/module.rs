//! A module that is ready to run: what the loader produces, and what a guest is instantiated from.

use std::sync::Arc;

use kiln_types::Manifest;

use super::LinkedModule;
use crate::{line_table::LineTable, ticker::Ticker};

/// A compiled module. Clones are cheap.
#[derive(Clone)]
pub struct Module {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) linked: Arc<LinkedModule>,
    pub(crate) lines: Arc<LineTable>,
    pub(crate) ticker: Arc<Ticker>,
}

impl Module {
    /// Its entrypoints.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }
}
