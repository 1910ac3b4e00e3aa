//! The seam between replicas and the file system.

mod folder;
mod memory;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

pub use folder::Folder;
pub use memory::{MemoryDisk, MemoryImage};

/// A flat set of named files.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// The name of every file.
    async fn list(&self) -> io::Result<Vec<String>>;

    /// A whole file, if there is one. What is read may not be durable.
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>>;

    /// Makes `name` hold `parts`, durably. A crash leaves either the old file or the new.
    async fn replace(&self, name: &str, parts: Vec<Bytes>) -> io::Result<Box<dyn DiskFile>>;

    /// Removes a file durably, if there is one.
    async fn remove(&self, name: &str) -> io::Result<()>;
}

/// A file that is open for writing. It may be padded with zeros past the last write.
#[async_trait]
pub trait DiskFile: Send {
    /// Writes `data` at `offset` and fsyncs. Only then writes `seal` after it, with no fsync.
    async fn write(&mut self, offset: u64, data: Bytes, seal: Bytes) -> io::Result<()>;
}
