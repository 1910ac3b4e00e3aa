//! A backup's folder: who may use it, and how a file gets into it whole or not at all.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use crate::{Error, Result};

/// Says that the folder is a backup's before anything else is in it.
const MARK: &str = "kiln-backup";
const DATA: &str = "data";
const MANIFEST: &str = "manifest";
const UNFINISHED: &str = "unfinished";
/// The backup has every user's private files.
const FOLDER_MODE: u32 = 0o700;
const FILE_MODE: u32 = 0o600;

pub(crate) struct Folder {
    pub path: PathBuf,
    lock: File,
}

impl Folder {
    /// Keeps backups from changing it, for as long as it is open.
    pub fn open_to_read(path: &Path) -> Result<Self> {
        Self::lock(path, File::try_lock_shared)
    }

    /// Makes the folder if it is new or empty, and refuses one that has anything but a backup.
    pub fn open_to_write(path: &Path) -> Result<Self> {
        let make = |path| DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(path);
        make(path).map_err(Error::at(path))?;
        let folder = Self::lock(path, File::try_lock)?;
        if !path.join(MARK).exists() {
            // The root of a new disk has this.
            let is_own = |it: fs::DirEntry| it.file_name() == "lost+found";
            let mut entries = fs::read_dir(path).map_err(Error::at(path))?;
            if !entries.all(|it| it.is_ok_and(is_own)) {
                return Err(Error::InUse(path.into()));
            }
            // The folder may be another user's. What goes into it is private in any case.
            _ = fs::set_permissions(path, Permissions::from_mode(FOLDER_MODE));
            create(&path.join(MARK)).map_err(Error::at(path))?;
        }
        let data = folder.data();
        make(&data).and_then(|()| folder.lock.sync_all()).map_err(Error::at(&data))?;
        Ok(folder)
    }

    fn lock(path: &Path, lock: fn(&File) -> Result<(), TryLockError>) -> Result<Self> {
        let file = File::open(path).map_err(Error::at(path))?;
        match lock(&file) {
            Ok(()) => Ok(Self { path: path.into(), lock: file }),
            Err(TryLockError::WouldBlock) => Err(Error::Busy(path.into())),
            Err(TryLockError::Error(error)) => Err(Error::Io(path.into(), error)),
        }
    }

    pub fn manifest(&self) -> PathBuf {
        self.path.join(MANIFEST)
    }

    pub fn data(&self) -> PathBuf {
        self.path.join(DATA)
    }

    /// Puts a file at `path` durably and in one step.
    pub fn write(&self, path: &Path, bytes: &[u8]) -> Result<()> {
        let unfinished = self.path.join(UNFINISHED);
        let write = || {
            _ = fs::remove_file(&unfinished);
            let mut file = create(&unfinished)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            fs::rename(&unfinished, path)?;
            File::open(path.parent().unwrap_or(&self.path))?.sync_all()
        };
        write().inspect_err(|_| _ = fs::remove_file(&unfinished)).map_err(Error::at(path))
    }
}

fn create(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create_new(true).mode(FILE_MODE).open(path)
}
