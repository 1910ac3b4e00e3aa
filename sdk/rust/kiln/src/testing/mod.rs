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
//! It enforces capabilities and grants, and the limits on arguments, results, logs, writes,
//! children and open blobs. It differs from a cluster in these ways:
//!
//! - There is no sandbox. Local files, threads and statics shared between tasks all work in a
//!   test, but will not on a cluster. A mount is a copy in the temporary folder, and `mount_at`
//!   works only there. Clocks and randomness are real.
//! - Some floating-point functions, such as `powf`, differ in their last bits from WebAssembly's,
//!   so golden files may not match.
//! - `println!` goes to the test's own output, so only `log!` counts against `logs`. What a tree's
//!   entries count against `writes` is approximate.
//! - It ignores `memory`, `time` and `labels`. A task that is cancelled stops only at its next
//!   call to Kiln.
//! - All crates are linked together, so `Call::named` also finds the tasks of crates that its own
//!   does not depend on.
//! - `.module(&blob)` is ignored. Give the test a task of the same name, as `examples/checksums`
//!   does.
//! - Handles print differently, errors have no backtrace, and `time::processor()` is the time
//!   since the start.
//! - It reuses a result only for equal arguments, whatever the task observed of them.
//! - No task is ever restarted.
//! - Each task that runs or waits is a thread, so keep tests to a few thousand waiting parents.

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
