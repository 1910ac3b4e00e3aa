//! Gives a command this process's standard input.

use std::{
    fs::{File, Metadata},
    io::{self, Read},
    os::{fd::AsFd, unix::fs::FileExt},
};

use anyhow::{Context as _, Result};
use kiln_client::{Blob, Client};
use rustix::fs::{FileType, SeekFrom, fstat, makedev, seek, tell};

use crate::{objects::upload_input, output::Blocking};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StdinKind {
    Null,
    File,
    /// A pipe, a terminal, or anything else that may never end.
    Stream,
}

impl StdinKind {
    pub(super) fn of_this_process() -> Self {
        match fstat(io::stdin()).map(|it| (FileType::from_raw_mode(it.st_mode), it.st_rdev)) {
            Ok((FileType::RegularFile, _)) => Self::File,
            Ok((FileType::CharacterDevice, device)) if device == makedev(1, 3) => Self::Null,
            _ => Self::Stream,
        }
    }
}

pub(super) struct StoredStdin {
    pub(super) unread: Blob,
    /// All of a file of which some has been read already.
    pub(super) whole: Option<Blob>,
}

impl StoredStdin {
    /// Consumes the input.
    pub(super) async fn of_stream(client: &Client) -> Result<Self> {
        let unread = upload_input(client, Blocking(io::stdin()), None).await?;
        Ok(Self { unread: unread.object.try_into()?, whole: None })
    }

    /// Leaves the file's position alone, since a program may only have asked for its size, and the
    /// rest be meant for the next command.
    pub(super) async fn of_file(client: &Client) -> Result<Self> {
        let from = async |offset| {
            let file = io::stdin().as_fd().try_clone_to_owned()?.into();
            let stored = upload_input(client, ReadAt { file, offset }, None).await?;
            anyhow::Ok(Blob::try_from(stored.object)?)
        };
        let offset = tell(io::stdin())?;
        let whole = if offset > 0 { Some(from(0).await?) } else { None };
        Ok(Self { unread: from(offset).await?, whole })
    }
}

/// `None` unless the input is a file.
pub(super) fn metadata() -> Option<Metadata> {
    let file = File::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    file.metadata().ok().filter(Metadata::is_file)
}

pub(super) fn is_at_start() -> bool {
    tell(io::stdin()) == Ok(0)
}

/// Moves the file's position to where the program left it. A node of format 9 does not say where.
pub(super) fn leave_at(offset: Option<u64>) -> Result<()> {
    let position = offset.map_or(SeekFrom::End(0), SeekFrom::Start);
    seek(io::stdin(), position).map(drop).context("cannot seek in standard input")
}

struct ReadAt {
    file: File,
    offset: u64,
}

impl Read for ReadAt {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&len_bytes| self.offset += len_bytes as u64)
    }
}
