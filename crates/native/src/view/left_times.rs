//! Says what times a command left on its files, in terms that hold in any checkout and on any day.

use std::collections::HashMap;

use kiln_format::times::{LeftTime, UNDATED_NS};
use rustix::{
    fs::{FileType, Stat},
    time::{ClockId, clock_gettime},
};

use super::{Found, Index, found::Body};

/// A file or a folder that a command has left.
pub(crate) struct Dated {
    path: String,
    time_ns: i64,
    size_bytes: u64,
    /// Whether its time is that of a moment in the command's run.
    is_written: bool,
}

fn nanoseconds(seconds: i64, nanoseconds: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanoseconds)
}

fn now_ns(clock: ClockId) -> i64 {
    let now = clock_gettime(clock);
    nanoseconds(now.tv_sec, now.tv_nsec)
}

impl Found {
    /// To be called before the command begins. Files are dated by the coarse clock, which lags.
    pub(super) fn list_times(&mut self) {
        self.lists_times_since_ns = Some(now_ns(ClockId::RealtimeCoarse));
    }

    /// `None` if times were not asked for, or this one says nothing. `merged` is the folder of
    /// the inputs that shows through it.
    pub(crate) fn dated(&self, path: &str, stat: &Stat, merged: Option<Index>) -> Option<Dated> {
        let run_ns = self.lists_times_since_ns?..=now_ns(ClockId::Realtime);
        if FileType::from_raw_mode(stat.st_mode).is_symlink() && !self.lists_times_apart {
            return None;
        }
        let time_ns = nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64);
        // The clock may have been set meanwhile.
        let is_written = run_ns.contains(&time_ns)
            || time_ns == nanoseconds(stat.st_ctime, stat.st_ctime_nsec as i64);
        let folder = merged.and_then(|it| self.node(it).ok());
        let is_as_shown = time_ns == UNDATED_NS as i64
            && !FileType::from_raw_mode(stat.st_mode).is_file()
            || folder.is_some_and(|it| it.attributes.time_ns as i64 == time_ns);
        let size_bytes = stat.st_size as u64;
        (!is_as_shown).then(|| Dated { path: path.into(), time_ns, size_bytes, is_written })
    }

    /// The [`LeftTime::row`] of each.
    pub(crate) fn time_rows(&self, all: &[Dated]) -> impl Iterator<Item = String> {
        let moments = LeftTime::of_moments(
            all.iter().filter(|it| it.is_written).map(|it| it.time_ns).collect(),
        );
        let sources =
            if all.iter().all(|it| it.is_written) { HashMap::new() } else { self.files_by_time() };
        all.iter().map(move |&Dated { ref path, time_ns, size_bytes, .. }| {
            let source =
                [Some(size_bytes), None].into_iter().find_map(|it| sources.get(&(time_ns, it)));
            let source = source.map_or(String::new(), |(prefix, name)| format!("{prefix}{name}"));
            let set = LeftTime::Set { time_ns, source: &source };
            moments.get(&time_ns).copied().unwrap_or(set).row(path)
        })
    }

    /// The folder and name of a file that was shown with each time. Among tens of thousands, two
    /// derived times may be equal, so each is also there with its size.
    fn files_by_time(&self) -> HashMap<(i64, Option<u64>), (&str, &str)> {
        let mut files = HashMap::new();
        for (prefix, name, file) in self.entries().filter(|it| matches!(it.2.body, Body::File(..)))
        {
            let path = (prefix, name);
            for size_bytes in [Some(file.attributes.size_bytes), None] {
                let known =
                    files.entry((file.attributes.time_ns as i64, size_bytes)).or_insert(path);
                *known = path.min(*known);
            }
        }
        files
    }
}
