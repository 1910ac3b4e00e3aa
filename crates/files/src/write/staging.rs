//! The hidden folder in which a download is built, inside the folder that it is for.

use std::{
    collections::BTreeSet,
    ffi::{OsStr, OsString},
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::RwLock;
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, fstat, mkdirat, openat, readlinkat, renameat, symlinkat,
    unlinkat,
};

use super::lock::{self, Lock};
use crate::{
    Result, StoreError,
    folder::{Folder, file_type, in_path},
    linux::{boot_id, can_sync_file_system, mount_id, sync_file_system},
    local_error,
};

/// A staging folder's name goes on with eight digits of the boot's id, and eight random ones.
const PREFIX: &str = ".kiln-get-";
/// The folder inside it that holds the download.
pub const NEW: &str = "new";
/// Another machine's lock may be out of sight, so its staging folder is left alone for this long.
const FOREIGN_PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// Up to this many files and folders are fsynced one by one. For more it is far quicker to sync the
/// whole file system, although that waits for other programs' writes too.
const MAX_FSYNCS: usize = 256;

/// A staging folder, which is removed when this is dropped.
pub struct Staging {
    /// Work holds it for reading, so none is under way as it is removed.
    site: Arc<RwLock<Option<Site>>>,
    /// It is given up last.
    pub target_lock: Option<Lock>,
}

/// The open folders of one write.
pub struct Site {
    /// The folder that is to change.
    pub target: Folder,
    /// The path that led to the target when it was opened.
    pub path: PathBuf,
    /// The staging folder's name in the target.
    pub name: OsString,
    pub staging: Folder,
    /// Opened before any write, so that a sync of its file system reports all that failed.
    opened: File,
    /// A network or FUSE file system may ignore a sync of all of it.
    can_sync_all: bool,
    /// Shows that the staging folder is in use.
    lock: Option<Lock>,
}

impl Staging {
    /// Makes one in `target`, whose path is `path`, and removes those that killed commands left.
    pub async fn new(target: Folder, path: &Path) -> Result<Self> {
        let site = Site::new(target, path).map_err(|error| local_error(path, error))?;
        let staging = Self { site: Arc::new(RwLock::new(Some(site))), target_lock: None };
        staging.run(Site::remove_abandoned).await?;
        Ok(staging)
    }

    /// Does blocking work. Once that has begun, dropping `self` waits for it.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Site) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let site = self.site.clone();
        let run = move || site.read().as_ref().map_or(Err(io::ErrorKind::Interrupted.into()), work);
        let outcome = tokio::task::spawn_blocking(run).await?;
        outcome.map_err(|error| StoreError::Local(error.to_string()))
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        self.site.write().take();
    }
}

impl Site {
    fn new(target: Folder, path: &Path) -> io::Result<Self> {
        let (name, staging, opened, lock) = loop {
            let name = OsString::from(format!("{}{:08x}", own_prefix(), rand::random::<u32>()));
            mkdirat(&target, &name, Mode::RWXU)?;
            let claim = |it: Folder| Ok((it.reopen()?, Lock::try_take(&it)?, it));
            match target.child(&name).and_then(claim) {
                Ok((opened, Some(lock), staging)) => break (name, staging, opened, Some(lock)),
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    _ = target.remove_all(&name);
                    return Err(error);
                }
                // Before it was locked, another command took it for abandoned.
                _ => _ = unlinkat(&target, &name, AtFlags::REMOVEDIR),
            }
        };
        let can_sync_all = can_sync_file_system(&staging);
        let site = Self { target, path: path.into(), name, staging, opened, can_sync_all, lock };
        mkdirat(&site.staging, NEW, Mode::RWXU)?;
        Ok(site)
    }

    /// Makes another staging folder in `folder`, which is on another mount.
    pub fn annex(&self, folder: &Folder) -> io::Result<Self> {
        let annex = Self::new(folder.descend("".as_ref())?, &self.path)?;
        annex.remove_abandoned().map(|()| annex)
    }

    /// Names, in `error`, a path that is relative to the target.
    pub fn error_at(&self, path: &Path, error: impl Into<io::Error>) -> io::Error {
        in_path(&self.path.join(path), error.into())
    }

    /// Whether this many files and folders are left to [`Self::sync_all`].
    pub fn is_synced_as_a_whole(&self, count: usize) -> bool {
        self.can_sync_all && count > MAX_FSYNCS
    }

    pub fn sync_all(&self) -> io::Result<()> {
        sync_file_system(&self.opened).map_err(|error| self.error_at("".as_ref(), error))
    }

    /// Makes the entries of these folders of the target durable.
    pub fn sync_folders(&self, paths: BTreeSet<&Path>) -> io::Result<()> {
        if self.is_synced_as_a_whole(paths.len()) {
            return self.sync_all();
        }
        paths.into_iter().try_for_each(|path| {
            let synced = self.target.descend(path).and_then(|it| it.sync());
            synced.map_err(|error| self.error_at(path, error))
        })
    }

    fn remove_abandoned(&self) -> io::Result<()> {
        let names = self.target.names().unwrap_or_default();
        for name in names.iter().filter(|it| is_staging_name(it) && **it != self.name) {
            let Ok(Some((folder, lock))) = self.claim_abandoned(name) else { continue };
            // Its command may have moved files into place that this one will count on.
            self.sync_all()?;
            // Should it be alive after all, it must fail, and not move in what is half removed.
            match renameat(&folder, NEW, &folder, "abandoned") {
                Ok(()) | Err(rustix::io::Errno::NOENT) => {
                    _ = remove(&self.target, name, &folder, Some(lock));
                }
                Err(_) => {}
            }
        }
        Ok(())
    }

    fn claim_abandoned(&self, name: &OsStr) -> io::Result<Option<(Folder, Lock)>> {
        let folder = self.target.child(name)?;
        let (theirs, ours) = (folder.reopen()?.metadata()?, self.opened.metadata()?);
        let is_from_this_boot = name.as_encoded_bytes().starts_with(own_prefix().as_bytes());
        let age = ours.modified()?.duration_since(theirs.modified()?).unwrap_or_default();
        if theirs.uid() != ours.uid() || !(is_from_this_boot || age > FOREIGN_PATIENCE) {
            return Ok(None);
        }
        Ok(Lock::try_take(&folder)?.map(|lock| (folder, lock)))
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        if let Err(error) = remove(&self.target, &self.name, &self.staging, self.lock.take()) {
            tracing::warn!(%error, "cannot remove {}", self.path.join(&self.name).display());
        }
    }
}

/// Nothing can be renamed from one of these to another. Each Btrfs subvolume is a device of its own.
pub type Mount = (u64, Option<u64>);

pub fn mount_of(folder: &Folder) -> io::Result<Mount> {
    Ok((fstat(folder)?.st_dev, mount_id(folder)))
}

/// Copies what is at `old` in `from`, and all below it, to `new` in `to`, durably.
pub fn copy(from: &Folder, old: &Path, to: &Folder, new: &Path) -> io::Result<()> {
    let (mut uncopied, mut folders) = (vec![(old.to_owned(), new.to_owned())], Vec::new());
    while let Some((old, new)) = uncopied.pop() {
        let ((from, old_name), (to, new_name)) = (from.locate(&old)?, to.locate(&new)?);
        let stat = from.stat(old_name)?.ok_or(io::ErrorKind::NotFound)?;
        let mode = Mode::from_raw_mode(stat.st_mode);
        match file_type(&stat) {
            FileType::Directory => {
                mkdirat(&to, new_name, mode)?;
                let names = from.child(old_name)?.names()?;
                uncopied.extend(names.iter().map(|it| (old.join(it), new.join(it))));
                folders.push(new);
            }
            FileType::Symlink => {
                symlinkat(readlinkat(&from, old_name, Vec::new())?, &to, new_name)?;
            }
            _ => {
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let mut file = File::from(openat(&to, new_name, flags, mode)?);
                io::copy(&mut from.open_file(old_name)?, &mut file)?;
                file.sync_all()?;
            }
        }
    }
    folders.iter().try_for_each(|path| to.descend(path)?.sync())
}

/// Removes `staging`, which is `name` in `parent`.
fn remove(parent: &Folder, name: &OsStr, staging: &Folder, lock: Option<Lock>) -> io::Result<()> {
    let names = staging.names()?;
    names.iter().filter(|it| *it != lock::NAME).try_for_each(|it| staging.remove_all(it))?;
    drop(lock);
    match unlinkat(parent, name, AtFlags::REMOVEDIR) {
        // Another command has locked it since, and removes it.
        Err(rustix::io::Errno::NOENT | rustix::io::Errno::NOTEMPTY) => Ok(()),
        removed => Ok(removed?),
    }
}

fn own_prefix() -> String {
    format!("{PREFIX}{:08x}", boot_id().unwrap_or_default() as u32)
}

pub fn is_staging_name(name: &OsStr) -> bool {
    let digits = name.as_encoded_bytes().strip_prefix(PREFIX.as_bytes());
    digits.is_some_and(|it| it.len() == 16 && it.iter().all(u8::is_ascii_hexdigit))
}
