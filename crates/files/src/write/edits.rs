//! Saves a file that may hold the user's work, before an output replaces it.

use std::{
    ffi::OsStr,
    fs::{DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use kiln_types::Handle;

use super::change::Content;
use crate::folder::{Folder, in_path};

/// Copies `file`, which has this name and handle, into a private folder below `top`. Returns the copy's path.
pub fn save_edit(top: &Path, name: &OsStr, handle: Handle, mut file: File) -> io::Result<PathBuf> {
    let folder = top.join(&blake3::Hash::from(handle.hash).to_hex()[..16]);
    let copy = folder.join(name);
    let mut save = || {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        if Content::of(&Folder::open(&folder)?, name) == Content::File(handle) {
            return Ok(());
        }
        let mut partial = tempfile::NamedTempFile::new_in(&folder)?;
        io::copy(&mut file, partial.as_file_mut())?;
        partial.as_file().sync_all()?;
        partial.persist(&copy)?;
        [&folder, top].iter().try_for_each(|it| File::open(it)?.sync_all())
    };
    save().map_err(|error| in_path(&copy, error))?;
    Ok(copy)
}
