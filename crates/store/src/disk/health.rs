//! Notices that a disk has failed or hangs. Until it works again, nothing on it counts as a copy.

use std::{
    fs::{self, File},
    io::{self, Write},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    time::Duration,
};

use rustix::io::Errno;
use tokio::{sync::Notify, time::sleep};

use super::{
    Disk,
    segment::{BLOCK_BYTES, read_uncached},
};

/// A hang is detected over this many checks, so that a pause of the whole process counts as just
/// one of them.
const HANG_CHECKS: u32 = 15;
/// The errors that mean a broken disk or file system. A disk that is merely full is not broken.
const BROKEN: [Errno; 4] = [Errno::IO, Errno::ROFS, Errno::UCLEAN, Errno::NXIO];

#[derive(Default)]
pub(crate) struct DiskHealth {
    /// Goes up when a write begins and when it ends, so it is odd during one.
    progress: AtomicU64,
    began: Notify,
    has_failed: AtomicBool,
}

impl DiskHealth {
    /// Runs one of the commit thread's writes, and notes whether it hangs or fails.
    pub fn watch<T>(&self, write: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.progress.fetch_add(1, SeqCst);
        self.began.notify_one();
        let written = write();
        let errno = written.as_ref().err().and_then(Errno::from_io_error);
        self.has_failed.fetch_or(errno.is_some_and(|errno| BROKEN.contains(&errno)), SeqCst);
        self.progress.fetch_add(1, SeqCst);
        written
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    /// Returns once a write has failed, or has taken `patience`. It sleeps while nothing is written.
    pub async fn until_failed(&self, patience: Duration) {
        let (mut seen, mut checks) = (0, 0);
        while checks < HANG_CHECKS && !self.has_failed() {
            if checks == 0 {
                self.began.notified().await;
            }
            sleep(patience / HANG_CHECKS).await;
            let before = std::mem::replace(&mut seen, self.progress.load(SeqCst));
            checks = if !is_writing(seen) {
                0
            } else if seen == before {
                checks + 1
            } else {
                1
            };
        }
        self.has_failed.store(true, SeqCst);
    }
}

fn is_writing(progress: u64) -> bool {
    progress % 2 == 1
}

impl Disk {
    /// Clears a failure if no write still hangs and a new one can be fsynced and read back. It
    /// blocks.
    pub fn probe(&self) {
        let path = self.packs_dir.with_file_name("trial");
        let write = || {
            let (mut file, block) =
                (File::create(&path)?, [rand::random::<u8>(); BLOCK_BYTES as usize]);
            file.write_all(&block).and_then(|()| file.sync_all())?;
            let read = read_uncached(&path, 0, block.len())?;
            fs::remove_file(&path).map(|()| read == block[..])
        };
        if !is_writing(self.health.progress.load(SeqCst)) && write().unwrap_or(false) {
            self.health.has_failed.store(false, SeqCst);
        }
    }
}
