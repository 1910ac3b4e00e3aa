//! The file that marks an output folder as Kiln's own.
//!
//! A mark can be copied along with the outputs, so it says which folder it was made for. It does so
//! in two ways, and either will do: one survives a move, and the other a restore from a cache.
//! It goes on with a receipt for each file and symlink that Kiln has written there.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    time::UNIX_EPOCH,
};

use rustix::fs::{FileType, Mode, OFlags, openat, renameat};

use super::{
    change::{Content, hash_of_symlink},
    is_temporary,
    staging::Site,
};
use crate::{Result, StoreError, folder::Folder, local_error};

/// The name of the mark. No scan takes it.
pub const MARK: &str = ".kiln-outputs";
const TEXT: &str = "`kiln run` writes a job's outputs here, and replaces any of the same name.";
/// All but the receipts is within this much.
const MAX_BYTES: u64 = 4096;

/// Says that Kiln wrote some content at some path in the folder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Receipt {
    /// [`Self::top_of`] the path.
    pub top: u64,
    /// A hash of the content and the path.
    pub file: u64,
}

impl Receipt {
    /// Only a file or a symlink has one.
    pub fn of(path: &Path, content: &Content) -> Option<Self> {
        let hash = match content {
            Content::File(handle) => handle.hash,
            Content::Symlink(target) => hash_of_symlink(target),
            _ => return None,
        };
        let file = short_hash(&[&hash, path.as_os_str().as_encoded_bytes()].concat());
        Some(Self { top: Self::top_of(path), file })
    }

    /// Stands for the first name of `path`.
    pub fn top_of(path: &Path) -> u64 {
        short_hash(path.iter().next().unwrap_or_default().as_encoded_bytes())
    }

    fn in_line(line: &str) -> Option<Self> {
        let number = |digits| u64::from_str_radix(digits, 16).ok();
        let (top, file) = line.split_once(' ')?;
        Some(Self { top: number(top)?, file: number(file)? })
    }
}

pub fn short_hash(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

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

/// Gives the target an up-to-date mark, with the receipts that it had.
pub fn renew(site: &Site) -> io::Result<()> {
    let written = receipts(&site.target).and_then(|it| write(site, &it));
    written.map_err(|it| site.error_at(MARK.as_ref(), it))
}

/// Marks the target. The mark is whole and durable before any output is there,
/// or a power loss could leave a folder that is refused.
pub fn write(site: &Site, receipts: &BTreeSet<Receipt>) -> io::Result<()> {
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(openat(&site.staging, MARK, flags, Mode::from_raw_mode(0o666))?);
    file.write_all(
        format!("{TEXT}\n{}\n", identities(&site.target, &site.path).join("\n")).as_bytes(),
    )?;
    let lines = receipts.iter().map(|it| format!("{:x} {:x}\n", it.top, it.file));
    file.write_all(String::from_iter(lines).as_bytes())?;
    file.sync_all()?;
    drop(file);
    renameat(&site.staging, MARK, &site.target, MARK)?;
    site.target.sync()
}

/// The start of the folder's mark, if it has one that is a plain file.
pub fn read(folder: &Folder) -> io::Result<Option<Vec<u8>>> {
    read_up_to(folder, MAX_BYTES)
}

pub fn receipts(folder: &Folder) -> io::Result<BTreeSet<Receipt>> {
    let text = read_up_to(folder, u64::MAX)?.unwrap_or_default();
    Ok(String::from_utf8_lossy(&text).lines().filter_map(Receipt::in_line).collect())
}

fn read_up_to(folder: &Folder, max_bytes: u64) -> io::Result<Option<Vec<u8>>> {
    if folder.type_of(MARK)? != Some(FileType::RegularFile) {
        return Ok(None);
    }
    let mut text = Vec::new();
    folder.open_file(MARK.as_ref())?.take(max_bytes).read_to_end(&mut text)?;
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
