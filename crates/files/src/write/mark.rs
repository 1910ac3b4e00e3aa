//! The file that marks an output folder as Kiln's own.
//!
//! A mark can be copied along with the outputs, so it says which folder it was made for. It does so
//! in two ways, and either will do: one survives a move, and the other a restore from a cache.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    time::UNIX_EPOCH,
};

use rustix::fs::{FileType, Mode, OFlags, openat, renameat};

use super::{is_temporary, staging::Site};
use crate::{Result, StoreError, folder::Folder, local_error};

/// The name of the mark. No scan takes it.
pub const MARK: &str = ".kiln-outputs";
const TEXT: &str = "`kiln run` writes a job's outputs here, and replaces any of the same name.";
const MAX_BYTES: u64 = 4096;

/// Refuses `folder`, which is at `path`, unless it is empty or has its own mark. Returns whether it
/// has that mark, and the mark is up to date.
pub fn check(folder: &Folder, path: &Path) -> Result<bool> {
    // The mark is read last, as another command makes it before it writes any output.
    let failed = |error| local_error(path, error);
    let (names, mark) = (folder.names().map_err(failed)?, read(folder).map_err(failed)?);
    let ours = identities(folder, path);
    let lines = Vec::from_iter(mark.iter().flat_map(|text| text.split(|it| *it == b'\n')));
    let is_in_mark = |it: &String| lines.contains(&it.as_bytes());
    if ours.iter().any(is_in_mark) {
        return Ok(ours.iter().all(is_in_mark));
    }
    if names.iter().all(|name| is_temporary(name) || (name == MARK && mark.is_some())) {
        return Ok(false);
    }
    let why = match mark {
        Some(_) => ", and its mark was made for another folder, or by an older Kiln",
        None => "",
    };
    let advice = "outputs replace what has their name, so give --output a new or empty folder";
    Err(StoreError::Local(format!("{} is in use{why}; {advice}", path.display())))
}

/// Marks the target, which is at `path`. The mark is whole and durable before any output is there,
/// or a power loss could leave a folder that is refused.
pub fn write(site: &Site, path: &Path) -> io::Result<()> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(openat(&site.staging, MARK, flags, Mode::from_raw_mode(0o666))?);
    file.write_all(format!("{TEXT}\n{}\n", identities(&site.target, path).join("\n")).as_bytes())?;
    file.sync_all()?;
    drop(file);
    renameat(&site.staging, MARK, &site.target, MARK)?;
    site.target.sync()
}

/// The text of the folder's mark, if it has one that is a plain file.
pub fn read(folder: &Folder) -> io::Result<Option<Vec<u8>>> {
    if folder.type_of(MARK)? != Some(FileType::RegularFile) {
        return Ok(None);
    }
    let mut text = Vec::new();
    folder.open_file(MARK.as_ref())?.take(MAX_BYTES).read_to_end(&mut text)?;
    Ok(Some(text))
}

fn identities(folder: &Folder, path: &Path) -> Vec<String> {
    let by_path = Path::new(".").join(path).canonicalize().ok();
    let by_path =
        by_path.map(|it| format!("path {}", blake3::hash(it.as_os_str().as_encoded_bytes())));
    by_path.into_iter().chain(birth_of(folder)).collect()
}

/// An inode's number is soon used again, but not with the same time of birth.
pub fn birth_of(folder: &Folder) -> Option<String> {
    let it = folder.reopen().and_then(|it| it.metadata()).ok()?;
    let born = it.created().ok()?.duration_since(UNIX_EPOCH).ok().filter(|it| !it.is_zero())?;
    Some(format!("inode {} {}", it.ino(), born.as_nanos()))
}
