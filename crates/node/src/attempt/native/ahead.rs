//! Hints at what a native command will read, since it can give no hints of its own.
//!
//! A cold compile otherwise waits for hundreds of round trips in turn: one for each folder and header,
//! and one each time that the compiler runs into a page of its own code.

mod linked;

use std::{
    convert::Infallible,
    future::pending,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use kiln_format::{Hash, RecentMap};
use kiln_types::Object;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::AttemptHost;

/// A command that has asked the store for this many things is taken to be on a cold node. On a warm
/// one it asks for little but its own source, and looking for a record would cost more than it saves.
const COLD_REQUESTS: u64 = 8;
/// A record says that a file was found, and not that it was read. So large ones are left out.
const MAX_EXPECTED_FILE_BYTES: u64 = 1 << 20;
const MAX_EXPECTED_BYTES: u64 = 32 << 20;

/// A program is fetched whole once the round trips of its scattered reads have taken as long as its
/// unread part would take to arrive. That is about a quarter of it, at a gigabit a second.
const PROGRAM_BYTES_PER_S: f64 = 500e6;
const MAX_PROGRAM_BYTES: u64 = 256 << 20;
/// Read-ahead takes all of a hint before a read to have been skipped, so hints are kept short.
const PIECE_BYTES: u64 = 1 << 20;
const LONG_READ_BYTES: usize = 96 << 10;
/// What comes sooner was on this node already, or on one so near that guessing gains nothing.
const LEAST_WAIT: Duration = Duration::from_micros(500);
const WATCHED_PROGRAMS: usize = 64;
const PROGRAM_START: &[u8] = b"\x7fELF";

pub(super) struct Ahead {
    request_count: AtomicU64,
    is_cold: Notify,
    /// The waits for lookups that were not in memory, which are about a round trip each.
    pub(super) lookups: MeanWait,
    long_reads: MeanWait,
    programs: Mutex<RecentMap<Hash, Program>>,
}

/// A program or a library that has not yet been hinted at.
struct Program {
    last_end: u64,
    scattered_count: u32,
}

#[derive(Default)]
pub(super) struct MeanWait(Mutex<(Duration, u32)>);

impl MeanWait {
    pub(super) fn add(&self, wait: Duration) {
        if wait >= LEAST_WAIT {
            let (total, count) = &mut *self.0.lock();
            (*total, *count) = (*total + wait, count.saturating_add(1));
        }
    }

    fn get(&self) -> Duration {
        let (total, count) = *self.0.lock();
        total / count.max(1)
    }
}

impl Ahead {
    pub(super) fn new() -> Self {
        let (request_count, is_cold, lookups, long_reads) = Default::default();
        Self {
            request_count,
            is_cold,
            lookups,
            long_reads,
            programs: Mutex::new(RecentMap::new(WATCHED_PROGRAMS)),
        }
    }

    /// The command needs something that is not in memory.
    pub(super) fn note_request(&self) {
        if self.request_count.fetch_add(1, Relaxed) + 1 == COLD_REQUESTS {
            self.is_cold.notify_one();
        }
    }

    /// Whether round trips take most of its waiting. If bytes do, a wrong guess costs more than a
    /// right one saves, and about half of the guesses in an image are wrong.
    pub(super) fn is_bound_by_latency(&self) -> bool {
        2 * self.lookups.get() >= self.long_reads.get()
    }

    /// Once the node turns out to be cold, fetches what a link names, or else what the last such command found.
    pub(super) async fn follow_record(&self, host: &AttemptHost) -> Infallible {
        self.is_cold.notified().await;
        if linked::fetch_inputs(host).await.is_some() {
            return pending().await;
        }
        let total_bytes = AtomicU64::new(0);
        let hint = |file: &Object| {
            let len_bytes = file.handle.len_bytes;
            if len_bytes <= MAX_EXPECTED_FILE_BYTES
                && total_bytes.fetch_add(len_bytes, Relaxed) < MAX_EXPECTED_BYTES
            {
                _ = host.ahead.hint(file, 0..len_bytes);
            }
        };
        host.node.observations.expect(host.attempt.owner(), host.attempt.spec(), &hint).await;
        pending().await
    }

    /// The command has read `bytes` from `start`. Gives the ranges that are now worth fetching.
    pub(super) fn note_read(
        &self,
        blob: &Object,
        start: u64,
        bytes: &[u8],
        wait: Duration,
    ) -> Vec<Range<u64>> {
        if bytes.len() >= LONG_READ_BYTES {
            self.long_reads.add(wait);
        }
        let (hash, len_bytes) = (blob.handle.hash, blob.handle.len_bytes);
        let is_program =
            start == 0 && bytes.starts_with(PROGRAM_START) && len_bytes <= MAX_PROGRAM_BYTES;
        let new = is_program.then_some(Program { last_end: 0, scattered_count: 0 });
        let mut programs = self.programs.lock();
        let Some(mut program) = programs.remove(&hash).or(new) else { return Vec::new() };
        program.scattered_count += u32::from(start != program.last_end);
        program.last_end = start + bytes.len() as u64;
        let waited = self.lookups.get() * program.scattered_count;
        if waited.as_secs_f64() * PROGRAM_BYTES_PER_S < len_bytes as f64
            || !self.is_bound_by_latency()
        {
            programs.insert(hash, program);
            return Vec::new();
        }
        let piece = |start| start..len_bytes.min(start + PIECE_BYTES);
        (0..len_bytes).step_by(PIECE_BYTES as usize).map(piece).collect()
    }
}

#[test]
fn only_a_program_that_is_read_all_over_and_from_afar_is_fetched_whole() {
    let handle = kiln_types::Handle {
        kind: kiln_types::ObjectKind::Blob,
        len_bytes: 32 << 20,
        hash: [0; 32],
    };
    let blob = Object { handle, home: kiln_types::Home::Unknown };
    let hinted_bytes = |first: &[u8], step_bytes: u64, round_trip_us: u64| {
        let (ahead, bytes) = (Ahead::new(), first.repeat(32 << 10));
        ahead.lookups.add(Duration::from_micros(round_trip_us));
        let hints = (0..100).flat_map(|it| {
            ahead.note_read(&blob, it * step_bytes, &bytes, Duration::from_millis(5))
        });
        hints.map(|it| it.end - it.start).sum::<u64>()
    };
    assert_eq!(hinted_bytes(PROGRAM_START, 256 << 10, 4000), 32 << 20);
    assert_eq!(hinted_bytes(PROGRAM_START, 256 << 10, 2000), 0);
    assert_eq!(hinted_bytes(PROGRAM_START, 128 << 10, 4000), 0);
    assert_eq!(hinted_bytes(b"data", 256 << 10, 4000), 0);
}
