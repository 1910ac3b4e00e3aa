//! Tracks the packs that this process needs and cannot find, so that the tasks that wrote them can
//! be run again.

use std::{collections::BTreeMap, time::Duration};

use kiln_format::RecentMap;
use kiln_protocol::MissingPacks;
use kiln_types::{Handle, NodeRef, PackId, WriterId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Entries expire after this long. A reader that still needs a pack retries sooner than that.
const REMEMBERED_FOR: Duration = Duration::from_secs(8);
const MAX_CAUSES: usize = 8;
const MAX_WRITERS: usize = 4096;

/// Keeps one missing pack for each writer, since all of a writer's packs are recomputed together.
pub struct MissingTracker {
    by_writer: Mutex<BTreeMap<WriterId, FailedSearch>>,
    /// For each object that was recently reported lost, the writers of its missing packs. There may
    /// be several: one reader may miss a tree's old copy, while another misses a file in its new
    /// copy.
    causes: Mutex<RecentMap<Handle, Vec<WriterId>>>,
}

struct FailedSearch {
    pack: PackId,
    silent: Vec<NodeRef>,
    failed_at: Instant,
}

impl Default for MissingTracker {
    fn default() -> Self {
        Self { by_writer: Mutex::default(), causes: RecentMap::new(1024).into() }
    }
}

impl MissingTracker {
    /// Records that each known holder of `pack` either does not have it, or is among the `silent`.
    pub fn note(&self, pack: PackId, silent: Vec<NodeRef>) {
        let mut all = self.by_writer.lock();
        if all.len() < MAX_WRITERS || all.contains_key(&pack.writer()) {
            all.insert(pack.writer(), FailedSearch { pack, silent, failed_at: Instant::now() });
        } else {
            all.retain(|_, search| search.failed_at.elapsed() < REMEMBERED_FOR);
        }
    }

    /// Records that `pack` is no longer missing.
    pub fn found(&self, pack: PackId) {
        let mut all = self.by_writer.lock();
        if all.get(&pack.writer()).is_some_and(|search| search.pack == pack) {
            all.remove(&pack.writer());
        }
    }

    /// Records that `handle` is being reported lost because `pack` is missing.
    pub fn blame(&self, handle: Handle, pack: PackId) {
        let mut causes = self.causes.lock();
        let mut writers = causes.remove(&handle).unwrap_or_default();
        writers.retain(|&writer| writer != pack.writer());
        writers.truncate(MAX_CAUSES - 1);
        writers.insert(0, pack.writer());
        causes.insert(handle, writers);
    }

    /// The writers of the missing packs that recently caused `handle` to be reported lost, latest
    /// first.
    pub fn causes_of(&self, handle: Handle) -> Vec<WriterId> {
        self.causes.lock().peek(&handle).cloned().unwrap_or_default()
    }

    /// The packs that have recently been missed, grouped by writer.
    pub fn list(&self) -> Vec<MissingPacks> {
        let mut all = self.by_writer.lock();
        all.retain(|_, search| search.failed_at.elapsed() < REMEMBERED_FOR);
        let describe = |(&writer, search): (_, &FailedSearch)| MissingPacks {
            writer,
            silent: search.silent.iter().map(|holder| holder.id).collect(),
        };
        all.iter().map(describe).collect()
    }
}
