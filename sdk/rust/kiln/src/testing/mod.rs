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
mod objects;
mod tasks;

use std::{collections::BTreeMap, fs, path::Path, pin::pin};

#[doc(hidden)]
pub use declared::TaskSettings;

use crate::{Blob, Content, Context, Result, Tree, executor};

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
    let folder = folder.as_ref();
    let mut entries = Vec::new();
    for entry in fs::read_dir(folder).context(folder.display())? {
        let entry = entry?;
        let content = content_of(&entry.path()).context(entry.path().display())?;
        entries.push((entry.file_name().to_string_lossy().into_owned(), content));
    }
    Tree::from_paths(entries)
}

fn content_of(path: &Path) -> Result<Content> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        return Ok(tree_from(path)?.into());
    }
    if metadata.is_symlink() {
        return Ok(Content::Symlink(fs::read_link(path)?.to_string_lossy().into()));
    }
    #[cfg(unix)]
    let executable = std::os::unix::fs::MetadataExt::mode(&metadata) & 0o100 != 0;
    #[cfg(not(unix))]
    let executable = false;
    Ok(Content::File { blob: Blob::from_bytes(&fs::read(path)?)?, executable })
}

/// How often tasks of this entrypoint have started so far. A reused result does not count.
/// `textures::cook` counts one crate's, and `cook` every crate's.
pub fn attempts(entrypoint: &str) -> usize {
    attempt::current().cluster.lock().attempts.iter().filter(|it| it.has_name(entrypoint)).count()
}

/// All that has been published so far by tasks that succeeded.
pub fn published() -> BTreeMap<String, Content> {
    attempt::current().cluster.lock().published.clone()
}
