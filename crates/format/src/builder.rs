//! Builds Merkle trees from the bottom up, keeping one unfinished node for each level.
//!
//! Node boundaries are content-defined, like chunk boundaries: they depend on the children's
//! hashes. So an insertion changes only the nodes above it.

use bytes::Bytes;
use kiln_types::{Handle, ObjectKind, PackId};

use crate::{
    Chunk, Chunker, EntryTarget, FolderEntry, FormatError, Hash, Link, MerkleNode, Packer,
    chunk_hash,
    node::{MAX_FAN_OUT, MIN_FAN_OUT},
};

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
            ObjectKind::Blob => {
                MerkleNode::Blob { level, parts: parts.map(|(_, part)| part).collect() }
            }
            ObjectKind::Tree => MerkleNode::Branch { level, parts: parts.collect() },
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

/// The handle that `bytes` would have if they were stored as a blob.
pub fn blob_handle(bytes: &[u8]) -> Result<Handle, FormatError> {
    const STEP_BYTES: usize = 1 << 20;
    let mut hasher = BlobHasher::default();
    for step in bytes.chunks(STEP_BYTES) {
        hasher.update(step)?;
    }
    hasher.finish()
}

/// Computes a blob's handle from a stream of its bytes, without storing them.
pub struct BlobHasher {
    chunker: Chunker,
    builder: BlobBuilder,
    packer: Packer,
}

impl Default for BlobHasher {
    fn default() -> Self {
        let packer = Packer::new(PackId([0; 16]), 1);
        Self { chunker: Chunker::default(), builder: BlobBuilder::default(), packer }
    }
}

impl BlobHasher {
    /// Adds the next bytes.
    pub fn update(&mut self, bytes: &[u8]) -> Result<(), FormatError> {
        let chunks = self.chunker.push(bytes);
        self.add(chunks)
    }

    /// Returns the handle of all the bytes that were added.
    pub fn finish(mut self) -> Result<Handle, FormatError> {
        let chunks = std::mem::take(&mut self.chunker).finish();
        self.add(chunks)?;
        Ok(self.builder.finish(&mut self.packer)?.handle())
    }

    fn add(&mut self, chunks: Vec<Bytes>) -> Result<(), FormatError> {
        // Discarding full packs keeps memory bounded.
        self.packer.take_sealed();
        for chunk in chunks {
            self.builder.push(&mut self.packer, &Chunk::new(chunk))?;
        }
        Ok(())
    }
}

/// Builds one folder from its entries, which must come in byte order of name.
#[derive(Debug, Default)]
pub struct TreeBuilder {
    entries: Vec<(FolderEntry, PackId)>,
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
            ObjectKind::Blob => EntryTarget::File { root: root.part, executable },
            ObjectKind::Tree => EntryTarget::Folder(root.part),
        };
        self.push_listed(packer, FolderEntry { name, target }, root.pack)
    }

    /// Adds a symlink.
    pub fn push_symlink(
        &mut self,
        packer: &mut Packer,
        name: String,
        to: String,
    ) -> Result<(), FormatError> {
        self.push_listed(
            packer,
            FolderEntry { name, target: EntryTarget::Symlink(to) },
            PackId([0; 16]),
        )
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
        listed: FolderEntry,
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
        let (entries, packs): (Vec<FolderEntry>, _) = self.entries.drain(..).unzip();
        let first_name = entries.first().map(|listed| listed.name.clone()).unwrap_or_default();
        let link = packer.add_node(MerkleNode::Leaf(entries), packs)?;
        self.levels.push(packer, 0, (first_name, link))
    }
}
