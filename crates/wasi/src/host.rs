//! What the file system and preview 1 need from the attempt that they run in.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use kiln_types::{ClockKind, Handle};

use crate::{Halt, Pieces};

/// A blob or a tree that the attempt holds.
///
/// Ids are never compared: whether two objects are equal is something that a task could observe.
#[derive(Clone, Copy, Debug)]
pub struct ObjectId(pub u32);

/// What a name in a tree stands for.
#[derive(Clone, Debug)]
pub enum HostItem {
    /// A file.
    File {
        /// Its bytes.
        blob: ObjectId,
        /// Its executable bit, which a changed file keeps.
        executable: bool,
    },
    /// Another tree.
    Folder(ObjectId),
    /// A link to this path.
    Symlink(String),
}

/// One name in a tree.
#[derive(Clone, Debug)]
pub struct HostEntry {
    /// One component of a path.
    pub name: String,
    /// What it stands for.
    pub item: HostItem,
}

/// One attempt's objects, limits, log and clocks.
pub trait WasiHost: Send {
    /// What `name` stands for in `tree`.
    fn lookup(
        &mut self,
        tree: ObjectId,
        name: &str,
    ) -> impl Future<Output = Result<Option<HostItem>, Halt>> + Send;

    /// Some of the entries whose names follow `after`, in order. Empty only at the end.
    fn list(
        &mut self,
        tree: ObjectId,
        after: Option<&str>,
    ) -> impl Future<Output = Result<Vec<HostEntry>, Halt>> + Send;

    /// The length of `blob`.
    fn length(&mut self, blob: ObjectId) -> Result<u64, Halt>;

    /// The handle of `blob`. The task then depends on all its bytes.
    fn handle(&mut self, blob: ObjectId) -> Result<Handle, Halt>;

    /// The bytes in `range`, which is at most 1 MiB long, cut off at the blob's end.
    fn read(
        &mut self,
        blob: ObjectId,
        range: Range<u64>,
    ) -> impl Future<Output = Result<Vec<Bytes>, Halt>> + Send;

    /// Makes a blob of `pieces`, with a checkpoint for each.
    fn make_blob(
        &mut self,
        pieces: Pieces<'_>,
    ) -> impl Future<Output = Result<ObjectId, Halt>> + Send;

    /// Makes a tree of `entries`, whose names are valid, distinct and in order.
    fn make_tree(
        &mut self,
        entries: Vec<HostEntry>,
    ) -> impl Future<Output = Result<ObjectId, Halt>> + Send;

    /// Counts this much more against the task's limit on memory, before it is allocated.
    fn charge(&mut self, size_bytes: u64) -> Result<(), Halt>;

    /// Gives back some of what has been charged, once it has been freed.
    fn release(&mut self, size_bytes: u64);

    /// Returns when the guest may continue. Any work whose size the guest chooses must call this
    /// often, so that a cancel can interrupt it.
    fn checkpoint(&mut self) -> impl Future<Output = Result<(), Halt>> + Send;

    /// Adds a line of standard output or standard error to the task's log.
    fn log(&mut self, line: String) -> impl Future<Output = Result<(), Halt>> + Send;

    /// Fills `buffer`, which is at most 1 MiB long, with the next of the attempt's random bytes.
    fn random(&mut self, buffer: &mut [u8]);

    /// Says that a command has written `bytes` at `offset` of standard output (0) or error (1).
    fn printed(&mut self, _stream: usize, _offset: u64, _bytes: &[u8]) {}

    /// Says that the line which standard output (0) or error (1) has begun now ends with `text`, from
    /// byte `at`. A process that is stopped has no chance to log it.
    fn unfinished_line(&mut self, _stream: usize, _at: usize, _text: &[u8]) {}

    /// Reads a clock. Called only if the process was given real clocks.
    fn now(&mut self, clock: ClockKind) -> Duration;

    /// Reads the wall clock to date a change. The guest may never ask for that date.
    fn date_of_change(&mut self) -> Duration {
        self.now(ClockKind::Wall)
    }

    /// Waits. Called only if the process was given real clocks.
    fn sleep(&mut self, duration: Duration) -> impl Future<Output = Result<(), Halt>> + Send;
}
