//! Looks names up in folders, and lists them. A folder's stored tree is consulted only for names
//! that are not known yet.

use std::sync::Arc;

use kiln_format::hard_links::TABLE;

use super::{
    FileSystem, FileType, FolderData, FsNode, FsNodeId, NodeData,
    node::{NameBinding, name_bytes},
};
use crate::{Errno, HostEntry, Result, WasiHost};

/// One entry of a folder's listing.
pub(crate) struct DirEntry {
    pub(crate) name: Arc<str>,
    pub(crate) inode: u64,
    pub(crate) kind: FileType,
}

impl FileSystem {
    pub(super) fn folder(&self, id: FsNodeId) -> Result<&FolderData, Errno> {
        match &self[id].body {
            NodeData::Folder(folder) => Ok(folder),
            _ => Err(Errno::Notdir),
        }
    }

    pub(super) fn folder_mut(&mut self, id: FsNodeId) -> Result<&mut FolderData, Errno> {
        match &mut self[id].body {
            NodeData::Folder(folder) => Ok(folder),
            _ => Err(Errno::Notdir),
        }
    }

    /// What `name` leads to in a folder.
    pub(super) async fn child(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        name: &str,
    ) -> Result<Option<FsNodeId>> {
        let found = self.look_up(host, id, name).await?;
        self.observe(host, self.letter_for(found), id, Some(name))?;
        Ok(found)
    }

    async fn look_up(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        name: &str,
    ) -> Result<Option<FsNodeId>> {
        if name == TABLE {
            // Only a listing tells a user's entry from a table.
            Box::pin(self.load(host, id)).await?;
        }
        let folder = self.folder(id)?;
        if let Some(known) = folder.names.get(name) {
            return Ok(known.node());
        }
        let Some(tree) = folder.tree.filter(|_| !folder.is_listed) else {
            return Ok(None);
        };
        let Some(item) = host.lookup(tree, name).await? else { return Ok(None) };
        self.add_stored(host, id, name, item).await?;
        Ok(self.folder(id)?.names.get(name).and_then(|it| it.node()))
    }

    /// A folder's entries in order of name, after `.` and `..`.
    pub(crate) async fn list(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
    ) -> Result<Vec<DirEntry>> {
        self.load(host, id).await?;
        self.observe(host, 'l', id, None)?;
        let folder = self.folder(id)?;
        let dots = [(".".into(), id), ("..".into(), folder.parent.unwrap_or(id))];
        let named = folder.names.iter().filter_map(|(name, it)| Some((name.clone(), it.node()?)));
        let listed = |(name, id)| DirEntry { name, inode: self[id].inode.0, kind: self[id].kind() };
        Ok(dots.into_iter().chain(named).map(listed).collect())
    }

    pub(super) async fn is_empty(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
    ) -> Result<bool> {
        self.load(host, id).await?;
        Ok(self.folder(id)?.names.values().all(|name| name.node().is_none()))
    }

    /// Adds a node for every name in a folder's stored tree.
    pub(super) async fn load(&mut self, host: &mut impl WasiHost, id: FsNodeId) -> Result<()> {
        let &FolderData { tree: Some(tree), is_listed: false, .. } = self.folder(id)? else {
            return Ok(());
        };
        let mut page = host.list(tree, None).await?;
        while let Some(last) = page.last().map(|entry| entry.name.clone()) {
            for HostEntry { name, item } in page {
                if !self.folder(id)?.names.contains_key(name.as_str()) {
                    self.add_stored(host, id, &name, item).await?;
                }
            }
            host.checkpoint().await?;
            page = host.list(tree, Some(&last)).await?;
        }
        self.folder_mut(id)?.is_listed = true;
        Ok(())
    }

    /// Adds a node for a stored or mounted entry, which the guest did not make.
    pub(super) fn add(
        &mut self,
        host: &mut impl WasiHost,
        folder: FsNodeId,
        name: &str,
        body: NodeData,
        how: fn(FsNodeId) -> NameBinding,
    ) -> Result<FsNodeId> {
        let origin = Some(self.add_origin(host, folder, name)?);
        let node = FsNode { origin, ..FsNode::new(self[folder].inode.child(name), body) };
        let id = self.insert(host, node)?;
        self.set_name(host, folder, name, how(id))?;
        Ok(id)
    }

    /// Binds `name` in a folder. Every change to a folder goes through this, which keeps link
    /// counts, parents and the memory account correct.
    pub(super) fn set_name(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        name: &str,
        new: NameBinding,
    ) -> Result<()> {
        if new == NameBinding::Removed {
            self.observe(host, 'r', id, Some(name))?;
        }
        let folder = self.folder_mut(id)?;
        // A name is looked up before it is written, so one that is not known then is not stored.
        let is_added = matches!(folder.names.get(name), None | Some(NameBinding::Added(_)));
        let new = match new {
            NameBinding::Written(node) if is_added => NameBinding::Added(node),
            other => other,
        };
        let old = match folder.names.get_mut(name) {
            Some(known) => Some(std::mem::replace(known, new)),
            None => folder.names.insert(name.into(), new),
        };
        // A `Removed` marker is needed only to hide a name in the stored tree, which is not
        // consulted again once the folder has been listed.
        if new == NameBinding::Removed && (is_added || folder.is_listed) {
            folder.names.remove(name);
            self.account.release(old.map_or(0, |_| name_bytes(name)));
            self.account.remove_names(old.iter().len());
        } else if old.is_none() {
            self.account.charge(host, name_bytes(name))?;
            self.account.add_name()?;
        }
        if matches!(new, NameBinding::Written(_) | NameBinding::Added(_) | NameBinding::Removed) {
            self.touch(host, id);
        }
        if matches!(old, Some(NameBinding::Stored(_) | NameBinding::Mounted(_)))
            && matches!(new, NameBinding::Written(_) | NameBinding::Removed)
        {
            // A file with several names has the origin of only one.
            let origin = self.add_origin(host, id, name)?;
            self.displaced.push(origin);
        }
        if let Some(child) = new.node() {
            self[child].links += 1;
            if let Ok(child) = self.folder_mut(child) {
                child.parent = Some(id);
            }
        }
        if let Some(child) = old.and_then(NameBinding::node) {
            self[child].links -= 1;
            if self[child].links == 0
                && let Ok(child) = self.folder_mut(child)
            {
                child.parent = None;
            }
            self.free_if_unreachable(child);
        }
        Ok(())
    }
}
