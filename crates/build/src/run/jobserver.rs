//! Shares this machine with the `make` that has started the build, as Ninja 1.13 does.
//!
//! Make's FIFO holds a byte for each free slot. The first step here needs none, since the build itself has a slot.

use std::{
    fs::File,
    io::{self, Write},
};

use tokio::net::unix::pipe;

pub struct Jobserver {
    reader: pipe::Receiver,
    writer: File,
    /// The bytes that have been taken, each of which must go back.
    held: Vec<u8>,
    is_waiting: bool,
}

impl Jobserver {
    /// `None` unless these flags of make's name a FIFO. Like Ninja, it does not use inherited pipes.
    pub fn open(makeflags: &str) -> io::Result<Option<Self>> {
        let last =
            makeflags.split_whitespace().rev().find_map(|it| it.strip_prefix("--jobserver-auth="));
        let Some(path) = last.and_then(|it| it.strip_prefix("fifo:")) else { return Ok(None) };
        let reader = pipe::OpenOptions::new().open_receiver(path)?;
        let writer = File::options().write(true).open(path)?;
        Ok(Some(Self { reader, writer, held: Vec::new(), is_waiting: false }))
    }

    /// Whether another step may start beside this many.
    pub fn take(&mut self, running_count: usize) -> bool {
        let mut byte = [0];
        if self.held.len() < running_count && matches!(self.reader.try_read(&mut byte), Ok(1)) {
            self.held.extend(byte);
        }
        self.is_waiting = self.held.len() < running_count;
        !self.is_waiting
    }

    /// Gives back the slots that this many steps do not need.
    pub fn keep(&mut self, running_count: usize) {
        let spare = self.held.split_off(running_count.saturating_sub(1).min(self.held.len()));
        // If make has gone, nobody waits for them.
        _ = self.writer.write_all(&spare);
    }

    /// Waits until [`Self::take`] may succeed. `None` at once if it has not failed since the last wait.
    pub async fn freed(&mut self) -> Option<()> {
        self.is_waiting.then_some(())?;
        self.reader.readable().await.ok()?;
        self.is_waiting = false;
        Some(())
    }
}

impl Drop for Jobserver {
    fn drop(&mut self) {
        self.keep(0);
    }
}
