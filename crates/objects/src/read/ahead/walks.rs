//! Detects a task that walks a tree in order, and finds what comes next in depth-first order.
//!
//! For example, a linker or a packer reads files in order of name, and a scanner lists one folder
//! after another.

use std::sync::Arc;

use futures::{StreamExt, stream};
use kiln_format::{EntryTarget, Link, LinkedNode, MerkleNode};
use kiln_types::{Object, ObjectKind};

use crate::{
    read::{CACHED_LARGE_NODES, Reader, tree::branch_for},
    wire::MAX_FETCH_RECORDS,
};

/// Read-ahead starts after this many files in order. A compiler very seldom reads so many headers
/// in order by chance.
const MIN_FILES_IN_ORDER: usize = 16;
const MAX_FILES_AHEAD: usize = 1024;
/// A task that has listed fewer Merkle nodes than this is probably not scanning the tree.
const MIN_LISTED_NODES: usize = 4;
/// These must fit in the reader's memory, with those that the task is listing.
const MAX_NODES_AHEAD: usize = 4096;
/// About how many entries a leaf has.
pub(super) const ENTRIES_PER_NODE: usize = 32;
/// Each round fetches one more level, so this is reached only in very deep trees.
const MAX_ROUNDS: usize = 32;
const BATCHES_AT_ONCE: usize = 32;

/// A folder, and the name in it at which the task is.
pub(super) type Step = (Object, Arc<str>);

/// A section of a tree to prefetch.
pub(super) struct TreeWalk {
    /// Where it begins, from the innermost folder outward.
    pub path: Vec<Step>,
    /// It ends after this many nodes, or this many files if that comes first.
    pub node_count: usize,
    pub file_count: usize,
}

/// The files that a task has read in order of name.
#[derive(Default)]
pub(super) struct FileStreak {
    last_path: Vec<Arc<str>>,
    len: usize,
    files_since_guess: usize,
}

impl FileStreak {
    pub fn is_long(&self) -> bool {
        self.len >= MIN_FILES_IN_ORDER
    }

    /// How many of the files after `path` to look for now, if any.
    pub fn advance(&mut self, path: Vec<Arc<str>>) -> Option<usize> {
        if path == self.last_path {
            return None;
        }
        // Sorting whole paths gives a slightly different order, so one step back does not end it.
        self.len = if path > self.last_path { self.len + 1 } else { self.len / 2 };
        self.len = self.len.min(MAX_FILES_AHEAD);
        self.last_path = path;
        self.files_since_guess += 1;
        let count = (2 * self.len).min(MAX_FILES_AHEAD);
        (self.is_long() && self.files_since_guess >= count / 4).then(|| {
            self.files_since_guess = 0;
            count
        })
    }
}

/// How much a task has listed, in nodes.
#[derive(Default)]
pub(super) struct Listings {
    node_count: usize,
    nodes_since_guess: usize,
}

impl Listings {
    /// How many nodes to fetch after a page of this length, if any.
    pub fn advance(&mut self, page_len: usize) -> Option<usize> {
        let node_count = page_len.div_ceil(ENTRIES_PER_NODE);
        self.node_count += node_count;
        self.nodes_since_guess += node_count;
        let count = (16 * self.node_count).min(MAX_NODES_AHEAD);
        let is_due = self.nodes_since_guess >= (self.node_count / 2).min(MAX_NODES_AHEAD / 8);
        (self.node_count >= MIN_LISTED_NODES && is_due).then(|| {
            self.nodes_since_guess = 0;
            count
        })
    }
}

/// What one pass over a [`TreeWalk`] found, using only the Merkle nodes that are in memory.
#[derive(Default)]
struct WalkProgress {
    missing: Vec<Link>,
    /// Those that come before any missing node, and so are known to be next.
    files: Vec<Link>,
}

impl Reader {
    /// Brings the Merkle nodes of `walk` into memory, a level at a time, and returns its files. It
    /// stops early once `is_superseded`, and ignores errors.
    pub(super) async fn fetch_walk(
        &self,
        walk: &TreeWalk,
        is_superseded: impl Fn() -> bool,
    ) -> Vec<Link> {
        let mut progress = self.scan_walk(walk);
        for round in 0..MAX_ROUNDS {
            let is_done = progress.missing.is_empty() || round > 0 && is_superseded();
            if is_done || !self.warm_nodes(&progress.missing).await {
                break;
            }
            progress = self.scan_walk(walk);
        }
        progress.files
    }

    /// Brings nodes into memory. Returns false if that failed, or if they were too large to stay.
    pub(super) async fn warm_nodes(&self, links: &[Link]) -> bool {
        let batches = links.chunks(MAX_FETCH_RECORDS).map(|batch| self.warm_batch(batch));
        let mut batches = stream::iter(Vec::from_iter(batches)).buffer_unordered(BATCHES_AT_ONCE);
        let mut large_count = 0;
        while let Some(batch_large_count) = batches.next().await {
            large_count += batch_large_count.unwrap_or(CACHED_LARGE_NODES);
            if large_count >= CACHED_LARGE_NODES {
                return false;
            }
            tokio::task::yield_now().await;
        }
        true
    }

    /// Gives how many of the nodes were large.
    async fn warm_batch(&self, links: &[Link]) -> Option<usize> {
        self.nodes(links).await.ok()?;
        let small = self.memory.nodes.lock();
        Some(links.iter().filter(|it| small.peek(&(it.pack, it.part.hash)).is_none()).count())
    }

    fn scan_walk(&self, walk: &TreeWalk) -> WalkProgress {
        let roots = walk.path.iter().rev();
        let roots = roots.filter_map(|(folder, name)| Some((self.hinted_root(folder)?, &**name)));
        let (mut stack, mut progress) = (Vec::from_iter(roots), WalkProgress::default());
        let (mut node_count, mut file_count) = (0, 0);
        while node_count < walk.node_count
            && let Some((link, after)) = stack.pop()
        {
            if link.shape.kind == ObjectKind::Blob {
                progress.files.extend(progress.missing.is_empty().then_some(link));
                file_count += 1;
            } else if let Some(node) = self.cached_node(&link) {
                node_count += 1;
                stack.extend(children_after(&node, after, walk.file_count > 0).rev());
            } else {
                node_count += 1;
                progress.missing.push(link);
                file_count += ENTRIES_PER_NODE / 4;
            }
            if (1..=file_count).contains(&walk.file_count) {
                break;
            }
        }
        progress
    }
}

/// The children of a folder's node that lead to names after `after`, each with the name to skip to.
fn children_after<'a>(
    node: &LinkedNode,
    after: &'a str,
    with_files: bool,
) -> impl DoubleEndedIterator<Item = (Link, &'a str)> {
    let (indexes, after_in_first) = match node.node() {
        MerkleNode::Leaf(entries) if after.is_empty() => (0..entries.len(), ""),
        MerkleNode::Leaf(entries) => {
            (entries.partition_point(|it| *it.name <= *after)..entries.len(), "")
        }
        MerkleNode::Branch { parts, .. } => (branch_for(node, after)..parts.len(), after),
        MerkleNode::Blob { .. } => (0..0, ""),
    };
    let is_wanted = move |&index: &usize| match node.node() {
        MerkleNode::Leaf(entries) => {
            with_files || matches!(entries[index].target, EntryTarget::Folder(_))
        }
        _ => true,
    };
    let first = indexes.start;
    indexes.filter(is_wanted).filter_map(move |index| {
        Some((node.child(index)?, if index == first { after_in_first } else { "" }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The files that would be fetched ahead of a guest that reads these, of a folder of numbers.
    fn fetched(reads: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut streak = FileStreak::default();
        let following = |n| n + 1..=n + streak.advance(vec![format!("{n:05}").into()]).unwrap_or(0);
        reads.flat_map(following).collect()
    }

    #[test]
    fn a_guest_that_reads_in_order_finds_all_but_its_first_files_fetched() {
        let fetched = std::collections::BTreeSet::from_iter(fetched(0..2000));
        assert!((MIN_FILES_IN_ORDER..2000).all(|n| fetched.contains(&n)));
        assert!(fetched.len() <= 2000 + MAX_FILES_AHEAD);
    }

    #[test]
    fn a_guest_that_lists_many_folders_never_catches_up_with_what_is_fetched() {
        let (mut listings, mut fetched_to) = (Listings::default(), MIN_LISTED_NODES);
        for listed in 1..20_000 {
            assert!(listed <= fetched_to, "{listed}");
            fetched_to = listings.advance(5).map_or(fetched_to, |count| listed + count);
        }
    }

    #[test]
    fn nothing_is_fetched_for_a_guest_that_reads_in_no_order() {
        assert_eq!(fetched((0..2000).map(|n| n * 7919 % 10_007)), [0; 0]);
    }
}
