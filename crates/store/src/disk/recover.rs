//! Finds the packs that earlier runs wrote.
//!
//! A read that fails says nothing about the bytes. So nothing is deleted because of one, and each
//! scrub tries it again.

use std::{
    collections::hash_map::Entry, path::PathBuf, sync::Arc, sync::atomic::Ordering::Relaxed,
};

use super::{
    Copy, Disk,
    segment::{self, Unread},
};

/// What has yet to be read.
#[derive(Default)]
pub(super) struct Backlog {
    pub segments: Vec<PathBuf>,
    places: Vec<Unread>,
}

impl Disk {
    /// Looks for copies wherever that has not yet been possible. It blocks.
    pub fn read_unread(&self) {
        let mut left = self.unread.lock();
        let (Backlog { segments, places }, mut found) = (std::mem::take(&mut *left), Vec::new());
        for place in places {
            match place.retry() {
                Ok(copy) => found.extend(copy),
                Err(place) => left.places.push(place),
            }
        }
        for path in segments {
            match segment::scan(&path) {
                Ok((copies, places)) => {
                    found.extend(copies);
                    left.places.extend(places);
                }
                Err(error) => {
                    tracing::warn!(?path, %error, "skipping an unreadable segment");
                    left.segments.push(path);
                }
            }
        }
        left.places.extend(found.into_iter().filter_map(|copy| self.recover(copy)));
        if !left.places.is_empty() {
            tracing::warn!(count = left.places.len(), "some blocks of packs cannot be read");
        }
    }

    /// A crash while a pack was being mended leaves two copies, and one goes only if the other is whole.
    fn recover(&self, copy: Copy) -> Option<Unread> {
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
