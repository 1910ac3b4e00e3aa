//! Convenience methods for storing and reading objects. [`Client::store`] has the full interface.

use std::{
    env,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use kiln_files::{LocalFiles, LocalPath};
use kiln_types::{Handle, Object, Refusal};

use crate::{Blob, Client, Error};

/// The folder for this user's client-side caches: `$XDG_CACHE_HOME/kiln`.
pub fn cache_dir() -> Option<PathBuf> {
    let named = env::var_os("XDG_CACHE_HOME").filter(|folder| !folder.is_empty());
    Some(named.map(PathBuf::from).or_else(|| Some(env::home_dir()?.join(".cache")))?.join("kiln"))
}

/// The folder in which Kiln keeps this user's local cluster and web servers.
pub fn state_dir() -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    Some(state.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("kiln"))
}

/// The label under which an uploaded file or folder appears in the list of pins.
pub fn path_label(path: &Path) -> String {
    path.canonicalize().as_deref().unwrap_or(path).display().to_string()
}

impl Client {
    /// The store's own client, which offers streams, ranges, tree entries, progress and pins.
    pub fn store(&self) -> &kiln_objects::StoreClient {
        &self.store
    }

    /// Moves files between this machine's disks and the store, with progress and in stages.
    pub fn files(&self) -> LocalFiles {
        LocalFiles::new(&self.store)
    }

    /// Stores `bytes` durably.
    pub async fn put_bytes(&self, bytes: impl Into<Bytes>) -> Result<Blob, Error> {
        self.store.put_bytes(bytes.into()).await?.object.try_into()
    }

    /// `path` as the `kiln` command treats it: `.kilnignore` files are honoured, and an index in
    /// [`cache_dir`] spares reading the files that have not changed since the last time.
    pub fn local_path(&self, path: &Path) -> LocalPath {
        // The lowest address tells clusters apart well enough: a mix-up costs one full upload.
        let cluster = self.contacts().iter().min().map(ToString::to_string).unwrap_or_default();
        let index_prefix = cache_dir().map(|cache| cache.join(format!("indexes/{cluster}-")));
        LocalPath { index_prefix, honours_ignore_files: true, ..path.into() }
    }

    /// Stores a file as a blob, or a folder as a tree. See [`Self::local_path`].
    pub async fn put_path(&self, path: &Path) -> Result<Object, Error> {
        let store = self.store.labelled(&path_label(path));
        Ok(LocalFiles::new(&store).put_path(self.local_path(path), |_| ()).await?.object)
    }

    /// Finds out where `handle` is stored.
    pub async fn resolve(&self, handle: Handle) -> Result<Object, Error> {
        let mut found = self.store.resolve(handle).await?;
        if found.is_none() {
            found = match Box::pin(self.name_from_jobs(handle)).await? {
                Some(named) if named == handle.into() => self.store.resolve(handle).await?,
                inline => inline,
            };
        }
        Ok(found.ok_or(Refusal::UnknownObject { handle })?)
    }

    /// Reads a whole blob into memory.
    pub async fn read(&self, blob: &Object) -> Result<Bytes, Error> {
        Ok(self.store.read(blob, 0..blob.handle.len_bytes).await?)
    }

    /// Writes a blob or a tree to `path`, or fails and leaves nothing there.
    pub async fn get(&self, object: &Object, path: &Path) -> Result<(), Error> {
        Ok(self.files().get(object, path, |_| ()).await?)
    }
}
