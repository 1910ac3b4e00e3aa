//! Standard input. One that may be withheld is of the same kind whether or not it is then given, since
//! a program that found it to be one thing and then another could ask for it and then ignore it.

use std::{
    fs::{self, File},
    io::{self, PipeReader, PipeWriter, Seek, SeekFrom, Write},
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::FileExt,
    },
};

use rustix::io::{ioctl_fionbio, ioctl_fionread};

use crate::{protocol::Setup, sys, view};

const PIPE_BYTES: usize = 64 << 10;

/// The working folder must be the view's top.
pub(super) fn open(setup: &Setup) -> io::Result<File> {
    if !setup.has_stdin && setup.stdin_offset.is_none() {
        return File::open("/dev/null");
    }
    let mut file = File::open(view::STDIN)?;
    file.seek(SeekFrom::Start(setup.stdin_offset.unwrap_or(0)))?;
    if !setup.has_stdin {
        fs::exists(view::STDIN_IS_OPEN)?;
    }
    Ok(file)
}

pub(super) struct StdinPipe {
    reader: PipeReader,
    /// It is closed once all the input is in the pipe.
    pub(super) writer: Option<PipeWriter>,
    /// This is `None` if it is withheld.
    input: Option<File>,
    sent_bytes: u64,
}

impl StdinPipe {
    /// With no input, the pipe has one byte in it, which shows whether the command has read it. A
    /// file would not do, since programs such as `wc` go by a file's size without reading it.
    pub(super) fn new(input: Option<File>) -> io::Result<Self> {
        let (reader, mut writer) = io::pipe()?;
        ioctl_fionbio(&writer, true)?;
        if input.is_none() {
            sys::shrink_pipe(writer.as_fd())?;
            writer.write_all(b"\n")?;
        }
        Ok(Self { reader, writer: Some(writer), input, sent_bytes: 0 })
    }

    pub(super) fn commands_end(&self) -> io::Result<File> {
        Ok(OwnedFd::from(self.reader.try_clone()?).into())
    }

    /// Whether the command has read input that is withheld.
    pub(super) fn is_wanted(&self) -> io::Result<bool> {
        Ok(self.input.is_none() && ioctl_fionread(&self.reader)? == 0)
    }

    /// Sends what the pipe has room for.
    pub(super) fn feed(&mut self) -> io::Result<()> {
        let (Some(input), Some(writer)) = (&self.input, &mut self.writer) else { return Ok(()) };
        let mut piece = vec![0; PIPE_BYTES];
        match input.read_at(&mut piece, self.sent_bytes)? {
            0 => self.writer = None,
            len_bytes => match writer.write(&piece[..len_bytes]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => self.sent_bytes += written? as u64,
            },
        }
        Ok(())
    }
}
