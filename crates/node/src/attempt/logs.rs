//! The logs of this node's attempts, for people who watch.
//!
//! An attempt that finishes stores its log with its result. One that is superseded or cancelled
//! stores nothing, so the end of its log and its phase times are kept here, in memory, until the
//! room is needed. A command's standard output and standard error are kept in the same way.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use kiln_net::Router;
use kiln_protocol::watch::{AttemptSnapshot, LogStream, PEEK_ATTEMPTS, PEEK_BYTES, Peek};
use kiln_store::Store;
use kiln_types::{AttemptId, Phases};
use kiln_worker::Worker;
use parking_lot::Mutex;

/// How much is kept of an attempt that has left the node, and of all such together.
const TAIL_BYTES: usize = 64 << 10;
const KEPT_BYTES: usize = 2 << 20;
/// At least this much of the end of a running command's stream is kept, and at most twice that.
const LIVE_BYTES: usize = 512 << 10;
/// What keeping a log costs, besides its text.
const ENTRY_BYTES: usize = 256;

/// The logs of the attempts that have logged something, or that left without a report.
#[derive(Clone, Default)]
pub(crate) struct AttemptLogs(Arc<Mutex<LogTable>>);

type LogKey = (AttemptId, LogStream);

#[derive(Default)]
struct LogTable {
    texts: BTreeMap<LogKey, Arc<Mutex<LogText>>>,
    /// The logs of attempts that have left, by user. The user who has most bytes here loses logs
    /// first.
    users: BTreeMap<u64, UserLogs>,
    departures: u64,
    kept_bytes: usize,
}

#[derive(Default)]
struct UserLogs {
    /// The attempts that have left, each with its size, in the order in which they are evicted.
    left: BTreeMap<(Retention, u64), (LogKey, usize)>,
    size_bytes: usize,
}

/// How much a log is worth keeping. The first kind is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Retention {
    /// The log was sent with a report, which the ledger has probably accepted.
    Reported,
    /// The attempt logged nothing, so only its phase times are kept.
    OnlyTimes,
    /// The log exists nowhere else.
    OnlyCopy,
}

#[derive(Default)]
struct LogText {
    dropped_bytes: usize,
    bytes: Vec<u8>,
    was_reported: bool,
    phases: Option<Phases>,
}

/// One attempt's log.
pub(crate) struct AttemptLog {
    logs: AttemptLogs,
    attempt: AttemptId,
    user: u64,
    /// One for each [`LogStream`].
    texts: [OnceLock<Arc<Mutex<LogText>>>; 3],
}

impl AttemptLogs {
    pub(crate) fn open(&self, attempt: AttemptId, user: u64) -> AttemptLog {
        AttemptLog { logs: self.clone(), attempt, user, texts: Default::default() }
    }

    pub(crate) fn serve(&self, router: &mut Router, worker: Worker, store: Store) {
        let logs = self.clone();
        router.on_call(move |_, Peek(attempts)| {
            let snapshot = |&(attempt, stream, seen_bytes): &(AttemptId, LogStream, u64)| {
                let snapshot = AttemptSnapshot {
                    awaits_disk_space: store.awaits_disk_space(attempt),
                    awaits_quota: store.awaits_quota(attempt),
                    log_from: seen_bytes,
                    ..worker.snapshot(attempt)
                };
                (stream, snapshot)
            };
            logs.clone().fill(attempts.iter().take(PEEK_ATTEMPTS).map(snapshot).collect())
        });
    }

    /// Adds each attempt's log from its `log_from` on, and its phase times. A short answer means that
    /// a log ends there, so this waits for a guest that is adding a line. That must not be on the
    /// control thread, since a guest's has a low priority.
    async fn fill(self, mut snapshots: Vec<(LogStream, AttemptSnapshot)>) -> Vec<AttemptSnapshot> {
        let fill = move || {
            let mut room_bytes = PEEK_BYTES;
            for (stream, it) in &mut snapshots {
                (it.log_from, it.log) = self.read((it.attempt, *stream), it.log_from, room_bytes);
                it.phases = self.phases(it.attempt);
                room_bytes -= it.log.len();
            }
            snapshots.into_iter().map(|(_, snapshot)| snapshot).collect()
        };
        tokio::task::spawn_blocking(fill).await.unwrap_or_default()
    }

    fn phases(&self, attempt: AttemptId) -> Option<Phases> {
        let text = self.0.lock().texts.get(&(attempt, LogStream::Log)).cloned()?;
        text.lock().phases
    }

    fn read(&self, key: LogKey, from: u64, max_bytes: usize) -> (u64, Bytes) {
        let Some(text) = self.0.lock().texts.get(&key).cloned() else {
            return (from, Bytes::new());
        };
        let text = text.lock();
        let from = from.max(text.dropped_bytes as u64);
        let rest = text.bytes.get(from as usize - text.dropped_bytes..).unwrap_or_default();
        (from, Bytes::copy_from_slice(&rest[..rest.len().min(max_bytes)]))
    }
}

impl AttemptLog {
    pub(crate) fn add(&self, line: &(impl AsRef<[u8]> + ?Sized)) {
        let bytes = &mut self.buffer(LogStream::Log).lock().bytes;
        bytes.extend(line.as_ref());
        bytes.push(b'\n');
    }

    /// Keeps the phase times of an attempt that is leaving without a report.
    pub(crate) fn keep_phases(&self, phases: Phases) {
        self.buffer(LogStream::Log).lock().phases = Some(phases);
    }

    /// Shows what a command has written at `offset` of standard output (0) or standard error (1). A
    /// native command may be started again within its attempt, and then adds only what is new.
    pub(crate) fn print(&self, stream: usize, offset: u64, bytes: &[u8]) {
        let mut text = self.buffer(LogStream::PRINTED[stream]).lock();
        let known_bytes = (text.dropped_bytes + text.bytes.len()).saturating_sub(offset as usize);
        let new = bytes.get(known_bytes..).unwrap_or_default();
        if text.bytes.len() + new.len() > 2 * LIVE_BYTES {
            text.keep_last(LIVE_BYTES.saturating_sub(new.len()));
        }
        let (too_old, new) = new.split_at(new.len().saturating_sub(2 * LIVE_BYTES));
        text.dropped_bytes += too_old.len();
        text.bytes.extend(new);
    }

    fn buffer(&self, stream: LogStream) -> &Mutex<LogText> {
        let listed = || self.logs.0.lock().texts.entry((self.attempt, stream)).or_default().clone();
        self.texts[stream as usize].get_or_init(listed)
    }

    /// Returns the whole log for the attempt's report, and marks it as reported.
    pub(crate) fn report(&self) -> Vec<u8> {
        self.texts.iter().filter_map(OnceLock::get).for_each(|it| it.lock().was_reported = true);
        let log = self.texts[LogStream::Log as usize].get();
        log.map(|text| text.lock().bytes.clone()).unwrap_or_default()
    }
}

impl LogText {
    fn keep_last(&mut self, len_bytes: usize) {
        let dropped_bytes = self.bytes.len().saturating_sub(len_bytes);
        self.bytes = self.bytes[dropped_bytes..].to_vec();
        self.dropped_bytes += dropped_bytes;
    }
}

impl Drop for AttemptLog {
    fn drop(&mut self) {
        for stream in [LogStream::Log, LogStream::Stdout, LogStream::Stderr] {
            let Some(mut text) = self.texts[stream as usize].get().map(|it| it.lock()) else {
                continue;
            };
            text.keep_last(TAIL_BYTES);
            let retention = match (text.was_reported, text.bytes.is_empty()) {
                (true, _) => Retention::Reported,
                (false, true) => Retention::OnlyTimes,
                (false, false) => Retention::OnlyCopy,
            };
            let weight_bytes = ENTRY_BYTES + text.bytes.len();
            drop(text);
            self.logs.0.lock().keep((self.attempt, stream), self.user, retention, weight_bytes);
        }
    }
}

impl LogTable {
    fn keep(&mut self, key: LogKey, user: u64, retention: Retention, weight_bytes: usize) {
        self.departures += 1;
        let kept = self.users.entry(user).or_default();
        kept.left.insert((retention, self.departures), (key, weight_bytes));
        kept.size_bytes += weight_bytes;
        self.kept_bytes += weight_bytes;
        while self.kept_bytes > KEPT_BYTES
            && let Some((&user, kept)) = self.users.iter_mut().max_by_key(|(_, it)| it.size_bytes)
            && let Some((_, (key, weight_bytes))) = kept.left.pop_first()
        {
            kept.size_bytes -= weight_bytes;
            if kept.left.is_empty() {
                self.users.remove(&user);
            }
            self.texts.remove(&key);
            self.kept_bytes -= weight_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use kiln_types::JobId;

    use super::*;

    #[test]
    fn the_only_copy_of_a_log_outlasts_any_number_that_were_reported() {
        let logs = AttemptLogs::default();
        let attempt = |number| AttemptId { task: JobId([1; 16]).root(), number };
        for number in 0..200 {
            let log = logs.open(attempt(number), 0);
            log.add(&"x".repeat(TAIL_BYTES));
            log.add("end");
            if number > 0 {
                log.report();
            }
        }
        let (from, tail) = logs.read((attempt(0), LogStream::Log), 0, usize::MAX);
        assert_eq!((from, tail.len(), tail.ends_with(b"\nend\n")), (5, TAIL_BYTES, true));
        assert!(logs.0.lock().texts.len() <= KEPT_BYTES / TAIL_BYTES);
        assert!(logs.read((attempt(0), LogStream::Log), u64::MAX, usize::MAX).1.is_empty());
    }

    #[test]
    fn a_log_that_is_being_written_is_not_taken_to_have_ended() {
        let (logs, attempt) =
            (AttemptLogs::default(), AttemptId { task: JobId([1; 16]).root(), number: 1 });
        let log = logs.open(attempt, 0);
        log.add("first");
        std::thread::scope(|scope| {
            let writing = log.buffer(LogStream::Log).lock();
            let reader = scope.spawn(|| logs.read((attempt, LogStream::Log), 0, usize::MAX).1);
            std::thread::sleep(std::time::Duration::from_millis(200));
            drop(writing);
            assert_eq!(reader.join().unwrap(), "first\n");
        });
    }

    #[test]
    fn a_stream_keeps_its_end_at_the_offsets_that_its_result_will_have() {
        let (logs, attempt) =
            (AttemptLogs::default(), AttemptId { task: JobId([1; 16]).root(), number: 1 });
        let whole = Vec::from_iter((0..5 * LIVE_BYTES).map(|at| (at % 251) as u8));
        let log = logs.open(attempt, 0);
        for (from, to) in [(0, 9), (0, 5), (5, 20), (20, 3 * LIVE_BYTES), (0, whole.len())] {
            log.print(1, from as u64, &whole[from..to]);
            let (kept_from, kept) = logs.read((attempt, LogStream::Stderr), 0, usize::MAX);
            assert!(kept == whole[kept_from as usize..to.max(9)], "{from}..{to}");
            assert!((to.min(LIVE_BYTES)..=2 * LIVE_BYTES).contains(&kept.len()));
        }
    }

    #[test]
    fn one_users_logs_do_not_push_out_anothers() {
        let logs = AttemptLogs::default();
        let attempt = |number| AttemptId { task: JobId([1; 16]).root(), number };
        logs.open(attempt(0), 0).add("why it hung");
        (1..200).for_each(|number| logs.open(attempt(number), 1).add(&"x".repeat(TAIL_BYTES)));
        assert_eq!(logs.read((attempt(0), LogStream::Log), 0, usize::MAX).1, "why it hung\n");
    }
}
