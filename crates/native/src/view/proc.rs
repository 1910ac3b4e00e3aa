//! A command's `/proc`, which has only what is listed here: a made-up machine, and its own processes.
//!
//! The kernel can leave all but the processes out of its own `/proc`, but then nothing can be added.
//! So that one is mounted at [`PROCESSES`], and each process's name here is a symlink into it.

use std::{
    io,
    os::fd::OwnedFd,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kiln_format::times::{PathKey, UNDATED_NS};
use rustix::{
    fs::{AtFlags, Dir, FileType, statat},
    io::Errno,
};
use tokio::{sync::SetOnce, task::spawn_blocking};

use super::{
    Halt, INDEX_BITS, Index,
    wire::{self, Attributes, FOREVER_S, Listed},
};
use crate::{Limits, platform::KERNEL_RELEASE};

/// Where the kernel's own `/proc` is mounted. Listings leave it out.
pub(crate) const PROCESSES: &str = ".processes";
/// Their targets depend on who reads them, so the kernel's own are mounted over them.
pub(crate) const OWN_LINKS: [&str; 2] = ["self", "thread-self"];
/// Set in the node id of each `/proc`, and of all that is in it.
pub(super) const PROC_BIT: u64 = 1 << 62;

/// A node's index is its place here. A process's is its id, counted from the end of this.
const SHOWN: [(&str, Kind); 12] = [
    (".", Kind::Folder),
    ("..", Kind::Folder),
    (PROCESSES, Kind::Folder),
    ("cpuinfo", Kind::File(cpuinfo)),
    ("loadavg", Kind::File(|_| "0.00 0.00 0.00 1/1 1\n".into())),
    ("meminfo", Kind::File(meminfo)),
    ("mounts", Kind::Symlink("self")),
    (OWN_LINKS[0], Kind::Symlink(PROCESSES)),
    ("stat", Kind::File(stat)),
    (OWN_LINKS[1], Kind::Symlink(PROCESSES)),
    ("uptime", Kind::File(|_| "1.00 1.00\n".into())),
    ("version", Kind::File(|_| format!("Linux version {KERNEL_RELEASE}\n"))),
];

#[derive(Clone, Copy)]
enum Kind {
    Folder,
    /// These describe an idle machine that has just started, and agree with `helper/calls.rs`.
    File(fn(&Proc) -> String),
    /// It leads to the same name in this folder.
    Symlink(&'static str),
}

pub(crate) struct Proc {
    processor: String,
    limits: Limits,
    /// The kernel's own `/proc` for this command.
    processes: SetOnce<Arc<OwnedFd>>,
    /// The kernel keeps a folder's listing until its time changes, so each listing changes that.
    listed_count: AtomicU64,
}

impl Proc {
    pub(crate) fn new(processor: &str, limits: Limits) -> Self {
        let (processes, listed_count) = Default::default();
        Self { processor: processor.into(), limits, processes, listed_count }
    }

    pub(crate) fn set_processes(&self, folder: OwnedFd) {
        _ = self.processes.set(folder.into());
    }

    /// The answer to a lookup that has found this node. A process may end, so it is not to be kept.
    pub(super) fn entry(&self, view: u64, index: Index) -> Vec<u8> {
        let node = PROC_BIT | view << INDEX_BITS | index as u64;
        let valid_s = if index < SHOWN.len() { FOREVER_S } else { 0 };
        wire::changing_entry(node, &self.attributes(index), valid_s)
    }

    pub(super) async fn lookup(&self, view: u64, at: Index, name: &str) -> Result<Vec<u8>, Halt> {
        let index = match (SHOWN.iter().position(|it| it.0 == name), index_of_process(name)) {
            _ if at != 0 => None,
            (None, Some(index)) => self.has_process(name).await?.then_some(index),
            (index, _) => index,
        };
        let missing = || wire::changing_entry(0, &self.attributes(0), 0);
        Ok(index.map_or_else(missing, |index| self.entry(view, index)))
    }

    async fn has_process(&self, name: &str) -> Result<bool, Halt> {
        match statat(self.processes.wait().await, name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(_) => Ok(true),
            Err(Errno::NOENT | Errno::SRCH) => Ok(false),
            Err(error) => Err(Halt::Machine(error.into())),
        }
    }

    /// An offset is an index, so a listing skips no process because an earlier one has ended.
    pub(super) async fn list(&self, offset: u64, len: u32) -> Result<Vec<u8>, Halt> {
        self.listed_count.fetch_add(1, Relaxed);
        let folder = self.processes.wait().await.clone();
        let processes = spawn_blocking(move || processes_in(&folder)).await;
        let processes = processes.map_err(io::Error::from).flatten().map_err(Halt::Machine)?;
        let indexes = (0..SHOWN.len()).filter(|&it| SHOWN[it].0 != PROCESSES).chain(processes);
        let entries = indexes.filter(|&it| it as u64 >= offset).map(|index| {
            let Attributes { path, mode, .. } = self.attributes(index);
            let listed = Listed { name: node(index).0, path, kind: FileType::from_raw_mode(mode) };
            (listed, index as u64 + 1)
        });
        Ok(wire::listing(entries, len))
    }

    pub(super) fn attributes(&self, index: Index) -> Attributes {
        let (name, kind) = node(index);
        let folder = Attributes::of_folder(PathKey::root().child(super::PROC).child(&name));
        let size_bytes = self.text(index).len() as u64;
        match kind {
            Kind::Folder => Attributes {
                time_ns: (UNDATED_NS + self.listed_count.load(Relaxed)).into(),
                ..folder
            },
            Kind::File(_) => Attributes { mode: libc::S_IFREG | 0o444, size_bytes, ..folder },
            Kind::Symlink(_) => Attributes { mode: libc::S_IFLNK | 0o777, size_bytes, ..folder },
        }
    }

    /// A file's bytes, or a symlink's target.
    pub(super) fn text(&self, index: Index) -> String {
        match node(index) {
            (_, Kind::Folder) => String::new(),
            (_, Kind::File(make)) => make(self),
            (name, Kind::Symlink(folder)) => format!("{folder}/{name}"),
        }
    }
}

pub(super) fn describes_machine(name: &str) -> bool {
    SHOWN.iter().any(|it| it.0 == name && matches!(it.1, Kind::File(_)))
}

fn node(index: Index) -> (String, Kind) {
    match SHOWN.get(index) {
        Some(&(name, kind)) => (name.into(), kind),
        None => ((index - SHOWN.len()).to_string(), Kind::Symlink(PROCESSES)),
    }
}

/// Process 1 is not the command's. Linux's ids have at most 22 bits, so each has an index.
fn index_of_process(name: &str) -> Option<Index> {
    name.parse().ok().filter(|id| (2..=1 << 22).contains(id)).map(|id: Index| SHOWN.len() + id)
}

/// The kernel lists them in order.
fn processes_in(folder: &OwnedFd) -> io::Result<Vec<Index>> {
    let mut indexes = Vec::new();
    for entry in Dir::read_from(folder)? {
        indexes.extend(index_of_process(&entry?.file_name().to_string_lossy()));
    }
    Ok(indexes)
}

fn cpuinfo(Proc { processor, limits: Limits { cores, .. }, .. }: &Proc) -> String {
    let describe = |core| {
        let place = format!("physical id\t: 0\nsiblings\t: {cores}\ncore id\t\t: {core}\n");
        format!("processor\t: {core}\n{processor}{place}cpu cores\t: {cores}\n\n")
    };
    (0..*cores).map(describe).collect()
}

fn meminfo(proc: &Proc) -> String {
    let kib = proc.limits.memory_bytes >> 10;
    let all = ["MemTotal", "MemFree", "MemAvailable"].map(|name| (name, kib));
    let none = ["Buffers", "Cached", "SwapTotal", "SwapFree"].map(|name| (name, 0));
    all.into_iter().chain(none).map(|(name, kib)| format!("{name}: {kib:12} kB\n")).collect()
}

fn stat(proc: &Proc) -> String {
    let names = [" ".into()].into_iter().chain((0..proc.limits.cores).map(|it| it.to_string()));
    let times = names.map(|name| format!("cpu{name} 0 0 0 0 0 0 0 0 0 0\n"));
    String::from_iter(times) + "btime 946684800\n"
}
