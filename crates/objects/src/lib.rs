//! Reads and writes a cluster's objects, from any process.
//!
//! | Folder | Its job |
//! |---|---|
//! | `cluster` | Calls to other processes: the catalog, and the nodes that hold packs. |
//! | `read` | The [`Reader`], which walks objects. Nodes and clients share it. |
//! | `client` | The [`StoreClient`]: uploads and pins. |
//!
//! The public modules are for `kiln-store`, which builds a node's store on them.
//!
//! Three terms are used throughout. A *holder* of a pack is a node that has a copy of it. A copy
//! *counts* toward durability if it is undamaged and its holder has checked it since it last started.
//! To *hold* a pack is to take a short lease on it in the catalog, which keeps the garbage collector
//! from dropping it.
//!
//! Every future here may be awaited on any executor. Blocking work runs on the store's own runtime.

mod client;
pub mod cluster;
mod error;
mod own_disk;
pub mod read;
mod tuning;
pub mod wire;

pub use client::{Piece, Progress, Record, RecordUpload, ShortPack, StoreClient, Stored};
pub use cluster::Shards;
pub use error::{Result, StoreError};
pub use kiln_catalog::{Pin, PinNote, ShortCounts, Statement, UNLIMITED_BYTES};
pub use kiln_types::{Item, TreeEntry};
pub use own_disk::OwnDisk;
pub use read::{MAX_WAITING_HINTS, ReadAhead, Reader, inline_log, inline_log_bytes};
pub use tuning::Tuning;
pub use wire::{FlushReports, GetStats, IsSettled, ReadThrough, Stats};
