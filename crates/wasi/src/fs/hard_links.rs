//! Makes one node of the stored names that are one file, by `kiln_format::hard_links`.
//!
//! All of a file's names are bound when the first of them is found. So the guest cannot have used
//! any of them by then, although it may have moved the folders that they are in.

use std::{collections::HashMap, sync::Arc};

use kiln_format::{
    hard_links::{Row, TABLE, key, path_key},
    times::PathKey,
};
use kiln_types::Handle;

use super::{
    FileSystem, FsNodeId, NodeData, ROOT, node::NameBinding, origins::OriginId,
    paths::MAX_NAME_BYTES,
};
use crate::{HostItem, ObjectId, Result, WasiHost};

#[derive(Default)]
pub(super) struct HardLinks {
    /// The table of the files that have names in several mounts.
    between_mounts: Option<PlacedTable>,
    /// The folders that have been moved, by their inodes, which derive from their first paths.
    pub(super) moved: HashMap<PathKey, FsNodeId>,
}

/// A table, and the folder from which its paths start. That may have been removed since.
#[derive(Clone, Copy)]
pub(super) struct PlacedTable {
    rows: ObjectId,
    folder: FsNodeId,
    inode: PathKey,
    origin: Option<OriginId>,
    crosses_mounts: bool,
}

/// What the names of one file or symlink must have in common.
#[derive(PartialEq)]
enum Content {
    Bytes(Handle),
    Target(Arc<str>),
}

/// The tables of a stored folder and of those above it in its mount, outermost first.
pub(super) type Tables = Arc<[PlacedTable]>;

impl PlacedTable {
    async fn text(&self, host: &mut impl WasiHost, name: &str) -> Result<Option<String>> {
        Ok(match host.lookup(self.rows, name).await? {
            Some(HostItem::Symlink(target)) => Some(target),
            _ => None,
        })
    }

    async fn row(&self, host: &mut impl WasiHost, key: &str) -> Result<Option<Row>> {
        Ok(self.text(host, key).await?.and_then(|it| Row::parse(&it)))
    }
}

impl FileSystem {
    /// `mounted` are the nodes of all the mounts.
    pub(crate) async fn link_mounts(
        &mut self,
        host: &mut impl WasiHost,
        rows: ObjectId,
        mounted: Vec<FsNodeId>,
    ) -> Result<()> {
        let table = PlacedTable { crosses_mounts: true, ..self.placed(rows, ROOT) };
        self.hard_links.between_mounts = Some(table);
        for id in mounted {
            if self[id].links == 1 {
                self.join_names(host, id, &[]).await?;
            }
        }
        Ok(())
    }

    fn placed(&self, rows: ObjectId, folder: FsNodeId) -> PlacedTable {
        let (inode, origin) = (self[folder].inode, self[folder].origin);
        PlacedTable { rows, folder, inode, origin, crosses_mounts: false }
    }

    /// Whether a file in this folder may have a name outside it.
    pub(super) fn may_link_outside(&self, id: FsNodeId) -> bool {
        self.hard_links.between_mounts.is_some()
            || self.folder(id).is_ok_and(|it| !it.tables.is_empty())
    }

    /// Adds a node for an entry of a folder's stored tree.
    pub(super) async fn add_stored(
        &mut self,
        host: &mut impl WasiHost,
        folder: FsNodeId,
        name: &str,
        item: HostItem,
    ) -> Result<()> {
        let id = self.add_alone(host, folder, name, item).await?;
        let tables = self.folder(folder)?.tables.clone();
        self.join_names(host, id, &tables).await
    }

    async fn add_alone(
        &mut self,
        host: &mut impl WasiHost,
        folder: FsNodeId,
        name: &str,
        item: HostItem,
    ) -> Result<FsNodeId> {
        self.find_own_table(host, folder).await?;
        let id = self.add(host, folder, name, item.into(), NameBinding::Stored)?;
        let tables = self.folder(folder)?.tables.clone();
        if let Ok(inner) = self.folder_mut(id) {
            inner.tables = tables;
        }
        Ok(id)
    }

    async fn find_own_table(&mut self, host: &mut impl WasiHost, id: FsNodeId) -> Result<()> {
        let folder = self.folder_mut(id)?;
        if let Some(tree) = folder.tree
            && !std::mem::replace(&mut folder.knows_own_table, true)
            && let Some(HostItem::Folder(rows)) = host.lookup(tree, TABLE).await?
        {
            let outer = self.folder(id)?.tables.iter().copied();
            let tables = Tables::from_iter(outer.chain([self.placed(rows, id)]));
            self.account.charge(host, size_of_val(&*tables) as u64)?;
            self.folder_mut(id)?.tables = tables;
        }
        Ok(())
    }

    async fn join_names(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        tables: &[PlacedTable],
    ) -> Result<()> {
        if self.folder(id).is_ok() {
            return Ok(());
        }
        for table in self.hard_links.between_mounts.into_iter().chain(tables.iter().copied()) {
            if let Some(path) = self.first_path(id, table.origin)
                && let Some(row) = table.row(host, &key(&path)).await?
            {
                // Boxed, so that the usual lookup is a small future.
                return Box::pin(self.join_listed(host, table, row.first, id)).await;
            }
        }
        Ok(())
    }

    /// Binds each name that the table lists from `first` on, and that has the same content as `found`, to the
    /// node of the first such name.
    async fn join_listed(
        &mut self,
        host: &mut impl WasiHost,
        table: PlacedTable,
        first: String,
        found: FsNodeId,
    ) -> Result<()> {
        let content = self.stored_content(host, found)?;
        let (mut next, mut last_path, mut joined) = (Some(first), String::new(), None);
        while let Some(key) = next
            && let Some(path) =
                table.text(host, &path_key(&key)).await?.filter(|it| *it > last_path)
        {
            host.checkpoint().await?;
            let name = path.rsplit('/').next().unwrap_or_default();
            if let Some(folder) = self.folder_of(host, table, &path).await?
                && let Some(id) = self.unmoved_child(host, table, folder, name).await?
                && content.is_some()
                && self.stored_content(host, id)? == content
            {
                let joined = *joined.get_or_insert(id);
                self.set_name(host, folder, name, NameBinding::Stored(joined))?;
            }
            (next, last_path) = (table.row(host, &key).await?.and_then(|it| it.next), path);
        }
        Ok(())
    }

    fn stored_content(&self, host: &mut impl WasiHost, id: FsNodeId) -> Result<Option<Content>> {
        Ok(match (&self[id].body, self.stored_blob(id)) {
            (NodeData::Symlink(target), _) => Some(Content::Target(target.clone())),
            (_, blob) => blob.map(|it| host.handle(it)).transpose()?.map(Content::Bytes),
        })
    }

    /// The folder that a table's path was in at first, wherever that is now.
    async fn folder_of(
        &mut self,
        host: &mut impl WasiHost,
        table: PlacedTable,
        path: &str,
    ) -> Result<Option<FsNodeId>> {
        let (mut inode, mut names) = (table.inode, path.split('/'));
        let mut folder = Some(table.folder).filter(|&id| self[id].inode == inode);
        names.next_back();
        for name in names {
            inode = inode.child(name);
            folder = match (self.hard_links.moved.get(&inode), folder) {
                (Some(&id), _) if self[id].inode == inode => Some(id),
                (_, Some(outer)) => self.unmoved_child(host, table, outer, name).await?,
                (_, None) => None,
            };
        }
        Ok(folder)
    }

    /// What has had this name from the start. A table cannot reach into another mount.
    async fn unmoved_child(
        &mut self,
        host: &mut impl WasiHost,
        table: PlacedTable,
        id: FsNodeId,
        name: &str,
    ) -> Result<Option<FsNodeId>> {
        let is_valid = !matches!(name, "" | "." | ".." | TABLE)
            && name.len() <= MAX_NAME_BYTES
            && !name.contains('\0');
        let Some(folder) = self.folder(id).ok().filter(|_| is_valid) else { return Ok(None) };
        Ok(match (folder.names.get(name), folder.tree) {
            (Some(&NameBinding::Stored(id)), _) => Some(id),
            (Some(&NameBinding::Mounted(id)), _) if table.crosses_mounts => Some(id),
            (None, Some(tree)) if !folder.is_listed => match host.lookup(tree, name).await? {
                Some(item) => Some(self.add_alone(host, id, name, item).await?),
                None => None,
            },
            _ => None,
        })
    }
}
