//! The logs of this node's attempts, for people who watch.
//!
//! An attempt that finishes stores its log with its result. One that is superseded or cancelled
//! stores nothing, so the end of its log is kept here, in memory, until others need the room.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiln_net::Router;
use kiln_protocol::watch::{Glimpse, PEEK_ATTEMPTS, PEEK_BYTES, Peek};
use kiln_types::AttemptId;
use kiln_worker::Worker;
use parking_lot::Mutex;

/// How much is kept of an attempt that has left the node, and of all such together.
const TAIL_BYTES: usize = 64 << 10;
const KEPT_BYTES: usize = 2 << 20;
/// What keeping a log costs, besides its text.
const ENTRY_BYTES: usize = 256;

/// Only attempts that have logged are in it.
#[derive(Clone, Default)]
pub(crate) struct Logs(Arc<Mutex<Shelf>>);

#[derive(Default)]
struct Shelf {
    texts: BTreeMap<AttemptId, Arc<Mutex<Text>>>,
    /// The attempts that have left, each with its weight, in the order that they are forgotten.
    left: BTreeMap<(Worth, u64), (AttemptId, usize)>,
    departures: u64,
    kept_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Worth {
    /// It went with a report, which the ledger has probably accepted.
    Reported,
    OnlyCopy,
}

#[derive(Default)]
struct Text {
    dropped_bytes: usize,
    bytes: Vec<u8>,
    was_reported: bool,
}

/// One attempt's log.
pub(crate) struct Log {
    logs: Logs,
    attempt: AttemptId,
    text: std::sync::OnceLock<Arc<Mutex<Text>>>,
}

impl Logs {
    pub(crate) fn open(&self, attempt: AttemptId) -> Log {
        Log { logs: self.clone(), attempt, text: Default::default() }
    }

    pub(crate) fn serve(&self, router: &mut Router, worker: Worker) {
        let logs = self.clone();
        router.on_call(move |_, Peek(attempts)| {
            let mut room_bytes = PEEK_BYTES;
            let glimpse = |(attempt, seen_bytes)| {
                let (log_from, log) = logs.read(attempt, seen_bytes, room_bytes);
                room_bytes -= log.len();
                let phase = worker.phase(attempt).map(|(phase, lasted)| (phase, lasted.into()));
                Glimpse { attempt, phase, log_from, log }
            };
            std::future::ready(attempts.into_iter().take(PEEK_ATTEMPTS).map(glimpse).collect())
        });
    }

    fn read(&self, attempt: AttemptId, from: u64, max_bytes: usize) -> (u64, Bytes) {
        let Some(text) = self.0.lock().texts.get(&attempt).cloned() else {
            return (from, Bytes::new());
        };
        // A guest's thread may hold this, and is too low in priority for leases to wait on.
        let Some(text) = text.try_lock() else { return (from, Bytes::new()) };
        let from = from.max(text.dropped_bytes as u64);
        let rest = text.bytes.get(from as usize - text.dropped_bytes..).unwrap_or_default();
        (from, Bytes::copy_from_slice(&rest[..rest.len().min(max_bytes)]))
    }
}

impl Log {
    pub(crate) fn add(&self, line: &str) {
        let shelve = || self.logs.0.lock().texts.entry(self.attempt).or_default().clone();
        let bytes = &mut self.text.get_or_init(shelve).lock().bytes;
        bytes.extend(line.as_bytes());
        bytes.push(b'\n');
    }

    /// All of it, to go with the attempt's report.
    pub(crate) fn report(&self) -> Vec<u8> {
        let Some(mut text) = self.text.get().map(|text| text.lock()) else { return Vec::new() };
        text.was_reported = true;
        text.bytes.clone()
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let Some(mut text) = self.text.get().map(|text| text.lock()) else { return };
        text.dropped_bytes = text.bytes.len().saturating_sub(TAIL_BYTES);
        text.bytes = text.bytes[text.dropped_bytes..].to_vec();
        let worth = if text.was_reported { Worth::Reported } else { Worth::OnlyCopy };
        let weight_bytes = ENTRY_BYTES + text.bytes.len();
        drop(text);
        self.logs.0.lock().keep(self.attempt, worth, weight_bytes);
    }
}

impl Shelf {
    fn keep(&mut self, attempt: AttemptId, worth: Worth, weight_bytes: usize) {
        self.departures += 1;
        self.left.insert((worth, self.departures), (attempt, weight_bytes));
        self.kept_bytes += weight_bytes;
        while self.kept_bytes > KEPT_BYTES
            && let Some((_, (attempt, weight_bytes))) = self.left.pop_first()
        {
            self.texts.remove(&attempt);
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
        let logs = Logs::default();
        let attempt = |number| AttemptId { task: JobId([1; 16]).root(), number };
        for number in 0..200 {
            let log = logs.open(attempt(number));
            log.add(&"x".repeat(TAIL_BYTES));
            log.add("end");
            if number > 0 {
                log.report();
            }
        }
        let (from, tail) = logs.read(attempt(0), 0, usize::MAX);
        assert_eq!((from, tail.len(), tail.ends_with(b"\nend\n")), (5, TAIL_BYTES, true));
        assert!(logs.0.lock().texts.len() <= KEPT_BYTES / TAIL_BYTES);
        assert!(logs.read(attempt(0), u64::MAX, usize::MAX).1.is_empty());
    }
}
