//! Turns the times that a program left on its files into times on this machine.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use kiln_format::times::LeftTime;
use rustix::{
    fs::{AtFlags, Timespec, Timestamps, UTIME_OMIT, utimensat},
    time::{ClockId, clock_gettime},
};

use super::Originals;
use crate::{folder::Folder, put_times::time_ns};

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
}

impl Dates {
    pub(super) fn began_ns(&self) -> Option<i128> {
        Some(self.began?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as i128)
    }

    /// The time for each path. One whose time was made up has none. The originals must still be in place.
    pub(super) fn here(&self, originals: &Originals) -> HashMap<&Path, i128> {
        let rows =
            Vec::from_iter(self.rows.split('\0').filter_map(|it| LeftTime::in_row(it.as_bytes())));
        let (now_ns, count) = (now_ns(), rows.len() as i128);
        let room_s = self.began_ns().map_or(0, |it| (now_ns - it).max(0) / SECOND_NS);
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
                (self.is_image_dated && !is_mounted).then_some(shown_ns.into())
            }
        };
        let here = |time| match time {
            LeftTime::Written { rank, age_s } => {
                let later_count = (count - i128::from(rank)).max(1) - 1;
                Some(now_ns - later_count * MOMENT_NS - room_s.min(age_s.into()) * SECOND_NS)
            }
            LeftTime::Set { time_ns, source: "" } => Some(time_ns.into()),
            LeftTime::Set { time_ns, source } => of_source(source.as_ref(), time_ns),
        };
        rows.into_iter().filter_map(|(path, time)| Some((path.as_ref(), here(time)?))).collect()
    }
}

/// No file that is written from now on gets an earlier time.
fn now_ns() -> i128 {
    let now = clock_gettime(ClockId::RealtimeCoarse);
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
