//! The operations that change which names lead to which nodes: create, link, rename, remove and
//! mount.

use kiln_format::hard_links::TABLE;

use super::{
    FileData, FileSystem, FileType, FolderData, FsNodeId, NodeData, ROOT, ResolvedPath,
    node::NameBinding,
    paths::{FinalSymlink, MAX_NAME_BYTES, PathBase, check_path},
};
use crate::{Errno, Error, HostItem, Result, WasiHost};

const SCRATCH: &str = "tmp";
pub(crate) const DEVICE_FOLDER: &str = "dev";

impl FileSystem {
    /// Makes a file, a folder or a symlink where nothing is.
    pub(crate) fn create(
        &mut self,
        host: &mut impl WasiHost,
        resolved: &ResolvedPath,
        body: NodeData,
    ) -> Result<FsNodeId> {
        if let NodeData::Symlink(target) = &body {
            check_path(target)?;
        }
        let name = self.vacant(resolved, matches!(body, NodeData::Folder(_)))?;
        let id = self.make(host, body)?;
        self.set_name(host, resolved.folder, name, NameBinding::Written(id))?;
        Ok(id)
    }

    /// Gives a file or a symlink another name.
    pub(crate) fn link(
        &mut self,
        host: &mut impl WasiHost,
        id: FsNodeId,
        resolved: &ResolvedPath,
    ) -> Result<()> {
        if self[id].kind() == FileType::Folder {
            return Err(Errno::Perm.into());
        }
        let name = self.vacant(resolved, false)?;
        self.note_taken(id);
        // All of its names are then output, or they could not come back as one file.
        self[id].is_written = true;
        self.set_name(host, resolved.folder, name, NameBinding::Written(id))
    }

    fn vacant<'a>(
        &self,
        resolved: &'a ResolvedPath,
        is_for_folder: bool,
    ) -> Result<&'a str, Errno> {
        match (&resolved.name, resolved.node) {
            (Some(_), None) if resolved.must_be_folder && !is_for_folder => Err(Errno::Noent),
            (Some(_), None) if self[resolved.folder].links == 0 => Err(Errno::Noent),
            (Some(name), None) if &**name == TABLE => Err(Errno::Perm),
            (Some(name), None) => Ok(name),
            _ => Err(Errno::Exist),
        }
    }

    /// Removes the name of a file or a symlink.
    pub(crate) fn unlink(
        &mut self,
        host: &mut impl WasiHost,
        resolved: &ResolvedPath,
    ) -> Result<()> {
        match (&resolved.name, self[self.existing(resolved)?].kind()) {
            (Some(name), FileType::File | FileType::Symlink) => {
                self.set_name(host, resolved.folder, name, NameBinding::Removed)
            }
            _ => Err(Errno::Isdir.into()),
        }
    }

    pub(crate) async fn remove_folder(
        &mut self,
        host: &mut impl WasiHost,
        resolved: &ResolvedPath,
    ) -> Result<()> {
        let id = self.existing(resolved)?;
        let name = resolved.name.as_ref().ok_or(Errno::Inval)?;
        self.ensure_movable(id)?;
        if self.is_empty(host, id).await? {
            self.set_name(host, resolved.folder, name, NameBinding::Removed)
        } else {
            Err(Errno::Notempty.into())
        }
    }

    /// Moves a node, even from one mount to another. A stored file's bytes are not read.
    pub(crate) async fn rename(
        &mut self,
        host: &mut impl WasiHost,
        from: &ResolvedPath,
        to: &ResolvedPath,
    ) -> Result<()> {
        let id = self.existing(from)?;
        let (Some(old_name), Some(new_name)) = (&from.name, &to.name) else {
            return Err(Errno::Busy.into());
        };
        let is_folder = self[id].kind() == FileType::Folder;
        if to.must_be_folder && !is_folder {
            return Err(Errno::Notdir.into());
        }
        if is_folder && self.is_within(to.folder, id) {
            return Err(Errno::Inval.into());
        }
        match to.node {
            None => _ = self.vacant(to, is_folder)?,
            Some(replaced) if replaced == id => return Ok(()),
            Some(replaced) if is_folder => {
                if !self.is_empty(host, replaced).await? {
                    return Err(Errno::Notempty.into());
                }
            }
            Some(replaced) if self[replaced].kind() == FileType::Folder => {
                return Err(Errno::Isdir.into());
            }
            Some(_) => {}
        }
        [id].into_iter().chain(to.node).try_for_each(|id| self.ensure_movable(id))?;
        self.note_taken(id);
        self[id].is_written |= self[id].links > 1;
        if is_folder && self[id].origin.is_some() {
            let inode = self[id].inode;
            self.hard_links.moved.insert(inode, id);
        }
        self.set_name(host, to.folder, new_name, NameBinding::Written(id))?;
        self.set_name(host, from.folder, old_name, NameBinding::Removed)
    }

    /// Keeps a preopened folder at its path.
    pub(crate) fn fix_in_place(&mut self, preopened: FsNodeId) {
        let mut next = Some(preopened);
        while let Some(Ok(folder)) = next.map(|id| self.folder_mut(id)) {
            folder.is_fixed = true;
            next = folder.parent;
        }
    }

    fn ensure_movable(&self, id: FsNodeId) -> Result<(), Errno> {
        if self.folder(id).is_ok_and(|folder| folder.is_fixed) { Err(Errno::Busy) } else { Ok(()) }
    }

    fn is_within(&self, folder: FsNodeId, ancestor: FsNodeId) -> bool {
        std::iter::successors(Some(folder), |&id| self.folder(id).ok()?.parent)
            .any(|id| id == ancestor)
    }

    /// Like [`Self::mount`], but only where it hides nothing and nothing hides any of it.
    pub(crate) async fn mount_where_unused(
        &mut self,
        host: &mut impl WasiHost,
        path: &str,
        item: HostItem,
    ) -> Result<()> {
        check_path(path)?;
        let found = self.find(host, PathBase::ROOT, &format!("./{path}"), FinalSymlink::Keep).await;
        if let Ok(id) = found {
            self.drop_tree_if_empty(host, id).await?;
        }
        match found {
            Ok(id) if !self.is_unused(id) => return Err(Errno::Exist.into()),
            Ok(_) | Err(Error::Errno(Errno::Noent)) => {}
            Err(error) => return Err(error),
        }
        if self.mount(host, path, item.clone()).await? == ROOT
            && let HostItem::Folder(tree) = item
            && let Some(own) = host.lookup(tree, SCRATCH).await?
        {
            self.add_stored(host, ROOT, SCRATCH, own).await?;
        }
        Ok(())
    }

    /// Makes a stored folder with nothing left in it like one that the guest has made.
    async fn drop_tree_if_empty(&mut self, host: &mut impl WasiHost, id: FsNodeId) -> Result<()> {
        if self.folder(id).is_ok_and(|it| it.tree.is_some()) && self.is_empty(host, id).await? {
            let folder = self.folder_mut(id)?;
            folder.tree = None;
            // These would hide the names of the next tree.
            for removed in Vec::from_iter(folder.names.keys().cloned()) {
                self.set_name(host, id, &removed, NameBinding::Removed)?;
            }
        }
        Ok(())
    }

    /// Whether this is a folder with nothing in it, or with only an empty scratch folder.
    pub(super) fn is_unused(&self, id: FsNodeId) -> bool {
        let is_spare = |name: &_| matches!(*name, NameBinding::Scratch(id) if self.is_unused(id));
        self.folder(id).is_ok_and(|it| it.tree.is_none() && it.names.values().all(is_spare))
    }

    /// Puts a stored file or tree at a path from the root, and makes the folders that lead to it.
    /// It replaces a stored file or folder, but nothing that the guest may have used or written.
    pub(crate) async fn mount(
        &mut self,
        host: &mut impl WasiHost,
        path: &str,
        item: HostItem,
    ) -> Result<FsNodeId> {
        check_path(path)?;
        let mut names = path.split('/').filter(|name| !matches!(*name, "" | "."));
        let Some(last_name) = names.next_back() else { return self.mount_at_root(item) };
        let mut folder = ROOT;
        for name in names {
            let base = PathBase { folder, may_leave: true };
            let resolved = self.resolve(host, base, name, FinalSymlink::Follow).await?;
            folder = match (resolved.node, resolved.name) {
                (None, Some(name)) => self.add(
                    host,
                    resolved.folder,
                    &name,
                    FolderData::empty().into(),
                    NameBinding::Mounted,
                )?,
                (node, _) => node.ok_or(Errno::Noent)?,
            };
            self.folder(folder)?;
        }
        if last_name == ".." || last_name.len() > MAX_NAME_BYTES {
            return Err(Errno::Inval.into());
        }
        match self.folder(folder)?.names.get(last_name).and_then(|name| name.node()) {
            Some(id) if self.has_no_tree(id) && matches!(item, HostItem::Folder(_)) => {
                self.set_lower_tree(id, item).map(|()| id)
            }
            Some(id) if self[id].kind() == FileType::Folder || self[id].is_written => {
                Err(Errno::Exist.into())
            }
            _ => self.add(host, folder, last_name, item.into(), NameBinding::Mounted),
        }
    }

    fn mount_at_root(&mut self, item: HostItem) -> Result<FsNodeId> {
        if self.has_no_tree(ROOT) {
            self.set_lower_tree(ROOT, item).map(|()| ROOT)
        } else {
            Err(Errno::Exist.into())
        }
    }

    /// Whether this is a folder that has no stored tree beneath it.
    fn has_no_tree(&self, id: FsNodeId) -> bool {
        self.folder(id).is_ok_and(|folder| folder.tree.is_none())
    }

    /// Makes a stored tree the lower layer of a folder. The folder keeps its own names, which hide
    /// the tree's.
    fn set_lower_tree(&mut self, id: FsNodeId, item: HostItem) -> Result<()> {
        let (NodeData::Folder(folder), HostItem::Folder(tree)) = (&mut self[id].body, item) else {
            return Err(Errno::Isdir.into());
        };
        (folder.tree, folder.is_listed) = (Some(tree), false);
        (folder.tables, folder.knows_own_table) = Default::default();
        Ok(())
    }

    /// Makes an empty `/dev`, unless something is there. It is output only if it is written in.
    pub(crate) async fn make_device_folder(&mut self, host: &mut impl WasiHost) -> Result<()> {
        if self.child(host, ROOT, DEVICE_FOLDER).await?.is_none() {
            self.add(host, ROOT, DEVICE_FOLDER, FolderData::empty().into(), NameBinding::Mounted)?;
        }
        Ok(())
    }

    /// Whether the guest has made `/dev`, or been given it.
    pub(crate) async fn has_own_device_folder(&mut self, host: &mut impl WasiHost) -> Result<bool> {
        let found = self.child(host, ROOT, DEVICE_FOLDER).await?;
        Ok(found.is_some_and(|id| self[id].is_written || !self.has_no_tree(id)))
    }

    /// Makes `/tmp`, unless a mount has put something there. Its contents are output only if it `is_kept`.
    pub(crate) async fn make_scratch_folder(
        &mut self,
        host: &mut impl WasiHost,
        is_kept: bool,
    ) -> Result<()> {
        if self.child(host, ROOT, SCRATCH).await?.is_none() {
            let how = if is_kept { NameBinding::Mounted } else { NameBinding::Scratch };
            self.add(host, ROOT, SCRATCH, FolderData::empty().into(), how)?;
        }
        Ok(())
    }

    /// Whether the scratch folder has more than empty files and folders that the guest has made.
    pub(super) fn has_scratch_data(&self) -> bool {
        let name = self.folder(ROOT).ok().and_then(|it| it.names.get(SCRATCH));
        let Some(&NameBinding::Scratch(scratch)) = name else { return false };
        let mut unvisited = vec![scratch];
        while let Some(id) = unvisited.pop() {
            match &self[id].body {
                NodeData::Folder(folder) if folder.tree.is_none() => {
                    unvisited.extend(folder.names.values().filter_map(|it| it.node()));
                }
                NodeData::File { content: FileData::Written(pages), .. } if pages.len() == 0 => {}
                _ => return true,
            }
        }
        false
    }
}
