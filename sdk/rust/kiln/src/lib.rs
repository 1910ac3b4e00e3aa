//! Write tasks for Kiln: ordinary async functions, each run in a sandbox somewhere on the farm.
//!
//! ```no_run
//! use kiln::{Blob, Result, Tree};
//!
//! #[kiln::task(caps(read, write), cache)]
//! async fn louder(source: Blob) -> Result<Blob> {
//!     Blob::from_bytes(&source.bytes().await?.to_ascii_uppercase())
//! }
//!
//! #[kiln::task(caps(spawn, read, write))]
//! async fn all_louder(snapshot: Tree) -> Result<Vec<Blob>> {
//!     let jobs = snapshot.files().await?.map(|source| kiln::spawn(louder(source)));
//!     futures::future::try_join_all(jobs).await
//! }
//! ```
//!
//! `kiln run` builds the crate and runs it on a cluster, and `cargo test` runs it natively: see
//! [`testing`]. `docs/sdk.md` is the reference.

mod blob;
mod call;
mod entrypoint;
mod equality;
mod error;
mod executor;
pub mod fs;
mod overlap;
mod payload;
pub mod process;
mod python;
mod races;
mod shape;
mod sys;
mod task;
#[cfg(not(target_family = "wasm"))]
pub mod testing;
pub mod time;
mod tree;

pub use blob::{Blob, BlobReader, BlobWriter};
pub use call::Call;
pub use error::{Context, Error, ErrorKind, Result};
/// Makes an `async fn` an entrypoint of this module. Calling it then makes a [`Call`].
///
/// | Setting | Meaning |
/// |---|---|
/// | `caps(..)` | What it may do: `spawn`, `join`, `read`, `write`, `publish`, `log`, `clock` |
/// | `grants(..)` | What its descendants may do, besides that. `native` lets it start native commands. |
/// | `cache` | Its result may be reused for arguments in which all that it read is the same |
/// | `retries = 2` | How often to run it again if it fails |
/// | `memory = "64 MiB"`, `logs = "1 MiB"` | Limits on memory (at most 4 GiB) and log volume |
/// | `time = "90s"` | Limit on time spent holding a slot |
/// | `children = 100` | Limit on live children |
/// | `labels("gpu")` | It runs only on nodes that have these |
/// | `name = "other"` | Its name as an entrypoint, if not the function's |
pub use kiln_sdk_macros::task;
/// Makes an `async fn` a test that can spawn tasks, and make and read objects. See [`testing`].
pub use kiln_sdk_macros::test;
pub use payload::Object;
pub use python::PythonScript;
pub use task::{Task, spawn};
pub use tree::{Content, Entry, Tree};

/// Names `object` as one of the job's outputs. It is visible once the job succeeds.
/// `name` is a relative path. Needs `publish`.
pub fn publish(name: &str, object: &impl Object) -> Result<()> {
    sys::publish(name, object.id()).map_err(Error::data)
}

/// Writes a line to the task's log, formatted as by `println!`. Needs `log`.
#[macro_export]
macro_rules! log {
    ($($argument:tt)*) => { $crate::__private::log(&::std::format!($($argument)*)) };
}

/// Returns an error with a formatted message.
#[macro_export]
macro_rules! bail {
    ($($argument:tt)*) => {
        return ::std::result::Result::Err($crate::Error::msg(::std::format!($($argument)*)))
    };
}

/// What the macros expand to, and the raw boundary. Not a stable interface.
#[doc(hidden)]
pub mod __private {
    pub use inventory;

    pub use crate::{
        entrypoint::{Entrypoint, Fallible, Received, TaskFuture, enter, travels},
        equality::{EqualityOf, Incomparable},
        shape::{Shape, ShapeOf, Unknown},
        sys::log,
    };

    /// The host calls of `kiln.wit`, as they are.
    pub mod raw {
        pub use crate::sys::*;
    }
}
