//! Picks which of a machine's nodes compiles a module. This only saves work, and correctness never
//! depends on it.
//!
//! The compiling node locks a file, and appends a byte to it every second as a heartbeat. If the
//! file stops growing, for example because that node is paused, the others compete for the lock on
//! a second file.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    time::{Duration, Instant},
};

const HEARTBEAT: Duration = Duration::from_secs(1);
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// The lock that makes this node the one that compiles. Dropping it releases the lock.
pub(super) struct CompileLock {
    path: PathBuf,
    lock: File,
    last_beat: Instant,
}

/// One node's state while it competes for the lock.
pub(super) struct LockContender {
    base: PathBuf,
    round: u32,
    /// The length of this round's file, and when it was first seen to have it.
    seen: Option<(u64, Instant)>,
}

impl LockContender {
    pub(super) fn new(base: PathBuf) -> Self {
        Self { base, round: 0, seen: None }
    }

    pub(super) fn try_lock(&mut self) -> io::Result<Option<CompileLock>> {
        if let Some(folder) = self.base.parent() {
            fs::create_dir_all(folder)?;
        }
        let path = self.base.with_extension(format!("claim-{}", self.round));
        let lock = File::options().create(true).append(true).open(&path)?;
        match lock.try_lock() {
            Ok(()) => return Ok(Some(CompileLock { path, lock, last_beat: Instant::now() })),
            Err(fs::TryLockError::WouldBlock) => {}
            Err(fs::TryLockError::Error(error)) => return Err(error),
        }
        let len = lock.metadata()?.len();
        match self.seen.filter(|&(seen_len, _)| seen_len == len) {
            None => self.seen = Some((len, Instant::now())),
            Some((_, since)) if since.elapsed() < STALL_TIMEOUT => {}
            Some(_) => (self.round, self.seen) = (self.round + 1, None),
        }
        Ok(None)
    }
}

impl CompileLock {
    /// Tells the other nodes that compilation is still in progress. If the write fails, another
    /// node merely compiles the module too.
    pub(super) fn heartbeat(&mut self) {
        if self.last_beat.elapsed() >= HEARTBEAT {
            self.last_beat = Instant::now();
            _ = self.lock.write(b".");
        }
    }
}

impl Drop for CompileLock {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
    }
}
