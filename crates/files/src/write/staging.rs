//! The hidden folder in which a download is built, inside the folder that it is for.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::{OsStr, OsString},
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{AtFlags, Mode, mkdirat, renameat, unlinkat};

use super::{
    annex::{Annex, Mount},
    journal,
    lock::{self, Lock},
};
use crate::{
    Result, StoreError,
    folder::{Folder, in_path},
    linux::{boot_id, can_sync_file_system, sync_file_system},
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

/// A folder that is to change, and the staging folder in it, which is removed when this is dropped.
pub struct Site {
    /// The folder that is to change.
    pub(super) target: Folder,
    /// The path that led to the target when it was opened.
    pub(super) path: PathBuf,
    /// The staging folder's name in the target.
    pub(super) name: OsString,
    pub(super) staging: Folder,
    pub(super) annexes: Mutex<BTreeMap<Mount, Annex>>,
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
    pub(super) fn new(target: Folder, path: &Path) -> io::Result<Self> {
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
        let site = Self {
            target,
            path: path.into(),
            name,
            staging,
            annexes: Mutex::default(),
            opened,
            can_sync_all,
            lock,
        };
        mkdirat(&site.staging, NEW, Mode::RWXU)?;
        Ok(site)
    }

    /// Names, in `error`, a path that is relative to the target.
    pub(super) fn error_at(&self, path: &Path, error: impl Into<io::Error>) -> io::Error {
        in_path(&self.path.join(path), error.into())
    }

    /// Whether this many files and folders are left to [`Self::sync_all`].
    pub(super) fn is_synced_as_a_whole(&self, count: usize) -> bool {
        self.can_sync_all && count > MAX_FSYNCS
    }

    pub(super) fn sync_all(&self) -> io::Result<()> {
        sync_file_system(&self.opened).map_err(|error| self.error_at("".as_ref(), error))
    }

    /// Makes the entries of these folders of the target durable.
    pub(super) fn sync_folders(&self, paths: BTreeSet<&Path>) -> io::Result<()> {
        if self.is_synced_as_a_whole(paths.len()) {
            return self.sync_all();
        }
        paths.into_iter().try_for_each(|path| {
            let synced = self.target.descend(path).and_then(|it| it.sync());
            synced.map_err(|error| self.error_at(path, error))
        })
    }

    pub(super) fn remove_abandoned(&self) -> io::Result<()> {
        let names = self.target.names().unwrap_or_default();
        for name in names.iter().filter(|it| is_staging_name(it) && **it != self.name) {
            let Ok(Some((folder, lock))) = self.claim_abandoned(name) else { continue };
            journal::recover((&self.target, &self.path), name, &folder)?;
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
        // No other machine writes to a local disk, so this one has restarted.
        let is_urgent = self.can_sync_all && journal::is_in(&folder);
        if theirs.uid() != ours.uid() || !(is_from_this_boot || is_urgent || age > FOREIGN_PATIENCE)
        {
            return Ok(None);
        }
        Ok(Lock::try_take(&folder)?.map(|lock| (folder, lock)))
    }
}

/// Undoes what commands that were killed had begun in the folder `path`. It changes nothing if there
/// were none. It fails, once, if files could not be put back, and says where they are.
pub fn recover(path: &Path) -> io::Result<()> {
    let Ok(folder) = Folder::open(path) else { return Ok(()) };
    let has_journal = |it: Folder| it.names().is_ok() && journal::is_in(&it);
    let mut names = folder.names().unwrap_or_default().into_iter();
    if names.any(|it| is_staging_name(&it) && folder.child(&it).is_ok_and(has_journal)) {
        Site::new(folder, path)?.remove_abandoned()?;
    }
    Ok(())
}

impl Drop for Site {
    fn drop(&mut self) {
        if journal::is_in(&self.staging) {
            return;
        }
        if let Err(error) = remove(&self.target, &self.name, &self.staging, self.lock.take()) {
            tracing::warn!(%error, "cannot remove {}", self.path.join(&self.name).display());
        }
    }
}

/// Removes `staging`, which is `name` in `parent`.
fn remove(parent: &Folder, name: &OsStr, staging: &Folder, lock: Option<Lock>) -> io::Result<()> {
    // A download that is being cancelled may yet add a file.
    for _ in 0..2 {
        let names = staging.names()?;
        names.iter().filter(|it| *it != lock::NAME).try_for_each(|it| staging.remove_all(it))?;
    }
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
