//! Keeps the last capture of this machine, since even one that finds no change takes seconds.
//!
//! An old capture may be out of date. So a result counts only if nothing that its step looked at
//! has changed since. Adding, removing or renaming a name changes its folder, which the step also
//! looked at.

use std::{fs, path::PathBuf};

use kiln_client::Client;
use kiln_types::{Handle, Object};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::is_system;
use crate::{
    disk::{just_now_ns, nanoseconds},
    paths::{is_within, parent},
};

/// Half of the time for which the cluster keeps an upload.
const KEEP_NS: i64 = 12 * 3600 * 1_000_000_000;
/// A larger step of the clock makes files' times say nothing of what is older than a capture.
const MAX_CLOCK_STEP_NS: i64 = 100_000_000;
const NOT_CAPTURED: [&str; 4] = ["/dev", "/proc", "/run", "/sys"];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Moment {
    time_ns: i64,
    /// When the machine started, by the same clock. This moves if the clock is set.
    boot_ns: i64,
}

impl Moment {
    pub fn now() -> Self {
        let [real_ns, up_ns] = [ClockId::Realtime, ClockId::Boottime]
            .map(clock_gettime)
            .map(|it| nanoseconds(it.tv_sec, it.tv_nsec));
        Self { time_ns: just_now_ns(), boot_ns: real_ns - up_ns }
    }

    /// Whether a capture that began then may differ from this machine at `place`.
    pub fn is_outdated_at(self, place: &str) -> bool {
        let is_captured = (is_system(place) || is_within(place, "/usr"))
            && !NOT_CAPTURED.iter().any(|it| is_within(place, it));
        let changed_ns = |it: rustix::fs::Stat| nanoseconds(it.st_ctime, it.st_ctime_nsec as i64);
        let is_newer = |it| changed_ns(it) > self.time_ns - MAX_CLOCK_STEP_NS;
        is_captured && rustix::fs::lstat(place).is_ok_and(is_newer)
    }

    /// Whether another folder may have taken the name `place` since then. A rename changes the folder
    /// and the one above it, but nothing inside.
    pub fn may_be_swapped(self, place: &str) -> bool {
        self.is_outdated_at(place) && self.is_outdated_at(parent(place))
    }
}

/// Each cluster has one, and so does each container that shares the cache.
fn path(client: &Client) -> Option<PathBuf> {
    let mounts = fs::read_to_string("/proc/self/mountinfo").ok()?;
    let whose = format!("{:?}", (client.contacts(), client.user(), kiln_files::boot_id()?, mounts));
    Some(kiln_client::cache_dir()?.join(format!("builds/image-{}", blake3::hash(whose.as_bytes()))))
}

/// The last capture and when it began, if it is recent and the cluster still has it.
pub async fn recall(client: &Client) -> Option<(Object, Moment)> {
    let (handle, then): (Handle, Moment) =
        postcard::from_bytes(&fs::read(path(client)?).ok()?).ok()?;
    let now = Moment::now();
    let is_recent = now.time_ns.abs_diff(then.time_ns) < KEEP_NS as u64;
    (is_recent && now.boot_ns.abs_diff(then.boot_ns) < MAX_CLOCK_STEP_NS as u64).then_some(())?;
    Some((client.store().resolve(handle).await.ok()??, then))
}

/// If this fails, the next build only takes longer.
pub fn remember(client: &Client, image: Handle, began: Moment) -> Option<()> {
    let path = path(client)?;
    fs::create_dir_all(path.parent()?).ok()?;
    let file = tempfile::NamedTempFile::new_in(path.parent()?).ok()?;
    postcard::to_io(&(image, began), file).ok()?.persist(path).ok().map(drop)
}

pub fn forget(client: &Client) {
    _ = path(client).map(fs::remove_file);
}

#[test]
fn only_a_change_to_what_is_captured_outdates_a_capture() {
    let (now, long_ago) = (Moment::now(), Moment { time_ns: 0, boot_ns: 0 });
    assert!(long_ago.is_outdated_at("/usr") && !now.is_outdated_at("/usr"));
    assert!(!long_ago.is_outdated_at("/proc") && !long_ago.is_outdated_at("/tmp"));
}
