//! Stores objects on nodes, and reads them from anywhere.
//!
//! | Folder | Its job |
//! |---|---|
//! | `disk` | One node's durable packs, its archive and its cache of chunks. |
//! | `cluster` | Calls to other processes: the catalog, and the nodes that hold packs. |
//! | `read` | The [`Reader`], which walks objects. Nodes and clients share it. |
//! | `node` | The [`Store`]: attempts' writes, serving peers, scrubbing, repair and garbage collection. |
//! | `client` | The [`StoreClient`]: uploads and pins. |
//!
//! Three terms are used throughout. A *holder* of a pack is a node that has a copy of it. A copy
//! *counts* toward durability if it is undamaged and its holder has checked it since it last started.
//! To *hold* a pack is to take a short lease on it in the catalog, which keeps the garbage collector
//! from dropping it.
//!
//! Every future here may be awaited on any executor. Blocking work runs on the store's own runtime.

mod client;
mod cluster;
mod config;
mod disk;
mod error;
mod node;
mod read;
mod tuning;
mod wire;

pub use client::{Piece, Progress, ShortPack, StoreClient, Stored};
pub use cluster::Shards;
pub use config::{StoreConfig, Wiring};
pub use error::StoreError;
pub use kiln_catalog::{Pin, PinNote, ShortCounts, Statement, TaskTag, UNLIMITED_BYTES};
pub use kiln_protocol::ObjectOwner;
pub use kiln_types::{Item, TreeEntry};
pub use node::{
    BlobWriter, Durability, EarlierPacks, HoldDate, Lender, Scratch, Store, TreeWriter, WriteTerms,
};
pub use read::{MAX_WAITING_HINTS, ReadAhead, Reader, inline_log, inline_log_bytes};
pub use tuning::Tuning;
pub use wire::{FlushReports, GetStats, IsSettled, ReadThrough, Stats};
