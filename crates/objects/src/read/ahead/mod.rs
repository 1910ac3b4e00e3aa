//! Read-ahead: fetches what a task will read before it asks, so that it seldom waits for a round
//! trip.
//!
//! Each attempt has one [`ReadAhead`], which is told of everything that the task is given, hints at
//! and reads. From that it keeps a few lists of what the task is likely to read next.
//! - `list` is one such list, and decides how far down it to fetch.
//! - `runs` detects sequential reads of a blob, and `walks` detects an in-order walk of a tree.
//! - `around` fetches the neighbours of files that are read in no order, such as headers.
//! - `state` holds the lists, and `fetch` does the fetching.
//!
//! None of this is visible to the guest, or changes what a read returns.

mod around;
mod fetch;
mod list;
mod runs;
mod state;
mod walks;

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures::{
    FutureExt,
    future::{abortable, join_all},
};
use kiln_format::{Link, MAX_CHUNK_BYTES, RecordKind};
use kiln_net::express::{Class, Pass};
use kiln_types::{Ancestors, Home, Object, ObjectKind, TreeEntry};

pub(super) use self::state::Totals;
use self::{
    fetch::{MAX_WAIT, keep_fetching},
    list::TREE_BYTES,
    runs::MIN_RUN_BYTES,
    state::{
        MAX_GUESS_BYTES, MAX_GUESSES, Prefetch, ReadAheadShared, ReadAheadState, guessed_range,
    },
    walks::TreeWalk,
};
use super::{Reader, blob::clamp};

/// The most hints that wait for one attempt, and the most results that are remembered for it.
pub const MAX_WAITING_HINTS: usize = 1 << 18;
/// About what an item of a list takes in memory.
const ITEM_BYTES: usize = 384;

/// A task starts once this much of what it will read is here.
const MAX_START_BYTES: u64 = 32 << 20;
/// Once lookups have needed this many of a folder's leaves, they are likely to need the rest.
const MIN_LEAVES_IN_MEMORY: usize = 2;
/// Folders further above a file are ignored.
const MAX_DEPTH: usize = 32;

/// One attempt's read-ahead. What it has not yet begun to fetch ends when it is dropped.
pub struct ReadAhead(Arc<ReadAheadShared>);

impl Reader {
    /// Read-ahead for one ordinary reader.
    pub fn read_ahead(&self) -> ReadAhead {
        self.read_ahead_with(Pass::new(Class::Ordinary, self.cluster().ordinary_runtime.clone()))
    }

    /// Read-ahead for one attempt. What it fetches is charged to that attempt's `pass`.
    pub fn read_ahead_with(&self, pass: Pass) -> ReadAhead {
        ReadAhead(Arc::new(ReadAheadShared::new(self.clone(), pass)))
    }

    /// Whether an object is known to need no fetch.
    fn is_local(&self, object: &Object) -> bool {
        let Home::Pack { pack, .. } = object.home else { return true };
        let root = Link::root(object.handle, pack);
        root.record_kind() == RecordKind::Chunk && self.records.has(&root)
    }

    /// Whether a short range is known to need no fetch, going by the nodes that are in memory.
    fn is_range_local(&self, blob: &Object, range: &Range<u64>) -> bool {
        let Home::Pack { pack, .. } = blob.home else { return true };
        let mut parts = vec![(Link::root(blob.handle, pack), range.clone())];
        while let Some((link, within)) = parts.pop() {
            match link.record_kind() {
                _ if within.end - within.start > MAX_GUESS_BYTES => return false,
                RecordKind::Chunk if self.records.has(&link) => {}
                RecordKind::Chunk => return false,
                RecordKind::Node => match self.cached_node(&link) {
                    Some(node) => parts.extend(node.overlapping(within)),
                    None => return false,
                },
            }
        }
        true
    }
}

impl ReadAhead {
    /// Takes `reads` as hints. Returns once the first of them are on this node, or after a short
    /// timeout.
    pub async fn start(&self, reads: &[(Object, Range<u64>)]) {
        let reader = &self.0.reader;
        let mut left_bytes = MAX_START_BYTES.min(reader.records.cache_limit_bytes() / 2);
        let mut fetches = Vec::new();
        for (blob, range) in reads.iter().filter(|it| it.0.handle.kind == ObjectKind::Blob) {
            let range = clamp(blob, range);
            if !range.is_empty() && !reader.is_local(blob) {
                let (len_bytes, start) = (range.end - range.start, range.start);
                let begun_bytes = len_bytes.min(left_bytes);
                left_bytes -= begun_bytes;
                fetches.extend(
                    (begun_bytes > 0).then(|| reader.warm(blob, start..start + begun_bytes)),
                );
                // A long range is listed even if all of it is fetched now, so that sequential
                // read-ahead does not go past its end.
                if begun_bytes < len_bytes || len_bytes >= MIN_RUN_BYTES {
                    self.0.state.lock().hints.push(blob, range, begun_bytes);
                }
            }
        }
        if !fetches.is_empty() {
            reader.cluster().within(MAX_WAIT, join_all(fetches)).await;
        }
        self.update(|_| ());
    }

    /// The task says that it will read `range`. The hint waits for as long as the cache has no room
    /// for it. Returns false if it was dropped, since [`MAX_WAITING_HINTS`] wait already.
    #[must_use]
    pub fn hint(&self, blob: &Object, range: Range<u64>) -> bool {
        let range = clamp(blob, &range);
        // Even a local range is listed, so that sequential read-ahead does not go past its end.
        let begun_bytes = if self.0.reader.is_range_local(blob, &range) { u64::MAX } else { 0 };
        self.0.reader.is_local(blob)
            || self.add_hint(|state| {
                if state.results.has_beyond_room(&blob.handle.hash, &range, self.0.room()) {
                    state.results.add_credit(range.end - range.start);
                } else {
                    state.hints.push(blob, range, begun_bytes);
                }
            })
    }

    /// Like [`Self::hint`], for a path that the task will look up.
    #[must_use]
    pub fn hint_path(&self, tree: &Object, path: String) -> bool {
        self.add_hint(|state| {
            state.paths_bytes += path.len();
            state.paths.push_back((tree.clone(), path));
        })
    }

    fn add_hint(&self, add: impl FnOnce(&mut ReadAheadState)) -> bool {
        self.update(|state| {
            let has_room = state.hints.len() + state.paths.len() < MAX_WAITING_HINTS
                || state.hints.forget_fetched();
            match has_room {
                true => add(state),
                false => _ = self.0.totals().dropped_hints.fetch_add(1, Relaxed),
            }
            has_room
        })
    }

    /// The task has been given these arguments. If it reads some, it may read the rest in order.
    pub fn note_arguments(&self, objects: &[Object]) {
        if objects.len() > 1 {
            let mut state = self.0.state.lock();
            for object in objects.iter().filter(|object| !self.0.reader.is_local(object)) {
                state.arguments.push(object, guessed_range(object), 0);
            }
        }
    }

    /// The task has joined its `child`th child, whose result has these objects.
    pub fn note_result(&self, child: u32, objects: &[Object]) {
        for (index, object) in (0..).zip(objects).filter(|it| !self.0.reader.is_local(it.1)) {
            self.update(|ReadAheadState { results, .. }| {
                if results.len() < MAX_WAITING_HINTS || results.forget_skipped() {
                    results.insert((child, index), object, guessed_range(object), 0);
                }
            });
        }
    }

    /// Fetches results as they are joined, without waiting to see the task read any.
    pub fn expect_results_to_be_read(&self) {
        self.update(|state| state.results.add_credit(u64::MAX));
    }

    /// How many bytes of the children's results were not on this node, and how many of those the
    /// task has read.
    pub fn results_bytes(&self) -> (u64, u64) {
        self.0.state.lock().results.totals_bytes()
    }

    /// The task is about to read `range`, which is inside the blob.
    pub fn note_read(&self, blob: &Object, range: &Range<u64>) {
        if !matches!(blob.home, Home::Pack { .. }) {
            return;
        }
        self.update(|state| {
            let [is_hinted, ..] =
                state.lists().map(|it| it.note_read(&blob.handle.hash, range.clone()));
            if !is_hinted
                && blob.handle.len_bytes > MAX_CHUNK_BYTES as u64
                && let Some(ahead) = state.runs.advance(blob.handle, range)
                && (state.ranges.len() < MAX_GUESSES || state.ranges.forget_skipped())
            {
                state.ranges.push(blob, ahead, 0);
            }
        });
    }

    /// The task is about to look up a name in a folder, or to list it.
    pub fn note_lookup(&self, folder: &Object) {
        self.update(|state| {
            state.paths_ahead = state.paths_ahead.saturating_sub(1);
            for list in [&mut state.arguments, &mut state.results] {
                list.note_read(&folder.handle.hash, 0..TREE_BYTES);
            }
        });
    }

    /// The task's lookup in a folder needs a node that is not in memory.
    pub fn note_lookup_miss(&self, folder: &Object) {
        let reader = &self.0.reader;
        let root = reader.hinted_root(folder).and_then(|root| reader.cached_node(&root));
        // A folder with more levels has too many leaves.
        let Some(branch) = root.filter(|root| root.node().level() == 2) else { return };
        let (in_memory, missing): (Vec<_>, Vec<_>) =
            branch.children().partition(|leaf| reader.cached_node(leaf).is_some());
        if in_memory.len() >= MIN_LEAVES_IN_MEMORY && missing.len() > 1 {
            self.update(|state| state.react(Prefetch::Nodes(missing)));
        }
    }

    /// The task is about to read the start of a blob, which it may have found in a tree.
    pub fn note_file(&self, blob: &Object, ancestors: Ancestors) {
        let steps = Vec::from_iter(ancestors.take(MAX_DEPTH));
        let (Home::Pack { pack, .. }, Some(&(folder, name))) = (&blob.home, steps.first()) else {
            return;
        };
        let (root, records) = (Link::root(blob.handle, *pack), &self.0.reader.records);
        let is_missed = root.record_kind() == RecordKind::Chunk
            && !records.has(&root)
            && records.flight(root.pack, root.part.hash).is_none();
        let miss_count = self.update(|state| {
            let names = steps.iter().rev().map(|&(_, name)| name.clone());
            if let Some(file_count) = state.streak.advance(names.collect()) {
                let path = steps.iter().map(|&(folder, name)| (folder.clone(), name.clone()));
                let node_count = 2 * file_count;
                state.file_walk = Some(TreeWalk { path: path.collect(), node_count, file_count });
            }
            (is_missed && !state.streak.is_long()).then(|| state.misses.add(folder.handle.hash))
        });
        if let Some(miss_count) = miss_count {
            self.0.reader.read_around(folder, name, miss_count);
        }
    }

    /// The task has listed a page of a folder. If that `is_full`, it will ask for the next.
    pub fn note_page(
        &self,
        folder: &Object,
        page: &[TreeEntry],
        is_full: bool,
        ancestors: Ancestors,
    ) {
        let Some(last) = page.last() else { return };
        self.update(|state| {
            if let Some(node_count) = state.listings.advance(page.len()) {
                let inside = (folder.clone(), Arc::from(if is_full { &*last.name } else { "" }));
                let above = ancestors.map(|(folder, name)| (folder.clone(), name.clone()));
                let path = [inside].into_iter().chain(above).take(MAX_DEPTH).collect();
                state.folder_walk = Some(TreeWalk { path, node_count, file_count: 0 });
            }
        });
    }

    /// Roughly what its lists take in memory.
    pub fn memory_bytes(&self) -> u64 {
        let mut state = self.0.state.lock();
        let item_count = state.lists().map(|list| list.len()).iter().sum::<usize>();
        ((item_count + state.paths.len()) * ITEM_BYTES + state.paths_bytes) as u64
    }

    /// Changes the state, and wakes the fetcher if there may now be work for it.
    fn update<T>(&self, change: impl FnOnce(&mut ReadAheadState) -> T) -> T {
        let shared = &self.0;
        let mut state = shared.state.lock();
        let value = change(&mut state);
        shared.count_ahead(&mut state);
        if state.is_ready() {
            drop(state);
            shared.fetcher.get_or_init(|| {
                let (fetcher, handle) = abortable(keep_fetching(shared.clone()));
                shared.pass.spawn(fetcher.map(drop));
                handle
            });
            shared.changed.notify_one();
        }
        value
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        if let Some(fetcher) = self.0.fetcher.get() {
            fetcher.abort();
        }
    }
}
