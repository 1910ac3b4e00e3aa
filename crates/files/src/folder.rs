//! An open folder on the client's disk.
//!
//! A path can lead somewhere else each time it is looked up. So the path that a user gave is looked
//! up once, and all below it is reached from the open folder, a name at a time, through no symlink.

use std::{
    ffi::{OsStr, OsString},
    fs::{self, File},
    io,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::ffi::OsStrExt,
    },
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::{
    fs::{AtFlags, Dir, FileType, Mode, OFlags, Stat, fstat, openat, statat, unlinkat},
    io::Errno,
};

use crate::linux::{OPEN_AS_PLACE, mount_id};

/// The longest path inside a tree that is stored or written. It bounds how deep a walk goes.
pub const MAX_PATH_BYTES: usize = 4095;

const FOLDER_FLAGS: OFlags = OPEN_AS_PLACE.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);
const LEASE_PAUSE: Duration = Duration::from_millis(10);

/// An open folder. What is below it is reached through no symlink.
pub struct Folder(OwnedFd);

impl Folder {
    /// Opens a path that the user gave, so it follows symlinks.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self(rustix::fs::open(or_dot(path), FOLDER_FLAGS, Mode::empty())?))
    }

    /// Like [`Self::open`], but first makes, durably, the folders of `path` that are missing.
    pub fn create(path: &Path) -> io::Result<Self> {
        let missing = Vec::from_iter(path.ancestors().take_while(|it| !or_dot(it).exists()));
        fs::create_dir_all(path)?;
        for parent in missing.iter().filter_map(|it| it.parent()) {
            match Self::open(parent)?.sync() {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => rustix::fs::sync(),
                synced => synced?,
            }
        }
        Self::open(path)
    }

    /// The folder of this name in it.
    pub fn child(&self, name: impl AsRef<OsStr>) -> io::Result<Self> {
        Ok(Self(openat(self, name.as_ref(), FOLDER_FLAGS | OFlags::NOFOLLOW, Mode::empty())?))
    }

    /// The folder at a relative path that has only plain names. It may be empty.
    pub fn descend(&self, path: &Path) -> io::Result<Self> {
        let mut names = path.iter();
        let Some(first) = names.next() else { return self.0.try_clone().map(Self) };
        names.try_fold(self.child(first)?, |folder, name| folder.child(name))
    }

    /// The folder that holds a relative path, and the path's name in it.
    pub fn locate<'a>(&self, path: &'a Path) -> io::Result<(Self, &'a OsStr)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        Ok((self.descend(parent)?, name))
    }

    /// Whether the two are one folder.
    pub fn is(&self, other: &Self) -> io::Result<bool> {
        let (ours, theirs) = (fstat(self)?, fstat(other)?);
        Ok((ours.st_dev, ours.st_ino) == (theirs.st_dev, theirs.st_ino))
    }

    /// Whether `path` leads to this folder now.
    pub fn is_at(&self, path: &Path) -> bool {
        Self::open(path).and_then(|it| it.is(self)).unwrap_or(false)
    }

    /// The names in it, in byte order.
    pub fn names(&self) -> io::Result<Vec<OsString>> {
        let mut names = Vec::new();
        for entry in Dir::new(self.reopen()?)? {
            match entry?.file_name().to_bytes() {
                b"." | b".." => {}
                name => names.push(OsStr::from_bytes(name).to_owned()),
            }
        }
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// The metadata of what has this name, if anything does.
    pub fn stat(&self, name: impl AsRef<OsStr>) -> io::Result<Option<Stat>> {
        match statat(self, name.as_ref(), AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => Ok(None),
            stat => Ok(Some(stat?)),
        }
    }

    /// The type of what has this name, if anything does.
    pub fn type_of(&self, name: impl AsRef<OsStr>) -> io::Result<Option<FileType>> {
        Ok(self.stat(name)?.as_ref().map(file_type))
    }

    /// Where the symlink of this name leads, if there is one.
    pub fn link_target(&self, name: impl AsRef<OsStr>) -> io::Result<Option<OsString>> {
        match rustix::fs::readlinkat(self, name.as_ref(), Vec::new()) {
            Err(Errno::NOENT | Errno::INVAL) => Ok(None),
            target => Ok(Some(OsStr::from_bytes(target?.as_bytes()).into())),
        }
    }

    /// Opens a file for reading. It fails on a symlink, and does not wait for a pipe's writer.
    pub fn open_file(&self, name: &OsStr) -> io::Result<File> {
        let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        loop {
            match openat(self, name, flags, Mode::empty()) {
                // A file server has a lease on it, which the kernel is now breaking.
                Err(Errno::WOULDBLOCK) => std::thread::sleep(LEASE_PAUSE),
                opened => return Ok(opened?.into()),
            }
        }
    }

    /// A descriptor of the same folder that can be listed, locked and synced.
    pub fn reopen(&self) -> io::Result<File> {
        Ok(openat(self, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?.into())
    }

    /// Makes its entries durable.
    pub fn sync(&self) -> io::Result<()> {
        match rustix::fs::fsync(self.reopen()?) {
            // Some network file systems have no such call, as their server does each change at once.
            Err(Errno::INVAL) => Ok(()),
            synced => Ok(synced?),
        }
    }

    /// Removes `name`, and all that is below it. It is no error if that has gone already.
    /// It fails at a mount, and removes nothing from it.
    pub fn remove_all(&self, name: &OsStr) -> io::Result<()> {
        // The folders that are being emptied, each with the names that are left in it.
        let mut stack = vec![(self.descend("".as_ref())?, vec![name.to_owned()])];
        while let Some((folder, names)) = stack.last_mut() {
            match names.last() {
                Some(name) if folder.type_of(name)? == Some(FileType::Directory) => {
                    let inner = folder.child(name)?;
                    if !inner.is_on_mount_of(folder)? {
                        return Err(Errno::BUSY.into());
                    }
                    // Nothing can be removed from a folder that is read-only.
                    _ = inner.reopen().map(|it| rustix::fs::fchmod(it, Mode::RWXU));
                    let names = inner.names()?;
                    stack.push((inner, names));
                }
                Some(_) => folder.unlink(names.pop(), AtFlags::empty())?,
                None => {
                    stack.pop();
                    if let Some((parent, names)) = stack.last_mut() {
                        parent.unlink(names.pop(), AtFlags::REMOVEDIR)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// A mount point at or below `name`, in the folders that can be read.
    pub fn find_mount(&self, name: &OsStr) -> Option<PathBuf> {
        let mut unvisited = vec![PathBuf::from(name)];
        while let Some(path) = unvisited.pop() {
            let Ok(folder) = self.descend(&path) else { continue };
            if !folder.is_on_mount_of(self).unwrap_or(true) {
                return Some(path);
            }
            let names = folder.names().unwrap_or_default().into_iter();
            let is_folder =
                |it: &OsString| matches!(folder.type_of(it), Ok(Some(FileType::Directory)));
            unvisited.extend(names.filter(is_folder).map(|it| path.join(it)));
        }
        None
    }

    fn is_on_mount_of(&self, other: &Self) -> io::Result<bool> {
        match mount_id(self).zip(mount_id(other)) {
            Some((ours, theirs)) => Ok(ours == theirs),
            None => Ok(fstat(self)?.st_dev == fstat(other)?.st_dev),
        }
    }

    fn unlink(&self, name: Option<OsString>, flags: AtFlags) -> io::Result<()> {
        match name.map(|name| unlinkat(self, name, flags)) {
            None | Some(Err(Errno::NOENT)) => Ok(()),
            Some(removed) => Ok(removed?),
        }
    }
}

impl AsFd for Folder {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub fn file_type(stat: &Stat) -> FileType {
    FileType::from_raw_mode(stat.st_mode)
}

pub fn in_path(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn or_dot(path: &Path) -> &Path {
    if path.as_os_str().is_empty() { Path::new(".") } else { path }
}
