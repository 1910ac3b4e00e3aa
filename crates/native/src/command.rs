//! What a command is given, and what it gives back.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use kiln_observation::{ObjectId, Recorder};
use kiln_types::{Ancestors, Item, Object, TreeEntry};

use crate::{Changes, copied_up::Fragile};

/// A program to run. Its objects are ids in the [`Recorder`] that it is run with.
#[derive(Clone, Debug)]
pub struct Command {
    /// The program, and then its arguments. A program without a `/` is looked for in `PATH`.
    pub args: Vec<String>,
    /// All of its variables. Nothing is inherited.
    pub env: Vec<(String, String)>,
    /// Its working folder.
    pub cwd: String,
    /// Its files. The one at `/` is its image, whose own `/dev`, `/proc` and `/tmp` are hidden.
    /// A table of [hard links](kiln_format::hard_links) that is mounted in the root spans all the others,
    /// and so does one of [modes](kiln_format::modes).
    pub mounts: Vec<Mount>,
    /// A blob. The command depends on all of it, whether or not it reads it.
    pub stdin: Option<ObjectId>,
    /// Whether it ends with [`Ending::WantedStdin`] if it has no standard input, and reads that.
    /// If so, its standard input is a pipe, even when it has some, unless it has an offset.
    pub withholds_stdin: bool,
    /// Makes its standard input a file, which is open at this position. Asking anything of such a file
    /// while it is withheld counts as reading it.
    pub stdin_offset: Option<u64>,
    /// A table of times that may have a row for that file, as the table of modes may.
    pub stdin_times: Option<ObjectId>,
    /// Whether to give [`Output::observed`].
    pub lists_observed: bool,
    /// Whether to give [`Changes::times`] and [`Changes::edited`].
    pub lists_times: bool,
    /// Whose it is. Only commands of one user take turns in the same cgroups and network namespace.
    pub user: u64,
    /// What it may use.
    pub limits: Limits,
}

/// An object, and where a command sees it. Mounts may be nested.
#[derive(Clone, Debug)]
pub struct Mount {
    /// An absolute path. It must not lead through a symlink of another mount.
    pub path: String,
    /// A tree, or a blob, which is an executable file unless a table of modes says otherwise.
    pub object: ObjectId,
    /// A table of times for what is in it, by their paths from the command's root: see
    /// [`kiln_format::times`]. An image needs one, or Python finds all of its `.pyc` files stale.
    /// A folder's time changes with names that nobody looked at, so its row, like a symlink's, counts only with
    /// [`Self::notes_reads`], or in the image.
    pub times: Option<ObjectId>,
    /// Whether to note which of its files are read. Its files' pages are then not shared with
    /// other commands.
    pub notes_reads: bool,
}

/// Bounds on all of a command's processes together.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Its memory, the files that it writes, and what its owner keeps for it. This is also the size
    /// of the machine that it is told of.
    pub memory_bytes: u64,
    /// How many cores it is told of, and so how much processor time it gets in each second.
    pub cores: u32,
    /// Its processes and threads at any one time.
    pub processes: u32,
    /// Its two output streams together.
    pub stream_bytes: u64,
    /// How long it may run, not counting the time for which it is frozen.
    pub time: Duration,
    /// Its processor time.
    pub processor_time: Duration,
}

/// Which limit ended a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// [`Limits::memory_bytes`].
    Memory,
    /// [`Limits::processes`].
    Processes,
    /// [`Limits::stream_bytes`].
    Streams,
    /// [`Limits::time`].
    Time,
    /// [`Limits::processor_time`].
    ProcessorTime,
}

/// How a command ended. It ends when its first process has, and both of its streams are closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With this exit code. As in a shell, that is 127 if the program or the working folder was not
    /// found, and 126 if it could not be started for another reason.
    Exited(u8),
    /// Its first process was killed by this signal.
    Signalled(i32),
    /// It read a standard input that was withheld.
    WantedStdin,
    /// One of its processes met a limit, whatever the others then did.
    Exceeded(Limit),
    /// It was given or it made something that Kiln cannot represent, as this sentence says.
    Misuse(String),
}

/// What a command has used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The processor time of all of its processes.
    pub processor_time: Duration,
    /// What counts against [`Limits::memory_bytes`] now.
    pub memory_bytes: u64,
    /// The most of that at any time when it was measured, which is ten times a second.
    pub peak_memory_bytes: u64,
}

/// A command's result. None of its processes is left.
pub struct Output {
    /// How it ended.
    pub ending: Ending,
    /// Its standard output, however it ended.
    pub stdout: Bytes,
    /// Its standard error, however it ended.
    pub stderr: Bytes,
    /// What it did to its files. This is empty unless it exited or was signalled.
    pub changes: Changes,
    /// All that it observed of its objects.
    pub recorder: Recorder,
    /// The paths that it looked at, as `kiln-command` describes them, if they were asked for.
    pub observed: Option<Bytes>,
    /// Whether it may have gone by the times of files whose reads are noted.
    pub compares_times: bool,
    /// Where its names led.
    pub reached: crate::Reached,
    /// What it used.
    pub usage: Usage,
    /// Where it left the position in its standard input, if it was given [`Command::stdin_offset`].
    pub stdin_offset: Option<u64>,
    /// For how long it ran unfrozen.
    pub(crate) time: Duration,
    /// The inputs that should have been copied up. If there are any, the run does not count.
    pub(crate) spoiled: BTreeSet<Fragile>,
}

/// Why a [`Source`] did not answer. The command never learns of it, and has no result.
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Reads one command's objects. Calls are concurrent, and any call's future may be dropped.
///
/// [`lookup`](Self::lookup) and [`list`](Self::list) are first polled on a thread that all commands
/// share, inside the context of the command's Tokio runtime, so they must not block.
#[async_trait]
pub trait Source: Send + Sync + 'static {
    /// Looks up one name in a folder. The name is valid.
    async fn lookup(&self, tree: &Object, name: &str) -> Result<Option<Item>, SourceError>;

    /// Lists up to `limit` entries whose names follow `after`, in order. It returns fewer only at
    /// the end.
    async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, SourceError>;

    /// Reads exactly this range, which is inside the blob, not empty, and at most 1 MiB long.
    async fn read(&self, blob: &Object, range: Range<u64>) -> Result<Bytes, SourceError>;

    /// For read-ahead: the start of this file is about to be read. It must not block.
    fn opening(&self, _blob: &Object, _ancestors: Ancestors) {}
}
