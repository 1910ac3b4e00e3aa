//! Gives `kiln-steps` the attempt's blobs and trees.

use std::{cell::RefCell, pin::pin};

use futures::FutureExt;
use kiln::{Blob, Content, Tree};
use kiln_steps::{BlobId, HARD_LINKS, Item, Result, Store, TreeId};

#[derive(Default)]
pub(crate) struct Objects {
    blobs: RefCell<Vec<Blob>>,
    trees: RefCell<Vec<Tree>>,
}

fn push<T>(all: &RefCell<Vec<T>>, object: T) -> usize {
    all.borrow_mut().push(object);
    all.borrow().len() - 1
}

fn sentence(error: impl ToString) -> String {
    error.to_string()
}

impl Objects {
    pub(crate) fn add_tree(&self, tree: Tree) -> TreeId {
        TreeId(push(&self.trees, tree))
    }

    pub(crate) fn tree(&self, id: TreeId) -> Tree {
        self.trees.borrow()[id.0]
    }

    fn item(&self, content: Content) -> Item {
        match content {
            Content::File { blob, executable } => {
                Item::File { blob: BlobId(push(&self.blobs, blob)), executable }
            }
            Content::Folder(tree) => Item::Folder(self.add_tree(tree)),
            Content::Symlink(target) => Item::Symlink(target.into()),
        }
    }

    fn content(&self, item: Item) -> Content {
        match item {
            Item::File { blob, executable } => {
                Content::File { blob: self.blobs.borrow()[blob.0], executable }
            }
            Item::Folder(tree) => Content::Folder(self.tree(tree)),
            Item::Symlink(target) => Content::Symlink(target.to_string()),
        }
    }
}

impl Store for Objects {
    fn list(&self, tree: TreeId) -> Result<Vec<(String, Item)>> {
        let entries = self.tree(tree).entries().now_or_never().expect("a listing never yields");
        let entries = entries.map_err(sentence)?.into_iter();
        let mut entries = Vec::from_iter(entries.map(|it| (it.name, self.item(it.content))));
        let folder = self.tree(tree);
        let mut lookup = pin!(folder.get(HARD_LINKS));
        let table = (0..2).find_map(|_| lookup.as_mut().now_or_never());
        let table = table.expect("a lookup yields only once");
        if let Some(table) = table.map_err(sentence)?
            && let Err(index) = entries.binary_search_by(|it| it.0.as_str().cmp(HARD_LINKS))
        {
            entries.insert(index, (HARD_LINKS.into(), self.item(table)));
        }
        Ok(entries)
    }

    fn make_tree(&self, entries: Vec<(&str, Item)>) -> Result<TreeId> {
        let entries = entries.into_iter().map(|(name, item)| (name.into(), self.content(item)));
        Ok(self.add_tree(Tree::from_entries_and_table(entries.collect()).map_err(sentence)?))
    }

    fn make_blob(&self, bytes: &[u8]) -> Result<BlobId> {
        Ok(BlobId(push(&self.blobs, Blob::from_bytes(bytes).map_err(sentence)?)))
    }
}
