//! Saves a file or a symlink that may hold the user's work, before an output replaces it.

use std::{
    ffi::{OsStr, OsString},
    fs::{DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, symlink},
    path::{Path, PathBuf},
};

use kiln_types::Handle;

use super::change::{Content, hash_of_symlink};
use crate::folder::{Folder, in_path};

/// Something that is about to be replaced or removed.
pub enum Edit {
    /// An open file, and the handle of its bytes.
    File(Handle, File),
    /// A symlink with this target.
    Symlink(OsString),
}

/// Copies `edit`, which has this name, into a private folder below `top`. Returns the copy's path.
pub fn save_edit(top: &Path, name: &OsStr, edit: Edit) -> io::Result<PathBuf> {
    let (content, hash) = match &edit {
        Edit::File(handle, _) => (Content::File(*handle), handle.hash),
        Edit::Symlink(target) => (Content::Symlink(target.clone()), hash_of_symlink(target)),
    };
    let folder = top.join(&blake3::Hash::from(hash).to_hex()[..16]);
    let copy = folder.join(name);
    let save = || {
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        if Content::of(&Folder::open(&folder)?, name) == content {
            return Ok(());
        }
        match edit {
            Edit::File(_, mut file) => {
                let mut partial = tempfile::NamedTempFile::new_in(&folder)?;
                io::copy(&mut file, partial.as_file_mut())?;
                partial.as_file().sync_all()?;
                partial.persist(&copy)?;
            }
            Edit::Symlink(target) => {
                let partial = tempfile::Builder::new().make_in(&folder, |it| symlink(&target, it));
                partial?.persist(&copy)?;
            }
        }
        [&folder, top].iter().try_for_each(|it| File::open(it)?.sync_all())
    };
    save().map_err(|error| in_path(&copy, error))?;
    Ok(copy)
}
