//! What is at a place on this machine, in the terms in which a step sees it.

use std::{fs, io::Read, os::unix::fs::MetadataExt, path::Path};

use ahash::RandomState;
use kiln_files::{Folder, Mount, Stamp, Verdict, handle_of};
use kiln_types::Handle;
use parking_lot::RwLock;
use rustix::{
    fs::{FileType, Stat, lstat},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use crate::{
    environment::{SEARCH_MARKER, find_program},
    listing::Entry,
    logs, paths,
    shown::is_system,
};

/// What is in such a folder records files' times, so it differs in each checkout, and changes nothing.
pub const PYTHON_CACHE: &str = "__pycache__";

type Map<K, V> = std::collections::HashMap<K, V, RandomState>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum State {
    Missing,
    Folder,
    /// A folder with these entries, in order.
    Listing(Vec<Entry>),
    Symlink(String),
    File {
        handle: Handle,
        executable: bool,
    },
    /// What a file has besides its bytes. Only a step's memory has this, beside a [`State::File`].
    Status {
        mode: u32,
        time_ns: Option<i64>,
    },
    /// Something that cannot be read or sent, such as a pipe.
    Other,
    /// What a step saw of something that has changed since. Nothing is ever in this state.
    Lost,
}

/// The bytes of each file, for as long as it keeps a stamp.
pub type Hashes = Map<String, (Stamp, Handle)>;

#[derive(Default)]
pub struct Disk {
    pub hashes: RwLock<Hashes>,
    /// That of each folder.
    mounts: RwLock<Map<String, Option<Mount>>>,
}

impl Disk {
    pub fn new(hashes: Hashes) -> Self {
        Self { hashes: hashes.into(), ..Self::default() }
    }

    /// A name in [`SEARCH_MARKER`] is like a symlink to the program that `PATH` finds for it.
    pub fn state(&self, place: &str) -> State {
        if let (SEARCH_MARKER, name) = paths::split(place) {
            return find_program(name).map_or(State::Missing, State::Symlink);
        }
        let stat = match lstat(place) {
            Ok(stat) => stat,
            Err(Errno::NOENT | Errno::NOTDIR | Errno::NAMETOOLONG) => return State::Missing,
            Err(_) => return State::Other,
        };
        let executable = stat.st_mode & 0o100 != 0;
        let state = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Some(State::Folder),
            FileType::Symlink => {
                fs::read_link(place).ok().map(|it| State::Symlink(it.to_string_lossy().into()))
            }
            FileType::RegularFile => {
                self.handle(place, &stat).map(|handle| State::File { handle, executable })
            }
            _ => None,
        };
        state.unwrap_or(State::Other)
    }

    /// Leaves out the files that Ninja, Kiln and Python keep for themselves.
    pub fn listing(&self, place: &str) -> State {
        let Ok(entries) = fs::read_dir(place) else { return self.state(place) };
        let names = entries.filter_map(|it| Entry::of(&it.ok()?));
        let mut names =
            Vec::from_iter(names.filter(|it| !is_bookkeeping(it) && it.name != PYTHON_CACHE));
        names.sort_unstable();
        State::Listing(names)
    }

    /// Notes the bytes of a file whose time has just been set to one that no write could give it.
    pub fn note_written(&self, place: &str, stat: &Stat, handle: Handle) {
        if let Some(stamp) = self.stamp(place, stat) {
            self.hashes.write().insert(place.into(), (stamp, handle));
        }
    }

    /// The stamp that the file at `place` has for as long as it is `handle`, if one is known.
    pub fn stamp_for(&self, place: &str, handle: Handle) -> Option<Stamp> {
        self.hashes.read().get(place).filter(|it| it.1 == handle).map(|it| it.0)
    }

    fn handle(&self, place: &str, stat: &Stat) -> Option<Handle> {
        let (stamp, known) = (self.stamp(place, stat), self.hashes.read().get(place).copied());
        if let Some((_, handle)) = known.filter(|it| Some(it.0) == stamp) {
            return Some(handle);
        }
        let (folder, name) = paths::split(place);
        let folder = Folder::open(folder.as_ref()).ok()?;
        let (handle, verdict) = handle_of(&folder, name.as_ref(), stamp).ok()?;
        if let Some(stamp) = stamp.filter(|_| verdict == Verdict::Stamped) {
            self.hashes.write().insert(place.into(), (stamp, handle));
        }
        (verdict != Verdict::Torn).then_some(handle)
    }

    fn stamp(&self, place: &str, stat: &Stat) -> Option<Stamp> {
        let folder = paths::parent(place);
        let known = self.mounts.read().get(folder).copied();
        let mount = known.unwrap_or_else(|| {
            let mount_of = if is_system(folder) { Mount::of_installed } else { Mount::of };
            let mount = Folder::open(folder.as_ref()).ok().and_then(mount_of);
            self.mounts.write().insert(folder.into(), mount);
            mount
        });
        Stamp::of(stat, mount)
    }
}

/// The [`State::Status`] of a file.
pub fn status(place: &str, has_time: bool) -> State {
    let Ok(stat) = lstat(place) else { return State::Lost };
    let time_ns = has_time.then(|| nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64));
    State::Status { mode: stat.st_mode, time_ns }
}

/// Whether the file at `path` begins with all of a file in `state`, which is not empty.
pub fn begins_as(path: impl AsRef<Path>, state: &State) -> bool {
    let (State::File { handle, .. }, mut start) = (state, Vec::new()) else { return false };
    let read =
        fs::File::open(path).and_then(|it| it.take(handle.len_bytes).read_to_end(&mut start));
    read.is_ok_and(|len| len > 0) && kiln_format::blob_handle(&start).is_ok_and(|it| it == *handle)
}

pub fn is_bookkeeping(name: &str) -> bool {
    kiln_files::is_temporary(name.as_ref()) || logs::NAMES.contains(&name)
}

/// A file's time as Ninja takes it, through symlinks. It keeps zero for what is missing.
pub fn modified_ns(path: impl AsRef<Path>) -> Option<i64> {
    let time_ns = fs::metadata(path).map(|it| nanoseconds(it.mtime(), it.mtime_nsec())).ok()?;
    Some(if time_ns == 0 { 1 } else { time_ns })
}

/// When a file's bytes, name or permissions last changed.
pub fn changed_ns(metadata: &fs::Metadata) -> i64 {
    nanoseconds(metadata.ctime(), metadata.ctime_nsec())
}

/// When what is at `place` was created, if its file system says.
pub fn born_ns(place: &str) -> Option<i64> {
    let born = fs::symlink_metadata(place).and_then(|it| it.created()).ok()?;
    Some(born.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos() as i64)
}

pub fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}

/// A time that no write so far is after.
pub fn now_ns() -> i64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    nanoseconds(now.tv_sec, now.tv_nsec)
}

/// The latest time that is earlier than that of any write from now on.
pub fn just_now_ns() -> i64 {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::RealtimeCoarse);
    nanoseconds(now.tv_sec, now.tv_nsec) - 1
}
