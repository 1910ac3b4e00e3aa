//! Looks up and lists the names in trees, without loading more of a folder than is asked for.

use std::sync::Arc;

use kiln_format::{
    EntryTarget, FolderEntry, FormatError, Link, LinkedNode, MerkleNode,
    hard_links::{TABLE, belongs_in_table},
};
use kiln_types::{Item, Object, ObjectKind, TreeEntry};

use super::Reader;
use crate::{cluster::FetchFailure, error::Result};

const MAX_PAGE_LEN: usize = 16_384;
/// A hostile tree can make one call read 40,000 nodes. A walk yields after this many, so that a
/// guest that has been cancelled does not run on.
const NODES_PER_YIELD: usize = 512;

impl Reader {
    /// What is at `path`, whose components are joined by `/`.
    pub async fn lookup(&self, tree: &Object, path: &str) -> Result<Option<TreeEntry>> {
        self.walk(tree, ObjectKind::Tree, |root| self.lookup_from(root, path)).await
    }

    /// Looks up a name in one folder, using only cached Merkle nodes. The outer `None` means that a
    /// fetch is needed to answer.
    pub fn lookup_in_memory(&self, folder: &Object, name: &str) -> Option<Option<TreeEntry>> {
        let leaf = self.leaf_in_memory(folder, name)?;
        let MerkleNode::Leaf(entries) = leaf.node() else { return None };
        Some(position(entries, name).and_then(|index| self.entry(&leaf, index, &entries[index])))
    }

    /// The leaf of a folder that `name` would be in, if it and the nodes above it are cached.
    pub(super) fn leaf_in_memory(&self, folder: &Object, name: &str) -> Option<Arc<LinkedNode>> {
        let mut link =
            self.hinted_root(folder).filter(|root| root.shape.kind == ObjectKind::Tree)?;
        loop {
            let node = self.admitted_node(&link)?;
            if matches!(node.node(), MerkleNode::Leaf(_)) {
                return Some(node);
            }
            link = node.child(branch_for(&node, name))?;
        }
    }

    /// The first `limit` entries of one folder whose names come after `after`, in byte order.
    /// A page has at most 16,384. A table of hard links is left out.
    pub async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<TreeEntry>> {
        let (after, limit) = (after.unwrap_or(""), limit.min(MAX_PAGE_LEN));
        self.walk(tree, ObjectKind::Tree, |root| self.list_from(root, after, limit)).await
    }

    async fn lookup_from(&self, root: Link, path: &str) -> Result<Option<TreeEntry>, FetchFailure> {
        let (mut folder, mut found) = (Some(root), None);
        let mut read_count = 0;
        for name in path.split('/').filter(|name| !matches!(*name, "" | ".")) {
            let Some(mut link) = folder.filter(|link| link.shape.kind == ObjectKind::Tree) else {
                return Ok(None);
            };
            (folder, found) = loop {
                let node = self.node(link, &mut read_count).await?;
                if let MerkleNode::Leaf(entries) = node.node() {
                    let Some(index) = position(entries, name) else { return Ok(None) };
                    break (node.child(index), self.entry(&node, index, &entries[index]));
                }
                link = node.child(branch_for(&node, name)).ok_or(DISORDER)?;
            };
        }
        Ok(found)
    }

    async fn list_from(
        &self,
        root: Link,
        after: &str,
        limit: usize,
    ) -> Result<Vec<TreeEntry>, FetchFailure> {
        let (mut stack, mut page) = (vec![(root, Bounds::default())], Vec::<TreeEntry>::new());
        let (mut is_first_leaf, mut read_count) = (true, 0);
        while page.len() < limit
            && let Some((link, bounds)) = stack.pop()
        {
            let node = self.node(link, &mut read_count).await?;
            let MerkleNode::Leaf(entries) = node.node() else {
                let first = branch_for(&node, after);
                let children: Vec<_> = node.children().skip(first).collect();
                if node.node().level() == 2 {
                    let needed = (limit - page.len()).div_ceil(32).min(children.len());
                    self.nodes(&children[..needed]).await?;
                }
                let children = children.into_iter().enumerate().rev();
                stack.extend(
                    children.map(|(at, child)| (child, bounds.of_child(&node, first + at))),
                );
                continue;
            };
            // Without this, a hostile tree could list a name that a lookup does not find.
            if !entries.first().into_iter().chain(entries.last()).all(|it| bounds.admit(&it.name)) {
                return Err(DISORDER.into());
            }
            // Without this, a hostile tree could repeat a name, or make a listing endless.
            let last = page.last().map_or(after, |entry| &entry.name);
            if !std::mem::take(&mut is_first_leaf)
                && entries.first().is_none_or(|it| *it.name <= *last)
            {
                return Err(DISORDER.into());
            }
            let table = match position(entries, TABLE) {
                Some(at) if self.is_table(node.child(at), &mut read_count).await? => Some(at),
                _ => None,
            };
            let later = entries
                .iter()
                .enumerate()
                .filter(|(at, it)| *it.name > *after && Some(*at) != table);
            let later = later.filter_map(|(index, listed)| self.entry(&node, index, listed));
            page.extend(later.take(limit - page.len()));
        }
        Ok(page)
    }

    /// Whether `folder` is all that a table of hard links is, and no more, so that hiding it hides
    /// nothing of a user's.
    async fn is_table(
        &self,
        folder: Option<Link>,
        read_count: &mut usize,
    ) -> Result<bool, FetchFailure> {
        let has_no_bytes = |it: &Link| it.shape.kind == ObjectKind::Tree && it.part.len_bytes == 0;
        let Some(folder) = folder.filter(has_no_bytes) else { return Ok(false) };
        if self.memory.tables.lock().get(&folder.part.hash).is_some() {
            return Ok(true);
        }
        let (mut stack, mut last) = (vec![folder], String::new());
        while let Some(link) = stack.pop() {
            let node = self.node(link, read_count).await?;
            let MerkleNode::Leaf(entries) = node.node() else {
                let children = Vec::from_iter(node.children());
                self.nodes(&children).await?;
                stack.extend(children.into_iter().rev());
                continue;
            };
            let belongs = |it: &FolderEntry| matches!(&it.target, EntryTarget::Symlink(to) if belongs_in_table(&it.name, to));
            // A hostile folder could repeat one leaf almost without end.
            match entries.first().zip(entries.last()) {
                Some((start, end)) if start.name > last && entries.iter().all(belongs) => {
                    last.clone_from(&end.name)
                }
                _ => return Ok(false),
            }
        }
        self.memory.tables.lock().insert(folder.part.hash, ());
        Ok(true)
    }

    async fn node(
        &self,
        link: Link,
        read_count: &mut usize,
    ) -> Result<Arc<LinkedNode>, FetchFailure> {
        *read_count += 1;
        if read_count.is_multiple_of(NODES_PER_YIELD) {
            tokio::task::yield_now().await;
        }
        match self.admitted_node(&link) {
            Some(node) => Ok(node),
            // Boxed, so that the usual lookup, which fetches nothing, is a small future.
            None => Box::pin(self.nodes(&[link])).await?.pop().ok_or(FetchFailure::Lost(link.pack)),
        }
    }

    fn entry(&self, leaf: &LinkedNode, index: usize, listed: &FolderEntry) -> Option<TreeEntry> {
        let object =
            || leaf.child(index).map(|link| self.cluster().hinted(link.handle(), link.pack));
        let item = match &listed.target {
            EntryTarget::File { executable, .. } => {
                Item::File { object: object()?, executable: *executable }
            }
            EntryTarget::Folder(_) => Item::Folder(object()?),
            EntryTarget::Symlink(to) => Item::Symlink(to.clone()),
        };
        Some(TreeEntry { name: listed.name.clone(), item })
    }
}

const DISORDER: FormatError = FormatError::Malformed("a folder's names are out of order");

/// The range of names for which a lookup would reach a node: from `least`, and below `beyond` if
/// that is set.
#[derive(Default)]
struct Bounds {
    least: String,
    beyond: Option<String>,
}

impl Bounds {
    fn admit(&self, name: &str) -> bool {
        *self.least <= *name && self.beyond.as_deref().is_none_or(|beyond| name < beyond)
    }

    fn of_child(&self, branch: &LinkedNode, index: usize) -> Self {
        let first_name = |index: usize| match branch.node() {
            MerkleNode::Branch { parts, .. } if index > 0 => {
                parts.get(index).map(|(first, _)| first)
            }
            _ => None,
        };
        let least = first_name(index).map_or(&self.least, |first| first.max(&self.least)).clone();
        let beyond = first_name(index + 1).into_iter().chain(&self.beyond).min().cloned();
        Self { least, beyond }
    }
}

fn position(entries: &[FolderEntry], name: &str) -> Option<usize> {
    entries.binary_search_by(|it| it.name.as_str().cmp(name)).ok()
}

/// The child of a branch that `name` would be under.
pub(super) fn branch_for(branch: &LinkedNode, name: &str) -> usize {
    let MerkleNode::Branch { parts, .. } = branch.node() else { return 0 };
    parts.partition_point(|(first, _)| **first <= *name).saturating_sub(1)
}
