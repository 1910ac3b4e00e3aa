//! The files that all views share, so that the kernel caches each one's pages once.

use std::collections::HashMap;

use kiln_types::Handle;

use super::wire::Attributes;

/// Set in the node id of every file, and of nothing else.
pub(super) const FILE_BIT: u64 = 1 << 63;

/// The attributes include the path, from which the inode number follows. Equal files at two paths
/// must not be one file, or a compiler takes a header for another that it has already included.
///
/// The number is that of a view, for a file that no other view may share.
type Identity = (Handle, Attributes, Option<u64>);

/// The files that the kernel knows of.
#[derive(Default)]
pub(super) struct SharedFiles {
    nodes: HashMap<Identity, u64>,
    /// Each with the number of lookups that the kernel has not yet given up.
    files: HashMap<u64, (Identity, u64)>,
    made_count: u64,
}

impl SharedFiles {
    /// Counts one more lookup of a file, and gives its node id.
    pub(super) fn acquire(&mut self, identity: Identity) -> u64 {
        let node = *self.nodes.entry(identity).or_insert_with(|| {
            self.made_count += 1;
            FILE_BIT | self.made_count
        });
        self.files.entry(node).or_insert((identity, 0)).1 += 1;
        node
    }

    pub(super) fn release(&mut self, node: u64, count: u64) {
        let Some((identity, lookups)) = self.files.get_mut(&node) else { return };
        *lookups = lookups.saturating_sub(count);
        if *lookups == 0 {
            self.nodes.remove(identity);
            self.files.remove(&node);
        }
    }

    pub(super) fn attributes(&self, node: u64) -> Option<Attributes> {
        self.files.get(&node).map(|((_, attributes, _), _)| *attributes)
    }
}
