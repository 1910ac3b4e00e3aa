//! A module that is ready to run: what the loader produces, and what a guest is instantiated from.

use std::sync::Arc;

use kiln_types::Manifest;

use super::LinkedModule;
use crate::{line_table::LineTable, module::Room, ticker::Ticker};

/// A compiled module. Clones are cheap.
#[derive(Clone)]
pub struct Module {
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) linked: Arc<LinkedModule>,
    pub(crate) lines: Arc<LineTable>,
    pub(crate) ticker: Arc<Ticker>,
    pub(crate) room: Arc<Room>,
}

impl Module {
    /// Its entrypoints.
    pub fn manifest(&self) -> &Arc<Manifest> {
        &self.manifest
    }

    /// Returns once its memory is wanted for another user's module. Whoever holds it must then let
    /// go of it, and of its guests.
    pub async fn evicted(&self) {
        self.room.evicted().await;
    }
}
