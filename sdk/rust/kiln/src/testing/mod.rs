//! Runs tasks natively, so that plain `cargo test` can test them.
//!
//! ```
//! use kiln::{Blob, Result};
//!
//! #[kiln::task(caps(read, write), cache)]
//! async fn shout(source: Blob) -> Result<Blob> {
//!     Blob::from_bytes(&source.bytes().await?.to_ascii_uppercase())
//! }
//!
//! // `#[kiln::test]` on an `async fn` does the same as `run`.
//! kiln::testing::run(async {
//!     let source = Blob::from_bytes(b"hello")?;
//!     assert_eq!(shout(source).await?.bytes().await?, b"HELLO");
//!     shout(source).await?;
//!     assert_eq!(kiln::testing::attempts("shout"), 1);
//!     Result::<()>::Ok(())
//! })
//! .unwrap();
//! ```
//!
//! An in-memory test host answers the calls of `kiln.wit`, and each attempt is a thread.
//! `docs/sdk.md` lists where it differs from a cluster.

mod attempt;
mod cluster;
mod data;
mod declared;
mod failures;
mod files;
mod ignore;
mod local;
mod objects;
mod tasks;

use std::{collections::BTreeMap, path::Path, pin::pin};

#[doc(hidden)]
pub use declared::TaskSettings;

use crate::{Content, Context, Result, Tree, executor};

/// The test host's implementations of the host calls.
pub(crate) mod calls {
    pub use super::{data::*, files::*, tasks::*};
}

/// Runs `test` as the first task of a new job, with every capability. Whatever it leaves running is
/// cancelled. Results are reused within one `run`, and not between them.
pub fn run<T>(test: impl Future<Output = T>) -> T {
    attempt::run_first(|| executor::block_on(pin!(test)))
}

/// Stores a folder of this machine, as `kiln run` does with one that is named as an argument.
pub fn tree_from(folder: impl AsRef<Path>) -> Result<Tree> {
    local::store(folder.as_ref()).context(folder.as_ref().display())
}

/// How often tasks of this entrypoint have started so far. A reused result does not count.
/// `textures::cook` counts one crate's, and `cook` every crate's.
pub fn attempts(entrypoint: &str) -> usize {
    attempt::current().cluster.lock().attempts.iter().filter(|it| it.has_name(entrypoint)).count()
}

/// All that has been published so far by tasks that succeeded, as a cluster would give it.
pub fn published() -> BTreeMap<String, Content> {
    attempt::current().cluster.lock().published()
}
