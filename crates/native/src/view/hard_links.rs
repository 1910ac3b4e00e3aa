//! Shows the names that are one file, by `kiln_format::hard_links`, as one inode.

use kiln_format::{
    hard_links::{Row, TABLE, key, path_key},
    times::PathKey,
};
use kiln_observation::ObjectId;
use kiln_types::{Handle, Item};

use super::{Attributes, Body, Folder, Halt, Node, View};
use crate::{
    MAX_PATH_BYTES,
    copied_up::{Fragile, LinkedFile},
};

/// A table that may list the files in some folder.
#[derive(Clone, Copy)]
pub(super) struct PlacedTable {
    pub(super) rows: ObjectId,
    /// How much of that folder's path comes before the table's paths start.
    pub(super) prefix_bytes: usize,
}

/// One name of a file that has several.
pub(super) struct Link {
    /// The path of its first name, from which its time derives.
    first: PathKey,
    count: u32,
    file: LinkedFile,
}

impl Link {
    /// The bytes count, so that no table can make one file of two that differ.
    pub(super) fn inode(&self, content: Handle) -> PathKey {
        self.first.child(&content.to_string())
    }
}

impl View {
    /// The tables of the folders above `folder`, and then its own.
    pub(super) async fn tables(&self, folder: &Folder) -> Result<Vec<PlacedTable>, Halt> {
        let mut tables = folder.tables.clone();
        let Some(tree) = folder.tree else { return Ok(tables) };
        let rows = self.observe(tree, TABLE).await?;
        if let Some(Item::Folder(_)) = self.found()?.recorder.item(rows) {
            tables.push(PlacedTable { rows, prefix_bytes: folder.prefix.len() });
        }
        Ok(tables)
    }

    /// Gives a file or a symlink that has just been found the attributes that all of its names have.
    pub(super) async fn with_links(
        &self,
        mut file: Node,
        tables: &[PlacedTable],
        prefix: &str,
        name: &str,
    ) -> Result<Node, Halt> {
        if let Body::File(object, _) = &file.body
            && let Some(link) = self.link(tables, prefix, name).await?
        {
            let (path, time_ns) =
                (link.inode(object.handle), link.first.time_of(object.handle).into());
            file.attributes = Attributes { path, time_ns, links: link.count, ..file.attributes };
            self.found()?.keep_fragile(format!("{prefix}{name}"), Fragile::Linked(link.file));
        } else if let Body::Symlink(target) = &file.body
            && let Some(link) = self.link(tables, prefix, name).await?
        {
            file.attributes =
                Attributes { path: link.first.child(target), links: link.count, ..file.attributes };
        }
        Ok(file)
    }

    /// What the outermost table that lists it says of `name`, in the folder whose path is `prefix`.
    pub(super) async fn link(
        &self,
        tables: &[PlacedTable],
        prefix: &str,
        name: &str,
    ) -> Result<Option<Link>, Halt> {
        for &PlacedTable { rows, prefix_bytes } in self.between_mounts.iter().chain(tables) {
            let (folder, inside) = prefix.split_at(prefix_bytes);
            if inside.len() <= MAX_PATH_BYTES
                && let Some(row) = self.row(rows, &key(&format!("{inside}{name}"))).await?
                && let Some(Row { first, count, .. }) = Row::parse(&row)
                && let Some(path) = self.row(rows, &path_key(&first)).await?
            {
                let file = LinkedFile { folder: folder.into(), first, table: rows };
                let first =
                    format!("{folder}{path}").split('/').fold(PathKey::root(), PathKey::child);
                return Ok(Some(Link { first, count, file }));
            }
        }
        Ok(None)
    }
}
