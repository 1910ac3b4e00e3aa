//! Storing and reading objects. These are the short forms: [`Client::store`] has the rest.

use std::path::Path;

use bytes::Bytes;
use kiln_types::{Handle, Object, Refusal};

use crate::{Blob, Client, Error};

impl Client {
    /// Streams, ranges, trees' entries, progress and pins.
    pub fn store(&self) -> &kiln_store::Client {
        &self.store
    }

    /// Stores `bytes` durably.
    pub async fn put_bytes(&self, bytes: impl Into<Bytes>) -> Result<Blob, Error> {
        self.store.put_bytes(bytes.into()).await?.object.try_into()
    }

    /// Stores a file as a blob, or a folder as a tree.
    pub async fn put_path(&self, path: &Path) -> Result<Object, Error> {
        Ok(self.store.put_path(path, |_| ()).await?.object)
    }

    /// Finds out where `handle` is stored.
    pub async fn resolve(&self, handle: Handle) -> Result<Object, Error> {
        Ok(self.store.resolve(handle).await?.ok_or(Refusal::UnknownObject { handle })?)
    }

    /// Reads a whole blob into memory.
    pub async fn read(&self, blob: &Object) -> Result<Bytes, Error> {
        Ok(self.store.read(blob, 0..blob.handle.len_bytes).await?)
    }

    /// Writes a blob or a tree to `path`, or fails and leaves nothing there.
    pub async fn get(&self, object: &Object, path: &Path) -> Result<(), Error> {
        Ok(self.store.get(object, path, |_| ()).await?)
    }
}
