//! A lock on a folder, which ends with the process that holds it.
//!
//! It is a file in the folder, and is there only while it is held. A lock on the folder itself
//! would not reach the other clients of a file server, and would deadlock under `flock DIR kiln`.

use std::{fs::File, io, path::Path, time::Duration};

use rustix::{
    fs::{AtFlags, FlockOperation, Mode, OFlags, fchmod, flock, fstat, openat, unlinkat},
    io::Errno,
};

use crate::{Result, folder::Folder, local_error};

pub const NAME: &str = ".kiln-get-lock";
const PAUSE: Duration = Duration::from_millis(10);

pub struct Lock {
    folder: Folder,
    _locked: File,
}

impl Lock {
    /// Waits for the lock. It polls, so that the wait can be abandoned. Errors name `path`.
    pub async fn take(folder: &Folder, path: &Path) -> Result<Self> {
        loop {
            match Self::try_take(folder).map_err(|error| local_error(&path.join(NAME), error))? {
                Some(lock) => return Ok(lock),
                None => tokio::time::sleep(PAUSE).await,
            }
        }
    }

    /// Returns `None` if another has the lock, or has only just given it up.
    pub fn try_take(folder: &Folder) -> io::Result<Option<Self>> {
        let folder = folder.descend("".as_ref())?;
        let Some(file) = open(&folder)? else { return Ok(None) };
        let try_lock = |file: &File| flock(file, FlockOperation::NonBlockingLockExclusive);
        let (outcome, locked) = match try_lock(&file) {
            // The server has no locks. The kernel still keeps this machine's commands apart.
            Err(Errno::NOLCK | Errno::NOSYS | Errno::OPNOTSUPP) => {
                folder.reopen().map(|it| (try_lock(&it), it))?
            }
            Ok(()) if !is_linked(&file, &folder)? => return Ok(None),
            outcome => (outcome, file),
        };
        match outcome {
            Err(Errno::WOULDBLOCK | Errno::STALE) => Ok(None),
            outcome => Ok(outcome.map(|()| Some(Self { folder, _locked: locked }))?),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        _ = unlinkat(&self.folder, NAME, AtFlags::empty());
    }
}

fn open(folder: &Folder) -> io::Result<Option<File>> {
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let for_everyone = Mode::from_raw_mode(0o666);
    let open = |more| openat(folder, NAME, flags | more, for_everyone);
    let existing = match open(OFlags::RDWR | OFlags::CREATE | OFlags::EXCL) {
        Err(Errno::EXIST) => open(OFlags::RDWR).or_else(|_| open(OFlags::RDONLY)),
        // Whoever else may write in the folder must be able to wait for it, whatever the umask.
        created => return Ok(Some(created.inspect(|it| _ = fchmod(it, for_everyone))?.into())),
    };
    match existing {
        Err(Errno::NOENT | Errno::STALE) => Ok(None),
        existing => Ok(Some(existing?.into())),
    }
}

/// The last holder may have removed the file after it was opened, and then it locks nobody out.
fn is_linked(file: &File, folder: &Folder) -> io::Result<bool> {
    let opened = match fstat(file) {
        Err(Errno::NOENT | Errno::STALE) => return Ok(false),
        opened => opened?,
    };
    Ok(folder.stat(NAME)?.is_some_and(|named| named.st_ino == opened.st_ino))
}
