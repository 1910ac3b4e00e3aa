//! Looks up and lists the names in trees, without loading more of a folder than is asked for.

use std::sync::Arc;

use kiln_format::{FormatError, Link, Linked, Listed, Node, Target};
use kiln_types::{Entry, Item, Kind, Object};

use super::Reader;
use crate::{cluster::Gone, error::Result};

const MAX_PAGE_LEN: usize = 16_384;

impl Reader {
    /// What is at `path`, whose components are joined by `/`.
    pub async fn lookup(&self, tree: &Object, path: &str) -> Result<Option<Entry>> {
        self.walk(tree, Kind::Tree, |root| self.lookup_from(root, path)).await
    }

    /// The first `limit` entries of one folder whose names come after `after`, in byte order.
    /// A page has at most 16,384.
    pub async fn list(
        &self,
        tree: &Object,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Vec<Entry>> {
        let (after, limit) = (after.unwrap_or(""), limit.min(MAX_PAGE_LEN));
        self.walk(tree, Kind::Tree, |root| self.list_from(root, after, limit)).await
    }

    async fn lookup_from(&self, root: Link, path: &str) -> Result<Option<Entry>, Gone> {
        let (mut folder, mut found) = (Some(root), None);
        for name in path.split('/').filter(|name| !matches!(*name, "" | ".")) {
            let Some(mut link) = folder.filter(|link| link.shape.kind == Kind::Tree) else {
                return Ok(None);
            };
            (folder, found) = loop {
                let node = self.node(link).await?;
                if let Node::Leaf(entries) = node.node() {
                    let Ok(index) = entries.binary_search_by(|it| it.name.as_str().cmp(name))
                    else {
                        return Ok(None);
                    };
                    break (node.child(index), self.entry(&node, index, &entries[index]));
                }
                link = node.child(branch_for(&node, name)).ok_or(DISORDER)?;
            };
        }
        Ok(found)
    }

    async fn list_from(&self, root: Link, after: &str, limit: usize) -> Result<Vec<Entry>, Gone> {
        let (mut stack, mut page, mut is_first_leaf) = (vec![root], Vec::<Entry>::new(), true);
        while page.len() < limit
            && let Some(link) = stack.pop()
        {
            let node = self.node(link).await?;
            let Node::Leaf(entries) = node.node() else {
                let children: Vec<_> = node.children().skip(branch_for(&node, after)).collect();
                if node.node().level() == 2 {
                    let needed = (limit - page.len()).div_ceil(32).min(children.len());
                    self.nodes(&children[..needed]).await?;
                }
                stack.extend(children.into_iter().rev());
                continue;
            };
            // Without this, a hostile tree could repeat a name, or make a listing endless.
            let last = page.last().map_or(after, |entry| &entry.name);
            if !std::mem::take(&mut is_first_leaf)
                && entries.first().is_none_or(|it| *it.name <= *last)
            {
                return Err(DISORDER.into());
            }
            let later = entries.iter().enumerate().filter(|(_, listed)| *listed.name > *after);
            let later = later.filter_map(|(index, listed)| self.entry(&node, index, listed));
            page.extend(later.take(limit - page.len()));
        }
        Ok(page)
    }

    async fn node(&self, link: Link) -> Result<Arc<Linked>, Gone> {
        self.nodes(&[link]).await?.pop().ok_or(Gone::Lost)
    }

    fn entry(&self, leaf: &Linked, index: usize, listed: &Listed) -> Option<Entry> {
        let object =
            || leaf.child(index).map(|link| self.cluster().hinted(link.handle(), link.pack));
        let item = match &listed.target {
            Target::File { executable, .. } => {
                Item::File { object: object()?, executable: *executable }
            }
            Target::Folder(_) => Item::Folder(object()?),
            Target::Symlink(to) => Item::Symlink(to.clone()),
        };
        Some(Entry { name: listed.name.clone(), item })
    }
}

const DISORDER: FormatError = FormatError::Malformed("a folder's names are out of order");

/// The child of a branch that `name` would be under.
fn branch_for(branch: &Linked, name: &str) -> usize {
    let Node::Branch { parts, .. } = branch.node() else { return 0 };
    parts.partition_point(|(first, _)| **first <= *name).saturating_sub(1)
}
