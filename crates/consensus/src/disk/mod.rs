//! The seam between replicas and the file system.

mod folder;
mod memory;
mod source;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

pub use folder::Folder;
pub use memory::{MemoryDisk, MemoryImage};
pub use source::Source;

/// A flat set of named files.
#[async_trait]
pub trait Disk: Send + Sync + 'static {
    /// The name of every file.
    async fn list(&self) -> io::Result<Vec<String>>;

    /// A whole file, if there is one. What is read may not be durable.
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>>;

    /// Makes `name` hold `source`, durably. A crash leaves either the old file or the new.
    async fn replace(&self, name: &str, source: Source) -> io::Result<NewFile>;

    /// Removes a file durably, if there is one.
    async fn remove(&self, name: &str) -> io::Result<()>;
}

/// What [`Disk::replace`] has made.
pub struct NewFile {
    /// For writing more to it.
    pub file: Box<dyn DiskFile>,
    /// How much it holds.
    pub length_bytes: u64,
}

/// A file that is open for writing. It may be padded with zeros past the last write.
#[async_trait]
pub trait DiskFile: Send {
    /// Writes `data` at `offset` and fsyncs. Only then writes `seal` after it, with no fsync.
    async fn write(&mut self, offset: u64, data: Bytes, seal: Bytes) -> io::Result<()>;
}
