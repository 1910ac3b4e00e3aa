//! Finds the packs that earlier runs of the node wrote.
//!
//! A failed read says nothing about the bytes on the disk. So nothing is deleted because of one,
//! and each scrub tries the read again.

use std::{
    collections::hash_map::Entry, path::PathBuf, sync::Arc, sync::atomic::Ordering::Relaxed,
};

use super::{
    Disk, PackCopy,
    segment::{self, UnreadableSpot},
};

/// The segments, and the offsets within segments, that have not been read successfully yet.
#[derive(Default)]
pub(super) struct UnscannedSegments {
    pub segments: Vec<PathBuf>,
    unreadable: Vec<UnreadableSpot>,
}

impl Disk {
    /// Looks for copies in everything that could not be read so far. It blocks.
    pub fn retry_unscanned(&self) {
        let mut left = self.unscanned.lock();
        let (UnscannedSegments { segments, unreadable }, mut found) =
            (std::mem::take(&mut *left), Vec::new());
        for spot in unreadable {
            match spot.retry() {
                Ok(copy) => found.extend(copy),
                Err(spot) => left.unreadable.push(spot),
            }
        }
        for path in segments {
            match segment::scan(&path) {
                Ok((copies, unreadable)) => {
                    found.extend(copies);
                    left.unreadable.extend(unreadable);
                }
                Err(error) => {
                    tracing::warn!(?path, %error, "skipping an unreadable segment");
                    left.segments.push(path);
                }
            }
        }
        left.unreadable.extend(found.into_iter().filter_map(|copy| self.recover(copy)));
        if !left.unreadable.is_empty() {
            tracing::warn!(count = left.unreadable.len(), "some blocks of packs cannot be read");
        }
    }

    /// Registers a copy that a scan found. A crash while a pack was being healed leaves two copies,
    /// and one is erased only if the other is sound.
    fn recover(&self, copy: PackCopy) -> Option<UnreadableSpot> {
        let other = match self.copies.lock().entry(copy.manifest.id) {
            Entry::Occupied(other) => other.get().clone(),
            Entry::Vacant(vacancy) => {
                self.durable_bytes.fetch_add(copy.size_bytes(), Relaxed);
                vacancy.insert(Arc::new(copy));
                return None;
            }
        };
        match (other.count_faults(), copy.count_faults()) {
            (Ok(0), _) => copy.erase(),
            (_, Ok(0)) => self.install(copy),
            _ => return Some(copy.set_aside()),
        }
        None
    }
}
