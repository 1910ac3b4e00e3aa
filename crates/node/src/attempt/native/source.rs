//! Reads a native command's inputs from the store.

use std::{
    ops::Range,
    sync::{Arc, Weak},
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_native::{Source, SourceError};
use kiln_types::{Item, Object, Stopped, TreeEntry};

use super::AttemptHost;

/// A command keeps its slot while it waits for the store, since its other threads may be computing.
///
/// A view may outlive its command, and must not keep the attempt from being released.
pub(super) struct StoreSource(Weak<AttemptHost>);

impl StoreSource {
    pub(super) fn new(host: &Arc<AttemptHost>) -> Self {
        Self(Arc::downgrade(host))
    }

    fn host(&self) -> Result<Arc<AttemptHost>, Stopped> {
        self.0.upgrade().ok_or(Stopped)
    }
}

#[async_trait]
impl Source for StoreSource {
    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<Item>, SourceError> {
        let host = self.host()?;
        let entry = match host.lookup_in_memory(tree, name) {
            Some(entry) => entry,
            None => Box::pin(host.fetch_entry(tree, name)).await?,
        };
        Ok(entry.map(|entry| entry.item))
    }

    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, SourceError> {
        Ok(self.host()?.fetch_page(tree, after, limit).await?)
    }

    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, SourceError> {
        Ok(self.host()?.fetch_range(blob, range).await?)
    }
}
