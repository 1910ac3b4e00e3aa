//! How results and progress are printed.

use std::{
    fmt::Display,
    fs::{self, File},
    io::{self, IsTerminal, Read, Write},
    os::fd::AsFd,
    path::Path,
};

use anyhow::{Context as _, Result};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
};
use time::UtcDateTime;

const NAMES_SHOWN: usize = 8;

/// The notes so far, while they are being held back.
static HELD_NOTES: Mutex<Option<Vec<String>>> = Mutex::new(None);

/// A standard stream that waits, even if a process that shares it has made it non-blocking.
pub struct Blocking<S>(pub S);

impl<S: AsFd> Blocking<S> {
    fn when_ready<T>(
        &mut self,
        event: PollFlags,
        mut call: impl FnMut(&mut S) -> io::Result<T>,
    ) -> io::Result<T> {
        loop {
            match call(&mut self.0) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    retry_on_intr(|| poll(&mut [PollFd::new(&self.0, event)], None))?;
                }
                outcome => return outcome,
            }
        }
    }
}

impl<S: AsFd + Read> Read for Blocking<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.when_ready(PollFlags::IN, |it| it.read(buffer))
    }
}

impl<S: AsFd + Write> Write for Blocking<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.when_ready(PollFlags::OUT, |it| it.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.when_ready(PollFlags::OUT, S::flush)
    }
}

/// Writes a line to standard output. A reader that has gone away is not an error.
pub fn line(text: impl Display) -> Result<()> {
    match writeln!(Blocking(io::stdout().lock()), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Writes a line to standard error, if it is still open.
pub fn note(text: impl Display) {
    match &mut *HELD_NOTES.lock() {
        Some(held) => held.push(text.to_string()),
        None => _ = writeln!(Blocking(io::stderr().lock()), "{text}"),
    }
}

/// Runs `command`, and shows its notes only if it fails.
pub async fn quietly<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    *HELD_NOTES.lock() = Some(Vec::new());
    let outcome = command.await;
    let held = HELD_NOTES.lock().take();
    held.iter().flatten().filter(|_| outcome.is_err()).for_each(note);
    outcome
}

/// Writes a result to `path`, which may be a device or a pipe. A file is synced, since a file server
/// may report a full disk only then. One that is cut off is removed, or `make` would take it as built.
pub fn write_file<T>(path: &Path, write: impl FnOnce(&File) -> io::Result<T>) -> Result<T> {
    let write = || {
        let file = File::create(path)?;
        if !file.metadata()?.is_file() {
            return write(&file);
        }
        write(&file).and_then(|written| file.sync_all().map(|()| written)).inspect_err(|_| {
            _ = if path.is_symlink() { file.set_len(0) } else { fs::remove_file(path) };
        })
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces the control characters in a guest's text, which could otherwise manipulate the
/// terminal.
pub fn printable(text: &str) -> String {
    text.replace(|c: char| c.is_control() && !matches!(c, '\n' | '\t'), "\u{fffd}")
}

/// A guest's text for standard output. A file or a pipe gets it unchanged.
pub fn for_stdout(text: &str) -> String {
    if io::stdout().is_terminal() { printable(text) } else { text.into() }
}

/// A date and a time of day, in UTC.
pub fn utc(unix_ms: u64) -> String {
    let at = UtcDateTime::from_unix_timestamp((unix_ms / 1000) as i64).unwrap_or(UtcDateTime::MAX);
    format!("{} {:02}:{:02}:{:02}", at.date(), at.hour(), at.minute(), at.second())
}

/// Formats rows as a table with aligned columns.
pub fn table<const N: usize>(header: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(header.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|i| rows.iter().map(|row| row[i].chars().count()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells: String =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_owned()
    };
    Vec::from_iter(rows.iter().map(line)).join("\n")
}

/// A count of bytes moved, which shows only on a terminal and is cleared when it is dropped.
pub fn byte_counter(verb: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bytes} ({bytes_per_sec})");
    ProgressBar::no_length().with_style(style.expect("the template is valid")).with_message(verb)
}

/// The first few of `names`, and how many more there are.
pub fn name_list(names: &[&str]) -> String {
    let (shown, rest) = names.split_at(names.len().min(NAMES_SHOWN));
    match rest.len() {
        0 => shown.join(", "),
        more => format!("{} and {more} more", shown.join(", ")),
    }
}
