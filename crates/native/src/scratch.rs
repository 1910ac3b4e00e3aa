//! Tells whether a command left any data in its scratch folders.

use std::{
    ffi::{CStr, OsStr},
    os::{fd::BorrowedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
};

use rustix::fs::{AtFlags, Dir, FileType, OFlags, statat};

use crate::changes::open;

/// More entries than this are taken for data, and not searched.
const MAX_ENTRIES: usize = 1024;

/// Whether `name` is, or has below it, a symlink or a file that is not empty. So may what cannot be read.
pub(crate) fn may_hold_data(folder: BorrowedFd, name: &CStr) -> bool {
    holds_data(folder, path_of(name).into()).unwrap_or(true)
}

fn holds_data(folder: BorrowedFd, top: PathBuf) -> rustix::io::Result<bool> {
    let (mut unvisited, mut count) = (vec![top], 0);
    while let Some(path) = unvisited.pop() {
        let stat = statat(folder, &path, AtFlags::SYMLINK_NOFOLLOW)?;
        if !FileType::from_raw_mode(stat.st_mode).is_dir() {
            if stat.st_size > 0 {
                return Ok(true);
            }
            continue;
        }
        for entry in Dir::new(open(folder, &path, OFlags::DIRECTORY)?)? {
            let entry = entry?;
            count += 1;
            if count > MAX_ENTRIES {
                return Ok(true);
            } else if ![c".", c".."].contains(&entry.file_name()) {
                unvisited.push(path.join(path_of(entry.file_name())));
            }
        }
    }
    Ok(false)
}

fn path_of(name: &CStr) -> &Path {
    OsStr::from_bytes(name.to_bytes()).as_ref()
}
