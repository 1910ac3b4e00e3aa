//! Stores objects on nodes, and reads them from anywhere.
//!
//! | Folder | Its job |
//! |---|---|
//! | `disk` | one node's durable packs, and its cache of chunks |
//! | `cluster` | other processes: the catalog, and fetching from and shipping to holders |
//! | `read` | the [`Reader`], which walks objects; nodes and clients share it |
//! | `node` | the [`Store`]: what attempts write, serving peers, scrub, repair and collection |
//! | `client` | the [`Client`]: put, get and pins |
//!
//! Every future here may be awaited on any executor. What blocks runs on the store's own runtime.

mod client;
mod cluster;
mod config;
mod disk;
mod error;
mod node;
mod read;
mod wire;

pub use client::{Client, Piece, Progress, ShortPack, Stored};
pub use cluster::{Referred, Shards};
pub use config::{Config, Tuning, Wiring};
pub use error::StoreError;
pub use kiln_catalog::Pin;
pub use kiln_types::{Entry, Item};
pub use node::{BlobWriter, Durability, Scratch, Store};
pub use read::Reader;
pub use wire::{GetStats, IsSettled, ReadThrough, Stats};
