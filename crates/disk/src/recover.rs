//! Finds the packs that earlier runs of the node wrote.
//!
//! A failed read says nothing about the bytes on the disk. So nothing is deleted because of one,
//! and the read is tried again: soon if it was of the folder or a whole segment, and otherwise at each
//! scrub.

use std::{
    collections::hash_map::Entry,
    fs,
    io::{self, ErrorKind},
    path::PathBuf,
    sync::Arc,
    sync::atomic::Ordering::Relaxed,
};

use super::{
    Disk, PackCopy,
    segment::{self, UnreadableSpot},
};

/// The segments, and the offsets within segments, that have not been read successfully yet.
#[derive(Default)]
pub(super) struct UnscannedSegments {
    is_listed: bool,
    segments: Vec<PathBuf>,
    unreadable: Vec<UnreadableSpot>,
    /// Why the folder or a segment could not be read at the last try.
    failure: Option<String>,
}

impl Disk {
    /// Says why whole segments may be missing from what this node knows. It blocks.
    pub fn scan_failure(&self) -> Option<String> {
        self.unscanned.lock().failure.clone()
    }

    /// The segments of earlier runs. This run's own may be there too, if a first try failed.
    fn list_segments(&self) -> io::Result<Vec<PathBuf>> {
        let mut entries: Vec<_> = match fs::read_dir(&self.packs_dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listing => listing?.collect::<io::Result<_>>()?,
        };
        entries.retain(|it| !it.file_name().to_string_lossy().starts_with(&self.segment_prefix));
        Ok(entries.iter().map(fs::DirEntry::path).collect())
    }

    /// Looks for copies in everything that could not be read so far, and returns whether it found
    /// any. It blocks.
    pub fn retry_unscanned(&self) -> bool {
        let (mut left, mut found) = (self.unscanned.lock(), Vec::new());
        let UnscannedSegments { is_listed, mut segments, unreadable, .. } =
            std::mem::take(&mut *left);
        match if is_listed { Ok(Vec::new()) } else { self.list_segments() } {
            Ok(listed) => {
                segments.extend(listed);
                left.is_listed = true;
            }
            Err(error) => left.failure = Some(format!("{}: {error}", self.packs_dir.display())),
        }
        for spot in unreadable {
            match spot.retry() {
                Ok(copy) => found.extend(copy),
                Err(spot) => left.unreadable.push(spot),
            }
        }
        for path in segments {
            match segment::scan(&path, &self.health) {
                Ok((copies, unreadable)) => {
                    found.extend(copies);
                    left.unreadable.extend(unreadable);
                }
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    tracing::warn!(?path, %error, "skipping an unreadable segment");
                    if path.extension().is_some_and(|it| it == "seg") {
                        left.failure = Some(format!("{}: {error}", path.display()));
                    }
                    left.segments.push(path);
                }
            }
        }
        let has_found = !found.is_empty();
        left.unreadable.extend(found.into_iter().filter_map(|copy| self.recover(copy)));
        if !left.unreadable.is_empty() {
            tracing::warn!(count = left.unreadable.len(), "some blocks of packs cannot be read");
        }
        has_found
    }

    /// Registers a copy that a scan found. A crash while a pack was being healed leaves two copies,
    /// and one is erased only if the other is sound. Of two sound ones the fuller stays, since the
    /// catalog may no longer want it pruned.
    fn recover(&self, copy: PackCopy) -> Option<UnreadableSpot> {
        self.reserve.allow_for(copy.size_bytes());
        let other = match self.copies.lock().entry(copy.manifest.id) {
            Entry::Occupied(other) => other.get().clone(),
            Entry::Vacant(vacancy) => {
                self.durable_bytes.fetch_add(copy.size_bytes(), Relaxed);
                vacancy.insert(Arc::new(copy));
                return None;
            }
        };
        let is_fuller = !other.manifest.dropped().is_subset(&copy.manifest.dropped());
        match (other.count_faults(), copy.count_faults()) {
            (_, Ok(0)) if is_fuller => _ = self.install(copy, |_, _| true),
            (Ok(0), _) => copy.erase(),
            (_, Ok(0)) => _ = self.install(copy, |_, _| true),
            _ => return Some(copy.set_aside()),
        }
        None
    }
}
