//! The calls that mount and store files. Here a mount is a copy, in this machine's temporary folder.
#![allow(missing_docs, reason = "`kiln.wit` documents them")]

use std::{
    cell::RefCell,
    collections::BTreeSet,
    env, fs, io,
    path::{Component, Path, PathBuf},
};

use super::{
    attempt::{allowed, current},
    objects::{self, Stored},
};
use crate::{Content, Object, sys::ObjectId};

/// The executable files that an attempt has mounted. A guest cannot make another, since WASI has no
/// modes: not even by copying one.
#[derive(Default)]
#[cfg_attr(not(unix), allow(dead_code))]
pub(super) struct Executables {
    inodes: RefCell<BTreeSet<(u64, u64)>>,
    /// A hard link to each, so that no other file gets its inode.
    pub links: RefCell<Option<tempfile::TempDir>>,
}

#[cfg(unix)]
impl Executables {
    fn add(&self, path: &Path) -> io::Result<()> {
        use std::os::unix::fs::{MetadataExt, PermissionsExt};
        fs::set_permissions(path, PermissionsExt::from_mode(0o755))?;
        let metadata = fs::metadata(path)?;
        self.inodes.borrow_mut().insert((metadata.dev(), metadata.ino()));
        let mut links = self.links.borrow_mut();
        *links = links.take().or_else(|| tempfile::tempdir().ok());
        if let Some(links) = &*links {
            _ = fs::hard_link(path, links.path().join(metadata.ino().to_string()));
        }
        Ok(())
    }

    pub fn has(&self, metadata: &fs::Metadata) -> bool {
        use std::os::unix::fs::MetadataExt;
        self.inodes.borrow().contains(&(metadata.dev(), metadata.ino()))
    }
}

/// A folder that is deleted when the attempt ends.
pub(crate) fn mount_folder() -> PathBuf {
    let make = || tempfile::tempdir().expect("the temporary folder can be written to");
    current().mounts.borrow_mut().get_or_insert_with(make).path().into()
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
    current().mounted.borrow_mut().insert(object);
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
                current().executables.add(&path)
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
    Ok(charged(objects::put(Stored::Blob(bytes))))
}

pub fn store_folder(path: &str) -> Result<ObjectId, String> {
    allowed("write", "store_folder");
    let tree = super::local::store_whole(path.as_ref()).map_err(|error| error.to_string())?;
    Ok(charged(tree.id()))
}

/// Charges for storing an object. As on a cluster, what is still as it was mounted is free.
fn charged(id: ObjectId) -> ObjectId {
    let attempt = current();
    let is_mounted = attempt.mounted.borrow().contains(&id);
    match &objects::get(id).stored {
        _ if is_mounted => {}
        Stored::Blob(bytes) => attempt.charge_write(bytes.len() as u64),
        Stored::Tree(entries) => {
            for content in entries.values() {
                match content {
                    Content::File { blob, .. } => _ = charged(blob.id()),
                    Content::Folder(tree) => _ = charged(tree.id()),
                    Content::Symlink(_) => {}
                }
            }
            attempt.charge_entries(entries);
        }
    }
    id
}
