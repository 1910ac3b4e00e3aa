//! Finds which packs an object really needs, by following its links. A pack's list of references is
//! only an upper bound, since it covers all of the pack's records.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use kiln_format::{Hash, Link, RecordKind};
use kiln_types::{Handle, Object, ObjectKind, PackId};

use super::Reader;
use crate::{StoreError, cluster::FetchFailure, error::Result};

const NODES_AT_ONCE: usize = 64;
/// This bounds a walk's memory to about 100 MB.
const MAX_NODES: usize = 1_000_000;

impl Reader {
    /// Those of the `missing` packs that links from `roots` lead into, each with one such root.
    pub async fn packs_needed(
        &self,
        roots: &[Link],
        is_missing: impl Fn(PackId) -> bool,
    ) -> Result<BTreeMap<PackId, Handle>> {
        let mut needed = self.packs_linked(roots, &mut HashSet::new(), &is_missing).await?;
        needed.retain(|&pack, _| is_missing(pack));
        Ok(needed)
    }

    /// All the packs that links from `roots` lead into, each with one such root. It reads nothing of
    /// the `missing` ones. It leaves out what is in or below the nodes in `seen`, and adds the rest to those.
    pub async fn packs_linked(
        &self,
        roots: &[Link],
        seen: &mut HashSet<(PackId, Hash)>,
        is_missing: impl Fn(PackId) -> bool,
    ) -> Result<BTreeMap<PackId, Handle>> {
        let mut needed = BTreeMap::new();
        for root in roots {
            let (mut found, mut unread) = (vec![*root], Vec::new());
            loop {
                for link in found {
                    if !is_missing(link.pack) && link.record_kind() == RecordKind::Node {
                        if !seen.insert((link.pack, link.part.hash)) {
                            continue;
                        }
                        unread.push(link);
                    }
                    needed.entry(link.pack).or_insert(root.handle());
                }
                if unread.is_empty() {
                    break;
                }
                if seen.len() > MAX_NODES {
                    return Err(StoreError::Lost { handle: root.handle() });
                }
                let step = unread.split_off(unread.len().saturating_sub(NODES_AT_ONCE));
                let nodes =
                    self.nodes(&step).await.map_err(|it| self.explain(root.handle(), it))?;
                found = nodes.iter().flat_map(|node| node.children()).collect();
                tokio::task::consume_budget().await;
            }
        }
        Ok(needed)
    }

    /// Those of the `wanted` files and folders that are somewhere inside `tree`.
    pub async fn find_within(
        &self,
        tree: &Object,
        wanted: &BTreeSet<Handle>,
    ) -> Result<Vec<Object>> {
        let (mut unread, mut seen) = (vec![self.root(tree).await?], HashSet::new());
        let mut found = BTreeMap::new();
        while !unread.is_empty() && found.len() < wanted.len() && seen.len() < MAX_NODES {
            let step = unread.split_off(unread.len().saturating_sub(NODES_AT_ONCE));
            let nodes = self.nodes(&step).await.map_err(|it| self.explain(tree.handle, it))?;
            for link in nodes.iter().flat_map(|node| node.children()) {
                if wanted.contains(&link.handle()) {
                    found.insert(link.handle(), link.pack);
                }
                if link.shape.kind == ObjectKind::Tree && seen.insert((link.pack, link.part.hash)) {
                    unread.push(link);
                }
            }
            tokio::task::consume_budget().await;
        }
        Ok(found.into_iter().map(|(handle, pack)| self.cluster().hinted(handle, pack)).collect())
    }

    /// Converts a failed fetch into the error for a read of `handle`, and records which pack was
    /// missing.
    pub(super) fn explain(&self, handle: Handle, failure: FetchFailure) -> StoreError {
        match failure {
            FetchFailure::Lost(pack) => {
                self.cluster().missing.blame(handle, pack);
                StoreError::Lost { handle }
            }
            FetchFailure::Failed(error) => error,
        }
    }
}
