//! Reads records from packs and from the cache. Records that lie side by side share one read and one buffer.

use std::{
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::Arc,
};

use bytes::Bytes;
use kiln_format::{Hash, RecordKind, compressed::expand};
use kiln_types::PackId;
use tokio::task::spawn_blocking;

use super::{Condition, Disk};

/// The most that one read takes. Any record that is still in use keeps all of it in memory.
const RUN_BYTES: usize = 1 << 20;

/// Whether records are checked against their hashes as they are read, and so in which form they are given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verify {
    /// They are, and are given plain. Promise 3, true bytes.
    Always,
    /// They are, but are given as they are stored, which may be [compressed](kiln_format::compressed).
    BeforeSending,
    /// They are not, and are given as they are stored. Only for another node, which verifies them.
    LeaveToReceiver,
}

impl Verify {
    fn apply(self, hash: &Hash, stored: Bytes, is_true: impl Fn(&[u8]) -> bool) -> Option<Bytes> {
        match self {
            Self::Always => Some(expand(hash, stored)).filter(|plain| is_true(plain)),
            Self::BeforeSending => is_true(&expand(hash, stored.clone())).then_some(stored),
            Self::LeaveToReceiver => Some(stored),
        }
    }
}

impl Disk {
    /// A record from a pack or the cache, verified.
    pub async fn record(&self, pack: PackId, kind: RecordKind, hash: &Hash) -> Option<Bytes> {
        self.read_record(pack, kind, hash, Verify::Always).await
    }

    /// Records of one pack, from that or from the cache, in the order of `hashes`.
    pub async fn records(
        &self,
        pack: PackId,
        kind: RecordKind,
        hashes: &[Hash],
        verify: Verify,
    ) -> Vec<Option<Bytes>> {
        let extents = self.chunk_extents(pack, kind, hashes);
        let (mut records, mut hashes) = (Vec::with_capacity(hashes.len()), hashes.iter());
        let mut run_bytes = 0;
        let is_same_run = |a: &Option<Extent>, b: &Option<Extent>| {
            let Some((a, b)) = a.as_ref().zip(b.as_ref()) else { return false };
            let goes_on = a.is_followed_by(b) && run_bytes + a.len_bytes + b.len_bytes <= RUN_BYTES;
            run_bytes = if goes_on { run_bytes + a.len_bytes } else { 0 };
            goes_on
        };
        for run in extents.chunk_by(is_same_run) {
            let mut bytes = match run {
                [Some(first), _, ..] => {
                    let len_bytes = run.iter().flatten().map(|it| it.len_bytes).sum();
                    self.read(Extent { file: first.file.clone(), len_bytes, ..*first }).await
                }
                _ => None,
            };
            for (extent, hash) in run.iter().zip(&mut hashes) {
                let chunk = bytes.as_mut().zip(extent.as_ref());
                let chunk = chunk.map(|(bytes, extent)| bytes.split_to(extent.len_bytes));
                let chunk =
                    chunk.and_then(|it| verify.apply(hash, it, |it| kind.verifies(hash, it)));
                // Whatever is wrong with one, reading it by itself finds the damage, and any other copy.
                records.push(match chunk {
                    None => self.read_record(pack, kind, hash, verify).await,
                    chunk => chunk,
                });
            }
        }
        records
    }

    /// Where each record is, if it is a chunk that needs no special care.
    fn chunk_extents(
        &self,
        pack: PackId,
        kind: RecordKind,
        hashes: &[Hash],
    ) -> Vec<Option<Extent>> {
        let copy = self.copy(pack);
        let is_plain = kind == RecordKind::Chunk
            && copy.as_ref().is_none_or(|it| it.condition() != Condition::Damaged);
        let find = |hash| match &copy {
            _ if !is_plain => None,
            Some(copy) => {
                copy.manifest.slot(hash).filter(|it| it.kind() == kind).map(|it| copy.extent(it))
            }
            None => self.cache.find(hash),
        };
        hashes.iter().map(find).collect()
    }

    async fn read_record(
        &self,
        pack: PackId,
        kind: RecordKind,
        hash: &Hash,
        verify: Verify,
    ) -> Option<Bytes> {
        // If the copy is replaced during the read, its successor is read.
        let mut tried = None;
        while let Some(copy) =
            self.copy(pack).filter(|it| !tried.iter().any(|old| Arc::ptr_eq(old, it)))
            && let Some(slot) = copy.manifest.slot(hash).filter(|slot| slot.kind() == kind)
        {
            // Only the holder can check a node's links against the pack's manifest.
            let must_check = kind == RecordKind::Node || copy.condition() == Condition::Damaged;
            let verify = match verify {
                Verify::LeaveToReceiver if must_check => Verify::BeforeSending,
                verify => verify,
            };
            let stored = self.read(copy.extent(slot)).await;
            match stored.and_then(|it| verify.apply(hash, it, |it| slot.verifies(it))) {
                None => self.found_damage(&copy),
                record => return record,
            }
            tried = Some(copy);
        }
        let accept = |chunk| verify.apply(hash, chunk, |it| kind.verifies(hash, it));
        match kind {
            RecordKind::Chunk => self.cached(hash, accept).await,
            RecordKind::Node => None,
        }
    }

    /// Whether the cache seems to have a value for `key`.
    pub fn is_cached(&self, key: &Hash) -> bool {
        self.cache.find(key).is_some()
    }

    /// Reads a value from the cache and passes it through `verify`. A value that fails verification
    /// is removed from the cache.
    pub async fn cached<T>(
        &self,
        key: &Hash,
        verify: impl FnOnce(Bytes) -> Option<T>,
    ) -> Option<T> {
        let verified = self.read(self.cache.find(key)?).await.and_then(verify);
        if verified.is_none() {
            self.cache.forget(key);
        }
        verified
    }

    /// Reads on the caller's thread if the bytes are in the page cache, and on a blocking thread
    /// otherwise.
    async fn read(&self, extent: Extent) -> Option<Bytes> {
        if let Some(bytes) = extent.read_without_waiting() {
            return Some(bytes.into());
        }
        let health = self.health.clone();
        // A blocking thread that a guest's thread started would inherit its low priority.
        let read = async { spawn_blocking(move || health.watch_other(|| extent.read())).await };
        let runtime = kiln_net::express::current().unwrap_or(&self.runtime);
        Some(runtime.spawn(read).await.ok()?.ok()?.ok()?.into())
    }
}

/// Some bytes of an open file.
pub(crate) struct Extent {
    pub file: Arc<File>,
    pub offset: u64,
    pub len_bytes: usize,
}

impl Extent {
    fn is_followed_by(&self, next: &Self) -> bool {
        Arc::ptr_eq(&self.file, &next.file) && self.offset + self.len_bytes as u64 == next.offset
    }

    /// `None` unless the kernel has all of the bytes in memory.
    #[allow(unsafe_code, reason = "rustix's `preadv2` takes only a buffer that has been zeroed")]
    fn read_without_waiting(&self) -> Option<Vec<u8>> {
        let (mut bytes, offset) =
            (Vec::<u8>::with_capacity(self.len_bytes), self.offset.try_into().ok()?);
        let buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: self.len_bytes };
        // SAFETY: the file is open, and `buffer` is within the capacity of `bytes`.
        let count =
            unsafe { libc::preadv2(self.file.as_raw_fd(), &buffer, 1, offset, libc::RWF_NOWAIT) };
        if usize::try_from(count) != Ok(self.len_bytes) {
            return None;
        }
        // SAFETY: the kernel has just written that many.
        unsafe { bytes.set_len(self.len_bytes) };
        Some(bytes)
    }

    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len_bytes];
        self.file.read_exact_at(&mut bytes, self.offset).map(|()| bytes)
    }
}
