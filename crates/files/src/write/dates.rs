//! Turns the times that a program left on its files into times on this machine.
//!
//! The program saw its inputs as they were when it was sent. So all that it wrote is dated before the
//! first change to any of those, or `make` would take an output of the old text for a fresh one.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{SystemTime, UNIX_EPOCH},
};

use kiln_format::times::LeftTime;
use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Stat, Timespec, Timestamps, UTIME_OMIT, utimensat},
    time::{ClockId, clock_gettime},
};

use super::Originals;
use crate::{LocalPath, folder::Folder, put_times::time_ns};

const SECOND_NS: i128 = 1_000_000_000;
/// The gap between times that are to differ. A program that holds times as floats still sees it.
const MOMENT_NS: i128 = 1000;

/// What is known of the times of a program's files.
#[derive(Clone, Default)]
pub struct Dates {
    /// Each is a [`LeftTime::row`] and a NUL.
    pub rows: String,
    /// When its inputs began to be stored. Nothing that it wrote is dated before that.
    pub began: Option<SystemTime>,
    /// Whether it saw real times on what is not mounted, as on an image's files.
    pub is_image_dated: bool,
    /// All that it was given from this machine.
    pub inputs: Vec<LocalPath>,
}

/// The time in which a program counts as having run on this machine.
#[derive(Default)]
pub(super) struct Period {
    dates: Dates,
    pub began_ns: i128,
    pub end_ns: i128,
}

impl Dates {
    /// Looks at all of the inputs. Blocks.
    pub(super) fn period(self) -> Period {
        // A change that the scans miss is no earlier than this.
        let scanned_ns = now_ns(ClockId::RealtimeCoarse);
        let began = self.began.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let began_ns = began.map_or(scanned_ns, |it| it.as_nanos() as i128);
        let changes = self.inputs.iter().filter_map(|it| first_change_ns(it, began_ns));
        let end_ns = (changes.fold(scanned_ns, i128::min) - MOMENT_NS).max(began_ns);
        Period { dates: self, began_ns, end_ns }
    }
}

impl Period {
    pub fn has_rows(&self) -> bool {
        !self.dates.rows.is_empty()
    }

    /// The time for each path. One whose time was made up has none. The originals must still be in place.
    pub fn times_ns(&self, originals: &Originals) -> HashMap<&Path, i128> {
        let rows = self.dates.rows.split('\0').filter_map(|it| LeftTime::in_row(it.as_bytes()));
        let rows = Vec::from_iter(rows);
        let (room_ns, count) = (self.end_ns - self.began_ns, rows.len() as i128);
        let moment_ns = (room_ns / count.max(1)).clamp(1, MOMENT_NS);
        let of_source = |source: &Path, shown_ns: i64| match originals.showing(source) {
            Some((mount, rest)) if rest == Path::new("") => {
                fs::metadata(&mount.path).ok().map(|it| time_ns(&it))
            }
            Some((mount, rest)) => {
                fs::symlink_metadata(mount.path.join(rest)).ok().map(|it| time_ns(&it))
            }
            None => {
                let is_mounted =
                    originals.other_mounts.iter().any(|it: &PathBuf| source.starts_with(it));
                (self.dates.is_image_dated && !is_mounted).then_some(shown_ns.into())
            }
        };
        let here = |path, time| match time {
            LeftTime::Written { rank, age_s } => {
                let later_count = (count - i128::from(rank)).max(1) - 1;
                let age_ns = (room_ns / SECOND_NS).min(age_s.into()) * SECOND_NS;
                Some(self.end_ns - later_count * moment_ns - age_ns)
            }
            LeftTime::Set { time_ns, source: "" } => Some(time_ns.into()),
            LeftTime::Set { time_ns, source } => match of_source(source.as_ref(), time_ns)? {
                saved_ns if source != path && is_since(self.began_ns, saved_ns) => {
                    Some(self.end_ns.min(time_ns.into()))
                }
                time_ns => Some(time_ns),
            },
        };
        let times = rows.into_iter().map(|(path, time)| Some((path.as_ref(), here(path, time)?)));
        times.flatten().collect()
    }

    /// The time of what was moved to `path`, by itself or in a folder.
    pub fn moved_ns(&self, originals: &Originals, path: &Path) -> Option<i128> {
        let source = originals.source_of(path)?;
        let (mount, rest) = originals.showing(&source)?;
        let time_ns = time_ns(&fs::symlink_metadata(mount.path.join(rest)).ok()?);
        Some(time_ns).filter(|&it| !is_since(self.began_ns, it))
    }
}

/// The earliest time since `began_ns` that anything in `input` has.
fn first_change_ns(input: &LocalPath, began_ns: i128) -> Option<i128> {
    let top = fs::metadata(&input.path).ok().filter(|it| it.is_file() || it.is_dir())?;
    let recent = move |time_ns| Some(time_ns).filter(|&it| is_since(began_ns, it));
    let times_ns = Arc::new(Mutex::new(Vec::from_iter(recent(time_ns(&top)))));
    let noted = times_ns.clone();
    let note = move |_: &Path, stat: &Stat| {
        noted.lock().extend(recent(modified_ns(stat)));
        true
    };
    let scan = LocalPath { filter: Some(Arc::new(note)), ..input.clone() };
    if top.is_dir() && scan.walk().is_err() {
        return Some(began_ns);
    }
    times_ns.lock().iter().copied().min()
}

/// Whether a time is between `began_ns` and now.
pub(super) fn is_since(began_ns: i128, time_ns: i128) -> bool {
    began_ns < time_ns && time_ns <= now_ns(ClockId::Realtime)
}

pub(super) fn modified_ns(stat: &Stat) -> i128 {
    i128::from(stat.st_mtime) * SECOND_NS + i128::from(stat.st_mtime_nsec)
}

pub(super) fn changed_ns(stat: &Stat) -> i128 {
    i128::from(stat.st_ctime) * SECOND_NS + i128::from(stat.st_ctime_nsec)
}

fn now_ns(clock: ClockId) -> i128 {
    let now = clock_gettime(clock);
    i128::from(now.tv_sec) * SECOND_NS + i128::from(now.tv_nsec)
}

/// Does nothing where that is not allowed: others may write a file, but only its owner may date it.
pub(super) fn set_time(root: &Folder, path: &Path, time_ns: i128) {
    let (tv_sec, tv_nsec) =
        (time_ns.div_euclid(SECOND_NS) as _, time_ns.rem_euclid(SECOND_NS) as _);
    let last_access = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
    let times = Timestamps { last_access, last_modification: Timespec { tv_sec, tv_nsec } };
    if let Ok((folder, name)) = root.locate(path) {
        _ = utimensat(folder, name, &times, AtFlags::SYMLINK_NOFOLLOW);
    }
}
