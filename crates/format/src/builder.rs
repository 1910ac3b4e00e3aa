//! Builds Merkle trees from the bottom up, holding one unfinished node a level.
//!
//! Nodes end where their children's hashes say, as chunks end where their bytes say. So an insert
//! changes only the nodes above it.

use kiln_types::{Kind, PackId};

use crate::{
    Chunk, FormatError, Hash, Link, Listed, Node, Packer, Target, chunk_hash, node::MAX_FAN_OUT,
};

const MIN_FAN_OUT: usize = 16;

/// Whether a node ends at its `count`th child. The mean is about 31.
fn ends_node(count: usize, child: &Hash) -> bool {
    count == MAX_FAN_OUT || (count >= MIN_FAN_OUT && child[31].is_multiple_of(16))
}

/// Children that wait for a parent, lowest level first. In a tree, each has its first name.
#[derive(Debug, Default)]
struct Levels(Vec<Vec<(String, Link)>>);

impl Levels {
    fn push(
        &mut self,
        packer: &mut Packer,
        at: usize,
        child: (String, Link),
    ) -> Result<(), FormatError> {
        if self.0.len() == at {
            self.0.push(Vec::new());
        }
        let hash = child.1.part.hash;
        self.0[at].push(child);
        if ends_node(self.0[at].len(), &hash) { self.close(packer, at) } else { Ok(()) }
    }

    fn close(&mut self, packer: &mut Packer, at: usize) -> Result<(), FormatError> {
        let children = std::mem::take(&mut self.0[at]);
        let Some((first_name, first)) = children.first().cloned() else { return Ok(()) };
        let level = first.shape.level.unwrap_or(0) + 1;
        let packs = children.iter().map(|(_, link)| link.pack).collect();
        let parts = children.into_iter().map(|(name, link)| (name, link.part));
        let node = match first.shape.kind {
            Kind::Blob => Node::Blob { level, parts: parts.map(|(_, part)| part).collect() },
            Kind::Tree => Node::Branch { level, parts: parts.collect() },
        };
        let link = packer.add_node(node, packs)?;
        self.push(packer, at + 1, (first_name, link))
    }

    fn finish(mut self, packer: &mut Packer) -> Result<Link, FormatError> {
        let mut at = 0;
        while at < self.0.len() {
            match &self.0[at..] {
                [top] if top.len() == 1 => return Ok(top[0].1),
                _ => self.close(packer, at)?,
            }
            at += 1;
        }
        Err(FormatError::Malformed("a blob has no chunk"))
    }
}

/// Builds one blob from its chunks.
#[derive(Debug, Default)]
pub struct BlobBuilder(Levels);

impl BlobBuilder {
    /// Adds the next chunk.
    pub fn push(&mut self, packer: &mut Packer, chunk: &Chunk) -> Result<(), FormatError> {
        let link = packer.add_chunk(chunk);
        self.0.push(packer, 0, (String::new(), link))
    }

    /// Returns the blob's root.
    pub fn finish(self, packer: &mut Packer) -> Result<Link, FormatError> {
        let root = self.0.finish(packer);
        packer.seal_if_full(false);
        root
    }
}

/// Builds one folder from its entries, which must come in byte order of name.
#[derive(Debug, Default)]
pub struct TreeBuilder {
    entries: Vec<(Listed, PackId)>,
    last_name: Option<String>,
    levels: Levels,
}

impl TreeBuilder {
    /// Adds a file or a folder, according to what `root` is. A folder is never executable.
    pub fn push(
        &mut self,
        packer: &mut Packer,
        name: String,
        root: Link,
        executable: bool,
    ) -> Result<(), FormatError> {
        let target = match root.shape.kind {
            Kind::Blob => Target::File { root: root.part, executable },
            Kind::Tree => Target::Folder(root.part),
        };
        self.push_listed(packer, Listed { name, target }, root.pack)
    }

    /// Adds a symlink.
    pub fn push_symlink(
        &mut self,
        packer: &mut Packer,
        name: String,
        to: String,
    ) -> Result<(), FormatError> {
        self.push_listed(packer, Listed { name, target: Target::Symlink(to) }, PackId([0; 16]))
    }

    /// Returns the folder's root.
    pub fn finish(mut self, packer: &mut Packer) -> Result<Link, FormatError> {
        if !self.entries.is_empty() || self.last_name.is_none() {
            self.close_leaf(packer)?;
        }
        self.levels.finish(packer)
    }

    fn push_listed(
        &mut self,
        packer: &mut Packer,
        listed: Listed,
        pack: PackId,
    ) -> Result<(), FormatError> {
        listed.check()?;
        if self.last_name.replace(listed.name.clone()).is_some_and(|last| last >= listed.name) {
            return Err(FormatError::Unordered(listed.name));
        }
        // Leaves end by name, so editing a file changes one leaf.
        let name_hash = chunk_hash(listed.name.as_bytes());
        self.entries.push((listed, pack));
        if ends_node(self.entries.len(), &name_hash) { self.close_leaf(packer) } else { Ok(()) }
    }

    fn close_leaf(&mut self, packer: &mut Packer) -> Result<(), FormatError> {
        let (entries, packs): (Vec<Listed>, _) = self.entries.drain(..).unzip();
        let first_name = entries.first().map(|listed| listed.name.clone()).unwrap_or_default();
        let link = packer.add_node(Node::Leaf(entries), packs)?;
        self.levels.push(packer, 0, (first_name, link))
    }
}
