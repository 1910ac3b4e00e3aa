//! The calls that mount and store files. Here a mount is a copy, in this machine's temporary folder.
#![allow(missing_docs, reason = "`kiln.wit` documents them")]

use std::{
    env, fs, io,
    path::{Component, Path, PathBuf},
};

use super::{
    attempt::{allowed, current},
    objects::{self, Stored},
};
use crate::{Blob, Content, Object, sys::ObjectId};

/// A folder that is deleted when the attempt ends.
pub(crate) fn mount_folder() -> PathBuf {
    let make = || tempfile::tempdir().expect("the temporary folder can be written to");
    current().mounts.get_or_init(make).path().into()
}

pub fn mount(path: &str, object: ObjectId) -> Result<(), String> {
    allowed("read", "mount");
    let path = Path::new(path);
    if !path.starts_with(env::temp_dir()) || path.components().any(|it| it == Component::ParentDir)
    {
        return Err("a test can mount only inside this machine's temporary folder".into());
    }
    if path.is_file() || fs::read_dir(path).is_ok_and(|mut entries| entries.next().is_some()) {
        return Err("something is there already".into());
    }
    let made = path.parent().map_or(Ok(()), fs::create_dir_all);
    made.and_then(|()| copy_out(path, object)).map_err(|error| error.to_string())
}

fn copy_out(path: &Path, object: ObjectId) -> io::Result<()> {
    let object = objects::get(object);
    let entries = match &object.stored {
        Stored::Blob(bytes) => return fs::write(path, bytes),
        Stored::Tree(entries) => entries,
    };
    fs::create_dir_all(path)?;
    entries.iter().try_for_each(|(name, content)| {
        let path = path.join(name);
        match content {
            Content::Folder(tree) => copy_out(&path, tree.id()),
            #[cfg(unix)]
            Content::File { blob, executable: true } => {
                copy_out(&path, blob.id())?;
                fs::set_permissions(path, std::os::unix::fs::PermissionsExt::from_mode(0o755))
            }
            Content::File { blob, .. } => copy_out(&path, blob.id()),
            #[cfg(unix)]
            Content::Symlink(target) => std::os::unix::fs::symlink(target, path),
            #[cfg(not(unix))]
            Content::Symlink(_) => Err(io::ErrorKind::Unsupported.into()),
        }
    })
}

pub fn store_file(path: &str) -> Result<ObjectId, String> {
    allowed("write", "store_file");
    let bytes = fs::read(path).map_err(|error| error.to_string())?;
    Blob::from_bytes(&bytes).map(|blob| blob.id()).map_err(|error| error.to_string())
}

pub fn store_folder(path: &str) -> Result<ObjectId, String> {
    allowed("write", "store_folder");
    super::tree_from(path).map(|tree| tree.id()).map_err(|error| error.to_string())
}
