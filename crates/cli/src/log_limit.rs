//! Rate-limits each call site that writes to a node's log, and bounds its size. Guests can provoke many of the messages,
//! and the log is on a disk that no quota covers.

use std::{
    collections::HashMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tracing::{Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{Layer, layer::Context};

/// Each call site may write a burst of this many lines, and then one in each [`LINE_INTERVAL`].
const BURST_LINES: u32 = 1000;
const LINE_INTERVAL: Duration = Duration::from_millis(200);

/// A leaky bucket for each call site. It stores the time at which the lines so far would all have
/// been written at the steady rate.
#[derive(Default)]
pub struct LogLimit(Mutex<HashMap<Identifier, Instant>>);

impl<S: Subscriber> Layer<S> for LogLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        // Debug and trace output is never limited.
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let mut call_sites = self.0.lock();
        let now = Instant::now();
        let paid_until = call_sites.entry(event.metadata().callsite()).or_insert(now);
        let has_room = *paid_until < now + LINE_INTERVAL * BURST_LINES;
        if has_room {
            *paid_until = now.max(*paid_until) + LINE_INTERVAL;
        }
        has_room
    }
}

/// Drops the older lines of a log that is longer than `max_bytes`, so that half of that is left. It
/// stays the same file, since its writers append to it.
pub fn shorten(log: &Path, max_bytes: u64) -> io::Result<()> {
    let metadata = fs::metadata(log)?;
    if !metadata.is_file() || metadata.len() <= max_bytes {
        return Ok(());
    }
    let file = File::options().read(true).write(true).open(log)?;
    let mut end = vec![0; (max_bytes / 2) as usize];
    file.read_exact_at(&mut end, metadata.len() - max_bytes / 2)?;
    let lines = end.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
    file.write_all_at(lines, 0)?;
    file.set_len(lines.len() as u64)
}

#[test]
fn a_long_log_keeps_its_last_whole_lines() {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, "first\nsecond\nthird\nlast\n").unwrap();
    for (max_bytes, kept) in [(24, "first\nsecond\nthird\nlast\n"), (20, "last\n")] {
        shorten(file.path(), max_bytes).unwrap();
        assert_eq!(fs::read_to_string(&file).unwrap(), kept);
    }
}

#[test]
fn a_flood_from_one_call_site_is_cut_short_and_hides_no_other() {
    use tracing_subscriber::prelude::*;

    let file = tempfile::NamedTempFile::new().unwrap();
    let lines = tracing_subscriber::fmt::layer().with_writer(file.reopen().unwrap());
    let subscriber = tracing_subscriber::registry().with(lines).with(LogLimit::default());
    tracing::subscriber::with_default(subscriber, || {
        (0..100_000).for_each(|_| tracing::warn!("flood"));
        tracing::warn!("another");
    });
    let log = std::fs::read_to_string(file.path()).unwrap();
    assert!((1000..2000).contains(&log.matches("flood").count()) && log.contains("another"));
}
