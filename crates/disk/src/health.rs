//! Notices that a disk has failed or hangs. Until it works again, nothing on it counts as a copy.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::sleep,
};

use super::{
    Disk,
    segment::{BLOCK_BYTES, read_uncached},
};

/// A hang is detected over this many checks, so that a pause of the whole process counts as just
/// one of them.
const HANG_CHECKS: u32 = 15;
/// A sound disk that others share can take a good part of a second over one sync.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
/// Reads and the cache's writes have a low priority, so a busy machine alone may delay them for seconds.
const LEAST_PATIENCE_FOR_OTHERS: Duration = Duration::from_secs(15);
const TRIAL_EVERY: Duration = Duration::from_secs(1);
/// After this many failed writes in a row, the next is expected to fail too.
const FAILURES_TO_REFUSE: u32 = 3;
/// The errors that mean a broken disk or file system. A disk that is merely full is not broken.
const BROKEN: [Errno; 4] = [Errno::IO, Errno::ROFS, Errno::UCLEAN, Errno::NXIO];

/// The device that `dir` is on, or would be made on.
pub(super) fn device_of(dir: &std::path::Path) -> Option<u64> {
    dir.ancestors().find_map(|it| rustix::fs::stat(it).ok()).map(|it| it.st_dev)
}

/// Watches a disk's reads and writes.
#[derive(Default)]
pub struct DiskHealth {
    commits: Operations,
    others: Operations,
    /// The callers of [`Disk::test_during`].
    outside: Operations,
    has_failed: AtomicBool,
    /// How many of the latest writes of packs have failed, for whatever reason.
    failures_in_a_row: watch::Sender<u32>,
    failed: Notify,
}

/// The operations of one kind that are under way, numbered in the order in which they began.
#[derive(Default)]
struct Operations {
    last_number: AtomicU64,
    under_way: Mutex<BTreeSet<u64>>,
    began: Notify,
    /// The latest that had begun when one was last seen to hang.
    last_suspect: AtomicU64,
}

struct Operation<'a>(&'a Operations, u64);

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        self.0.under_way.lock().remove(&self.1);
    }
}

impl Operations {
    fn begin(&self) -> Operation<'_> {
        let number = self.last_number.fetch_add(1, SeqCst) + 1;
        self.under_way.lock().insert(number);
        self.began.notify_one();
        Operation(self, number)
    }

    fn oldest(&self) -> Option<u64> {
        self.under_way.lock().first().copied()
    }

    fn still_hangs(&self) -> bool {
        self.oldest().is_some_and(|oldest| oldest <= self.last_suspect.load(SeqCst))
    }

    /// Returns once one has taken `patience`. It sleeps while there are none.
    async fn until_hang(&self, patience: Duration) {
        let (mut seen, mut checks) = (None, 0);
        while checks < HANG_CHECKS {
            if self.oldest().is_none() {
                self.began.notified().await;
            }
            sleep(patience / HANG_CHECKS).await;
            let before = std::mem::replace(&mut seen, self.oldest());
            checks = match seen {
                None => 0,
                Some(_) if seen == before => checks + 1,
                Some(_) => 1,
            };
        }
        self.last_suspect.store(self.last_number.load(SeqCst), SeqCst);
    }
}

impl DiskHealth {
    /// Runs one of the commit thread's writes, and notes whether it hangs or fails.
    pub fn watch<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let _operation = self.commits.begin();
        let written = write();
        let errno = written.as_ref().err().and_then(Errno::from_io_error);
        if errno.is_some_and(|errno| BROKEN.contains(&errno)) {
            self.fail();
        }
        written
    }

    /// Runs a read or a write that is no commit, and notes whether it hangs.
    pub fn watch_other<T>(&self, work: impl FnOnce() -> T) -> T {
        let _operation = self.others.begin();
        work()
    }

    /// Whether the disk has failed or hangs, and has not been seen to work since.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    /// Returns once that is so.
    pub async fn until_failed(&self) {
        let failed = self.failed.notified();
        if !self.has_failed() {
            failed.await;
        }
    }

    /// Whether a write may succeed. It may not on a sound disk either, if that is out of inodes or
    /// over a quota, or its folder cannot be written.
    pub fn takes_writes(&self) -> bool {
        !self.has_failed() && *self.failures_in_a_row.borrow() < FAILURES_TO_REFUSE
    }

    /// Returns once writes keep failing. A write or a [probe](Disk::probe) that succeeds ends that.
    pub async fn until_writes_fail(&self) {
        _ = self.failures_in_a_row.subscribe().wait_for(|&it| it >= FAILURES_TO_REFUSE).await;
    }

    pub(super) fn note_write(&self, has_succeeded: bool) {
        self.failures_in_a_row.send_if_modified(|count| {
            *count = if has_succeeded { 0 } else { count.saturating_add(1) };
            !has_succeeded
        });
    }

    pub(super) fn fail(&self) {
        self.has_failed.store(true, SeqCst);
        self.failed.notify_waiters();
    }
}

impl Disk {
    /// Marks the disk as failed whenever an operation takes `patience`. Run it where nothing can
    /// block on the disk.
    pub async fn watch_for_hangs(self: Arc<Self>, patience: Duration) {
        let health = &self.health;
        let watch = async |operations: &Operations, patience| loop {
            operations.until_hang(patience).await;
            health.fail();
        };
        let for_others = patience.max(LEAST_PATIENCE_FOR_OTHERS);
        tokio::select! {
            () = watch(&health.commits, patience.max(LEAST_PATIENCE)) => {}
            () = watch(&health.others, for_others) => {}
            () = self.make_trials() => {}
        }
    }

    /// Has a hang noticed during `work`, which may wait for this disk without the store's knowing.
    pub async fn test_during<T>(&self, work: impl Future<Output = T>) -> T {
        let _operation = self.health.outside.begin();
        work.await
    }

    async fn make_trials(self: &Arc<Self>) {
        let outside = &self.health.outside;
        loop {
            if outside.oldest().is_none() {
                outside.began.notified().await;
            }
            sleep(TRIAL_EVERY).await;
            if outside.oldest().is_some() {
                let disk = self.clone();
                let trial = move || disk.health.watch_other(|| drop(disk.create_unnamed_file()));
                _ = spawn_blocking(trial).await;
            }
        }
    }

    /// A file on this disk that goes when it is closed, or when the process dies. It blocks.
    pub fn create_unnamed_file(&self) -> io::Result<File> {
        let dir = self.packs_dir.ancestors().find(|dir| dir.is_dir());
        tempfile::tempfile_in(dir.ok_or(io::ErrorKind::NotFound)?)
    }

    /// Fails if the disk has been unmounted, since the next one would hide what is written below it.
    pub(super) fn check_device(&self) -> io::Result<()> {
        if device_of(&self.packs_dir) == self.device { Ok(()) } else { Err(Errno::NXIO.into()) }
    }

    /// Clears a failure if nothing still hangs and a new write can be fsynced and read back. It
    /// blocks.
    pub fn probe(&self) {
        let path = self.packs_dir.with_file_name("trial");
        let write = || {
            self.check_device()?;
            // A store has no folder until it has written something.
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let (mut file, block) =
                (File::create(&path)?, [rand::random::<u8>(); BLOCK_BYTES as usize]);
            file.write_all(&block).and_then(|()| file.sync_all())?;
            let read = read_uncached(&path, 0, block.len())?;
            fs::remove_file(&path).map(|()| read == block[..])
        };
        let DiskHealth { commits, others, has_failed, .. } = &*self.health;
        if commits.oldest().is_none() && !others.still_hangs() && write().unwrap_or(false) {
            has_failed.store(false, SeqCst);
            self.health.note_write(true);
        }
    }
}
