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
//!
//! # Values that must be `PartialEq`
//!
//! A value arrives as it was sent, or is refused. Serde's attributes apply: a field with `skip`,
//! `skip_serializing` or `skip_deserializing` arrives as its default, as does one that
//! `skip_serializing_if` leaves out. A conversion such as `from` may change numbers and text.
//!
//! In the cases below, the bytes could decode as another value. The whole argument or result must
//! then be `PartialEq`. Its sender decodes a copy, and refuses the value unless the two are equal.
//! `kiln run` can still print a refused result.
//!
//! | The value has | It is refused if, for example |
//! |---|---|
//! | An enum with `tag` or `untagged`, a field with `flatten`, or a `serde_json::Value` | An earlier variant of an untagged enum takes it. A skipped field does not hold its default. A conversion changes it. It has a NaN, which equals nothing. |
//! | A field or a variant that is not read by the name under which it is written | The field would arrive as its default, or as its sibling. |
//! | A field that `skip_serializing_if` leaves out, and whose default would be written | The field would arrive as that default. |
//! | A conversion that changes which fields and variants it has, or their order | The result is not equal to the value. |
//! | A tuple struct that leaves out a field | A later field would take its place. |
//!
//! With JSON arguments, [`Call::named`] and clients of your own, nothing is compared. The reader
//! still refuses a result that its sender could not check, a handle in place of a struct or a map,
//! and a number too large for an `f32`.
//!
//! # Reading ahead
//!
//! A node fetches ahead of a task that:
//!
//! - reads a blob sequentially, lists one folder after another, or reads a tree's files in order
//!   of name;
//! - reads its arguments in the order given, or its children's results in the order spawned;
//! - opens the same small files as your other tasks do, or many that were stored together.
//!
//! If a parent has `read` and its children's results exceed 16 MiB, each result is fetched as the
//! parent joins it, unless the last run of that entrypoint only passed them on. A
//! [`Blob::prefetch`] is queued until the node's cache has room. Once 262,144 are queued, further
//! ones are dropped, and the task's log says so.
//!
//! # Sharing work with a job that is still running
//!
//! A cached task waits for another job's call that differs only in its trees and in blobs of 1 MiB
//! or more, and takes its result if that call read nothing that differs. Only a job with 32 or
//! more unfinished tasks waits, and it stops doing so if slots are plentiful or its waits find
//! nothing.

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
mod returned;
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
/// | `writes = "2 GiB"` | Limit on all that it writes to blobs and trees, even those that it drops |
/// | `children = 100` | Limit on live children |
/// | `labels("big")` | It runs only on nodes that have these |
/// | `name = "other"` | Its name as an entrypoint, if not the function's |
///
/// Each object that a task holds counts as about 256 bytes of its memory. Each line of its log
/// counts as 16 bytes more than its text, against both its log and its memory.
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
        entrypoint::{Entrypoint, Received, TaskFuture, enter, travels},
        equality::{EqualityOf, Incomparable},
        returned::{KindOf, NoResult, Returned},
        shape::{Shape, ShapeOf, Unknown},
        sys::log,
    };

    /// The host calls of `kiln.wit`, as they are.
    pub mod raw {
        pub use crate::sys::*;
    }
}
