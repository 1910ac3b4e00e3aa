//! Connects a guest's WASI process to its attempt. Files are read through the same host calls that
//! a task makes directly, so they get the same access checks and record the same observations.

use std::{
    ops::Range,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use kiln_types::{Cap, Failure, FailureKind, Handle, Stopped};
use kiln_wasi::{
    ClockKind, Halt, HostEntry, HostItem, MAX_PARAMS, ObjectId, Pieces, Process, ProcessSetup,
};
use wasmtime::{Error, Result, format_err};

use super::{CallResult, Guest, failure, wit};
use crate::HostError;

const DROPPED_OUTPUT: &str = "kiln: what the task printed was dropped; add `log` to its `caps(..)`";

/// A guest's WASI state. The process is created at the first WASI call, so other guests pay nothing
/// for it.
#[derive(Default)]
pub(super) struct Wasi {
    /// What a command's process will start with.
    pub(super) setup: Option<Box<ProcessSetup>>,
    /// The process is taken out during a call, because it borrows the rest of the guest as its
    /// host.
    pub(super) process: Option<Box<Process>>,
    /// A command's exported memory.
    pub(super) memory: Option<wasmtime::Memory>,
    has_dropped_output: bool,
    /// Whether it has read a real clock.
    pub(super) has_seen_time: bool,
    /// Whether it is a command that is run by itself, whose user expects today's date and new random bytes.
    pub(super) must_be_fresh: bool,
    /// Whether it is a compile, which reads the clock only to write the date, as for `__TIME__`.
    pub(super) must_be_undated: bool,
    unfinished: Option<Box<UnfinishedLines>>,
}

/// What a guest has printed since each stream's last newline. It is logged if the guest is stopped.
struct UnfinishedLines {
    host: std::sync::Arc<dyn crate::Host>,
    lines: [Vec<u8>; 2],
}

impl Drop for UnfinishedLines {
    fn drop(&mut self) {
        let lines = self.lines.iter().filter(|line| !line.is_empty());
        lines.for_each(|line| self.host.log(String::from_utf8_lossy(line).into()));
    }
}

/// The guest exited with this code. There is no code if it tried to read input that was withheld.
#[derive(Debug, thiserror::Error)]
#[error("the task called `exit({})`; return from it instead", .0.unwrap_or_default())]
pub(super) struct GuestExit(pub(super) Option<u32>);

impl Guest {
    pub(super) async fn call_wasi(
        &mut self,
        memory: &mut [u8],
        function: u32,
        args: [u64; MAX_PARAMS],
    ) -> Result<u32> {
        self.await_cancels().await?;
        self.checkpoint.pass().await?;
        let mut process = self.take_process().await?;
        let errno = process.call(self, memory, function, args).await;
        self.wasi.process = Some(process);
        errno.map_err(halt_to_error)
    }

    pub(super) async fn take_process(&mut self) -> Result<Box<Process>> {
        if let Some(process) = self.wasi.process.take() {
            return Ok(process);
        }
        let setup = self.wasi.setup.take().map_or_else(|| self.task_setup(), |setup| *setup);
        Ok(Box::new(Box::pin(Process::new(self, setup)).await.map_err(halt_to_error)?))
    }

    pub(super) fn read_clock(&self, clock: ClockKind) -> Duration {
        let now = match clock {
            ClockKind::Wall => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            ClockKind::Monotonic => self.checkpoint.since_start(),
            ClockKind::Processor => Duration::from_nanos(self.checkpoint.processor_ns()),
        };
        self.host.read_clock(clock, now)
    }

    pub(super) fn task_setup(&self) -> ProcessSetup {
        ProcessSetup {
            args: vec![self.spec.entrypoint.clone()],
            prints_to_log: true,
            has_real_clocks: self.spec.caps.allows(Cap::Clock),
            ..ProcessSetup::default()
        }
    }
}

impl kiln_wasi::WasiHost for Guest {
    async fn lookup(&mut self, tree: ObjectId, name: &str) -> Result<Option<HostItem>, Halt> {
        Ok(reply_to_halt(Guest::lookup(self, tree.0, name).await)?.map(item))
    }

    async fn list(&mut self, tree: ObjectId, after: Option<&str>) -> Result<Vec<HostEntry>, Halt> {
        let page = reply_to_halt(self.entries(tree.0, after.map(String::from)).await)?;
        Ok(page.into_iter().map(|it| HostEntry { name: it.name, item: item(it.content) }).collect())
    }

    fn length(&mut self, blob: ObjectId) -> Result<u64, Halt> {
        self.observe_length(blob.0, u64::MAX).map_err(error_to_halt)
    }

    fn handle(&mut self, blob: ObjectId) -> Result<Handle, Halt> {
        Ok(self.handles.observe_whole(blob.0)?.handle)
    }

    async fn read(&mut self, blob: ObjectId, range: Range<u64>) -> Result<Vec<Bytes>, Halt> {
        reply_to_halt(Guest::read(self, blob.0, range.start, range.end).await)
    }

    async fn make_blob(&mut self, pieces: Pieces<'_>) -> Result<ObjectId, Halt> {
        self.charge_write(pieces.len_bytes() as usize)?;
        let mut writer = self.host.create().await?;
        for piece in pieces {
            self.checkpoint.pass().await.map_err(error_to_halt)?;
            writer.write(Bytes::copy_from_slice(piece)).await?;
        }
        let blob = writer.finish().await;
        Ok(ObjectId(reply_to_halt(self.made(blob).await)?))
    }

    async fn make_tree(&mut self, entries: Vec<HostEntry>) -> Result<ObjectId, Halt> {
        let entries =
            entries.into_iter().map(|it| wit::Entry { name: it.name, content: content(it.item) });
        Ok(ObjectId(reply_to_halt(Guest::make_tree(self, entries.collect()).await)?))
    }

    fn charge(&mut self, size_bytes: u64) -> Result<(), Halt> {
        self.handles.memory.grow(size_bytes as usize).map_err(|mut failure| {
            failure.message += ". The files and output that it writes are kept in its memory";
            failure.into()
        })
    }

    fn release(&mut self, size_bytes: u64) {
        self.handles.memory.shrink(size_bytes);
    }

    async fn checkpoint(&mut self) -> Result<(), Halt> {
        self.checkpoint.pass().await.map_err(error_to_halt)
    }

    async fn log(&mut self, line: String) -> Result<(), Halt> {
        // Any library may print, so doing so without the capability does not fail the task.
        if self.spec.caps.allows(Cap::Log) {
            return Guest::log(self, line).await.map_err(error_to_halt);
        }
        if !std::mem::replace(&mut self.wasi.has_dropped_output, true) {
            self.host.log(DROPPED_OUTPUT.into());
        }
        Ok(())
    }

    fn random(&mut self, buffer: &mut [u8]) {
        self.draw(buffer);
    }

    fn printed(&mut self, stream: usize, offset: u64, bytes: &[u8]) {
        self.host.printed(stream, offset, bytes);
    }

    fn unfinished_line(&mut self, stream: usize, at: usize, text: &[u8]) {
        if self.spec.caps.allows(Cap::Log) {
            let none = || UnfinishedLines { host: self.host.clone(), lines: Default::default() };
            let line = &mut self.wasi.unfinished.get_or_insert_with(|| none().into()).lines[stream];
            line.truncate(at);
            line.extend(text);
        }
    }

    fn date_of_change(&mut self) -> Duration {
        self.read_clock(ClockKind::Wall)
    }

    fn now(&mut self, clock: ClockKind) -> Duration {
        self.wasi.has_seen_time = true;
        self.read_clock(clock)
    }

    async fn sleep(&mut self, duration: Duration) -> Result<(), Halt> {
        let duration_ns = duration.as_nanos().try_into().unwrap_or(u64::MAX);
        Guest::sleep(self, duration_ns).await.map_err(error_to_halt)?;
        self.checkpoint.pass().await.map_err(error_to_halt)
    }
}

fn item(content: wit::Content) -> HostItem {
    match content {
        wit::Content::File(id) => HostItem::File { blob: ObjectId(id), executable: false },
        wit::Content::Executable(id) => HostItem::File { blob: ObjectId(id), executable: true },
        wit::Content::Folder(id) => HostItem::Folder(ObjectId(id)),
        wit::Content::Symlink(target) => HostItem::Symlink(target),
    }
}

fn content(item: HostItem) -> wit::Content {
    match item {
        HostItem::File { blob, executable: false } => wit::Content::File(blob.0),
        HostItem::File { blob, executable: true } => wit::Content::Executable(blob.0),
        HostItem::Folder(tree) => wit::Content::Folder(tree.0),
        HostItem::Symlink(target) => wit::Content::Symlink(target),
    }
}

/// Turns any error into a [`Halt`]. Even a data error, which a direct host call would return to the
/// guest, ends the task when it happens in a file call.
fn reply_to_halt<T>(reply: CallResult<T>) -> Result<T, Halt> {
    reply.map_err(error_to_halt)?.map_err(|message| HostError::Data(message).into())
}

impl From<HostError> for Halt {
    fn from(error: HostError) -> Self {
        match error {
            HostError::Stopped(Stopped) => Self::Stopped,
            HostError::Data(message) => {
                let message = format!("a file could not be read or stored: {message}");
                Failure::new(FailureKind::Error, message).into()
            }
        }
    }
}

fn error_to_halt(error: Error) -> Halt {
    if error.is::<Stopped>() { Halt::Stopped } else { failure::cause(&error).into() }
}

pub(super) fn halt_to_error(halt: Halt) -> Error {
    match halt {
        Halt::Exited(code) => GuestExit(Some(code)).into(),
        Halt::WantsInput => GuestExit(None).into(),
        Halt::Failed(failure) => (*failure).into(),
        Halt::Stopped => Stopped.into(),
    }
}

/// Converts an error from the process's own streams. No guest can make those fail with an error
/// number.
pub(super) fn unexpected(error: kiln_wasi::Error) -> Error {
    match error {
        kiln_wasi::Error::Halt(halt) => halt_to_error(halt),
        kiln_wasi::Error::Errno(errno) => format_err!("a stream failed: {}", errno.describe()),
    }
}
