//! Reads a native command's inputs from the store.

use std::{
    ops::Range,
    sync::{Arc, Weak},
    time::Instant,
};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_native::{Source, SourceError};
use kiln_types::{Ancestors, Item, Object, Stopped, TreeEntry};

use super::{AttemptHost, ahead::Ahead};

/// A command keeps its slot while it waits for the store, since its other threads may be computing.
///
/// A view may outlive its command, and must not keep the attempt from being released.
pub(super) struct StoreSource {
    host: Weak<AttemptHost>,
    pub(super) ahead: Ahead,
}

impl StoreSource {
    pub(super) fn new(host: &Arc<AttemptHost>) -> Self {
        Self { host: Arc::downgrade(host), ahead: Ahead::new() }
    }

    fn host(&self) -> Result<Arc<AttemptHost>, Stopped> {
        self.host.upgrade().ok_or(Stopped)
    }
}

#[async_trait]
impl Source for StoreSource {
    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<Item>, SourceError> {
        let host = self.host()?;
        let entry = match host.lookup_in_memory(tree, name) {
            Some(entry) => entry,
            None => {
                self.ahead.note_request();
                let began = Instant::now();
                let entry = Box::pin(host.fetch_entry(tree, name)).await?;
                self.ahead.lookups.add(began.elapsed());
                entry
            }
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
        let (host, start, began) = (self.host()?, range.start, Instant::now());
        self.ahead.note_request();
        let bytes = host.fetch_range(blob, range).await?;
        for range in self.ahead.note_read(blob, start, &bytes, began.elapsed()) {
            _ = host.ahead.hint(blob, range);
        }
        Ok(bytes)
    }

    fn opening(&self, blob: &Object, ancestors: Ancestors) {
        let (Ok(host), steps) = (self.host(), Vec::from_iter(ancestors)) else { return };
        let image = host.attempt.spec().module.handle;
        if self.ahead.is_bound_by_latency() || steps.last().is_none_or(|it| it.0.handle != image) {
            host.ahead.note_file(blob, &mut steps.into_iter());
        }
    }
}
