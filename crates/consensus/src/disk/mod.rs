//! The file system as replicas see it, so that tests can replace it.

mod folder;
mod memory;
mod source;

use std::io;

use async_trait::async_trait;
use bytes::Bytes;

pub use folder::FolderDisk;
pub use memory::{MemoryDisk, MemoryImage};
pub use source::LazyBytes;

/// A flat set of named files.
#[async_trait]
pub trait ReplicaDisk: Send + Sync + 'static {
    /// The name of every file.
    async fn list(&self) -> io::Result<Vec<String>>;

    /// A whole file, if there is one. What is read may not be durable.
    async fn read(&self, name: &str) -> io::Result<Option<Bytes>>;

    /// Makes `name` hold `source`, durably. A crash leaves either the old file or the new.
    async fn replace(&self, name: &str, source: LazyBytes) -> io::Result<NewFile>;

    /// Opens a file that is there, and fsyncs it and its name. That does not cover what an earlier
    /// fsync failed to write: the kernel may still serve such bytes, and never try to write them again.
    async fn reopen(&self, name: &str) -> io::Result<NewFile>;

    /// Removes a file durably, if there is one.
    async fn remove(&self, name: &str) -> io::Result<()>;

    /// How full the disk is, if that can be told.
    async fn space(&self) -> Option<DiskSpace>;
}

/// The answer of [`ReplicaDisk::space`].
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskSpace {
    /// What can still be written.
    pub free_bytes: u64,
    /// What the files take.
    pub used_bytes: u64,
    /// What their replacements take, while those are being written.
    pub draft_bytes: u64,
    /// What a cache takes that makes way as the files grow.
    pub cache_bytes: u64,
}

/// What [`ReplicaDisk::replace`] has made, or [`ReplicaDisk::reopen`] has opened.
pub struct NewFile {
    /// For writing more to it.
    pub file: Box<dyn DiskFile>,
    /// How much it holds.
    pub length_bytes: u64,
}

/// A file that is open for writing. It may be padded with zeros past the last write.
#[async_trait]
pub trait DiskFile: Send {
    /// Writes `data` at `offset` and fsyncs. Only then writes `seal` over its last bytes, with no fsync.
    async fn write(&mut self, offset: u64, data: Bytes, seal: Bytes) -> io::Result<()>;
}
