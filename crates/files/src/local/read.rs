//! Reads a file, and checks on the open file, before and after, that it is one state of that file.

use std::{
    fs::File,
    io::{self, Read, Seek},
    path::Path,
};

use kiln_format::BlobHasher;
use kiln_types::Handle;
use rustix::fs::{FileType, Stat, fstat};

use super::{
    KnownObject, ScannedEntry,
    stamp::{Stamp, Times},
};
use crate::folder::{Folder, file_type};

const READ_BYTES: u64 = 1 << 20;

/// What the bytes that were read are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The file's, for as long as it has the stamp that the scan saw.
    Stamped,
    /// The file's, but they must be read again the next time.
    Unstamped,
    /// Perhaps parts of two states of the file.
    Torn,
}

pub struct CheckedFile {
    file: File,
    /// The stamp that the scan saw, until it is known not to hold.
    stamp: Option<Stamp>,
    /// Taken at the first read, since a file is opened well before that.
    before: Option<Stat>,
    read_bytes: u64,
    checksum: crc32fast::Hasher,
}

impl CheckedFile {
    pub fn new(file: File, stamp: Option<Stamp>) -> Self {
        Self { file, stamp, before: None, read_bytes: 0, checksum: Default::default() }
    }

    /// To be called once it has been read to its end.
    pub fn verdict(&mut self) -> io::Result<Verdict> {
        let (state, after) = (|it: &Stat| (Times::of(it), it.st_size), fstat(&self.file)?);
        if file_type(&after) != FileType::RegularFile {
            return Ok(Verdict::Unstamped);
        }
        if self.before.as_ref().map(state) == Some(state(&after)) {
            if self.stamp.is_some() {
                return Ok(Verdict::Stamped);
            }
            // The kernel makes up such a file at each read, as it does those in `/proc`.
            if after.st_size as u64 != self.read_bytes {
                return Ok(Verdict::Unstamped);
            }
        }
        // Without a stamp, equal times prove nothing: a write through a mapping need not move them.
        // If it still begins with those bytes, it is at rest, or was renamed, or grew as a log does.
        let mut again = crc32fast::Hasher::new();
        match self.file.rewind() {
            // What cannot be read twice cannot be mapped either.
            Err(error) if error.kind() == io::ErrorKind::NotSeekable => {
                return Ok(Verdict::Unstamped);
            }
            rewound => rewound?,
        }
        for_each_piece((&self.file).take(self.read_bytes), |piece| {
            again.update(piece);
            Ok(())
        })?;
        let is_same = again.finalize() == self.checksum.clone().finalize();
        Ok(if is_same { Verdict::Unstamped } else { Verdict::Torn })
    }
}

impl Read for CheckedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.before.is_none() {
            self.before = Some(fstat(&self.file)?);
            self.stamp = self.stamp.filter(|it| it.prove(&self.file));
        }
        let len_bytes = self.file.read(buffer)?;
        self.checksum.update(&buffer[..len_bytes]);
        self.read_bytes += len_bytes as u64;
        Ok(len_bytes)
    }
}

/// Gives the `entry` at `path` in `folder` the handle that the file would have if it were stored,
/// unless it cannot be read whole.
pub fn hash_file(folder: &Folder, path: &Path, mut entry: ScannedEntry) -> ScannedEntry {
    match handle_of(folder, path, entry.stamp()) {
        Err(_) | Ok((_, Verdict::Torn)) => {}
        Ok((handle, verdict)) => {
            entry.content = Some(KnownObject { handle, pack: None });
            entry.forget_stamp_if(|_| verdict != Verdict::Stamped);
        }
    }
    entry
}

/// The handle that the file at `path` in `folder` would have, and whether `stamp` stands for that.
pub fn handle_of(
    folder: &Folder,
    path: &Path,
    stamp: Option<Stamp>,
) -> io::Result<(Handle, Verdict)> {
    let (parent, name) = folder.locate(path)?;
    let (file, mut hasher) = (parent.open_file(name)?, BlobHasher::default());
    if !file.metadata()?.is_file() {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let mut file = CheckedFile::new(file, stamp);
    for_each_piece(&mut file, |piece| hasher.update(piece).map_err(io::Error::other))?;
    Ok((hasher.finish().map_err(io::Error::other)?, file.verdict()?))
}

fn for_each_piece(
    mut source: impl Read,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let mut buffer = Vec::new();
    while source.by_ref().take(READ_BYTES).read_to_end(&mut buffer)? > 0 {
        take(&buffer)?;
        buffer.clear();
    }
    Ok(())
}
