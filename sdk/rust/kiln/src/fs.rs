//! Moves data between stored objects and [`std::fs`], for code that wants files.
//!
//! ```no_run
//! use kiln::{Result, Tree};
//!
//! #[kiln::task(caps(read, write), cache)]
//! async fn convert(sources: Tree) -> Result<Tree> {
//!     let folder = kiln::fs::mount(&sources)?;
//!     let text = std::fs::read_to_string(folder.join("readme.txt"))?;
//!     std::fs::write(folder.join("README"), text.to_uppercase())?;
//!     kiln::fs::store_folder(folder)
//! }
//! ```
//!
//! Each attempt has a file system of its own, which starts with only an empty `/tmp`. A mounted
//! file is fetched as it is read. Whatever is written stays in the task's memory, and is lost when
//! it ends unless it has been stored.

use std::{
    path::{Path, PathBuf},
    sync::atomic::{AtomicU32, Ordering},
};

use crate::{Blob, Error, Object, Result, Tree, sys};

/// Mounts a tree as a folder, or a blob as a file, and returns its new path. Needs `read`.
pub fn mount(object: &impl Object) -> Result<PathBuf> {
    static COUNT: AtomicU32 = AtomicU32::new(0);
    let path = sys::mount_folder().join(COUNT.fetch_add(1, Ordering::Relaxed).to_string());
    mount_at(&path, object).map(|()| path)
}

/// Mounts a tree or a blob at a path where nothing is yet, and makes the folders that lead there.
/// Needs `read`.
///
/// Under `cargo test` the files are this machine's, so the path must be in its temporary folder.
pub fn mount_at(path: impl AsRef<Path>, object: &impl Object) -> Result<()> {
    at(path.as_ref(), "mount at", |path| sys::mount(path, object.id()))
}

/// Stores the file at `path`, as it is now. Needs `write`.
pub fn store_file(path: impl AsRef<Path>) -> Result<Blob> {
    at(path.as_ref(), "store", sys::store_file).map(Blob::from_raw)
}

/// Stores the folder at `path` with all that is in it, as it is now. A mounted file that has not
/// been changed is neither fetched nor copied. Needs `write`.
pub fn store_folder(path: impl AsRef<Path>) -> Result<Tree> {
    at(path.as_ref(), "store", sys::store_folder).map(Tree::from_raw)
}

fn at<T>(path: &Path, verb: &str, call: impl FnOnce(&str) -> Result<T, String>) -> Result<T> {
    // Only the guest knows its working folder.
    let whole = std::path::absolute(path).map_err(|error| error.to_string());
    let done = whole.and_then(|whole| call(whole.to_str().ok_or("it is not UTF-8")?));
    done.map_err(|why| Error::data(format!("cannot {verb} `{}`: {why}", path.display())))
}
