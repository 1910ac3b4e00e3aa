//! WASI preview 1: one process's arguments, descriptors, clocks and randomness.
//!
//! `functions` lists the calls. `descriptors`, `devices`, `io`, `paths`, `stat`, `time` and `environment`
//! answer them, with names and layouts as in WASI's `wasi_snapshot_preview1.witx`.

#![allow(clippy::too_many_arguments, reason = "preview 1 fixes its functions' parameters")]

mod descriptors;
mod devices;
mod environment;
mod functions;
mod io;
mod memory;
mod paths;
mod rights;
mod stat;
mod time;

use std::time::Duration;

use descriptors::{Descriptor, DescriptorKind, Descriptors};
pub use functions::{FUNCTIONS, Function, MAX_PARAMS, MODULE, ParamType};
use indexmap::IndexMap;
use kiln_format::hard_links::TABLE;
use kiln_types::{Failure, FailureKind};

use crate::{
    Error, Halt, HostItem, ObjectId, Result, WasiHost,
    fs::{Capture, FileSystem, FinalSymlink, FsNodeId, NodeData, Pages, PathBase, ROOT, Times},
};

/// What a process starts with.
#[derive(Clone, Debug, Default)]
pub struct ProcessSetup {
    /// Its arguments, beginning with its own name.
    pub args: Vec<String>,
    /// Its environment, each as `NAME=VALUE`. The last value of a name counts.
    pub env: Vec<String>,
    /// Its standard input.
    pub stdin: Stdin,
    /// Files and trees, and the paths to put them at. Each tree is also a preopened folder.
    pub mounts: Vec<(String, HostItem)>,
    /// Whether standard output and standard error go to the log, or are kept for [`ProcessOutput`].
    pub prints_to_log: bool,
    /// Whether it may read the host's clocks. If not, it gets a simulated one.
    pub has_real_clocks: bool,
    /// A table of times for what is mounted, as `kiln_format::times` describes it.
    pub times: Option<ObjectId>,
    /// Whether to give [`ProcessOutput::observed`].
    pub observes: bool,
    /// Whether what it leaves in `/tmp` is output.
    pub keeps_tmp: bool,
}

/// What a process reads from descriptor 0.
#[derive(Clone, Copy, Debug, Default)]
pub enum Stdin {
    /// Nothing.
    #[default]
    Empty,
    /// These bytes.
    Blob(ObjectId),
    /// Reading it ends the process. This lets a client find out whether a program needs input
    /// before it waits for its own standard input.
    Withheld,
}

/// What a process has produced.
#[derive(Clone, Copy, Debug)]
pub struct ProcessOutput {
    /// A blob of its standard output.
    pub stdout: ObjectId,
    /// A blob of its standard error.
    pub stderr: ObjectId,
    /// A tree of the files that it made or changed, at their paths from the root.
    pub files: ObjectId,
    /// A blob that lists what it looked at, as `kiln-command` describes it, if there is anything.
    pub observed: Option<ObjectId>,
    /// A blob that lists what it moved or linked there from its mounts, if anything: each new path
    /// and then the old one, each followed by a NUL.
    pub moves: Option<ObjectId>,
    /// Whether it asked for the time of a file that had no real one.
    pub compares_times: bool,
    /// The list of its files' times, if that was asked for and is not empty.
    pub times: Option<ObjectId>,
    /// Likewise that of the inputs that it wrote into.
    pub edited: Option<ObjectId>,
}

/// All the WASI state of one guest.
pub struct Process {
    args: Vec<String>,
    env: Vec<String>,
    fs: FileSystem,
    descriptors: Descriptors,
    /// Standard output and standard error are files without names. If they go to the log, they
    /// hold only a line that has not ended yet.
    streams: [FsNodeId; 2],
    prints_to_log: bool,
    /// None if the clocks are real.
    simulated_time: Option<Duration>,
}

impl Process {
    /// Mounts what `setup` says, over a root that is otherwise empty but for `/tmp`.
    pub async fn new(host: &mut impl WasiHost, setup: ProcessSetup) -> Result<Self, Halt> {
        let ProcessSetup {
            args,
            env,
            stdin,
            mounts,
            prints_to_log,
            has_real_clocks,
            times,
            observes,
            keeps_tmp,
        } = setup;
        let mut fs = FileSystem::new(Times::new(times, has_real_clocks));
        let input = DescriptorKind::Input { is_withheld: matches!(stdin, Stdin::Withheld) };
        let stdin = match stdin {
            Stdin::Blob(blob) => {
                fs.make(host, HostItem::File { blob, executable: false }.into())?
            }
            Stdin::Empty | Stdin::Withheld => fs.make(host, NodeData::empty_file())?,
        };
        let streams =
            [fs.make(host, NodeData::empty_file())?, fs.make(host, NodeData::empty_file())?];
        // Keep the streams alive even if the guest closes their descriptors.
        streams.iter().for_each(|&stream| fs.open(stream));
        let mut process = Self {
            args,
            env: last_of_each_name(env),
            fs,
            descriptors: Descriptors::default(),
            streams,
            prints_to_log,
            simulated_time: (!has_real_clocks).then_some(Duration::ZERO),
        };
        let standard = [
            (stdin, input),
            (streams[0], DescriptorKind::Output),
            (streams[1], DescriptorKind::Output),
        ];
        for (node, target) in standard {
            process.open(host, Descriptor::new(node, target)).map_err(halt("open", "a stream"))?;
        }
        process.preopen(host, mounts).await?;
        process.fs.make_scratch_folder(host, keeps_tmp).await.map_err(halt("make", "/tmp"))?;
        if observes {
            process.fs.begin_observing();
        }
        Ok(process)
    }

    async fn preopen(
        &mut self,
        host: &mut impl WasiHost,
        mounts: Vec<(String, HostItem)>,
    ) -> Result<(), Halt> {
        // Outer mounts go first, so that the order in which they were given does not matter.
        let mut by_depth: Vec<_> = mounts.into_iter().enumerate().collect();
        by_depth.sort_by_key(|(_, (path, _))| {
            path.split('/').filter(|name| !matches!(*name, "" | ".")).count()
        });
        let (mut folders, mut mounted, mut table) = (Vec::new(), Vec::new(), None);
        for (index, (path, item)) in by_depth {
            if let (Some(TABLE), HostItem::Folder(rows)) = (path.strip_prefix('/'), &item) {
                table = Some(*rows);
                continue;
            }
            let is_tree = matches!(item, HostItem::Folder(_));
            let node = self.fs.mount(host, &path, item).await.map_err(halt("mount at", &path))?;
            mounted.push(node);
            if is_tree {
                folders.push((index, path, node));
            }
        }
        if let Some(rows) = table {
            self.fs.link_mounts(host, rows, mounted).await.map_err(halt("link", "a file"))?;
        }
        if folders.iter().all(|&(.., node)| node != ROOT) {
            folders.push((0, "/".into(), ROOT));
        }
        // The root gets the first descriptor, which Go and Zig take for their working folder. The
        // rest are numbered in the order in which they were given.
        folders.sort_by_key(|&(index, _, node)| (node != ROOT, index));
        for (_, path, node) in folders {
            self.fs.fix_in_place(node);
            let target =
                DescriptorKind::Folder { preopened_as: Some(path.clone()), listing: Vec::new() };
            self.open(host, Descriptor::new(node, target)).map_err(halt("open", &path))?;
        }
        Ok(())
    }

    /// Puts a stored file or tree at an unused `path`, for a guest that is already running.
    pub async fn mount(
        &mut self,
        host: &mut impl WasiHost,
        path: &str,
        item: HostItem,
    ) -> Result<()> {
        self.fs.mount_where_unused(host, path, item).await
    }

    /// Stores the file at `path` as a blob.
    pub async fn store_file(&mut self, host: &mut impl WasiHost, path: &str) -> Result<ObjectId> {
        let file = self.find(host, path).await?;
        self.fs.capture_file(host, file).await
    }

    /// Stores the folder at `path` as a tree, with all that is in it.
    pub async fn store_folder(&mut self, host: &mut impl WasiHost, path: &str) -> Result<ObjectId> {
        let folder = self.find(host, path).await?;
        self.fs.capture_folder(host, folder, Capture::Whole, None).await
    }

    /// Stores the paths of the mounts that the process has removed, each followed by a NUL, if it has any.
    pub async fn store_removals(
        &mut self,
        host: &mut impl WasiHost,
    ) -> Result<Option<ObjectId>, Halt> {
        let list = self.fs.removals(host)?;
        blob_unless_empty(host, &list).await
    }

    /// If the process has left data in its scratch folder, stores the paths of the mounts that it read or
    /// moved, each followed by a NUL.
    pub async fn store_scratch_sources(
        &mut self,
        host: &mut impl WasiHost,
    ) -> Result<Option<ObjectId>, Halt> {
        let Some(list) = self.fs.scratch_sources(host)? else { return Ok(None) };
        host.make_blob(list.pieces()).await.map(Some)
    }

    async fn find(&mut self, host: &mut impl WasiHost, path: &str) -> Result<FsNodeId> {
        self.fs.find(host, PathBase::ROOT, &format!("./{path}"), FinalSymlink::Follow).await
    }

    /// Has [`Self::finish`] give [`ProcessOutput::times`] and [`ProcessOutput::edited`].
    pub fn list_times(&mut self) {
        self.fs.begin_listing_times();
    }

    /// Stores what the process has printed and written. Nothing under the scratch `/tmp` is stored.
    pub async fn finish(mut self, host: &mut impl WasiHost) -> Result<ProcessOutput, Halt> {
        let stored = async {
            let mut moves = Pages::default();
            let output = ProcessOutput {
                times: None,
                edited: None,
                stdout: self.fs.capture_file(host, self.streams[0]).await?,
                stderr: self.fs.capture_file(host, self.streams[1]).await?,
                observed: blob_unless_empty(host, &self.fs.observed()).await?,
                files: self
                    .fs
                    .capture_folder(host, ROOT, Capture::Changes, Some(&mut moves))
                    .await?,
                compares_times: self.fs.times.has_shown_derived,
                moves: blob_unless_empty(host, &moves).await?,
            };
            let [times, edited] = self.fs.left_lists(host)?;
            let (times, edited) =
                (blob_unless_empty(host, &times).await?, blob_unless_empty(host, &edited).await?);
            Ok(ProcessOutput { times, edited, ..output })
        };
        stored.await.map_err(halt("store", "/"))
    }
}

/// A C library's `getenv` would find a name's first value, but the later one is meant to override it.
fn last_of_each_name(env: Vec<String>) -> Vec<String> {
    let name = |it: &str| it.split('=').next().unwrap_or_default().to_owned();
    IndexMap::<_, _>::from_iter(env.into_iter().map(|it| (name(&it), it))).into_values().collect()
}

async fn blob_unless_empty(host: &mut impl WasiHost, it: &Pages) -> Result<Option<ObjectId>, Halt> {
    Ok(if it.len() == 0 { None } else { Some(host.make_blob(it.pieces()).await?) })
}

/// Turns an error into a failure of the task, for operations that the guest did not call and so
/// cannot handle.
fn halt(verb: &str, path: &str) -> impl FnOnce(Error) -> Halt {
    move |error| match error {
        Error::Halt(halt) => halt,
        Error::Errno(errno) => {
            let message = format!("cannot {verb} `{path}`: {}", errno.describe());
            Failure::new(FailureKind::Misuse, message).into()
        }
    }
}
