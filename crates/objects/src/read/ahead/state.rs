//! What an attempt's read-ahead shares with its fetcher: the lists, and which fetch is to begin next.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::future::AbortHandle;
use kiln_format::Link;
use kiln_net::express::Pass;
use kiln_types::{Object, ObjectKind};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    around::FolderMisses,
    list::{CacheBudget, FIRST_CREDIT_BYTES, List, TREE_BYTES},
    runs::Runs,
    walks::{FileStreak, Listings, TreeWalk},
};
use crate::read::Reader;

/// A guess prefetches only this much of a blob. If the task reads further, sequential read-ahead
/// takes over.
pub(super) const MAX_GUESS_BYTES: u64 = 4 << 20;
/// The most items in a list that read-ahead extends by itself.
pub(super) const MAX_GUESSES: usize = 2048;
/// Nodes are kept in memory, so only this many hinted paths are followed ahead of the task's lookups.
const MAX_PATHS_AHEAD: usize = 1024;
const MAX_WAITING_REACTIONS: usize = 16;

/// One fetch that read-ahead has decided to make.
pub(super) enum Prefetch {
    /// Part of a blob, or the first few nodes of a tree.
    Piece(Object, Range<u64>),
    /// The nodes along a path in a tree.
    Path(Object, String),
    Nodes(Vec<Link>),
    Walk(TreeWalk),
}

/// The read-ahead totals of all of a node's attempts.
#[derive(Default)]
pub(crate) struct Totals {
    /// The bytes that have been prefetched and not read yet.
    ahead_bytes: AtomicU64,
    pub dropped_hints: AtomicU64,
}

pub(super) struct ReadAheadShared {
    pub reader: Reader,
    pub pass: Pass,
    pub state: Mutex<ReadAheadState>,
    pub changed: Notify,
    /// The task that does the fetching. It starts when there is first something to fetch, which
    /// most small tasks never have.
    pub fetcher: OnceLock<AbortHandle>,
}

#[derive(Default)]
pub(super) struct ReadAheadState {
    /// Ranges that the task or its spec has named, in the order given.
    pub hints: List,
    /// What follows each run through a blob.
    pub ranges: List,
    pub arguments: List,
    /// In the order in which the children were spawned.
    pub results: List,
    /// What follows the files that were read in order.
    pub files: List,
    /// This attempt's part of [`Totals::ahead_bytes`].
    ahead_bytes: u64,

    pub runs: Runs,
    pub streak: FileStreak,
    pub misses: FolderMisses,
    pub listings: Listings,
    /// The latest walks that have not started. Only one walk runs at a time.
    pub file_walk: Option<TreeWalk>,
    pub folder_walk: Option<TreeWalk>,
    pub is_walking: bool,

    pub paths: VecDeque<(Object, String)>,
    pub paths_bytes: usize,
    pub paths_ahead: usize,
    /// Prefetches that the task's latest cache misses have triggered.
    pub reactions: Vec<Prefetch>,
}

pub(super) fn guessed_range(object: &Object) -> Range<u64> {
    match object.handle.kind {
        ObjectKind::Blob => 0..object.handle.len_bytes.min(MAX_GUESS_BYTES),
        ObjectKind::Tree => 0..TREE_BYTES,
    }
}

impl ReadAheadShared {
    pub fn new(reader: Reader, pass: Pass) -> Self {
        let mut state = ReadAheadState::default();
        state.hints.add_credit(u64::MAX);
        state.ranges.add_credit(u64::MAX);
        // This list is empty until the task has read some files in order.
        state.files.add_credit(FIRST_CREDIT_BYTES);
        let (state, changed, fetcher) = (Mutex::new(state), Notify::new(), OnceLock::new());
        Self { reader, pass, state, changed, fetcher }
    }

    pub fn totals(&self) -> &Totals {
        &self.reader.memory.ahead
    }

    pub fn room(&self) -> CacheBudget {
        CacheBudget::new(
            self.reader.records.cache_limit_bytes(),
            self.totals().ahead_bytes.load(Relaxed),
        )
    }

    pub fn count_ahead(&self, state: &mut ReadAheadState) {
        let now_bytes = state.lists().map(|list| list.ahead_bytes()).iter().sum();
        let before_bytes = std::mem::replace(&mut state.ahead_bytes, now_bytes);
        if now_bytes != before_bytes {
            self.totals().ahead_bytes.fetch_add(now_bytes.wrapping_sub(before_bytes), Relaxed);
        }
    }

    pub fn begin_next(&self) -> Option<Prefetch> {
        let room = self.room();
        let mut state = self.state.lock();
        let fetch = state.begin_next(room);
        self.count_ahead(&mut state);
        fetch
    }

    pub fn add_files(&self, mut links: Vec<Link>) {
        links.retain(|link| !self.reader.records.has(link));
        let objects =
            links.iter().map(|link| self.reader.cluster().hinted(link.handle(), link.pack));
        let (objects, files) = (Vec::from_iter(objects), &mut self.state.lock().files);
        for object in objects {
            if files.len() < MAX_GUESSES || files.forget_skipped() {
                files.push(&object, guessed_range(&object), 0);
            }
        }
    }
}

impl Drop for ReadAheadShared {
    fn drop(&mut self) {
        let ahead_bytes = self.state.get_mut().ahead_bytes;
        self.totals().ahead_bytes.fetch_sub(ahead_bytes, Relaxed);
    }
}

impl ReadAheadState {
    /// The lists, with the most reliable first.
    pub fn lists(&mut self) -> [&mut List; 5] {
        [&mut self.hints, &mut self.ranges, &mut self.files, &mut self.arguments, &mut self.results]
    }

    pub fn react(&mut self, fetch: Prefetch) {
        if self.reactions.len() < MAX_WAITING_REACTIONS {
            self.reactions.push(fetch);
        }
    }

    pub fn has_walk(&self) -> bool {
        self.file_walk.is_some() || self.folder_walk.is_some()
    }

    fn has_path(&self) -> bool {
        !self.paths.is_empty() && self.paths_ahead < MAX_PATHS_AHEAD
    }

    pub fn is_ready(&mut self) -> bool {
        self.lists().iter().any(|list| list.is_ready())
            || !self.is_walking && self.has_walk()
            || self.has_path()
            || !self.reactions.is_empty()
    }

    pub fn begin_next(&mut self, room: CacheBudget) -> Option<Prefetch> {
        if let Some(reaction) = self.reactions.pop() {
            return Some(reaction);
        }
        if !self.is_walking && self.has_walk() {
            self.is_walking = true;
            return self.file_walk.take().or_else(|| self.folder_walk.take()).map(Prefetch::Walk);
        }
        if self.has_path()
            && let Some((tree, path)) = self.paths.pop_front()
        {
            (self.paths_ahead, self.paths_bytes) =
                (self.paths_ahead + 1, self.paths_bytes - path.len());
            return Some(Prefetch::Path(tree, path));
        }
        let (object, range) = self.lists().into_iter().find_map(|list| list.begin_next(room))?;
        Some(Prefetch::Piece(object, range))
    }
}
